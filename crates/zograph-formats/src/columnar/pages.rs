//! Supplies the pages of a row group to the Parquet library, within a limit on memory.
//!
//! The library trusts every size and count in a file. So it gets a page only after the page, and
//! the arrays that a batch of rows can decode from it, have been charged to an [`Account`].

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use parquet::arrow::arrow_reader::RowGroups;
use parquet::basic::{Compression, Encoding, Type};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::ColumnDescPtr;
use zograph_graph::Value;
use zograph_table::encoding::read_zigzag;

use super::page_codec::decompress;
use super::page_content::{RowMeter, find_max_length, split_page};
use crate::memory::Reservation;

/// The memory of a batch with more than one row.
const MAX_BATCH_BYTES: usize = 8 << 20;
/// The size of a string or binary value in an array of views.
const VIEW_BYTES: usize = 16;
/// The levels and offsets of a value, for each optional or repeated field that encloses it.
const LEVEL_BYTES: usize = 8;

/// Why decoding stopped although the file may be valid.
pub(super) enum Interruption {
    /// The rows are so large that a batch should have only this many.
    LargeRows { batch_row_count: usize },
    /// The reservation could not grow to `byte_count`, which includes `cause`.
    OutOfMemory { byte_count: usize, cause: String },
}

/// The memory of one attempt to decode a row group.
pub(super) struct Account {
    reservation: Reservation,
    batch_row_count: usize,
    charged_bytes: usize,
    /// The sum of the largest row of each column.
    row_bytes: usize,
    /// The library turns errors into text, so the reason for one is kept here.
    pub(super) interruption: Option<Interruption>,
}

impl Account {
    pub(super) fn new(reservation: Reservation, batch_row_count: usize) -> Arc<Mutex<Self>> {
        let account = Self {
            reservation,
            batch_row_count,
            charged_bytes: 0,
            row_bytes: 0,
            interruption: None,
        };
        Arc::new(Mutex::new(account))
    }

    fn interrupt<T>(&mut self, interruption: Interruption) -> Result<T> {
        self.interruption = Some(interruption);
        Err(ParquetError::General("decoding was interrupted".into()))
    }
}

/// Bytes that count against an [`Account`] until they are dropped.
struct Charge {
    account: Arc<Mutex<Account>>,
    byte_count: usize,
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.account.lock().charged_bytes -= self.byte_count;
    }
}

/// The bytes of a page, which are charged for as long as a decoder or an array refers to them.
struct PageBuffer {
    bytes: Vec<u8>,
    _charge: Charge,
}

impl AsRef<[u8]> for PageBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

/// One column of a file, read by offset. The library's reader of a `File` seeks, so threads cannot
/// share it.
#[derive(Clone)]
struct ColumnFile {
    file: Arc<File>,
    file_length: u64,
    column: ColumnDescPtr,
    account: Arc<Mutex<Account>>,
    /// The uncompressed size in the last page header, which the library does not return.
    declared_bytes: Arc<Mutex<Option<usize>>>,
}

impl ColumnFile {
    fn charge_bytes(&self, byte_count: usize, describe: impl Fn() -> String) -> Result<Charge> {
        let mut account = self.account.lock();
        let total_bytes = account.charged_bytes.saturating_add(byte_count);
        if !account.reservation.try_grow(total_bytes) {
            let cause = format!("in column {}, {}", self.column.path(), describe());
            return account.interrupt(Interruption::OutOfMemory { byte_count: total_bytes, cause });
        }
        account.charged_bytes = total_bytes;
        Ok(Charge { account: self.account.clone(), byte_count })
    }

    fn charge_page(&self, byte_count: usize) -> Result<Charge> {
        self.charge_bytes(byte_count, || format!("a page declares {byte_count} bytes"))
    }
}

/// Returns the second field of a page header, after the page's type.
fn read_declared_bytes(mut header: &[u8]) -> Option<usize> {
    /// A tag of Thrift's compact protocol: the difference to the previous field's ID, and the type.
    const NEXT_INTEGER_TAG: u8 = 0x15;
    let mut read_integer = || {
        header = header.strip_prefix(&[NEXT_INTEGER_TAG])?;
        read_zigzag(&mut header)
    };
    read_integer().and_then(|_page_type| read_integer())?.try_into().ok()
}

/// A stream that starts with a page header, which is all that the library streams.
struct HeaderStream {
    source: ColumnFile,
    offset: u64,
    is_at_start: bool,
}

