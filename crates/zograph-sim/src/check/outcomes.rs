//! The outcomes that a write may have at one version.
//!
//! There is exactly one, except that an unavailable merge base, or unavailable commits since several
//! bases, may also cause a refusal.

use std::collections::BTreeMap;

use zograph::ErrorCode::{self, Conflict, InvalidRequest, NotFound, VersionExpired};
use zograph::branches::OnConflict;

use super::merge::Merged;
use super::merge_orders::list_orders;
use super::model::{Ancestry, State, extend_ancestry, intersect_ancestries};
use super::tables::Tables;
use super::tables::identity::{Renames, match_columns, unify_added_columns};
use super::timeline::Timelines;
use crate::workload::{Change, Statement};

/// The next state of the branch, which is `None` after a deletion, or a refusal.
pub(super) type Outcome = Result<Option<State>, ErrorCode>;

/// Returns whether a version can have expired when the call ended.
pub(super) type ExpiryCheck<'a> = &'a dyn Fn(&State) -> bool;

/// The levels of bases of merge bases that the product reads.
const MAX_BASE_DEPTH: usize = 8;

/// A job builds the index of a table with more rows.
pub(super) const MAX_INLINE_INDEX_ROWS: i64 = 10_000;

/// The source and the target of a merge, and the common IDs of their columns.
#[derive(Clone)]
struct Sides<'a> {
    source: &'a State,
    target: &'a State,
    renames: Renames,
    unifies_added: bool,
}

impl<'a> Sides<'a> {
    fn get_tables(&self) -> [&'a Tables; 2] {
        [&self.source.tables, &self.target.tables]
    }

    fn merge(self, base: &Merged, on_conflict: OnConflict) -> Outcome {
        let Self { source, target, mut renames, unifies_added } = self;
        if unifies_added {
            unify_added_columns([&base.tables, &source.tables, &target.tables], &mut renames);
        }
        let source_tables = source.tables.clone().rename_ids(&renames);
        let sides = [&source_tables, &target.tables];
        let modified_items = base.list_modified_items(sides.map(|it| it.clone().into()).each_ref());
        let (mut tables, resolved_rows) = base.merge_sides(sides, on_conflict, unifies_added)?;
        for state in tables.0.values_mut() {
            state.aliases = renames.clone();
            state.aliases.retain(|alias, id| alias != id && state.schema.columns.contains_key(id));
        }
        let events = [
            (!tables.has_equal_schema(&target.tables), "merge_with_schema_change"),
            (!modified_items.is_empty(), "merge_with_overruled_drop"),
            (!base.ambiguous_rows.is_empty(), "merge_with_conflicting_bases"),
        ];
        let mut state = target.create_successor(target.get_version() + 1, tables);
        state.events.extend(events.into_iter().filter(|event| event.0).map(|event| event.1));
        state.resolved_rows = resolved_rows;
        state.add_source(source);
        Ok(Some(state))
    }
}

impl Timelines {
    /// Lists the possible outcomes of `change` after `version` of `branch`. The first is the one
    /// with every merge base, and the others are refusals.
    pub(super) fn list_outcomes(
        &self,
        branch: &'static str,
        version: u64,
        change: &Change,
        can_expire: ExpiryCheck<'_>,
    ) -> Vec<Outcome> {
        self.apply_change(branch, version + 1, change, can_expire)
            .unwrap_or_else(|code| vec![Err(code)])
    }

