//! Latency over time.

use std::time::{Duration, Instant};

use crate::api::Attempts;
use crate::open_loop::Sample;
use crate::report::Report;
use crate::session::{ReadResult, WriteResult};
use crate::statistics::{Distribution, Outcome, split_windows};

/// The result of a request that may have been sent several times.
pub(super) trait Attempted: Outcome {
    fn get_attempts(&self) -> Attempts;

    /// Whether any attempt was refused.
    fn is_refused(&self) -> bool {
        self.get_attempts().refusal_count > 0
    }
}

impl Attempted for WriteResult {
    fn get_attempts(&self) -> Attempts {
        self.attempts
    }
}

impl Attempted for ReadResult {
    fn get_attempts(&self) -> Attempts {
        self.attempts
    }
}

/// Adds the latency and the refusals of each `window` of `samples`, and the time from the first
/// one until every second is normal, compared with the last third. Each name starts with `prefix`.
pub(super) fn add_timeline<T: Attempted>(
    report: &mut Report,
    prefix: &str,
    samples: &[Sample<T>],
    window: Duration,
) {
    let Some(first) = samples.first() else { return };
    let mut add_series = |name: &str, compute: &dyn Fn(&[Sample<T>]) -> f64| {
        let values = split_windows(samples, window).map(|part| format!("{:.0}", compute(part)));
        report.add(format!("{prefix}timeline_{name}"), values.collect::<Vec<_>>().join(","));
    };
    add_series("p50_ms", &|part| Distribution::from_samples(part).get_percentile(50.0));
    add_series("p99_ms", &|part| Distribution::from_samples(part).get_percentile(99.0));
    add_series("refusals", &|part| part.iter().filter(|it| it.result.is_refused()).count() as f64);
    let last_third = Distribution::from_samples(&samples[samples.len() * 2 / 3..]);
    let end = find_last_abnormal_time(samples, last_third.get_percentile(50.0));
    let steady_after_s = end.map_or(0.0, |end| (end - first.scheduled).as_secs_f64());
    report.add_number(format!("{prefix}steady_after_s"), steady_after_s);
}

/// A second is normal if it has no refusal or failure, and at most 1.5 times the `normal_median`
/// latency.
pub(super) fn find_last_abnormal_time(
    samples: &[Sample<impl Attempted>],
    normal_median: f64,
) -> Option<Instant> {
    let abnormal_seconds = split_windows(samples, Duration::from_secs(1)).filter(|second| {
        Distribution::from_samples(second).get_percentile(50.0) > 1.5 * normal_median
            || second.iter().any(|it| it.result.is_refused() || !it.result.is_success())
    });
    abnormal_seconds.flatten().last().map(|sample| sample.scheduled)
}
