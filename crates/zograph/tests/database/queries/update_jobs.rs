//! Statements whose meaning has differed between a job and an ordinary commit.

use std::cell::Cell;

use serde_json::json;
use zograph::query::{QueryRequest, QueryResponse};
use zograph::{Database, ErrorCode, Result};

use super::get_rows;
use super::updates::{compare_with_commit, create_graph, run_statement};
use crate::harness::{Harness, assert_error, to_json};

pub(super) async fn get_version(database: &Database) -> u64 {
    database.query(QueryRequest::new("RETURN 1")).await.unwrap().version
}

async fn assert_job_equals_commit(text: &str) {
    let (harness, writer) = create_graph(1).await;
    let base = get_version(&writer).await;
    let outcome = run_statement(&harness.database, "main", text, true).await;
    compare_with_commit(&harness, text, base, outcome).await;
}

/// Runs the job `text` while another process inserts rows of `N` with `v` = 9.
pub(super) async fn run_beside_inserts(text: &str) -> (Harness, Result<QueryResponse>) {
    let (harness, writer) = create_graph(1).await;
    let is_done = Cell::new(false);
    let run_job = async {
        let outcome = run_statement(&harness.database, "main", text, true).await;
        is_done.set(true);
        outcome
    };
    let insert_rows = async {
        for id in (2_000..).take_while(|_| !is_done.get()) {
            get_rows(&writer, &format!("CREATE (:N {{id: {id}, v: 9}})")).await;
        }
    };
    let (outcome, ()) = tokio::join!(run_job, insert_rows);
    (harness, outcome)
}

#[tokio::test(start_paused = true)]
async fn the_match_of_a_job_does_not_read_its_writes() {
    // Each `round` has its own entity for `b`, whose column only the last rows of the second read.
    assert_job_equals_commit(
        "UNWIND [0, 1] AS round MATCH (:N {id: 2})-[:E]->(b) MATCH (n:N)
         WITH b, n, CASE WHEN round = 1 AND n.id > 1000 THEN b.v END AS old
         SET n.s = toString(old), b.v = -1",
    )
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_job_treats_deleted_rows_as_a_commit_does() {
    for text in [
        "MATCH (n:N {id: 2}) DETACH DELETE n RETURN n.id",
        "MATCH (n:N {id: 2}) DETACH DELETE n RETURN labels(n)",
        "MATCH (n:N {id: 2})-[e]->() DETACH DELETE n RETURN n, e",
        "MATCH (n:N {id: 2})-[e]->() SET e.w = 1 DETACH DELETE n RETURN sum(e.w)",
        "MATCH (n:N) WHERE n.v < 5 DETACH DELETE n WITH n MATCH (n) RETURN count(*)",
        "MATCH (n:N)-[e]->(m) WHERE n.v < 5 DETACH DELETE n WITH e, m MATCH (m)<-[e]-() RETURN count(*)",
    ] {
        assert_job_equals_commit(text).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_with_a_subquery_in_an_index_condition_is_not_row_local() {
    let text =
        "MATCH (n:N) WHERE n.v = head(COLLECT { MATCH (o:N) RETURN min(o.v) }) SET n.s = 'min'";
    let (harness, outcome) = run_beside_inserts(text).await;
    compare_with_commit(&harness, text, outcome.as_ref().unwrap().version - 1, outcome).await;
}

#[tokio::test(start_paused = true)]
async fn a_row_local_job_with_constants_or_aliases_lands_on_a_busy_table() {
    for text in [
        "WITH 'new' AS text MATCH (n:N) SET n.s = text",
        "WITH 'a' AS text MATCH (n:N) WHERE n.s = text SET n.v = 1",
        "MATCH (n:N) WITH n AS m SET m.s = 'new'",
        "MATCH (n:N) WHERE n.v IN [x IN range(4, 8) | x + 1] SET n.s = 'new'",
    ] {
        let (harness, outcome) = run_beside_inserts(text).await;
        let response = outcome.unwrap_or_else(|error| panic!("{text}: {error}"));
        compare_with_commit(&harness, text, response.version - 1, Ok(response)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_job_refuses_a_random_sample_before_its_result_even_if_that_is_empty() {
    let (harness, _) = create_graph(1).await;
    let text = "MATCH (n:N) WHERE rand() < 0.0000001 SET n.s = 'sampled' RETURN n.id";
    let outcome = run_statement(&harness.database, "main", text, true).await;
    assert_error(outcome, ErrorCode::LimitExceeded, "rand()");
}

#[tokio::test(start_paused = true)]
async fn a_set_of_an_equal_value_counts_as_an_update() {
    let (harness, _) = create_graph(1).await;
    for (as_job, text) in
        [(false, "MATCH (n:N) SET n.s = 'a'"), (true, "MATCH (n:N) SET n.v = n.v")]
    {
        let response = run_statement(&harness.database, "main", text, as_job).await.unwrap();
        assert_eq!(to_json(response.counts), json!({"inserted": 0, "updated": 1200, "deleted": 0}));
    }
}
