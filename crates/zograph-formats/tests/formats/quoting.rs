//! Files whose quotes may be text, as in the TSV of `awk`, `mysql --batch` and PostgreSQL's `COPY`.

use serde_json::{Value as Json, json};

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
    assert_eq!(read_words("words.csv").unwrap().len(), 1);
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
        ("id,text\n1,\"a\n2,b\"\n", "a\n2,b"),
    ] {
        assert_eq!(read_texts(content, json!({})).unwrap(), [expected]);
    }
}
