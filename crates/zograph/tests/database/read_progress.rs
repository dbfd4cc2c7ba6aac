//! Reads that need more of the store than one request's time limit allows.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::json;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};
use zograph::{Database, ErrorCode, NodeOptions, Runtime, Store};
use zograph_store::{Backend, ETag, ListPage, MemoryBackend, Object, Result, SwapOutcome};

use crate::harness::*;

/// Each get takes one packet for each `PACKET_BYTES` of its object, or at least one.
const PACKET_BYTES: usize = 10_000;
const PACKET_TIME: Duration = Duration::from_millis(10);

/// Once `is_slow` is set, the gets in flight share a link of 1 MB/s evenly.
struct SlowLink {
    objects: MemoryBackend,
    is_slow: AtomicBool,
    link: Mutex<()>,
}

#[async_trait]
impl Backend for SlowLink {
    async fn get(&self, key: &str) -> Result<Object> {
        let object = self.objects.get(key).await?;
        if self.is_slow.load(Relaxed) {
            for _ in 0..object.bytes.len().div_ceil(PACKET_BYTES) {
                let _turn = self.link.lock().await;
                sleep(PACKET_TIME).await;
            }
        }
        Ok(object)
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.objects.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        self.objects.put_if(key, bytes, expected).await
    }

    async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<ListPage> {
        self.objects.list_page(prefix, after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.objects.delete(keys).await
    }

    fn benefits_from_hedging(&self) -> bool {
        false
    }
}

async fn open_database(store: &Store) -> Harness {
    Harness { database: Database::from_store(store.clone(), NodeOptions::default()).await.unwrap() }
}

async fn create_database() -> (Harness, Arc<SlowLink>) {
    let runtime = Runtime::seeded(1);
    let clock = runtime.clone();
    let objects = MemoryBackend::new(move || clock.read_wall_clock_ms());
    let link = Arc::new(SlowLink { objects, is_slow: false.into(), link: Mutex::default() });
    let store = Store::new(link.clone(), runtime);
    // Its committer would take frequent checkpoints.
    Harness::create_in(store.clone()).await.database.node().shut_down().await;
    (open_database(&store).await, link)
}

#[tokio::test(start_paused = true)]
async fn attempts_to_read_a_log_over_a_slow_link_continue_each_other() {
    let (harness, link) = create_database().await;
    let runtime = harness.database.store().runtime();
    let version = harness.commit("main", json!([upsert_file("a", 1)])).await;
    // The link needs about 40 s for these, and concurrent gets of them would all time out.
    for index in 0..50 {
        let random_character = |_| char::from(b'0' + (runtime.generate_u64() % 64) as u8);
        let row = json!({"path": index.to_string(), "owner": String::from_iter((0..1_000_000).map(random_character))});
        harness.commit("main", json!([upsert("File", row)])).await;
    }
    harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
    link.is_slow.store(true, Relaxed);
    for is_exact in [false, true] {
        let peer = open_database(harness.database.store()).await;
        let (branch, mut codes) = (peer.database.node().get_branch("main").unwrap(), Vec::new());
        let snapshot = loop {
            let result = match is_exact {
                false => branch.get_snapshot(Some(version)).await,
                true => branch.get_exact_snapshot(Some(version)).await,
            };
            match result {
                Ok(snapshot) => break snapshot,
                Err(error) => codes.push(error.code),
            }
            assert!(codes.len() <= 2, "{codes:?}");
        };
        assert_eq!((snapshot.version(), codes.first()), (version, Some(&ErrorCode::Unavailable)));
    }
}

#[tokio::test(start_paused = true)]
async fn a_page_of_branches_ends_in_time_however_many_are_deleted() {
    let (harness, link) = create_database().await;
    let mut expected_names = vec!["main".to_owned()];
    // The link needs 30 s for their heads.
    for index in 0..3000 {
        let name = format!("pr/{index:04}");
        harness.fork(&name, "main").await;
        match index % 700 {
            699 => expected_names.push(name),
            _ => drop(harness.delete_branch(&name).await),
        }
    }
    let peer = open_database(harness.database.store()).await;
    link.is_slow.store(true, Relaxed);
    let (mut names, mut request) = (Vec::new(), json!({}));
    loop {
        let start = Instant::now();
        let page = peer.database.list_branches(parse(request)).await.unwrap();
        assert!(start.elapsed() < Duration::from_secs(20), "{:?}", start.elapsed());
        names.extend(page.branches.into_iter().map(|branch| branch.name));
        let Some(cursor) = page.next_cursor else { break };
        request = json!({"cursor": cursor});
    }
    assert_eq!(names, expected_names);

    // A name that the handle may not read costs no get, so no cursor can reveal one.
    let filtered = peer.database.clone().with_read_filter(|name| name == "main");
    let page = filtered.list_branches(parse(json!({}))).await.unwrap();
    assert_eq!((page.branches.len(), page.next_cursor), (1, None));
}
