//! Deleting a branch, and the check that this abandons no commit.

use std::collections::BTreeSet;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, MAX_CONCURRENT_BRANCHES, PinHolder, Result, Transaction};
use zograph_graph::check_expected_version;
use zograph_store::boxed_future;

use super::{
    DeleteBranchRequest, Payload,
    ancestry::AncestryComparison,
    expiry::Expiry,
    lineage::{AncestorUpdate, Incarnation},
    state::State,
    working_set::MAX_DIFF_BYTES,
};
use crate::{
    CommitKind, Database, MAIN_BRANCH, WriteResponse,
    forwarding::decode_json,
    history::{CommitDetails, describe_commit, read_log_entries},
    write::WriteOptions,
};

/// A checked deletion is tried again after a concurrent commit or deletion that leaves it merged.
const MAX_ATTEMPT_COUNT: usize = 3;
const LOG_PAGE_LENGTH: usize = 100;

/// One of these follows the payload of a deletion, and becomes its stored result. The digest omits
/// `force`, so that a resend replays on a server of any release. Earlier ones store no mode.
const FORCED_MODE: &[u8] = b"forced";
const CHECKED_MODE: &[u8] = b"checked";

/// The branches in which a commit counts as merged.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum MergeTargets {
    Existing,
    /// Those that never expire, since an expiring one may discard its unmerged commits.
    Permanent,
}

/// The arguments of [`Database::check_merged`], for a replica of `main`.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct MergeCheckRequest {
    pub(crate) branch: String,
    expected_version: Option<u64>,
    targets: MergeTargets,
}

pub(super) async fn delete_branch(
    expected_version: Option<u64>,
    expected_fence: Option<u64>,
    transaction: &mut Transaction,
) -> Result<()> {
    check_expected_version(expected_version, transaction)?;
    if let Some(expected_fence) = expected_fence {
        transaction.check_deletion_fence(expected_fence).await?;
    }
    transaction.set_live(false);
    CommitDetails::new(CommitKind::DeleteBranch, Vec::new()).attach(transaction);
    Ok(())
}

impl Database {
    /// Deletes a branch other than `main`. Its name can be used again, and its versions continue.
    pub async fn delete_branch(&self, request: DeleteBranchRequest) -> Result<WriteResponse> {
        self.delete_merged_branch(request, MergeTargets::Existing).await
    }

