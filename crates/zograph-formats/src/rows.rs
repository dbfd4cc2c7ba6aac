//! Rows that a Rust caller supplies.

use std::sync::Arc;

use zograph_commit::Result;
use zograph_graph::{Row, Value};

use crate::columns::Target;
use crate::digest::SharedHasher;
use crate::input::{Chunk, ChunkReader, RowSink, RowStream};
use crate::location::create_invalid_request_error;

pub(crate) fn hash_rows(rows: RowStream, hasher: &SharedHasher) -> RowStream {
    let (hasher, mut encoded) = (hasher.clone(), Vec::<u8>::new());
    Box::new(rows.inspect(move |row| {
        encoded.clear();
        // Serializing values to memory cannot fail.
        postcard::to_extend(row, &mut encoded).unwrap_or_default();
        hasher.update(&encoded);
    }))
}

fn measure_value(value: &Value) -> usize {
    size_of::<Value>()
        + match value {
            Value::String(text) => text.len(),
            Value::Bytes(bytes) => bytes.len(),
            Value::List(elements) => elements.iter().map(measure_value).sum(),
            _ => 0,
        }
}

/// Returns the memory that `row` occupies.
pub(crate) fn measure_row(row: &[Value]) -> usize {
    size_of::<Row>() + row.iter().map(measure_value).sum::<usize>()
}

pub(crate) struct RowReader {
    rows: std::iter::Fuse<RowStream>,
    target: Arc<Target>,
    row_count: u64,
}

impl RowReader {
    pub(crate) fn new(rows: RowStream, target: Target) -> Self {
        Self { rows: rows.fuse(), target: Arc::new(target), row_count: 0 }
    }
}

impl ChunkReader for RowReader {
    fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Box<dyn Chunk>>> {
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        for row in self.rows.by_ref() {
            byte_count += measure_row(&row);
            rows.push(row);
            if byte_count >= target_bytes {
                break;
            }
        }
        if rows.is_empty() {
            return Ok(None);
        }
        let first_row_number = self.row_count + 1;
        self.row_count += rows.len() as u64;
        Ok(Some(Box::new(RowChunk { rows, target: self.target.clone(), first_row_number })))
    }
}

struct RowChunk {
    rows: Vec<Row>,
    target: Arc<Target>,
    first_row_number: u64,
}

impl Chunk for RowChunk {
    fn get_max_row_count(&self) -> u64 {
        self.rows.len() as u64
    }

    fn decode_rows(self: Box<Self>, sink: &mut RowSink<'_>) -> Result<()> {
        let target = &self.target;
        let mut decode_row = |row_number, mut row: Row| {
            if row.len() != target.table.columns.len() {
                return Err(create_invalid_request_error(format!(
                    "the row has {} values, but the columns of table {:?} are {}",
                    row.len(),
                    target.table.name,
                    target.format_column_names()
                )));
            }
            for (position, value) in row.iter_mut().enumerate() {
                target.add_utc_offset(position, value);
                *value = target.table.convert_value(position, std::mem::take(value))?;
            }
            sink(row_number, &row, &[])
        };
        (self.first_row_number..).zip(self.rows).try_for_each(|(row_number, row)| {
            decode_row(row_number, row)
                .map_err(|error| target.locator.locate_error(row_number, error))
        })
    }
}
