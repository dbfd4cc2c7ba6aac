//! Bulk loads, exports and SCIP imports.

mod concurrency;
pub(crate) mod fixture;
mod interruptions;
mod modes;
pub(crate) mod scip;
mod uploads;
