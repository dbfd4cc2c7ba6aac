//! Sends a read to a follower, and to another if that one fails or is overloaded.
//!
//! A process that answers a read itself must have applied the whole log. If hundreds of processes
//! did, the traffic would be their number times the bandwidth of the writes, however few reads each
//! has. `journal/followers.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::record_follower_times;

use super::Reader;
use super::affinity::{HotKeys, choose_affinity, rank_followers};
use crate::followers::MAX_ROSTER_AGE;
use crate::format::{Epoch, Head, Role};
use crate::heads::POLL_INTERVAL;
use crate::peer::{
    BASE_TIMEOUT, Event, FailureDetector, Health, Observer, PeerRequest, PeerResponse, ReadAnswer,
    Roster, scale_timeout,
};
use crate::{Counter, Error, ErrorCode, Lane, Result};

/// A read goes to at most this many followers that are overloaded or have a fault.
const MAX_TRY_COUNT: usize = 3;

/// The least time between the pings of a follower whose answer is late.
const PING_INTERVAL: Duration = scale_timeout(50);

/// A follower that has refused a read gets none of its kind for this long.
const OVERLOAD_SUSPENSION: Duration = scale_timeout(50);

/// A process that no follower has answered for this long in one epoch is cut off, since a takeover and a new
/// appointment take less. Such processes spread their loads of the branch over the window.
const ISOLATION_TIMEOUT: Duration = scale_timeout(1250);
const ISOLATION_WINDOW: Duration = scale_timeout(350);
/// While the store is slow, loads of the branch would keep it so, and a reader waits this long.
const CONGESTION_TIMEOUT: Duration = scale_timeout(5000);

/// A writer replaces a committer that refuses connections within this time.
const TAKEOVER_TIMEOUT: Duration = scale_timeout(500);
/// A slow read of the head has queued if it takes this many times as long as the fastest.
const CONGESTED_LATENCY_FACTOR: u32 = 4;

/// A follower that answers pings and not a short read within this time has a fault.
const SHORT_READ_TIMEOUT: Duration = scale_timeout(4000);

/// Above this rate, the reads of all processes would saturate the store if they ran locally, and
/// silent followers are more likely overloaded than cut off. Their reads are refused instead.
const MAX_LOCAL_READS_PER_S: u64 = 4000;
/// The rate for a process that has known followers only briefly. All processes may be new, and
/// followers whose caches are empty fall silent at a much lower rate.
const MAX_COLD_LOCAL_READS_PER_S: u64 = 200;
const MAX_COLD_SENDER_COUNT: u32 = 16;
const WARM_UP_DURATION: Duration = Duration::from_secs(30);

/// Applying this many records costs about as much as a connection to a follower.
const MAX_CHEAP_LAG: u64 = 64;

/// What decides where a read runs.
#[derive(Clone, Copy, Debug, Default)]
pub struct ReadRoute {
    /// The version that the read states. If this process has it in memory, the read stays here.
    pub version: Option<u64>,
    /// A hash of what the read accesses. Equal values go to the same follower.
    pub affinity: u64,
    /// Whether a healthy follower may need more than a few seconds.
    pub may_be_long: bool,
    /// Whether the request asks for so many rows that its answer may have megabytes.
    pub may_be_large: bool,
}

/// What this process knows of one follower.
struct Link {
    detector: FailureDetector,
    /// Whether its last call has failed, rather than being late.
    is_refusing: bool,
    last_ping: Option<Instant>,
    /// For short reads, and for those that may be long or large.
    overloaded_until: [Option<Instant>; 2],
}

/// The newest epoch in which no follower answered.
struct Outage {
    epoch: Epoch,
    start: Instant,
    has_timed_out: bool,
}

#[derive(Default)]
pub(super) struct Forwarder {
    links: Mutex<BTreeMap<String, Link>>,
    hot_keys: Mutex<HotKeys>,
    outage: Mutex<Option<Outage>>,
    first_forward: OnceLock<Instant>,
    min_head_latency: Mutex<Option<Duration>>,
    /// The arrival and the latency of the last two answers to short reads.
    recent_answers: Mutex<[Option<(Instant, Duration)>; 2]>,
}

enum Outcome {
    Answered(Result<Bytes>),
    /// This process must run the read.
    Local,
    /// No follower is reachable.
    Unreachable,
}

