//! Tests of the readers and writers through the public interface.

#![allow(clippy::unwrap_used, unreachable_pub)]

mod columnar;
mod csv_input;
mod exact_values;
mod json_lines;
mod memory;
mod quoting;
mod round_trip;

use std::io::Cursor;
use std::sync::Arc;

use serde_json::json;
use zograph_commit::Result;
use zograph_formats::{DecodeMemory, Input, ReadOptions, Source};
use zograph_graph::{Row, Schema, TableSchema};

/// Returns a node table whose key is the first of `columns`. A `?` after a type makes it nullable.
pub fn define_table(columns: &[(&str, &str)]) -> Arc<TableSchema> {
    let definitions = columns.iter().map(|(name, type_name)| {
        json!({"name": name, "type": type_name.trim_end_matches('?'), "nullable": type_name.ends_with('?')})
    });
    let definition = json!({
        "table": "File", "kind": "node", "primary_key": columns[0].0,
        "columns": definitions.collect::<Vec<_>>(),
    });
    Schema::default().add_table(&serde_json::from_value(definition).unwrap()).unwrap()
}

pub fn create_input(bytes: impl Into<Vec<u8>>, options: ReadOptions) -> Input {
    let source = Source::Reader(Box::new(Cursor::new(bytes.into())));
    Input { name: "input".into(), source, options }
}

pub fn create_memory() -> Arc<DecodeMemory> {
    DecodeMemory::new(64 << 20, &zograph_table::MemoryBudget::new(1 << 30))
}

/// Returns every row with its record number.
pub fn read_numbered_rows(
    table: &Arc<TableSchema>,
    input: Input,
    chunk_bytes: usize,
) -> Result<Vec<(u64, Row)>> {
    let mut reader = input.open(table.clone(), &std::env::temp_dir(), create_memory(), false)?;
    let mut rows = Vec::new();
    while let Some(chunk) = reader.read_chunk(chunk_bytes)? {
        chunk.decode_rows(&mut |number, row, _| {
            rows.push((number, row.to_vec()));
            Ok(())
        })?;
    }
    Ok(rows)
}

pub fn read_rows(table: &Arc<TableSchema>, input: Input) -> Result<Vec<Row>> {
    Ok(read_numbered_rows(table, input, 4_096)?.into_iter().map(|(_, row)| row).collect())
}

#[track_caller]
pub fn assert_refused(result: Result<Vec<Row>>, expected_parts: &[&str]) {
    let message = result.unwrap_err().message;
    for part in expected_parts {
        assert!(message.contains(part), "expected {part:?} in {message:?}");
    }
}

pub fn configure_cases(cases: u32) -> proptest::test_runner::Config {
    let rng_seed = proptest::test_runner::RngSeed::Fixed(1);
    proptest::test_runner::Config {
        cases,
        rng_seed,
        failure_persistence: None,
        ..Default::default()
    }
}
