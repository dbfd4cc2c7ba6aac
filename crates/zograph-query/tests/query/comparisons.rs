//! Dates, timestamps and bytes compared with strings, by every route to a comparison.

use serde_json::json;
use zograph_commit::ErrorCode;

use crate::harness::Session;

/// Each route matches one row if the string `RIGHT` equals the stored value.
const ROUTES: [&str; 27] = [
    "MATCH (n:N {v: RIGHT})",
    "MATCH (n:K {v: RIGHT})",
    "MATCH (:N)-[:ToKey]->(:K {v: RIGHT})",
    "MATCH ()-[r:ToKey {to: RIGHT}]->()",
    "MATCH ()-[:R {v: RIGHT}]->()",
    "MATCH ()-[:R* {v: RIGHT}]->()",
    "MATCH (n:N) WHERE RIGHT = n.v",
    "MATCH (n:N) WHERE NOT n.v <> RIGHT",
    "MATCH (n:N) WHERE RIGHT <= n.v <= RIGHT",
    "MATCH (n:N) WHERE n.v IN [null, RIGHT]",
    "MATCH (n:N) WHERE RIGHT IN n.list",
    "MATCH (n:N) WHERE n.list = [RIGHT] AND n.list[0] >= RIGHT AND n['v'] <= RIGHT",
    "MATCH (n:N) WHERE {a: n.v} = {a: RIGHT} AND properties(n).v = RIGHT",
    "MATCH (n:N) WHERE n.v IS NOT NULL AND nullIf(n.v, RIGHT) IS NULL",
    "MATCH (n:N) WHERE CASE n.v WHEN RIGHT THEN true END",
    "MATCH (n:N) WHERE coalesce(n.v, null) >= RIGHT",
    "MATCH (n:N) WITH n.v AS v WHERE v >= RIGHT",
    "MATCH (n:N) WITH max(n.v) AS v, collect(n.v) AS list WHERE v = RIGHT AND RIGHT IN list",
    "UNWIND [{v: RIGHT}] AS row MATCH (n:N {v: row.v})",
    "UNWIND [RIGHT] AS v MATCH (n:N) WHERE n.v >= v",
    "MATCH p = ()-[:R]->() WHERE any(n IN nodes(p) WHERE n.v = RIGHT)",
    "MATCH p = ()-[:R*]->() WHERE all(r IN relationships(p) WHERE r.v >= RIGHT)",
    "MATCH p = shortestPath((:N {id: 1})-[:R*]->(:N {id: 2})) WHERE all(r IN relationships(p) WHERE r.v <= RIGHT)",
    "MATCH ()-[r:R]->() WHERE startNode(r).v = RIGHT",
    "MATCH (n:N) WHERE any(m IN [(n)<--(m) | m] WHERE m.v = RIGHT)",
    "MATCH (n:N) WHERE reduce(found = false, v IN n.list | found OR v = RIGHT)",
    "MATCH (n:N) WHERE RIGHT IN COLLECT { MATCH (n)-[r:R]->() RETURN r.v }",
];

async fn create_graph(column_type: &str, value: &str, has_indexes: bool) -> Session {
    let indexes = if has_indexes { "CREATE INDEX ON N(v); CREATE INDEX ON R(v);" } else { "" };
    Session::create(&format!(
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY, v {column_type}, list {column_type}[], text STRING);
         CREATE NODE TABLE K(v {column_type} PRIMARY KEY);
         CREATE REL TABLE R(FROM N TO N, v {column_type}); CREATE REL TABLE ToKey(FROM N TO K);
         CREATE INDEX ON N(text); {indexes}
         CREATE (n:N {{id: 1, v: '{value}', list: ['{value}'], text: '{value}'}})-[:R {{v: '{value}'}}]->(:N {{id: 2}}),
             (n)-[:ToKey]->(:K {{v: '{value}'}});"
    ))
    .await
}

#[tokio::test]
async fn every_route_converts_a_string_or_refuses_it() {
    let timestamps = [
        "2024-06-01",
        "2024-06-01T00:00:00",
        "2024-06-01 00:00",
        "2024-06-01T02:00:00.000000000+02:00",
        "2024-05-31T20:00[America/New_York]",
    ];
    let invalid_timestamps = ["", "2024-6-1", "2024-06", "2024-02-30", "2016-12-31T23:59:60Z"];
    let cases: [(_, _, &[_], &[_]); 3] = [
        ("DATE", "2024-06-01", &timestamps, &invalid_timestamps),
        ("TIMESTAMP", "2024-06-01T00:00:00Z", &timestamps, &invalid_timestamps),
        ("BLOB", "aGk=", &["aGk="], &["hi", "aGk"]),
    ];
    for (column_type, value, equal_texts, invalid_texts) in cases {
        for has_indexes in [false, true] {
            let mut session = create_graph(column_type, value, has_indexes).await;
            for (route, text) in itertools::iproduct!(ROUTES, [equal_texts, invalid_texts].concat())
            {
                for right in [&format!("'{text}'"), "$v"] {
                    let query = format!("{} RETURN count(*)", route.replace("RIGHT", right));
                    let result = session.run_statement(&query, json!({"v": text})).await;
                    let expected = match equal_texts.contains(&text) {
                        true => Ok(json!([[1]])),
                        false => Err(ErrorCode::InvalidRequest),
                    };
                    let actual = result.map(|rows| json!(rows)).map_err(|error| error.code);
                    assert_eq!(actual, expected, "{column_type} {has_indexes} {text:?}: {query}");
                }
            }
        }
    }
}

#[tokio::test]
async fn comparisons_that_could_never_match_are_refused() {
    for has_indexes in [false, true] {
        let mut session = create_graph("TIMESTAMP", "2024-06-01T00:00:00Z", has_indexes).await;
        for (predicate, cause) in [
            ("n.v > 1700000000000", "a number cannot be compared"),
            ("n.id = date('2024-06-01')", "a number cannot be compared"),
            ("n.v STARTS WITH '2024'", "toString()"),
            ("n.v CONTAINS '06'", "toString()"),
            ("n.v =~ '2024.*'", "toString()"),
            ("n.text = datetime('2024-06-01')", "a string column cannot be compared"),
            ("n.text + '' < duration('P1D')", "is not a duration"),
        ] {
            let error = session.get_error(&format!("MATCH (n:N) WHERE {predicate} RETURN n")).await;
            assert!(error.message.contains(cause), "{predicate}: {error}");
        }
        let join = "MATCH (k:K) MATCH (n:N {text: k.v}) RETURN n.id";
        assert_eq!(session.get_rows(join).await, json!([[1]]));
    }
}

#[tokio::test]
async fn a_property_with_several_types_takes_a_string_meant_for_any_of_them() {
    let mut session = Session::create(
        "CREATE NODE TABLE Day(id DATE PRIMARY KEY, note STRING); CREATE NODE TABLE File(id STRING PRIMARY KEY);
         CREATE (:Day {id: '2024-06-01', note: 'x'}), (:File {id: 'a.py'});",
    )
    .await;
    for (predicate, expected) in [
        ("n.id = 'a.py'", "a.py"),
        ("n.id STARTS WITH 'a'", "a.py"),
        ("n.id = '2024-06-01T00:00Z'", "2024-06-01"),
        ("n.id >= date('2024-01-01')", "2024-06-01"),
        ("any(key IN keys(n) WHERE n[key] = 'x')", "2024-06-01"),
    ] {
        let rows = session.get_rows(&format!("MATCH (n) WHERE {predicate} RETURN n.id")).await;
        assert_eq!(rows, json!([[expected]]), "{predicate}");
    }
}
