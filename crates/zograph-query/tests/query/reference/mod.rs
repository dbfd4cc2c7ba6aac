//! Random queries on random graphs, compared with an evaluator that tries every assignment.

mod evaluate;
mod generate;
mod model;

use rand::SeedableRng;
use rand::rngs::StdRng;
use serde_json::json;

use crate::harness::Session;

const GRAPH_COUNT: u64 = 60;
const QUERIES_PER_GRAPH: usize = 60;

#[tokio::test]
async fn random_queries_agree_with_the_reference_evaluator() {
    let graph_count = std::env::var("ZOGRAPH_TEST_GRAPH_COUNT")
        .map_or(GRAPH_COUNT, |count| count.parse().unwrap());
    let (mut non_empty_count, mut operators) = (0, std::collections::BTreeSet::new());
    for seed in 0..graph_count {
        let mut generator = generate::Generator::new(StdRng::seed_from_u64(seed));
        let graph = generator.generate_graph();
        let mut session = Session::create(&graph.format_script(seed % 2 == 0)).await;
        for _ in 0..QUERIES_PER_GRAPH {
            let query = generator.generate_query();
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
            operators.extend(plan.iter().map(|row| row[0].as_str().unwrap().trim().to_owned()));
        }
    }
    assert!(
        non_empty_count * 4 > graph_count as usize * QUERIES_PER_GRAPH,
        "only {non_empty_count} results have rows"
    );
    let scans = ["KeyLookup", "KeyRangeScan", "IndexScan", "TableScan", "Choose", "Endpoints"];
    for operator in scans.into_iter().chain([
        "Expand",
        "ExpandInto",
        "TraverseNodes",
        "TraversePaths",
        "ShortestPath",
    ]) {
        assert!(operators.contains(operator), "no plan has {operator}");
    }
}
