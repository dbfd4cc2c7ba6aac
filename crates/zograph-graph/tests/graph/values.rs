//! Conversion of input values.

use serde_json::json;
use zograph_graph::{ColumnType, Record, Value};

fn convert(type_name: &str, json: &str) -> Result<serde_json::Value, String> {
    let column_type: ColumnType = type_name.parse().unwrap();
    let value: Value = serde_json::from_str(json).map_err(|error| error.to_string())?;
    column_type.convert(value).map(|value| value.to_json()).map_err(|error| error.message)
}

#[test]
fn accepts_exact_values() {
    for (type_name, input, expected) in [
        ("int64", "9223372036854775807", json!(i64::MAX)),
        ("int64", "-9223372036854775808", json!(i64::MIN)),
        ("float64", "3", json!(3.0)),
        ("float64", "0.1", json!(0.1)),
        ("float64", r#""-Infinity""#, json!("-Infinity")),
        ("bytes", r#""AAH/""#, json!("AAH/")),
        ("date", r#""0000-01-01""#, json!("0000-01-01")),
        ("date", r#""9999-12-31""#, json!("9999-12-31")),
        ("timestamp", r#""2026-03-01T12:00:00.5+01:00""#, json!("2026-03-01T11:00:00.5Z")),
        ("timestamp", r#""9999-12-31T23:59:59.999999Z""#, json!("9999-12-31T23:59:59.999999Z")),
        ("timestamp", r#""1969-12-31T23:59:59.000001Z""#, json!("1969-12-31T23:59:59.000001Z")),
        ("list<float64>", "[1, 2.5]", json!([1.0, 2.5])),
        ("date[]", "[]", json!([])),
    ] {
        assert_eq!(convert(type_name, input), Ok(expected), "{type_name} {input}");
    }
}

#[test]
fn refuses_values_that_would_be_rounded_or_guessed() {
    for (type_name, input) in [
        ("int64", "9223372036854775808"),
        ("int64", "9223372036854775809"),
        ("int64", "-9223372036854775809"),
        ("int64", "1.0"),
        ("int64", r#""1""#),
        ("float64", "9007199254740993"),
        ("float64", "9223372036854775807"),
        ("float64", r#""1.5""#),
        ("string", "1"),
        ("string", "{}"),
        ("bool", "1"),
        ("bytes", r#""not base64""#),
        ("date", r#""2026-02-30""#),
        ("date", r#""2026-02-03T10:00:00""#),
        ("date", r#""20260203T1""#),
        ("timestamp", r#""2026-03-01T12:00:00""#),
        ("timestamp", r#""2026-03-01""#),
        ("timestamp", r#""2026-03-01T12:00:00.0000001Z""#),
        ("timestamp", r#""9999-12-31T23:59:59-01:00""#),
        ("list<int64>", "1"),
        ("list<int64>", "[1, null]"),
        ("list<int64>", "[[1]]"),
    ] {
        assert!(convert(type_name, input).is_err(), "{type_name} accepted {input}");
    }
}

#[test]
fn refuses_text_that_would_be_rounded_or_guessed() {
    for (type_name, text) in [
        ("int64", ""),
        ("int64", "1.0"),
        ("float64", "9007199254740993"),
        ("float64", "1e999"),
        ("bool", "yes"),
        ("list<int64>", "null"),
    ] {
        let column_type: ColumnType = type_name.parse().unwrap();
        assert!(column_type.parse_text(text).is_err(), "{type_name} accepted {text:?}");
    }
}

#[test]
fn names_the_column_of_a_malformed_value() {
    let error = serde_json::from_str::<Record>(r#"{"size": {"a": 1}}"#).unwrap_err();
    assert!(error.to_string().contains(r#"column "size""#), "{error}");
}

#[test]
fn a_typed_value_fits_only_its_own_column_type() {
    let convert = |type_name: &str, text| {
        let value: Value = serde_json::from_str(text).map_err(|error| error.to_string())?;
        type_name.parse::<ColumnType>().unwrap().convert(value).map_err(|error| error.message)
    };
    for (type_name, typed, plain, description) in [
        ("bytes", r#"{"$bytes": "aGk="}"#, r#""aGk=""#, r#"the bytes "aGk=""#),
        ("float64", r#"{"$float64": "NaN"}"#, r#""NaN""#, r#"the float "NaN""#),
    ] {
        assert_eq!(convert(type_name, typed).unwrap(), convert(type_name, plain).unwrap());
        assert!(convert("string", typed).unwrap_err().contains(description));
    }
    for text in [r#"{"$bytes": "?"}"#, r#"{"$bytes": "", "a": 1}"#, r#"{"$float64": "1"}"#] {
        assert!(convert("bytes", text).unwrap_err().contains("a typed value has one field"));
    }
    assert!(convert("bytes", r#"{"bytes": ""}"#).unwrap_err().contains("invalid type: map"));
}
