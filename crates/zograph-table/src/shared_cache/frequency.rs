//! Tells the items that would stay in a cache from those that would only pass through it.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

const COUNT_MASK: u32 = 0xff;

/// Counts misses in a direct-mapped table with a slot for each item that the cache can hold. A count
/// grows only while its item recurs sooner than the misses of other items would have evicted it.
pub(super) struct FrequencyTable {
    /// Each has a fingerprint above its count.
    slots: Box<[AtomicU32]>,
}

impl FrequencyTable {
    pub(super) fn new(capacity_bytes: u64, item_bytes: u64) -> Self {
        let slot_count = (capacity_bytes / item_bytes.max(1)).clamp(1, 1 << 20);
        Self { slots: (0..slot_count).map(|_| AtomicU32::new(0)).collect() }
    }

    /// Returns the number of recent misses of the item with `hash`, this one included. Concurrent
    /// calls may count as one.
    pub(super) fn record_miss(&self, hash: u64) -> u32 {
        let slot = &self.slots[hash as u32 as usize % self.slots.len()];
        let (fingerprint, previous) = ((hash >> 32) as u32 & !COUNT_MASK, slot.load(Relaxed));
        let is_same_item = previous & !COUNT_MASK == fingerprint;
        let count = if is_same_item { COUNT_MASK.min((previous & COUNT_MASK) + 1) } else { 1 };
        slot.store(fingerprint | count, Relaxed);
        count
    }
}
