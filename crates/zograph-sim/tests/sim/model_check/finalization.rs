//! The finalization of a deleted name, racing a longer retention of `main`, new pins and deactivations.
//!
//! A finalization is one swap with no committer, so the setter of the retention has no job to cancel.
//! It finds the swap by the entry in the catalog, whose sequence the head has yet to reach.

use stateright::{Checker, Model, Property};

use super::{find_violated_property, verify_model};

const RETENTION: &str = "no version expires after a longer retention is answered";
const CATALOG: &str = "an entry that is not active has the position of the head";
const PIN: &str = "a pinned version has not expired";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// The collector activates the entry before its swap.
    Activation,
    /// It reads the retention after that.
    RetentionAfterActivation,
    /// The setter starts an epoch of each name whose entry is ahead of its head.
    SetterFence,
    /// The swap replaces only the head whose pins the collector has examined.
    SameHead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Collector {
    #[default]
    Idle,
    /// Each step keeps the sequence of the head that was read.
    HasReadHead(u8),
    HasActivated(u8),
    HasReadRetention(u8),
    Done,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Setter {
    #[default]
    Idle,
    HasCommitted,
    HasReadEntry(Entry),
    HasAnswered {
        was_expired: bool,
    },
}

/// Of two entries, the greater one wins.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Entry {
    sequence: u8,
    /// `None` if the entry is active.
    position: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sequence: u8,
    position: u8,
    is_pinned: bool,
    is_expired: bool,
    entry: Entry,
    collectors: [Collector; 2],
    setter: Setter,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceCollector(usize),
    AdvanceSetter,
    /// A whole epoch of a committer.
    Pin,
    Deactivate,
}

#[derive(Debug)]
struct FinalizationModel {
    omitted: Option<Safeguard>,
}

impl State {
    fn activate_entry(&mut self, sequence: u8) {
        self.entry = self.entry.max(Entry { sequence, position: None });
    }
}

impl FinalizationModel {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.omitted != Some(safeguard)
    }

    fn advance_collector(&self, state: &mut State, collector: Collector) -> Collector {
        let has_short_retention = state.setter == Setter::Idle;
        match collector {
            Collector::Idle if has_short_retention && !state.is_pinned => {
                Collector::HasReadHead(state.sequence)
            }
            Collector::HasReadHead(sequence) => {
                if self.has(Safeguard::Activation) {
                    state.activate_entry(sequence + 1);
                }
                Collector::HasActivated(sequence)
            }
            Collector::HasActivated(sequence)
                if has_short_retention || !self.has(Safeguard::RetentionAfterActivation) =>
            {
                Collector::HasReadRetention(sequence)
            }
            Collector::HasReadRetention(sequence)
                if sequence == state.sequence || !self.has(Safeguard::SameHead) =>
            {
                state.sequence += 1;
                state.position += 1;
                state.is_expired = true;
                Collector::Done
            }
            _ => Collector::Done,
        }
    }
}

impl Model for FinalizationModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { entry: Entry { sequence: 0, position: Some(0) }, ..State::default() }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AdvanceCollector(0), AdvanceCollector(1), AdvanceSetter, Pin, Deactivate]);
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match (action, state.setter) {
            (Action::AdvanceCollector(index), _) => {
                state.collectors[index] =
                    self.advance_collector(&mut state, previous.collectors[index]);
            }
            (Action::AdvanceSetter, Setter::Idle) => state.setter = Setter::HasCommitted,
            (Action::AdvanceSetter, Setter::HasCommitted) => {
                state.setter = Setter::HasReadEntry(state.entry)
            }
            (Action::AdvanceSetter, Setter::HasReadEntry(entry)) => {
                let is_pending = entry.position.is_none() && entry.sequence > state.sequence;
                state.sequence += u8::from(is_pending && self.has(Safeguard::SetterFence));
                state.setter = Setter::HasAnswered { was_expired: state.is_expired };
            }
            (Action::Pin, _) if !state.is_expired && !state.is_pinned => {
                state.sequence += 1;
                state.activate_entry(state.sequence);
                state.position += 1;
                state.is_pinned = true;
            }
            (Action::Deactivate, _) => {
                let entry = Entry { sequence: state.sequence, position: Some(state.position) };
                state.entry = state.entry.max(entry);
            }
            _ => {}
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(RETENTION, |_, state: &State| {
                !state.is_expired || state.setter != Setter::HasAnswered { was_expired: false }
            }),
            Property::always(CATALOG, |_, state: &State| {
                state.entry.position.is_none_or(|position| position == state.position)
            }),
            Property::always(PIN, |_, state: &State| !(state.is_pinned && state.is_expired)),
            Property::sometimes("the name is finalized and archived", |_, state: &State| {
                state.is_expired && state.entry.position.is_some()
            }),
        ]
    }
}

#[test]
fn two_finalizations_race_a_setter_and_a_pin() {
    verify_model(FinalizationModel { omitted: None });
}

#[test]
fn each_safeguard_of_finalization_is_necessary() {
    for (safeguard, expected) in [
        (Safeguard::Activation, RETENTION),
        (Safeguard::RetentionAfterActivation, RETENTION),
        (Safeguard::SetterFence, RETENTION),
        (Safeguard::SameHead, RETENTION),
    ] {
        let model = FinalizationModel { omitted: Some(safeguard) };
        assert_eq!(find_violated_property(model), Some(expected), "without {safeguard:?}");
    }
    // The shortest violation without `SameHead` is that of the retention, so this search is exhaustive.
    let checker =
        FinalizationModel { omitted: Some(Safeguard::SameHead) }.checker().spawn_bfs().join();
    checker.assert_any_discovery(PIN);
}
