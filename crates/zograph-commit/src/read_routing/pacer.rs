//! Limits the reads of one sender while they queue in the network, which commits need too. A replica
//! cannot see that queue. It makes no request.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};
use zograph_store::{QueueLimits, Refusal, WorkContext, WorkQueue};

const PERIOD: Duration = Duration::from_millis(100);
/// The network is congested if most answers of a period have queued for longer.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(15);
const DECREASE_FACTOR: f64 = 0.8;
/// In each period the limit rises by this share for every period since the congestion.
const ACCELERATION: f64 = 0.0015;
/// A sender with fewer reads is not the cause of a queue.
const MIN_READS_PER_S: f64 = 20.0;
/// A delay that stays constant this long at `MIN_READS_PER_S` is a longer route, not a queue.
const ROUTE_CHANGE_DURATION: Duration = Duration::from_secs(2);
const MIN_IDLE_PERIOD_COUNT: u64 = 10;
/// Bounds the routes that are kept of replicas that have exited.
const MAX_ROUTE_COUNT: usize = 256;
/// A read that has waited this long is refused.
const MAX_WAIT: Duration = Duration::from_millis(250);

pub(super) struct Pacer {
    queue: WorkQueue,
    pub(super) limit: Mutex<RateLimit>,
}

#[derive(Clone, Copy)]
struct Route {
    /// How much longer than the shortest route it takes without a queue.
    extra_time: Duration,
    /// The same for its last answer, with any queue.
    last_excess: Duration,
    last_answer: Instant,
}

#[derive(Default)]
pub(super) struct RateLimit {
    /// `None` while there is no limit.
    reads_per_s: Option<f64>,
    next_send: Option<Instant>,
    /// The transit time of the shortest route without a queue.
    min_transit_time: Option<Duration>,
    /// By the process ID of the replica.
    routes: BTreeMap<u64, Route>,
    /// The consecutive periods that have ended without a queue or a limit.
    idle_period_count: u64,
    /// Since when the network has seemed congested at `MIN_READS_PER_S`, and the queue delay then.
    min_rate_start: Option<(Instant, Duration)>,
    /// Of the last two answers.
    queue_delays: [Duration; 2],
    period_start: Option<Instant>,
    uncongested_period_count: f64,
    offered_count: u32,
    answer_count: u32,
    delayed_count: u32,
    /// The queue delay at the end of the previous period.
    previous_queue_delay: Duration,
}

impl Pacer {
    pub(super) fn new() -> Self {
        let limits = QueueLimits::with_capacity(1);
        Self { queue: WorkQueue::new(limits), limit: Mutex::default() }
    }

    /// Waits until the limit allows a read.
    pub(super) async fn admit_read(&self) -> Result<(), Refusal> {
        if self.limit.lock().record_offer() {
            let work = WorkContext {
                deadline: Some(Instant::now() + MAX_WAIT),
                ..WorkContext::get_current()
            };
            let _permit = self.queue.acquire(&work, 1).await?;
            let send_time = self.limit.lock().schedule_read();
            if send_time > Instant::now() {
                sleep_until(send_time).await;
            }
        }
        Ok(())
    }
}

impl RateLimit {
    /// Returns whether there is a limit.
    fn record_offer(&mut self) -> bool {
        self.offered_count = self.offered_count.saturating_add(1);
        self.reads_per_s.is_some()
    }

    fn schedule_read(&mut self) -> Instant {
        let now = Instant::now();
        // A timer that fires late must not lower the rate.
        let send_time = self.next_send.filter(|time| now - *time < MAX_QUEUE_DELAY).unwrap_or(now);
        self.next_send =
            self.reads_per_s.map(|rate| send_time + Duration::from_secs_f64(1.0 / rate));
        send_time
    }

    /// How long a call has recently queued on its way.
    pub(super) fn get_queue_delay(&self) -> Duration {
        let is_recent = self.period_start.is_some_and(|start| start.elapsed() < PERIOD * 10);
        if is_recent { self.queue_delays[0].min(self.queue_delays[1]) } else { Duration::ZERO }
    }

