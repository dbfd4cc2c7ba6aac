//! Reads the row groups of a Parquet file independently of each other.

use std::fmt::Display;
use std::fs::File;
use std::ops::Range;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::arrow_reader::ParquetRecordBatchReader;
use parquet::arrow::{FieldLevels, ProjectionMask, parquet_to_arrow_field_levels};
use parquet::errors::ParquetError;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::ChunkReader as _;
use zograph_commit::{Error, ErrorCode, Result};

use super::batches::decode_batch;
use super::concatenation::check_single_file;
use super::footer::decode_footer;
use super::int96::expose_int96;
use super::pages::{Account, Interruption, RowGroupPages};
use super::pandas_index::check_range_index;
use crate::columns::Target;
use crate::input::{Chunk, ChunkReader, RowSink};
use crate::location::Locator;
use crate::memory::{ChunkPermit, InputReservation};

/// A power of two, like every smaller number of rows that a batch may have.
const MAX_BATCH_ROW_COUNT: usize = 1_024;
/// Dictionaries and delta encoding hide the decoded size, so a row counts at least this much.
const MIN_ROW_BYTES: u64 = 64;
/// A decoded footer takes less than this many times its size.
const FOOTER_EXPANSION_FACTOR: usize = 32;
const LIMIT_ADVICE: &str = "or raise --memory-mib of a load with --store";

/// Runs a call into the Parquet library, which panics on some damaged files.
fn call_decoder<T, E: Display>(
    locator: &Locator,
    call: impl FnOnce() -> Result<T, E>,
) -> Result<T> {
    let reason = match catch_unwind(AssertUnwindSafe(call)) {
        Ok(Ok(output)) => return Ok(output),
        Ok(Err(error)) => error.to_string(),
        Err(_) => "the decoder failed an assertion".to_owned(),
    };
    Err(locator.reject_input(format!("the file is not valid Parquet: {reason}")))
}

/// Returns the footer of a file of `file_length` bytes, unless it has more than `max_bytes`.
fn read_footer(
    file: &File,
    file_length: u64,
    max_bytes: usize,
    locator: &Locator,
) -> Result<Bytes> {
    let tail_offset = file_length.saturating_sub(FOOTER_SIZE as u64);
    let length = call_decoder(locator, || {
        let tail = FooterTail::try_from(&file.get_bytes(tail_offset, FOOTER_SIZE)?[..])?;
        match tail.metadata_length() {
            _ if tail.is_encrypted_footer() => Err(ParquetError::NYI("an encrypted footer".into())),
            length if length as u64 > tail_offset => {
                Err(ParquetError::EOF(format!("a footer of {length} bytes")))
            }
            length => Ok(length),
        }
    })?;
    if length > max_bytes {
        let mut error = locator.reject_input(format!(
            "the footer has {length} bytes, and the limit is {max_bytes}; write fewer row groups, \
             {LIMIT_ADVICE}"
        ));
        error.code = ErrorCode::LimitExceeded;
        return Err(error);
    }
    call_decoder(locator, || file.get_bytes(tail_offset - length as u64, length))
}

/// Returns the number of rows that the footer of `file` states. Decoding it may take `limit_bytes`.
pub(crate) fn count_rows(file: &File, limit_bytes: usize, locator: &Locator) -> Result<u64> {
    let file_length = file.metadata().map_err(|error| locator.reject_input(error))?.len();
    let max_footer_bytes = limit_bytes / FOOTER_EXPANSION_FACTOR;
    let footer = read_footer(file, file_length, max_footer_bytes, locator)?;
    let (metadata, _) = call_decoder(locator, || decode_footer(&footer, max_footer_bytes))?;
    let row_counts = metadata.row_groups().iter().map(|group| group.num_rows().unsigned_abs());
    Ok(row_counts.fold(0, u64::saturating_add))
}

struct OpenFile {
    file: Arc<File>,
    file_length: u64,
    metadata: ParquetMetaData,
    levels: FieldLevels,
    target: Target,
    /// The memory for decoding that the footer leaves to a row group.
    limit_bytes: usize,
    reservation: Option<InputReservation>,
}

