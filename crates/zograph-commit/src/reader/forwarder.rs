//! Sends a read to a follower, and to another if that one fails or is overloaded.
//!
//! A process that answers a read itself must have applied the whole log. If hundreds of processes
//! did, the traffic would be their number times the bandwidth of the writes, however few reads each
//! has. `journal/followers.md` has the measurements.

use std::collections::BTreeMap;
use std::sync::Arc;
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
const ISOLATION_WINDOW: Duration = scale_timeout(500);
/// While the store is slow, loads of the branch would keep it so, and a reader waits this long.
const CONGESTION_TIMEOUT: Duration = scale_timeout(5000);

/// A follower that answers pings and not a short read within this time has a fault.
const SHORT_READ_TIMEOUT: Duration = scale_timeout(4000);

/// Above this rate, the reads of all processes would saturate the store if they ran locally, and
/// silent followers are more likely overloaded than cut off. Their reads are refused instead.
const MAX_LOCAL_READS_PER_S: u64 = 4000;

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
}

/// What this process knows of one follower.
struct Link {
    detector: FailureDetector,
    /// Whether its last call has failed, rather than being late.
    is_refusing: bool,
    last_ping: Option<Instant>,
    /// For short reads, and for those that may be long.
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
            if !needs_load
                || find_followers().is_some()
                || is_current(MAX_ROSTER_AGE)
                || start.elapsed() > CONGESTION_TIMEOUT
            {
                break;
            }
            // The committer is silent. A local read would wait for its successor too. If the store
            // is slow as well, the cause is congestion, which hundreds of loads would prolong.
            Box::pin(self.peers.read_published_head()).await?;
            if self.heads.get_latest().is_some_and(|it| it.head.epoch == head.epoch) {
                if !self.is_store_slow() {
                    break;
                }
                sleep(ISOLATION_WINDOW).await;
            }
        }
        Ok(find_followers())
    }

    fn is_store_slow(&self) -> bool {
        self.heads.get_last_read_latency() > POLL_INTERVAL / 2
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
        loop {
            let stored = self.heads.get_latest()?;
            match self.ask_followers(&stored.head, &roster, route, &payload).await {
                Outcome::Answered(result) => return Some(result),
                Outcome::Local => return None,
                Outcome::Unreachable if self.is_isolated(&stored.head, &roster, start) => {
                    if roster.reads_per_s > MAX_LOCAL_READS_PER_S {
                        return Some(Err(self.refuse_read()));
                    }
                    break;
                }
                Outcome::Unreachable => {}
            }
            if self.peers.committer.is_unreachable(stored.head.epoch) {
                // Any answer needs a successor if the head has staged intents, and this finds one.
                let _ = self.peers.read_published_head().await;
            }
            // The committer replaces failed followers, possibly by this process.
            let pause = sleep(PING_INTERVAL);
            let _ = timeout(POLL_INTERVAL, self.followers.refresh_roster()).await;
            match self.peers.find_roster(MAX_ROSTER_AGE).filter(|it| !it.followers.is_empty()) {
                Some(latest) => roster = latest,
                None => break,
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
                self.record_load(route.affinity, Duration::ZERO);
                return Outcome::Local;
            }
            if forwarder.has_failed(address) {
                self.ping_follower(head, address, POLL_INTERVAL);
                continue;
            }
            let class = usize::from(route.may_be_long);
            let is_suspended = |link: &mut Link, now| link.overloaded_until[class] > Some(now);
            if forwarder.update_link(address, is_suspended) {
                overload_count += 1;
                continue;
            }
            let ask = |lane| self.ask_follower(head, (address, lane), route, payload.clone());
            let answer = match ask(Lane::Reads).await {
                Some(ReadAnswer::TooLarge) => Box::pin(ask(Lane::LargeReads)).await,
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
            || fault_count > 0 && roster.reads_per_s > MAX_LOCAL_READS_PER_S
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
        if !may_be_long && has_same_epoch && !self.peers.committer.is_unreachable(head.epoch) {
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
