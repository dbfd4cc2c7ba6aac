//! The parts of the protocol that only collection, verification and backups use.
//!
//! They bypass checks that ordinary requests get, so each caller must argue for its own safety.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use zograph_store::{ETag, Store, StoreError, boxed_future};
use zograph_table::{FileId, Run};

use crate::context::MAX_PUBLICATION_DELAY_MS;
pub use crate::context::REQUEST_TIMEOUT;
pub use crate::finalization::Finalization;
pub use crate::format::legacy::{encode_void_marker, needs_upgrade};
pub use crate::identity::{
    UNPUBLISHED_NAME_PREFIX, delete_stale_declarations, format_unpublished_name_key, publication,
    read_marker,
};
pub use crate::key_generator::copy_key_counter;
pub use crate::name::{HEADS, KeySpace, MARKERS, list_names};
pub use crate::name_catalog::NameSelection;
pub use crate::operations::{BACKUP_JOB_KIND, COPY_PHASE, PUBLICATION_PHASE};
pub use crate::retired_names::{declare_unpublished_name, list_retired_names};
pub use crate::tokens::list_token_records;

use crate::format::legacy::HeadObject;
use crate::format::{Head, StoredHead};
use crate::identity::publication::Completion;
use crate::operations::{JobOperation, PinOperation, Request};
use crate::retired_names::{format_lost_head_key, list_lost_owners};
use crate::{Branch, Node, NodeOptions, Pin, Result, Snapshot};

/// Decodes the head object `key`, which an earlier release may have written.
pub fn decode_head_of_any_format(key: &str, bytes: &[u8]) -> Result<Head, StoreError> {
    HeadObject::decode_head(key, bytes)
}

impl Node {
    /// Creates a node with this one's evaluator for the database in `store`.
    pub fn create_node_for_store(&self, store: Store, options: NodeOptions) -> Self {
        Self::new(store, self.context.evaluator.clone(), options)
    }

    /// If the database is a backup that nothing has written to, postpones the check of the store's put
    /// conditions to the first write, and returns true. This node must have read a head.
    pub fn defer_store_check(&self) -> bool {
        let status = &self.context.identity.copy_status;
        let is_backup = matches!(status.get_completion(), Completion::Backup(_));
        status.is_store_unchecked.store(is_backup, Relaxed);
        is_backup
    }

    /// Fails with `Damaged` if a head that was lost in format 1 is neither put back nor given up.
    #[boxed_future]
    pub async fn check_lost_heads(&self) -> Result<()> {
        let Some(&owner) = list_lost_owners(self.store()).await?.first() else { return Ok(()) };
        let reason = "the branch whose name has this hash lost its head before the upgrade; put \
                      the head back, or delete this object to give the branch up";
        Err(StoreError::damaged(format_lost_head_key(owner), reason).into())
    }
}

impl Branch {
    /// The newest head that this process has seen. It makes no request.
    pub fn get_known_head(&self) -> Result<Option<Arc<StoredHead>>> {
        self.0.heads.get_known_head()
    }

    /// Whether this process has ever seen a head of this name.
    pub fn has_seen_head(&self) -> bool {
        self.0.heads.guard.get_sequence() > 0
    }

    /// Whether the newest head seen is known to continue `stored`.
    pub fn is_head_trusted(&self, stored: &StoredHead) -> bool {
        self.0.heads.guard.is_trusted(stored)
    }

    /// Makes every later head of this name `Damaged` unless it continues the head in `bytes`.
    pub fn observe_published_head(&self, bytes: Bytes) -> Result<()> {
        self.0.heads.observe_head_object(bytes, ETag(String::new()), 0).map(drop)
    }

    /// Fails with `Damaged` unless the marker of this name matches `head`.
    pub async fn verify_marker(&self, head: &Head) -> Result<()> {
        self.0.heads.verify_marker(head).await
    }

    /// The exact snapshot of `head`, which need not be the latest.
    pub async fn load_head_snapshot(&self, head: &Head) -> Result<Snapshot> {
        self.0.log.load_head_snapshot(head).await
    }

    /// Fences `write_id` unless it is decided. Fails with `WriteInProgress` if a job holds it.
    pub async fn fence_write(&self, write_id: &str) -> Result<()> {
        self.submit(Request::Status { write_id: write_id.to_owned(), cancel: false })
            .await
            .map(drop)
    }

    /// Makes `pin`, which a branch holds, protect only `files`. It does nothing if the pin has changed.
    pub async fn narrow_pin(&self, pin: &Pin, files: &BTreeSet<FileId>) -> Result<()> {
        assert!(pin.to_narrowed().is_narrowed(), "no branch holds the pin {:?}", pin.id);
        let operation = PinOperation::Narrow(pin.clone(), files.iter().copied().collect());
        self.submit(Request::Pin(operation)).await.map(drop)
    }

    /// Deletes rows of the job tree.
    pub async fn delete_job_statuses(&self, keys: Vec<Bytes>) -> Result<()> {
        self.submit(Request::Job(JobOperation::DeleteStatuses(keys))).await.map(drop)
    }

    /// Returns the store's time at the publication of the last commit, which a slow store delays beyond
    /// the commit's own time. If the head does not record it, the time of the last swap stands for it.
    pub async fn read_publication_time_ms(&self) -> Result<u64> {
        let stored = self.read_head().await?.ok_or_else(|| self.create_not_found_error())?;
        let (state, (version, time_ms)) = (&stored.head.state, stored.head.publication);
        let time_ms = match version == state.version {
            true => time_ms,
            false => self.store().get(self.name().head_key()).await?.modified_ms,
        };
        Ok(time_ms.clamp(state.time_ms, state.time_ms.saturating_add(MAX_PUBLICATION_DELAY_MS)))
    }

    /// Sends a request without an effect, which takes the role over if the committer does not answer.
    pub async fn replace_silent_committer(&self) -> Result<()> {
        self.delete_job_statuses(Vec::new()).await
    }

    /// Returns once this process is not the committer.
    pub async fn wait_for_own_committer_end(&self) {
        if let Some(committer) = self.0.router.role.get_committer() {
            committer.wait_for_end().await;
        }
    }

    /// Marks this name as deleted at `time_ms` in the catalog, if `head` allows that.
    pub async fn record_deletion(
        &self,
        head: &Head,
        time_ms: u64,
        retention: Option<Duration>,
    ) -> Result<()> {
        self.0.heads.record_deletion(head, time_ms, retention).await
    }

    /// Marks this name as archived in the catalog, if `head` allows that.
    pub async fn archive_name(&self, head: &Head) -> Result<()> {
        self.0.heads.archive_name(head).await
    }
}

impl Snapshot {
    /// The runs that records have added since the checkpoint, each with its record's position.
    pub fn get_added_runs(&self) -> &[(u64, Run)] {
        &self.layout.added_runs
    }
}
