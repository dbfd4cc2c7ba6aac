//! Small commits on `main`, first alone and then beside each of several disturbing workloads.

mod connections;
mod contention;
mod large_writes;
mod phase;
mod queries;

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::ValueEnum;

use self::phase::{Measurement, Phase};
use super::{DEFAULT_WARM_UP, UNLIMITED_DURATION, parse_rate, parse_seconds, warm_up};
use crate::api::RetryPolicy;
use crate::open_loop::Sample;
use crate::report::Report;
use crate::session::{Session, SessionOptions, WriteResult, count_refused};
use crate::statistics::{Distribution, Outcome, select_scheduled};
use crate::workload::WriteKind;

const DEFAULT_SERVER_THREAD_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Neighbour {
    /// 4 clients commit 100,000 upserts each into a table with two indexes.
    LargeCommits,
    /// 32 clients delete the first row of a table, after 3 million deletes.
    Queue,
    /// 32 clients claim the first unclaimed row of a table.
    JobClaims,
    /// 4 uploads per server declare 16 MiB and send 1 KB.
    StalledUploads,
    /// 16 clients per server never read a response of 10 MB.
    UnreadResponses,
    /// 8 clients commit 15 rows of 1 MB each.
    WideRows,
    /// A write query scans 2 million rows, which another client keeps changing.
    ScanningWrite,
    /// A write query computes for about 3 s.
    SlowWrite,
    /// 32 clients send write queries that compute for about 1 s.
    SlowWriteFlood,
    /// 64 clients read one row, and write it if it is unchanged.
    GuardedRow,
    /// 50 commits per second of 10 to 40,000 rows, with Pareto sizes.
    HeavyTail,
    /// 2 clients commit about 4 MB each into a table that the small commits write.
    SameTables,
    /// Commits that replace 2,000 rows of a file, at `--file-rate`.
    Files,
    /// 2 clients each create a node with 50,000 edges, and delete it with its edges.
    HubDeletes,
    /// 32 clients aggregate 500,000 rows.
    ReadQueries,
    /// A client adds, renames and drops a column of a table that the small commits write.
    SchemaChanges,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct NeighboursOptions {
    /// The neighbours to run, in this order; comma-separated [default: all].
    #[arg(long = "only", value_enum, value_delimiter = ',')]
    neighbours: Vec<Neighbour>,
    /// Small commits per second.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    rate: f64,
    /// Measured seconds of the small commits alone, and beside each neighbour.
    #[arg(long, default_value = "15", value_parser = parse_seconds)]
    duration: Duration,
    /// Commits per second of the neighbour `files`.
    #[arg(long, default_value = "20", value_parser = parse_rate)]
    file_rate: f64,
    /// Multiplies the rows and the computation of each neighbour by this percentage.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u64).range(1..=100))]
    size_percent: u64,
    #[command(flatten)]
    session: SessionOptions,
}

impl Neighbour {
    /// The prefix of the neighbour's figures.
    fn get_name(self) -> String {
        let value = self.to_possible_value();
        value.map(|value| value.get_name().replace('-', "_")).unwrap_or_default()
    }

    /// Prepares the neighbour's data, runs it under `phase.measure`, and verifies its effects.
    async fn run_phase(self, phase: &Phase, options: &NeighboursOptions) -> Result<()> {
        match self {
            Self::LargeCommits => large_writes::run_large_commits(phase).await,
            Self::Queue => contention::run_queue(phase).await,
            Self::JobClaims => contention::run_job_claims(phase).await,
            Self::StalledUploads => connections::run_stalled_uploads(phase).await,
            Self::UnreadResponses => connections::run_unread_responses(phase).await,
            Self::WideRows => large_writes::run_wide_rows(phase).await,
            Self::ScanningWrite => queries::run_scanning_write(phase).await,
            Self::SlowWrite => queries::run_slow_writes(phase, 1, 3.0).await,
            Self::SlowWriteFlood => queries::run_slow_writes(phase, 32, 1.0).await,
            Self::GuardedRow => contention::run_guarded_row(phase).await,
            Self::HeavyTail => large_writes::run_heavy_tail(phase).await,
            Self::SameTables => large_writes::run_same_tables(phase).await,
            Self::Files => large_writes::run_files(phase, options.file_rate).await,
            Self::HubDeletes => large_writes::run_hub_deletes(phase).await,
            Self::ReadQueries => queries::run_read_queries(phase).await,
            Self::SchemaChanges => contention::run_schema_changes(phase).await,
        }
    }
}

pub(crate) async fn run_neighbours(mut options: NeighboursOptions) -> Result<Report> {
    ensure!(options.rate > 0.0, "--rate must be above 0");
    options.session.cluster.server_threads.get_or_insert(DEFAULT_SERVER_THREAD_COUNT);
    if options.neighbours.is_empty() {
        options.neighbours = Neighbour::value_variants().to_vec();
    }
    let session = Session::start(&options.session, &[], options.rate).await?;
    warm_up(&session, WriteKind::Small, options.rate, 0.0, DEFAULT_WARM_UP).await;
    let schedule = session.create_schedule(options.rate, UNLIMITED_DURATION);
    let stop_guard = schedule.stop.clone().drop_guard();
    let run_phases = async {
        let _stop_guard = stop_guard;
        let start = Instant::now();
        tokio::time::sleep(options.duration).await;
        (start..Instant::now(), measure_neighbours(&session, &options).await)
    };
    let ((alone_interval, measurements), writes) = tokio::join!(
        run_phases,
        session.run_writes(WriteKind::Small, schedule, RetryPolicy::default())
    );

    let mut report = Report::default();
    let alone_writes = select_scheduled(&writes, alone_interval);
    report.add_latency("alone", alone_writes);
    let alone_p99_ms = Distribution::from_samples(alone_writes).get_percentile(99.0);
    for (name, measurement) in measurements {
        add_measurement(&mut report, &name, measurement, &writes, alone_p99_ms);
    }
    // These include the preparation and the verification of each neighbour.
    super::add_writes(&mut report, "commit", &writes);
    session.finish(report).await
}

async fn measure_neighbours(
    session: &Arc<Session>,
    options: &NeighboursOptions,
) -> Vec<(String, Measurement)> {
    let mut measurements = Vec::new();
    for neighbour in &options.neighbours {
        let name = neighbour.get_name();
        eprintln!("neighbour {name}");
        let phase = Phase::new(session.clone(), options.duration, options.size_percent);
        if let Err(error) = neighbour.run_phase(&phase, options).await {
            session.add_violation(format!("wrong answer: neighbour {name}: {error:#}"));
        }
        measurements.extend(phase.into_measurement().map(|measurement| (name, measurement)));
    }
    measurements
}

fn add_measurement(
    report: &mut Report,
    name: &str,
    measurement: Measurement,
    writes: &[Sample<WriteResult>],
    alone_p99_ms: f64,
) {
    let Measurement { interval, committer_change_count, requests, figures } = measurement;
    let interval_s = (interval.end - interval.start).as_secs_f64();
    let writes = select_scheduled(writes, interval);
    let latencies = Distribution::from_samples(writes);
    report.add_distribution(name, &latencies);
    let ratio_name = format!("{name}_p99_ratio");
    report.add_number(&ratio_name, latencies.get_percentile(99.0) / alone_p99_ms);
    report.add_headlines(&[&ratio_name]);
    report.add(format!("{name}_refusals"), count_refused(writes));
    report.add_number(format!("{name}_committer_changes"), committer_change_count);
    if !requests.is_empty() {
        let (successes, failures): (Vec<_>, Vec<_>) =
            requests.into_iter().partition(|request| request.result.is_success());
        let success_rate = successes.len() as f64 / interval_s;
        report.add_number(format!("{name}_neighbour_successes_per_s"), success_rate);
        report.add(format!("{name}_neighbour_failures"), failures.len());
        let latencies = Distribution::from_samples(&successes);
        report.add_distribution(&format!("{name}_neighbour"), &latencies);
    }
    for (suffix, value) in figures {
        report.add(format!("{name}_{suffix}"), value);
    }
}
