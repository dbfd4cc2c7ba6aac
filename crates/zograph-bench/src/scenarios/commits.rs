//! Open-loop commits on `main`, with optional reads, committer faults and overload.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

use super::takeovers::{TakeoverCounters, add_takeovers};
use super::{add_writes, parse_rate, parse_resend_delay, parse_seconds, warm_up};
use crate::api::RetryPolicy;
use crate::faults::ServerFault;
use crate::http::PROXY_TIMEOUT;
use crate::meter::Meter;
use crate::open_loop::Sample;
use crate::report::Report;
use crate::session::{ReadKind, Session, SessionOptions, WriteResult};
use crate::statistics::{Distribution, Outcome, split_windows};
use crate::workload::WriteKind;

/// A client that waits 30 s for a paused server would measure its own timeout, not the takeover.
const FAULT_RESEND_DELAY: Duration = Duration::from_secs(2);

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct CommitsOptions {
    /// Offered commits per second.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    rate: f64,
    /// Measured seconds.
    #[arg(long, default_value = "30", value_parser = parse_seconds)]
    duration: Duration,
    /// Seconds of load before the measurement. These commits are verified too.
    #[arg(long, default_value = "3", value_parser = parse_seconds)]
    warm_up: Duration,
    /// What each commit writes.
    #[arg(long, value_enum, default_value = "small")]
    kind: WriteKind,
    /// Concurrent reads of the latest version per second.
    #[arg(long, default_value = "0", value_parser = parse_rate)]
    read_rate: f64,
    /// Commits per second that are added during the middle third and never resent after a refusal.
    #[arg(long, default_value = "0", value_parser = parse_rate)]
    overload_rate: f64,
    /// A fault to inject into the committer repeatedly.
    #[arg(long, value_enum)]
    fault: Option<ServerFault>,
    /// Seconds that each fault lasts, and seconds between faults.
    #[arg(long, default_value = "5", value_parser = parse_seconds)]
    fault_duration: Duration,
    /// Seconds without a response until a request also goes to another server [default: 30, or 2 with --fault].
    #[arg(long, value_parser = parse_resend_delay)]
    resend_delay: Option<Duration>,
    #[command(flatten)]
    session: SessionOptions,
}

pub(crate) async fn run_commits(options: CommitsOptions) -> Result<Report> {
    let CommitsOptions { rate, duration, kind, read_rate, overload_rate, fault, .. } = options;
    ensure!(
        fault.is_none() || options.session.cluster.server_urls.is_empty(),
        "--fault cannot be injected into servers given by --server-urls"
    );
    ensure!(rate > 0.0, "--rate must be above 0");
    let links = fault.map_or(&[][..], |fault| fault.get_link_failure().0);
    let session = Session::start(&options.session, links, rate + read_rate + overload_rate).await?;
    let default_delay = if fault.is_some() { FAULT_RESEND_DELAY } else { PROXY_TIMEOUT };
    let resend_delay = options.resend_delay.unwrap_or(default_delay);
    let policy = RetryPolicy { resend_delay, ..RetryPolicy::default() };
    warm_up(&session, kind, rate, read_rate, options.warm_up).await;

    let mut report = Report::default();
    let meter = Meter::start(session.cluster()).await;
    let start = Instant::now();
    let overload_interval = start + duration / 3..start + duration * 2 / 3;
    let write_schedule = session.create_schedule(rate, duration);
    let read_schedule = session.create_schedule(read_rate, duration);
    let overload_schedule = session.create_schedule(overload_rate, duration / 3);
    let run_overload = async {
        tokio::time::sleep_until(overload_interval.start.into()).await;
        let policy = RetryPolicy { retries_refusals: false, ..policy };
        session.run_writes(kind, overload_schedule, policy).await
    };
    let (writes, reads, excess_writes, fault_result) = tokio::join!(
        session.run_writes(kind, write_schedule, policy),
        session.run_reads(ReadKind::Mixed, None, read_schedule, policy),
        run_overload,
        inject_faults(&session, &options, start + duration, &mut report),
    );
    fault_result?;
    let commit_count =
        writes.iter().chain(&excess_writes).filter(|write| write.result.is_success()).count();
    add_writes(&mut report, "commit", &writes);
    report.add_stream("read", &reads);
    if !excess_writes.is_empty() {
        add_overload(&mut report, &writes, &excess_writes, overload_interval);
    }
    meter.finish(session.cluster(), "commit", commit_count, &mut report).await;
    session.finish(report).await
}

