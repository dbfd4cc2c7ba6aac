//! `CALL { }`: scopes, cardinality, writes and errors. `reference` has the property tests.

use serde_json::json;
use zograph_commit::ErrorCode;

use crate::harness::Session;

const SCRIPT: &str = "
    CREATE NODE TABLE File(path STRING PRIMARY KEY, size INT64);
    CREATE REL TABLE Imports(FROM File TO File);
    CREATE (a:File {path: 'a', size: 1})-[:Imports]->(b:File {path: 'b', size: 2}),
           (a)-[:Imports]->(c:File {path: 'c', size: 3}), (b)-[:Imports]->(c);";

#[tokio::test]
async fn subqueries_return_rows_for_each_input_row() {
    let mut session = Session::create(SCRIPT).await;
    let largest = "{ MATCH (f)-->(g) RETURN g ORDER BY g.size DESC LIMIT 1 } RETURN f.path, g.path";
    for (text, expected) in [
        (format!("MATCH (f:File) CALL (f) {largest}"), json!([["a", "c"], ["b", "c"]])),
        (format!("MATCH (f:File) CALL (*) {largest}"), json!([["a", "c"], ["b", "c"]])),
        (
            format!("MATCH (f:File) OPTIONAL CALL (f) {largest}"),
            json!([["a", "c"], ["b", "c"], ["c", null]]),
        ),
        // Without an import, the inner `f` is another variable.
        (format!("MATCH (f:File) CALL {largest}"), json!([["a", "c"], ["b", "c"], ["c", "c"]])),
    ] {
        assert_eq!(session.get_rows(&text).await, expected, "{text}");
    }
    for (text, expected) in [
        (
            "CALL { RETURN 2 AS x UNION RETURN 1 AS x UNION RETURN 2 AS x } RETURN x ORDER BY x",
            json!([[1], [2]]),
        ),
        (
            "CALL { RETURN 1 AS x, 2 AS y UNION ALL RETURN 3 AS y, 4 AS x } RETURN *",
            json!([[1, 2], [4, 3]]),
        ),
        (
            "UNWIND [1, 2] AS x CALL { WITH x UNWIND [10] AS y RETURN * } RETURN *",
            json!([[1, 10], [2, 10]]),
        ),
        (
            "UNWIND [1, 2] AS x CALL (x) { WITH count(*) AS n RETURN n + x AS y } RETURN y",
            json!([[2], [3]]),
        ),
        (
            "MATCH (f) CALL { WITH f MATCH (f)-->(g) RETURN count(g) AS n } RETURN f.path, n",
            json!([["a", 2], ["b", 1], ["c", 0]]),
        ),
        (
            "CALL { MATCH (f:File {path: 'a'}) RETURN f } MATCH (f)-->(g) RETURN g.path",
            json!([["b"], ["c"]]),
        ),
        (
            "MATCH (f) WHERE EXISTS { CALL (f) { MATCH (f)<--(g) RETURN g } } RETURN f.path",
            json!([["b"], ["c"]]),
        ),
        ("CALL { CALL show_tables() YIELD name RETURN count(name) AS n } RETURN n", json!([[2]])),
        (
            "UNWIND range(1, 20) AS x CALL { RETURN rand() AS r } RETURN count(DISTINCT r)",
            json!([[20]]),
        ),
    ] {
        assert_eq!(session.get_rows(text).await, expected, "{text}");
    }
}

#[tokio::test]
async fn an_uncorrelated_subquery_runs_at_most_twice_unless_its_result_is_too_large() {
    let mut session = Session::create("").await;
    let text =
        "UNWIND range(1, 5) AS x CALL { UNWIND range(1, 20000) AS y RETURN y } RETURN sum(y)";
    for (memory_bytes, run_count) in [(64 << 20, 2), (1 << 20, 5)] {
        session.limits.memory_bytes = memory_bytes;
        assert_eq!(session.get_rows(text).await, json!([[5 * 10_000 * 20_001]]));
        let profile = session.get_rows(&format!("PROFILE {text}")).await;
        assert_eq!(
            [&profile[2][0], &profile[2][2]],
            [&json!("  Unwind"), &json!(run_count * 20_000)]
        );
    }
}

