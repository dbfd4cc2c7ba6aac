//! Counts the rows that a write changes, and stores the counts with its result.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result, Transaction, WriteVisibility, format::encode_row};
use zograph_graph::{Direction, Schema, TableSchema, check_existence};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, Layer, ScanOptions, TreeId};

use crate::RowCounts;
use crate::limits::{MAX_COUNTED_BYTES, MAX_COUNTED_ROW_COUNT};

/// Starts a result that has counts. Other results are empty or JSON.
const COUNTS_MARKER: u8 = 0;

impl RowCounts {
    fn add_change(&mut self, existed: bool, exists: bool) {
        self.inserted += u64::from(!existed && exists);
        self.updated += u64::from(existed && exists);
        self.deleted += u64::from(existed && !exists);
    }
}

/// Returns the counts in a stored result, and the rest of it.
pub(crate) fn split_result(result: &Bytes) -> (Option<RowCounts>, Bytes) {
    let counts = result.strip_prefix(&[COUNTS_MARKER]).map(postcard::take_from_bytes);
    match counts {
        Some(Ok((counts, remainder))) => (Some(counts), result.slice_ref(remainder)),
        _ => (None, result.clone()),
    }
}

/// Returns `result` with the counts of the evaluated `transaction`, if they can be had cheaply.
pub(crate) async fn attach_counts(result: Bytes, transaction: &Transaction) -> Result<Bytes> {
    attach_counts_excluding(result, transaction, 0).await
}

/// Like [`attach_counts`], where `identical_count` of the written rows are no updates.
#[boxed_future]
pub(crate) async fn attach_counts_excluding(
    result: Bytes,
    transaction: &Transaction,
    identical_count: u64,
) -> Result<Bytes> {
    if result.first() == Some(&COUNTS_MARKER) {
        return Ok(result);
    }
    let schema = Schema::read(transaction).await?;
    let mut counts = RowCounts::default();
    let edited_trees: BTreeSet<_> = transaction.list_bulk_edits().map(|edit| edit.tree).collect();
    if !edited_trees.is_empty() {
        match Box::pin(count_bulk_changes(transaction, &schema, &mut counts)).await {
            Ok(true) => {}
            Ok(false) => return Ok(result),
            // A restore must succeed although the files that it replaces are damaged.
            Err(error) if matches!(error.code, ErrorCode::Damaged | ErrorCode::LimitExceeded) => {
                return Ok(result);
            }
            Err(error) => return Err(error),
        }
    }
    let is_counted = |&tree: &TreeId| {
        !edited_trees.contains(&tree)
            && schema.list_tables().iter().any(|table| table.get_primary_tree() == tree)
    };
    let mut writes = Vec::new();
    for tree in transaction.list_written_trees().filter(is_counted) {
        for (key, existed, exists) in transaction.list_written_keys(tree) {
            match existed {
                Some(existed) => counts.add_change(existed, exists),
                None => writes.push((tree, key, exists)),
            }
        }
    }
    count_writes(transaction, &writes, &mut counts).await?;
    counts.updated = counts.updated.saturating_sub(identical_count);
    Ok(prepend_counts(counts, &result))
}

/// Returns `result` with `counts`, which [`attach_counts`] then keeps.
pub(crate) fn prepend_counts(counts: RowCounts, result: &[u8]) -> Bytes {
    [&encode_row(&(COUNTS_MARKER, counts))[..], result].concat().into()
}

/// Depends only on which keys existed, so that concurrent writes of one row do not conflict.
async fn count_writes(
    transaction: &Transaction,
    writes: &[(TreeId, &Bytes, bool)],
    counts: &mut RowCounts,
) -> Result<()> {
    let keys = Vec::from_iter(writes.iter().map(|&(tree, key, _)| (tree, &key[..])));
    let lookups = check_existence(transaction, &keys, WriteVisibility::Hidden).await?;
    lookups
        .into_iter()
        .zip(writes)
        .for_each(|(existed, write)| counts.add_change(existed, write.2));
    Ok(())
}

/// The rows of a tree by key; `None` is a deletion.
type Rows = BTreeMap<Bytes, Option<Bytes>>;

/// A table whose primary tree gets or loses runs.
struct BulkChange<'a> {
    table: &'a TableSchema,
    /// Newest first.
    new_layers: Vec<Layer>,
    /// The layers that the write discards, if it replaces the tree.
    old_layers: Option<&'a [Layer]>,
}

impl<'a> BulkChange<'a> {
    fn find(transaction: &'a Transaction, table: &'a TableSchema) -> Option<Self> {
        let tree = table.get_primary_tree();
        let mut change = None;
        for edit in transaction.list_bulk_edits().filter(|edit| edit.tree == tree) {
            let change =
                change.get_or_insert(Self { table, new_layers: Vec::new(), old_layers: None });
            if edit.is_replacement {
                change.new_layers.clear();
                change.old_layers = Some(transaction.snapshot().get_layers(tree));
            }
            change.new_layers.splice(..0, edit.runs.iter().cloned().map(Layer::Run));
        }
        change
    }

