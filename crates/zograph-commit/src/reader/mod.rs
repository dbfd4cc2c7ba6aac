//! Reads: learning the latest head, following the log, and reconstructing earlier versions.

mod coalescer;
mod commits;
mod forwarded;
mod forwarder;
mod heads;
mod history;
mod log;
mod snapshot_list;
mod view;

use coalescer::Coalescer;
pub use commits::Commit;
pub(crate) use forwarded::{ReadAnswer, ReadQuota};
pub(crate) use forwarder::Forwarder;
pub(crate) use heads::{HeadTracker, POLL_INTERVAL};
pub(crate) use history::HistoryCache;
pub(crate) use log::{BLOCKING_BATCH_BYTES, decode_batches};
pub(crate) use view::{Published, View};
