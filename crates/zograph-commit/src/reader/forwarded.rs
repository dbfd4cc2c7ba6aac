//! Answers the reads that other processes send to this one as a follower.
//!
//! Such a read resolves its version as a local one does, so it is correct even if this process is
//! behind, cut off or no longer a follower.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, OptionFuture};
use tokio::time::Instant;
use zograph_store::{Phase, RequestTimer, RequestTimes};

use super::Reader;
use crate::peer::{PeerResponse, ReadAnswer};
use crate::{Counter, ErrorCode, Result};

/// A larger answer would delay the other answers on its connection until they time out.
const MAX_ANSWER_BYTES: usize = 8 << 20;
/// The limit in the lane for large answers, whose copies occupy the threads of the connections.
const MAX_LARGE_ANSWER_BYTES: usize = 40 << 20;

/// What it costs to copy an answer to the network.
const TRANSFER_TIME_PER_BYTE: Duration = Duration::from_nanos(2);

/// A read that has waited this long for a thread is refused, which keeps the queue short. The
/// follower must be loaded too, since a pause of the process is no overload.
const MAX_QUEUE_TIME: Duration = Duration::from_millis(50);

/// A read that has taken this much thread time leaves the threads of the short ones.
const SHORT_READ_TIME: Duration = Duration::from_millis(2);

/// Further long reads are refused while all threads are busy, or all would miss their time limits.
const LONG_READS_PER_THREAD: usize = 32;

impl Reader {
    /// Runs `read` on the threads for reads, unless they are overloaded.
    pub(crate) async fn answer_forwarded_read(
        self: &Arc<Self>,
        affinity: u64,
        may_be_long: bool,
        is_large: bool,
        read: BoxFuture<'static, Result<Bytes>>,
    ) -> PeerResponse {
        let context = &self.scope.context;
        let thread_count = context.pools.thread_count;
        let is_saturated = || self.followers.load.lock().is_saturated(thread_count, Instant::now());
        let permit =
            (context.read_quota.acquire_read_permit(may_be_long || is_large)).filter(|it| {
                it.count_long_reads() <= thread_count * LONG_READS_PER_THREAD || !is_saturated()
            });
        // Large reads wait before their admission, so that a lower limit also sheds their backlog.
        let slot =
            (is_large && permit.is_some()).then(|| self.followers.large_read_slots.acquire());
        let _slot = OptionFuture::from(slot).await;
        let (reader, arrival) = (self.clone(), Instant::now());
        let advance = match is_large && permit.is_some() {
            true => self.followers.large_answers.lock().admit_read(arrival),
            false => permit.as_ref().map(|_| Duration::ZERO),
        };
        let run_read = async move {
            let now = Instant::now();
            reader.followers.large_answers.lock().record_queue_delay(now - arrival, now);
            let timer = Arc::new(RequestTimer::default());
            let read_timer = timer.clone();
            let read = Box::pin(async move { read_timer.measure_future(read).await });
            let answer = match is_large {
                // A page of rows that are in memory is built without a pause.
                true => {
                    reader
                        .scope
                        .context
                        .pools
                        .evaluations
                        .spawn(reader.clone().run_read(read, now, None))
                        .await
                }
                false => reader.run_read(read, arrival, Some(timer.clone())).await,
            };
            (answer, timer.read_times())
        };
        let (answer, times) = match advance {
            Some(_) => context.pools.reads.spawn(run_read).await,
            None => (ReadAnswer::Overloaded, RequestTimes::default()),
        };
        let cpu_time = times.get_duration(Phase::Evaluation);
        let byte_count =
            if let ReadAnswer::Answered(Ok(bytes)) = &answer { bytes.len() } else { 0 };
        let cost =
            cpu_time + TRANSFER_TIME_PER_BYTE * byte_count.min(MAX_LARGE_ANSWER_BYTES) as u32;
        let costs = (cost, advance.unwrap_or_default());
        self.followers.large_answers.lock().record_answer(byte_count, costs, Instant::now());
        let is_hot = self.record_load(affinity, cost);
        let max_bytes = if is_large { MAX_LARGE_ANSWER_BYTES } else { MAX_ANSWER_BYTES };
        let answer = if byte_count > max_bytes { ReadAnswer::TooLarge } else { answer };
        if matches!(answer, ReadAnswer::Answered(_)) {
            self.scope.increment_counter(Counter::FollowerReads);
        }
        let roster = self.peers.find_roster(Duration::MAX).unwrap_or_default();
        PeerResponse::Read {
            answer,
            is_hot,
            times,
            limit: (roster.revision, roster.max_reads_per_s),
        }
    }

    /// Returns whether the key of `affinity` is hot.
    pub(super) fn record_load(&self, affinity: u64, cpu_time: Duration) -> bool {
        let thread_count = self.scope.context.pools.thread_count;
        self.followers.load.lock().record_read(affinity, cpu_time, thread_count, Instant::now())
    }

    /// Runs `read`, which has waited for a thread since `arrival`. It moves to the evaluation threads
    /// once `timer` shows that it is not short.
    fn run_read(
        self: Arc<Self>,
        mut read: BoxFuture<'static, Result<Bytes>>,
        arrival: Instant,
        timer: Option<Arc<RequestTimer>>,
    ) -> BoxFuture<'static, ReadAnswer> {
        Box::pin(async move {
            let pools = &self.scope.context.pools;
            if arrival.elapsed() > MAX_QUEUE_TIME
                && self.followers.load.lock().is_loaded(pools.thread_count, Instant::now())
            {
                return ReadAnswer::Overloaded;
            }
            let is_long = |it: &RequestTimer| {
                it.read_times().get_duration(Phase::Evaluation) > SHORT_READ_TIME
            };
            let short_part = poll_fn(|task_context| match read.as_mut().poll(task_context) {
                Poll::Pending if timer.as_deref().is_some_and(is_long) => Poll::Ready(Ok(None)),
                poll => poll.map_ok(Some),
            });
            match self.scope.limit_read_time(short_part).await.transpose() {
                None if !self.followers.large_answers.lock().has_room(Instant::now()) => {
                    ReadAnswer::Overloaded
                }
                None => {
                    pools.evaluations.spawn(self.clone().run_read(read, Instant::now(), None)).await
                }
                Some(Err(error)) if error.code == ErrorCode::Throttled => ReadAnswer::Overloaded,
                Some(Err(error)) if error.code.is_fault() => ReadAnswer::Fault,
                Some(result) => ReadAnswer::Answered(result),
            }
        })
    }
}
