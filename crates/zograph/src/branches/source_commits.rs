//! Detects a branch that descends from a commit which its source no longer has.
//!
//! An ancestry names commits by branch and version. After a restore of the store that leaves newer
//! branches behind, the source gives those versions to other commits. A fork or a merge therefore
//! also stores the ID of each commit that it adds to the ancestry.

use bytes::Bytes;
use zograph_commit::format::{CommitId, encode_row};
use zograph_commit::{Error, ErrorCode, Result, Transaction};

use super::decode_stored;
use super::lineage::{AncestorUpdate, LINEAGE_TREE};
use super::state::State;
use crate::Database;

/// Followed by the name of a branch. The value is a version of that branch and its commit's ID.
const KEY_PREFIX: &[u8] = b"commit/";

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

    /// Fails if `branch` was forked at `version`, which is retained, from a commit that `source` no
    /// longer has.
    pub(crate) async fn check_fork(&self, branch: &str, version: u64, source: &str) -> Result<()> {
        let check = async {
            self.check_source_commit(&self.open_state(branch, Some(version)).await?, source).await
        };
        match check.await {
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::VersionExpired) => {
                Ok(())
            }
            result => result,
        }
    }

    async fn check_source_commit(&self, state: &State, source: &str) -> Result<()> {
        let Some((version, id)) = find_source_commit(state, source).await? else { return Ok(()) };
        if self.get_branch(source)?.find_commit_id(version).await? == Some(id) {
            return Ok(());
        }
        let message = format!(
            "branch {:?} descends from a version {version} of branch {source:?} that the store no \
             longer has: a restore of an earlier copy has left this branch behind. Export the rows \
             that you need from it, and delete it",
            state.revision.branch
        );
        Err(Error::new(ErrorCode::Damaged, message))
    }
}
