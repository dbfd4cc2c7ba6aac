//! Arrow batches and Parquet files.

mod batches;
mod cells;
mod footer;
mod int96;
mod page_codec;
mod page_content;
mod pages;
mod parquet_reader;
mod parquet_writer;

pub(crate) use batches::{BatchReader, hash_batches};
pub(crate) use parquet_reader::ParquetReader;
pub(crate) use parquet_writer::ParquetWriter;
