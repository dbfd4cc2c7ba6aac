//! Random statements as jobs, compared with the same statements as ordinary commits.

use zograph::Runtime;

use super::update_jobs::{get_version, run_beside_inserts};
use super::updates::{compare_with_commit, create_graph, run_statement};

const STATEMENT_COUNT: u64 = 24;

/// Each scans `n`.
const SCANS: [&str; 6] = [
    "MATCH (n:N)",
    "MATCH (n:N) WHERE n.v = head(COLLECT { MATCH (o:N) RETURN min(o.v) })",
    "MATCH (n:N) WHERE n.id IN COLLECT { MATCH (o:N) WHERE o.id >= 1000 RETURN o.id - 900 }",
    "MATCH (n:N) WHERE n.v > COUNT { MATCH (o:N {id: 5}) } * 8",
    "WITH [2, 9] AS values MATCH (n:N) WHERE n.v IN [x IN values | x]",
    "WITH 9 AS value MATCH (first:N {v: value}) WITH first AS n",
];
const SCAN_WRITES: [&str; 3] =
    ["SET n.s = 'new'", "SET n.v = n.v + 1, n.s = toString(n.v)", "REMOVE n.s"];

/// Each binds the nodes `n` and `m`, the edge `e`, the owned node `p` and the value `old`.
const PATTERNS: [&str; 3] = [
    "MATCH (n:N)-[e]->(m) OPTIONAL MATCH (p:Part {n: n.id}) WITH *, m.v AS old",
    "MATCH (p:Part) MATCH (n:N {id: p.n})-[e]-(m) WITH *, coalesce(e.w / 3, m.v) AS old WHERE n.v < 4",
    "UNWIND [0, 1] AS round MATCH (n:N {id: 3})-[e]->(m), (p:Part) UNWIND range(1, 4) AS copy
     WITH *, CASE WHEN round = 1 AND p.id > 280 THEN m.v END AS old",
];
const WRITES: [&str; 6] = [
    "SET m.v = -1, p.v = old",
    "SET e.w = old, m.v = m.v + 1",
    "SET p.v = COUNT { (m)--() } + old",
    "DETACH DELETE n",
    "DELETE e",
    "DELETE p",
];
const RESULTS: [&str; 7] = [
    "",
    "RETURN sum(e.w)",
    "RETURN max(p.id)",
    "RETURN sum(m.v), sum(old)",
    "RETURN e, p LIMIT 3",
    "WITH * MATCH (m)-[e]-(n) RETURN count(*)",
    "WITH DISTINCT p MATCH (p) RETURN sum(p.v)",
];

fn choose_option(runtime: &Runtime, options: &[&'static str]) -> &'static str {
    options[runtime.generate_u64() as usize % options.len()]
}

#[tokio::test(start_paused = true)]
async fn a_random_job_equals_the_ordinary_commit() {
    let mut success_count = 0;
    for seed in 0..STATEMENT_COUNT {
        let runtime = Runtime::seeded(seed);
        let second_writes = ["", "", "DETACH DELETE n", "DELETE e", "SET m.s = toString(m.v)"];
        let parts = [&PATTERNS[..], &WRITES, &second_writes, &RESULTS];
        let text = parts.map(|options| choose_option(&runtime, options)).join(" ");
        let (harness, writer) = create_graph(seed).await;
        let base = get_version(&writer).await;
        let outcome = run_statement(&harness.database, "main", &text, true).await;
        success_count += u64::from(outcome.is_ok());
        compare_with_commit(&harness, &text, base, outcome).await;
    }
    assert!(2 * success_count > STATEMENT_COUNT, "only {success_count} statements succeeded");
}

#[tokio::test(start_paused = true)]
async fn a_random_job_beside_inserts_is_serialized_after_them() {
    for (seed, scan) in (0..).zip(SCANS) {
        let text = format!("{scan} {}", choose_option(&Runtime::seeded(seed), &SCAN_WRITES));
        let (harness, outcome) = run_beside_inserts(&text).await;
        let response = outcome.unwrap_or_else(|error| panic!("{text}: {error}"));
        compare_with_commit(&harness, &text, response.version - 1, Ok(response)).await;
    }
}
