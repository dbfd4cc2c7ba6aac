//! Tests of the embedded API.
#![allow(clippy::unwrap_used)]

mod branch_model;
mod branches;
mod commits;
mod criss_cross;
mod delayed_store;
mod deletions;
mod diffs;
mod fork_metadata;
mod harness;
mod history_reads;
mod large_merges;
mod large_rows;
mod load;
mod maintenance;
mod merge_bases;
mod merge_conflicts;
mod merge_invariants;
mod merges;
mod outcomes;
mod owned_merges;
mod page_limits;
mod queries;
mod read_progress;
mod reads;
mod rebases;
mod receipts;
mod row_rights;
mod row_updates;
mod schema_merges;
