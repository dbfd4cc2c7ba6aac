//! `zograph demo`: many writers on one branch, a killed committer, and a check of the result.

mod verification;
mod workload;

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use axum::http::Method;
use clap::value_parser;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};
use zograph::WriteResponse;
use zograph_store::boxed_future;

use self::verification::{verify_database, verify_visibility};
use self::workload::{Edit, FILE_COUNT, SYMBOL_COUNT, build_initial_commit};
use crate::client::Client;
use crate::cluster::{Cluster, ClusterArguments, Signal};
use crate::output::{format_table, print_line};

/// Writes that are scheduled this close to the kill are reported apart from the others.
const KILL_WINDOW: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub(crate) struct DemoArguments {
    #[command(flatten)]
    cluster: ClusterArguments,
    /// Commits per second
    #[arg(long, default_value_t = 100, value_parser = value_parser!(u32).range(1..=2_000))]
    rate: u32,
    /// Duration of the load; the committer is killed halfway
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = value_parser!(u32).range(2..=300))]
    duration_s: u32,
}

/// A commit that its writer saw succeed.
struct Acknowledgement {
    edit: Edit,
    version: u64,
    scheduled_time: Instant,
    /// From `scheduled_time`, retries included.
    latency: Duration,
}

#[boxed_future]
pub(crate) async fn run_demo(arguments: DemoArguments) -> Result<()> {
    let DemoArguments { rate, duration_s, .. } = arguments;
    let server_count = usize::from(arguments.cluster.servers);
    ensure!(server_count >= 2, "--servers must be at least 2, because the demo kills one");
    let options = arguments.cluster.build_options()?;
    print_line(&format!("Starting an S3 emulator, {server_count} server processes and a proxy"));
    let mut cluster = Cluster::start(options).await?;
    let client = cluster.create_client()?;
    let base: WriteResponse =
        client.send_write(Method::POST, "/v1/commit", &build_initial_commit()).await?;
    print_line(&format!(
        "Loaded {FILE_COUNT} files and {SYMBOL_COUNT} symbols as version {}",
        base.version
    ));

    print_line(&format!(
        "Sending {rate} commits/s of 10 rows in 3 tables to main for {duration_s} s"
    ));
    let start_time = Instant::now();
    let kill_time = start_time + Duration::from_secs(duration_s.into()) / 2;
    let kill_committer = async {
        sleep_until(kill_time).await;
        let index = cluster.find_committer().await.context("no server is the committer")?;
        cluster.stop_server(index, Signal::KILL).await?;
        print_line(&format!("Killed the committer, server {index}, with SIGKILL"));
        Ok(())
    };
    let (acknowledgements, ()) =
        tokio::try_join!(run_writers(&client, start_time, rate, duration_s), kill_committer)?;

    for index in 0..server_count {
        cluster.stop_server(index, Signal::KILL).await?;
    }
    cluster.replace_server(0).await?;
    print_line("Killed every server, and started a new one with nothing but the store");
    verify_database(&client, base.version, &acknowledgements)
        .await
        .context("verification failed")?;
    print_line(&format!(
        "Verified: each of {} writes was visible to the next read, and is stored exactly once\n",
        acknowledgements.len()
    ));
    print_report(&acknowledgements, start_time, kill_time)?;
    cluster.shut_down().await
}

/// Starts each commit at its scheduled time, whether or not the earlier ones have completed.
async fn run_writers(
    client: &Client,
    start_time: Instant,
    rate: u32,
    duration_s: u32,
) -> Result<Vec<Acknowledgement>> {
    let seed = rand::random();
    let mut writers = JoinSet::new();
    for index in 0..rate * duration_s {
        let scheduled_time = start_time + Duration::from_secs(index.into()) / rate;
        sleep_until(scheduled_time).await;
        let (client, edit) = (client.clone(), Edit::generate(seed, index.into()));
        writers.spawn(async move {
            let WriteResponse { version, .. } =
                client.send_write(Method::POST, "/v1/commit", &edit.build_commit()).await?;
            let latency = scheduled_time.elapsed();
            verify_visibility(&client, &edit, version).await?;
            Ok(Acknowledgement { edit, version, scheduled_time, latency })
        });
    }
    writers.join_all().await.into_iter().collect()
}

fn print_report(
    acknowledgements: &[Acknowledgement],
    start_time: Instant,
    kill_time: Instant,
) -> Result<()> {
    let summarize = |name: &str, is_included: &dyn Fn(Instant) -> bool| {
        let included = acknowledgements.iter().filter(|ack| is_included(ack.scheduled_time));
        let mut latencies: Vec<_> = included.map(|ack| ack.latency.as_millis()).collect();
        latencies.sort_unstable();
        let percentiles = [50, 99, 100].map(|percent| {
            let rank = (latencies.len() * percent).div_ceil(100);
            latencies.get(rank.saturating_sub(1)).map_or("-".to_owned(), |ms| format!("{ms} ms"))
        });
        [name.to_owned(), latencies.len().to_string()].into_iter().chain(percentiles).collect()
    };
    let is_near_kill =
        |time: Instant| time + KILL_WINDOW > kill_time && time < kill_time + KILL_WINDOW;
    let rows = [
        summarize("all", &|_| true),
        summarize("within 1 s of the kill", &is_near_kill),
        summarize("others", &|time| !is_near_kill(time)),
    ];
    print_line(&format_table(&["COMMITS", "COUNT", "P50", "P99", "MAX"], rows));
    let end_time = acknowledgements.iter().map(|ack| ack.scheduled_time + ack.latency).max();
    let duration = end_time.unwrap_or(start_time) - start_time;
    let throughput = acknowledgements.len() as f64 / duration.as_secs_f64();
    print_line(&format!("\nThroughput: {throughput:.0} commits/s"));
    Ok(())
}
