//! The two forms of a read's rows: records, and the JSON of those records.
//! See `journal/read-path.md`.

use serde::Serialize;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{EncodedRow, Record, TableSchema, Value, ValueRef};

use crate::{ReadResponse, ReadResult};

/// The memory of a column's name and value, without what the value points to.
const FIELD_BYTES: usize = 56;

/// Estimates the memory of `row` in a response.
pub(crate) fn estimate_row_bytes(row: &[Value]) -> usize {
    row.iter().map(estimate_value_bytes).sum()
}

fn estimate_value_bytes(value: &Value) -> usize {
    FIELD_BYTES
        + match value {
            Value::String(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            Value::List(elements) => estimate_row_bytes(elements),
            _ => 0,
        }
}

/// Collects the result of one operation of a read.
pub(crate) trait Page: Sized + Send {
    /// The results of all operations.
    type Response;

    /// Starts the page of the operation at `operation_index` of a read of `version`.
    fn new(table: &TableSchema, version: u64, operation_index: usize) -> Result<Self>;

    /// Appends `row`, and returns its [`estimate_row_bytes`], so that every form of a page ends
    /// at the same row.
    fn push_row(&mut self, table: &TableSchema, row: &EncodedRow<'_>) -> Result<usize>;

    /// Ends the page.
    fn finish(self, next_cursor: Option<String>) -> Result<Self>;

    /// Joins the finished `pages` of all operations.
    fn build_response(version: u64, pages: Vec<Self>) -> Result<Self::Response>;
}

impl Page for ReadResult {
    type Response = ReadResponse;

    fn new(_: &TableSchema, _: u64, _: usize) -> Result<Self> {
        Ok(Self { rows: Vec::new(), next_cursor: None })
    }

    fn push_row(&mut self, table: &TableSchema, row: &EncodedRow<'_>) -> Result<usize> {
        let (mut fields, mut row_bytes) = (Vec::with_capacity(table.columns.len()), 0);
        for (position, column) in table.columns.iter().enumerate() {
            let value = row.decode_value(position)?.into_owned();
            row_bytes += estimate_value_bytes(&value);
            fields.push((column.name.clone(), value));
        }
        self.rows.push(Record(fields));
        Ok(row_bytes)
    }

    fn finish(self, next_cursor: Option<String>) -> Result<Self> {
        Ok(Self { next_cursor, ..self })
    }

    fn build_response(version: u64, results: Vec<Self>) -> Result<ReadResponse> {
        Ok(ReadResponse { version, results })
    }
}

/// A part of the JSON of a [`ReadResponse`]. The first page also has the start of the response,
/// so that the rows of a read with one operation are never copied.
pub(crate) struct JsonPage {
    json: Vec<u8>,
    /// For each column, the text that precedes its value: `{"first":` or `,"other":`.
    labels: Vec<Vec<u8>>,
    row_count: usize,
}

fn write_response_start(version: u64, output: &mut Vec<u8>) -> Result<()> {
    output.extend_from_slice(br#"{"version":"#);
    write_json(&version, output)?;
    output.extend_from_slice(br#","results":["#);
    Ok(())
}

#[inline]
fn write_json(value: &(impl Serialize + ?Sized), output: &mut Vec<u8>) -> Result<()> {
    serde_json::to_writer(output, value).map_err(|error| {
        Error::new(ErrorCode::Unavailable, format!("cannot encode the response: {error}"))
    })
}

#[inline]
fn write_json_string(text: &str, output: &mut Vec<u8>) -> Result<()> {
    write_json(text, output)
}

impl Page for JsonPage {
    type Response = Vec<u8>;

    fn new(table: &TableSchema, version: u64, operation_index: usize) -> Result<Self> {
        let mut json = Vec::with_capacity(512);
        match operation_index {
            0 => write_response_start(version, &mut json)?,
            _ => json.push(b','),
        }
        json.extend_from_slice(br#"{"rows":["#);
        let mut labels = Vec::with_capacity(table.columns.len());
        for column in &table.columns {
            let mut label = Vec::with_capacity(column.name.len() + 4);
            label.push(if labels.is_empty() { b'{' } else { b',' });
            write_json_string(&column.name, &mut label)?;
            label.push(b':');
            labels.push(label);
        }
        Ok(Self { json, labels, row_count: 0 })
    }

    fn push_row(&mut self, _: &TableSchema, row: &EncodedRow<'_>) -> Result<usize> {
        let Self { json, labels, row_count } = self;
        if *row_count > 0 {
            json.push(b',');
        }
        *row_count += 1;
        let mut row_bytes = 0;
        for (position, label) in labels.iter().enumerate() {
            json.extend_from_slice(label);
            match row.decode_value(position)? {
                ValueRef::Text(text) => {
                    row_bytes += FIELD_BYTES + text.len();
                    write_json_string(text, json)?;
                }
                ValueRef::Value(value) => {
                    row_bytes += estimate_value_bytes(&value);
                    write_json(&value, json)?;
                }
            }
        }
        json.push(b'}');
        Ok(row_bytes)
    }

    fn finish(mut self, next_cursor: Option<String>) -> Result<Self> {
        self.json.extend_from_slice(br#"],"next_cursor":"#);
        write_json(&next_cursor, &mut self.json)?;
        self.json.push(b'}');
        self.labels = Vec::new();
        Ok(self)
    }

    fn build_response(version: u64, pages: Vec<Self>) -> Result<Vec<u8>> {
        let mut parts = pages.into_iter().map(|page| page.json);
        let mut json = parts.next().unwrap_or_default();
        if json.is_empty() {
            write_response_start(version, &mut json)?;
        }
        parts.for_each(|part| json.extend(part));
        json.extend_from_slice(b"]}");
        Ok(json)
    }
}
