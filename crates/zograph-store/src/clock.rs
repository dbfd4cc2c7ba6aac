//! An estimate of the store's clock. See `journal/commit-times.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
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
    /// How far the store's time may be ahead of `store_us`.
    max_lag_us: u64,
}

impl Estimate {
    fn extrapolate_us(self, now: Instant) -> u64 {
        self.store_us + (now - self.updated_at).as_micros() as u64
    }

    fn exceeds_max_extrapolation(self, now: Instant) -> bool {
        self.extrapolate_us(now) / 1000 > self.reported_ms + RESOLUTION_MS + MAX_EXTRAPOLATION_MS
    }
}

/// A time of the store, truncated to a second, which it had at some moment of a request.
#[derive(Clone, Copy, Debug)]
struct Sample {
    store_ms: u64,
    start: Instant,
    end: Instant,
}

impl Sample {
    fn new(store_ms: u64, start: Instant) -> Self {
        Self { store_ms, start, end: Instant::now() }
    }

    /// Whether the store's time at the end of the request was certainly before `estimate`.
    fn refutes(self, estimate: Estimate) -> bool {
        estimate.extrapolate_us(self.end) / 1000 > self.compute_max_ms()
    }

    /// Returns an upper bound of the store's time at the end of the request.
    fn compute_max_ms(self) -> u64 {
        self.store_ms + RESOLUTION_MS + (self.end - self.start).as_millis() as u64
    }

    /// Whether `request_count` such requests take longer than the resolution.
    fn is_slow(self, request_count: u64) -> bool {
        (self.end - self.start).as_millis() as u64 * request_count > RESOLUTION_MS
    }

    /// Whether the monotonic clock explains the difference between this sample and `earlier`.
    fn agrees_with(self, earlier: Self) -> bool {
        let min_ms = earlier.store_ms + (self.start - earlier.end).as_millis() as u64;
        let max_ms = earlier.store_ms + (self.end - earlier.start).as_millis() as u64;
        self.store_ms + RESOLUTION_MS >= min_ms && self.store_ms <= max_ms + RESOLUTION_MS
    }
}

#[derive(Debug, Default)]
struct State {
    estimate: Option<Estimate>,
    /// The latest modification time. Only those come from the store's own clock.
    modification: Option<Sample>,
    /// The latest `Date`, which a gateway may set from its own clock.
    response: Option<Sample>,
    /// What to add to a `Date` to get a modification time.
    response_offset_ms: i64,
    /// Of the samples in `estimate`, the one whose request began last.
    newest: Option<Sample>,
    /// Whether `response` contradicts `modification`, so that `Date` or the monotonic clock is wrong.
    is_contradicted: bool,
}

impl State {
    /// The estimate is kept while the sample agrees with it, so that truncation does not make it
    /// step back. It is replaced when it is behind the sample or provably ahead.
    fn record_sample(&mut self, sample: Sample) {
        let Sample { store_ms, start, end: now } = sample;
        self.newest = self.newest.filter(|newest| newest.start > start).or(Some(sample));
        let mut estimate = Estimate {
            store_us: store_ms.saturating_mul(1000),
            updated_at: now,
            reported_ms: store_ms,
            distrusted_until_ms: 0,
            max_lag_us: 0,
        };
        let mut max_us = sample.compute_max_ms().saturating_mul(1000);
        if let Some(previous) = self.estimate {
            if sample.refutes(previous) {
                estimate.distrusted_until_ms = store_ms + DISTRUST_PERIOD_MS;
            } else {
                estimate.store_us = estimate.store_us.max(previous.extrapolate_us(now));
                estimate.reported_ms = store_ms.max(previous.reported_ms);
                estimate.distrusted_until_ms = previous.distrusted_until_ms;
                let previous_max_us = previous.extrapolate_us(now) + previous.max_lag_us;
                if previous_max_us >= estimate.store_us {
                    max_us = max_us.min(previous_max_us);
                }
            }
        }
        estimate.max_lag_us = max_us.saturating_sub(estimate.store_us);
        self.estimate = Some(estimate);
    }
}

/// The best known lower bound of the store's time, advanced by the monotonic clock between samples.
#[derive(Debug, Default)]
pub struct StoreClock(Mutex<State>, Notify);

impl StoreClock {
    /// Records the `Date` of the response to a request that began at `request_start`. It counts only
    /// if it agrees with the latest modification time.
    pub fn record_response_time(&self, response_ms: u64, request_start: Instant) {
        let mut state = self.0.lock();
        state.response = Some(Sample::new(response_ms, request_start));
        let store_ms = response_ms.saturating_add_signed(state.response_offset_ms);
        let sample = Sample::new(store_ms, request_start);
        state.is_contradicted = state.modification.is_some_and(|modification| {
            // The offset includes the delay of a slow probe, so a fast store gets another.
            let is_offset_inexact =
                state.response_offset_ms != 0 && modification.is_slow(1) && !sample.is_slow(4);
            is_offset_inexact
                || !sample.agrees_with(modification)
                || state.estimate.is_some_and(|it| sample.refutes(it))
        });
        if !state.is_contradicted {
            state.record_sample(sample);
        }
        self.1.notify_waiters();
    }

    /// Records the time of a file that a directory has created for a request.
    pub(crate) fn record_file_time(&self, store_ms: u64, request_start: Instant) {
        let (mut state, sample) = (self.0.lock(), Sample::new(store_ms, request_start));
        state.response = Some(sample);
        state.record_sample(sample);
        // A file's time is not truncated to a second.
        state.estimate.iter_mut().for_each(|estimate| estimate.max_lag_us = 0);
        self.1.notify_waiters();
    }

