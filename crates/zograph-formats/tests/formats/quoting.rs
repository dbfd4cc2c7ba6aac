//! Files whose quotes may be text, as in the TSV of `awk`, `mysql --batch` and PostgreSQL's `COPY`.

use serde_json::{Value as Json, json};
use zograph_formats::{Format, create_table_writer};
use zograph_graph::Value;

use crate::*;

fn read_texts(content: &str, options: Json) -> Result<Vec<String>> {
    let table = define_table(&[("id", "int64"), ("text", "string")]);
    let input = create_input(content.as_bytes(), serde_json::from_value(options).unwrap());
    Ok(read_rows(&table, input)?.iter().map(|row| row[1].to_string()).collect())
}

#[test]
fn a_record_that_is_valid_with_and_without_quoting_is_refused() {
    for (delimiter, line_end) in [('\t', "\n"), ('\t', "\r\n"), ('|', "\n")] {
        for texts in [
            &["\"", "hello", "\"", "end"][..],
            &["\"It is late,", "he said,", "too late.\""],
            &["\"Help\""],
            &["\"\"\"Docstring.\"\"\""],
            &["\"Help\" single"],
            &["\"unclosed", "end"],
        ] {
            let format_line = |(id, text)| format!("{id}{delimiter}{text}{line_end}");
            let lines: String = texts.iter().enumerate().map(format_line).collect();
            let content = format!("id{delimiter}text{line_end}{lines}");
            let error = read_texts(&content, json!({})).unwrap_err();
            assert!(error.message.contains("--quoting none"), "{error}");
            assert_eq!(read_texts(&content, json!({"quoting": "none"})).unwrap(), texts);
        }
    }
    let texts = read_texts("id\ttext\n1\t\"a\n2\tb\"\n", json!({"quoting": "double"}));
    assert_eq!(texts.unwrap(), ["a\n2\tb"]);
}

#[test]
fn neither_one_column_nor_a_faulty_row_hides_the_ambiguity() {
    let error = read_texts("id\ttext\n1\t\"a\n2\n3\tb\"\n", json!({})).unwrap_err();
    assert!(error.message.contains("--quoting none"), "{error}");
    let table = define_table(&[("word", "string")]);
    let read_words = |name: &str| {
        let mut input = create_input(b"word\n\"\nsaid\nx\"\n", ReadOptions::default());
        input.name = name.into();
        read_rows(&table, input)
    };
    assert!(read_words("words.tsv").unwrap_err().message.contains("--quoting none"));
    assert!(read_words("words.csv").unwrap_err().message.contains("--quoting none"));
}

#[test]
fn unambiguous_quoting_needs_no_option() {
    for (content, expected) in [
        ("id\ttext\n1\t\"two\nlines\"\n", "two\nlines"),
        ("id\ttext\n1\t\"a\tb\"\n", "a\tb"),
        ("id\ttext\n1\t\"12\"\" disc\"\n", "12\" disc"),
        ("id\ttext\n1\t12\" disc\n", "12\" disc"),
        ("id\ttext\n1\t\"\"\n", ""),
        ("id\ttext\n\"1\"\t\"a\"\n", "a"),
        ("\"id\"\t\"text\"\n1\t\"a\"\n", "a"),
        ("id,text\n1,\"a\"\n", "a"),
        ("id,text\n1,\"a\nb\"\n", "a\nb"),
        ("id,text\n1,\"a\nb\n2,c\"\n", "a\nb\n2,c"),
        ("id,text\n\"1\",\"a\n2,b\"\n", "a\n2,b"),
        ("\"id\",text\n1,\"a\n2,b\"\n", "a\n2,b"),
    ] {
        assert_eq!(read_texts(content, json!({})).unwrap(), [expected]);
    }
}

#[test]
fn no_delimiter_loses_the_rows_between_two_quotes() {
    for (delimiter, line_end) in [(',', "\n"), (',', "\r\n"), (';', "\n"), (';', "\r")] {
        for texts in [&["\"", "hello", "there", "\"", "end"][..], &["\"a", "b\"\"", "c\""]] {
            let format_line = |(id, text)| format!("{id}{delimiter}{text}{line_end}");
            let lines: String = texts.iter().enumerate().map(format_line).collect();
            let content = format!("id{delimiter}text{line_end}{lines}");
            let error = read_texts(&content, json!({})).unwrap_err();
            assert!(error.message.contains("--quoting none"), "{error}");
            assert_eq!(read_texts(&content, json!({"quoting": "none"})).unwrap(), texts);
        }
    }
}