impl Read for HeaderStream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.source.file.read_at(buffer, self.offset)?;
        if std::mem::take(&mut self.is_at_start) {
            *self.source.declared_bytes.lock() = read_declared_bytes(&buffer[..length]);
        }
        self.offset += length as u64;
        Ok(length)
    }
}

impl Length for ColumnFile {
    fn len(&self) -> u64 {
        self.file_length
    }
}

impl ChunkReader for ColumnFile {
    type T = BufReader<HeaderStream>;

    fn get_read(&self, offset: u64) -> Result<Self::T> {
        Ok(BufReader::new(HeaderStream { source: self.clone(), offset, is_at_start: true }))
    }

    fn get_bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        if offset.saturating_add(length as u64) > self.file_length {
            return Err(ParquetError::EOF(format!("{length} bytes at offset {offset}")));
        }
        let mut buffer = PageBuffer { _charge: self.charge_page(length)?, bytes: vec![0; length] };
        self.file.read_exact_at(&mut buffer.bytes, offset)?;
        Ok(Bytes::from_owner(buffer))
    }
}

fn reject_page(reason: &str) -> ParquetError {
    ParquetError::General(format!("a page has invalid {reason}"))
}

/// The pages of one column in one row group.
struct ColumnPages {
    /// Parses the headers and verifies the checksums, but does not decompress.
    compressed_pages: SerializedPageReader<ColumnFile>,
    source: ColumnFile,
    codec: Compression,
    meter: RowMeter,
    /// The longest prefix that a value shares with the previous one, and the longest suffix.
    max_delta_value_bytes: usize,
    /// This column's part of [`Account::row_bytes`].
    row_bytes: usize,
    dictionary_charge: Option<Charge>,
    lengths_charge: Option<Charge>,
    batch_charge: Option<Charge>,
}

impl ColumnPages {
    /// Replaces the buffer of `page` with its uncompressed content.
    fn decompress_page(&self, page: &mut Page) -> Result<()> {
        let declared_bytes = *self.source.declared_bytes.lock();
        let byte_count = declared_bytes.ok_or_else(|| reject_page("sizes"))?;
        let charge = self.source.charge_page(byte_count)?;
        let (buffer, level_bytes) = match page {
            _ if self.codec == Compression::UNCOMPRESSED => return Ok(()),
            Page::DataPageV2 { is_compressed: false, .. } => return Ok(()),
            Page::DataPageV2 { buf, rep_levels_byte_len, def_levels_byte_len, .. } => {
                (buf, *rep_levels_byte_len as usize + *def_levels_byte_len as usize)
            }
            Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
        };
        if level_bytes > buffer.len().min(byte_count) {
            return Err(reject_page("sizes"));
        }
        let mut bytes = vec![0; byte_count];
        bytes[..level_bytes].copy_from_slice(&buffer[..level_bytes]);
        decompress(self.codec, &buffer[level_bytes..], &mut bytes[level_bytes..])?;
        *buffer = Bytes::from_owner(PageBuffer { bytes, _charge: charge });
        Ok(())
    }

    /// Charges the decoded dictionary: a view of each value, or a copy of the page.
    fn charge_dictionary(&mut self, page: &Page) -> Result<()> {
        let (value_count, byte_count) = (page.num_values() as usize, page.buffer().len());
        let describe =
            || format!("a dictionary page declares {value_count} values in {byte_count} bytes");
        if value_count > byte_count {
            return Err(ParquetError::General(describe()));
        }
        let has_views = self.source.column.physical_type() == Type::BYTE_ARRAY;
        let decoded_bytes = if has_views { value_count * VIEW_BYTES } else { byte_count };
        self.dictionary_charge = Some(self.source.charge_bytes(decoded_bytes, describe)?);
        Ok(())
    }

    /// Charges what the values of a data page decode to.
    fn charge_values(&mut self, page: &Page) -> Result<()> {
        let (column, value_count) = (&self.source.column, page.num_values() as usize);
        let (levels, mut values) = split_page(page, column).ok_or_else(|| reject_page("levels"))?;
        let row_count = self.meter.add_page(levels, column.max_rep_level(), value_count);
        let has_prefixes = page.encoding() == Encoding::DELTA_BYTE_ARRAY;
        if (has_prefixes || page.encoding() == Encoding::DELTA_LENGTH_BYTE_ARRAY)
            && !values.is_empty()
        {
            // The library decodes all lengths of a page at once.
            let describe = || format!("a page declares {value_count} values");
            let byte_count = value_count * size_of::<[i32; 2]>();
            self.lengths_charge = Some(self.source.charge_bytes(byte_count, describe)?);
            let mut read_max_length =
                || find_max_length(&mut values, value_count).ok_or_else(|| reject_page("lengths"));
            let max_length = read_max_length()?;
            if has_prefixes {
                let value_bytes = max_length + read_max_length()?;
                self.max_delta_value_bytes = self.max_delta_value_bytes.max(value_bytes);
            }
        }
        self.charge_batch(page.buffer().len() / row_count.max(1))
    }