    /// Without `force`, the commits of the branch must be merged into `targets`.
    #[boxed_future]
    pub(super) async fn delete_merged_branch(
        &self,
        request: DeleteBranchRequest,
        targets: MergeTargets,
    ) -> Result<WriteResponse> {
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
            let payload = Payload::Delete { expected_version, expected_fence: None };
            return self.submit_deletion(&options, &payload, FORCED_MODE).await;
        }
        options.validate()?;
        let mut attempt_count = 0;
        loop {
            attempt_count += 1;
            let payload = match self.prepare_deletion(&options, expected_version, targets).await {
                Ok(payload) => payload,
                Err(error) => {
                    return check_replayed_mode(
                        self.replay_or_refuse(&options, error).await?,
                        CHECKED_MODE,
                    );
                }
            };
            match self.submit_deletion(&options, &payload, CHECKED_MODE).await {
                Err(error)
                    if error.code == ErrorCode::Conflict && attempt_count < MAX_ATTEMPT_COUNT => {}
                outcome => return outcome,
            }
        }
    }

    async fn submit_deletion(
        &self,
        options: &WriteOptions,
        payload: &Payload,
        mode: &[u8],
    ) -> Result<WriteResponse> {
        let payload = [&payload.encode(), mode].concat().into();
        check_replayed_mode(self.submit_write(options.clone(), payload).await?, mode)
    }

    /// Returns a deletion that the committer refuses if the check has become outdated: by a commit,
    /// or by the deletion of another branch that counts on this one. See `journal/branch-expiry.md`.
    async fn prepare_deletion(
        &self,
        options: &WriteOptions,
        expected_version: Option<u64>,
        targets: MergeTargets,
    ) -> Result<Payload> {
        let branch = options.branch.as_str();
        let (mut expected_fence, mut fenced_names) = (None, BTreeSet::new());
        let request = MergeCheckRequest { branch: branch.to_owned(), expected_version, targets };
        loop {
            let check = || self.run_merge_check(request.clone());
            let (version, target_names) = self.route_request(&request, decode_json, check).await?;
            if target_names.is_subset(&fenced_names) {
                return Ok(Payload::Delete { expected_version: Some(version), expected_fence });
            }
            if expected_fence.is_none() {
                self.refuse_decided_write_in_backup(options).await?;
                expected_fence = Some(self.get_branch(branch)?.read_deletion_fence().await?);
            }
            let raise_fence =
                async |name: &String| self.get_branch(name)?.raise_deletion_fence().await;
            try_join_all(target_names.difference(&fenced_names).map(raise_fence)).await?;
            fenced_names.extend(target_names);
        }
    }

    #[boxed_future]
    pub(crate) async fn run_merge_check(
        &self,
        request: MergeCheckRequest,
    ) -> Result<(u64, BTreeSet<String>)> {
        let MergeCheckRequest { branch, expected_version, targets } = request;
        self.node().retry_read(|| self.check_merged(&branch, expected_version, targets)).await
    }

    /// Returns the latest version of `branch`, and the branches other than `main` that the check
    /// counts on. Fails with a conflict if `branch` has unmerged commits.
    #[boxed_future]
    pub(super) async fn check_merged(
        &self,
        branch: &str,
        expected_version: Option<u64>,
        targets: MergeTargets,
    ) -> Result<(u64, BTreeSet<String>)> {
        let state = self.open_state(branch, None).await?;
        let version = state.revision.version;
        check_expected_version(expected_version, &Transaction::read_only(state.snapshot.clone()))?;
        let mut holders = Vec::from_iter(self.open_merge_target(MAIN_BRANCH, targets).await?);
        let comparison = AncestryComparison::read(&state, &holders);
        let comparison = self.run_with_working_set(MAX_DIFF_BYTES, comparison).await?;
        for main in &holders {
            if self.has_false_ancestors([&state, main], &comparison.common).await? {
                return Err(create_unmerged_error(&state));
            }
        }
        let mut target_names = BTreeSet::new();
        for range in comparison.into_updates() {
            let required = match self.find_last_change(&range).await? {
                // After a restore, the log describes other commits than those of `state`.
                None => match self.find_lost_version(&state, &range.incarnation).await {
                    Err(error) if error.code == ErrorCode::NotFound => None,
                    version => version?,
                },
                version => version,
            };
            let Some(required) = required else { continue };
            let (name, commit) = (&range.incarnation.branch, (&range.incarnation, required));
            if self.is_merged(commit, &holders, &state).await? {
                continue;
            }
            // An inherited commit is safe while its own branch exists, also if that expires. A later
            // incarnation of that name is a branch like any other.
            if name != branch {
                let origin = match self.open_merge_target(name, MergeTargets::Existing).await? {
                    Some(it) if it.to_ancestor().0 == range.incarnation => Some(it),
                    _ => self.open_merge_target(name, targets).await?,
                };
                if self.is_merged(commit, origin.as_slice(), &state).await? {
                    target_names.insert(name.clone());
                    continue;
                }
            }
            let holder = self.find_merge_target(commit, &state, targets).await?;
            let holder = holder.ok_or_else(|| create_unmerged_error(&state))?;
            target_names.insert(holder.revision.branch.clone());
            holders.push(holder);
        }
        target_names.remove(MAIN_BRANCH);
        Ok((version, target_names))
    }

    /// Returns one of `targets` that has `commit`. The commit may have reached it through forks, and
    /// through branches that are deleted.
    async fn find_merge_target(
        &self,
        commit @ (incarnation, version): (&Incarnation, u64),
        deleted: &State,
        targets: MergeTargets,
    ) -> Result<Option<State>> {
        let mut visited_names = BTreeSet::from([MAIN_BRANCH.to_owned()]);
        let mut candidates = self.list_pin_holders(&incarnation.branch, version).await?;
        // A collector may have released the pins of an expired version, so they lead to only some branches.
        let stored = self.get_branch(&incarnation.branch)?.read_head().await?;
        let mut may_lack_pins =
            stored.is_some_and(|it| version < it.head.state.control.bounds.min_version);
        while !candidates.is_empty() || may_lack_pins {
            if candidates.is_empty() && std::mem::take(&mut may_lack_pins) {
                let branches = self.node().list_branches(None, usize::MAX).await?;
                candidates.extend(branches.into_iter().map(|branch| branch.name));
            }
            candidates.retain(|name| visited_names.insert(name.clone()));
            let examine_branch = |name: String| async move {
                if name != deleted.revision.branch
                    && let target = self.open_merge_target(&name, targets).await?
                    && self.is_merged(commit, target.as_slice(), deleted).await?
                {
                    return Ok((target, Vec::new()));
                }
                Result::<_>::Ok((None, self.list_pin_holders(&name, 0).await?))
            };
            let mut results = stream::iter(std::mem::take(&mut candidates))
                .map(examine_branch)
                .buffered(MAX_CONCURRENT_BRANCHES);
            while let Some((target, holders)) = results.try_next().await? {
                if target.is_some() {
                    return Ok(target);
                }
                candidates.extend(holders);
            }
        }
        Ok(None)
    }

    /// Opens the latest state of `branch`, if that is one of `targets`.
    async fn open_merge_target(
        &self,
        branch: &str,
        targets: MergeTargets,
    ) -> Result<Option<State>> {
        let state = match self.open_state(branch, None).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
            state => state?,
        };
        let is_target = targets == MergeTargets::Existing
            || Expiry::find(&self.read_creation(&state).await?).is_none();
        Ok(is_target.then_some(state))
    }

    /// Returns the last version that `range` adds whose commit is neither a fork nor a merge. Those
    /// two hold only the changes of other commits.
    async fn find_last_change(&self, range: &AncestorUpdate) -> Result<Option<u64>> {
        let Incarnation { branch, created_version } = &range.incarnation;
        let min_version = range.expected.map_or(*created_version, |known| known.version) + 1;
        let (handle, mut before_version) = (self.get_branch(branch)?, range.ancestor.version + 1);
        while before_version > min_version {
            let page_length = (before_version - min_version).min(LOG_PAGE_LENGTH as u64);
            let entries =
                match read_log_entries(&handle, Some(before_version), page_length as usize).await {
                    // The branch was given up, so any of its commits may be a change.
                    Err(error) if error.code == ErrorCode::NotFound => {
                        return Ok(Some(before_version - 1));
                    }
                    entries => entries?,
                };
            before_version -= entries.len().max(1) as u64;
            for entry in entries {
                let commit = describe_commit(branch, entry)?;
                if commit.kind != CommitKind::Merge {
                    return Ok(Some(commit.version));
                }
            }
        }
        Ok(None)
    }

    /// Lists the branches that have forked or merged `min_version` of `branch` or a later one.
    async fn list_pin_holders(&self, branch: &str, min_version: u64) -> Result<Vec<String>> {
        let list_pins =
            |snapshot: zograph_commit::Snapshot| async move { snapshot.list_all_pins().await };
        let pins = match self.get_branch(branch)?.read_system_trees(list_pins).await {
            // A fork takes its pin before its branch exists.
            Err(error) if error.code == ErrorCode::NotFound => Vec::new(),
            pins => pins?,
        };
        let holders = pins.into_iter().filter_map(|pin| match pin.holder {
            PinHolder::Branch { name, .. } if pin.version >= min_version => Some(name),
            _ => None,
        });
        Ok(holders.collect())
    }

    /// Returns whether any of `targets` descends from `version` of `incarnation`. Forking `deleted` merges
    /// none of its commits.
    async fn is_merged(
        &self,
        (incarnation, version): (&Incarnation, u64),
        targets: &[State],
        deleted: &State,
    ) -> Result<bool> {
        for target in targets {
            let mut rows = Vec::from_iter(incarnation.find_ancestor(&target.snapshot).await?);
            if *incarnation == deleted.to_ancestor().0 {
                rows.extend(incarnation.find_empty_merge(&target.snapshot).await?);
                rows.retain(|(_, since_version)| *since_version > target.lineage.created_version);
            }
            let is_own =
                target.to_ancestor().0 == *incarnation && target.revision.version >= version;
            if (is_own || rows.iter().any(|(ancestor, _)| ancestor.version >= version))
                && !self.has_diverged([deleted, target], incarnation).await?
            {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

fn check_replayed_mode(
    (response, result): (WriteResponse, Bytes),
    mode: &[u8],
) -> Result<WriteResponse> {
    if result.is_empty() || result == mode {
        return Ok(response);
    }
    let WriteResponse { write_id, version, .. } = response;
    let message = format!(
        "write_id {write_id:?} committed a deletion with another value of `force` at version {version}"
    );
    let details = serde_json::json!({ "write_id": write_id, "version": version });
    Err(Error::new(ErrorCode::WriteIdReused, message).with_details(details))
}

fn create_unmerged_error(state: &State) -> Error {
    let message = format!(
        "branch {:?} has unmerged commits; merge it, or delete it with `force` (--force)",
        state.revision.branch
    );
    let details = serde_json::json!({ "version": state.revision.version, "is_unmerged": true });
    Error::new(ErrorCode::Conflict, message).with_details(details)
}