    /// Records the modification time of an object whose put began at `put_start`.
    pub(crate) fn record_modification_time(&self, store_ms: u64, put_start: Instant) {
        let (mut state, sample) = (self.0.lock(), Sample::new(store_ms, put_start));
        if let Some(response) = state.response {
            let offset_ms = state.response_offset_ms;
            let adjusted_ms = response.store_ms.saturating_add_signed(offset_ms);
            let adjusted = Sample { store_ms: adjusted_ms, ..response };
            let is_ahead = state.estimate.is_some_and(|estimate| sample.refutes(estimate));
            if state.is_contradicted || is_ahead || !adjusted.agrees_with(sample) {
                state.response_offset_ms = store_ms as i64 - response.store_ms as i64;
                // It may have followed a wrong `Date`.
                state.estimate = None;
            }
        }
        (state.modification, state.is_contradicted) = (Some(sample), false);
        state.record_sample(sample);
        self.1.notify_waiters();
    }

    /// Whether the estimates may be wrong until the next modification time.
    pub(crate) fn is_contradicted(&self) -> bool {
        self.0.lock().is_contradicted
    }

    /// Whether a commit that has been waiting since `arrival` needs another response. It does if the
    /// estimate is too inexact for its time, unless the store has just answered a request that began
    /// after `arrival`: on a slow store, no response is more exact than that.
    pub(crate) fn is_stale(&self, arrival: Instant) -> bool {
        let (state, now) = (self.0.lock(), Instant::now());
        let (Some(estimate), Some(newest), Some(_)) =
            (state.estimate, state.newest, state.response)
        else {
            return false;
        };
        let max_lag = Duration::from_millis(RESOLUTION_MS + MAX_EXTRAPOLATION_MS);
        let is_inexact = estimate.exceeds_max_extrapolation(now)
            || Duration::from_micros(estimate.max_lag_us).max(now - newest.start) > max_lag;
        let is_recent = now - newest.end <= Duration::from_millis(MAX_EXTRAPOLATION_MS);
        is_inexact && !(is_recent && newest.start >= arrival)
    }

    /// Returns once the clock is not [stale](Self::is_stale).
    pub(crate) async fn wait_for_response(&self, arrival: Instant) {
        loop {
            let response = self.1.notified();
            if !self.is_stale(arrival) {
                return;
            }
            response.await;
        }
    }

    pub(crate) fn estimate_ms(&self) -> Option<u64> {
        self.0.lock().estimate.map(|estimate| estimate.extrapolate_us(Instant::now()) / 1000)
    }

    /// Returns how far the store's time may be ahead of `estimate_ms`.
    pub(crate) fn get_max_lag_ms(&self) -> u64 {
        self.0.lock().estimate.map_or(0, |estimate| estimate.max_lag_us.div_ceil(1000))
    }

    /// Like `estimate_ms`, but it lags rather than rely on a monotonic clock that may be wrong.
    pub(crate) fn estimate_commit_time_ms(&self) -> Option<u64> {
        let (state, now) = (self.0.lock(), Instant::now());
        let estimate = state.estimate?;
        let time_ms = estimate.extrapolate_us(now) / 1000;
        let is_doubtful = state.is_contradicted
            || estimate.reported_ms < estimate.distrusted_until_ms
            || estimate.exceeds_max_extrapolation(now);
        Some(if is_doubtful && state.response.is_some() { estimate.reported_ms } else { time_ms })
    }
}

#[cfg(test)]
mod tests {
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
    async fn a_probe_refreshes_the_clock_after_responses_have_lost_their_date() {
        let clock = StoreClock::default();
        clock.record_response_time(START_MS, Instant::now());
        advance(Duration::from_secs(10)).await;
        let arrival = Instant::now();
        assert!(clock.is_stale(arrival));
        let probe = async { clock.record_modification_time(START_MS + 10_000, Instant::now()) };
        let wait = tokio::time::timeout(Duration::from_secs(1), clock.wait_for_response(arrival));
        assert!(futures::join!(wait, probe).0.is_ok() && !clock.is_stale(arrival));
        assert_eq!(clock.estimate_commit_time_ms(), Some(START_MS + 10_000));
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
    async fn the_maximum_lag_covers_truncation_and_shrinks_with_more_samples() {
        let (clock, mut store_ms) = (StoreClock::default(), START_MS + 527);
        for _ in 0..8 {
            poll_store(&clock, &mut store_ms, 250).await;
            assert!(clock.estimate_ms().unwrap() + clock.get_max_lag_ms() >= store_ms);
        }
        assert_eq!(clock.get_max_lag_ms(), 250);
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
    async fn an_offset_from_a_slow_probe_is_measured_again() {
        let (clock, mut gateway_ms) = (StoreClock::default(), START_MS + 60_000);
        let put_start = Instant::now();
        for _ in 0..24 {
            poll_store(&clock, &mut gateway_ms, 250).await;
        }
        clock.record_modification_time(START_MS, put_start);
        poll_store(&clock, &mut gateway_ms, 250).await;
        assert!(clock.is_contradicted());
        clock.record_modification_time(START_MS + 6000, Instant::now());
        poll_store(&clock, &mut gateway_ms, 250).await;
        assert!(!clock.is_contradicted());
        assert_eq!(clock.estimate_commit_time_ms(), Some(START_MS + 6250));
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