    /// Charges the arrays of a batch whose rows are all as large as the largest so far. The views
    /// of each row also keep about `page_bytes_per_row` in memory, which are already charged.
    fn charge_batch(&mut self, page_bytes_per_row: usize) -> Result<()> {
        let column = &self.source.column;
        let copied_bytes = match column.physical_type() {
            Type::FIXED_LEN_BYTE_ARRAY => column.type_length().unsigned_abs() as usize,
            _ => self.max_delta_value_bytes,
        };
        let level_bytes = LEVEL_BYTES * column.max_def_level().unsigned_abs() as usize;
        let value_bytes = copied_bytes + level_bytes + VIEW_BYTES + size_of::<Value>();
        let value_count = self.meter.max_value_count.max(1);
        let array_bytes = value_count.saturating_mul(value_bytes);
        let row_bytes = self.row_bytes.max(array_bytes.saturating_add(page_bytes_per_row));
        let mut account = self.source.account.lock();
        account.row_bytes = account.row_bytes.saturating_add(row_bytes - self.row_bytes);
        self.row_bytes = row_bytes;
        let max_row_count = (MAX_BATCH_BYTES / account.row_bytes).max(1);
        if account.batch_row_count > max_row_count {
            // At most half as many, which bounds the number of attempts.
            let batch_row_count = 1 << max_row_count.ilog2();
            return account.interrupt(Interruption::LargeRows { batch_row_count });
        }
        let byte_count = array_bytes.saturating_mul(account.batch_row_count);
        drop(account);
        self.batch_charge = None;
        let describe = || format!("a row has {value_count} values of up to {value_bytes} bytes");
        self.batch_charge = Some(self.source.charge_bytes(byte_count, describe)?);
        Ok(())
    }
}

impl PageReader for ColumnPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let Some(mut page) = self.compressed_pages.get_next_page()? else { return Ok(None) };
        self.decompress_page(&mut page)?;
        match page.is_dictionary_page() {
            true => self.charge_dictionary(&page)?,
            false => self.charge_values(&page)?,
        }
        Ok(Some(page))
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.compressed_pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }

    fn at_record_boundary(&mut self) -> Result<bool> {
        self.compressed_pages.at_record_boundary()
    }
}

impl Iterator for ColumnPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}

/// The library reads a column as a sequence of row groups, which here has one.
struct ColumnChunks(Option<ColumnPages>);

impl Iterator for ColumnChunks {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.take()?)))
    }
}

impl PageIterator for ColumnChunks {}

/// The pages of one row group.
pub(super) struct RowGroupPages<'a> {
    pub(super) file: &'a Arc<File>,
    pub(super) file_length: u64,
    pub(super) metadata: &'a ParquetMetaData,
    pub(super) row_group: &'a RowGroupMetaData,
    pub(super) account: &'a Arc<Mutex<Account>>,
}

impl RowGroups for RowGroupPages<'_> {
    fn num_rows(&self) -> usize {
        self.row_group.num_rows().max(0) as usize
    }

    fn column_chunks(&self, column_index: usize) -> Result<Box<dyn PageIterator>> {
        let chunk = self.row_group.column(column_index);
        let source = ColumnFile {
            file: self.file.clone(),
            file_length: self.file_length,
            column: chunk.column_descr_ptr(),
            account: self.account.clone(),
            declared_bytes: Arc::default(),
        };
        let as_uncompressed =
            chunk.clone().into_builder().set_compression(Compression::UNCOMPRESSED).build()?;
        let reader = Arc::new(source.clone());
        let mut pages = ColumnPages {
            compressed_pages: SerializedPageReader::new(
                reader,
                &as_uncompressed,
                self.num_rows(),
                None,
            )?,
            source,
            codec: chunk.compression(),
            meter: RowMeter::default(),
            max_delta_value_bytes: 0,
            row_bytes: 0,
            dictionary_charge: None,
            lengths_charge: None,
            batch_charge: None,
        };
        // The library allocates the arrays of fixed-size values before it reads a page.
        pages.charge_batch(0)?;
        Ok(Box::new(ColumnChunks(Some(pages))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.row_group))
    }

    fn metadata(&self) -> &ParquetMetaData {
        self.metadata
    }
}
