//! Chooses the names that a collection visits, and archives those that need no further visit.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::timeout;
use zograph_commit::format::NameState;
use zograph_commit::maintenance::{NameSelection, encode_void_marker};
use zograph_commit::{Branch, Result};
use zograph_store::boxed_future;

use super::{Collector, Roots, format_file_prefix, list_reachable_keys};

/// An idle committer releases its role within this time.
const RELEASE_TIMEOUT: Duration = Duration::from_secs(5);

impl Collector {
    /// Returns the active names, and the deleted ones whose last commit is older than their retention.
    #[boxed_future]
    pub(super) async fn list_due_names(&self) -> Result<[BTreeSet<String>; 2]> {
        let default_retention = self.node.resolve_retention(None).await?.period;
        let [mut active_names, mut deleted_names, mut postponed_names] =
            <[BTreeSet<_>; 3]>::default();
        for entry in self.node.select_names(NameSelection::Unarchived).await? {
            let names = match entry.state {
                NameState::Deleted { time_ms, retention, .. } => {
                    let age = Duration::from_millis(self.now_ms.saturating_sub(time_ms));
                    if age < retention.unwrap_or(default_retention) {
                        &mut postponed_names
                    } else {
                        &mut deleted_names
                    }
                }
                _ => &mut active_names,
            };
            names.insert(entry.name);
        }
        self.state.lock().postponed_names = postponed_names;
        Ok([active_names, deleted_names])
    }

    /// Brings the entry of `name`, or the whole catalog and its witnesses, up to date. In the latter
    /// case it returns the names that have a head.
    #[boxed_future]
    pub(super) async fn repair_catalog(&self, name: Option<&str>) -> Result<BTreeSet<String>> {
        let mut stored_names = BTreeSet::new();
        if self.options.dry_run {
            return Ok(stored_names);
        }
        if self.node.is_catalog_outdated(NameSelection::Unarchived).await? {
            // First, because the rebuild removes the evidence of the restore.
            self.policy.restore_pins_on_main().await?;
            self.node.rebuild_catalog().await?;
        }
        match name {
            Some(name) => self.node.repair_name_entry(name).await?,
            None => {
                self.node.complete_catalog().await?;
                let comparison = self.node.compare_heads_with_catalog().await?;
                self.node.repair_hidden_names(&comparison).await?;
                stored_names = comparison.stored_names;
            }
        }
        self.node.compact_witnesses().await.map(|()| stored_names)
    }

    /// Whether the branch is deleted, and its head has named a committer for longer than an idle one stays.
    async fn has_abandoned_role(&self, roots: &Roots) -> Result<bool> {
        let (head, control) = (&roots.stored.head, roots.snapshot.get_control());
        if control.is_live || head.is_inactive() || !control.jobs.is_empty() {
            return Ok(false);
        }
        let (_, modified_ms) = roots.branch.read_head_with_time().await?;
        Ok(Duration::from_millis(self.now_ms.saturating_sub(modified_ms)) > RELEASE_TIMEOUT)
    }

    /// Updates the entry of `branch` if that is deleted.
    #[boxed_future]
    pub(super) async fn archive_name(&self, branch: &Branch) -> Result<()> {
        if self.options.dry_run || branch.is_known_readable(None) {
            return Ok(());
        }
        let mut roots = Roots::read(branch).await?;
        let is_abandoned = self.has_abandoned_role(&roots).await?;
        if is_abandoned {
            branch.replace_silent_committer().await?;
            roots = Roots::read(branch).await?;
        }
        if is_abandoned || has_expired(&roots) {
            // This collection has taken the role, and only a vacant head can be archived.
            let _ = timeout(RELEASE_TIMEOUT, branch.wait_for_own_committer_end()).await;
        }
        // The release of the role has the position of `roots`, and a later sequence.
        let stored = branch.read_existing_head().await?;
        let head = &stored.head;
        if head.state.position != roots.snapshot.position() {
            return Ok(());
        }
        let time_ms = match has_expired(&roots) {
            true if !has_garbage(&roots).await? => {
                let is_final = head.intents.list_references().next().is_none();
                let roots = Roots::new(branch, stored.clone(), roots.snapshot);
                if is_final || !self.finalize_expired_name(&roots).await? {
                    branch.archive_name(head).await?;
                }
                return Ok(());
            }
            // What is left is too recent to delete, so earlier visits would be in vain.
            true => self.node.store().estimate_clock_ms(),
            false => head.state.time_ms,
        };
        branch.record_deletion(head, time_ms, roots.snapshot.read_retention().await?).await
    }
}

/// Whether the branch is deleted, and has neither a readable version nor a job.
fn has_expired(roots: &Roots) -> bool {
    !roots.snapshot.is_live()
        && roots.bounds.min_version == roots.snapshot.version()
        && roots.pins.is_empty()
        && roots.narrowed_pins.is_empty()
        && roots.snapshot.get_control().jobs.is_empty()
}

/// Whether an object is left that the sweep could not delete yet, such as a recent orphan.
async fn has_garbage(Roots { branch, snapshot, bounds, .. }: &Roots) -> Result<bool> {
    if bounds.min_position < snapshot.get_control().get_checkpoint_position()
        || !snapshot.get_added_runs().is_empty()
    {
        return Ok(true);
    }
    let name = branch.name();
    let prefixes = [
        format_file_prefix(name.owner()),
        name.format_intent_prefix(),
        name.format_submission_prefix(),
    ];
    let listings = try_join_all(prefixes.iter().map(|prefix| branch.store().list(prefix))).await?;
    let (keys, void_marker_size) =
        (list_reachable_keys(branch).await?, encode_void_marker().len() as u64);
    Ok(listings.iter().flatten().any(|it| it.size != void_marker_size && !keys.contains(&it.key)))
}
