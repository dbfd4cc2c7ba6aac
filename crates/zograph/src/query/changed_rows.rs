//! Reads the rows that commits have changed while a job ran, in bounded memory.

use bytes::Bytes;
use futures::TryFutureExt;
use zograph_commit::{Result, Transaction};
use zograph_graph::run_sorted_lookups;
use zograph_table::{Cell, Entry, Layer, MemoryClass, Scanner, TableStore, count_batch_rows};

/// The changed rows that the first commit of a job may handle, while writers of the table wait.
/// The limit doubles after each failure, so that the job also lands on a very busy table.
pub(super) const FIRST_MAX_CHANGE_COUNT: usize = 5_000;
/// The memory for writes is at least this many times the size of those rows. The commit holds them
/// several times over, and would be throttled even on an idle committer.
const MEMORY_RATIO: usize = 16;

/// Returns the size of the changed rows that one commit may handle, and that of their old values.
pub(super) fn compute_max_change_bytes(tables: &TableStore) -> usize {
    tables.memory().get_max_bytes(MemoryClass::Write) / MEMORY_RATIO
}

pub(super) fn measure_entry(entry: &Entry) -> usize {
    256 + entry.key.len() + entry.value.as_ref().map_or(0, Bytes::len)
}

pub(super) fn measure_cells(cells: &[Option<Cell>]) -> usize {
    cells.iter().flatten().flat_map(|cell| &cell.value).map(Bytes::len).sum()
}

/// Returns the next entries of `scanner`, and whether they are all. They end after the one that
/// exceeds `max_count` or [`compute_max_change_bytes`].
pub(super) async fn read_changes(
    scanner: &mut Scanner,
    max_count: usize,
    transaction: &Transaction,
) -> Result<(Vec<Entry>, bool)> {
    let max_bytes = compute_max_change_bytes(transaction.snapshot().tables());
    let (mut changes, mut byte_count) = (Vec::new(), 0);
    while changes.len() <= max_count && byte_count <= max_bytes {
        let Some(entry) = scanner.next().await? else { return Ok((changes, true)) };
        transaction.yield_if_due(1).await;
        byte_count += measure_entry(&entry);
        changes.push(entry);
    }
    Ok((changes, false))
}

/// Splits `changes` into batches whose values in `layers` can be held at once. A tombstone is small,
/// but the row that it deletes may not be.
pub(super) async fn split_changes<'c>(
    mut changes: &'c [Entry],
    layers: &[Layer],
    tables: &TableStore,
) -> Result<Vec<&'c [Entry]>> {
    let keys: Vec<_> = changes.iter().map(|entry| &entry.key).collect();
    let (sizes, mut batches) =
        (tables.estimate_row_bytes(layers, &keys, u64::MAX).await?, Vec::new());
    while !changes.is_empty() {
        let batch;
        (batch, changes) =
            changes.split_at(count_batch_rows(sizes[keys.len() - changes.len()..].iter().copied()));
        batches.push(batch);
    }
    Ok(batches)
}

/// Returns what `layers` have for the key of each of `changes`.
pub(super) async fn read_cells(
    changes: &[Entry],
    layers: &[Layer],
    transaction: &Transaction,
) -> Result<Vec<Option<Cell>>> {
    let read = |index: usize| {
        let lookup =
            transaction.snapshot().tables().get(layers, &changes[index].key, u64::MAX).err_into();
        async move {
            transaction.yield_if_due(1).await;
            lookup.await
        }
    };
    run_sorted_lookups(changes.len(), read).await
}
