//! Every changing call reports its true outcome and takes effect at most once, whichever of its
//! store requests fails or loses its reply.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::{Value as Json, json};
use tokio::sync::watch;
use tokio::time::sleep;
use zograph::load::{LoadResources, UploadedLoadStart};
use zograph::{Database, ErrorCode, NodeOptions, Result, Runtime, Store, WriteStatus};
use zograph_commit::{
    CATALOG_TREE, Evaluator, Job, JobRequest, JobStart, Node, Transaction, Write,
};
use zograph_store::{Backend, ETag, ListPage, MemoryBackend, Object, StoreError, SwapOutcome};

use crate::delayed_store::create_delayed_store;
use crate::harness::*;

const LATENCY: Duration = Duration::from_millis(20);
const WRITE_ID: &str = "call";

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    /// The store applies one request. Its reply is lost, and later requests wait.
    LostReply,
    /// The store refuses every request from one on.
    Error,
}

/// One process's connection to the store.
struct Connection {
    objects: Arc<MemoryBackend>,
    /// The fault, and the index of the first request that it affects.
    fault: Option<(Fault, usize)>,
    request_count: AtomicUsize,
    is_failing: watch::Sender<bool>,
}

impl Connection {
    async fn send_request<T>(&self, request: impl Future<Output = T>) -> Result<T, StoreError> {
        sleep(LATENCY).await;
        let index = self.request_count.fetch_add(1, Relaxed);
        let is_first = self.fault.is_some_and(|(_, first_index)| index == first_index);
        self.is_failing.send_modify(|is_failing| *is_failing |= is_first);
        if !*self.is_failing.borrow() {
            return Ok(request.await);
        }
        if matches!(self.fault, Some((Fault::LostReply, _))) {
            if !is_first {
                self.wait_for_state(false).await;
                return Ok(request.await);
            }
            request.await;
            self.wait_for_state(false).await;
        }
        Err(StoreError::unavailable("injected failure"))
    }

    async fn wait_for_state(&self, is_failing: bool) {
        self.is_failing.subscribe().wait_for(|state| *state == is_failing).await.unwrap();
    }
}

