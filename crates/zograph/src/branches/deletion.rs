//! Deleting a branch, and the check that this abandons no commit.

use std::collections::BTreeSet;

use zograph_commit::{Error, ErrorCode, PinHolder, Result, Transaction};
use zograph_graph::check_expected_version;

use super::{
    DeleteBranchRequest, Payload,
    lineage::{AncestorScanner, AncestorUpdate, Ancestry, Incarnation},
    state::State,
};
use crate::{
    CommitKind, Database, MAIN_BRANCH, WriteResponse,
    history::{CommitDetails, describe_commit},
};

/// A checked deletion is tried again only after a concurrent commit that leaves the branch merged.
const MAX_ATTEMPT_COUNT: usize = 3;
const LOG_PAGE_LENGTH: usize = 100;

pub(super) fn delete_branch(
    expected_version: Option<u64>,
    transaction: &mut Transaction,
) -> Result<()> {
    check_expected_version(expected_version, transaction)?;
    transaction.set_live(false);
    CommitDetails::new(CommitKind::DeleteBranch, Vec::new()).attach(transaction);
    Ok(())
}

impl Database {
    /// Deletes a branch other than `main`. Its name can be used again, and its versions continue.
    pub async fn delete_branch(&self, request: DeleteBranchRequest) -> Result<WriteResponse> {
        let DeleteBranchRequest { branch, expected_version, force, write_id, message, metadata } =
            request;
        if branch == MAIN_BRANCH {
            return Err(Error::new(ErrorCode::InvalidRequest, "branch \"main\" cannot be deleted"));
        }
        let options = self.prepare_write(
            &branch,
            write_id,
            (message, metadata),
            &("delete", expected_version),
        );
        if force {
            return Ok(self
                .submit_payload(&options, &Payload::Delete { expected_version })
                .await?
                .0);
        }
        options.validate()?;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let check = || self.check_merged(&branch, expected_version);
            let payload = match self.node().retry_read(check).await {
                // The committer refuses the deletion if any commit has followed the check.
                Ok(version) => Payload::Delete { expected_version: Some(version) },
                Err(error) => return Ok(self.replay_or_refuse(&options, error).await?.0),
            };
            match self.submit_payload(&options, &payload).await {
                Err(error)
                    if error.code == ErrorCode::Conflict && attempt_count < MAX_ATTEMPT_COUNT => {}
                outcome => return Ok(outcome?.0),
            }
        }
    }

    /// Returns the latest version of `branch`, or a conflict if it has unmerged commits.
    async fn check_merged(&self, branch: &str, expected_version: Option<u64>) -> Result<u64> {
        let state = self.open_state(branch, None).await?;
        let version = state.revision.version;
        check_expected_version(expected_version, &Transaction::read_only(state.snapshot.clone()))?;
        let (own, _) = state.lineage.to_ancestor(&state.revision);
        let (ancestry, mut merged) = (state.read_ancestry().await?, Ancestry::default());
        self.add_merged_commits(MAIN_BRANCH, &own, &mut merged).await?;
        let mut examined_branches = BTreeSet::from([MAIN_BRANCH.to_owned(), branch.to_owned()]);
        for range in merged.list_updates(&ancestry) {
            let Some(required) = self.find_last_change(&range).await? else { continue };
            let name = &range.incarnation.branch;
            if merged.contains(name, required) {
                continue;
            }
            for other in self.list_possible_descendants(name, required).await? {
                if !merged.contains(name, required) && examined_branches.insert(other.clone()) {
                    self.add_merged_commits(&other, &own, &mut merged).await?;
                }
            }
            if !merged.contains(name, required) {
                return Err(create_unmerged_error(&state));
            }
        }
        Ok(version)
    }

    /// Adds the ancestors of `branch`, if it exists, to `merged`. Forking `deleted` merges none of
    /// its commits.
    async fn add_merged_commits(
        &self,
        branch: &str,
        deleted: &Incarnation,
        merged: &mut Ancestry,
    ) -> Result<()> {
        let state = match self.open_state(branch, None).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(()),
            state => state?,
        };
        let (incarnation, ancestor) = state.lineage.to_ancestor(&state.revision);
        merged.insert(incarnation, ancestor);
        let mut scanner = AncestorScanner::new(&state.snapshot);
        while let Some((incarnation, ancestor, since_version)) = scanner.next().await? {
            if incarnation != *deleted || since_version > state.lineage.created_version {
                merged.insert(incarnation, ancestor);
            }
        }
        Ok(())
    }

    /// Returns the last version that `range` adds whose commit is neither a fork nor a merge. Those
    /// two hold only the changes of other commits.
    async fn find_last_change(&self, range: &AncestorUpdate) -> Result<Option<u64>> {
        let Incarnation { branch, created_version } = &range.incarnation;
        let min_version = range.expected.map_or(*created_version, |known| known.version) + 1;
        let (handle, mut before_version) = (self.get_branch(branch)?, range.ancestor.version + 1);
        while before_version > min_version {
            let page_length = (before_version - min_version).min(LOG_PAGE_LENGTH as u64);
            for entry in handle.read_log(Some(before_version), page_length as usize).await? {
                let commit = describe_commit(branch, entry)?;
                if commit.kind != CommitKind::Merge {
                    return Ok(Some(commit.version));
                }
            }
            before_version -= page_length;
        }
        Ok(None)
    }

    /// Lists `branch`, and the branches that have forked or merged `version` of it or a later one.
    async fn list_possible_descendants(&self, branch: &str, version: u64) -> Result<Vec<String>> {
        let list_pins =
            |snapshot: zograph_commit::Snapshot| async move { snapshot.list_all_pins().await };
        let pins = self.get_branch(branch)?.read_system_trees(list_pins).await?;
        let holders = pins.into_iter().filter_map(|pin| match pin.holder {
            PinHolder::Branch { name, .. } if pin.version >= version => Some(name),
            _ => None,
        });
        Ok([branch.to_owned()].into_iter().chain(holders).collect())
    }
}

fn create_unmerged_error(state: &State) -> Error {
    let message = format!(
        "branch {:?} has unmerged commits; merge it, or delete it with `force` (--force)",
        state.revision.branch
    );
    let details = serde_json::json!({ "version": state.revision.version, "is_unmerged": true });
    Error::new(ErrorCode::Conflict, message).with_details(details)
}
