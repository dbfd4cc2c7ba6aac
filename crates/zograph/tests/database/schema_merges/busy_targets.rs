//! Large merges beside writers of the target, and what a merge reports about its changes.

use std::{
    sync::{Arc, Mutex},
    time::Duration,
};

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::{Value as Json, json};
use tokio::time::sleep;
use zograph::{
    Database, NodeOptions, PayloadEvaluator, Result, Runtime, Store, branches::MergeResponse,
};
use zograph_commit::{Counter, Evaluator, Node, Transaction};

use super::{
    identity::diverge,
    owners::{create_base, create_symbols},
};
use crate::{branch_model::list_seeds, harness::*, load::fixture::Cluster};

const JOB_ROW_COUNT: usize = 5_100;

fn upsert_symbol(id: &str, file: &str, size: u64) -> Json {
    upsert("Symbol", json!({"id": id, "file": file, "size": size}))
}

/// Returns a database whose branch `work` has changed the rows of file `a`, enough for a job.
async fn create_large_branch(seed: u64) -> Harness {
    let harness = Harness::create_in(Cluster::new(seed).connect().0).await;
    harness.run_script("main", &create_base("s0@a s1@a s2@b s3@b")).await;
    harness.fork("work", "main").await;
    harness.commit("work", json!([upsert_symbol("s0", "a", 1), upsert_symbol("s4", "a", 1)])).await;
    harness.commit("work", upsert_files("filler", JOB_ROW_COUNT, 1)).await;
    harness
}

/// Merges `work` into `main` while another process commits `create_mutations` again and again. The
/// outcome must be that of a merge into the preceding version.
async fn merge_beside_writer(
    harness: &Harness,
    on_conflict: &str,
    interval: Duration,
    mut create_mutations: impl FnMut() -> Json,
) {
    let peer = harness.open_peer().await;
    let request = json!({"source": "work", "on_conflict": on_conflict});
    let write = async {
        loop {
            // A write of a row without its owner is refused.
            _ = harness.try_commit("main", create_mutations()).await;
            sleep(interval).await;
        }
    };
    let response = tokio::select! {
        biased;
        response = peer.database.merge_branch(parse(request)) => response.unwrap(),
        () = write => unreachable!(),
    };
    compare_with_serial_merge(harness, on_conflict, response).await;
}

async fn compare_with_serial_merge(harness: &Harness, on_conflict: &str, response: MergeResponse) {
    let version = response.write.version;
    let fork = json!({"branch": "serial", "source_version": version - 1});
    harness.database.create_branch(parse(fork)).await.unwrap();
    let request = json!({"branch": "serial", "source": "work", "on_conflict": on_conflict});
    let serial = harness.database.merge_branch(parse(request)).await.unwrap();
    assert_eq!(response.resolved_conflict_count, serial.resolved_conflict_count);
    assert!(harness.dump("main", Some(version)).await == harness.dump("serial", None).await);
}

#[tokio::test(start_paused = true)]
async fn job_lands_beside_writers_of_other_owners() {
    let (harness, mut size) = (create_large_branch(1).await, 0);
    let write_other_owner = || {
        size += 1;
        json!([upsert_symbol("s2", "b", size)])
    };
    merge_beside_writer(&harness, "fail", Duration::ZERO, write_other_owner).await;
}

#[tokio::test(start_paused = true)]
async fn job_lands_beside_a_writer_of_its_own_owners() {
    for seed in list_seeds(12) {
        println!("seed {seed}");
        let (harness, random) = (create_large_branch(seed).await, Runtime::seeded(!seed));
        let choose = |count: u64| random.generate_u64() % count;
        let write_randomly = || {
            let (id, file) = (format!("s{}", choose(6)), ["a", "a", "b"][choose(3) as usize]);
            match choose(8) {
                0 => json!([{"op": "delete", "table": "Symbol", "key": {"id": id}}]),
                1 => json!([upsert_file(["a", "filler000001"][choose(2) as usize], 7)]),
                _ => json!([upsert_symbol(&id, file, choose(3))]),
            }
        };
        let on_conflict = ["source", "target"][seed as usize % 2];
        merge_beside_writer(&harness, on_conflict, Duration::from_millis(60), write_randomly).await;
    }
}

