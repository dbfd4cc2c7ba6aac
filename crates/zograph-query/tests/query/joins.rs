//! Hash joins, compared with the nested loops that the same equality gets when it is negated twice.

use serde_json::json;

use crate::harness::Session;
use crate::plans::measure_max_row_count;

const COLUMNS: [&str; 9] =
    ["integer", "float", "text", "date_text", "day", "time", "flag", "integers", "absent"];

const TYPED_SCRIPT: &str = "
    CREATE NODE TABLE N(id INT64 PRIMARY KEY, integer INT64, float DOUBLE, text STRING, date_text STRING,
                        day DATE, time TIMESTAMP, flag BOOL, integers INT64[], absent INT64);
    UNWIND range(0, 13) AS id
    CREATE (:N {id: id,
        integer: [null, 0, 1, 9007199254740993, 9007199254740992, 9223372036854775807, -1][id % 7],
        float: [null, 0.0, -0.0, 1.0, 0.0 / 0.0, 1.0 / 0.0, 9007199254740992.0, 9223372036854775808.0, 0.5][id % 9],
        text: [null, '', '1', 'NaN', 'Infinity', '2024-01-01'][id % 6],
        date_text: [null, '2024-01-01', '2024-01-02T05:00:00+05:00'][id % 3],
        day: [null, '2024-01-01', '2024-01-02', '2024-01-03'][id % 4],
        time: [null, '2024-01-01T00:00:00Z', '2024-01-01T12:00:00Z', '2024-01-02T00:00:00Z', null][id % 5],
        flag: [null, true, false][id % 3], integers: [null, [1], [1, 2], [1]][id % 4]});";

const LARGE_SCRIPT: &str = "
    CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64);
    UNWIND range(0, 19999) AS id CREATE (:N {id: id, v: id / 2});";

#[tokio::test]
async fn every_pair_of_types_has_the_rows_order_and_errors_of_a_nested_loop() {
    let mut session = Session::create(TYPED_SCRIPT).await;
    let derived = ["duration({days: @.id % 3})", "[@.float]", "{x: @.day}", "toString(@.day)", "@"];
    let columns = COLUMNS.iter().map(|column| format!("@.{column}"));
    let mixed = "[@.integer, @.text, @.day][@.id % 3]";
    let terms: Vec<_> = columns.chain(derived.into_iter().chain([mixed]).map(Into::into)).collect();
    let (mut match_count, mut error_count) = (0, 0);
    for (left, right) in terms.iter().flat_map(|left| terms.iter().map(move |it| (left, it))) {
        let equality = format!("{} = {}", left.replace('@', "a"), right.replace('@', "b"));
        let mut results = Vec::new();
        for (predicate, is_join) in [(format!("NOT NOT {equality}"), false), (equality, true)] {
            // The first row, which scans, has only nulls.
            let text = format!("MATCH (a:N) MATCH (b:N) WHERE {predicate} RETURN a.id, b.id");
            let plan = session.get_rows(&format!("EXPLAIN {text}")).await;
            assert_eq!(plan.to_string().contains("HashJoin"), is_join, "{text}");
            results.push(session.run_statement(&text, json!({})).await.map_err(|it| it.code));
        }
        assert_eq!(results[0], results[1], "{left} = {right}");
        match_count += usize::from(results[0].as_ref().is_ok_and(|rows| !rows.is_empty()));
        error_count += usize::from(results[0].is_err());
    }
    assert!(match_count > 20 && error_count > 10, "{match_count} matches, {error_count} errors");
}

#[tokio::test]
async fn a_join_takes_linear_work_in_any_clause() {
    let mut session = Session::create(LARGE_SCRIPT).await;
    for (clause, expected) in [
        (", (b:N) WHERE a.v = b.v", 40_000),
        (", (b:N) WHERE a.v % 2 = b.v % 2 AND b.v = a.id * 1.0", 10_000),
        ("OPTIONAL MATCH (b:N {v: a.id})", 30_000),
        ("WHERE NOT EXISTS { MATCH (b:N) WHERE b.v = a.id }", 10_000),
        (
            "MATCH (b:N {v: a.v}) WHERE b.id < COUNT { MATCH (c:N), (d:N {v: c.v}) WHERE c.id < 3 AND d.id < 4 }",
            12,
        ),
    ] {
        let text = format!("MATCH (a:N) {clause} RETURN count(*)");
        let text = text.replace("(a:N) MATCH", "(a:N) WHERE a.id < 20 MATCH");
        assert_eq!(session.get_rows(&text).await, json!([[expected]]), "{text}");
        let row_count = measure_max_row_count(&mut session, &text).await;
        assert!(row_count <= 60_000, "{text}: an operator returned {row_count} rows");
    }
}

#[tokio::test]
async fn a_join_scans_if_its_table_exceeds_the_memory_or_its_key_fails() {
    let mut session = Session::create(LARGE_SCRIPT).await;
    let prefix = "UNWIND [1, 2, 5] AS x MATCH (b:N) WHERE";
    let text = format!("{prefix} b.v > 0 AND 10 / b.v = x RETURN count(*)");
    assert_eq!(session.get_rows(&text).await, json!([[16]]));
    session.limits.memory_bytes = 2 << 20;
    let text = format!("PROFILE {prefix} b.v = x RETURN b.id");
    let profile = session.get_rows(&text).await;
    assert_eq!(
        [&profile[1][0], &profile[1][2], &profile[2][2]],
        [&json!("HashJoin"), &json!(60_000), &json!(6)]
    );
}

#[tokio::test]
async fn a_join_sees_the_earlier_writes_of_its_query() {
    let mut session = Session::create(
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY, v INT64); CREATE (:N {id: 0, v: 0});",
    )
    .await;
    let text = "UNWIND [1, 2, 3, 3, 2, 4, 4] AS x MERGE (n:N {v: x, id: x}) WITH DISTINCT n
                MATCH (m:N) WHERE m.v = n.v - 1 SET m.v = 9
                WITH n MATCH (k:N) WHERE k.v = n.id + 5 RETURN n.id, count(k)";
    assert_eq!(session.get_rows(text).await, json!([[4, 4]]));
    let text = "UNWIND [7, 7, 7, 8, 8] AS x MATCH (n:N {id: 4})
                SET n.v = COUNT { MATCH (m:N) WHERE m.v = x + 1 } RETURN DISTINCT n.v";
    assert_eq!(session.get_rows(text).await, json!([[4]]));
}
