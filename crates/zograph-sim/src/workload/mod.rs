//! Clients, and the history of their calls.

mod change;
mod client;
mod generator;
mod history;
mod maintenance;
mod rows;
mod session;

pub use change::{Change, Guard, Step};
pub use client::run_client;
pub use generator::{Action, WorkloadOptions};
pub use history::{Call, Moment, Request, Response};
pub use rows::Rows;
pub use session::Session;

/// The branch names of a run: `main`, a fork of it, and a fork of either.
pub const BRANCHES: [&str; 3] = [zograph::MAIN_BRANCH, "fork", "fork/fork"];