    fn apply_change(
        &self,
        branch: &'static str,
        version: u64,
        change: &Change,
        can_expire: ExpiryCheck<'_>,
    ) -> Result<Vec<Outcome>, ErrorCode> {
        let get_state = |branch, version| self.get_state(branch, version).ok_or(NotFound);
        let current = get_state(branch, version - 1);
        let copy_tables = || current.map(|current| current.tables.clone());
        let state = match *change {
            Change::CreateTables => current?.create_successor(version, Tables::create_initial()),
            Change::Commit { ref guard, ref steps } => {
                guard.iter().try_for_each(|guard| current?.check_guard(guard))?;
                current?.create_successor(version, copy_tables()?.apply_steps(steps)?)
            }
            Change::Statement(statement) => {
                let mut tables = copy_tables()?;
                let result = tables.execute(statement)?;
                let is_job = matches!(statement, Statement::CreateIndex { table, .. }
                    if tables.get(table)?.rows.keys().any(|key| key.0 > MAX_INLINE_INDEX_ROWS));
                let events = Vec::from_iter(is_job.then_some("index_built_by_job"));
                State { result, events, ..current?.create_successor(version, tables) }
            }
            Change::Fork { source, version: source_version } => {
                let source = get_state(source, source_version)?;
                current.err().ok_or(Conflict)?;
                let (incarnation, fork_depth) = ((branch, version), source.fork_depth + 1);
                let mut empty = State { incarnation, fork_depth, ..State::default() };
                empty.add_source(source);
                let is_descendant = source.ancestry.keys().any(|(name, _)| *name == branch);
                let events = [
                    (fork_depth >= 8).then_some("fork_at_depth_8"),
                    (version > 1).then_some("recreated_name"),
                    is_descendant.then_some("recreated_name_from_descendant"),
                ];
                let events = events.into_iter().flatten().collect();
                State { events, ..empty.create_successor(version, source.tables.clone()) }
            }
            Change::Load { mode, ids, link, label } => current?
                .create_successor(version, copy_tables()?.apply_load(mode, ids, link, label)?),
            Change::Delete => return current.map(|_| vec![Ok(None)]),
            Change::Restore { version: restored } => {
                current?.create_successor(version, get_state(branch, restored)?.tables.clone())
            }
            Change::Revert { version: reverted, on_conflict } => {
                let base = get_state(branch, reverted)
                    .ok()
                    .filter(|_| reverted < version)
                    .ok_or(NotFound)?;
                if reverted <= current?.incarnation.1 {
                    return Err(InvalidRequest);
                }
                let source = get_state(branch, reverted - 1)?;
                let renames = match_columns([&source.tables, &current?.tables]).ok_or(Conflict)?;
                let base = base.tables.clone().rename_ids(&renames).into();
                let sides = Sides { source, target: current?, renames, unifies_added: false };
                return Ok(vec![sides.merge(&base, on_conflict)]);
            }
            Change::PartialMerge { source, version: source_version, on_conflict, group } => {
                let (target, source) = ((branch, version - 1), (source, source_version));
                return self.merge_groups(target, source, on_conflict, Some(group), can_expire);
            }
            Change::Merge { source, version: source_version, on_conflict } => {
                if !self.groups.is_empty() {
                    let (target, source) = ((branch, version - 1), (source, source_version));
                    return self.merge_groups(target, source, on_conflict, None, can_expire);
                }
                let (source, target) = (get_state(source, source_version)?, current?);
                let renames = match_columns([&source.tables, &target.tables]).ok_or(Conflict)?;
                let sides = Sides { source, target, renames, unifies_added: true };
                return Ok(self.merge_branch(&sides, on_conflict, can_expire));
            }
        };
        Ok(vec![Ok(Some(state))])
    }

    fn merge_branch(
        &self,
        sides @ Sides { source, target, renames, .. }: &Sides<'_>,
        on_conflict: OnConflict,
        can_expire: ExpiryCheck<'_>,
    ) -> Vec<Outcome> {
        let common = intersect_ancestries(&source.ancestry, &target.ancestry);
        let bases = self.find_merge_bases(&common);
        let base_count = bases.len();
        let merge = |base: &Merged| sides.clone().merge(base, on_conflict);
        let mut base = self.compute_base(&common, sides, &mut BTreeMap::new());
        if let Some(base) = base.as_mut().filter(|_| base_count > 1) {
            self.verify_base(base, &bases, [source, target], renames);
        }
        let mut outcomes = Vec::from_iter(base.as_ref().map(merge));
        let has_own_change = self.has_own_change([source, target]);
        for state in outcomes.iter_mut().flatten().flatten() {
            state.has_merge_conflict = Some(!state.resolved_rows.is_empty());
            state.events.extend((!has_own_change).then_some("merge_without_own_change"));
            state.events.extend((base_count > 1).then_some("criss_cross_merge"));
            state.events.extend((base_count > 2).then_some("merge_with_three_bases"));
            state.events.extend((source.fork_depth >= 8).then_some("merge_from_depth_8"));
            state.events.extend((target.fork_depth >= 8).then_some("merge_into_depth_8"));
        }
        // An unavailable base can cause a refusal, but never another result.
        let mut partial_bases = self.list_partial_bases(&common, MAX_BASE_DEPTH, sides);
        if let Some(mut base) = base.filter(|_| base_count > 1)
            && [[*source, *target], [*target, *source]]
                .iter()
                .any(|it| self.may_lack_commits(*it, can_expire))
        {
            let tables = Vec::from_iter(bases.iter().map(|it| it.tables.translate_base(renames)));
            let [source, target] = [source, target].map(|it| it.tables.translate_base(renames));
            if !source.has_equal_definitions(&target)
                && tables.iter().any(|other| !other.has_equal_definitions(&tables[0]))
            {
                outcomes.push(Err(Conflict));
            }
            base.mark_differing_rows_unknown(&tables);
            partial_bases.push(Some(base));
        }
        for base in partial_bases {
            match base {
                Some(base) if base.unknown_rows.is_empty() => {}
                Some(base) => {
                    outcomes.extend(merge(&base).err().map(Err));
                    let sides = [source, target]
                        .map(|side| Merged::from(side.tables.clone().rename_ids(renames)));
                    let has_unknown_drop = base.has_unknown_drop(sides.each_ref());
                    outcomes.extend(has_unknown_drop.then_some(Err(VersionExpired)));
                }
                None => outcomes.push(Err(VersionExpired)),
            }
        }
        outcomes
    }

