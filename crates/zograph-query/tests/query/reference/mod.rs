//! Random queries on random graphs, compared with an evaluator that tries every assignment.

mod evaluate;
mod generate;
mod model;
mod subqueries;

use std::collections::BTreeMap;

use generate::Generator;
use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::harness::Session;

const GRAPH_COUNT: u64 = 60;
const QUERIES_PER_GRAPH: usize = 60;

/// What the plans of a series of queries did.
#[derive(Default)]
struct Coverage {
    query_count: usize,
    /// The occurrences of each operator.
    operators: BTreeMap<String, usize>,
    unused_endpoints_count: usize,
    /// The queries that have run in batches too.
    batch_count: usize,
}

async fn compare_with_reference(generate_query: fn(&mut Generator) -> model::Query) -> Coverage {
    let graph_count = std::env::var("ZOGRAPH_TEST_GRAPH_COUNT")
        .map_or(GRAPH_COUNT, |count| count.parse().unwrap());
    let (mut non_empty_count, mut coverage) = (0, Coverage::default());
    for seed in 0..graph_count {
        let mut generator = Generator::new(StdRng::seed_from_u64(seed));
        let graph = generator.generate_graph();
        let mut session = Session::create(&graph.format_script(seed % 2 == 0)).await;
        for _ in 0..QUERIES_PER_GRAPH {
            let query = generate_query(&mut generator);
            let text = query.to_string();
            let mut expected = evaluate::evaluate_query(&graph, &query);
            let mut actual = session
                .run_statement(&text, json!({}))
                .await
                .unwrap_or_else(|error| panic!("seed {seed}: {text}: {error}"));
            if query.limit.is_none() {
                [&mut expected, &mut actual]
                    .into_iter()
                    .for_each(|rows| rows.sort_by(|left, right| evaluate::order_rows(left, right)));
            }
            assert_eq!(actual, expected, "seed {seed}: {text}\n{graph:?}");
            non_empty_count += usize::from(!expected.is_empty());
            let plan = session.run_statement(&format!("EXPLAIN {text}"), json!({})).await.unwrap();
            coverage.query_count += 1;
            coverage.batch_count +=
                usize::from(!session.list_batch_operators(&text).await.is_empty());
            for row in &plan {
                let [name, details] = [0, 1].map(|column| row[column].as_str().unwrap());
                *coverage.operators.entry(name.trim().to_owned()).or_default() += 1;
                coverage.unused_endpoints_count += usize::from(details.ends_with(": unused"));
            }
        }
    }
    assert!(non_empty_count * 4 > coverage.query_count, "only {non_empty_count} results have rows");
    assert!(
        coverage.batch_count * 2 > coverage.query_count,
        "{} ran in batches",
        coverage.batch_count
    );
    coverage
}

#[tokio::test]
async fn random_joins_agree_with_the_reference_evaluator() {
    let Coverage { query_count, operators, .. } =
        compare_with_reference(Generator::generate_join_query).await;
    assert!(operators["HashJoin"] * 4 > query_count, "{operators:?}");
}

#[tokio::test]
async fn random_reachability_queries_agree_with_the_reference_evaluator() {
    let Coverage { query_count, operators, .. } =
        compare_with_reference(Generator::generate_reachability_query).await;
    assert!(operators["TraverseNodes"] * 2 > query_count, "{operators:?}");
}

#[tokio::test]
async fn random_subqueries_agree_with_the_reference_evaluator() {
    let Coverage { query_count, operators, .. } =
        compare_with_reference(Generator::generate_subquery_query).await;
    assert!(operators["CallSubquery"] > query_count, "{operators:?}");
    assert!(operators["Union"] * 4 > query_count, "{operators:?}");
}

#[tokio::test]
async fn random_path_counts_agree_with_the_reference_evaluator() {
    let Coverage { query_count, operators, .. } =
        compare_with_reference(Generator::generate_count_query).await;
    assert!(operators["CountEdges"] * 5 > query_count, "{operators:?}");
}

#[tokio::test]
async fn random_queries_agree_with_the_reference_evaluator() {
    let Coverage { operators, unused_endpoints_count, .. } =
        compare_with_reference(Generator::generate_query).await;
    assert!(unused_endpoints_count > 0, "no plan skips the endpoints of a relationship");
    let scans = ["KeyLookup", "KeyRangeScan", "IndexScan", "TableScan", "Choose", "Endpoints"];
    for operator in scans.into_iter().chain([
        "Expand",
        "ExpandInto",
        "TraverseNodes",
        "TraversePaths",
        "ShortestPath",
    ]) {
        assert!(operators.contains_key(operator), "no plan has {operator}");
    }
}
