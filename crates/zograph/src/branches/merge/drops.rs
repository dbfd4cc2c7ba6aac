//! Finds values that one side wrote to a table or column that the other side dropped.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Result, Snapshot, Transaction};
use zograph_graph::{ColumnId, Direction, Row, Schema, TableId, TableSchema, run_sorted_lookups};
use zograph_store::boxed_future;

use super::{
    apply::{
        ConcurrentRows, MergePlan, create_changed_table_error, create_stale_plan_error,
        list_concurrent_keys,
    },
    base::Base,
    changes::{SideChanges, find_change_paths},
    conflicts::Sides,
    planning::exceeds_inline_limit,
    rows::{BaseValue, RowMerger},
};
use crate::rebase::{ConcurrentChanges, ConflictKeyBuilder, KeyPart, KeySet, WriteKind, hash_key};
use crate::{
    Database,
    branches::{PAGE_KEY_COUNT, candidates::KeyScanner},
};

/// A table, or one of its columns, that exactly one side dropped.
pub(super) type DroppedItem = (TableId, Option<ColumnId>);

/// A row which shows that a side has changed a [`DroppedItem`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct ModifiedRow {
    key: Bytes,
    /// The row of the base, with the columns of that side. For a dropped column, the others are null.
    base: Option<Row>,
    /// The bases disagree about the row.
    is_ambiguous: bool,
}

impl ModifiedRow {
    /// Returns whether the item counts as changed if that side has `row` at the key.
    fn is_modified(&self, table: &TableSchema, column: Option<ColumnId>, row: Option<Row>) -> bool {
        (self.is_ambiguous && (column.is_none() || row.is_some()))
            || is_lost_change(table, column, [self.base.clone(), row])
    }
}

/// Lists the tables and columns of `old` that `new` lacks.
fn list_dropped_items(old: &Schema, new: &Schema) -> BTreeSet<DroppedItem> {
    let mut items = BTreeSet::new();
    for table in old.list_tables() {
        let Some(new_table) = new.find_table_by_id(table.id) else {
            items.insert((table.id, None));
            continue;
        };
        let columns = table.get_value_columns().iter().map(|column| column.id);
        let dropped = columns.filter(|id| new_table.find_column_by_id(*id).is_none());
        items.extend(dropped.map(|id| (table.id, Some(id))));
    }
    items
}

/// Returns whether dropping `column`, or else `table`, would lose the change from `old` to `new`.
fn is_lost_change(
    table: &TableSchema,
    column: Option<ColumnId>,
    [old, new]: [Option<Row>; 2],
) -> bool {
    let Some(position) = column.and_then(|id| table.find_column_by_id(id)) else {
        return old != new;
    };
    // An inserted row that omits the column has its default.
    let old_value = old.as_ref().map_or(&table.columns[position].default, |row| &row[position]);
    new.is_some_and(|row| row[position] != *old_value)
}

/// Returns the items that one side dropped and whose rows or values the other side changed, each
/// with a changed row unless the drop itself is ambiguous.
pub(super) async fn find_modified_items(
    database: &Database,
    sides: Sides<&Base>,
) -> Result<BTreeMap<DroppedItem, Option<ModifiedRow>>> {
    let (base, mut modified) = (sides.base, BTreeMap::new());
    for [writing, dropping] in [[sides.source, sides.target], [sides.target, sides.source]] {
        let [writer_drops, drops] = [writing, dropping]
            .map(|side| list_dropped_items(base.get_schema(), side.get_schema()));
        let ambiguous_drops = &base.list_ambiguous_drops() | &writing.list_ambiguous_drops();
        for item @ (id, column) in &drops - &writer_drops {
            let is_ambiguous =
                |other: &DroppedItem| *other == item || (other.0, column) == (id, None);
            if writing.get_schema().find_table_by_id(id).is_none() {
                continue;
            } else if ambiguous_drops.iter().any(is_ambiguous) {
                modified.insert(item, None);
            } else if let Some(row) = find_modified_row(database, [base, writing], item).await? {
                modified.insert(item, Some(row));
            }
        }
    }
    Ok(modified)
}

