//! Bounds the reads that this process runs as a replica, over all its branches.
//!
//! The machine may also run the committer, or the senders of its writes. So the bounds fall while
//! threads wait for a processor.
//!
//! A read keeps its permit while it waits for the store or for other queries, so one [`ReadGroup`] can hold
//! all permits for seconds. Other groups of lookups may then exceed the bound.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};
use zograph_store::{
    Phase, QueueLimits, Refusal, WorkContext, WorkPermit, WorkQueue, wait_in_phase,
};

use crate::ThreadPools;

tokio::task_local! {
    /// The permit of the current read for a large answer, and how long it has waited for that.
    static LARGE_ANSWER_PERMIT: Arc<OnceCell<(WorkPermit, Duration)>>;
}

/// A read mostly waits for its head, so a thread needs about this many to be busy.
const READS_PER_THREAD: usize = 192;
/// The same for the reads whose answers may be large.
const LARGE_READS_PER_THREAD: usize = 32;
const MAX_LONG_POLL_COUNT: usize = 4096;
const MAX_WAITING_COUNT: usize = 4096;
/// A queue refuses reads while its oldest has waited this long, or four times that for large answers.
const MAX_DELAY: Duration = Duration::from_millis(250);

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const REVIEW_INTERVAL: Duration = Duration::from_millis(100);
/// The processors are contended if most samples have waited longer.
const MAX_SCHEDULING_DELAY: Duration = Duration::from_micros(900);
const DECREASE_FACTOR: f64 = 0.7;
const INCREASE_FACTOR: f64 = 1.1;
const MIN_SHARE: f64 = 0.04;
/// The same for normal reads, which mostly wait for the store. Below it, their refusals would take more
/// CPU time than their answers, and the caches would not fill.
const MIN_NORMAL_SHARE: f64 = 0.2;

/// The resource that a read mostly needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReadClass {
    /// It computes, or waits for the store.
    #[default]
    Normal,
    /// It asks for so many rows that its answer may have megabytes.
    Large,
    /// It waits for a commit.
    LongPoll,
}

/// Counts the permits of reads that wait for the same things: those of one branch and [`ReadClass`], with
/// the lookups apart from the others.
pub(crate) struct ReadGroup {
    permits: PermitCounter,
    is_lookup: bool,
}

#[derive(Default)]
struct PermitCounter(Arc<AtomicUsize>);

/// One unit of a [`PermitCounter`], until it is dropped.
struct CountGuard(Arc<AtomicUsize>);

/// Lets one read run. Dropping it admits the next.
#[must_use]
pub struct ReadPermit {
    _total_count: CountGuard,
    _group_count: CountGuard,
    _excess_count: Option<CountGuard>,
    _queue_permit: Option<WorkPermit>,
}

/// The permits of one [`ReadClass`].
struct ClassQueue {
    queue: WorkQueue,
    total: PermitCounter,
    /// The part of `total` that is not from `queue`.
    excess: PermitCounter,
}

/// One queue for each [`ReadClass`].
pub(crate) struct ReadQueues {
    normal: ClassQueue,
    large: ClassQueue,
    long_polls: ClassQueue,
    /// The reads of `large` whose answers have turned out to be large.
    large_answers: WorkQueue,
    pools: ThreadPools,
    contention: Mutex<Contention>,
}

struct Contention {
    /// The part of the full bounds that reads may use.
    share: f64,
    /// `None` while a sample waits for its thread.
    next_sample: Option<Instant>,
    last_review: Instant,
    sample_count: u32,
    delayed_count: u32,
}

impl ReadGroup {
    pub(crate) fn new(is_lookup: bool) -> Self {
        Self { permits: PermitCounter::default(), is_lookup }
    }
}

impl PermitCounter {
    fn get_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    fn increment_count(&self) -> CountGuard {
        self.0.fetch_add(1, Relaxed);
        CountGuard(self.0.clone())
    }
}

impl Drop for CountGuard {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Relaxed);
    }
}

impl ClassQueue {
    fn new(queue: WorkQueue) -> Self {
        Self { queue, total: PermitCounter::default(), excess: PermitCounter::default() }
    }

