//! Reads of rows through an index, at any selectivity.
//!
//! An index costs one random read for each row, which is many times the cost of a row in a table
//! scan. So only the first entries are followed in index order. The other rows come in primary key
//! order, either from the sorted keys of the entries or from a table scan. Both give the same rows
//! in the same order, so the choice can depend on stored sizes, which compaction changes.

use std::sync::Arc;

use async_fn_stream::try_fn_stream;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;
use zograph_graph::{Direction, IndexSchema};
use zograph_table::{KeyRange, Layer};

use super::{Execution, Items};
use crate::catalog::Table;
use crate::error::Result;
use crate::limits::MEBIBYTE;
use crate::memory::Reservation;
use crate::value::{Entity, EntityRow};

/// The entries that are followed in index order.
const STREAMED_ENTRY_COUNT: usize = 4_096;
/// The table is scanned if the further entries are more than one in this many of its rows.
/// `journal/query-index-range.md` has the measurement.
const SCANNED_ROWS_PER_ENTRY: u64 = 6;
/// The table is also scanned if the keys of the further entries need more memory than this.
const MAX_SORTED_BYTES: usize = 64 * MEBIBYTE;
/// The keys that are sorted without yielding.
const SORTED_CHUNK_LENGTH: usize = 4_096;

impl<'a> Execution<'a> {
    /// Streams the rows of `entries`, which are those in the ascending `ranges` of `index`. With
    /// `start_key`, it omits the rows before the one with that primary key.
    pub(super) fn read_indexed_rows(
        self,
        table: &'a Arc<Table>,
        index: &'a IndexSchema,
        ranges: Vec<KeyRange>,
        mut entries: Items<'a, Arc<Entity>>,
        mut start_key: Option<&'a Bytes>,
    ) -> Items<'a, Arc<Entity>> {
        try_fn_stream(move |output| async move {
            let mut last_key = Bytes::new();
            for _ in 0..STREAMED_ENTRY_COUNT {
                let Some(entity) = entries.try_next().await? else { return Ok(()) };
                last_key = entity.key.clone();
                start_key.take_if(|key| **key == last_key);
                if start_key.is_none() {
                    output.emit(entity).await;
                }
            }
            let keys = KeyRange { start: start_key.cloned().unwrap_or_default(), end: None };
            let mut reservation = self.state.memory.create_reservation();
            if let Some(chunks) = self.sort_keys(table, entries, &mut reservation).await? {
                for key in chunks.into_iter().kmerge() {
                    self.state.scheduler.add_work_and_yield(2).await;
                    if keys.contains(&key) {
                        output.emit(Entity::new(table, key, None)).await;
                    }
                }
                return Ok(());
            }
            drop(reservation);
            let mut rows = self.scan_matching_rows(table, index, ranges, &last_key, keys).await?;
            while let Some(entity) = rows.try_next().await? {
                output.emit(entity).await;
            }
            Ok(())
        })
        .boxed()
    }

    /// Returns the keys of `entries` in sorted chunks, unless a table scan is the better way.
    async fn sort_keys(
        self,
        table: &Table,
        entries: Items<'a, Arc<Entity>>,
        reservation: &mut Reservation,
    ) -> Result<Option<Vec<Vec<Bytes>>>> {
        let layers = self.transaction.snapshot().get_layers(table.get_primary_tree());
        let stored_counts = layers.iter().map(|layer| match layer {
            Layer::Memory(memtable) => memtable.get_entry_count(),
            Layer::Run(run) => run.row_count(),
        });
        let max_key_count = stored_counts.sum::<u64>() / SCANNED_ROWS_PER_ENTRY;
        let (mut chunks, mut key_count, mut byte_count) = (Vec::new(), 0, 0);
        let mut entries = entries.try_chunks(SORTED_CHUNK_LENGTH);
        while let Some(entities) = entries.try_next().await.map_err(|error| error.1)? {
            // One copy of the keys releases the pages that they are slices of.
            let keys =
                entities.iter().map(|entity| &entity.key[..]).sorted_unstable().collect_vec();
            let mut buffer = Bytes::from(keys.concat());
            let chunk_bytes = buffer.len() + keys.len() * size_of::<Bytes>();
            (key_count, byte_count) = (key_count + keys.len() as u64, byte_count + chunk_bytes);
            if key_count > max_key_count
                || byte_count > MAX_SORTED_BYTES
                || reservation.grow(chunk_bytes).is_err()
            {
                return Ok(None);
            }
            chunks.push(keys.iter().map(|key| buffer.split_to(key.len())).collect());
            self.state.scheduler.add_work_and_yield(keys.len()).await;
        }
        Ok(Some(chunks))
    }

    /// Scans `keys` of `table` for the rows whose entries are in `ranges`, after that of the row
    /// `last_key`.
    async fn scan_matching_rows(
        self,
        table: &'a Arc<Table>,
        index: &'a IndexSchema,
        ranges: Vec<KeyRange>,
        last_key: &Bytes,
        keys: KeyRange,
    ) -> Result<Items<'a, Arc<Entity>>> {
        let decode_row = move |key: &[u8], value: &[u8]| -> Result<_> {
            self.state.scheduler.add_bytes(value.len());
            let row = table.decode_row(Direction::Outgoing, key, value)?;
            Ok((table.encode_index_key(index, &row, key)?, row))
        };
        let last_value = self.transaction.get(table.get_primary_tree(), last_key).await?;
        let last_entry = last_value.map(|value| decode_row(last_key, &value)).transpose()?;
        let last_entry = last_entry.and_then(|(entry, _)| entry).unwrap_or_default();
        let is_selected = move |entry: Bytes| {
            let candidates = &ranges[..ranges.partition_point(|range| range.start <= entry)];
            entry > last_entry && candidates.last().is_some_and(|range| range.contains(&entry))
        };
        let tree = table.get_primary_tree();
        Ok(self.with_demand(usize::MAX).scan_tree(tree, keys, move |key, value| {
            let (entry, row) = decode_row(&key, &value)?;
            if !entry.is_some_and(&is_selected) {
                return Ok(None);
            }
            Ok(Some(Entity::new(
                table,
                key,
                Some(EntityRow::from_stored(row, &self.state.memory)?),
            )))
        }))
    }
}
