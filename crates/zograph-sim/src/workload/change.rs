//! The writes of the workload, and their translation into API calls.

use std::io::Cursor;

use serde_json::{Value as Json, json};
use zograph::branches::{
    CreateBranchRequest, DeleteBranchRequest, MergeRequest, OnConflict, RestoreRequest,
};
use zograph::load::{
    Input, LoadContent, LoadMode, LoadOptions, LoadRequest, LoadResources, LoadResponse, Source,
};
use zograph::{Database, Error, ErrorCode, Result, WriteResponse};

/// One mutation. Accounts are nodes, and links are edges between them.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    UpsertAccount {
        id: i64,
        label: i64,
    },
    InsertAccount {
        id: i64,
        label: i64,
    },
    /// Creates the account if necessary.
    IncrementBalance {
        id: i64,
        amount: i64,
    },
    SetLabel {
        id: i64,
        label: i64,
    },
    DeleteAccount {
        id: i64,
        detach: bool,
    },
    UpsertLink {
        from: i64,
        to: i64,
        label: i64,
    },
    DeleteLink {
        from: i64,
        to: i64,
    },
    /// Makes the link from `from` the only one that ends at `to`.
    ReplaceLinks {
        from: i64,
        to: i64,
        label: i64,
    },
    /// Gives every row of a large table this label, so that a merge adopts files or is a job.
    Fill {
        row_count: i64,
        label: i64,
    },
}

/// A condition of a commit.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Guard {
    Version(u64),
    Exists { id: i64, exists: bool },
    Balance { id: i64, balance: i64 },
    UnchangedSince { id: i64, version: u64 },
}

/// The payload of a write.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Change {
    CreateTables,
    Commit {
        guard: Option<Guard>,
        steps: Vec<Step>,
    },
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
    Merge {
        source: &'static str,
        version: u64,
        on_conflict: OnConflict,
    },
}

impl Step {
    fn list_mutations(&self) -> Vec<Json> {
        let write_row = |op, table, row| json!({"op": op, "table": table, "row": row});
        let write_account = |op, id, label| {
            write_row(op, "Account", json!({"id": id, "balance": 0, "label": label}))
        };
        match *self {
            Self::UpsertAccount { id, label } => vec![write_account("upsert", id, label)],
            Self::InsertAccount { id, label } => vec![write_account("insert", id, label)],
            Self::IncrementBalance { id, amount } => vec![
                write_account("insert_if_absent", id, 0),
                json!({"op": "update", "table": "Account", "key": {"id": id}, "increment": {"balance": amount}}),
            ],
            Self::SetLabel { id, label } => vec![
                json!({"op": "update", "table": "Account", "key": {"id": id}, "set": {"label": label}}),
            ],
            Self::DeleteAccount { id, detach } => {
                vec![
                    json!({"op": "delete", "table": "Account", "key": {"id": id}, "detach": detach}),
                ]
            }
            Self::UpsertLink { from, to, label } => {
                vec![write_row("upsert", "Link", json!({"from": from, "to": to, "label": label}))]
            }
            Self::DeleteLink { from, to } => {
                vec![json!({"op": "delete", "table": "Link", "key": {"from": from, "to": to}})]
            }
            Self::ReplaceLinks { from, to, label } => {
                let row = json!({"from": from, "label": label});
                vec![json!({"op": "replace_edges", "table": "Link", "to": to, "rows": [row]})]
            }
            Self::Fill { row_count, label } => (0..row_count)
                .map(|id| write_row("upsert", "Filler", json!({"id": id, "label": label})))
                .collect(),
        }
    }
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

fn list_table_definitions() -> Json {
    let [id, balance, label] =
        ["id", "balance", "label"].map(|name| json!({"name": name, "type": "int64"}));
    json!([
        {"op": "create_table", "table": "Account", "kind": "node", "primary_key": "id",
         "columns": [id, balance, label]},
        {"op": "create_table", "table": "Link", "kind": "edge", "from": "Account", "to": "Account",
         "columns": [label]},
        {"op": "create_table", "table": "Filler", "kind": "node", "primary_key": "id",
         "columns": [id, label]},
    ])
}

impl Change {
    /// Returns the name of the kind of write.
    pub fn get_name(&self) -> &'static str {
        match self {
            Self::CreateTables | Self::Commit { .. } => "commit",
            Self::Load { .. } => "load",
            Self::Fork { .. } => "fork",
            Self::Delete => "delete",
            Self::Restore { .. } => "restore",
            Self::Merge { .. } => "merge",
        }
    }

    pub(super) async fn send(
        self,
        database: Database,
        branch: &str,
        write_id: String,
        message: String,
    ) -> Result<WriteResponse> {
        let mut request = json!({"branch": branch, "write_id": write_id, "message": message});
        let (branch, write_id, message) = (branch.to_owned(), Some(write_id), Some(message));
        match self {
            Self::CreateTables => request["mutations"] = list_table_definitions(),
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
                let LoadResponse { version, write_id, replayed, .. } =
                    Box::pin(database.load(request)).await?;
                return Ok(WriteResponse { version, write_id, replayed });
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
                return database.create_branch(request).await;
            }
            Self::Delete => {
                let request =
                    DeleteBranchRequest { branch, write_id, message, expected_version: None };
                return database.delete_branch(request).await;
            }
            Self::Restore { version } => {
                let version = Some(version);
                let request =
                    RestoreRequest { branch, version, write_id, message, ..Default::default() };
                return database.restore_version(request).await;
            }
            Self::Merge { source, version, on_conflict } => {
                let (source, source_version) = (source.to_owned(), Some(version));
                let request = MergeRequest {
                    branch,
                    source,
                    source_version,
                    on_conflict,
                    write_id,
                    message,
                    dry_run: false,
                };
                return Ok(database.merge_branch(request).await?.write);
            }
        }
        let request = serde_json::from_value(request)
            .map_err(|error| Error::new(ErrorCode::InvalidRequest, error.to_string()))?;
        database.commit(request).await
    }
}
