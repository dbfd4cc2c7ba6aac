//! The zograph commit protocol: versioned, atomic changes to a set of trees on an object store.
//!
//! Each branch has one *head*, which only a compare-and-swap advances. The process that last won a
//! swap is the branch's *committer* for one *epoch*. It evaluates requests in order, writes them
//! to durable *intents*, and publishes many of them with each swap. Any other process forwards its
//! requests to it, and takes the role over if the head stops advancing.
//!
//! | Module | Job |
//! |---|---|
//! | `format` | The stored objects |
//! | `state` | Snapshots and transactions: the result of applying the log |
//! | `routing` | Delivers a request to the committer, and takes over from a failed one |
//! | `committer` | Orders, publishes and checkpoints requests |
//! | `reader` | Follows the head, and reconstructs earlier versions |
//! | `jobs`, `compaction` | Long operations that publish files by reference |
//! | `pins`, `retention`, `collection` | What must stay readable, and the deletion of the rest |
//! | `identity`, `upgrade` | Refuses heads of another database or history; upgrades those of format 1 |
//! | `backup` | Copies the whole database to another store |
//! | `verification` | Checks every retained object |
//!
//! This crate knows nothing of graphs: an [`Evaluator`] gives payloads their meaning.

mod backup;
mod branch;
mod collection;
mod committer;
mod compaction;
mod error;
mod flow;
pub mod format;
mod identity;
mod jobs;
mod listing;
mod name;
mod node;
mod observable;
mod peer;
mod pins;
mod reader;
mod request;
mod retention;
mod routing;
mod state;
mod statistics;
mod upgrade;
mod verification;

pub use backup::{BackupOptions, BackupReport, TOKENS_KEY};
pub use branch::Branch;
pub use collection::{
    CollectionOptions, CollectionReport, Collector, Inventory, PinPolicy, ReadableVersions,
};
pub use compaction::{Compaction, CompactionOptions, CompactionReport, RunTotals};
pub use error::{Error, ErrorCode, Result, WriteError};
pub use format::{
    BulkEdit, CATALOG_TREE, Claim, DatabaseId, JobId, JobProgress, LogEntry, MAX_TREE_COUNT, Pin,
    PinHolder, Rewrite,
};
pub use identity::{register_branch, reserve_database_id};
pub use jobs::{COLLECTION_JOB_KIND, Job, JobRequest, JobStart, JobState, JobStatus};
pub use listing::BranchInfo;
pub use name::{BranchName, MAIN_BRANCH};
pub use node::{Node, NodeOptions, PublishOptions, ThreadPools};
pub use peer::{Transport, TransportError};
pub use reader::Commit;
pub use request::{
    Evaluator, MAX_RESULT_BYTES, MAX_WRITE_ID_BYTES, Receipt, Write, compute_digest,
    generate_write_id, validate_write_id,
};
pub use retention::{DEFAULT_RETENTION, Retention};
pub use state::{MAX_COMMIT_BYTES, ScanPage, Snapshot, Transaction};
pub use statistics::{BATCH_SIZE_BOUNDS, Counter, NodeStatistics};
pub use upgrade::UpgradeReport;
pub use verification::VerificationReport;
