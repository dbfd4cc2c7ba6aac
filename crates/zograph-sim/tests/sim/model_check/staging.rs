//! Staged intents: their acknowledgement, void markers, direct readers, followers and collection.
//!
//! The first committer has two records in three intents. Its successor may commit a third record,
//! at whichever position is free.
//!
//! A swap is one step. One that is in flight could equally be sent at the moment of its effect: it
//! applies only to the head that it expects, and what its committer may put into it only grows.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::{find_violated_property, verify_model};

/// The positions after the first of each pair up to the second. The middle one repeats a batch.
const INTENTS: [(usize, usize); 3] = [(0, 1), (0, 2), (1, 2)];
const FIRST_LOG: [char; 2] = ['a', 'b'];
const SUCCESSOR_RECORD: char = 'z';

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// The put of an intent does not replace a void marker.
    CreateOnlyPut,
    /// A rejected put counts as durable only after a read has found the intent.
    ReadAfterRejection,
    /// A reply needs intents that a stored head has named.
    NamedIntent,
    /// A reply needs those intents to be durable.
    DurableIntent,
    /// A later head of the epoch keeps a staged intent until it confirms its positions.
    KeepStaged,
    /// The role is released only with nothing staged.
    ConfirmBeforeRelease,
    /// A head has replies only for confirmed positions.
    ConfirmedReplies,
    /// A takeover creates a void marker for a missing staged intent.
    VoidMarker,
    /// A takeover that undoes a batch undoes every later one.
    UndoLaterBatches,
    /// A void marker decides nothing until the takeover's swap succeeds.
    UndoBySwap,
    /// The collector deletes no void marker.
    KeepVoidMarkers,
    /// The collector deletes no staged intent, even if its positions are acknowledged.
    StagedRoots,
    /// A direct reader waits for a head that confirms the staged positions.
    WaitForConfirmation,
    /// A direct reader does not fetch staged intents.
    NoStagedFetch,
    /// A follower uses the acknowledged position only with a head of the same epoch.
    SameEpoch,
    /// A follower reads up to the acknowledged position, not up to the last streamed batch.
    AcknowledgedPosition,
    /// A reader that finds an acknowledged intent collected reads the head again.
    RetryAfterMissingIntent,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Object {
    #[default]
    Absent,
    Intent,
    VoidMarker,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Owner {
    #[default]
    First,
    Vacant,
    Successor,
}

type IntentSet = [bool; INTENTS.len()];

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Head {
    owner: Owner,
    confirmed: Vec<char>,
    staged: IntentSet,
    /// The head has the replies of the first committer up to this position.
    reply_position: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Takeover {
    head: Head,
    /// Whether the store still holds `head`. A stale takeover can still create void markers.
    is_current: bool,
    found: [Option<Object>; INTENTS.len()],
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Read {
    /// The length of the longest log that anyone had been told when the read arrived.
    min_length: usize,
    head: Option<Head>,
    acknowledged_position: Option<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    head: Head,
    objects: [Object; INTENTS.len()],
    /// The newest head of its epoch that the first committer has seen.
    known_head: Head,
    durable: IntentSet,
    acknowledged_position: usize,
    takeover: Option<Takeover>,
    /// The objects whose deletion has been sent. It may arrive any number of times.
    deletions: IntentSet,
    read: Option<Read>,
    /// The longest log that a reply or a read has revealed.
    revealed: Vec<char>,
    has_contradiction: bool,
    has_stale_read: bool,
    /// A reader has missed an acknowledged intent, although no later head lets it do without.
    has_false_damage: bool,
    /// The shortest log beyond which a takeover has declared the first committer's records undone.
    undone_position: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    /// The put, or a copy of it, reaches the store.
    ApplyPut(usize),
    ObserveDurability(usize),
    ObserveHead,
    Acknowledge,
    Swap(Head),
    ReadStoredReply,
    StartTakeover,
    ResolveIntent(usize),
    FinishTakeover,
    CommitAsSuccessor,
    SendDeletion(usize),
    ApplyDeletion(usize),
    StartRead,
    ReadHead,
    ReadAcknowledgedPosition,
    /// A follower that lacks the streamed batches fetches the acknowledged intents.
    FetchIntents,
    AnswerRead(Vec<char>),
}

#[derive(Debug)]
struct StagingModel {
    has_collector: bool,
    has_reader: bool,
    omitted: Option<Safeguard>,
}

/// The end of the longest chain of usable intents that continues `position`.
fn find_chain_end(position: usize, is_usable: impl Fn(usize) -> bool + Copy) -> usize {
    let extensions = (INTENTS.iter().enumerate())
        .filter(|&(index, &(start, end))| is_usable(index) && (start..end).contains(&position));
    extensions.map(|(_, &(_, end))| find_chain_end(end, is_usable)).max().unwrap_or(position)
}

impl Head {
    /// The confirmed log, followed by the records of the usable staged intents.
    fn extend_log(&self, is_usable: impl Fn(usize) -> bool + Copy) -> Vec<char> {
        let end = find_chain_end(self.confirmed.len(), |it| self.staged[it] && is_usable(it));
        [&self.confirmed, FIRST_LOG.get(self.confirmed.len()..end).unwrap_or(&[])].concat()
    }

    fn get_staged_position(&self) -> usize {
        let staged = INTENTS.iter().zip(self.staged).filter(|(_, is_staged)| *is_staged);
        staged.map(|(intent, _)| intent.1).fold(self.confirmed.len(), usize::max)
    }
}

impl State {
    fn get_published_log(&self) -> Vec<char> {
        self.head.extend_log(|index| self.objects[index] == Object::Intent)
    }

    fn reveal_log(&mut self, log: &[char]) {
        self.has_contradiction |=
            !log.starts_with(&self.revealed) && !self.revealed.starts_with(log);
        if log.len() > self.revealed.len() {
            self.revealed = log.to_vec();
        }
    }

    fn answer_read(&mut self, log: &[char]) -> Option<()> {
        self.has_stale_read |= log.len() < self.read.take()?.min_length;
        self.reveal_log(log);
        Some(())
    }

    fn replace_head(&mut self, head: Head) {
        self.head = head;
        self.takeover.iter_mut().for_each(|takeover| takeover.is_current = false);
    }
}

impl StagingModel {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.omitted != Some(safeguard)
    }

    /// With both a collector and a reader, a deletion arrives once, and a takeover resolves all its
    /// intents in one step. The models with either one cover the schedules that this leaves out.
    fn is_reduced(&self) -> bool {
        self.has_collector && self.has_reader
    }

    fn list_next_heads(&self, state: &State) -> BTreeSet<Head> {
        let (known, mut heads) = (&state.known_head, BTreeSet::new());
        let durable_position = find_chain_end(known.confirmed.len(), |it| state.durable[it]);
        for position in known.confirmed.len()..=durable_position {
            for added_bits in 0..1 << INTENTS.len() {
                let is_staged = |index: usize| {
                    let is_kept = known.staged[index] && self.has(Safeguard::KeepStaged);
                    INTENTS[index].1 > position && (is_kept || added_bits >> index & 1 == 1)
                };
                let mut head = Head {
                    owner: Owner::First,
                    confirmed: FIRST_LOG[..position].to_vec(),
                    staged: std::array::from_fn(is_staged),
                    reply_position: position,
                };
                if !self.has(Safeguard::ConfirmedReplies) {
                    head.reply_position = head.get_staged_position();
                }
                if !head.staged.contains(&true) || !self.has(Safeguard::ConfirmBeforeRelease) {
                    let staged = IntentSet::default();
                    heads.insert(Head { owner: Owner::Vacant, staged, ..head.clone() });
                }
                heads.insert(head);
            }
        }
        heads
    }

    fn list_answers(&self, state: &State, read: &Read) -> Vec<Vec<char>> {
        let (Some(head), mut answers) = (&read.head, Vec::new()) else { return Vec::new() };
        if let Some(position) = read.acknowledged_position {
            if head.owner == Owner::First {
                answers.push(FIRST_LOG[..position.max(head.confirmed.len())].to_vec());
            } else if !self.has(Safeguard::SameEpoch) {
                answers.push(FIRST_LOG[..position].to_vec());
            }
        }
        if state.head.owner != head.owner
            || state.head.confirmed.len() >= head.get_staged_position()
            || !self.has(Safeguard::WaitForConfirmation)
        {
            answers.push(state.head.confirmed.clone());
        }
        if !self.has(Safeguard::NoStagedFetch) {
            answers.push(state.get_published_log());
        }
        answers
    }

    fn is_collectable(&self, state: &State, index: usize) -> bool {
        let position = match self.has(Safeguard::StagedRoots) {
            true => state.head.confirmed.len(),
            false => state.acknowledged_position,
        };
        let is_listed = match state.objects[index] {
            Object::Absent => false,
            Object::Intent => true,
            Object::VoidMarker => !self.has(Safeguard::KeepVoidMarkers),
        };
        is_listed && (state.head.owner != Owner::First || INTENTS[index].1 <= position)
    }

    fn fetch_intents(&self, state: &mut State) -> Option<()> {
        let read = state.read.clone()?;
        let base_position = read.head.filter(|head| head.owner == Owner::First)?.confirmed.len();
        let end = find_chain_end(base_position, |index| state.objects[index] == Object::Intent);
        // With every intent, the answer is the one from the streamed batches.
        read.acknowledged_position.filter(|&position| end < position)?;
        if !self.has(Safeguard::RetryAfterMissingIntent) {
            return state.answer_read(&FIRST_LOG[..end]);
        }
        state.has_false_damage |= state.head.confirmed.len() <= end;
        state.read = Some(Read { head: None, acknowledged_position: None, ..read });
        Some(())
    }

    fn resolve_intent(&self, state: &mut State, index: usize) -> Option<()> {
        let takeover = state.takeover.as_mut().filter(|it| it.head.staged[index])?;
        if state.objects[index] == Object::Absent && self.has(Safeguard::VoidMarker) {
            state.objects[index] = Object::VoidMarker;
        }
        takeover.found[index].get_or_insert(state.objects[index]);
        Some(())
    }

    fn finish_takeover(&self, state: &mut State) -> Option<()> {
        let Takeover { head, is_current, found } = state.takeover.take()?;
        if (0..INTENTS.len()).any(|index| head.staged[index] && found[index].is_none()) {
            return None;
        }
        let mut confirmed = head.extend_log(|index| found[index] == Some(Object::Intent));
        if is_current || !self.has(Safeguard::UndoBySwap) {
            state.undone_position.get_or_insert(confirmed.len());
        }
        if !self.has(Safeguard::UndoLaterBatches)
            && confirmed.is_empty()
            && found[2] == Some(Object::Intent)
        {
            confirmed.push(FIRST_LOG[1]);
        }
        if is_current {
            let staged = IntentSet::default();
            state.replace_head(Head { owner: Owner::Successor, confirmed, staged, ..head });
        }
        Some(())
    }
}

impl Model for StagingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([ObserveHead, Acknowledge, ReadStoredReply]);
        actions.extend([StartTakeover, FinishTakeover, CommitAsSuccessor]);
        for index in 0..INTENTS.len() {
            actions.extend([ApplyPut, ObserveDurability, ResolveIntent].map(|new| new(index)));
            if self.has_collector {
                actions.extend([SendDeletion(index), ApplyDeletion(index)]);
            }
        }
        if state.known_head == state.head && state.head.owner == Owner::First {
            let heads = self.list_next_heads(state).into_iter();
            actions.extend(heads.filter(|head| *head != state.head).map(Swap));
        }
        match &state.read {
            None => actions.extend(self.has_reader.then_some(StartRead)),
            Some(read) => {
                actions.extend([ReadHead, ReadAcknowledgedPosition]);
                actions.extend(self.has_collector.then_some(FetchIntents));
                actions.extend(self.list_answers(state, read).into_iter().map(AnswerRead));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::ApplyPut(index) => {
                if state.objects[index] == Object::Absent || !self.has(Safeguard::CreateOnlyPut) {
                    state.objects[index] = Object::Intent;
                }
            }
            Action::ObserveDurability(index) => {
                state.durable[index] |= match state.objects[index] {
                    Object::Absent => false,
                    Object::Intent => true,
                    Object::VoidMarker => !self.has(Safeguard::ReadAfterRejection),
                };
            }
            Action::ObserveHead if state.head.owner == Owner::Successor => {}
            Action::ObserveHead => state.known_head = state.head.clone(),
            Action::Acknowledge => {
                let is_usable = |index: usize| {
                    (state.known_head.staged[index] || !self.has(Safeguard::NamedIntent))
                        && (state.durable[index] || !self.has(Safeguard::DurableIntent))
                };
                let position = find_chain_end(state.known_head.confirmed.len(), is_usable);
                state.acknowledged_position = position.max(state.acknowledged_position);
                state.reveal_log(&FIRST_LOG[..position]);
            }
            Action::Swap(head) => state.replace_head(head),
            Action::ReadStoredReply => state.reveal_log(&FIRST_LOG[..previous.head.reply_position]),
            Action::StartTakeover if state.head.owner == Owner::Successor => {}
            Action::StartTakeover => {
                let (head, found) = (state.head.clone(), Default::default());
                state.takeover = Some(Takeover { head, is_current: true, found });
                if self.is_reduced() {
                    (0..INTENTS.len()).for_each(|it| _ = self.resolve_intent(&mut state, it));
                    self.finish_takeover(&mut state)?;
                }
            }
            Action::ResolveIntent(index) => self.resolve_intent(&mut state, index)?,
            Action::FinishTakeover => self.finish_takeover(&mut state)?,
            Action::CommitAsSuccessor => {
                if state.head.owner == Owner::Successor
                    && !state.head.confirmed.contains(&SUCCESSOR_RECORD)
                {
                    state.head.confirmed.push(SUCCESSOR_RECORD);
                    state.reveal_log(&state.head.confirmed.clone());
                }
            }
            Action::SendDeletion(index) if self.is_reduced() => {
                state.objects[index] =
                    self.is_collectable(previous, index).then_some(Object::Absent)?;
            }
            Action::SendDeletion(index) => {
                state.deletions[index] |= self.is_collectable(previous, index);
            }
            Action::ApplyDeletion(index) if state.deletions[index] => {
                state.objects[index] = Object::Absent;
            }
            Action::ApplyDeletion(_) => {}
            Action::StartRead => {
                let min_length = state.revealed.len();
                state.read = Some(Read { min_length, head: None, acknowledged_position: None });
            }
            Action::ReadHead => {
                state.read.as_mut()?.head.get_or_insert_with(|| previous.head.clone());
            }
            Action::ReadAcknowledgedPosition => {
                let position = match self.has(Safeguard::AcknowledgedPosition) {
                    true => state.acknowledged_position,
                    false => state.known_head.get_staged_position(),
                };
                state.read.as_mut()?.acknowledged_position.get_or_insert(position);
            }
            Action::FetchIntents => self.fetch_intents(&mut state)?,
            Action::AnswerRead(log) => state.answer_read(&log)?,
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("what is revealed stays published", |_, state: &State| {
                !state.has_contradiction && state.get_published_log().starts_with(&state.revealed)
            }),
            Property::always("the log has no gap", |_, state: &State| {
                let log = &state.head.confirmed;
                FIRST_LOG.starts_with(log.strip_suffix(&[SUCCESSOR_RECORD]).unwrap_or(log))
            }),
            Property::always("what is undone stays undone", |_, state: &State| {
                let first_undone = state.undone_position.and_then(|it| FIRST_LOG.get(it));
                first_undone.is_none_or(|record| !state.head.confirmed.contains(record))
                    || !state.head.confirmed.starts_with(&FIRST_LOG[..1])
            }),
            Property::always("a read sees all that was revealed before", |_, state: &State| {
                !state.has_stale_read
            }),
            Property::always("a later head replaces a collected intent", |_, state: &State| {
                !state.has_false_damage
            }),
            Property::sometimes("a reply precedes its confirmation", |_, state: &State| {
                state.acknowledged_position > state.head.confirmed.len()
            }),
            Property::sometimes("a takeover finishes acknowledged records", |_, state: &State| {
                state.head.owner == Owner::Successor
                    && state.acknowledged_position > state.known_head.confirmed.len()
            }),
            Property::sometimes("a takeover undoes a stored intent", |_, state: &State| {
                state.head.confirmed == [SUCCESSOR_RECORD]
                    && state.objects == [Object::VoidMarker, Object::VoidMarker, Object::Intent]
            }),
            Property::sometimes(
                "a committer outlives a void marker",
                |model: &Self, state: &State| {
                    model.is_reduced()
                        || state.head.owner == Owner::First
                            && state.objects[0] == Object::VoidMarker
                            && state.head.confirmed == FIRST_LOG
                },
            ),
        ]
    }
}

#[test]
fn acknowledged_records_survive_takeovers_and_collection() {
    verify_model(StagingModel { has_collector: true, has_reader: false, omitted: None });
}

#[test]
fn direct_readers_and_followers_see_every_revealed_record() {
    verify_model(StagingModel { has_collector: false, has_reader: true, omitted: None });
}

#[test]
fn readers_see_every_revealed_record_while_intents_are_collected() {
    verify_model(StagingModel { has_collector: true, has_reader: true, omitted: None });
}

#[test]
fn each_staging_safeguard_is_necessary() {
    use Safeguard::*;
    let (loss, stale_read) =
        ("what is revealed stays published", "a read sees all that was revealed before");
    for (safeguard, expected) in [
        (CreateOnlyPut, loss),
        (ReadAfterRejection, loss),
        (NamedIntent, loss),
        (DurableIntent, loss),
        (KeepStaged, loss),
        (ConfirmBeforeRelease, loss),
        (ConfirmedReplies, loss),
        (VoidMarker, loss),
        (UndoLaterBatches, "the log has no gap"),
        (UndoBySwap, "what is undone stays undone"),
        (KeepVoidMarkers, loss),
        (StagedRoots, loss),
        (WaitForConfirmation, stale_read),
        (NoStagedFetch, stale_read),
        (SameEpoch, stale_read),
        (AcknowledgedPosition, loss),
        (RetryAfterMissingIntent, stale_read),
    ] {
        let has_collector =
            matches!(safeguard, KeepVoidMarkers | StagedRoots | RetryAfterMissingIntent);
        let has_reader = expected == stale_read || safeguard == AcknowledgedPosition;
        let model = StagingModel { has_collector, has_reader, omitted: Some(safeguard) };
        assert_eq!(find_violated_property(model), Some(expected), "without {safeguard:?}");
    }
}