    /// Lists the versions in `common` from which no other descends, those with more ancestors first.
    fn find_merge_bases(&self, common: &Ancestry) -> Vec<&State> {
        let latest =
            common.iter().filter_map(|((branch, _), version)| self.get_state(branch, *version));
        let is_ancestor = |state: &State, other: &State| {
            other.incarnation != state.incarnation
                && other.ancestry.get(&state.incarnation) >= Some(&state.get_version())
        };
        let bases =
            latest.clone().filter(|state| !latest.clone().any(|other| is_ancestor(state, other)));
        let mut bases = Vec::from_iter(bases);
        bases.sort_by_key(|state| std::cmp::Reverse((state.count_ancestors(), state.incarnation)));
        bases
    }

    /// Merges the merge bases from the whole history, whatever has expired, in several orders.
    fn compute_base(
        &self,
        common: &Ancestry,
        sides: &Sides<'_>,
        known_bases: &mut BTreeMap<Ancestry, Option<Merged>>,
    ) -> Option<Merged> {
        if let Some(base) = known_bases.get(common) {
            return base.clone();
        }
        let (renames, tables) = (&sides.renames, sides.get_tables());
        let merge_in_order = |order: Vec<&State>| {
            let (first, others) = order.split_first()?;
            let (mut merged, mut ancestry) =
                (first.tables.translate_base(renames).into(), first.ancestry.clone());
            for next in others {
                let common = intersect_ancestries(&ancestry, &next.ancestry);
                let base = self.compute_base(&common, sides, known_bases);
                let right = &next.tables.translate_base(renames);
                merged = Merged::combine_bases(base, merged, right, tables);
                extend_ancestry(&mut ancestry, &next.ancestry);
            }
            Some(merged)
        };
        let orders = list_orders(&self.find_merge_bases(common)).into_iter();
        let base = orders.filter_map(merge_in_order).reduce(Merged::unite_orders);
        known_bases.insert(common.clone(), base.clone());
        base
    }

    /// Lists what the product may know of the base from `max_depth` levels of the merge bases' own
    /// bases, none of which may expire. `None` is a base whose schema is unknown.
    fn list_partial_bases(
        &self,
        common: &Ancestry,
        max_depth: usize,
        sides: &Sides<'_>,
    ) -> Vec<Option<Merged>> {
        let (renames, tables) = (&sides.renames, sides.get_tables());
        let mut bases = self.find_merge_bases(common).into_iter();
        let Some(first) = bases.next() else { return Vec::new() };
        let mut results = vec![Some(Merged::from(first.tables.translate_base(renames)))];
        let mut ancestry = first.ancestry.clone();
        for next in bases {
            let common = intersect_ancestries(&ancestry, &next.ancestry);
            let mut inner_bases = (max_depth.checked_sub(1))
                .map_or(Vec::new(), |depth| self.list_partial_bases(&common, depth, sides));
            if self.has_released_bases || inner_bases.is_empty() {
                inner_bases.push(None);
            }
            let (mut candidates, right) = (Vec::new(), next.tables.translate_base(renames));
            for left in std::mem::take(&mut results) {
                let Some(left) = left else {
                    candidates.push(None);
                    continue;
                };
                for base in &inner_bases {
                    let is_refused = match base {
                        Some(base) => base.has_unknown_drop([&left, &right.clone().into()]),
                        None => can_schemas_differ([&left.tables, &right]),
                    };
                    if is_refused {
                        candidates.push(None);
                    }
                    if base.is_some() || left.tables.has_equal_schema(&right) {
                        let merged =
                            Merged::combine_bases(base.clone(), left.clone(), &right, tables);
                        candidates.push(Some(merged));
                    }
                }
            }
            for candidate in candidates {
                if !results.contains(&candidate) {
                    results.push(candidate);
                }
            }
            extend_ancestry(&mut ancestry, &next.ancestry);
        }
        results
    }
}

/// The model has no order of definitions and no unfinished index, so two schemas are certainly
/// identical only if both are the initial one and no job can be building an index.
fn can_schemas_differ(sides: [&Tables; 2]) -> bool {
    let initial = Tables::create_initial();
    sides.iter().any(|side| {
        let mut keys = side.0.values().flat_map(|table| table.rows.keys());
        !side.has_equal_schema(&initial) || keys.any(|key| key.0 > MAX_INLINE_INDEX_ROWS)
    })
}