impl Forwarder {
    fn update_link<T>(&self, address: &str, update: impl FnOnce(&mut Link, Instant) -> T) -> T {
        let mut links = self.links.lock();
        if let Some(link) = links.get_mut(address) {
            return update(link, Instant::now());
        }
        let detector = FailureDetector::new(Observer::Reader);
        let link =
            Link { detector, is_refusing: false, last_ping: None, overloaded_until: [None; 2] };
        update(links.entry(address.to_owned()).or_insert(link), Instant::now())
    }

    fn has_failed(&self, address: &str) -> bool {
        let min_silence = self.get_ping_interval() * 2;
        self.update_link(address, |Link { detector, is_refusing, .. }, now| {
            detector.get_health(now) == Health::Failed
                && (*is_refusing || detector.get_silence(now) >= min_silence)
        })
    }

    /// While all answers are slow, the cause is a queue, which pings and resent reads would lengthen.
    fn get_ping_interval(&self) -> Duration {
        let answers = *self.recent_answers.lock();
        let latencies = answers.map(|answer| {
            answer
                .filter(|(time, _)| time.elapsed() < BASE_TIMEOUT * 5)
                .unzip()
                .1
                .unwrap_or_default()
        });
        PING_INTERVAL.max(latencies[0].min(latencies[1]) * 3 / 2)
    }

    /// Whether the branch's reads could run locally if no process got an answer from a follower.
    /// `is_cut_off` says that the followers' silence has another cause than their load.
    fn allows_local_reads(&self, roster: &Roster, is_cut_off: bool) -> bool {
        let is_warm = self.first_forward.get().is_some_and(|it| it.elapsed() >= WARM_UP_DURATION);
        let is_limited = roster.reads_per_s as f64 > roster.max_reads_per_s;
        match is_cut_off || is_warm && !is_limited {
            true => roster.reads_per_s <= MAX_LOCAL_READS_PER_S,
            // New processes have not yet reported their rates.
            false => {
                roster.reads_per_s <= MAX_COLD_LOCAL_READS_PER_S
                    && roster.sender_count <= MAX_COLD_SENDER_COUNT
            }
        }
    }

    fn remove_unlisted_links(&self, roster: &Roster) {
        let mut links = self.links.lock();
        if links.len() > roster.followers.len() {
            // A read may still wait for a dismissed follower, and needs the length of its silence.
            links.retain(|address, link| {
                let silence = link.detector.get_silence(Instant::now());
                roster.find_follower(address).is_some()
                    || !silence.is_zero() && silence < MAX_ROSTER_AGE
            });
        }
    }
}

impl Reader {
    pub(crate) async fn forward_read(
        self: &Arc<Self>,
        route: ReadRoute,
        encode_payload: impl FnOnce() -> Option<Bytes>,
    ) -> Option<Result<Bytes>> {
        let options = &self.scope.context.options;
        if !options.forwards_reads
            || options.transport.is_none()
            || route.version.is_some_and(|version| self.find_cached_snapshot(version).is_some())
        {
            return None;
        }
        self.followers.record_request(true);
        let roster = match self.find_roster().await {
            Ok(roster) => roster?,
            Err(error) => return Some(Err(error)),
        };
        if !self.followers.admit_read().await {
            return Some(Err(self.refuse_read()));
        }
        let route = ReadRoute {
            affinity: choose_affinity(&roster, route.version, route.affinity),
            ..route
        };
        let _pending = (!route.may_be_long).then(|| self.followers.track_pending_read());
        let exchange = self.exchange_read(roster, route, encode_payload()?);
        let result = Box::pin(self.scope.limit_read_time(async { Ok(exchange.await) })).await;
        result.unwrap_or_else(|error| Some(Err(error)))
    }

    /// Returns a roster that has followers. An empty one is trusted only briefly, because the
    /// alternative is to load the branch.
    async fn find_roster(&self) -> Result<Option<Arc<Roster>>> {
        // Records the latency of the first read of the head, which precedes any congestion.
        self.is_congested();
        let find_followers =
            || self.peers.find_roster(MAX_ROSTER_AGE).filter(|roster| !roster.followers.is_empty());
        if let Some(roster) = find_followers() {
            return Ok(Some(roster));
        }
        let start = Instant::now();
        while let Some(stored) = self.heads.get_latest() {
            let (head, needs_load) = (&stored.head, self.needs_load(&stored.head));
            let is_current = |max_age| {
                self.peers
                    .find_roster(max_age)
                    .is_some_and(|it| it.revision.0 == head.epoch.sequence)
            };
            if (needs_load || !is_current(BASE_TIMEOUT)) && self.peers.can_reach_committer(head) {
                match needs_load {
                    true => Box::pin(self.followers.clone().await_new_roster(Duration::ZERO)).await,
                    false => Box::pin(self.followers.refresh_roster()).await,
                }
            }
            if find_followers().is_some()
                || is_current(MAX_ROSTER_AGE)
                || !self.peers.has_remote_committer(head)
                || !needs_load && !self.is_congested()
            {
                break;
            }
            Box::pin(self.heads.read_head()).await?;
            if self.heads.get_latest().is_some_and(|it| it.head.epoch == head.epoch) {
                if self.has_waited_for_roster(head, start) {
                    break;
                }
                sleep(POLL_INTERVAL).await;
            } else if start.elapsed() > CONGESTION_TIMEOUT {
                break;
            }
        }
        Ok(find_followers())
    }

