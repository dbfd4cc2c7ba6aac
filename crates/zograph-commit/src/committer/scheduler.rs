//! Decides where evaluations run. Each starts on the committer's threads, and moves to the
//! evaluation threads as soon as its measured work makes it heavy. So the sequencer, the publisher
//! and small writes share their threads with no step of more than about a millisecond.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep};
use zograph_store::RequestTimer;
use zograph_table::{MemoryClass, run_with_row_class};

use super::credits::MIN_OVERLOADED_QUEUE_UNITS;
use super::evaluation::{Evaluation, QueuedRequest, evaluate_request};
use super::request_queue::{Priority, RequestQueue};
use super::sequencer::Input;
use super::{Committer, EVALUATION_TIMEOUT, inbox};
use crate::context::RunQueue;
use crate::flow::{Cost, SizeClass, hash_author};
use crate::format::Reply;
use crate::state::Meter;
use crate::{Counter, Error, ErrorCode, Snapshot};

/// With a task per request, a burst would queue thousands of tasks ahead of every step of a swap,
/// and waiting processes would take the stalled head for a failed committer.
const MAX_WORKER_COUNT: usize = 16;

/// A further worker starts when this many requests per worker are queued.
const QUEUE_LENGTH_PER_WORKER: usize = 2;

/// A small write that has waited this long for its evaluation is refused. The queue has room for a
/// burst, which a committer that misses its cache could not evaluate before the senders' timeout.
const MAX_QUEUE_TIME: Duration = Duration::from_secs(3);

/// A worker yields after requests of this cost.
const UNITS_PER_YIELD: usize = 8;

/// An evaluation that reads little may still compute, so its time counts as work too. The rate is
/// low, because the time includes that for which the thread was preempted.
const MICROSECONDS_PER_WORK_UNIT: u128 = 4;

/// A heavy evaluation moves to the queue of the long ones after this much thread time.
const MAX_SHORT_DURATION: Duration = Duration::from_millis(50);

/// How often a queued evaluation checks whether it can still end in time. It needs a third more
/// than the estimate, since it may be larger than the mean or be repeated.
const SHEDDING_INTERVAL: Duration = Duration::from_millis(500);

/// An evaluation joins a queue only if it has time for this multiple of its estimated wait. The other
/// queues share the threads, and one that was admitted with less would be refused after a long wait.
const ADMISSION_FACTOR: u32 = 3;

/// The time in which a heavy evaluation must get its first slice, and the addition for each unit of
/// its cost. Only that slice shows whether it is long, and must be refused for the long ones' queue.
const START_TIMEOUT: Duration = Duration::from_secs(3);
const START_TIMEOUT_PER_UNIT: Duration = Duration::from_millis(4);

/// What orders a heavy evaluation among the others.
struct HeavyRequest {
    client_id: u64,
    thread_count: usize,
    /// `None` if the request is refused only for `deadline`.
    start_deadline: Option<Instant>,
    deadline: Instant,
}

#[derive(Default)]
pub(super) struct EvaluationQueue {
    requests: RequestQueue<QueuedRequest>,
    /// The requests that have returned from a replica. They precede the others.
    delegated_requests: VecDeque<QueuedRequest>,
    worker_count: usize,
}

/// An evaluation that has not finished.
pub(super) struct Evaluating {
    future: BoxFuture<'static, Evaluation>,
    meter: Arc<Meter>,
    cold_permit: Option<OwnedSemaphorePermit>,
}

impl Evaluating {
    /// Runs the evaluation of a light request until it waits for a cold read or becomes heavy.
    pub(super) fn try_finish(&mut self) -> Option<Evaluation> {
        match self.poll_light(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(evaluation) => evaluation,
            Poll::Pending => None,
        }
    }

    pub(super) fn is_heavy(&self) -> bool {
        self.meter.is_heavy()
    }

    /// Is ready with `None` once the evaluation is heavy.
    fn poll_light(&mut self, context: &mut Context<'_>) -> Poll<Option<Evaluation>> {
        if !self.is_heavy() {
            let start = Instant::now();
            let poll_future = || self.future.poll_unpin(context);
            if let Poll::Ready(evaluation) =
                run_with_row_class(MemoryClass::SmallWrite, poll_future)
            {
                return Poll::Ready(Some(evaluation));
            }
            self.meter
                .add_work((start.elapsed().as_micros() / MICROSECONDS_PER_WORK_UNIT) as usize);
        }
        if self.is_heavy() { Poll::Ready(None) } else { Poll::Pending }
    }