    /// Returns the part of `transit_time` that the answer of the replica `process_id` has queued for.
    fn measure_queue_delay(&mut self, process_id: u64, transit_time: Duration) -> Duration {
        if self.routes.len() > MAX_ROUTE_COUNT {
            self.routes.clear();
        }
        let min_transit_time = self.min_transit_time.unwrap_or(Duration::MAX).min(transit_time);
        self.min_transit_time = Some(min_transit_time);
        let excess = transit_time - min_transit_time;
        // Only on an idle network does a replica's first answer show the length of its route.
        let is_idle = self.idle_period_count >= MIN_IDLE_PERIOD_COUNT
            && self.queue_delays[0] <= MAX_QUEUE_DELAY;
        let extra_time = if is_idle { excess } else { Duration::ZERO };
        let last = Route { extra_time, last_excess: excess, last_answer: Instant::now() };
        let route = self.routes.entry(process_id).or_insert(last);
        *route = Route { extra_time: route.extra_time.min(excess), ..last };
        excess - route.extra_time
    }

    /// Records a round trip to the replica `process_id`, without the time that it has reported.
    /// If `has_cpu_wait`, busy threads explain its delay, so that is no evidence about the network.
    pub(super) fn record_answer(
        &mut self,
        process_id: u64,
        transit_time: Duration,
        has_cpu_wait: bool,
    ) {
        self.queue_delays =
            [self.measure_queue_delay(process_id, transit_time), self.queue_delays[0]];
        self.delayed_count += u32::from(self.queue_delays[0] > MAX_QUEUE_DELAY && !has_cpu_wait);
        self.answer_count += 1;
        let elapsed = self.period_start.get_or_insert_with(Instant::now).elapsed();
        if elapsed < PERIOD {
            return;
        }
        self.period_start = Some(Instant::now());
        let answer_count = std::mem::take(&mut self.answer_count);
        let delayed_count = std::mem::take(&mut self.delayed_count);
        let answers_per_s = f64::from(answer_count) / elapsed.as_secs_f64();
        let offered_per_s =
            f64::from(std::mem::take(&mut self.offered_count)) / elapsed.as_secs_f64();
        let queue_delay = self.queue_delays[0];
        // After a pause of a process the delays fall, so it starts no limit.
        let is_growing = (MAX_QUEUE_DELAY..=queue_delay).contains(&self.previous_queue_delay);
        let is_congested = !self.has_undelayed_route()
            && delayed_count * 2 > answer_count
            && (is_growing || self.reads_per_s.is_some());
        let is_draining = queue_delay + MAX_QUEUE_DELAY / 2 < self.previous_queue_delay;
        self.previous_queue_delay = queue_delay;
        self.reads_per_s = if is_congested && is_draining {
            self.reads_per_s
        } else if is_congested {
            self.uncongested_period_count = 0.0;
            // A growing queue lowers the rate of the answers, also of a sender that causes it.
            let has_many_reads = answers_per_s.max(offered_per_s / 2.0) > MIN_READS_PER_S;
            let first_limit = has_many_reads.then_some(answers_per_s);
            let decrease =
                |limit: f64| (limit.min(answers_per_s) * DECREASE_FACTOR).max(MIN_READS_PER_S);
            self.reads_per_s.or(first_limit).map(decrease)
        } else {
            self.uncongested_period_count += elapsed.div_duration_f64(PERIOD);
            let factor = 1.0 + ACCELERATION * self.uncongested_period_count;
            let is_in_use = |limit: &f64| *limit < offered_per_s * 2.0;
            self.reads_per_s.map(|limit| limit * factor).filter(is_in_use)
        };
        let is_idle = self.reads_per_s.is_none() && delayed_count * 2 <= answer_count;
        self.idle_period_count = if is_idle { self.idle_period_count + 1 } else { 0 };
        self.detect_route_change(is_congested, queue_delay);
    }