    /// Whether a read that began at `start` should stop waiting for the silent committer of `head`,
    /// or for its successor. Every process may be in this state, as after a restart of all, and
    /// their loads and cold blocks would keep any committer from answering.
    fn has_waited_for_roster(&self, head: &Head, start: Instant) -> bool {
        let get_evidence = |it: &FailureDetector, now| (it.is_refused(), it.get_silence(now));
        let (is_refused, silence) = self.peers.committer.query_detector(head.epoch, get_evidence);
        let stagger = self.scope.compute_stagger(head.epoch, ISOLATION_WINDOW);
        let is_server = self.scope.context.options.address.is_some();
        let time_limit = match is_server && self.needs_load(head) {
            _ if self.is_congested() => CONGESTION_TIMEOUT,
            true if is_refused => TAKEOVER_TIMEOUT + stagger,
            true => ISOLATION_TIMEOUT + stagger,
            false => Duration::ZERO,
        };
        silence >= time_limit || start.elapsed() >= CONGESTION_TIMEOUT
    }

    fn is_store_slow(&self) -> bool {
        self.heads.get_last_read_latency() > POLL_INTERVAL / 2
    }

    /// Whether the last read of the head has queued for the processors, the network or the store.
    fn is_congested(&self) -> bool {
        let latency = self.heads.get_last_read_latency();
        let min_latency = &mut *self.forwarder.min_head_latency.lock();
        *min_latency =
            min_latency.iter().chain([&latency]).copied().filter(|it| !it.is_zero()).min();
        self.is_store_slow()
            && min_latency.is_some_and(|min| latency > min * CONGESTED_LATENCY_FACTOR)
    }

    /// Whether `head` names another committer, and has much that this process has not applied.
    fn needs_load(&self, head: &Head) -> bool {
        let position = self.view.get_published().map_or(0, |it| it.snapshot.position());
        self.peers.has_remote_committer(head) && head.state.position > position + MAX_CHEAP_LAG
    }

    /// Runs `read` unless it finds the branch far ahead under a committer that this process has
    /// not yet asked for followers.
    pub(crate) async fn run_unless_busy<T>(&self, read: impl Future<Output = T>) -> Option<T> {
        let known = self.heads.get_latest();
        let may_forward =
            known.as_ref().is_none_or(|it| !self.peers.has_remote_committer(&it.head));
        let find_busy_head = async {
            self.heads.wait_for_sequence(known.map_or(0, |it| it.head.sequence + 1)).await;
            if !self.heads.get_latest().is_some_and(|it| self.needs_load(&it.head)) {
                std::future::pending().await
            }
        };
        tokio::select! {
            biased;
            () = find_busy_head, if may_forward => None,
            output = read => Some(output),
        }
    }

    async fn exchange_read(
        self: &Arc<Self>,
        mut roster: Arc<Roster>,
        route: ReadRoute,
        payload: Bytes,
    ) -> Option<Result<Bytes>> {
        let mut start = Instant::now();
        self.forwarder.first_forward.get_or_init(|| start);
        loop {
            let stored = self.heads.get_latest()?;
            match self.ask_followers(&stored.head, &roster, route, &payload).await {
                Outcome::Answered(result) => return Some(result),
                Outcome::Local => return None,
                Outcome::Unreachable if self.is_isolated(&stored.head, &roster, start) => {
                    // An overloaded committer that is silent for this long would have been replaced.
                    let is_cut_off = self.peers.committer.is_unreachable(stored.head.epoch)
                        && !self.is_congested();
                    if !self.forwarder.allows_local_reads(&roster, is_cut_off) {
                        return Some(Err(self.refuse_read()));
                    }
                    break;
                }
                Outcome::Unreachable => {}
            }
            if self.peers.committer.is_unreachable(stored.head.epoch) {
                // Finds a successor, which has the next roster.
                let _ = self.heads.read_head().await;
            }
            // The committer replaces failed followers, possibly by this process.
            let pause = sleep(PING_INTERVAL);
            let _ = timeout(POLL_INTERVAL, self.followers.refresh_roster()).await;
            match self.find_roster().await {
                Ok(Some(latest)) => roster = latest,
                Ok(None) => break,
                Err(error) => return Some(Err(error)),
            }
            let has_failed = |it: &crate::FollowerInfo| self.forwarder.has_failed(&it.address);
            if roster.followers.iter().all(has_failed) {
                pause.await;
            }
            start = Instant::now();
        }
        self.scope.increment_counter(Counter::FailedForwards);
        None
    }

