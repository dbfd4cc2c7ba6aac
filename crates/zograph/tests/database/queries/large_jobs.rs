//! Update jobs and index builds at the limits of their memory, and beside other writers.

use std::cell::Cell;
use std::time::Duration;

use serde_json::json;
use zograph::query::{QueryRequest, QueryResponse, split_statements};
use zograph::{Database, MemoryClass, NodeOptions, Result};

use super::get_rows;
use super::updates::{compare_with_commit, run_statement};
use crate::harness::{Harness, parse};
use crate::load::fixture::Cluster;

const SCHEMA: &str = "
    CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64, s STRING); CREATE REL TABLE E(FROM N TO N);
    CREATE NODE TABLE Named(name STRING PRIMARY KEY, v INT64);
    CREATE REL TABLE Uses(FROM Named TO Named, a INT64, b INT64, c INT64);";

async fn run_script(database: &Database, script: &str) {
    for statement in split_statements(script).0 {
        get_rows(database, statement).await;
    }
}

async fn open_database(cluster: &Cluster, memory_mib: u64) -> Database {
    let (memory_bytes, cache_bytes) = (Some(memory_mib << 20), 32 << 20);
    let options = NodeOptions { memory_bytes, cache_bytes, ..NodeOptions::default() };
    Database::from_store(cluster.connect().0, options).await.unwrap()
}

/// Returns a database with `SCHEMA`, after `statement` has run for each `i` below `row_count`.
async fn create_rows(memory_mib: u64, row_count: usize, step: usize, statement: &str) -> Database {
    let database = open_database(&Cluster::new(1), memory_mib).await;
    run_script(&database, SCHEMA).await;
    add_rows(&database, row_count, step, statement).await;
    database
}

async fn add_rows(database: &Database, row_count: usize, step: usize, statement: &str) {
    add_wide_rows(database, row_count, step, statement, 0).await;
}

/// Like [`add_rows`], with the parameter `$text` of `text_length` bytes. As a literal, it would make
/// the statement wait for the process's compilation permits, and time out at once in virtual time
/// while other tests hold them.
async fn add_wide_rows(
    database: &Database,
    row_count: usize,
    step: usize,
    statement: &str,
    text_length: usize,
) {
    for start in (0..row_count).step_by(step) {
        let query = format!("UNWIND range({start}, {start} + {step} - 1) AS i {statement}");
        let request = QueryRequest::new(&query).with_parameter("text", "x".repeat(text_length));
        database.query(request).await.unwrap_or_else(|error| panic!("{query}: {error}"));
    }
}

/// Runs `text` as a job if it can be one, and meanwhile each statement that `create_write` returns
/// for the steps from 0, in another process.
async fn run_beside_writes(
    [database, writer]: [&Database; 2],
    text: &str,
    create_write: impl Fn(usize) -> String,
) -> Result<QueryResponse> {
    let is_done = Cell::new(false);
    let run_job = async {
        let outcome = run_statement(database, "main", text, !text.contains("INDEX")).await;
        is_done.set(true);
        outcome
    };
    let write = async {
        for step in (0..).take_while(|_| !is_done.get()) {
            get_rows(writer, &create_write(step)).await;
        }
    };
    tokio::join!(run_job, write).0
}

