//! The graph of commits, each with its whole state.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use serde_json::{Value as Json, json};

use super::{
    list_orders,
    merge::{Merger, Resolution},
    state::{Identities, Key, State, Table},
};

pub(super) struct Commit {
    pub(super) branch: &'static str,
    pub(super) version: u64,
    /// The previous commit of the branch, or the source of a fork.
    pub(super) parent: Option<usize>,
    pub(super) is_creation: bool,
    pub(super) is_merge: bool,
    /// Includes this commit.
    pub(super) ancestors: BTreeSet<usize>,
    pub(super) state: Rc<State>,
}

/// The merge of all merge bases of two commits.
#[derive(Clone)]
pub(super) struct Base {
    pub(super) state: Rc<State>,
    pub(super) commit_count: usize,
    pub(super) has_conflict: bool,
    has_unified_object: bool,
}

impl From<Rc<State>> for Base {
    fn from(state: Rc<State>) -> Self {
        Self { state, commit_count: 1, has_conflict: false, has_unified_object: false }
    }
}

/// Lists the definitions and values of `state` by identity, with one marker for all ambiguous ones.
fn list_facts(state: &State) -> BTreeSet<String> {
    let format_value = |it: &Json| if it.is_object() { json!("ambiguous") } else { it.clone() };
    let mut facts = Vec::new();
    for table in &state.tables {
        let (id, names) = (&table.identities, [&table.name, &table.key_name].map(format_value));
        facts.push(json!([id, names, table.may_be_absent]));
        facts.extend(table.rows.iter().map(|(key, row)| json!([id, key, row.may_be_absent])));
        for (index, column) in table.columns.iter().enumerate() {
            let (id, names) = (&column.identities, [&column.name, &column.index].map(format_value));
            facts.push(json!([id, names, column.definition, column.may_be_absent]));
            let rows = table.rows.iter();
            facts.extend(rows.map(|(key, row)| json!([id, key, format_value(&row.values[index])])));
        }
    }
    facts.iter().map(Json::to_string).collect()
}

/// Returns the value that `state` has in the row `key` of `table` and its column `index`. Without an
/// index, the value only shows that the row exists.
fn find_cell<'a>(
    state: &'a State,
    table: &Table,
    key: &Key,
    index: Option<usize>,
) -> Option<&'a Json> {
    let own = table.identities.iter().find_map(|identity| state.find_table(*identity))?;
    let (row, Some(index)) = (own.rows.get(key)?, index) else { return Some(&Json::Null) };
    let identities = &table.columns[index].identities;
    Some(&row.values[own.columns.iter().position(|it| !it.identities.is_disjoint(identities))?])
}

#[derive(Default)]
pub(super) struct History {
    pub(super) commits: Vec<Commit>,
    base_merge_count: Cell<usize>,
}

impl History {
    /// Lists the commits from the creation of the branch of `head` to `head`.
    pub(super) fn list_own_commits(&self, head: usize) -> Vec<usize> {
        let find_previous =
            |id: &usize| self.commits[*id].parent.filter(|_| !self.commits[*id].is_creation);
        let mut ids: Vec<_> = std::iter::successors(Some(head), find_previous).collect();
        ids.reverse();
        ids
    }

