//! `zograph merge`, `revert` and `restore`.

use std::time::Duration;

use axum::http::Method;
use clap::Args;
use serde_json::{Value as Json, from_value, json};
use zograph::branches::{
    MergeConflict, MergeRequest, MergeResponse, OnConflict, RestoreRequest, RevertRequest,
};
use zograph::{Error, ErrorCode, WriteStatus};

use super::{BranchArgument, Client, Output, Result, Subcommand, WriteArguments};
use crate::commands::maintenance::{require_success, wait_for_job};
use crate::output::{escape_controls, format_table, print_line};

#[derive(Subcommand)]
pub(in crate::commands) enum Command {
    /// Merge a branch into --branch, as one commit
    Merge {
        /// The branch whose changes are merged
        source: String,
        /// Merge this version instead of the latest
        #[arg(long, value_name = "VERSION")]
        source_version: Option<u64>,
        #[command(flatten)]
        arguments: MergeArguments,
    },
    /// Undo one commit, as a new commit
    Revert {
        /// The version that the commit created
        version: u64,
        #[command(flatten)]
        arguments: MergeArguments,
    },
    /// Return a branch to an earlier version, as a new commit
    Restore {
        /// The version to return to
        #[arg(required_unless_present = "tag")]
        version: Option<u64>,
        /// Return to the version with this tag
        #[arg(long, conflicts_with = "version")]
        tag: Option<String>,
        /// Refuse unless the branch is at this version
        #[arg(long, value_name = "VERSION")]
        expected_version: Option<u64>,
        #[command(flatten)]
        branch: BranchArgument,
        #[command(flatten)]
        write: WriteArguments,
    },
}

#[derive(Args)]
pub(in crate::commands) struct MergeArguments {
    #[command(flatten)]
    branch: BranchArgument,
    /// Where both sides changed one thing: fail, source or target
    #[arg(long, default_value = "fail", value_parser = |text: &str| from_value::<OnConflict>(text.into()))]
    on_conflict: OnConflict,
    /// Report the outcome without committing
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    write: WriteArguments,
}

pub(super) async fn run_command(command: Command, client: &Client, output: Output) -> Result<()> {
    let choose_write_id = |given: Option<String>| {
        given.or_else(|| Some(zograph::generate_write_id(&zograph::Runtime::system())))
    };
    let result = match command {
        Command::Merge { source, source_version, arguments } => {
            let MergeArguments { branch, on_conflict, dry_run, write } = arguments;
            let (branch, write_id, message) =
                (branch.branch, choose_write_id(write.write_id), write.message);
            let request = MergeRequest {
                branch,
                source,
                source_version,
                on_conflict,
                dry_run,
                write_id,
                message,
            };
            send_merge(client, "/v1/merge", json!(request)).await
        }
        Command::Revert { version, arguments } => {
            let MergeArguments { branch, on_conflict, dry_run, write } = arguments;
            let (branch, write_id, message) =
                (branch.branch, choose_write_id(write.write_id), write.message);
            let request =
                RevertRequest { branch, version, on_conflict, dry_run, write_id, message };
            send_merge(client, "/v1/revert", json!(request)).await
        }
        Command::Restore { version, tag, expected_version, branch, write } => {
            let WriteArguments { write_id, message } = write;
            let request = RestoreRequest {
                branch: branch.branch,
                version,
                tag,
                expected_version,
                write_id,
                message,
            };
            return output
                .print_receipt(&client.send_write(Method::POST, "/v1/restore", &request).await?);
        }
    };
    match result {
        Ok(response) if output.is_json || response.dry_run => {
            output.print_value(&response, |response| {
                let tables = escape_controls(&response.tables.join(", "));
                format!(
                    "dry run: would change [{tables}] and resolve {} conflicts",
                    response.resolved_conflict_count
                )
            })
        }
        Ok(response) => output.print_receipt(&response.write),
        Err(error) => {
            let mut details = error.get_details();
            let conflicts = from_value::<Vec<MergeConflict>>(details["conflicts"].take());
            if let (false, Ok(conflicts)) = (output.is_json, conflicts) {
                print_line(&format_conflicts(&conflicts, details["is_base_hidden"] == true))?;
            }
            Err(error.into())
        }
    }
}

/// Sends a merge, and waits for its job if it becomes one that outlasts the request. Resending
/// alone would start a failed job again and again.
async fn send_merge(client: &Client, path: &str, request: Json) -> Result<MergeResponse, Error> {
    let first_attempt =
        client.clone().with_retry_timeout(Duration::ZERO).post_json(path, &request).await;
    let error = match first_attempt {
        Ok(response) => return Ok(response),
        Err(error) => error,
    };
    match (error.code, error.get_details()["job_id"].as_str()) {
        (ErrorCode::WriteInProgress, Some(job_id)) => {
            // The result of a dry run is the whole response. A commit's receipt comes from a replay.
            let job = require_success(wait_for_job(client, job_id, |_| {}).await?)?;
            if let Ok(response) = from_value(job.result.unwrap_or_default()) {
                return Ok(response);
            }
        }
        (ErrorCode::OutcomeUnknown | ErrorCode::Unavailable | ErrorCode::Throttled, _) => {}
        _ => return Err(error),
    }
    if request["dry_run"] == true {
        return client.post_json(path, &request).await;
    }
    let result = client.send_write(Method::POST, path, &request).await;
    match &result {
        // This refusal says nothing of the first attempt; the status call decides both.
        Err(refusal)
            if error.code == ErrorCode::OutcomeUnknown
                && refusal.code != ErrorCode::OutcomeUnknown =>
        {
            let status = json!({"branch": request["branch"], "write_id": request["write_id"]});
            match client.post_json("/v1/write-status", &status).await.map_err(|_| error)? {
                WriteStatus::Committed { .. } => {
                    client.send_write(Method::POST, path, &request).await
                }
                WriteStatus::NotCommitted => result,
            }
        }
        _ => result,
    }
}

fn format_conflicts(conflicts: &[MergeConflict], is_base_hidden: bool) -> String {
    let rows = conflicts.iter().map(|conflict| {
        let MergeConflict { base, source, target, message, .. } = conflict;
        let base = if is_base_hidden { "(hidden)".to_owned() } else { base.to_string() };
        vec![base, source.to_string(), target.to_string(), message.clone()]
    });
    format_table(&["BASE", "SOURCE", "TARGET", "CONFLICT"], rows)
}
