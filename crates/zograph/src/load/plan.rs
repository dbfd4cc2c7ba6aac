//! The uploaded runs of a load, and how they are applied to a branch.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction};
use zograph_graph::{ColumnId, ColumnSchema, Direction, Ownership, Schema, TableId, TableSchema};
use zograph_table::{Run, TreeId};

use super::kept_files::ImportScope;
use super::partial::Omissions;
use super::view::TreeView;
use super::{LoadMode, LoadOptions, TableSummary};

/// What a load does to one table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum TableMode {
    Load(LoadMode),
    /// Upserts and deletes the rows of files, except those of a file that another commit imports or
    /// deletes meanwhile.
    Imported,
    /// Deletes rows with their owners; refused if another commit writes one of them meanwhile.
    Cascaded,
    /// Writes only the rows whose keys are absent.
    AddMissing,
    /// The table only holds endpoints of loaded edges.
    Referenced,
    /// Upserts that keep the columns that a row omits. Each sorted value starts with their mask.
    Update,
}

impl From<LoadOptions> for TableMode {
    fn from(options: LoadOptions) -> Self {
        match options.mode {
            LoadMode::Upsert if !options.reset_omitted_columns => Self::Update,
            mode => Self::Load(mode),
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TablePlan {
    /// The definition that the rows were encoded with.
    pub(super) schema: Arc<TableSchema>,
    pub(super) mode: TableMode,
    /// The tables whose rows this table's nodes owned when the load began, with their declarations.
    pub(super) owned_tables: Vec<(TableId, Option<Ownership>)>,
    pub(super) summary: TableSummary,
    pub(super) omissions: Omissions,
}

impl TablePlan {
    pub(super) fn is_replaced(&self) -> bool {
        self.mode == TableMode::Load(LoadMode::Replace)
    }

    pub(super) fn can_remove_rows(&self) -> bool {
        self.is_replaced() || self.summary.deleted_row_count > 0
    }

    /// Returns whether a concurrent write to a loaded key matters.
    pub(super) fn depends_on_loaded_keys(&self, schema: &Schema) -> bool {
        match self.mode {
            _ if !self.omissions.generated_keys.is_empty() => !self.is_replaced(),
            TableMode::Update => self.keeps_columns(schema) || !self.schema.indexes.is_empty(),
            TableMode::Load(LoadMode::Insert)
            | TableMode::Imported
            | TableMode::Cascaded
            | TableMode::AddMissing => true,
            TableMode::Load(LoadMode::Upsert) => !self.schema.indexes.is_empty(),
            TableMode::Load(LoadMode::Replace) | TableMode::Referenced => false,
        }
    }

    /// Returns whether the load omits any column that the table has in `schema`, such as one
    /// added since it began.
    pub(super) fn keeps_columns(&self, schema: &Schema) -> bool {
        let current = schema.find_table_by_id(self.schema.id);
        let mut columns = current.into_iter().flat_map(|current| &current.columns);
        self.mode == TableMode::Update
            && (!self.omissions.is_empty()
                || columns.any(|column| self.schema.find_column_by_id(column.id).is_none()))
    }

    /// Returns whether rows encoded with `self.schema` mean the same under `current`.
    fn is_compatible(&self, current: &TableSchema) -> bool {
        let is_readable = |column: &ColumnSchema| match self.schema.find_column_by_id(column.id) {
            Some(position) => {
                let encoded = &self.schema.columns[position];
                (encoded.nullable, &encoded.default) == (column.nullable, &column.default)
            }
            None => column.nullable || !column.default.is_null(),
        };
        let is_known = |column: &ColumnSchema| {
            current.find_column_by_id(column.id).is_some()
                || current.dropped_column_ids.contains(&column.id)
        };
        current.list_trees() == self.schema.list_trees()
            && (current.endpoints, current.owner) == (self.schema.endpoints, self.schema.owner)
            && current.columns.iter().all(is_readable)
            && self.schema.columns.iter().all(is_known)
    }
}

/// The payload that publishes a load.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct LoadPlan {
    pub(super) create_missing_endpoints: bool,
    /// Becomes `LoadResult::upload_digest`.
    pub(super) upload_digest: Option<String>,
    pub(super) tables: BTreeMap<TableId, TablePlan>,
    /// The columns of `tables` that a commit has removed. `patch_runs` may lack their values.
    pub(super) removed_columns: BTreeSet<(TableId, ColumnId)>,
    /// The rows of the inputs, and the index entries.
    pub(super) loaded_runs: BTreeMap<TreeId, Run>,
    /// Created endpoints and corrections for concurrent commits: newest first, above `loaded_runs`.
    pub(super) patch_runs: BTreeMap<TreeId, Vec<Run>>,
    /// `Some` for a SCIP import.
    pub(super) import: Option<ImportScope>,
    /// The version in which the names of the request were resolved.
    pub(super) base_version: u64,
    /// The rows that the runs write again as a concurrent commit left them.
    pub(super) identical_row_count: u64,
}

impl LoadPlan {
    pub(super) fn get_table(&self, id: TableId) -> Result<&TablePlan> {
        self.tables.get(&id).ok_or_else(|| {
            Error::new(ErrorCode::InvalidRequest, format!("the load's plan has no table {}", id.0))
        })
    }

    pub(super) fn is_replaced(&self, table: TableId) -> bool {
        self.tables.get(&table).is_some_and(TablePlan::is_replaced)
    }

    pub(super) fn view_loaded_rows(&self, snapshot: &Snapshot, tree: TreeId) -> TreeView {
        TreeView::from_runs(snapshot, self.loaded_runs.get(&tree))
    }

    pub(super) fn view_patches(&self, snapshot: &Snapshot, tree: TreeId) -> TreeView {
        TreeView::from_runs(snapshot, self.patch_runs.get(&tree).into_iter().flatten())
    }

    /// Returns the loaded rows of `tree` with their corrections.
    pub(super) fn view_runs(&self, snapshot: &Snapshot, tree: TreeId) -> TreeView {
        TreeView::from_runs(snapshot, self.list_runs(tree))
    }

    /// Returns a tree of `table` as it would be if the load were applied to `snapshot`.
    pub(super) fn view_result(
        &self,
        snapshot: &Snapshot,
        table: TableId,
        direction: Direction,
    ) -> TreeView {
        let tree = table.get_tree(direction);
        let view = self.view_runs(snapshot, tree);
        if self.is_replaced(table) { view } else { view.add_lower_layers(snapshot, tree) }
    }

    /// Lists the runs of `tree`, newest first.
    pub(super) fn list_runs(&self, tree: TreeId) -> impl DoubleEndedIterator<Item = &Run> {
        self.patch_runs.get(&tree).into_iter().flatten().chain(self.loaded_runs.get(&tree))
    }

    /// Returns `schema` with the loaded columns that it has no record of as dropped ones, so that the
    /// runs decode under it. A restore of a version before a column was added leaves no record.
    pub(super) fn record_removed_columns(&mut self, schema: &Schema) -> Schema {
        let mut tables = schema.list_tables().to_vec();
        for current in &mut tables {
            let is_written =
                |it: &&TablePlan| it.mode != TableMode::Referenced || self.create_missing_endpoints;
            let Some(table) = self.tables.get(&current.id).filter(is_written) else { continue };
            for column in &table.schema.columns {
                let is_same_column = |other: &ColumnSchema| {
                    other.identities.iter().any(|it| column.identities.contains(it))
                };
                if current.find_column_by_id(column.id).is_some() {
                    continue;
                }
                // A later restore can erase the schema's own record of a drop.
                self.removed_columns.insert((current.id, column.id));
                if !current.columns.iter().any(is_same_column)
                    && let Err(index) = current.dropped_column_ids.binary_search(&column.id)
                {
                    Arc::make_mut(current).dropped_column_ids.insert(index, column.id);
                }
            }
        }
        Schema::from_tables(tables)
    }

    /// Fails if a change between the base version and `snapshot`, which has `schema`, invalidates
    /// the runs.
    pub(super) async fn check_schema(&self, snapshot: &Snapshot, schema: &Schema) -> Result<()> {
        for table in self.tables.values() {
            if !self.is_table_valid(table, snapshot, schema).await? {
                return Err(create_definition_conflict(&table.schema));
            }
        }
        Ok(())
    }

    async fn is_table_valid(
        &self,
        table: &TablePlan,
        snapshot: &Snapshot,
        schema: &Schema,
    ) -> Result<bool> {
        let Some(current) = schema.find_table_by_id(table.schema.id) else { return Ok(false) };
        let has_new_owned_table = schema
            .list_owned_tables(current.id)
            .any(|owned| !table.owned_tables.contains(&(owned.id, owned.owner)));
        if has_new_owned_table && table.can_remove_rows() {
            return Ok(false);
        } else if table.mode == TableMode::Referenced && !self.create_missing_endpoints {
            return Ok(true);
        }
        // A name that passes to another table or column changes rows without writing their keys,
        // and so does a dropped column that returns.
        let is_name_reused = |column: &ColumnSchema| {
            current.find_column(&column.name).is_some_and(|it| current.columns[it].id != column.id)
        };
        Ok(table.is_compatible(current)
            && schema.find_table(&table.schema.name).is_none_or(|named| named.id == current.id)
            && !table.schema.columns.iter().any(is_name_reused)
            && !current
                .columns
                .iter()
                .any(|it| self.removed_columns.contains(&(current.id, it.id)))
            && current.list_restored_columns(snapshot, self.base_version).await?.is_empty())
    }

    pub(super) fn apply_runs(&self, transaction: &mut Transaction) {
        for table in self.tables.values() {
            for tree in table.schema.list_trees() {
                let runs = self.list_runs(tree).cloned();
                match table.is_replaced() {
                    true => transaction.replace_tree(tree, runs.collect()),
                    false => runs.rev().for_each(|run| transaction.add_run(tree, run)),
                }
            }
        }
    }
}

pub(super) fn create_definition_conflict(table: &TableSchema) -> Error {
    let name = &table.name;
    let message = format!("the definition of table {name:?} changed during the load; run it again");
    Error::new(ErrorCode::Conflict, message).with_details(serde_json::json!({"table": name}))
}

/// Returns the entry, if any, that a row of the primary tree has in each index of `table`.
fn list_index_keys(
    table: &TableSchema,
    key: &[u8],
    value: Option<&[u8]>,
) -> Result<Vec<Option<Bytes>>> {
    let Some(value) = value.filter(|_| !table.indexes.is_empty()) else {
        return Ok(vec![None; table.indexes.len()]);
    };
    let row = table.decode_row(Direction::Outgoing, key, value)?;
    table.indexes.iter().map(|index| table.encode_index_key(index, &row, key)).collect()
}

/// Calls `write_entry` with an index's position, a key and a value for every entry that must be
/// written or deleted when the row `key` changes from `old_value` to `new_value`.
///
/// Unchanged entries are written again, since a concurrent commit may have deleted them.
pub(super) fn visit_index_changes(
    table: &TableSchema,
    key: &[u8],
    (old_value, new_value): (Option<&[u8]>, Option<&[u8]>),
    mut write_entry: impl FnMut(usize, Bytes, Option<&'static [u8]>) -> Result<()>,
) -> Result<()> {
    let old_keys = list_index_keys(table, key, old_value)?;
    let new_keys = list_index_keys(table, key, new_value)?;
    for (position, (old_key, new_key)) in old_keys.into_iter().zip(new_keys).enumerate() {
        if let Some(old_key) = old_key.filter(|old_key| Some(old_key) != new_key.as_ref()) {
            write_entry(position, old_key, None)?;
        }
        if let Some(new_key) = new_key {
            write_entry(position, new_key, Some(&[]))?;
        }
    }
    Ok(())
}

/// Returns the value of a node that is created only because an edge refers to it.
pub(super) fn encode_default_node(table: &TableSchema, key: &[u8]) -> Result<Bytes> {
    let row = match table.has_owner_in_key() {
        true => {
            Err(Error::new(ErrorCode::ConstraintViolation, "its key names an owner; load it too"))
        }
        false => table.convert_row(table.describe_key(key)?),
    };
    let row = row.map_err(|mut error| {
        let node = table.describe_key(key).unwrap_or_default();
        error.message = format!("cannot create the missing endpoint {node}: {}", error.message);
        error
    })?;
    table.encode_value(&row)
}
