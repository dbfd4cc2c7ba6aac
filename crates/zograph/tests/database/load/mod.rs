//! Bulk loads, exports and SCIP imports.

mod concurrency;
pub(crate) mod fixture;
mod generated_keys;
mod interruptions;
mod large_exports;
mod modes;
mod owners;
mod renames;
pub(crate) mod scip;
mod scip_history;
mod scip_mapping;
mod serial_orders;
mod uploads;
