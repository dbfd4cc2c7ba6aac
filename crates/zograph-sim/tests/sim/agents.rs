//! What the short-lived branch of an agent costs, and who may write to it while it is quiet.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zograph::{Database, Result, WriteResponse};
use zograph_commit::Counter;
use zograph_sim::environment::{Cluster, ProcessId, Server, simulate};

use crate::scenario::create_options;

type RequestCounts = Arc<Mutex<BTreeMap<String, usize>>>;

fn run_cluster<F: Future<Output = ()> + Send>(
    server_count: usize,
    scenario: impl FnOnce(Arc<Cluster>) -> F + Send + 'static,
) {
    let report = simulate(0, |simulator| async move {
        let cluster = Cluster::start(simulator, create_options(server_count));
        let server = cluster.get_server(0);
        server.call(|it| async move { it.create_main().await }).await.unwrap().unwrap();
        let table = json!({"op": "create_table", "table": "Note", "kind": "node",
            "primary_key": "key", "columns": [{"name": "key", "type": "string"}]});
        commit_mutations(&server, "main", vec![table]).await;
        sleep(Duration::from_secs(5)).await;
        scenario(cluster).await;
    });
    assert_eq!(report.violations, [""; 0]);
}

async fn send_request<R: DeserializeOwned, T: Send + 'static, F>(
    server: &Server,
    request: Value,
    call: impl FnOnce(Database, R) -> F,
) -> T
where
    F: Future<Output = Result<T>> + Send + 'static,
{
    let request = serde_json::from_str(&request.to_string()).unwrap();
    server.call(|database| call(database, request)).await.unwrap().unwrap()
}

async fn commit_mutations(server: &Server, branch: &str, mutations: Vec<Value>) -> WriteResponse {
    let request = json!({"branch": branch, "mutations": mutations});
    send_request(server, request, |it, request| async move { it.commit(request).await }).await
}

async fn insert_notes(server: &Server, branch: &str, prefix: usize, count: usize) -> u64 {
    let create_insertion = |index| json!({"op": "insert", "table": "Note", "row": {"key": format!("{branch}/{prefix}/{index}")}});
    commit_mutations(server, branch, (0..count).map(create_insertion).collect()).await.version
}

async fn fork_main(server: &Server, branch: &str) {
    let create = |it: Database, request| async move { it.create_branch(request).await };
    send_request(server, json!({"branch": branch}), create).await;
}

/// Counts the store's requests from now on, by operation and first key segment.
fn count_requests(cluster: &Cluster) -> RequestCounts {
    let counts = RequestCounts::default();
    let recorded = counts.clone();
    cluster.store.set_interceptor(move |request| {
        let prefix = request.key.split('/').next().unwrap();
        if prefix != "cluster" {
            *recorded.lock().entry(format!("{:?} {prefix}", request.operation)).or_default() += 1;
        }
        None
    });
    counts
}

fn sum_requests(counts: &RequestCounts) -> usize {
    counts.lock().values().sum()
}

async fn run_agent(cluster: &Cluster, index: u64) {
    sleep(Duration::from_millis(100 * index)).await;
    let branch = &format!("agent-{index}");
    fork_main(&cluster.choose_server(), branch).await;
    for prefix in 0..3 {
        insert_notes(&cluster.choose_server(), branch, prefix, 1).await;
        sleep(Duration::from_secs(10)).await;
    }
    for (source, target) in [("main", branch.as_str()), (branch, "main")] {
        let merge = |it: Database, request| async move { it.merge_branch(request).await };
        let request = json!({"source": source, "branch": target});
        assert_eq!(send_request(&cluster.choose_server(), request, merge).await.tables, ["Note"]);
    }
    let delete = |it: Database, request| async move { it.delete_branch(request).await };
    let request = json!({"branch": branch, "force": false});
    assert_eq!(send_request(&cluster.choose_server(), request, delete).await.version, 6);
}

#[test]
fn the_branch_of_an_agent_costs_at_most_70_requests_beside_a_busy_main() {
    const AGENT_COUNT: usize = 100;
    const PERIOD: Duration = Duration::from_secs(50);
    run_cluster(24, |cluster| async move {
        let mut totals = Vec::new();
        for agent_count in [0, AGENT_COUNT as u64] {
            let (counts, start) = (count_requests(&cluster), Instant::now());
            let write_main = async {
                while start.elapsed() < PERIOD {
                    let (server, prefix) =
                        (cluster.choose_server(), cluster.simulator.get_time_ms());
                    let commit =
                        async move { insert_notes(&server, "main", prefix as usize, 2).await };
                    drop(cluster.simulator.spawn(ProcessId::ENVIRONMENT, commit));
                    sleep(Duration::from_millis(20)).await;
                }
            };
            let agents = (0..agent_count).map(|index| run_agent(&cluster, index));
            futures::join!(write_main, join_all(agents));
            println!("{agent_count} agents: {:?}", counts.lock());
            totals.push(sum_requests(&counts));
        }
        let request_count = (totals[1] - totals[0]) / AGENT_COUNT;
        assert!(request_count <= 70, "{request_count} requests for each agent");
        let query = "MATCH (n:Note) WHERE n.key STARTS WITH 'agent-' RETURN count(*)";
        let run_query = |it: Database, request| async move { it.query(request).await };
        let answer = send_request(&cluster.get_server(0), json!({"query": query}), run_query).await;
        assert_eq!(json!(answer)["rows"], json!([[3 * AGENT_COUNT]]));
    });
}

