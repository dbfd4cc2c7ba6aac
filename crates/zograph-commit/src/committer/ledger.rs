//! Admits attempts, and decides each at most once however many copies arrive.
//!
//! Decisions cannot be kept forever, and no clock may bound a copy's delay. So they are kept in
//! numbered generations, and each attempt names a generation that was current before it was sent.
//! An attempt is admitted only while that generation, and so every later one, is still kept.

use std::collections::{BTreeMap, HashMap, VecDeque};

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::queue_limit::QueueLimit;
use crate::request::{Attempt, AttemptId, Reply, Request};
use crate::shares::{AuthorHash, QUEUE_FULL_MESSAGE, is_below_mean, is_large_share};
use crate::{Error, ErrorCode};

const GENERATION_COUNT: usize = 4;
/// A generation holds this much per slot of the queue: 6 MiB by default.
const GENERATION_BYTES_PER_SLOT: usize = 256;
const DECISION_BYTES: usize = 112;

pub(super) enum Admission {
    /// The caller must evaluate the attempt. The channel closes if the epoch ends first.
    New(oneshot::Receiver<Reply>),
    /// Another copy is being evaluated or published.
    Duplicate(oneshot::Receiver<Reply>),
    Settled(Reply),
    Closed,
}

struct Pending {
    waiters: Vec<oneshot::Sender<Reply>>,
    byte_count: usize,
    author_hash: Option<AuthorHash>,
}

pub(super) struct Ledger {
    pending: BTreeMap<AttemptId, Pending>,
    pending_bytes: usize,
    pending_by_author: HashMap<AuthorHash, usize>,
    pub(super) queue_limit: QueueLimit,
    /// Newest first.
    decisions: VecDeque<HashMap<AttemptId, Reply>>,
    generation: u64,
    generation_bytes: usize,
    max_generation_bytes: usize,
    is_closed: bool,
    /// Checkpoints have fallen behind, so the log must not grow.
    pub(super) is_backlogged: bool,
    /// When a request other than maintenance last arrived.
    pub(super) last_request: Instant,
}

impl Ledger {
    pub(super) fn new(max_pending_count: usize) -> Self {
        Self {
            pending: BTreeMap::new(),
            pending_bytes: 0,
            pending_by_author: HashMap::new(),
            queue_limit: QueueLimit::new(max_pending_count),
            decisions: VecDeque::from([HashMap::new()]),
            generation: 0,
            generation_bytes: 0,
            max_generation_bytes: max_pending_count.saturating_mul(GENERATION_BYTES_PER_SLOT),
            is_closed: false,
            is_backlogged: false,
            last_request: Instant::now(),
        }
    }

    pub(super) fn get_generation(&self) -> u64 {
        self.generation
    }

    pub(super) fn count_pending(&self) -> usize {
        self.pending.len()
    }

    fn count_pending_of(&self, author_hash: Option<AuthorHash>) -> usize {
        author_hash.and_then(|hash| self.pending_by_author.get(&hash).copied()).unwrap_or(0)
    }

    /// Whether the author holds clearly less of the queue than the others. True for a request
    /// that is not a write.
    pub(super) fn has_small_share(&self, author_hash: Option<AuthorHash>) -> bool {
        let (own_count, author_count) =
            (self.count_pending_of(author_hash), self.pending_by_author.len());
        author_hash.is_none() || is_below_mean(own_count, author_count, self.pending.len())
    }

    /// Whether every admitted attempt is answered and no other will be admitted.
    pub(super) fn is_drained(&self) -> bool {
        self.is_closed && self.pending.is_empty()
    }

    pub(super) fn admit_attempt(&mut self, attempt: &Attempt) -> Admission {
        let (sender, receiver) = oneshot::channel();
        if let Some(pending) = self.pending.get_mut(&attempt.id) {
            pending.waiters.push(sender);
            return Admission::Duplicate(receiver);
        }
        if let Some(reply) = self.decisions.iter().find_map(|replies| replies.get(&attempt.id)) {
            return Admission::Settled(reply.clone());
        }
        if self.is_closed {
            return Admission::Closed;
        }
        if self.generation.saturating_sub(attempt.generation) >= GENERATION_COUNT as u64 {
            return Admission::Settled(Reply::Expired);
        }
        let request = &attempt.request;
        if !matches!(**request, Request::Maintenance(_)) {
            self.last_request = Instant::now();
        }
        let author_hash = request.hash_author();
        if let Some(cause) = self.find_overload(attempt, author_hash) {
            // Remembered, so that no other copy of the attempt commits after this refusal.
            let reply = Reply::Declined(Error::new(ErrorCode::Throttled, cause));
            self.record_decision(attempt.id, reply.clone());
            return Admission::Settled(reply);
        }
        let byte_count = request.get_payload_bytes();
        self.pending_bytes += byte_count;
        if let Some(hash) = author_hash {
            *self.pending_by_author.entry(hash).or_default() += 1;
        }
        self.pending.insert(attempt.id, Pending { waiters: vec![sender], byte_count, author_hash });
        Admission::New(receiver)
    }

