//! Replays the clients' payloads in log order, which gives the state of every version.

use std::collections::{BTreeMap, HashMap};
use std::ops::RangeInclusive;
use std::sync::Arc;

use super::history::{Effect, Event, History, Operation};
use super::state::{EdgeTables, Refusal, Row, RowKey, State, get_text, list_items};
use crate::verify::index_log;

/// The versions that changed one row, each with the new row or `None` for a deletion.
type RowChanges = Vec<(u64, Option<Arc<Row>>)>;

/// Everything that is known about one branch name.
#[derive(Default)]
pub(super) struct Timeline<'a> {
    /// The version of each write ID in the log.
    pub versions: HashMap<&'a str, u64>,
    /// For each write ID, the earliest attempt that was not refused.
    pub first_attempts: HashMap<&'a str, &'a Event>,
    /// For each write ID, the start of the earliest status call, which may have fenced it.
    pub fence_start_us: HashMap<&'a str, u64>,
    /// By end time: the highest version that had been observed by then.
    observed_versions: Vec<(u64, u64)>,
    /// For each version: the earliest time at which it can have existed.
    earliest_times_us: Vec<u64>,
    row_changes: BTreeMap<RowKey, RowChanges>,
    /// For each version.
    liveness: Vec<bool>,
    /// The version of each fork, and its source version.
    forks: Vec<(u64, u64)>,
    latest: State,
}

pub(super) struct Replay<'a> {
    pub timelines: BTreeMap<&'a str, Timeline<'a>>,
    edge_tables: EdgeTables,
}

impl Timeline<'_> {
    pub(super) fn get_last_version(&self) -> u64 {
        self.latest.version
    }

    /// Returns the highest version that a response had named before `time_us`.
    pub(super) fn get_observed_version(&self, time_us: u64) -> u64 {
        let count = self.observed_versions.partition_point(|(end_us, _)| *end_us < time_us);
        count.checked_sub(1).map_or(0, |index| self.observed_versions[index].1)
    }

    /// Returns the highest version whose write, and every earlier one, was sent before `time_us`.
    pub(super) fn get_possible_version(&self, time_us: u64) -> u64 {
        self.earliest_times_us.partition_point(|earliest_us| *earliest_us <= time_us) as u64
    }

    /// Returns the versions that can have been the latest at some moment during `event`.
    pub(super) fn get_concurrent_versions(&self, event: &Event) -> RangeInclusive<u64> {
        self.get_observed_version(event.start_us)..=self.get_possible_version(event.end_us)
    }

    pub(super) fn is_live(&self, version: u64) -> bool {
        version.checked_sub(1).and_then(|index| self.liveness.get(index as usize)) == Some(&true)
    }

    pub(super) fn build_state(&self, version: u64) -> State {
        let find_row = |(key, changes): (&RowKey, &RowChanges)| {
            let count = changes.partition_point(|change| change.0 <= version);
            let (changed_version, row) = &changes[count.checked_sub(1)?];
            Some((key.clone(), (row.clone()?, *changed_version)))
        };
        State {
            version,
            is_live: self.is_live(version),
            rows: self.row_changes.iter().filter_map(find_row).collect(),
        }
    }

    /// Adds the next version. `None` changes no row of this run.
    fn append_version(&mut self, next: Option<State>) {
        let version = self.latest.version + 1;
        if let Some(mut next) = next {
            for key in self.latest.rows.keys().filter(|key| !next.rows.contains_key(*key)) {
                self.row_changes.entry(key.clone()).or_default().push((version, None));
            }
            for (key, (row, changed_version)) in &mut next.rows {
                match self.latest.rows.get(key) {
                    Some((old_row, old_version)) if old_row == row => {
                        *changed_version = *old_version
                    }
                    _ => {
                        *changed_version = version;
                        self.row_changes
                            .entry(key.clone())
                            .or_default()
                            .push((version, Some(row.clone())));
                    }
                }
            }
            self.latest = next;
        }
        self.latest.version = version;
        self.liveness.push(self.latest.is_live);
    }
}

impl<'a> Replay<'a> {
    /// Replays every log, and reports the entries that no client's request explains.
    pub(super) fn new(history: &'a History, violations: &mut Vec<String>) -> Self {
        let mut replay = Self { timelines: BTreeMap::new(), edge_tables: EdgeTables::new() };
        replay.index_events(history);
        for (branch, log) in &history.logs {
            let timeline = replay.timelines.entry(branch).or_default();
            timeline.versions = index_log(log, violations);
            let mut earliest_us = 0;
            for entry in log {
                let attempt = timeline.first_attempts.get(entry.write_id.as_str());
                earliest_us = attempt.map_or(0, |attempt| attempt.start_us).max(earliest_us);
                timeline.earliest_times_us.push(earliest_us);
            }
        }
        // A fork or a merge needs another branch's version, so the branches advance alternately.
        while history.logs.keys().fold(false, |has_advanced, branch| {
            replay.advance_branch(history, branch, violations) | has_advanced
        }) {}
        for (branch, log) in &history.logs {
            if let Some(entry) =
                log.get(replay.timelines[branch.as_str()].get_last_version() as usize)
            {
                violations.push(format!(
                    "missing source: {} on {branch} needs a version that does not exist",
                    entry.write_id
                ));
            }
        }
        replay
    }

