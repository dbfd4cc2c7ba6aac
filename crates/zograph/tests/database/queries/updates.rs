//! `SET` and `DELETE` as jobs, compared with the same statements as ordinary commits.

use std::cell::Cell;
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::query::{QueryRequest, QueryResponse, split_statements};
use zograph::{Database, ErrorCode, NodeOptions, Result};
use zograph_commit::{Counter, MAX_LEASE_DURATION};

use super::get_rows;
use crate::harness::{Harness, assert_error, parse, to_json};
use crate::load::fixture::Cluster;

const SCRIPT: &str = "
    CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64 NOT NULL, s STRING);
    CREATE NODE TABLE Part(id INT64 PRIMARY KEY, n INT64, v INT64, OWNED BY N VIA n);
    CREATE NODE TABLE Other(id INT64 PRIMARY KEY, v INT64);
    CREATE REL TABLE E(FROM N TO N, w INT64);
    CREATE INDEX ON N(v); CREATE INDEX ON E(w); CREATE INDEX ON Part(v);
    UNWIND range(0, 1199) AS i CREATE (:N {id: i, v: i * 7 % 10, s: 'a'});
    UNWIND range(0, 299) AS i CREATE (:Part {id: i, n: i * 3, v: i % 5});
    UNWIND range(0, 999) AS i MATCH (a:N {id: i % 800}), (b:N {id: (i * i + i / 800) % 900})
    CREATE (a)-[:E {w: i % 4}]->(b);";

/// Each treats the rows of one table independently.
const ROW_LOCAL_STATEMENTS: [&str; 8] = [
    "MATCH (n:N) SET n.v = n.v + 1",
    "MATCH (n:N) WHERE n.v >= 5 SET n.v = n.v - 3, n.s = toString(n.v) REMOVE n.s",
    "MATCH (n:N) WHERE n.id % 3 = 0 WITH n, n.v AS old SET n = {} SET n.v = old * 2",
    "MATCH ()-[e:E]->() WHERE e.w < 2 SET e.w = e.w + 1",
    "MATCH ()-[e:E]->() WHERE e.w = 1 DELETE e",
    "MATCH (p:Part) SET p.v = p.id",
    "MATCH (n:N) SET n.v = n.v + 1 SET n.v = n.v - n.id % 3",
    "MATCH (n:N) WHERE n.id >= 900 AND n.v < 5 DELETE n",
];

const OTHER_STATEMENTS: [&str; 14] = [
    "MATCH (:N)-[:E]->(b) SET b.v = b.v + 1",
    "MATCH (a:N)-[:E]-(b) SET b.v = (a.v + b.v) % 97 SET a.s = toString(b.v) RETURN sum(a.v), max(b.s)",
    "MATCH (n:N) SET n.v = COUNT { MATCH (n)-[:E]-(m) WHERE m.v > 3 } RETURN n.v, count(*) ORDER BY n.v",
    "MATCH (n:N) WITH n ORDER BY n.v DESC, n.id LIMIT 1100 SET n.v = -n.id RETURN n ORDER BY n.v LIMIT 3",
    "MATCH (n:N) WITH collect(n) AS nodes UNWIND range(0, 2000) AS i SET (nodes[i % 3]).v = nodes[(i + 1) % 3].v + 1",
    "MATCH (n:N) WHERE n.v < 5 DETACH DELETE n RETURN count(*)",
    "MATCH (n:N) OPTIONAL MATCH (n)-[e]-() DELETE n, e",
    "MATCH (n:N) OPTIONAL MATCH (n)-[e]-() DELETE n DELETE e",
    "MATCH p = (:N {v: 7})-[:E]->() DETACH DELETE p WITH count(*) AS c MATCH (n:N) RETURN c, count(n)",
    "MATCH (p:Part) SET p.n = p.n + 1",
    // These are refused.
    "MATCH (p:Part) SET p.n = p.n + 400",
    "MATCH (n:N) DELETE n",
    "MATCH (n:N) WHERE n.id > 1100 REMOVE n.v",
    "MATCH (n:N) SET n.v = 1 / (n.id - 1150)",
];

