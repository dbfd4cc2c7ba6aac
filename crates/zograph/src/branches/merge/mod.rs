//! Three-way merges, and reverts as a special case.
//!
//! The process that receives the request finds the merge base, merges the schemas and lists the
//! changes of one side. The committer merges those changes into the other side.

mod apply;
mod base;
mod catch_up;
mod changes;
mod conflicts;
mod decisions;
mod drops;
mod job;
mod matching;
mod planning;
mod policy;
mod references;
mod relationship_types;
mod rows;
mod run_buffer;
mod run_check;
mod schema;
mod survey;
mod units;
mod visibility;

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use zograph_commit::{
    Error, ErrorCode, JobRequest, Result, Snapshot, Transaction, compute_digest, format::encode_row,
};
use zograph_store::boxed_future;

pub(super) use self::{apply::MergePlan, base::MAX_BASE_DEPTH};
use self::{
    apply::{MergeOutcome, create_stale_plan_error},
    catch_up::needs_catch_up,
    changes::{KeptSide, SideChanges},
    conflicts::{ConflictPage, has_conflict_list},
    visibility::MergedBranches,
};
use super::{
    MergeRequest, MergeResponse, OnConflict, Payload, Resolution, RevertRequest,
    adoption::SourcePin,
    working_set::{MAX_MERGE_BYTES, release_working_set},
};
use crate::maintenance::format_merge_job_kind;
use crate::{
    Database, WriteResponse,
    write::{WriteJob, WriteOptions, decode_result},
};

/// A plan becomes stale only by a concurrent merge or schema change, a commit that it cannot catch up
/// with, or any commit if it adopts. Its first conflict also takes an attempt.
const MAX_ATTEMPT_COUNT: usize = 6;
const MAX_ADOPTING_ATTEMPT_COUNT: usize = 2;
/// How often one plan catches up at the committer's request. Each large merge that lands first
/// causes one.
const MAX_CATCH_UP_COUNT: usize = 32;
/// After each such number of catch-ups, a further refusal reserves the plan's tables for its resend.
const RESERVATION_PERIOD: usize = 10;
/// The index of the attempt whose first refusal does that for the next plan.
const RESERVING_ATTEMPT_INDEX: usize = 3;
/// A merge that needs more becomes a job, so that its caller can follow or cancel it.
const MAX_JOBLESS_CATCH_UP_COUNT: usize = 3;

enum MergeSource {
    Branch {
        name: String,
        version: Option<u64>,
    },
    /// The inverse of the target's commit with this version.
    Revert(u64),
}

/// One request for a merge or a revert, across its attempts.
struct Merge {
    database: Database,
    source: MergeSource,
    on_conflict: OnConflict,
    resolutions: Vec<Resolution>,
    is_dry_run: bool,
    page: ConflictPage,
    /// An earlier attempt has met a conflict.
    needs_survey: bool,
    options: WriteOptions,
    job: Option<WriteJob>,
    /// The ID of `job`, for a caller that stops waiting.
    job_id: Arc<OnceLock<String>>,
    /// The pin of the current attempt, until its write is sent.
    pin: Option<SourcePin>,
    /// The branches that the current attempt reads.
    branches: MergedBranches,
}

