//! Releasing and narrowing the pins of a chain of three branches, each a fork of the one before.
//!
//! The collection model shows that a sweep deletes only what the roots of the file's owner lack, and
//! that a pin precedes its commit. So a pin and its commit are one step here, and there is no sweep:
//! each file that a readable version has must be a root of its owner at all times. No version is
//! needed as a merge base, which could only keep more.

use std::collections::BTreeSet;

use stateright::{Model, Property};

use super::{find_violated_property, verify_model};

const BRANCH_COUNT: usize = 3;
const TABLE: usize = 0;
const LINEAGE: usize = 1;
const PROTECTED: &str = "the files of readable versions are roots of their owners";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Safeguard {
    /// The sweep of a branch keeps the own files that its narrowed pins list.
    ListedFileIsRoot,
    /// A branch reaches the files of other branches that its narrowed pins list.
    ListedFileIsReached,
    /// The runs of a restore may depend on any earlier pin.
    RestoreNeedsEarlierPins,
    /// A run depends on the pin of the commit that took it, even if a later pin has its file too.
    NoSubstitutePin,
}

/// The owner, and the version and the tree for which it was written.
type File = (usize, usize, usize);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    file: File,
    /// The version that brought the run into this branch.
    version: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Branch {
    /// The run of each tree, by version; `None` for a deletion.
    versions: Vec<Option<[Run; 2]>>,
    min_version: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Scope {
    Version,
    Files(BTreeSet<File>),
    Released,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Pin {
    source: usize,
    version: usize,
    holder: usize,
    commit_version: usize,
    scope: Scope,
}

/// The index of a pin, the scope that a collector has read, and the one that it has chosen.
type Decision = (usize, Scope, Scope);

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    branches: [Branch; BRANCH_COUNT],
    pins: Vec<Pin>,
    paused_decision: Option<Decision>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Rewrite { branch: usize, tree: usize },
    Merge { holder: usize, source: usize, is_adopting: bool },
    Restore(usize),
    Delete(usize),
    Expire(usize),
    CollectPin(usize),
    PauseCollector(usize),
    ResumeCollector,
}

#[derive(Debug)]
struct PinChainModel {
    commit_count: usize,
    /// The branches before this one only rewrite their tables.
    first_holder: usize,
    omitted: Option<Safeguard>,
}

impl State {
    fn list_readable_runs(&self, index: usize) -> impl Iterator<Item = (usize, Run)> {
        let Branch { versions, min_version } = &self.branches[index];
        let pins =
            self.pins.iter().filter(move |it| it.source == index && it.scope == Scope::Version);
        let readable = (*min_version..versions.len()).chain(pins.map(|pin| pin.version));
        readable.flat_map(|version| versions[version].into_iter().flatten().enumerate())
    }

    /// Each file of a narrowed pin on the branch `index`, with the pinned version.
    fn list_narrowed_files(&self, index: usize) -> impl Iterator<Item = (File, usize)> {
        let pins =
            self.pins.iter().filter(move |it| it.source == index && it.scope != Scope::Version);
        pins.flat_map(|pin| self.list_pinned_files(pin).into_iter().map(|file| (file, pin.version)))
    }

    fn list_pinned_files(&self, pin: &Pin) -> BTreeSet<File> {
        let runs = self.branches[pin.source].versions[pin.version].iter().flatten();
        match &pin.scope {
            Scope::Version => runs.map(|run| run.file).collect(),
            Scope::Files(files) => files.clone(),
            Scope::Released => BTreeSet::new(),
        }
    }

    fn get_latest_runs(&self, index: usize) -> Option<[Run; 2]> {
        *self.branches[index].versions.last()?
    }

    /// The committer compares the kind of the pin, but not its list, which it only shortens.
    fn apply_decision(&mut self, (index, read, chosen): Decision) {
        let scope = &mut self.pins[index].scope;
        match (&*scope, read, chosen) {
            (Scope::Files(stored), Scope::Files(_), Scope::Files(files)) => {
                *scope = Scope::Files(stored & &files);
            }
            (Scope::Version, Scope::Version, chosen)
            | (Scope::Files(_), Scope::Files(_), chosen) => {
                *scope = chosen;
            }
            _ => {}
        }
    }
}

impl PinChainModel {
    fn has(&self, safeguard: Safeguard) -> bool {
        self.omitted != Some(safeguard)
    }

    fn depends_on_pin(&self, state: &State, run: Run, pin: &Pin) -> bool {
        let mut held_pins = state.pins.iter().filter(|other| other.holder == pin.holder);
        let is_substitute = |other: &Pin| {
            (pin.commit_version + 1..=run.version).contains(&other.commit_version)
                && state.list_pinned_files(other).contains(&run.file)
        };
        if !self.has(Safeguard::NoSubstitutePin) && held_pins.clone().any(is_substitute) {
            return false;
        }
        let is_restored = held_pins.all(|other| other.commit_version != run.version);
        match is_restored && self.has(Safeguard::RestoreNeedsEarlierPins) {
            true => pin.commit_version <= run.version,
            false => pin.commit_version == run.version,
        }
    }

    fn decide_scope(&self, state: &State, index: usize) -> Option<Decision> {
        let pin = &state.pins[index];
        let pinned_files = state.list_pinned_files(pin);
        let (mut files, mut needs_version) = (BTreeSet::new(), false);
        for (tree, run) in state.list_readable_runs(pin.holder) {
            if run.file.0 != pin.holder
                && pinned_files.contains(&run.file)
                && self.depends_on_pin(state, run, pin)
            {
                files.insert(run.file);
                needs_version |= tree == TABLE;
            }
        }
        for (file, version) in state.list_narrowed_files(pin.holder) {
            if self.has(Safeguard::ListedFileIsReached)
                && file.0 != pin.holder
                && pinned_files.contains(&file)
                && pin.commit_version <= version
            {
                files.insert(file);
            }
        }
        let scope = match files.is_empty() {
            true => Scope::Released,
            false if needs_version && pin.scope == Scope::Version => Scope::Version,
            false => Scope::Files(files),
        };
        (scope != pin.scope).then(|| (index, pin.scope.clone(), scope))
    }
}

impl Model for PinChainModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let runs = [TABLE, LINEAGE].map(|tree| Run { file: (0, 0, tree), version: 0 });
        let branches =
            std::array::from_fn(|_| Branch { versions: vec![Some(runs)], min_version: 0 });
        let pins = (1..BRANCH_COUNT).map(|holder| Pin {
            source: holder - 1,
            version: 0,
            holder,
            commit_version: 0,
            scope: Scope::Version,
        });
        vec![State { branches, pins: pins.collect(), paused_decision: None }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.push(ResumeCollector);
        actions.extend((0..BRANCH_COUNT).map(Expire));
        actions.extend((0..state.pins.len()).flat_map(|it| [CollectPin(it), PauseCollector(it)]));
        if state.branches.iter().map(|it| it.versions.len() - 1).sum::<usize>() == self.commit_count
        {
            return;
        }
        actions.extend((0..BRANCH_COUNT).map(|branch| Rewrite { branch, tree: TABLE }));
        if self.first_holder == 1 {
            actions.extend((0..BRANCH_COUNT).map(|branch| Rewrite { branch, tree: LINEAGE }));
        }
        for holder in self.first_holder..BRANCH_COUNT {
            actions.extend([Restore(holder), Delete(holder)]);
            for source in (0..BRANCH_COUNT).filter(|&source| source != holder) {
                actions.extend([false, true].map(|is_adopting| Merge {
                    holder,
                    source,
                    is_adopting,
                }));
            }
        }
    }

    fn next_state(&self, previous: &State, action: Action) -> Option<State> {
        let mut state = previous.clone();
        let get_next_version = |index: usize| previous.branches[index].versions.len();
        match action {
            Action::Rewrite { branch, tree } => {
                let (mut runs, version) =
                    (state.get_latest_runs(branch)?, get_next_version(branch));
                runs[tree] = Run { file: (branch, version, tree), version };
                state.branches[branch].versions.push(Some(runs));
            }
            Action::Merge { holder, source, is_adopting } => {
                let (mut runs, commit_version) =
                    (state.get_latest_runs(holder)?, get_next_version(holder));
                let source_run = state.get_latest_runs(source)?[TABLE];
                if is_adopting {
                    runs[TABLE] = Run { version: commit_version, ..source_run };
                }
                let version = get_next_version(source) - 1;
                state.pins.push(Pin {
                    source,
                    version,
                    holder,
                    commit_version,
                    scope: Scope::Version,
                });
                state.branches[holder].versions.push(Some(runs));
            }
            Action::Restore(index) => {
                let (mut runs, branch) =
                    (state.get_latest_runs(index)?, &mut state.branches[index]);
                let old_run = branch.versions[branch.min_version]?[TABLE];
                runs[TABLE] = Run { version: get_next_version(index), ..old_run };
                branch.versions.push(Some(runs));
            }
            Action::Delete(index) => {
                state.get_latest_runs(index)?;
                state.branches[index].versions.push(None);
            }
            Action::Expire(index) => {
                let min_version = &mut state.branches[index].min_version;
                *min_version = (*min_version + 1).min(get_next_version(index) - 1);
            }
            Action::CollectPin(index) => state.apply_decision(self.decide_scope(previous, index)?),
            Action::PauseCollector(index) => {
                state.paused_decision.get_or_insert(self.decide_scope(previous, index)?);
            }
            Action::ResumeCollector => {
                let decision = state.paused_decision.take()?;
                state.apply_decision(decision);
            }
        }
        (state != *previous).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROTECTED, |model: &Self, state: &State| {
                let is_root = |file: File| {
                    state.list_readable_runs(file.0).any(|(_, run)| run.file == file)
                        || model.has(Safeguard::ListedFileIsRoot)
                            && state.list_narrowed_files(file.0).any(|it| it.0 == file)
                };
                let mut runs = (0..BRANCH_COUNT).flat_map(|index| state.list_readable_runs(index));
                runs.all(|(_, run)| is_root(run.file))
            }),
            Property::sometimes(
                "a file is kept only by two narrowed pins",
                |model: &Self, state: &State| {
                    let has_file = |index| {
                        state.list_readable_runs(index).any(|it| it.1.file == (0, 0, LINEAGE))
                    };
                    model.first_holder > 1 || [0, 1, 2].map(has_file) == [false, false, true]
                },
            ),
        ]
    }
}

#[test]
fn three_branches_race_two_collectors() {
    verify_model(PinChainModel { commit_count: 3, first_holder: 1, omitted: None });
    verify_model(PinChainModel { commit_count: 4, first_holder: 2, omitted: None });
}

#[test]
fn each_safeguard_of_narrowing_is_necessary() {
    use Safeguard::*;
    for safeguard in
        [ListedFileIsRoot, ListedFileIsReached, RestoreNeedsEarlierPins, NoSubstitutePin]
    {
        let (commit_count, first_holder) =
            if safeguard == NoSubstitutePin { (4, 2) } else { (3, 1) };
        let model = PinChainModel { commit_count, first_holder, omitted: Some(safeguard) };
        assert_eq!(find_violated_property(model), Some(PROTECTED), "without {safeguard:?}");
    }
}
