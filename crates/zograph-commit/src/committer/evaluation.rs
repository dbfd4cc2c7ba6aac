//! Evaluates requests concurrently, each on a recent snapshot, so that parsing and cold reads use
//! all cores and delay no other request.

use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::Committer;
use super::decision::decide_request;
use super::request_queue::RequestQueue;
use super::sequencer::Input;
use crate::branch::REQUEST_TIMEOUT;
use crate::format::{LogState, Record};
use crate::request::{AttemptId, Request};
use crate::state::{PreparedRows, ReadSet};
use crate::{Error, ErrorCode, Receipt, Result, Snapshot, Transaction};

/// With a task per request, a burst would queue thousands of tasks ahead of every step of a swap,
/// and waiting processes would take the stalled head for a failed committer.
const MAX_WORKER_COUNT: usize = 16;

/// A further worker starts when this many requests per worker are queued.
const QUEUE_LENGTH_PER_WORKER: usize = 2;

/// A worker yields after this many payload bytes, and counts each request as at least an eighth.
const BYTES_PER_YIELD: usize = 24 << 10;
const MIN_REQUEST_BYTES: usize = BYTES_PER_YIELD / 8;

/// A large evaluation that is still waiting after this long, for example for cold blocks, lets the
/// next one start.
const LARGE_PERMIT_TIMEOUT: Duration = Duration::from_millis(10);

/// An admitted attempt that has no record yet.
pub(super) struct QueuedRequest {
    pub(super) id: AttemptId,
    pub(super) request: Arc<Request>,
    /// Whether the reply must travel through the log.
    pub(super) came_through_store: bool,
    /// The number of evaluations that were invalidated.
    pub(super) round: u32,
}

pub(super) struct Evaluation {
    pub(super) base: LogState,
    pub(super) outcome: Result<Receipt>,
    pub(super) record: Record,
    pub(super) rows: PreparedRows,
    pub(super) reads: ReadSet,
}

#[derive(Default)]
pub(super) struct EvaluationQueue {
    requests: RequestQueue<QueuedRequest>,
    worker_count: usize,
}

/// One permit per thread. Further large evaluations would only delay each other, the steps of every
/// swap and the replies, and invalidate each other's reads.
pub(super) fn create_large_permits() -> Semaphore {
    Semaphore::new(Handle::try_current().map_or(1, |handle| handle.metrics().num_workers()))
}

impl Committer {
    /// `has_small_share` lets a small request pass those of the clients that have filled the queue.
    pub(super) fn queue_request(self: &Arc<Self>, queued: QueuedRequest, has_small_share: bool) {
        // The caller may run on another thread pool.
        let pool = &self.branch.0.context.pools.commits;
        // The memtables grow for as long as the two requests of a checkpoint wait.
        if queued.request.is_internal() {
            return pool.spawn(self.clone().evaluate_alone(queued)).detach();
        }
        // A large request would keep a worker busy, with small ones queued behind it.
        if !queued.request.is_small() {
            return pool.spawn(self.clone().evaluate_large(queued)).detach();
        }
        let mut queue = self.evaluation_queue.lock();
        queue.requests.push_item(queued, has_small_share);
        if queue.worker_count < MAX_WORKER_COUNT
            && queue.requests.count_items() > queue.worker_count * QUEUE_LENGTH_PER_WORKER
        {
            queue.worker_count += 1;
            drop(queue);
            pool.spawn(self.clone().run_worker()).detach();
        }
    }

    /// Lets an evaluation that waits, for example for a cold block, finish in a task of its own.
    pub(super) fn park_evaluation(
        self: &Arc<Self>,
        queued: QueuedRequest,
        evaluation: BoxFuture<'static, Evaluation>,
    ) {
        self.warm_up.record_parking();
        let committer = self.clone();
        let remainder = async move {
            let evaluation = evaluation.await;
            committer.warm_up.record_finish();
            let _ = committer.sequencer.send(Input::Evaluated(queued, evaluation)).await;
        };
        self.branch.runtime().spawn(remainder).detach();
    }

    pub(super) fn evaluate(
        self: &Arc<Self>,
        queued: &QueuedRequest,
        snapshot: Snapshot,
        time_limit: Duration,
    ) -> BoxFuture<'static, Evaluation> {
        Box::pin(evaluate_request(self.clone(), queued.request.clone(), snapshot, time_limit))
    }

    async fn evaluate_alone(self: Arc<Self>, queued: QueuedRequest) {
        if let Some(snapshot) = self.wait_for_snapshot().await {
            let evaluation = self.evaluate(&queued, snapshot, REQUEST_TIMEOUT).await;
            let _ = self.sequencer.send(Input::Evaluated(queued, evaluation)).await;
        }
    }

    async fn evaluate_large(self: Arc<Self>, queued: QueuedRequest) {
        let permit = self.large_permits.acquire().await;
        // Lets the thread poll its sockets and timers between two large evaluations.
        tokio::task::yield_now().await;
        if self.sequencer.is_closed() {
            return;
        }
        let mut evaluation = pin!(self.clone().evaluate_alone(queued));
        if timeout(LARGE_PERMIT_TIMEOUT, &mut evaluation).await.is_err() {
            drop(permit);
            evaluation.await;
        }
    }

    async fn run_worker(self: Arc<Self>) {
        let mut byte_count = 0;
        loop {
            self.warm_up.wait_for_slow_start().await;
            // Waiting for the sequencer first keeps the snapshot recent when that is the bottleneck.
            let Ok(permit) = self.sequencer.reserve().await else { return };
            let Some(snapshot) = self.wait_for_snapshot().await else { return };
            let Some(queued) = self.take_request() else { return };
            byte_count += queued.request.get_payload_bytes().max(MIN_REQUEST_BYTES);
            let mut evaluation = self.evaluate(&queued, snapshot, REQUEST_TIMEOUT);
            match (&mut evaluation).now_or_never() {
                Some(evaluation) => permit.send(Input::Evaluated(queued, evaluation)),
                None => self.park_evaluation(queued, evaluation),
            }
            if byte_count >= BYTES_PER_YIELD {
                byte_count = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    /// The worker must end if there is none.
    fn take_request(&self) -> Option<QueuedRequest> {
        let mut queue = self.evaluation_queue.lock();
        let queued = queue.requests.pop_item();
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

async fn evaluate_request(
    committer: Arc<Committer>,
    request: Arc<Request>,
    snapshot: Snapshot,
    time_limit: Duration,
) -> Evaluation {
    let base = snapshot.state.clone();
    let mut transaction = Transaction::new(snapshot);
    let decision = AssertUnwindSafe(decide_request(&committer.branch, &request, &mut transaction));
    let outcome = match timeout(time_limit, decision.catch_unwind()).await {
        Ok(Ok(outcome)) => outcome,
        Ok(Err(_)) => {
            Err(Error::new(ErrorCode::Internal, "the evaluation of the request panicked"))
        }
        Err(_) => {
            let message =
                format!("the request was not evaluated within {} s", time_limit.as_secs());
            Err(Error::new(ErrorCode::Unavailable, message))
        }
    };
    if let Err(error) = &outcome {
        transaction.discard_effects();
        if error.code == ErrorCode::Damaged {
            // The collector may have deleted a file that only this older snapshot refers to.
            transaction.watch_position();
        }
    }
    let (record, reads) = transaction.finish();
    let rows = PreparedRows::from_record(&record).unwrap_or_else(|error| {
        panic!("a record that this process encoded does not decode: {error}")
    });
    Evaluation { base, outcome, record, rows, reads }
}