impl Database {
    /// Merges the changes that `source` has made since the merge base into `branch`, as one commit.
    ///
    /// Unresolved conflicts are an error with a list of [`MergeConflict`](super::MergeConflict)
    /// under `conflicts` in its details. A large merge is a job, and this call waits for it.
    #[boxed_future]
    pub async fn merge_branch(&self, request: MergeRequest) -> Result<MergeResponse> {
        let MergeRequest {
            branch,
            source,
            source_version,
            on_conflict,
            resolutions,
            dry_run,
            conflict_limit,
            conflict_cursor,
            write_id,
            message,
            metadata,
        } = request;
        if branch == source {
            let message = format!("branch {branch:?} cannot be merged into itself");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let options = self.prepare_write(
            &branch,
            write_id,
            (message, metadata),
            &("merge", &source, source_version, on_conflict),
        );
        let source = MergeSource::Branch { name: source, version: source_version };
        let merge = Merge::new(self, source, (on_conflict, resolutions), dry_run, options);
        merge.start(conflict_limit, conflict_cursor).await
    }

    /// Undoes one commit as a new commit. Later changes to the same properties are conflicts, which
    /// are reported as by [`Self::merge_branch`].
    #[boxed_future]
    pub async fn revert_commit(&self, request: RevertRequest) -> Result<MergeResponse> {
        let RevertRequest {
            branch,
            version,
            on_conflict,
            resolutions,
            dry_run,
            conflict_limit,
            conflict_cursor,
            write_id,
            message,
            metadata,
        } = request;
        let options = self.prepare_write(
            &branch,
            write_id,
            (message, metadata),
            &("revert", version, on_conflict),
        );
        let merge = Merge::new(
            self,
            MergeSource::Revert(version),
            (on_conflict, resolutions),
            dry_run,
            options,
        );
        merge.start(conflict_limit, conflict_cursor).await
    }
}

fn decode_outcome(
    (write, result): (WriteResponse, Bytes),
) -> Result<(WriteResponse, MergeOutcome)> {
    let outcome = decode_result(&write, &result)?;
    Ok((write, outcome))
}

impl Merge {
    fn new(
        database: &Database,
        source: MergeSource,
        (on_conflict, mut resolutions): (OnConflict, Vec<Resolution>),
        is_dry_run: bool,
        mut options: WriteOptions,
    ) -> Self {
        // Stored digests of requests without resolutions predate them.
        if !resolutions.is_empty() {
            let keys = resolutions.iter_mut().filter_map(|resolution| resolution.key.as_mut());
            keys.for_each(|key| key.0.sort_by(|left, right| left.0.cmp(&right.0)));
            options.digest = compute_digest(encode_row(&(options.digest, &resolutions)));
        }
        let (job, job_id, pin, branches, page, needs_survey) = Default::default();
        Self {
            database: database.clone(),
            source,
            on_conflict,
            resolutions,
            is_dry_run,
            page,
            needs_survey,
            options,
            job,
            job_id,
            pin,
            branches,
        }
    }

    /// Runs the merge, in the background once the database's `job_wait_timeout` has passed. A dry
    /// run stops with its caller, unless that has received the ID of its job.
    async fn start(
        mut self,
        limit: Option<usize>,
        cursor: Option<String>,
    ) -> Result<MergeResponse> {
        self.options.validate()?;
        let (database, cursor) = (&self.database, cursor.as_deref());
        self.page =
            ConflictPage::from_request(database, &self.options, limit, cursor, self.is_dry_run)
                .await?;
        let (job_id, write_id) = (Arc::clone(&self.job_id), self.options.get_write_id().to_owned());
        let (database, is_dry_run) = (self.database.clone(), self.is_dry_run);
        let run = database.run_with_working_set(MAX_MERGE_BYTES, Box::pin(self.run()));
        let Some(timeout) = database.job_wait_timeout else { return run.await };
        if is_dry_run {
            let (task, output) = database.spawn_job(run);
            if let Ok(Ok(result)) = tokio::time::timeout(timeout, output).await {
                return result;
            } else if job_id.get().is_none() {
                let message = format!("the dry run did not end or open its job in {timeout:?}");
                return Err(Error::new(ErrorCode::Unavailable, message));
            }
            task.detach();
        } else if let Some(result) = database.run_detached_job(timeout, run).await {
            return result;
        }
        let (code, message) = match job_id.get() {
            Some(job_id) => {
                (ErrorCode::WriteInProgress, format!("the merge continues as job {job_id}"))
            }
            None => {
                (ErrorCode::OutcomeUnknown, format!("the merge {write_id:?} did not end in time"))
            }
        };
        let details = serde_json::json!({ "job_id": job_id.get(), "write_id": write_id });
        Err(Error::new(code, message).with_details(details))
    }

    async fn run(mut self) -> Result<MergeResponse> {
        let mut attempt_count = 0;
        let result = loop {
            let result = Box::pin(self.run_attempt(attempt_count)).await;
            self.database.release_source_pin(self.pin.take()).await;
            attempt_count += 1;
            match &result {
                Err(error) if error.needs_new_plan() && attempt_count < MAX_ATTEMPT_COUNT => {
                    self.needs_survey |= has_conflict_list(error);
                }
                // These conflicts are newer than the survey, and the policy may resolve them.
                Err(error) if error.needs_new_plan() && has_conflict_list(error) => {
                    break Err(create_stale_plan_error("commits kept changing the merged rows"));
                }
                // A collector can delete a file of a cached snapshot during any attempt.
                Err(error)
                    if error.code == ErrorCode::Damaged && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    if let Err(error) = self.database.node().refresh_snapshots().await {
                        break Err(error);
                    }
                }
                _ => break result,
            }
        };
        let result =
            match (result.map_err(|error| self.branches.restrict_conflicts(error)), &self.job) {
                (Err(error), Some(job)) => job.settle_failure(error).await.and_then(decode_outcome),
                (result, _) => result,
            };
        let result =
            result.map(|(write, MergeOutcome { tables, resolved_count, .. })| MergeResponse {
                write,
                dry_run: self.is_dry_run,
                tables,
                resolved_conflict_count: resolved_count,
            });
        if let (Some(job), Ok(response), true) = (&self.job, &result, self.is_dry_run) {
            // A job that cannot be closed here is aborted once it misses its heartbeats.
            _ = job.succeed(serde_json::to_vec(response).unwrap_or_default().into()).await;
        }
        result.map_err(|error| self.database.filter_conflicts(error))
    }

