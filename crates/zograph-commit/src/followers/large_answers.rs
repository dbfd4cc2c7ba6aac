//! Limits the thread time that a follower spends on large answers. It makes no request.
//!
//! The committer's limit counts reads, and a few large answers cost as much as thousands of others.
//! So each follower refuses those first, while its short reads or its heartbeats queue.

use std::time::Duration;

use tokio::time::Instant;

use super::admission::DelayFilter;

/// A smaller answer is not counted.
const MIN_LARGE_ANSWER_BYTES: usize = 256 << 10;
const REVIEW_INTERVAL: Duration = Duration::from_millis(400);
/// There is a queue if this share of the samples has waited this long.
const MAX_DELAYED_PERCENT: u32 = 10;
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(8);
/// The limit is never lower, since a queue can have other causes.
const MIN_CORES_PER_THREAD: f64 = 0.05;
const DECREASE_FACTOR: f64 = 0.6;
/// The factor per second.
const GROWTH: f64 = 1.15;
/// The debt at which answers are refused, and the most that is remembered, in time at the limit.
const BURST_DURATION: Duration = Duration::from_millis(250);
const MAX_DEBT_DURATION: Duration = Duration::from_secs(2);

pub(crate) struct LargeAnswerLimit {
    /// Infinite until large answers have coincided with a queue.
    max_cores: f64,
    min_cores: f64,
    /// The thread time that the limit has yet to cover, in seconds.
    debt_s: f64,
    last_update: Instant,
    last_cost: Duration,
    heartbeat_delay: DelayFilter,
    /// The start of the present interval, and what it has seen.
    last_review: Instant,
    used_time: Duration,
    sample_count: u32,
    delayed_count: u32,
}

impl LargeAnswerLimit {
    pub(super) fn new(thread_count: usize, now: Instant) -> Self {
        Self {
            max_cores: f64::INFINITY,
            min_cores: MIN_CORES_PER_THREAD * thread_count as f64,
            debt_s: 0.0,
            last_update: now,
            last_cost: Duration::ZERO,
            heartbeat_delay: DelayFilter::new(now),
            last_review: now,
            used_time: Duration::ZERO,
            sample_count: 0,
            delayed_count: 0,
        }
    }

    /// Records how long a read has waited for its first thread.
    pub(crate) fn record_queue_delay(&mut self, delay: Duration, now: Instant) {
        self.sample_count += 1;
        self.delayed_count += u32::from(delay > MAX_QUEUE_DELAY);
        let elapsed = now - self.last_review;
        if elapsed < REVIEW_INTERVAL {
            return;
        }
        let used_cores = self.used_time.div_duration_f64(elapsed);
        if self.delayed_count <= self.sample_count * MAX_DELAYED_PERCENT / 100 {
            self.max_cores *= GROWTH.powf(elapsed.as_secs_f64());
        } else if used_cores > self.min_cores {
            self.max_cores = (self.max_cores.min(used_cores) * DECREASE_FACTOR).max(self.min_cores);
        }
        (self.last_review, self.used_time) = (now, Duration::ZERO);
        (self.sample_count, self.delayed_count) = (0, 0);
    }

    pub(super) fn record_heartbeat(&mut self, round_trip: Duration, now: Instant) {
        let delay = self.heartbeat_delay.extract_queue_delay(round_trip.as_micros() as i64, now);
        self.record_queue_delay(delay, now);
    }

    /// Whether a read whose answer may be large can continue.
    pub(crate) fn has_room(&mut self, now: Instant) -> bool {
        self.add_debt(0.0, now);
        self.debt_s <= self.max_cores * BURST_DURATION.as_secs_f64()
    }

    /// Admits a read whose answer is probably large, and returns the cost that it is charged in advance.
    pub(crate) fn admit_read(&mut self, now: Instant) -> Option<Duration> {
        self.has_room(now).then(|| {
            self.add_debt(self.last_cost.as_secs_f64(), now);
            self.last_cost
        })
    }

    /// Replaces the `advance` of a read by its `cost`.
    pub(crate) fn record_answer(
        &mut self,
        byte_count: usize,
        (cost, advance): (Duration, Duration),
        now: Instant,
    ) {
        let mut change_s = -advance.as_secs_f64();
        if byte_count >= MIN_LARGE_ANSWER_BYTES {
            (self.last_cost, self.used_time) = (cost, self.used_time + cost);
            change_s += cost.as_secs_f64();
        }
        self.add_debt(change_s, now);
    }

    fn add_debt(&mut self, change_s: f64, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.last_update, now);
        self.debt_s = match self.max_cores.is_finite() {
            true => ((self.debt_s - self.max_cores * elapsed.as_secs_f64()).max(0.0) + change_s)
                .clamp(0.0, self.max_cores * MAX_DEBT_DURATION.as_secs_f64()),
            false => 0.0,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Offers 100 reads a second of 20 ms each for 20 s, to a follower whose short reads queue once
    /// those take over `capacity` cores. Returns the cores that they take in the second half.
    fn measure_cores(byte_count: usize, capacity: f64) -> f64 {
        let (mut now, cost) = (Instant::now(), Duration::from_millis(20));
        let (mut limit, mut admissions) = (LargeAnswerLimit::new(1, now), Vec::new());
        let compute_cores = |admissions: &[bool], count: usize| {
            admissions.iter().rev().take(count).filter(|it| **it).count() as f64 * 2.0
                / count as f64
        };
        for _ in 0..2000 {
            now += Duration::from_millis(10);
            let is_queued = compute_cores(&admissions, 40) > capacity;
            limit.record_queue_delay(MAX_QUEUE_DELAY * 2 * u32::from(is_queued), now);
            let advance = limit.admit_read(now);
            advance.inspect(|&advance| limit.record_answer(byte_count, (cost, advance), now));
            admissions.push(advance.is_some());
        }
        compute_cores(&admissions, 1000)
    }

    #[test]
    fn only_large_answers_that_coincide_with_a_queue_are_limited() {
        assert!((0.3..0.6).contains(&measure_cores(10 << 20, 0.6)));
        assert!((0.04..0.06).contains(&measure_cores(10 << 20, -1.0)));
        assert_eq!([measure_cores(10 << 20, 3.0), measure_cores(1000, 0.6)], [2.0; 2]);
    }
}