/// Returns a row whose change from the first of `states` to the second the drop would lose.
async fn find_modified_row(
    database: &Database,
    states @ [base, side]: [&Base; 2],
    (id, column): DroppedItem,
) -> Result<Option<ModifiedRow>> {
    let base_table = base.get_schema().get_table_by_id(id)?;
    let table = side.get_schema().get_table_by_id(id)?;
    let merger = RowMerger::for_table(table);
    let mut paths = Vec::new();
    for state in side.list_states() {
        paths.extend(find_change_paths(database, base, state).await?);
    }
    let mut keys = KeyScanner::unite(paths.iter().map(|path| path.scan_candidates(id, None)));
    let read_states = base.list_states().into_iter().chain(side.list_states());
    let read_tables: Vec<_> = read_states.map(|state| (state, id)).collect();
    while let Some(page) = keys.read_batch(PAGE_KEY_COUNT, &read_tables).await? {
        let read_values = |index: usize| {
            let [old, new] = states.map(|state| state.get_value(id, &page.keys[index]));
            futures::future::try_join(old, new)
        };
        let values = run_sorted_lookups(page.keys.len(), read_values).await?;
        for (key, (old, new)) in page.keys.iter().zip(values) {
            if old == BaseValue::Unknown || new == BaseValue::Unknown {
                let message = format!(
                    "one side dropped table {:?} or a column of it, and the merge base that \
                     tells whether the other side changed it is unavailable; drop it on both \
                     branches",
                    table.name
                );
                return Err(Error::new(ErrorCode::VersionExpired, message));
            }
            let is_ambiguous = |value: &BaseValue| match column {
                Some(column) => value.is_ambiguous(column),
                None => !matches!(value, BaseValue::Known(_)),
            };
            let mut old_row = merger.convert_row(Some(base_table), key, old.get_value())?;
            if let Some(position) = column.and_then(|id| table.find_column_by_id(id)) {
                let values = old_row.iter_mut().flatten().enumerate();
                values.filter(|it| it.0 != position).for_each(|it| *it.1 = Default::default());
            }
            let new_row = merger.convert_row(Some(table), key, new.get_value())?;
            let is_ambiguous = is_ambiguous(&old) || is_ambiguous(&new);
            for base in old.may_be_absent().then_some(None).into_iter().chain([old_row]) {
                let row = ModifiedRow { key: key.clone(), base, is_ambiguous };
                if row.is_modified(table, column, new_row.clone()) {
                    return Ok(Some(row));
                }
            }
        }
        tokio::task::yield_now().await;
    }
    Ok(None)
}

impl MergePlan {
    /// Lists what the merge drops from the target, unless that has resolved a conflict already.
    pub(super) fn list_guarded_drops(&self) -> BTreeSet<DroppedItem> {
        let mut items = list_dropped_items(&self.target_schema, &self.schema);
        items.retain(|item| !self.units.has_resolved_drop(*item));
        items
    }

    /// Exempts from the guard the drops of `modified_items`, and of tables that `base` lacks.
    /// Guards the target's rows that make a drop a conflict instead.
    pub(super) fn record_resolved_drops(
        &mut self,
        base: &Schema,
        modified_items: BTreeMap<DroppedItem, Option<ModifiedRow>>,
    ) {
        for item in self.list_guarded_drops() {
            if modified_items.contains_key(&item) || base.find_table_by_id(item.0).is_none() {
                self.units.insert_resolved_drop(item);
            }
        }
        let target_drops = list_dropped_items(base, &self.target_schema);
        let items = modified_items.into_iter().filter(|(item, _)| !target_drops.contains(item));
        self.modified_rows = items.filter_map(|(item, row)| Some((item, row?))).collect();
    }

    /// Fails as a stale plan if a commit has undone one of `modified_rows`, and so may have ended
    /// its conflict.
    pub(super) async fn check_modified_rows(&self, transaction: &Transaction) -> Result<()> {
        for ((id, column), row) in &self.modified_rows {
            let table = self.target_schema.get_table_by_id(*id)?;
            let value = transaction.get(table.get_primary_tree(), &row.key).await?;
            let decode = |value: Bytes| table.decode_row(Direction::Outgoing, &row.key, &value);
            if !row.is_modified(table, *column, value.map(decode).transpose()?) {
                return Err(create_changed_table_error(table));
            }
        }
        Ok(())
    }

    /// Adds the writes that [`Self::check_drops`] and [`Self::check_modified_rows`] examine.
    pub(super) fn add_drop_keys(&self, keys: &mut ConflictKeyBuilder) {
        for (id, _) in self.list_guarded_drops() {
            keys.add_whole_tree(id.get_tree(Direction::Outgoing));
        }
        for ((id, _), row) in &self.modified_rows {
            let Some(table) = self.target_schema.find_table_by_id(*id) else { continue };
            keys.add_members(table, WriteKind::Any, KeyPart::Key, KeySet::Guarded(*id));
            keys.add_key_hashes(KeySet::Guarded(*id), [hash_key(&row.key)]);
        }
    }

