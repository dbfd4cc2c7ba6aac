//! Limits the rate of a branch's reads to what leaves its commits undelayed. It makes no request.
//!
//! Reads share processors, network links and the store with commits, and a queue can form in any of
//! them. So the committer measures the queueing on the two paths that a commit takes: from the
//! senders, and to the store. It lowers the limit while there is some, and raises it otherwise.
//! Each sender enforces its share. `journal/read-admission.md` has the measurements.

use std::time::Duration;

use tokio::time::Instant;

use super::ROSTER_INTERVAL;
use crate::peer::{ReadRate, Roster};

/// The limit of a branch that has few reads.
const INITIAL_READS_PER_S: f64 = 4000.0;
/// A surge costs each sender a connection to each follower. So until reads have caused congestion,
/// the limit is at least this, divided by the number of senders.
const UNTESTED_READS_PER_S: f64 = 400_000.0;
/// The limit while a committer with an empty cache has a backlog of commits.
const COLD_READS_PER_S: f64 = 200.0;
/// The limit stays within this multiple of the offered rate, so that a surge finds it near.
const HEADROOM: f64 = 2.0;

/// A path is congested if its delay exceeds its minimum by this much.
const MAX_QUEUE_DELAY: Duration = Duration::from_millis(15);
/// The network is congested if this share of the calls is delayed.
const MAX_DELAYED_PERCENT: u32 = 10;
/// The minimum of fewer latencies of the store says nothing about a queue.
const MIN_STORE_SAMPLE_COUNT: u32 = 8;
/// A minimum is forgotten after one to two of these, since clocks drift and routes change.
const MINIMUM_PERIOD: Duration = Duration::from_secs(10);

/// The limit rises by at most this factor a second.
const MAX_GROWTH: f64 = 1.6;
const DECREASE_FACTOR: f64 = 0.85;
/// A decrease needs this long to reach the senders and to show.
const DECREASE_INTERVAL: Duration = Duration::from_millis(450);
/// As in TCP CUBIC, the limit returns to the rate that caused congestion in this time, and passes it slowly.
const RECOVERY_TIME: Duration = Duration::from_secs(3);
const CONGESTION_MEMORY: Duration = Duration::from_secs(30);
/// Reads that take less than this on all followers together are not the cause of a queue.
const MIN_LIMITED_MILLICORES: f64 = 1000.0;
/// Followers that take longer have a backlog, usually of cold blocks, so the limit does not rise.
const MAX_MEAN_READ_TIME: Duration = Duration::from_millis(150);
/// It falls if the backlog has this many reads, and outlasts a takeover, which has the same effect.
const MIN_LIMITED_BACKLOG: f64 = 1000.0;
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);

/// The gets of intents by processes that load the branch. It is a third of S3's limit for one prefix.
const LOADED_INTENTS_PER_S: f64 = 1800.0;
const LOAD_BURST: Duration = Duration::from_millis(500);
/// While the paths are congested, a load counts this many times.
const CONGESTED_LOAD_WEIGHT: f64 = 4.0;

/// A sender admits this many reads at once beyond half a second of its share.
const BURST_READ_COUNT: f64 = 8.0;

/// Separates the queueing in a series of delays from their constant part, which may include the
/// offset between two clocks.
#[derive(Clone, Copy)]
pub(super) struct DelayFilter {
    /// In microseconds, of the present period and the previous one.
    minimums: [i64; 2],
    period_start: Instant,
}

impl DelayFilter {
    pub(super) fn new(now: Instant) -> Self {
        Self { minimums: [i64::MAX; 2], period_start: now }
    }

    /// Returns the excess of `delay_us` over the recent minimum.
    pub(super) fn extract_queue_delay(&mut self, delay_us: i64, now: Instant) -> Duration {
        if now - self.period_start >= MINIMUM_PERIOD {
            (self.minimums, self.period_start) = ([i64::MAX, self.minimums[0]], now);
        }
        self.minimums[0] = self.minimums[0].min(delay_us);
        Duration::from_micros(delay_us.abs_diff(self.minimums[0].min(self.minimums[1])))
    }
}

/// The samples since the last review.
#[derive(Default)]
struct Samples {
    call_count: u32,
    delayed_call_count: u32,
    store_count: u32,
    delayed_store_count: u32,
}