    fn index_events(&mut self, history: &'a History) {
        let mut events: Vec<&Event> = history.events.iter().collect();
        events.sort_by_key(|event| event.start_us);
        for event in events {
            let timeline = self.timelines.entry(&event.branch).or_default();
            timeline
                .observed_versions
                .extend(event.get_observed_version().map(|version| (event.end_us, version)));
            match &event.operation {
                Operation::Write { write_id, effect } if !event.answer.is_refusal() => {
                    timeline.first_attempts.entry(write_id).or_insert(event);
                    let Effect::Commit(body) = effect else { continue };
                    for definition in
                        list_items(&body["mutations"]).iter().filter(|item| item["kind"] == "edge")
                    {
                        let tables = ["from", "to"].map(|field| get_text(&definition[field]));
                        self.edge_tables.insert(get_text(&definition["table"]), tables);
                    }
                }
                Operation::Status { write_id } => {
                    timeline.fence_start_us.entry(write_id).or_insert(event.start_us);
                }
                _ => {}
            }
        }
        for (branch, timeline) in &mut self.timelines {
            timeline.latest.is_live = *branch == "main";
            timeline.observed_versions.sort_unstable();
            let mut highest = 0;
            for (_, version) in &mut timeline.observed_versions {
                highest = highest.max(*version);
                *version = highest;
            }
        }
    }

    /// Replays entries until one needs a version that is not replayed yet. Returns whether any was.
    fn advance_branch(
        &mut self,
        history: &History,
        branch: &'a str,
        violations: &mut Vec<String>,
    ) -> bool {
        let first_index = self.timelines[branch].get_last_version() as usize;
        for entry in &history.logs[branch][first_index..] {
            let timeline = &self.timelines[branch];
            let (mut next, mut fork) = (None, None);
            if let Some(attempt @ Event { operation: Operation::Write { effect, .. }, .. }) =
                timeline.first_attempts.get(entry.write_id.as_str())
            {
                match self.apply_effect(&timeline.latest, effect, attempt) {
                    None => break,
                    Some(Ok(state)) => next = Some(state),
                    Some(Err(refusal)) => violations.push(format!(
                        "invalid commit: version {} of {branch} had to be refused, because {refusal}: {}",
                        entry.version,
                        attempt.describe()
                    )),
                }
                if let Effect::Fork { source_version, .. } = effect {
                    fork = Some((entry.version, *source_version));
                }
            } else if entry.write_id.starts_with(&history.write_id_prefix) {
                violations.push(format!(
                    "refused write: {} is version {} of {branch}, but every attempt was refused",
                    entry.write_id, entry.version
                ));
            }
            let timeline = self.timelines.entry(branch).or_default();
            timeline.append_version(next);
            timeline.forks.extend(fork);
        }
        self.timelines[branch].get_last_version() as usize > first_index
    }

    /// Applies the `effect` of `attempt` to `state`; `None` if it needs a version that is unknown.
    pub(super) fn apply_effect(
        &self,
        state: &State,
        effect: &Effect,
        attempt: &Event,
    ) -> Option<Result<State, Refusal>> {
        let build_state = |branch: &str, version| {
            let timeline = self.timelines.get(branch)?;
            (version <= timeline.get_last_version()).then(|| timeline.build_state(version))
        };
        Some(match effect {
            Effect::Fork { .. } if state.is_live => Err("the branch exists".to_owned()),
            Effect::Fork { source, source_version } => Ok(build_state(source, *source_version)?),
            _ if !state.is_live => Err("the branch does not exist".to_owned()),
            Effect::Delete => Ok(State::default()),
            Effect::Commit(body) => state.apply_commit(body, &self.edge_tables),
            Effect::Merge { source } => {
                let source_timeline = self.timelines.get(source.as_str())?;
                let source_state =
                    build_state(source, source_timeline.get_possible_version(attempt.start_us))?;
                let fork =
                    source_timeline.forks.iter().rfind(|fork| fork.0 <= source_state.version);
                match fork.filter(|_| source_state.is_live) {
                    Some(&(_, base_version)) => state.apply_merge(
                        &build_state(&attempt.branch, base_version)?,
                        &source_state,
                        &self.edge_tables,
                    ),
                    None => Err("the source does not exist".to_owned()),
                }
            }
        })
    }
}
