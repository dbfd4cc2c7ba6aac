use std::io::Write;

use proptest::prelude::*;
use zograph_formats::{InputDigest, PART_BYTES, PartId};
use zograph_graph::Value;

use crate::*;

fn read_files(bytes: impl Into<Vec<u8>>, options: serde_json::Value) -> Result<Vec<Row>> {
    let table = define_table(&[("path", "string"), ("size", "int64?"), ("note", "string?")]);
    read_rows(&table, create_input(bytes, serde_json::from_value(options).unwrap()))
}

#[test]
fn saved_forms_give_the_same_rows() {
    let expected =
        [vec!["é.py".into(), 1.into(), "x".into()], vec!["b".into(), Value::Null, Value::Null]];
    let plain = "path,size,note\né.py,1,x\nb,,\n";
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    gzip.write_all(plain.as_bytes()).unwrap();
    let utf16 = format!("\u{feff}{plain}").encode_utf16().flat_map(u16::to_le_bytes).collect();
    let cases: Vec<(Vec<u8>, _)> = vec![
        (plain.into(), json!({})),
        (plain.trim_end().into(), json!({})),
        (plain.replace('\n', "\r\n").into(), json!({})),
        (plain.replace('\n', "\r\r\n").into(), json!({})),
        (plain.replace('\n', "\r").into(), json!({})),
        (plain.replace(',', ";").into(), json!({})),
        (plain.replace(',', "\t").into(), json!({})),
        (plain.replace(',', ":").into(), json!({"delimiter": ":"})),
        (plain.replace(',', " , ").into(), json!({"trim": true})),
        (plain.replace('\n', ",,\n").into(), json!({})),
        (plain.replace("b,,", "b,NA,NA").into(), json!({"null_value": "NA"})),
        (plain.replace("b,,", "b,\"\",\"\"").into(), json!({"null_value": ""})),
        (format!("\u{feff}{plain}").into(), json!({})),
        (format!("sep=,\n{plain}").into(), json!({})),
        (format!("\n\n{plain}\n,,\n").into(), json!({})),
        (format!("Report \"2\n{plain}").into(), json!({"skip_lines": 1})),
        ("é.py,1,x\nb,,\n".into(), json!({"no_header": true})),
        ("NOTE,Path,size\n\"x\",\"é.py\", 1\n,b,\"\"\n".into(), json!({})),
        (
            "path,extra,size,note\né.py,7,1,x\nb,8,,\n".into(),
            json!({"ignore_unknown_columns": true}),
        ),
        (b"path,size,note\n\xe9.py,1,x\nb,,\n".into(), json!({"encoding": "windows-1252"})),
        (utf16, json!({})),
        (gzip.finish().unwrap(), json!({})),
        (zstd::encode_all(plain.as_bytes(), 1).unwrap(), json!({})),
    ];
    for (index, (bytes, options)) in cases.into_iter().enumerate() {
        assert_eq!(read_files(bytes, options).unwrap(), expected, "case {index}");
    }
}

#[test]
fn malformed_files_name_the_line_and_the_cause() {
    let compressed = zstd::encode_all(&b"path\na\nb\nc\n"[..], 1).unwrap();
    let cases: [(&[u8], &[&str]); 21] = [
        (b"", &["no header"]),
        (b"Report\npath\na\n", &["line 1", "--skip-lines"]),
        (b"path,sise\n", &["line 1", "\"sise\"", "--ignore-unknown-columns"]),
        (b"path,PATH\n", &["given twice"]),
        (b"size\n1\n", &["\"path\"", "required"]),
        (b"path, size\n", &["--trim"]),
        (b"path,size\n,1\n", &["line 2", "\"path\"", "required"]),
        (b"path,size\n\"a\nb\",1\nc,1.0\n", &["line 4", "expected int64", "1.0"]),
        (b"path,size\na,NULL\n", &["line 2", "expected int64"]),
        (b"path,size\na,1,000\n", &["line 2", "expected 2 fields", "found 3"]),
        (b"path,size,\na,1,x\n", &["line 2", "no name in the header"]),
        (b"path,note\na,\"x\nb,y\n", &["line 2", "no closing quote"]),
        (b"path,note\na,\"x\\\"y\"\n", &["line 2", "doubled"]),
        (b"path,note\na,x\npath,note\n", &["line 3", "repeats the header"]),
        (b"\xef\xbb\xbfpath\na\n\xef\xbb\xbfpath\n", &["line 3", "repeats the header"]),
        (b"\xef\xbb\xbfpath\na\n\xef\xbb\xbfb\n", &["line 3", "byte-order mark"]),
        (b"path,note\ra,x\r\nb,y\r\n", &["line 3", "line ending"]),
        (b"path\na\rb\r", &["line 2", "line ending"]),
        (b"path\na\n\xe9\n", &["line 3", "--encoding"]),
        (b"PK\x03\x04....", &["workbook"]),
        (&compressed[..compressed.len() - 2], &["input: "]),
    ];
    for (bytes, expected_parts) in cases {
        assert_refused(read_files(bytes, json!({})), expected_parts);
    }
}