#[tokio::test]
async fn each_run_of_a_subquery_sees_the_writes_of_the_earlier_runs() {
    let mut session = Session::create(SCRIPT).await;
    for (text, expected) in [
        (
            "UNWIND [1, 2, 3] AS x CALL { MATCH (f:File {path: 'a'}) SET f.size = f.size * 2 RETURN f.size AS size } RETURN size",
            json!([[2], [4], [8]]),
        ),
        // A subquery without `RETURN` passes each row on once, whatever it matches.
        (
            "MATCH (f:File) CALL (f) { MATCH (f)-->(g) SET g.size = g.size + 10 } RETURN f.size",
            json!([[8], [12], [23]]),
        ),
        (
            "UNWIND ['d', 'e'] AS p CALL (p) { CREATE (:File {path: p}) WITH 1 AS one MATCH (f:File) RETURN count(f) AS n } RETURN n",
            json!([[4], [5]]),
        ),
        (
            "UNWIND [1, 2] AS x OPTIONAL CALL { MATCH (f:File {path: 'd'}) DELETE f RETURN 1 AS n } RETURN x, n",
            json!([[1, 1], [2, null]]),
        ),
        ("CALL { CREATE (:File {path: 'f'}) UNION CREATE (:File {path: 'g'}) }", json!([])),
        (
            "CALL { MERGE (f:File {path: 'h'}) RETURN f UNION MERGE (f:File {path: 'h'}) RETURN f } RETURN f.path",
            json!([["h"]]),
        ),
        (
            "MATCH (f:File {path: 'a'}), (g:File) CALL (f) { MATCH (f)-->(h) DETACH DELETE h, f }",
            json!([]),
        ),
        ("MATCH (f:File) RETURN collect(f.path)", json!([[["e", "f", "g", "h"]]])),
    ] {
        assert_eq!(session.get_rows(text).await, expected, "{text}");
    }
    let error =
        session.get_error("UNWIND ['x', 'e'] AS p CALL (p) { CREATE (:File {path: p}) }").await;
    assert_eq!(error.code, ErrorCode::Conflict);
}

#[tokio::test]
async fn invalid_subqueries_name_their_cause() {
    let mut session = Session::create(SCRIPT).await;
    for (text, cause) in [
        ("MATCH (f) CALL { RETURN f.path AS p } RETURN p", "`f` is not defined"),
        ("MATCH (f) CALL (g) { RETURN 1 AS p } RETURN p", "`g` is not defined"),
        ("MATCH (f) CALL () { WITH f RETURN 1 AS p } RETURN p", "`f` is not defined"),
        ("CALL { MATCH (f) RETURN 1 AS p } RETURN f", "`f` is not defined"),
        ("MATCH (f) CALL (f) { RETURN f } RETURN f", "already defines"),
        ("MATCH (f) CALL { WITH f RETURN * } RETURN f", "not imported"),
        ("CALL { MATCH (f) RETURN f.path } RETURN 1", "needs AS"),
        ("CALL { MATCH (f) } RETURN 1", "must end with RETURN"),
        ("CALL { CREATE (f:File {path: 'x'}) RETURN f }", "must end with RETURN"),
        ("CALL { RETURN 1 AS x UNION RETURN 1 AS y } RETURN x", "same column names"),
        ("RETURN EXISTS { CALL { CREATE (:File {path: 'x'}) } }", "cannot write"),
    ] {
        let error = session.get_error(text).await;
        assert!(error.message.contains(cause), "{text}: {error}");
    }
}

#[tokio::test]
async fn the_deepest_subqueries_run_and_deeper_ones_are_refused() {
    let mut session = Session::create(SCRIPT).await;
    let nest = |depth, body: &str, suffix: &str| {
        format!("{}{body}{}", "CALL { ".repeat(depth), format!(" }} {suffix}").repeat(depth))
    };
    assert_eq!(session.get_rows(&nest(63, "RETURN 1 AS x", "RETURN x")).await, json!([[1]]));
    session.get_rows(&nest(62, "CREATE (:File {path: 'x'})", "")).await;
    let long_suffix = format!("{} RETURN x", "WITH x WHERE true ".repeat(50));
    for text in [nest(65, "RETURN 1 AS x", "RETURN x"), nest(60, "RETURN 1 AS x", &long_suffix)] {
        assert_eq!(session.get_error(&text).await.code, ErrorCode::LimitExceeded);
    }
}
