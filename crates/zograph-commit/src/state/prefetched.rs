//! The results of reads that were made ahead of an evaluation. See `journal/prefetch.md`.
//!
//! A block holds a thousand rows, so the block cache may evict it long before the evaluation needs
//! the one. The results themselves are small, and are kept for two consecutive windows of reads.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use zograph_table::{Cell, Entry, KeyRange, ScanOptions, TreeId};

use super::checkpoint_reads::{CheckpointReads, KeyResult, RangeResult, measure_row};
use super::meter::{HeldMemory, Meter};
use super::{Snapshot, Transaction};
use crate::{CATALOG_TREE, Error, ErrorCode, Result};

/// The results of one window.
const MAX_WINDOW_BYTES: usize = 32 << 20;
const RESULT_OVERHEAD_BYTES: usize = 128;

/// A longer range is not kept. Its scanner reads ahead, and a commit has few such ranges.
const MAX_RANGE_ROW_COUNT: usize = 1_024;
const MAX_RANGE_BYTES: usize = 256 << 10;

struct StoredKey {
    cell: Option<Cell>,
    /// If false, `cell` has an empty value in place of the row's.
    has_value: bool,
}

struct StoredRange {
    end: Option<Bytes>,
    rows: Arc<[Entry]>,
}

#[derive(Default)]
struct Window {
    keys: BTreeMap<TreeId, BTreeMap<Bytes, StoredKey>>,
    /// By their start.
    ranges: BTreeMap<TreeId, BTreeMap<Bytes, StoredRange>>,
    memory: HeldMemory,
}

#[derive(Default)]
pub(super) struct PrefetchedReads {
    is_used: AtomicBool,
    /// Whether the transaction keeps the results of its own reads too.
    pub(super) is_recording: AtomicBool,
    /// Whether it does so whatever `is_recording` says.
    pub(super) records_all: AtomicBool,
    /// The current one, and the previous one.
    windows: Mutex<[Window; 2]>,
    completed_step_count: AtomicUsize,
}

impl PrefetchedReads {
    pub(super) fn insert_cell(
        &self,
        meter: Option<&Arc<Meter>>,
        tree: TreeId,
        key: Bytes,
        mut cell: Option<Cell>,
        needs_value: bool,
    ) -> Result<()> {
        if let Some(Cell { value: Some(value), .. }) = cell.as_mut().filter(|_| !needs_value) {
            *value = Bytes::new();
        }
        let value = cell.as_ref().and_then(|cell| cell.value.as_ref());
        let (has_value, value_bytes) =
            (needs_value || value.is_none(), value.map_or(0, Bytes::len));
        self.insert_result(meter, key.len() + value_bytes, |window| {
            window.keys.entry(tree).or_default().insert(key, StoredKey { cell, has_value });
        })
    }

    /// Keeps `rows`, which are all those of `range`, unless they are too many.
    pub(super) fn insert_rows(
        &self,
        meter: Option<&Arc<Meter>>,
        tree: TreeId,
        range: &KeyRange,
        rows: Vec<Entry>,
    ) -> Result<Arc<[Entry]>> {
        let byte_count: usize = rows.iter().map(measure_row).sum();
        if byte_count > MAX_RANGE_BYTES {
            return Ok(rows.into());
        }
        // The entries of a scan share buffers that are far larger than a few of them.
        let copy_row = |row: Entry| Entry {
            key: Bytes::copy_from_slice(&row.key),
            value: row.value.as_deref().map(Bytes::copy_from_slice),
            ..row
        };
        let rows: Arc<[_]> = rows.into_iter().map(copy_row).collect();
        self.insert_result(meter, 2 * range.start.len() + byte_count, |window| {
            let stored = StoredRange { end: range.end.clone(), rows: rows.clone() };
            window.ranges.entry(tree).or_default().insert(range.start.clone(), stored);
        })?;
        Ok(rows)
    }

    fn insert_result(
        &self,
        meter: Option<&Arc<Meter>>,
        byte_count: usize,
        insert: impl FnOnce(&mut Window),
    ) -> Result<()> {
        let [window, _] = &mut *self.windows.lock();
        if window.memory.get_byte_count() >= MAX_WINDOW_BYTES {
            return Err(Error::new(ErrorCode::LimitExceeded, "the prefetch window is full"));
        }
        window.memory.add_bytes(meter, byte_count + RESULT_OVERHEAD_BYTES)?;
        self.is_used.store(true, Relaxed);
        insert(window);
        Ok(())
    }

    fn find_result<T>(&self, find: impl Fn(&Window) -> Option<T>) -> Option<T> {
        self.is_used.load(Relaxed).then(|| self.windows.lock().iter().find_map(find))?
    }

