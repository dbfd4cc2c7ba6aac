//! Three-way merges, and reverts as a special case.
//!
//! The process that receives the request finds the merge base, merges the schemas and lists the
//! changes of one side. The committer merges those changes into the other side.

mod apply;
mod base;
mod changes;
mod conflicts;
mod drops;
mod job;
mod rows;
mod schema;
mod visibility;

use std::{
    collections::BTreeSet,
    future::ready,
    sync::{Arc, OnceLock},
};

use zograph_commit::{Error, ErrorCode, Job, JobRequest, JobStart, Result, Transaction};
use zograph_graph::Schema;

pub(super) use self::apply::MergePlan;
use self::{
    apply::{MergeOutcome, is_stale_plan},
    base::Base,
    changes::{KeptSide, MergeStates, SideChanges, TablePlan},
    conflicts::Conflicts,
    schema::SchemaMerger,
    visibility::MergedBranches,
};
use super::{
    MergeRequest, MergeResponse, OnConflict, PAGE_KEY_COUNT, Payload, RevertRequest,
    adoption::{Adoption, SourcePin},
    is_refusal,
};
use crate::{
    CommitKind, Database, MAIN_BRANCH, WriteResponse, history::Revision, write::WriteOptions,
};

/// A merge with more changed rows or bytes than these is a job.
const MAX_INLINE_ROW_COUNT: usize = 5_000;
const MAX_INLINE_BYTES: usize = 4 << 20;
/// Up to this many source changes are copied even if the target has fewer, because adopting the
/// source's files makes every row count as changed for `unchanged_since`.
const MIN_ADOPTED_ROW_COUNT: usize = 1_000;
/// A plan becomes stale only by a concurrent merge or schema change, or by any commit if it adopts.
const MAX_ATTEMPT_COUNT: usize = 6;
const MAX_ADOPTING_ATTEMPT_COUNT: usize = 2;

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
    is_dry_run: bool,
    options: WriteOptions,
    job: Option<Job>,
    /// The ID of `job`, for a caller that stops waiting.
    job_id: Arc<OnceLock<String>>,
    /// The pin of the current attempt.
    pin: Option<SourcePin>,
    /// The branches that the current attempt reads.
    branches: MergedBranches,
}

impl Database {
    /// Merges the changes that `source` has made since the merge base into `branch`, as one commit.
    ///
    /// Unresolved conflicts are an error with a list of [`MergeConflict`](super::MergeConflict)
    /// under `conflicts` in its details. A large merge is a job, and this call waits for it.
    pub async fn merge_branch(&self, request: MergeRequest) -> Result<MergeResponse> {
        let MergeRequest {
            branch,
            source,
            source_version,
            on_conflict,
            dry_run,
            write_id,
            message,
        } = request;
        if branch == source {
            let message = format!("branch {branch:?} cannot be merged into itself");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        let options = self.prepare_write(
            &branch,
            write_id,
            message,
            &("merge", &source, source_version, on_conflict),
        );
        let source = MergeSource::Branch { name: source, version: source_version };
        Merge::new(self, source, on_conflict, dry_run, options).start().await
    }

    /// Undoes one commit as a new commit. Later changes to the same properties are conflicts, which
    /// are reported as by [`Self::merge_branch`].
    pub async fn revert_commit(&self, request: RevertRequest) -> Result<MergeResponse> {
        let RevertRequest { branch, version, on_conflict, dry_run, write_id, message } = request;
        let options =
            self.prepare_write(&branch, write_id, message, &("revert", version, on_conflict));
        Merge::new(self, MergeSource::Revert(version), on_conflict, dry_run, options).start().await
    }
}

impl Merge {
    fn new(
        database: &Database,
        source: MergeSource,
        on_conflict: OnConflict,
        is_dry_run: bool,
        options: WriteOptions,
    ) -> Self {
        let (database, (job, job_id, pin, branches)) = (database.clone(), Default::default());
        Self { database, source, on_conflict, is_dry_run, options, job, job_id, pin, branches }
    }