    /// Whether a replica's last answer is recent and has not queued. A queue that this sender fills would
    /// delay all its routes, so the others are only longer.
    fn has_undelayed_route(&self) -> bool {
        self.routes.values().any(|route| {
            route.last_answer.elapsed() < PERIOD * 10
                && route.last_excess <= route.extra_time + MAX_QUEUE_DELAY
        })
    }

    /// Ends the limit and lengthens the routes if `queue_delay` does not fall at the lowest rate.
    fn detect_route_change(&mut self, is_congested: bool, queue_delay: Duration) {
        let is_at_min_rate =
            is_congested && self.reads_per_s.is_some_and(|rate| rate <= MIN_READS_PER_S);
        let is_constant = |(_, first_delay): &(Instant, Duration)| {
            first_delay.abs_diff(queue_delay) <= MAX_QUEUE_DELAY.max(*first_delay / 2)
        };
        self.min_rate_start = is_at_min_rate.then(|| {
            self.min_rate_start.filter(is_constant).unwrap_or((Instant::now(), queue_delay))
        });
        if self.min_rate_start.is_some_and(|(start, _)| start.elapsed() >= ROUTE_CHANGE_DURATION) {
            self.routes.values_mut().for_each(|route| route.extra_time = route.last_excess);
            (self.reads_per_s, self.min_rate_start) = (None, None);
            self.previous_queue_delay = Duration::ZERO;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    /// Records 200 reads a second for `duration_ms`, and returns the limit after them.
    async fn record_reads(
        limit: &mut RateLimit,
        duration_ms: u64,
        transit_ms: u64,
        has_cpu_wait: bool,
    ) -> Option<f64> {
        for _ in 0..duration_ms / 5 {
            advance(Duration::from_millis(5)).await;
            limit.record_offer();
            limit.record_answer(1, Duration::from_millis(transit_ms), has_cpu_wait);
        }
        limit.reads_per_s
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_in_the_network_lowers_the_rate_until_it_has_drained() {
        let mut limit = RateLimit::default();
        assert_eq!(record_reads(&mut limit, 2000, 1, false).await, None);
        assert_eq!(record_reads(&mut limit, 2000, 50, false).await, Some(MIN_READS_PER_S));
        assert!(record_reads(&mut limit, 2000, 1, false).await > Some(MIN_READS_PER_S));
        assert_eq!(record_reads(&mut limit, 6000, 1, false).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_with_many_reads_and_few_answers_is_limited() {
        for (offer_count, expected) in [(1, None), (10, Some(MIN_READS_PER_S))] {
            let mut limit = RateLimit::default();
            for transit_ms in [1, 50, 100, 150] {
                advance(PERIOD).await;
                (0..offer_count).for_each(|_| _ = limit.record_offer());
                limit.record_answer(1, Duration::from_millis(transit_ms), false);
            }
            assert_eq!(limit.reads_per_s, expected, "{offer_count} reads in each period");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn one_pause_of_a_process_starts_no_limit() {
        let mut limit = RateLimit::default();
        assert_eq!(record_reads(&mut limit, 2000, 1, false).await, None);
        for transit_ms in (0..30).rev().map(|index| 1 + index * 10) {
            assert_eq!(record_reads(&mut limit, 10, transit_ms, false).await, None);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn longer_routes_start_no_limit_while_one_replica_answers_without_a_delay() {
        for replica_count in [2, 4] {
            let (mut limit, runtime) = (RateLimit::default(), zograph_store::Runtime::seeded(1));
            for _ in 0..2000 {
                advance(Duration::from_millis(10)).await;
                assert!(!limit.record_offer(), "{replica_count} replicas");
                let process_id = runtime.generate_u64() % replica_count;
                let transit_time = Duration::from_millis(if process_id == 0 { 1 } else { 26 });
                limit.record_answer(process_id, transit_time, false);
            }
        }
    }
}