/// The sums of what senders and followers have reported.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    /// The reads that are offered.
    pub(super) reads_per_s: f64,
    pub(super) sender_count: usize,
    /// The short reads that wait for a follower.
    pub(super) pending_count: f64,
    /// The CPU that the admitted reads take on the followers.
    pub(super) millicores: f64,
}

struct Decrease {
    time: Instant,
    congested_reads_per_s: f64,
    /// The time since then in which the limit could rise.
    recovered_time: Duration,
}

/// The committer's limit on the reads of all processes.
pub(super) struct ReadLimit {
    reads_per_s: f64,
    samples: Samples,
    store_delay: DelayFilter,
    last_store_latency: Duration,
    last_review: Instant,
    /// When the admitted loads would end at their average rate.
    loads_end: Instant,
    last_decrease: Option<Decrease>,
    backlog_start: Option<Instant>,
    /// As of the last review. One review alone causes no decrease, since a checkpoint can cause it.
    pub(super) is_congested: bool,
}

impl ReadLimit {
    pub(super) fn new(inherited_reads_per_s: Option<f64>, now: Instant) -> Self {
        Self {
            reads_per_s: inherited_reads_per_s
                .filter(|it| *it > 0.0 && it.is_finite())
                .unwrap_or(INITIAL_READS_PER_S),
            samples: Samples::default(),
            store_delay: DelayFilter::new(now),
            last_store_latency: Duration::ZERO,
            last_review: now,
            loads_end: now,
            last_decrease: None,
            backlog_start: None,
            is_congested: false,
        }
    }

    /// Lowers the limit to that of a cold start.
    pub(super) fn restart_growth(&mut self, now: Instant) {
        self.reads_per_s = self.reads_per_s.min(COLD_READS_PER_S);
        self.grow_from_present_limit(now);
    }

    /// Makes the limit apply even if it is below that of a branch that has had no congestion.
    pub(super) fn grow_from_present_limit(&mut self, now: Instant) {
        let (congested_reads_per_s, recovered_time) = (f64::INFINITY, Duration::ZERO);
        self.last_decrease = Some(Decrease { time: now, congested_reads_per_s, recovered_time });
    }

    /// Whether a queue stems from the cold start, so that the present rate is no measure of capacity.
    fn is_at_cold_limit(&self) -> bool {
        self.reads_per_s <= COLD_READS_PER_S
            && self.last_decrease.as_ref().is_some_and(|it| it.congested_reads_per_s.is_infinite())
    }

    pub(super) fn get_reads_per_s(&self, sender_count: usize) -> f64 {
        match self.last_decrease {
            Some(_) => self.reads_per_s,
            None => self.reads_per_s.max(UNTESTED_READS_PER_S / sender_count.max(1) as f64),
        }
    }

    /// Admits a load of `intent_count` intents, unless recent loads have used up their rate.
    pub(super) fn admit_load(&mut self, intent_count: usize, now: Instant) -> bool {
        let has_room = self.loads_end - now < LOAD_BURST;
        if has_room {
            let weight = if self.is_congested { CONGESTED_LOAD_WEIGHT } else { 1.0 };
            let duration_s = (intent_count as f64 / LOADED_INTENTS_PER_S).min(1.0) * weight;
            self.loads_end = self.loads_end.max(now) + Duration::from_secs_f64(duration_s);
        }
        has_room
    }

    /// Records how long a call has queued on its way to the committer.
    pub(super) fn record_call(&mut self, queue_delay: Duration) {
        self.samples.call_count += 1;
        self.samples.delayed_call_count += u32::from(queue_delay > MAX_QUEUE_DELAY);
    }

    /// Records the latency of the committer's latest read of the head, unless it already has.
    pub(super) fn record_store_latency(&mut self, latency: Duration, now: Instant) {
        if std::mem::replace(&mut self.last_store_latency, latency) != latency {
            let delay = self.store_delay.extract_queue_delay(latency.as_micros() as i64, now);
            self.samples.store_count += 1;
            self.samples.delayed_store_count += u32::from(delay > MAX_QUEUE_DELAY);
        }
    }

