//! Lets collections and backups both make progress, however they overlap.
//!
//! A backup may need the objects that a collection has just expired, so that collection leaves them
//! and records a *deferral* of the branch. The next one deletes them, and a backup that still needs
//! one continues from later heads. The branch's bounds then stay until every backup from before the
//! deferral has ended, so no backup loses objects again and again. No safety depends on a deferral.

use std::collections::{BTreeMap, BTreeSet};

use zograph_commit::format::OpenJob;
use zograph_commit::maintenance::BACKUP_JOB_KIND;
use zograph_commit::{Branch, BranchName, JobState, MAIN_BRANCH, Node, Result};
use zograph_store::{boxed_future, encode_object};

use super::Collector;

const PREFIX: &str = "deferred-sweeps/";

/// The positions of `main` at which the sweep of each branch was deferred, by the branch's owner ID.
pub(super) type Deferrals = BTreeMap<String, Vec<u64>>;

fn format_key(owner: &str, position: u64) -> String {
    format!("{PREFIX}{owner}-{position:020}")
}

fn parse_key(key: &str) -> Option<(String, u64)> {
    let (owner, position) = key.strip_prefix(PREFIX)?.split_once('-')?;
    let position = position.parse().ok()?;
    (format_key(owner, position) == key).then(|| (owner.to_owned(), position))
}

impl Collector {
    /// Returns those of `names` that must be swept before their bounds rise, and those of them whose
    /// bounds must stay.
    #[boxed_future]
    pub(super) async fn read_deferrals(
        &self,
        names: &BTreeSet<String>,
    ) -> Result<[BTreeSet<String>; 2]> {
        let [mut deferred_names, mut frozen_names] = [BTreeSet::new(), BTreeSet::new()];
        let mut deferrals = Deferrals::new();
        if !self.options.dry_run {
            let objects = self.node.store().list(PREFIX).await?;
            for (owner, position) in objects.iter().filter_map(|object| parse_key(&object.key)) {
                deferrals.entry(owner).or_default().push(position);
            }
        }
        if !deferrals.is_empty()
            && let (backups, _) = list_running_backups(&self.node).await?
            && let Some(first_position) = backups.iter().map(|job| job.position).min()
        {
            for name in names {
                let positions = deferrals.get(&BranchName::new(name)?.owner().to_string());
                if let Some(&position) = positions.and_then(|it| it.iter().max()) {
                    deferred_names.insert(name.clone());
                    frozen_names.extend((first_position <= position).then(|| name.clone()));
                }
            }
        }
        self.state.lock().deferrals = deferrals;
        Ok([deferred_names, frozen_names])
    }

    /// Returns whether what has been found unreachable before this call must stay. If not, every
    /// later backup reads heads that need none of it.
    #[boxed_future]
    pub(super) async fn defer_sweep(&self, branch: &Branch) -> Result<bool> {
        if self.options.dry_run {
            return Ok(false);
        }
        let (store, owner) = (self.node.store(), branch.name().owner().to_string());
        let (backups, position) = list_running_backups(&self.node).await?;
        let mut old_positions = self.state.lock().deferrals.remove(&owner).unwrap_or_default();
        if !backups.is_empty() {
            store.put_immutable(&format_key(&owner, position), encode_object(&())).await?;
            old_positions.retain(|old| *old != position);
            self.state.lock().report.deferred_branch_count += 1;
        }
        store.delete(old_positions.into_iter().map(|it| format_key(&owner, it)).collect()).await?;
        Ok(!backups.is_empty())
    }

    pub(super) fn has_deferral(&self, branch: &Branch) -> bool {
        self.state.lock().deferrals.contains_key(&branch.name().owner().to_string())
    }

    pub(super) async fn is_backup_running(&self) -> Result<bool> {
        Ok(!list_running_backups(&self.node).await?.0.is_empty())
    }

    /// Whether a backup is choosing its heads, for which it needs the pins of all forks and merges.
    pub(super) async fn is_release_deferred(&self) -> Result<bool> {
        Ok(!self.options.dry_run
            && list_running_backups(&self.node)
                .await?
                .0
                .iter()
                .any(OpenJob::is_backup_reading_heads))
    }
}

/// Returns the jobs of the running backups, after aborting those that have missed their
/// heartbeats, and a position of `main` that the job of every later backup follows.
async fn list_running_backups(node: &Node) -> Result<(Vec<OpenJob>, u64)> {
    let (main, mut jobs) = (node.get_branch(MAIN_BRANCH)?, Vec::new());
    let Some(stored) = main.read_head().await? else { return Ok((jobs, 0)) };
    for job in stored.head.state.control.jobs.iter().filter(|job| job.kind == BACKUP_JOB_KIND) {
        if main.get_job(job.id).await?.state == JobState::Running {
            jobs.push(job.clone());
        }
    }
    Ok((jobs, stored.head.state.position))
}