#[test]
fn an_unterminated_record_is_refused_without_reading_the_rest() {
    let endless = std::io::Read::chain(&b"path\na\n\""[..], std::io::repeat(b'x'));
    let input = Input::new("input", Source::Reader(Box::new(endless)));
    assert_refused(read_rows(&define_table(&[("path", "string")]), input), &["line 3", "limit"]);
}

#[test]
fn a_record_with_too_many_fields_is_refused() {
    let text = format!("path\na{}\n", ",".repeat(20_000));
    assert_refused(read_files(text, json!({})), &["line 2", "limit of 16384 fields"]);
}

#[test]
fn only_an_unquoted_empty_field_of_a_nullable_column_is_null() {
    let table = define_table(&[("key", "string"), ("required", "string"), ("optional", "string?")]);
    let rows = read_rows(
        &table,
        create_input("key,required,optional\na,,\n\"\",\"\",\"\"\n", ReadOptions::default()),
    );
    assert_eq!(rows.unwrap(), [vec!["a".into(), "".into(), Value::Null], vec!["".into(); 3]]);
}

#[test]
fn a_timestamp_without_an_offset_needs_assume_utc() {
    let table = define_table(&[("time", "timestamp")]);
    let text = "time\n1970-01-01 00:00:01\n1970-01-01T01:00:02+01:00\n";
    assert_refused(
        read_rows(&table, create_input(text, ReadOptions::default())),
        &["line 2", "offset"],
    );
    let rows = read_rows(
        &table,
        create_input(text, ReadOptions { assume_utc: true, ..Default::default() }),
    );
    assert_eq!(rows.unwrap(), [[Value::Timestamp(1_000_000)], [Value::Timestamp(2_000_000)]]);
}

#[test]
fn the_digest_of_a_read_equals_the_digest_of_the_upload_parts() {
    let text = format!("path\n{}", format!("{}\n", "a".repeat(999)).repeat(PART_BYTES / 700));
    let part_ids: Vec<_> = text.as_bytes().chunks(PART_BYTES).map(PartId::from_content).collect();
    let create = || create_input(text.clone(), ReadOptions::default());
    let mut reader = create()
        .open(define_table(&[("path", "string")]), &std::env::temp_dir(), create_memory(), false)
        .unwrap();
    while reader.read_chunk(100_000).unwrap().is_some() {}

    assert_eq!(reader.get_digest(), InputDigest::from_parts(&part_ids));
    assert_eq!(create().compute_digest().unwrap(), reader.get_digest());
    assert_ne!(InputDigest::from_parts(&part_ids[..1]), reader.get_digest());
}

