//! Processes on one store, each with a connection that a test can stop at any request.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, Range};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use serde_json::{Value as Json, json};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};
use zograph::maintenance::{CollectResponse, CompactResponse, VerifyResponse};
use zograph::{Database, ErrorCode, NodeOptions, Result, Runtime, Store};
use zograph_commit::Branch;
use zograph_commit::format::DatabaseId;
use zograph_store::{
    Backend, ETag, Host, KeyNamespace, ListPage, MemoryBackend, Object, SeededHost, StoreError,
    SwapOutcome, TransferProgress, decode_object,
};

use crate::harness::{Harness, assert_error, parse};

pub(super) const DAY: Duration = Duration::from_secs(24 * 3600);
/// Longer than the default retention.
pub(super) const EIGHT_DAYS: Duration = Duration::from_secs(8 * 24 * 3600);

const LATENCY: Duration = Duration::from_millis(20);

/// One process's host and its connection to the store.
struct Connection {
    host: Arc<SeededHost>,
    objects: Arc<MemoryBackend>,
    clock_offset: Duration,
    /// The requests that may still be sent. At 0, requests wait.
    request_budget: watch::Sender<u64>,
    /// Reads of keys that contain this text fail.
    failing_key_part: Mutex<Option<String>>,
    /// Puts of files fail, as they do on a disk that is nearly full.
    is_full: AtomicBool,
    /// Every put fails, as it does with read-only credentials.
    is_read_only: AtomicBool,
    /// The rate that all gets and puts share, and when the link has sent those so far.
    link: Mutex<Option<(f64, Instant)>>,
    /// Each task starts up to this many milliseconds late.
    max_spawn_delay_ms: AtomicU64,
}

pub(super) struct Cluster {
    host: Arc<SeededHost>,
    pub(super) objects: Objects,
    /// Added to the modification times of the store.
    clock_offset_ms: Arc<AtomicU64>,
}

/// The objects of a store, by their keys within the namespace of its database.
pub(super) struct Objects(Arc<MemoryBackend>);

impl Objects {
    fn find_namespace(&self) -> Option<KeyNamespace> {
        let marker = self.0.get("branch-names/main").now_or_never()?.ok()?;
        decode_object::<DatabaseId>("", &marker.bytes).ok()?.get_key_namespace()
    }

    fn resolve_key(&self, key: &str) -> String {
        let namespace = self.find_namespace().filter(|_| !key.contains("/copy-"));
        namespace.map_or(key.to_owned(), |namespace| namespace.resolve_key(key).into_owned())
    }

    pub(super) async fn get(&self, key: &str) -> Result<Object, StoreError> {
        self.0.get(&self.resolve_key(key)).await
    }

    pub(super) async fn put(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.0.put(&self.resolve_key(key), bytes).await
    }

    pub(super) async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.0.delete(&Vec::from_iter(keys.iter().map(|key| self.resolve_key(key)))).await
    }

    pub(super) fn copy_objects(&self) -> BTreeMap<String, Object> {
        let objects = self.0.copy_objects();
        let Some(namespace) = self.find_namespace() else { return objects };
        let segment = format!("{}/", namespace.segment);
        objects.into_iter().map(|(key, object)| (key.replace(&segment, ""), object)).collect()
    }
}

#[derive(Clone)]
pub(super) struct Process {
    harness: Harness,
    connection: Arc<Connection>,
}

impl Host for Connection {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match self.max_spawn_delay_ms.load(Relaxed) {
            0 => self.host.spawn(task),
            max_delay_ms => {
                let delay = Duration::from_millis(self.host.generate_u64() % max_delay_ms);
                self.host.spawn(Box::pin(sleep(delay).then(|()| task)));
            }
        }
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.host.spawn_blocking(work);
    }

    fn read_wall_clock_ms(&self) -> u64 {
        self.host.read_wall_clock_ms() + self.clock_offset.as_millis() as u64
    }

    fn generate_u64(&self) -> u64 {
        self.host.generate_u64()
    }
}

impl Connection {
    async fn admit_request(&self) {
        sleep(LATENCY).await;
        self.request_budget.subscribe().wait_for(|budget| *budget > 0).await.unwrap();
        self.request_budget.send_modify(|budget| *budget -= 1);
    }

    /// Takes turns with the other requests, as the packets of several connections do.
    async fn send_body(&self, bytes: &Bytes, is_response: bool) {
        let progress = is_response.then(TransferProgress::start_transfer);
        for packet in bytes.chunks(64 << 10) {
            let send_time = self.link.lock().as_mut().map(|(bytes_per_second, free_at)| {
                let duration = Duration::from_secs_f64(packet.len() as f64 / *bytes_per_second);
                *free_at = Instant::now().max(*free_at) + duration;
                *free_at
            });
            let Some(send_time) = send_time else { return };
            sleep_until(send_time).await;
            progress.iter().for_each(TransferProgress::record_content);
        }
    }

    async fn admit_read(&self, key: &str) -> Result<(), StoreError> {
        self.admit_request().await;
        match self.failing_key_part.lock().as_ref().is_some_and(|part| key.contains(part)) {
            true => Err(StoreError::unavailable(format!("injected failure of {key}"))),
            false => Ok(()),
        }
    }
}

