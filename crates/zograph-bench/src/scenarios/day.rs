//! A whole day's work at once: commits, reads, branches, a load, a full compaction and a
//! collection, with servers killed and paused throughout and the history checker running.

use std::time::{Duration, Instant};

use anyhow::Result;
use serde_json::json;

use super::branches::{create_written_forks, measure_merge};
use super::bulk::add_loads;
use super::{
    DEFAULT_WARM_UP, UNLIMITED_DURATION, add_writes, parse_interval, parse_rate, parse_seconds,
    warm_up,
};
use crate::api::RetryPolicy;
use crate::check::{Feature, HistoryChecker, Injector};
use crate::faults::ServerFault;
use crate::meter::Meter;
use crate::report::Report;
use crate::session::{ReadKind, Session, SessionOptions};
use crate::workload::WriteKind;

const CHECKER_CLIENT_COUNT: usize = 2;
const MERGE_COUNT: usize = 3;
/// A job fails when its server is killed, and its owner then starts it again.
const JOB_ATTEMPT_COUNT: usize = 10;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct DayOptions {
    /// Minimum measured seconds. The run continues until the bulk work has finished.
    #[arg(long, default_value = "300", value_parser = parse_seconds)]
    duration: Duration,
    /// Small commits per second on `main`.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    rate: f64,
    /// Reads of the latest version per second.
    #[arg(long, default_value = "2000", value_parser = parse_rate)]
    read_rate: f64,
    /// Forks of `main` with one commit each, created before the measurement.
    #[arg(long = "branches", default_value_t = 1500)]
    branch_count: usize,
    /// Rows of the load.
    #[arg(long = "load-rows", default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(5..=100_000_000))]
    load_row_count: u32,
    /// Kill and pause no servers. Servers given by --server-urls never are.
    #[arg(long)]
    no_faults: bool,
    /// The probability that a fault hits a committer instead of a random server.
    #[arg(long, default_value_t = 0.05)]
    committer_share: f64,
    /// Seconds without a response until a request also goes to another server.
    #[arg(long, default_value = "2", value_parser = parse_interval)]
    resend_delay: Duration,
    /// Features that the history checker leaves out; comma-separated.
    #[arg(long, value_enum, value_delimiter = ',', default_value = "loads,maintenance")]
    without: Vec<Feature>,
    #[command(flatten)]
    session: SessionOptions,
}

/// Runs a job until it succeeds, and reports its total time and its attempts.
async fn measure_job(session: &Session, name: &str, path: &str, report: &mut Report) -> Result<()> {
    let (start, mut attempt_count) = (Instant::now(), 1);
    let job = loop {
        match session.api.run_job(path, &json!({})).await {
            Err(error) if attempt_count < JOB_ATTEMPT_COUNT => eprintln!("{error:#}"),
            result => break result?,
        }
        attempt_count += 1;
    };
    report.add_number(format!("{name}_s"), start.elapsed().as_secs_f64());
    report.add(format!("{name}_attempts"), attempt_count);
    report.add(format!("{name}_result"), job["result"].clone());
    report.add_headlines(&[&format!("{name}_s")]);
    Ok(())
}

async fn run_bulk_work(session: &Session, options: &DayOptions, report: &mut Report) -> Result<()> {
    let load_and_merge = async {
        let write = session.generate_write(WriteKind::Load { row_count: options.load_row_count });
        let (load, mut merges) = (session.run_load(write).await?, Vec::new());
        for _ in 0..MERGE_COUNT {
            merges.push(measure_merge(session).await?);
        }
        Ok((load, merges))
    };
    let ((load, merges), ()) = tokio::try_join!(
        load_and_merge,
        measure_job(session, "compaction", "/v1/compact", report)
    )?;
    add_loads(report, "load", &[load]);
    report.add_latency("merge", &merges);
    measure_job(session, "collection", "/v1/gc", report).await
}

pub(crate) async fn run_day(options: DayOptions) -> Result<Report> {
    anyhow::ensure!(
        (0.0..=1.0).contains(&options.committer_share),
        "--committer-share must be between 0 and 1"
    );
    let session = Session::start(&options.session, &[], options.rate + options.read_rate).await?;
    let cluster = session.cluster();
    session.run_load(session.generate_write(WriteKind::Scatter)).await?;
    eprintln!("creating {} branches", options.branch_count);
    create_written_forks(&session, options.branch_count).await?;
    let checker = HistoryChecker::start(cluster, session.generate_seed()).await?;
    warm_up(&session, WriteKind::Small, options.rate, options.read_rate, DEFAULT_WARM_UP).await;

    let mut report = Report::default();
    let meter = Meter::start(cluster).await;
    let write_schedule = session.create_schedule(options.rate, UNLIMITED_DURATION);
    let stop = write_schedule.stop.clone();
    let mut read_schedule = session.create_schedule(options.read_rate, UNLIMITED_DURATION);
    read_schedule.stop = stop.clone();
    let run_work = async {
        let (result, ()) = tokio::join!(
            run_bulk_work(&session, &options, &mut report),
            tokio::time::sleep(options.duration)
        );
        stop.cancel();
        result
    };
    let injector = Injector::new(cluster, stop.clone());
    let has_faults = cluster.owns_servers() && !options.no_faults;
    let faults: &[ServerFault] =
        if has_faults { &[ServerFault::Kill, ServerFault::Pause] } else { &[] };
    let features = Feature::list_except(&options.without);
    let policy = RetryPolicy { resend_delay: options.resend_delay, ..RetryPolicy::default() };
    let (work_result, fault_result, writes, reads, ()) = tokio::join!(
        run_work,
        injector.inject_server_faults(faults, options.committer_share, session.generate_seed()),
        session.run_writes(WriteKind::Small, write_schedule, policy),
        session.run_reads(ReadKind::Mixed, None, read_schedule, policy),
        checker.run_clients(CHECKER_CLIENT_COUNT, &features, &stop),
    );
    let failures = [work_result, fault_result].into_iter().filter_map(Result::err);
    report.violations.extend(failures.map(|error| format!("failed operation: {error:#}")));
    add_writes(&mut report, "commit", &writes);
    report.add_stream("read", &reads);
    meter.finish(cluster, "commit", writes.len(), &mut report).await;
    checker.check_recovery(&mut report).await;
    checker.finish(&injector.records.into_inner(), &mut report).await?;
    session.finish(report).await
}
