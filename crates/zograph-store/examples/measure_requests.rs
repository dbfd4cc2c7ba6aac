//! Measures the time to open a store, and the latency and rate of small requests.
//!
//! `cargo run --release -p zograph-store --example measure_requests -- STORE_URL CONCURRENCY COUNT`
//!
//! Run it under `time` for the CPU cost per request. It writes under `measurements/`.

use std::error::Error;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt};
use tokio::time::Instant;
use zograph_store::{Runtime, Store, StoreError, StoreOptions};

const CONTENT: Bytes = Bytes::from_static(&[0; 1024]);

/// Calls `request` for every key, `concurrency` at a time, and prints the rate and latencies.
async fn measure_requests(
    name: &str,
    keys: &[String],
    concurrency: usize,
    request: impl AsyncFn(&str) -> Result<(), StoreError>,
) -> Result<(), StoreError> {
    let start = Instant::now();
    let requests = futures::stream::iter(keys).map(async |key| {
        let request_start = Instant::now();
        request(key).await.map(|()| request_start.elapsed())
    });
    let mut latencies: Vec<_> = requests.buffer_unordered(concurrency).try_collect().await?;
    latencies.sort_unstable();
    let rate = keys.len() as f64 / start.elapsed().as_secs_f64();
    let [p50, p99] = [50, 99].map(|percent| latencies[keys.len() * percent / 100]);
    println!("{name}: {rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let [url, concurrency, count] = arguments.as_slice() else {
        return Err("usage: measure_requests STORE_URL CONCURRENCY COUNT".into());
    };
    let (concurrency, count) = (concurrency.parse::<usize>()?.max(1), count.parse::<u64>()?.max(1));

    let start = Instant::now();
    let store = Store::open(url, &StoreOptions::default(), Runtime::system()).await?;
    println!("open: {:.1?}", start.elapsed());

    let run_id = store.runtime().generate_u64();
    let keys: Vec<String> =
        (0..count).map(|index| format!("measurements/{}/{run_id:x}-{index}", index % 16)).collect();
    measure_requests("put", &keys, concurrency, async |key| {
        store.put_immutable(key, CONTENT).await
    })
    .await?;
    measure_requests("get", &keys, concurrency, async |key| store.get(key).await.map(drop)).await?;
    store.delete(keys).await?;
    println!("{:?}", store.get_statistics());
    Ok(())
}
