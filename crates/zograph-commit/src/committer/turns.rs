//! Gives the clients that read, modify and write one row under a guard their turns in order. A
//! state machine without I/O.
//!
//! If all losers heard of their conflict at once, they would all try again, and the fastest would
//! win every time. So only one hears of it per published win, and the winner hears of its success
//! once that loser has had its try. Only the time of a reply changes, never its content.

use std::collections::{BTreeMap, VecDeque};

use tokio::time::Instant;

/// A turn that ends unused releases this many times as many losers, since they may never retry.
const RELEASE_GROWTH: usize = 4;

/// A longer queue would outlast the request timeout.
const MAX_QUEUED_LOSERS: usize = 96;

struct Contention<Waiter> {
    /// Each write ID with the waiters of its copies.
    losers: VecDeque<(String, Vec<Waiter>)>,
    winners: Vec<Waiter>,
    /// The released winners and losers whose next try is not sequenced.
    retrying_count: usize,
    /// Another of them than the loser whose turn it was may have won, so the losers of this turn
    /// keep the front of the queue.
    is_turn_taken: bool,
    /// When the present turn ends unused.
    deadline: Instant,
    release_count: usize,
}

/// The contended rows by their hash. Dropping a `Waiter` releases its reply.
pub(super) struct Turns<Waiter>(BTreeMap<u64, Contention<Waiter>>);

impl<Waiter> Default for Turns<Waiter> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Waiter> Contention<Waiter> {
    fn start_turn(&mut self, release_count: usize, deadline: Instant) {
        (self.release_count, self.deadline) = (release_count, deadline);
        self.retrying_count += self.losers.drain(..release_count.min(self.losers.len())).len();
    }
}

impl<Waiter> Turns<Waiter> {
    /// Takes a published conflict. `deadline` ends a turn that starts now.
    pub(super) fn add_loser(
        &mut self,
        row: u64,
        write_id: &str,
        is_displaced: bool,
        waiter: Waiter,
        deadline: Instant,
    ) {
        let Some(Contention { losers, .. }) = self.0.get_mut(&row) else {
            let (losers, winners) = Default::default();
            self.0.insert(
                row,
                Contention {
                    losers,
                    winners,
                    retrying_count: 0,
                    is_turn_taken: false,
                    deadline,
                    release_count: 1,
                },
            );
            return;
        };
        if let Some((_, waiters)) = losers.iter_mut().find(|(other, _)| other == write_id) {
            waiters.push(waiter);
        } else if is_displaced && losers.len() < MAX_QUEUED_LOSERS {
            losers.push_front((write_id.to_owned(), vec![waiter]));
        } else if losers.len() < MAX_QUEUED_LOSERS {
            losers.push_back((write_id.to_owned(), vec![waiter]));
        }
    }

    /// Records that a commit under a guard of `row` is sequenced, which uses the present turn.
    /// Returns whether the row is contended.
    pub(super) fn use_turn(&mut self, row: u64, deadline: Instant) -> bool {
        let Some(contention) = self.0.get_mut(&row) else { return false };
        contention.retrying_count = contention.retrying_count.saturating_sub(1);
        contention.is_turn_taken = contention.retrying_count > 0;
        // In a taken turn, the conflict of a winner would pass for that of a displaced loser.
        if !contention.is_turn_taken || contention.winners.len() > 1 {
            contention.retrying_count += std::mem::take(&mut contention.winners).len();
        }
        contention.deadline = deadline;
        true
    }

    /// Records that a conflict on a guard of `row` is sequenced. Returns whether it is displaced:
    /// its client may have lost its own turn.
    pub(super) fn record_conflict(&mut self, row: u64) -> bool {
        let Some(contention) = self.0.get_mut(&row) else { return false };
        contention.retrying_count = contention.retrying_count.saturating_sub(1);
        let is_displaced = contention.is_turn_taken;
        if is_displaced && contention.retrying_count == 0 {
            contention.is_turn_taken = false;
            contention.retrying_count = std::mem::take(&mut contention.winners).len();
        }
        is_displaced
    }

    /// Takes a published commit, and starts the turn of the first loser.
    pub(super) fn add_winner(&mut self, row: u64, waiter: Waiter, deadline: Instant) {
        match self.0.get_mut(&row) {
            Some(contention) if !contention.losers.is_empty() => {
                contention.winners.push(waiter);
                contention.start_turn(1, deadline);
            }
            _ => drop(self.0.remove(&row)),
        }
    }

    /// Ends the turns that have reached their deadline.
    pub(super) fn end_unused_turns(&mut self, now: Instant, deadline: Instant) {
        self.0.retain(|_, contention| {
            if now < contention.deadline {
                return true;
            }
            let has_losers = !contention.losers.is_empty();
            contention.retrying_count = std::mem::take(&mut contention.winners).len();
            contention
                .start_turn(contention.release_count.saturating_mul(RELEASE_GROWTH), deadline);
            has_losers
        });
    }
}
