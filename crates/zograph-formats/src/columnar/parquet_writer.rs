//! Writes a table as Parquet.

use std::io::{self, Write};
use std::sync::Arc;

use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use zograph_graph::{Row, TableSchema};

use super::arrays::build_batch;
use crate::output::TableWriter;

/// A row group is the unit of parallel reading, and is held in memory while it is written.
const ROW_GROUP_ROW_COUNT: usize = 128 << 10;
const ROW_GROUP_BYTES: usize = 64 << 20;

pub(crate) struct ParquetWriter<W: Write> {
    table: Arc<TableSchema>,
    writer: ArrowWriter<W>,
}

impl<W: Write + Send> ParquetWriter<W> {
    pub(crate) fn create(table: Arc<TableSchema>, output: W) -> io::Result<Self> {
        let schema = build_batch(&table, &[]).map_err(io::Error::other)?.schema();
        let properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_max_row_group_row_count(Some(ROW_GROUP_ROW_COUNT))
            .set_max_row_group_bytes(Some(ROW_GROUP_BYTES))
            .build();
        Ok(Self { table, writer: ArrowWriter::try_new(output, schema, Some(properties))? })
    }
}

impl<W: Write + Send> TableWriter for ParquetWriter<W> {
    fn write_rows(&mut self, rows: &[Row]) -> io::Result<()> {
        // 1,024 rows of the largest size fit the 32-bit offsets of an array.
        rows.chunks(1_024).try_for_each(|rows| {
            Ok(self.writer.write(&build_batch(&self.table, rows).map_err(io::Error::other)?)?)
        })
    }

    fn finish(self: Box<Self>) -> io::Result<()> {
        self.writer.into_inner()?.flush()
    }
}
