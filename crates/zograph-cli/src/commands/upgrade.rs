//! `zograph upgrade`. It opens the store itself, because no server starts on a store that needs it.

use anyhow::Result;
use clap::Args;
use serde_json::json;
use zograph::{Database, Error, ErrorCode};
use zograph_store::FORMAT_VERSION;

use super::target::StoreArguments;
use crate::output::print_line;

#[derive(Args)]
pub(super) struct UpgradeArguments {
    #[command(flatten)]
    store_arguments: StoreArguments,
    /// Print the result, and errors on stderr, as JSON
    #[arg(long)]
    pub(super) json: bool,
}

pub(super) async fn run_upgrade(arguments: UpgradeArguments) -> Result<()> {
    let store = arguments.store_arguments.open_existing_store().await?;
    let report = Database::upgrade_store(store).await?;
    let (branch_count, upgraded_count) = (report.branch_count, report.upgraded_branch_count);
    if !report.damaged_branches.is_empty() {
        let message = format!(
            "the database has format version {FORMAT_VERSION}, but the heads of the branches {:?} \
             are damaged or lost, and were left unchanged",
            report.damaged_branches
        );
        return Err(Error::new(ErrorCode::Damaged, message).into());
    }
    print_line(&if arguments.json {
        let response = json!({
            "format_version": FORMAT_VERSION,
            "database_id": report.database_id.to_string(),
            "branch_count": branch_count,
            "upgraded_branch_count": upgraded_count,
        });
        response.to_string()
    } else {
        format!(
            "the database has format version {FORMAT_VERSION}; upgraded {upgraded_count} of \
             {branch_count} branches"
        )
    });
    Ok(())
}