    /// Whether waiting for the followers of `roster`, or for their replacements, is of no more use.
    /// None has answered since `start`.
    fn is_isolated(&self, head: &Head, roster: &Roster, start: Instant) -> bool {
        // A successor shows that other processes are at work, and it will appoint followers.
        let mut outage = self.forwarder.outage.lock();
        outage.take_if(|outage| outage.epoch != head.epoch);
        let outage =
            outage.get_or_insert(Outage { epoch: head.epoch, start, has_timed_out: false });
        let was_isolated = outage.has_timed_out;
        let time_limit = match !self.is_store_slow() || was_isolated {
            true => ISOLATION_TIMEOUT + self.scope.compute_stagger(head.epoch, ISOLATION_WINDOW),
            false => CONGESTION_TIMEOUT,
        };
        let get_silence = |link: &mut Link, now| link.detector.get_silence(now);
        outage.has_timed_out = outage.start.elapsed() >= time_limit
            && (roster.followers.iter())
                .all(|it| self.forwarder.update_link(&it.address, get_silence) >= time_limit);
        outage.has_timed_out || head.role == (Role::Vacant { is_contended: false })
    }

    async fn ask_followers(
        self: &Arc<Self>,
        head: &Head,
        roster: &Roster,
        route: ReadRoute,
        payload: &Bytes,
    ) -> Outcome {
        let forwarder = &self.forwarder;
        forwarder.remove_unlisted_links(roster);
        let spread = forwarder.hot_keys.lock().get_spread(route.affinity, Instant::now());
        let random = if spread > 1 { self.scope.runtime().generate_u64() } else { 0 };
        let (mut overload_count, mut fault_count) = (0, 0);
        for address in rank_followers(roster, route.affinity, spread, random) {
            let is_spare = || roster.find_follower(address).is_some_and(|it| !it.serves_reads);
            if overload_count + fault_count >= MAX_TRY_COUNT || overload_count > 0 && is_spare() {
                break;
            }
            if self.scope.context.options.address.as_deref() == Some(address) {
                let admit_read = || self.followers.large_answers.lock().admit_read(Instant::now());
                // Here the read would run on the threads of the short ones, so it is no last resort.
                if route.may_be_large && (overload_count > 0 || admit_read().is_none()) {
                    overload_count += 1;
                    continue;
                }
                self.record_load(route.affinity, Duration::ZERO);
                return Outcome::Local;
            }
            if forwarder.has_failed(address) {
                self.ping_follower(head, address, POLL_INTERVAL);
                continue;
            }
            let class = usize::from(route.may_be_long || route.may_be_large);
            let is_suspended = |link: &mut Link, now| link.overloaded_until[class] > Some(now);
            if forwarder.update_link(address, is_suspended) {
                overload_count += 1;
                continue;
            }
            let ask = |lane| self.ask_follower(head, (address, lane), route, payload.clone());
            let lane = if route.may_be_large { Lane::LargeReads } else { Lane::Reads };
            let answer = match ask(lane).await {
                Some(ReadAnswer::TooLarge) if lane == Lane::Reads => {
                    Box::pin(ask(Lane::LargeReads)).await
                }
                answer => answer,
            };
            match answer {
                Some(ReadAnswer::Answered(result)) => {
                    self.scope.increment_counter(Counter::ForwardedReads);
                    return Outcome::Answered(result);
                }
                Some(ReadAnswer::TooLarge) => {
                    self.scope.increment_counter(Counter::FailedForwards);
                    return Outcome::Local;
                }
                Some(ReadAnswer::Fault) => fault_count += 1,
                Some(ReadAnswer::Overloaded) => {
                    let suspend = |link: &mut Link, now| {
                        link.overloaded_until[class] = Some(now + OVERLOAD_SUSPENSION);
                    };
                    forwarder.update_link(address, suspend);
                    overload_count += 1;
                }
                None => {}
            }
        }
        if overload_count > fault_count
            || fault_count > 0
                && (!forwarder.allows_local_reads(roster, false)
                    || roster.reads_per_s > MAX_COLD_LOCAL_READS_PER_S
                        && self.heads.read_recent_head(POLL_INTERVAL).await.is_ok()
                        && self.is_congested())
        {
            Outcome::Answered(Err(self.refuse_read()))
        } else if fault_count > 0 {
            self.scope.increment_counter(Counter::FailedForwards);
            Outcome::Local
        } else {
            Outcome::Unreachable
        }
    }

