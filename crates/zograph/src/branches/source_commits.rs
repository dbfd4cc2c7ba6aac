//! Detects a branch that descends from a commit which its source no longer has.
//!
//! An ancestry names commits by branch and version. After a restore of the store that leaves newer
//! branches behind, the source gives those versions to other commits. A fork or a merge therefore
//! also stores the ID of each commit that it adds to the ancestry.

use bytes::Bytes;
use zograph_commit::format::{CommitId, encode_row};
use zograph_commit::{Error, ErrorCode, PinHolder, Result, Snapshot, Transaction};
use zograph_store::boxed_future;

use super::decode_stored;
use super::lineage::{AncestorScanner, AncestorUpdate, LINEAGE_TREE};
use super::state::State;
use crate::Database;

/// Followed by the name of a branch. The value is a version of that branch and its commit's ID.
const KEY_PREFIX: &[u8] = b"commit/";

/// The commit times of two branches are estimates of different processes, and can be out of order.
const MAX_CLOCK_SKEW_MS: u64 = 10_000;

fn encode_key(branch: &str) -> Bytes {
    [KEY_PREFIX, branch.as_bytes()].concat().into()
}

pub(super) fn write_source_commit(
    transaction: &mut Transaction,
    branch: &str,
    version: u64,
    id: CommitId,
) {
    transaction.put(LINEAGE_TREE, encode_key(branch), encode_row(&(version, id)));
}

/// Returns the commit of `branch` that `state` descends from, unless a release without IDs added it.
async fn find_source_commit(state: &State, branch: &str) -> Result<Option<(u64, CommitId)>> {
    let cell = state.snapshot.get(LINEAGE_TREE, &encode_key(branch)).await?;
    cell.and_then(|cell| cell.value).map(|value| decode_stored("source commit", &value)).transpose()
}

impl Database {
    /// Sets the commit ID of each of `updates`, which add `source` and its ancestors to `target`.
    #[boxed_future]
    pub(super) async fn identify_ancestors(
        &self,
        source: &State,
        target: &State,
        updates: &mut [AncestorUpdate],
    ) -> Result<()> {
        for update in updates {
            let (branch, version) = (&update.incarnation.branch, update.ancestor.version);
            // An earlier incarnation of the name must not replace the ID of a later commit.
            if find_source_commit(target, branch).await?.is_some_and(|it| it.0 > version) {
                continue;
            }
            update.commit_id = match *branch == source.revision.branch {
                true => self.get_branch(branch)?.find_commit_id(version).await?,
                false => (find_source_commit(source, branch).await?)
                    .and_then(|commit| (commit.0 == version).then_some(commit.1)),
            };
        }
        Ok(())
    }

    /// Fails if one of `states` descends from a commit that the other's branch no longer has.
    pub(super) async fn check_common_history(&self, states: [&State; 2]) -> Result<()> {
        let [first, second] = states;
        if first.revision.branch != second.revision.branch {
            Box::pin(self.check_source_commit(first, &second.revision.branch)).await?;
            Box::pin(self.check_source_commit(second, &first.revision.branch)).await?;
        }
        Ok(())
    }

    /// Fails if one of `sides` descends from a commit that the branch of one of `bases` no longer has.
    pub(super) async fn check_bases(&self, bases: Vec<&State>, sides: [&State; 2]) -> Result<()> {
        for base in bases {
            for side in sides {
                self.check_common_history([side, base]).await?;
            }
        }
        Ok(())
    }

    /// Fails if `branch` was forked at `version` from a commit that `source` no longer has. If that
    /// version has expired, the latest stands for it, since it descends from that commit too.
    #[boxed_future]
    pub(crate) async fn check_fork(&self, branch: &str, version: u64, source: &str) -> Result<()> {
        let check = async {
            let state = match self.open_state(branch, Some(version)).await {
                Err(error) if error.code == ErrorCode::VersionExpired => {
                    self.open_state(branch, None).await
                }
                state => state,
            };
            self.check_source_commit(&state?, source).await
        };
        match check.await {
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::VersionExpired) => {
                Ok(())
            }
            result => result,
        }
    }

    /// Whether the ancestry of `state` names a commit of another branch `source` that a restore has
    /// removed. Its versions of `source` then say nothing about the present commits of that branch.
    #[boxed_future]
    pub(super) async fn has_lost_ancestor(&self, state: &State, source: &str) -> Result<bool> {
        if state.revision.branch == source {
            return Ok(false);
        }
        match self.find_lost_version(state, source).await {
            // The branch was given up, so it has no other commits.
            Err(error) if error.code == ErrorCode::NotFound => Ok(false),
            version => Ok(version?.is_some()),
        }
    }

    async fn find_lost_version(&self, state: &State, source: &str) -> Result<Option<u64>> {
        Ok(match find_source_commit(state, source).await? {
            Some((version, id)) => {
                let actual_id = self.get_branch(source)?.find_commit_id(version).await?;
                (actual_id != Some(id)).then_some(version)
            }
            None => Box::pin(self.find_lost_ancestor(state, source)).await?,
        })
    }

    async fn check_source_commit(&self, state: &State, source: &str) -> Result<()> {
        let Some(version) = self.find_lost_version(state, source).await? else { return Ok(()) };
        let message = format!(
            "branch {:?} descends from a version {version} of branch {source:?} that the store no \
             longer has: a restore of an earlier copy has left this branch behind. Export the rows \
             that you need from it, and delete it",
            state.revision.branch
        );
        Err(Error::new(ErrorCode::Damaged, message))
    }

    /// For an ancestry that a release without IDs has written, returns a version of `source` that is
    /// missing, or later than the fork or merge which added it. Times alone can be wrong, so the pin
    /// that such a commit takes on that version must be missing too.
    async fn find_lost_ancestor(&self, state: &State, source: &str) -> Result<Option<u64>> {
        let mut scanner = AncestorScanner::for_branch(&state.snapshot, source);
        while let Some((_, ancestor, since_version)) = scanner.next().await? {
            let (branch, version) = (self.get_branch(source)?, ancestor.version);
            if branch.find_commit_id(version).await?.is_none() {
                return Ok(Some(version));
            }
            let descendant = self.get_branch(&state.revision.branch)?;
            let (entry, descendant_entry) = futures::try_join!(
                branch.read_log_entry(version),
                descendant.read_log_entry(since_version.min(state.revision.version))
            )?;
            if entry.time_ms <= descendant_entry.time_ms + MAX_CLOCK_SKEW_MS {
                continue;
            }
            let list_pins = |snapshot: Snapshot| async move { snapshot.list_all_pins().await };
            let pins = branch.read_system_trees(list_pins).await?;
            let mut is_held = false;
            for pin in pins.iter().filter(|pin| pin.version == version) {
                if let PinHolder::Branch { name, .. } | PinHolder::BranchFiles { name, .. } =
                    &pin.holder
                {
                    is_held = is_held
                        || *name == state.revision.branch
                        || AncestorScanner::for_branch(&state.snapshot, name)
                            .next()
                            .await?
                            .is_some();
                }
            }
            if !is_held {
                return Ok(Some(version));
            }
        }
        Ok(None)
    }
}
