//! One evaluation of a request: its decision on a snapshot, as a record that is ready to append.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::Poll;

use futures::FutureExt;
use tokio::time::{Instant, timeout_at};
use zograph_table::TreeId;

use super::attempt_timer::AttemptTimer;
use super::reservations::Ticket;
use super::{Committer, spill};
use crate::format::AttemptId;
use crate::format::{Control, LogState, Record};
use crate::operations::{Request, decide_request, find_replay};
use crate::state::{
    CheckpointReads, LeaseRequest, Meter, PreparedRows, ReadSet, RowUpdate, Validity,
};
use crate::{
    Error, ErrorCode, MAX_COMMIT_BYTES, Receipt, Result, Snapshot, Transaction, compute_digest,
};

/// A decoded payload takes about this many times its encoded size.
const PAYLOAD_EXPANSION: usize = 4;

/// A logged record is encoded, compressed and copied into the intents that are being put.
const LOGGED_COPY_COUNT: usize = 4;

/// Spilled rows are encoded, and then pass through the buffers of fragments, which have a limit.
const SPILLED_COPY_COUNT: usize = 2;
const MAX_SPILL_BUFFER_BYTES: usize = MAX_COMMIT_BYTES / 4 * 5;

/// An admitted attempt that has no record yet.
pub(super) struct QueuedRequest {
    pub(super) id: AttemptId,
    pub(super) ticket: Ticket,
    pub(super) request: Arc<Request>,
    /// Whether the reply must travel through the log.
    pub(super) came_through_store: bool,
    pub(super) timer: Arc<AttemptTimer>,
    /// When its evaluation is given up.
    pub(super) deadline: Instant,
    /// When its sender stops waiting, apart from the time that the attempt took to arrive.
    pub(super) sender_deadline: Instant,
    /// The number of evaluations that other records invalidated.
    pub(super) loss_count: u32,
    /// The number of evaluations that met a missing file.
    pub(super) retry_count: usize,
    /// The trees that changed outside the request's reservation, which now covers them whole.
    pub(super) contended_trees: Vec<TreeId>,
    /// Whether a replica has been asked to make its reads.
    pub(super) was_delegated: bool,
    /// The results of that replica, which every evaluation uses.
    pub(super) checkpoint_reads: Option<Arc<CheckpointReads>>,
}

pub(super) struct Evaluation {
    /// The latest state at which `reads` were checked.
    base: LogState,
    /// The result of that check.
    validity: Validity,
    pub(super) outcome: Result<Receipt>,
    pub(super) record: Record,
    pub(super) rows: PreparedRows,
    pub(super) reads: ReadSet,
    pub(super) lease_request: Option<Box<LeaseRequest>>,
    /// They have been applied to the values at `base`.
    row_updates: Vec<RowUpdate>,
    /// Whether the outcome may depend on any job or bulk edit, rather than on the rows alone.
    pub(super) depends_on_control: bool,
    /// Holds the memory of the record until it is published.
    pub(super) meter: Arc<Meter>,
}

impl Evaluation {
    /// Whether a fault has ended the evaluation, so that it says nothing about any state.
    pub(super) fn is_fault(&self) -> bool {
        self.outcome.as_ref().is_err_and(|error| error.code.is_fault())
    }

    /// Discards the effects, and makes `error`, which must be a fault, the outcome.
    pub(super) fn decline(&mut self, error: Error) {
        assert!(error.code.is_fault(), "a decision cannot be replaced by {error}");
        (self.outcome, self.record, self.rows) =
            (Err(error), Record::default(), PreparedRows::default());
        self.row_updates.clear();
        self.meter.release_memory();
    }

    /// Whether `request` would have this evaluation on `current`, the newest state, once its row
    /// updates are applied to that state, which this does.
    pub(super) fn check_validity(&mut self, request: &Request, current: &Snapshot) -> Validity {
        let validity = match self.validity {
            Validity::Valid if self.has_same_control(request, current.get_control()) => {
                self.reads.check_memtables(&self.base, current)
            }
            Validity::Valid => Validity::Invalid(None),
            validity => validity,
        };
        if validity != Validity::Valid {
            return validity;
        }
        for update in &mut self.row_updates {
            if let Some(value) = update.find_later_value(self.base.version, current)
                && !update.rebase_value(value, &mut self.record, &mut self.rows, &mut self.reads)
            {
                return Validity::Invalid(None);
            }
        }
        Validity::Valid
    }

    /// Like [`Self::check_validity`], for any later state. It never returns `Unknown`.
    async fn check_all_layers(&mut self, current: &Snapshot) -> Result<Validity> {
        let validity = self.reads.check_all_layers(&self.base, current, &self.meter).await?;
        if validity != Validity::Valid || self.base.version == current.version() {
            return Ok(validity);
        }
        for update in &mut self.row_updates {
            if let Some(value) = update.read_later_value(self.base.version, current).await?
                && !update.rebase_value(value, &mut self.record, &mut self.rows, &mut self.reads)
            {
                return Ok(Validity::Invalid(None));
            }
        }
        Ok(Validity::Valid)
    }

    /// Checks the reads of a heavy evaluation up to the present state, so that the sequencer has
    /// only the last few commits to check, and a checkpoint invalidates nothing.
    pub(super) async fn advance_base(&mut self, committer: &Committer, request: &Request) {
        let Some(current) = committer.speculative.borrow().clone() else { return };
        if self.validity != Validity::Valid || self.is_fault() {
            return;
        }
        if !self.has_same_control(request, current.get_control()) {
            self.validity = Validity::Invalid(None);
            return;
        }
        match self.check_all_layers(&current).await {
            Ok(validity) => (self.validity, self.base) = (validity, current.state),
            Err(error) => self.decline(error),
        }
    }

