//! Reads the row groups of a Parquet file independently of each other.

use std::fmt::Display;
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{ArrowReaderMetadata, ParquetRecordBatchReaderBuilder};
use parquet::errors::ParquetError;
use parquet::file::reader::Length;
use zograph_commit::Result;

use super::batches::decode_batch;
use super::page_header::check_page_header;
use crate::columns::Target;
use crate::input::{Chunk, ChunkReader, RowSink};

const BATCH_ROW_COUNT: usize = 1_024;
/// Dictionaries and delta encoding hide the decoded size, so a row counts at least this much.
const MIN_ROW_BYTES: u64 = 64;
/// A page of this size is accepted even if the footer understates the size of its column.
const MIN_PAGE_LIMIT_BYTES: i64 = 64 << 20;

/// Reads by offset. The library's reader of a `File` seeks, so threads cannot share it.
#[derive(Clone)]
struct SharedFile {
    file: Arc<File>,
    length: u64,
    offset: u64,
    /// The limit for the page whose header the next read returns. Once the library has the footer,
    /// it streams only page headers.
    max_page_bytes: Option<i64>,
}

impl Read for SharedFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.file.read_at(buffer, self.offset)?;
        if let Some(max_bytes) = self.max_page_bytes.take() {
            check_page_header(&buffer[..length], max_bytes)?;
        }
        self.offset += length as u64;
        Ok(length)
    }
}

impl Length for SharedFile {
    fn len(&self) -> u64 {
        self.length
    }
}

impl parquet::file::reader::ChunkReader for SharedFile {
    type T = BufReader<Self>;

    fn get_read(&self, offset: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::new(Self { offset, ..self.clone() }))
    }

    fn get_bytes(&self, offset: u64, length: usize) -> Result<Bytes, ParquetError> {
        if offset.saturating_add(length as u64) > self.length {
            return Err(ParquetError::EOF(format!("{length} bytes at offset {offset}")));
        }
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, offset)?;
        Ok(bytes.into())
    }
}

/// Runs a call into the Parquet library, which panics on some damaged files.
fn call_decoder<T, E: Display>(target: &Target, call: impl FnOnce() -> Result<T, E>) -> Result<T> {
    let reason = match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(output)) => return Ok(output),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "the decoder failed an assertion".to_owned(),
    };
    Err(target.locator.reject_input(format!("the file is not valid Parquet: {reason}")))
}

struct OpenFile {
    file: SharedFile,
    metadata: ArrowReaderMetadata,
    projection: ProjectionMask,
    target: Target,
}

pub(crate) struct ParquetReader {
    file: Arc<OpenFile>,
    next_row_group: usize,
    row_count: u64,
}

impl ParquetReader {
    pub(crate) fn open(file: File, target: Target) -> Result<Self> {
        let length = file.metadata().map_err(|error| target.locator.reject_input(error))?.len();
        let mut file = SharedFile { file: Arc::new(file), length, offset: 0, max_page_bytes: None };
        let metadata =
            call_decoder(&target, || ArrowReaderMetadata::load(&file, Default::default()))?;
        let columns = metadata.metadata().row_groups().iter().flat_map(|group| group.columns());
        let column_sizes = columns.map(|column| column.uncompressed_size());
        file.max_page_bytes = Some(column_sizes.fold(MIN_PAGE_LIMIT_BYTES, i64::max));
        let names = metadata.schema().fields().iter().map(|field| field.name().as_str());
        let positions =
            target.match_fields(names).map_err(|error| target.locator.reject_input(error))?;
        // Without the option, an unmatched field is unnamed, and is read to check that it is empty.
        let is_read =
            |&index: &usize| positions[index].is_some() || !target.options.ignore_unknown_columns;
        let read_fields = (0..positions.len()).filter(is_read);
        let projection = ProjectionMask::roots(metadata.parquet_schema(), read_fields);
        let file = Arc::new(OpenFile { file, metadata, projection, target });
        Ok(Self { file, next_row_group: 0, row_count: 0 })
    }
}

impl ChunkReader for ParquetReader {
    fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Box<dyn Chunk>>> {
        let (start, first_row_number) = (self.next_row_group, self.row_count.saturating_add(1));
        let mut free_bytes = target_bytes as u64;
        for row_group in &self.file.metadata.metadata().row_groups()[start..] {
            let row_count = row_group.num_rows().unsigned_abs();
            let byte_count = row_group.total_byte_size().unsigned_abs();
            self.row_count = self.row_count.saturating_add(row_count);
            self.next_row_group += 1;
            free_bytes =
                free_bytes.saturating_sub(byte_count.max(row_count.saturating_mul(MIN_ROW_BYTES)));
            if free_bytes == 0 {
                break;
            }
        }
        let row_groups = start..self.next_row_group;
        let chunk = ParquetChunk { file: self.file.clone(), row_groups, first_row_number };
        Ok((!chunk.row_groups.is_empty()).then(|| Box::new(chunk) as _))
    }
}

struct ParquetChunk {
    file: Arc<OpenFile>,
    row_groups: Range<usize>,
    first_row_number: u64,
}

impl Chunk for ParquetChunk {
    fn decode_rows(self: Box<Self>, sink: &mut RowSink<'_>) -> Result<()> {
        let OpenFile { file, metadata, projection, target } = &*self.file;
        let builder =
            ParquetRecordBatchReaderBuilder::new_with_metadata(file.clone(), metadata.clone())
                .with_row_groups(self.row_groups.clone().collect())
                .with_projection(projection.clone())
                .with_batch_size(BATCH_ROW_COUNT);
        let mut batches = call_decoder(target, || builder.build())?;
        let mut row_number = self.first_row_number;
        while let Some(batch) = call_decoder(target, || batches.next().transpose())? {
            decode_batch(target, &batch, &mut row_number, sink)?;
        }
        Ok(())
    }
}
