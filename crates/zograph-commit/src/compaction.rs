//! Compaction jobs, which rewrite each tree as one run while commits continue.
//!
//! The job claims the runs that exist when it opens. Commits only add layers above them, so no
//! commit conflicts with it. It merges ascending key ranges, and publishes a unit of them by
//! hiding those keys in the inputs and appending them to the output.

use std::sync::Arc;
use std::time::Duration;

use futures::future::maybe_done;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::task::unconstrained;
use tokio::time::sleep;
use zograph_store::{Task, boxed_future};
use zograph_table::{KeyRange, Layer, Run, ScanOptions, TreeId};

use crate::committer::{create_tombstone_policy, get_max_version};
use crate::{Branch, Claim, ErrorCode, Job, JobRequest, MAIN_BRANCH, Result, Rewrite, Snapshot};

pub(crate) const JOB_KIND: &str = "compact";
const CLAIM_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_PUBLISH_RETRIES: usize = 3;

/// Enough to keep every core busy when the trees are small.
const MAX_CONCURRENT_TREES: usize = 64;

/// What a compaction rewrites, and with what resources.
#[derive(Clone, Debug)]
pub struct CompactionOptions {
    /// The trees to rewrite.
    pub claim: Claim,
    /// The number of key ranges that are merged at once. Each takes one core.
    pub parallelism: usize,
    /// Also rewrite the runs that a branch other than `main` shares with its source. Off by
    /// default, because every fork would become a copy; see `journal/compaction.md`.
    pub include_inherited: bool,
    /// Also drop the tombstones that are newer than a retained or pinned version. It frees their
    /// space, but a diff across the compaction must then scan the table, so it is off by default.
    /// Use it after a mass deletion; see `journal/compaction.md`.
    pub drop_tombstones: bool,
    /// The input rows of one key range: slightly less than one fragment.
    pub part_rows: u64,
    /// The number of key ranges that are published together, which bounds what a crash loses.
    pub unit_part_count: usize,
}

/// What a compaction has read and written.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct CompactionReport {
    pub tree_count: u64,
    /// Trees that a commit replaced or dropped during the job.
    pub replaced_tree_count: u64,
    pub unit_count: u64,
    pub input: RunTotals,
    pub output: RunTotals,
}

/// The total size of some runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct RunTotals {
    pub fragment_count: u64,
    /// Including tombstones.
    pub row_count: u64,
    pub byte_count: u64,
}

/// A compaction whose job is open, and which has not started to merge.
pub struct Compaction {
    job: Job,
    /// False if another job held the claim. `job` then only reports progress.
    has_claim: bool,
    options: CompactionOptions,
}

/// Adjacent runs of one tree that become one run.
struct Plan {
    tree: TreeId,
    /// Newest first.
    inputs: Vec<Run>,
    /// The published result for the keys below the inputs' lower bound.
    output: Option<Run>,
    purged_version: u64,
    ranges: Vec<KeyRange>,
}

struct Worker<'a> {
    compaction: &'a Compaction,
    /// The job that holds the claim.
    job: &'a Job,
    snapshot: Snapshot,
    /// Fair, so that the ranges of one tree finish roughly in order.
    permits: Arc<Semaphore>,
    report: Mutex<CompactionReport>,
    /// The merged and the planned key ranges.
    range_counts: Mutex<(u64, u64)>,
}

impl Default for CompactionOptions {
    fn default() -> Self {
        Self {
            claim: Claim::All,
            parallelism: 4,
            include_inherited: false,
            drop_tombstones: false,
            part_rows: 7 << 17,
            unit_part_count: 16,
        }
    }
}

impl RunTotals {
    fn add_runs(&mut self, runs: &[Run]) {
        for run in runs {
            self.fragment_count += run.fragment_count();
            self.row_count += run.row_count();
            self.byte_count += run.stored_bytes();
        }
    }
}

impl Branch {
    /// Opens the job of a compaction. If another job has claimed one of the trees, the compaction
    /// will wait for it rather than disturb it.
    #[boxed_future]
    pub async fn start_compaction(&self, options: CompactionOptions) -> Result<Compaction> {
        let (job, has_claim) = match self.claim_trees(&options.claim).await? {
            Some(job) => (job, true),
            None => (self.open_maintenance_job(JobRequest::new(JOB_KIND)).await?, false),
        };
        Ok(Compaction { job, has_claim, options })
    }

    async fn claim_trees(&self, claim: &Claim) -> Result<Option<Job>> {
        let request = JobRequest { claim: claim.clone(), ..JobRequest::new(JOB_KIND) };
        match self.open_maintenance_job(request).await {
            Err(error) if error.code == ErrorCode::WriteInProgress => Ok(None),
            result => result.map(Some),
        }
    }
}

impl Compaction {
    /// The job that reports this compaction. The caller closes it; see [`Job::run_to_end`].
    pub fn job(&self) -> &Job {
        &self.job
    }