#[test]
fn a_record_that_is_invalid_without_quoting_decides_for_the_others() {
    let table = define_table(&[("id", "int64"), ("text", "string")]);
    for (last_text, is_valid) in [("c,d", true), ("c", false)] {
        let content =
            format!("id,text\n1,\"a\n2,b\"\n{}4,\"{last_text}\"\n", "3,x\n".repeat(2_000));
        let input = || create_input(content.clone(), ReadOptions::default());
        assert_eq!(read_rows(&table, input()).is_ok(), is_valid);

        // A load may decode the chunks in any order, after it has read the last one.
        let mut reader =
            input().open(table.clone(), &std::env::temp_dir(), create_memory(), false).unwrap();
        let chunks = Vec::from_iter(std::iter::from_fn(|| reader.read_chunk(100).unwrap()));
        let result =
            chunks.into_iter().rev().try_for_each(|it| it.decode_rows(&mut |_, _, _| Ok(())));
        assert_eq!(result.is_ok(), is_valid);
    }
}

#[test]
fn an_export_whose_text_resembles_rows_needs_no_option() {
    let text = Value::from("a,\nb,");
    for row in [
        vec![Value::from("a\nb")],
        vec!["key".into(), "a\nb,c".into()],
        vec![text.clone(), Value::Null],
        vec![text.clone(), text],
    ] {
        let table = define_table(&[("key", "string"), ("text", "string?")][..row.len()]);
        let file = tempfile::NamedTempFile::new().unwrap();
        let output = file.reopen().unwrap();
        let mut writer = create_table_writer(table.clone(), Format::Csv.into(), output).unwrap();
        let rows = [row];
        writer.write_rows(&rows).unwrap();
        writer.finish().unwrap();
        assert_eq!(read_rows(&table, Input::from_path(file.path())).unwrap(), rows);
    }
}

#[test]
fn bare_line_feeds_in_a_record_that_ends_with_crlf_need_no_option() {
    let columns = [("name", "string"), ("address", "string")];
    for (columns, content, expected) in [
        (&columns[..], "name,address\r\nBob,\"1 Main St\nTown, IL\"\r\n", "1 Main St\nTown, IL"),
        (&columns[..1], "name\r\n\"a\nb\"\r\n", "a\nb"),
    ] {
        let rows = read_rows(&define_table(columns), create_input(content, ReadOptions::default()));
        assert_eq!(rows.unwrap()[0].last().unwrap().to_string(), expected);
    }
}

#[test]
fn a_value_of_commas_in_a_single_column_is_not_skipped() {
    let table = define_table(&[("word", "string")]);
    let read_words = |options: Json| {
        read_rows(&table, create_input(b"word\nif\n,\n", serde_json::from_value(options).unwrap()))
    };
    assert!(read_words(json!({})).unwrap_err().message.contains("expected 1 fields"));
    assert_eq!(read_words(json!({"delimiter": "\t"})).unwrap().len(), 2);
}

#[test]
fn neither_indentation_nor_mixed_line_ends_show_quoting() {
    let table = define_table(&[("id", "string"), ("text", "string?")]);
    for (content, no_header) in [
        ("id,text\r\n1,\"\n2,a\n3,\"\n", false),
        ("id,text\na:1,\"usage\na:2,    all\na:3,    help\"\n", false),
        ("id,text\r\na,\"x\r\nb,y\"\r\n", false),
        ("id,text\na,\"b\nc, d\"\n", false),
        ("id\nif\n\"\n,\n.\"\n", false),
        ("id,text\n\", quote\n12\", inches\n", false),
        ("\", quote\n12\", inches\n", true),
    ] {
        let input = create_input(content, ReadOptions { no_header, ..ReadOptions::default() });
        let error = read_rows(&table, input).unwrap_err();
        assert!(error.message.contains("--quoting none"), "{error}");
    }
}

/// A known issue: see `journal/bug-valid-csv-needs-quoting-option.md`.
#[test]
#[should_panic(expected = "may enclose a field or be text")]
fn an_address_of_two_lines_needs_no_option() {
    let table = define_table(&[("name", "string"), ("address", "string")]);
    let content = "name,address\nBob,\"1 Main St\nSpringfield, IL\"\n";
    read_rows(&table, create_input(content, ReadOptions::default())).unwrap();
}
