//! Backups to another store.

use std::sync::Arc;

use zograph_commit::Result;
use zograph_maintenance::{BackupOptions, BackupReport, back_up_with_policy};
use zograph_store::Store;

use crate::Database;

impl Database {
    /// Makes `destination` a copy of the whole database, while writes and maintenance continue.
    ///
    /// `destination` must hold no database, or an earlier backup of this one that nothing has
    /// written to. Only what it lacks is copied, and it keeps that earlier backup until this one is
    /// complete. Otherwise the error is `conflict`.
    pub async fn back_up(
        &self,
        destination: Store,
        options: BackupOptions,
    ) -> Result<BackupReport> {
        destination.check_put_conditions().await?;
        Box::pin(back_up_with_policy(
            self.node(),
            Some(Arc::new(self.clone())),
            destination,
            options,
        ))
        .await
    }
}
