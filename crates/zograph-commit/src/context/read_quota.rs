//! Limits what this process does as a follower, over all its branches.

use tokio::sync::{Semaphore, SemaphorePermit};

/// Each followed branch holds up to about 100 MiB of recent commits.
const MAX_FOLLOWED_BRANCHES: usize = 4;

/// Has room for the reads that wait for a takeover.
const MAX_CONCURRENT_READS: usize = 4096;

pub(crate) struct ReadQuota {
    follower_slots: Semaphore,
    reads: Semaphore,
}

impl Default for ReadQuota {
    fn default() -> Self {
        Self {
            follower_slots: Semaphore::new(MAX_FOLLOWED_BRANCHES),
            reads: Semaphore::new(MAX_CONCURRENT_READS),
        }
    }
}

impl ReadQuota {
    pub(crate) fn has_follower_slot(&self) -> bool {
        self.follower_slots.available_permits() > 0
    }

    pub(crate) fn acquire_follower_slot(&self) -> Option<SemaphorePermit<'_>> {
        self.follower_slots.try_acquire().ok()
    }

    pub(crate) fn acquire_read_permit(&self) -> Option<SemaphorePermit<'_>> {
        self.reads.try_acquire().ok()
    }
}
