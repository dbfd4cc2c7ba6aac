//! Sends the reads of a busy branch to its committer, as long as that is cheaper than its log.
//!
//! A process that answers a read itself must have applied the whole log. If hundreds of processes
//! did, the traffic would be their number times the bandwidth of the writes, however few reads each
//! has. `journal/read-forwarding.md` has the measurements.

use std::future::pending;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Reader;
use crate::format::{Head, Role, StoredHead};
use crate::heads::POLL_INTERVAL;
use crate::peer::{PeerRequest, PeerResponse, ReadAnswer};
use crate::{Counter, Result};

/// Forwarding one read costs about as much traffic and CPU as applying this many records.
const RECORDS_PER_READ: i64 = 4;
/// A process changes between forwarding and following when the other would have saved this many
/// records, which is about what the change costs.
const MAX_BALANCE: i64 = 2048;

/// A branch whose head has advanced this recently, and whose log has outgrown the reads by this many
/// records, has writers that will replace a failed committer. Its readers wait for that: hundreds of
/// simultaneous loads of the branch would stall each successor in turn.
const BUSY_PERIOD: Duration = Duration::from_secs(10);
const BUSY_RECORD_COUNT: i64 = 64;
/// Longer than a takeover, so a process that one committer has not answered for this long is cut off.
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Over this window, processes that have waited in vain spread their loads.
const FALLBACK_WINDOW: Duration = Duration::from_secs(1);

/// For a committer that answers pings and not the read. It exceeds a successor's warm-up.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(8);

/// While the store is slow, a reader waits for a silent committer up to this long.
const CONGESTION_TIMEOUT: Duration = Duration::from_secs(10);

/// How long a process reads locally after a committer was overloaded, or did not answer.
const OVERLOAD_SUSPENSION: Duration = Duration::from_secs(20);
const TIMEOUT_SUSPENSION: Duration = Duration::from_secs(3);

#[derive(Default)]
struct State {
    /// The cost of forwarding minus the cost of following, in records.
    balance: i64,
    is_following: bool,
    /// The position up to which `balance` counts the log.
    position: Option<u64>,
    sequence: u64,
    /// When this process last saw the head or the log advance.
    last_advance: Option<Instant>,
    /// A committer has answered a read, so the network is a route at all.
    has_answer: bool,
    suspended_until: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Forwarder(Mutex<State>);

impl State {
    fn record_head(&mut self, head: &Head) {
        if head.sequence > self.sequence {
            (self.sequence, self.last_advance) = (head.sequence, Some(Instant::now()));
        }
        self.record_position(head.state.position);
    }

    fn record_position(&mut self, position: u64) {
        let previous = self.position.unwrap_or(position);
        self.position = Some(previous.max(position));
        if position > previous {
            self.last_advance = Some(Instant::now());
        }
        self.add_cost(-(position.saturating_sub(previous).min(u32::MAX.into()) as i64));
    }

    fn add_cost(&mut self, record_count: i64) {
        self.balance = (self.balance + record_count).clamp(-MAX_BALANCE, MAX_BALANCE);
        if self.balance.abs() == MAX_BALANCE {
            self.is_following = self.balance > 0;
        }
    }

    /// Counts a read, and returns whether to forward it.
    fn begin_read(&mut self, head: &Head) -> bool {
        self.record_head(head);
        self.add_cost(RECORDS_PER_READ);
        !self.is_following && self.suspended_until.is_none_or(|end| Instant::now() > end)
    }

    fn is_busy(&self) -> bool {
        self.has_answer
            && self.balance <= -BUSY_RECORD_COUNT
            && self.last_advance.is_some_and(|time| time.elapsed() < BUSY_PERIOD)
    }
}

enum Outcome {
    Answer(ReadAnswer),
    /// No process can be asked.
    NoCommitter,
    TimedOut,
}

/// An outcome, or the head whose committer to ask next.
type Step = ControlFlow<Outcome, Arc<StoredHead>>;

impl Reader {
    pub(crate) async fn forward_read(
        &self,
        version: Option<u64>,
        encode_payload: impl FnOnce() -> Option<Bytes>,
    ) -> Option<Result<Bytes>> {
        let options = &self.scope.context.options;
        if !options.forwards_reads
            || options.transport.is_none()
            || version.is_some_and(|version| self.find_cached_snapshot(version).is_some())
        {
            return None;
        }
        let stored = self.heads.get_latest()?;
        let is_forwarding = self.forwarder.0.lock().begin_read(&stored.head);
        if !is_forwarding || !self.can_forward_to(&stored.head) {
            return None;
        }
        let payload = encode_payload()?;
        let exchange = async { Ok(self.ask_committers(stored, version, payload).await) };
        let suspension = match Box::pin(self.scope.limit_read_time(exchange)).await {
            Err(error) => return Some(Err(error)),
            Ok(Outcome::Answer(ReadAnswer::Answered(result))) => {
                self.scope.increment_counter(Counter::ForwardedReads);
                return Some(result);
            }
            Ok(Outcome::NoCommitter) => return None,
            Ok(Outcome::Answer(ReadAnswer::Declined)) => None,
            Ok(Outcome::Answer(ReadAnswer::Overloaded)) => Some(OVERLOAD_SUSPENSION),
            Ok(Outcome::TimedOut) => Some(TIMEOUT_SUSPENSION),
        };
        if let Some(duration) = suspension {
            self.forwarder.0.lock().suspended_until = Some(Instant::now() + duration);
        }
        self.scope.increment_counter(Counter::FailedForwards);
        None
    }

