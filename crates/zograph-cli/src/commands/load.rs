//! Bulk loads and exports.

use super::{Client, Output, Result, Subcommand};

#[derive(Subcommand)]
pub(super) enum Command {}

pub(super) async fn run_command(command: Command, _client: &Client, _output: Output) -> Result<()> {
    match command {}
}
