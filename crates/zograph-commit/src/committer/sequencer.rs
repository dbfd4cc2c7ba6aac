//! Puts evaluated requests in a serial order: it checks that what a request read is unchanged,
//! evaluates it again if not, and applies its record.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::Committer;
use super::evaluation::{Evaluation, QueuedRequest};
use crate::branch::REQUEST_TIMEOUT;
use crate::format::{Edit, Record, StoredHead};
use crate::request::{AttemptId, Reply, Request};
use crate::state::{Layout, PreparedRows, ReadSet};
use crate::{Counter, Error, ErrorCode, Snapshot};

/// The most inputs that are sequenced before their records are handed to the publisher.
const MAX_GROUP_SIZE: usize = 128;

/// Evaluation waits while this many inputs are queued, so that few go stale in the queue.
pub(super) const MAX_QUEUED_INPUTS: usize = 1024;

/// A small request that read at most this many rows is evaluated again on the sequencer itself.
const MAX_INLINE_ROWS: usize = 256;

/// After this many invalid evaluations, the other requests wait for the next one.
const MAX_OPTIMISTIC_ROUNDS: u32 = 3;
const EXCLUSIVE_TIMEOUT: Duration = Duration::from_secs(1);

/// An exclusive evaluation is followed by this many times its duration without another, so they
/// take at most a tenth of the branch's time. A request that keeps missing its turn is refused.
const EXCLUSIVE_PAUSE_FACTOR: u32 = 9;
const MAX_ROUNDS: u32 = 8;
const MAX_ROUND_DELAY: Duration = Duration::from_secs(1);

#[expect(clippy::large_enum_variant, reason = "nearly every input is the large variant")]
pub(super) enum Input {
    Evaluated(QueuedRequest, Evaluation),
    /// Repeats a settled reply in the log, for a copy that was submitted through the store.
    Echo(AttemptId, Reply),
}

/// Consecutive records, the replies that wait for them, and the state after them.
pub(super) struct Group {
    pub(super) records: Vec<Record>,
    pub(super) replies: Vec<(AttemptId, Reply)>,
    pub(super) byte_count: usize,
    pub(super) snapshot: Snapshot,
}

struct Sequencer {
    committer: Arc<Committer>,
    groups: mpsc::UnboundedSender<Group>,
    /// The records not yet handed to the publisher, and the speculative state.
    group: Group,
    next_exclusive_at: Instant,
    /// Freed by another task, because this one is the serial part of every commit.
    finished: Vec<(Arc<Request>, ReadSet)>,
}

pub(super) async fn run_sequencer(
    committer: Arc<Committer>,
    stored: Arc<StoredHead>,
    mut inputs: mpsc::Receiver<Input>,
    groups: mpsc::UnboundedSender<Group>,
) {
    let snapshot = match committer.branch.take_state(stored).await {
        Ok(snapshot) => snapshot,
        Err(mut error) => {
            // After a takeover, the collector may delete the files that this epoch starts from.
            if error.code == ErrorCode::Damaged {
                match committer.branch.read_head().await {
                    Ok(Some(latest)) if !latest.head.is_held_by(committer.epoch) => return,
                    Ok(_) => {}
                    Err(read_error) => error = read_error,
                }
            }
            tracing::warn!(branch = %committer.branch.name(), %error, "cannot load the branch");
            committer.ledger.lock().refuse_all(&error);
            return committer.begin_release();
        }
    };
    if *committer.has_ended.borrow() {
        // The epoch ended on another thread before the view was handed over.
        return committer.branch.0.view.end_appends(committer.epoch, true);
    }
    committer.speculative.send_replace(Some(snapshot.clone()));
    committer.wake_maintenance();
    let group = Group { records: Vec::new(), replies: Vec::new(), byte_count: 0, snapshot };
    let mut sequencer = Sequencer {
        committer,
        groups,
        group,
        next_exclusive_at: Instant::now(),
        finished: Vec::new(),
    };
    let mut buffer = Vec::new();
    while inputs.recv_many(&mut buffer, MAX_GROUP_SIZE).await > 0 {
        for input in buffer.drain(..) {
            match input {
                Input::Evaluated(queued, evaluation) => {
                    sequencer.sequence(queued, evaluation).await
                }
                Input::Echo(id, reply) => {
                    let record = Record { reply: Some((id, reply)), ..Record::default() };
                    sequencer.append(record, PreparedRows::default())
                }
            }
        }
        sequencer.flush_group();
    }
}