proptest! {
    #![proptest_config(configure_cases(200))]

    #[test]
    fn reads_what_the_csv_crate_writes(
        records in prop::collection::vec(("k[a,\"\n ;é]{0,6}", "[a,\"\r\n ;é]{0,6}"), 0..200),
        uses_crlf: bool,
        chunk_bytes in 1..600_usize,
    ) {
        let terminator = if uses_crlf { csv::Terminator::CRLF } else { csv::Terminator::Any(b'\n') };
        let mut writer = csv::WriterBuilder::new().terminator(terminator).from_writer(Vec::new());
        writer.write_record(["path", "note"]).unwrap();
        let (mut expected, mut line_number) = (Vec::new(), 2);
        for (path, note) in &records {
            writer.write_record([path, note]).unwrap();
            expected.push((line_number, vec![path.as_str().into(), note.as_str().into()]));
            line_number += 1 + (path.matches('\n').count() + note.matches('\n').count()) as u64;
        }
        let table = define_table(&[("path", "string"), ("note", "string")]);
        let input = create_input(writer.into_inner().unwrap(), ReadOptions::default());
        prop_assert_eq!(read_numbered_rows(&table, input, chunk_bytes).unwrap(), expected);
    }

    #[test]
    fn the_chunk_size_never_changes_the_outcome(
        pieces in prop::collection::vec(prop::sample::select(vec![
            "a,b\n", "a,b\n", "a,b\n", "a\"a,b\n", "\"a\n\",b\r\n", "a, \"b\n\" \n", "\"", ",", "\n", "\r",
        ]), 0..30),
        trim: bool,
        chunk_bytes in 1..40_usize,
    ) {
        let table = define_table(&[("path", "string"), ("note", "string")]);
        let text = format!("path,note\n{}", pieces.concat());
        let read = |chunk_bytes| {
            let input = create_input(text.clone(), ReadOptions { trim, ..Default::default() });
            read_numbered_rows(&table, input, chunk_bytes)
        };
        prop_assert_eq!(read(chunk_bytes), read(1 << 16));
    }
}

#[test]
fn non_finite_floats_have_the_spellings_of_other_programs() {
    let table = define_table(&[("id", "int64"), ("score", "float64")]);
    let read_score = |text: &str| {
        read_rows(&table, create_input(format!("id,score\n1,{text}\n"), ReadOptions::default()))
    };
    for (text, expected) in [
        ("inf", f64::INFINITY),
        ("-Inf", f64::NEG_INFINITY),
        ("Infinity", f64::INFINITY),
        ("nan", f64::NAN),
        ("-nan", f64::NAN),
    ] {
        assert_eq!(read_score(text).unwrap()[0][1], Value::Float(expected), "{text}");
    }
    assert_refused(read_score("1e999"), &["expected float64"]);
}

#[test]
fn a_refused_number_names_its_usual_remedy() {
    assert_refused(read_files("path,size\na,N/A\n", json!({})), &["--null-value 'N/A'"]);
    assert_refused(read_files("path,size\na,12.0\n", json!({})), &["without a decimal point"]);
}

#[test]
fn another_spelling_is_read_only_if_it_has_one_meaning() {
    let table = define_table(&[("größe", "int64"), ("day", "date")]);
    let read_line = |line: &str| {
        read_rows(&table, create_input(format!("GRÖSSE;Day\n{line}\n"), ReadOptions::default()))
    };
    for day in ["1990/1/2", "1990/01/02", "2 Jan 1990", "02-JAN-1990", "January 2, 1990"] {
        assert_eq!(read_line(&format!("1;{day}")).unwrap()[0][1].to_string(), "1990-01-02");
    }
    for day in ["02/01/1990", "02.01.1990", "01/02/03"] {
        assert_refused(read_line(&format!("1;{day}")), &["line 2", day, "order of day and month"]);
    }
    assert_refused(read_line("1;2-Jan-90"), &["YYYY-MM-DD"]);
    assert_refused(read_line("1,234;1990-01-02"), &["decimal mark"]);
}

#[test]
fn ascii_is_not_read_as_windows_1252() {
    let table = define_table(&[("path", "string")]);
    let options = ReadOptions { encoding: Some("US-ASCII".into()), ..ReadOptions::default() };
    let read_text = |text: &[u8]| read_rows(&table, create_input(text, options.clone()));
    assert_eq!(read_text("path\né\n".as_bytes()).unwrap(), [vec!["é".into()]]);
    assert_refused(read_text(b"path\n\xe9\n"), &["line 2", "0xe9"]);
}
