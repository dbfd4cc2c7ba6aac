//! The zograph data model: values, schemas, row encoding, mutations and constraints.
//!
//! The crates below this one store ordered maps of bytes, called trees. This crate maps a node
//! table to one tree, an edge table to two, and a secondary index to one more.

mod column_type;
mod errors;
mod index;
mod key;
pub mod limits;
mod mutation;
mod record;
mod row;
mod schema;
mod table;
mod value;

pub use column_type::{ColumnType, ScalarType};
pub use index::{IndexSchema, IndexState};
pub use key::{encode_key_value, get_prefix_end};
pub use mutation::{Mutation, MutationBatch, Precondition};
pub use record::{Name, Record};
pub use row::Row;
pub use schema::{ColumnDefinition, Schema, TableDefinition, TableKind};
pub use table::{ColumnId, ColumnSchema, Direction, Endpoints, TableId, TableSchema};
pub use value::Value;

// Placeholders until the table crate exists.
extern crate self as zograph_table;
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct TreeId(pub u64);
pub struct KeyRange {
    pub start: bytes::Bytes,
    pub end: Option<bytes::Bytes>,
}
impl KeyRange {
    pub fn with_prefix(_: &[u8]) -> Self {
        unimplemented!()
    }
}
