//! The failure detector: a state machine that judges one peer from calls, heartbeats, heads and probes.
//!
//! It reads no clock and makes no request. Its verdict chooses when to act, never an outcome.
//! `journal/takeover.md` has the measurements behind each multiple of the base timeout.
//!
//! A committer has failed in two cases, and each needs evidence that the fault is the committer's:
//!
//! | Case | Judged by | Evidence against another cause |
//! |---|---|---|
//! | It is cut off | The standby | Witnesses answer, so the standby is not the one that is cut off |
//! | Its head stalls | Any process with a waiting request | It no longer answers, or probe puts show that the store works |

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The silence after which a standby takes over. Every other timeout is a multiple of it.
pub(crate) const BASE_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns `percent` percent of the base timeout.
pub(crate) const fn scale_timeout(percent: u64) -> Duration {
    Duration::from_millis(BASE_TIMEOUT.as_millis() as u64 * percent / 100)
}

/// Nearly every request is answered sooner, so a healthy branch is not watched at all.
pub(crate) const WATCH_DELAY: Duration = scale_timeout(150);
/// A route fails after this long without a response. It covers a new connection.
const RESPONSE_TIMEOUT: Duration = scale_timeout(350);
/// A committer with pending requests swaps at least every 250 ms plus one put.
const STALL_TIMEOUT: Duration = scale_timeout(400);
/// Suffices if there is other evidence: unanswered calls, or the committer's own report.
const CORROBORATED_STALL_TIMEOUT: Duration = scale_timeout(250);
/// Replaces a shorter stall timeout while a standby answers, which leaves the takeover to it.
const STANDBY_PRECEDENCE: Duration = scale_timeout(800);
/// A slow ping lengthens a sender's timeouts for this long, in later epochs too.
const SLOW_PING_LIFETIME: Duration = scale_timeout(5000);
/// The stall timeout in median put latencies, for stores slower than S3.
const STALL_PUT_COUNT: u32 = 13;
/// The median put takes at most about this many times as long as a fast get.
const READS_PER_PUT: u32 = 4;

/// What an observer concludes about its peer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Health {
    Reachable,
    /// Calls fail, so only the store can tell whether the committer is running.
    StoreOnly,
    /// The peer should be replaced.
    Failed,
}

/// Who judges whom.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Observer {
    /// One of many processes that call the committer. Each delays its verdict by its own `stagger`.
    /// One that receives heartbeats is a standby.
    Sender { stagger: Duration },
}

/// What a committer reports about its sequencer and its publisher.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Heartbeat {
    /// For how long requests have been pending without a swap. Both stages precede every swap.
    pub(crate) stall: Duration,
    /// The longest recent stall that a swap ended.
    pub(crate) peak_stall: Duration,
    pub(crate) commits_per_s: u32,
}

/// A head of the committer's epoch that has just been read.
#[derive(Clone, Copy, Debug)]
pub(crate) struct HeadSample {
    pub(crate) sequence: u64,
    pub(crate) version: u64,
    pub(crate) read_latency: Duration,
    /// The median.
    pub(crate) put_latency: Duration,
    /// Whether an earlier read of this watch has failed or timed out.
    pub(crate) follows_failed_read: bool,
    pub(crate) has_late_request: bool,
    /// The committer has left a submission unread for a long time, so its swaps are no progress.
    pub(crate) has_ignored_submission: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    Call,
    Response,
    /// The latency of an answered ping, which needs nothing but processors and the network.
    PingLatency(Duration),
    /// The connection was refused, or the peer does not have the role.
    Refusal,
    /// `None` if this process is not, or is no longer, the standby.
    Heartbeat(Option<Heartbeat>),
    Head(HeadSample),
    /// A standby that acts before this process is watching, or is presumed to be.
    StandbyWatch {
        is_committer_responsive: bool,
    },
    StandbyLoss,
    /// Other processes answer this one, so it is not cut off itself.
    WitnessResponse,
    /// The latency of a put that tests the store; `None` if it failed.
    ProbePut(Option<Duration>),
    /// Heads are no longer read, so what they have shown is void.
    WatchEnd,
}

