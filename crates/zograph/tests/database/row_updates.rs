//! Concurrent updates of one row, which the sequencer applies without evaluating them again.

use futures::future::join_all;
use serde_json::{Value as Json, json};
use zograph::{ErrorCode, Result};
use zograph_commit::Counter;

use crate::harness::*;

const WRITER_COUNT: usize = 40;

fn increment_counter(amount: i64) -> Json {
    json!({"op": "update", "table": "File", "key": {"path": "counter"}, "increment": {"size": amount}})
}

async fn create_counter(size: i64) -> Harness {
    let harness = Harness::create(1).await;
    harness.commit("main", json!([upsert_file("counter", size)])).await;
    harness
}

/// Sends the request `create_request(index)` of each writer at once.
async fn commit_concurrently(
    harness: &Harness,
    create_request: impl Fn(usize) -> Json,
) -> Vec<Result<u64>> {
    let commit =
        async |index| Ok(harness.database.commit(parse(create_request(index))).await?.version);
    join_all((0..WRITER_COUNT).map(commit)).await
}

async fn query_rows(harness: &Harness, query: &str) -> Json {
    to_json(harness.database.query(parse(json!({"query": query}))).await.unwrap().rows)
}

async fn read_counter(harness: &Harness) -> Json {
    query_rows(harness, "MATCH (f:File {path: 'counter'}) RETURN f.size").await[0][0].take()
}

#[tokio::test(start_paused = true)]
async fn light_and_heavy_commits_that_share_only_a_counter_are_evaluated_once() {
    let harness = create_counter(0).await;
    harness.create_index("main", "File", "owner").await.unwrap();
    let count_events = |counter| harness.database.node().get_statistics().get_count(counter);
    let reevaluation_count = count_events(Counter::Reevaluations);
    commit_concurrently(&harness, |index| {
        let row_count = if index % 10 == 0 { 1000 } else { 2 };
        let mut mutations = upsert_files(&format!("{index:x}/"), row_count, 0);
        mutations.as_array_mut().unwrap().push(increment_counter(100));
        json!({"mutations": mutations})
    })
    .await;
    assert!(count_events(Counter::HeavyEvaluations) >= 4);
    assert_eq!(count_events(Counter::Reevaluations), reevaluation_count);
    assert_eq!(read_counter(&harness).await, 100 * WRITER_COUNT);
    // Another process reads the log instead of the committer's memtables.
    assert_eq!(read_counter(&harness.open_peer().await).await, 100 * WRITER_COUNT);
}

#[tokio::test(start_paused = true)]
async fn an_overflow_and_a_guard_are_judged_on_the_latest_value() {
    let guard = json!({"table": "File", "key": {"path": "counter"}, "less_than": {"size": 5}});
    for (limit, guards, expected_code) in [
        (i64::MAX, json!([]), ErrorCode::ConstraintViolation),
        (5, json!([guard]), ErrorCode::Conflict),
    ] {
        let harness = create_counter(limit - 5).await;
        let request = json!({"preconditions": guards, "mutations": [increment_counter(1)]});
        let results = commit_concurrently(&harness, |_| request.clone()).await;
        let codes = Vec::from_iter(results.into_iter().filter_map(|it| Some(it.err()?.code)));
        assert_eq!(codes, [expected_code; WRITER_COUNT - 5]);
        assert_eq!(read_counter(&harness).await, limit);
    }
}

#[tokio::test(start_paused = true)]
async fn a_later_mutation_of_the_updated_row_takes_effect() {
    for (mutation, expected_size) in
        [(increment_counter(2), 3 * WRITER_COUNT), (upsert_file("counter", 7), 7)]
    {
        let harness = create_counter(0).await;
        commit_concurrently(&harness, |_| json!({"mutations": [increment_counter(1), mutation]}))
            .await;
        assert_eq!(read_counter(&harness).await, expected_size);
    }
}

#[tokio::test(start_paused = true)]
async fn an_index_follows_concurrent_increments() {
    let harness = create_counter(0).await;
    harness.create_index("main", "File", "size").await.unwrap();
    commit_concurrently(&harness, |_| json!({"mutations": [increment_counter(1)]})).await;
    let query = format!("MATCH (f:File) WHERE f.size = {WRITER_COUNT} RETURN f.path");
    assert_eq!(query_rows(&harness, &query).await, json!([["counter"]]));
}
