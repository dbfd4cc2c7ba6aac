//! Each kind of job beside other commits, with a committer that is slow to evaluate its plan.

use std::cell::Cell;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::{
    StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};
use zograph::load::{LoadMode, LoadOptions};
use zograph::query::QueryRequest;
use zograph::{Database, NodeOptions, PayloadEvaluator, Result, Runtime, Store};
use zograph_commit::{Counter, Evaluator, JobRequest, JobStart, Node, Transaction, Write};
use zograph_graph::Schema;
use zograph_table::MemoryClass;

use crate::delayed_store::create_delayed_store;
use crate::harness::*;
use crate::load::fixture::create_request;
use crate::load::scip::{create_document, create_import, create_reference, enlarge_index};

const EVALUATION_DELAY: Duration = Duration::from_millis(400);
/// Starts a payload that takes a lease of the table whose name follows.
const LEASE_PREFIX: &str = "lease ";
const LEASE_DURATION: Duration = Duration::from_secs(8);

/// The branch `work` changes the unit `a`, deletes `gone`, and adds an edge to `target`. It also has
/// enough other rows for a job.
const SETUP: [(&str, &str); 2] = [
    (
        "main",
        "CREATE NODE TABLE Symbol(id STRING PRIMARY KEY, file STRING, size INT64, OWNED BY File VIA file);
         CREATE NODE TABLE Item(id INT64 PRIMARY KEY, size INT64);
         CREATE INDEX ON File(size);
         UNWIND ['a', 'busy', 'gone', 'spare', 'target'] AS path CREATE (:File {path: path});
         CREATE (:Symbol {id: 's', file: 'a'}), (:Symbol {id: 't', file: 'a'})",
    ),
    (
        "work",
        "MATCH (s:Symbol {id: 's'}) SET s.size = 1;
         MATCH (f:File {path: 'gone'}) DELETE f;
         MATCH (a:File {path: 'a'}), (b:File {path: 'target'}) CREATE (a)-[:Imports]->(b);
         UNWIND range(1, 5100) AS i CREATE (:File {path: 'f' + toString(i), size: i})",
    ),
];

#[derive(Clone, Copy, Debug)]
enum JobKind {
    Statement(&'static str),
    Load(&'static str, &'static str, LoadMode),
    Import,
    Merge(&'static str),
}

/// Delays each evaluation that publishes runs, after its reads.
#[derive(Default)]
struct SlowEvaluator {
    delay_started: Notify,
    skips_delay: AtomicBool,
}

#[async_trait]
impl Evaluator for SlowEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        if let Some(name) = payload.strip_prefix(LEASE_PREFIX.as_bytes()) {
            let schema = Schema::read_snapshot(transaction.snapshot()).await?;
            transaction
                .watch_tree(schema.get_table(str::from_utf8(name).unwrap())?.get_primary_tree());
            transaction.request_lease(LEASE_DURATION);
            return Err(
                zograph::Error::new(zograph::ErrorCode::Conflict, "stale").with_new_plan_request()
            );
        }
        let result = PayloadEvaluator.evaluate(payload, transaction).await;
        let has_job = !transaction.snapshot().get_control().jobs.is_empty();
        if has_job
            && !self.skips_delay.load(Relaxed)
            && transaction.list_bulk_edits().next().is_some()
        {
            self.delay_started.notify_one();
            sleep(EVALUATION_DELAY).await;
        }
        result
    }
}

async fn run_statement(harness: &Harness, branch: &str, text: &str, as_job: bool) -> Result<u64> {
    let request = QueryRequest { branch: branch.into(), as_job, ..QueryRequest::new(text) };
    Ok(harness.database.query(request).await?.version)
}

async fn create_database() -> (Harness, Arc<SlowEvaluator>) {
    let (store, evaluator) =
        (Store::in_memory(Runtime::seeded(1)), Arc::<SlowEvaluator>::default());
    Harness::create_in(store.clone()).await.database.close().await;
    let node = Node::new(store, evaluator.clone(), NodeOptions::default());
    let harness = Harness { database: Database::from_node(node) };
    for (branch, script) in SETUP {
        if branch != "main" {
            harness.fork(branch, "main").await;
        }
        for text in script.split(';') {
            run_statement(&harness, branch, text, false).await.unwrap();
        }
    }
    (harness, evaluator)
}

