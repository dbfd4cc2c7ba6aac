//! The reconstructed earlier versions that a process keeps in memory.

use parking_lot::Mutex;
use zograph_table::OwnerId;

use super::{Snapshot, SnapshotList};

/// An estimate of the memory of one layer.
const LAYER_BYTES: u64 = 400;

const MAX_CACHED_BYTES: u64 = 128 << 20;
const MAX_CACHED_SNAPSHOTS: usize = 256;

/// Reconstructed snapshots of all branches, most recently used first.
#[derive(Default)]
pub(crate) struct HistoryCache(Mutex<SnapshotList<OwnerId>>);

impl HistoryCache {
    pub(crate) fn find_snapshot(&self, owner: OwnerId, version: u64) -> Option<Snapshot> {
        let mut entries = self.0.lock();
        let (index, snapshot) = entries.find_snapshot(owner, version)?;
        entries.move_to_front(index);
        Some(snapshot)
    }

    pub(crate) fn insert(&self, owner: OwnerId, snapshot: Snapshot) {
        let byte_count = snapshot.estimate_memory_bytes();
        let mut entries = self.0.lock();
        entries.push_front(owner, snapshot, byte_count);
        entries.evict_entries(MAX_CACHED_BYTES, 1..=MAX_CACHED_SNAPSHOTS);
    }

    pub(crate) fn remove_branch(&self, owner: OwnerId) {
        self.0.lock().remove_entries(owner);
    }
}

impl Snapshot {
    pub(crate) fn estimate_memory_bytes(&self) -> u64 {
        let layer_count: usize = self.layout.trees.values().map(|tree| tree.layers.len()).sum();
        self.layout.count_memtable_bytes() + layer_count as u64 * LAYER_BYTES
    }
}