    async fn run_attempt(&mut self, attempt_index: usize) -> Result<(WriteResponse, MergeOutcome)> {
        let may_adopt = attempt_index < MAX_ADOPTING_ATTEMPT_COUNT;
        let (database, mut states) = (self.database.clone(), None);
        let (mut plan, mut side) = match self.create_plan(&database, &mut states, may_adopt).await {
            Ok(planned) => planned,
            Err(error) => return self.refuse_plan(error).await,
        };
        let mut checked = side.kept.snapshot.clone();
        if self.is_dry_run {
            let outcome =
                plan.apply_changes(&mut Transaction::read_only(checked), &Vec::new()).await?;
            let (version, write_id) =
                (plan.checked_version, self.options.get_write_id().to_owned());
            return Ok((
                WriteResponse { version, write_id, replayed: false, counts: None },
                outcome,
            ));
        }
        // An adopting plan is stale after any commit.
        let can_catch_up = side.kept_side == KeptSide::Target;
        let needs_first_catch_up = plan.runs.is_some() || !plan.list_guarded_drops().is_empty();
        let mut catch_up_count = 0;
        loop {
            if catch_up_count > MAX_JOBLESS_CATCH_UP_COUNT
                && let Err(error) = self.open_job().await
            {
                return self.refuse_plan(error).await;
            }
            if can_catch_up
                && (needs_first_catch_up || catch_up_count > 0)
                && let Err(error) = self.update_plan(&mut plan, &mut side, &mut checked).await
            {
                return self.refuse_plan(error).await;
            }
            plan.is_starving = match catch_up_count {
                0 => attempt_index == RESERVING_ATTEMPT_INDEX,
                _ => catch_up_count.is_multiple_of(RESERVATION_PERIOD),
            };
            let (payload, pin) = (Payload::Merge(Box::new(plan.clone())), self.pin.take());
            match database.submit_with_pin(&self.options, &payload, pin, self.job.as_ref()).await {
                Err(error)
                    if can_catch_up
                        && needs_catch_up(&error)
                        && catch_up_count < MAX_CATCH_UP_COUNT =>
                {
                    catch_up_count += 1;
                }
                receipt => return decode_outcome(receipt?),
            }
        }
    }

    /// Catches up with the target, after pinning the source again if a refusal has released it.
    async fn update_plan(
        &mut self,
        plan: &mut MergePlan,
        side: &mut SideChanges<'_>,
        checked: &mut Snapshot,
    ) -> Result<()> {
        if self.pin.is_none() {
            self.pin = self.pin_source(plan, side.kept_side).await?.map(|(pin, _)| pin);
        }
        let target = self.database.get_branch(&self.options.branch)?;
        Box::pin(plan.catch_up(&target, side, checked)).await
    }

    /// Answers an attempt whose planning has failed with `error`.
    async fn refuse_plan(&self, error: Error) -> Result<(WriteResponse, MergeOutcome)> {
        if self.is_dry_run || self.job.is_some() {
            return Err(error);
        }
        decode_outcome(self.database.replay_or_refuse(&self.options, error).await?)
    }

    async fn open_job(&mut self) -> Result<&WriteJob> {
        let job = match self.job.take() {
            Some(job) => job,
            None => {
                let write_id = self.options.write_id.clone().filter(|_| !self.is_dry_run);
                let kind = format_merge_job_kind(self.get_source_branch(), self.is_dry_run);
                let request = JobRequest { write_id, ..JobRequest::new(&kind) };
                release_working_set();
                let job = self.database.open_write_job(&self.options.branch, request).await?;
                // The caller turns this error into a replay.
                job.ok_or_else(|| {
                    Error::new(ErrorCode::WriteIdReused, "the write ID is committed")
                })?
            }
        };
        self.job_id.get_or_init(|| job.format_id());
        Ok(self.job.insert(job))
    }
}
