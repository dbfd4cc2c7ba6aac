//! Schedules the committer's background work, and gives up the role when there is none left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep};
use zograph_store::{Priority, Store, Task, WorkContext};
use zograph_table::{MemoryClass, Reservation, Run, RunId};

use super::merger::{MergePlan, plan_merges, run_merge};
use super::quiet::QUIET_IDLE_TIMEOUT;
use super::{Committer, checkpointer, inbox};
use crate::format::{Head, JobId};
use crate::log::Published;
use crate::operations::JobOperation;
use crate::operations::Request;
use crate::{ErrorCode, Result};

const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// The role is kept this long after the last request. Longer than a job's heartbeat interval.
const IDLE_TIMEOUT: Duration = Duration::from_secs(3);

/// Background work that takes longer ends a quiet period, because a takeover would discard it.
const MAX_QUIET_WORK_DURATION: Duration = Duration::from_secs(1);

/// The measured memory of the tasks and queues of a committer without requests.
const COMMITTER_BYTES: usize = 24 << 10;

const CHECKPOINT_BYTES: u64 = 96 << 20;

/// Every fork and every new reader pays for the memtables. So this much is written early once a
/// burst has ended, which it has if one `BURST_WINDOW` adds less than a 32nd.
const MIN_BURST_BYTES: u64 = 4 << 20;
const BURST_WINDOW: Duration = Duration::from_millis(500);

/// A committer leaves at most this much log behind, which bounds the cost of opening a quiet branch.
const IDLE_TAIL_INTENTS: usize = 16;
const IDLE_TAIL_BYTES: u64 = 1 << 20;

/// Large merges have their own slot, so that they never keep small ones waiting.
const LARGE_MERGE_ROWS: u64 = 2_000_000;
const MAX_SMALL_MERGES: usize = 6;
/// A server that takes a busy branch over first needs its cores for the writes that have waited.
const MIN_DEFERRAL: Duration = Duration::from_secs(1);
/// Most overloads end sooner than this, and background work waits for that. A checkpoint waits only
/// until the log has this multiple of its usual length, at which no write is refused yet.
const MAX_DEFERRAL: Duration = Duration::from_secs(10);
const MAX_DEFERRED_LOG_FACTOR: usize = 3;
const MERGE_FAILURE_DELAY: Duration = Duration::from_secs(5);

/// After an outage, a job has this long to send a heartbeat before the committer aborts it.
const JOB_GRACE_PERIOD: Duration = Duration::from_millis(1500);

enum Event {
    CheckpointTaken,
    MergeEnded(MergePlan, Result<()>),
    JobChecked(JobId),
    WaitersServed,
}

/// The exit of a process without an address, which others reach only through the store.
#[derive(Clone, Copy, PartialEq, Eq)]
enum ExitStage {
    NotStarted,
    ServingWaiters,
    WaitersServed,
}

struct Maintenance {
    committer: Arc<Committer>,
    epoch_start: Instant,
    exit_stage: ExitStage,
    tasks: FuturesUnordered<Task<Event>>,
    is_checkpointing: bool,
    /// Since when writes have a backlog, from a takeover or an overload.
    overload_start: Option<Instant>,
    busy_runs: BTreeSet<RunId>,
    /// The running small and large merges.
    merge_counts: [usize; 2],
    next_merge_at: Instant,
    /// When the lone request of the epoch was first found answered.
    lone_reply_at: Option<Instant>,
    /// When to abort each job that has missed its deadline; `None` once that is under way.
    overdue_jobs: BTreeMap<JobId, Option<Instant>>,
    /// The start of the present `BURST_WINDOW`, and the size of the memtables then.
    memtable_sample: (Instant, u64),
    /// This branch's part of the memtables of the process.
    memtable_reservation: Option<Reservation>,
    /// The state of a quiet branch that is kept beyond `IDLE_TIMEOUT`.
    idle_reservation: Option<Reservation>,
    /// The same state before `IDLE_TIMEOUT`.
    recent_reservation: Reservation,
    /// Since when `tasks` has not been empty.
    working_since: Instant,
}

