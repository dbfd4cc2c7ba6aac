//! Reads the rows of ascending keys: with one scan while the keys are dense, otherwise with lookups.

use bytes::Bytes;
use zograph_commit::Result;
use zograph_graph::{Direction, TableId, run_concurrently};
use zograph_table::{Entry, KeyRange, MAX_BATCH_BYTES, ScanOptions, Scanner};

use super::TablePair;
use crate::branches::state::State;

/// Fewer keys than this start no scan.
const MIN_SCANNED_KEY_COUNT: usize = 128;
/// A scan is abandoned once it has passed this many other rows for each key of a batch.
const MAX_SKIPPED_ROWS_PER_KEY: usize = 32;

/// Reads the old and the new rows of one table.
pub(super) struct PairReader<'a> {
    pair: &'a TablePair<'a>,
    /// `None` if the old state is the merge of several, whose rows no scan returns.
    sides: Option<[Option<RowReader<'a>>; 2]>,
}

impl<'a> PairReader<'a> {
    pub(super) fn new(pair: &'a TablePair<'a>) -> Self {
        let open = |states: [&'a State; 2]| {
            [0, 1].map(|side| Some(RowReader::new(states[side], pair.sides[side]?.id)))
        };
        Self { pair, sides: pair.find_stored_states().map(open) }
    }

    /// Returns the encoded rows of `keys`, which are sorted and follow those of the previous call.
    pub(super) async fn read_values(&mut self, keys: &[Bytes]) -> Result<Vec<[Option<Bytes>; 2]>> {
        let Some([old, new]) = &mut self.sides else {
            let pair = self.pair;
            return run_concurrently((0..keys.len()).map(|it| pair.read_values(&keys[it]))).await;
        };
        let (old, new) = futures::try_join!(read_side(old, keys), read_side(new, keys))?;
        Ok(old.into_iter().zip(new).map(Into::into).collect())
    }
}

async fn read_side(side: &mut Option<RowReader<'_>>, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>> {
    match side {
        Some(reader) => reader.read_values(keys).await,
        None => Ok(vec![None; keys.len()]),
    }
}

struct RowReader<'a> {
    state: &'a State,
    table: TableId,
    /// The scan in progress, and its next entry, which is `None` at the end of the table.
    scan: Option<(Scanner, Option<Entry>)>,
    batch_count: u64,
    /// The batch at which the next scan may start. It doubles, so that few scans are wasted.
    next_scan_batch: u64,
}

impl<'a> RowReader<'a> {
    fn new(state: &'a State, table: TableId) -> Self {
        Self { state, table, scan: None, batch_count: 0, next_scan_batch: 0 }
    }

    async fn read_values(&mut self, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>> {
        let (state, table) = (self.state, self.table);
        self.batch_count += 1;
        if self.scan.is_none()
            && keys.len() >= MIN_SCANNED_KEY_COUNT
            && self.batch_count >= self.next_scan_batch
        {
            let tree = state.get_stored_id(table).get_tree(Direction::Outgoing);
            let range = KeyRange { start: keys[0].clone(), end: None };
            // Tombstones count as skipped rows.
            let options = ScanOptions {
                include_tombstones: true,
                limit_hint: Some(keys.len()),
                ..ScanOptions::default()
            };
            let mut scanner = state.snapshot.scan(tree, range, options);
            let head = scanner.next().await?;
            self.scan = Some((scanner, head));
        }
        let mut values = self.scan_values(keys).await?;
        let lookups = (values.len()..keys.len()).map(|index| state.get_value(table, &keys[index]));
        values.extend(run_concurrently(lookups).await?);
        Ok(values)
    }

    /// Returns the rows of the first of `keys`, up to where the scan is abandoned.
    async fn scan_values(&mut self, keys: &[Bytes]) -> Result<Vec<Option<Bytes>>> {
        let mut values = Vec::with_capacity(keys.len());
        let Some((scanner, head)) = &mut self.scan else { return Ok(values) };
        let (mut skipped_count, mut skipped_bytes) = (0, 0);
        for key in keys {
            while let Some(entry) = head.as_ref().filter(|entry| entry.key < *key) {
                skipped_count += 1;
                skipped_bytes += entry.value.as_ref().map_or(0, Bytes::len);
                if skipped_count > keys.len() * MAX_SKIPPED_ROWS_PER_KEY
                    || skipped_bytes > MAX_BATCH_BYTES
                {
                    (self.scan, self.next_scan_batch) = (None, self.batch_count * 2 + 2);
                    return Ok(values);
                }
                *head = scanner.next().await?;
            }
            let mut value = None;
            if let Some(entry) = head.take_if(|entry| entry.key == *key) {
                value = entry.value;
                *head = scanner.next().await?;
            }
            values.push(self.state.translate_value(self.table, value)?);
        }
        Ok(values)
    }
}
