//! `CREATE`, `MERGE`, `SET`, `REMOVE` and `DELETE` on typed tables.

use serde_json::json;
use zograph_commit::ErrorCode;

use crate::harness::Session;

const SCRIPT: &str = "
    CREATE NODE TABLE File(path STRING PRIMARY KEY, size INT64 NOT NULL, score DOUBLE, day DATE, language STRING DEFAULT 'py');
    CREATE REL TABLE Imports(FROM File TO File, line INT64);
    CREATE INDEX ON File(size);
    CREATE (:File {path: 'a', size: 1})-[:Imports {line: 3}]->(:File {path: 'b', size: 2});";

#[tokio::test]
async fn later_clauses_and_the_result_see_earlier_writes() {
    let mut session = Session::create(SCRIPT).await;
    let text = "MATCH (a:File {path: 'a'}), (same:File {size: 1}) UNWIND range(1, 3) AS step SET a.size = same.size * 2
                WITH DISTINCT a MATCH (found:File {size: 8}) SET found += {score: 1, day: '2024-01-02'} REMOVE a.language RETURN [a]";
    let expected = json!({"_label": "File", "path": "a", "size": 8, "score": 1.0, "day": "2024-01-02", "language": null});
    assert_eq!(session.get_rows(text).await, json!([[[expected]]]));
    assert_eq!(session.get_rows("MATCH (f:File {size: 1}) RETURN f").await, json!([]));
}

#[tokio::test]
async fn a_write_is_invisible_to_the_match_before_it_and_ignores_a_later_limit() {
    let mut session = Session::create(SCRIPT).await;
    assert_eq!(
        session
            .get_rows(
                "MATCH (f:File) CREATE (g:File {path: f.path + 'x', size: 0}) RETURN g LIMIT 0"
            )
            .await,
        json!([])
    );
    assert_eq!(
        session.get_rows("MATCH (f:File) RETURN f.path").await,
        json!([["a"], ["ax"], ["b"], ["bx"]])
    );
}

#[tokio::test]
async fn merge_sees_its_own_rows_and_fills_required_columns_on_create() {
    let mut session = Session::create(SCRIPT).await;
    let text = "UNWIND ['a', 'c', 'c'] AS path MERGE (f:File {path: path}) ON CREATE SET f.size = 10 ON MATCH SET f.size = f.size + 1
                WITH f MATCH (b:File {path: 'b'}) MERGE p = (f)-[i:Imports]-(b) RETURN f.size, f.language, i.line, length(p)";
    assert_eq!(
        session.get_rows(text).await,
        json!([[2, "py", 3, 1], [11, "py", null, 1], [11, "py", null, 1]])
    );
    assert_eq!(
        session.get_rows("MATCH ()-[i:Imports]->() RETURN i.from, i.to").await,
        json!([["a", "b"], ["c", "b"]])
    );
}

#[tokio::test]
async fn merge_finds_the_values_that_it_has_converted_from_strings() {
    let script = "CREATE NODE TABLE Day(day DATE PRIMARY KEY);
        CREATE NODE TABLE Run(_id INT64 PRIMARY KEY, start TIMESTAMP, hashes BLOB[]);
        CREATE REL TABLE During(FROM Run TO Day, _id INT64 PRIMARY KEY, hash BLOB);
        CREATE INDEX ON Run(start);";
    let mut session = Session::create(script).await;
    let text = "MERGE (d:Day {day: $day}) MERGE (r:Run {start: $start, hashes: ['aGk=']})
        MERGE (r)-[:During {hash: 'aGk='}]->(d)";
    for start in ["2024-01-02T00:00:00Z", "2024-01-02T01:00:00+01:00"] {
        session.run_statement(text, json!({"day": "2024-01-02", "start": start})).await.unwrap();
    }
    let counts = "RETURN COUNT { (:Day) }, COUNT { (:Run) }, COUNT { ()-->() }";
    assert_eq!(session.get_rows(counts).await, json!([[1, 1, 1]]));
    let error = session.get_error("MERGE (:Day {day: 'today'})").await;
    assert!(error.message.contains("YYYY-MM-DD"), "{error}");
}

