//! Open-loop load on servers with finite cores, beside scripted faults.
//!
//! A [`Scenario`] states only what clients and operators do and see: request rates, faults of the
//! committer, of the busiest servers or of a zone, and limits on latency and throughput. So it
//! applies to any design of the cluster. Every answer is checked.

mod catalog;
mod client;
mod events;
mod fleet;
mod graph;
mod limits;
mod run;

pub use catalog::ScenarioName;
pub use client::{RequestKind, Stream};
pub use events::{Event, Failure, Selection};
pub use limits::{Limit, Period};
pub use run::{LoadReport, Scenario};
