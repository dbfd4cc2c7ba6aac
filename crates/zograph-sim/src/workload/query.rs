//! The queries of the workload, and their text.

use serde_json::{Value as Json, json};
use zograph::query::QueryRequest;

use super::Table;

/// The value of an added column in the rows that omit it.
pub const ADDED_COLUMN_DEFAULT: i64 = 7;

/// [`Query::Select`] represents the key of a link by `from * LINK_KEY_FACTOR + to`.
pub const LINK_KEY_FACTOR: i64 = 100;

/// The result of a query.
pub type QueryRows = Vec<Vec<Json>>;

/// A query that only reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Query {
    /// Returns each value of `column` from `min` on, with the count and the sum of its rows' keys.
    /// It reads an index if the column has one.
    Select { table: Table, column: &'static str, min: i64 },
    /// Returns the operators of [`Query::Select`].
    Explain { table: Table, column: &'static str },
    /// Returns the ID and the balance of each account that is reachable from account `id`.
    Traverse { id: i64, is_outgoing: bool },
    /// Returns the name, the columns and the state of each index.
    ListIndexes,
}

/// A statement that runs as a job. It applies to the accounts with a balance from `min` on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Update {
    /// Catches up with concurrent commits.
    IncrementByBalance { min: i64 },
    /// Also deletes their links.
    DeleteByBalance { min: i64 },
    /// Labels the accounts that they link to, and returns the number of those links.
    LabelTargets { min: i64, label: i64 },
}

/// A query that writes. What it writes depends on what it reads, and it returns some of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    /// Increments a balance or creates the account, and returns the balance.
    Deposit {
        id: i64,
        label: i64,
    },
    /// Moves one unit if the source has any, and returns both balances.
    Transfer {
        from: i64,
        to: i64,
    },
    /// Creates or updates a link if both accounts exist, and returns the number of such links.
    Connect {
        from: i64,
        to: i64,
        label: i64,
    },
    /// Labels the accounts with a balance from `min` on, and returns their IDs.
    LabelByBalance {
        min: i64,
        label: i64,
    },
    /// Labels the accounts that are reachable from account `id`, and returns their IDs.
    LabelReachable {
        id: i64,
        label: i64,
    },
    /// Deletes the accounts with a balance from `min` on and their links, and returns their number.
    DeleteByBalance {
        min: i64,
    },
    Job(Update),
    AddColumn {
        table: Table,
        column: &'static str,
    },
    DropColumn {
        table: Table,
        column: &'static str,
    },
    RenameColumn {
        table: Table,
        column: &'static str,
        new_name: &'static str,
    },
    /// The index is named by [`Table::format_index_name`].
    CreateIndex {
        table: Table,
        column: &'static str,
    },
    DropIndex {
        table: Table,
        column: &'static str,
    },
}

fn create_request(text: &str, parameters: &[(&str, i64)]) -> QueryRequest {
    let parameters = parameters.iter().map(|(name, value)| (name.to_string(), json!(value)));
    QueryRequest { parameters: parameters.collect(), ..QueryRequest::new(text) }
}

impl Table {
    /// Returns the name of the index that is created while its column is named `column`.
    pub fn format_index_name(self, column: &str) -> String {
        format!("{self:?}_{column}")
    }

    fn format_selection(self, column: &str) -> String {
        let (pattern, key) = match self {
            Self::Link => ("()-[n:Link]->()".into(), format!("n.from * {LINK_KEY_FACTOR} + n.to")),
            _ => (format!("(n:{self:?})"), "n.id".into()),
        };
        format!(
            "MATCH {pattern} WHERE n.{column} >= $min \
             RETURN n.{column} AS value, count(*), sum({key}) ORDER BY value"
        )
    }
}

impl Query {
    pub(super) fn to_request(self) -> QueryRequest {
        match self {
            Self::Select { table, column, min } => {
                create_request(&table.format_selection(column), &[("min", min)])
            }
            Self::Explain { table, column } => create_request(
                &format!("EXPLAIN {}", table.format_selection(column)),
                &[("min", 0)],
            ),
            Self::Traverse { id, is_outgoing } => {
                let edges = if is_outgoing { "-[:Link*]->" } else { "<-[:Link*]-" };
                let text = format!(
                    "MATCH (:Account {{id: $id}}){edges}(b) \
                     RETURN DISTINCT b.id, b.balance ORDER BY b.id"
                );
                create_request(&text, &[("id", id)])
            }
            Self::ListIndexes => QueryRequest::new(
                "CALL show_indexes() YIELD name, columns, state \
                 RETURN name, columns, state ORDER BY name",
            ),
        }
    }
}