#[tokio::test]
async fn comparisons_find_the_values_that_were_written_as_strings() {
    for index in ["", "CREATE INDEX ON Run(day);"] {
        let mut session = Session::create(&format!(
            "CREATE NODE TABLE Run(id INT64 PRIMARY KEY, day DATE, hashes BLOB[], note STRING); {index}
            CREATE (:Run {{id: 1, day: '2024-01-02', hashes: ['aGk='], note: '2024-01-02'}}),
                (:Run {{id: 2, day: '2024-02-01'}});"
        ))
        .await;
        for condition in [
            "{day: '2024-01-02'})",
            ") WHERE r.day = '2024-01-02'",
            ") WHERE r.day = date('2024-01-02')",
            ") WHERE '2024-02-01' <> r.day",
            ") WHERE '2024-01-01' < r.day <= '2024-01-31'",
            ") WHERE r.day IN ['2023-01-01', '2024-01-02']",
            ") WHERE 'aGk=' IN r.hashes",
            ") WHERE r.hashes = ['aGk=']",
            ") WHERE r.note = '2024-01-02'",
        ] {
            let text = format!("MATCH (r:Run {condition} RETURN r.id");
            assert_eq!(session.get_rows(&text).await, json!([[1]]), "{index} {text}");
        }
    }
}

#[tokio::test]
async fn refused_writes_name_their_cause_and_change_nothing() {
    let mut session = Session::create(SCRIPT).await;
    let dump = "MATCH (f) OPTIONAL MATCH (f)-[i]->() RETURN f, i";
    let before = session.get_rows(dump).await;
    let cases = [
        (
            "CREATE (:File {path: 'z', size: 1}), (:File {path: 'a', size: 1})",
            ErrorCode::Conflict,
            "already exists",
        ),
        ("MATCH (a)-->(b) CREATE (a)-[:Imports]->(b)", ErrorCode::Conflict, "already exists"),
        ("MATCH (f:File {path: 'b'}) DELETE f", ErrorCode::ConstraintViolation, "has edges"),
        ("CREATE (:File {path: 'z'})", ErrorCode::InvalidRequest, "\"size\""),
        ("CREATE (:File {size: 1})", ErrorCode::InvalidRequest, "\"path\""),
        ("MATCH (f:File) REMOVE f.size", ErrorCode::InvalidRequest, "not nullable"),
        ("MATCH (f:File) SET f = {score: 1}", ErrorCode::InvalidRequest, "not nullable"),
        ("MATCH (f:File) SET f.size = 'large'", ErrorCode::InvalidRequest, "int64"),
        ("MATCH (f:File) SET f.day = '2024-02-30'", ErrorCode::InvalidRequest, "YYYY-MM-DD"),
        ("MATCH (f:File) SET f.path = 'z'", ErrorCode::InvalidRequest, "cannot change"),
        ("MATCH (f:File) SET f += {owner: 'x'}", ErrorCode::InvalidRequest, "no column \"owner\""),
        ("MATCH (f:File) SET f:Other", ErrorCode::InvalidRequest, "one label"),
        ("CREATE ()", ErrorCode::InvalidRequest, "needs a label"),
        (
            "MATCH (a)-[i]->() DETACH DELETE a SET i.line = 1",
            ErrorCode::InvalidRequest,
            "has deleted",
        ),
        (
            "MATCH (a)-->(b) DETACH DELETE a CREATE (b)-[:Imports]->(a)",
            ErrorCode::InvalidRequest,
            "has deleted",
        ),
        ("MATCH (a)-->() DETACH DELETE a RETURN a.size", ErrorCode::InvalidRequest, "has deleted"),
    ];
    for (text, code, cause) in cases {
        let error = session.get_error(text).await;
        assert!(error.code == code && error.message.contains(cause), "{text}: {error:?}");
    }
    assert_eq!(session.get_rows(dump).await, before);
}

#[tokio::test]
async fn deletion_removes_edges_in_both_directions_and_index_entries() {
    for text in [
        "MATCH (a)-[i]->() DELETE a, i",
        "MATCH (a {size: 1}) DETACH DELETE a",
        "MATCH (a {size: 1}) DELETE a DETACH DELETE a",
    ] {
        let mut session = Session::create(SCRIPT).await;
        session.get_rows(text).await;
        let counts = "RETURN COUNT { (:File) }, COUNT { (:File {size: 1}) }, COUNT { ()-->() }, COUNT { (:File {path: 'b'})<--() }";
        assert_eq!(session.get_rows(counts).await, json!([[1, 0, 0, 0]]), "{text}");
    }
}

