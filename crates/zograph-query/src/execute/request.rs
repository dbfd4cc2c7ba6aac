//! Runs one query, or all statements of a transaction, with one scheduler.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;
use zograph_commit::{Error, ErrorCode};
use zograph_table::TableStore;

use super::read_queue::Ticket;
use super::scheduler::Scheduler;
use crate::error::Result;
use crate::limits::Limits;

/// The parsing and planning of a short statement.
const WORK_UNITS_PER_STATEMENT: usize = 512;

tokio::task_local! {
    /// The scheduler of the transaction that is being polled.
    static SHARED_SCHEDULER: Arc<Scheduler>;
}

/// Gives the statements of a transaction the time slices, the position among the reads and the time
/// limit of one query.
#[derive(Default)]
pub struct SharedScheduler(Arc<Scheduler>);

impl SharedScheduler {
    /// Runs `statements` within the time of `limits`. The queries that it executes use this scheduler,
    /// and have no time limit of their own.
    pub async fn run_statements<T>(
        &self,
        tables: TableStore,
        limits: Limits,
        statements: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let statements =
            pin!(SHARED_SCHEDULER.scope(self.0.clone(), async { Ok(statements.await) }));
        let result = self.0.run_request(tables, limits, statements).await;
        result.map_err(|error| error.into_error(""))?
    }

    /// Counts the work around a statement whose result has `result_bytes`, and yields if the time slice
    /// is used up.
    pub async fn finish_statement(&self, result_bytes: usize) {
        self.0.add_bytes(result_bytes);
        self.0.add_work_and_yield(WORK_UNITS_PER_STATEMENT).await;
    }
}

/// Returns the scheduler of the current transaction, which already runs it.
pub(super) fn find_shared_scheduler() -> Option<Arc<Scheduler>> {
    SHARED_SCHEDULER.try_get().ok()
}

impl Scheduler {
    /// Runs `query` as a read of `tables`, or as a write, which the committer orders.
    pub(super) async fn run_request<T>(
        &self,
        tables: TableStore,
        limits: Limits,
        mut query: Pin<&mut impl Future<Output = Result<T>>>,
    ) -> Result<T> {
        // The longest time without any work, since the time limit has started.
        let mut start = Instant::now();
        let (mut progress_time, mut stall_duration) = (start, Duration::ZERO);
        let observed = poll_fn(|context| {
            stall_duration = stall_duration.max(progress_time.elapsed());
            let work_units = self.get_total_work();
            let poll = query.as_mut().poll(context);
            if self.get_total_work() > work_units {
                progress_time = Instant::now();
            }
            if let Some(restart) = self.find_timeout_start().filter(|it| *it != start) {
                (start, progress_time, stall_duration) = (restart, restart, Duration::ZERO);
            }
            poll.map(Ok)
        });
        let store = tables.store().clone();
        let result = if limits.counts_queueing {
            let ticket = Ticket::new(move || crate::columnar::get_read_queue(&tables));
            self.run_read(limits, Arc::new(ticket), observed).await
        } else {
            self.run_query(limits, observed).await
        };
        result.unwrap_or_else(|timeout_error| {
            let stall_duration = stall_duration.max(progress_time.elapsed());
            let cause = match store.find_error_since(start) {
                _ if limits.counts_queueing && timeout_error.get_code() == ErrorCode::Throttled => {
                    return Err(timeout_error);
                }
                _ if self.has_used_workers.load(Relaxed) => return Err(timeout_error),
                Some(error) if stall_duration > limits.timeout / 4 => error.to_string(),
                // An unanswered request becomes an error only after the limit of a write.
                _ if stall_duration > limits.timeout / 2
                    && !self.has_waited_for_keys.load(Relaxed) =>
                {
                    format!("the query waited for {} ms", stall_duration.as_millis())
                }
                _ => return Err(timeout_error),
            };
            let message = format!("the store left the query too little of its time limit: {cause}");
            Err(Error::new(ErrorCode::Unavailable, message).into())
        })
    }
}