async fn import_file(harness: &Harness, path: &str, line: i32, is_job: bool) -> Result<u64> {
    let documents = vec![create_document(path, vec![create_reference("f().", line)])];
    let documents = if is_job { enlarge_index(documents) } else { documents };
    let request = create_import(documents, parse(json!({"table_prefix": "Code"})));
    Ok(harness.database.load(request).await?.version)
}

async fn run_job(harness: &Harness, kind: JobKind) -> Result<u64> {
    match kind {
        JobKind::Statement(text) => {
            run_statement(harness, "main", text, !text.contains("INDEX")).await
        }
        JobKind::Load(table, text, mode) => {
            let request = create_request(&[(table, text)], LoadOptions { mode, ..<_>::default() });
            Ok(harness.database.load(request).await?.version)
        }
        JobKind::Import => import_file(harness, "a.py", 1, true).await,
        JobKind::Merge(on_conflict) => harness.merge("work", "main", on_conflict).await,
    }
}

/// Runs `work` beside one call of `write` each millisecond. Also returns their highest latency.
async fn run_beside_writes<T>(
    work: impl Future<Output = T>,
    write: impl AsyncFn(i64),
) -> (T, Duration) {
    let (is_done, write) = (Cell::new(false), &write);
    let measure_write = |index| async move {
        let start = Instant::now();
        write(index).await;
        start.elapsed()
    };
    let wait_for_turn = |index| async move {
        sleep(Duration::from_millis(1)).await;
        index
    };
    let indexes = stream::iter((0..).take_while(|_| !is_done.get())).then(wait_for_turn);
    let latencies = indexes.map(measure_write).buffer_unordered(usize::MAX).collect::<Vec<_>>();
    let run_work = async {
        sleep(Duration::from_millis(10)).await;
        let output = work.await;
        is_done.set(true);
        output
    };
    let (output, latencies) = tokio::join!(biased; Box::pin(run_work), latencies);
    (output, latencies.into_iter().max().unwrap())
}