    fn refuse_read(&self) -> Error {
        self.scope.increment_counter(Counter::RefusedReads);
        let name = self.scope.name().as_str();
        Error::new(ErrorCode::Throttled, format!("branch {name:?} has too many reads"))
    }

    /// Returns `None` if the follower at `address` has failed.
    async fn ask_follower(
        self: &Arc<Self>,
        head: &Head,
        (address, lane): (&str, Lane),
        route: ReadRoute,
        payload: Bytes,
    ) -> Option<ReadAnswer> {
        let start = Instant::now();
        let watch = async {
            sleep(PING_INTERVAL).await;
            while !self.forwarder.has_failed(address) {
                if !route.may_be_long && start.elapsed() > SHORT_READ_TIMEOUT {
                    return Some(ReadAnswer::Fault);
                }
                let interval = self.forwarder.get_ping_interval();
                if start.elapsed() >= interval {
                    self.ping_follower(head, address, interval);
                }
                sleep(PING_INTERVAL / 2).await;
            }
            None
        };
        let (ReadRoute { affinity, may_be_long, .. }, is_large) = (route, lane == Lane::LargeReads);
        let request = PeerRequest::Read { affinity, may_be_long, is_large, payload };
        let response = tokio::select! {
            biased;
            response = self.call_follower(head, address, lane, request) => response?,
            answer = watch => return answer,
        };
        let PeerResponse::Read { answer, is_hot, limit, times } = response else { return None };
        self.followers.record_read_limit(limit);
        record_follower_times(times);
        // The wait for a takeover says nothing about a queue.
        let has_same_epoch = self.heads.get_latest().is_some_and(|it| it.head.epoch == head.epoch);
        if !may_be_long
            && !is_large
            && has_same_epoch
            && !self.peers.committer.is_unreachable(head.epoch)
        {
            let answers = &mut *self.forwarder.recent_answers.lock();
            *answers = [Some((Instant::now(), start.elapsed())), answers[0]];
        }
        if is_hot {
            self.forwarder.hot_keys.lock().record_hot_key(route.affinity, Instant::now());
        }
        Some(answer)
    }

    async fn call_follower(
        &self,
        head: &Head,
        address: &str,
        lane: Lane,
        request: PeerRequest,
    ) -> Option<PeerResponse> {
        let record_event = |event| {
            self.forwarder.update_link(address, |link, now| {
                link.is_refusing = matches!(event, Event::Refusal)
                    || link.is_refusing && matches!(event, Event::Call);
                link.detector.record_event(event, now);
            });
        };
        record_event(Event::Call);
        let response = self.peers.call_peer(address, lane, head, request).await;
        // Another follower is as good, so even a broken connection counts as a failure.
        record_event(Event::from_response(&response).unwrap_or(Event::Refusal));
        response.ok()
    }

    /// Tells a slow read from a failed follower, and finds out when a failed one is back.
    fn ping_follower(self: &Arc<Self>, head: &Head, address: &str, interval: Duration) {
        let begin_ping = |link: &mut Link, now| {
            let is_due = link.last_ping.is_none_or(|time| now - time >= interval);
            is_due.then(|| link.last_ping = Some(now)).is_some()
        };
        if self.forwarder.update_link(address, begin_ping) {
            let (reader, head, address) = (self.clone(), head.clone(), address.to_owned());
            let ping = async move {
                let call =
                    reader.call_follower(&head, &address, Lane::Reads, PeerRequest::PingFollower);
                drop(timeout(BASE_TIMEOUT * 10, call).await);
            };
            self.scope.runtime().spawn(ping).detach();
        }
    }
}
