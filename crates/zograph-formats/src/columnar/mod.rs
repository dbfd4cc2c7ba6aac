//! Arrow batches and Parquet files.

mod arrays;
mod arrow_stream;
mod batches;
mod cells;
mod concatenation;
mod footer;
mod int96;
mod page_codec;
mod page_content;
mod pages;
mod pandas_index;
mod parquet_reader;
mod parquet_writer;

pub use arrays::{build_batch, build_scalar_array};
pub use arrow_stream::{
    ARROW_MESSAGE_MARKER, ArrowMessage, ArrowStreamEncoder, find_arrow_message,
};
pub(crate) use batches::{BatchReader, hash_batches};
pub(crate) use parquet_reader::{ParquetReader, count_rows};
pub(crate) use parquet_writer::ParquetWriter;
