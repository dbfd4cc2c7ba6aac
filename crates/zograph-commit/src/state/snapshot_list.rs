//! Snapshots of earlier versions that stay in memory, within limits.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use crate::Snapshot;

/// Snapshots with a key and a size in bytes. The last one is evicted first.
pub(crate) struct SnapshotList<K>(VecDeque<(K, Snapshot, u64)>);

impl<K> Default for SnapshotList<K> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: PartialEq> SnapshotList<K> {
    /// Returns the index of the first entry of `key` that can answer for `version`, and that
    /// version's snapshot.
    pub(crate) fn find_snapshot(&self, key: K, version: u64) -> Option<(usize, Snapshot)> {
        let mut candidates = self.0.iter().enumerate().filter(|(_, entry)| entry.0 == key);
        candidates.find_map(|(index, entry)| Some((index, entry.1.rewind(version)?)))
    }

    pub(crate) fn push_front(&mut self, key: K, snapshot: Snapshot, byte_count: u64) {
        self.0.push_front((key, snapshot, byte_count));
    }

    pub(crate) fn move_to_front(&mut self, index: usize) {
        self.0.make_contiguous()[..=index].rotate_right(1);
    }

    /// Evicts entries until the rest have at most `max_bytes`, and keeps a number in `counts`
    /// unless there are fewer.
    pub(crate) fn evict_entries(&mut self, max_bytes: u64, counts: RangeInclusive<usize>) {
        self.0.truncate(*counts.end());
        while self.0.len() > *counts.start() && self.count_bytes() > max_bytes {
            self.0.pop_back();
        }
    }

    pub(crate) fn count_bytes(&self) -> u64 {
        self.0.iter().map(|entry| entry.2).sum()
    }

    pub(crate) fn remove_entries(&mut self, key: K) {
        self.0.retain(|entry| entry.0 != key);
    }
}
