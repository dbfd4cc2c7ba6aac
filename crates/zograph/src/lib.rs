//! A versioned, branchable graph database whose only durable state is in an object store.

mod api;

pub use api::*;
pub use zograph_commit::{Error, ErrorCode, Result};
pub use zograph_graph::{
    ColumnDefinition, ColumnType, IndexState, Mutation, Precondition, Record, ScalarType,
    TableDefinition, TableKind, Value,
};
