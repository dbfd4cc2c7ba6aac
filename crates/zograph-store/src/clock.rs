//! An estimate of the store's clock. See `journal/commit-times.md`.

use parking_lot::Mutex;
use tokio::time::Instant;

/// `Date` and `Last-Modified` are truncated to a second.
const RESOLUTION_MS: u64 = 1000;

/// A commit time is extrapolated from a response for at most this long, which bounds the effect of
/// a jump of the monotonic clock. A committer gets several responses a second.
const MAX_EXTRAPOLATION_MS: u64 = 500;

/// After the monotonic clock has run ahead, commit times ignore it for this much of the store's time.
const DISTRUST_PERIOD_MS: u64 = 600_000;

#[derive(Clone, Copy, Debug)]
struct Estimate {
    /// The store's time at `updated_at`.
    store_us: u64,
    updated_at: Instant,
    /// The part of `store_us` that the store has reported, without any extrapolation.
    reported_ms: u64,
    distrusted_until_ms: u64,
}

impl Estimate {
    fn extrapolate_us(self, now: Instant) -> u64 {
        self.store_us + (now - self.updated_at).as_micros() as u64
    }
}

#[derive(Debug, Default)]
struct State {
    estimate: Option<Estimate>,
    /// What to add to the time of a response to get a modification time, since a gateway may set
    /// `Date` from its own clock. `None` until a response has had a time.
    response_offset_ms: Option<i64>,
}

impl State {
    /// Records that the store's clock read `store_ms` at some moment since `start`.
    ///
    /// The estimate is kept while the sample agrees with it, so that truncation does not make it
    /// step back. It is replaced when it is behind the sample or provably ahead.
    fn record_sample(&mut self, store_ms: u64, start: Instant) {
        let now = Instant::now();
        let upper_bound_ms = store_ms + RESOLUTION_MS + (now - start).as_millis() as u64;
        let mut estimate = Estimate {
            store_us: store_ms.saturating_mul(1000),
            updated_at: now,
            reported_ms: store_ms,
            distrusted_until_ms: 0,
        };
        if let Some(previous) = self.estimate {
            let previous_us = previous.extrapolate_us(now);
            if previous_us / 1000 > upper_bound_ms {
                estimate.distrusted_until_ms = store_ms + DISTRUST_PERIOD_MS;
            } else {
                estimate.store_us = estimate.store_us.max(previous_us);
                estimate.reported_ms = store_ms.max(previous.reported_ms);
                estimate.distrusted_until_ms = previous.distrusted_until_ms;
            }
        }
        self.estimate = Some(estimate);
    }
}

/// The best known lower bound of the store's time, advanced by the monotonic clock between samples.
#[derive(Debug, Default)]
pub struct StoreClock(Mutex<State>);

impl StoreClock {
    /// Records the store's time in the response to a request that began at `request_start`.
    pub fn record_response_time(&self, response_ms: u64, request_start: Instant) {
        let mut state = self.0.lock();
        let offset_ms = *state.response_offset_ms.get_or_insert(0);
        state.record_sample(response_ms.saturating_add_signed(offset_ms), request_start);
    }

    /// Records the modification time of an object whose put began at `put_start`.
    pub(crate) fn record_modification_time(&self, store_ms: u64, put_start: Instant) {
        let state = &mut *self.0.lock();
        if let (Some(offset_ms), Some(estimate)) = (&mut state.response_offset_ms, state.estimate) {
            let difference_ms = store_ms as i64 - estimate.reported_ms as i64;
            let tolerance_ms = RESOLUTION_MS * 2 + put_start.elapsed().as_millis() as u64;
            if difference_ms.unsigned_abs() <= tolerance_ms {
                return;
            }
            *offset_ms += difference_ms;
            state.estimate = None;
        }
        state.record_sample(store_ms, put_start);
    }

    pub(crate) fn estimate_ms(&self) -> Option<u64> {
        self.0.lock().estimate.map(|estimate| estimate.extrapolate_us(Instant::now()) / 1000)
    }

    /// Like `estimate_ms`, but it lags rather than rely on a monotonic clock that may be wrong.
    pub(crate) fn estimate_commit_time_ms(&self) -> Option<u64> {
        let (state, now) = (self.0.lock(), Instant::now());
        let estimate = state.estimate?;
        let time_ms = estimate.extrapolate_us(now) / 1000;
        let is_doubtful = estimate.reported_ms < estimate.distrusted_until_ms
            || time_ms > estimate.reported_ms + RESOLUTION_MS + MAX_EXTRAPOLATION_MS;
        Some(if is_doubtful && state.response_offset_ms.is_some() {
            estimate.reported_ms
        } else {
            time_ms
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::advance;

    use super::*;

    const START_MS: u64 = 1_800_000_000_000;

    /// Takes 250 ms of the monotonic clock, in which the store's advances by `store_step_ms`.
    async fn poll_store(clock: &StoreClock, store_ms: &mut u64, store_step_ms: u64) {
        advance(Duration::from_millis(250)).await;
        *store_ms += store_step_ms;
        clock.record_response_time(*store_ms / 1000 * 1000, Instant::now());
    }

    #[tokio::test(start_paused = true)]
    async fn commit_times_follow_the_store_at_any_rate_of_the_monotonic_clock() {
        for store_step_ms in [1, 25, 62, 200, 249, 250, 251, 500, 2500] {
            let (clock, mut store_ms) = (StoreClock::default(), START_MS + 777);
            for index in 0..2000 {
                poll_store(&clock, &mut store_ms, store_step_ms).await;
                let time_ms = clock.estimate_commit_time_ms().unwrap();
                // A fast clock is found out once it is a second ahead.
                let is_detected = index * 250u64.saturating_sub(store_step_ms) > 2500;
                let max_lead_ms = if is_detected || store_step_ms >= 250 { 0 } else { 1000 };
                assert!(
                    (store_ms - 1000..=store_ms + max_lead_ms).contains(&time_ms),
                    "step {store_step_ms}, poll {index}: {time_ms} at {store_ms}"
                );
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_jump_of_the_monotonic_clock_does_not_reach_a_commit_time() {
        let (clock, mut store_ms) = (StoreClock::default(), START_MS);
        poll_store(&clock, &mut store_ms, 250).await;
        let request_start = Instant::now();
        advance(Duration::from_secs(86_400)).await;
        assert_eq!(clock.estimate_commit_time_ms(), Some(START_MS));
        // The jump makes a request in flight look so slow that its response refutes nothing.
        clock.record_response_time(START_MS, request_start);
        assert_eq!(clock.estimate_commit_time_ms(), Some(START_MS));
        poll_store(&clock, &mut store_ms, 250).await;
        assert_eq!(clock.estimate_ms(), Some(START_MS));
    }

    #[tokio::test(start_paused = true)]
    async fn modification_times_override_the_clock_of_a_gateway() {
        let (clock, mut gateway_ms) = (StoreClock::default(), START_MS + 3_600_000);
        poll_store(&clock, &mut gateway_ms, 250).await;
        clock.record_modification_time(START_MS, Instant::now());
        for _ in 0..40 {
            poll_store(&clock, &mut gateway_ms, 250).await;
        }
        assert_eq!(clock.estimate_commit_time_ms(), Some(START_MS + 10_250));
    }
}