#[async_trait]
impl Backend for Connection {
    async fn get(&self, key: &str) -> Result<Object, StoreError> {
        self.admit_read(key).await?;
        let object = self.objects.get(key).await?;
        self.send_body(&object.bytes, true).await;
        Ok(object)
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.admit_read(key).await?;
        let bytes = self.objects.get_range(key, range).await?;
        self.send_body(&bytes, true).await;
        Ok(bytes)
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.admit_request().await;
        self.send_body(&bytes, false).await;
        if self.is_read_only.load(Relaxed) || self.is_full.load(Relaxed) && key.starts_with("data/")
        {
            return Err(StoreError::unavailable("no space left on device"));
        }
        self.objects.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        self.admit_request().await;
        self.send_body(&bytes, false).await;
        if self.is_read_only.load(Relaxed) {
            return SwapOutcome::Unknown(StoreError::unavailable("access denied"));
        }
        self.objects.put_if(key, bytes, expected).await
    }

    async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<ListPage, StoreError> {
        self.admit_read(prefix).await?;
        self.objects.list_page(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.admit_request().await;
        self.objects.delete(keys).await
    }

    fn benefits_from_hedging(&self) -> bool {
        false
    }
}

impl Cluster {
    /// Creates the tables of [`Harness`], and returns a process too.
    pub(super) async fn create(seed: u64) -> (Self, Process) {
        let cluster = Self::from_host(Arc::new(SeededHost::new(seed)));
        let (store, connection) = cluster.connect(Duration::ZERO);
        (cluster, Process { harness: Harness::create_in(store).await, connection })
    }

    fn from_host(host: Arc<SeededHost>) -> Self {
        let (clock, offset_ms) = (host.clone(), Arc::new(AtomicU64::new(0)));
        let clock_offset_ms = offset_ms.clone();
        // As on S3, modification times are whole seconds.
        let objects = Arc::new(MemoryBackend::new(move || {
            (clock.read_wall_clock_ms() + offset_ms.load(Relaxed)) / 1000 * 1000
        }));
        Self { host, objects: Objects(objects), clock_offset_ms }
    }

    /// Returns a second store, with no object.
    pub(super) fn create_empty_store(&self) -> Self {
        Self::from_host(self.host.clone())
    }

    /// Writes every object over those of `destination`, as a tool that deletes nothing would.
    pub(super) async fn copy_objects_to(&self, destination: &Self) {
        for (key, object) in self.objects.0.copy_objects() {
            destination.objects.0.put(&key, object.bytes).await.unwrap();
        }
    }

    pub(super) async fn clone_store(&self) -> Self {
        let clone = self.create_empty_store();
        self.copy_objects_to(&clone).await;
        clone
    }

    /// Commits in a new process that then exits, which takes one epoch.
    pub(super) async fn commit_in_new_epoch(&self, branch: &str, mutations: Json) {
        let process = self.start_process();
        process.commit(branch, mutations).await;
        process.database.node().shut_down().await;
    }

    fn connect(&self, clock_offset: Duration) -> (Store, Arc<Connection>) {
        let connection = Arc::new(Connection {
            host: self.host.clone(),
            objects: self.objects.0.clone(),
            clock_offset,
            request_budget: watch::Sender::new(u64::MAX),
            failing_key_part: Mutex::default(),
            is_full: AtomicBool::new(false),
            is_read_only: AtomicBool::new(false),
            link: Mutex::default(),
            max_spawn_delay_ms: AtomicU64::new(0),
        });
        (Store::new(connection.clone(), Runtime::new(connection.clone())), connection)
    }

    /// Starts a process with empty caches.
    pub(super) fn start_process(&self) -> Process {
        self.start_process_with_clock_offset(Duration::ZERO)
    }

    pub(super) fn start_process_with_clock_offset(&self, clock_offset: Duration) -> Process {
        let (store, connection) = self.connect(clock_offset);
        Process {
            harness: Harness { database: Database::new(store, NodeOptions::default()) },
            connection,
        }
    }

    /// Rewrites the object `key` as if the store's clock had been ahead by `offset` then.
    pub(super) async fn postdate_object(&self, key: &str, offset: Duration) {
        self.clock_offset_ms.store(offset.as_millis() as u64, Relaxed);
        self.objects.put(key, self.objects.get(key).await.unwrap().bytes).await.unwrap();
        self.clock_offset_ms.store(0, Relaxed);
    }

    pub(super) fn draw_below(&self, bound: u64) -> u64 {
        self.host.generate_u64() % bound
    }

    pub(super) fn list_keys(&self, part: &str) -> BTreeSet<String> {
        self.objects.copy_objects().into_keys().filter(|key| key.contains(part)).collect()
    }

    /// Lets every committer become idle, and then moves all clocks forward at once.
    pub(super) async fn advance_time(&self, duration: Duration) {
        sleep(Duration::from_secs(45)).await;
        tokio::time::advance(duration).await;
    }