    /// Records the published `reply`, and returns the channels that wait for it.
    pub(super) fn settle_attempt(
        &mut self,
        id: AttemptId,
        reply: &Reply,
    ) -> Vec<oneshot::Sender<Reply>> {
        let Some(pending) = self.pending.remove(&id) else { return Vec::new() };
        self.pending_bytes -= pending.byte_count;
        self.queue_limit.record_settled_bytes(pending.byte_count);
        if let Some(hash) = pending.author_hash
            && let Some(count) = self.pending_by_author.get_mut(&hash)
        {
            *count -= 1;
            if *count == 0 {
                self.pending_by_author.remove(&hash);
            }
        }
        self.record_decision(id, reply.clone());
        pending.waiters
    }

    pub(super) fn close(&mut self) {
        self.is_closed = true;
    }

    /// Refuses every pending attempt. Only correct if none has been, or will be, sequenced.
    pub(super) fn refuse_all(&mut self, error: &Error) {
        self.close();
        let reply = Reply::Declined(error.clone());
        while let Some((&id, _)) = self.pending.first_key_value() {
            for waiter in self.settle_attempt(id, &reply) {
                let _ = waiter.send(reply.clone());
            }
        }
    }

    /// Leaves every pending attempt without an outcome.
    pub(super) fn abandon_attempts(&mut self) {
        self.close();
        self.pending.clear();
    }

    fn find_overload(
        &self,
        attempt: &Attempt,
        author_hash: Option<AuthorHash>,
    ) -> Option<&'static str> {
        if attempt.request.is_internal() {
            return None;
        }
        if self.is_backlogged {
            return Some("the branch's checkpoints have fallen behind its commits");
        }
        let factor = if attempt.is_repeated || attempt.request.has_priority() { 2 } else { 1 };
        let byte_limit = self.queue_limit.get_byte_limit(attempt.request.get_payload_bytes());
        if self.pending_bytes >= byte_limit * factor {
            return Some("the branch's commit queue has no room for a write of this size");
        }
        let (limit, total_count) = (self.queue_limit.get_limit(), self.pending.len());
        let own_count = self.count_pending_of(author_hash);
        if is_large_share(own_count, limit) {
            // One author alone gets four fifths of the queue, and always leaves room for the next.
            let free_count = (limit * factor).saturating_sub(total_count);
            let message = "this client has used its share of the branch's commit queue";
            return (own_count >= free_count * 4).then_some(message);
        }
        // Those who did not fill the queue are not refused for it, also when its limit has fallen.
        let capacity = match self.has_small_share(author_hash) {
            true => self.queue_limit.get_max_limit() * (factor + 1),
            false => limit * factor,
        };
        (total_count >= capacity).then_some(QUEUE_FULL_MESSAGE)
    }

    fn record_decision(&mut self, id: AttemptId, reply: Reply) {
        if self.generation_bytes >= self.max_generation_bytes {
            self.generation += 1;
            self.generation_bytes = 0;
            let mut replies = match self.decisions.len() {
                GENERATION_COUNT => self.decisions.pop_back().unwrap_or_default(),
                _ => HashMap::new(),
            };
            replies.clear();
            self.decisions.push_front(replies);
        }
        self.generation_bytes += DECISION_BYTES
            + match &reply {
                Reply::Decided(Ok(receipt)) => receipt.result.len(),
                Reply::Decided(Err(error))
                | Reply::Declined(error)
                | Reply::NeedsNewPlan(error) => error.message.len() * 2,
                Reply::Expired | Reply::NotCommitter => 0,
            };
        self.decisions[0].insert(id, reply);
    }
}