/// Merges `work` into `main` on another process, and commits `mutations` once that has its job.
async fn merge_beside_commit(harness: &Harness, mutations: Json) -> MergeResponse {
    let (peer, main) =
        (harness.open_peer().await, harness.database.node().get_branch("main").unwrap());
    let commit = async {
        while main.read_head().await.unwrap().unwrap().head.state.control.jobs.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        harness.commit("main", mutations).await
    };
    let merge = peer.database.merge_branch(parse(json!({"source": "work"})));
    let (response, version) = tokio::join!(biased; merge, commit);
    let response = response.unwrap();
    assert_eq!(response.write.version, version + 1);
    response
}

#[tokio::test(start_paused = true)]
async fn job_lands_beside_a_commit_of_many_of_its_rows() {
    const ROW_COUNT: usize = 70_000;
    let harness = Harness::create(1).await;
    harness.commit("main", upsert_files("f", ROW_COUNT, 0)).await;
    harness.fork("work", "main").await;
    harness.commit("work", upsert_files("f", ROW_COUNT, 1)).await;
    let updates = (0..ROW_COUNT).map(|it| update_file(&format!("f{it:06}"), json!({"owner": "x"})));
    merge_beside_commit(&harness, updates.collect()).await;
    let row = harness.get_file("main", "f000007").await;
    assert_eq!((&row["size"], &row["owner"]), (&json!(1), &json!("x")));
}

#[tokio::test(start_paused = true)]
async fn job_does_not_name_a_table_whose_change_a_concurrent_commit_has_made() {
    let harness = Harness::create(1).await;
    harness.commit("main", json!([upsert_file("a", 1)])).await;
    harness.fork("work", "main").await;
    harness.commit("work", upsert_files("f", JOB_ROW_COUNT, 1)).await;
    harness.commit("work", json!([upsert_import("a", "a")])).await;
    let response = merge_beside_commit(&harness, json!([upsert_import("a", "a")])).await;
    assert_eq!(response.tables, ["File"]);
}

#[tokio::test(start_paused = true)]
async fn merge_restores_a_unit_larger_than_a_payload_after_its_concurrent_deletion() {
    const ROW_COUNT: usize = 80;
    for filler_count in [1, JOB_ROW_COUNT] {
        let harness = Harness::create_in(Cluster::new(1).connect().0).await;
        let script = create_base("") + "ALTER TABLE Symbol ADD text STRING";
        harness.run_script("main", &script).await;
        for index in 0..ROW_COUNT {
            let row = json!({"id": index.to_string(), "file": "a", "text": "x".repeat(500_000)});
            harness.commit("main", json!([upsert("Symbol", row)])).await;
        }
        harness.fork("work", "main").await;
        harness.commit("work", json!([upsert_symbol("new", "a", 1)])).await;
        harness.commit("work", upsert_files("filler", filler_count, 1)).await;
        let work = harness.database.node().get_branch("work").unwrap();
        let deletion = async {
            // The merge pins its source after it has decided the units.
            while work.get_snapshot(None).await.unwrap().list_all_pins().await.unwrap().is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            let mutation = json!({"op": "delete", "table": "File", "key": {"path": "a"}});
            harness.commit("main", json!([mutation])).await
        };
        let peer = harness.open_peer().await;
        let (merged, version) =
            tokio::join!(biased; peer.merge("work", "main", "source"), deletion);
        assert_eq!(merged.unwrap(), version + 1);
        assert_eq!(harness.describe_symbols("main").await, harness.describe_symbols("work").await);
    }
}

/// Delays each evaluation that is a job's, and records its payload size and whether it succeeded.
#[derive(Default)]
struct MergeObserver(Mutex<Vec<(usize, bool)>>);

#[async_trait]
impl Evaluator for MergeObserver {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        let is_merge = payload.windows(4).any(|it| it == b"work")
            && !transaction.snapshot().get_control().jobs.is_empty();
        if !is_merge {
            return PayloadEvaluator.evaluate(payload, transaction).await;
        }
        let result = PayloadEvaluator.evaluate(payload, transaction).await;
        self.0.lock().unwrap().push((payload.len(), result.is_ok()));
        sleep(Duration::from_millis(100)).await;
        result
    }
}

