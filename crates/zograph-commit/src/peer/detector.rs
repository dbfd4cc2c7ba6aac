//! The failure detector: a state machine that judges one peer from calls, heartbeats and heads.
//!
//! It reads no clock and makes no request. Its verdict chooses when to act, never an outcome.
//! `journal/takeover.md` has the measurements behind each multiple of the base timeout.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

/// The silence after which a standby takes over. Every other timeout is a multiple of it.
pub(crate) const BASE_TIMEOUT: Duration = Duration::from_millis(200);

/// Returns `percent` percent of the base timeout.
pub(crate) const fn scale_timeout(percent: u64) -> Duration {
    Duration::from_millis(BASE_TIMEOUT.as_millis() as u64 * percent / 100)
}

/// A sender's route fails after this long without a response. It covers a new connection.
const RESPONSE_TIMEOUT: Duration = scale_timeout(350);
/// A committer with pending requests swaps at least every 250 ms plus one put.
const STALL_TIMEOUT: Duration = scale_timeout(400);
/// Suffices if there is other evidence: unanswered calls, or the committer's own report.
const CORROBORATED_STALL_TIMEOUT: Duration = scale_timeout(250);
/// The stall timeout in median put latencies, for stores slower than S3.
const STALL_PUT_COUNT: u32 = 13;
/// The median put takes at most about this many times as long as a fast get.
const READS_PER_PUT: u32 = 4;
/// Senders leave the takeover to a standby for this long after it last answered, and at most for
/// the second duration.
const STANDBY_PRECEDENCE: Duration = scale_timeout(300);
const MAX_STANDBY_PRECEDENCE: Duration = scale_timeout(800);
/// Epochs that fail this quickly suggest an overload, which more takeovers would prolong. The second
/// one doubles a sender's timeouts. They double again only if the store was slow too.
const SHORT_EPOCH_DURATION: Duration = scale_timeout(2000);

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
    Sender { stagger: Duration },
    /// The one follower that receives the committer's heartbeats in order to replace it.
    Standby,
    /// A process that sends reads to a follower.
    Reader,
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

#[derive(Clone, Copy, Debug)]
pub(crate) enum Event {
    Call,
    Response,
    /// The connection was refused, or the peer does not have the role.
    Refusal,
    Heartbeat(Heartbeat),
    /// A head of the peer's epoch, with the latency of its read and the median latency of puts.
    Head {
        sequence: u64,
        version: u64,
        read_latency: Duration,
        put_latency: Duration,
    },
    SlowHeadRead,
    /// The committer has left a submission in the store unread for a long time.
    IgnoredSubmission,
    /// A request has begun to wait for the committer.
    LateRequest,
    /// The standby is watching, or is presumed to be.
    StandbyWatch {
        is_committer_responsive: bool,
    },
    StandbyLoss,
    /// Other processes answer this one, so it is not cut off itself.
    WitnessResponse,
    /// The latency of a put that tests the store.
    ProbePut(Duration),
    /// Heads are no longer read, so what they have shown is void.
    WatchEnd,
}

