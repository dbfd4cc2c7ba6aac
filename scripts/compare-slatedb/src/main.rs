//! Measures durable writes of SlateDB under the load of `zograph-bench commits`: Poisson arrivals,
//! 10 rows each, and latency from the scheduled time. It then reopens the database and checks every row.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use slatedb::config::ScanOptions;
use slatedb::object_store::ObjectStore;
use slatedb::object_store::aws::AmazonS3Builder;
use slatedb::{Db, Settings, WriteBatch};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const ROWS_PER_COMMIT: u64 = 10;
const WARM_UP: Duration = Duration::from_secs(3);

#[derive(Parser)]
struct Options {
    /// The URL of a running `zograph emulator`.
    #[arg(long)]
    endpoint: String,
    /// Offered commits per second.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// Measured seconds.
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    duration: u64,
    /// The `flush_interval` of SlateDB, whose default is 100.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    flush_interval_ms: u64,
}

/// A key of 90 bytes, like a symbol's, and a value that identifies the row.
fn build_row(row_index: u64) -> (String, String) {
    let scattered_index = row_index.wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (format!("{scattered_index:090}"), format!("{row_index:032}"))
}

async fn open_database(options: &Options, path: &str) -> Result<Db> {
    let store = AmazonS3Builder::new()
        .with_endpoint(&options.endpoint)
        .with_allow_http(true)
        .with_region("us-east-1")
        .with_bucket_name("zograph")
        .with_access_key_id("any")
        .with_secret_access_key("any")
        .build()?;
    let flush_interval = Some(Duration::from_millis(options.flush_interval_ms));
    let builder = Db::builder(path, Arc::new(store) as Arc<dyn ObjectStore>);
    Ok(builder.with_settings(Settings { flush_interval, ..Settings::default() }).build().await?)
}

/// Returns the number of commits, and the sorted latencies of those after the warm-up.
async fn run_commits(options: &Options, database: Arc<Db>) -> Result<(u64, Vec<Duration>)> {
    let (mut scheduled, mut commits, mut commit_count) = (Instant::now(), JoinSet::new(), 0);
    let start = scheduled + WARM_UP;
    while scheduled < start + Duration::from_secs(options.duration) {
        sleep_until(scheduled).await;
        let (database, first_row_index) = (database.clone(), commit_count * ROWS_PER_COMMIT);
        commits.spawn(async move {
            let mut batch = WriteBatch::new();
            for (key, value) in (first_row_index..first_row_index + ROWS_PER_COMMIT).map(build_row)
            {
                batch.put(key, value);
            }
            database.write(batch).await?.await_durable().await?;
            anyhow::Ok((scheduled >= start).then(|| scheduled.elapsed()))
        });
        commit_count += 1;
        let gap_s = -(1.0 - rand::random::<f64>()).ln() / f64::from(options.rate);
        scheduled += Duration::from_secs_f64(gap_s);
    }
    let outcomes: Result<Vec<_>> = commits.join_all().await.into_iter().collect();
    let mut latencies = Vec::from_iter(outcomes?.into_iter().flatten());
    latencies.sort_unstable();
    Ok((commit_count, latencies))
}

async fn verify_rows(database: &Db, expected_count: u64) -> Result<()> {
    let options = ScanOptions { read_ahead_bytes: 4 << 20, ..ScanOptions::default() };
    let (mut rows, mut row_count) = (database.scan_with_options(.., &options).await?, 0);
    while let Some(row) = rows.next().await? {
        let row_index: u64 = std::str::from_utf8(&row.value)?.parse()?;
        let is_expected = row_index < expected_count && row.key == build_row(row_index).0;
        ensure!(is_expected, "the key {:?} has the value {:?}", row.key, row.value);
        row_count += 1;
    }
    ensure!(row_count == expected_count, "found {row_count} rows, expected {expected_count}");
    Ok(())
}

#[tokio::main]
async fn main() -> Result<()> {
    let (options, path) = (Options::parse(), format!("slatedb-{:016x}", rand::random::<u64>()));
    let database = Arc::new(open_database(&options, &path).await?);
    let (commit_count, latencies) = run_commits(&options, database.clone()).await?;
    ensure!(!latencies.is_empty(), "no commit was scheduled within --duration");
    let [p50, p99, max] = [50, 99, 100].map(|percent| {
        latencies[(latencies.len() * percent).div_ceil(100) - 1].as_secs_f64() * 1000.0
    });
    println!("commits={} p50_ms={p50:.1} p99_ms={p99:.1} max_ms={max:.1}", latencies.len());
    database.close().await?;
    let database = open_database(&options, &path).await?;
    verify_rows(&database, commit_count * ROWS_PER_COMMIT).await?;
    println!("verified_rows={}", commit_count * ROWS_PER_COMMIT);
    Ok(database.close().await?)
}