impl Sequencer {
    async fn sequence(&mut self, mut queued: QueuedRequest, mut evaluation: Evaluation) {
        let has_timed_out =
            matches!(&evaluation.outcome, Err(error) if error.code == ErrorCode::Unavailable);
        if !has_timed_out && !evaluation.reads.is_valid(&evaluation.base, &self.group.snapshot) {
            self.committer.branch.increment_counter(Counter::Reevaluations);
            queued.round += 1;
            match Box::pin(self.evaluate_again(queued, evaluation)).await {
                Some(current) => (queued, evaluation) = current,
                None => return,
            }
        }
        let Evaluation { mut outcome, mut record, rows, reads, .. } = evaluation;
        match &mut outcome {
            Ok(receipt) if record.commit.is_some() => {
                receipt.version = self.group.snapshot.version() + 1
            }
            Ok(receipt) if receipt.replayed => {
                self.committer.branch.increment_counter(Counter::Replays)
            }
            Err(Error { code: ErrorCode::Conflict | ErrorCode::ConstraintViolation, .. }) => {
                self.committer.branch.increment_counter(Counter::Conflicts);
            }
            _ => {}
        }
        let reply = Reply::from_outcome(outcome);
        record.reply = queued.came_through_store.then(|| (queued.id, reply.clone()));
        self.group.replies.push((queued.id, reply));
        self.finished.push((queued.request, reads));
        self.append(record, rows);
    }

    /// Returns an evaluation on the current state, or `None` if it continues concurrently.
    async fn evaluate_again(
        &mut self,
        queued: QueuedRequest,
        previous: Evaluation,
    ) -> Option<(QueuedRequest, Evaluation)> {
        let snapshot = self.group.snapshot.clone();
        let start = Instant::now();
        if queued.round >= MAX_OPTIMISTIC_ROUNDS && start >= self.next_exclusive_at {
            self.committer.branch.increment_counter(Counter::ExclusiveEvaluations);
            self.flush_group();
            let evaluation = self.committer.evaluate(&queued, snapshot, EXCLUSIVE_TIMEOUT).await;
            self.next_exclusive_at = Instant::now() + start.elapsed() * EXCLUSIVE_PAUSE_FACTOR;
            return Some((queued, evaluation));
        }
        if queued.round >= MAX_ROUNDS {
            let message =
                "other commits keep changing what this write reads; send it again, or read less";
            let outcome = Err(Error::new(ErrorCode::Throttled, message));
            let (record, rows) = Default::default();
            return Some((queued, Evaluation { outcome, record, rows, ..previous }));
        }
        if queued.round >= MAX_OPTIMISTIC_ROUNDS {
            let pause = sleep_until(self.next_exclusive_at.min(start + MAX_ROUND_DELAY));
            self.committer.park_evaluation(queued, Box::pin(pause.map(|()| previous)));
            return None;
        }
        let mut evaluation = self.committer.evaluate(&queued, snapshot, REQUEST_TIMEOUT);
        let is_cheap = previous.reads.row_count <= MAX_INLINE_ROWS && queued.request.is_small();
        if is_cheap && let Some(evaluation) = (&mut evaluation).now_or_never() {
            return Some((queued, evaluation));
        }
        self.committer.park_evaluation(queued, evaluation);
        None
    }

    fn append(&mut self, record: Record, rows: PreparedRows) {
        let snapshot = &mut self.group.snapshot;
        snapshot.apply_prepared(&record, rows);
        Layout::apply_deferred_edits(&mut snapshot.layout);
        if record.edits.iter().any(|edit| matches!(edit, Edit::Seal))
            && let Some(sender) = self.committer.seal_sender.lock().take()
        {
            let _ = sender.send(snapshot.clone());
        }
        self.group.byte_count += record.estimate_bytes();
        self.group.records.push(record);
    }

    fn flush_group(&mut self) {
        if self.group.records.is_empty() {
            return;
        }
        let snapshot = self.group.snapshot.clone();
        self.committer.speculative.send_replace(Some(snapshot.clone()));
        let next = Group { records: Vec::new(), replies: Vec::new(), byte_count: 0, snapshot };
        let finished = std::mem::take(&mut self.finished);
        if finished.len() > MAX_GROUP_SIZE / 8 {
            self.committer.branch.runtime().spawn(async move { drop(finished) }).detach();
        }
        let _ = self.groups.send(std::mem::replace(&mut self.group, next));
    }
}