    pub(super) async fn assert_undamaged(&self) {
        assert_eq!(self.start_process().verify_all().await.problems, [""; 0]);
    }

    pub(super) async fn assert_expired(&self, branch: &str, version: u64) {
        let request = json!({"branch": branch, "version": version, "requests": []});
        assert_error(
            self.start_process().read(request).await,
            ErrorCode::VersionExpired,
            "expired",
        );
    }

    pub(super) async fn assert_stored_equals_reachable(&self) {
        sleep(Duration::from_secs(10)).await;
        let (process, mut reachable) = (self.start_process(), BTreeSet::new());
        for name in process.database.node().list_branch_names(None, usize::MAX).await.unwrap() {
            reachable.extend(
                zograph_maintenance::list_reachable_keys(&process.get_branch(name.as_str()))
                    .await
                    .unwrap(),
            );
        }
        // A name has at most one witness of each kind. One more stands for all earlier deactivations.
        for (prefix, extra_count) in
            [("name-witnesses/active/", 0), ("name-witnesses/inactive/", 1)]
        {
            let keys = self.list_keys(prefix);
            let names = BTreeSet::from_iter(keys.iter().map(|key| key.rsplit(['/', '-']).nth(1)));
            assert!(keys.len() <= names.len() + extra_count, "{keys:?} are left over");
        }
        let stored = &self.list_keys("") - &self.list_keys("name-witnesses/");
        assert_eq!(&stored - &reachable, BTreeSet::new(), "objects are left over");
        assert_eq!(&reachable - &stored, BTreeSet::new(), "objects are missing");
        self.assert_undamaged().await;
    }
}

impl Deref for Process {
    type Target = Harness;

    fn deref(&self) -> &Harness {
        &self.harness
    }
}

impl Process {
    /// Runs `work` until the process has sent `request_count` more requests, and then stops its
    /// connection. Returns false if `work` has ended before.
    pub(super) async fn pause_during(&self, request_count: u64, work: impl Future) -> bool {
        let budget = &self.connection.request_budget;
        budget.send_replace(request_count);
        let mut receiver = budget.subscribe();
        tokio::select! {
            biased;
            _ = receiver.wait_for(|budget| *budget == 0) => true,
            _ = work => {
                self.resume();
                false
            }
        }
    }

    /// The requests since the process was started or resumed.
    pub(super) fn count_requests(&self) -> u64 {
        u64::MAX - *self.connection.request_budget.borrow()
    }

    pub(super) fn pause(&self) {
        self.connection.request_budget.send_replace(0);
    }

    pub(super) fn resume(&self) {
        self.connection.request_budget.send_replace(u64::MAX);
    }

    pub(super) fn fail_reads(&self, key_part: Option<&str>) {
        *self.connection.failing_key_part.lock() = key_part.map(str::to_owned);
    }

    pub(super) fn fail_file_puts(&self) {
        self.connection.is_full.store(true, Relaxed);
    }

    pub(super) fn fail_all_puts(&self) {
        self.connection.is_read_only.store(true, Relaxed);
    }

    pub(super) fn limit_transfer_rate(&self, bytes_per_second: f64) {
        *self.connection.link.lock() = Some((bytes_per_second, Instant::now()));
    }

    /// Starts tasks out of order, as a scheduler with several threads does.
    pub(super) fn reorder_tasks(&self) {
        self.connection.max_spawn_delay_ms.store(10, Relaxed);
    }

    pub(super) fn get_branch(&self, name: &str) -> Branch {
        self.database.node().get_branch(name).unwrap()
    }

    /// Commits `mutations` and writes them to a fragment.
    pub(super) async fn commit_fragment(&self, branch: &str, mutations: Json) -> u64 {
        let version = self.commit(branch, mutations).await;
        self.get_branch(branch).checkpoint().await.unwrap();
        version
    }

    pub(super) async fn compact(&self, request: Json) -> CompactResponse {
        self.database.compact_tables(parse(request)).await.unwrap()
    }

    pub(super) async fn try_collect_all(&self) -> Result<CollectResponse> {
        self.database.collect_garbage(parse(json!({"all_branches": true}))).await
    }

    pub(super) async fn collect_all(&self) -> CollectResponse {
        self.try_collect_all().await.unwrap()
    }

    pub(super) async fn verify_all(&self) -> VerifyResponse {
        self.database.verify(parse(json!({"all_branches": true}))).await.unwrap()
    }

    pub(super) async fn set_retention(&self, branch: &str, retention_s: u64) {
        let request = parse(json!({"branch": branch, "retention_s": retention_s}));
        self.database.set_retention(request).await.unwrap();
    }

    pub(super) async fn count_fragments(&self, branch: &str) -> u64 {
        let tables = self.database.list_tables(parse(json!({"branch": branch}))).await.unwrap();
        tables.tables.iter().find(|table| table.name == "File").unwrap().fragment_count
    }

    /// Counts the pins of every kind.
    pub(super) async fn count_pins(&self, branch: &str) -> usize {
        let (_, snapshot) = self.get_branch(branch).read_state().await.unwrap();
        snapshot.list_pins("", None, 1000).await.unwrap().len()
    }
}
