//! Cooperative yielding, and the time limit.
//!
//! A query shares its threads with commits. It counts its work, and after about a millisecond of
//! it every part of the query returns `Pending` until the runtime has run other tasks.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use zograph_store::read_queued_duration;

use crate::error::{Reason, Result};
use crate::limits::Limits;

/// A unit is about one row in one operator, or 100 to 200 ns.
const WORK_UNITS_PER_SLICE: usize = 4_096;
const BYTES_PER_WORK_UNIT: usize = 256;

#[derive(Default)]
pub(crate) struct Scheduler {
    /// The work since the query was last polled. One task updates it, so it needs no atomic add.
    work_units: AtomicUsize,
    /// The work before that.
    earlier_work_units: AtomicUsize,
    /// The futures that wait in all [`super::concurrent`] queues.
    pub(super) queued_count: AtomicUsize,
    /// The time from which the time limit counts, if that is not the start of the query.
    timeout_start: Mutex<Option<Instant>>,
}

impl Scheduler {
    pub(super) fn add_work(&self, work_units: usize) {
        self.work_units.store(self.work_units.load(Relaxed) + work_units, Relaxed);
    }

    pub(super) fn get_total_work(&self) -> usize {
        self.earlier_work_units.load(Relaxed) + self.work_units.load(Relaxed)
    }

    pub(super) fn add_bytes(&self, byte_count: usize) {
        self.add_work(byte_count / BYTES_PER_WORK_UNIT);
    }

    /// Returns `Pending`, and schedules a wake-up, if the time slice is used up.
    pub(super) fn poll_slice(&self, context: &mut Context<'_>) -> Poll<()> {
        if self.work_units.load(Relaxed) < WORK_UNITS_PER_SLICE {
            return Poll::Ready(());
        }
        // Unlike an immediate wake-up, `yield_now` lets the runtime poll its sockets and timers.
        let _ = pin!(tokio::task::yield_now()).poll(context);
        zograph_store::record_wait(zograph_store::Phase::Queue);
        Poll::Pending
    }

    /// Counts work, and yields if the time slice is used up.
    pub(super) fn add_work_and_yield(&self, work_units: usize) -> impl Future<Output = ()> + Send {
        self.add_work(work_units);
        poll_fn(|context| self.poll_slice(context))
    }

    /// Makes the time limit start again after `delay`, for a query of any size that makes progress.
    pub(super) fn restart_timeout(&self, delay: Duration) {
        *self.timeout_start.lock() = Some(Instant::now() + delay);
    }

    /// Runs `work`, with a new time slice at each poll.
    pub(super) async fn run_in_slices<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let poll_slice = |context: &mut Context<'_>| {
            self.earlier_work_units.store(self.get_total_work(), Relaxed);
            self.work_units.store(0, Relaxed);
            work.as_mut().poll(context)
        };
        poll_fn(poll_slice).await
    }

    /// Runs `query` in slices, until its time limit.
    pub(super) async fn run_query<T>(
        &self,
        Limits { timeout, counts_queueing, .. }: Limits,
        query: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let query = pin!(query);
        let mut sliced = pin!(self.run_in_slices(query));
        let (first_start, earlier_queueing) = (Instant::now(), read_queued_duration());
        let compute_deadline = || {
            let start = self.timeout_start.lock().unwrap_or(first_start);
            match counts_queueing {
                true => start + timeout,
                false => start + timeout + read_queued_duration().saturating_sub(earlier_queueing),
            }
        };
        while Instant::now() < compute_deadline() {
            // A restart can also bring the deadline forward.
            let check_time = compute_deadline().min(Instant::now() + timeout);
            if let Ok(result) = tokio::time::timeout_at(check_time, &mut sliced).await {
                return result;
            }
        }
        Reason::LimitExceeded.fail(format!(
            "the query exceeded its time limit of {timeout:?}; EXPLAIN shows whether it scans a table"
        ))
    }
}