impl OpenFile {
    /// Passes the rows of `row_group` to `sink`, and advances `row_number` past them.
    ///
    /// The library cannot change the size of its batches, and a thread must not wait for memory
    /// while it holds some. So an [`Interruption`] starts the row group again. Each one shrinks the
    /// batches or adds half to the reservation, so there are few.
    fn decode_row_group(
        &self,
        row_group: &RowGroupMetaData,
        row_number: &mut u64,
        sink: &mut RowSink<'_>,
    ) -> Result<()> {
        let Self { file, file_length, metadata, levels, target, .. } = self;
        let (first_row_number, limit_bytes) = (*row_number, self.limit_bytes);
        let (mut batch_row_count, mut reserved_bytes) = (MAX_BATCH_ROW_COUNT, 0);
        loop {
            let account = &Account::new(target.memory.reserve(reserved_bytes), batch_row_count);
            let pages =
                RowGroupPages { file, file_length: *file_length, metadata, row_group, account };
            let mut decode_batches = || {
                let mut batches = call_decoder(&target.locator, || {
                    let row_count = batch_row_count;
                    ParquetRecordBatchReader::try_new_with_row_groups(
                        levels, &pages, row_count, None,
                    )
                })?;
                let mut repeated_row_count = (*row_number - first_row_number) as usize;
                while let Some(batch) =
                    call_decoder(&target.locator, || batches.next().transpose())?
                {
                    let offset = repeated_row_count.min(batch.num_rows());
                    repeated_row_count -= offset;
                    let batch = batch.slice(offset, batch.num_rows() - offset);
                    decode_batch(target, &batch, row_number, sink)?;
                }
                Ok(())
            };
            let result = decode_batches();
            let interruption = account.lock().interruption.take();
            match interruption {
                None => return result,
                Some(Interruption::LargeRows { batch_row_count: row_count }) => {
                    batch_row_count = row_count;
                }
                Some(Interruption::OutOfMemory { byte_count, .. }) if byte_count <= limit_bytes => {
                    reserved_bytes = byte_count.saturating_add(byte_count / 2);
                }
                // A smaller batch has smaller arrays, and refers to fewer pages.
                Some(Interruption::OutOfMemory { .. }) if batch_row_count > 1 => {
                    batch_row_count = batch_row_count.div_ceil(32);
                }
                Some(Interruption::OutOfMemory { byte_count, cause }) => {
                    let message = format!(
                        "decoding needs at least {byte_count} bytes at once, and the limit is \
                         {limit_bytes}: {cause}; write smaller pages or row groups, {LIMIT_ADVICE}"
                    );
                    let error = Error::new(ErrorCode::LimitExceeded, message);
                    return Err(target.locator.locate_error(*row_number, error));
                }
            }
        }
    }
}

pub(crate) struct ParquetReader {
    file: Arc<OpenFile>,
    next_row_group: usize,
    row_count: u64,
}

impl ParquetReader {
    pub(crate) fn open(file: File, target: Target) -> Result<Self> {
        let file_length =
            file.metadata().map_err(|error| target.locator.reject_input(error))?.len();
        let max_footer_bytes = target.memory.limit_bytes / FOOTER_EXPANSION_FACTOR;
        let footer = read_footer(&file, file_length, max_footer_bytes, &target.locator)?;
        let reservation = target.memory.reserve_input(footer.len() * FOOTER_EXPANSION_FACTOR);
        let (metadata, fields) =
            call_decoder(&target.locator, || decode_footer(&footer, max_footer_bytes))?;
        let footer_offset = file_length - (footer.len() + FOOTER_SIZE) as u64;
        call_decoder(&target.locator, || check_single_file(&file, &metadata, footer_offset))?;
        let names = fields.iter().map(|field| field.name().as_str());
        let positions =
            target.match_fields(names).map_err(|error| target.locator.reject_input(error))?;
        check_range_index(metadata.file_metadata(), &positions, &target)?;
        // Without the option, an unmatched field is unnamed, and is read to check that it is empty.
        let is_read =
            |&index: &usize| positions[index].is_some() || !target.options.ignore_unknown_columns;
        let read_fields = (0..positions.len()).filter(is_read);
        let schema = metadata.file_metadata().schema_descr();
        let projection = ProjectionMask::roots(schema, read_fields);
        let levels = call_decoder(&target.locator, || {
            let (schema, fields) = expose_int96(schema, &fields)?;
            parquet_to_arrow_field_levels(&schema, projection, Some(&fields))
        })?;
        let footer_bytes =
            reservation.as_ref().map_or(0, |it| it.shrink_to(metadata.memory_size()));
        let file = Arc::new(OpenFile {
            file: Arc::new(file),
            file_length,
            metadata,
            levels,
            limit_bytes: target.memory.limit_bytes - footer_bytes,
            target,
            reservation,
        });
        Ok(Self { file, next_row_group: 0, row_count: 0 })
    }
}

impl ChunkReader for ParquetReader {
    fn read_chunk(&mut self, target_bytes: usize) -> Result<Option<Box<dyn Chunk>>> {
        let (start, first_row_number) = (self.next_row_group, self.row_count.saturating_add(1));
        let mut free_bytes = target_bytes as u64;
        for row_group in &self.file.metadata.row_groups()[start..] {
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
        let row_count = self.row_count - (first_row_number - 1);
        if row_groups.is_empty() {
            return Ok(None);
        }
        let file = self.file.clone();
        let _permit = file.reservation.is_none().then(|| file.target.memory.acquire_chunk_permit());
        Ok(Some(Box::new(ParquetChunk { file, row_groups, first_row_number, row_count, _permit })))
    }
}

struct ParquetChunk {
    file: Arc<OpenFile>,
    row_groups: Range<usize>,
    first_row_number: u64,
    row_count: u64,
    _permit: Option<ChunkPermit>,
}

impl Chunk for ParquetChunk {
    fn get_max_row_count(&self) -> u64 {
        self.row_count
    }

    fn decode_rows(self: Box<Self>, sink: &mut RowSink<'_>) -> Result<()> {
        let mut row_number = self.first_row_number;
        let mut row_groups = self.file.metadata.row_groups()[self.row_groups].iter();
        row_groups.try_for_each(|group| self.file.decode_row_group(group, &mut row_number, sink))
    }
}
