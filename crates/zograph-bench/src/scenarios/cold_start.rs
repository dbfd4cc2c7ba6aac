//! Reads on new server processes, on a new database and after a long history.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use tokio::task::JoinSet;

use super::{
    DEFAULT_WARM_UP, UNLIMITED_DURATION, add_writes, parse_rate, parse_seconds, run_under_commits,
    warm_up,
};
use crate::api::RetryPolicy;
use crate::http::PROXY_TIMEOUT;
use crate::open_loop::measure;
use crate::report::Report;
use crate::session::{ReadKind, Session, SessionOptions};
use crate::statistics::Outcome;
use crate::workload::WriteKind;

const HISTORY_WRITER_COUNT: u64 = 8000;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ColdStartOptions {
    /// New server processes to measure. Below 100, their p99 is the maximum.
    #[arg(long = "starts", default_value_t = 400)]
    start_count: usize,
    /// New server processes that run at the same time.
    #[arg(long = "concurrent-starts", default_value = "4")]
    concurrent_start_count: NonZeroUsize,
    /// Uniformly random keys to read from each process after its first answer. They are cold only
    /// if the graph is much larger than this.
    #[arg(long = "keys", default_value_t = 20)]
    key_count: usize,
    /// Concurrent small commits per second.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    commit_rate: f64,
    #[command(flatten)]
    session: SessionOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct HistoryOptions {
    /// Small commits to add between the two measurements.
    #[arg(long = "commits", default_value_t = 1_000_000)]
    commit_count: u64,
    /// Minimum seconds of each measurement of commit latency, which lasts until the last start.
    #[arg(long, default_value = "60", value_parser = parse_seconds)]
    duration: Duration,
    #[command(flatten)]
    cold_start: ColdStartOptions,
}

/// Reports `{prefix}first_answer`, counted from the start of the process, and `{prefix}cold_read`.
async fn measure_starts(
    session: &Session,
    options: &ColdStartOptions,
    prefix: &str,
    report: &mut Report,
) -> Result<()> {
    let read_cold_key = async |server_url: &str| {
        let group = session.choose_group(ReadKind::Mixed, true, session.generate_seed());
        let allowed_versions = session.get_allowed_versions(None);
        let (url, body) = (format!("{server_url}/v1/read"), session.encode_read(group, None));
        let result = session.api.client.send(Method::POST, url, body, PROXY_TIMEOUT).await;
        result.is_ok_and(|response| session.record_read(group, 1, allowed_versions, &response))
    };
    let measure_start = async |_| {
        let start = Instant::now();
        let server = session.cluster().start_server(0).await?;
        let first_answer = measure(start, read_cold_key(&server.url)).await;
        let mut cold_reads = Vec::new();
        for _ in 0..options.key_count {
            cold_reads.push(measure(Instant::now(), read_cold_key(&server.url)).await);
        }
        anyhow::Ok((first_answer, cold_reads))
    };
    let starts = stream::iter(0..options.start_count).map(measure_start);
    let (first_answers, cold_reads): (Vec<_>, Vec<_>) =
        starts.buffer_unordered(options.concurrent_start_count.get()).try_collect().await?;
    report.add_latency(&format!("{prefix}first_answer"), &first_answers);
    report.add_latency(&format!("{prefix}cold_read"), &cold_reads.concat());
    Ok(())
}

pub(crate) async fn run_cold_start(options: ColdStartOptions) -> Result<Report> {
    let session = Session::start(&options.session, &[], options.commit_rate).await?;
    let measure = async |report: &mut Report| measure_starts(&session, &options, "", report).await;
    run_under_commits(&session, WriteKind::Small, options.commit_rate, measure).await
}

pub(crate) async fn run_history(options: HistoryOptions) -> Result<Report> {
    let HistoryOptions { commit_count, duration, cold_start } = options;
    let session = Session::start(&cold_start.session, &[], f64::INFINITY).await?;
    let (rate, policy) = (cold_start.commit_rate, RetryPolicy::default());
    let mut report = Report::default();
    for prefix in ["new_", "old_"] {
        if prefix == "old_" {
            let start = Instant::now();
            write_history(&session, commit_count).await?;
            report.add_number(
                "history_commits_per_s",
                commit_count as f64 / start.elapsed().as_secs_f64(),
            );
        }
        warm_up(&session, WriteKind::Small, rate, 0.0, DEFAULT_WARM_UP).await;
        let schedule = session.create_schedule(rate, UNLIMITED_DURATION);
        let stop_guard = schedule.stop.clone().drop_guard();
        let run_starts = async {
            let _stop_guard = stop_guard;
            let starts = measure_starts(&session, &cold_start, prefix, &mut report);
            tokio::join!(starts, tokio::time::sleep(duration)).0
        };
        let (writes, result) =
            tokio::join!(session.run_writes(WriteKind::Small, schedule, policy), run_starts);
        result?;
        add_writes(&mut report, &format!("{prefix}commit"), &writes);
    }
    let figures = ["commit", "first_answer", "cold_read"]
        .map(|name| [format!("{name}_p50"), format!("{name}_p99")]);
    for figure in figures.as_flattened() {
        let [old, new] = ["old", "new"].map(|age| report.get_number(&format!("{age}_{figure}_ms")));
        report.add_number(
            format!("{figure}_ratio"),
            old.zip(new).map_or(f64::INFINITY, |(old, new)| old / new),
        );
        report.add_headlines(&[&format!("{figure}_ratio")]);
    }
    session.finish(report).await
}

/// Adds `commit_count` small commits in a closed loop.
async fn write_history(session: &Arc<Session>, commit_count: u64) -> Result<()> {
    let started_count = Arc::new(AtomicU64::new(0));
    let mut writers = JoinSet::new();
    for _ in 0..HISTORY_WRITER_COUNT.min(commit_count) {
        let (session, started_count) = (session.clone(), started_count.clone());
        writers.spawn(async move {
            loop {
                let ordinal = started_count.fetch_add(1, Ordering::Relaxed);
                if ordinal >= commit_count {
                    return Ok(());
                } else if ordinal.is_multiple_of(1_000_000) {
                    eprintln!("writing history: {ordinal} of {commit_count} commits");
                }
                let write = session.generate_write(WriteKind::Small);
                let result = session.send_write(write, RetryPolicy::default()).await;
                ensure!(result.is_success(), "the write {} was not committed", write.format_id());
            }
        });
    }
    writers.join_all().await.into_iter().collect()
}
