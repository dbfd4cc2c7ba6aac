//! The state of a branch in memory: the result of applying its log to a checkpoint.

mod append;
mod layout;
mod meter;
mod read_set;
mod snapshot;
mod transaction;

pub(crate) use append::PreparedRows;
pub(crate) use layout::{Layout, compute_order};
pub(crate) use meter::{MemoryBudget, Meter};
pub(crate) use read_set::{ReadSet, Validity};
pub use snapshot::Snapshot;
pub use transaction::{MAX_COMMIT_BYTES, ScanPage, Transaction};
