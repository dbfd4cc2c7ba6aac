//! Lands the work of a job on a branch that has taken other commits meanwhile.
//!
//! An index build, an update, a load, an import or a merge prepares a **plan** on one snapshot, its
//! base. The job then **catches up**: its [`RebasePolicy`] corrects the plan for the later commits,
//! which gives it a later base. The committer does the same for the last few commits, or refuses.
//!
//! One rule guarantees progress. A job that has failed three times takes a lease of its conflict
//! keys, so that it works on a state that cannot change. Only writes of those keys wait for it. If it
//! fails again, another lease may be the cause, so it waits for all others. See `journal/rebase.md`.
//!
//! | Module | Job |
//! |---|---|
//! | `conflict_keys`, `key_filter`, `schema_scope` | Which writes can affect a plan |
//! | `changes` | Finds them, and bounds the committer's share |
//! | `lease` | Acquires and renews a lease |

mod changes;
mod conflict_keys;
mod key_filter;
mod lease;
mod schema_scope;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use zograph_commit::{Error, Job, Result, Snapshot, Transaction, WriteError};
use zograph_graph::Schema;
use zograph_store::boxed_future;

pub(crate) use self::changes::{ConcurrentChanges, measure_entry, request_catch_up};
pub(crate) use self::conflict_keys::{
    Bounds, ConflictKeyBuilder, KeyPart, KeyRule, KeySet, WriteKind, hash_key, is_in_bounds,
};
use self::conflict_keys::{ConflictKeys, FilterCache};
pub(crate) use self::key_filter::KeyFilter;
use self::lease::LeaseRenewal;
pub(crate) use self::lease::evaluate_lease;
pub(crate) use self::schema_scope::SchemaScope;
use crate::write::{WriteJob, WriteOptions};
use crate::{Database, WriteResponse};

/// A job submits its plan once a round of catching up has read fewer rows than this.
const CAUGHT_UP_ROW_COUNT: usize = 2_000;
/// After this many refused or stale plans, a job works under a lease.
const MAX_OPTIMISTIC_FAILURE_COUNT: usize = 3;
/// These end a job that a lease cannot protect.
const MAX_FAILURE_COUNT: usize = 32;
const MAX_PLAN_COUNT: usize = 6;

/// What one kind of job contributes to [`Rebase::rebase_change_set`].
#[async_trait::async_trait]
pub(crate) trait RebasePolicy: Send {
    /// Describes every write that [`Self::resolve_changes`] or the committer must see, for as long
    /// as the branch has `schema`.
    fn add_conflict_keys(&self, schema: &Schema, keys: &mut ConflictKeyBuilder);

    /// Corrects the plan for `changes`. An error that needs a new plan discards this one.
    async fn resolve_changes(&mut self, changes: &Arc<ConcurrentChanges>) -> Result<()>;

    /// Encodes the payload that publishes the plan. Its evaluator must open `change_set`.
    fn encode_payload(&self, change_set: ChangeSet) -> Bytes;

    /// Returns whether catching up may overcome the committer's `refusal` of a stale plan.
    fn can_catch_up(&self, _refusal: &Error) -> bool {
        true
    }
}

/// What the committer needs to find the commits that a plan does not account for.
#[derive(Serialize, Deserialize)]
pub(crate) struct ChangeSet {
    base_version: u64,
    keys: Arc<ConflictKeys>,
}

impl ChangeSet {
    pub(crate) fn open_changes(self, transaction: &Transaction) -> ConcurrentChanges {
        ConcurrentChanges::for_committer(self.base_version, transaction.snapshot(), self.keys)
    }
}

/// The progress of one write across its plans.
pub(crate) struct Rebase {
    database: Database,
    options: WriteOptions,
    failure_count: usize,
    plan_count: usize,
    attempt_start: Instant,
    /// Those of the latest plan.
    keys: Option<Arc<ConflictKeys>>,
    has_taken_lease: bool,
    lease_renewal: Option<LeaseRenewal>,
    /// A plan has left this process without a decision, so it may commit.
    pub(crate) has_undecided_write: bool,
}

impl Rebase {
    pub(crate) fn new(database: &Database, options: WriteOptions) -> Self {
        Self {
            database: database.clone(),
            options,
            failure_count: 0,
            plan_count: 1,
            attempt_start: Instant::now(),
            keys: None,
            has_taken_lease: false,
            lease_renewal: None,
            has_undecided_write: false,
        }
    }

    /// Sets the digest of a write whose inputs were unread when it started.
    pub(crate) fn set_digest(&mut self, digest: [u8; 16]) {
        self.options.digest = digest;
    }

    /// Returns whether the next attempt takes a lease. The write should then have a job, whose
    /// failure ends the lease.
    pub(crate) fn needs_lease(&self) -> bool {
        self.failure_count >= MAX_OPTIMISTIC_FAILURE_COUNT
    }

