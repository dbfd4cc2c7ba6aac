//! Bulk loads, exports and SCIP imports.

mod concurrency;
mod fixture;
mod interruptions;
mod modes;
mod scip;
mod uploads;