pub(super) async fn run_maintenance(committer: Arc<Committer>) {
    let has_backlog = committer.scope.context.options.address.is_some() && !committer.is_sparse;
    committer.scope.context.counters.committer_count.fetch_add(1, Ordering::Relaxed);
    let mut maintenance = Maintenance {
        committer: committer.clone(),
        epoch_start: Instant::now(),
        exit_stage: ExitStage::NotStarted,
        tasks: FuturesUnordered::new(),
        is_checkpointing: false,
        overload_start: has_backlog.then(Instant::now),
        busy_runs: BTreeSet::new(),
        merge_counts: [0; 2],
        next_merge_at: Instant::now(),
        lone_reply_at: None,
        overdue_jobs: BTreeMap::new(),
        memtable_sample: (Instant::now(), 0),
        memtable_reservation: None,
        idle_reservation: None,
        recent_reservation: committer
            .scope
            .context
            .tables
            .memory()
            .create_reservation(MemoryClass::RecentCommitter),
        working_since: Instant::now(),
    };
    loop {
        let tick_interval = maintenance.get_tick_interval();
        tokio::select! {
            biased;
            Some(event) = maintenance.tasks.next() => maintenance.handle_event(event),
            () = committer.maintenance_wakeup.notified() => {}
            () = sleep(tick_interval) => {}
        }
        committer.end_unused_turns();
        committer.refuse_overdue_requests();
        let is_loaded = committer.speculative.borrow().is_some();
        if let Some(published) = committer.view.get_published().filter(|_| is_loaded)
            && maintenance.schedule(&published)
        {
            return committer.begin_release();
        }
    }
}

/// Whether the branch of `head` has had no commit for `IDLE_TIMEOUT`.
pub(super) fn is_idle(head: &Head, store: &Store) -> bool {
    let age = Duration::from_millis(store.estimate_clock_ms().saturating_sub(head.state.time_ms));
    age > IDLE_TIMEOUT
}

fn is_deleted(published: &Published) -> bool {
    !published.snapshot.is_live() && published.snapshot.position() > 0
}

impl Drop for Maintenance {
    fn drop(&mut self) {
        self.committer.scope.context.counters.committer_count.fetch_sub(1, Ordering::Relaxed);
    }
}

impl Maintenance {
    /// A dormant committer only wakes at its next idle timeout.
    fn get_tick_interval(&self) -> Duration {
        let memtable_bytes = self.memtable_reservation.as_ref().map_or(0, |it| it.get_byte_count());
        if !self.committer.is_dormant()
            || !self.tasks.is_empty()
            || memtable_bytes as u64 >= IDLE_TAIL_BYTES
        {
            return TICK_INTERVAL;
        }
        let idle_time = self.committer.attempts.lock().get_last_request_time().elapsed();
        let timeout =
            if self.idle_reservation.is_some() { QUIET_IDLE_TIMEOUT } else { IDLE_TIMEOUT };
        timeout.saturating_sub(idle_time) + TICK_INTERVAL
    }

    fn estimate_state_bytes(&self) -> usize {
        COMMITTER_BYTES + self.committer.view.get_byte_count() as usize
    }

    /// Reserves the memory in which a dormant committer waits for `IDLE_TIMEOUT`, and returns whether
    /// that has failed. A process can create thousands of forks in that time.
    fn lacks_memory_to_wait(&mut self) -> bool {
        self.committer.is_dormant()
            && self.recent_reservation.try_resize(self.estimate_state_bytes()).is_err()
    }

    /// Reserves the memory for keeping the role of a quiet branch, and returns whether to keep it.
    /// The name of a deleted branch leaves the active part of the catalog only once the role is vacant.
    fn keep_idle_role(&mut self, published: &Published, idle_time: Duration) -> bool {
        if self.committer.is_quiet() && !is_deleted(published) && idle_time < QUIET_IDLE_TIMEOUT {
            let budget = self.committer.scope.context.tables.memory();
            let byte_count = self.estimate_state_bytes();
            self.memtable_reservation = None;
            self.recent_reservation.force_resize(0);
            self.idle_reservation = budget.try_reserve(MemoryClass::IdleCommitter, byte_count).ok();
        }
        self.idle_reservation.is_some()
    }

    /// Whether to give up the role early. Keeping it costs a listing every 250 ms, which on a sparse
    /// branch is more than the commit does. A client's next request has one tick to arrive.
    fn has_lone_request_ended(&mut self, published: &Published, pending_count: usize) -> bool {
        self.committer.has_lone_request()
            && !self.committer.is_quiet()
            && published.snapshot.get_control().jobs.is_empty()
            && (pending_count == 0 || self.lone_reply_at.is_some())
            && self.lone_reply_at.get_or_insert_with(Instant::now).elapsed() >= TICK_INTERVAL
    }