impl Statement {
    /// Returns the name of the kind of write.
    pub fn get_name(self) -> &'static str {
        match self {
            Self::AddColumn { .. } => "add_column",
            Self::DropColumn { .. } => "drop_column",
            Self::RenameColumn { .. } => "rename_column",
            Self::CreateIndex { .. } => "create_index",
            Self::DropIndex { .. } => "drop_index",
            Self::Job(_) => "update_job",
            _ => "write_query",
        }
    }

    /// Returns whether the statement can start a job, which outlives its call.
    pub fn may_open_job(self) -> bool {
        matches!(self, Self::CreateIndex { .. } | Self::Job(_))
    }

    pub(super) fn to_request(self) -> QueryRequest {
        match self {
            Self::Deposit { id, label } => create_request(
                "MERGE (a:Account {id: $id}) ON CREATE SET a.balance = 1, a.label = $label \
                 ON MATCH SET a.balance = a.balance + 1 RETURN a.balance",
                &[("id", id), ("label", label)],
            ),
            Self::Transfer { from, to } => create_request(
                "MATCH (a:Account {id: $from}), (b:Account {id: $to}) WHERE a.balance > 0 AND a <> b \
                 SET a.balance = a.balance - 1, b.balance = b.balance + 1 \
                 RETURN a.balance, b.balance",
                &[("from", from), ("to", to)],
            ),
            Self::Connect { from, to, label } => create_request(
                "MATCH (a:Account {id: $from}), (b:Account {id: $to}) \
                 MERGE (a)-[link:Link]->(b) SET link.label = $label RETURN count(*)",
                &[("from", from), ("to", to), ("label", label)],
            ),
            Self::LabelByBalance { min, label } => create_request(
                "MATCH (a:Account) WHERE a.balance >= $min SET a.label = $label \
                 RETURN a.id ORDER BY a.id",
                &[("min", min), ("label", label)],
            ),
            Self::LabelReachable { id, label } => create_request(
                "MATCH (:Account {id: $id})-[:Link*]->(b) WITH DISTINCT b SET b.label = $label \
                 RETURN b.id ORDER BY b.id",
                &[("id", id), ("label", label)],
            ),
            Self::DeleteByBalance { min } => create_request(
                "MATCH (a:Account) WHERE a.balance >= $min DETACH DELETE a RETURN count(*)",
                &[("min", min)],
            ),
            Self::Job(update) => {
                let (clauses, min, label) = match update {
                    Update::IncrementByBalance { min } => ("SET a.balance = a.balance + 1", min, 0),
                    Update::DeleteByBalance { min } => ("DETACH DELETE a", min, 0),
                    Update::LabelTargets { min, label } => {
                        ("MATCH (a)-[:Link]->(b) SET b.label = $label RETURN count(*)", min, label)
                    }
                };
                let text = format!("MATCH (a:Account) WHERE a.balance >= $min {clauses}");
                QueryRequest {
                    as_job: true,
                    ..create_request(&text, &[("min", min), ("label", label)])
                }
            }
            Self::AddColumn { table, column } => QueryRequest::new(format!(
                "ALTER TABLE {table:?} ADD {column} INT64 NOT NULL DEFAULT {ADDED_COLUMN_DEFAULT}"
            )),
            Self::DropColumn { table, column } => {
                QueryRequest::new(format!("ALTER TABLE {table:?} DROP {column}"))
            }
            Self::RenameColumn { table, column, new_name } => {
                QueryRequest::new(format!("ALTER TABLE {table:?} RENAME {column} TO {new_name}"))
            }
            Self::CreateIndex { table, column } => QueryRequest::new(format!(
                "CREATE INDEX {} ON {table:?}({column})",
                table.format_index_name(column)
            )),
            Self::DropIndex { table, column } => {
                QueryRequest::new(format!("DROP INDEX {}", table.format_index_name(column)))
            }
        }
    }
}