/// Returns a database whose jobs store a run for every few rows, and another process.
pub(super) async fn create_graph(seed: u64) -> (Harness, Database) {
    let cluster = Cluster::new(seed);
    let writer = cluster.open_database().await;
    for statement in split_statements(SCRIPT).0 {
        get_rows(&writer, statement).await;
    }
    let options = NodeOptions { max_logged_commit_bytes: 400, ..NodeOptions::default() };
    let database = Database::from_store(cluster.connect().0, options).await.unwrap();
    (Harness { database }, writer)
}

pub(super) async fn run_statement(
    database: &Database,
    branch: &str,
    text: &str,
    as_job: bool,
) -> Result<QueryResponse> {
    let (branch, write_id) = (branch.to_owned(), Some(text.chars().take(100).collect()));
    let request = QueryRequest { branch, write_id, as_job, ..QueryRequest::new(text) };
    let details = match database.query(request.clone()).await {
        Err(error) if error.code == ErrorCode::WriteInProgress => error.get_details(),
        result => return result,
    };
    loop {
        let job = database.get_job(details["job_id"].as_str().unwrap()).await.unwrap();
        match (job.error, job.version) {
            (Some(error), _) => return Err(error.into()),
            (_, Some(_)) => return database.query(request).await,
            _ => tokio::time::sleep(std::time::Duration::from_secs(1)).await,
        }
    }
}

