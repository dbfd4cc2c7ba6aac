//! Gives the clients that read, modify and write one row under a guard their turns in order. A
//! state machine without I/O.
//!
//! If all losers heard of their conflict at once, they would all try again, and the fastest would
//! win every time. So only one hears of it per published win. Clients have no identity, so a winner
//! can be kept from winning again only by its own reply: it hears of its success when the **round**
//! ends, which is when no loser is left. Only the time of a reply changes, never its content.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::format::AttemptId;

/// A turn that ends unused releases this many times as many losers, since they may never retry.
const RELEASE_GROWTH: usize = 4;

/// Further losers are answered at once, because each held reply uses its sender's credit.
const MAX_QUEUED_LOSERS: usize = 96;

/// Bounds a round whose losers cannot win, such as those with a stale fencing token.
const MAX_WINNERS_PER_LOSER: usize = 2;

/// A row is contended for this long after a conflict, so that a slow client's next try finds a queue.
const CONTENTION_PERIOD: Duration = Duration::from_secs(3);

/// Dropping it releases a reply. It is closed if the reply has reached its deadline.
pub(super) type Waiter = oneshot::Sender<()>;

struct Loser {
    write_id: String,
    /// One for each copy of the write.
    waiters: Vec<Waiter>,
    /// `None` until its conflict is published.
    turn_duration: Option<Duration>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// This win is sequenced. A client that read before its publication would lose.
    Won(AttemptId),
    /// The next turn starts when the conflict of the first loser is published.
    Due,
    /// The present turn ends unused at this time.
    Open(Instant),
}

struct Contention {
    losers: VecDeque<Loser>,
    /// The winners of this round, oldest first.
    winners: Vec<Waiter>,
    peak_loser_count: usize,
    phase: Phase,
    /// The number of losers that the present turn has released.
    release_count: usize,
    /// Whether a turn has had a conflict or ended unused since the turn of a single loser was used.
    has_failed_turn: bool,
    last_conflict: Instant,
}

/// The contended rows by their hash.
#[derive(Default)]
pub(super) struct Turns(BTreeMap<u64, Contention>);

impl Contention {
    fn remove_expired_losers(&mut self) {
        self.losers.retain(|loser| !loser.waiters.iter().all(Waiter::is_closed));
    }

    /// Releases up to `release_count` losers. The turn lasts at least until `deadline`.
    fn start_turn(&mut self, release_count: usize, now: Instant, deadline: Instant) {
        let losers = self.losers.drain(..release_count.min(self.losers.len()));
        let deadlines = losers.filter_map(|loser| Some(now + loser.turn_duration?));
        self.phase = Phase::Open(deadlines.fold(deadline, Instant::max));
        self.release_count = release_count;
    }

    fn end_round(&mut self) {
        self.winners.clear();
        self.peak_loser_count = self.losers.len();
    }
}

impl Turns {
    pub(super) fn is_contended(&self, row: u64) -> bool {
        self.0.contains_key(&row)
    }

    /// Takes a sequenced conflict. Returns false, and drops `waiter`, if the queue is full.
    pub(super) fn add_loser(
        &mut self,
        row: u64,
        write_id: &str,
        waiter: Waiter,
        now: Instant,
    ) -> bool {
        let contention = self.0.entry(row).or_insert_with(|| Contention {
            losers: VecDeque::new(),
            winners: Vec::new(),
            peak_loser_count: 0,
            phase: Phase::Due,
            release_count: 1,
            has_failed_turn: false,
            last_conflict: now,
        });
        contention.last_conflict = now;
        contention.has_failed_turn |= matches!(contention.phase, Phase::Open(_));
        let losers = &mut contention.losers;
        if let Some(loser) = losers.iter_mut().find(|loser| loser.write_id == write_id) {
            loser.waiters.push(waiter);
        } else if losers.len() < MAX_QUEUED_LOSERS {
            let write_id = write_id.to_owned();
            losers.push_back(Loser { write_id, waiters: vec![waiter], turn_duration: None });
            contention.peak_loser_count = contention.peak_loser_count.max(losers.len());
        } else {
            return false;
        }
        true
    }

    /// Takes a sequenced commit under a guard of `row`, which uses the present turn.
    pub(super) fn add_winner(&mut self, row: u64, id: AttemptId, waiter: Waiter) {
        let Some(contention) = self.0.get_mut(&row) else { return };
        if contention.winners.len() > contention.peak_loser_count * MAX_WINNERS_PER_LOSER {
            contention.end_round();
        }
        contention.winners.push(waiter);
        if !matches!(contention.phase, Phase::Won(_)) {
            contention.phase = Phase::Won(id);
            contention.has_failed_turn &= contention.release_count > 1;
        }
    }

    /// Records that the attempt `id` is published, and starts the next turn if it is due. The turn
    /// of its own client lasts `turn_duration`, and any other until at least `deadline`.
    pub(super) fn record_publication(
        &mut self,
        row: u64,
        (id, write_id): (AttemptId, &str),
        turn_duration: Duration,
        (now, deadline): (Instant, Instant),
    ) {
        let Some(contention) = self.0.get_mut(&row) else { return };
        if let Some(loser) = contention.losers.iter_mut().find(|it| it.write_id == write_id) {
            loser.turn_duration = Some(turn_duration);
        }
        if ![Phase::Won(id), Phase::Due].contains(&contention.phase) {
            return;
        }
        contention.remove_expired_losers();
        match contention.losers.front() {
            Some(Loser { turn_duration: None, .. }) => contention.phase = Phase::Due,
            Some(_) => contention.start_turn(1, now, deadline),
            None if contention.winners.len() <= 1
                && now >= contention.last_conflict + CONTENTION_PERIOD =>
            {
                self.0.remove(&row);
            }
            None => {
                contention.end_round();
                contention.start_turn(1, now, deadline);
            }
        }
    }

    /// Ends the turns that have reached their deadline. The next ones last until at least `deadline`.
    pub(super) fn end_unused_turns(&mut self, now: Instant, deadline: Instant) {
        self.0.retain(|_, contention| {
            contention.remove_expired_losers();
            if !matches!(contention.phase, Phase::Open(end) if now >= end) {
                return true;
            }
            // The row may be a lock, which no loser can win until the last winner has its reply.
            // If the losers keep failing, no order is left for which the older winners would wait.
            if std::mem::replace(&mut contention.has_failed_turn, true) {
                contention.end_round();
            }
            let Contention { winners, release_count, .. } = contention;
            winners.truncate(winners.len().saturating_sub(*release_count));
            let release_count = release_count.saturating_mul(RELEASE_GROWTH);
            let has_losers = !contention.losers.is_empty();
            contention.start_turn(release_count, now, deadline);
            has_losers
        });
    }
}
