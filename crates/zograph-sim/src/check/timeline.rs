//! Every version of every branch, computed from the logged calls.

use std::collections::BTreeMap;

use zograph_commit::LogEntry;

use super::model::State;
use super::tables::Tables;
use crate::workload::{BRANCHES, Call, Change, Request};

/// The commit of one write ID.
#[derive(Clone, Copy, Debug)]
pub(super) struct Commit {
    pub(super) version: u64,
    pub(super) call_index: usize,
}

#[derive(Default)]
pub(super) struct Timelines {
    /// The states of each branch from version 1 on; `None` for a deletion.
    states: BTreeMap<&'static str, Vec<Option<State>>>,
    /// By branch and write ID.
    commits: BTreeMap<(&'static str, String), Commit>,
    /// See [`WorkloadOptions`](crate::workload::WorkloadOptions).
    pub(super) has_released_bases: bool,
}

/// Enumerates the ways to choose one state for each commit that may have several.
#[derive(Default)]
pub(super) struct Choices {
    /// The chosen index and the number of states at each such commit, in the order of the replay.
    path: Vec<(usize, usize)>,
    /// How much of `path` the present replay has used.
    used_count: usize,
}

impl Choices {
    fn choose_index(&mut self, state_count: usize) -> usize {
        if self.used_count == self.path.len() {
            self.path.push((0, state_count));
        }
        self.used_count += 1;
        self.path[self.used_count - 1].0
    }

    /// Prepares the next replay, or returns false if every combination has been tried.
    pub(super) fn advance(&mut self) -> bool {
        self.used_count = 0;
        while self.path.pop_if(|(index, state_count)| *index + 1 == *state_count).is_some() {}
        self.path.last_mut().map(|(index, _)| *index += 1).is_some()
    }
}

impl Timelines {
    pub(super) fn new(has_released_bases: bool) -> Self {
        Self { has_released_bases, ..Self::default() }
    }

    pub(super) fn get_state(&self, branch: &str, version: u64) -> Option<&State> {
        self.states.get(branch)?.get(version.checked_sub(1)? as usize)?.as_ref()
    }

    pub(super) fn get_commit(&self, branch: &'static str, write_id: &str) -> Option<Commit> {
        self.commits.get(&(branch, write_id.to_owned())).copied()
    }

    pub(super) fn count_versions(&self, branch: &str) -> u64 {
        self.states.get(branch).map_or(0, Vec::len) as u64
    }

    pub(super) fn list_states(&self) -> impl Iterator<Item = &State> {
        self.states.values().flatten().flatten()
    }

    /// Appends `entry`, unless it depends on a version of another branch that is still missing.
    fn append_entry(
        &mut self,
        branch: &'static str,
        entry: &LogEntry,
        calls: &[Call],
        choices: &mut Choices,
    ) -> Result<bool, String> {
        let previous_version = self.count_versions(branch);
        if entry.version != previous_version + 1 {
            return Err(format!("it follows version {previous_version}"));
        }
        if (branch, entry.version) == (BRANCHES[0], 1) {
            let empty = State { incarnation: (branch, 1), ..State::default() };
            self.states.insert(branch, vec![Some(empty.create_successor(1, Tables::default()))]);
            return Ok(true);
        }
        let call_index = entry.message.as_ref().and_then(|message| message.parse::<usize>().ok());
        let call =
            call_index.and_then(|index| calls.get(index)).filter(|call| call.branch == branch);
        let (Some(call_index), Some(Request::Write { write_id, change })) =
            (call_index, call.map(|call| &call.request))
        else {
            return Err("no client sent it".to_owned());
        };
        if *write_id != entry.write_id {
            return Err(format!("its call has the write ID {write_id}"));
        }
        if let Change::Fork { source, version } | Change::Merge { source, version, .. } = *change
            && version > self.count_versions(source)
        {
            return Ok(false);
        }
        let commit = Commit { version: entry.version, call_index };
        if let Some(earlier) = self.commits.insert((branch, write_id.clone()), commit) {
            return Err(format!("its write ID was committed as version {} too", earlier.version));
        }
        let versions = calls[call_index].start.version..=previous_version;
        let (mut states, mut refusals) = (Vec::<Option<State>>::new(), Vec::new());
        for outcome in self.list_outcomes(branch, versions, change) {
            match outcome {
                Ok(state) => {
                    let tables = state.as_ref().map(|state| &state.tables);
                    if !states.iter().flatten().any(|other| Some(&other.tables) == tables) {
                        states.push(state);
                    }
                }
                Err(code) => refusals.push(code),
            }
        }
        let state = match states.len() {
            0 => return Err(format!("the model refuses {change:?} with {refusals:?}")),
            1 => states.swap_remove(0),
            state_count => states.swap_remove(choices.choose_index(state_count)),
        };
        self.states.entry(branch).or_default().push(state);
        Ok(true)
    }

    /// Fails unless each log is gapless, has each write ID once, and is a valid serial execution.
    pub(super) fn replay_logs(
        mut self,
        calls: &[Call],
        logs: &BTreeMap<&'static str, Vec<LogEntry>>,
        choices: &mut Choices,
    ) -> Result<Self, String> {
        loop {
            let (mut has_advanced, mut blocked_entry) = (false, None);
            for (&branch, log) in logs {
                for entry in &log[self.count_versions(branch) as usize..] {
                    let describe =
                        |cause| format!("the log of {branch} has {entry:?}, but {cause}");
                    if !self.append_entry(branch, entry, calls, choices).map_err(describe)? {
                        blocked_entry =
                            Some(describe("its source version does not precede it".into()));
                        break;
                    }
                    has_advanced = true;
                }
            }
            match blocked_entry {
                None => return Ok(self),
                Some(message) if !has_advanced => return Err(message),
                Some(_) => {}
            }
        }
    }
}
