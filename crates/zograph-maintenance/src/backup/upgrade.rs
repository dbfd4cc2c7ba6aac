//! Continues a series of backups that an earlier format has begun.

use zograph_commit::maintenance::needs_upgrade;
use zograph_commit::maintenance::publication::{Phase, complete_publication, read_optional_object};
use zograph_commit::{BranchName, ErrorCode, MAIN_BRANCH, Result};
use zograph_store::boxed_future;

use super::{Backup, create_written_error};

impl Backup {
    /// Upgrades the destination if it needs that, unless it has become a database of its own.
    #[boxed_future]
    pub(super) async fn upgrade_destination(&self) -> Result<()> {
        // First, because an interrupted backup may have yet to put the head of `main`.
        let state = match complete_publication(&self.destination).await {
            Err(error) if error.code == ErrorCode::Damaged && self.options.rescan => None,
            state => state?,
        };
        let main = BranchName::new(MAIN_BRANCH)?;
        let object = read_optional_object(&self.destination, main.head_key()).await?;
        if object.is_none_or(|object| !needs_upgrade(&object.bytes)) {
            return Ok(());
        }
        let tokens_hash = self.read_tokens_hash().await?;
        let is_backup = state.map_or(self.options.rescan, |state| {
            state.phase != Phase::Detached && [None, state.tokens_hash].contains(&tokens_hash)
        });
        if !is_backup {
            return Err(create_written_error());
        }
        self.destination_node.upgrade_database().await.map(drop)
    }
}