    /// Runs the merge, in the background once the database's `job_wait_timeout` has passed.
    async fn start(self) -> Result<MergeResponse> {
        let Some(timeout) = self.database.job_wait_timeout else {
            return Box::pin(self.run()).await;
        };
        let (job_id, write_id) = (Arc::clone(&self.job_id), self.options.get_write_id().to_owned());
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let runtime = self.database.store().runtime().clone();
        runtime.spawn(async move { _ = sender.send(self.run().await) }).detach();
        if let Ok(Ok(result)) = tokio::time::timeout(timeout, receiver).await {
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
        self.options.validate()?;
        let mut attempt_count = 0;
        let result = loop {
            let result = Box::pin(self.attempt(attempt_count < MAX_ADOPTING_ATTEMPT_COUNT)).await;
            if let Some(pin) = self.pin.take() {
                self.database.release_unused_pin(&pin, &result).await;
            }
            attempt_count += 1;
            match &result {
                Err(error) if is_stale_plan(error) && attempt_count < MAX_ATTEMPT_COUNT => {}
                // A collector can delete a file of a cached snapshot during any attempt.
                Err(error)
                    if error.code == ErrorCode::Damaged && attempt_count < MAX_ATTEMPT_COUNT =>
                {
                    self.database.node().refresh_snapshots().await;
                }
                _ => break result,
            }
        };
        let result = match &self.job {
            Some(job) => job.explain_failure(result).await,
            None => result,
        };
        let result = result.map_err(|error| self.branches.restrict_conflicts(error));
        let result = result.map(|(write, MergeOutcome { tables, resolved_count })| MergeResponse {
            write,
            dry_run: self.is_dry_run,
            tables,
            resolved_conflict_count: resolved_count,
        });
        // A job that cannot be closed here is aborted once it misses its heartbeats.
        match (&self.job, &result) {
            (Some(job), Err(error)) if is_refusal(error) => _ = job.fail(error.clone()).await,
            (Some(job), Ok(response)) if self.is_dry_run => {
                _ = job.succeed(serde_json::to_vec(response).unwrap_or_default().into()).await;
            }
            _ => {}
        }
        result.map_err(|error| self.database.filter_conflicts(error))
    }

    async fn attempt(&mut self, may_adopt: bool) -> Result<(WriteResponse, MergeOutcome)> {
        let planned = self.plan(may_adopt).await;
        let (write, result) = match planned {
            Ok((plan, kept)) if self.is_dry_run => {
                let outcome =
                    plan.apply_changes(&mut Transaction::read_only(kept), &Vec::new()).await?;
                let write_id = self.options.get_write_id().to_owned();
                return Ok((
                    WriteResponse { version: plan.checked_version, write_id, replayed: false },
                    outcome,
                ));
            }
            Ok((plan, _)) => {
                let options =
                    WriteOptions { job: self.job.as_ref().map(Job::id), ..self.options.clone() };
                self.database.submit_payload(&options, &Payload::Merge(Box::new(plan))).await?
            }
            Err(error) if self.is_dry_run || self.job.is_some() => return Err(error),
            Err(error) => self.database.replay_or_refuse(&self.options, error).await?,
        };
        let outcome = serde_json::from_slice(&result).map_err(|error| {
            Error::new(
                ErrorCode::Damaged,
                format!("cannot decode the result of the merge: {error}"),
            )
        })?;
        Ok((write, outcome))
    }

    /// Returns the plan, and the snapshot of the side whose files it keeps.
    async fn plan(&mut self, may_adopt: bool) -> Result<(MergePlan, zograph_commit::Snapshot)> {
        let database = &self.database.clone();
        let (states, mut plan) = self.open_states().await?;
        self.branches = MergedBranches::from_states(&states);
        plan.schema = Arc::new(self.merge_schemas(&states, &mut plan.outcome).await?);
        plan.outcome.tables = list_redefined_tables([&plan.target_schema, &plan.schema]);
        let mut side = states.open_changes(database, &plan.schema, KeptSide::Target).await?;
        let mut is_adopting = false;
        // The files of `main` stay its own, and a revert has no other side to take files from.
        if may_adopt && plan.kind == CommitKind::Merge && self.options.branch != MAIN_BRANCH {
            let target_side = states.open_changes(database, &plan.schema, KeptSide::Source).await?;
            if has_fewer_changes(&target_side, &side).await? {
                plan.outcome.tables.extend(side.list_changed_tables().await?);
                (side, is_adopting) = (target_side, true);
            }
        }
        // The pin protects the adopted files, and the base of the next merge.
        let pin_source = async {
            let Revision { branch, version } = &plan.source;
            match !self.is_dry_run && (is_adopting || !plan.ancestor_updates.is_empty()) {
                true => database
                    .pin_source(branch, Some(*version), &self.options, ready)
                    .await
                    .map(Some),
                false => Ok(None),
            }
        };
        let (pin, tables) = futures::join!(pin_source, collect_changes(&side));
        let (pin, pinned_snapshot) = pin?.unzip();
        self.pin = pin;
        match tables? {
            Some(tables) => plan.tables = tables,
            None => {
                let job = self.open_job().await?;
                tokio::select! {
                    biased;
                    error = job.wait_for_abort() => return Err(error),
                    result = plan.write_runs(&side, job) => result?,
                }
            }
        }
        let needs_catch_up = plan.runs.is_some() || !plan.list_guarded_drops().is_empty();
        if needs_catch_up && !is_adopting && !self.is_dry_run {
            let target = database.get_branch(&self.options.branch)?;
            plan.catch_up(&target, states.target.snapshot.clone()).await?;
        }
        if let Some(snapshot) = pinned_snapshot.filter(|_| is_adopting) {
            let namer = database.get_branch(&self.options.branch)?.create_namer().await?;
            let (mut adoption, _) =
                Adoption::prepare(&plan.source.branch, snapshot, &namer, false).await?;
            adoption.retain_tables(&plan.schema);
            plan.adoption = Some(adoption);
        }
        Ok((plan, side.kept.snapshot.clone()))
    }

    /// Opens the three states, and returns them with a plan that changes nothing yet.
    async fn open_states(&self) -> Result<(MergeStates, MergePlan)> {
        let (database, branch) = (&self.database, &self.options.branch);
        let open_target = database.open_state(branch, None);
        let (states, kind, source, ancestor_updates) = match &self.source {
            MergeSource::Branch { name, version } => {
                let (target, source) =
                    futures::try_join!(open_target, database.open_state(name, *version))?;
                let (known, merged) =
                    futures::try_join!(target.read_ancestry(), source.read_ancestry())?;
                let base =
                    database.open_base(known.intersect(&merged), 0).await?.ok_or_else(|| {
                        let message =
                            format!("branches {branch:?} and {name:?} have no common ancestor");
                        Error::new(ErrorCode::Damaged, message)
                    })?;
                let revision = source.revision.clone();
                (
                    MergeStates { base, source, target },
                    CommitKind::Merge,
                    revision,
                    known.list_updates(&merged),
                )
            }
            MergeSource::Revert(version) => {
                let (target, base) =
                    futures::try_join!(open_target, database.open_state(branch, Some(*version)))?;
                if *version <= target.lineage.created_version {
                    let message = format!(
                        "version {version} is not a commit after the creation of branch {branch:?}"
                    );
                    return Err(Error::new(ErrorCode::InvalidRequest, message));
                }
                let (source, revision) =
                    (database.open_state(branch, Some(version - 1)).await?, base.revision.clone());
                (
                    MergeStates { base: Base::State(base), source, target },
                    CommitKind::Revert,
                    revision,
                    Vec::new(),
                )
            }
        };
        let plan = MergePlan {
            kind,
            source,
            on_conflict: self.on_conflict,
            checked_version: states.target.revision.version,
            created_version: states.target.lineage.created_version,
            target_schema: Arc::clone(&states.target.schema),
            schema: Arc::clone(&states.target.schema),
            ancestor_updates,
            adoption: None,
            tables: Vec::new(),
            runs: None,
            outcome: MergeOutcome::default(),
        };
        Ok((states, plan))
    }

    async fn merge_schemas(
        &self,
        states: &MergeStates,
        outcome: &mut MergeOutcome,
    ) -> Result<Schema> {
        let schemas = states.get_schemas();
        if states.base.has_schema_conflict()
            && schemas.source != schemas.target
            && self.on_conflict == OnConflict::Fail
        {
            let message = "the branches have several merge bases, whose schemas conflict; make the \
                           schemas equal, or give `on_conflict`";
            return Err(Error::new(ErrorCode::Conflict, message)
                .with_details(serde_json::json!({ "conflicts": [] })));
        }
        let modified_items = &states.find_modified_items(&self.database).await?;
        let conflicts = &mut Conflicts::new(self.on_conflict);
        let schema = SchemaMerger { schemas, modified_items, conflicts }.merge();
        conflicts.check()?;
        outcome.resolved_count = conflicts.resolved_count;
        Ok(schema)
    }

    async fn open_job(&mut self) -> Result<&Job> {
        let job = match self.job.take() {
            Some(job) => job,
            None => {
                let write_id = self.options.write_id.clone().filter(|_| !self.is_dry_run);
                let request = JobRequest { write_id, ..JobRequest::new("merge") };
                match self.database.get_branch(&self.options.branch)?.open_job(request).await? {
                    JobStart::Opened(job) => job,
                    // The caller turns this error into a replay.
                    JobStart::AlreadyCommitted { version } => {
                        let message = format!("the write ID is committed as version {version}");
                        return Err(Error::new(ErrorCode::WriteIdReused, message));
                    }
                }
            }
        };
        self.job_id.get_or_init(|| job.format_id());
        Ok(self.job.insert(job))
    }
}

/// Lists the names of the tables that only one of `schemas` has as they are.
fn list_redefined_tables(schemas: [&Schema; 2]) -> Vec<String> {
    let names = schemas.iter().flat_map(|schema| schema.list_tables()).map(|table| &table.name);
    let names: BTreeSet<_> =
        names.filter(|name| schemas[0].find_table(name) != schemas[1].find_table(name)).collect();
    names.into_iter().cloned().collect()
}

/// Returns whether `target` has clearly fewer changes than `source`, at the cost of the smaller.
async fn has_fewer_changes(target: &SideChanges<'_>, source: &SideChanges<'_>) -> Result<bool> {
    let mut limit = MIN_ADOPTED_ROW_COUNT;
    loop {
        if source.has_at_most(limit).await? {
            return Ok(false);
        } else if target.has_at_most(limit).await? {
            return Ok(true);
        }
        limit = limit.saturating_mul(4);
    }
}

/// Returns the tables with their changes, or `None` if those are too many for a payload.
async fn collect_changes(side: &SideChanges<'_>) -> Result<Option<Vec<TablePlan>>> {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
    let (row_count, byte_count) = (&AtomicUsize::new(0), &AtomicUsize::new(0));
    let is_too_large = || {
        row_count.load(Relaxed) > MAX_INLINE_ROW_COUNT
            || byte_count.load(Relaxed) > MAX_INLINE_BYTES
    };
    let collect_table = |position: usize| async move {
        let mut plan = side.tables[position].clone();
        let mut keys = side.scan_keys(&plan);
        while !is_too_large()
            && let Some(changes) = side.read_page(&plan, &mut keys, PAGE_KEY_COUNT).await?
        {
            row_count.fetch_add(changes.len(), Relaxed);
            byte_count.fetch_add(
                changes.iter().map(|(key, change)| key.len() + change.count_bytes()).sum(),
                Relaxed,
            );
            plan.changes.extend(changes);
        }
        Ok(plan)
    };
    let mut tables =
        zograph_graph::run_concurrently((0..side.tables.len()).map(collect_table)).await?;
    tables.retain(|plan| plan.is_rewrite || !plan.changes.is_empty());
    Ok((!is_too_large()).then_some(tables))
}
