//! A stream that starts at a checkpoint returns the rest of the result, in either form.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zograph_query::{Engine, EngineOptions, ExecutionMode};
use zograph_table::{MemoryClass, TableOptions};

use super::create_large_graph;
use super::generate::{Generator, SCHEMA};
use crate::harness::Session;

fn create_engines(batch_row_count: usize, stream_batch_bytes: usize) -> [Engine; 3] {
    let modes =
        [ExecutionMode::Rows, ExecutionMode::Batches(batch_row_count), ExecutionMode::Adaptive];
    modes.map(|execution_mode| {
        Engine::new(EngineOptions { execution_mode, stream_batch_bytes, ..<_>::default() })
    })
}

/// Starts `text` at up to `max_count` checkpoints of each engine, on another one. Returns the number
/// of those starts.
async fn check_checkpoints(
    session: &Session,
    engines: &[Engine; 3],
    text: &str,
    max_count: usize,
) -> usize {
    let Ok((expected, _)) = session.stream_rows(&engines[0], text, None).await else { return 0 };
    let mut start_count = 0;
    for (index, engine) in engines.iter().enumerate() {
        let (rows, checkpoints) = session.stream_rows(engine, text, None).await.unwrap();
        assert!(rows == expected, "engine {index}: {text}");
        let step = checkpoints.len().div_ceil(max_count).max(1);
        for checkpoint in checkpoints.into_iter().rev().step_by(step) {
            let (mut start, engine) = (Some(checkpoint), &engines[(index + 1) % engines.len()]);
            // The second start is at a checkpoint of the first continuation.
            for _ in 0..2 {
                let Some(checkpoint) = start else { break };
                let remainder = &expected[checkpoint.row_count as usize..];
                let context = format!("{checkpoint:?} of engine {index}: {text}");
                let (rows, later) =
                    session.stream_rows(engine, text, Some(checkpoint)).await.expect(&context);
                assert!(rows == remainder, "{context}");
                (start, start_count) = (later.get(later.len() / 2).cloned(), start_count + 1);
            }
        }
    }
    start_count
}

/// Prefers a query without the clauses that most often leave it without checkpoints.
fn generate_query(generator: &mut Generator) -> String {
    let text = generator.generate_query();
    let is_blocking = ["DISTINCT", "ORDER BY", "count("].iter().any(|it| text.contains(it));
    if is_blocking { generator.generate_query() } else { text }
}

#[tokio::test]
async fn random_queries_continue_at_their_checkpoints() {
    let graph_count = std::env::var("ZOGRAPH_TEST_GRAPH_COUNT").map_or(6, |it| it.parse().unwrap());
    let (mut query_count, mut continued_count) = (0, 0);
    for seed in 0..graph_count {
        let mut random = StdRng::seed_from_u64(seed);
        let mut generator = Generator::new(StdRng::seed_from_u64(seed));
        let mut session = Session::create(SCHEMA).await;
        let engines = create_engines([1, 3, 64][seed as usize % 3], random.random_range(1..200));
        if seed % 2 == 0 {
            session.get_rows("CREATE INDEX ON A(v)").await;
        }
        for statement in generator.generate_changes(0) {
            session.get_rows(&statement).await;
        }
        for _ in 0..250 {
            let prefixes = ["", "", "", "", "WITH 1 AS one ", "UNWIND [1, null, 1] AS element "];
            let mut text = format!(
                "{}{}",
                prefixes.choose(&mut random).unwrap(),
                generate_query(&mut generator)
            );
            if random.random_bool(0.2) {
                text = format!("{text} UNION ALL {text}");
            }
            query_count += 1;
            continued_count +=
                usize::from(check_checkpoints(&session, &engines, &text, 6).await > 0);
        }
    }
    assert!(continued_count * 20 > query_count, "{continued_count} of {query_count} continued");
}

