//! Delays the replies to guarded writes of a contended row until their turn; see `turns.rs`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::{Instant, sleep_until};

use super::evaluation::QueuedRequest;
use super::turns::Turns;
use super::{Committer, EVALUATION_TIMEOUT, inbox};
use crate::format::AttemptId;
use crate::state::GuardCheck;

/// A client has this many put latencies for its read and its next try.
const TURN_PUT_COUNT: u32 = 5;

/// The same if its reply and its next try go through the store, besides the publication of that reply.
const STORE_TURN_PUT_COUNT: u32 = 20;

/// A held reply is released this long before its sender's timeout, which covers a reply through the
/// store and the time that the attempt took to arrive.
const REPLY_MARGIN: Duration = Duration::from_secs(7);

/// The wins after a loss that tell a counter from a job, which is claimed and completed once. The
/// losers of a job move on to another row, so a turn would only delay them.
const MIN_REPEATED_WIN_COUNT: u32 = 2;

#[derive(Default)]
struct HeldReply {
    /// The calls that wait for it.
    waiters: Vec<oneshot::Sender<()>>,
    /// Whether a copy of the attempt came through the store.
    needs_echo: bool,
}

#[derive(Default)]
pub(super) struct Fairness {
    turns: Turns,
    /// The sequenced attempts whose reply waits for a turn.
    held_replies: BTreeMap<AttemptId, HeldReply>,
    /// The rows on which a guard has failed, each with the wins since and the time of its eviction.
    lost_rows: BTreeMap<u64, (u32, Instant)>,
}

impl Fairness {
    pub(super) fn count_held_replies(&self) -> usize {
        self.held_replies.len()
    }

    /// Returns whether the reply to `id` is held. It is then repeated in the log at its release.
    pub(super) fn defer_echo(&mut self, id: AttemptId) -> bool {
        self.held_replies.get_mut(&id).map(|held| held.needs_echo = true).is_some()
    }

    /// Counts `guard`, and returns whether clients keep competing for its row.
    fn count_guard(&mut self, guard: &GuardCheck) -> bool {
        if guard.holds && !self.lost_rows.contains_key(&guard.row) {
            return false;
        }
        let eviction_time = Instant::now() + EVALUATION_TIMEOUT;
        let entry = self.lost_rows.entry(guard.row).or_insert((0, eviction_time));
        match guard.holds {
            true => entry.0 = entry.0.saturating_add(1),
            false => entry.1 = eviction_time,
        }
        entry.0 >= MIN_REPEATED_WIN_COUNT
    }
}

impl Committer {
    /// Records the `guards` that a sequenced attempt has checked, and returns whether its reply is
    /// held. The record must then not contain the reply.
    pub(super) fn record_guards(
        self: &Arc<Self>,
        queued: &QueuedRequest,
        guards: &[GuardCheck],
        is_commit: bool,
    ) -> bool {
        let Some(write) = queued.request.get_write().filter(|_| !guards.is_empty()) else {
            return false;
        };
        let mut fairness = self.fairness.lock();
        let is_contended = |guard: &&GuardCheck| {
            // The losers of a query may never retry, and an unused turn through the store is long.
            let needs_repeated_wins = guard.is_inferred || queued.came_through_store;
            (fairness.count_guard(guard) || !needs_repeated_wins)
                && (!guard.holds || is_commit && fairness.turns.is_contended(guard.row))
        };
        let Some(&GuardCheck { row, holds, .. }) = guards.iter().find(is_contended) else {
            return false;
        };
        let (waiter, turn) = oneshot::channel();
        if holds {
            fairness.turns.add_winner(row, queued.id, waiter);
        } else if !fairness.turns.add_loser(row, &write.write_id, waiter, Instant::now()) {
            return false;
        }
        let held = HeldReply { waiters: Vec::new(), needs_echo: queued.came_through_store };
        fairness.held_replies.insert(queued.id, held);
        drop(fairness);
        self.spawn_reply_holder(queued, write.write_id.clone(), row, turn);
        true
    }

    /// Holds the reply to `queued` until it is published, and `turn` closes or its deadline passes.
    fn spawn_reply_holder(
        self: &Arc<Self>,
        queued: &QueuedRequest,
        write_id: String,
        row: u64,
        turn: oneshot::Receiver<()>,
    ) {
        let (committer, id, sequenced_at) = (self.clone(), queued.id, Instant::now());
        let publication = self.attempts.lock().subscribe_to_answer(id);
        let deadline = queued.sender_deadline.checked_sub(REPLY_MARGIN).unwrap_or(sequenced_at);
        let hold = async move {
            let answer = publication.await;
            if answer.is_ok() {
                committer.record_publication(row, (id, &write_id), sequenced_at);
                tokio::select! {
                    biased;
                    _ = turn => {}
                    () = sleep_until(deadline) => {}
                    () = committer.wait_for_end() => {}
                }
            }
            let held = committer.fairness.lock().held_replies.remove(&id);
            if let (Ok((reply, _)), Some(HeldReply { needs_echo: true, .. })) = (answer, held) {
                inbox::echo_reply(&committer, id, reply);
            }
        };
        self.scope.runtime().spawn(hold).detach();
    }

    fn record_publication(&self, row: u64, ids: (AttemptId, &str), sequenced_at: Instant) {
        let (mut fairness, now) = (self.fairness.lock(), Instant::now());
        let put_latency = self.scope.estimate_put_latency();
        let turn_duration = match fairness.held_replies.get(&ids.0) {
            Some(HeldReply { needs_echo: true, .. }) => {
                put_latency * STORE_TURN_PUT_COUNT + (now - sequenced_at) * 2
            }
            _ => Duration::ZERO,
        };
        let deadline = now + put_latency * TURN_PUT_COUNT;
        fairness.turns.record_publication(row, ids, turn_duration, (now, deadline));
    }

    /// Waits until the published reply of an attempt may be sent.
    pub(super) async fn wait_for_turn(&self, id: AttemptId) {
        let receiver = self.fairness.lock().held_replies.get_mut(&id).map(|held| {
            let (waiter, receiver) = oneshot::channel();
            held.waiters.push(waiter);
            receiver
        });
        if let Some(receiver) = receiver {
            let _ = receiver.await;
        }
    }

    pub(super) fn end_unused_turns(&self) {
        let (mut fairness, now) = (self.fairness.lock(), Instant::now());
        let deadline = now + self.scope.estimate_put_latency() * TURN_PUT_COUNT;
        fairness.turns.end_unused_turns(now, deadline);
        fairness.lost_rows.retain(|_, (_, eviction_time)| now < *eviction_time);
    }
}