    /// Adjusts the limit, a few times a second.
    pub(super) fn review_limit(&mut self, demand: Demand, now: Instant) {
        let elapsed = (now - std::mem::replace(&mut self.last_review, now)).min(ROSTER_INTERVAL);
        let Samples { call_count, delayed_call_count, store_count, delayed_store_count } =
            std::mem::take(&mut self.samples);
        // The store's latency varies widely, so only a rise of its minimum shows a queue.
        let is_congested = delayed_call_count > (call_count * MAX_DELAYED_PERCENT / 100).max(1)
            || store_count >= MIN_STORE_SAMPLE_COUNT && delayed_store_count == store_count;
        let was_congested = std::mem::replace(&mut self.is_congested, is_congested);
        let admitted_per_s = self.get_reads_per_s(demand.sender_count).min(demand.reads_per_s);
        let has_backlog = demand.pending_count > admitted_per_s * MAX_MEAN_READ_TIME.as_secs_f64();
        self.backlog_start = (has_backlog && demand.pending_count > MIN_LIMITED_BACKLOG)
            .then(|| self.backlog_start.unwrap_or(now));
        if is_congested || has_backlog {
            if (is_congested && was_congested
                || self.backlog_start.is_some_and(|start| now - start > MAX_BACKLOG_DURATION))
                && demand.millicores >= MIN_LIMITED_MILLICORES
                && !self.is_at_cold_limit()
                && self.last_decrease.as_ref().is_none_or(|it| now - it.time >= DECREASE_INTERVAL)
            {
                let congested_reads_per_s = admitted_per_s.max(1.0);
                self.reads_per_s = congested_reads_per_s * DECREASE_FACTOR;
                self.last_decrease = Some(Decrease {
                    time: now,
                    congested_reads_per_s,
                    recovered_time: Duration::ZERO,
                });
            }
        } else {
            self.raise_limit(demand.reads_per_s, elapsed);
        }
    }

    fn raise_limit(&mut self, offered_per_s: f64, elapsed: Duration) {
        self.last_decrease.take_if(|decrease| decrease.recovered_time >= CONGESTION_MEMORY);
        let cubic_limit = self.last_decrease.as_mut().map_or(f64::MAX, |decrease| {
            decrease.recovered_time += elapsed;
            let offset = decrease.recovered_time.div_duration_f64(RECOVERY_TIME) - 1.0;
            decrease.congested_reads_per_s * (1.0 + (1.0 - DECREASE_FACTOR) * offset.powi(3))
        });
        let useful_limit = (offered_per_s * HEADROOM).max(INITIAL_READS_PER_S);
        // It falls gradually too, since a successor does not know the offered rate at first.
        let step = MAX_GROWTH.powf(elapsed.as_secs_f64());
        self.reads_per_s =
            cubic_limit.min(useful_limit).clamp(self.reads_per_s / step, self.reads_per_s * step);
    }
}

/// One sender's share of the limit, as a leaky bucket.
#[derive(Default)]
pub(super) struct ReadBucket {
    limit: ReadRate,
    level: f64,
    last_update: Option<Instant>,
}

impl ReadBucket {
    pub(super) fn record_limit(&mut self, limit: ReadRate) {
        if limit.0 >= self.limit.0 {
            self.limit = limit;
        }
    }

