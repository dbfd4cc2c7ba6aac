//! Merges in a history that has partial merges. Each [`TableGroup`] then has its own graph of commits,
//! in which a merge is a full one or omits its source.

use zograph::ErrorCode::{self, Conflict, ConstraintViolation, NotFound, VersionExpired};
use zograph::branches::OnConflict;

use super::model::{Ancestry, State, extend_ancestry};
use super::outcomes::{ExpiryCheck, Outcome};
use super::tables::{Tables, identity::match_columns};
use super::timeline::Timelines;
use crate::workload::{Change, TableGroup};

impl State {
    fn get_group_ancestry(&self, group: TableGroup) -> Ancestry {
        let mut ancestry = self.group_ancestries.get(&group).cloned().unwrap_or_default();
        extend_ancestry(&mut ancestry, &self.ancestry);
        ancestry
    }

    /// Returns this version in the graph of `group`. All other tables are as in a new database.
    pub(super) fn project_group(&self, group: TableGroup) -> Self {
        let mut tables = Tables::create_initial();
        tables.replace_group(group, &self.tables);
        let (ancestry, group_ancestries) = (self.get_group_ancestry(group), Default::default());
        Self { tables, ancestry, group_ancestries, ..self.clone() }
    }
}

impl Tables {
    fn replace_group(&mut self, group: TableGroup, other: &Self) {
        for table in group.list_tables() {
            self.0.remove(table);
            self.0.extend(other.0.get(table).map(|state| (*table, state.clone())));
        }
    }
}

impl Timelines {
    /// Lists the outcomes of a merge of the group `selection`, or of all groups, after `version` of `branch`.
    pub(super) fn merge_groups(
        &self,
        (branch, version): (&'static str, u64),
        (source, source_version): (&'static str, u64),
        on_conflict: OnConflict,
        selection: Option<TableGroup>,
        can_expire: ExpiryCheck<'_>,
    ) -> Result<Vec<Outcome>, ErrorCode> {
        let change = Change::Merge { source, version: source_version, on_conflict };
        let source = self.get_state(source, source_version).ok_or(NotFound)?;
        let target = self.get_state(branch, version).ok_or(NotFound)?;
        let (mut tables, mut results) = (target.tables.clone(), Vec::new());
        let (mut certain_errors, mut errors) = (Vec::new(), Vec::new());
        // The tables are matched, and their bases opened, before some are selected.
        errors
            .extend(match_columns([&source.tables, &target.tables]).is_none().then_some(Conflict));
        for (&group, timelines) in &self.groups {
            let outcomes = timelines.list_outcomes(branch, version, &change, can_expire);
            let codes = outcomes.iter().filter_map(|outcome| outcome.as_ref().err().copied());
            if selection.is_some_and(|selected| selected != group) {
                errors.extend(codes.filter(|code| *code == VersionExpired));
                continue;
            }
            errors.extend(codes);
            match outcomes.into_iter().next() {
                Some(Ok(Some(state))) => {
                    tables.replace_group(group, &state.tables);
                    results.push(state);
                }
                outcome => certain_errors.push(outcome.and_then(Result::err)),
            }
        }
        if certain_errors.contains(&Some(Conflict)) {
            errors.retain(|code| *code != ConstraintViolation);
        }
        let mut state = target.create_successor(version + 1, tables);
        state.has_merge_conflict =
            Some(results.iter().any(|it| it.has_merge_conflict == Some(true)));
        state.resolved_rows = results.iter().flat_map(|it| it.resolved_rows.clone()).collect();
        state.events.extend(results.iter().flat_map(|result| &result.events));
        match selection {
            Some(group) => {
                let ancestry = state.group_ancestries.entry(group).or_default();
                extend_ancestry(ancestry, &source.get_group_ancestry(group));
                let has_several_bases = state.events.contains(&"criss_cross_merge");
                state.events.extend(has_several_bases.then_some("partial_criss_cross_merge"));
            }
            None => state.add_source(source),
        }
        let result = certain_errors.is_empty().then_some(Ok(Some(state)));
        Ok(result.into_iter().chain(errors.into_iter().map(Err)).collect())
    }
}
