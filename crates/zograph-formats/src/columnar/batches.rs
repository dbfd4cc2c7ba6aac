//! Arrow record batches as rows.

use std::sync::Arc;

use arrow_array::{Array, RecordBatch};
use arrow_ipc::writer::StreamWriter;
use arrow_schema::{DataType, Field};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::Value;

use super::cells::{CellOptions, RowSize, create_cell_reader};
use super::int96::find_int96_marker;
use crate::columns::{Target, reject_unnamed_value};
use crate::digest::SharedHasher;
use crate::input::{BatchStream, Chunk, ChunkReader, RowSink};

/// Hashes the IPC encoding, which unlike the buffers holds only the rows of a sliced batch.
pub(crate) fn hash_batches(batches: BatchStream, hasher: &SharedHasher) -> BatchStream {
    let hasher = hasher.clone();
    Box::new(batches.map(move |batch| {
        let batch = batch?;
        StreamWriter::try_new(hasher.clone(), &batch.schema())?.write(&batch)?;
        Ok(batch)
    }))
}

/// Returns the index and the text of the first cell that is neither null nor an empty string.
fn find_first_value(array: &dyn Array) -> Option<(usize, String)> {
    let size = RowSize::default();
    let options = CellOptions { assume_utc: true, is_int96: false };
    let (nulls, reader) = (array.logical_nulls(), create_cell_reader(array, options, &size));
    let is_valid = |&index: &usize| nulls.as_ref().is_none_or(|nulls| nulls.is_valid(index));
    (0..array.len()).filter(is_valid).find_map(|index| {
        let text = match reader.as_ref().map(|read_cell| read_cell(index)) {
            Ok(Ok(Value::String(text))) => text,
            Ok(Ok(value)) => value.to_json().to_string(),
            _ => format!("<{}>", array.data_type()),
        };
        (!text.is_empty()).then_some((index, text))
    })
}

/// Returns whether the integers of `field` are the ordinals of pandas periods.
fn has_periods(field: &Field) -> bool {
    use DataType::{FixedSizeList, LargeList, List};
    match field.data_type() {
        List(element) | LargeList(element) | FixedSizeList(element, _) => has_periods(element),
        _ => field.extension_type_name() == Some("pandas.period"),
    }
}

/// Passes the rows of `batch` to `sink`, and advances `row_number` past them.
pub(super) fn decode_batch(
    target: &Target,
    batch: &RecordBatch,
    row_number: &mut u64,
    sink: &mut RowSink<'_>,
) -> Result<()> {
    let Target { table, locator, options, .. } = target;
    let name_column = |position: usize, reason: String| {
        format!("column {:?} of table {:?}: {reason}", table.columns[position].name, table.name)
    };
    let names = batch.schema_ref().fields().iter().map(|field| field.name().as_str());
    let positions = target.match_fields(names).map_err(|error| locator.reject_input(error))?;
    let omitted_positions = target.list_omitted_positions(&positions);
    let size = RowSize::default();
    let mut readers = Vec::new();
    for (field_index, (array, position)) in batch.columns().iter().zip(positions).enumerate() {
        if let Some(position) = position {
            let field = batch.schema_ref().field(field_index);
            let has_time_zone = find_int96_marker(field);
            let cell_options = CellOptions {
                assume_utc: options.assume_utc || has_time_zone == Some(true),
                is_int96: has_time_zone.is_some(),
            };
            let reader = create_cell_reader(array, cell_options, &size);
            let reject = |reason| locator.reject_input(name_column(position, reason));
            if has_periods(field) {
                return Err(reject("it has periods; convert them to timestamps or text".into()));
            }
            readers.push((position, reader.map_err(reject)?));
        } else if !options.ignore_unknown_columns
            && let Some((index, text)) = find_first_value(array)
        {
            let error = reject_unnamed_value(field_index, &text, "schema");
            return Err(locator.locate_error(*row_number + index as u64, error));
        }
    }
    let mut row = target.create_default_row();
    for index in 0..batch.num_rows() {
        let mut decode_row = || {
            size.reset();
            for &(position, ref read_cell) in &readers {
                let reject = |reason| {
                    let code = match size.is_exceeded() {
                        true => ErrorCode::LimitExceeded,
                        false => ErrorCode::InvalidRequest,
                    };
                    Error::new(code, name_column(position, reason))
                };
                let mut value = read_cell(index).map_err(reject)?;
                target.add_utc_offset(position, &mut value);
                row[position] = table.convert_value(position, value)?;
            }
            sink(*row_number, &row, &omitted_positions)
        };
        decode_row().map_err(|error| locator.locate_error(*row_number, error))?;
        *row_number += 1;
    }
    Ok(())
}

pub(crate) struct BatchReader {
    batches: std::iter::Fuse<BatchStream>,
    /// The rows of the last batch that did not fit into a chunk, and the bytes of one row.
    remainder: Option<(RecordBatch, usize)>,
    target: Arc<Target>,
    row_count: u64,
}

impl BatchReader {
    pub(crate) fn new(batches: BatchStream, target: Target) -> Self {
        Self { batches: batches.fuse(), remainder: None, target: Arc::new(target), row_count: 0 }
    }

    fn read_batch(&mut self) -> Result<Option<(RecordBatch, usize)>> {
        if self.remainder.is_some() {
            return Ok(self.remainder.take());
        }
        let batch = self.batches.next().transpose();
        Ok(batch.map_err(|error| self.target.locator.reject_input(error))?.map(|batch| {
            let sizes = batch.columns().iter().map(|array| array.to_data().get_slice_memory_size());
            let row_bytes = sizes.flatten().sum::<usize>() / batch.num_rows().max(1);
            (batch, row_bytes.max(1))
        }))
    }
}

impl ChunkReader for BatchReader {
    fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Box<dyn Chunk>>> {
        let first_row_number = self.row_count + 1;
        let (mut batches, mut byte_count) = (Vec::new(), 0);
        while byte_count < target_bytes
            && let Some((batch, row_bytes)) = self.read_batch()?
        {
            let length = batch.num_rows().min((target_bytes - byte_count).div_ceil(row_bytes));
            if length < batch.num_rows() {
                self.remainder = Some((batch.slice(length, batch.num_rows() - length), row_bytes));
            }
            batches.push(batch.slice(0, length));
            byte_count += length.max(1) * row_bytes;
            self.row_count += length as u64;
        }
        let chunk = BatchChunk { batches, target: self.target.clone(), first_row_number };
        Ok((!chunk.batches.is_empty()).then(|| Box::new(chunk) as _))
    }
}

struct BatchChunk {
    batches: Vec<RecordBatch>,
    target: Arc<Target>,
    first_row_number: u64,
}

impl Chunk for BatchChunk {
    fn get_max_row_count(&self) -> u64 {
        self.batches.iter().map(|batch| batch.num_rows() as u64).sum()
    }

    fn decode_rows(self: Box<Self>, sink: &mut RowSink<'_>) -> Result<()> {
        let mut row_number = self.first_row_number;
        let mut batches = self.batches.iter();
        batches.try_for_each(|batch| decode_batch(&self.target, batch, &mut row_number, sink))
    }
}
