//! Fuzzing of the inputs of a load.

use std::io::{Cursor, Read, Seek, Write};
use std::sync::Arc;

use protobuf::Message;
use scip::types::{Document, Index, Metadata, Occurrence, Relationship, SymbolInformation};
use serde_json::json;
use zograph::{Result, Value};
use zograph_formats::scip::ScipIndex;
use zograph_formats::{DecodeMemory, Format, Input, Source, WriteOptions, create_table_writer};
use zograph_graph::{Row, Schema, TableSchema};

use crate::fuzzer::{forget_caught_panic, run_cases};

/// Returns a table with every column type, and its rows.
fn build_table() -> (Arc<TableSchema>, Vec<Row>) {
    let cells = [
        ("int64", "0"),
        ("string", "a,\"b\"\né"),
        ("float64", "-1.5e300"),
        ("bool", "true"),
        ("bytes", "AAH/"),
        ("date", "1969-12-31"),
        ("timestamp", "2026-03-01T12:00:00.000001Z"),
        ("list<string>", r#"["a", ""]"#),
    ];
    let columns =
        cells.map(|(name, _)| json!({"name": name, "type": name, "nullable": name != "int64"}));
    let definition =
        json!({"table": "T", "kind": "node", "primary_key": "int64", "columns": columns});
    let table = Schema::default().add_table(&serde_json::from_value(definition).unwrap()).unwrap();
    let build_row = |key: i64| {
        let build_cell = |index: usize| match index {
            0 => key.into(),
            _ if key == index as i64 => Value::Null,
            _ => table.parse_value(index, cells[index].1).unwrap(),
        };
        (0..cells.len()).map(build_cell).collect()
    };
    let rows = (0..4).map(build_row).collect();
    (table, rows)
}

fn write_file(format: Format) -> Vec<u8> {
    let ((table, rows), mut file) = (build_table(), tempfile::tempfile().unwrap());
    let options = WriteOptions::from(format);
    let mut writer = create_table_writer(table, options, file.try_clone().unwrap()).unwrap();
    writer.write_rows(&rows).unwrap();
    writer.finish().unwrap();
    let mut bytes = Vec::new();
    file.rewind().and_then(|()| file.read_to_end(&mut bytes)).unwrap();
    bytes
}

fn create_input(bytes: Vec<u8>) -> Input {
    Input::new("input", Source::Reader(Box::new(Cursor::new(bytes))))
}

/// Returns the rows, and checks that each has the types of `table`.
fn read_rows(table: &Arc<TableSchema>, bytes: Vec<u8>) -> Result<Vec<Row>> {
    let mut reader = create_input(bytes).open(
        table.clone(),
        &std::env::temp_dir(),
        DecodeMemory::new(64 << 20, &zograph::MemoryBudget::new(1 << 30)),
        false,
    )?;
    let mut rows = Vec::new();
    while let Some(chunk) = reader.read_chunk(200)? {
        chunk.decode_rows(&mut |_, row, _| {
            assert_eq!(row.len(), table.columns.len());
            for (column, value) in table.columns.iter().zip(row) {
                assert_eq!(column.column_type.convert(value.clone()).as_ref(), Ok(value));
            }
            rows.push(row.to_vec());
            Ok(())
        })?;
    }
    Ok(rows)
}

fn fuzz_file(format: Format) {
    let ((table, rows), file) = (build_table(), write_file(format));
    assert_eq!(read_rows(&table, file.clone()), Ok(rows));
    run_cases(1_000, async |fuzzer| {
        let result = read_rows(&table, fuzzer.mutate(&file));
        if format == Format::Parquet && result.is_err() {
            forget_caught_panic();
        }
        result.is_err()
    });
}

#[test]
fn a_malformed_csv_file_causes_no_panic() {
    fuzz_file(Format::Csv);
}

#[test]
fn a_malformed_json_lines_file_causes_no_panic() {
    fuzz_file(Format::Jsonl);
}

#[test]
fn a_malformed_parquet_file_causes_no_panic() {
    fuzz_file(Format::Parquet);
}

#[test]
fn a_damaged_compressed_file_gives_an_error_or_the_right_rows() {
    let ((table, rows), file) = (build_table(), write_file(Format::Csv));
    let mut gzip = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::default());
    let mut zstd = zstd::Encoder::new(Vec::new(), 1).unwrap();
    zstd.include_checksum(true).and_then(|()| zstd.write_all(&file)).unwrap();
    gzip.write_all(&file).unwrap();
    let files = [gzip.finish().unwrap(), zstd.finish().unwrap()];
    run_cases(1_000, async |fuzzer| {
        let result = read_rows(&table, fuzzer.mutate(fuzzer.choose::<Vec<u8>>(&files)));
        result.map(|actual| assert_eq!(actual, rows)).is_err()
    });
}

#[test]
fn a_malformed_scip_index_causes_no_panic() {
    let symbols = ["s m p 1.0 A#", "s m p 1.0 `a b`/A#f(+1).(x)", "s m p 1.0 g().[T]", "local 1"];
    let create_occurrence = |(line, symbol): (i32, &str)| Occurrence {
        symbol: symbol.into(),
        symbol_roles: i32::from(line < 2),
        range: vec![line, 4, 8],
        enclosing_range: vec![line, 0, 9, 0],
        ..Default::default()
    };
    let base =
        Relationship { symbol: symbols[2].into(), is_implementation: true, ..Default::default() };
    let information = SymbolInformation {
        symbol: symbols[0].into(),
        relationships: vec![base],
        ..Default::default()
    };
    let document = Document {
        relative_path: "a.py".into(),
        occurrences: (0..).zip(symbols).map(create_occurrence).collect(),
        symbols: vec![information],
        ..Default::default()
    };
    let metadata = Some(Metadata { project_root: "file:///repo".into(), ..Default::default() });
    let index =
        Index { metadata: metadata.into(), documents: vec![document; 2], ..Default::default() };
    let memory = DecodeMemory::new(1 << 30, &zograph::MemoryBudget::new(1 << 30));
    let read_index = |bytes| {
        let index = ScipIndex::open(create_input(bytes), None, &std::env::temp_dir(), &memory, 0)?;
        index.documents.iter().try_for_each(|location| index.read_file_graph(location).map(drop))
    };
    let file = index.write_to_bytes().unwrap();
    read_index(file.clone()).unwrap();
    run_cases(1_000, async |fuzzer| read_index(fuzzer.mutate(&file)).is_err());
}
