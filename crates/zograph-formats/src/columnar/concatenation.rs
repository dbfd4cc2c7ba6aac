//! Detects a Parquet file that follows other bytes, as in the output of `cat part-*.parquet`.
//!
//! The footer's offsets count from the start of the last file. Applied to the whole input, they
//! would select the pages of the first file.

use std::fs::File;

use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};
use parquet::file::reader::ChunkReader as _;

const MAGIC: &[u8] = b"PAR1";
/// The end of one file, and the start of the next.
const FILE_BOUNDARY: &[u8] = b"PAR1PAR1";
const READ_BYTES: u64 = 1 << 20;

/// Returns the offset after the last byte that the footer attributes to `column`.
fn compute_end_offset(column: &ColumnChunkMetaData) -> i64 {
    let page_offset = column.dictionary_page_offset().filter(|offset| *offset > 0);
    let ranges = [
        (page_offset.or(Some(column.data_page_offset())), Some(column.compressed_size())),
        (column.column_index_offset(), column.column_index_length().map(i64::from)),
        (column.offset_index_offset(), column.offset_index_length().map(i64::from)),
        (column.bloom_filter_offset(), column.bloom_filter_length().map(i64::from)),
    ];
    let compute_end = |(offset, length): (Option<i64>, Option<i64>)| {
        offset.unwrap_or(0).saturating_add(length.unwrap_or(0))
    };
    ranges.into_iter().map(compute_end).max().unwrap_or(0)
}

/// Fails if the footer `metadata`, at `footer_offset`, belongs to a file that starts after offset 0.
pub(super) fn check_single_file(
    file: &File,
    metadata: &ParquetMetaData,
    footer_offset: u64,
) -> Result<()> {
    let columns = metadata.row_groups().iter().flat_map(|row_group| row_group.columns());
    let end_offset = columns.map(compute_end_offset).fold(MAGIC.len() as i64, i64::max);
    // The last file starts at this offset, or before it if it has bytes that its footer omits.
    let max_start = footer_offset.saturating_sub(end_offset.unsigned_abs());
    let mut is_concatenated = max_start > 0 && file.get_bytes(max_start, MAGIC.len())? == MAGIC;
    let mut offset = 0;
    while offset < max_start && !is_concatenated {
        let length = (max_start - offset).min(READ_BYTES) as usize + FILE_BOUNDARY.len();
        let bytes = file.get_bytes(offset, length)?;
        // A file ends with its footer, the footer's length and the magic number.
        is_concatenated = memchr::memmem::find_iter(&bytes, FILE_BOUNDARY).any(|index| {
            let boundary = offset + index as u64;
            let footer_length = file.get_bytes(boundary.saturating_sub(4), 4).ok();
            let footer_length = footer_length.and_then(|bytes| bytes.first_chunk().copied());
            footer_length.is_some_and(|length| u64::from(u32::from_le_bytes(length)) < boundary)
        });
        offset += READ_BYTES;
    }
    if !is_concatenated {
        return Ok(());
    }
    let reason = "it is a concatenation of several files; give each as an input of its own";
    Err(ParquetError::General(reason.into()))
}