async fn create_observed_database() -> (Harness, Arc<MergeObserver>) {
    let store = Store::in_memory(Runtime::seeded(1));
    Harness::create_in(store.clone()).await.database.close().await;
    let observer = Arc::new(MergeObserver::default());
    let node = Node::new(store, observer.clone(), NodeOptions::default());
    (Harness { database: Database::from_node(node) }, observer)
}

#[tokio::test(start_paused = true)]
async fn committer_leaves_many_concurrent_rows_to_the_job() {
    for (merged_row_count, prefix) in [(21_000, "f"), (JOB_ROW_COUNT, "g")] {
        let (harness, observer) = create_observed_database().await;
        harness.fork("work", "main").await;
        harness.commit("work", upsert_files("f", merged_row_count, 1)).await;
        let commit = async {
            while observer.0.lock().unwrap().is_empty() {
                sleep(Duration::from_millis(1)).await;
            }
            harness.commit("main", upsert_files(prefix, 21_000, 1)).await
        };
        let (merged, version) = tokio::join!(biased; harness.merge("work", "main", "fail"), commit);
        assert_eq!(merged.unwrap(), version + 1);
        assert!(observer.0.lock().unwrap().iter().any(|(_, is_ok)| !is_ok), "{prefix}");
    }
}

#[tokio::test(start_paused = true)]
async fn plan_does_not_grow_with_the_owners_that_cannot_conflict() {
    let (harness, observer) = create_observed_database().await;
    harness.run_script("main", &create_base("")).await;
    harness.fork("work", "main").await;
    harness.commit("work", upsert_files("f", JOB_ROW_COUNT, 1)).await;
    harness.merge("work", "main", "fail").await.unwrap();
    assert!(observer.0.lock().unwrap()[0].0 < JOB_ROW_COUNT);
}

#[tokio::test(start_paused = true)]
async fn small_changes_of_large_rows_are_a_job() {
    const ROW_COUNT: usize = 400;
    let (harness, observer) = create_observed_database().await;
    harness.commit("main", upsert_files("f", ROW_COUNT, 0)).await;
    harness.fork("work", "main").await;
    harness.commit("work", upsert_files("f", ROW_COUNT, 1)).await;
    let values = json!({"owner": "x".repeat(100_000)});
    let updates =
        Vec::from_iter((0..ROW_COUNT).map(|it| update_file(&format!("f{it:06}"), values.clone())));
    for updates in updates.chunks(50) {
        harness.commit("main", updates.into()).await;
    }
    harness.merge("work", "main", "fail").await.unwrap();
    assert!(!observer.0.lock().unwrap().is_empty());
    assert_eq!(harness.get_file("main", "f000007").await["size"], 1);
}

#[tokio::test(start_paused = true)]
async fn adopting_merge_names_a_table_whose_rows_it_discards() {
    let call = super::owners::create_call("s", "s", "a");
    let harness = diverge(&create_base("s@a"), &create_symbols("t@a"), &call).await;
    harness.commit("left", upsert_files("f", 1_100, 1)).await;
    let request = json!({"branch": "right", "source": "left", "on_conflict": "source"});
    let response = harness.database.merge_branch(parse(request)).await.unwrap();
    assert_eq!(response.tables, ["Calls", "File", "Symbol"]);
}

#[tokio::test(start_paused = true)]
async fn rewritten_rows_with_equal_values_are_no_changes() {
    let harness = diverge(&create_base("s@a"), "CREATE INDEX by_size ON Symbol(size)", "").await;
    let merge = async |source| {
        let request = parse(json!({"source": source}));
        let response = harness.database.merge_branch(request).await.unwrap();
        (response.write.counts.unwrap().updated, response.tables)
    };
    assert_eq!(merge("left").await, (0, vec!["Symbol".to_owned()]));
    let version = harness.run_script("main", "ALTER TABLE File DROP size").await;
    harness.fork("empty", "main").await;
    harness.database.restore_version(parse(json!({"version": version - 1}))).await.unwrap();
    assert_eq!(merge("empty").await, (0, Vec::new()));
}