    /// Rewrites the trees. Units that are published stay so if it fails or is dropped.
    #[boxed_future]
    pub async fn rewrite_trees(&self) -> Result<CompactionReport> {
        if self.has_claim {
            return self.rewrite_claimed_trees(&self.job).await;
        }
        self.job.set_progress("wait for another compaction", 0, None);
        loop {
            sleep(CLAIM_RETRY_INTERVAL).await;
            if let Some(job) = self.job.branch().claim_trees(&self.options.claim).await? {
                let work = self.rewrite_claimed_trees(&job);
                return job.run_to_end(work, |_| Default::default()).await;
            }
        }
    }

    async fn rewrite_claimed_trees(&self, job: &Job) -> Result<CompactionReport> {
        self.job.set_progress("checkpoint", 0, None);
        job.branch().checkpoint().await?;
        let worker = Worker {
            compaction: self,
            job,
            snapshot: job.branch().read_state().await?.1,
            permits: Arc::new(Semaphore::new(self.options.parallelism.max(1))),
            report: Mutex::default(),
            range_counts: Mutex::default(),
        };
        let plans: Vec<Vec<Plan>> = stream::iter(worker.snapshot.list_trees())
            .map(|tree| worker.plan_tree(tree))
            .buffered(MAX_CONCURRENT_TREES)
            .try_collect()
            .await?;
        stream::iter(plans)
            .map(|plans| worker.rewrite_tree(plans))
            .buffer_unordered(MAX_CONCURRENT_TREES)
            .try_collect::<()>()
            .await?;
        job.branch().erase_expired_results(job, &worker.snapshot).await?;
        let report = worker.report.into_inner();
        if report.unit_count > 0 {
            // A pin keeps the checkpoint before it, which would otherwise still have the replaced runs.
            job.branch().checkpoint().await?;
        }
        Ok(report)
    }
}

/// Returns whether the `result` of a rewrite by `job` says that a commit has dropped or replaced its
/// tree. Any other failure is returned.
pub(crate) async fn is_replaced(job: &Job, result: Result<()>) -> Result<bool> {
    match result {
        Err(error) if error.code == ErrorCode::Conflict => {
            // While the claim holds, only a commit can have removed the inputs.
            let (_, latest) = job.branch().read_state().await?;
            latest.get_control().find_job(job.id()).ok_or(error)?;
            Ok(true)
        }
        result => result.map(|()| false),
    }
}

