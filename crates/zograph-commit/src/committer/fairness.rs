//! Delays the replies to guarded writes of a contended row until their turn; see `turns.rs`.

use std::collections::BTreeMap;

use tokio::sync::oneshot;
use tokio::time::Instant;

use super::turns::Turns;
use super::{Committer, EVALUATION_TIMEOUT};
use crate::format::AttemptId;
use crate::state::GuardCheck;

/// A client has this many put latencies for its read and its next try.
const TURN_PUT_COUNT: u32 = 5;

/// The next turn starts when the winner's reply is due, or after this many put latencies if that
/// reply goes through the store.
const PUBLICATION_PUT_COUNT: u32 = 20;

/// The wins after a loss that tell a counter from a job, which is claimed and completed once. The
/// losers of a job move on to another row, so a turn would only delay them.
const MIN_REPEATED_WIN_COUNT: u32 = 2;

#[derive(Default)]
pub(super) struct Fairness {
    turns: Turns<oneshot::Sender<()>>,
    /// The sequenced attempts whose reply waits for a turn, each with whether it is displaced and
    /// the time of its eviction.
    contenders: BTreeMap<AttemptId, (GuardCheck, bool, Instant)>,
    /// The rows on which an inferred guard has failed, each with the wins since and the time of its
    /// eviction.
    lost_rows: BTreeMap<u64, (u32, Instant)>,
}

impl Fairness {
    /// Counts an inferred `guard`, and returns whether clients keep competing for its row.
    fn count_inferred_guard(&mut self, guard: &GuardCheck) -> bool {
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
    /// Records the `guards` that a sequenced attempt has checked.
    pub(super) fn record_guards(&self, id: AttemptId, guards: &[GuardCheck], is_commit: bool) {
        if guards.is_empty() {
            return;
        }
        let (mut fairness, deadline) =
            (self.fairness.lock(), self.compute_deadline(PUBLICATION_PUT_COUNT));
        let mut is_displaced = false;
        let contended = guards.iter().find(|guard| match guard.holds {
            _ if guard.is_inferred && !fairness.count_inferred_guard(guard) => false,
            true => is_commit && fairness.turns.use_turn(guard.row, deadline),
            false => {
                is_displaced = fairness.turns.record_conflict(guard.row);
                true
            }
        });
        if let Some(guard) = contended {
            fairness
                .contenders
                .insert(id, (*guard, is_displaced, Instant::now() + EVALUATION_TIMEOUT));
        }
    }

    /// Waits until the published reply of an attempt may be sent.
    pub(super) async fn wait_for_turn(&self, id: AttemptId, write_id: &str) {
        let receiver = {
            let mut fairness = self.fairness.lock();
            let Some(&(GuardCheck { row, holds, .. }, is_displaced, _)) =
                fairness.contenders.get(&id)
            else {
                return;
            };
            let ((waiter, receiver), deadline) =
                (oneshot::channel(), self.compute_deadline(TURN_PUT_COUNT));
            if holds {
                fairness.contenders.remove(&id);
                fairness.turns.add_winner(row, waiter, deadline);
            } else {
                fairness.turns.add_loser(row, write_id, is_displaced, waiter, deadline);
            }
            receiver
        };
        tokio::select! {
            biased;
            _ = receiver => {}
            () = self.wait_for_end() => {}
        }
        self.fairness.lock().contenders.remove(&id);
    }

    pub(super) fn end_unused_turns(&self) {
        let (mut fairness, now) = (self.fairness.lock(), Instant::now());
        fairness.turns.end_unused_turns(now, self.compute_deadline(TURN_PUT_COUNT));
        // Those that came through the store never ask for their turn.
        fairness.contenders.retain(|_, (.., eviction_time)| now < *eviction_time);
        fairness.lost_rows.retain(|_, (_, eviction_time)| now < *eviction_time);
    }

    fn compute_deadline(&self, put_count: u32) -> Instant {
        Instant::now() + self.scope.estimate_put_latency() * put_count
    }
}
