//! How long superseded versions stay readable, and which version was current at a given time.
//!
//! A collector raises the bounds of a branch only under an *expiry*: a job in that branch's head,
//! opened before the collector reads the retention. Setting a retention cancels the expiries of all
//! branches that it may apply to. So either the collector reads the new retention, or its swap
//! precedes the setter's answer, or that swap is refused. A finalization has its entry in the
//! catalog of names in place of the job.

use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::{Instant, sleep, timeout};
use zograph_store::{StoreError, boxed_future};

use crate::format::{Bounds, Head, LOG_TREE, LogEntry, Role, SETTING_TREE, decode_row};
use crate::name_catalog::NameSelection;
use crate::operations::{Change, ExpiryOperation, MaintenanceOperation, RETENTION_KEY, Request};
use crate::peer::{PeerRequest, PeerResponse};
use crate::{Branch, ChangeId, Error, ErrorCode, MAIN_BRANCH, Node, Result, Snapshot};

/// The retention of a database whose `main` has no setting.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

/// An expiry sends no heartbeats, because it only lasts for one read of the retention.
const EXPIRY_TIMEOUT_MS: u64 = 30_000;

/// A commit that has yet to arrive can get a time that is this far in the past.
const COMMIT_TIME_LAG_MS: u64 = 1000;

/// A read holds its permit while it waits for a commit.
const MAX_PUBLICATION_WAIT: Duration = Duration::from_secs(1);
/// The time for a request through the store, or for the takeover that it causes.
const MAX_TAKEOVER_WAIT: Duration = Duration::from_secs(5);

const MAX_CONCURRENT_HEADS: usize = 256;

/// The time for which a version of one branch stays readable after it is superseded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    pub period: Duration,
    /// Whether the branch has no setting, and uses that of `main` or [`DEFAULT_RETENTION`].
    pub is_inherited: bool,
}

impl Branch {
    async fn submit_expiry(&self, operation: ExpiryOperation) -> Result<Bytes> {
        Ok(self.submit(Request::Maintenance(MaintenanceOperation::Expiry(operation))).await?.result)
    }

    /// `entry_sequence` is that of the name's active entry. If the head has yet to reach it, a
    /// finalization may be pending, and the epoch of this request fences its swap.
    async fn cancel_expiry(&self, entry_sequence: u64) -> Result<()> {
        let may_expire = |head: &Head| {
            head.state.control.find_expiry().is_some()
                || (head.is_inactive() && head.sequence < entry_sequence)
        };
        match self.read_head().await {
            Ok(Some(stored)) if may_expire(&stored.head) => {
                self.submit_expiry(ExpiryOperation::Cancel).await.map(drop)
            }
            // No collector can swap a damaged head.
            Err(error) if error.code != ErrorCode::Damaged => Err(error),
            _ => Ok(()),
        }
    }

    async fn read_own_retention(&self) -> Result<Option<Duration>> {
        self.read_system_trees(|snapshot| async move { snapshot.read_retention().await }).await
    }

    /// Whether this process has given a commit a time of at most `time_ms`, and has yet to publish it.
    pub(crate) async fn has_unpublished_commit(&self, time_ms: u64) -> Result<bool> {
        let snapshot = self.0.router.role.get_committer().and_then(|it| it.get_speculative_state());
        let next_version = self.0.heads.get_latest().map(|stored| stored.head.state.version + 1);
        match snapshot.zip(next_version).filter(|(it, version)| it.version() >= *version) {
            Some((snapshot, version)) => {
                Ok(snapshot.read_log_entry(version).await?.time_ms <= time_ms)
            }
            None => Ok(false),
        }
    }

