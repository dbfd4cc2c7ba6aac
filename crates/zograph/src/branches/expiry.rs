//! The creation of a branch, and the deletion of idle ones. See `journal/branch-expiry.md`.
//!
//! The settings are metadata of the commit that created the branch. That entry never expires, and
//! no fork, merge or restore copies it.

use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::{
    BranchInfo as ListedBranch, Error, ErrorCode, MAX_CONCURRENT_BRANCHES, Result,
};
use zograph_store::boxed_future;

use super::{BranchDetails, DeleteBranchRequest, deletion::MergeTargets, state::State};
use crate::{
    CommitInfo, Database, MAIN_BRANCH, Metadata,
    history::{describe_commit, format_time},
};

const IDLE_TIMEOUT_KEY: &str = "zograph:idle_timeout_s";
const DISCARD_KEY: &str = "zograph:discard_unmerged";
const MAX_IDLE_TIMEOUT_S: u64 = 100 * 365 * 86_400;
/// The branches whose creation is read at once.
pub(super) const CONCURRENT_READ_COUNT: usize = 64;

/// When a branch expires, and what happens to its unmerged commits then.
#[derive(Clone, Copy)]
pub(super) struct Expiry {
    idle_timeout_s: u64,
    discard_unmerged: bool,
}

impl Expiry {
    /// Checks the fields of a request.
    pub(super) fn new(idle_timeout_s: Option<u64>, discard_unmerged: bool) -> Result<Option<Self>> {
        let message = match idle_timeout_s {
            None if !discard_unmerged => return Ok(None),
            None => "`discard_unmerged` needs `idle_timeout_s`".to_owned(),
            Some(idle_timeout_s @ 1..=MAX_IDLE_TIMEOUT_S) => {
                return Ok(Some(Self { idle_timeout_s, discard_unmerged }));
            }
            Some(seconds) => {
                format!("`idle_timeout_s` is {seconds}; it must be 1 to {MAX_IDLE_TIMEOUT_S}")
            }
        };
        Err(Error::new(ErrorCode::InvalidRequest, message))
    }

    /// Returns the metadata of a branch's creation. Keys that were copied from another branch's log
    /// are dropped, so that only the request's own fields make a branch expire.
    pub(super) fn encode_metadata(expiry: Option<Self>, given: Option<Metadata>) -> Metadata {
        let mut metadata = given.unwrap_or_default();
        metadata.retain(|key, _| key != IDLE_TIMEOUT_KEY && key != DISCARD_KEY);
        if let Some(Self { idle_timeout_s, discard_unmerged }) = expiry {
            metadata.insert(IDLE_TIMEOUT_KEY.to_owned(), idle_timeout_s.to_string());
            metadata.extend(discard_unmerged.then(|| (DISCARD_KEY.to_owned(), "true".to_owned())));
        }
        metadata
    }

    pub(super) fn find(creation: &CommitInfo) -> Option<Self> {
        let idle_timeout_s = creation.metadata.get(IDLE_TIMEOUT_KEY)?.parse().ok();
        Self::new(idle_timeout_s, creation.metadata.contains_key(DISCARD_KEY)).ok()?
    }

    fn compute_time_ms(self, branch: &ListedBranch) -> u64 {
        branch.time_ms + self.idle_timeout_s * 1000
    }
}

/// The branches that had expired, by name.
#[derive(Default)]
pub(crate) struct ExpiredBranches {
    pub(crate) deleted: Vec<String>,
    pub(crate) unmerged: Vec<String>,
}

impl Database {
    /// Returns the commit that created the branch of `state`.
    pub(super) async fn read_creation(&self, state: &State) -> Result<CommitInfo> {
        let branch = &state.revision.branch;
        let entry = self.get_branch(branch)?.read_log_entry(state.lineage.created_version).await?;
        describe_commit(branch, entry)
    }

    /// Returns `None` if `branch` has been deleted since it was listed.
    async fn find_creation(&self, branch: &ListedBranch) -> Result<Option<CommitInfo>> {
        let read =
            || async { self.read_creation(&self.open_state(&branch.name, None).await?).await };
        match self.node().retry_read(read).await {
            Err(error) if error.code == ErrorCode::NotFound => Ok(None),
            creation => Ok(Some(creation?).filter(|creation| creation.version <= branch.version)),
        }
    }

    /// Returns `None` if `branch` has been deleted since it was listed.
    pub(super) async fn read_details(
        &self,
        branch: &ListedBranch,
    ) -> Result<Option<BranchDetails>> {
        let Some(creation) = self.find_creation(branch).await? else { return Ok(None) };
        let expiry = Expiry::find(&creation);
        Ok(Some(BranchDetails {
            created_at: creation.time,
            updated_at: format_time(branch.time_ms),
            owner: creation.author,
            expires_at: expiry.map(|expiry| format_time(expiry.compute_time_ms(branch))),
            discard_unmerged: expiry.is_some_and(|expiry| expiry.discard_unmerged),
        }))
    }

    /// Deletes each expired branch that has no unmerged commits or may discard them.
    #[boxed_future]
    pub(crate) async fn delete_expired_branches(&self, dry_run: bool) -> Result<ExpiredBranches> {
        let mut branches = self.node().list_branches(None, usize::MAX).await?;
        branches.retain(|branch| branch.name != MAIN_BRANCH);
        let now_ms = self.store().read_clock_ms().await?;
        let outcomes = stream::iter(branches).map(|branch| async move {
            let expiry = self.find_creation(&branch).await?.as_ref().and_then(Expiry::find);
            let Some(expiry) = expiry.filter(|it| it.compute_time_ms(&branch) <= now_ms) else {
                return Ok(None);
            };
            let publication_time_ms =
                self.get_branch(&branch.name)?.read_publication_time_ms().await?;
            if publication_time_ms + expiry.idle_timeout_s * 1000 > now_ms {
                return Ok(None);
            }
            match self.delete_expired_branch(&branch, expiry, dry_run).await {
                Ok(()) => Ok(Some((branch.name, true))),
                Err(error) if error.get_details()["is_unmerged"] == true => {
                    Ok(Some((branch.name, false)))
                }
                // A commit or a deletion has followed the listing.
                Err(error) if matches!(error.code, ErrorCode::Conflict | ErrorCode::NotFound) => {
                    Ok(None)
                }
                Err(error) => Err(error),
            }
        });
        let outcomes: Vec<_> = outcomes.buffered(MAX_CONCURRENT_BRANCHES).try_collect().await?;
        let mut expired = ExpiredBranches::default();
        for (name, is_deleted) in outcomes.into_iter().flatten() {
            if is_deleted { &mut expired.deleted } else { &mut expired.unmerged }.push(name);
        }
        Ok(expired)
    }

    async fn delete_expired_branch(
        &self,
        branch: &ListedBranch,
        expiry: Expiry,
        dry_run: bool,
    ) -> Result<()> {
        let expected_version = Some(branch.version);
        if dry_run && !expiry.discard_unmerged {
            let check =
                || self.check_merged(&branch.name, expected_version, MergeTargets::Permanent);
            self.node().retry_read(check).await?;
        }
        if dry_run {
            return Ok(());
        }
        let request = DeleteBranchRequest {
            branch: branch.name.clone(),
            expected_version,
            force: expiry.discard_unmerged,
            message: Some(format!("Expired after {} s without a commit", expiry.idle_timeout_s)),
            ..DeleteBranchRequest::default()
        };
        self.delete_merged_branch(request, MergeTargets::Permanent).await.map(drop)
    }
}
