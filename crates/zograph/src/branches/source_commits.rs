//! Detects a branch that descends from a commit which its source no longer has.
//!
//! An ancestry names commits by branch and version. After a restore of the store that leaves newer
//! branches behind, the source gives those versions to other commits. A fork or a merge therefore
//! also stores the ID of each commit that it adds to the ancestry.

use bytes::Bytes;
use zograph_commit::format::{CommitId, encode_row};
use zograph_commit::{Error, ErrorCode, PinHolder, Result, Snapshot, Transaction};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions};

use super::decode_stored;
use super::lineage::{
    ANCESTOR_PREFIX, AncestorScanner, AncestorUpdate, Incarnation, LINEAGE_TREE, Lineage,
};
use super::state::State;
use super::table_ancestry::find_table_ancestor;
use crate::Database;
use crate::history::{Revision, describe_commit};

/// Followed by an [`Incarnation`]. The value is a [`SourceCommit`].
const KEY_PREFIX: &[u8] = b"commit-id/";
/// Followed by the name of a branch, in the rows of releases that did not store the incarnation.
const NAME_KEY_PREFIX: &[u8] = b"commit/";

/// The commit times of two branches are estimates of different processes, and can be out of order.
const MAX_CLOCK_SKEW_MS: u64 = 10_000;

/// A version and the ID of its commit.
type SourceCommit = (u64, CommitId);

fn encode_key(incarnation: &Incarnation) -> Bytes {
    [KEY_PREFIX, &encode_row(incarnation)].concat().into()
}

fn encode_name_key(branch: &str) -> Vec<u8> {
    [NAME_KEY_PREFIX, branch.as_bytes()].concat()
}

pub(super) fn write_source_commit(
    transaction: &mut Transaction,
    incarnation: &Incarnation,
    commit: SourceCommit,
) {
    transaction.put(LINEAGE_TREE, encode_key(incarnation), encode_row(&commit));
}

async fn read_commit_row(state: &State, key: &[u8]) -> Result<Option<SourceCommit>> {
    let cell = state.snapshot.get(LINEAGE_TREE, key).await?;
    cell.and_then(|cell| cell.value).map(|value| decode_stored("source commit", &value)).transpose()
}

/// Returns the latest commit of another `incarnation` that `state` descends from, unless a release
/// without IDs added it.
#[boxed_future]
async fn find_source_commit(
    state: &State,
    incarnation: &Incarnation,
) -> Result<Option<SourceCommit>> {
    if state.to_ancestor().0 == *incarnation {
        return Ok(None);
    }
    let (key, name_key) = (encode_key(incarnation), encode_name_key(&incarnation.branch));
    let (commit, commit_of_name) =
        futures::try_join!(read_commit_row(state, &key), read_commit_row(state, &name_key))?;
    let min_version = commit.map_or(incarnation.created_version, |(version, _)| version + 1);
    let Some((version, _)) = commit_of_name.filter(|it| it.0 >= min_version) else {
        return Ok(commit);
    };
    let own_ancestor = incarnation.find_ancestor(&state.snapshot).await?;
    if own_ancestor.is_none_or(|(ancestor, _)| ancestor.version != version) {
        // The row is that of a partial merge, unless it belongs to another incarnation.
        let mut scanner = AncestorScanner::for_branch(&state.snapshot, &incarnation.branch);
        while let Some((other, ancestor, _)) = scanner.next().await? {
            if ancestor.version == version
                || (incarnation.created_version + 1..=version).contains(&other.created_version)
            {
                return Ok(commit);
            }
        }
    }
    Ok(commit_of_name)
}

/// Returns the row of the lineage that gives `target` the commit of `incarnation` that `source` has, if that is
/// later than its own.
pub(super) async fn copy_source_commit(
    [source, target]: [&State; 2],
    incarnation: &Incarnation,
) -> Result<Option<(Bytes, Bytes)>> {
    let Some(commit) = find_source_commit(source, incarnation).await? else { return Ok(None) };
    let is_later = find_source_commit(target, incarnation).await?.is_none_or(|it| it.0 < commit.0);
    Ok(is_later.then(|| (encode_key(incarnation), encode_row(&commit))))
}

/// Returns the latest version of `incarnation` that any table of `state` descends from, with the version
/// that has added it.
async fn find_latest_ancestor(
    state: &State,
    incarnation: &Incarnation,
) -> Result<Option<[u64; 2]>> {
    let (shared, partial) = futures::try_join!(
        incarnation.find_ancestor(&state.snapshot),
        find_table_ancestor(state, incarnation)
    )?;
    Ok(shared.max(partial).map(|(ancestor, since_version)| [ancestor.version, since_version]))
}

