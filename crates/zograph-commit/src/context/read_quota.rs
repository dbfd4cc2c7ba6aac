//! Limits what this process does as a follower, over all its branches.

use std::sync::Arc;

use tokio::sync::{Semaphore, SemaphorePermit};
use zograph_table::{MemoryBudget, MemoryClass};

/// Each followed branch holds up to about this much of recent commits.
const FOLLOWED_BRANCH_BYTES: usize = 100 << 20;
const MAX_FOLLOWED_BRANCHES: usize = 4;

/// Has room for the reads that wait for a takeover.
const MAX_CONCURRENT_READS: usize = 4096;

pub(crate) struct ReadQuota {
    follower_slots: Semaphore,
    reads: Semaphore,
    /// Each read that may be long holds a clone.
    long_reads: Arc<()>,
}

pub(crate) struct ReadPermit<'a> {
    _permit: SemaphorePermit<'a>,
    long_reads: Option<Arc<()>>,
}

impl ReadPermit<'_> {
    /// The reads in progress that may be long, or 0 if this one is short.
    pub(crate) fn count_long_reads(&self) -> usize {
        self.long_reads.as_ref().map_or(0, |it| Arc::strong_count(it) - 1)
    }
}

impl ReadQuota {
    pub(crate) fn new(memory: &MemoryBudget) -> Self {
        let slot_count = memory.get_max_bytes(MemoryClass::Cache) / FOLLOWED_BRANCH_BYTES;
        Self {
            follower_slots: Semaphore::new(slot_count.clamp(1, MAX_FOLLOWED_BRANCHES)),
            reads: Semaphore::new(MAX_CONCURRENT_READS),
            long_reads: Arc::default(),
        }
    }

    pub(crate) fn has_follower_slot(&self) -> bool {
        self.follower_slots.available_permits() > 0
    }

    pub(crate) fn acquire_follower_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.follower_slots.try_acquire().ok()
    }

    pub(crate) fn acquire_read_permit(&self, may_be_long: bool) -> Option<ReadPermit<'_>> {
        let long_reads = may_be_long.then(|| self.long_reads.clone());
        Some(ReadPermit { _permit: self.reads.try_acquire().ok()?, long_reads })
    }
}
