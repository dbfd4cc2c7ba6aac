//! Repeated faults of the committer and its followers, and their effect on the other servers' clients.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;

use super::parse_seconds;
use super::takeovers::{TakeoverCounters, add_takeovers};
use crate::api::Attempts;
use crate::cluster::Cluster;
use crate::faults::ServerFault;
use crate::open_loop::Sample;
use crate::report::Report;
use crate::session::{ReadResult, WriteResult};
use crate::statistics::{Outcome, to_ms};

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
enum FaultTarget {
    Committer,
    /// The standby, and the followers that serve reads.
    Followers,
    /// The committer and all its followers at once.
    Both,
}

#[derive(Clone, Debug, clap::Args)]
pub(super) struct FailoverOptions {
    /// A fault to inject repeatedly.
    #[arg(long, value_enum)]
    pub(super) fault: Option<ServerFault>,
    /// The servers that get each fault.
    #[arg(long, value_enum, default_value = "committer", requires = "fault")]
    fault_target: FaultTarget,
    /// Seconds that each fault lasts, and seconds between faults.
    #[arg(long, default_value = "5", value_parser = parse_seconds)]
    fault_duration: Duration,
    /// Write one line of CSV for each measured request, to relate latencies to external faults.
    #[arg(long, value_name = "FILE")]
    request_log: Option<PathBuf>,
}

pub(super) struct InjectedFault {
    server_indexes: Vec<usize>,
    interval: Range<Instant>,
}

/// What the figures of reads and writes have in common.
struct Request {
    interval: Range<Instant>,
    /// Infinite if the request never succeeded.
    latency_ms: f64,
    attempts: Attempts,
}

impl Request {
    fn new(sample: &Sample<impl Outcome>, attempts: Attempts) -> Self {
        let is_success = sample.result.is_success();
        let latency_ms = if is_success { to_ms(sample.latency) } else { f64::INFINITY };
        Self { interval: sample.scheduled..sample.get_completion_time(), latency_ms, attempts }
    }

    /// Whether the server of its first attempt had none of `faults` during the request.
    fn has_healthy_server(&self, faults: &[InjectedFault]) -> bool {
        !faults.iter().any(|fault| {
            fault.server_indexes.contains(&self.attempts.first_server)
                && fault.interval.start < self.interval.end
                && self.interval.start < fault.interval.end
        })
    }
}

/// Returns the committer of `main`. Beside those of forks, it is the one that commits fastest.
pub(super) async fn find_committer(cluster: &Cluster) -> Result<usize> {
    let mut committers = cluster.find_committers().await;
    if committers.len() > 1 {
        let counts_before = cluster.read_metric_of_all("zograph_commits_total").await;
        tokio::time::sleep(Duration::from_millis(500)).await;
        let counts_after = cluster.read_metric_of_all("zograph_commits_total").await;
        committers.sort_by_key(|&index| {
            let counts = counts_after[index].zip(counts_before[index]);
            std::cmp::Reverse(counts.map(|(after, before)| (after - before) as u64))
        });
    }
    committers.first().copied().context("no server reports that it is the committer")
}

impl FailoverOptions {
    async fn find_targets(&self, cluster: &Cluster) -> Result<Vec<usize>> {
        let mut server_indexes = Vec::new();
        if self.fault_target != FaultTarget::Committer {
            server_indexes = cluster.find_followers().await;
            ensure!(!server_indexes.is_empty(), "no server reports that it is a follower");
        }
        if self.fault_target != FaultTarget::Followers {
            server_indexes.push(find_committer(cluster).await?);
        }
        Ok(server_indexes)
    }

