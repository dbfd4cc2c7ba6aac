//! The writes of the workload, and their translation into API calls.

use std::io::Cursor;

use serde_json::{Value as Json, json};
use zograph::branches::{
    CreateBranchRequest, DeleteBranchRequest, MergeRequest, OnConflict, RestoreRequest,
    RevertRequest,
};
use zograph::load::{
    Input, LoadContent, LoadMode, LoadOptions, LoadRequest, LoadResources, LoadResponse, Source,
};
use zograph::query::QueryRequest;
use zograph::{Database, Error, ErrorCode, Result};

use super::{Response, Statement, Step, Table};

/// A condition of a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Guard {
    Version(u64),
    Exists { id: i64, exists: bool },
    Balance { id: i64, balance: i64 },
    UnchangedSince { id: i64, version: u64 },
}

/// Tables that a partial merge takes or omits together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum TableGroup {
    Graph,
    Filler,
    Notes,
}

impl TableGroup {
    /// The groups whose tables every branch has.
    pub const SELECTABLE: [Self; 2] = [Self::Graph, Self::Filler];
    pub const ALL: [Self; 3] = [Self::Graph, Self::Filler, Self::Notes];

    pub(crate) fn list_tables(self) -> &'static [Table] {
        match self {
            Self::Graph => &[Table::Account, Table::Link],
            Self::Filler => &[Table::Filler],
            Self::Notes => &[Table::Note],
        }
    }
}

/// The payload of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    CreateTables,
    Commit {
        guard: Option<Guard>,
        steps: Vec<Step>,
    },
    /// A query that writes.
    Statement(Statement),
    /// A bulk load of these accounts, and of one link.
    Load {
        mode: LoadMode,
        ids: [i64; 2],
        link: (i64, i64),
        label: i64,
    },
    Fork {
        source: &'static str,
        version: u64,
    },
    Delete,
    Restore {
        version: u64,
    },
    Revert {
        version: u64,
        on_conflict: OnConflict,
    },
    Merge {
        source: &'static str,
        version: u64,
        on_conflict: OnConflict,
    },
    PartialMerge {
        source: &'static str,
        version: u64,
        on_conflict: OnConflict,
        group: TableGroup,
    },
}

impl Guard {
    fn add_to_request(&self, request: &mut Json) {
        let (id, field, value) = match *self {
            Self::Version(version) => return request["expected_version"] = version.into(),
            Self::Exists { id, exists } => (id, "exists", json!(exists)),
            Self::Balance { id, balance } => (id, "equals", json!({"balance": balance})),
            Self::UnchangedSince { id, version } => (id, "unchanged_since", json!(version)),
        };
        request["preconditions"] = json!([{"table": "Account", "key": {"id": id}, field: value}]);
    }
}

impl Change {
    /// Returns the name of the kind of write.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::CreateTables | Self::Commit { .. } => "commit",
            Self::Statement(statement) => statement.get_name(),
            Self::Load { .. } => "load",
            Self::Fork { .. } => "fork",
            Self::Delete => "delete",
            Self::Restore { .. } => "restore",
            Self::Revert { .. } => "revert",
            Self::Merge { .. } => "merge",
            Self::PartialMerge { .. } => "partial_merge",
        }
    }

    /// Returns whether the write can run as a job, which has no time limit.
    pub fn may_open_job(&self) -> bool {
        match self {
            Self::Statement(statement) => statement.may_open_job(),
            _ => matches!(
                self,
                Self::Load { .. }
                    | Self::Merge { .. }
                    | Self::PartialMerge { .. }
                    | Self::Revert { .. }
            ),
        }
    }

    pub(super) async fn send(
        self,
        database: Database,
        branch: &str,
        write_id: String,
        message: String,
    ) -> Result<Response> {
        let mut request = json!({"branch": branch, "write_id": write_id, "message": message});
        let (branch, write_id, message) = (branch.to_owned(), Some(write_id), Some(message));
        match self {
            Self::CreateTables => {
                let tables = [Table::Account, Table::Link, Table::Filler];
                request["mutations"] = tables.map(Table::describe_creation).into();
            }
            Self::Statement(statement) => {
                let request = QueryRequest { branch, write_id, message, ..statement.to_request() };
                let response = Box::pin(database.query(request)).await?;
                let (version, replayed) = (response.version, response.replayed == Some(true));
                assert!(replayed || !response.rows_expired, "a new commit has `rows_expired`");
                let rows = (!response.rows_expired).then_some(response.rows);
                return Ok(Response::Executed { version, replayed, rows });
            }
            Self::Commit { guard, steps } => {
                guard.inspect(|guard| guard.add_to_request(&mut request));
                request["mutations"] = steps.iter().flat_map(Step::list_mutations).collect();
            }
            Self::Load { mode, ids: [first, second], link: (from, to), label } => {
                let accounts = format!("id,balance,label\n{first},0,{label}\n{second},0,{label}\n");
                let links = format!("from,to,label\n{from},{to},{label}\n");
                let inputs = [("Account", accounts), ("Link", links)].map(|(table, text)| {
                    (
                        table.to_owned(),
                        Input::new("rows.csv", Source::Reader(Box::new(Cursor::new(text)))),
                    )
                });
                let content =
                    LoadContent::Tables(inputs.into(), LoadOptions { mode, ..Default::default() });
                let resources = LoadResources { thread_count: 2, ..Default::default() };
                let request = LoadRequest {
                    branch,
                    write_id,
                    message,
                    content,
                    resources,
                    ..Default::default()
                };
                let LoadResponse { version, replayed, .. } =
                    Box::pin(database.load(request)).await?;
                return Ok(Response::Written { version, replayed });
            }
            Self::Fork { source, version } => {
                let (source, source_version) = (source.to_owned(), Some(version));
                let request = CreateBranchRequest {
                    branch,
                    source,
                    source_version,
                    write_id,
                    message,
                    ..Default::default()
                };
                return database.create_branch(request).await.map(Response::from);
            }
            Self::Delete => {
                let request =
                    DeleteBranchRequest { branch, write_id, message, ..Default::default() };
                return database.delete_branch(request).await.map(Response::from);
            }
            Self::Restore { version } => {
                let version = Some(version);
                let request =
                    RestoreRequest { branch, version, write_id, message, ..Default::default() };
                return database.restore_version(request).await.map(Response::from);
            }
            Self::Revert { version, on_conflict } => {
                let request = RevertRequest {
                    branch,
                    version,
                    on_conflict,
                    write_id,
                    message,
                    ..Default::default()
                };
                return Ok(database.revert_commit(request).await?.write.into());
            }
            Self::Merge { source, version, on_conflict }
            | Self::PartialMerge { source, version, on_conflict, .. } => {
                let tables = match self {
                    Self::PartialMerge { group, .. } => {
                        Some(group.list_tables().iter().map(|it| format!("{it:?}")).collect())
                    }
                    _ => None,
                };
                let (source, source_version) = (source.to_owned(), Some(version));
                let request = MergeRequest {
                    branch,
                    source,
                    source_version,
                    tables,
                    on_conflict,
                    write_id,
                    message,
                    ..Default::default()
                };
                return Ok(database.merge_branch(request).await?.write.into());
            }
        }
        let request = serde_json::from_value(request)
            .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
        database.commit(request).await.map(Response::from)
    }
}
