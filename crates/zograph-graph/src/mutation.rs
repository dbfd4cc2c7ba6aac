//! The mutations and guards of a commit, and their binary encoding.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zograph_commit::Result;

use crate::{
    ColumnDefinition, Record, TableDefinition, Value,
    errors::{create_invalid_request_error, create_limit_exceeded_error},
    limits::MAX_MUTATION_COUNT,
};

/// One step of a commit.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "op", rename_all = "snake_case", deny_unknown_fields)]
pub enum Mutation {
    /// Writes the whole row; omitted columns become null or their default.
    Upsert { table: String, row: Record },
    /// Writes the row; a conflict if its key exists.
    Insert { table: String, row: Record },
    /// Writes the row unless its key exists.
    InsertIfAbsent { table: String, row: Record },
    /// Assigns and increments columns outside the key; a conflict if the row is missing.
    Update {
        table: String,
        key: Record,
        #[serde(default)]
        set: Record,
        #[serde(default)]
        increment: Record,
    },
    /// Deletes the row if it exists. With `detach`, also deletes a node's edges.
    Delete {
        table: String,
        key: Record,
        #[serde(default)]
        detach: bool,
    },
    /// Makes `rows` the only edges with the given `from`, the given `to`, or both.
    ReplaceEdges { table: String, from: Option<Value>, to: Option<Value>, rows: Vec<Record> },
    /// Creates a table; a conflict if its name exists.
    CreateTable(Box<TableDefinition>),
    /// Drops a table and its rows. No edge table may refer to it.
    DropTable { table: String },
    /// Renames a table.
    RenameTable { table: String, new_name: String },
    /// Adds a column. Unless the table is empty, it must be nullable or have a default.
    AddColumn { table: String, column: Box<ColumnDefinition> },
    /// Drops a column that is neither in the key nor in an index.
    DropColumn { table: String, column: String },
    /// Renames a column other than `from` and `to`.
    RenameColumn { table: String, column: String, new_name: String },
}

/// The form of [`Mutation`] in payloads. Stored digests depend on the variant and field order.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Mutation")]
enum BinaryMutation {
    Upsert { table: String, row: Record },
    Insert { table: String, row: Record },
    InsertIfAbsent { table: String, row: Record },
    Update { table: String, key: Record, set: Record, increment: Record },
    Delete { table: String, key: Record, detach: bool },
    ReplaceEdges { table: String, from: Option<Value>, to: Option<Value>, rows: Vec<Record> },
    CreateTable(Box<TableDefinition>),
    DropTable { table: String },
    RenameTable { table: String, new_name: String },
    AddColumn { table: String, column: Box<ColumnDefinition> },
    DropColumn { table: String, column: String },
    RenameColumn { table: String, column: String, new_name: String },
}

/// A guard on one row, checked before any mutation. Give exactly one of the three conditions.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Precondition {
    /// The table of the row.
    pub table: String,
    /// The key columns of the row.
    pub key: Record,
    /// No commit after this version wrote or deleted the row.
    pub unchanged_since: Option<u64>,
    /// The row exists, and these columns have these values.
    pub equals: Option<Record>,
    /// Whether the row exists.
    pub exists: Option<bool>,
}

/// The guards and mutations of one commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MutationBatch {
    /// The version that the branch must be at.
    pub expected_version: Option<u64>,
    /// Guards on rows.
    pub preconditions: Vec<Precondition>,
    /// Applied in order.
    pub mutations: Vec<Mutation>,
}

#[derive(Serialize, Deserialize)]
struct EncodedMutation(#[serde(with = "BinaryMutation")] Mutation);

type EncodedBatch = (Option<u64>, Vec<Precondition>, Vec<EncodedMutation>);

impl MutationBatch {
    /// Appends the binary form to `output`. It does not depend on the order of any record's fields.
    pub fn encode(mut self, output: &mut Vec<u8>) -> Result<()> {
        let count = self.mutations.len() + self.preconditions.len();
        if count > MAX_MUTATION_COUNT {
            return Err(create_limit_exceeded_error(format!(
                "the commit has {count} mutations and preconditions; the limit is {MAX_MUTATION_COUNT}"
            )));
        }
        for precondition in &mut self.preconditions {
            precondition.key.sort_fields();
            precondition.equals.iter_mut().for_each(Record::sort_fields);
        }
        self.mutations.iter_mut().for_each(Mutation::sort_fields);
        let mutations = self.mutations.into_iter().map(EncodedMutation).collect();
        let encoded: EncodedBatch = (self.expected_version, self.preconditions, mutations);
        postcard::to_extend(&encoded, output).map_err(|error| {
            create_invalid_request_error(format!("cannot encode the mutations: {error}"))
        })
    }

    /// Decodes what [`Self::encode`] appended.
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let (expected_version, preconditions, mutations): EncodedBatch =
            postcard::from_bytes(bytes).map_err(|error| {
                create_invalid_request_error(format!("cannot decode the mutations: {error}"))
            })?;
        let mutations = mutations.into_iter().map(|mutation| mutation.0).collect();
        Ok(Self { expected_version, preconditions, mutations })
    }
}

impl Mutation {
    fn sort_fields(&mut self) {
        match self {
            Self::Upsert { row, .. }
            | Self::Insert { row, .. }
            | Self::InsertIfAbsent { row, .. } => {
                row.sort_fields();
            }
            Self::Update { key, set, increment, .. } => {
                [key, set, increment].into_iter().for_each(Record::sort_fields);
            }
            Self::Delete { key, .. } => key.sort_fields(),
            Self::ReplaceEdges { rows, .. } => rows.iter_mut().for_each(Record::sort_fields),
            _ => {}
        }
    }
}