#[tokio::test(start_paused = true)]
async fn job_that_rewrites_a_table_counts_no_identical_rows() {
    let harness = Harness::create(1).await;
    harness.commit("main", upsert_files("f", JOB_ROW_COUNT, 1)).await;
    harness.fork("work", "main").await;
    harness.create_index("work", "File", "size").await.unwrap();
    let response = harness.database.merge_branch(parse(json!({"source": "work"}))).await.unwrap();
    assert_eq!(response.write.counts.unwrap().updated, 0, "the job counts identical rows");
}

#[tokio::test(start_paused = true)]
async fn plan_does_not_grow_with_the_owners_whose_rows_change() {
    let (harness, observer) = create_observed_database().await;
    harness.run_script("main", &create_base("")).await;
    harness.fork("work", "main").await;
    harness.commit("work", upsert_files("f", JOB_ROW_COUNT, 1)).await;
    let paths = (0..JOB_ROW_COUNT).map(|index| format!("f{index:06}"));
    harness.commit("work", paths.map(|path| upsert_symbol(&path, &path, 1)).collect()).await;
    harness.merge("work", "main", "fail").await.unwrap();
    assert!(observer.0.lock().unwrap()[0].0 < JOB_ROW_COUNT, "the plan grows with the owners");
}

#[tokio::test(start_paused = true)]
async fn merge_lands_beside_a_counter_in_the_row_of_an_owner() {
    let set_size = "MATCH (f:File {path: 'a'}) SET f.size = 7;";
    let symbols = create_symbols("t@a");
    for (script, row_count) in [(set_size, 0), (&symbols, 0), (set_size, JOB_ROW_COUNT)] {
        let harness = Harness::create_in(Cluster::new(1).connect().0).await;
        harness.run_script("main", &create_base("s@a")).await;
        harness.fork("work", "main").await;
        harness.run_script("work", script).await;
        harness.commit("work", upsert_files("filler", row_count, 1)).await;
        let mut view_count = 0;
        let count_view = || {
            view_count += 1;
            let values = json!({"owner": view_count.to_string()});
            json!([{"op": "update", "table": "File", "key": {"path": "a"}, "set": values}])
        };
        merge_beside_writer(&harness, "fail", Duration::ZERO, count_view).await;
    }
}

