use zograph_graph::Value;

use crate::*;

fn read_files(text: &str, ignore_unknown_columns: bool) -> Result<Vec<Row>> {
    let table = define_table(&[("path", "string"), ("size", "int64?")]);
    read_rows(
        &table,
        create_input(text, ReadOptions { ignore_unknown_columns, ..Default::default() }),
    )
}

#[test]
fn blank_lines_and_ignored_fields_are_skipped() {
    let text =
        "\u{feff}\r\n{\"path\":\"a\",\"extra\":{\"x\":[[1]]}}\r\n\r\n {\"size\":2,\"path\":\"b\"}";
    let expected = [vec!["a".into(), Value::Null], vec!["b".into(), 2.into()]];
    assert_eq!(read_files(text, true).unwrap(), expected);
    assert_refused(read_files(text, false), &["line 2", "\"extra\""]);
}

#[test]
fn malformed_lines_name_the_line_and_the_cause() {
    let cases: [(&str, &[&str]); 6] = [
        ("[{\"path\":\"a\"}]", &["line 1", "one whole object on each line"]),
        ("{\n\"path\":\"a\"\n}", &["line 1", "one whole object on each line"]),
        ("{\"path\":\"a\"}\n{\"path\":\"b\",\"size\":\"1\"}", &["line 2", "expected int64"]),
        ("{\"path\":\"a\",\"path\":\"b\"}", &["given twice"]),
        ("{\"path\":\"a\",\"sise\":1}", &["\"sise\""]),
        ("{\"size\":1}", &["\"path\"", "required"]),
    ];
    for (text, expected_parts) in cases {
        assert_refused(read_files(text, false), expected_parts);
    }
}

#[test]
fn names_match_as_in_a_header_with_or_without_ignored_fields() {
    for ignores in [false, true] {
        let rows = read_files(r#"{"Path":"a","SIZE":1}"#, ignores);
        assert_eq!(rows.unwrap(), [vec!["a".into(), 1.into()]]);
        for text in [r#"{"path":"a","path":"b"}"#, r#"{"path":"a","Path":"b"}"#] {
            assert_refused(read_files(text, ignores), &["given twice"]);
        }
        assert_refused(read_files(r#"{"path":"a"} 1"#, ignores), &["trailing characters"]);
    }
    assert_refused(read_files(r#"{"path":"a","note":1}"#, false), &["--ignore-unknown-columns"]);
}

#[test]
fn a_bare_non_finite_number_is_refused_with_advice() {
    for word in ["NaN", "Infinity", "-Infinity"] {
        let text = format!(r#"{{"path": "é", "size": {word}}}"#);
        assert_refused(read_files(&text, false), &["line 1", "quote the word"]);
    }
}