    /// Admits a read of a sender that has reported `reads_per_s` to the author of `roster`. Its share
    /// follows its rate, but is at least an equal one.
    pub(super) fn try_admit(&mut self, roster: &Roster, reads_per_s: u32, now: Instant) -> bool {
        let share = (f64::from(reads_per_s) / roster.reads_per_s.max(1) as f64)
            .clamp(1.0 / f64::from(roster.sender_count.max(1)), 1.0);
        self.record_limit((roster.revision, roster.max_reads_per_s));
        let rate = self.limit.1 * share;
        let elapsed = self.last_update.replace(now).map_or(Duration::ZERO, |time| now - time);
        self.level = (self.level - rate * elapsed.as_secs_f64()).max(0.0);
        // A share that has shrunk must not leave a debt that takes long to drain.
        self.level = self.level.min(rate * 0.75 + BURST_READ_COUNT + 1.0);
        let has_room = self.level < rate / 2.0 + BURST_READ_COUNT;
        self.level += f64::from(has_room);
        has_room
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const REVIEW_INTERVAL: Duration = Duration::from_millis(250);
    const DEMAND: Demand =
        Demand { reads_per_s: 50_000.0, sender_count: 400, pending_count: 0.0, millicores: 5000.0 };

    /// Returns the limit after each review of `duration_s` seconds. `record_samples` gets the limit.
    fn run_reviews(
        limit: &mut ReadLimit,
        demand: Demand,
        duration_s: u32,
        record_samples: impl Fn(&mut ReadLimit, f64, Instant),
    ) -> Vec<f64> {
        Vec::from_iter((0..duration_s * 4).map(|_| {
            let now = limit.last_review + REVIEW_INTERVAL;
            record_samples(limit, limit.reads_per_s, now);
            limit.review_limit(demand, now);
            limit.get_reads_per_s(demand.sender_count)
        }))
    }

    fn delay_calls(limit: &mut ReadLimit, is_delayed: bool) {
        (0..100).for_each(|_| limit.record_call(MAX_QUEUE_DELAY * 2 * u32::from(is_delayed)));
    }

    #[test]
    fn the_limit_stays_near_the_capacity_of_the_network_or_the_store() {
        for (capacity, is_store) in [(900.0, false), (20_000.0, false), (20_000.0, true)] {
            let mut limit = ReadLimit::new(None, Instant::now());
            let limits = run_reviews(&mut limit, DEMAND, 60, |limit, rate, now| {
                delay_calls(limit, !is_store && rate > capacity);
                let queue_ms = if is_store && rate > capacity { 40 } else { 0 };
                for latency_ms in (5..100).step_by(9) {
                    limit.record_store_latency(Duration::from_millis(latency_ms + queue_ms), now);
                }
            });
            let is_near = |rate: &f64| (0.8..1.1).contains(&(rate / capacity));
            assert!(limits[40..].iter().all(is_near), "{capacity}: {limits:?}");
        }
    }

    #[test]
    fn light_reads_are_not_cut_and_a_small_backlog_only_stops_the_growth() {
        let light = Demand { millicores: 400.0, ..DEMAND };
        let backlog = Demand { pending_count: 900.0, ..DEMAND };
        for (demand, is_delayed) in [(light, true), (backlog, false)] {
            let mut limit = ReadLimit::new(None, Instant::now());
            let limits = run_reviews(&mut limit, demand, 5, |it, _, _| delay_calls(it, is_delayed));
            assert_eq!(limits, [INITIAL_READS_PER_S; 20]);
        }
    }

    #[test]
    fn a_large_backlog_lowers_the_limit_once_it_has_outlasted_a_takeover() {
        let (mut limit, demand) =
            (ReadLimit::new(None, Instant::now()), Demand { pending_count: 4000.0, ..DEMAND });
        let limits = run_reviews(&mut limit, demand, 4, |it, _, _| delay_calls(it, false));
        assert_eq!(limits[..8], [INITIAL_READS_PER_S; 8]);
        assert!(limits[15] < INITIAL_READS_PER_S * 0.65, "{limits:?}");
    }

    #[test]
    fn the_limit_of_a_cold_start_outlasts_its_congestion_and_then_reaches_the_demand() {
        let mut limit = ReadLimit::new(None, Instant::now());
        limit.restart_growth(Instant::now());
        let limits = run_reviews(&mut limit, DEMAND, 3, |it, _, _| delay_calls(it, true));
        assert_eq!(limits, [COLD_READS_PER_S; 12]);
        let limits = run_reviews(&mut limit, DEMAND, 12, |it, _, _| delay_calls(it, false));
        assert!(limits[47] >= DEMAND.reads_per_s, "{limits:?}");
    }

    #[test]
    fn a_constant_delay_is_no_queue_and_a_changed_one_is_forgotten() {
        let (start, offset_us) = (Instant::now(), -7_000_000);
        let mut filter = DelayFilter::new(start);
        let delays_ms = [(0, 0), (1, 30), (11, 30), (22, 30)].map(|(second, delay_ms)| {
            let now = start + Duration::from_secs(second);
            filter.extract_queue_delay(offset_us + delay_ms * 1000, now).as_millis()
        });
        assert_eq!(delays_ms, [0, 30, 30, 0]);
    }
}