    /// Commits the plan of `policy`, which was prepared on `base`. If it fails with an error that
    /// needs a new plan, the caller passes that to [`Self::begin_new_plan`].
    #[boxed_future]
    pub(crate) async fn rebase_change_set(
        &mut self,
        job: Option<&WriteJob>,
        mut base: Snapshot,
        policy: &mut dyn RebasePolicy,
    ) -> Result<(WriteResponse, Bytes)> {
        let mut filter = FilterCache::default();
        let preparation_time = self.attempt_start.elapsed();
        // A plan without a job is small and recent.
        let mut needs_catch_up = job.is_some() && policy.can_catch_up(&request_catch_up());
        loop {
            self.attempt_start = Instant::now();
            let mut is_resolved = false;
            let attempt = async {
                if needs_catch_up {
                    self.catch_up(job, &mut base, policy, &mut filter).await?;
                }
                is_resolved = true;
                let keys = self.update_keys(policy, &mut filter, &base, &base).await?;
                let change_set = ChangeSet { base_version: base.version(), keys };
                self.submit_plan(job, policy.encode_payload(change_set)).await
            };
            let error = match attempt.await {
                Err(error) if error.needs_new_plan() => error,
                outcome => return outcome,
            };
            self.failure_count += 1;
            needs_catch_up = is_resolved
                && policy.can_catch_up(&error)
                && self.failure_count < MAX_FAILURE_COUNT
                && (job.is_some() || !self.needs_lease());
            if !needs_catch_up {
                // The next attempt includes a preparation.
                self.attempt_start -= preparation_time;
                return Err(error);
            }
            self.acquire_lease(job.map(|job| &**job)).await;
        }
    }

    /// Returns the payload of a plan on `base`, for another process to submit once.
    pub(crate) async fn encode_plan(
        &mut self,
        base: &Snapshot,
        policy: &mut dyn RebasePolicy,
    ) -> Result<Bytes> {
        let keys = self.update_keys(policy, &mut FilterCache::default(), base, base).await?;
        Ok(policy.encode_payload(ChangeSet { base_version: base.version(), keys }))
    }

    /// Returns `error` unless the caller should prepare another plan, on a snapshot that it reads now.
    #[boxed_future]
    pub(crate) async fn begin_new_plan(&mut self, job: Option<&Job>, error: Error) -> Result<()> {
        if !error.needs_new_plan()
            || self.plan_count >= MAX_PLAN_COUNT
            || self.failure_count >= MAX_FAILURE_COUNT
        {
            return Err(error);
        }
        // A plan can also fail before its submission.
        self.failure_count = self.failure_count.max(self.plan_count);
        self.plan_count += 1;
        self.acquire_lease(job).await;
        self.attempt_start = Instant::now();
        Ok(())
    }

    /// Advances `base` in rounds, for as long as each halves the changes that remain.
    async fn catch_up(
        &mut self,
        job: Option<&WriteJob>,
        base: &mut Snapshot,
        policy: &mut dyn RebasePolicy,
        filter: &mut FilterCache,
    ) -> Result<()> {
        let branch = self.database.get_branch(&self.options.branch)?;
        let run_rounds = async {
            let mut previous_row_count = usize::MAX;
            loop {
                // A job protects the files of exact snapshots from the collector.
                let latest = match job {
                    Some(_) => branch.get_exact_snapshot(None).await?,
                    None => branch.get_snapshot(None).await?,
                };
                if latest.version() == base.version() {
                    return Ok(());
                }
                let keys = self.update_keys(policy, filter, base, &latest).await?;
                let changes = Arc::new(ConcurrentChanges::for_job(base, &latest, keys));
                policy.resolve_changes(&changes).await?;
                *base = latest;
                let row_count = changes.get_row_count();
                if row_count < CAUGHT_UP_ROW_COUNT || row_count > previous_row_count / 2 {
                    return Ok(());
                }
                previous_row_count = row_count;
            }
        };
        match job {
            Some(job) => job.prepare_write(run_rounds).await,
            None => run_rounds.await,
        }
    }

    async fn update_keys(
        &mut self,
        policy: &mut dyn RebasePolicy,
        filter: &mut FilterCache,
        base: &Snapshot,
        latest: &Snapshot,
    ) -> Result<Arc<ConflictKeys>> {
        let mut builder = ConflictKeyBuilder::default();
        let schema = Schema::read_snapshot(base).await?;
        policy.add_conflict_keys(&schema, &mut builder);
        let is_contended = self.failure_count > 0;
        let keys = builder.build_keys(filter, latest, base.version(), is_contended).await?;
        Ok(self.keys.insert(keys).clone())
    }

    async fn submit_plan(
        &mut self,
        job: Option<&WriteJob>,
        payload: Bytes,
    ) -> Result<(WriteResponse, Bytes)> {
        self.stop_lease_renewal().await;
        let outcome = match job {
            Some(job) => job.publish_write(&self.options, payload).await,
            None => self.database.submit_write(self.options.clone(), payload).await,
        };
        self.has_undecided_write |= matches!(outcome, Err(WriteError::Undecided(_)));
        Ok(outcome?)
    }

    /// Takes a lease for the next attempt if one is due.
    async fn acquire_lease(&mut self, job: Option<&Job>) {
        let attempt_time = self.attempt_start.elapsed();
        self.stop_lease_renewal().await;
        if let Some(keys) = self.keys.as_ref().filter(|_| self.needs_lease()) {
            let options = WriteOptions { job: job.map(Job::id), ..self.options.clone() };
            let is_exclusive = std::mem::replace(&mut self.has_taken_lease, true);
            self.lease_renewal =
                lease::acquire_lease(&self.database, options, keys, attempt_time, is_exclusive)
                    .await;
        }
    }

    async fn stop_lease_renewal(&mut self) {
        if let Some(renewal) = self.lease_renewal.take() {
            renewal.stop_requests().await;
        }
    }
}
