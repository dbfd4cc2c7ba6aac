//! Collection racing rewrites, jobs, pins, forks, adopting merges and branch deletion.
//!
//! Each change of a head is one atomic step here: the commit model checks that abstraction. A
//! state of the source branch is one file, which a rewrite replaces by a file of its own. Forks also
//! share the file of a fork point, which belongs to the source but to none of its states.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

use super::verify_model;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// A file named below the fence can no longer be published.
    FileFence,
    /// The fence never passes an open job.
    JobBound,
    /// An aborted job cannot publish.
    JobIsOpen,
    /// A state below the bounds can no longer be pinned.
    PinBound,
    /// The pin is published before the holder's swap starts.
    PinBeforeCommit,
    /// The roots are read after the fence is raised.
    RootsAfterFence,
    /// A pin is released only after its write ID is decided in the holder.
    FenceBeforeRelease,
    /// A pin stays while a retained version of the holder reaches it, even after deletion.
    PinOutlivesHolder,
    /// A pin is refused if its shared file is named below the fence.
    SharedFileFence,
    /// The shared file of a pin is a root of the source.
    SharedFileRoot,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct File {
    /// The sequence of the head when the file's writer began.
    sequence: usize,
    writer: usize,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct SourceHead {
    /// The file of each state by position. The sequence of the head is their number.
    states: Vec<File>,
    min_position: usize,
    min_file_sequence: usize,
    /// The position and the file sequence at which the job began.
    job: Option<(usize, usize)>,
    /// The pinned position, by attempt.
    pins: [Option<usize>; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Writer {
    #[default]
    Idle,
    Begun(File),
    Done,
}

/// A fork, or a merge that adopts files: both refer to the pinned state of the source.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Adopter {
    #[default]
    Idle,
    HasRead(usize),
    HasPinned(usize),
    Done,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct HolderHead {
    /// The attempt and the source position of each retained version; `None` for a deletion.
    versions: Vec<Option<(usize, usize)>>,
    /// Whether the write ID of each attempt is committed or fenced.
    is_decided: [bool; 2],
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Collector {
    fence: Option<usize>,
    roots: Option<BTreeSet<File>>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    files: BTreeSet<File>,
    /// The files that were ever uploaded. A delayed put may store one again.
    uploads: BTreeSet<File>,
    source: SourceHead,
    holder: HolderHead,
    /// A checkpoint or background merge, and a job.
    writers: [Writer; 2],
    adopters: [Adopter; 2],
    /// The file of the fork point. Its writer caches it, however far the fence has risen since.
    shared_file: Option<File>,
    collectors: Vec<Collector>,
}

const JOB: usize = 1;
const FORK_POINT_WRITER: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    AdvanceWriter(usize),
    Upload(usize),
    AbortJob,
    AdvanceAdopter(usize),
    DeleteHolder,
    ExpireHolderVersion,
    FenceWriteId(usize),
    ReleasePin(usize),
    RaiseFence(usize),
    ReadRoots(usize),
    DeleteFile(usize, File),
}

#[derive(Debug)]
struct CollectionModel {
    adopter_count: usize,
    /// The first adopters are forks, and the others merges.
    fork_count: usize,
    collector_count: usize,
    omitted: Option<Safeguard>,
}

impl SourceHead {
    fn list_roots(&self) -> BTreeSet<File> {
        let pinned = self.pins.iter().flatten().map(|&position| self.states[position]);
        self.states[self.min_position..].iter().copied().chain(pinned).collect()
    }
}

impl CollectionModel {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.omitted != Some(safeguard)
    }

    fn list_roots(&self, state: &State) -> BTreeSet<File> {
        let is_pinned = state.source.pins[..self.fork_count].iter().any(Option::is_some);
        let shared_file =
            state.shared_file.filter(|_| is_pinned && self.has(Safeguard::SharedFileRoot));
        state.source.list_roots().into_iter().chain(shared_file).collect()
    }

    fn advance_writer(&self, state: &mut State, writer: usize) -> Option<()> {
        let source = &mut state.source;
        state.writers[writer] = match state.writers[writer] {
            Writer::Idle if writer == JOB => {
                let sequence = source.states.len().max(source.min_file_sequence);
                source.job = Some((source.states.len() - 1, sequence));
                Writer::Begun(File { sequence, writer })
            }
            Writer::Idle => Writer::Begun(File { sequence: source.states.len(), writer }),
            Writer::Begun(file) if state.uploads.contains(&file) => {
                let is_allowed = match writer {
                    JOB => source.job.take().is_some() || !self.has(Safeguard::JobIsOpen),
                    _ => {
                        file.sequence >= source.min_file_sequence || !self.has(Safeguard::FileFence)
                    }
                };
                source.states.extend(is_allowed.then_some(file));
                Writer::Done
            }
            _ => return None,
        };
        Some(())
    }

    fn advance_adopter(&self, state: &mut State, attempt: usize) -> Option<()> {
        let State { source, holder, shared_file, files, .. } = state;
        let is_fork = attempt < self.fork_count;
        let is_fenced = shared_file.is_some_and(|file| file.sequence < source.min_file_sequence);
        state.adopters[attempt] = match state.adopters[attempt] {
            Adopter::Idle if is_fork && shared_file.is_none() => {
                let sequence = source.states.len().max(source.min_file_sequence);
                files.insert(*shared_file.insert(File { sequence, writer: FORK_POINT_WRITER }));
                Adopter::HasRead(source.states.len() - 1)
            }
            Adopter::HasRead(_) if is_fork && is_fenced && self.has(Safeguard::SharedFileFence) => {
                return None;
            }
            Adopter::Idle => Adopter::HasRead(source.states.len() - 1),
            Adopter::HasRead(position)
                if !self.has(Safeguard::PinBeforeCommit) && !holder.is_decided[attempt] =>
            {
                holder.is_decided[attempt] = true;
                holder.versions.push(Some((attempt, position)));
                Adopter::HasRead(position)
            }
            Adopter::HasRead(position)
                if position >= source.min_position
                    || source.pins.contains(&Some(position))
                    || !self.has(Safeguard::PinBound) =>
            {
                source.pins[attempt] = Some(position);
                Adopter::HasPinned(position)
            }
            Adopter::HasPinned(position) if !holder.is_decided[attempt] => {
                holder.is_decided[attempt] = true;
                holder.versions.push(Some((attempt, position)));
                Adopter::Done
            }
            _ => return None,
        };
        Some(())
    }

    fn release_pin(&self, state: &mut State, attempt: usize) -> Option<()> {
        let holder = &state.holder;
        let is_deleted = holder.versions.last() == Some(&None);
        let is_reached = holder.versions.iter().flatten().any(|version| version.0 == attempt)
            && (!is_deleted || self.has(Safeguard::PinOutlivesHolder));
        let is_decided = holder.is_decided[attempt] || !self.has(Safeguard::FenceBeforeRelease);
        state.source.pins[attempt].take_if(|_| is_decided && !is_reached).map(drop)
    }

    /// Everything but the latest state has expired: the collector's clock is arbitrarily far ahead.
    fn raise_fence(&self, source: &mut SourceHead) -> usize {
        let (mut position, mut sequence) = (source.states.len() - 1, source.states.len() + 1);
        if let Some(job) = source.job.filter(|_| self.has(Safeguard::JobBound)) {
            (position, sequence) = (position.min(job.0), sequence.min(job.1));
        }
        source.min_position = source.min_position.max(position);
        source.min_file_sequence = source.min_file_sequence.max(sequence);
        source.min_file_sequence
    }
}

impl Model for CollectionModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let file = File { sequence: 0, writer: 0 };
        vec![State {
            files: BTreeSet::from([file]),
            source: SourceHead { states: vec![file], ..SourceHead::default() },
            collectors: vec![Collector::default(); self.collector_count],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([AbortJob, DeleteHolder, ExpireHolderVersion]);
        actions.extend(
            (0..state.writers.len()).flat_map(|index| [AdvanceWriter(index), Upload(index)]),
        );
        actions.extend(
            (0..self.adopter_count)
                .flat_map(|index| [AdvanceAdopter(index), FenceWriteId(index), ReleasePin(index)]),
        );
        for index in 0..self.collector_count {
            actions.extend([RaiseFence(index), ReadRoots(index)]);
            actions.extend(state.files.iter().map(|&file| DeleteFile(index, file)));
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let versions = &mut state.holder.versions;
        match action {
            Action::AdvanceWriter(writer) => self.advance_writer(&mut state, writer)?,
            Action::Upload(writer) => {
                let Writer::Begun(file) = state.writers[writer] else { return None };
                state.files.insert(file);
                state.uploads.insert(file);
            }
            Action::AbortJob => state.source.job = None,
            Action::AdvanceAdopter(attempt) => self.advance_adopter(&mut state, attempt)?,
            Action::DeleteHolder => versions.extend(versions.last()?.map(|_| None)),
            Action::ExpireHolderVersion => drop(versions.drain(..usize::from(versions.len() > 1))),
            Action::FenceWriteId(attempt) => {
                state.holder.is_decided[attempt] |= state.source.pins[attempt].is_some()
            }
            Action::ReleasePin(attempt) => self.release_pin(&mut state, attempt)?,
            Action::RaiseFence(index) => {
                state.collectors[index]
                    .fence
                    .get_or_insert_with(|| self.raise_fence(&mut state.source));
            }
            Action::ReadRoots(index) => {
                let collector = &mut state.collectors[index];
                if collector.fence.is_some() || !self.has(Safeguard::RootsAfterFence) {
                    collector.roots.get_or_insert_with(|| self.list_roots(previous));
                }
            }
            Action::DeleteFile(index, file) => {
                let Collector { fence, roots } = &state.collectors[index];
                if file.sequence < (*fence)? && !roots.as_ref()?.contains(&file) {
                    state.files.remove(&file);
                }
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("retained and pinned states have their files", |_, state: &State| {
                state.source.list_roots().is_subset(&state.files)
            }),
            Property::always("an open job has its base", |_, state: &State| {
                state.source.job.is_none_or(|job| state.files.contains(&state.source.states[job.0]))
            }),
            Property::always("a fork has its source's files", |_, state: &State| {
                let mut versions = state.holder.versions.iter().flatten();
                versions.all(|version| state.files.contains(&state.source.states[version.1]))
            }),
            Property::always("a fork has its shared file", |model: &Self, state: &State| {
                let mut versions = state.holder.versions.iter().flatten();
                versions.all(|version| version.0 >= model.fork_count)
                    || state.shared_file.is_some_and(|file| state.files.contains(&file))
            }),
            Property::sometimes("a deleted fork's file is collected", |_, state: &State| {
                state.holder.versions == [None] && !state.files.contains(&state.source.states[0])
            }),
            Property::sometimes("an unpublished upload is collected", |_, state: &State| {
                let mut deleted = state.uploads.difference(&state.files);
                deleted.any(|file| !state.source.states.contains(file))
            }),
        ]
    }
}

#[test]
fn a_fork_and_a_merge_race_a_collector() {
    verify_model(CollectionModel {
        adopter_count: 2,
        fork_count: 1,
        collector_count: 1,
        omitted: None,
    });
}

#[test]
fn two_forks_of_one_fork_point_race_a_collector() {
    verify_model(CollectionModel {
        adopter_count: 2,
        fork_count: 2,
        collector_count: 1,
        omitted: None,
    });
}

#[test]
fn a_fork_races_two_collectors() {
    verify_model(CollectionModel {
        adopter_count: 1,
        fork_count: 1,
        collector_count: 2,
        omitted: None,
    });
}

#[test]
fn each_collection_safeguard_is_necessary() {
    const RETAINED: &str = "retained and pinned states have their files";
    const FORK: &str = "a fork has its source's files";
    const SHARED: &str = "a fork has its shared file";
    for (safeguard, expected) in [
        (Safeguard::FileFence, RETAINED),
        (Safeguard::JobBound, RETAINED),
        (Safeguard::JobIsOpen, RETAINED),
        (Safeguard::PinBound, RETAINED),
        (Safeguard::RootsAfterFence, RETAINED),
        (Safeguard::PinBeforeCommit, FORK),
        (Safeguard::FenceBeforeRelease, FORK),
        (Safeguard::PinOutlivesHolder, FORK),
        (Safeguard::SharedFileFence, SHARED),
        (Safeguard::SharedFileRoot, SHARED),
    ] {
        // The adopter is a merge and then a fork. Only a fork has a shared file, and the fence of that
        // file refuses every pin that `PinBound` refuses.
        for fork_count in
            usize::from(expected == SHARED)..=usize::from(safeguard != Safeguard::PinBound)
        {
            let model = CollectionModel {
                adopter_count: 1,
                fork_count,
                collector_count: 1,
                omitted: Some(safeguard),
            };
            let condition = HasDiscoveries::AllOf([expected].into());
            let checker = model.checker().finish_when(condition).spawn_bfs().join();
            assert!(
                checker.discovery(expected).is_some(),
                "{:?} satisfies {expected:?}",
                checker.model()
            );
        }
    }
}
