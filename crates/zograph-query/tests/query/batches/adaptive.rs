//! Random queries that are large enough to change their form in mid-result, or to take several passes.

use std::pin::pin;
use std::task::Poll;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::sleep;
use zograph_query::{ExecutionMode, Limits};

use crate::harness::Session;

const GRAPH_COUNT: u64 = 6;

/// `name` is the key of one table and indexed in the other, and so is `tag`.
async fn create_graph(random: &mut StdRng) -> Session {
    let [key_count, source_count, target_count] =
        [0..30, 30..70, 60..120].map(|it| random.random_range(it));
    Session::create(&format!(
        "CREATE NODE TABLE Keyed(name STRING PRIMARY KEY, id INT64);
         CREATE NODE TABLE Indexed(id INT64 PRIMARY KEY, name STRING);
         CREATE NODE TABLE Target(id INT64 PRIMARY KEY, tag STRING);
         CREATE NODE TABLE Tag(tag STRING PRIMARY KEY, id INT64);
         CREATE REL TABLE Uses(FROM Keyed TO Target, FROM Indexed TO Target, FROM Indexed TO Tag);
         CREATE INDEX ON Indexed(name); CREATE INDEX ON Target(tag);
         UNWIND range(1, {key_count}) AS i CREATE (:Keyed {{name: toString(3 * i), id: i}});
         UNWIND range(1, {source_count}) AS i CREATE (:Indexed {{id: i, name: toString(i)}});
         UNWIND range(1, {target_count}) AS i CREATE (:Target {{id: i, tag: toString(i % 9 / 8)}});
         MATCH (s:Keyed|Indexed), (t:Target) WHERE (s.id + t.id) % 11 > 0 CREATE (s)-[:Uses]->(t);
         MATCH (s:Indexed) WHERE s.id % 2 = 0 MERGE (t:Tag {{tag: '0', id: 0}}) CREATE (s)-[:Uses]->(t);"
    ))
    .await
}

#[tokio::test]
async fn random_queries_that_change_their_form_return_the_rows_of_the_plan() {
    let mut changed_count = 0;
    for seed in 0..GRAPH_COUNT {
        let mut random = StdRng::seed_from_u64(seed);
        let mut session = create_graph(&mut random).await;
        session.set_batch_mode(ExecutionMode::Adaptive);
        for _ in 0..10 {
            let names: Vec<_> = (0..random.random_range(20..90)).map(|it| it.to_string()).collect();
            let [pattern, tags, result] = [
                &["(s)-[:Uses]->(t)", "(t:Target)<--(s)", "(s)-[r]-(t:Target)"][..],
                &["= '0'", "IN ['0', '1', '2']"],
                &[
                    "s.name, t.id",
                    "s, t",
                    "t.id, s.id SKIP 700 LIMIT 2000",
                    "DISTINCT s.id, t.id % 50",
                ],
            ]
            .map(|options| *options.choose(&mut random).unwrap());
            let query = format!(
                "MATCH {pattern} WHERE s.name IN {names:?} AND t.tag {tags} RETURN {result}"
            );
            session.get_rows(&query).await;
            changed_count += u64::from(!session.list_batch_operators(&query).await.is_empty());
        }
    }
    assert!(changed_count > 4 * GRAPH_COUNT, "only {changed_count} queries changed their form");
}

#[tokio::test]
async fn random_aggregations_in_several_passes_have_the_groups_of_one_pass() {
    let keys = [
        "s",
        "coalesce(tag, s)",
        "CASE WHEN s.id = 2 THEN 'none' ELSE s END",
        "CASE WHEN t.id % 40 = 0 THEN t ELSE s END",
        "CASE WHEN t.id % 40 = 0 THEN s.name ELSE s END",
        "CASE WHEN t.id % 40 = 0 THEN s.name ELSE s.id END",
    ];
    for (seed, key) in (0..).zip(keys) {
        let mut random = StdRng::seed_from_u64(seed);
        let mut session = create_graph(&mut random).await;
        session.set_batch_mode(ExecutionMode::Batches(random.random_range(16..100)));
        let query = format!(
            "MATCH (copy:Target WHERE copy.id <= 12), (s:Indexed), (t:Target)
             OPTIONAL MATCH (s)-->(tag:Tag) WHERE t.id = 1
             WITH {key} AS key, copy, t.id / 2 AS pair, count(*) AS row_count,
                 min(t.id) AS a, max(t.id) AS b, sum(t.id) AS c, avg(t.id) AS d, avg(s.id) AS e, min(s.id) AS f
             RETURN row_count, count(*) ORDER BY row_count"
        );
        let expected = session.get_rows(&query).await;
        session.limits = Limits { memory_bytes: 6 << 20, ..Limits::READ };
        let actual = session.run_in_batches(&query).await.map(|rows| json!(rows));
        assert_eq!(actual, Ok(expected), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_aggregation_that_waits_for_its_thread_builds_no_arrays() {
    let mut session = Session::create(
        "CREATE NODE TABLE Item(id INT64 PRIMARY KEY);
         CREATE REL TABLE Uses(FROM Item TO Item);
         UNWIND range(1, 100000) AS i CREATE (:Item {id: i});
         MATCH (s:Item {id: 1}), (t:Item WHERE t.id <= 15000) CREATE (s)-[:Uses]->(t);",
    )
    .await;
    session.set_batch_mode(ExecutionMode::Adaptive);
    let query = "MATCH (s:Item {id: 1})-[:Uses]->(t) RETURN sum(t.id % 7)";
    let mut operators = pin!(session.list_batch_operators(query));
    let mut poll_count = 0;
    let operators = loop {
        poll_count += 1;
        match futures::poll!(&mut operators) {
            Poll::Ready(operators) => break operators,
            Poll::Pending if poll_count < 10 => sleep(Duration::from_millis(500)).await,
            Poll::Pending => break operators.await,
        }
    };
    assert!(poll_count > 2, "the query took {poll_count} time slices");
    assert_eq!(operators, [""; 0]);
}
