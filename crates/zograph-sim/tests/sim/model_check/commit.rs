//! Intent chains, racing swaps, takeovers, refusals and write-ID fences on one branch.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::{find_violated_property, verify_model};

/// Bounds the log when an omitted safeguard lets an attempt be decided again and again.
const MAX_LOG_LENGTH: usize = 5;
const MAX_SWAPS_IN_FLIGHT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// A reply waits for the head that publishes its record.
    ReplyAfterPublication,
    /// A committer learns what is published from a head, not from a swap's response.
    TrustOnlyHeads,
    /// A takeover appends only an intent that leaves no gap.
    GaplessChain,
    /// An attempt is decided once, however many copies arrive.
    DecideOnce,
    /// Only the epoch that an attempt names accepts it.
    EpochInAttempt,
    /// Throttling is no refusal if an earlier attempt has an unknown outcome.
    RepeatAfterThrottling,
    WriteIdIndex,
    StatusFence,
}

#[derive(Clone, Copy, Debug)]
enum Request {
    /// Refused unless the write `requires` has committed.
    Write {
        id: char,
        requires: Option<char>,
    },
    Status {
        id: char,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Outcome {
    Committed,
    /// A replay, or a status answer, that names the commit at this position.
    Found(usize),
    Refused,
    NotCommitted,
}

/// The index of a request, and its outcome.
type Record = (usize, Outcome);

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Head {
    epoch: usize,
    log: Vec<Record>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Committer {
    /// The published records, followed by the speculative ones.
    log: Vec<Record>,
    /// The length of the log in the newest head of this epoch that the committer knows.
    known_length: usize,
    /// The length of the log when the epoch began.
    first_position: usize,
    /// The attempts decided, by request and named epoch.
    ledger: BTreeSet<(usize, usize)>,
    /// The ranges of `log` that durable intents hold. They overlap if batches were repeated.
    intents: BTreeSet<(usize, usize)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    head: Head,
    /// The swaps that expect the current head. Any other has failed for good.
    swaps: BTreeSet<Head>,
    /// By epoch; `None` if the swap that would start it has not been applied.
    committers: Vec<Option<Committer>>,
    /// By request and epoch. A copy of each can arrive at any time, any number of times.
    attempts: BTreeSet<(usize, usize)>,
    /// What the client of each request was told.
    answers: BTreeSet<Record>,
    has_rewritten_log: bool,
    has_finished_intent: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    SendAttempt {
        request: usize,
    },
    Decide {
        epoch: usize,
        attempt: (usize, usize),
    },
    Throttle {
        epoch: usize,
        attempt: (usize, usize),
    },
    PutIntent {
        epoch: usize,
        range: (usize, usize),
    },
    SendSwap(Head),
    ApplySwap(Head),
    /// The committer learns that its log is published up to `length`, and replies.
    ObserveHead {
        epoch: usize,
        length: usize,
    },
}

#[derive(Debug)]
struct CommitModel {
    requests: &'static [Request],
    epoch_count: usize,
    omitted: Option<Safeguard>,
}

impl CommitModel {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.omitted != Some(safeguard)
    }

    fn get_id(&self, request: usize) -> char {
        let (Request::Write { id, .. } | Request::Status { id }) = self.requests[request];
        id
    }

    fn find_record(&self, log: &[Record], id: char, outcome: Outcome) -> Option<usize> {
        log.iter().position(|record| (self.get_id(record.0), record.1) == (id, outcome))
    }

    fn decide_request(&self, log: &[Record], request: usize) -> Outcome {
        let find_commit = |id| self.find_record(log, id, Outcome::Committed);
        match self.requests[request] {
            Request::Status { id } => find_commit(id).map_or(Outcome::NotCommitted, Outcome::Found),
            Request::Write { id, requires } => {
                let is_fenced = self.find_record(log, id, Outcome::NotCommitted).is_some();
                match find_commit(id).filter(|_| self.has(Safeguard::WriteIdIndex)) {
                    Some(position) => Outcome::Found(position),
                    None if is_fenced && self.has(Safeguard::StatusFence) => Outcome::Refused,
                    None if requires.is_some_and(|other| find_commit(other).is_none()) => {
                        Outcome::Refused
                    }
                    None => Outcome::Committed,
                }
            }
        }
    }

    /// Lists the heads of `epoch` that some chain of `owner`'s durable intents makes of `log`.
    fn list_extensions(&self, owner: &Committer, log: &[Record], epoch: usize) -> BTreeSet<Head> {
        let mut heads = BTreeSet::from([Head { epoch, log: log.to_vec() }]);
        for &(start, end) in &owner.intents {
            let is_gapless = start <= log.len() || !self.has(Safeguard::GaplessChain);
            if is_gapless && log.len() < end && !log.ends_with(&owner.log[end - 1..end]) {
                let log = [log, &owner.log[start.max(log.len())..end]].concat();
                heads.extend(self.list_extensions(owner, &log, epoch));
            }
        }
        heads
    }

    fn list_committer_actions(
        &self,
        state: &State,
        epoch: usize,
        committer: &Committer,
        actions: &mut Vec<Action>,
    ) {
        for &attempt in &state.attempts {
            if (attempt.1 == epoch || !self.has(Safeguard::EpochInAttempt))
                && (!committer.ledger.contains(&attempt) || !self.has(Safeguard::DecideOnce))
                && committer.log.len() < MAX_LOG_LENGTH
            {
                actions.extend([
                    Action::Decide { epoch, attempt },
                    Action::Throttle { epoch, attempt },
                ]);
            }
        }
        let head = &state.head;
        if head.epoch != epoch {
            // Its puts and swaps can no longer affect the head, and a rejected swap is all it sees.
            if !self.has(Safeguard::TrustOnlyHeads) {
                actions.push(Action::ObserveHead { epoch, length: committer.log.len() });
            }
            return;
        }
        for end in head.log.len() + 1..=committer.log.len() {
            actions.extend(
                (committer.known_length..end)
                    .map(|start| Action::PutIntent { epoch, range: (start, end) }),
            );
        }
        actions.push(Action::ObserveHead { epoch, length: head.log.len() });
        if state.swaps.len() < MAX_SWAPS_IN_FLIGHT {
            let next_epoch = Some(state.committers.len()).filter(|&next| next < self.epoch_count);
            let publisher = (committer.known_length == head.log.len()).then_some(epoch);
            for epoch in next_epoch.into_iter().chain(publisher) {
                let heads = self.list_extensions(committer, &head.log, epoch).into_iter();
                actions.extend(heads.filter(|next| next != head).map(Action::SendSwap));
            }
        }
    }
}

impl State {
    /// A client accepts one answer, and only for its latest attempt.
    fn send_reply(&mut self, epoch: usize, (request, outcome): Record) {
        let attempts = self.attempts.range((request, 0)..(request + 1, 0));
        if attempts.last() == Some(&(request, epoch)) && !self.is_answered(request) {
            self.answers.insert((request, outcome));
        }
    }

    fn is_answered(&self, request: usize) -> bool {
        self.answers.iter().any(|answer| answer.0 == request)
    }
}

impl Model for CommitModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { committers: vec![Some(Committer::default())], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let unanswered = (0..self.requests.len()).filter(|&request| !state.is_answered(request));
        actions.extend(unanswered.map(|request| Action::SendAttempt { request }));
        actions.extend(state.swaps.iter().cloned().map(Action::ApplySwap));
        for (epoch, committer) in state.committers.iter().enumerate() {
            committer.iter().for_each(|committer| {
                self.list_committer_actions(state, epoch, committer, actions)
            });
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        match action {
            Action::SendAttempt { request } => {
                state.attempts.insert((request, state.head.epoch));
            }
            Action::Decide { epoch, attempt } => {
                let committer = state.committers[epoch].as_mut()?;
                let record = (attempt.0, self.decide_request(&committer.log, attempt.0));
                committer.ledger.insert(attempt);
                committer.log.push(record);
                if !self.has(Safeguard::ReplyAfterPublication) && record.1 != Outcome::Committed {
                    state.send_reply(epoch, record);
                }
            }
            Action::Throttle { epoch, attempt } => {
                state.committers[epoch].as_mut()?.ledger.insert(attempt);
                let is_repeated = state.attempts.range((attempt.0, 0)..attempt).next().is_some();
                if !is_repeated || !self.has(Safeguard::RepeatAfterThrottling) {
                    state.send_reply(epoch, (attempt.0, Outcome::Refused));
                }
            }
            Action::PutIntent { epoch, range } => {
                state.committers[epoch].as_mut()?.intents.insert(range);
            }
            Action::SendSwap(head) => {
                state.committers.resize(state.committers.len().max(head.epoch + 1), None);
                state.swaps.insert(head);
            }
            Action::ApplySwap(head) => {
                let length = head.log.len();
                state.has_rewritten_log |= !head.log.starts_with(&state.head.log);
                let is_takeover = head.epoch != state.head.epoch;
                // Forgetting the intents that can no longer extend the head merges equivalent states.
                let intents = &mut state.committers[state.head.epoch].as_mut()?.intents;
                intents.retain(|range| !is_takeover && range.1 > length);
                if is_takeover {
                    state.has_finished_intent |= length > state.head.log.len();
                    let log = head.log.clone();
                    state.committers[head.epoch] = Some(Committer {
                        log,
                        known_length: length,
                        first_position: length,
                        ..Committer::default()
                    });
                }
                state.swaps.clear();
                state.head = head;
            }
            Action::ObserveHead { epoch, length } => {
                let committer = state.committers[epoch].as_mut()?;
                committer.known_length = length;
                let records = committer.log.get(committer.first_position..length)?.to_vec();
                records.into_iter().for_each(|record| state.send_reply(epoch, record));
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the log only grows", |_, state: &State| !state.has_rewritten_log),
            Property::always("the log is a serial execution", |model: &Self, state: &State| {
                let mut records = state.head.log.iter().enumerate();
                records.all(|(position, record)| {
                    record.1 == model.decide_request(&state.head.log[..position], record.0)
                })
            }),
            Property::always("a write ID commits at most once", |model: &Self, state: &State| {
                let mut commits =
                    state.head.log.iter().filter(|record| record.1 == Outcome::Committed);
                let mut ids = BTreeSet::new();
                commits.all(|record| ids.insert(model.get_id(record.0)))
            }),
            Property::always("a success is published", |model: &Self, state: &State| {
                state.answers.iter().all(|&(request, outcome)| match outcome {
                    Outcome::Committed => state.head.log.contains(&(request, outcome)),
                    Outcome::Found(position) => {
                        model.find_record(
                            &state.head.log,
                            model.get_id(request),
                            Outcome::Committed,
                        ) == Some(position)
                    }
                    _ => true,
                })
            }),
            Property::always("a refused request never commits", |_, state: &State| {
                let mut refusals =
                    state.answers.iter().filter(|answer| answer.1 == Outcome::Refused);
                refusals.all(|answer| !state.head.log.contains(&(answer.0, Outcome::Committed)))
            }),
            Property::always("not committed stays true", |model: &Self, state: &State| {
                let mut fences =
                    state.answers.iter().filter(|answer| answer.1 == Outcome::NotCommitted);
                fences.all(|answer| {
                    model
                        .find_record(&state.head.log, model.get_id(answer.0), Outcome::Committed)
                        .is_none()
                })
            }),
            Property::sometimes("a takeover finishes an intent", |_, state: &State| {
                state.has_finished_intent
            }),
            Property::sometimes("a takeover undoes a commit", |_, state: &State| {
                let first_log = state.committers[0].iter().flat_map(|committer| &committer.log);
                state.head.epoch > 0
                    && first_log
                        .filter(|record| record.1 == Outcome::Committed)
                        .any(|record| !state.head.log.contains(record))
            }),
            Property::sometimes("one committer's swaps race", |_, state: &State| {
                state.swaps.iter().filter(|head| head.epoch == state.head.epoch).count() > 1
            }),
            Property::sometimes("a repeated attempt finds its commit", |_, state: &State| {
                let mut replays =
                    state.answers.iter().filter(|answer| matches!(answer.1, Outcome::Found(_)));
                replays.any(|answer| state.head.log.contains(&(answer.0, Outcome::Committed)))
            }),
        ]
    }
}

const WRITE: Request = Request::Write { id: 'a', requires: None };
const DEPENDENT_WRITE: Request = Request::Write { id: 'b', requires: Some('a') };

/// A write that is sent twice, and a status call that races both.
const FENCE_REQUESTS: &[Request] = &[WRITE, WRITE, Request::Status { id: 'a' }];
/// A write whose refusal turns into a success once another commits.
const REFUSAL_REQUESTS: &[Request] = &[WRITE, DEPENDENT_WRITE];

#[test]
fn write_ids_and_fences_hold_across_a_takeover() {
    verify_model(CommitModel { requests: FENCE_REQUESTS, epoch_count: 2, omitted: None });
}

#[test]
fn refusals_are_final_across_racing_takeovers() {
    verify_model(CommitModel { requests: REFUSAL_REQUESTS, epoch_count: 3, omitted: None });
}

#[test]
fn each_commit_safeguard_is_necessary() {
    for (safeguard, requests, expected) in [
        (Safeguard::ReplyAfterPublication, FENCE_REQUESTS, "a success is published"),
        (Safeguard::TrustOnlyHeads, REFUSAL_REQUESTS, "a success is published"),
        (Safeguard::GaplessChain, REFUSAL_REQUESTS, "the log is a serial execution"),
        (Safeguard::DecideOnce, REFUSAL_REQUESTS, "a refused request never commits"),
        (Safeguard::EpochInAttempt, REFUSAL_REQUESTS, "a refused request never commits"),
        (Safeguard::RepeatAfterThrottling, REFUSAL_REQUESTS, "a refused request never commits"),
        (Safeguard::WriteIdIndex, FENCE_REQUESTS, "a write ID commits at most once"),
        (Safeguard::StatusFence, FENCE_REQUESTS, "not committed stays true"),
    ] {
        let model = CommitModel { requests, epoch_count: 2, omitted: Some(safeguard) };
        assert_eq!(find_violated_property(model), Some(expected), "without {safeguard:?}");
    }
}
