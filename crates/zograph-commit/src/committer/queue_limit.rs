//! Sizes the committer's queue by its measured throughput, so that overload costs refusals rather
//! than seconds of delay, on any hardware.

use std::time::Duration;

use tokio::time::Instant;

const MEASUREMENT_PERIOD: Duration = Duration::from_millis(500);

/// A full queue takes this long to publish, or this many put latencies on a slow store. A commit
/// without queueing takes about three put latencies, so the limit never caps throughput.
const QUEUE_TIME: Duration = Duration::from_millis(600);
const QUEUE_PUT_COUNT: u32 = 12;

/// Leaves room for a burst on a quiet branch.
const MIN_LIMIT: usize = 4096;

pub(super) struct QueueLimit {
    limit: usize,
    max_limit: usize,
    period_start: Instant,
    record_count: u64,
}

impl QueueLimit {
    pub(super) fn new(max_limit: usize) -> Self {
        // A new committer first receives everything that waited for it.
        Self { limit: max_limit, max_limit, period_start: Instant::now(), record_count: 0 }
    }

    pub(super) fn get_limit(&self) -> usize {
        self.limit
    }

    pub(super) fn record_swap(&mut self, record_count: u64, put_latency: Duration) {
        self.record_count += record_count;
        let elapsed = self.period_start.elapsed();
        if elapsed >= MEASUREMENT_PERIOD {
            let queue_time = QUEUE_TIME.max(put_latency * QUEUE_PUT_COUNT);
            let target = (self.record_count as f64 * queue_time.div_duration_f64(elapsed)) as usize;
            // It falls gradually, so that one slow period refuses nothing.
            self.limit = target.max(self.limit * 3 / 4).max(MIN_LIMIT).min(self.max_limit);
            (self.period_start, self.record_count) = (Instant::now(), 0);
        }
    }
}
