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

/// Bounds the queue if the store throttles every swap.
const MAX_DEFERRED_COUNT: u64 = 8192;

pub(super) struct QueueLimit {
    limit: usize,
    max_limit: usize,
    period_start: Instant,
    record_count: u64,
    /// The durable records that wait only for the store to accept another swap.
    deferred_count: usize,
    /// The sequenced records that wait for the store, while it is not behind.
    publishing_count: usize,
}

fn compute_queue_time(put_latency: Duration) -> Duration {
    QUEUE_TIME.max(put_latency * QUEUE_PUT_COUNT)
}

impl QueueLimit {
    pub(super) fn new(max_limit: usize) -> Self {
        // A new committer first receives everything that waited for it.
        Self {
            limit: max_limit,
            max_limit,
            period_start: Instant::now(),
            record_count: 0,
            deferred_count: 0,
            publishing_count: 0,
        }
    }

    pub(super) fn get_limit(&self) -> usize {
        let limit = self.limit.max(MIN_LIMIT + self.publishing_count).min(self.max_limit);
        limit + self.deferred_count
    }

    /// After a sudden rise of the load, the measured throughput is that of the earlier load. Until
    /// the oldest of the `record_count` unpublished records has reached the age of a full queue,
    /// they therefore leave room for further requests.
    pub(super) fn set_publishing_count(
        &mut self,
        record_count: usize,
        oldest_age: Duration,
        put_latency: Duration,
    ) {
        let is_behind = oldest_age > compute_queue_time(put_latency);
        self.publishing_count = if is_behind { 0 } else { record_count };
    }

    /// Some stores accept one write per key and second. If the `record_count` records that wait for
    /// it filled the queue, throughput would fall to one queue per second on an idle committer.
    pub(super) fn set_deferred_count(&mut self, record_count: u64) {
        self.deferred_count = record_count.min(MAX_DEFERRED_COUNT) as usize;
    }

    pub(super) fn record_swap(&mut self, record_count: u64, put_latency: Duration) {
        self.record_count += record_count;
        let elapsed = self.period_start.elapsed();
        if elapsed >= MEASUREMENT_PERIOD {
            let queue_time = compute_queue_time(put_latency);
            let target = (self.record_count as f64 * queue_time.div_duration_f64(elapsed)) as usize;
            // It falls gradually, so that one slow period refuses nothing.
            self.limit = target.max(self.limit * 3 / 4).max(MIN_LIMIT).min(self.max_limit);
            (self.period_start, self.record_count) = (Instant::now(), 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn unpublished_records_raise_the_limit_until_the_store_is_behind() {
        let put_latency = Duration::from_millis(50);
        let mut queue_limit = QueueLimit::new(20_000);
        for _ in 0..10 {
            tokio::time::advance(MEASUREMENT_PERIOD).await;
            queue_limit.record_swap(100, put_latency);
        }
        for (record_count, oldest_age, expected_limit) in [
            (0, Duration::ZERO, MIN_LIMIT),
            (10_000, QUEUE_TIME, MIN_LIMIT + 10_000),
            (19_000, QUEUE_TIME, 20_000),
            (10_000, QUEUE_TIME * 2, MIN_LIMIT),
        ] {
            queue_limit.set_publishing_count(record_count, oldest_age, put_latency);
            assert_eq!(queue_limit.get_limit(), expected_limit);
        }
    }
}
