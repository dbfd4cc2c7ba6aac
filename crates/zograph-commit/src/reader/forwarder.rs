//! Sends the reads of a busy branch to its committer, as long as that is cheaper than its log.
//!
//! A process that answers a read itself must have applied the whole log. If hundreds of processes
//! did, the traffic would be their number times the bandwidth of the writes, however few reads each
//! has. `journal/read-forwarding.md` has the measurements.

use std::future::pending;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::ReadAnswer;
use crate::format::{Head, Role, StoredHead};
use crate::peer::{PeerRequest, PeerResponse};
use crate::{Branch, Counter, Result};

/// Forwarding one read costs about as much traffic and CPU as applying this many records.
const RECORDS_PER_READ: i64 = 4;
/// A process changes between forwarding and following when the other would have saved this many
/// records, which is about what the change costs.
const MAX_BALANCE: i64 = 2048;

/// A branch whose committer has answered this recently, and whose log has outgrown the reads by
/// this many records, has writers that will replace a failed committer. Waiting for that spares the
/// store hundreds of simultaneous loads of the branch.
const BUSY_PERIOD: Duration = Duration::from_secs(10);
const BUSY_RECORD_COUNT: i64 = 64;
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(3);
/// Over this window, processes that have waited in vain spread their loads.
const FALLBACK_WINDOW: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// While the store is slow, a reader waits for the committer up to this long.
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
    last_answer: Option<Instant>,
    suspended_until: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Forwarder(Mutex<State>);

impl State {
    fn record_position(&mut self, position: u64) {
        let previous = self.position.unwrap_or(position);
        self.position = Some(previous.max(position));
        self.add_cost(-(position.saturating_sub(previous).min(u32::MAX.into()) as i64));
    }

    fn add_cost(&mut self, record_count: i64) {
        self.balance = (self.balance + record_count).clamp(-MAX_BALANCE, MAX_BALANCE);
        if self.balance.abs() == MAX_BALANCE {
            self.is_following = self.balance > 0;
        }
    }

    /// Counts a read, and returns whether to forward it.
    fn begin_read(&mut self, position: u64) -> bool {
        self.record_position(position);
        self.add_cost(RECORDS_PER_READ);
        !self.is_following && self.suspended_until.is_none_or(|end| Instant::now() > end)
    }

    fn suspend_forwarding(&mut self, duration: Duration) {
        (self.suspended_until, self.last_answer) = (Some(Instant::now() + duration), None);
    }
}

enum Outcome {
    Answer(ReadAnswer),
    /// The role has moved on, and this is a head that says so.
    NewHead(Arc<StoredHead>),
    /// No process can be asked.
    NoCommitter,
}

impl Branch {
    /// Has the committer answer a read of `version`, or of the latest state as [`read`](Self::read)
    /// defines it, with [`Evaluator::answer_read`](crate::Evaluator::answer_read). Returns `None` if
    /// the caller should use `read` instead, and then may not have called `encode_payload`.
    pub async fn forward_read(
        &self,
        version: Option<u64>,
        encode_payload: impl FnOnce() -> Option<Bytes>,
    ) -> Option<Result<Bytes>> {
        let options = &self.0.context.options;
        if !options.forwards_reads || options.transport.is_none() {
            return None;
        }
        let stored = self.0.heads.get_latest()?;
        let is_busy = {
            let mut state = self.0.forwarder.0.lock();
            state.begin_read(stored.head.state.position).then_some(())?;
            state.last_answer.is_some_and(|time| time.elapsed() < BUSY_PERIOD)
                && state.balance <= -BUSY_RECORD_COUNT
        };
        if !self.can_forward_to(&stored.head, is_busy)
            || version.is_some_and(|version| self.find_cached_snapshot(version).is_some())
        {
            return None;
        }
        let payload = encode_payload()?;
        let time_limit = match is_busy {
            true => TAKEOVER_TIMEOUT + self.compute_stagger(stored.head.epoch, FALLBACK_WINDOW),
            false => self.get_peer_read_timeout() * 5,
        };
        let exchange = Box::pin(self.ask_committers(stored, version, payload, is_busy));
        let answer = tokio::select! {
            biased;
            answer = exchange => Some(answer?),
            () = self.wait_for_fallback(time_limit) => None,
        };
        let mut state = self.0.forwarder.0.lock();
        match answer {
            Some(ReadAnswer::Answered(result)) => {
                self.increment_counter(Counter::ForwardedReads);
                return Some(result);
            }
            Some(ReadAnswer::Declined) => {}
            Some(ReadAnswer::Overloaded) => state.suspend_forwarding(OVERLOAD_SUSPENSION),
            None => state.suspend_forwarding(TIMEOUT_SUSPENSION),
        }
        self.increment_counter(Counter::FailedForwards);
        None
    }

