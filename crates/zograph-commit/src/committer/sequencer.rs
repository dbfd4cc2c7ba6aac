//! Puts requests in a serial order.
//!
//! Requests are first evaluated concurrently, each on a recent snapshot, so that parsing and cold
//! reads use all cores and delay no other request. The sequencer then checks that what a request
//! read is unchanged, evaluates it again if not, and applies its record.

use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::Committer;
use super::decision::decide_request;
use crate::branch::REQUEST_TIMEOUT;
use crate::format::{Edit, LogState, Record, StoredHead};
use crate::request::{AttemptId, Reply, Request};
use crate::state::{Layout, ReadSet};
use crate::{Counter, Error, ErrorCode, Receipt, Result, Snapshot, Transaction};

/// The most inputs that are sequenced before their records are handed to the publisher.
const MAX_GROUP_SIZE: usize = 128;

/// A request up to this size is cheap enough to evaluate again on the sequencer itself.
const MAX_INLINE_ROWS: usize = 256;
const MAX_INLINE_BYTES: usize = 32 * 1024;

/// After this many invalid evaluations, the other requests wait for the next one.
const MAX_OPTIMISTIC_ROUNDS: u32 = 3;
const EXCLUSIVE_TIMEOUT: Duration = Duration::from_secs(2);

/// An admitted attempt that has no record yet.
pub(super) struct Work {
    pub(super) id: AttemptId,
    pub(super) request: Arc<Request>,
    /// Whether the reply must travel through the log.
    pub(super) is_submitted: bool,
    pub(super) round: u32,
}

pub(super) struct Evaluation {
    base: LogState,
    outcome: Result<Receipt>,
    record: Record,
    reads: ReadSet,
}

#[expect(clippy::large_enum_variant, reason = "nearly every input is the large variant")]
pub(super) enum Input {
    Evaluated(Work, Evaluation),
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
}

pub(super) async fn run(
    committer: Arc<Committer>,
    stored: Arc<StoredHead>,
    mut inputs: mpsc::UnboundedReceiver<Input>,
    groups: mpsc::UnboundedSender<Group>,
) {
    let snapshot = match committer.branch.take_state(stored).await {
        Ok(snapshot) => snapshot,
        Err(error) => {
            tracing::warn!(branch = %committer.branch.name(), %error, "cannot load the branch");
            committer.ledger.lock().refuse_all(&error);
            return committer.begin_release();
        }
    };
    if *committer.has_ended.borrow() {
        // The epoch ended on another thread before the view was handed over.
        return committer.branch.0.view.release(committer.epoch, true);
    }
    committer.speculative.send_replace(Some(snapshot.clone()));
    committer.wake_maintenance();
    let group = Group { records: Vec::new(), replies: Vec::new(), byte_count: 0, snapshot };
    let mut sequencer = Sequencer { committer, groups, group };
    let mut buffer = Vec::new();
    while inputs.recv_many(&mut buffer, MAX_GROUP_SIZE).await > 0 {
        for input in buffer.drain(..) {
            match input {
                Input::Evaluated(work, evaluation) => sequencer.sequence(work, evaluation).await,
                Input::Echo(id, reply) => {
                    sequencer.append(Record { reply: Some((id, reply)), ..Record::default() })
                }
            }
        }
        sequencer.flush_group();
    }
}

pub(super) async fn evaluate_concurrently(committer: Arc<Committer>, work: Work) {
    let mut snapshot = committer.speculative.borrow().clone();
    if snapshot.is_none() {
        let mut speculative = committer.speculative.subscribe();
        snapshot = tokio::select! {
            biased;
            loaded = speculative.wait_for(Option::is_some) => loaded.ok().and_then(|loaded| loaded.clone()),
            () = committer.wait_for_end() => None,
        };
    }
    if let Some(snapshot) = snapshot {
        let evaluation =
            evaluate(committer.clone(), work.request.clone(), snapshot, REQUEST_TIMEOUT).await;
        let _ = committer.sequencer.send(Input::Evaluated(work, evaluation));
    }
}

async fn evaluate(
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
        Ok(Err(_)) => Err(Error::new(ErrorCode::Damaged, "the evaluation of the request panicked")),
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
    Evaluation { base, outcome, record, reads }
}

impl Sequencer {
    async fn sequence(&mut self, mut work: Work, mut evaluation: Evaluation) {
        let has_timed_out =
            matches!(&evaluation.outcome, Err(error) if error.code == ErrorCode::Unavailable);
        if !has_timed_out && !evaluation.reads.is_valid(&evaluation.base, &self.group.snapshot) {
            self.committer.branch.count(Counter::Reevaluations);
            work.round += 1;
            match Box::pin(self.evaluate_again(work, &evaluation)).await {
                Some(current) => (work, evaluation) = current,
                None => return,
            }
        }
        let Evaluation { mut outcome, mut record, .. } = evaluation;
        match &mut outcome {
            Ok(receipt) if record.commit.is_some() => {
                receipt.version = self.group.snapshot.version() + 1
            }
            Ok(receipt) if receipt.replayed => self.committer.branch.count(Counter::Replays),
            Err(Error { code: ErrorCode::Conflict | ErrorCode::ConstraintViolation, .. }) => {
                self.committer.branch.count(Counter::Conflicts);
            }
            _ => {}
        }
        let reply = Reply::Decided(outcome);
        record.reply = work.is_submitted.then(|| (work.id, reply.clone()));
        self.group.replies.push((work.id, reply));
        self.append(record);
    }

    /// Returns an evaluation on the current state, or `None` if it continues concurrently.
    async fn evaluate_again(
        &mut self,
        work: Work,
        previous: &Evaluation,
    ) -> Option<(Work, Evaluation)> {
        let committer = self.committer.clone();
        let (request, snapshot) = (work.request.clone(), self.group.snapshot.clone());
        if work.round >= MAX_OPTIMISTIC_ROUNDS {
            committer.branch.count(Counter::ExclusiveEvaluations);
            self.flush_group();
            return Some((work, evaluate(committer, request, snapshot, EXCLUSIVE_TIMEOUT).await));
        }
        let is_cheap = previous.reads.row_count <= MAX_INLINE_ROWS
            && request.get_payload_bytes() <= MAX_INLINE_BYTES;
        let mut evaluation =
            Box::pin(evaluate(committer.clone(), request, snapshot, REQUEST_TIMEOUT));
        if is_cheap && let Some(evaluation) = (&mut evaluation).now_or_never() {
            return Some((work, evaluation));
        }
        let runtime = committer.branch.runtime().clone();
        let remainder =
            async move { drop(committer.sequencer.send(Input::Evaluated(work, evaluation.await))) };
        runtime.spawn(remainder).detach();
        None
    }

    fn append(&mut self, record: Record) {
        let snapshot = &mut self.group.snapshot;
        if let Err(error) = snapshot.apply(&record) {
            panic!("a record that this process encoded does not decode: {error}");
        }
        Layout::apply_deferred_edits(&mut snapshot.layout);
        if record.edits.iter().any(|edit| matches!(edit, Edit::Seal)) {
            *self.committer.sealed.lock() = Some(snapshot.clone());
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
        let _ = self.groups.send(std::mem::replace(&mut self.group, next));
    }
}