    /// Asks the committer for [`has_unpublished_commit`](Self::has_unpublished_commit). Only a swap can
    /// exclude the commits of one that does not answer, so a request without an effect is sent then.
    async fn expects_commit(&self, time_ms: u64) -> Result<bool> {
        let peers = &self.0.peers;
        let stored = self.read_head().await?;
        let Some(stored) = stored.filter(|it| it.head.state.time_ms <= time_ms) else {
            return Ok(false);
        };
        let head = &stored.head;
        if peers.has_remote_committer(head) {
            let call = peers.call_committer(head, PeerRequest::FindUnpublishedCommit { time_ms });
            match timeout(MAX_PUBLICATION_WAIT, call).await {
                Ok(Some(Ok(PeerResponse::Busy))) => return Ok(true),
                Ok(Some(Ok(PeerResponse::Acknowledged))) => return Ok(false),
                _ => {}
            }
        } else if matches!(head.role, Role::Vacant { .. })
            || self.0.router.role.find_committer(head.epoch).await.is_some()
        {
            return self.has_unpublished_commit(time_ms).await;
        }
        let cause = match timeout(MAX_TAKEOVER_WAIT, self.replace_silent_committer()).await {
            Ok(Ok(())) => return Ok(false),
            Ok(Err(error)) => error.message,
            Err(_) => format!("no answer within {MAX_TAKEOVER_WAIT:?}"),
        };
        let message = format!(
            "the committer of branch {:?} may have a commit from before the requested time: {cause}",
            self.name().as_str()
        );
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Waits for the commits with a time of at most `time_ms`, whose publication a slow store can delay.
    /// That delay has no bound, since the swap of a paused committer can be applied until a takeover.
    async fn wait_for_earlier_commits(&self, time_ms: u64) -> Result<()> {
        let (start, now_ms) = (Instant::now(), self.store().estimate_max_clock_ms());
        let is_past = now_ms.saturating_sub(time_ms) >= COMMIT_TIME_LAG_MS;
        while is_past && self.expects_commit(time_ms).await? {
            if start.elapsed() >= MAX_PUBLICATION_WAIT {
                let message = format!(
                    "branch {:?} has yet to publish a commit from before the requested time",
                    self.name().as_str()
                );
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            sleep(MAX_PUBLICATION_WAIT / 10).await;
        }
        Ok(())
    }

    /// Returns the latest version whose commit time is at most `time_ms`.
    #[boxed_future]
    pub async fn find_version_at(&self, time_ms: u64) -> Result<u64> {
        self.wait_for_earlier_commits(time_ms).await?;
        let search = |snapshot: Snapshot| async move {
            // Commit times never decrease. The answer is in `low..=high`.
            let (mut low, mut high) = (0, snapshot.version());
            while low < high {
                let middle = high - (high - low) / 2;
                if snapshot.read_log_entry(middle).await?.time_ms <= time_ms {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
            Ok(low)
        };
        match self.read_system_trees(search).await? {
            0 => {
                let message = format!("branch {:?} has no version that old", self.name().as_str());
                Err(Error::new(ErrorCode::NotFound, message))
            }
            version => Ok(version),
        }
    }
}

impl Snapshot {
    /// The setting of the branch itself.
    pub async fn read_retention(&self) -> Result<Option<Duration>> {
        Ok(self.get_row(SETTING_TREE, &RETENTION_KEY).await?.flatten())
    }

    /// Returns the position of the record that has last changed the retention.
    pub async fn find_retention_position(&self) -> Result<Option<u64>> {
        Ok(self.get(SETTING_TREE, &RETENTION_KEY).await?.map(|cell| cell.version))
    }

    async fn read_log_entry(&self, version: u64) -> Result<LogEntry> {
        let entry = self.get_row(LOG_TREE, &LogEntry::encode_key(version)).await?;
        let reason = || format!("version {version} has no entry");
        Ok(entry.ok_or_else(|| StoreError::damaged("commit log", reason()))?)
    }
}

impl Node {
    /// Stores the retention of a branch name; `None` removes the setting. The setting of `main` is
    /// also the default of every other branch. Once this returns, no collector applies an earlier one.
    ///
    /// Returns the retention and [`Bounds::min_version`] at the time of the change, also in a replay.
    #[boxed_future]
    pub async fn set_retention(
        &self,
        change_id: &ChangeId,
        branch: &Branch,
        period: Option<Duration>,
    ) -> Result<(Retention, u64)> {
        let retention = match period {
            None if branch.name().as_str() == MAIN_BRANCH => {
                Retention { period: DEFAULT_RETENTION, is_inherited: true }
            }
            _ => self.resolve_retention(period).await?,
        };
        let change = Change::SetRetention(period, retention.period);
        let reply = branch.submit(Request::Change(change_id.clone(), change)).await?;
        // A replay repeats this step, since the first request may have stopped before it.
        let finish = async {
            self.cancel_inherited_expiries(branch).await?;
            let (period, min_version) = decode_row("reply", &reply.result)?;
            Result::<_>::Ok((Retention { period, ..retention }, min_version))
        };
        finish.await.map_err(|error| change_id.create_unknown_outcome(&error))
    }

    /// Cancels the expiries of the branches that may inherit the retention of `branch`.
    async fn cancel_inherited_expiries(&self, branch: &Branch) -> Result<()> {
        if branch.name().as_str() != MAIN_BRANCH {
            return Ok(());
        }
        stream::iter(
            self.select_names(NameSelection::Active { after: None, limit: usize::MAX }).await?,
        )
        .map(|entry| async move { self.get_branch(&entry.name)?.cancel_expiry(entry.sequence).await })
        .buffer_unordered(MAX_CONCURRENT_HEADS)
        .try_collect()
        .await
    }

    /// Raises the bounds of `branch` as far towards `bounds` as open jobs allow, and returns them.
    /// Returns `None`, and raises nothing, unless the retention is certain to be at most `period`.
    ///
    /// `min_position` and `min_version` must be those of one checkpoint.
    pub async fn raise_bounds(
        &self,
        branch: &Branch,
        bounds: Bounds,
        period: Duration,
    ) -> Result<Option<Bounds>> {
        let deadline_ms = self.store().estimate_clock_ms() + EXPIRY_TIMEOUT_MS;
        let id = decode_row(
            "reply",
            &branch.submit_expiry(ExpiryOperation::Open { deadline_ms }).await?,
        )?;
        if self.get_retention(branch).await?.period > period {
            branch.submit_expiry(ExpiryOperation::Cancel).await?;
            return Ok(None);
        }
        let reply = branch.submit_expiry(ExpiryOperation::Complete { id, bounds }).await?;
        Ok(decode_row("reply", &reply)?)
    }

    /// Returns the retention that applies to `branch`. It is read from the store, so that no
    /// collector's configuration can shorten it.
    pub async fn get_retention(&self, branch: &Branch) -> Result<Retention> {
        self.resolve_retention(branch.read_own_retention().await?).await
    }

    /// Returns the retention of a branch that has `setting`.
    pub async fn resolve_retention(&self, setting: Option<Duration>) -> Result<Retention> {
        if let Some(period) = setting {
            return Ok(Retention { period, is_inherited: false });
        }
        let period = self.get_branch(MAIN_BRANCH)?.read_own_retention().await?;
        Ok(Retention { period: period.unwrap_or(DEFAULT_RETENTION), is_inherited: true })
    }
}
