//! Versions, write IDs, serializability and cold reads.

use futures::future::join_all;
use serde_json::json;
use tokio::time::Instant;
use zograph::ErrorCode;
use zograph::load::LoadOptions;
use zograph::query::QueryRequest;

use super::get_rows;
use crate::harness::{Harness, assert_error, parse};
use crate::load::fixture::{Cluster, create_request};

#[tokio::test(start_paused = true)]
async fn a_write_is_one_commit_whose_rows_are_replayed() {
    let harness = Harness::create(1).await;
    let text =
        "MERGE (f:File {path: $path}) SET f.size = coalesce(f.size, 0) + 1 RETURN f.size, rand()";
    let request = QueryRequest { write_id: Some("w1".into()), ..QueryRequest::new(text) }
        .with_parameter("path", "a");

    let first = harness.database.query(request.clone()).await.unwrap();
    let second = harness.open_peer().await.database.query(request.clone()).await.unwrap();

    assert_eq!((first.version, first.replayed, &first.rows[0][0]), (3, Some(false), &json!(1)));
    assert_eq!((second.version, second.replayed, &second.rows), (3, Some(true), &first.rows));
    let log = harness.database.get_log(parse(json!({"limit": 1}))).await.unwrap();
    assert_eq!((log.commits[0].version, &log.commits[0].tables[..]), (3, &["File".to_owned()][..]));
    assert_error(
        harness.database.query(request.with_parameter("path", "b")).await,
        ErrorCode::WriteIdReused,
        "w1",
    );
}

#[tokio::test(start_paused = true)]
async fn requests_select_a_branch_version_or_tag() {
    let harness = Harness::create(2).await;
    let database = &harness.database;
    get_rows(database, "CREATE (:File {path: 'a'})").await;
    database.create_tag(parse(json!({"tag": "v1"}))).await.unwrap();
    harness.fork("side", "main").await;
    get_rows(database, "MATCH (f:File) SET f.path = 'a', f.size = 1").await;
    let write = "MATCH (f:File) SET f.size = 2";
    database.query(parse(json!({"branch": "side", "query": write}))).await.unwrap();

    let cases = [
        (json!({}), json!([[1]])),
        (json!({"version": 2}), json!([])),
        (json!({"time": "2999-01-01T00:00:00Z"}), json!([[1]])),
        (json!({"tag": "v1"}), json!([[null]])),
        (json!({"branch": "side", "write_id": "ignored", "read_only": true}), json!([[2]])),
    ];
    for (mut request, expected) in cases {
        request["query"] = json!("MATCH (f:File) RETURN f.size");
        assert_eq!(
            json!(database.query(parse(request.clone())).await.unwrap().rows),
            expected,
            "{request}"
        );
    }
    let refusals = [
        (json!({"query": write, "version": 3}), ErrorCode::InvalidRequest, "`version`"),
        (json!({"query": write, "read_only": true}), ErrorCode::InvalidRequest, "`read_only`"),
        (
            json!({"query": format!("PROFILE {write}"), "read_only": true}),
            ErrorCode::InvalidRequest,
            "`read_only`",
        ),
        (json!({"query": "RETURN 1", "time": "yesterday"}), ErrorCode::InvalidRequest, "`time`"),
        (json!({"query": write, "expected_version": 3}), ErrorCode::Conflict, "version 4"),
    ];
    for (request, code, cause) in refusals {
        assert_error(database.query(parse(request)).await, code, cause);
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_all_commit_in_a_serial_order() {
    let cluster = Cluster::with_tables(3, true).await;
    let databases = join_all((0..4).map(|_| cluster.open_database())).await;
    let run_concurrently = async |count: usize, text: &str| {
        let run = |number: usize| {
            databases[number % databases.len()]
                .query(QueryRequest::new(text).with_parameter("number", number))
        };
        let mut responses: Vec<_> =
            join_all((0..count).map(run)).await.into_iter().map(Result::unwrap).collect();
        responses.sort_by_key(|response| response.version);
        responses
            .into_iter()
            .flat_map(|response| response.rows)
            .map(|row| row[0].as_u64().unwrap())
            .collect::<Vec<_>>()
    };

    let counts = run_concurrently(
        400,
        "MERGE (f:File {path: 'counter'}) SET f.size = f.size + 1 RETURN f.size",
    )
    .await;
    // Each of these writes a key of its own, so only a validated range read orders them.
    let through_table =
        "MATCH (f:File) WITH count(f) AS count CREATE (:File {path: 't' + $number}) RETURN count";
    let through_index = "WITH COUNT { (:File {size: 7}) } AS count WHERE count < 3 CREATE (:File {path: 'i' + $number, size: 7}) RETURN count";

    assert_eq!(counts, (1..=400).collect::<Vec<_>>());
    assert_eq!(run_concurrently(40, through_table).await, (1..=40).collect::<Vec<_>>());
    assert_eq!(run_concurrently(40, through_index).await, [0, 1, 2]);
}

/// The clock is virtual, and a store request takes at most 40 ms of it.
#[tokio::test(start_paused = true)]
async fn cold_hops_are_concurrent_and_return_the_order_of_warm_ones() {
    let cluster = Cluster::with_tables(4, false).await;
    let paths: Vec<_> = (0..40_000)
        .map(|_| format!("{:032x}", u128::from(cluster.runtime.generate_u64()).pow(2)))
        .collect();
    let files: String =
        paths.iter().enumerate().map(|(size, path)| format!("{path},{size}\n")).collect();
    let fan_out = paths[1..=300].iter().map(|path| format!("{},{path}\n", paths[0]));
    let imports: String = fan_out
        .chain(paths[1..].windows(2).map(|pair| format!("{},{}\n", pair[0], pair[1])))
        .collect();
    let mut request = create_request(
        &[("File", &format!("path,size\n{files}")), ("Imports", &format!("from,to\n{imports}"))],
        LoadOptions::default(),
    );
    request.resources.memory_bytes = 1 << 30;
    cluster.open_database().await.load(request).await.unwrap();

    for tail in [
        "-->()-->(f) RETURN f.size",
        "-[*2]->(f) RETURN f",
        "-->(g) OPTIONAL MATCH (g)-->(f) WHERE f.size > 0 RETURN f.size",
        "-->(g) WHERE EXISTS { (g)-->(f) WHERE f.size > 0 } RETURN g.path",
        "-->(g) WITH collect(g) AS files UNWIND [f IN files | f.size] AS size RETURN size",
        "-->(g) MERGE (g)-[:Imports]->(g) SET g.size = 1 RETURN g.size",
    ] {
        let (database, text) = (
            cluster.open_database().await,
            format!("MATCH (:File {{path: '{}'}}){tail}", paths[0]),
        );
        let start_time = Instant::now();
        let cold_rows = get_rows(&database, &text).await;
        let round_count = start_time.elapsed().as_millis() / 40;
        assert_eq!(cold_rows.as_array().unwrap().len(), 300, "{tail}");
        assert!(
            round_count < if tail.contains("MERGE") { 40 } else { 15 },
            "{tail}: {round_count} rounds of requests"
        );
        assert_eq!(get_rows(&database, &text).await, cold_rows, "{tail}");
    }
}