/// Returns the incarnation to which `revision` belongs according to the ancestry of `state`.
async fn find_incarnation(state: &State, revision: &Revision) -> Result<Option<Incarnation>> {
    let mut result = None;
    for prefix in [ANCESTOR_PREFIX, KEY_PREFIX] {
        let range = KeyRange::with_prefix(&[prefix, &encode_row(&revision.branch)].concat());
        let mut scanner = state.snapshot.scan(LINEAGE_TREE, range, ScanOptions::default());
        while let Some(entry) = scanner.next().await? {
            let incarnation: Incarnation = decode_stored("ancestor", &entry.key[prefix.len()..])?;
            if incarnation.created_version <= revision.version {
                result = result.max(Some(incarnation));
            }
        }
    }
    Ok(result)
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
            let (incarnation, version) = (&update.incarnation, update.ancestor.version);
            // A partial merge can have added a later commit.
            if find_source_commit(target, incarnation).await?.is_some_and(|it| it.0 > version) {
                continue;
            }
            update.commit_id = match *incarnation == source.to_ancestor().0 {
                true => self.get_branch(&incarnation.branch)?.find_commit_id(version).await?,
                false => (find_source_commit(source, incarnation).await?)
                    .and_then(|commit| (commit.0 == version).then_some(commit.1)),
            };
        }
        Ok(())
    }

    /// Fails if one of `states` descends from a commit that the other's incarnation no longer has.
    #[boxed_future]
    pub(super) async fn check_common_history(&self, [first, second]: [&State; 2]) -> Result<()> {
        self.check_source_commit(first, &second.to_ancestor().0).await?;
        self.check_source_commit(second, &first.to_ancestor().0).await
    }

    /// Like [`Self::check_common_history`], for an `ancestor` that was opened by the branch and version
    /// that `state` has for it. After a restore, those can name a commit of another incarnation.
    #[boxed_future]
    pub(super) async fn check_ancestor(&self, state: &State, ancestor: &State) -> Result<()> {
        let incarnation = ancestor.to_ancestor().0;
        if incarnation == state.to_ancestor().0 {
            return Ok(());
        } else if (find_source_commit(state, &incarnation).await?)
            .is_none_or(|(version, _)| version < ancestor.revision.version)
        {
            self.check_revision(state, &ancestor.revision).await?;
        }
        self.check_common_history([state, ancestor]).await
    }

    /// Fails if one of `sides` descends from a commit that the branch of one of `bases` no longer has.
    pub(super) async fn check_bases(&self, bases: Vec<&State>, sides: [&State; 2]) -> Result<()> {
        for base in bases {
            for side in sides {
                self.check_ancestor(side, base).await?;
            }
        }
        Ok(())
    }

    /// Fails if `branch` was forked at `version` from a `source` that the store no longer has. If that
    /// version has expired, the latest stands for it, since it descends from that commit too.
    #[boxed_future]
    pub(crate) async fn check_fork(
        &self,
        branch: &str,
        version: u64,
        source: &Revision,
    ) -> Result<()> {
        let check = async {
            let state = match self.open_state(branch, Some(version)).await {
                Err(error) if error.code == ErrorCode::VersionExpired => {
                    self.open_state(branch, None).await
                }
                state => state,
            };
            self.check_revision(&state?, source).await
        };
        match check.await {
            Err(error) if matches!(error.code, ErrorCode::NotFound | ErrorCode::VersionExpired) => {
                Ok(())
            }
            result => result,
        }
    }

    /// Whether a restore has given a version of `incarnation` that both `states` have to different commits,
    /// or may have.
    #[boxed_future]
    pub(super) async fn has_diverged(
        &self,
        [first, second]: [&State; 2],
        incarnation: &Incarnation,
    ) -> Result<bool> {
        let commit = find_source_commit(first, incarnation).await?;
        if commit.is_some() && commit == find_source_commit(second, incarnation).await? {
            return Ok(false);
        }
        for state in [first, second] {
            match self.find_lost_version(state, incarnation).await {
                // The branch was given up, so it has no other commits.
                Err(error) if error.code == ErrorCode::NotFound => {}
                Ok(None) => {}
                version => return version.map(|_| true),
            }
        }
        Ok(false)
    }

    /// Returns the version of `source` that `state` descends from, if a restore has removed its commit.
    #[boxed_future]
    pub(super) async fn find_lost_version(
        &self,
        state: &State,
        source: &Incarnation,
    ) -> Result<Option<u64>> {
        if state.to_ancestor().0 == *source {
            return Ok(None);
        }
        let (commit, ancestor) = futures::try_join!(
            find_source_commit(state, source),
            find_latest_ancestor(state, source)
        )?;
        if let Some((version, id)) = commit
            && self.get_branch(&source.branch)?.find_commit_id(version).await? != Some(id)
        {
            return Ok(Some(version));
        }
        match ancestor.filter(|[version, _]| commit.is_none_or(|commit| commit.0 < *version)) {
            Some(versions) => {
                // An earlier release has kept only the ID of a later incarnation. If that commit is
                // lost, the restore may have gone back to this one.
                let name_key = encode_name_key(&source.branch);
                if let Some((version, id)) = read_commit_row(state, &name_key).await?
                    && version > versions[0]
                    && self.get_branch(&source.branch)?.find_commit_id(version).await? != Some(id)
                {
                    return Ok(Some(version));
                }
                self.find_lost_ancestor(state, source, versions).await
            }
            None => Ok(None),
        }
    }

    async fn check_revision(&self, state: &State, revision: &Revision) -> Result<()> {
        match find_incarnation(state, revision).await? {
            Some(incarnation) => self.check_source_commit(state, &incarnation).await,
            None => Ok(()),
        }
    }

    async fn check_source_commit(&self, state: &State, source: &Incarnation) -> Result<()> {
        let Some(version) = self.find_lost_version(state, source).await? else { return Ok(()) };
        let source = &source.branch;
        let message = format!(
            "branch {:?} descends from a version {version} of branch {source:?} that the store no \
             longer has: a restore of an earlier copy has left this branch behind. Export the rows \
             that you need from it, and delete it",
            state.revision.branch
        );
        Err(Error::new(ErrorCode::Damaged, message))
    }

    /// For a `version` of `source` that `state` has had without an ID since `since_version`, returns it if it
    /// is missing, or later than the fork or merge which added it. Times alone can be wrong, so the pin that
    /// such a commit takes on that version must be missing too. If a collector may have released that pin,
    /// the times must differ by over [`MAX_CLOCK_SKEW_MS`].
    #[boxed_future]
    async fn find_lost_ancestor(
        &self,
        state: &State,
        source: &Incarnation,
        [version, since_version]: [u64; 2],
    ) -> Result<Option<u64>> {
        let branch = self.get_branch(&source.branch)?;
        if branch.find_commit_id(version).await?.is_none() {
            return Ok(Some(version));
        }
        let (name, since_version) =
            (&state.revision.branch, since_version.min(state.revision.version));
        let descendant = self.get_branch(name)?;
        let (entry, descendant_entry) = futures::try_join!(
            branch.read_log_entry(version),
            descendant.read_log_entry(since_version)
        )?;
        // A third branch that has passed the ancestor on has had it for longer, and may have its ID.
        let commit = describe_commit(name, descendant_entry.clone())?;
        let origin = commit.source.zip(commit.source_version);
        // Release 0.1.0 did not keep the pin of a name on its own earlier incarnation.
        let has_taken_pin =
            *name != source.branch && origin == Some((source.branch.clone(), version));
        if let Some((branch, origin_version)) = origin
            && branch != source.branch
        {
            match self.open_revision(&Revision { branch, version: origin_version }).await {
                // After a restore, that version can be a later commit.
                Ok(origin)
                    if origin.to_ancestor().1.commit_count < state.to_ancestor().1.commit_count
                        && find_latest_ancestor(&origin, source)
                            .await?
                            .is_some_and(|it| it[0] == version) =>
                {
                    return self.find_lost_version(&origin, source).await;
                }
                Err(error)
                    if !matches!(error.code, ErrorCode::VersionExpired | ErrorCode::NotFound) =>
                {
                    return Err(error);
                }
                _ => {}
            }
        }
        if entry.time_ms <= descendant_entry.time_ms {
            return Ok(None);
        }
        let read_pins = |snapshot: Snapshot| async move {
            let is_current = snapshot.is_live()
                && Lineage::read_snapshot(&snapshot).await?.created_version
                    == source.created_version;
            let is_retained = version >= snapshot.get_control().bounds.min_version;
            Ok((snapshot.list_all_pins().await?, is_current || is_retained))
        };
        let (pins, is_source_kept) = branch.read_system_trees(read_pins).await?;
        let holders = Vec::from_iter(pins.iter().filter_map(|pin| match &pin.holder {
            PinHolder::Branch { name, .. } | PinHolder::BranchFiles { name, .. } => {
                (pin.version == version).then_some(name)
            }
            PinHolder::User | PinHolder::Tag { .. } => None,
        }));
        if holders.contains(&name) {
            return Ok(None);
        }
        // No collector releases the pin of a retained commit, or that of a branch's latest ancestor. The
        // holder is read after the pins, so it shows any change that has allowed a release.
        let needs_pin = |snapshot: Snapshot| async move {
            let latest = source.find_ancestor(&snapshot).await?.filter(|_| snapshot.is_live());
            let is_latest =
                latest.is_some_and(|it| (it.0.version, it.1) == (version, since_version));
            Ok(since_version > snapshot.get_control().bounds.min_version
                || (is_latest && is_source_kept))
        };
        if has_taken_pin && descendant.read_system_trees(needs_pin).await? {
            return Ok(Some(version));
        } else if entry.time_ms <= descendant_entry.time_ms + MAX_CLOCK_SKEW_MS {
            return Ok(None);
        }
        for holder in holders {
            if AncestorScanner::for_branch(&state.snapshot, holder).next().await?.is_some() {
                return Ok(None);
            }
        }
        Ok(Some(version))
    }
}
