//! How work shares a resource. See `journal/work-queues.md`.

mod context;
mod fair_queue;
mod queue;

pub use context::{ClientId, Priority, WorkContext};
pub use fair_queue::FairQueue;
pub use queue::{QueueLimits, Refusal, WorkPermit, WorkQueue};
