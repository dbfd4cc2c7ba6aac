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

/// A released client that has not tried again after this many wins has left.
const MAX_RETRY_WIN_COUNT: usize = 2;

/// The winners that wait through consecutive taken turns.
const MAX_HELD_WINNERS: usize = 3;

struct Contention<Waiter> {
    /// Each write ID with the waiters of its copies.
    losers: VecDeque<(String, Vec<Waiter>)>,
    winners: Vec<Waiter>,
    /// The `win_count` at the release of each winner and loser whose next try is not sequenced. A
    /// try removes the newest, so that the entry of a client that has left expires.
    retries: Vec<usize>,
    win_count: usize,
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
        let losers = self.losers.drain(..release_count.min(self.losers.len()));
        self.retries.extend(losers.map(|_| self.win_count));
    }

    fn release_winners(&mut self) {
        self.retries.extend(self.winners.drain(..).map(|_| self.win_count));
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
                    retries: Vec::new(),
                    win_count: 0,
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
        contention.retries.pop();
        contention.win_count += 1;
        contention.retries.retain(|&release| contention.win_count - release <= MAX_RETRY_WIN_COUNT);
        contention.is_turn_taken = !contention.retries.is_empty();
        // A winner that is released during a taken turn would take the next one too.
        if !contention.is_turn_taken || contention.winners.len() > MAX_HELD_WINNERS {
            contention.release_winners();
        }
        contention.deadline = deadline;
        true
    }

    /// Records that a conflict on a guard of `row` is sequenced. Returns whether it is displaced:
    /// its client may have lost its own turn.
    pub(super) fn record_conflict(&mut self, row: u64) -> bool {
        let Some(contention) = self.0.get_mut(&row) else { return false };
        contention.retries.pop();
        let is_displaced = contention.is_turn_taken;
        if is_displaced && contention.retries.is_empty() {
            contention.is_turn_taken = false;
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
            contention.retries.clear();
            contention.is_turn_taken = false;
            contention.release_winners();
            contention
                .start_turn(contention.release_count.saturating_mul(RELEASE_GROWTH), deadline);
            has_losers
        });
    }
}
