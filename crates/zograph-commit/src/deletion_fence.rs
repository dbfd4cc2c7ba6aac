//! Lets one branch refuse the pending deletions of another, without a commit.
//!
//! The *deletion fence* of a branch name is a number that only increases. A deletion that states
//! the fence it has read is refused if the fence has been raised since.

use zograph_store::boxed_future;

use crate::format::SETTING_TREE;
use crate::operations::{DELETION_FENCE_KEY, MaintenanceOperation, Request};
use crate::{Branch, Error, ErrorCode, Result, Transaction};

impl Branch {
    /// Returns the latest deletion fence.
    #[boxed_future]
    pub async fn read_deletion_fence(&self) -> Result<u64> {
        self.read_system_trees(|snapshot| async move {
            Ok(snapshot.get_row(SETTING_TREE, &DELETION_FENCE_KEY).await?.unwrap_or_default())
        })
        .await
    }

    /// Once this returns, no deletion that states an earlier fence can commit.
    pub async fn raise_deletion_fence(&self) -> Result<()> {
        self.submit(Request::Maintenance(MaintenanceOperation::RaiseDeletionFence)).await.map(drop)
    }
}

impl Transaction {
    /// Fails with `Conflict` unless the deletion fence is `expected_fence`.
    #[boxed_future]
    pub async fn check_deletion_fence(&self, expected_fence: u64) -> Result<()> {
        let fence = self.get_row(SETTING_TREE, &DELETION_FENCE_KEY).await?.unwrap_or(0);
        if fence == expected_fence {
            return Ok(());
        }
        let message = "a branch that was merged into this one is being deleted too; try again";
        Err(Error::new(ErrorCode::Conflict, message))
    }
}
