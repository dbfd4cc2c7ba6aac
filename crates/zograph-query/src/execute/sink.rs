//! Delivers a result of any size in batches, and suspends the query while its consumer is behind.

pub(super) mod position;

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, timeout};
use zograph_commit::{Error, ErrorCode};

use self::position::StreamPosition;
use super::scheduler::Scheduler;
use crate::checkpoint::Checkpoint;
use crate::error::Result;
use crate::limits::MEBIBYTE;
use crate::memory::Reservation;
use crate::result_type::ResultType;
use crate::value::Value;

/// A batch ends with the first row after this time, if it has not reached its size.
const BATCH_INTERVAL: Duration = Duration::from_secs(1);
/// A query whose consumer takes no batch for this long ends, which frees its memory.
const CONSUMER_TIMEOUT: Duration = Duration::from_secs(30);

/// Consecutive rows of a result.
pub struct RowBatch {
    /// The name of each column, and its type if that does not depend on the rows.
    pub columns: Arc<[(String, Option<ResultType>)]>,
    /// The rows, each with one value per column.
    pub rows: Vec<Vec<Value>>,
    /// Whether the result ends with these rows.
    pub is_last: bool,
    /// The last position before one of these rows at which another run can start.
    pub checkpoint: Option<Checkpoint>,
    _reservation: Option<Reservation>,
}

#[derive(Clone)]
pub(crate) struct RowSink {
    /// A worker, which has a copy, must not keep the channel open.
    sender: mpsc::WeakSender<RowBatch>,
    pub(crate) columns: Arc<[(String, Option<ResultType>)]>,
    /// The size in memory at which a batch ends.
    pub(super) batch_bytes: usize,
    position: Arc<StreamPosition>,
}

impl RowSink {
    /// The usual size in memory at which a batch ends.
    pub(crate) const BATCH_BYTES: usize = 2 * MEBIBYTE;

    pub(crate) fn new(
        sender: &mpsc::Sender<RowBatch>,
        columns: Arc<[(String, Option<ResultType>)]>,
        batch_bytes: usize,
        start: Option<Checkpoint>,
    ) -> Self {
        let position = Arc::new(StreamPosition { start, alternative: 0.into() });
        Self { sender: sender.downgrade(), columns, batch_bytes, position }
    }

    /// Returns whether a batch of `byte_count` that was started at `start` is complete.
    pub(super) fn is_batch_due(byte_count: usize, max_bytes: usize, start: Instant) -> bool {
        byte_count >= max_bytes || start.elapsed() >= BATCH_INTERVAL
    }

    /// Sends a batch that is not the last. The time limit then starts again.
    pub(super) async fn send_partial(
        &self,
        rows: Vec<Vec<Value>>,
        checkpoint: Option<Checkpoint>,
        reservation: Reservation,
        scheduler: &Scheduler,
    ) -> Result<()> {
        let (columns, _reservation) = (Arc::clone(&self.columns), Some(reservation));
        scheduler.restart_timeout(CONSUMER_TIMEOUT);
        self.send_batch(RowBatch { columns, rows, is_last: false, checkpoint, _reservation })
            .await?;
        scheduler.restart_timeout(Duration::ZERO);
        Ok(())
    }

    pub(crate) async fn send_last(&self, rows: Vec<Vec<Value>>) -> Result<()> {
        let columns = Arc::clone(&self.columns);
        self.send_batch(RowBatch {
            columns,
            rows,
            is_last: true,
            checkpoint: None,
            _reservation: None,
        })
        .await
    }

    async fn send_batch(&self, batch: RowBatch) -> Result<()> {
        let send = async { self.sender.upgrade()?.send(batch).await.ok() };
        let Ok(Some(())) = timeout(CONSUMER_TIMEOUT, send).await else {
            let message = format!("the result was not read for {CONSUMER_TIMEOUT:?}");
            return Err(Error::new(ErrorCode::Unavailable, message).into());
        };
        Ok(())
    }
}
