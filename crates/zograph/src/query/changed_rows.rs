//! Reads the earlier or the prepared values of the rows that commits have changed while a job ran,
//! in bounded memory.

use bytes::Bytes;
use futures::TryFutureExt;
use zograph_commit::{Result, Transaction};
use zograph_graph::run_sorted_lookups;
use zograph_table::{Cell, Entry, Layer, TableStore, count_batch_rows};

pub(super) fn measure_cells(cells: &[Option<Cell>]) -> usize {
    cells.iter().flatten().flat_map(|cell| &cell.value).map(Bytes::len).sum()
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

/// Returns what `layers` have at `version` for the key of each of `changes`.
pub(super) async fn read_cells(
    changes: &[Entry],
    layers: &[Layer],
    version: u64,
    transaction: &Transaction,
) -> Result<Vec<Option<Cell>>> {
    let read = |index: usize| {
        let lookup =
            transaction.snapshot().tables().get(layers, &changes[index].key, version).err_into();
        async move {
            transaction.yield_if_due(1).await;
            lookup.await
        }
    };
    run_sorted_lookups(changes.len(), read).await
}
