//! The decoding of parameters and of stored results.

use serde_json::{Value as Json, json};
use zograph::query::QueryRequest;
use zograph::{Database, ErrorCode, MemoryClass};

use crate::harness::{Harness, assert_error};

/// Returns a list of `count` maps that are nested 50 deep, each of which takes about 35 KB.
fn create_nested_maps(count: usize) -> Json {
    vec![(0..50).fold(json!(1), |value, _| json!({"a": value})); count].into()
}

fn count_request_bytes(database: &Database) -> usize {
    database.node().tables().memory().get_used_bytes(MemoryClass::Request)
}

#[tokio::test(start_paused = true)]
async fn an_open_stream_reserves_the_parameters_that_it_keeps() {
    let database = Harness::create(1).await.database;
    for (query, expected_range) in
        [("RETURN size($maps)", 3 << 20..8 << 20), ("RETURN 1", 0..1 << 10)]
    {
        let request = QueryRequest::new(query).with_parameter("maps", create_nested_maps(100));
        let _stream = database.open_query_stream(&request.into()).await.unwrap();
        assert!(expected_range.contains(&count_request_bytes(&database)), "{query}");
    }
}

#[tokio::test(start_paused = true)]
async fn the_committer_decodes_only_the_parameters_that_a_statement_uses() {
    let database = Harness::create(1).await.database;
    // The decoder of JSON refuses this depth.
    let too_deep = (0..200).fold(json!(1), |value, _| json!([value]));
    let request = QueryRequest::new("CREATE (:File {path: $`the path`})")
        .with_parameter("the path", "a.py")
        .with_parameter("unused", too_deep);
    assert_eq!(database.query(request).await.unwrap().counts.unwrap().inserted, 1);
}

#[tokio::test(start_paused = true)]
async fn the_committer_stops_decoding_parameters_that_exceed_the_memory_of_a_write() {
    let database = Harness::create(1).await.database;
    let request = QueryRequest::new("CREATE (:File {path: 'a.py', size: size($maps)})")
        .with_parameter("maps", create_nested_maps(8_500));
    assert_error(database.query(request).await, ErrorCode::LimitExceeded, "the parameters need");
}

#[tokio::test(start_paused = true)]
async fn no_key_of_a_map_has_a_special_meaning() {
    let database = Harness::create(1).await.database;
    for (path, text) in [("a.py", "12"), ("b.py", "not JSON")] {
        let map = json!({"$serde_json::private::RawValue": text});
        let body = json!({
            "query": "CREATE (:File {path: $path}) RETURN $map",
            "parameters": {"path": path, "map": map},
        });
        let request: QueryRequest = serde_json::from_str(&body.to_string()).unwrap();
        let response = database.query(request).await.unwrap();
        assert_eq!(response.rows, [[map]]);
        assert_eq!(response, serde_json::from_str(&json!(response).to_string()).unwrap());
    }
}