    /// Returns what a lookup of `key` in the snapshot gives. Unless `needs_value`, a row's value
    /// may be empty.
    pub(super) fn find_cell(
        &self,
        tree: TreeId,
        key: &[u8],
        needs_value: bool,
    ) -> Option<Option<Cell>> {
        self.find_result(|window| {
            let stored = window.keys.get(&tree)?.get(key)?;
            (stored.has_value || !needs_value).then(|| stored.cell.clone())
        })
    }

    /// Returns all rows that the snapshot has in `range`.
    pub(super) fn find_rows(&self, tree: TreeId, range: &KeyRange) -> Option<Arc<[Entry]>> {
        self.find_result(|window| {
            let stored = window.ranges.get(&tree)?.get(&range.start)?;
            (stored.end == range.end).then(|| stored.rows.clone())
        })
    }

    pub(super) fn complete_step(&self) {
        self.completed_step_count.store(self.completed_step_count.load(Relaxed) + 1, Relaxed);
    }
}

/// Reads ahead of a [`Transaction`], which then finds the results in memory. Its reads count as
/// the transaction's work, but are not validated.
pub struct Prefetcher {
    /// Read-only.
    reader: Transaction,
    meter: Option<Arc<Meter>>,
    results: Arc<PrefetchedReads>,
}

impl Prefetcher {
    pub(super) fn new(
        snapshot: Snapshot,
        meter: Option<Arc<Meter>>,
        results: Arc<PrefetchedReads>,
    ) -> Self {
        Self { reader: Transaction::read_only_with_meter(snapshot, meter.clone()), meter, results }
    }

    /// A read-only transaction on the same snapshot, for reads whose results are not kept.
    pub fn reader(&self) -> &Transaction {
        &self.reader
    }

    /// The number of calls of [`Transaction::complete_step`].
    pub fn count_completed_steps(&self) -> usize {
        self.results.completed_step_count.load(Relaxed)
    }

    /// Reads `key`, or only whether it exists. Fails with `LimitExceeded` if the window is full.
    pub async fn fetch_key(&self, tree: TreeId, key: &Bytes, needs_value: bool) -> Result<()> {
        let cell = self.reader.get_stored_cell(tree, key, needs_value).await?;
        self.results.insert_cell(self.meter.as_ref(), tree, key.clone(), cell, needs_value)
    }

    /// Reads `range`, and returns its first rows. Fails with `LimitExceeded` if the window is full.
    pub async fn fetch_range(&self, tree: TreeId, range: &KeyRange) -> Result<Arc<[Entry]>> {
        let options = ScanOptions {
            include_tombstones: true,
            limit_hint: Some(MAX_RANGE_ROW_COUNT),
            ..ScanOptions::default()
        };
        let mut scanner = self.reader.snapshot().scan_whole_range(tree, range.clone(), options);
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while let Some(row) = self.reader.read_next_row(&mut scanner).await? {
            byte_count += measure_row(&row);
            rows.push(row);
            if rows.len() > MAX_RANGE_ROW_COUNT || byte_count > MAX_RANGE_BYTES {
                return Ok(rows.into());
            }
        }
        self.results.insert_rows(self.meter.as_ref(), tree, range, rows)
    }

    /// Sets whether the transaction keeps the results of its own lookups and short scans, for a
    /// caller that cannot name its reads in advance.
    pub fn set_recording(&self, is_recording: bool) {
        self.results.is_recording.store(is_recording, Relaxed);
    }

    pub(crate) fn record_all_reads(&self) {
        self.results.records_all.store(true, Relaxed);
    }

    /// Takes up to `max_bytes` of the results. The snapshot must be that of a checkpoint. It omits
    /// the catalog, which is large and which every committer has cached.
    pub(crate) fn take_results(&self, max_bytes: usize) -> CheckpointReads {
        let (mut keys, mut ranges) = (Vec::new(), Vec::new());
        for mut window in std::mem::take(&mut *self.results.windows.lock()) {
            window.keys.remove(&CATALOG_TREE);
            for (tree, results) in window.keys {
                keys.extend(results.into_iter().map(|(key, StoredKey { cell, has_value })| {
                    KeyResult { tree, key, cell, has_value }
                }));
            }
            for (tree, results) in window.ranges {
                ranges.extend(results.into_iter().map(|(start, StoredRange { end, rows })| {
                    RangeResult { tree, range: KeyRange { start, end }, rows: rows.to_vec() }
                }));
            }
        }
        CheckpointReads::new(self.reader.snapshot(), keys, ranges, max_bytes)
    }

    /// The part of the current window that is in use, from 0 to 1.
    pub fn get_window_usage(&self) -> f64 {
        self.results.windows.lock()[0].memory.get_byte_count() as f64 / MAX_WINDOW_BYTES as f64
    }

    /// Drops the results of the current window.
    pub fn clear_window(&self) {
        self.results.windows.lock()[0] = Window::default();
    }

    /// Drops the results of the previous window, and starts the next.
    pub fn advance_window(&self) {
        let windows = &mut *self.results.windows.lock();
        windows[1] = std::mem::take(&mut windows[0]);
    }
}
