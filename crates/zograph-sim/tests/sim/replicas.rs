//! Replicas that make the reads of writes for the committer.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use serde_json::{Value as Json, json};
use tokio::time::{Instant, sleep, timeout};
use zograph::RowCounts;
use zograph_commit::Counter;
use zograph_sim::environment::{
    Cluster, ClusterOptions, Hardware, Server, StoreFault, StoreOperation, simulate,
};
use zograph_table::{MemoryBudget, MemoryClass};

use crate::scenario::*;

const FILE_COUNT: u32 = 8000;

fn format_path(index: u32) -> String {
    format!("src/{index:05}.rs")
}

fn create_file_row(index: u32, revision: u32) -> Json {
    json!({"path": format_path(index), "revision": revision})
}

fn create_import_replacement(index: u32, targets: [u32; 2]) -> Json {
    let rows = targets.map(|target| json!({"to": format_path(target % FILE_COUNT)}));
    json!({"op": "replace_edges", "table": "Imports", "from": format_path(index), "rows": rows})
}

/// Returns the server `offset` indexes after the committer, or after server 0 if there is none.
fn get_server(cluster: &Cluster, offset: usize) -> zograph_sim::environment::Server {
    let committer = cluster.find_committer(zograph::MAIN_BRANCH).unwrap_or(0);
    cluster.get_server((committer + offset) % cluster.count_servers())
}

async fn commit_request(cluster: &Cluster, request: Json) -> Option<RowCounts> {
    let (server, request) = (get_server(cluster, 0), serde_json::from_value(request).unwrap());
    let call = server.call(|database| async move { database.commit(request).await });
    call.await.unwrap().unwrap().counts
}

/// Stores a graph in runs, and restarts the first replica, which is then a committer with an empty cache.
async fn populate_graph(cluster: &Cluster) {
    let server = cluster.get_server(0);
    server.call(|database| async move { database.create_main().await }).await.unwrap().unwrap();
    let columns =
        json!([{"name": "path", "type": "string"}, {"name": "revision", "type": "int64"}]);
    let mut mutations = vec![
        json!({"op": "create_table", "table": "File", "kind": "node", "primary_key": "path", "columns": columns}),
        json!({"op": "create_table", "table": "Imports", "kind": "edge", "from": "File", "to": "File", "columns": []}),
        json!({"op": "create_index", "table": "File", "name": "by_revision", "columns": ["revision"]}),
    ];
    for index in 0..FILE_COUNT {
        mutations.push(json!({"op": "upsert", "table": "File", "row": create_file_row(index, 0)}));
        mutations.push(create_import_replacement(index, [index + 1, index + 2]));
    }
    commit_request(cluster, json!({"mutations": mutations})).await;
    sleep(Duration::from_secs(10)).await;
    let claim = server.call(|database| async move {
        database.node().get_branch(zograph::MAIN_BRANCH)?.claim_role().await
    });
    claim.await.unwrap().unwrap();
    let first_replica = cluster.find_committer(zograph::MAIN_BRANCH).unwrap();
    sleep(Duration::from_secs(10)).await;
    cluster.restart_server(first_replica);
    sleep(Duration::from_secs(1)).await;
}

/// Sends what an indexer does for the file `index`, checks the counts, and returns the latency.
async fn index_file(cluster: &Cluster, index: u32) -> Duration {
    let start = Instant::now();
    let request = json!({
        "preconditions": [{"table": "File", "key": {"path": format_path(index)}, "equals": {"revision": 0}}],
        "mutations": [
            {"op": "upsert", "table": "File", "row": create_file_row(index, 1)},
            {"op": "insert_if_absent", "table": "File", "row": create_file_row(FILE_COUNT - index, 0)},
            create_import_replacement(index, [index + 1, index + 3000]),
            {"op": "update", "table": "File", "key": {"path": format_path(0)}, "increment": {"revision": 1}},
        ],
    });
    let expected = RowCounts { inserted: 1, updated: 2, deleted: 1 };
    assert_eq!(commit_request(cluster, request).await, Some(expected), "file {index}");
    start.elapsed()
}

