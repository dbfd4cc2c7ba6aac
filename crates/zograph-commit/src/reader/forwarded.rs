//! Answers the reads that other processes send to this one as a follower.
//!
//! Such a read resolves its version as a local one does, so it is correct even if this process is
//! behind, cut off or no longer a follower.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::BoxFuture;
use tokio::time::Instant;

use super::Reader;
use crate::peer::{PeerResponse, ReadAnswer};
use crate::{Counter, ErrorCode, Result};

/// A larger answer would delay the other answers on its connection until they time out.
const MAX_ANSWER_BYTES: usize = 8 << 20;

/// What it costs to copy an answer to the network.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(2);

/// A read that has waited this long for a thread is refused, which keeps the queue short. The
/// follower must be loaded too, since a pause of the process is no overload.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(50);

/// A read that has taken this much thread time leaves the threads of the short ones.
const SHORT_READ_TIME: Duration = Duration::from_millis(2);

impl Reader {
    /// Runs `read` on the threads for reads, unless they are overloaded.
    pub(crate) async fn answer_forwarded_read(
        self: &Arc<Self>,
        affinity: u64,
        read: BoxFuture<'static, Result<Bytes>>,
    ) -> PeerResponse {
        let context = &self.scope.context;
        let (answer, cpu_time) = match context.read_quota.acquire_read_permit() {
            Some(_permit) => {
                context.pools.reads.spawn(self.clone().run_read(read, SHORT_READ_TIME)).await
            }
            None => (ReadAnswer::Overloaded, Duration::ZERO),
        };
        if matches!(answer, ReadAnswer::Answered(_)) {
            self.scope.increment_counter(Counter::FollowerReads);
        }
        let byte_count =
            if let ReadAnswer::Answered(Ok(bytes)) = &answer { bytes.len() } else { 0 };
        let is_hot =
            self.record_load(affinity, cpu_time + TRANSFER_TIME_PER_BYTE * byte_count as u32);
        let roster = self.peers.find_roster(Duration::MAX).unwrap_or_default();
        PeerResponse::Read { answer, is_hot, limit: (roster.revision, roster.max_reads_per_s) }
    }

    /// Returns whether the key of `affinity` is hot.
    pub(super) fn record_load(&self, affinity: u64, cpu_time: Duration) -> bool {
        let thread_count = self.scope.context.pools.thread_count;
        self.followers.load.lock().record_read(affinity, cpu_time, thread_count, Instant::now())
    }

    /// Returns the answer, and the time for which `read` has occupied a thread. After `slice` of that
    /// time it moves to the evaluation threads.
    fn run_read(
        self: Arc<Self>,
        mut read: BoxFuture<'static, Result<Bytes>>,
        slice: Duration,
    ) -> BoxFuture<'static, (ReadAnswer, Duration)> {
        let arrival = Instant::now();
        Box::pin(async move {
            let (pools, mut cpu_time) = (&self.scope.context.pools, Duration::ZERO);
            if arrival.elapsed() > MAX_QUEUE_TIME
                && self.followers.load.lock().is_loaded(pools.thread_count, Instant::now())
            {
                return (ReadAnswer::Overloaded, cpu_time);
            }
            let metered_read = poll_fn(|task_context| {
                let start = Instant::now();
                let poll = read.as_mut().poll(task_context);
                cpu_time += start.elapsed();
                match poll {
                    Poll::Pending if cpu_time > slice => Poll::Ready(Ok(None)),
                    poll => poll.map_ok(Some),
                }
            });
            let answer = match self.scope.limit_read_time(metered_read).await.transpose() {
                None => {
                    let remainder = self.clone().run_read(read, Duration::MAX);
                    let (answer, later_time) = pools.evaluations.spawn(remainder).await;
                    return (answer, cpu_time + later_time);
                }
                Some(Ok(answer)) if answer.len() > MAX_ANSWER_BYTES => ReadAnswer::TooLarge,
                Some(Err(error)) if error.code == ErrorCode::Throttled => ReadAnswer::Overloaded,
                Some(Err(error)) if error.code.is_fault() => ReadAnswer::Fault,
                Some(result) => ReadAnswer::Answered(result),
            };
            (answer, cpu_time)
        })
    }
}
