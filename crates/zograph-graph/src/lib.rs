//! The zograph data model: values, schemas, row encoding, mutations and constraints.
//!
//! The crates below this one store ordered maps of bytes, called trees. This crate maps a node
//! table to one tree, an edge table to two, and a secondary index to one more.

mod alter;
mod apply;
mod catalog;
mod column_type;
mod concurrency;
mod constraints;
mod errors;
mod graph;
mod index;
mod key;
pub mod limits;
mod mutation;
mod prefetch;
mod record;
mod row;
mod schema;
mod table;
mod value;
mod visitor;

pub use apply::check_expected_version;
pub use column_type::{ColumnType, ScalarType};
pub use concurrency::{run_concurrently, run_sorted_lookups};
pub use graph::{Graph, create_row_error};
pub use index::{IndexSchema, IndexState};
pub use key::{encode_key_value, get_prefix_end};
pub use mutation::{Mutation, MutationBatch, Precondition};
pub use prefetch::evaluate_batch;
pub use record::{Name, Record};
pub use row::Row;
pub use schema::{ColumnDefinition, Schema, TableDefinition, TableKind, check_name};
pub use table::{ColumnId, ColumnSchema, Direction, Endpoints, TableId, TableSchema};
pub use value::Value;
pub use visitor::RowVisitor;