#[test]
fn a_commit_on_a_quiet_fork_needs_no_claim_and_no_listing() {
    const COMMIT_COUNT: usize = 10;
    run_cluster(3, |cluster| async move {
        let branches = Vec::from_iter((0..100).map(|index| format!("fork-{index}")));
        let server = &cluster.get_server(0);
        join_all(branches.iter().map(|branch| fork_main(server, branch))).await;
        sleep(Duration::from_secs(10)).await;
        let (counts, mut latencies) = (count_requests(&cluster), Vec::new());
        for prefix in 0..COMMIT_COUNT {
            for branch in &branches {
                let start = Instant::now();
                assert_eq!(insert_notes(server, branch, prefix, 1).await, prefix as u64 + 2);
                latencies.push(start.elapsed().as_millis());
            }
        }
        latencies.sort_unstable();
        let p99_ms = latencies[latencies.len() * 99 / 100];
        assert!(p99_ms <= 300, "{p99_ms} ms");
        assert!(sum_requests(&counts) <= 3 * latencies.len(), "{counts:?}");
        sleep(Duration::from_secs(65)).await;
        assert!(branches.iter().all(|branch| cluster.find_committer(branch).is_none()));
        let counts = count_requests(&cluster);
        sleep(Duration::from_secs(300)).await;
        assert_eq!(sum_requests(&counts), 0, "{counts:?}");
    });
}

#[test]
fn a_process_without_a_route_takes_a_quiet_role_at_once_and_only_once() {
    run_cluster(2, |cluster| async move {
        let (server, command) = (cluster.get_server(0), cluster.start_batch_process());
        fork_main(&server, "fork").await;
        sleep(Duration::from_secs(10)).await;
        assert_eq!(cluster.store.inspect_head("fork", |head| head.is_quiet), Some(true));
        let start = Instant::now();
        insert_notes(&command, "fork", 0, 1).await;
        assert!(start.elapsed() < Duration::from_millis(400), "{:?}", start.elapsed());
        for prefix in 1..20 {
            let writer = if prefix % 2 == 0 { &command } else { &server };
            assert_eq!(insert_notes(writer, "fork", prefix, 1).await, prefix as u64 + 2);
        }
        assert_eq!(cluster.sum_counter(Counter::Takeovers), 1);
    });
}

#[test]
fn a_fork_that_becomes_busy_serves_a_process_without_a_route() {
    run_cluster(2, |cluster| async move {
        let (server, command) = (cluster.get_server(0), cluster.start_batch_process());
        fork_main(&server, "fork").await;
        for prefix in 0..20 {
            insert_notes(&server, "fork", prefix, 1).await;
        }
        assert_eq!(insert_notes(&command, "fork", 20, 1).await, 22);
        assert_eq!(cluster.sum_counter(Counter::Takeovers), 0);
    });
}

#[test]
fn a_merge_reads_its_base_from_the_creation_of_the_fork() {
    run_cluster(1, |cluster| async move {
        let server = cluster.get_server(0);
        for prefix in 0..100 {
            insert_notes(&server, "main", prefix, 1).await;
        }
        fork_main(&server, "fork").await;
        let deletion = json!({"op": "delete", "table": "Note", "key": {"key": "main/99/0"}});
        commit_mutations(&server, "fork", vec![deletion]).await;
        insert_notes(&server, "main", 100, 1).await;
        sleep(Duration::from_secs(10)).await;
        let counts = count_requests(&cluster);
        let merge = |it: Database, request| async move { it.merge_branch(request).await };
        let command = cluster.start_batch_process();
        let response = send_request(&command, json!({"source": "fork"}), merge).await;
        assert_eq!(response.tables, ["Note"]);
        assert!(counts.lock()["Get intents"] <= 20, "{counts:?}");
    });
}

#[test]
fn a_commit_on_an_idle_fork_has_the_present_time() {
    run_cluster(1, |cluster| async move {
        let server = cluster.get_server(0);
        fork_main(&server, "fork").await;
        sleep(Duration::from_secs(40)).await;
        insert_notes(&server, "fork", 0, 1).await;
        let time_ms = cluster.store.inspect_head("fork", |head| head.state.time_ms).unwrap();
        let lag_ms = cluster.simulator.read_clock_ms().abs_diff(time_ms);
        assert!(lag_ms < 3_000, "the commit's time is off by {lag_ms} ms");
    });
}
