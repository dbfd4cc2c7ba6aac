//! Tests of the embedded API.
#![allow(clippy::unwrap_used)]

mod branch_model;
mod branches;
mod commits;
mod harness;
mod load;
mod merges;
