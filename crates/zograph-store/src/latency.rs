//! Running latency quantiles over the most recent requests.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

const WINDOW_SIZE: usize = 128;

/// A sliding window of latencies, kept sorted so that a quantile is one lookup.
pub(crate) struct LatencyEstimator {
    initial_median: Duration,
    /// The percentile of the latencies at which a request is hedged.
    hedge_percent: usize,
    /// The least delay of a hedge, in medians.
    min_hedge_factor: f64,
    window: Mutex<Window>,
}

#[derive(Default)]
struct Window {
    by_age: VecDeque<u32>,
    sorted: Vec<u32>,
}

impl LatencyEstimator {
    pub(crate) fn new(
        initial_median: Duration,
        hedge_percent: usize,
        min_hedge_factor: f64,
    ) -> Self {
        Self { initial_median, hedge_percent, min_hedge_factor, window: Mutex::default() }
    }

    pub(crate) fn record_latency(&self, latency: Duration) {
        let micros = u32::try_from(latency.as_micros()).unwrap_or(u32::MAX);
        let window = &mut *self.window.lock();
        if window.by_age.len() == WINDOW_SIZE
            && let Some(oldest) = window.by_age.pop_front()
            && let Ok(index) = window.sorted.binary_search(&oldest)
        {
            window.sorted.remove(index);
        }
        window.by_age.push_back(micros);
        let index = window.sorted.partition_point(|&sample| sample < micros);
        window.sorted.insert(index, micros);
    }

    pub(crate) fn get_median(&self) -> Duration {
        self.get_percentile(50)
    }

    fn get_percentile(&self, percent: usize) -> Duration {
        let sorted = &self.window.lock().sorted;
        match sorted.len().checked_sub(1) {
            Some(last_index) => Duration::from_micros(sorted[last_index * percent / 100].into()),
            None => self.initial_median,
        }
    }

    /// Returns how long a small request may run before it is hedged.
    ///
    /// The lower bounds keep a store with constant latency from being hedged on scheduling noise.
    /// The upper bound keeps hedging effective when many requests stall.
    pub(crate) fn get_hedge_delay(&self) -> Duration {
        let median = self.get_median();
        let delay = self.get_percentile(self.hedge_percent);
        delay
            .clamp(median.mul_f64(self.min_hedge_factor), median * 3)
            .max(Duration::from_millis(10))
    }
}