    /// Starts the work that is due, and returns whether to give up the role.
    fn schedule(&mut self, published: &Published) -> bool {
        let committer = self.committer.clone();
        let context = &committer.scope.context;
        let is_exiting = context.is_shut_down.load(Ordering::SeqCst)
            || context.is_finishing_deletions.load(Ordering::SeqCst) && is_deleted(published);
        let has_address = committer.scope.context.options.address.is_some();
        if is_exiting && has_address && committer.is_contended() {
            // The successor will do the remaining work, and other processes are waiting.
            return true;
        }
        if is_exiting && !has_address && self.exit_stage == ExitStage::NotStarted {
            self.exit_stage = ExitStage::ServingWaiters;
            let service = inbox::serve_waiting_processes(committer.clone(), self.epoch_start);
            self.start_task(service.map(|()| Event::WaitersServed));
        } else if is_exiting && committer.is_contended() {
            // The successor may exit as soon, so the work that has started is finished. Further
            // work would be due for as long as other processes write.
            return self.is_ready_to_exit();
        }
        let (idle_time, pending_count) = {
            let attempts = committer.attempts.lock();
            let overload_start = self.overload_start.unwrap_or_else(Instant::now);
            self.overload_start = (attempts.is_overloaded()
                || self.overload_start.is_some_and(|it| it.elapsed() < MIN_DEFERRAL))
            .then_some(overload_start);
            (attempts.get_last_request_time().elapsed(), attempts.count_pending())
        };
        self.idle_reservation = None;
        let has_long_work =
            !self.tasks.is_empty() && self.working_since.elapsed() > MAX_QUIET_WORK_DURATION;
        if has_long_work || !published.snapshot.get_control().jobs.is_empty() {
            committer.end_quiet_period();
        }
        let is_idle = idle_time > IDLE_TIMEOUT
            || self.lacks_memory_to_wait()
            || self.has_lone_request_ended(published, pending_count);
        self.schedule_checkpoint(published, is_idle || is_exiting);
        self.schedule_merges(published, is_exiting);
        self.schedule_aborts(published);
        if is_exiting {
            return self.is_ready_to_exit();
        }
        is_idle
            && pending_count == 0
            && self.tasks.is_empty()
            && !self.keep_idle_role(published, idle_time)
    }

    fn defers_work(&self) -> bool {
        self.overload_start.is_some_and(|start| start.elapsed() < MAX_DEFERRAL)
    }

    fn is_ready_to_exit(&self) -> bool {
        self.exit_stage != ExitStage::ServingWaiters
            && !self.is_checkpointing
            && self.merge_counts[0] == 0
    }

    fn start_task(&mut self, task: impl Future<Output = Event> + Send + 'static) {
        if self.tasks.is_empty() {
            self.working_since = Instant::now();
        }
        let task = WorkContext::from(Priority::Background).run(task);
        self.tasks.push(self.committer.scope.context.pools.evaluations.spawn(task));
    }

    fn has_burst_ended(&mut self, memtable_bytes: u64) -> bool {
        let (start, start_bytes) = self.memtable_sample;
        if start.elapsed() < BURST_WINDOW {
            return false;
        }
        self.memtable_sample = (Instant::now(), memtable_bytes);
        memtable_bytes >= MIN_BURST_BYTES && memtable_bytes.abs_diff(start_bytes) < start_bytes / 32
    }

    /// Returns the size of memtables that is due for a checkpoint while those of all branches exceed
    /// their share of the budget. Writes are refused beyond twice that share, so some branch must
    /// reach the result, however many there are: it is at most the mean size.
    fn compute_short_memory_limit(&self) -> Option<u64> {
        let context = &self.committer.scope.context;
        let budget = context.tables.memory();
        budget.exceeds_share(MemoryClass::Publication).then(|| {
            let total_bytes = budget.get_used_bytes(MemoryClass::Publication) as u64;
            let mean_bytes = total_bytes / context.counters.committer_count.load(Ordering::Relaxed);
            mean_bytes.clamp(1, IDLE_TAIL_BYTES)
        })
    }

