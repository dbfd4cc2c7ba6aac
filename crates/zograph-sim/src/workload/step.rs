//! The tables of the workload, and the mutations of a commit.

use serde_json::{Value as Json, json};

/// A table of the workload, named like its variant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Nodes with a balance and a label.
    Account,
    /// Edges between accounts.
    Link,
    /// Nodes, in some runs so many that merges and index builds are jobs.
    Filler,
    /// Nodes. This table is created and dropped during the run.
    Note,
}

/// One mutation, or a few that belong together.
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
    /// Assigns one column of an account.
    SetValue {
        id: i64,
        column: &'static str,
        value: i64,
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
    /// Gives the filler rows with the IDs from 0 to `row_count - 1` this label.
    Fill {
        row_count: i64,
        label: i64,
    },
    /// Upserts one row of [`Table::Filler`] or [`Table::Note`], or deletes it if `label` is `None`.
    /// `id` is negative, so that [`Step::Fill`] does not write the row.
    WriteRow {
        table: Table,
        id: i64,
        label: Option<i64>,
    },
    CreateNotes,
    DropNotes,
}

impl Table {
    pub const ALL: [Self; 4] = [Self::Account, Self::Link, Self::Filler, Self::Note];

    /// Lists the columns outside the key that the table is created with.
    pub fn list_columns(self) -> &'static [&'static str] {
        if self == Self::Account { &["balance", "label"] } else { &["label"] }
    }

    /// Returns the mutation that creates the table.
    pub(super) fn describe_creation(self) -> Json {
        let key = (self != Self::Link).then_some(&"id");
        let names = key.into_iter().chain(self.list_columns());
        let columns: Json = names.map(|name| json!({"name": name, "type": "int64"})).collect();
        let table = format!("{self:?}");
        match key {
            Some(key) => json!({"op": "create_table", "table": table, "kind": "node",
                                "primary_key": key, "columns": columns}),
            None => json!({"op": "create_table", "table": table, "kind": "edge",
                           "from": "Account", "to": "Account", "columns": columns}),
        }
    }
}

impl Step {
    pub(super) fn list_mutations(&self) -> Vec<Json> {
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
            Self::SetValue { id, column, value } => vec![
                json!({"op": "update", "table": "Account", "key": {"id": id}, "set": {column: value}}),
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
            Self::WriteRow { table, id, label } => {
                let table = format!("{table:?}");
                vec![match label {
                    Some(label) => {
                        json!({"op": "upsert", "table": table, "row": {"id": id, "label": label}})
                    }
                    None => json!({"op": "delete", "table": table, "key": {"id": id}}),
                }]
            }
            Self::CreateNotes => vec![Table::Note.describe_creation()],
            Self::DropNotes => vec![json!({"op": "drop_table", "table": "Note"})],
        }
    }
}
