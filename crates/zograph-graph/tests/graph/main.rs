//! Tests of the data model.
#![allow(clippy::unwrap_used)]

mod encoding;
mod mutations;
mod values;