async fn merge_contended_unit_within(timeout: Duration) -> Result<MergeResponse> {
    let harness = Harness::create_in(Cluster::new(1).connect().0).await;
    harness.run_script("main", &create_base("s@a")).await;
    harness.fork("work", "main").await;
    harness.commit("work", json!([upsert_symbol("s", "a", 1)])).await;
    let database = harness.open_peer().await.database.with_job_wait_timeout(timeout);
    let write = async |first_size: u64| {
        sleep(Duration::from_millis(20 * first_size)).await;
        for size in (first_size..).step_by(4) {
            harness.commit("main", json!([upsert_symbol("s", "a", size)])).await;
        }
    };
    let request = parse(json!({"source": "work", "on_conflict": "source"}));
    tokio::select! {
        biased;
        result = database.merge_branch(request) => result,
        _ = futures::future::join_all((2..6).map(write)) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn small_merge_that_keeps_catching_up_names_its_job() {
    let mut codes = Vec::new();
    for timeout_ms in (250..=5_000).step_by(250) {
        let error = merge_contended_unit_within(Duration::from_millis(timeout_ms)).await.err();
        let has_job = error.as_ref().is_some_and(|it| it.get_details()["job_id"].is_string());
        codes.push((error.map(|error| error.code), has_job));
    }
    // The merge opens its job within 5 s, and then names it until it has landed.
    codes.dedup();
    let [early, with_job] =
        [zograph::ErrorCode::OutcomeUnknown, zograph::ErrorCode::WriteInProgress];
    assert_eq!(codes, [(Some(early), false), (Some(with_job), true), (None, false)]);
}

#[tokio::test(start_paused = true)]
async fn merge_lands_although_its_unit_changes_after_every_check() {
    for (on_conflict, row_count) in [("source", 0), ("target", 0), ("source", JOB_ROW_COUNT)] {
        let harness = Harness::create_in(Cluster::new(1).connect().0).await;
        harness.run_script("main", &create_base("s@a")).await;
        harness.fork("work", "main").await;
        harness.commit("work", json!([upsert_symbol("s", "a", 1)])).await;
        harness.commit("work", upsert_files("filler", row_count, 1)).await;
        let (peer, is_merged) = (harness.open_peer().await, std::cell::Cell::new(false));
        let write = async |first_size: u64| {
            sleep(Duration::from_millis(10 * first_size)).await;
            for size in (first_size..).step_by(16).take_while(|_| !is_merged.get()) {
                let start = tokio::time::Instant::now();
                harness.commit("main", json!([upsert_symbol("s", "a", size)])).await;
                assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
            }
        };
        let merge = async {
            let request = parse(json!({"source": "work", "on_conflict": on_conflict}));
            let response = peer.database.merge_branch(request).await;
            is_merged.set(true);
            response.unwrap()
        };
        let (response, _) = tokio::join!(merge, futures::future::join_all((2..18).map(write)));
        compare_with_serial_merge(&harness, on_conflict, response).await;
    }
}

const LONG_PATH_COUNT: usize = 9_000;

fn format_long_path(index: usize) -> String {
    format!("{index:04}{}", "x".repeat(3_900))
}

/// Returns a database in which the branches `work` and `all` have each added a symbol to every file
/// with a long path, and `few` to every thousandth.
async fn create_long_owners() -> Harness {
    let harness = Harness::create(1).await;
    harness.run_script("main", &create_base("")).await;
    let indexes = Vec::from_iter(0..LONG_PATH_COUNT);
    for indexes in indexes.chunks(1_000) {
        let files = indexes.iter().map(|index| upsert_file(&format_long_path(*index), 1));
        harness.commit("main", files.collect()).await;
    }
    for (branch, step) in [("work", 1), ("few", 1_000), ("all", 1)] {
        harness.fork(branch, "main").await;
        let upsert_row =
            |it: &usize| upsert_symbol(&format!("{branch}{it}"), &format_long_path(*it), 1);
        for indexes in indexes.chunks(1_000) {
            harness.commit(branch, indexes.iter().step_by(step).map(upsert_row).collect()).await;
        }
    }
    harness
}

#[tokio::test(start_paused = true)]
async fn owners_whose_keys_exceed_one_pass_have_all_their_conflicts() {
    let harness = create_long_owners().await;
    for (branch, expected_count) in [("few", LONG_PATH_COUNT / 1_000), ("all", LONG_PATH_COUNT)] {
        let error = harness.merge("work", branch, "fail").await.unwrap_err();
        assert_eq!(error.get_details()["total_count"], expected_count);
    }
    let (peer, main) =
        (harness.open_peer().await, harness.database.node().get_branch("main").unwrap());
    let write_last_unit = async {
        while main.read_head().await.unwrap().unwrap().head.state.control.jobs.is_empty() {
            sleep(Duration::from_millis(1)).await;
        }
        let path = format_long_path(LONG_PATH_COUNT - 1);
        harness.commit("main", json!([upsert_symbol("concurrent", &path, 1)])).await
    };
    let (merged, _) = tokio::join!(biased; peer.merge("work", "main", "fail"), write_last_unit);
    assert_eq!(merged.unwrap_err().get_details()["total_count"], 1);
}

#[tokio::test(start_paused = true)]
async fn keys_of_conflicting_owners_count_against_the_memory_limit() {
    let harness = create_long_owners().await;
    let memory = harness.database.node().tables().memory();
    let max_bytes = memory.get_max_bytes(zograph::MemoryClass::Job);
    let _other_jobs = memory.force_reserve(zograph::MemoryClass::Job, max_bytes - (16 << 20));
    let error = harness.merge("work", "few", "fail").await.unwrap_err();
    assert_eq!(error.code, zograph::ErrorCode::Conflict, "{error}");
    let error = harness.merge("work", "all", "fail").await.unwrap_err();
    assert_eq!(error.code, zograph::ErrorCode::Throttled);
}

/// Merges a unit that 16 writers keep changing. The merging process loses its store for 2.5 s after each
/// reservation. Returns the outcome, and the highest latency of a writer of another unit.
async fn merge_contended_unit_slowly() -> (Result<MergeResponse>, Duration) {
    let cluster = Cluster::new(1);
    let harness = Harness::create_in(cluster.connect().0).await;
    harness.run_script("main", &create_base("s@a t@b")).await;
    harness.fork("work", "main").await;
    harness.commit("work", json!([upsert_symbol("s", "a", 1)])).await;
    let (store, pause_switch) = cluster.connect();
    let peer = Database::from_store(store, NodeOptions::default()).await.unwrap();
    let is_finished = std::cell::Cell::new(false);
    let write_row = async |id, file, first_size: u64| {
        let mut max_latency = Duration::ZERO;
        sleep(Duration::from_millis(10 * first_size)).await;
        for size in (first_size..).step_by(16).take_while(|_| !is_finished.get()) {
            let start = tokio::time::Instant::now();
            harness.commit("main", json!([upsert_symbol(id, file, size)])).await;
            max_latency = max_latency.max(start.elapsed());
        }
        max_latency
    };
    let count_reservations =
        || harness.database.node().get_statistics().get_count(Counter::Reservations);
    let delay_checks = async {
        loop {
            let reservation_count = count_reservations();
            while count_reservations() == reservation_count {
                sleep(Duration::from_millis(5)).await;
            }
            pause_switch.send_replace(true);
            sleep(Duration::from_millis(2_500)).await;
            pause_switch.send_replace(false);
        }
    };
    let merge = async {
        let request = parse(json!({"source": "work", "on_conflict": "source"}));
        let outcome = tokio::select! {
            biased;
            outcome = peer.merge_branch(request) => outcome,
            () = delay_checks => unreachable!(),
        };
        is_finished.set(true);
        outcome
    };
    let writers = futures::future::join_all((2..18).map(|size| write_row("s", "a", size)));
    let (outcome, max_latency, _) = tokio::join!(biased; merge, write_row("t", "b", 0), writers);
    (outcome, max_latency)
}

#[tokio::test(start_paused = true)]
async fn merge_with_slow_checks_lands_beside_writers_of_its_unit() {
    let outcome = merge_contended_unit_slowly().await.0;
    if let Err(error) = &outcome {
        assert_ne!(error.code, zograph::ErrorCode::Conflict, "the merge starved: {error}");
    }
    outcome.unwrap();
}

#[tokio::test(start_paused = true)]
async fn contended_merge_blocks_no_writer() {
    let max_latency = merge_contended_unit_slowly().await.1;
    assert!(max_latency < Duration::from_secs(1), "the merge blocked a writer for {max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn adopting_merge_does_not_name_an_unchanged_table() {
    let symbols = create_symbols("t@a");
    let harness = diverge(&create_base("s@a"), &symbols, &symbols).await;
    harness.commit("left", upsert_files("f", 1_100, 1)).await;
    let request = parse(json!({"branch": "right", "source": "left"}));
    let tables = harness.database.merge_branch(request).await.unwrap().tables;
    assert_eq!(tables[0], "File");
    assert_eq!(tables, ["File"], "the merge names an unchanged table");
}

#[tokio::test(start_paused = true)]
async fn rows_whose_dropped_column_returns_count_as_updated_with_or_without_adoption() {
    let harness = Harness::create(1).await;
    harness.commit("main", upsert_files("old", 3, 1)).await;
    harness.fork("work", "main").await;
    harness.commit("work", upsert_files("old", 1, 2)).await;
    harness.commit("work", upsert_files("new", 1_100, 1)).await;
    harness.run_script("main", "ALTER TABLE File DROP size").await;
    harness.fork("adopting", "main").await;
    for branch in ["main", "adopting"] {
        let request = json!({"branch": branch, "source": "work", "on_conflict": "source"});
        let response = harness.database.merge_branch(parse(request)).await.unwrap();
        assert_eq!(response.write.counts.unwrap().updated, 3, "{branch}");
    }
}