/// What the store has shown since the observer began to watch it.
#[derive(Clone, Copy)]
struct Watch {
    head: HeadSample,
    last_read: Instant,
    /// When the head last advanced, or the store recovered from slow probes.
    stall_start: Instant,
    put_latency: Duration,
    /// Whether the store has been slow during the present stall, which explains the committer's report.
    has_slow_store: bool,
    /// The probes of the present stall.
    probes: Option<Probes>,
    /// The first read since the committer last answered the standby.
    first_silent_read: Option<(Instant, HeadSample)>,
}

#[derive(Clone, Copy)]
struct Probes {
    last_end: Instant,
    /// `None` if the last probe has failed.
    last_latency: Option<Duration>,
    /// How many of the last probes were fast.
    fast_count: u32,
}

#[derive(Clone)]
pub(crate) struct FailureDetector {
    observer: Observer,
    /// When the first call since the peer last answered was made.
    unanswered_since: Option<Instant>,
    has_responded: bool,
    is_refused: bool,
    /// The committer has shown signs of running after its last answer, while the route was failing.
    has_outlived_failure: bool,
    watch: Option<Watch>,
    heartbeat: Option<Heartbeat>,
    /// The standby's longest recent wait for a response.
    peak_silence: Duration,
    has_witness: bool,
    is_standby_watching: bool,
    /// The slowest recent ping, and when it was answered.
    slow_ping: Option<(Duration, Instant)>,
}

impl FailureDetector {
    pub(crate) fn new(observer: Observer) -> Self {
        Self {
            observer,
            unanswered_since: None,
            has_responded: false,
            is_refused: false,
            has_outlived_failure: false,
            watch: None,
            heartbeat: None,
            // A new committer may be busy with the backlog of a takeover.
            peak_silence: BASE_TIMEOUT / 2,
            has_witness: false,
            is_standby_watching: false,
            slow_ping: None,
        }
    }

    /// The detector for the committer of the next epoch. If machines are overloaded, each successor
    /// is slower than the last, because its cache is empty.
    pub(crate) fn create_successor(&self, observer: Observer) -> Self {
        Self { slow_ping: self.slow_ping, ..Self::new(observer) }
    }