#[tokio::test]
async fn each_kind_of_source_has_checkpoints() {
    let mut session = Session::create(
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64, w INT64); CREATE INDEX ON N(v);
        CREATE NODE TABLE M(id STRING PRIMARY KEY, v INT64); CREATE REL TABLE E(FROM N TO N, FROM N TO M);
        UNWIND range(0, 29) AS i CREATE (:N {id: i, v: i * 7 % 10, w: i % 2}), (:M {id: 'm' + i, v: i});
        MATCH (a:N), (b) WHERE b.v % 9 = a.id % 9 CREATE (a)-[:E]->(b);",
    )
    .await;
    let engines = create_engines(4, 1);
    for text in [
        "MATCH (n) RETURN 1",
        "MATCH (n:N) WHERE n.id IN [9, 3, 20, 99] RETURN n",
        "MATCH (n:N) WHERE n.id > 4 AND n.id < 20 RETURN n.v ORDER BY n.id",
        "MATCH (n) WHERE n.v > 3 RETURN n.id",
        "MATCH (n:N) WHERE n.v IN [3, 1] RETURN n.id",
        "WITH 1 AS x MATCH (n:N) WHERE n.w = x RETURN n.id",
        "WITH 1 AS x MATCH (n:N) WHERE n.id > x AND n.w = x RETURN n.id",
        "MATCH (a)-[e]-(b) RETURN a.id, b.id",
        "MATCH (a:N)-->(b:N) WHERE a.v > 1 AND b.v > 7 RETURN a.id, b.id",
        "MATCH (a:N)-->(b:N) WHERE a.v > 7 AND b.v > 1 RETURN a.id, b.id",
        "MATCH (n:N) WHERE n.id < 25 RETURN DISTINCT n.id, n.v + 1",
        "MATCH (a:N {w: 1}) UNWIND [1, 2, 1] AS i RETURN DISTINCT a, i",
        "MATCH (a:N) WITH DISTINCT a.id AS id MATCH (b:N {id: id})-->(c) RETURN id, c.v",
        "MATCH (a:N) UNWIND range(1, 3) AS i RETURN a.id, i SKIP 4 LIMIT 20",
        "MATCH (a:N) CALL (a) { MATCH (a)-->(b) RETURN count(*) AS c } WITH c LIMIT 9 RETURN c + 1",
        "UNWIND range(40, 0, -3) AS i MATCH (n:N {id: i})-->(m) RETURN m.id",
        "MATCH (n:N) RETURN count(*) AS x UNION ALL MATCH (n:M) RETURN n.id AS x SKIP 2 LIMIT 9 \
         UNION ALL MATCH (n:N) RETURN n.id AS x LIMIT 5",
    ] {
        session.get_rows(text).await;
        assert!(check_checkpoints(&session, &engines, text, 40).await > 0, "{text}");
    }
    for text in [
        "MATCH (n:N) RETURN n.id, rand()",
        "MATCH (n:N) RETURN DISTINCT n.v",
        "MATCH (n) RETURN DISTINCT n.id",
        "MATCH (n:N) RETURN n.v AS x UNION MATCH (n:M) RETURN n.v AS x",
        "MATCH (n:N) WITH n LIMIT 20 MATCH (n)-->(m) RETURN m.id",
    ] {
        assert_eq!(session.stream_rows(&engines[0], text, None).await.unwrap().1, [], "{text}");
    }
}

#[tokio::test]
async fn a_long_index_range_and_a_scan_in_parts_continue_at_their_checkpoints() {
    let script = "CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64); CREATE INDEX ON N(v);
        UNWIND range(0, 19999) AS i CREATE (:N {id: i, v: i * 7 % 1000});";
    let session = Session::create(script).await;
    let engines = create_engines(1_000, 4_000);
    // The rows after the first 4,096 come from sorted keys, and from a scan of the table.
    for bound in [300, 900] {
        let text = format!("MATCH (n:N) WHERE n.v < {bound} RETURN n.id");
        assert!(check_checkpoints(&session, &engines, &text, 4).await > 0, "{text}");
    }
    let session = create_large_graph(ExecutionMode::Rows).await;
    let memory = session.get_memory();
    let _other_arrays =
        memory.force_reserve(MemoryClass::Columns, memory.get_max_bytes(MemoryClass::Columns));
    for text in ["MATCH (n:N) RETURN n.v + 1", "MATCH ()-[e:E]->() WHERE e.w = 2 RETURN e.w"] {
        assert!(check_checkpoints(&session, &engines, text, 2).await > 0, "{text}");
    }
}

#[tokio::test]
async fn a_continuation_reads_no_block_before_its_checkpoint() {
    let script = "CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64);
        UNWIND range(0, 19999) AS i CREATE (:N {id: i, v: i});";
    let options = TableOptions { block_rows: 128, ..TableOptions::default() };
    let mut session = Session::with_options(options, script).await;
    session.flush_tables().await;
    let ([engine, ..], text) =
        (create_engines(1, 4_000), "MATCH (n:N) WHERE n.v % 2 = 0 RETURN n.v");
    let start_count = session.count_block_reads();
    let checkpoint = session.stream_rows(&engine, text, None).await.unwrap().1.pop();
    let whole_count = session.count_block_reads() - start_count;
    session.stream_rows(&engine, text, checkpoint).await.unwrap();
    let continued_count = session.count_block_reads() - start_count - whole_count;
    assert!(continued_count * 10 < whole_count, "{continued_count} of {whole_count} reads");
}
