//! The servers' own counts of takeovers and of the swaps that lost the race for one.

use crate::cluster::Cluster;
use crate::report::Report;

/// The counters of each server at one moment; `None` if it did not answer.
pub(super) struct TakeoverCounters {
    takeovers: Vec<Option<f64>>,
    failed_swaps: Vec<Option<f64>>,
}

/// The increase of the counters of all servers during one fault cycle.
pub(super) struct FaultCycle {
    takeover_count: f64,
    failed_swap_count: f64,
    /// The counters that are missing from the sums because their server did not answer.
    unread_counter_count: usize,
}

impl TakeoverCounters {
    pub(super) async fn read(cluster: &Cluster) -> Self {
        Self {
            takeovers: cluster.read_metric_of_all("zograph_takeovers_total").await,
            failed_swaps: cluster.read_metric_of_all("zograph_failed_swaps_total").await,
        }
    }

    /// Sets the counters of a server to those with which its next process starts.
    pub(super) fn reset_server(&mut self, server_index: usize) {
        self.takeovers[server_index] = Some(0.0);
        self.failed_swaps[server_index] = Some(0.0);
    }

    pub(super) fn subtract(&self, earlier: &Self) -> FaultCycle {
        let mut unread_counter_count = 0;
        let mut sum_increases = |after: &[Option<f64>], before: &[Option<f64>]| -> f64 {
            let pairs = after.iter().zip(before).filter_map(|(after, before)| after.zip(*before));
            unread_counter_count += after.len() - pairs.clone().count();
            pairs.map(|(after, before)| after - before).sum()
        };
        FaultCycle {
            takeover_count: sum_increases(&self.takeovers, &earlier.takeovers),
            failed_swap_count: sum_increases(&self.failed_swaps, &earlier.failed_swaps),
            unread_counter_count,
        }
    }
}

/// The number of times that any server has become a committer; NaN if one does not answer.
pub(super) async fn count_epochs(cluster: &Cluster) -> f64 {
    let mut counts = cluster.read_metric_of_all("zograph_takeovers_total").await;
    counts.extend(cluster.read_metric_of_all("zograph_claims_total").await);
    counts.into_iter().map(|count| count.unwrap_or(f64::NAN)).sum()
}

pub(super) fn add_takeovers(report: &mut Report, cycles: &[FaultCycle]) {
    let ratios = cycles.iter().map(|cycle| cycle.failed_swap_count / cycle.takeover_count.max(1.0));
    report.add_number("max_failed_swaps_per_takeover", ratios.fold(0.0, f64::max));
    report.add_number("takeovers", cycles.iter().map(|cycle| cycle.takeover_count).sum());
    let unread_counter_count: usize = cycles.iter().map(|cycle| cycle.unread_counter_count).sum();
    report.add("unread_takeover_counters", unread_counter_count);
}
