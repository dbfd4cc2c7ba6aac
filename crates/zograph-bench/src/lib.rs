//! Open-loop benchmarks and a black-box history checker for zograph.
//!
//! Everything here uses the product only through its HTTP API and its command line.

// This crate measures real processes in real time, and never runs in the simulator.
#![allow(clippy::disallowed_methods)]

mod agents;
mod api;
mod check;
mod cluster;
mod command;
mod connector;
mod dataset;
mod faults;
mod http;
mod meter;
mod model;
mod open_loop;
mod refusals;
mod report;
mod scenarios;
mod session;
mod statistics;
mod verify;
mod versions;
mod workload;

pub use command::Arguments;
pub use report::Report;