    fn count_entries(&self) -> u64 {
        let layers = self.new_layers.iter().chain(self.old_layers.unwrap_or_default());
        let count_entries = |layer: &Layer| match layer {
            Layer::Memory(memtable) => memtable.get_entry_count(),
            Layer::Run(run) => run.row_count(),
        };
        layers.map(count_entries).sum()
    }
}

/// Returns the rows of `layers`, or `None` if they exceed `free_bytes`, which it lowers.
async fn read_layers(
    transaction: &Transaction,
    layers: &[Layer],
    free_bytes: &mut usize,
) -> Result<Option<Rows>> {
    let (snapshot, mut rows) = (transaction.snapshot(), Rows::new());
    let options = ScanOptions {
        include_tombstones: true,
        limit_hint: Some(usize::MAX),
        ..ScanOptions::default()
    };
    let mut scanner = snapshot.tables().scan(layers, KeyRange::all(), snapshot.version(), options);
    while let Some(entry) = scanner.next().await? {
        transaction.yield_if_due(1).await;
        let byte_count = entry.key.len() + entry.value.as_ref().map_or(0, Bytes::len);
        let Some(remaining_bytes) = free_bytes.checked_sub(byte_count) else { return Ok(None) };
        *free_bytes = remaining_bytes;
        rows.insert(entry.key, entry.value);
    }
    Ok(Some(rows))
}

/// Compares two values of the row `key`, each with the definition of its table. A column that the old
/// definition lacks has its default there, even if the value holds what it had before a drop.
fn are_rows_equal(
    key: &[u8],
    (old_table, old): (&TableSchema, &[u8]),
    (table, new): (&TableSchema, &[u8]),
) -> Result<bool> {
    if old_table.columns == table.columns {
        return table.are_values_equal(key, old, new);
    }
    let old_row = old_table.decode_row(Direction::Outgoing, key, old)?;
    let new_row = table.decode_row(Direction::Outgoing, key, new)?;
    let mut values = table.columns.iter().zip(&new_row).skip(table.key_column_count);
    Ok(values.all(|(column, value)| {
        value == old_table.find_column_by_id(column.id).map_or(&column.default, |it| &old_row[it])
    }))
}

/// Adds the changes of the tables that get or lose runs. Returns false if they are too large, since
/// the time of a load, a restore or a drop in the committer must not depend on its size.
async fn count_bulk_changes(
    transaction: &Transaction,
    schema: &Schema,
    counts: &mut RowCounts,
) -> Result<bool> {
    let old_schema = Schema::read_snapshot(transaction.snapshot()).await?;
    let old_tables = old_schema.list_tables().iter();
    let dropped_tables = old_tables.filter(|table| schema.find_table_by_id(table.id).is_none());
    let tables = schema.list_tables().iter().chain(dropped_tables);
    let changes: Vec<_> = tables.filter_map(|table| BulkChange::find(transaction, table)).collect();
    if changes.iter().map(BulkChange::count_entries).sum::<u64>() > MAX_COUNTED_ROW_COUNT {
        return Ok(false);
    }
    let mut free_bytes = MAX_COUNTED_BYTES;
    for BulkChange { table, new_layers, old_layers } in changes {
        let tree = table.get_primary_tree();
        let new_rows = read_layers(transaction, &new_layers, &mut free_bytes).await?;
        let old_rows =
            read_layers(transaction, old_layers.unwrap_or_default(), &mut free_bytes).await?;
        let (Some(mut new_rows), Some(old_rows)) = (new_rows, old_rows) else { return Ok(false) };
        for (key, ..) in transaction.list_written_keys(tree) {
            new_rows.insert(key.clone(), transaction.get(tree, key).await?);
        }
        if old_layers.is_none() {
            let writes: Vec<_> =
                new_rows.iter().map(|(key, value)| (tree, key, value.is_some())).collect();
            count_writes(transaction, &writes, counts).await?;
            continue;
        }
        transaction.watch_tree(tree);
        let old_table = old_schema.find_table_by_id(table.id).map_or(table, |it| it);
        for (key, old_value) in old_rows {
            match (old_value, new_rows.remove(&key).flatten()) {
                (Some(old), Some(new))
                    if are_rows_equal(&key, (old_table, &old), (table, &new))? => {}
                (old, new) => counts.add_change(old.is_some(), new.is_some()),
            }
        }
        new_rows.values().for_each(|value| counts.add_change(false, value.is_some()));
    }
    Ok(true)
}
