//! Latency statistics. A request that never succeeded has infinite latency.

use std::ops::Range;
use std::time::{Duration, Instant};

use crate::open_loop::Sample;

/// A request's result that tells success from failure.
pub(crate) trait Outcome {
    fn is_success(&self) -> bool;
}

impl Outcome for bool {
    fn is_success(&self) -> bool {
        *self
    }
}

pub(crate) struct Distribution {
    sorted_values: Vec<f64>,
}

impl Distribution {
    pub(crate) fn new(values: impl IntoIterator<Item = f64>) -> Self {
        let mut sorted_values: Vec<f64> = values.into_iter().collect();
        sorted_values.sort_unstable_by(f64::total_cmp);
        Self { sorted_values }
    }

    /// The latencies of `samples` in milliseconds.
    pub(crate) fn from_samples<T: Outcome>(samples: &[Sample<T>]) -> Self {
        Self::new(samples.iter().map(|sample| {
            if sample.result.is_success() { to_ms(sample.latency) } else { f64::INFINITY }
        }))
    }

    pub(crate) fn list_descending(&self) -> impl Iterator<Item = f64> {
        self.sorted_values.iter().rev().copied()
    }

    /// Returns the nearest-rank percentile, or NaN if there are no values.
    pub(crate) fn get_percentile(&self, percent: f64) -> f64 {
        let rank = (self.sorted_values.len() as f64 * percent / 100.0).ceil() as usize;
        self.sorted_values.get(rank.saturating_sub(1)).copied().unwrap_or(f64::NAN)
    }
}

pub(crate) fn to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

/// `samples` must be sorted by scheduled time.
pub(crate) fn count_scheduled_before<T>(samples: &[Sample<T>], time: Instant) -> usize {
    samples.partition_point(|sample| sample.scheduled < time)
}

/// `samples` must be sorted by scheduled time.
pub(crate) fn select_scheduled<T>(samples: &[Sample<T>], interval: Range<Instant>) -> &[Sample<T>] {
    let count_before = |time| count_scheduled_before(samples, time);
    &samples[count_before(interval.start)..count_before(interval.end)]
}

/// Splits `samples`, sorted by scheduled time, into windows that start at the first sample.
pub(crate) fn split_windows<T>(
    samples: &[Sample<T>],
    window: Duration,
) -> impl Iterator<Item = &[Sample<T>]> {
    let get_window_index = move |sample: &Sample<T>| {
        (sample.scheduled - samples[0].scheduled).as_nanos() / window.as_nanos()
    };
    samples.chunk_by(move |a, b| get_window_index(a) == get_window_index(b))
}

/// Returns the longest time during which a request was waiting and none succeeded.
pub(crate) fn find_longest_stall<T: Outcome>(samples: &[Sample<T>]) -> Duration {
    let mut completions: Vec<&Sample<T>> = samples.iter().collect();
    completions.sort_unstable_by_key(|sample| std::cmp::Reverse(sample.get_completion_time()));
    let mut longest_stall = Duration::ZERO;
    // Going back in time: the end of the current stall, and the oldest request that waits in it.
    let mut stall: Option<(Instant, Instant)> = None;
    for sample in completions {
        let completed = sample.get_completion_time();
        let (mut end, oldest) = stall.unwrap_or((completed, completed));
        if sample.result.is_success() || oldest > completed {
            longest_stall = longest_stall.max(end - oldest.max(completed));
            end = completed;
        }
        stall = Some((end, oldest.min(sample.scheduled)));
    }
    stall.map_or(longest_stall, |(end, oldest)| longest_stall.max(end - oldest))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_samples(requests: &[(u64, u64, bool)]) -> Vec<Sample<bool>> {
        let start = Instant::now();
        let build_sample = |&(scheduled_ms, latency_ms, result)| Sample {
            scheduled: start + Duration::from_millis(scheduled_ms),
            lag: Duration::ZERO,
            latency: Duration::from_millis(latency_ms),
            result,
        };
        requests.iter().map(build_sample).collect()
    }

    #[test]
    fn failed_request_has_infinite_latency() {
        let distribution =
            Distribution::from_samples(&build_samples(&[(0, 9, true), (1, 1, false)]));
        assert_eq!(distribution.get_percentile(50.0), 9.0);
        assert_eq!(distribution.get_percentile(99.0), f64::INFINITY);
    }

    #[test]
    fn stall_excludes_idle_time_and_includes_failures() {
        let idle = build_samples(&[(0, 10, true), (5000, 20, true)]);
        assert_eq!(find_longest_stall(&idle), Duration::from_millis(20));
        let stalled = build_samples(&[(0, 100, true), (50, 950, true), (400, 100, false)]);
        assert_eq!(find_longest_stall(&stalled), Duration::from_millis(900));
    }
}
