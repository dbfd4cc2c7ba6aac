//! File formats of bulk loads and exports: CSV, JSON Lines, Parquet, Arrow and SCIP.
//!
//! An [`Input`] is read sequentially into [`Chunk`]s, which is cheap. The chunks are then decoded
//! into typed rows on any number of threads. This crate starts no thread itself.

mod columnar;
mod columns;
mod csv;
mod digest;
mod input;
mod json_lines;
mod location;
mod memory;
mod options;
mod output;
mod rows;
pub mod scip;
mod text;
mod transcoding;
mod zstd_reader;

pub use columnar::{
    ARROW_MESSAGE_MARKER, ArrowMessage, ArrowStreamEncoder, build_batch, build_scalar_array,
    find_arrow_message,
};
pub use digest::{InputDigest, PART_BYTES, PartId, SharedHasher};
pub use input::{Chunk, Input, InputReader, RowSink, Source};
pub use location::Locator;
pub use memory::DecodeMemory;
pub use options::{Format, Quoting, ReadOptions};
pub use output::{TableWriter, WriteOptions, create_table_writer};
