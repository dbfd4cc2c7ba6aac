//! Tests of the query engine on graphs in memory.

#![allow(clippy::expect_used, clippy::unwrap_used)]

mod batches;
mod comparisons;
mod expressions;
mod harness;
mod joins;
mod limits;
mod plans;
mod reference;
mod schema;
mod subqueries;
mod syntax;
mod temporal;
mod writes;
