//! Every version of every branch, computed from the logged calls.

use std::collections::BTreeMap;

use zograph::ErrorCode::{self, Conflict, NotFound};
use zograph_commit::LogEntry;

use super::model::{State, apply_load, apply_steps, merge_rows};
use crate::workload::{BRANCHES, Call, Change, Request, Rows};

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
}

impl Timelines {
    pub(super) fn get_state(&self, branch: &str, version: u64) -> Option<&State> {
        self.states.get(branch)?.get(version.checked_sub(1)? as usize)?.as_ref()
    }

    pub(super) fn get_commit(&self, branch: &'static str, write_id: &str) -> Option<Commit> {
        self.commits.get(&(branch, write_id.to_owned())).copied()
    }

    pub(super) fn count_versions(&self, branch: &str) -> u64 {
        self.states.get(branch).map_or(0, Vec::len) as u64
    }

    /// Returns the state that `change` makes of `branch` at `previous_version`.
    pub(super) fn apply_change(
        &self,
        branch: &'static str,
        previous_version: u64,
        change: &Change,
    ) -> Result<Option<State>, ErrorCode> {
        let version = previous_version + 1;
        let get_state = |branch, version| self.get_state(branch, version).ok_or(NotFound);
        let current = get_state(branch, previous_version);
        Ok(Some(match *change {
            Change::CreateTables => current?.create_successor(version, Rows::default()),
            Change::Commit { ref guard, ref steps } => {
                let current = current?;
                guard.iter().try_for_each(|guard| current.check_guard(guard))?;
                current.create_successor(version, apply_steps(&current.rows, steps)?)
            }
            Change::Fork { source, version: source_version } => {
                let source = get_state(source, source_version)?;
                if current.is_ok() {
                    return Err(Conflict);
                }
                let (incarnation, ancestry) = ((branch, version), source.ancestry.clone());
                State { incarnation, ancestry, ..State::default() }
                    .create_successor(version, source.rows.clone())
            }
            Change::Load { mode, ids, link, label } => {
                let current = current?;
                current
                    .create_successor(version, apply_load(&current.rows, mode, ids, link, label)?)
            }
            Change::Delete => return current.map(|_| None),
            Change::Restore { version: restored } => {
                current?.create_successor(version, get_state(branch, restored)?.rows.clone())
            }
            Change::Merge { source, version: source_version, on_conflict } => {
                let (source, target) = (get_state(source, source_version)?, current?);
                let base = self.find_merge_base(source, target).ok_or(NotFound)?;
                let rows = merge_rows([&base.rows, &source.rows, &target.rows], on_conflict)?;
                let mut merged = target.create_successor(version, rows);
                for (incarnation, &ancestor) in &source.ancestry {
                    let known = merged.ancestry.entry(*incarnation).or_default();
                    *known = ancestor.max(*known);
                }
                merged
            }
        }))
    }

    /// The common ancestor that descends from all the others.
    pub(super) fn find_merge_base(&self, left: &State, right: &State) -> Option<&State> {
        let common: BTreeMap<_, _> = (left.ancestry.iter())
            .filter_map(|(key, version)| Some((*key, *version.min(right.ancestry.get(key)?))))
            .collect();
        let mut states =
            common.iter().filter_map(|((branch, _), version)| self.get_state(branch, *version));
        states.find(|state| state.ancestry == common)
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
            self.states.insert(branch, vec![Some(empty.create_successor(1, Rows::default()))]);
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
        let state = self.apply_change(branch, previous_version, change);
        let state = state.map_err(|code| format!("the model refuses {change:?} with {code:?}"))?;
        self.states.entry(branch).or_default().push(state);
        Ok(true)
    }
}

/// Fails unless each log is gapless, has each write ID once, and is a valid serial execution.
pub(super) fn replay_logs(
    calls: &[Call],
    logs: &BTreeMap<&'static str, Vec<LogEntry>>,
) -> Result<Timelines, String> {
    let mut timelines = Timelines::default();
    loop {
        let (mut has_advanced, mut blocked_entry) = (false, None);
        for (&branch, log) in logs {
            for entry in &log[timelines.count_versions(branch) as usize..] {
                let describe = |cause| format!("the log of {branch} has {entry:?}, but {cause}");
                if !timelines.append_entry(branch, entry, calls).map_err(describe)? {
                    blocked_entry = Some(describe("its source version does not precede it".into()));
                    break;
                }
                has_advanced = true;
            }
        }
        match blocked_entry {
            None => return Ok(timelines),
            Some(message) if !has_advanced => return Err(message),
            Some(_) => {}
        }
    }
}