    pub(crate) fn record_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Call => drop(self.unanswered_since.get_or_insert(now)),
            Event::Response => {
                if self.is_standby() {
                    let silence = self.get_silence(now).min(BASE_TIMEOUT * 2);
                    self.peak_silence = self.peak_silence.max(silence);
                }
                (self.has_responded, self.unanswered_since) = (true, None);
                (self.is_refused, self.has_outlived_failure) = (false, false);
                self.has_witness = false;
                self.watch.iter_mut().for_each(|watch| watch.first_silent_read = None);
            }
            Event::PingLatency(latency) if latency >= self.get_peak_ping_latency(now) => {
                self.slow_ping = Some((latency.min(BASE_TIMEOUT * 5), now));
            }
            Event::PingLatency(_) => {}
            Event::Refusal => self.is_refused = true,
            Event::Heartbeat(heartbeat) => {
                (self.heartbeat, self.peak_silence) = (heartbeat, self.peak_silence.mul_f64(0.98));
            }
            Event::Head(head) => self.record_head(head, now),
            Event::StandbyWatch { is_committer_responsive } => {
                self.is_standby_watching = true;
                self.has_outlived_failure |= is_committer_responsive && self.is_route_failing(now);
            }
            Event::StandbyLoss => self.is_standby_watching = false,
            Event::WitnessResponse => self.has_witness = true,
            Event::ProbePut(latency) => self.record_probe(latency, now),
            Event::WatchEnd => self.watch = None,
        }
    }

    fn record_head(&mut self, head: HeadSample, now: Instant) {
        // A waiting process makes few puts, so their median can date from an earlier stall.
        let put_latency = head.put_latency.min(head.read_latency * READS_PER_PUT);
        let (is_route_failing, is_responsive) =
            (self.is_route_failing(now), self.is_responsive(now));
        let reported_stall = self
            .heartbeat
            .filter(|_| !head.follows_failed_read)
            .map_or(Duration::ZERO, |it| it.stall);
        let watch = self.watch.get_or_insert(Watch {
            head,
            last_read: now,
            stall_start: now.checked_sub(reported_stall).unwrap_or(now),
            put_latency,
            has_slow_store: head.follows_failed_read,
            probes: None,
            first_silent_read: None,
        });
        if head.sequence > watch.head.sequence {
            self.has_outlived_failure |= is_route_failing;
            if !head.has_ignored_submission {
                (watch.stall_start, watch.has_slow_store, watch.probes) = (now, false, None);
            }
        }
        (watch.head, watch.last_read) = (head, now);
        watch.put_latency = watch.put_latency.min(put_latency);
        if !is_responsive {
            watch.first_silent_read.get_or_insert((now, head));
        }
    }

    fn record_probe(&mut self, latency: Option<Duration>, now: Instant) {
        let Some(mut watch) = self.watch else { return };
        let is_fast = latency.is_some_and(|it| it * 3 <= self.get_stall_timeout(&watch, now));
        if is_fast && let Some(Probes { fast_count: 0, last_latency, .. }) = watch.probes {
            // The store has only now recovered, so the committer has not had its chance yet.
            watch.stall_start = match (last_latency, self.observer) {
                // One slow put may be chance, and does not repeat the whole wait.
                (Some(_), Observer::Sender { stagger }) if !self.is_standby() => {
                    watch.stall_start.max(now.checked_sub(stagger + BASE_TIMEOUT).unwrap_or(now))
                }
                _ => watch.stall_start.max(now),
            };
        }
        watch.has_slow_store |= !is_fast;
        let fast_count = if is_fast { watch.probes.map_or(0, |it| it.fast_count) + 1 } else { 0 };
        watch.probes = Some(Probes { last_end: now, last_latency: latency, fast_count });
        self.watch = Some(watch);
    }

    pub(crate) fn get_health(&self, now: Instant) -> Health {
        let has_failed = match &self.watch {
            None => false,
            Some(watch) => {
                self.is_cut_off(watch, now)
                    || self.get_failure_time(watch, now).is_some_and(|time| time <= watch.last_read)
            }
        };
        if has_failed {
            Health::Failed
        } else if self.get_suspicion_time(now).is_some_and(|time| time <= now) {
            Health::StoreOnly
        } else {
            Health::Reachable
        }
    }

    /// When the peer stops being reachable, unless it answers first.
    pub(crate) fn get_suspicion_time(&self, now: Instant) -> Option<Instant> {
        if self.is_refused || self.has_reported_stall() {
            return Some(now);
        }
        let timeout = if self.is_standby() { BASE_TIMEOUT / 2 } else { RESPONSE_TIMEOUT };
        self.unanswered_since.map(|start| start + timeout)
    }

    /// When to read the head again, if the last read began at `last_start`. Hundreds of senders poll
    /// one key, but the standby acts alone.
    pub(crate) fn get_read_time(&self, last_start: Instant, now: Instant) -> Instant {
        let (min_interval, max_interval) = (BASE_TIMEOUT / 10, crate::heads::POLL_INTERVAL);
        let interval = match self.is_standby() && !self.is_responsive(now) {
            true => (self.get_silence(now) / 16).clamp(min_interval, max_interval),
            false => max_interval,
        };
        let failure_time = self.watch.and_then(|watch| {
            self.get_failure_time(&watch, now).filter(|time| *time > watch.last_read)
        });
        failure_time.map_or(last_start + interval, |time| time.min(last_start + interval))
    }

    /// When to test the store with a put: twice before a verdict, and rarely while it is slow.
    pub(crate) fn get_probe_time(&self, now: Instant) -> Option<Instant> {
        let watch = self.watch.as_ref().filter(|_| !self.has_disappeared(now))?;
        let deadline = self.get_stall_deadline(watch, now)?;
        match watch.probes {
            None => Some(deadline - STALL_TIMEOUT / 2),
            Some(Probes { last_latency: None, last_end, .. }) => Some(last_end + STALL_TIMEOUT),
            Some(Probes { fast_count: 0, last_end, .. }) => Some(last_end),
            // Its latency lengthens the timeout, and may stem from a pause of this process.
            Some(Probes { last_latency: Some(latency), last_end, .. })
                if latency > STALL_TIMEOUT =>
            {
                Some(last_end + STALL_TIMEOUT)
            }
            Some(Probes { fast_count: 1, .. }) => Some(deadline - STALL_TIMEOUT / 8),
            Some(_) => None,
        }
    }

    /// Whether the route fails although the committer may be running.
    ///
    /// If a route stops working, the committer has probably failed, unless the head still advances.
    /// The submissions of hundreds of processes would then only delay the takeover.
    pub(crate) fn needs_store_route(&self, now: Instant) -> bool {
        self.is_route_failing(now) && self.may_be_running()
    }

    pub(crate) fn is_standby(&self) -> bool {
        self.heartbeat.is_some()
    }

    /// Whether the peer has ever answered.
    pub(crate) fn has_responded(&self) -> bool {
        self.has_responded
    }

    /// Whether the peer has probably exited, or has lost its role.
    pub(crate) fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// Whether the committer answers as promptly as its standby expects.
    pub(crate) fn is_responsive(&self, now: Instant) -> bool {
        !self.is_refused && self.get_silence(now) < BASE_TIMEOUT / 2
    }

    /// For how long the peer has answered no call.
    pub(crate) fn get_silence(&self, now: Instant) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |start| now - start)
    }

    /// Whether the peer has answered no call for longer than this observer waits.
    pub(crate) fn is_silent(&self, now: Instant) -> bool {
        self.get_silence(now) > RESPONSE_TIMEOUT
    }

    fn get_peak_ping_latency(&self, now: Instant) -> Duration {
        let recent = self.slow_ping.filter(|(_, time)| now - *time < SLOW_PING_LIFETIME);
        recent.map_or(Duration::ZERO, |(latency, _)| latency)
    }

    fn is_route_failing(&self, now: Instant) -> bool {
        self.is_refused || self.is_silent(now)
    }

    fn may_be_running(&self) -> bool {
        !self.has_responded || self.has_outlived_failure
    }

    /// Whether the committer has stopped answering and has shown no sign of running since, which a
    /// slow store does not explain.
    fn has_disappeared(&self, now: Instant) -> bool {
        self.is_refused && !self.has_outlived_failure
            || self.is_silent(now) && !self.may_be_running()
    }

    /// Whether the heartbeats say that the committer's requests have waited unusually long for a swap.
    fn has_reported_stall(&self) -> bool {
        self.heartbeat
            .is_some_and(|it| it.stall >= it.peak_stall.max(CORROBORATED_STALL_TIMEOUT / 2))
    }

    fn get_stall_timeout(&self, watch: &Watch, now: Instant) -> Duration {
        // A swap takes several steps on the threads that have delayed a ping.
        let full = (STALL_TIMEOUT + self.get_peak_ping_latency(now) * 4)
            .max(watch.put_latency * STALL_PUT_COUNT);
        let short = full.mul_f64(CORROBORATED_STALL_TIMEOUT.div_duration_f64(STALL_TIMEOUT));
        if self.has_disappeared(now) {
            return if self.is_refused { Duration::ZERO } else { short };
        }
        let timeout = match self.heartbeat.filter(|_| self.has_reported_stall()) {
            Some(heartbeat) if watch.has_slow_store => {
                full.max(heartbeat.peak_stall.saturating_mul(2))
            }
            Some(heartbeat) => short.max(heartbeat.peak_stall.saturating_mul(2)),
            None => full,
        };
        timeout.max(watch.probes.and_then(|it| it.last_latency).unwrap_or_default() * 5)
    }

    /// When the present stall has lasted too long; `None` if nothing is known to wait for a swap.
    fn get_stall_deadline(&self, watch: &Watch, now: Instant) -> Option<Instant> {
        let precedence = STANDBY_PRECEDENCE * u32::from(self.is_standby_watching);
        let deadline = watch.stall_start + self.get_stall_timeout(watch, now).max(precedence);
        match self.observer {
            _ if self.has_reported_stall() => Some(deadline),
            Observer::Sender { stagger } if watch.head.has_late_request => Some(deadline + stagger),
            Observer::Sender { .. } => None,
        }
    }

    /// From when an unchanged head shows that the committer has failed.
    fn get_failure_time(&self, watch: &Watch, now: Instant) -> Option<Instant> {
        let deadline = self.get_stall_deadline(watch, now)?;
        match self.has_disappeared(now) {
            true => Some(deadline),
            false => {
                watch.probes.filter(|it| it.fast_count >= 2).map(|it| it.last_end.max(deadline))
            }
        }
    }

    fn is_cut_off(&self, watch: &Watch, now: Instant) -> bool {
        let (Some(heartbeat), Some((start, first_head))) =
            (self.heartbeat, watch.first_silent_read)
        else {
            return false;
        };
        let timeout = BASE_TIMEOUT.max(self.peak_silence * 3);
        let has_advanced = watch.head.sequence > first_head.sequence;
        // A committer that has lost most of its senders still commits for those on its own side.
        let window = watch.last_read - start;
        let expected_count = window.as_secs_f64() * f64::from(heartbeat.commits_per_s);
        let has_lost_senders = self.get_silence(now)
            >= if has_advanced { timeout * 3 / 2 } else { timeout }
            && window >= BASE_TIMEOUT / 3
            && watch.head.version.saturating_sub(first_head.version) as f64 <= expected_count / 4.0;
        self.has_witness && !self.is_standby_watching && (self.is_refused || has_lost_senders)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Heartbeat =
        Heartbeat { stall: Duration::ZERO, peak_stall: Duration::ZERO, commits_per_s: 1000 };

    fn create_head(sequence: u64, version: u64, has_late_request: bool) -> Event {
        let [read_latency, put_latency] = [20, 45].map(Duration::from_millis);
        let (follows_failed_read, has_ignored_submission) = (false, false);
        Event::Head(HeadSample {
            sequence,
            version,
            read_latency,
            put_latency,
            follows_failed_read,
            has_late_request,
            has_ignored_submission,
        })
    }

    fn create_probe(latency_ms: u64) -> Event {
        Event::ProbePut(Some(Duration::from_millis(latency_ms)))
    }

    /// The health at the last of `events`, each at a time in ms, after a healthy period.
    fn replay_events(heartbeat: Option<Heartbeat>, events: &[(u64, Event)]) -> Health {
        let mut detector = FailureDetector::new(Observer::Sender { stagger: Duration::ZERO });
        let start = Instant::now() + Duration::from_secs(10);
        detector.record_event(Event::Response, start);
        (0..100).for_each(|_| detector.record_event(Event::Heartbeat(heartbeat), start));
        let mut now = start;
        for &(time_ms, event) in events {
            now = start + Duration::from_millis(time_ms);
            detector.record_event(event, now);
        }
        detector.get_health(now)
    }

    #[test]
    fn a_standby_replaces_a_silent_committer_only_with_a_witness_and_few_commits() {
        let first_head = create_head(5, 500, false);
        for (witness, end_ms, last_head, expected) in [
            (Event::WitnessResponse, 200, first_head, Health::Failed),
            (Event::WitnessResponse, 190, first_head, Health::StoreOnly),
            (Event::Call, 900, first_head, Health::StoreOnly),
            (Event::WitnessResponse, 320, create_head(9, 520, false), Health::Failed),
            (Event::WitnessResponse, 320, create_head(9, 700, false), Health::StoreOnly),
        ] {
            let events = [(0, Event::Call), (110, witness), (120, first_head), (end_ms, last_head)];
            assert_eq!(replay_events(Some(HEARTBEAT), &events), expected, "{events:?}");
        }
    }

    #[test]
    fn a_standby_replaces_a_stalled_committer_only_if_its_own_puts_are_fast() {
        for (put_ms, peak_ms, expected) in
            [(50, 0, Health::Failed), (300, 0, Health::StoreOnly), (50, 1000, Health::Reachable)]
        {
            let [stall, peak_stall] = [600, peak_ms].map(Duration::from_millis);
            let (head, probe) = (create_head(5, 500, false), create_probe(put_ms));
            let events = [(0, head), (1, probe), (2, probe), (3, head)];
            let heartbeat = Heartbeat { stall, peak_stall, ..HEARTBEAT };
            assert_eq!(replay_events(Some(heartbeat), &events), expected, "{events:?}");
        }
    }

    #[test]
    fn a_sender_counts_a_stall_only_while_the_store_accepts_its_puts() {
        let (fast, slow, failed) = (create_probe(50), create_probe(400), Event::ProbePut(None));
        for (probes, end_ms, expected) in [
            (&[][..], 9000, Health::Reachable),
            (&[(400, fast), (750, fast)], 790, Health::Reachable),
            (&[(400, fast), (750, fast)], 800, Health::Failed),
            (&[(400, fast), (750, failed)], 9000, Health::Reachable),
            (&[(400, failed), (3000, fast), (3100, fast)], 3700, Health::Reachable),
            (&[(400, failed), (3000, fast), (3700, fast)], 3800, Health::Failed),
            // A store that stays slow lengthens the timeout, and does not prevent the verdict.
            (&[(800, slow), (2000, slow), (3700, slow)], 3790, Health::Reachable),
            (&[(800, slow), (2000, slow), (3700, slow)], 3800, Health::Failed),
        ] {
            let head = create_head(5, 500, true);
            let events = [&[(0, head)], probes, &[(end_ms, head)]].concat();
            assert_eq!(replay_events(None, &events), expected, "{events:?}");
        }
    }

    #[test]
    fn a_probe_that_lengthens_the_timeout_is_soon_repeated() {
        let mut detector = FailureDetector::new(Observer::Sender { stagger: Duration::ZERO });
        let mut now = Instant::now();
        detector.record_event(create_head(5, 500, true), now);
        for _ in 0..3 {
            now += Duration::from_secs(5);
            detector.record_event(create_probe(5000), now);
            assert!(detector.get_probe_time(now).is_some_and(|time| time <= now + STALL_TIMEOUT));
        }
    }

    #[test]
    fn a_slow_ping_lengthens_the_stall_timeout_for_a_limited_time() {
        for (start_ms, duration_ms, expected) in [
            (1000, 1700, Health::StoreOnly),
            (1000, 1800, Health::Failed),
            (11_000, 750, Health::Failed),
        ] {
            let (ping, head) =
                (Event::PingLatency(Duration::from_millis(500)), create_head(5, 500, true));
            let events = [
                (0, ping),
                (start_ms, Event::Call),
                (start_ms, head),
                (start_ms + duration_ms, head),
            ];
            assert_eq!(replay_events(None, &events), expected, "{events:?}");
        }
    }

    #[test]
    fn a_sender_leaves_the_takeover_to_a_standby_for_a_limited_time() {
        let watch = Event::StandbyWatch { is_committer_responsive: false };
        for (standby_event, end_ms, expected) in [
            (Event::StandbyLoss, 20, Health::Failed),
            (watch, 1500, Health::StoreOnly),
            (watch, 1700, Health::Failed),
        ] {
            let head = create_head(5, 500, true);
            let events = [(0, Event::Refusal), (10, head), (end_ms, standby_event), (end_ms, head)];
            assert_eq!(replay_events(None, &events), expected, "{events:?}");
        }
    }
}