impl Worker<'_> {
    async fn plan_tree(&self, tree: TreeId) -> Result<Vec<Plan>> {
        let (options, name) = (&self.compaction.options, self.job.branch().name());
        let mut runs = self.job.list_claimed_runs(&self.snapshot, tree);
        let mut plans: Vec<Plan> = self.resume_plan(tree, &mut runs).await?.into_iter().collect();
        let may_rewrite = |run: &Run| {
            options.include_inherited || name.as_str() == MAIN_BRANCH || run.owner() == name.owner()
        };
        let mut is_bottom = plans.is_empty();
        let groups: Vec<_> =
            runs.chunk_by(|newer, older| may_rewrite(newer) == may_rewrite(older)).collect();
        for inputs in groups.into_iter().rev() {
            let purged_version = match std::mem::take(&mut is_bottom) {
                true => self.choose_purged_version(tree, inputs).await?,
                false => 0,
            };
            let is_compact = inputs.len() == 1
                && inputs[0].owner() == name.owner()
                && purged_version <= self.snapshot.get_purged_version(tree);
            if may_rewrite(&inputs[0]) && !is_compact {
                plans.push(self.create_plan(tree, inputs.to_vec(), None, purged_version).await?);
            }
        }
        Ok(plans)
    }

    /// Takes the runs that an interrupted compaction has left from the bottom of `runs`: inputs
    /// with a lower bound, above an output that has no key from that bound on.
    async fn resume_plan(&self, tree: TreeId, runs: &mut Vec<Run>) -> Result<Option<Plan>> {
        let Some((output, newer)) = runs.split_last() else { return Ok(None) };
        let input_count =
            newer.iter().rev().take_while(|run| !run.lower_bound().is_empty()).count();
        let first_index = newer.len() - input_count;
        let (inputs, output) = (newer[first_index..].to_vec(), output.clone());
        let Some(start) = inputs.iter().map(Run::lower_bound).min().cloned() else {
            return Ok(None);
        };
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let (layers, range) = ([Layer::Run(output.clone())], KeyRange { start, end: None });
        let overlap = self.snapshot.tables().scan(&layers, range, u64::MAX, options).next().await?;
        // A fork inherits the unfinished state of its source, and leaves it alone.
        if overlap.is_some() || output.owner() != self.job.namer().owner {
            return Ok(None);
        }
        runs.truncate(first_index);
        let purged_version = self.choose_purged_version(tree, &inputs).await?;
        self.create_plan(tree, inputs, Some(output), purged_version).await.map(Some)
    }

    async fn choose_purged_version(&self, tree: TreeId, runs: &[Run]) -> Result<u64> {
        match self.compaction.options.drop_tombstones {
            true => Ok(get_max_version(runs)),
            false => self.snapshot.choose_purged_version(tree, runs).await,
        }
    }

    async fn create_plan(
        &self,
        tree: TreeId,
        inputs: Vec<Run>,
        output: Option<Run>,
        purged_version: u64,
    ) -> Result<Plan> {
        let part_rows = self.compaction.options.part_rows.max(1);
        let ranges = match inputs.iter().map(Run::row_count).sum::<u64>() > part_rows {
            true => self.snapshot.tables().split_runs(&inputs, part_rows).await?,
            false => vec![KeyRange::all()],
        };
        self.add_progress(0, ranges.len() as u64);
        Ok(Plan { tree, inputs, output, purged_version, ranges })
    }

    async fn rewrite_tree(&self, plans: Vec<Plan>) -> Result<()> {
        let tree_count = u64::from(!plans.is_empty());
        for plan in plans {
            if is_replaced(self.job, self.execute_plan(plan).await).await? {
                self.report.lock().replaced_tree_count += 1;
                return Ok(());
            }
        }
        self.report.lock().tree_count += tree_count;
        Ok(())
    }

    async fn execute_plan(&self, mut plan: Plan) -> Result<()> {
        let ranges = std::mem::take(&mut plan.ranges);
        // Started at once, so that merging continues while a unit is published.
        let parts: Vec<_> = ranges.iter().map(|range| self.start_part(&plan, range)).collect();
        let (range_count, mut merged_runs) = (ranges.len(), Vec::new());
        self.report.lock().input.add_runs(&plan.inputs);
        for (index, (part, range)) in parts.into_iter().zip(ranges).enumerate() {
            merged_runs.extend(part.await?);
            self.add_progress(1, 0);
            let unit_part_count = self.compaction.options.unit_part_count.max(1);
            if (index + 1).is_multiple_of(unit_part_count) || index + 1 == range_count {
                self.report.lock().output.add_runs(&merged_runs);
                self.publish_unit(&mut plan, std::mem::take(&mut merged_runs), &range).await?;
            }
        }
        Ok(())
    }

    fn start_part(&self, plan: &Plan, range: &KeyRange) -> Task<Result<Option<Run>>> {
        let (tables, namer) = (self.snapshot.get_merge_tables(plan.tree), self.job.namer().clone());
        let (inputs, range) = (plan.inputs.clone(), range.clone());
        // Queues here, in key order, because a scheduler with several threads starts tasks in any.
        let mut permit = Box::pin(maybe_done(unconstrained(self.permits.clone().acquire_owned())));
        permit.as_mut().now_or_never();
        let tombstones = create_tombstone_policy(plan.purged_version);
        self.job.branch().runtime().spawn(async move {
            permit.as_mut().await;
            Ok(tables.merge_runs(&namer, &inputs, range, tombstones, 1).await?)
        })
    }

    /// Moves the keys up to the end of `last_range` from the inputs to the output.
    async fn publish_unit(
        &self,
        plan: &mut Plan,
        merged_runs: Vec<Run>,
        last_range: &KeyRange,
    ) -> Result<()> {
        let replaced = plan.inputs.iter().chain(&plan.output).map(Run::id).collect();
        let output_runs = plan.output.take().into_iter().chain(merged_runs).collect();
        plan.output =
            self.snapshot.tables().concatenate_runs(self.job.namer(), output_runs).await?;
        plan.inputs = match &last_range.end {
            Some(end) => plan.inputs.iter().map(|run| run.with_lower_bound(end)).collect(),
            None => Vec::new(),
        };
        let rewrite = Rewrite {
            tree: plan.tree,
            inputs: replaced,
            outputs: plan.inputs.iter().chain(&plan.output).cloned().collect(),
            purged_version: plan.purged_version,
        };
        // A rewrite is idempotent, and repeating it is far cheaper than merging the unit again.
        let mut retry_count = 0;
        let result = loop {
            match self.job.publish_rewrite(rewrite.clone()).await {
                // A lease refuses a rewrite that drops tombstones for one attempt of its job.
                Err(error) if error.code == ErrorCode::Throttled => {}
                Err(error)
                    if error.code != ErrorCode::Conflict && retry_count < MAX_PUBLISH_RETRIES =>
                {
                    retry_count += 1;
                }
                result => break result,
            }
            sleep(CLAIM_RETRY_INTERVAL).await;
        };
        result.inspect(|()| self.report.lock().unit_count += 1)
    }

    fn add_progress(&self, merged_count: u64, planned_count: u64) {
        let mut counts = self.range_counts.lock();
        *counts = (counts.0 + merged_count, counts.1 + planned_count);
        self.compaction.job.set_progress("merge key ranges", counts.0, Some(counts.1));
    }
}
