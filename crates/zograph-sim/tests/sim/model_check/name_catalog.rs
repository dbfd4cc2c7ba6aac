//! The entry of one name in the catalog, racing deletions, re-creations, takeovers, collectors
//! and an operator who puts an earlier head back.
//!
//! Each change of a head is one atomic step. An update of the catalog is a message, which may arrive
//! at any later time, and more than once.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::{find_violated_property, verify_model};

const MAX_SEQUENCE: u8 = 9;
const INVARIANT: &str = "an entry that is not active describes the head, which is not live";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// An epoch that starts without a live branch activates the entry before it publishes a record.
    ActivationBeforeRecord,
    /// So does a takeover that publishes the intents of its predecessor.
    ActivationBeforeTakeover,
    /// A deactivation is ignored after the activation by a later epoch.
    SequenceFence,
    /// A delayed activation does not lower that fence.
    MonotonicFence,
    /// Only a vacant head justifies a deactivation.
    VacantHead,
    /// An epoch that starts on a live branch without a witness activates the entry too.
    WitnessCheck,
    /// An activation that loses to an entry which the head has not reached is repeated for good.
    RestoredSequence,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Update {
    Activate { sequence: u8 },
    Deactivate { sequence: u8, position: u8 },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    sequence: u8,
    position: u8,
    is_live: bool,
    /// The sequence that started the epoch of the committer, and whether that may publish records.
    committer: Option<(u8, bool)>,
    entry_sequence: u8,
    /// The position in the entry, which counts unless `is_active`. A missing entry has position 0.
    entry_position: u8,
    is_active: bool,
    updates: BTreeSet<Update>,
    /// The sequence, the position and the liveness of a head that the operator has saved.
    saved_head: Option<(u8, u8, bool)>,
    /// Whether that head has been put back, and whether it has had no record since.
    is_restored: bool,
    is_unwritten: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Claim,
    /// A takeover that finishes a record of the failed committer.
    TakeOver {
        is_live: bool,
    },
    /// The committer sends its activation, and gets the reply.
    Activate,
    Publish {
        is_live: bool,
    },
    Release,
    /// A collector, or the process that has released the role, reads the head.
    Inspect,
    Deliver(Update),
    SaveHead,
    /// Stops all processes, and puts the saved head back.
    RestoreHead,
}

#[derive(Debug)]
struct CatalogModel {
    omitted: Option<Safeguard>,
}

impl CatalogModel {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.omitted != Some(safeguard)
    }

    /// The witness of a name exists while its entry is active.
    fn may_skip_activation(&self, state: &State) -> bool {
        state.is_live && (state.is_active || !self.has(Safeguard::WitnessCheck))
    }

    fn activate_entry(&self, state: &mut State, sequence: u8) {
        self.apply_update(state, Update::Activate { sequence });
        if !state.is_active && state.is_restored && self.has(Safeguard::RestoredSequence) {
            self.apply_update(state, Update::Activate { sequence: u8::MAX });
        }
    }

    fn apply_update(&self, state: &mut State, update: Update) {
        state.updates.insert(update);
        match update {
            Update::Activate { sequence } => {
                if sequence > state.entry_sequence || !self.has(Safeguard::MonotonicFence) {
                    state.entry_sequence = sequence;
                    state.is_active = true;
                }
            }
            Update::Deactivate { sequence, position } => {
                if sequence >= state.entry_sequence || !self.has(Safeguard::SequenceFence) {
                    state.entry_sequence = sequence;
                    state.entry_position = position;
                    state.is_active = false;
                }
            }
        }
    }
}

impl Model for CatalogModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Activate, Action::Inspect, Action::SaveHead, Action::RestoreHead]);
        actions.extend(state.updates.iter().copied().map(Action::Deliver));
        if state.sequence < MAX_SEQUENCE {
            actions.extend([Action::Claim, Action::Release]);
            for is_live in [false, true] {
                actions.extend([Action::TakeOver { is_live }, Action::Publish { is_live }]);
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::Claim => {
                state.sequence += 1;
                state.committer = Some((state.sequence, self.may_skip_activation(&state)));
            }
            Action::TakeOver { is_live } => {
                state.committer?;
                let sequence = state.sequence + 1;
                if !self.may_skip_activation(&state)
                    && self.has(Safeguard::ActivationBeforeTakeover)
                {
                    self.activate_entry(&mut state, sequence);
                }
                state.is_unwritten = false;
                let committer = Some((sequence, is_live));
                state =
                    State { sequence, position: state.position + 1, is_live, committer, ..state };
            }
            Action::Activate => {
                let (sequence, _) = state.committer.filter(|&(_, may_publish)| !may_publish)?;
                self.activate_entry(&mut state, sequence);
                state.committer = Some((sequence, true));
            }
            Action::Publish { is_live } => {
                let (_, may_publish) = state.committer?;
                if !may_publish && self.has(Safeguard::ActivationBeforeRecord) {
                    return None;
                }
                state.sequence += 1;
                state.position += 1;
                state.is_live = is_live;
                state.is_unwritten = false;
            }
            Action::Release => {
                state.committer.take()?;
                state.sequence += 1;
            }
            Action::Inspect => {
                let State { sequence, position, .. } = state;
                if !state.is_live && (state.committer.is_none() || !self.has(Safeguard::VacantHead))
                {
                    state.updates.insert(Update::Deactivate { sequence, position });
                }
            }
            Action::SaveHead if state.saved_head.is_none() && !state.is_restored => {
                state.saved_head = Some((state.sequence, state.position, state.is_live));
            }
            Action::SaveHead => {}
            Action::RestoreHead => {
                (state.sequence, state.position, state.is_live) = state.saved_head.take()?;
                (state.committer, state.is_restored, state.is_unwritten) = (None, true, true);
                state.updates.clear();
            }
            Action::Deliver(update) => self.apply_update(&mut state, update),
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(INVARIANT, |_, state: &State| {
                state.is_active
                    || state.is_unwritten
                    || (!state.is_live && state.entry_position == state.position)
            }),
            Property::sometimes("a used name is deactivated", |_, state: &State| {
                !state.is_active && state.position >= 4
            }),
        ]
    }
}

#[test]
fn a_name_is_active_whenever_its_head_has_changed() {
    verify_model(CatalogModel { omitted: None });
}

#[test]
fn each_catalog_safeguard_is_necessary() {
    use Safeguard::*;
    for safeguard in [
        ActivationBeforeRecord,
        ActivationBeforeTakeover,
        SequenceFence,
        MonotonicFence,
        VacantHead,
        WitnessCheck,
        RestoredSequence,
    ] {
        let model = CatalogModel { omitted: Some(safeguard) };
        assert_eq!(find_violated_property(model), Some(INVARIANT), "without {safeguard:?}");
    }
}