    /// Runs a slice whenever fewer than `thread_count` evaluations before it in its queue can, and
    /// sheds the evaluation once it cannot meet its deadlines. `timer` has measured its wait so far.
    async fn run_heavy(
        self,
        [short, long]: &[RunQueue; 2],
        HeavyRequest { client_id, thread_count, mut start_deadline, deadline }: HeavyRequest,
        timer: RequestTimer,
    ) -> Evaluation {
        let Self { future, meter, .. } = self;
        let (mut future, mut tick) =
            (pin!(timer.measure_future(future)), pin!(sleep(SHEDDING_INTERVAL)));
        let (mut entry, mut is_long, mut duration) =
            (short.add_entry(client_id, thread_count), false, Duration::ZERO);
        let may_be_refused = start_deadline.is_some();
        let mut is_new_entry = may_be_refused;
        // The short queue's deadline is tight, so its durations include the time between two
        // consecutive slices, which other queues and other processes take.
        let (mut occupied_duration, mut last_slice_end) = (Duration::ZERO, None);
        poll_fn(|context| {
            while !entry.request_thread(context.waker()) && !meter.is_shed.load(Relaxed) {
                last_slice_end = None;
                if !is_new_entry {
                    ready!(tick.poll_unpin(context));
                }
                let (now, (wait, own_duration)) = (Instant::now(), entry.estimate_durations());
                tick.as_mut().reset(now + SHEDDING_INTERVAL);
                // Behind other long ones, it would most likely wait only to be refused as one of them.
                let is_long_queue_full = || {
                    let long_wait = long.add_entry(client_id, thread_count).estimate_durations().0;
                    now + long_wait * ADMISSION_FACTOR > deadline
                };
                let own_deadline = start_deadline.unwrap_or(deadline);
                let is_late = match std::mem::take(&mut is_new_entry) {
                    true => {
                        now + wait * ADMISSION_FACTOR > own_deadline
                            || !is_long && wait >= MAX_SHORT_DURATION && is_long_queue_full()
                    }
                    false => now + (wait + own_duration) * 4 / 3 > own_deadline,
                };
                meter.is_shed.store(is_late, Relaxed);
            }
            (start_deadline, is_new_entry) = (None, false);
            meter.start_slice();
            let start = Instant::now();
            let poll = future.poll_unpin(context);
            let end = Instant::now();
            duration += end - start;
            occupied_duration += end - last_slice_end.unwrap_or(start);
            last_slice_end = timer.is_queued().then_some(end);
            if poll.is_ready() && !meter.is_shed.load(Relaxed) {
                entry.record_duration(if is_long { duration } else { occupied_duration });
            } else if poll.is_pending() && !is_long && duration >= MAX_SHORT_DURATION {
                entry.record_duration(occupied_duration);
                (entry, is_long) = (long.add_entry(client_id, thread_count), true);
                is_new_entry = may_be_refused;
            } else if !timer.is_queued() {
                entry.release_thread();
            }
            poll
        })
        .await
    }
}

impl Committer {
    /// `priority` is `None` for a request that has returned from a replica.
    pub(super) fn queue_request(
        self: &Arc<Self>,
        queued: QueuedRequest,
        priority: Option<Priority>,
    ) {
        // The caller may run on another thread pool.
        let pool = &self.scope.context.pools.commits;
        // The memtables grow for as long as the two requests of a checkpoint wait, and credits
        // bound the large requests.
        if queued.request.is_internal() || queued.request.get_cost().class == SizeClass::Large {
            let committer = self.clone();
            let evaluation = async move {
                let snapshot = committer.wait_for_snapshot().await;
                match snapshot.map(|snapshot| committer.plan_delegation(&queued, &snapshot)) {
                    Some(Some(delegation)) => committer.start_delegation(queued, delegation).await,
                    Some(None) => {
                        let evaluating = committer.start_evaluation(&queued, None, false);
                        committer.finish_evaluation(queued, evaluating).await;
                    }
                    None => {}
                }
            };
            return pool.spawn(evaluation).detach();
        }
        let mut queue = self.evaluation_queue.lock();
        match priority {
            Some(priority) => queue.requests.push_item(queued, priority),
            None => queue.delegated_requests.push_back(queued),
        }
        let request_count = queue.requests.count_items() + queue.delegated_requests.len();
        if queue.worker_count < MAX_WORKER_COUNT
            && request_count > queue.worker_count * QUEUE_LENGTH_PER_WORKER
        {
            queue.worker_count += 1;
            drop(queue);
            pool.spawn(self.clone().run_worker()).detach();
        }
    }