    /// Alternates between the fault and an equal time without it, until `end`.
    pub(super) async fn inject_faults(
        &self,
        cluster: &Cluster,
        end: Instant,
        report: &mut Report,
    ) -> Result<Vec<InjectedFault>> {
        let Some(fault) = self.fault else { return Ok(Vec::new()) };
        let count_failed_swaps =
            async || cluster.store.read_counts().await?.get("failed_swaps").copied();
        let (mut failed_swap_counts, mut cycles, mut faults) = (Vec::new(), Vec::new(), Vec::new());
        // The losing copies of hedged swaps fail without any fault, so their rate is measured first.
        let initial_count = count_failed_swaps().await;
        tokio::time::sleep(self.fault_duration).await;
        let counts = count_failed_swaps().await.zip(initial_count);
        report.add(
            "failed_swaps_per_faultless_cycle",
            counts.map(|(after, before)| 2 * (after - before)),
        );
        while Instant::now() + self.fault_duration < end {
            let server_indexes = self.find_targets(cluster).await?;
            let mut counters_before = TakeoverCounters::read(cluster).await;
            if matches!(fault, ServerFault::Exit | ServerFault::Kill) {
                server_indexes.iter().for_each(|index| counters_before.reset_server(*index));
            }
            let count_before = count_failed_swaps().await;
            // Reading the counters of all servers has just occupied the machine.
            tokio::time::sleep(self.fault_duration / 10).await;
            let start = Instant::now();
            let inject = |index: &usize| fault.inject(cluster, *index, self.fault_duration);
            try_join_all(server_indexes.iter().map(inject)).await?;
            faults.push(InjectedFault { server_indexes, interval: start..Instant::now() });
            let remainder = end.saturating_duration_since(Instant::now());
            tokio::time::sleep(remainder.min(self.fault_duration * 9 / 10)).await;
            let counts = count_failed_swaps().await.zip(count_before);
            failed_swap_counts.extend(counts.map(|(after, before)| after - before));
            cycles.push(TakeoverCounters::read(cluster).await.subtract(&counters_before));
        }
        ensure!(!cycles.is_empty(), "--duration must exceed twice --fault-duration");
        report.add("faults", cycles.len());
        add_takeovers(report, &cycles);
        report.add("max_failed_swaps_per_fault_cycle", failed_swap_counts.into_iter().max());
        report.add_headlines(&[
            "faults",
            "takeovers",
            "max_failed_swaps_per_takeover",
            "commit_healthy_max_ms",
            "read_healthy_max_ms",
            "commit_longest_stall_ms",
        ]);
        Ok(faults)
    }

    /// Reports the requests through servers without one of `faults`, and writes the request log.
    pub(super) fn report_requests(
        &self,
        cluster: &Cluster,
        faults: &[InjectedFault],
        writes: &[Sample<WriteResult>],
        reads: &[Sample<ReadResult>],
        report: &mut Report,
    ) -> Result<()> {
        let writes = Vec::from_iter(writes.iter().map(|it| Request::new(it, it.result.attempts)));
        let reads = Vec::from_iter(reads.iter().map(|it| Request::new(it, it.result.attempts)));
        let streams = [("commit", writes), ("read", reads)];
        for (name, requests) in streams.iter().filter(|it| !faults.is_empty() && !it.1.is_empty()) {
            let healthy = requests.iter().filter(|request| request.has_healthy_server(faults));
            let max_ms = healthy.clone().map(|request| request.latency_ms).fold(0.0, f64::max);
            let refusal_count = healthy.filter(|it| it.attempts.refusal_count > 0).count();
            report.add_number(format!("{name}_healthy_max_ms"), max_ms);
            report.add(format!("{name}_healthy_refusals"), refusal_count);
        }
        let Some(path) = &self.request_log else { return Ok(()) };
        let write_log = || -> Result<()> {
            let mut file = BufWriter::new(File::create(path)?);
            let (now, unix_time) = (Instant::now(), UNIX_EPOCH.elapsed()?);
            writeln!(file, "kind,unix_time_ms,latency_ms,first_server,attempts,refusals")?;
            for (name, requests) in &streams {
                for Request { interval, latency_ms, attempts } in requests {
                    let time_ms = (unix_time - (now - interval.start)).as_millis();
                    let server = cluster.build_url(attempts.first_server, "");
                    let Attempts { count, refusal_count, .. } = attempts;
                    writeln!(
                        file,
                        "{name},{time_ms},{latency_ms:.1},{server},{count},{refusal_count}"
                    )?;
                }
            }
            Ok(file.flush()?)
        };
        write_log().with_context(|| format!("cannot write --request-log {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_is_excluded_only_if_its_first_server_fails_during_it() {
        let start = Instant::now();
        let build_interval = |range_s: Range<u64>| {
            start + Duration::from_secs(range_s.start)..start + Duration::from_secs(range_s.end)
        };
        let faults = [InjectedFault { server_indexes: vec![3], interval: build_interval(5..10) }];
        for (first_server, range_s, expected) in [
            (3, 1..4, true),
            (3, 4..6, false),
            (3, 9..12, false),
            (3, 11..12, true),
            (2, 6..7, true),
        ] {
            let attempts = Attempts { first_server, ..Attempts::default() };
            let request = Request { interval: build_interval(range_s), latency_ms: 1.0, attempts };
            assert_eq!(request.has_healthy_server(&faults), expected);
        }
    }
}