    /// A lookup passes a full queue while the excess permits, with those of its `group` counted twice, are fewer
    /// than the permits that other groups hold in the queue. So a group that has filled the queue gets none,
    /// each further one gets half of the remainder, and the total stays within twice the capacity. Further
    /// queries would overflow their own queue, which refuses them only after they have run for a while.
    async fn acquire_permit(
        &self,
        ReadGroup { permits: group, is_lookup }: &ReadGroup,
        work: &WorkContext,
    ) -> Result<ReadPermit, Refusal> {
        let (_queue_permit, _excess_count) = match self.queue.try_acquire(work, 1) {
            Some(permit) => (Some(permit), None),
            None if *is_lookup
                && group.get_count() + self.excess.get_count() * 2 < self.total.get_count() =>
            {
                (None, Some(self.excess.increment_count()))
            }
            None => (Some(self.queue.acquire(work, 1).await?), None),
        };
        let (_group_count, _total_count) = (group.increment_count(), self.total.increment_count());
        Ok(ReadPermit { _total_count, _group_count, _excess_count, _queue_permit })
    }
}

impl ReadQueues {
    pub(crate) fn new(pools: ThreadPools) -> Arc<Self> {
        let create_queue = |capacity, max_delay| {
            WorkQueue::new(QueueLimits {
                capacity,
                max_waiting_count: MAX_WAITING_COUNT,
                max_delay,
            })
        };
        let create_class = |capacity| ClassQueue::new(create_queue(capacity, MAX_DELAY));
        let now = Instant::now();
        Arc::new(Self {
            normal: create_class(pools.thread_count * READS_PER_THREAD),
            large: create_class(pools.thread_count * LARGE_READS_PER_THREAD),
            large_answers: create_queue(pools.thread_count, MAX_DELAY * 4),
            long_polls: create_class(MAX_LONG_POLL_COUNT),
            pools,
            contention: Mutex::new(Contention {
                share: 1.0,
                next_sample: Some(now),
                last_review: now,
                sample_count: 0,
                delayed_count: 0,
            }),
        })
    }

    /// Waits for a permit of `class`, which counts for `group`.
    pub(crate) async fn acquire_permit(
        &self,
        class: ReadClass,
        group: &ReadGroup,
        work: &WorkContext,
    ) -> Result<ReadPermit, Refusal> {
        let queue = match class {
            ReadClass::Normal => &self.normal,
            ReadClass::Large => &self.large,
            ReadClass::LongPoll => &self.long_polls,
        };
        queue.acquire_permit(group, work).await
    }

    pub(crate) fn has_waiting_normal_reads(&self) -> bool {
        self.normal.queue.count_waiting() > 0
    }

    /// Whether the bounds are reduced, so that more replicas would only add work to busy machines.
    pub(crate) fn is_contended(&self) -> bool {
        self.contention.lock().share < 1.0
    }

    /// Measures how long the threads for commits, which run no reads, wait for a processor.
    pub(crate) fn sample_contention(self: &Arc<Self>) {
        let start = Instant::now();
        if self.contention.lock().next_sample.take_if(|time| *time <= start).is_some() {
            let queues = self.clone();
            self.pools.commits.spawn(async move { queues.record_sample(start.elapsed()) }).detach();
        }
    }

    fn record_sample(&self, delay: Duration) {
        let (mut contention, now) = (self.contention.lock(), Instant::now());
        contention.next_sample = Some(now + SAMPLE_INTERVAL);
        contention.sample_count += 1;
        contention.delayed_count += u32::from(delay > MAX_SCHEDULING_DELAY);
        let interval_count = (now - contention.last_review).div_duration_f64(REVIEW_INTERVAL);
        if interval_count < 1.0 || contention.sample_count < 3 {
            return;
        }
        let factor = match contention.delayed_count * 2 > contention.sample_count {
            true => DECREASE_FACTOR,
            false => INCREASE_FACTOR.powf(interval_count),
        };
        let share = (contention.share * factor).clamp(MIN_SHARE, 1.0);
        *contention = Contention {
            share,
            last_review: now,
            sample_count: 0,
            delayed_count: 0,
            ..*contention
        };
        let full_capacity = self.pools.thread_count * READS_PER_THREAD;
        self.normal
            .queue
            .set_capacity((full_capacity as f64 * share.max(MIN_NORMAL_SHARE)).ceil() as usize);
    }