    /// Fails as a stale plan if one of `changes` affects what the merge drops; the next plan finds the
    /// conflict.
    ///
    /// Returns the rows that those commits have deleted from tables that lose a column.
    #[boxed_future]
    pub(super) async fn check_drops(
        &self,
        changes: &ConcurrentChanges,
        transaction: &Transaction,
    ) -> Result<ConcurrentRows> {
        let (latest, mut deleted_rows) = (transaction.snapshot(), Vec::new());
        for (id, column) in self.list_guarded_drops() {
            let table = self.target_schema.get_table_by_id(id)?;
            let create_error = || create_changed_table_error(table);
            let keys = list_concurrent_keys(changes, transaction, table, table.get_primary_tree());
            for keys in keys.await?.chunks(PAGE_KEY_COUNT) {
                let checked = changes.get_base()?;
                let check_row = |index: usize| async move {
                    let old = read_row(checked, table, &keys[index]).await?;
                    let new = read_row(latest, table, &keys[index]).await?;
                    let is_deleted = old.is_some() && new.is_none();
                    // An earlier check has compared `old` with the base, unless `old` is absent.
                    let old = match old {
                        None if new.is_some() && column.is_some() => {
                            self.read_base_row(latest, table, &keys[index]).await?
                        }
                        old => old,
                    };
                    match is_lost_change(table, column, [old, new]) {
                        true => Err(create_error()),
                        false => Ok(is_deleted.then(|| keys[index].clone())),
                    }
                };
                let deleted_keys = run_sorted_lookups(keys.len(), check_row).await?;
                deleted_rows.push((id, deleted_keys.into_iter().flatten().collect()));
            }
        }
        Ok(deleted_rows)
    }

    /// Returns the base's row `key`, which the target lacks at `checked_version`, with the columns of
    /// the target's `table`. The plan has a change for every such row of the base.
    async fn read_base_row(
        &self,
        snapshot: &Snapshot,
        table: &Arc<TableSchema>,
        key: &Bytes,
    ) -> Result<Option<Row>> {
        let Some(plan) = self.tables.iter().find(|plan| plan.get_table().id == table.id) else {
            return Ok(None);
        };
        let mut changes = self.find_changes(snapshot, table.id, std::slice::from_ref(key)).await?;
        match changes.pop().flatten().map(|change| change.base) {
            None => Ok(None),
            Some(BaseValue::Known(value)) => {
                let merger = RowMerger { result: Arc::clone(table), ..plan.merger.clone() };
                merger.convert_row(merger.tables.base.as_deref(), key, value.as_deref())
            }
            Some(BaseValue::Ambiguous { .. } | BaseValue::Unknown) => {
                Err(create_changed_table_error(table))
            }
        }
    }

    /// Adds a change for each of `deleted_rows` that the base has, for [`Self::read_base_row`].
    pub(super) async fn add_deleted_rows(
        &mut self,
        side: &SideChanges<'_>,
        deleted_rows: &ConcurrentRows,
    ) -> Result<()> {
        let (mut row_count, mut byte_count) = (0, 0);
        for (id, keys) in deleted_rows {
            let Some(plan) = side.find_plan(*id) else { continue };
            let read_change = |index: usize| side.read_change(plan, &keys[index]);
            let changes = run_sorted_lookups(keys.len(), read_change).await?;
            for (key, change) in keys.iter().zip(changes) {
                // The plan or its job already has the rows that the source has changed.
                if !change.is_unchanged() || change.value.is_none() || plan.is_rewrite {
                    continue;
                }
                row_count += 1;
                byte_count += key.len() + change.count_bytes();
                self.insert_change(plan, key.clone(), change);
            }
            // The next plan is a job.
            if self.runs.is_none() && exceeds_inline_limit(row_count, byte_count) {
                return Err(create_stale_plan_error("many rows were deleted"));
            }
        }
        Ok(())
    }
}

async fn read_row(snapshot: &Snapshot, table: &TableSchema, key: &[u8]) -> Result<Option<Row>> {
    let value = snapshot.get(table.get_primary_tree(), key).await?.and_then(|cell| cell.value);
    value.map(|value| table.decode_row(Direction::Outgoing, key, &value)).transpose()
}