    fn schedule_checkpoint(&mut self, published: &Published, is_leaving: bool) {
        let intent_limit = self.committer.scope.context.options.checkpoint_intent_count;
        let (intent_limit, byte_limit) = match is_leaving {
            true => (intent_limit.min(IDLE_TAIL_INTENTS), IDLE_TAIL_BYTES),
            false if self.defers_work() => {
                (intent_limit.saturating_mul(MAX_DEFERRED_LOG_FACTOR), CHECKPOINT_BYTES)
            }
            false => (intent_limit, CHECKPOINT_BYTES),
        };
        let budget = self.committer.scope.context.tables.memory();
        let memtable_bytes = published.snapshot.layout.count_memtable_bytes();
        let create_reservation = || budget.create_reservation(MemoryClass::Publication);
        let reservation = self.memtable_reservation.get_or_insert_with(create_reservation);
        reservation.force_resize(memtable_bytes as usize);
        let byte_limit = self.compute_short_memory_limit().unwrap_or(byte_limit);
        let control = published.snapshot.get_control();
        // A checkpoint's own records never justify the next one.
        let is_due = published.head.head.count_tail_intents() >= intent_limit.max(4)
            || memtable_bytes >= byte_limit
            || self.has_burst_ended(memtable_bytes)
            || control.requested_position > control.get_checkpoint_position();
        if is_due && !self.is_checkpointing {
            self.is_checkpointing = true;
            let checkpoint = checkpointer::take_checkpoint(self.committer.clone());
            self.start_task(async move {
                checkpoint.await;
                Event::CheckpointTaken
            });
        }
    }

    fn schedule_merges(&mut self, published: &Published, is_exiting: bool) {
        let mut plans = plan_merges(&self.committer, &published.snapshot, &self.busy_runs);
        let planned_count: usize = plans.iter().map(|plan| plan.runs.len()).sum();
        self.committer
            .unmerged_run_count
            .store(planned_count + self.busy_runs.len(), Ordering::Relaxed);
        if Instant::now() < self.next_merge_at || self.defers_work() && !is_exiting {
            return;
        }
        plans.sort_by_key(|plan| std::cmp::Reverse(plan.runs.len()));
        let limits = [MAX_SMALL_MERGES, usize::from(!is_exiting)];
        for plan in plans {
            let slot = get_merge_slot(&plan);
            if self.merge_counts[slot] < limits[slot] {
                self.merge_counts[slot] += 1;
                self.busy_runs.extend(plan.runs.iter().map(Run::id));
                let committer = self.committer.clone();
                self.start_task(async move {
                    let result = run_merge(&committer, &plan).await;
                    Event::MergeEnded(plan, result)
                });
            }
        }
    }

    fn schedule_aborts(&mut self, published: &Published) {
        let store = self.committer.scope.store();
        let jobs = published.snapshot.get_control().jobs.iter();
        let overdue: Vec<_> = jobs.filter(|job| job.is_overdue(store)).map(|job| job.id).collect();
        self.overdue_jobs.retain(|id, _| overdue.contains(id));
        for id in overdue {
            let abort_at =
                self.overdue_jobs.entry(id).or_insert(Some(Instant::now() + JOB_GRACE_PERIOD));
            if abort_at.take_if(|time| *time <= Instant::now()).is_some() {
                let committer = self.committer.clone();
                self.start_task(async move {
                    // A failure leaves the job overdue, and so it is tried again.
                    let _ =
                        committer.submit_own(Request::Job(JobOperation::AbortIfOverdue(id))).await;
                    Event::JobChecked(id)
                });
            }
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::CheckpointTaken => self.is_checkpointing = false,
            Event::WaitersServed => self.exit_stage = ExitStage::WaitersServed,
            Event::JobChecked(id) => drop(self.overdue_jobs.remove(&id)),
            Event::MergeEnded(plan, result) => {
                self.merge_counts[get_merge_slot(&plan)] -= 1;
                self.busy_runs.retain(|id| plan.runs.iter().all(|run| run.id() != *id));
                let error = result.err().filter(|error| error.code != ErrorCode::Conflict);
                self.committer.has_merge_failed.store(error.is_some(), Ordering::Relaxed);
                if let Some(error) = error {
                    tracing::warn!(branch = %self.committer.scope.name(), %error, "run merge failed");
                    self.next_merge_at = Instant::now() + MERGE_FAILURE_DELAY;
                }
            }
        }
    }
}

fn get_merge_slot(plan: &MergePlan) -> usize {
    usize::from(plan.count_rows() > LARGE_MERGE_ROWS)
}
