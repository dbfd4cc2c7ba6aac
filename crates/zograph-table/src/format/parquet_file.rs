//! The Parquet container: page headers, row group metadata and the footer.

use std::io::Write;
use std::sync::Arc;

use parquet::basic::{Compression, Encoding, ZstdLevel};
use parquet::column::page::{CompressedPage, Page, PageWriter};
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::file::writer::{SerializedPageWriter, TrackedWrite};
use parquet::schema::parser::parse_message_type;
use parquet::schema::types::SchemaDescriptor;

use super::Extent;
use super::block::{Block, BlockHandle, COLUMN_COUNT};
use super::compression::compress;

const SCHEMA: &str = "message fragment {
    required binary key;
    required int64 version (INTEGER(64, false));
    optional binary value;
}";
const ENCODINGS: [Encoding; COLUMN_COUNT] =
    [Encoding::DELTA_BYTE_ARRAY, Encoding::DELTA_BINARY_PACKED, Encoding::DELTA_LENGTH_BYTE_ARRAY];

type Result<T> = std::result::Result<T, ParquetError>;

/// A Parquet file that is being built in memory.
pub(super) struct ParquetFile {
    sink: TrackedWrite<Vec<u8>>,
    schema: Arc<SchemaDescriptor>,
    row_groups: Vec<RowGroupMetaData>,
}

impl ParquetFile {
    pub(super) fn new() -> Result<Self> {
        let schema = Arc::new(SchemaDescriptor::new(Arc::new(parse_message_type(SCHEMA)?)));
        let mut sink = TrackedWrite::new(Vec::new());
        sink.write_all(b"PAR1")?;
        Ok(Self { sink, schema, row_groups: Vec::new() })
    }

    pub(super) fn get_length(&self) -> u64 {
        self.sink.bytes_written() as u64
    }

    /// Appends bytes that belong to no row group.
    pub(super) fn write_extent(&mut self, content: &[u8]) -> Result<Extent> {
        let extent = Extent::new(self.get_length(), content);
        self.sink.write_all(content)?;
        Ok(extent)
    }

    /// Appends `block` as one row group.
    pub(super) fn write_block(&mut self, block: &Block) -> Result<BlockHandle> {
        let offset = self.get_length();
        // Doubling from the size of a large block would leave up to half of a full file unused.
        let buffer = self.sink.inner_mut();
        let capacity = (buffer.len() + block.get_byte_count()).next_power_of_two();
        buffer.reserve_exact(capacity - buffer.len());
        let row_count = u32::try_from(block.keys.len())?;
        let (mut header_lengths, mut page_lengths) = ([0; COLUMN_COUNT], [0; COLUMN_COUNT]);
        let mut columns = Vec::with_capacity(COLUMN_COUNT);
        for (column, content) in block.encode_pages().iter().enumerate() {
            let frame = compress(content).map_err(|error| ParquetError::External(error.into()))?;
            page_lengths[column] = frame.len().try_into()?;
            let page = Page::DataPage {
                buf: frame.into(),
                num_values: row_count,
                encoding: ENCODINGS[column],
                def_level_encoding: Encoding::RLE,
                rep_level_encoding: Encoding::RLE,
                statistics: None,
            };
            let written = SerializedPageWriter::new(&mut self.sink)
                .write_page(CompressedPage::new(page, content.len()))?;
            header_lengths[column] = (written.uncompressed_size - content.len()).try_into()?;
            let metadata = ColumnChunkMetaData::builder(self.schema.column(column))
                .set_encodings(vec![Encoding::RLE, ENCODINGS[column]])
                .set_compression(Compression::ZSTD(ZstdLevel::default()))
                .set_num_values(row_count.into())
                .set_data_page_offset(written.offset as i64)
                .set_total_compressed_size(written.compressed_size as i64)
                .set_total_uncompressed_size(written.uncompressed_size as i64);
            columns.push(metadata.build()?);
        }
        let row_group = RowGroupMetaData::builder(self.schema.clone())
            .set_num_rows(row_count.into())
            .set_total_byte_size(columns.iter().map(ColumnChunkMetaData::uncompressed_size).sum())
            .set_column_metadata(columns);
        self.row_groups.push(row_group.build()?);
        self.sink.flush()?;
        Ok(BlockHandle {
            extent: Extent::new(offset, &self.sink.inner()[offset as usize..]),
            max_version: block.get_max_version(),
            row_count,
            memory_bytes: block.get_byte_count().try_into()?,
            header_lengths,
            page_lengths,
        })
    }

    /// Appends the footer and returns the whole file.
    pub(super) fn finish(self) -> Result<Vec<u8>> {
        let row_count = self.row_groups.iter().map(RowGroupMetaData::num_rows).sum();
        let created_by = Some(concat!("zograph version ", env!("CARGO_PKG_VERSION")).to_owned());
        let file = FileMetaData::new(2, row_count, created_by, None, self.schema, None);
        let mut bytes = self.sink.into_inner()?;
        let metadata = ParquetMetaData::new(file, self.row_groups);
        ParquetMetaDataWriter::new(&mut bytes, &metadata).finish()?;
        Ok(bytes)
    }
}
