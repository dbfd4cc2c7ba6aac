//! The reconstructed earlier versions that a process keeps in memory, and the log they came from.

use std::collections::VecDeque;
use std::sync::Arc;

use parking_lot::Mutex;
use zograph_table::{MemoryBudget, MemoryClass, Memtable, OwnerId, Reservation};

use super::intent_cache::IntentCache;
use super::{Snapshot, SnapshotList};
use crate::format::{Batch, Record};

/// The measured memory of one layer, with its share of its tree and of the head, and that of the
/// descriptor of a run that the log has added. See `journal/bug-forks-exceed-memory.md`.
const LAYER_BYTES: u64 = 900;
const ADDED_RUN_BYTES: u64 = 640;
/// An estimate of the memory of a decoded record, besides its contents.
const RECORD_BYTES: usize = 256;

const MAX_CACHED_BYTES: u64 = 128 << 20;
const MAX_CACHED_SNAPSHOTS: usize = 256;
/// The rows of these batches are also those of the snapshots that were built from them.
const MAX_CACHED_BATCH_BYTES: usize = 64 << 20;
const MAX_CACHED_RANGES: usize = 256;

/// The size of the snapshots that are reconstructed ahead of a reader.
const MAX_PREFETCHED_BYTES: u64 = 48 << 20;
const MAX_PREFETCHED_RANGES: u64 = 32;
/// The ranges whose size predicts that of the next. With more, one large commit slows a long read.
const RECENT_RANGE_COUNT: usize = 2;
/// Applies until the size of a branch's snapshots is known.
const INITIAL_PREFETCHED_RANGES: u64 = 2;

/// A branch, and the positions before and at the end of a range of its log.
type RangeKey = (OwnerId, u64, u64);

/// Held while the range is fetched and replayed, so that concurrent readers share the work.
type RangeLock = Arc<tokio::sync::Mutex<()>>;

struct CachedRange {
    key: RangeKey,
    lock: RangeLock,
    batches: Option<Arc<[Batch]>>,
    batch_bytes: usize,
    /// The size of the snapshot that the range gave; 0 until then.
    snapshot_bytes: u64,
}

/// Reconstructed snapshots and ranges of the logs of all branches, most recently used first.
pub(crate) struct HistoryCache {
    snapshots: Mutex<SnapshotList<OwnerId>>,
    ranges: Mutex<VecDeque<CachedRange>>,
    /// The memory of `snapshots`, and that of `ranges`.
    reservations: [Mutex<Reservation>; 2],
    pub(crate) intents: IntentCache,
}

impl HistoryCache {
    pub(crate) fn new(budget: &MemoryBudget) -> Self {
        let reservations = [(); 2].map(|()| budget.create_reservation(MemoryClass::Cache).into());
        let intents = IntentCache::new(budget.clone());
        Self { snapshots: Mutex::default(), ranges: Mutex::default(), reservations, intents }
    }

    pub(crate) fn evict_all(&self) {
        *self.snapshots.lock() = SnapshotList::default();
        self.intents.evict_all();
        self.ranges
            .lock()
            .iter_mut()
            .for_each(|range| (range.batches, range.batch_bytes) = (None, 0));
        self.reservations.iter().for_each(|reservation| reservation.lock().force_resize(0));
    }

    pub(crate) fn find_snapshot(&self, owner: OwnerId, version: u64) -> Option<Snapshot> {
        let mut entries = self.snapshots.lock();
        let (index, snapshot) = entries.find_snapshot(owner, version)?;
        entries.move_to_front(index);
        Some(snapshot)
    }

    pub(crate) fn find_batches(&self, key: RangeKey) -> Option<Arc<[Batch]>> {
        use_range(&mut self.ranges.lock(), key)?.batches.clone()
    }

    pub(crate) fn get_range_lock(&self, key: RangeKey) -> RangeLock {
        open_range(&mut self.ranges.lock(), key).lock.clone()
    }

