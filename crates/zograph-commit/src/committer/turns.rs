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
    /// A winner is released, and no guard of the row has failed since.
    is_winner_retrying: bool,
    /// That winner may have read the next version and taken the turn of a loser that is yet to
    /// arrive, so the losers of this turn keep the front of the queue.
    is_turn_taken: bool,
    /// The conflicts of taken turns that are not yet published. The next turn may start before that.
    displaced_count: usize,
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
        self.losers.drain(..release_count.min(self.losers.len()));
    }
}

impl<Waiter> Turns<Waiter> {
    /// Takes a published conflict. `deadline` ends a turn that starts now.
    pub(super) fn add_loser(
        &mut self,
        row: u64,
        write_id: &str,
        waiter: Waiter,
        deadline: Instant,
    ) {
        let Some(Contention { losers, displaced_count, .. }) = self.0.get_mut(&row) else {
            let (losers, winners) = Default::default();
            self.0.insert(
                row,
                Contention {
                    losers,
                    winners,
                    is_winner_retrying: false,
                    is_turn_taken: false,
                    displaced_count: 0,
                    deadline,
                    release_count: 1,
                },
            );
            return;
        };
        let is_displaced = *displaced_count > 0;
        *displaced_count -= usize::from(is_displaced);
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
        contention.is_turn_taken = contention.is_winner_retrying;
        contention.is_winner_retrying = !std::mem::take(&mut contention.winners).is_empty();
        contention.deadline = deadline;
        true
    }

    /// Records that a conflict on a guard of `row` is sequenced.
    pub(super) fn record_conflict(&mut self, row: u64) {
        self.0.entry(row).and_modify(|contention| {
            contention.displaced_count += usize::from(contention.is_turn_taken);
            contention.is_winner_retrying = false;
        });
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
            contention.winners.clear();
            contention
                .start_turn(contention.release_count.saturating_mul(RELEASE_GROWTH), deadline);
            has_losers
        });
    }
}
