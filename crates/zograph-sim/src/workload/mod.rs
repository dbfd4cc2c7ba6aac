//! Clients, and the history of their calls.

mod backup;
mod chain;
mod change;
mod client;
mod generator;
mod history;
mod maintenance;
mod query;
mod rows;
mod session;
mod step;

pub use chain::CHAIN_BRANCHES;
pub use change::{Change, Guard, TableGroup};
pub use client::run_client;
pub use generator::{Action, WorkloadOptions};
pub use history::{Call, Moment, Request, Response};
pub use query::{ADDED_COLUMN_DEFAULT, LINK_KEY_FACTOR, Query, QueryRows, Statement, Update};
pub use rows::{Rows, Values};
pub use session::Session;
pub use step::{Step, Table};

/// The branch names of most runs: `main`, a fork of it, and a fork of either.
pub const BRANCHES: [&str; 3] = [zograph::MAIN_BRANCH, "fork", "fork/fork"];