/// Asserts that `outcome` and its version equal those of an ordinary commit on version `base`.
pub(super) async fn compare_with_commit(
    harness: &Harness,
    text: &str,
    base: u64,
    outcome: Result<QueryResponse>,
) {
    let fork = json!({"branch": "reference", "source": "main", "source_version": base});
    harness.database.create_branch(parse(fork)).await.unwrap();
    let expected = run_statement(&harness.database, "reference", text, false).await;
    let version = outcome.as_ref().map_or(base, |response| response.version);
    let summarize = |outcome: Result<QueryResponse>| {
        outcome.map(|it| (it.columns, it.rows, it.counts)).map_err(|error| error.code)
    };
    assert_eq!(summarize(outcome), summarize(expected), "{text}");
    assert!(
        harness.dump("main", Some(version)).await == harness.dump("reference", None).await,
        "{text}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_job_has_the_effects_result_and_errors_of_an_ordinary_commit() {
    let mut refusal_count = 0;
    for (seed, text) in (0..).zip(ROW_LOCAL_STATEMENTS.into_iter().chain(OTHER_STATEMENTS)) {
        let (harness, writer) = create_graph(seed).await;
        let base = writer.query(QueryRequest::new("RETURN 1")).await.unwrap().version;
        let outcome = run_statement(&harness.database, "main", text, true).await;
        refusal_count += usize::from(outcome.is_err());
        if let Ok(response) = &outcome {
            let replay = run_statement(&writer, "main", text, false).await.unwrap();
            assert_eq!(QueryResponse { replayed: Some(true), ..response.clone() }, replay);
            assert_eq!(response.version, base + 1);
            let counts = response.counts.unwrap();
            let feed =
                writer.get_changes(parse(json!({"after_version": base, "limit": 10_000}))).await;
            let diff = harness.diff(json!({"from_version": base, "to_version": base + 1})).await;
            assert!(!diff.is_empty() && diff.len() as u64 <= counts.updated + counts.deleted);
            assert_eq!(to_json(feed.unwrap())["changes"].as_array().unwrap().len(), diff.len());
        }
        compare_with_commit(&harness, text, base, outcome).await;
    }
    assert_eq!(refusal_count, 4);
}

#[tokio::test(start_paused = true)]
async fn a_job_is_serialized_after_concurrent_commits() {
    let statements = ROW_LOCAL_STATEMENTS.into_iter().chain(OTHER_STATEMENTS.into_iter().take(10));
    let (mut refused_job_count, mut throttled_job_count) = (0, 0);
    for (seed, text) in (0..).zip(statements) {
        let (harness, writer) = create_graph(seed).await;
        let (is_done, write_count) = (Cell::new(false), Cell::new(0_u64));
        let (start, mut throttled_time) = (Instant::now(), Duration::ZERO);
        let run_job = async {
            let outcome = run_statement(&harness.database, "main", text, true).await;
            is_done.set(true);
            outcome
        };
        let write = async {
            // For odd seeds the writes end, so that a later round of the job succeeds.
            while !is_done.get() && (seed % 2 == 0 || write_count.get() < 12) {
                let step = write_count.replace(write_count.get() + 1);
                let random = writer.store().runtime().generate_u64() % 1_000;
                let texts = [
                    format!(
                        "MATCH (n:N) WHERE n.id % 50 = {} SET n.v = (n.v + 5) % 10",
                        random % 50
                    ),
                    format!(
                        "MATCH ()-[e:E]->() WHERE e.from % 50 = {} SET e.w = (e.w + 1) % 3",
                        random % 50
                    ),
                    format!(
                        "MATCH (n:N {{id: {}}}) DELETE n CREATE (:N {{id: {}, v: {}}})",
                        900 + random % 300,
                        2_000 + step,
                        random % 10
                    ),
                    format!(
                        "MATCH (p:Part {{id: {}}}) DELETE p CREATE (:Other {{id: {step}}})",
                        random % 300
                    ),
                ];
                let text = &texts[step as usize % texts.len()];
                // The lease of an attempt that takes over 10 s refuses the write.
                let write_start = Instant::now();
                let mut last_refusal = write_start;
                while let Err(error) = writer.query(QueryRequest::new(text)).await {
                    assert_eq!(error.code, ErrorCode::Throttled, "{error}");
                    assert!(!is_done.get(), "the lease has outlasted its job");
                    sleep(Duration::from_secs(1)).await;
                    last_refusal = Instant::now();
                }
                throttled_time += last_refusal - write_start;
            }
        };
        let (outcome, ()) = tokio::join!(run_job, write);
        assert!(write_count.get() > 4, "{text}");
        let count_conflicts =
            |it: &Database| it.node().get_statistics().get_count(Counter::Conflicts);
        refused_job_count +=
            u32::from(count_conflicts(&writer) + count_conflicts(&harness.database) > 0);
        if !throttled_time.is_zero() {
            // Three such attempts have failed, and only the fourth refuses writes.
            let (job_time, description) = (start.elapsed(), format!("{text}: {throttled_time:?}"));
            assert!(!ROW_LOCAL_STATEMENTS.contains(&text), "{description}");
            assert!(job_time > 4 * MAX_LEASE_DURATION, "{description} of {job_time:?}");
            assert!(throttled_time < job_time / 3, "{description} of {job_time:?}");
            throttled_job_count += 1;
        }
        let response = outcome.unwrap_or_else(|error| panic!("{text}: {error}"));
        compare_with_commit(&harness, text, response.version - 1, Ok(response)).await;
    }
    assert!(refused_job_count > 2, "the committer has refused {refused_job_count} jobs");
    assert!(throttled_job_count > 0);
}

/// A known issue: the lease of a job covers a whole attempt, however long that takes.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the job has refused a write for")]
async fn a_slow_job_delays_a_write_of_its_rows_for_at_most_10_s() {
    let (harness, writer) = create_graph(0).await;
    let write_rows = async {
        loop {
            let (start, text) = (Instant::now(), "MATCH (n:N {id: 1}) SET n.v = n.v + 1");
            while let Err(error) = writer.query(QueryRequest::new(text)).await {
                assert_eq!(error.code, ErrorCode::Throttled, "{error}");
                let delay = start.elapsed();
                assert!(delay <= MAX_LEASE_DURATION, "the job has refused a write for {delay:?}");
                sleep(Duration::from_secs(1)).await;
            }
        }
    };
    let text = "MATCH (n:N) OPTIONAL MATCH (n)-[e]-() DELETE n, e";
    let job = run_statement(&harness.database, "main", text, true);
    tokio::select! {
        biased;
        outcome = Box::pin(job) => assert!(outcome.is_ok(), "{outcome:?}"),
        () = write_rows => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_starts_over_if_the_changed_rows_exceed_the_memory_of_its_commit() {
    for (row_count, text_length) in [(99_000, 40), (3_000, 30_000)] {
        let (memory_bytes, cache_bytes) = (Some(512 << 20), 64 << 20);
        let options = NodeOptions { memory_bytes, cache_bytes, ..NodeOptions::default() };
        let database = Database::from_store(Cluster::new(1).connect().0, options).await.unwrap();
        get_rows(&database, "CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64, s STRING)").await;
        let (step, text) = (row_count / 30, "x".repeat(text_length));
        for start in (0..row_count).step_by(step) {
            let range = format!("UNWIND range({start}, {start} + {step} - 1) AS i");
            let statement = format!("{range} CREATE (:N {{id: i, v: 0, s: '{text}'}})");
            get_rows(&database, &statement).await;
        }
        tokio::try_join!(
            run_statement(&database, "main", "MATCH (n:N) SET n.v = n.v + 1", true),
            run_statement(&database, "main", "MATCH (n:N) SET n.v = n.v + 2", true),
        )
        .unwrap();
        let rows = get_rows(&database, "MATCH (n:N) RETURN n.v, count(*)").await;
        assert_eq!(rows, json!([[3, row_count]]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_statement_beyond_the_limits_of_a_commit_is_one_version() {
    let database = Harness::create(1).await.database;
    get_rows(
        &database,
        "CREATE NODE TABLE Part(id INT64 PRIMARY KEY, file STRING, OWNED BY File VIA file)",
    )
    .await;
    get_rows(&database, "CREATE (:File {path: 'hub'}), (:File {path: 'owner'})").await;
    for start in [0, 70_000, 140_000] {
        let range = format!("UNWIND range({start}, {start} + 69999) AS i");
        get_rows(&database, &format!("{range} CREATE (:Part {{id: i, file: 'owner'}})")).await;
        let text = format!(
            "MATCH (hub:File {{path: 'hub'}}) {range} CREATE (hub)<-[:Imports]-(:File {{path: toString(i)}})"
        );
        get_rows(&database, &text).await;
    }
    let base = database.query(QueryRequest::new("RETURN 1")).await.unwrap().version;
    let steps = [
        ("MATCH (f:File) SET f.size = size(f.path)", 210_002, 0),
        ("MATCH (f:File {path: 'hub'}) DETACH DELETE f", 0, 210_001),
        ("MATCH (f:File {path: 'owner'}) DELETE f", 0, 210_001),
    ];
    for (version, (text, updated, deleted)) in (base + 1..).zip(steps) {
        let response = run_statement(&database, "main", text, false).await.unwrap();
        let counts = json!({"inserted": 0, "updated": updated, "deleted": deleted});
        assert_eq!((response.version, to_json(response.counts)), (version, counts), "{text}");
    }
    let text = "MATCH (f:File) WHERE f.size = size(f.path)
                RETURN count(f), COUNT { MATCH (:Part) }, COUNT { MATCH ()-->() }";
    assert_eq!(get_rows(&database, text).await, json!([[210_000, 0, 0]]));

    let guarded = QueryRequest {
        expected_version: Some(base),
        as_job: true,
        ..QueryRequest::new("MATCH (f) DELETE f")
    };
    assert_error(database.query(guarded).await, ErrorCode::Conflict, "version");
    for (text, code, cause) in [
        ("CREATE (:File {path: 'a'})", ErrorCode::InvalidRequest, "as_job"),
        (
            "MATCH (f:File) WHERE rand() < 0.5 DELETE f RETURN count(*)",
            ErrorCode::LimitExceeded,
            "rand()",
        ),
    ] {
        assert_error(run_statement(&database, "main", text, true).await, code, cause);
    }
}