    /// Waits for `time_limit`, and then until the store is fast. If a congested store is what delays
    /// the committer, the local reads of hundreds of processes would keep it congested.
    async fn wait_for_fallback(&self, time_limit: Duration) {
        let wait_for_fast_poll = async {
            sleep(time_limit).await;
            while self.poll_head(POLL_INTERVAL).await.is_ok()
                && self.0.heads.get_last_read_latency() > POLL_INTERVAL / 2
            {
                sleep(POLL_INTERVAL).await;
            }
        };
        let _ = timeout(CONGESTION_TIMEOUT, Box::pin(wait_for_fast_poll)).await;
    }

    fn can_forward_to(&self, head: &Head, is_busy: bool) -> bool {
        match head.role {
            Role::Vacant { is_contended } => is_contended && is_busy,
            Role::Held { .. } => {
                self.has_remote_committer(head) && (is_busy || !self.0.link.is_failing(head.epoch))
            }
        }
    }

    /// Asks the committer that `stored` names and then its successors, until one answers.
    async fn ask_committers(
        &self,
        mut stored: Arc<StoredHead>,
        version: Option<u64>,
        payload: Bytes,
        is_busy: bool,
    ) -> Option<ReadAnswer> {
        while self.can_forward_to(&stored.head, is_busy) {
            let request = PeerRequest::Read { version, payload: payload.clone() };
            let outcome = tokio::select! {
                biased;
                outcome = self.ask_committer(&stored.head, request, is_busy) => outcome,
                stored = self.wait_for_role_change(&stored.head) => Outcome::NewHead(stored),
            };
            match outcome {
                Outcome::Answer(answer) => return Some(answer),
                Outcome::NewHead(new_head) => stored = new_head,
                Outcome::NoCommitter => break,
            }
        }
        None
    }

    async fn ask_committer(&self, head: &Head, request: PeerRequest, is_busy: bool) -> Outcome {
        match self.call_committer(head, request).await {
            Some(Ok(PeerResponse::Read { answer, position })) => {
                let mut state = self.0.forwarder.0.lock();
                state.record_position(position);
                state.last_answer = Some(Instant::now());
                return Outcome::Answer(answer);
            }
            // An earlier release does not know the request.
            Some(Ok(PeerResponse::Failed)) => return Outcome::Answer(ReadAnswer::Overloaded),
            _ => {}
        }
        let latest = self.poll_head(POLL_INTERVAL).await.ok().flatten();
        match latest.filter(|stored| has_role_changed(head, &stored.head)) {
            Some(stored) => Outcome::NewHead(stored),
            None if is_busy => pending().await,
            None => Outcome::NoCommitter,
        }
    }

    async fn wait_for_role_change(&self, head: &Head) -> Arc<StoredHead> {
        loop {
            sleep(POLL_INTERVAL).await;
            if let Ok(Some(stored)) = self.poll_head(POLL_INTERVAL).await
                && has_role_changed(head, &stored.head)
            {
                return stored;
            }
        }
    }
}

fn has_role_changed(old: &Head, new: &Head) -> bool {
    new.epoch != old.epoch || new.is_held_by(old.epoch) != old.is_held_by(old.epoch)
}