    /// A write without a job and without edits depends only on the liveness of the branch, on a job
    /// that holds its write ID, and, if it is spilled, on the bounds.
    fn has_same_control(&self, request: &Request, current: &Control) -> bool {
        let base = &*self.base.control;
        if base.revision == current.revision {
            return true;
        }
        let Some(write) = request.get_write().filter(|_| !self.depends_on_control) else {
            return false;
        };
        let hash = Some(compute_digest(&write.write_id));
        (base.is_live, base.bounds) == (current.is_live, current.bounds)
            && base.jobs.iter().chain(&current.jobs).all(|job| job.write_id_hash != hash)
    }
}

fn create_timeout_error() -> Error {
    Error::new(ErrorCode::Unavailable, "the request was not evaluated in time")
}

/// Evaluates `request` on `snapshot`. Once `meter` is heavy, the future is pending until its driver
/// starts a slice.
pub(super) async fn evaluate_request(
    committer: Arc<Committer>,
    request: Arc<Request>,
    snapshot: Snapshot,
    meter: Arc<Meter>,
    deadline: Instant,
) -> Evaluation {
    let base = snapshot.state.clone();
    // The steps of jobs and maintenance are small, and must not be refused for memory.
    let write_meter = request.get_write().map(|_| meter.clone());
    let mut transaction = Transaction::with_meter(snapshot, write_meter);
    meter.add_memory(request.get_payload_bytes() * PAYLOAD_EXPANSION);
    let max_logged_bytes = committer.scope.context.options.max_logged_commit_bytes;
    let decision = async {
        transaction.check_size()?;
        let wait_for_shedding =
            poll_fn(|_| if meter.is_shed.load(Relaxed) { Poll::Ready(()) } else { Poll::Pending });
        let receipt = tokio::select! {
            biased;
            () = wait_for_shedding => {
                let message = "earlier writes occupy the committer's threads until this one would time out";
                return Err(Error::new(ErrorCode::Throttled, message));
            }
            receipt = decide_request(&committer.scope, &request, &mut transaction) => receipt?,
        };
        let written_bytes = transaction.count_written_bytes();
        meter.add_memory(match written_bytes <= max_logged_bytes {
            true => written_bytes * LOGGED_COPY_COUNT,
            false => (written_bytes * SPILLED_COPY_COUNT).min(MAX_SPILL_BUFFER_BYTES),
        });
        transaction.check_size()?;
        Ok(receipt)
    };
    let mut outcome = match timeout_at(deadline, AssertUnwindSafe(decision).catch_unwind()).await {
        Ok(Ok(outcome)) => outcome,
        Ok(Err(_)) => {
            Err(Error::new(ErrorCode::Internal, "the evaluation of the request panicked"))
        }
        Err(_) => Err(create_timeout_error()),
    };
    let mut lease_request = None;
    if let Err(error) = &outcome {
        let (code, needs_new_plan) = (error.code, error.needs_new_plan());
        transaction.discard_effects();
        if needs_new_plan {
            lease_request = transaction.take_lease_request();
            // Later commits cannot make a plan current again. With its reads, the write would lose
            // to them, and stop their writers for a second evaluation that has the same outcome.
            transaction = Transaction::with_meter(transaction.snapshot().clone(), None);
        }
        meter.release_memory();
        // These errors can end an evaluation before it has read the write-ID index.
        if needs_new_plan || code == ErrorCode::LimitExceeded || code.is_fault() {
            let lookup = Box::pin(timeout_at(
                deadline,
                find_replay(&committer.scope, &request, &transaction),
            ))
            .await;
            match lookup.unwrap_or_else(|_| Err(create_timeout_error())) {
                Ok(Some(replay)) => outcome = replay,
                Err(error) if !code.is_fault() => outcome = Err(error),
                _ => {}
            }
        }
    }
    meter.subtract_memory(request.get_payload_bytes() * PAYLOAD_EXPANSION);
    let is_spilled =
        transaction.commit.is_some() && transaction.count_written_bytes() > max_logged_bytes;
    if is_spilled {
        meter.mark_heavy();
    }
    meter.wait_for_slice().await;
    let depends_on_control = !transaction.edits.is_empty()
        || request.get_write().is_none_or(|write| write.job.is_some());
    let logs_rows = transaction.commit.is_some() && !is_spilled && transaction.edits.is_empty();
    let row_updates = if logs_rows { transaction.take_row_updates() } else { Vec::new() };
    let (record, reads) = transaction.finish();
    let (validity, rows) = (Validity::Valid, PreparedRows::default());
    let mut evaluation = Evaluation {
        base,
        validity,
        outcome,
        record,
        rows,
        reads,
        lease_request,
        row_updates,
        depends_on_control,
        meter,
    };
    if is_spilled {
        evaluation.advance_base(&committer, &request).await;
    }
    if is_spilled && evaluation.validity == Validity::Valid {
        let spill = spill::spill_rows(&committer, &mut evaluation.record, &evaluation.base);
        match Box::pin(timeout_at(deadline, spill)).await {
            Ok(Ok(())) => evaluation.meter.release_memory(),
            Ok(Err(error)) => evaluation.decline(error),
            Err(_) => {
                let message = "the rows of the write were not stored in time";
                evaluation.decline(Error::new(ErrorCode::Unavailable, message));
            }
        }
    }
    evaluation.rows = PreparedRows::from_record(&evaluation.record).unwrap_or_else(|error| {
        panic!("a record that this process encoded does not decode: {error}")
    });
    if evaluation.meter.is_heavy() {
        Box::pin(evaluation.advance_base(&committer, &request)).await;
    }
    evaluation
}