    /// `is_heavy` says that an earlier evaluation of the request was. Without a `snapshot`, it takes
    /// the loaded state when it first runs, which may be much later.
    pub(super) fn start_evaluation(
        self: &Arc<Self>,
        queued: &QueuedRequest,
        snapshot: Option<Snapshot>,
        is_heavy: bool,
    ) -> Evaluating {
        let meter = Arc::new(Meter::new(self.scope.context.tables.memory().clone()));
        if is_heavy || queued.request.get_cost().class == SizeClass::Large {
            meter.mark_heavy();
        }
        let (request, deadline) = (queued.request.clone(), queued.deadline);
        let (committer, timer, own_meter) = (self.clone(), queued.timer.clone(), meter.clone());
        let checkpoint_reads = queued.checkpoint_reads.clone();
        let future = async move {
            let Some(mut snapshot) = snapshot.or_else(|| committer.speculative.borrow().clone())
            else {
                panic!("an evaluation starts before the state is loaded");
            };
            snapshot.attach_checkpoint_reads(checkpoint_reads);
            let start = Instant::now();
            let evaluation =
                evaluate_request(committer, request, snapshot, own_meter, deadline).await;
            timer.record_evaluation(start);
            evaluation
        };
        Evaluating { future: Box::pin(future), meter, cold_permit: None }
    }

    /// Continues the check of a heavy evaluation whose reads the sequencer could not check.
    pub(super) fn start_check(
        self: &Arc<Self>,
        queued: &QueuedRequest,
        mut evaluation: Evaluation,
    ) -> Evaluating {
        let (committer, request) = (self.clone(), queued.request.clone());
        let meter = evaluation.meter.clone();
        let future = async move {
            evaluation.advance_base(&committer, &request).await;
            evaluation
        };
        Evaluating { future: Box::pin(future), meter, cold_permit: None }
    }

    /// Lets an evaluation finish in a task of its own, and then passes it to the sequencer.
    pub(super) fn spawn_evaluation(
        self: &Arc<Self>,
        queued: QueuedRequest,
        evaluating: Evaluating,
    ) {
        let remainder = self.clone().finish_evaluation(queued, evaluating);
        self.scope.context.pools.commits.spawn(remainder).detach();
    }

    async fn finish_evaluation(self: Arc<Self>, queued: QueuedRequest, mut evaluating: Evaluating) {
        let evaluation = poll_fn(|context| evaluating.poll_light(context)).await;
        let cold_permit = evaluating.cold_permit.take();
        if let Some(evaluation) = evaluation {
            let _ = self.light_inputs.send(Input::Evaluated(queued, evaluation)).await;
            if let Some(permit) = cold_permit {
                self.cold_limit.release_permit(permit).await;
            }
            return;
        }
        drop(cold_permit);
        self.scope.increment_counter(Counter::HeavyEvaluations);
        // Others wait for a request that has lost an evaluation, and for the committer's own.
        let is_urgent = queued.loss_count > 0 || queued.request.is_internal();
        let (context, Cost { class, units }) =
            (self.scope.context.clone(), queued.request.get_cost());
        let start_deadline = Instant::now() + START_TIMEOUT + START_TIMEOUT_PER_UNIT * units as u32;
        let request = HeavyRequest {
            client_id: hash_author(queued.request.get_write().and_then(|it| it.author.as_deref())),
            thread_count: if is_urgent { usize::MAX } else { context.pools.thread_count },
            start_deadline: (!queued.request.has_priority())
                .then_some(start_deadline.min(queued.deadline)),
            deadline: queued.deadline,
        };
        // The time limit of a query has started, and must exclude every wait for a thread.
        let timer = RequestTimer::start_queued();
        let sliced =
            async move { evaluating.run_heavy(&context.run_queues[class], request, timer).await };
        // Dropping the task at the end of the epoch frees its threads and memory for the successor.
        tokio::select! {
            biased;
            evaluation = self.scope.context.pools.evaluations.spawn(sliced) => {
                let _ = self.heavy_inputs.send((queued, evaluation));
            }
            () = self.wait_for_end() => {}
        }
    }