    pub(crate) fn insert(&self, owner: OwnerId, snapshot: Snapshot) {
        let byte_count = snapshot.estimate_memory_bytes();
        let mut entries = self.snapshots.lock();
        entries.push_front(owner, snapshot, byte_count);
        let mut reservation = self.reservations[0].lock();
        let max_bytes = MAX_CACHED_BYTES.min(reservation.compute_reachable_bytes() as u64);
        entries.evict_entries(max_bytes, 1..=MAX_CACHED_SNAPSHOTS);
        reservation.force_resize(entries.count_bytes().min(max_bytes) as usize);
    }

    /// Keeps `snapshot`, and the `batches` of the range `key` that it was built from if they fit.
    pub(crate) fn insert_range(&self, key: RangeKey, snapshot: Snapshot, batches: Arc<[Batch]>) {
        let snapshot_bytes = snapshot.estimate_memory_bytes();
        self.insert(key.0, snapshot);
        let records = batches.iter().flat_map(|batch| &batch.records);
        let batch_bytes = records.map(|it| RECORD_BYTES + Record::estimate_bytes(it)).sum();
        let mut ranges = self.ranges.lock();
        let range = open_range(&mut ranges, key);
        (range.batches, range.batch_bytes) = (Some(batches), batch_bytes);
        range.snapshot_bytes = snapshot_bytes;
        let mut reservation = self.reservations[1].lock();
        let max_bytes = MAX_CACHED_BATCH_BYTES.min(reservation.compute_reachable_bytes());
        let mut free_bytes = max_bytes;
        for range in ranges.iter_mut() {
            match free_bytes.checked_sub(range.batch_bytes) {
                Some(remaining_bytes) => free_bytes = remaining_bytes,
                None => (range.batches, range.batch_bytes) = (None, 0),
            }
        }
        reservation.force_resize(max_bytes - free_bytes);
    }

    /// How many ranges may be loaded ahead of a reader, judging by the size of the recent ones.
    pub(crate) fn count_prefetchable_ranges(&self, owner: OwnerId) -> u64 {
        let ranges = self.ranges.lock();
        let loaded = ranges.iter().filter(|it| it.key.0 == owner && it.snapshot_bytes > 0);
        let sizes = loaded.take(RECENT_RANGE_COUNT).map(|it| it.snapshot_bytes);
        sizes.max().map_or(INITIAL_PREFETCHED_RANGES, |byte_count| {
            (MAX_PREFETCHED_BYTES / byte_count).min(MAX_PREFETCHED_RANGES)
        })
    }

    pub(crate) fn remove_branch(&self, owner: OwnerId) {
        self.snapshots.lock().remove_entries(owner);
        self.ranges.lock().retain(|range| range.key.0 != owner);
    }
}

/// Moves the range `key` to the front, and returns it.
fn use_range(ranges: &mut VecDeque<CachedRange>, key: RangeKey) -> Option<&mut CachedRange> {
    let range = ranges.remove(ranges.iter().position(|range| range.key == key)?)?;
    ranges.push_front(range);
    ranges.front_mut()
}

/// Like [`use_range`], and adds the range if it is absent.
fn open_range(ranges: &mut VecDeque<CachedRange>, key: RangeKey) -> &mut CachedRange {
    if use_range(ranges, key).is_none() {
        ranges.truncate(MAX_CACHED_RANGES - 1);
        let lock = RangeLock::default();
        let range = CachedRange { key, lock, batches: None, batch_bytes: 0, snapshot_bytes: 0 };
        ranges.push_front(range);
    }
    &mut ranges[0]
}

impl Snapshot {
    pub(crate) fn estimate_memory_bytes(&self) -> u64 {
        let layer_count: usize = self.layout.trees.values().map(|tree| tree.layers.len()).sum();
        let memtables = self.layout.trees.values().flat_map(|tree| tree.list_memtables());
        memtables.map(|memtable| Memtable::FIXED_BYTES + memtable.get_byte_count()).sum::<u64>()
            + layer_count as u64 * LAYER_BYTES
            + self.layout.added_runs.len() as u64 * ADDED_RUN_BYTES
    }
}