#[tokio::test]
async fn generated_keys_allow_equal_nodes_and_parallel_edges() {
    let script = "CREATE NODE TABLE Note(_id INT64 PRIMARY KEY, text STRING); CREATE REL TABLE Cites(FROM Note TO Note, _id INT64 PRIMARY KEY);";
    let mut session = Session::create(script).await;
    for _ in 0..2 {
        session
            .get_rows(
                "CREATE (a:Note {text: 'x'})-[:Cites]->(b:Note {text: 'x'}), (a)-[:Cites]->(b)",
            )
            .await;
    }
    let text = "MATCH (a)-[c:Cites]->() RETURN count(DISTINCT a), count(DISTINCT c), collect(DISTINCT properties(a))";
    assert_eq!(session.get_rows(text).await, json!([[2, 4, [{"text": "x"}]]]));
}

#[tokio::test]
async fn the_values_of_one_set_are_evaluated_before_any_is_assigned() {
    let script = "CREATE NODE TABLE P(id INT64 PRIMARY KEY, a INT64, b INT64);
        CREATE REL TABLE R(FROM P TO P, a INT64, b INT64); CREATE INDEX ON P(a);
        CREATE (:P {id: 1, a: 1, b: 2})-[:R {a: 5, b: 6}]->(:P {id: 2, a: 3, b: 4});";
    let cases = [
        ("SET n.a = n.b, n.b = n.a", [2, 1, 3, 4, 5, 6]),
        ("SET n.a = n.b SET n.b = n.a", [2, 2, 3, 4, 5, 6]),
        ("SET n['a'] = n.b, n['b'] = n['a']", [2, 1, 3, 4, 5, 6]),
        ("SET r.a = r.b, r.b = r.a", [1, 2, 3, 4, 6, 5]),
        ("SET n.a = m.a, m.a = r.a, r.a = n.a", [3, 2, 5, 4, 1, 6]),
        ("SET n += {a: n.b}, n += {b: n.a}", [2, 1, 3, 4, 5, 6]),
        ("SET n = m {.a, .b}, m = n {.a, .b}", [3, 4, 1, 2, 5, 6]),
        ("SET n += r, r += n {.a, .b}", [5, 6, 3, 4, 1, 2]),
        ("SET n.a = 7, n.a = n.a + 1, n.b = COUNT { (:P {a: 1}) }", [2, 1, 3, 4, 5, 6]),
        ("MERGE (o:P {id: 1}) ON MATCH SET o.a = n.b, o.b = n.a", [2, 1, 3, 4, 5, 6]),
        ("MERGE (o:P {id: 1}) ON MATCH SET o.a = 9 ON MATCH SET o.b = o.a", [9, 9, 3, 4, 5, 6]),
        ("MERGE (o:P {id: 3}) ON CREATE SET n.a = n.b, n.b = n.a", [2, 1, 3, 4, 5, 6]),
        ("UNWIND [1, 2] AS step SET n.a = n.b, n.b = n.a + n.b", [3, 5, 3, 4, 5, 6]),
    ];
    for (clauses, expected) in cases {
        let mut session = Session::create(script).await;
        session.get_rows(&format!("MATCH (n)-[r]->(m) {clauses}")).await;
        let rows = session.get_rows("MATCH (n)-[r]->(m) RETURN n.a, n.b, m.a, m.b, r.a, r.b").await;
        assert_eq!(rows, json!([expected]), "{clauses}");
    }
}

#[tokio::test]
async fn a_repeated_set_of_an_equal_value_needs_no_further_memory() {
    let mut session = Session::create(&format!(
        "CREATE NODE TABLE File(id INT64 PRIMARY KEY, generation INT64, text STRING);
        CREATE (:File {{id: 1, text: '{}'}});",
        "x".repeat(500_000)
    ))
    .await;
    let query = "MATCH (f:File) UNWIND range(1, 600) AS i SET f.generation = i / 300
        RETURN f.generation, count(*)";
    assert_eq!(session.get_rows(query).await, json!([[2, 600]]));
}

#[tokio::test]
async fn merge_refuses_a_string_that_its_column_converts_to_nan() {
    let script =
        "CREATE NODE TABLE Score(id INT64 PRIMARY KEY, x DOUBLE, xs DOUBLE[], name STRING);";
    let mut session = Session::create(script).await;
    for property in ["x: 'NaN'", "xs: ['NaN']"] {
        let error = session.get_error(&format!("MERGE (:Score {{id: 1, {property}}})")).await;
        assert!(error.message.contains("with null or NaN"), "{error}");
    }
    let merge = "MERGE (s:Score {id: 1, name: 'NaN', x: 'Infinity'}) RETURN s.name";
    for _ in 0..2 {
        assert_eq!(session.get_rows(merge).await, json!([["NaN"]]));
    }
}