    async fn run_worker(self: Arc<Self>) {
        let mut units = 0;
        loop {
            // Waiting for the sequencer first keeps the snapshot recent when that is the bottleneck.
            let Ok(permit) = self.light_inputs.reserve().await else { return };
            let Some(snapshot) = self.wait_for_snapshot().await else { return };
            let Some(queued) = self.take_request() else { return };
            units += queued.request.get_cost().units;
            if let Some(delegation) = self.plan_delegation(&queued, &snapshot) {
                self.start_delegation(queued, delegation).await;
            } else {
                let mut evaluating = self.start_evaluation(&queued, Some(snapshot), false);
                let evaluation = evaluating.try_finish();
                let is_cold = evaluation.is_none() && !evaluating.is_heavy();
                if !queued.was_delegated {
                    self.delegator.quota.record_evaluation(is_cold);
                }
                if let Some(evaluation) = evaluation {
                    permit.send(Input::Evaluated(queued, evaluation));
                } else if is_cold {
                    self.scope.increment_counter(Counter::ColdEvaluations);
                    evaluating.cold_permit = self.cold_limit.acquire_permit().await;
                    self.spawn_evaluation(queued, evaluating);
                } else {
                    units += UNITS_PER_YIELD;
                    self.spawn_evaluation(queued, evaluating);
                }
            }
            if units >= UNITS_PER_YIELD {
                units = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// Whether requests wait because earlier ones have missed the cache.
    pub(crate) fn has_cold_backlog(&self) -> bool {
        self.cold_limit.is_reached()
    }

    /// Whether replicas make most cold reads of the writes.
    pub(crate) fn is_delegating_reads(&self) -> bool {
        self.delegator.quota.is_delegating()
    }

    /// Takes the `wait` of a local write whose earlier committer has failed. If it is overdue, the
    /// backlog of all senders, with the copies that their clients have sent, would flood this one too.
    pub(crate) fn record_inherited_wait(&self, wait: Duration) {
        if wait > MAX_QUEUE_TIME {
            self.attempts.lock().shorten_queue();
        }
    }

    /// Refuses the writes of a long queue that have waited for `MAX_QUEUE_TIME`.
    pub(super) fn refuse_overdue_requests(&self) {
        let is_overdue = |queued: &mut QueuedRequest| {
            let admitted_at = queued.deadline - EVALUATION_TIMEOUT;
            !queued.request.has_priority() && admitted_at.elapsed() > MAX_QUEUE_TIME
        };
        let take_overdue = || {
            let requests = &mut self.evaluation_queue.lock().requests;
            (requests.count_items() > MIN_OVERLOADED_QUEUE_UNITS)
                .then(|| requests.pop_item_if(is_overdue))?
        };
        while let Some(queued) = take_overdue() {
            self.scope.increment_counter(Counter::Throttled);
            let message = "the branch's committer cannot evaluate its queue in time";
            let reply = Reply::Declined(Error::new(ErrorCode::Throttled, message));
            self.attempts.lock().refuse_overdue_attempt(queued.id, reply.clone());
            if queued.came_through_store {
                inbox::echo_reply(self, queued.id, reply);
            }
        }
    }

    /// The worker must end if there is none.
    fn take_request(&self) -> Option<QueuedRequest> {
        let mut queue = self.evaluation_queue.lock();
        let queued = queue.delegated_requests.pop_front().or_else(|| queue.requests.pop_item());
        queue.worker_count -= usize::from(queued.is_none());
        queued
    }

    /// The speculative state, or `None` if the epoch ends before it is loaded.
    async fn wait_for_snapshot(&self) -> Option<Snapshot> {
        if let Some(snapshot) = &*self.speculative.borrow() {
            return Some(snapshot.clone());
        }
        let mut speculative = self.speculative.subscribe();
        tokio::select! {
            biased;
            loaded = speculative.wait_for(Option::is_some) => loaded.ok()?.clone(),
            () = self.wait_for_end() => None,
        }
    }
}
