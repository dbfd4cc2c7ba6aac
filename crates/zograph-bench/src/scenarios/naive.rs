//! The design to compare with: every writer publishes its own commit with one compare-and-swap of
//! the head, and retries after a jittered backoff. Rebasing is free and never conflicts here.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bytes::Bytes;
use tokio::sync::Semaphore;
use zograph_store::{Runtime, S3Backend, Store, StoreOptions, SwapOutcome};

use super::{parse_rate, parse_seconds};
use crate::cluster::{Cluster, ClusterOptions};
use crate::http::PROXY_TIMEOUT;
use crate::meter::Meter;
use crate::open_loop::{Schedule, run_open_loop};
use crate::report::Report;
use crate::statistics::{Distribution, Outcome, to_ms};

const HEAD_KEY: &str = "head";
/// About the size of a small commit's request.
const INTENT_BYTES: usize = 2048;
const FIRST_BACKOFF: Duration = Duration::from_millis(50);

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct NaiveOptions {
    /// Offered commits per second.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    rate: f64,
    /// Seconds of arrivals.
    #[arg(long, default_value = "60", value_parser = parse_seconds)]
    duration: Duration,
    /// Writers; each works on one commit at a time.
    #[arg(long = "writers", default_value_t = 400)]
    writer_count: usize,
    /// Upper limit of the exponential backoff in seconds; 0 retries at once.
    #[arg(long, default_value = "2", value_parser = parse_seconds)]
    max_backoff: Duration,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// The version of a commit, or `None` if the proxy's timeout expired first.
impl Outcome for Option<u64> {
    fn is_success(&self) -> bool {
        self.is_some()
    }
}

/// A head holds its version and the write that published it, so no two heads are equal.
fn encode_head(version: u64, write_seed: u64) -> Bytes {
    format!("{version} {write_seed}").into()
}

fn parse_version(head: &[u8]) -> Option<u64> {
    str::from_utf8(head).ok()?.split(' ').next()?.parse().ok()
}

async fn publish_commit(
    store: &Store,
    seed: u64,
    max_backoff: Duration,
    deadline: Instant,
) -> Option<u64> {
    store.put_once(&format!("intents/{seed:016x}"), vec![0; INTENT_BYTES].into()).await.ok()?;
    let mut backoff = FIRST_BACKOFF;
    while Instant::now() < deadline {
        if let Ok(head) = store.get_once(HEAD_KEY).await {
            let version = parse_version(&head.bytes)? + 1;
            if let SwapOutcome::Applied(_) =
                store.swap(HEAD_KEY, encode_head(version, seed), Some(&head.etag)).await
            {
                return Some(version);
            }
        }
        backoff = (backoff * 2).min(max_backoff);
        tokio::time::sleep(backoff.mul_f64(rand::random())).await;
    }
    None
}

pub(crate) async fn run_naive(options: NaiveOptions) -> Result<Report> {
    let NaiveOptions { rate, duration, writer_count, max_backoff, .. } = options;
    ensure!(writer_count > 0, "--writers must be above 0");
    let cluster = Cluster::start_store(&options.cluster, &[]).await?;
    let variables =
        cluster.store.list_variables()?.into_iter().map(|(name, value)| (name.to_owned(), value));
    // This scenario deletes no object that it swaps.
    let store_options = StoreOptions {
        allow_unsafe_if_match: true,
        allow_non_atomic_puts: true,
        ..Default::default()
    };
    let backend = S3Backend::new(&cluster.store.url, variables, &store_options)?;
    let store = Store::open_backend(Arc::new(backend), Runtime::system()).await?;
    let outcome = store.swap(HEAD_KEY, encode_head(0, 0), None).await;
    ensure!(matches!(outcome, SwapOutcome::Applied(_)), "{} already has a head", cluster.store.url);

    let meter = Meter::start(&cluster).await;
    let schedule = Schedule { rate, duration, seed: rand::random(), stop: Default::default() };
    let (writers, writer_store) = (Arc::new(Semaphore::new(writer_count)), store.clone());
    let commits = run_open_loop(schedule, move |seed| {
        let (writers, store) = (writers.clone(), writer_store.clone());
        async move {
            let deadline = Instant::now() + PROXY_TIMEOUT;
            let _writer = tokio::time::timeout_at(deadline.into(), writers.acquire()).await.ok()?;
            publish_commit(&store, seed, max_backoff, deadline).await
        }
    })
    .await;

    let mut report = Report::default();
    report.add_stream("commit", &commits);
    let successes = commits.iter().filter(|commit| commit.result.is_success());
    report.add_distribution(
        "successful_commit",
        &Distribution::new(successes.map(|commit| to_ms(commit.latency))),
    );
    let mut versions: Vec<u64> = commits.iter().filter_map(|commit| commit.result).collect();
    report
        .add_number("failed_percent", 100.0 - 100.0 * versions.len() as f64 / commits.len() as f64);
    report.add_headlines(&["failed_percent"]);
    meter.finish(&cluster, "commit", versions.len(), &mut report).await;
    versions.sort_unstable();
    let last_version = parse_version(&store.get(HEAD_KEY).await?.bytes).unwrap_or_default();
    if !versions.iter().copied().eq(1..=last_version) {
        report.violations.push(format!(
            "log order: {} commits were acknowledged, and the head has version {last_version}",
            versions.len()
        ));
    }
    Ok(report)
}
