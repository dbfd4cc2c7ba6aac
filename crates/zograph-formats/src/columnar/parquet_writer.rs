//! Writes a table as Parquet, with the logical types that analytical engines expect.

use std::io::{self, Write};
use std::sync::Arc;

use arrow_array::{
    ArrayRef, BinaryArray, BooleanArray, Date32Array, Float64Array, Int64Array, ListArray,
    RecordBatch, StringArray, TimestampMicrosecondArray,
};
use arrow_buffer::OffsetBuffer;
use arrow_schema::{ArrowError, Field};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::properties::WriterProperties;
use zograph_graph::{ColumnType, Row, ScalarType, TableSchema, Value};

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

fn build_batch(table: &TableSchema, rows: &[Row]) -> Result<RecordBatch, ArrowError> {
    let mut columns = Vec::new();
    for (position, column) in table.columns.iter().enumerate() {
        let values = rows.iter().map(|row| &row[position]);
        let array = match column.column_type {
            ColumnType::Scalar(scalar) => build_scalar_array(scalar, values),
            ColumnType::List(scalar) => build_list_array(scalar, values)?,
        };
        columns.push((column.name.as_str(), array, column.nullable));
    }
    RecordBatch::try_from_iter_with_nullable(columns)
}

fn build_scalar_array<'a>(scalar: ScalarType, values: impl Iterator<Item = &'a Value>) -> ArrayRef {
    macro_rules! collect_array {
        ($array:ty, $pattern:pat => $cell:expr) => {
            values
                .map(|value| if let $pattern = value { Some($cell) } else { None })
                .collect::<$array>()
        };
    }
    match scalar {
        ScalarType::String => Arc::new(collect_array!(StringArray, Value::String(text) => text)),
        ScalarType::Int64 => Arc::new(collect_array!(Int64Array, Value::Int(integer) => *integer)),
        ScalarType::Float64 => {
            Arc::new(collect_array!(Float64Array, Value::Float(float) => *float))
        }
        ScalarType::Bool => Arc::new(collect_array!(BooleanArray, Value::Bool(flag) => *flag)),
        ScalarType::Bytes => Arc::new(collect_array!(BinaryArray, Value::Bytes(bytes) => bytes)),
        ScalarType::Date => Arc::new(collect_array!(Date32Array, Value::Date(days) => *days)),
        ScalarType::Timestamp => Arc::new(
            collect_array!(TimestampMicrosecondArray, Value::Timestamp(instant) => *instant)
                .with_timezone("UTC"),
        ),
    }
}

fn build_list_array<'a>(
    scalar: ScalarType,
    values: impl Iterator<Item = &'a Value> + Clone,
) -> Result<ArrayRef, ArrowError> {
    let lists = values.clone().map(|value| match value {
        Value::List(elements) => elements.as_slice(),
        _ => &[],
    });
    let offsets = OffsetBuffer::from_lengths(lists.clone().map(<[Value]>::len));
    let elements = build_scalar_array(scalar, lists.flatten());
    let field = Field::new("element", elements.data_type().clone(), false);
    let validity = values.map(|value| !value.is_null()).collect();
    Ok(Arc::new(ListArray::try_new(field.into(), offsets, elements, Some(validity))?))
}
