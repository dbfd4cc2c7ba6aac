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