/// Runs `text` as a job in a new process, whose store is paused during `write` once the job is open.
async fn run_with_pause<T>(
    cluster: &Cluster,
    writer: &Database,
    text: &str,
    write: impl Future<Output = T>,
) -> (QueryResponse, T) {
    let (store, pause_switch) = cluster.connect();
    let database = Database::from_store(store, writer.node().options().clone()).await.unwrap();
    // `list_jobs` takes several round trips, in which a small job can commit.
    let main = writer.node().get_branch("main").unwrap();
    let interrupt = async {
        while database.node().tables().memory().get_used_bytes(MemoryClass::Job) == 0
            || main.read_head().await.unwrap().unwrap().head.state.control.jobs.is_empty()
        {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        pause_switch.send_replace(true);
        let output = write.await;
        pause_switch.send_replace(false);
        output
    };
    let (response, output) =
        tokio::join!(run_statement(&database, "main", text, !text.contains("INDEX")), interrupt);
    (response.unwrap(), output)
}

/// Returns two processes, whose table `N` has `row_count` rows.
async fn open_two_processes(row_count: usize) -> [Database; 2] {
    let cluster = Cluster::new(1);
    let writer = cluster.open_database().await;
    run_script(&writer, SCHEMA).await;
    add_rows(&writer, row_count, row_count, "CREATE (:N {id: i, v: i % 10})").await;
    [cluster.open_database().await, writer]
}

#[tokio::test(start_paused = true)]
async fn a_job_does_not_copy_its_lists_for_each_row() {
    let database = create_rows(2_048, 50_000, 50_000, "CREATE (:N {id: i})").await;
    // The rows share a list of 48 MB. With a copy for each row, the test takes over an hour.
    let text = "WITH range(1, 2000000) AS numbers MATCH (n:N) SET n.v = numbers[n.id]";
    let response = run_statement(&database, "main", text, true).await.unwrap();
    assert_eq!(response.counts.unwrap().updated, 50_000);
}

#[tokio::test(start_paused = true)]
async fn a_job_updates_wide_rows_that_it_finds_through_an_index() {
    let database = create_rows(512, 0, 1, "").await;
    get_rows(&database, "CREATE INDEX ON N(v)").await;
    add_wide_rows(&database, 1_000, 50, "CREATE (:N {id: i, v: 1, s: $text})", 150_000).await;
    let response = run_statement(&database, "main", "MATCH (n:N {v: 1}) SET n.s = 'x'", true).await;
    assert_eq!(response.unwrap().counts.unwrap().updated, 1_000);
}

/// Returns the most memory that the job `text` holds while it waits for the store.
async fn measure_job_bytes(database: &Database, text: &str) -> usize {
    let (memory, mut max_bytes) = (database.node().tables().memory(), 0);
    let sample_memory = async {
        loop {
            max_bytes = max_bytes.max(memory.get_used_bytes(MemoryClass::Job));
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    };
    tokio::select! {
        outcome = run_statement(database, "main", text, true) => drop(outcome.unwrap()),
        never = sample_memory => never,
    }
    max_bytes
}

#[tokio::test(start_paused = true)]
async fn a_job_reserves_the_reads_after_its_last_write() {
    let database = create_rows(2_048, 1, 1, "CREATE (:N {id: i})").await;
    let text = "MATCH (n:N) SET n.v = 1 WITH n UNWIND range(1, 400000) AS id
                OPTIONAL MATCH (m:Named {name: toString(id)}) RETURN count(m)";
    let read_bytes = measure_job_bytes(&database, text).await
        - measure_job_bytes(&database, "MATCH (n:N) SET n.v = 2").await;
    assert!((4 << 20..=32 << 20).contains(&read_bytes), "{read_bytes}");
}

#[tokio::test(start_paused = true)]
async fn a_job_detaches_a_hub_that_an_earlier_clause_has_deleted() {
    let database = create_rows(2_048, 1, 1, "CREATE (:N {id: -1})").await;
    add_rows(&database, 210_000, 70_000, "MATCH (h:N {id: -1}) CREATE (h)-[:E]->(:N {id: i})")
        .await;
    let text = "MATCH (h:N {id: -1}) DELETE h DETACH DELETE h";
    let response = run_statement(&database, "main", text, true).await.unwrap();
    assert_eq!(response.counts.unwrap().deleted, 210_001);
}

#[tokio::test(start_paused = true)]
async fn a_job_detaches_a_hub_whose_tombstones_exceed_the_size_of_a_commit() {
    let database = create_rows(2_048, 0, 1, "").await;
    add_wide_rows(&database, 1, 1, "CREATE (:Named {name: $text})", 3_000).await;
    run_script(
        &database,
        "CREATE INDEX ON Uses(a); CREATE INDEX ON Uses(b); CREATE INDEX ON Uses(c);",
    )
    .await;
    let statement = "MATCH (h:Named {name: $text})
        CREATE (h)-[:Uses {a: 1, b: 1, c: 1}]->(:Named {name: toString(i)})";
    add_wide_rows(&database, 18_000, 1_000, statement, 3_000).await;
    let text = "MATCH (h:Named) WHERE h.name STARTS WITH 'x' DETACH DELETE h";
    let response = run_statement(&database, "main", text, true).await;
    assert_eq!(response.unwrap().counts.unwrap().deleted, 18_001);
}

#[tokio::test(start_paused = true)]
async fn a_job_does_not_keep_the_keys_of_nodes_whose_edges_it_deletes_next() {
    let database = create_rows(256, 1, 1, "CREATE (:Named {name: 'hub'})").await;
    let statement =
        "MATCH (h:Named {name: 'hub'}) CREATE (:Named {name: i + $text, v: 1})-[:Uses]->(h)";
    add_wide_rows(&database, 30_000, 250, statement, 4_000).await;
    let text = "MATCH (n:Named)-[r]->() DELETE n, r";
    let response = run_statement(&database, "main", text, true).await.unwrap();
    assert_eq!(response.counts.unwrap().deleted, 60_000);
}

#[tokio::test(start_paused = true)]
async fn a_job_does_not_keep_the_keys_of_nodes_whose_edges_a_later_clause_deletes() {
    let database = create_rows(256, 1, 1, "CREATE (:Named {name: 'hub'})").await;
    let statement =
        "MATCH (h:Named {name: 'hub'}) CREATE (:Named {name: i + $text, v: 1})-[:Uses]->(h)";
    add_wide_rows(&database, 30_000, 250, statement, 4_000).await;
    let attach = "MATCH (h:Named {name: 'hub'}), (n:Named) WHERE n.name STARTS WITH '1000x' \
        CREATE (h)-[:Uses]->(n)";
    get_rows(&database, attach).await;
    let text = "MATCH (n:Named)-[r]->(:Named {name: 'hub'}) DELETE n DELETE r";
    let error = run_statement(&database, "main", text, true).await.unwrap_err();
    assert_eq!(error.code, zograph::ErrorCode::ConstraintViolation, "{:.200}", error.message);
    get_rows(&database, "MATCH (:Named {name: 'hub'})-[r]->() DELETE r").await;
    let response = run_statement(&database, "main", text, true).await.unwrap();
    assert_eq!(response.counts.unwrap().deleted, 60_000);
}

#[tokio::test(start_paused = true)]
async fn concurrent_conditional_index_builds_all_succeed() {
    let [database, writer] = open_two_processes(12_000).await;
    let create_index = |step: u64| {
        let database = if step.is_multiple_of(2) { &database } else { &writer };
        async move {
            tokio::time::sleep(Duration::from_millis(40 * step)).await;
            database.query(QueryRequest::new("CREATE INDEX IF NOT EXISTS ON N(v)")).await
        }
    };
    let responses =
        futures::future::try_join_all((0..8).map(|it| create_index(3 * it))).await.unwrap();
    assert_eq!(responses.iter().filter(|it| it.rows == [["created index N_v"]]).count(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_job_lands_beside_writes_between_the_keys_that_it_has_read() {
    let [database, writer] = open_two_processes(4_000).await;
    let text = "MATCH (n:N) WHERE n.id % 2 = 0 DETACH DELETE n";
    let create_edge = |id: usize| format!("MATCH (n:N {{id: {id}}}) MERGE (n)-[:E]->(n)");
    let outcome =
        run_beside_writes([&database, &writer], text, |step| create_edge(step * 14 % 4_000 + 1))
            .await;
    assert_eq!(outcome.unwrap().counts.unwrap().deleted, 2_000);

    // A new edge of a node that the job deletes must not survive it.
    let text = "MATCH (n:N) WHERE n.id % 4 = 3 DETACH DELETE n RETURN count(*)";
    let create_write = |step: usize| create_edge(step.min(8) * 400 + 3);
    let response = run_beside_writes([&database, &writer], text, create_write).await.unwrap();
    compare_with_commit(&Harness { database }, text, response.version - 1, Ok(response)).await;
}

#[tokio::test(start_paused = true)]
async fn a_job_catches_up_by_itself_with_more_rows_than_its_commit_may_handle() {
    let cluster = Cluster::new(1);
    let writer = open_database(&cluster, 256).await;
    run_script(&writer, SCHEMA).await;
    add_rows(&writer, 6_000, 6_000, "CREATE (:N {id: i})").await;
    let change_rows = async {
        let clock = get_rows(&writer, "MATCH (n:N {id: 0}) SET n.v = 0 RETURN timestamp()").await;
        add_wide_rows(&writer, 6_000, 1_000, "MATCH (n:N {id: i}) SET n.s = $text", 3_000).await;
        clock[0][0].as_i64().unwrap()
    };
    let text = "MATCH (n:N) SET n.v = timestamp()";
    let (response, change_time_ms) = run_with_pause(&cluster, &writer, text, change_rows).await;
    assert_eq!(response.counts.unwrap().updated, 6_000);
    // A job that had started over would have a later time.
    let query = format!("MATCH (n:N) RETURN n.v <= {change_time_ms}, size(n.s), count(*)");
    assert_eq!(get_rows(&writer, &query).await, json!([[true, 3_000, 6_000]]));
}

#[tokio::test(start_paused = true)]
async fn rounds_of_catching_up_keep_the_counts_and_the_indexes_exact() {
    for text in
        ["MATCH (n:N) WHERE n.v < 5 SET n.v = n.v + 2", "MATCH (n:N) WHERE n.v < 3 DELETE n"]
    {
        let [database, writer] = open_two_processes(9_000).await;
        get_rows(&writer, "CREATE INDEX ON N(v)").await;
        let create_write = |step| format!("MATCH (n:N) SET n.v = (n.v + n.id + {step}) % 10");
        let response = run_beside_writes([&database, &writer], text, create_write).await.unwrap();
        compare_with_commit(&Harness { database }, text, response.version - 1, Ok(response)).await;
    }
}

/// Nodes with edges, owned nodes, and edges that have an owner and connect owned nodes.
const DEPENDENT_ROWS: &str = "
    CREATE INDEX ON N(v);
    CREATE NODE TABLE Part(id INT64 PRIMARY KEY, n INT64, OWNED BY N VIA n);
    CREATE REL TABLE Joins(FROM Part TO Part, n INT64, OWNED BY N VIA n);
    UNWIND range(0, 599) AS i CREATE (:Part {id: i, n: i * 7 % 400});
    UNWIND range(0, 499) AS i MATCH (a:Part {id: i}), (b:Part {id: i * i % 600})
    CREATE (a)-[:Joins {n: CASE WHEN i % 9 > 0 THEN i * 3 % 400 END}]->(b);
    UNWIND range(0, 899) AS i MATCH (a:N {id: i % 300}), (b:N {id: (i * i + i / 300) % 400})
    CREATE (a)-[:E]->(b);";

#[tokio::test(start_paused = true)]
async fn a_job_that_deletes_edges_and_owned_rows_lands_while_its_nodes_change() {
    // The commit catches up alone with the fewer rows.
    for row_count in [400, 9_000] {
        let [database, writer] = open_two_processes(row_count).await;
        run_script(&writer, DEPENDENT_ROWS).await;
        let text = "MATCH (n:N) WHERE n.v < 3 DETACH DELETE n";
        let create_write = |step| format!("MATCH (n:N) SET n.v = (n.v + n.id / 3 + {step}) % 10");
        let response = run_beside_writes([&database, &writer], text, create_write).await.unwrap();
        compare_with_commit(&Harness { database }, text, response.version - 1, Ok(response)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_without_detach_keeps_an_edge_whose_owner_no_longer_matches() {
    let script = "CREATE REL TABLE Owned(FROM N TO N, n INT64, OWNED BY N VIA n);
        MATCH (a:N {id: 1}), (b:N {id: 10}) CREATE (a)-[:Owned {n: 20}]->(b);";
    let cluster = Cluster::new(1);
    let writer = cluster.open_database().await;
    run_script(&writer, SCHEMA).await;
    add_rows(&writer, 100, 100, "CREATE (:N {id: i, v: i % 10})").await;
    run_script(&writer, script).await;
    let (store, pause_switch) = cluster.connect();
    let database = Database::from_store(store, writer.node().options().clone()).await.unwrap();
    let change_owner = async {
        while database.node().tables().memory().get_used_bytes(MemoryClass::Job) == 0 {
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
        pause_switch.send_replace(true);
        get_rows(&writer, "MATCH (n:N {id: 20}) SET n.v = 1").await;
        pause_switch.send_replace(false);
    };
    let job = run_statement(&database, "main", "MATCH (n:N {v: 0}) DELETE n", true);
    let error = tokio::join!(job, change_owner).0.unwrap_err();
    assert_eq!(error.code, zograph::ErrorCode::ConstraintViolation, "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_job_lands_while_the_edges_that_it_deletes_change() {
    let [database, writer] = open_two_processes(400).await;
    let create_write =
        |step| format!("MATCH (a:N {{id: 0}}), (b:N {{id: {}}}) MERGE (a)-[:E]->(b)", step % 400);
    let text = "MATCH (n:N) WHERE n.v < 3 DETACH DELETE n";
    let outcome = run_beside_writes([&database, &writer], text, create_write).await;
    assert!(outcome.is_ok(), "expected that the job lands: {outcome:?}");
}

#[tokio::test(start_paused = true)]
async fn a_job_catches_up_with_created_moved_and_deleted_dependents() {
    for first_step in 0..7 {
        let [database, writer] = open_two_processes(400).await;
        run_script(&writer, DEPENDENT_ROWS).await;
        run_script(&writer, "ALTER TABLE E ADD w INT64; CREATE INDEX ON E(w);").await;
        let text = "MATCH (n:N) WHERE n.v < 3 DETACH DELETE n";
        let create_write = |step: usize| match (first_step + step) % 7 {
            0 => {
                format!("MATCH (a:N) MATCH (b:N {{id: (a.id + {step}) % 400}}) MERGE (a)-[:E]->(b)")
            }
            1 => format!(
                "MATCH (p:Part) WHERE p.id % 3 > 0
                 MATCH (n:N {{id: (p.n + p.id + {step}) % 400}}) SET p.n = n.id"
            ),
            2 => format!("MATCH (n:N) SET n.v = (n.v + n.id / 3 + {step}) % 10"),
            3 => format!("MATCH (a)-[e:E]->() WHERE a.id % 9 > 0 SET e.w = a.id + {step}"),
            4 => format!(
                "MATCH (a)-[j:Joins]->() WHERE a.id % 2 = 0
                 MATCH (n:N {{id: (a.id + {step}) % 400}}) SET j.n = n.id"
            ),
            5 => format!(
                "MATCH (p:Part) WHERE (p.id + {step}) % 11 = 0 DETACH DELETE p WITH count(*) AS c
                 MATCH (a)-[e:E]->() WHERE (a.id + {step}) % 7 = 0 DELETE e"
            ),
            _ => format!(
                "MATCH (a:Part) WHERE a.id < 200 MATCH (:N {{id: a.id}})
                 CREATE (a)-[:Joins]->(:Part {{id: a.id + 1000 * ({step} + 1), n: a.id}})"
            ),
        };
        let response = run_beside_writes([&database, &writer], text, create_write).await.unwrap();
        compare_with_commit(&Harness { database }, text, response.version - 1, Ok(response)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_without_detach_is_refused_for_a_concurrent_edge() {
    let [database, writer] = open_two_processes(400).await;
    let (text, create_edge) =
        ("MATCH (n:N {v: 0}) DELETE n", "MATCH (a:N {id: 0}), (b:N {id: 1}) CREATE (a)-[:E]->(b)");
    let write = async {
        while writer.list_jobs(parse(json!({}))).await.unwrap().jobs.is_empty() {}
        get_rows(&writer, create_edge).await;
    };
    let error = tokio::join!(run_statement(&database, "main", text, true), write).0.unwrap_err();
    assert_eq!(error.code, zograph::ErrorCode::ConstraintViolation, "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_row_that_no_longer_matches_a_job_stays_unchanged_for_guards() {
    // The job itself catches up with the larger count, and otherwise its commit alone.
    for row_count in [100, 6_000] {
        let cluster = Cluster::new(1);
        let writer = cluster.open_database().await;
        run_script(&writer, SCHEMA).await;
        add_rows(&writer, row_count, row_count, "CREATE (:N {id: i, v: 0})").await;
        let change_rows = run_statement(&writer, "main", "MATCH (n:N) SET n.v = n.id", false);
        let text = "MATCH (n:N {v: 0}) SET n.s = 'matched'";
        let (response, change) = run_with_pause(&cluster, &writer, text, change_rows).await;
        let version = change.unwrap().version;
        assert!(response.version > version);
        let check_guard = async |branch: &str, id: u64, version: u64| {
            let guard = json!({"table": "N", "key": {"id": id}, "unchanged_since": version});
            let request = json!({"branch": branch, "preconditions": [guard], "mutations": []});
            writer.commit(parse(request)).await.is_ok()
        };
        assert!(check_guard("main", 1, version).await, "the guard of an unchanged row fails");
        assert!(!check_guard("main", 1, version - 1).await);
        assert!(!check_guard("main", 0, version).await);
        get_rows(&writer, "MATCH (n:N {id: 1}) SET n.v = 7").await;
        assert!(!check_guard("main", 1, version).await);
        let restored = writer.restore_version(parse(json!({"version": response.version}))).await;
        assert!(!check_guard("main", 1, restored.unwrap().version - 1).await);
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_build_lands_beside_large_commits() {
    let [database, writer] = open_two_processes(12_000).await;
    let create_write = |_| "MATCH (n:N) WHERE n.id < 6000 SET n.v = n.v + 1".to_owned();
    let text = "CREATE INDEX ON N(v)";
    let response = run_beside_writes([&database, &writer], text, create_write).await.unwrap();
    assert_eq!(Harness { database }.dump("main", Some(response.version)).await.len(), 12_000);
}

#[tokio::test(start_paused = true)]
async fn jobs_land_after_a_deletion_of_wide_rows() {
    let statement = "CREATE (:N {id: -1 - i, v: 1, s: $text})";
    for text in ["MATCH (n:N) SET n.v = 2", "CREATE INDEX ON N(v)"] {
        let cluster = Cluster::new(1);
        let writer = Harness { database: open_database(&cluster, 512).await };
        run_script(&writer.database, SCHEMA).await;
        add_rows(&writer.database, 12_000, 12_000, "CREATE (:N {id: i, v: 1})").await;
        add_wide_rows(&writer.database, 400, 20, statement, 500_000).await;
        let delete = |id: i64| json!({"op": "delete", "table": "N", "key": {"id": id}});
        let delete_rows = writer.commit("main", (-400..0).map(delete).collect());
        let (response, deletion_version) =
            run_with_pause(&cluster, &writer.database, text, delete_rows).await;
        assert!(response.version > deletion_version, "{text}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_prefetches_more_rows_than_one_window_holds() {
    let cluster = Cluster::new(1);
    let database = open_database(&cluster, 2_048).await;
    run_script(&database, SCHEMA).await;
    add_wide_rows(&database, 1_000, 100, "CREATE (:N {id: i, s: $text})", 80_000).await;
    database.close().await;
    let database = open_database(&cluster, 2_048).await;
    let text = "UNWIND range(0, 999) AS i MERGE (n:N {id: i * 7 % 1000}) RETURN sum(size(n.s))";
    assert_eq!(get_rows(&database, text).await, json!([[80_000_000]]));
}