    /// Runs `read` on the evaluation threads, since a page of rows in memory is built without a pause. It
    /// calls [`admit_large_answer`](Self::admit_large_answer) if its answer becomes large.
    pub(crate) async fn run_large_read<T: Send + 'static>(
        &self,
        read: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (permit, start) = (Arc::new(OnceCell::new()), Instant::now());
        let output =
            self.pools.evaluations.spawn(LARGE_ANSWER_PERMIT.scope(permit.clone(), read)).await;
        if let Some((_, wait_duration)) = permit.get() {
            self.release_large_permit(
                permit.clone(),
                start.elapsed().saturating_sub(*wait_duration),
            );
        }
        output
    }

    pub(crate) fn lacks_large_answer_permit() -> bool {
        LARGE_ANSWER_PERMIT.try_with(|permit| !permit.initialized()).unwrap_or(false)
    }

    /// Waits for the permit of the current large read. Outside one it returns at once.
    pub(crate) async fn admit_large_answer(&self) -> Result<(), Refusal> {
        let Ok(permit) = LARGE_ANSWER_PERMIT.try_with(Arc::clone) else { return Ok(()) };
        let acquire_permit = async || {
            let (work, start) = (WorkContext::get_current(), Instant::now());
            let acquisition = Box::pin(self.large_answers.acquire(&work, 1));
            wait_in_phase(Phase::Queue, acquisition).await.map(|permit| (permit, start.elapsed()))
        };
        permit.get_or_try_init(acquire_permit).await.map(drop)
    }

    /// Releases the `permit` of a large answer whose read has taken `duration`. One such read fills a thread,
    /// so a reduced bound means a pause before the next.
    fn release_large_permit(&self, permit: impl Send + 'static, duration: Duration) {
        let share = self.contention.lock().share;
        let pause = duration.min(MAX_DELAY).mul_f64(1.0 / share - 1.0);
        let release = async move {
            sleep(pause).await;
            drop(permit);
        };
        self.pools.reads.spawn(release).detach();
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::time::advance;
    use zograph_store::{Priority, Runtime};

    use super::*;

    /// Records samples of `delay` for 5 s, and returns the capacity for normal reads.
    async fn measure_capacity(queues: &ReadQueues, delay: Duration) -> usize {
        for _ in 0..500 {
            advance(SAMPLE_INTERVAL).await;
            queues.record_sample(delay);
        }
        let permits =
            std::iter::from_fn(|| queues.normal.queue.try_acquire(&Priority::Read.into(), 1));
        Vec::from_iter(permits).len()
    }

    fn create_queues(thread_count: usize) -> Arc<ReadQueues> {
        let [control, commits, reads, evaluations] = [0; 4].map(Runtime::seeded);
        ReadQueues::new(ThreadPools { control, commits, reads, evaluations, thread_count })
    }

    #[tokio::test(start_paused = true)]
    async fn the_queries_of_many_branches_get_no_excess_permits() {
        let (queues, work) = (create_queues(1), Priority::Read.into());
        let groups = [false; 2].map(ReadGroup::new);
        let permits = groups.each_ref().map(|group| {
            let acquire_permit = || queues.acquire_permit(ReadClass::Normal, group, &work);
            Vec::from_iter(std::iter::from_fn(|| acquire_permit().now_or_never()?.ok()))
        });
        assert_eq!(permits.each_ref().map(Vec::len), [192, 0]);
    }

    #[tokio::test(start_paused = true)]
    async fn each_further_group_gets_half_of_the_remaining_excess_permits() {
        let (queues, work) = (create_queues(1), Priority::Read.into());
        let groups = [true; 12].map(ReadGroup::new);
        for _ in 0..2 {
            let permits = groups.each_ref().map(|group| {
                let acquire_permit = || queues.acquire_permit(ReadClass::Normal, group, &work);
                Vec::from_iter(std::iter::from_fn(|| acquire_permit().now_or_never()?.ok()))
            });
            assert_eq!(
                permits.each_ref().map(Vec::len),
                [192, 96, 48, 24, 12, 6, 3, 2, 1, 0, 0, 0]
            );
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_capacity_falls_to_a_fifth_while_threads_wait_for_a_processor_and_then_recovers() {
        let queues = create_queues(5);
        for (delay_us, expected) in [(500, (960, false)), (2000, (192, true)), (500, (960, false))]
        {
            let capacity = measure_capacity(&queues, Duration::from_micros(delay_us)).await;
            assert_eq!((capacity, queues.is_contended()), expected, "{delay_us} us");
        }
    }
}
