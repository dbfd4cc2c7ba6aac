//! `zograph branch`, `tag`, `merge`, `revert`, `restore`, `diff`, `changes` and `history`.

mod compare;
mod merge;

use axum::http::Method;
use zograph::branches::{
    BranchDetails, BranchInfo, CreateBranchRequest, CreateTagRequest, DeleteBranchRequest,
    DeleteTagRequest, ListBranchesRequest, ListBranchesResponse, ListTagsRequest, ListTagsResponse,
    TagInfo,
};

use super::maintenance::parse_seconds;
use super::{BranchArgument, Client, Output, Result, Subcommand, WriteArguments};
use crate::client::IfMissing;
use crate::output::{escape_controls, format_table};

const PAGE_LENGTH: usize = 1_000;

#[derive(Subcommand)]
pub(super) enum Command {
    /// Create, list and delete branches
    #[command(subcommand)]
    Branch(BranchCommand),
    /// Create, list and delete tags: named versions that never expire
    #[command(subcommand)]
    Tag(TagCommand),
    #[command(flatten)]
    Merge(merge::Command),
    #[command(flatten)]
    Compare(compare::Command),
}

#[derive(Subcommand)]
pub(super) enum BranchCommand {
    /// Fork a branch, without copying rows
    Create {
        /// The name of the new branch
        name: String,
        /// The branch to fork
        #[arg(long, visible_alias = "from", default_value = zograph::MAIN_BRANCH)]
        source: String,
        /// Fork this version instead of the latest
        #[arg(long, value_name = "VERSION")]
        source_version: Option<u64>,
        /// Fork the version with this tag
        #[arg(long, value_name = "TAG", conflicts_with = "source_version")]
        source_tag: Option<String>,
        /// Let `gc --all-branches` delete the branch after this long without a commit, such as 14d, if it is merged
        #[arg(long, value_name = "DURATION", value_parser = parse_seconds)]
        idle_timeout: Option<u64>,
        /// Let it delete the expired branch even with unmerged commits
        #[arg(long, requires = "idle_timeout")]
        discard_unmerged: bool,
        #[command(flatten)]
        write: WriteArguments,
    },
    /// List the branches with their latest versions
    List {
        /// Also show each branch's creation time, owner, latest commit time and expiry
        #[arg(long, short = 'l')]
        details: bool,
    },
    /// Delete a merged branch; its retained versions and its forks stay readable
    Delete {
        /// The branch to delete
        name: String,
        /// Refuse unless the branch is at this version
        #[arg(long, value_name = "VERSION")]
        expected_version: Option<u64>,
        /// Delete the branch even if it has unmerged commits
        #[arg(long, short)]
        force: bool,
        #[command(flatten)]
        write: WriteArguments,
    },
}

#[derive(Subcommand)]
pub(super) enum TagCommand {
    /// Name a version
    Create {
        /// The name of the tag
        tag: String,
        #[command(flatten)]
        branch: BranchArgument,
        /// Name this version instead of the latest
        #[arg(long)]
        version: Option<u64>,
    },
    /// List a branch's tags
    List {
        #[command(flatten)]
        branch: BranchArgument,
    },
    /// Delete a tag, after which its version can expire
    Delete {
        /// The tag to delete
        tag: String,
        #[command(flatten)]
        branch: BranchArgument,
    },
}

pub(super) async fn run_command(command: Command, client: &Client, output: Output) -> Result<()> {
    match command {
        Command::Branch(command) => run_branch_command(command, client, output).await,
        Command::Tag(command) => run_tag_command(command, client, output).await,
        Command::Merge(command) => merge::run_command(command, client, output).await,
        Command::Compare(command) => compare::run_command(command, client, output).await,
    }
}

async fn run_branch_command(command: BranchCommand, client: &Client, output: Output) -> Result<()> {
    const PATH: &str = "/v1/branches";
    match command {
        BranchCommand::Create {
            name: branch,
            source,
            source_version,
            source_tag,
            idle_timeout,
            discard_unmerged,
            write,
        } => {
            let (write_id, message, metadata) = write.into_fields();
            let request = CreateBranchRequest {
                branch,
                source,
                source_version,
                source_tag,
                idle_timeout_s: idle_timeout,
                discard_unmerged,
                write_id,
                message,
                metadata,
            };
            if request.source == zograph::MAIN_BRANCH
                && request.source_version.is_none()
                && request.source_tag.is_none()
            {
                client.open_local_database(IfMissing::Create).await?;
            }
            output.print_receipt(&client.send_write(Method::POST, PATH, &request).await?)
        }
        BranchCommand::Delete { name: branch, expected_version, force, write } => {
            let (write_id, message, metadata) = write.into_fields();
            let request = DeleteBranchRequest {
                branch,
                expected_version,
                force,
                write_id,
                message,
                metadata,
            };
            output.print_receipt(&client.send_write(Method::DELETE, PATH, &request).await?)
        }
        BranchCommand::List { details } => {
            let build_query =
                |cursor| ListBranchesRequest { details, limit: Some(PAGE_LENGTH), cursor };
            let split_page = |page: ListBranchesResponse| (page.branches, page.next_cursor);
            let branches = client.list_all_items(PATH, build_query, split_page).await?;
            let list = ListBranchesResponse { branches, next_cursor: None };
            output.print_value(&list, |list| {
                let columns = ["BRANCH", "VERSION", "CREATED", "OWNER", "UPDATED", "EXPIRES"];
                let rows = list.branches.iter().cloned().map(format_branch);
                format_table(&columns[..if details { columns.len() } else { 2 }], rows)
            })
        }
    }
}

fn format_branch(branch: BranchInfo) -> Vec<String> {
    let mut row = vec![branch.name, branch.version.to_string()];
    if let Some(BranchDetails { created_at, updated_at, owner, expires_at, .. }) = branch.details {
        row.extend([
            created_at,
            owner.unwrap_or_default(),
            updated_at,
            expires_at.unwrap_or_default(),
        ]);
    }
    row
}

async fn run_tag_command(command: TagCommand, client: &Client, output: Output) -> Result<()> {
    const PATH: &str = "/v1/tags";
    let print_tag = |action: &str, tag: TagInfo| {
        output.print_value(&tag, |tag| {
            format!("{action} tag {} of version {}", escape_controls(&tag.tag), tag.version)
        })
    };
    match command {
        TagCommand::Create { tag, branch, version } => {
            let request = CreateTagRequest { branch: branch.branch, tag, version, write_id: None };
            print_tag("created", client.send_write(Method::POST, PATH, &request).await?)
        }
        TagCommand::Delete { tag, branch } => {
            let request = DeleteTagRequest {
                branch: branch.branch,
                tag,
                expected_version: None,
                write_id: None,
            };
            print_tag("deleted", client.send_write(Method::DELETE, PATH, &request).await?)
        }
        TagCommand::List { branch } => {
            let build_query = |cursor| ListTagsRequest {
                branch: branch.branch.clone(),
                limit: Some(PAGE_LENGTH),
                cursor,
            };
            let split_page = |page: ListTagsResponse| (page.tags, page.next_cursor);
            let tags = client.list_all_items(PATH, build_query, split_page).await?;
            let list = ListTagsResponse { tags, next_cursor: None };
            output.print_value(&list, |list| {
                let rows =
                    list.tags.iter().map(|tag| vec![tag.tag.clone(), tag.version.to_string()]);
                format_table(&["TAG", "VERSION"], rows)
            })
        }
    }
}