/// What the store has shown since the observer began to watch it.
#[derive(Clone, Copy)]
struct Watch {
    start: Instant,
    first_version: u64,
    version: u64,
    sequence: u64,
    /// When `sequence` was first and last seen.
    first_read: Instant,
    last_read: Instant,
    put_latency: Duration,
    is_submission_ignored: bool,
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
    heartbeat: Heartbeat,
    /// The longest recent wait for a heartbeat.
    peak_latency: Duration,
    has_witness: bool,
    fast_put_count: u32,
    standby_watch_time: Option<Instant>,
    /// When this observer first used the epoch, if it was waiting for the previous one to end.
    takeover_time: Option<Instant>,
    last_late_request: Option<Instant>,
    has_slow_head_read: bool,
    backoff_exponent: u32,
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
            heartbeat: Heartbeat::default(),
            // A new committer may be busy with the backlog of a takeover.
            peak_latency: BASE_TIMEOUT / 2,
            has_witness: false,
            fast_put_count: 0,
            standby_watch_time: None,
            takeover_time: None,
            last_late_request: None,
            has_slow_head_read: false,
            backoff_exponent: 0,
        }
    }

    /// The detector for the committer of the next epoch.
    pub(crate) fn create_successor(&self, observer: Observer, now: Instant) -> Self {
        let is_recent = |time: Instant| now - time < SHORT_EPOCH_DURATION;
        let takeover_time = self.last_late_request.is_some_and(is_recent).then_some(now);
        let backoff_exponent = match takeover_time.and(self.takeover_time).is_some_and(is_recent) {
            true => (self.backoff_exponent + 1).min(if self.has_slow_head_read { 2 } else { 1 }),
            false => 0,
        };
        Self { takeover_time, backoff_exponent, ..Self::new(observer) }
    }

    pub(crate) fn record_event(&mut self, event: Event, now: Instant) {
        match event {
            Event::Call => drop(self.unanswered_since.get_or_insert(now)),
            Event::Response => {
                (self.has_responded, self.unanswered_since) = (true, None);
                (self.is_refused, self.has_outlived_failure) = (false, false);
            }
            Event::Refusal => self.is_refused = true,
            Event::Heartbeat(heartbeat) => {
                let latency = self.get_silence(now).min(BASE_TIMEOUT * 2);
                self.peak_latency = self.peak_latency.mul_f64(0.98).max(latency);
                self.heartbeat = heartbeat;
                self.record_event(Event::Response, now);
            }
            Event::Head { sequence, version, read_latency, put_latency } => {
                // A waiting process makes few puts, so their median can date from an earlier stall.
                let put_latency = put_latency.min(read_latency * READS_PER_PUT);
                let is_route_failing = self.is_route_failing(now);
                let watch = self.watch.get_or_insert(Watch {
                    start: now,
                    first_version: version,
                    version,
                    sequence,
                    first_read: now,
                    last_read: now,
                    put_latency,
                    is_submission_ignored: false,
                });
                (watch.last_read, watch.put_latency) = (now, watch.put_latency.min(put_latency));
                if sequence > watch.sequence {
                    (watch.sequence, watch.version, watch.first_read) = (sequence, version, now);
                    self.has_outlived_failure |= is_route_failing;
                }
            }
            Event::SlowHeadRead => self.has_slow_head_read = true,
            Event::IgnoredSubmission => {
                self.watch.iter_mut().for_each(|watch| watch.is_submission_ignored = true);
            }
            Event::LateRequest => self.last_late_request = Some(now),
            Event::StandbyWatch { is_committer_responsive } => {
                self.standby_watch_time = Some(now);
                self.has_outlived_failure |= is_committer_responsive && self.is_route_failing(now);
            }
            Event::StandbyLoss => self.standby_watch_time = None,
            Event::WitnessResponse => self.has_witness = true,
            Event::ProbePut(latency) if latency * 4 <= self.get_reported_stall_timeout() => {
                self.fast_put_count += 1;
            }
            Event::ProbePut(_) => self.fast_put_count = 0,
            Event::WatchEnd => {
                (self.watch, self.has_witness, self.fast_put_count) = (None, false, 0)
            }
        }
    }

    pub(crate) fn get_health(&self, now: Instant) -> Health {
        let has_failed = match (self.observer, &self.watch) {
            (Observer::Reader, _) => self.is_route_failing(now),
            (_, None) => false,
            (Observer::Sender { .. }, Some(watch)) => {
                self.get_failure_time(now).is_some_and(|time| time <= watch.last_read)
            }
            (Observer::Standby, Some(watch)) => self.is_takeover_due(watch, now),
        };
        if has_failed {
            Health::Failed
        } else if self.is_route_failing(now) || self.has_reported_stall() {
            Health::StoreOnly
        } else {
            Health::Reachable
        }
    }

    /// When an unchanged head will show a sender that the committer has failed.
    pub(crate) fn get_failure_time(&self, now: Instant) -> Option<Instant> {
        let (Observer::Sender { stagger }, Some(watch)) = (self.observer, &self.watch) else {
            return None;
        };
        if watch.is_submission_ignored {
            return Some(watch.start + stagger);
        }
        let mut timeout =
            (STALL_TIMEOUT * self.get_backoff(now)).max(watch.put_latency * STALL_PUT_COUNT);
        if self.is_refused && !self.has_outlived_failure {
            timeout = Duration::ZERO;
        } else if self.is_route_failing(now) && !self.may_be_running() {
            timeout = timeout.mul_f64(CORROBORATED_STALL_TIMEOUT.div_duration_f64(STALL_TIMEOUT));
        }
        let standby_deadline = (self.standby_watch_time)
            .map(|time| (time + STANDBY_PRECEDENCE).min(watch.first_read + MAX_STANDBY_PRECEDENCE));
        Some((watch.first_read + timeout).max(standby_deadline.unwrap_or(watch.start)) + stagger)
    }

    /// Whether the route fails although the committer may be running.
    ///
    /// If a route stops working, the committer has probably failed, unless the head still advances.
    /// The submissions of hundreds of processes would then only delay the takeover.
    pub(crate) fn needs_store_route(&self, now: Instant) -> bool {
        self.is_route_failing(now) && self.may_be_running()
    }

    /// Whether the peer has probably exited, or has lost its role.
    pub(crate) fn is_refused(&self) -> bool {
        self.is_refused
    }

    /// For how long the peer has answered no call.
    pub(crate) fn get_silence(&self, now: Instant) -> Duration {
        self.unanswered_since.map_or(Duration::ZERO, |start| now - start)
    }

    /// Whether the peer has answered no call for longer than this observer waits.
    pub(crate) fn is_silent(&self, now: Instant) -> bool {
        let timeout = match self.observer {
            Observer::Standby => BASE_TIMEOUT / 2,
            Observer::Reader if self.has_responded => scale_timeout(175),
            Observer::Reader | Observer::Sender { .. } => RESPONSE_TIMEOUT * self.get_backoff(now),
        };
        self.get_silence(now) > timeout
    }

    /// Whether the heartbeats arrive, and say that the committer's requests wait for a swap.
    pub(crate) fn has_reported_stall(&self) -> bool {
        self.heartbeat.stall >= self.get_reported_stall_timeout() / 2
    }

    fn get_reported_stall_timeout(&self) -> Duration {
        CORROBORATED_STALL_TIMEOUT.max(self.heartbeat.peak_stall.saturating_mul(2))
    }

    fn is_route_failing(&self, now: Instant) -> bool {
        self.is_refused || self.is_silent(now)
    }

    fn may_be_running(&self) -> bool {
        !self.has_responded || self.has_outlived_failure
    }

    fn get_backoff(&self, now: Instant) -> u32 {
        // An epoch that has lasted has outlived the overload.
        let is_new = self.takeover_time.is_some_and(|time| now - time < SHORT_EPOCH_DURATION * 2);
        if is_new { 1 << self.backoff_exponent } else { 1 }
    }

    /// A standby acts alone, so each verdict needs evidence that the fault is not its own or the
    /// store's: a witness for a failed route, and fast puts for a stall.
    fn is_takeover_due(&self, watch: &Watch, now: Instant) -> bool {
        let (window, has_advanced) =
            (watch.last_read - watch.start, watch.first_read > watch.start);
        let silence_timeout = BASE_TIMEOUT.max(self.peak_latency * 3);
        let silence_timeout = if has_advanced { silence_timeout * 3 / 2 } else { silence_timeout };
        // A committer that has lost most of its senders still commits for those on its own side.
        let expected_count = window.as_secs_f64() * f64::from(self.heartbeat.commits_per_s);
        let is_cut_off = self.get_silence(now) >= silence_timeout
            && window >= BASE_TIMEOUT / 3
            && watch.version.saturating_sub(watch.first_version) as f64 <= expected_count / 4.0;
        let is_stalled = self.heartbeat.stall >= self.get_reported_stall_timeout()
            && self.fast_put_count >= 2
            && !has_advanced;
        self.has_witness && (self.is_refused || is_cut_off) || is_stalled
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEARTBEAT: Heartbeat =
        Heartbeat { stall: Duration::ZERO, peak_stall: Duration::ZERO, commits_per_s: 1000 };

    fn create_head(sequence: u64, version: u64) -> Event {
        let [read_latency, put_latency] = [20, 45].map(Duration::from_millis);
        Event::Head { sequence, version, read_latency, put_latency }
    }

    /// The health at the last of `events`, each at a time in ms, after a healthy period.
    fn replay_events(observer: Observer, events: &[(u64, Event)]) -> Health {
        let (mut detector, start) = (FailureDetector::new(observer), Instant::now());
        (0..100).for_each(|_| detector.record_event(Event::Heartbeat(HEARTBEAT), start));
        let mut now = start;
        for &(time_ms, event) in events {
            now = start + Duration::from_millis(time_ms);
            detector.record_event(event, now);
        }
        detector.get_health(now)
    }

    #[test]
    fn a_standby_replaces_a_silent_committer_only_with_a_witness_and_few_commits() {
        for (witness, end_ms, last_head, expected) in [
            (Event::WitnessResponse, 200, create_head(5, 500), Health::Failed),
            (Event::WitnessResponse, 190, create_head(5, 500), Health::StoreOnly),
            (Event::Call, 900, create_head(5, 500), Health::StoreOnly),
            (Event::WitnessResponse, 320, create_head(9, 520), Health::Failed),
            (Event::WitnessResponse, 320, create_head(9, 700), Health::StoreOnly),
        ] {
            let events =
                [(0, Event::Call), (110, witness), (120, create_head(5, 500)), (end_ms, last_head)];
            assert_eq!(replay_events(Observer::Standby, &events), expected, "{events:?}");
        }
    }

    #[test]
    fn a_standby_replaces_a_stalled_committer_only_if_its_own_puts_are_fast() {
        for (put_ms, peak_ms, expected) in
            [(50, 0, Health::Failed), (300, 0, Health::StoreOnly), (50, 1000, Health::Reachable)]
        {
            let [stall, peak_stall, put] = [600, peak_ms, put_ms].map(Duration::from_millis);
            let events = [
                (0, Event::Heartbeat(Heartbeat { stall, peak_stall, ..HEARTBEAT })),
                (1, Event::ProbePut(put)),
                (2, Event::ProbePut(put)),
                (3, create_head(5, 500)),
            ];
            assert_eq!(replay_events(Observer::Standby, &events), expected, "{events:?}");
        }
    }

    #[test]
    fn a_sender_leaves_the_takeover_to_a_standby_for_a_limited_time() {
        let sender = Observer::Sender { stagger: Duration::ZERO };
        let watch = Event::StandbyWatch { is_committer_responsive: false };
        for (standby_event, end_ms, expected) in [
            (Event::StandbyLoss, 20, Health::Failed),
            (watch, 1500, Health::StoreOnly),
            (watch, 1700, Health::Failed),
        ] {
            let head = create_head(5, 500);
            let events = [(0, Event::Refusal), (10, head), (end_ms, standby_event), (end_ms, head)];
            assert_eq!(replay_events(sender, &events), expected, "{events:?}");
        }
    }
}
