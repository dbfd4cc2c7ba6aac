//! Commit latency over time.

use std::time::{Duration, Instant};

use crate::open_loop::Sample;
use crate::report::Report;
use crate::session::{WriteResult, count_refused};
use crate::statistics::{Distribution, Outcome, split_windows};

/// Adds the latency and the refusals of each `window` of `writes`, and the time from the first
/// write until every second is normal, compared with the last third.
pub(super) fn add_timeline(report: &mut Report, writes: &[Sample<WriteResult>], window: Duration) {
    let Some(first) = writes.first() else { return };
    let mut add_series = |name: &str, compute: &dyn Fn(&[Sample<WriteResult>]) -> f64| {
        let values = split_windows(writes, window).map(|writes| format!("{:.0}", compute(writes)));
        report.add(format!("timeline_{name}"), values.collect::<Vec<_>>().join(","));
    };
    add_series("p50_ms", &|writes| Distribution::from_samples(writes).get_percentile(50.0));
    add_series("p99_ms", &|writes| Distribution::from_samples(writes).get_percentile(99.0));
    add_series("refusals", &|writes| count_refused(writes) as f64);
    let last_third = Distribution::from_samples(&writes[writes.len() * 2 / 3..]);
    let end = find_last_abnormal_time(writes, last_third.get_percentile(50.0));
    report
        .add_number("steady_after_s", end.map_or(0.0, |end| (end - first.scheduled).as_secs_f64()));
}

/// A second is normal if it has no refusal or failure, and at most 1.5 times the `normal_median`
/// latency.
pub(super) fn find_last_abnormal_time(
    writes: &[Sample<WriteResult>],
    normal_median: f64,
) -> Option<Instant> {
    let abnormal_seconds = split_windows(writes, Duration::from_secs(1)).filter(|second| {
        Distribution::from_samples(second).get_percentile(50.0) > 1.5 * normal_median
            || count_refused(second) > 0
            || second.iter().any(|write| !write.result.is_success())
    });
    abnormal_seconds.flatten().last().map(|write| write.scheduled)
}
