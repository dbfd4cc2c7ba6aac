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

/// The bounds of the limit on queued payload bytes.
const MIN_BYTE_LIMIT: usize = 32 << 20;
const MAX_BYTE_LIMIT: usize = 192 << 20;

/// The limit on the count suffices for requests of this size, so large ones do not displace them.
const MAX_COUNTED_PAYLOAD_BYTES: usize = MIN_BYTE_LIMIT / MIN_LIMIT;

/// Bounds the queue if the store throttles every swap.
const MAX_DEFERRED_COUNT: u64 = 8192;

pub(super) struct QueueLimit {
    limit: usize,
    max_limit: usize,
    byte_limit: usize,
    period_start: Instant,
    record_count: u64,
    settled_bytes: usize,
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
            byte_limit: MAX_BYTE_LIMIT,
            period_start: Instant::now(),
            record_count: 0,
            settled_bytes: 0,
            deferred_count: 0,
            publishing_count: 0,
        }
    }

    pub(super) fn get_limit(&self) -> usize {
        let limit = self.limit.max(MIN_LIMIT + self.publishing_count).min(self.max_limit);
        limit + self.deferred_count
    }

    pub(super) fn get_max_limit(&self) -> usize {
        self.max_limit + self.deferred_count
    }

    /// The queued payload bytes at which a request with `payload_bytes` is refused.
    pub(super) fn get_byte_limit(&self, payload_bytes: usize) -> usize {
        if payload_bytes <= MAX_COUNTED_PAYLOAD_BYTES { MAX_BYTE_LIMIT } else { self.byte_limit }
    }

    pub(super) fn record_settled_bytes(&mut self, payload_bytes: usize) {
        self.settled_bytes += payload_bytes;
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
            let period_count = compute_queue_time(put_latency).div_duration_f64(elapsed);
            // A limit falls gradually, so that one slow period refuses nothing.
            let adapt_limit = |limit: usize, amount: usize| {
                ((amount as f64 * period_count) as usize).max(limit * 3 / 4)
            };
            let limit = adapt_limit(self.limit, self.record_count as usize);
            self.limit = limit.max(MIN_LIMIT).min(self.max_limit);
            let byte_limit = adapt_limit(self.byte_limit, self.settled_bytes);
            self.byte_limit = byte_limit.clamp(MIN_BYTE_LIMIT, MAX_BYTE_LIMIT);
            (self.period_start, self.record_count, self.settled_bytes) = (Instant::now(), 0, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_byte_limit_of_large_requests_follows_the_throughput() {
        let mut queue_limit = QueueLimit::new(20_000);
        for (bytes_per_period, expected_limit) in
            [(1 << 20, MIN_BYTE_LIMIT), (50 << 20, 60 << 20), (1 << 30, MAX_BYTE_LIMIT)]
        {
            for _ in 0..10 {
                tokio::time::advance(MEASUREMENT_PERIOD).await;
                queue_limit.record_settled_bytes(bytes_per_period);
                queue_limit.record_swap(1, Duration::from_millis(50));
            }
            assert_eq!(queue_limit.get_byte_limit(1 << 20), expected_limit);
            assert_eq!(queue_limit.get_byte_limit(2000), MAX_BYTE_LIMIT);
        }
    }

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
