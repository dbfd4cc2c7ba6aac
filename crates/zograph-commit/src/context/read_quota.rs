//! Limits the reads that other processes forward to this one.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// 4,000 reads a second are about one core. Senders beyond that rate follow the log themselves.
const READ_INTERVAL: Duration = Duration::from_micros(250);
/// Admits at once the reads that waited for a takeover.
const BURST_DURATION: Duration = Duration::from_secs(4);

/// Leaves half of the concurrent gets to the cold reads of commits.
const MAX_CONCURRENT_READS: usize = 256;

/// Limits the forwarded reads of all branches of a process.
pub(crate) struct ReadQuota {
    /// Until when the admitted reads use up the rate.
    reserved_until: Mutex<Option<Instant>>,
    pub(crate) permits: Semaphore,
}

impl Default for ReadQuota {
    fn default() -> Self {
        Self { reserved_until: Mutex::default(), permits: Semaphore::new(MAX_CONCURRENT_READS) }
    }
}

impl ReadQuota {
    pub(crate) fn try_reserve(&self) -> bool {
        let (now, mut reserved_until) = (Instant::now(), self.reserved_until.lock());
        let end = reserved_until.map_or(now, |end| end.max(now)) + READ_INTERVAL;
        let is_admitted = end <= now + BURST_DURATION;
        if is_admitted {
            *reserved_until = Some(end);
        }
        is_admitted
    }
}
