//! Parameters and results whose JSON form is a string.

use serde_json::{Value as Json, json};
use zograph::query::{Parameter, QueryRequest};
use zograph::{ErrorCode, Value};

use super::get_rows;
use crate::harness::{Harness, assert_error, parse};

async fn create_notes() -> Harness {
    let harness = Harness::create(1).await;
    let definition = "CREATE NODE TABLE Note(id INT64 PRIMARY KEY, text STRING, digest BLOB,
                      score DOUBLE, day DATE, time TIMESTAMP)";
    get_rows(&harness.database, definition).await;
    harness
}

#[tokio::test(start_paused = true)]
async fn a_typed_parameter_is_neither_stored_nor_compared_as_text() {
    let harness = create_notes().await;
    let values: [Parameter; 5] = [
        f64::NAN.into(),
        Some(f32::NEG_INFINITY).into(),
        Value::Bytes(b"hi".to_vec()).into(),
        Value::Date(0).into(),
        Value::Timestamp(0).into(),
    ];
    for value in values {
        let rows = [Parameter::from("a"), value.clone()]
            .map(|text| Parameter::from_iter([("text", text)]));
        for (text, value, fragment) in [
            ("CREATE (:Note {id: 1, text: $v})", value.clone(), "expected string"),
            (
                "UNWIND [0, 1] AS i CREATE (:Note {id: i, text: $v[i].text})",
                rows.into(),
                "expected string",
            ),
            ("MATCH (n:Note {text: $v}) RETURN n", value.clone(), "a column of type string"),
            (
                "MATCH (n:Note) WHERE n.text IN $v RETURN n",
                [value].into(),
                "a column of type string",
            ),
        ] {
            let request = QueryRequest::new(text).with_parameter("v", value);
            assert_error(
                harness.database.query(request).await,
                ErrorCode::InvalidRequest,
                fragment,
            );
        }
    }
    let request = QueryRequest::new("MATCH (n:Note) WHERE n.time > $v RETURN n");
    assert_error(
        harness.database.query(request.with_parameter("v", Value::Date(0))).await,
        ErrorCode::InvalidRequest,
        "$v holds a date, but is compared with a column of type timestamp",
    );
    assert_eq!(get_rows(&harness.database, "MATCH (n:Note) RETURN n").await, json!([]));
}

#[tokio::test(start_paused = true)]
async fn types_are_part_of_a_write_and_of_its_replayed_result() {
    let harness = create_notes().await;
    let mut request = json!({
        "write_id": "w1",
        "query": "UNWIND $rows AS r CREATE (n:Note {id: r.id, digest: r.digest, score: r.score})
                  RETURN n.id, n.digest, n.score, n",
        "parameters": {"rows": [{"id": 1, "digest": "aGk=", "score": "NaN"}, {"id": 2, "score": 1.5}]},
        "parameter_types": {"rows": {"digest": "bytes", "score": "float64"}},
        "typed_results": true,
    });
    let node_types = json!([{"digest": "bytes", "score": "float64"}, null]);
    for replayed in [false, true] {
        let response = harness.database.query(parse(request.clone())).await.unwrap();
        assert_eq!(response.replayed, Some(replayed));
        assert_eq!(response.rows[0][..3], [json!(1), json!("aGk="), json!("NaN")]);
        assert_eq!(
            json!(response.column_types),
            json!([null, "bytes", ["float64", null], node_types])
        );
    }
    request["parameter_types"] = Json::Null;
    assert_error(harness.database.query(parse(request)).await, ErrorCode::WriteIdReused, "w1");

    let request = json!({"query": "CREATE INDEX ON Note(day)", "typed_results": true});
    let response = harness.database.query(parse(request)).await.unwrap();
    assert_eq!(response.column_types, Some(vec![Json::Null]));
}

#[tokio::test(start_paused = true)]
async fn a_string_without_a_type_takes_that_of_the_compared_column() {
    let harness = create_notes().await;
    let database = &harness.database;
    get_rows(database, "CREATE (:Note {id: 1, score: 1.5, day: '2026-03-01'})").await;
    for (predicate, value) in [
        ("n.score < $v AND $v STARTS WITH 'Inf'", json!("Infinity")),
        ("n.day IN $v", json!([null, "not a date", "2026-03-01"])),
        ("n.day IN [null, $v]", json!("2026-03-01")),
    ] {
        let request = QueryRequest::new(format!("MATCH (n:Note) WHERE {predicate} RETURN n.id"));
        let response = database.query(request.with_parameter("v", value)).await.unwrap();
        assert_eq!(
            (json!(response.rows), response.column_types),
            (json!([[1]]), None),
            "{predicate}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn types_that_do_not_fit_the_values_are_refused() {
    let harness = Harness::create(1).await;
    for (value, types, fragment) in [
        (json!("2026-02-30"), json!({"v": "date"}), "$v: expected date (YYYY-MM-DD)"),
        (json!(1), json!({"v": "bytes"}), "$v: expected bytes"),
        (json!("a"), json!({"v": "blob"}), "unknown type \"blob\""),
        (json!("a"), json!({"v": ["date"]}), "the type of a scalar must be a name"),
        (json!({"a": 1}), json!({"v": "date"}), "the types of a map must be an object"),
        (json!([1, 2]), json!({"v": [null]}), "1 types for a list of 2"),
        (json!("a"), json!({"w": "date"}), "`parameter_types` has \"w\""),
    ] {
        let request =
            json!({"query": "RETURN $v", "parameters": {"v": value}, "parameter_types": types});
        assert_error(
            harness.database.query(parse(request)).await,
            ErrorCode::InvalidRequest,
            fragment,
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_duration_is_typed_and_a_replayed_write_keeps_its_time() {
    let harness = create_notes().await;
    let text =
        "CREATE (n:Note {id: 1, time: datetime() - $age}) RETURN datetime() - n.time, n.time";
    let request = QueryRequest {
        write_id: Some("w1".into()),
        typed_results: true,
        ..QueryRequest::new(text)
    }
    .with_parameter("age", std::time::Duration::from_millis(90_500));
    let response = harness.database.query(request.clone()).await.unwrap();
    assert_eq!(response.rows[0][0], "PT1M30.5S");
    assert_eq!(json!(response.column_types), json!(["duration", "timestamp"]));
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    assert_eq!(harness.database.query(request).await.unwrap().rows, response.rows);
}
