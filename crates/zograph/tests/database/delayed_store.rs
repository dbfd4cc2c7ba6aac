//! A store with latency in simulated time, so that requests overlap and round trips can be counted.

use std::{ops::Range, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::{PayloadEvaluator, Runtime, Store};
use zograph_commit::{Evaluator, Transaction};
use zograph_store::{Backend, ETag, ListPage, MemoryBackend, Object, Result, SwapOutcome};

use crate::harness::*;

pub(crate) const READ_LATENCY: Duration = Duration::from_millis(20);
const WRITE_LATENCY: Duration = Duration::from_millis(50);

struct DelayedBackend(MemoryBackend);

async fn delay<T>(latency: Duration, request: impl Future<Output = T>) -> T {
    sleep(latency).await;
    request.await
}

#[async_trait]
impl Backend for DelayedBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        delay(READ_LATENCY, self.0.get(key)).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        delay(READ_LATENCY, self.0.get_range(key, range)).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        delay(WRITE_LATENCY, self.0.put(key, bytes)).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        delay(WRITE_LATENCY, self.0.put_if(key, bytes, expected)).await
    }

    async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<ListPage> {
        delay(READ_LATENCY, self.0.list_page(prefix, after, limit)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        delay(WRITE_LATENCY, self.0.delete(keys)).await
    }
}

pub(crate) fn create_delayed_store(seed: u64) -> Store {
    let runtime = Runtime::seeded(seed);
    let clock = runtime.clone();
    Store::new(
        Arc::new(DelayedBackend(MemoryBackend::new(move || clock.read_wall_clock_ms()))),
        runtime,
    )
}

#[tokio::test(start_paused = true)]
async fn cold_keys_of_one_commit_load_concurrently() {
    let harness = Harness::create_in(create_delayed_store(1)).await;
    let tables: Vec<_> = (0..40).map(|index| format!("T{index}")).collect();
    for table in &tables {
        let columns = json!([{"name": "id", "type": "int64"}]);
        let create = json!({"op": "create_table", "table": table, "kind": "node", "primary_key": "id", "columns": columns});
        harness.commit("main", json!([create, upsert(table, json!({"id": 1}))])).await;
        // Each table then has a file of its own.
        harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
    }
    let count_round_trips = async |operation: &str| {
        let peer = harness.open_peer().await;
        let snapshot =
            peer.database.node().get_branch("main").unwrap().get_snapshot(None).await.unwrap();
        zograph_graph::Schema::read_snapshot(&snapshot).await.unwrap();
        let mutations: Vec<_> = tables
            .iter()
            .map(|table| json!({"op": operation, "table": table, "row": {"id": 1}}))
            .collect();
        let payload = parse::<zograph::CommitRequest>(json!({"mutations": mutations}))
            .into_payload()
            .unwrap();
        let start = Instant::now();
        PayloadEvaluator.evaluate(&payload, &mut Transaction::new(snapshot)).await.unwrap();
        start.elapsed().as_millis() / READ_LATENCY.as_millis()
    };
    let round_trip_count = count_round_trips("insert_if_absent").await;
    assert!((1..=3).contains(&round_trip_count), "{round_trip_count} round trips for 40 files");
    // An upsert reads its key only for the counts.
    assert!(count_round_trips("upsert").await <= round_trip_count);
}

#[tokio::test(start_paused = true)]
async fn a_cold_edge_loads_together_with_its_endpoints() {
    let harness = Harness::create_in(create_delayed_store(1)).await;
    let node = json!({"op": "create_table", "table": "N", "kind": "node", "primary_key": "id",
        "columns": [{"name": "id", "type": "int64"}]});
    let edge = json!({"op": "create_table", "table": "E", "kind": "edge", "from": "N", "to": "N"});
    let edge_row = upsert("E", json!({"from": 1, "to": 1}));
    for mutations in [json!([node, edge, upsert("N", json!({"id": 1}))]), json!([edge_row])] {
        harness.commit("main", mutations).await;
        harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
    }
    let peer = harness.open_peer().await;
    let branch = peer.database.node().get_branch("main").unwrap();
    let snapshot = branch.get_snapshot(None).await.unwrap();
    zograph_graph::Schema::read_snapshot(&snapshot).await.unwrap();
    let request = parse::<zograph::CommitRequest>(json!({"mutations": [edge_row]}));
    let (payload, start) = (request.into_payload().unwrap(), Instant::now());
    PayloadEvaluator.evaluate(&payload, &mut Transaction::new(snapshot)).await.unwrap();
    assert_eq!(start.elapsed().as_millis() / READ_LATENCY.as_millis(), 1);
}
