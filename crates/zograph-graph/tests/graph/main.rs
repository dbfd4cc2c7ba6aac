//! Tests of the data model.
#![allow(clippy::unwrap_used)]

mod encoding;
mod mutations;
mod owners;
mod values;