/// Writes rows of every table of [`SETUP`] but `Item`, between the keys of the jobs.
async fn write_unrelated_rows(harness: &Harness, index: i64) {
    let path = format!("f{}x", index % 100);
    let symbol = upsert("Symbol", json!({"id": path, "file": "busy", "size": index}));
    let deletion = json!({"op": "delete", "table": "Symbol", "key": {"id": format!("f{}x", (index + 50) % 100)}});
    let mutations = json!([upsert_file(&path, index), upsert_import(&path, "a"), symbol, deletion]);
    harness.commit("main", mutations).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_delays_none_of_1000_commits_per_second_to_other_keys() {
    for kind in [
        JobKind::Statement("CREATE INDEX ON Item(size)"),
        JobKind::Statement(
            "MATCH (f:File) WHERE f.path > 'g' WITH max(f.size) AS size MATCH (a:File {path: 'a'}) SET a.size = size",
        ),
        JobKind::Load("File", "path,size\nf1,1\nf50,2\nf99,3\n", LoadMode::Upsert),
        JobKind::Load("Imports", "from,to\na,busy\n", LoadMode::Insert),
        JobKind::Import,
        JobKind::Merge("fail"),
    ] {
        let (harness, _) = create_database().await;
        let add_items = "UNWIND range(0, 10000) AS i CREATE (:Item {id: i, size: i})";
        run_statement(&harness, "main", add_items, false).await.unwrap();
        import_file(&harness, "busy.py", 0, false).await.unwrap();
        let write = async |index| match kind {
            JobKind::Import => {
                let row = json!({"path": "repo/busy.py", "repository": "repo", "content_hash": format!("{index}")});
                harness.commit("main", json!([upsert("CodeFile", row)])).await;
            }
            _ => write_unrelated_rows(&harness, index).await,
        };
        let (outcome, max_latency) = run_beside_writes(run_job(&harness, kind), write).await;
        harness.dump("main", Some(outcome.unwrap())).await;
        assert!(max_latency < EVALUATION_DELAY / 4, "{kind:?} delayed a commit by {max_latency:?}");
    }
}

/// The commit arrives while the committer evaluates the plan, so only the conflict keys reveal it.
#[tokio::test(start_paused = true)]
async fn a_job_sees_a_conflicting_commit_during_its_evaluation() {
    let set_owner = "MATCH (f:File {path: 'a'}) SET f.owner = 'x', f.size = 9";
    let delete_target = "MATCH (f:File {path: 'target'}) DELETE f";
    let link_gone = |pattern| {
        format!("MATCH (g:File {{path: 'gone'}}), (b:File {{path: 'busy'}}) CREATE {pattern}")
    };
    for (kind, statement) in [
        (JobKind::Load("File", "path,size\na,1\n", LoadMode::Upsert), set_owner),
        (JobKind::Load("File", "path\nnew\n", LoadMode::Insert), "CREATE (:File {path: 'new'})"),
        (JobKind::Load("Imports", "from,to\na,target\n", LoadMode::Upsert), delete_target),
        (JobKind::Load("Imports", "from,to\ntarget,a\n", LoadMode::Upsert), delete_target),
        (JobKind::Load("Symbol", "id,file\nu,target\n", LoadMode::Insert), delete_target),
        (
            JobKind::Statement(
                "MATCH (a:File {path: 'a'}), (s:Symbol {id: 's'}) SET s.size = a.size",
            ),
            set_owner,
        ),
        (JobKind::Merge("fail"), delete_target),
        (JobKind::Merge("fail"), &link_gone("(g)-[:Imports]->(b)")),
        (JobKind::Merge("fail"), &link_gone("(b)-[:Imports]->(g)")),
        (JobKind::Merge("fail"), "CREATE (:Symbol {id: 'u', file: 'gone'})"),
        (JobKind::Merge("target"), "CREATE (:File {path: 'f7', size: 0})"),
        (JobKind::Merge("source"), "CREATE (:Symbol {id: 'u', file: 'a'})"),
        (JobKind::Merge("source"), "MATCH (s:Symbol {id: 't'}) SET s.size = 2"),
        (JobKind::Merge("source"), "MATCH (s:Symbol {id: 't'}) SET s.file = 'target'"),
        (JobKind::Merge("source"), "MATCH (s:Symbol {id: 't'}) DELETE s"),
    ] {
        let (harness, evaluator) = create_database().await;
        let commit = async {
            evaluator.delay_started.notified().await;
            run_statement(&harness, "main", statement, false).await.unwrap()
        };
        let work = futures::future::join(run_job(&harness, kind), commit);
        // These make the job compute its keys, instead of depending on whole tables.
        let write = async |_| write_unrelated_rows(&harness, 0).await;
        let ((outcome, commit_version), _) = run_beside_writes(work, write).await;
        assert!(outcome.as_ref().ok().is_none_or(|&version| version > commit_version));

        let (serial, _) = create_database().await;
        write_unrelated_rows(&serial, 0).await;
        run_statement(&serial, "main", statement, false).await.unwrap();
        let [actual, expected] =
            [outcome, run_job(&serial, kind).await].map(|it| it.err().map(|error| error.code));
        assert_eq!(actual, expected, "{kind:?} beside {statement}");
        let (actual, expected) =
            (harness.dump("main", None).await, serial.dump("main", None).await);
        assert!(actual == expected, "{kind:?} beside {statement}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_lands_beside_1000_commits_per_second_to_its_own_keys() {
    for kind in [
        JobKind::Statement("MATCH (s:Symbol {id: 's'}), (a:File {path: 'a'}) SET a.size = s.size"),
        JobKind::Load("Symbol", "id,file\ns,a\n", LoadMode::Upsert),
        JobKind::Merge("source"),
    ] {
        let (harness, _) = create_database().await;
        let write = async |index| {
            let row = json!({"id": "s", "file": "a", "size": index});
            let outcome = harness.try_commit("main", json!([upsert("Symbol", row)])).await;
            assert!(outcome.err().is_none_or(|error| error.code == zograph::ErrorCode::Throttled));
        };
        let write_other_keys = async |index| write_unrelated_rows(&harness, index).await;
        let work = run_beside_writes(run_job(&harness, kind), write);
        let ((outcome, _), max_latency) = run_beside_writes(work, write_other_keys).await;
        harness.dump("main", Some(outcome.unwrap())).await;
        assert!(max_latency < EVALUATION_DELAY / 4, "{kind:?} delayed a commit by {max_latency:?}");
    }
}

/// Any other statement would be refused until it takes a lease.
#[tokio::test(start_paused = true)]
async fn a_row_local_statement_delays_inserts_into_its_table_by_one_evaluation_without_a_refusal() {
    for text in [
        "WITH 1 AS size MATCH (i:Item) SET i.size = size",
        "WITH 1 AS size MATCH (i:Item) WHERE i.size = size SET i.size = 2",
        "MATCH (i:Item) WITH i AS j SET j.size = 2",
        "MATCH (i:Item) WHERE i.size IN [x IN range(0, 2) | x + 1] SET i.size = 9",
    ] {
        let (harness, _) = create_database().await;
        let insert_item = async |id| {
            _ = harness.commit("main", json!([upsert("Item", json!({"id": id, "size": 1}))])).await
        };
        let job = run_job(&harness, JobKind::Statement(text));
        let (outcome, max_latency) = run_beside_writes(job, insert_item).await;
        outcome.unwrap();
        assert!(max_latency < EVALUATION_DELAY * 5 / 4, "{text}: {max_latency:?}");
        assert_eq!(
            harness.database.node().get_statistics().get_count(Counter::Conflicts),
            0,
            "{text}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_counts_the_second_endpoint_that_a_dropped_edge_loses_meanwhile() {
    let (harness, evaluator) = create_database().await;
    harness.commit("work", json!([upsert_import("spare", "target")])).await;
    harness.commit("main", json!([delete_file("target")])).await;
    let merge = |branch| {
        let request = json!({"branch": branch, "source": "work", "on_conflict": "target"});
        harness.database.merge_branch(parse(request))
    };
    let delete_endpoint = async {
        evaluator.delay_started.notified().await;
        harness.commit("main", json!([delete_file("spare")])).await;
        harness.fork("serial", "main").await;
    };
    let (response, ()) = tokio::join!(biased; merge("main"), delete_endpoint);
    let counts = [response, merge("serial").await].map(|it| it.unwrap().resolved_conflict_count);
    assert_eq!(counts, [3, 3]);
}

#[tokio::test(start_paused = true)]
async fn a_row_that_a_load_removes_during_an_update_has_changed_for_guards() {
    let (harness, evaluator) = create_database().await;
    let version = harness.commit("main", json!([upsert("Item", json!({"id": 1}))])).await;
    let replace_rows = async {
        evaluator.delay_started.notified().await;
        evaluator.skips_delay.store(true, Relaxed);
        run_job(&harness, JobKind::Load("Item", "id\n2\n", LoadMode::Replace)).await
    };
    let update = run_job(&harness, JobKind::Statement("MATCH (i:Item) SET i.size = 1"));
    let (update_version, load_version) = tokio::try_join!(biased; update, replace_rows).unwrap();
    assert!(update_version > load_version);
    let guard = json!({"table": "Item", "key": {"id": 1}, "unchanged_since": version});
    let request = parse(json!({"preconditions": [guard], "mutations": []}));
    assert_error(harness.database.commit(request).await, zograph::ErrorCode::Conflict, "changed");
}

/// Returns a database with the files `gone` and `kept`, whose store has latency.
async fn create_slow_database() -> Harness {
    let harness = Harness::create_in(create_delayed_store(1)).await;
    harness.commit("main", json!([upsert_file("gone", 1), upsert_file("kept", 1)])).await;
    harness
}

/// Runs `work` beside two clients that each call `write` without a pause.
async fn run_beside_clients<T>(work: impl Future<Output = T>, write: impl AsyncFn(u64)) -> T {
    let run_client = async |first_index| {
        for index in (first_index..).step_by(2) {
            write(index).await;
        }
    };
    tokio::select! {
        biased;
        output = Box::pin(work) => output,
        _ = futures::future::join(run_client(0), run_client(1)) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_merge_lands_beside_schema_changes_and_rows_that_would_dangle() {
    for kind in ["schema change", "new edge", "deleted endpoint"] {
        let harness = create_slow_database().await;
        harness.commit("main", upsert_files("f", 2_000, 1)).await;
        harness.fork("work", "main").await;
        let imports = (0..2_000).map(|index| upsert_import("kept", &format!("f{index:06}")));
        let mutations = imports.filter(|_| kind == "deleted endpoint").chain([delete_file("gone")]);
        harness.commit("work", mutations.collect()).await;
        let write = async |index| {
            let (path, column) = (format!("f{index:06}"), format!("column{index}"));
            let mutation = match kind {
                "new edge" => upsert_import(&path, "gone"),
                "deleted endpoint" => delete_file(&path),
                _ => {
                    json!({"op": "add_column", "table": "Imports", "column": {"name": column, "type": "int64", "nullable": true}})
                }
            };
            // An edge is refused once the merge has deleted its node.
            _ = harness.try_commit("main", json!([mutation])).await;
        };
        let outcome = run_beside_clients(harness.merge("work", "main", "source"), write).await;
        assert!(outcome.is_ok(), "beside a {kind}: {outcome:?}");
    }
}

/// Creates 24 branches that each add a table with an edge table of `File`.
async fn create_table_branches(harness: &Harness) -> Vec<String> {
    let branches = Vec::from_iter((0..24).map(|index| format!("branch{index}")));
    for branch in &branches {
        harness.fork(branch, "main").await;
        let creation = format!("CREATE NODE TABLE {branch}(id INT64 PRIMARY KEY)");
        for text in [creation, format!("CREATE REL TABLE to_{branch}(FROM File TO {branch})")] {
            run_statement(harness, branch, &text, false).await.unwrap();
        }
    }
    branches
}

/// The memory for jobs has room for the buffers of no merge.
#[tokio::test(start_paused = true)]
async fn a_small_contended_merge_gets_a_job_without_the_buffers_of_a_large_one() {
    let harness = &create_slow_database().await;
    let branches = create_table_branches(harness).await;
    let memory = harness.database.node().tables().memory();
    let byte_count = memory.get_max_bytes(MemoryClass::Job) - (64 << 20);
    let _reservation = memory.force_reserve(MemoryClass::Job, byte_count);
    let database = &harness.database.clone().with_job_wait_timeout(Duration::from_secs(5));
    let merges = branches.iter().map(|it| database.merge_branch(parse(json!({"source": it}))));
    let mut codes =
        Vec::from_iter(join_all(merges).await.into_iter().filter_map(|it| Some(it.err()?.code)));
    codes.dedup();
    assert_eq!(codes, [zograph::ErrorCode::WriteInProgress]);
}

/// Each merge changes the schema, and each update a row that all read, so one commit makes all other
/// plans stale.
#[tokio::test(start_paused = true)]
async fn simultaneous_jobs_that_invalidate_each_other_all_land() {
    let harness = &create_slow_database().await;
    let branches = create_table_branches(harness).await;
    try_join_all(branches.iter().map(|it| harness.merge(it, "main", "fail"))).await.unwrap();

    let update = "MATCH (f:File), (first:File {path: 'kept'}) SET f.size = first.size + 1";
    try_join_all((0..12).map(|_| run_statement(harness, "main", update, true))).await.unwrap();
    assert_eq!(harness.get_file("main", "gone").await["size"], 13);
}

async fn take_lease(harness: &Harness, write_id: &str, table: &str) {
    let payload = format!("{LEASE_PREFIX}{table}").into();
    let write = Write { write_id: write_id.to_owned(), payload, ..Write::default() };
    harness.database.node().get_branch("main").unwrap().write(write).await.unwrap_err();
}

#[tokio::test(start_paused = true)]
async fn a_lease_delays_neither_a_first_lease_nor_the_fence_of_its_write_id() {
    let ((harness, _), start) = (create_database().await, Instant::now());
    take_lease(&harness, "first", "Item").await;
    take_lease(&harness, "second", "Symbol").await;
    let request = parse(json!({"write_id": "first", "cancel": true}));
    harness.database.get_write_status(request).await.unwrap();
    assert!(start.elapsed() < LEASE_DURATION / 2, "{:?}", start.elapsed());
}

/// The resend has the write ID of the job, and is refused with `write_in_progress`.
#[tokio::test(start_paused = true)]
async fn a_resend_does_not_end_the_lease_of_its_job() {
    let (harness, _) = create_database().await;
    let branch = harness.database.node().get_branch("main").unwrap();
    let request = JobRequest { write_id: Some("job".to_owned()), ..JobRequest::new("update") };
    let Ok(JobStart::Opened(job)) = branch.open_job(request).await else { panic!() };
    let payload = format!("{LEASE_PREFIX}Item").into();
    let write = Write { write_id: "job".to_owned(), payload, ..Write::default() };
    branch.write(Write { job: Some(job.id()), ..write.clone() }).await.unwrap_err();
    let error = branch.write(write).await.unwrap_err();
    assert_eq!(error.code, zograph::ErrorCode::WriteInProgress);
    let start = Instant::now();
    harness.commit("main", json!([upsert("Item", json!({"id": 1}))])).await;
    assert!(start.elapsed() > LEASE_DURATION / 2, "the lease has ended");
}

#[tokio::test(start_paused = true)]
async fn a_lease_delays_only_the_drop_of_its_own_table() {
    let (harness, _) = create_database().await;
    take_lease(&harness, "lease", "Item").await;
    for (table, is_delayed) in [("Symbol", false), ("Item", true)] {
        let start = Instant::now();
        run_statement(&harness, "main", &format!("DROP TABLE {table}"), false).await.unwrap();
        assert_eq!(start.elapsed() > LEASE_DURATION / 2, is_delayed, "{table}");
    }
}

/// Each compaction drops tombstones that are newer than the plan.
#[tokio::test(start_paused = true)]
async fn jobs_land_beside_compactions_that_drop_tombstones() {
    for kind in [
        JobKind::Merge("fail"),
        JobKind::Statement("MATCH (s:Symbol {id: 's'}), (a:File {path: 'a'}) SET s.size = a.size"),
    ] {
        let (harness, _) = create_database().await;
        let compact_files = async {
            for index in 0.. {
                harness.commit("main", json!([upsert_file("unrelated", index)])).await;
                let request = json!({"table": "File", "drop_tombstones": true, "parallelism": 1});
                harness.database.compact_tables(parse(request)).await.unwrap();
                sleep(EVALUATION_DELAY / 8).await;
            }
        };
        tokio::select! {
            biased;
            outcome = Box::pin(run_job(&harness, kind)) => assert!(outcome.is_ok(), "{outcome:?}"),
            () = compact_files => unreachable!(),
        }
    }
}

/// Clients add edges to the node that the merge deletes, so it takes a lease.
#[tokio::test(start_paused = true)]
async fn the_lease_of_a_merge_delays_no_schema_change_of_an_unrelated_table() {
    let harness = &create_slow_database().await;
    let creation = "CREATE NODE TABLE Item(id INT64 PRIMARY KEY)";
    run_statement(harness, "main", creation, false).await.unwrap();
    harness.commit("main", upsert_files("f", 2_000, 1)).await;
    harness.fork("work", "main").await;
    harness.commit("work", json!([delete_file("gone")])).await;
    let add_edge = async |index| {
        let edge = upsert_import(&format!("f{index:06}"), "gone");
        _ = harness.try_commit("main", json!([edge])).await;
    };
    let (column_count, max_duration) = (&Cell::new(1), &Cell::new(Duration::ZERO));
    let is_merged = &Cell::new(false);
    let add_columns = async {
        while !is_merged.get() {
            let (start, name) = (Instant::now(), format!("column{}", column_count.get()));
            let column = json!({"name": name, "type": "int64", "nullable": true});
            harness
                .commit("main", json!([{"op": "add_column", "table": "Item", "column": column}]))
                .await;
            column_count.set(column_count.get() + 1);
            max_duration.set(max_duration.get().max(start.elapsed()));
        }
    };
    let merge = async {
        run_beside_clients(harness.merge("work", "main", "source"), add_edge).await.unwrap();
        is_merged.set(true);
    };
    futures::join!(merge, add_columns);
    let tables = harness.database.list_tables(parse(json!({}))).await.unwrap().tables;
    let table = tables.iter().find(|table| table.name == "Item").unwrap();
    assert_eq!(table.columns.len(), column_count.get());
    // That is three writes to the store, for which a commit can also wait without a lease.
    assert!(max_duration.get() <= Duration::from_millis(150), "{max_duration:?}");
}

/// A known issue: an update depends on the whole schema. A client writes a row that it reads, so it
/// takes a lease.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the update has delayed a schema change by")]
async fn the_lease_of_an_update_delays_no_schema_change_of_an_unrelated_table() {
    let (harness, _) = create_database().await;
    let is_updated = Cell::new(false);
    let add_columns = async {
        for index in (0..).take_while(|_| !is_updated.get()) {
            let (start, text) = (Instant::now(), format!("ALTER TABLE Item ADD c{index} INT64"));
            run_statement(&harness, "main", &text, false).await.unwrap();
            let delay = start.elapsed();
            assert!(
                delay < EVALUATION_DELAY / 4,
                "the update has delayed a schema change by {delay:?}"
            );
            sleep(EVALUATION_DELAY / 4).await;
        }
    };
    let write_row = async |index| {
        let row = json!({"id": "s", "file": "a", "size": index});
        harness.commit("main", json!([upsert("Symbol", row)])).await;
        sleep(EVALUATION_DELAY / 4).await;
    };
    let text = "MATCH (s:Symbol {id: 's'}), (a:File {path: 'a'}) SET a.size = coalesce(s.size, 1)";
    let update = async {
        run_beside_clients(run_job(&harness, JobKind::Statement(text)), write_row).await.unwrap();
        is_updated.set(true);
    };
    futures::join!(update, add_columns);
}

/// Both sides have the size 1 after a resolution, and their bases merge to 2. After a commit of that value in the
/// target the merge has a conflict, so it must have one if that commit lands during the merge.
#[tokio::test(start_paused = true)]
async fn a_concurrent_commit_of_the_value_of_two_bases_is_not_overwritten() {
    for delay_ms in (0..400).step_by(20) {
        let harness = &create_slow_database().await;
        for branch in ["left", "right", "first", "second"] {
            harness.fork(branch, "main").await;
        }
        let set_size = |branch, size| harness.commit(branch, json!([upsert_file("kept", size)]));
        set_size("first", 2).await;
        for (size, sources) in [(3, &["first", "second"][..]), (1, &["second"])] {
            set_size("second", size).await;
            for (source, branch) in sources.iter().flat_map(|it| [(it, "left"), (it, "right")]) {
                harness.merge(source, branch, "source").await.unwrap();
            }
        }
        let commit = async {
            sleep(Duration::from_millis(delay_ms)).await;
            set_size("left", 2).await
        };
        let merger = harness.open_peer().await;
        futures::join!(merger.merge("right", "left", "fail"), commit).0.ok();
        assert_eq!(harness.get_file("left", "kept").await["size"], 2, "after {delay_ms} ms");
    }
}
