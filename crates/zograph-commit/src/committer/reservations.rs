//! Lets a request that has lost its evaluation to other writes win the next one. A state machine
//! without I/O.
//!
//! The request reserves what it read. Later requests whose records would change that wait until it
//! is sequenced, and all others pass. A request waits only for earlier ones, so none deadlocks or
//! starves, and a waiting request reserves nothing but its lease. Validation alone decides what commits: a
//! reservation only orders the candidates.

use std::collections::BTreeMap;

use crate::format::{Edit, Record};
use crate::state::{PreparedRows, ReadSet};

/// Orders the requests of an epoch by their admission.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Ticket(pub(super) u64);

/// The edits that a reservation delays, besides those of the trees that it has read.
#[derive(Clone, Copy)]
pub(super) enum Coverage {
    /// Drops of any tree, which invalidate every evaluation.
    Reads,
    /// Also the jobs, the bounds and every bulk edit.
    Control,
    /// Rewrites of those trees that drop tombstones after `version`, from which a plan catches up.
    Lease { version: u64 },
}

struct Reservation<Waiter> {
    reads: ReadSet,
    coverage: Coverage,
    /// An earlier request, which no reservation stops, has been sequenced since it was made.
    is_overtaken: bool,
    waiters: Vec<(Ticket, Waiter)>,
}

pub(super) struct Reservations<Waiter>(BTreeMap<Ticket, Reservation<Waiter>>);

impl<Waiter> Default for Reservations<Waiter> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<Waiter> Reservation<Waiter> {
    fn conflicts_with(&self, record: &Record, rows: &PreparedRows) -> bool {
        let ReadSet { depends_on_version, depends_on_position, .. } = self.reads;
        let has_read = |tree| !self.reads.get_tree_reads(tree).is_empty();
        let is_conflicting_edit = |edit: &Edit| match (self.coverage, edit) {
            (Coverage::Control, _) => edit.invalidates_evaluations(),
            (Coverage::Reads, Edit::Bulk(bulk)) if bulk.runs.is_empty() => true,
            (_, Edit::Bulk(bulk)) => has_read(bulk.tree),
            (Coverage::Lease { version }, Edit::Rewrite(rewrite)) => {
                rewrite.purged_version > version && has_read(rewrite.tree)
            }
            _ => false,
        };
        ((depends_on_version || depends_on_position) && record.commit.is_some())
            || record.edits.iter().any(is_conflicting_edit)
            || rows.affects_reads(&self.reads)
    }
}

impl<Waiter> Reservations<Waiter> {
    /// Whether `ticket` has a reservation under which nothing that it covers can have changed.
    pub(super) fn is_intact(&self, ticket: Ticket) -> bool {
        self.0.get(&ticket).is_some_and(|held| !held.is_overtaken)
    }

    /// Records that the request `ticket` is sequenced, past the reservations of all later ones.
    pub(super) fn record_sequenced(&mut self, ticket: Ticket) {
        self.0.range_mut(ticket..).for_each(|(_, held)| held.is_overtaken = true);
    }

    /// Reserves `reads` for `ticket`, in place of what it has reserved before.
    pub(super) fn reserve_reads(&mut self, ticket: Ticket, reads: ReadSet, coverage: Coverage) {
        let waiters = self.0.remove(&ticket).map(|held| held.waiters).unwrap_or_default();
        self.0.insert(ticket, Reservation { reads, coverage, is_overtaken: false, waiters });
    }

    /// The latest of the requests before `ticket` whose reserved reads `record`, with its `rows`,
    /// would change.
    pub(super) fn find_holder(
        &self,
        ticket: Ticket,
        record: &Record,
        rows: &PreparedRows,
    ) -> Option<Ticket> {
        let mut earlier = self.0.range(..ticket).rev();
        earlier.find(|(_, held)| held.conflicts_with(record, rows)).map(|(holder, _)| *holder)
    }

    /// Keeps `waiter` until `holder`, a result of [`find_holder`](Self::find_holder), releases.
    pub(super) fn add_waiter(&mut self, holder: Ticket, ticket: Ticket, waiter: Waiter) {
        assert!(holder < ticket, "a request waits for a later one");
        let Some(held) = self.0.get_mut(&holder) else { panic!("{holder:?} holds no reservation") };
        held.waiters.push((ticket, waiter));
    }

    /// Ends the reservation of `ticket`, if it has one, and returns the requests that waited for it.
    pub(super) fn release_reads(&mut self, ticket: Ticket) -> Vec<(Ticket, Waiter)> {
        self.0.remove(&ticket).map(|held| held.waiters).unwrap_or_default()
    }
}
