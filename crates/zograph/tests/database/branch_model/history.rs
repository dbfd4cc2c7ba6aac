//! The graph of commits, each with its whole state.

use std::{cell::Cell, collections::BTreeSet, rc::Rc};

use serde_json::{Value as Json, json};

use super::{
    list_orders,
    merge::{Merger, Resolution},
    state::{Column, Identities, Key, State, Table},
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
    /// The results of the orders of the bases that differ from `state`.
    pub(super) other_states: Vec<Rc<State>>,
    /// A side has differed from `state` after it had merged all bases.
    pub(super) has_differing_side: bool,
}

impl From<Rc<State>> for Base {
    fn from(state: Rc<State>) -> Self {
        let (has_conflict, has_unified_object, other_states, has_differing_side) =
            Default::default();
        Self {
            state,
            commit_count: 1,
            has_conflict,
            has_unified_object,
            other_states,
            has_differing_side,
        }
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

/// A value or definition of a table.
#[derive(Clone, Copy)]
enum Field<'a> {
    Existence,
    Name,
    KeyName,
    Column(&'a Column),
    Index(&'a Column),
    Row(&'a Key),
    Value(&'a Key, &'a Column),
}

impl<'a> Field<'a> {
    fn list_fields(table: &'a Table) -> Vec<Self> {
        let mut fields = vec![Self::Existence, Self::Name, Self::KeyName];
        fields.extend(table.rows.keys().map(Self::Row));
        for column in &table.columns {
            fields.extend([Self::Column(column), Self::Index(column)]);
            fields.extend(table.rows.keys().map(|key| Self::Value(key, column)));
        }
        fields
    }

    /// Returns `None` if `state` lacks what this field of `table` belongs to, or it is ambiguous there.
    fn find_value(self, state: &State, table: &Table) -> Option<Json> {
        let own = table.identities.iter().find_map(|identity| state.find_table(*identity));
        let find_index = |column: &Column| {
            own?.columns.iter().position(|it| !it.identities.is_disjoint(&column.identities))
        };
        let get_existence = |may_be_absent: Option<bool>| {
            (may_be_absent != Some(true)).then(|| may_be_absent.is_some().into())
        };
        let value = match self {
            Self::Existence => get_existence(own.map(|table| table.may_be_absent))?,
            Self::Name => own?.name.clone(),
            Self::KeyName => own?.key_name.clone(),
            Self::Column(column) => {
                match own?.columns.get(find_index(column).unwrap_or(usize::MAX)) {
                    Some(column) if column.may_be_absent || column.name.is_object() => return None,
                    column => json!(column.map(|it| json!([it.name, it.definition]))),
                }
            }
            Self::Index(column) => own?.columns[find_index(column)?].index.clone(),
            Self::Row(key) => get_existence(own?.rows.get(key).map(|row| row.may_be_absent))?,
            Self::Value(key, column) => own?.rows.get(key)?.values[find_index(column)?].clone(),
        };
        Some(value).filter(|value| !value.is_object())
    }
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

    /// Returns whether a merge of `side` that has all of `common` differs from `base` in a field, although
    /// no other commit of its own has changed that.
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
        let has_difference = |merge: &Commit, table: &Table, field: Field<'_>| {
            let is_write = |commit: &&Commit| {
                let parent = commit.parent.filter(|_| !commit.is_merge);
                parent.is_some_and(|id| {
                    field.find_value(&self.commits[id].state, table)
                        != field.find_value(&commit.state, table)
                })
            };
            let values = field.find_value(&merge.state, table).zip(field.find_value(base, table));
            values.is_some_and(|(own, base)| own != base) && !list_own(merge).iter().any(is_write)
        };
        let mut later_merges = merges.iter().filter(|merge| common.is_subset(&merge.ancestors));
        merges.len() > 1
            && later_merges.any(|merge| {
                base.tables.iter().chain(&merge.state.tables).any(|table| {
                    Field::list_fields(table).into_iter().any(|it| has_difference(merge, table, it))
                })
            })
    }

    /// Returns the base of two commits, or `None` if the model does not specify it.
    pub(super) fn find_base(&self, left: usize, right: usize) -> Option<Base> {
        let sides = [left, right].map(|id| &self.commits[id]);
        let common = &(&sides[0].ancestors & &sides[1].ancestors);
        let mut bases = self.merge_bases(common)?;
        let mut base = bases.swap_remove(0);
        base.other_states.extend(bases.into_iter().map(|other| other.state));
        base.has_differing_side = base.commit_count > 1
            && sides.iter().any(|side| self.has_merged_differently(side, common, &base.state));
        // Two objects of different merge bases are one only if a side still says so.
        let objects = Vec::from_iter(sides.iter().flat_map(|side| side.state.list_identities()));
        let is_confirmed = |object: &Identities| {
            object.len() == 1 || objects.iter().any(|other| object.is_subset(other))
        };
        (!base.has_unified_object || base.state.list_identities().all(is_confirmed)).then_some(base)
    }

    /// Lists the distinct results of all orders of the bases, and of their own bases.
    fn merge_bases(&self, common: &BTreeSet<usize>) -> Option<Vec<Base>> {
        let is_latest = |id: &&usize| {
            common.iter().all(|other| other == *id || !self.commits[*other].ancestors.contains(id))
        };
        let bases = Vec::from_iter(common.iter().filter(is_latest).copied());
        let results = list_orders(&bases).into_iter().map(|order| self.merge_in_order(&order));
        let (mut results, mut facts) =
            (results.collect::<Option<Vec<_>>>()?.concat(), BTreeSet::new());
        results.retain(|result| facts.insert(list_facts(&result.state)));
        Some(results)
    }

    fn merge_in_order(&self, order: &[usize]) -> Option<Vec<Base>> {
        let bases = Vec::from_iter(order.iter().map(|id| &self.commits[*id]));
        let mut ancestors = bases[0].ancestors.clone();
        let mut results = vec![Base { commit_count: bases.len(), ..bases[0].state.clone().into() }];
        for next in &bases[1..] {
            let inner_bases = self.merge_bases(&(&ancestors & &next.ancestors))?;
            for left in std::mem::take(&mut results) {
                for base in &inner_bases {
                    results.push(self.merge_pair(base, left.clone(), &next.state)?);
                }
            }
            ancestors.extend(&next.ancestors);
        }
        Some(results)
    }

    fn merge_pair(&self, base: &Base, mut merged: Base, next: &State) -> Option<Base> {
        let merge_number = self.base_merge_count.replace(self.base_merge_count.get() + 1);
        let mut merger = Merger::new(Resolution::MarkAmbiguous, false, merge_number);
        merged.state = merger.merge_states([&base.state, next, &merged.state]).into();
        let findings = merger.findings;
        (!findings.is_unspecified).then_some(())?;
        merged.has_conflict |=
            findings.is_refused || findings.schema_conflict_count + findings.row_conflict_count > 0;
        merged.has_unified_object |= findings.has_unified_object || base.has_unified_object;
        Some(merged)
    }
}