#[async_trait]
impl Backend for Connection {
    async fn get(&self, key: &str) -> Result<Object, StoreError> {
        self.send_request(self.objects.get(key)).await?
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, StoreError> {
        self.send_request(self.objects.get_range(key, range)).await?
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.send_request(self.objects.put(key, bytes)).await?
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        let swap = self.send_request(self.objects.put_if(key, bytes, expected));
        swap.await.unwrap_or_else(SwapOutcome::Unknown)
    }

    async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<ListPage, StoreError> {
        self.send_request(self.objects.list_page(prefix, start_after, limit)).await?
    }

    async fn delete(&self, keys: &[String]) -> Result<(), StoreError> {
        self.send_request(self.objects.delete(keys)).await?
    }

    fn benefits_from_hedging(&self) -> bool {
        false
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Commit,
    Query,
    Load,
    Merge,
    Revert,
    Restore,
    CreateBranch,
    DeleteBranch,
    CreateTag,
    DeleteTag,
    CreatePin,
    RenewPin,
    ReleasePin,
    SetRetention,
    CancelJob,
}

/// A database on which every call has an effect. `main` had the file `a` at version 3 only, and the
/// branch `fork` adds it. `main` also has the tag `old`, one pin and one open job.
struct Fixture {
    runtime: Runtime,
    objects: Arc<MemoryBackend>,
    observer: Harness,
    pin: Json,
    job: Job,
}

fn connect(
    runtime: &Runtime,
    objects: &Arc<MemoryBackend>,
    fault: Option<(Fault, usize)>,
) -> (Store, Arc<Connection>) {
    let (objects, (request_count, is_failing)) = (objects.clone(), Default::default());
    let connection = Arc::new(Connection { objects, fault, request_count, is_failing });
    (Store::new(connection.clone(), runtime.clone()), connection)
}

async fn open_job(database: &Database, write_id: &str) -> Result<Job> {
    let (write_id, timeout) = (Some(write_id.to_owned()), Duration::from_secs(3600));
    let request = JobRequest { write_id, timeout, ..JobRequest::new("load") };
    match database.node().get_branch("main")?.open_job(request).await? {
        JobStart::Opened(job) => Ok(job),
        JobStart::AlreadyCommitted { .. } => panic!("the job's write ID is committed"),
    }
}

impl Fixture {
    async fn create(seed: u64) -> Self {
        let runtime = Runtime::seeded(seed);
        let clock = runtime.clone();
        let objects = Arc::new(MemoryBackend::new(move || clock.read_wall_clock_ms()));
        let observer = Harness::create_in(connect(&runtime, &objects, None).0).await;
        observer.commit("main", json!([upsert_file("a", 1)])).await;
        observer.commit("main", json!([delete_file("a")])).await;
        observer.fork("fork", "main").await;
        observer.commit("fork", json!([upsert_file("a", 1)])).await;
        let database = &observer.database;
        database.create_tag(parse(json!({"tag": "old"}))).await.unwrap();
        let pin = to_json(database.create_pin(parse(json!({"version": 2}))).await.unwrap());
        let job = open_job(database, "job").await.unwrap();
        Self { runtime, objects, observer, pin, job }
    }

    fn start_process(&self, fault: Option<(Fault, usize)>) -> (Database, Arc<Connection>) {
        let (store, connection) = connect(&self.runtime, &self.objects, fault);
        (Database::new(store, NodeOptions::default()), connection)
    }

    async fn send_call(&self, call: Call, database: &Database) -> Result<()> {
        let add_id = |mut fields: Json| {
            fields["write_id"] = WRITE_ID.into();
            fields
        };
        macro_rules! send {
            ($method:ident, $fields:tt) => {
                Box::pin(database.$method(parse(add_id(json!($fields))))).await.map(drop)
            };
        }
        let pin_id = &self.pin["pin_id"];
        match call {
            Call::Commit => send!(commit, {"mutations": [upsert_file("a", 1)]}),
            Call::Query => send!(query, {"query": "CREATE (:File {path: 'a'})"}),
            Call::Load => {
                let input = json!({"table": "File", "name": "a.csv", "content": "cGF0aAphCg=="});
                let request = parse(add_id(json!({"inputs": [input]})));
                match database.start_uploaded_load(request).await? {
                    UploadedLoadStart::Replayed(_) => Ok(()),
                    UploadedLoadStart::Started(load) => {
                        let resources = LoadResources { thread_count: 1, ..Default::default() };
                        Box::pin(load.run_load(resources)).await.map(drop)
                    }
                }
            }
            Call::Merge => send!(merge_branch, {"source": "fork"}),
            Call::Revert => send!(revert_commit, {"version": 4}),
            Call::Restore => send!(restore_version, {"version": 3}),
            Call::CreateBranch => send!(create_branch, {"branch": "new"}),
            Call::DeleteBranch => send!(delete_branch, {"branch": "fork"}),
            Call::CreateTag => send!(create_tag, {"tag": "new"}),
            Call::DeleteTag => send!(delete_tag, {"tag": "old"}),
            Call::CreatePin => send!(create_pin, {"version": 3}),
            Call::RenewPin => send!(renew_pin, {"pin_id": pin_id, "retention_s": 10_000_000}),
            Call::ReleasePin => send!(release_pin, {"pin_id": pin_id}),
            Call::SetRetention => send!(set_retention, {"retention_s": 60}),
            Call::CancelJob => database.cancel_job(&self.job.format_id()).await.map(drop),
        }
    }

    /// Returns everything that a call can change.
    async fn read_state(&self) -> Json {
        let database = &self.observer.database;
        let branches = database.list_branches(parse(json!({}))).await.unwrap().branches;
        let tags = database.list_tags(parse(json!({}))).await.unwrap().tags;
        json!({
            "file": self.observer.get_file("main", "a").await,
            "branches": branches.into_iter().map(|branch| branch.name).collect::<Vec<_>>(),
            "tags": tags.into_iter().map(|tag| tag.tag).collect::<Vec<_>>(),
            "pins": database.list_pins(parse(json!({}))).await.unwrap().pins,
            "retention_s": database.get_retention(parse(json!({}))).await.unwrap().retention_s,
            "job": database.get_job(&self.job.format_id()).await.unwrap().state,
        })
    }

    /// Undoes `call` if another call can, so that a second effect would show.
    async fn reverse_call(&self, call: Call) {
        let (observer, database) = (&self.observer, &self.observer.database);
        match call {
            Call::Commit
            | Call::Query
            | Call::Load
            | Call::Merge
            | Call::Revert
            | Call::Restore => {
                observer.commit("main", json!([delete_file("a")])).await;
            }
            Call::CreateBranch => _ = observer.delete_branch("new").await,
            Call::DeleteBranch => _ = observer.fork("fork", "main").await,
            Call::CreateTag => _ = database.delete_tag(parse(json!({"tag": "new"}))).await.unwrap(),
            Call::DeleteTag => _ = database.create_tag(parse(json!({"tag": "old"}))).await.unwrap(),
            Call::CreatePin => {
                let pins = database.list_pins(parse(json!({}))).await.unwrap().pins;
                let pin_id = &pins.iter().find(|pin| pin.version == 3).unwrap().pin_id;
                database.release_pin(parse(json!({"pin_id": pin_id}))).await.unwrap();
            }
            Call::SetRetention => {
                database.set_retention(parse(json!({"retention_s": null}))).await.unwrap();
            }
            Call::RenewPin | Call::ReleasePin | Call::CancelJob => {}
        }
    }

    async fn is_committed(&self, call: Call) -> bool {
        let branch = match call {
            Call::CreateBranch => "new",
            Call::DeleteBranch => "fork",
            _ => "main",
        };
        let request = parse(json!({"branch": branch, "write_id": WRITE_ID}));
        self.observer.database.get_write_status(request).await.unwrap() != WriteStatus::NotCommitted
    }
}

/// Returns false if the call has ended before its request with index `step`.
async fn check_call(call: Call, fault: Fault, step: usize) -> bool {
    let fixture = Fixture::create(step as u64).await;
    let (initial_state, (database, connection)) =
        (fixture.read_state().await, fixture.start_process(Some((fault, step))));
    // The state after the call's effect was seen and reversed.
    let mut reversed_state = None;
    let reverse_effect = async || {
        (fixture.read_state().await != initial_state).then_some(())?;
        fixture.reverse_call(call).await;
        Some(fixture.read_state().await)
    };
    let result = {
        let mut sending = Box::pin(fixture.send_call(call, &database));
        tokio::select! {
            biased;
            _ = &mut sending => return false,
            () = connection.wait_for_state(true) => {}
        }
        let take_over = async {
            if fault == Fault::LostReply {
                fixture.observer.commit("main", json!([])).await;
                reversed_state = reverse_effect().await;
                connection.is_failing.send_replace(false);
            }
        };
        tokio::join!(sending, take_over).0
    };
    connection.is_failing.send_replace(false);
    sleep(Duration::from_secs(15)).await;
    let context = format!("{call:?} with {fault:?} at request {step} returned {result:?}");
    let is_committed = call != Call::CancelJob && fixture.is_committed(call).await;
    if reversed_state.is_none() {
        reversed_state = reverse_effect().await;
    }
    let has_effect = reversed_state.is_some();
    match &result {
        Ok(()) => assert!(has_effect, "{context}, and had no effect"),
        Err(error) if error.code != ErrorCode::OutcomeUnknown => {
            assert!(!has_effect, "{context}, and took effect");
        }
        Err(_) if call == Call::CancelJob => return true,
        Err(error) => assert_eq!(error.get_details()["write_id"], WRITE_ID, "{context}"),
    }
    let expected_state = reversed_state.unwrap_or(initial_state);
    assert_eq!(fixture.read_state().await, expected_state, "{context}, and took effect twice");
    if call != Call::CancelJob {
        assert_eq!(is_committed, has_effect, "{context}; its status is wrong");
        let late_copy = fixture.send_call(call, &fixture.start_process(None).0).await;
        assert_eq!(late_copy.is_ok(), has_effect, "{context}; a late copy got {late_copy:?}");
        assert_eq!(fixture.read_state().await, expected_state, "{context}; a late copy applied");
    }
    true
}

macro_rules! define_tests {
    ($($name:ident: $call:ident,)*) => {$(
        #[tokio::test(start_paused = true)]
        async fn $name() {
            for fault in [Fault::LostReply, Fault::Error] {
                let mut step = 0;
                while Box::pin(check_call(Call::$call, fault, step)).await {
                    step += 1;
                }
                assert!(step >= 3, "the call made only {step} requests");
            }
        }
    )*};
}

define_tests! {
    commit_has_one_outcome: Commit,
    query_has_one_outcome: Query,
    load_has_one_outcome: Load,
    merge_has_one_outcome: Merge,
    revert_has_one_outcome: Revert,
    restore_has_one_outcome: Restore,
    branch_creation_has_one_outcome: CreateBranch,
    branch_deletion_has_one_outcome: DeleteBranch,
    tag_creation_has_one_outcome: CreateTag,
    tag_deletion_has_one_outcome: DeleteTag,
    pin_creation_has_one_outcome: CreatePin,
    pin_renewal_has_one_outcome: RenewPin,
    pin_release_has_one_outcome: ReleasePin,
    retention_change_has_one_outcome: SetRetention,
    job_cancellation_has_one_outcome: CancelJob,
}

#[tokio::test(start_paused = true)]
async fn a_retention_change_is_not_refused_after_it_is_stored() {
    for step in 0.. {
        let fixture = Fixture::create(1).await;
        let (database, connection) = fixture.start_process(Some((Fault::Error, step)));
        let Err(error) = database.set_retention(parse(json!({"retention_s": 60}))).await else {
            return;
        };
        connection.is_failing.send_replace(false);
        let is_stored = fixture.read_state().await["retention_s"] == 60;
        assert!(!is_stored || error.code == ErrorCode::OutcomeUnknown, "request {step}: {error:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_deletion_of_uploaded_parts_has_an_unknown_outcome() {
    let (upload, mut last_code) = (parse(json!({"write_id": WRITE_ID})), None);
    for step in 0.. {
        let fixture = Fixture::create(1).await;
        fixture.observer.database.upload_part(&upload, "part".into()).await.unwrap();
        let (database, _) = fixture.start_process(Some((Fault::Error, step)));
        match database.delete_uploaded_parts(&upload).await {
            Ok(()) => break,
            Err(error) => last_code = Some(error.code),
        }
    }
    // The last request is the deletion, which a store may apply although it reports an error.
    assert_eq!(last_code, Some(ErrorCode::OutcomeUnknown));
}

#[tokio::test(start_paused = true)]
async fn a_tag_replays_after_its_branch_is_deleted_and_its_id_fits_no_other_request() {
    let harness = Harness::create(1).await;
    let create_tag = |fields| harness.database.create_tag(parse(fields));
    harness.fork("fork", "main").await;
    let request = json!({"branch": "fork", "tag": "v1", "write_id": "first"});
    let tag = create_tag(request.clone()).await.unwrap();
    // This request finds its tag, and changes nothing.
    let repetition = json!({"branch": "fork", "tag": "v1", "version": 1, "write_id": "second"});
    assert_eq!(create_tag(repetition.clone()).await.unwrap(), tag);
    harness.database.delete_tag(parse(json!({"branch": "fork", "tag": "v1"}))).await.unwrap();
    let other_tag = create_tag(json!({"branch": "fork", "tag": "v2", "write_id": "first"})).await;
    assert_error(other_tag, ErrorCode::WriteIdReused, "first");
    harness.delete_branch("fork").await;
    for request in [request, repetition] {
        assert_eq!(create_tag(request).await.unwrap(), tag);
    }
    let tags = harness.database.list_tags(parse(json!({"branch": "fork"}))).await.unwrap().tags;
    assert_eq!(tags, []);
}

#[tokio::test(start_paused = true)]
async fn a_late_copy_cannot_restart_a_cancelled_job() {
    let database = Harness::create(1).await.database;
    let failed_job = open_job(&database, WRITE_ID).await.unwrap();
    failed_job.fail(zograph::Error::new(ErrorCode::InvalidRequest, "bad row")).await.unwrap();
    let job = open_job(&database, WRITE_ID).await.unwrap();
    // A job that has ended no longer holds the write ID.
    database.cancel_job(&failed_job.format_id()).await.unwrap();
    assert_error(open_job(&database, WRITE_ID).await.map(drop), ErrorCode::WriteInProgress, "");
    database.cancel_job(&job.format_id()).await.unwrap();
    assert_error(open_job(&database, WRITE_ID).await.map(drop), ErrorCode::WriteIdFenced, WRITE_ID);
}

/// Stands for a write whose evaluation depends on rows that have changed since its commit.
#[derive(Clone, Copy, Debug)]
enum Evaluation {
    Succeeds,
    ExceedsCommitLimit,
    Panics,
}

#[async_trait]
impl Evaluator for Evaluation {
    async fn evaluate(&self, _payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        match self {
            Self::Succeeds => transaction.set_live(true),
            Self::ExceedsCommitLimit => {
                let value = vec![0; zograph_commit::MAX_COMMIT_BYTES];
                transaction.put(CATALOG_TREE, "key".into(), value.into());
            }
            Self::Panics => std::panic::resume_unwind(Box::new(())),
        }
        Ok(Bytes::new())
    }
}

#[tokio::test(start_paused = true)]
async fn a_committed_write_replays_on_a_cold_index_whatever_its_evaluation_does() {
    let store = create_delayed_store(1);
    let write = Write { write_id: WRITE_ID.to_owned(), creates_branch: true, ..Write::default() };
    let evaluations = [Evaluation::Succeeds, Evaluation::ExceedsCommitLimit, Evaluation::Panics];
    for (index, evaluation) in evaluations.into_iter().enumerate() {
        let node = Node::new(store.clone(), Arc::new(evaluation), NodeOptions::default());
        let branch = node.get_branch("main").unwrap();
        let outcome = branch.write(write.clone()).await.map(|it| (it.version, it.replayed));
        assert_eq!(outcome, Ok((1, index > 0)), "{evaluation:?}");
        branch.checkpoint().await.unwrap();
        node.shut_down().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_change_and_a_commit_cannot_share_a_write_id() {
    let harness = Harness::create(1).await;
    let database = &harness.database;
    let commit = |write_id| database.commit(parse(json!({"write_id": write_id, "mutations": []})));
    let create_tag = |tag| database.create_tag(parse(json!({"tag": tag, "write_id": tag})));
    commit("first").await.unwrap();
    assert_eq!(create_tag("first").await.unwrap_err().code, ErrorCode::WriteIdReused);
    let version = create_tag("second").await.unwrap().version;
    assert_eq!(commit("second").await.unwrap_err().code, ErrorCode::WriteIdReused);
    let status = database.get_write_status(parse(json!({"write_id": "second"}))).await.unwrap();
    assert_eq!(to_json(status), json!({"status": "committed", "version": version}));
    assert_eq!(commit("second").await.unwrap_err().code, ErrorCode::WriteIdReused);
    assert_eq!(create_tag("second").await.unwrap().version, version);
}

#[tokio::test(start_paused = true)]
async fn a_decided_write_id_is_reported_before_a_missing_tag_or_version() {
    let database = Harness::create(1).await.database;
    database.commit(parse(json!({"write_id": "committed", "mutations": []}))).await.unwrap();
    database.get_write_status(parse(json!({"write_id": "fenced"}))).await.unwrap();
    for (write_id, expected_code) in [
        ("fenced", ErrorCode::WriteIdFenced),
        ("committed", ErrorCode::WriteIdReused),
        ("unused", ErrorCode::NotFound),
    ] {
        let deletion = parse(json!({"tag": "missing", "write_id": write_id}));
        assert_eq!(database.delete_tag(deletion).await.unwrap_err().code, expected_code);
        let creation = parse(json!({"tag": "v1", "version": 99, "write_id": write_id}));
        assert_eq!(database.create_tag(creation).await.unwrap_err().code, expected_code);
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_whose_job_misses_its_heartbeats_reports_no_conflict() {
    for step in 0.. {
        let fixture = Fixture::create(1).await;
        let (database, connection) = fixture.start_process(Some((Fault::Error, step)));
        let mut load = Box::pin(fixture.send_call(Call::Load, &database));
        tokio::select! {
            biased;
            result = &mut load => return result.unwrap(),
            () = connection.wait_for_state(true) => {}
        }
        let abort_job = async {
            // Longer than the timeout of a write, so that a publication is undecided.
            sleep(Duration::from_secs(70)).await;
            let main = fixture.observer.database.node().get_branch("main").unwrap();
            main.list_running_jobs().await.unwrap();
            connection.is_failing.send_replace(false);
        };
        if let (Err(error), ()) = tokio::join!(load, abort_job) {
            assert_ne!(error.code, ErrorCode::Conflict, "request {step}: {error}");
        }
    }
}
