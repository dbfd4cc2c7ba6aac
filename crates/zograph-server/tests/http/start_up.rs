//! The store requests of a start-up, on tokio's paused clock.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::{CommitRequest, ReadRequest};
use zograph_server::{Service, ServiceOptions};
use zograph_store::{
    Backend, ETag, ListPage, MemoryBackend, Object, Result, Runtime, Store, SwapOutcome,
};

use crate::support::build_file_table;

const GET_LATENCY: Duration = Duration::from_millis(2);
const PUT_LATENCY: Duration = Duration::from_millis(8);

struct DelayedBackend {
    objects: MemoryBackend,
    ignores_conditions: bool,
}

#[async_trait]
impl Backend for DelayedBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        sleep(GET_LATENCY).await;
        self.objects.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        sleep(GET_LATENCY).await;
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        sleep(PUT_LATENCY).await;
        self.objects.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        sleep(PUT_LATENCY).await;
        if self.ignores_conditions {
            let current = self.objects.get(key).await.ok().map(|object| object.etag);
            return self.objects.put_if(key, bytes, current.as_ref()).await;
        }
        self.objects.put_if(key, bytes, expected).await
    }

    async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<ListPage> {
        self.objects.list_page(prefix, after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.objects.delete(keys).await
    }
}

fn create_backend(ignores_conditions: bool) -> Arc<DelayedBackend> {
    let clock = Runtime::seeded(0);
    let objects = MemoryBackend::new(move || clock.read_wall_clock_ms());
    Arc::new(DelayedBackend { objects, ignores_conditions })
}

async fn open_service(backend: &Arc<DelayedBackend>, seed: u64) -> zograph::Result<Service> {
    let store = Store::new(backend.clone(), Runtime::seeded(seed));
    Service::open(store, ServiceOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn state_of_main_loads_during_the_check_of_the_store() {
    let backend = create_backend(false);
    let writer = open_service(&backend, 1).await.unwrap();
    let commit: CommitRequest =
        serde_json::from_value(json!({"mutations": [build_file_table()]})).unwrap();
    writer.get_database().commit(commit).await.unwrap();
    writer.get_database().node().get_branch("main").unwrap().checkpoint().await.unwrap();
    writer.get_database().close().await;

    let start = Instant::now();
    let reader = open_service(&backend, 2).await.unwrap();
    let read = json!({"requests": [{"op": "get", "table": "File", "key": {"path": "a"}}]});
    let read: ReadRequest = serde_json::from_value(read).unwrap();
    assert_eq!(reader.get_database().read(read).await.unwrap().version, 2);
    // The two puts of the check, and the head read that every default read needs.
    assert_eq!(start.elapsed(), PUT_LATENCY * 2 + GET_LATENCY);
}

#[tokio::test(start_paused = true)]
async fn store_that_ignores_put_conditions_gets_no_database() {
    let backend = create_backend(true);
    let error = open_service(&backend, 1).await.err().unwrap();
    assert!(error.message.contains("put condition"), "{error}");
    sleep(Duration::from_secs(1)).await;
    assert!(backend.objects.copy_objects().is_empty());
}
