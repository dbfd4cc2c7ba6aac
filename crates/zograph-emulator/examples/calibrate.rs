//! Sends an open-loop load to an emulator and compares the measured latencies with its profile.
//!
//! Exits with an error if a response is wrong or a percentile is outside its tolerance.
//! See `docs/emulator.md`.

// A benchmark on real sockets; it never runs in the simulator.
#![allow(clippy::disallowed_methods)]

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::Parser;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_emulator::{DEFAULT_BUCKET, EmulatorClient, Operation, Profile, ReadHistory};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Keeps each prefix below the rate limits of the `s3` profile up to 400,000 requests/s.
const PREFIX_COUNT: u64 = 64;
const LIST_PAGE_KEYS: usize = 10;
const PRELOAD_CONCURRENCY: usize = 256;
/// Covers sampling error: 20,000 samples estimate the 99th percentile within about 2%.
const RELATIVE_TOLERANCE: f64 = 0.06;
/// Covers the rounding of timers to milliseconds and the loopback round trip.
const ABSOLUTE_TOLERANCE_MS: f64 = 2.0;

#[derive(Parser)]
struct Arguments {
    /// URL of a running emulator. Its profile is changed and its statistics are reset
    endpoint: String,
    #[arg(long, value_enum, default_value_t)]
    profile: Profile,
    /// 60% GET, 35% PUT and 5% LIST
    #[arg(long, default_value_t = 20_000, value_parser = clap::value_parser!(u64).range(100..))]
    requests_per_second: u64,
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..))]
    duration_s: u64,
    /// Objects written before the measurement
    #[arg(long, default_value_t = 10_000, value_parser = clap::value_parser!(u64).range(1_000..))]
    object_count: u64,
    #[arg(long, default_value_t = 1_024)]
    object_bytes: usize,
    /// Give every get a range that no earlier one had, instead of reading objects again
    #[arg(long)]
    first_reads: bool,
}

struct Workload {
    arguments: Arguments,
    client: reqwest::Client,
}

impl Workload {
    /// Sends one request and verifies its response.
    async fn send_request(
        &self,
        operation: Operation,
        object_index: u64,
        suffix: &str,
    ) -> Result<()> {
        let bucket_url = format!("{}/{DEFAULT_BUCKET}", self.arguments.endpoint);
        let prefix = format!("calibration/{}/", object_index % PREFIX_COUNT);
        let object_url = format!("{bucket_url}/{prefix}{object_index}{suffix}");
        let content = object_index.to_le_bytes().repeat(self.arguments.object_bytes / 8);
        let request = match operation {
            Operation::Put => self.client.put(object_url).body(content.clone()),
            // A range may end beyond the object.
            Operation::Get if self.arguments.first_reads => {
                let last_byte = content.len() as u64 + u64::from(rand::random::<u32>());
                self.client.get(object_url).header("range", format!("bytes=0-{last_byte}"))
            }
            Operation::Get => self.client.get(object_url),
            _ => self
                .client
                .get(format!("{bucket_url}?list-type=2&max-keys={LIST_PAGE_KEYS}&prefix={prefix}")),
        };
        let response = request.send().await?;
        let (status, body) = (response.status(), response.bytes().await?);
        ensure!(status.is_success(), "{operation:?} returned {status}: {body:?}");
        let is_correct = match operation {
            Operation::Put => body.is_empty(),
            Operation::Get => body == content,
            _ => {
                str::from_utf8(&body)?.matches(&format!("<Key>{prefix}")).count() == LIST_PAGE_KEYS
            }
        };
        ensure!(is_correct, "wrong response to {operation:?} of object {object_index}");
        Ok(())
    }