    fn is_busy(&self) -> bool {
        self.forwarder.0.lock().is_busy()
    }

    fn can_forward_to(&self, head: &Head) -> bool {
        match head.role {
            Role::Vacant { is_contended } => is_contended && self.is_busy(),
            Role::Held { .. } => {
                let awaits_takeover =
                    || self.is_busy() && !self.has_timed_out(head, Duration::ZERO);
                self.peers.can_reach_committer(head)
                    || self.peers.has_remote_committer(head) && awaits_takeover()
            }
        }
    }

    /// Asks the committer that `stored` names and then its successors, until one answers.
    async fn ask_committers(
        &self,
        mut stored: Arc<StoredHead>,
        version: Option<u64>,
        payload: Bytes,
    ) -> Outcome {
        loop {
            let request = PeerRequest::Read { version, payload: payload.clone() };
            let step = tokio::select! {
                biased;
                step = self.ask_committer(&stored.head, request) => step,
                step = self.watch_committer(&stored.head) => step,
            };
            match step {
                ControlFlow::Break(outcome) => return outcome,
                ControlFlow::Continue(next) if self.can_forward_to(&next.head) => stored = next,
                ControlFlow::Continue(next) if next.head.is_held_by(stored.head.epoch) => {
                    return Outcome::TimedOut;
                }
                ControlFlow::Continue(_) => return Outcome::NoCommitter,
            }
        }
    }

    async fn ask_committer(&self, head: &Head, request: PeerRequest) -> Step {
        match self.peers.call_committer(head, request).await {
            Some(Ok(PeerResponse::Read { answer, position })) => {
                let mut state = self.forwarder.0.lock();
                state.record_position(position);
                state.has_answer = true;
                return ControlFlow::Break(Outcome::Answer(answer));
            }
            // An earlier release does not know the request.
            Some(Ok(PeerResponse::Failed)) => {
                return ControlFlow::Break(Outcome::Answer(ReadAnswer::Overloaded));
            }
            _ => {}
        }
        if let Some(stored) = self.poll_role_change(head).await {
            return ControlFlow::Continue(stored);
        }
        if !self.is_busy() {
            return ControlFlow::Break(Outcome::NoCommitter);
        }
        if matches!(head.role, Role::Vacant { .. }) {
            return pending().await;
        }
        // If only the connection has failed, nothing else would end the wait.
        sleep(POLL_INTERVAL).await;
        match self.heads.get_latest() {
            Some(stored) => ControlFlow::Continue(stored),
            None => ControlFlow::Break(Outcome::NoCommitter),
        }
    }

    /// Returns when the role moves, or when waiting for the committer of `head` is of no more use.
    async fn watch_committer(&self, head: &Head) -> Step {
        let start = Instant::now();
        while !self.has_timed_out(head, start.elapsed()) {
            sleep(POLL_INTERVAL).await;
            self.peers.ping_committer(head);
            if let Some(stored) = self.poll_role_change(head).await {
                return ControlFlow::Continue(stored);
            }
        }
        ControlFlow::Break(Outcome::TimedOut)
    }

    /// Whether a read that has waited `elapsed` for the committer of `head` should run locally.
    fn has_timed_out(&self, head: &Head, elapsed: Duration) -> bool {
        let takeover_timeout =
            TAKEOVER_TIMEOUT + self.scope.compute_stagger(head.epoch, FALLBACK_WINDOW);
        let (wait_time, time_limit) = match head.role {
            _ if !self.is_busy() => (elapsed, self.peers.get_peer_read_timeout() * 5),
            Role::Vacant { .. } => (elapsed, takeover_timeout),
            Role::Held { .. } => {
                (self.peers.link.get_unanswered_time(head.epoch), takeover_timeout)
            }
        };
        // If a congested store is what delays the committer, local reads would keep it congested.
        match self.heads.get_last_read_latency() <= POLL_INTERVAL / 2 {
            true => wait_time >= time_limit || elapsed >= ANSWER_TIMEOUT,
            false => wait_time >= CONGESTION_TIMEOUT,
        }
    }

    /// Returns the latest head if its role differs from that of `old`.
    async fn poll_role_change(&self, old: &Head) -> Option<Arc<StoredHead>> {
        let stored = self.heads.poll_head(POLL_INTERVAL).await.ok()??;
        self.forwarder.0.lock().record_head(&stored.head);
        let new = &stored.head;
        (new.epoch != old.epoch || new.is_held_by(old.epoch) != old.is_held_by(old.epoch))
            .then_some(stored)
    }
}
