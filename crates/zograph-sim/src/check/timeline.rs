//! Every version of every branch, computed from the logged calls.

use std::collections::BTreeMap;

use zograph_commit::LogEntry;

use super::model::State;
use super::tables::Tables;
use crate::workload::{Action, BRANCHES, Call, Change, Request, Session, TableGroup};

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
    /// The states of each group of tables. Empty unless the run has partial merges.
    pub(super) groups: BTreeMap<TableGroup, Self>,
}

impl Timelines {
    pub(super) fn new(session: &Session) -> Self {
        let has_released_bases = session.options.has_released_bases;
        let create_empty = || Self { has_released_bases, ..Self::default() };
        let groups =
            TableGroup::ALL.into_iter().filter(|_| session.has_action(Action::PartialMerge));
        Self { groups: groups.map(|group| (group, create_empty())).collect(), ..create_empty() }
    }

    fn append_state(&mut self, branch: &'static str, state: Option<State>) {
        for (group, timelines) in &mut self.groups {
            timelines.append_state(branch, state.as_ref().map(|state| state.project_group(*group)));
        }
        self.states.entry(branch).or_default().push(state);
    }

    /// Fails if the last version of `branch`, a merge of `source` without a conflict, has changed a row
    /// although the source has no change of its own. That holds whatever the rule for several bases is.
    fn check_unchanged_source(
        &self,
        branch: &'static str,
        source: (&'static str, u64),
    ) -> Result<(), String> {
        let version = self.count_versions(branch);
        let states = [source, (branch, version - 1), (branch, version)];
        let [Some(source), Some(before), Some(after)] = states.map(|it| self.get_state(it.0, it.1))
        else {
            return Ok(());
        };
        if after.has_merge_conflict == Some(false) && !self.has_own_change([source, before]) {
            let list_rows = |tables: &Tables| {
                let rows = tables.0.iter().map(|(table, state)| (*table, state.rows.clone()));
                BTreeMap::from_iter(rows)
            };
            if list_rows(&before.tables) != list_rows(&after.tables) {
                return Err(format!("a source without a change of its own changed {before:?}"));
            }
        }
        Ok(())
    }

    pub(super) fn get_state(&self, branch: &str, version: u64) -> Option<&State> {
        self.states.get(branch)?.get(version.checked_sub(1)? as usize)?.as_ref()
    }

    pub(super) fn get_commit(&self, branch: &'static str, write_id: &str) -> Option<Commit> {
        self.commits.get(&(branch, write_id.to_owned())).copied()
    }

    pub(super) fn find_commit(&self, branch: &str, version: u64) -> Option<Commit> {
        let mut commits = self.commits.iter();
        commits.find(|((name, _), it)| *name == branch && it.version == version).map(|it| *it.1)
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
    ) -> Result<bool, String> {
        let previous_version = self.count_versions(branch);
        if entry.version != previous_version + 1 {
            return Err(format!("it follows version {previous_version}"));
        }
        if (branch, entry.version) == (BRANCHES[0], 1) {
            let empty = State { incarnation: (branch, 1), ..State::default() };
            self.append_state(branch, Some(empty.create_successor(1, Tables::default())));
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
        if let Change::Fork { source, version }
        | Change::Merge { source, version, .. }
        | Change::PartialMerge { source, version, .. } = *change
            && version > self.count_versions(source)
        {
            return Ok(false);
        }
        let commit = Commit { version: entry.version, call_index };
        if let Some(earlier) = self.commits.insert((branch, write_id.clone()), commit) {
            return Err(format!("its write ID was committed as version {} too", earlier.version));
        }
        let outcomes = self.list_outcomes(branch, previous_version, change, &|_| false);
        let refusals = Vec::from_iter(outcomes.iter().filter_map(|it| it.as_ref().err().copied()));
        let state = outcomes.into_iter().find_map(Result::ok);
        let state =
            state.ok_or_else(|| format!("the model refuses {change:?} with {refusals:?}"))?;
        self.append_state(branch, state);
        if let Change::Merge { source, version, .. }
        | Change::PartialMerge { source, version, .. } = *change
        {
            let groups = self.groups.values().chain(self.groups.is_empty().then_some(&*self));
            for timelines in groups {
                timelines.check_unchanged_source(branch, (source, version))?;
            }
        }
        Ok(true)
    }

    /// Fails unless each log is gapless, has each write ID once, and is a valid serial execution.
    pub(super) fn replay_logs(
        mut self,
        calls: &[Call],
        logs: &BTreeMap<&'static str, Vec<LogEntry>>,
    ) -> Result<Self, String> {
        loop {
            let (mut has_advanced, mut blocked_entry) = (false, None);
            for (&branch, log) in logs {
                for entry in &log[self.count_versions(branch) as usize..] {
                    let describe =
                        |cause| format!("the log of {branch} has {entry:?}, but {cause}");
                    if !self.append_entry(branch, entry, calls).map_err(describe)? {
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