    /// Returns each request's latency, measured from its scheduled time.
    async fn measure_latencies(self: Arc<Self>) -> Result<Vec<(Operation, Duration)>> {
        let Arguments { requests_per_second, duration_s, object_count, .. } = self.arguments;
        let start_time = Instant::now();
        let mut tasks = Vec::new();
        for index in 0..requests_per_second * duration_s {
            let send_time =
                start_time + Duration::from_secs_f64(index as f64 / requests_per_second as f64);
            // This is the main thread, not a worker; a Tokio timer would add up to 1 ms.
            std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
            let operation = match index % 20 {
                0..12 => Operation::Get,
                12..19 => Operation::Put,
                _ => Operation::List,
            };
            let workload = self.clone();
            tasks.push(tokio::spawn(async move {
                // Overwriting an object would make its next read a first one.
                let suffix = if operation == Operation::Put { "-written" } else { "" };
                workload
                    .send_request(operation, rand::random_range(0..object_count), suffix)
                    .await?;
                Ok((operation, send_time.elapsed()))
            }));
        }
        futures::future::try_join_all(tasks).await?.into_iter().collect()
    }
}

/// Prints the percentiles of `operation` and returns whether both are within tolerance.
fn report_operation(
    samples: &[(Operation, Duration)],
    operation: Operation,
    arguments: &Arguments,
) -> bool {
    let mut latencies: Vec<_> =
        samples.iter().filter(|sample| sample.0 == operation).map(|sample| sample.1).collect();
    latencies.sort();
    let body_bytes = if operation == Operation::List { 0 } else { arguments.object_bytes as u64 };
    let history = if arguments.first_reads { ReadHistory::First } else { ReadHistory::Repeated };
    let expected = arguments.profile.select_latency(operation, body_bytes, history);
    let transfer_ms = arguments.profile.compute_transfer_time(body_bytes).as_secs_f64() * 1000.0;
    let mut is_within_tolerance = true;
    print!("{operation:?}: {} requests", latencies.len());
    for (percentile, expected_ms) in [(50, expected.p50_ms), (99, expected.p99_ms)] {
        let expected_ms = expected_ms + transfer_ms;
        let actual_ms = latencies[latencies.len() * percentile / 100].as_secs_f64() * 1000.0;
        print!(", p{percentile} {actual_ms:.1} ms (profile {expected_ms:.0})");
        let margin_ms = expected_ms * RELATIVE_TOLERANCE;
        is_within_tolerance &=
            (-margin_ms..=margin_ms + ABSOLUTE_TOLERANCE_MS).contains(&(actual_ms - expected_ms));
    }
    println!();
    is_within_tolerance
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    zograph_emulator::reserve_file_descriptors()?;
    let arguments = Arguments::parse();
    let Arguments { profile, object_count, requests_per_second, .. } = arguments;
    let emulator = EmulatorClient::new(&arguments.endpoint)?;
    let client = reqwest::Client::builder().no_proxy().timeout(Duration::from_secs(60)).build()?;
    let workload = Arc::new(Workload { arguments, client });

    emulator.set_profile(Profile::None).await?;
    let start_time = Instant::now();
    stream::iter(0..object_count)
        .map(|index| {
            let workload = workload.clone();
            tokio::spawn(async move { workload.send_request(Operation::Put, index, "").await })
        })
        .buffer_unordered(PRELOAD_CONCURRENCY)
        .map(|result| result?)
        .try_collect::<()>()
        .await?;
    let rate = object_count as f64 / start_time.elapsed().as_secs_f64();
    println!("preloaded {object_count} objects without latency at {rate:.0} PUT/s");

    emulator.set_profile(profile).await?;
    // This reads every object once, and opens connections.
    stream::iter(0..object_count)
        .map(|index| workload.send_request(Operation::Get, index, ""))
        .buffer_unordered(PRELOAD_CONCURRENCY)
        .try_collect::<()>()
        .await?;
    emulator.reset_statistics().await?;
    let samples = workload.clone().measure_latencies().await?;
    let total = emulator.get_statistics().await?.total;
    println!("{} of {} responses were overdue", total.overdue_response_count, total.request_count);
    // A stall of the machine or a wave of new connections shows as one outlier here.
    let means_ms = samples.chunks(requests_per_second as usize).map(|chunk| {
        chunk.iter().map(|sample| sample.1).sum::<Duration>().as_millis() / chunk.len() as u128
    });
    println!("mean latency in ms, by second: {:?}", means_ms.collect::<Vec<_>>());
    let results = [Operation::Put, Operation::Get, Operation::List]
        .map(|operation| report_operation(&samples, operation, &workload.arguments));
    ensure!(!results.contains(&false), "the latencies do not match the profile");
    Ok(())
}