/// Indexes the 400 files whose index is `offset` modulo 20, and returns the sorted latencies.
async fn index_files(cluster: &Cluster, offset: u32, rate: u32) -> Vec<Duration> {
    let send_write = async |ordinal: u32| {
        sleep(Duration::from_secs(1) * ordinal / rate).await;
        index_file(cluster, ordinal * 20 + offset).await
    };
    let mut latencies = join_all((0..FILE_COUNT / 20).map(send_write)).await;
    latencies.sort();
    latencies
}

fn run_on_cold_graph<F: Future<Output = ()> + Send>(
    cold_write_rate: Option<u32>,
    scenario: impl FnOnce(Arc<Cluster>) -> F + Send + 'static,
) {
    let mut options = create_options(5);
    if let Some(rate) = cold_write_rate {
        options.node.cold_writes_per_thread_second = rate;
    }
    run_on_cold_cluster(options, scenario);
}

fn run_on_cold_cluster<F: Future<Output = ()> + Send>(
    mut options: ClusterOptions,
    scenario: impl FnOnce(Arc<Cluster>) -> F + Send + 'static,
) {
    options.node.max_logged_commit_bytes = 64 << 20;
    options.table.block_rows = 8;
    options.table.whole_read_bytes = 0;
    let report = simulate(1, |simulator| async move {
        let cluster = Cluster::start(simulator, options);
        populate_graph(&cluster).await;
        scenario(cluster).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
fn a_committer_delegates_only_the_cold_writes_above_its_quota() {
    run_on_cold_graph(None, |cluster| async move {
        index_files(&cluster, 1, 50).await;
        assert!(cluster.sum_counter(Counter::ColdEvaluations) >= 400);
        assert_eq!(cluster.sum_counter(Counter::DelegatedWrites), 0);
        index_files(&cluster, 11, 1000).await;
        assert!(cluster.sum_counter(Counter::DelegatedWrites) > 350);
    });
}

#[test]
fn the_committer_makes_no_cold_read_for_a_delegated_commit_or_query() {
    run_on_cold_graph(Some(0), |cluster| async move {
        // It reads the schema itself.
        index_file(&cluster, 5).await;
        let count_misses = async || {
            let read = |database: zograph::Database| async move {
                database.node().tables().get_cache_statistics().miss_count
            };
            get_server(&cluster, 0).call(read).await.unwrap()
        };
        let miss_count = count_misses().await;
        index_files(&cluster, 1, 1000).await;
        let query = "MATCH (:File {path: 'src/04010.rs'})-[:Imports]->(f:File) SET f.revision = 7";
        let request = serde_json::from_value(json!({"query": query})).unwrap();
        let call = get_server(&cluster, 0).call(|it| async move { it.query(request).await });
        assert_eq!(call.await.unwrap().unwrap().counts.unwrap().updated, 2);
        assert_eq!(cluster.sum_counter(Counter::DelegatedWrites), 402);
        assert_eq!(count_misses().await, miss_count);
    });
}

#[test]
fn a_paused_or_crashed_replica_delays_few_writes() {
    run_on_cold_graph(Some(0), |cluster| async move {
        index_files(&cluster, 1, 200).await;
        cluster.simulator.set_paused(get_server(&cluster, 3).process, true);
        cluster.simulator.crash_process(get_server(&cluster, 4).process);
        let latencies = index_files(&cluster, 11, 200).await;
        let failure_count = cluster.sum_counter(Counter::FailedDelegations);
        assert!((1..=20).contains(&failure_count), "{failure_count} failed calls");
        assert!(latencies[399] < Duration::from_millis(1500), "{latencies:?}");

        (1..3).for_each(|it| cluster.simulator.set_paused(get_server(&cluster, it).process, true));
        index_files(&cluster, 16, 200).await;
    });
}

/// Makes the first replica's gets of keys with `key_suffix`, other than heads, fail, and requires that the writes of another
/// server commit from 10 s later on. With `is_loaded`, that replica has loaded the branch before.
fn check_committer_without_gets(
    fault: StoreFault,
    is_loaded: bool,
    writes_per_s: u32,
    key_suffix: &'static str,
) {
    // In one zone, the shared cache would hide the fault from most reads.
    let options = ClusterOptions { hardware: Some(Hardware::default()), ..create_options(3) };
    run_on_cold_cluster(options, move |cluster| async move {
        let (cluster, branch) = (&*cluster, zograph::MAIN_BRANCH);
        let update_file = async |server: &Server, index: u32| {
            let mutation =
                json!({"op": "upsert", "table": "File", "row": create_file_row(index, 1)});
            let request = serde_json::from_value(json!({"mutations": [mutation]})).unwrap();
            let call = server.call(|database| async move { database.commit(request).await });
            call.await.unwrap().err().map(|error| error.code)
        };
        assert_eq!(update_file(&cluster.get_server(0), 1).await, None);
        let (index, sender) = (cluster.find_committer(branch).unwrap(), get_server(cluster, 1));
        if !is_loaded {
            sleep(Duration::from_secs(10)).await;
            cluster.restart_server(index);
            sleep(Duration::from_secs(15)).await;
        }
        let process = cluster.get_server(index).process;
        cluster.store.set_interceptor(move |request| {
            let is_get =
                request.operation == StoreOperation::Get && !request.key.contains("heads/");
            (request.process == process && is_get && request.key.ends_with(key_suffix))
                .then_some(fault)
        });
        let send_write = async |write_index: u32| {
            sleep(Duration::from_secs(1) * write_index / writes_per_s).await;
            update_file(&sender, write_index * 79 % FILE_COUNT).await
        };
        let error_codes = join_all((0..20 * writes_per_s).map(send_write)).await;
        assert!(
            error_codes[10 * writes_per_s as usize..].iter().all(Option::is_none),
            "{fault:?}: {error_codes:?}"
        );
        assert_ne!(cluster.find_committer(branch), Some(index), "{fault:?}");
    });
}

#[test]
fn a_committer_that_alone_cannot_read_files_passes_its_role_on() {
    for fault in [StoreFault::Deny, StoreFault::Fail] {
        // At the higher rate, the swaps that publish the refusals leave no gap for a takeover.
        [5, 40].into_iter().for_each(|rate| check_committer_without_gets(fault, true, rate, ""));
    }
}

#[test]
fn a_committer_that_reads_the_checkpoint_but_no_fragment_passes_its_role_on() {
    check_committer_without_gets(StoreFault::Fail, true, 5, ".parquet");
}

#[test]
fn a_first_replica_that_cannot_load_the_branch_leaves_the_role_to_another() {
    for fault in [StoreFault::Deny, StoreFault::Fail] {
        check_committer_without_gets(fault, false, 5, "");
    }
}

#[test]
fn a_committer_keeps_its_role_if_no_server_can_read_files() {
    let options = ClusterOptions { hardware: Some(Hardware::default()), ..create_options(3) };
    run_on_cold_cluster(options, move |cluster| async move {
        let update_file = async |index: u32| {
            let mutation =
                json!({"op": "upsert", "table": "File", "row": create_file_row(index, 1)});
            let request = serde_json::from_value(json!({"mutations": [mutation]})).unwrap();
            let server = get_server(&cluster, 1);
            let call = server.call(|database| async move { database.commit(request).await });
            call.await.unwrap().err().map(|error| error.code)
        };
        assert_eq!(update_file(1).await, None);
        let committer = cluster.find_committer(zograph::MAIN_BRANCH);
        cluster.store.set_interceptor(|request| {
            let is_get = request.operation == StoreOperation::Get && request.key.contains("data/");
            is_get.then_some(StoreFault::Deny)
        });
        assert_eq!(update_file(3950).await, Some(zograph::ErrorCode::StoreDenied));
        for _ in 0..20 {
            sleep(Duration::from_millis(100)).await;
            assert_eq!(cluster.find_committer(zograph::MAIN_BRANCH), committer);
        }
    });
}

#[test]
fn large_reads_hold_no_rows_while_they_wait_for_their_permit() {
    const LIST_COUNT: u32 = 16;
    let hardware = Hardware { thread_count: 1, ..Hardware::default() };
    let options = ClusterOptions { hardware: Some(hardware), ..create_options(3) };
    let report = simulate(1, |simulator| async move {
        let cluster = &*Cluster::start(simulator, options);
        let server = cluster.get_server(0);
        server.call(|database| async move { database.create_main().await }).await.unwrap().unwrap();
        let (id, text) =
            (json!({"name": "id", "type": "int64"}), json!({"name": "text", "type": "string"}));
        let mut mutations = vec![
            json!({"op": "create_table", "table": "Item", "kind": "node", "primary_key": "id", "columns": [id]}),
            json!({"op": "create_table", "table": "Link", "kind": "edge", "from": "Item", "to": "Item", "columns": [text]}),
        ];
        for index in 0..LIST_COUNT * 20 {
            let row = json!({"from": index % LIST_COUNT, "to": index, "text": "x".repeat(10_000)});
            mutations.push(json!({"op": "upsert", "table": "Item", "row": {"id": index}}));
            mutations.push(json!({"op": "upsert", "table": "Link", "row": row}));
        }
        commit_request(cluster, json!({"mutations": mutations})).await;
        let lists = (0..LIST_COUNT).map(|id| json!({"op": "edges", "table": "Link", "from": id}));
        let request = &json!({"requests": Vec::from_iter(lists)});
        let send_read = async |index: usize| {
            let request = serde_json::from_value(request.clone()).unwrap();
            let server = cluster.get_server(index % cluster.count_servers());
            let call = server.call(|database| async move { database.read_json(request).await });
            call.await.unwrap().unwrap().len()
        };
        let answer_bytes = send_read(0).await;
        assert!(answer_bytes > 3_000_000, "{answer_bytes}");

        let get_memory = |index| {
            let server = cluster.get_server(index);
            server.call(|database| async move { database.node().tables().memory().clone() })
        };
        let budgets = join_all((0..cluster.count_servers()).map(get_memory)).await;
        let (mut reads, mut peak_bytes) = (pin!(join_all((0..36).map(send_read))), 0);
        let sizes = loop {
            if let Ok(sizes) = timeout(Duration::from_millis(1), &mut reads).await {
                break sizes;
            }
            let count_bytes = |budget: &MemoryBudget| {
                budget.get_used_bytes(MemoryClass::Request)
                    + budget.get_used_bytes(MemoryClass::SmallRead)
            };
            peak_bytes = peak_bytes.max(budgets.iter().flatten().map(count_bytes).sum());
        };
        assert_eq!(sizes, [answer_bytes; 36]);
        // The rows that a waiting read has dropped stay reserved, which is about 0.5 MB.
        assert!((1..6 * answer_bytes).contains(&peak_bytes), "{peak_bytes} bytes");
    });
    assert_eq!(report.violations, [""; 0]);
}

#[test]
#[should_panic(expected = "the role has moved")]
fn a_committer_keeps_its_role_when_an_outage_of_all_files_ends() {
    for outage_ms in [7600, 8000, 8400, 9000, 10_300] {
        let options = ClusterOptions { hardware: Some(Hardware::default()), ..create_options(3) };
        run_on_cold_cluster(options, move |cluster| async move {
            let update_file = async |index: u32| {
                sleep(Duration::from_millis(100) * index).await;
                let row = create_file_row(index * 79 % FILE_COUNT, 1);
                let mutation = json!({"op": "upsert", "table": "File", "row": row});
                let request = serde_json::from_value(json!({"mutations": [mutation]})).unwrap();
                let server = get_server(&cluster, 1);
                server.call(|database| async move { database.commit(request).await }).await
            };
            update_file(0).await.unwrap().unwrap();
            let takeover_count = cluster.sum_counter(Counter::Takeovers);
            cluster.store.set_interceptor(|request| {
                let is_get = request.operation == StoreOperation::Get;
                (is_get && request.key.contains("data/")).then_some(StoreFault::Fail)
            });
            let end_outage = async {
                sleep(Duration::from_millis(outage_ms)).await;
                cluster.store.clear_interceptor();
            };
            futures::join!(join_all((1..140).map(update_file)), end_outage);
            assert_eq!(
                cluster.sum_counter(Counter::Takeovers),
                takeover_count,
                "the role has moved after an outage of {outage_ms} ms"
            );
        });
    }
}