    /// Returns whether a merge of `side` that has all of `common` differs from `base` in a row, although
    /// no other commit of its own has changed that. `partial_merge_model` covers the conflicts of this case.
    fn has_merged_differently(
        &self,
        side: &Commit,
        common: &BTreeSet<usize>,
        base: &State,
    ) -> bool {
        let list_own = |commit: &Commit| {
            Vec::from_iter(commit.ancestors.difference(common).map(|id| &self.commits[*id]))
        };
        let merges = Vec::from_iter(list_own(side).into_iter().filter(|commit| commit.is_merge));
        let has_difference = |merge: &Commit, table: &Table, key: &Key, index: Option<usize>| {
            let is_write = |commit: &&Commit| {
                let parent = commit.parent.filter(|_| !commit.is_merge);
                parent.is_some_and(|id| {
                    find_cell(&self.commits[id].state, table, key, index)
                        != find_cell(&commit.state, table, key, index)
                })
            };
            let is_different = match (
                find_cell(&merge.state, table, key, index),
                find_cell(base, table, key, index),
            ) {
                (Some(own), Some(base)) => own != base && !base.is_object(),
                (None, None) => false,
                _ => index.is_none() && table.rows.get(key).is_none_or(|row| !row.may_be_absent),
            };
            is_different && !list_own(merge).iter().any(is_write)
        };
        let mut later_merges = merges.iter().filter(|merge| common.is_subset(&merge.ancestors));
        merges.len() > 1
            && later_merges.any(|merge| {
                base.tables.iter().any(|table| {
                    let own = table.identities.iter().find_map(|it| merge.state.find_table(*it));
                    let mut keys =
                        own.iter().flat_map(|own| own.rows.keys().chain(table.rows.keys()));
                    let indexes = (0..table.columns.len()).map(Some).chain([None]);
                    keys.any(|key| indexes.clone().any(|it| has_difference(merge, table, key, it)))
                })
            })
    }

    /// Returns the base of two commits, or `None` if the model does not specify it.
    pub(super) fn find_base(&self, left: usize, right: usize) -> Option<Base> {
        let sides = [left, right].map(|id| &self.commits[id]);
        let common = &(&sides[0].ancestors & &sides[1].ancestors);
        let base = self.merge_bases(common)?;
        if base.commit_count > 1
            && sides.iter().any(|side| self.has_merged_differently(side, common, &base.state))
        {
            return None;
        }
        // Two objects of different merge bases are one only if a side still says so.
        let objects = Vec::from_iter(sides.iter().flat_map(|side| side.state.list_identities()));
        let is_confirmed = |object: &Identities| {
            object.len() == 1 || objects.iter().any(|other| object.is_subset(other))
        };
        (!base.has_unified_object || base.state.list_identities().all(is_confirmed)).then_some(base)
    }

    /// Returns `None` if the order of the bases matters, which `partial_merge_model` covers.
    fn merge_bases(&self, common: &BTreeSet<usize>) -> Option<Base> {
        let is_latest = |id: &&usize| {
            common.iter().all(|other| other == *id || !self.commits[*other].ancestors.contains(id))
        };
        let bases = Vec::from_iter(common.iter().filter(is_latest).copied());
        let results = list_orders(&bases).into_iter().map(|order| self.merge_in_order(&order));
        let mut results = results.collect::<Option<Vec<_>>>()?;
        let first = results.swap_remove(0);
        results.iter().all(|it| list_facts(&it.state) == list_facts(&first.state)).then_some(first)
    }

    fn merge_in_order(&self, order: &[usize]) -> Option<Base> {
        let bases = Vec::from_iter(order.iter().map(|id| &self.commits[*id]));
        let mut ancestors = bases[0].ancestors.clone();
        let mut merged = Base { commit_count: bases.len(), ..bases[0].state.clone().into() };
        for next in &bases[1..] {
            let base = self.merge_bases(&(&ancestors & &next.ancestors))?;
            let merge_number = self.base_merge_count.replace(self.base_merge_count.get() + 1);
            let mut merger = Merger::new(Resolution::MarkAmbiguous, false, merge_number);
            merged.state = merger.merge_states([&base.state, &next.state, &merged.state]).into();
            let findings = merger.findings;
            (!findings.is_unspecified).then_some(())?;
            merged.has_conflict |= findings.is_refused
                || findings.schema_conflict_count + findings.row_conflict_count > 0;
            merged.has_unified_object |= findings.has_unified_object || base.has_unified_object;
            ancestors.extend(&next.ancestors);
        }
        Some(merged)
    }
}
