//! The `zograph` command, with the [`client`] and the local [`cluster`] that tests share with it.

// This crate runs real processes and never runs in the simulator.
#![allow(clippy::disallowed_methods)]

mod allocator;
pub mod client;
pub mod cluster;
mod commands;
mod demo;
mod exit_code;
mod input;
mod log_queue;
mod mcp;
mod memory;
mod output;
mod process;

use std::process::ExitCode;

/// Runs the command in this process's arguments.
pub fn run_command_line() -> ExitCode {
    let invocation = commands::Invocation::parse_arguments();
    let is_json = invocation.is_json();
    let result = process::run_until_complete(&invocation.process_arguments.clone(), invocation);
    let result = result.and_then(|()| output::check_printed_lines());
    result.map_or_else(|error| exit_code::report_error(&error, is_json), |()| ExitCode::SUCCESS)
}