async fn inject_faults(
    session: &Arc<Session>,
    options: &CommitsOptions,
    end: Instant,
    report: &mut Report,
) -> Result<()> {
    let Some(fault) = options.fault else { return Ok(()) };
    let cluster = session.cluster();
    let count_failed_swaps =
        async || cluster.store.read_counts().await?.get("failed_swaps").copied();
    let mut failed_swap_counts = Vec::new();
    let mut cycles = Vec::new();
    // The losing copies of hedged swaps fail without any fault, so their rate is measured first.
    let initial_count = count_failed_swaps().await;
    tokio::time::sleep(options.fault_duration).await;
    let counts = count_failed_swaps().await.zip(initial_count);
    report.add(
        "failed_swaps_per_faultless_cycle",
        counts.map(|(after, before)| 2 * (after - before)),
    );
    while Instant::now() + options.fault_duration < end {
        let committers = cluster.find_committers().await;
        let committer = committers.first().context("no server reports that it is the committer")?;
        let mut counters_before = TakeoverCounters::read(cluster).await;
        if fault == ServerFault::Kill {
            counters_before.reset_server(*committer);
        }
        let count_before = count_failed_swaps().await;
        fault.inject(cluster, *committer, options.fault_duration).await?;
        tokio::time::sleep(
            options.fault_duration.min(end.saturating_duration_since(Instant::now())),
        )
        .await;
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
        "failed_swaps_per_faultless_cycle",
        "max_failed_swaps_per_fault_cycle",
        "commit_max_ms",
        "commit_longest_stall_ms",
    ]);
    Ok(())
}

fn add_overload(
    report: &mut Report,
    writes: &[Sample<WriteResult>],
    excess_writes: &[Sample<WriteResult>],
    interval: std::ops::Range<Instant>,
) {
    let interval_s = (interval.end - interval.start).as_secs_f64();
    let all_writes = || writes.iter().chain(excess_writes);
    let offered_count = all_writes().filter(|write| interval.contains(&write.scheduled)).count();
    let committed = all_writes().filter(|write| write.result.is_success());
    let commit_count =
        committed.filter(|write| interval.contains(&write.get_completion_time())).count();
    report.add_number("overload_offered_per_s", offered_count as f64 / interval_s);
    report.add_number("overload_commits_per_s", commit_count as f64 / interval_s);
    let refused = excess_writes.iter().filter(|write| write.result.attempts.refusal_count > 0);
    report.add("overload_refusals", refused.count());
    let unanswered = excess_writes.iter().filter(|write| write.result.attempts.unknown_count > 0);
    report.add("overload_unknown_outcomes", unanswered.count());
    let to_ms = crate::statistics::to_ms;
    report.add_distribution(
        "overload_answer",
        &Distribution::new(excess_writes.iter().map(|write| to_ms(write.latency))),
    );
    report.add_distribution(
        "overload_generator_lag",
        &Distribution::new(excess_writes.iter().map(|write| to_ms(write.lag))),
    );

    // A second is normal if it has no refusal and at most 1.5 times the earlier median latency.
    let count_scheduled_before = |time| writes.partition_point(|write| write.scheduled < time);
    let get_median = |writes| Distribution::from_samples(writes).get_percentile(50.0);
    let normal_median = get_median(&writes[..count_scheduled_before(interval.start)]);
    let abnormal_seconds =
        split_windows(&writes[count_scheduled_before(interval.end)..], Duration::from_secs(1))
            .filter(|second| {
                get_median(second) > 1.5 * normal_median
                    || second.iter().any(|write| write.result.attempts.refusal_count > 0)
            });
    let recovered = abnormal_seconds.flatten().last().map_or(interval.end, |write| write.scheduled);
    report.add_number("overload_recovery_s", (recovered - interval.end).as_secs_f64());
    report.add_headlines(&[
        "overload_offered_per_s",
        "overload_commits_per_s",
        "overload_recovery_s",
    ]);
}
