//! Which tables and columns of the model's versions are one object.

use std::collections::{BTreeMap, BTreeSet};

use super::{ColumnId, Key, NEW_COLUMN, TableState, Tables};
use crate::workload::{ADDED_COLUMN_DEFAULT, Table};

/// The ID that replaces each listed column ID.
pub(in crate::check) type Renames = BTreeMap<ColumnId, ColumnId>;

/// A row with a value in a replaced column, or without a column, a row of a replaced table.
pub(in crate::check) type ReplacedValue = ((Table, Key), Option<ColumnId>);

impl TableState {
    /// Lists `id` and the columns that merges have unified with it.
    fn list_identities(&self, id: ColumnId) -> Vec<ColumnId> {
        let aliases = self.aliases.iter().filter(|alias| *alias.1 == id);
        aliases.map(|alias| *alias.0).chain([id]).collect()
    }
}

impl Tables {
    /// Gives the tables and columns that a commit has just created the number `creation`.
    pub(in crate::check) fn assign_identities(mut self, creation: u64) -> Self {
        let mut renames = Renames::new();
        for state in self.0.values_mut() {
            if state.identities.is_empty() {
                state.identities.insert(creation);
            }
            let new_ids = state.schema.columns.keys().filter(|id| id.1 == NEW_COLUMN);
            renames.extend(new_ids.map(|&id| (id, (id.0, creation))));
        }
        self.rename_ids(&renames)
    }

    /// Adds to `renames` each column of this merge base that the sides know only by an alias.
    fn complete_renames(&self, renames: &Renames) -> Renames {
        let mut completed = renames.clone();
        for state in self.0.values() {
            let ids = || state.schema.columns.keys();
            for &id in ids().filter(|id| !renames.contains_key(id)) {
                let is_free =
                    |common_id: &&ColumnId| ids().all(|id| completed.get(id) != Some(common_id));
                let common_id =
                    state.list_identities(id).iter().filter_map(|it| renames.get(it)).find(is_free);
                completed.extend(common_id.map(|&common_id| (id, common_id)));
            }
        }
        completed
    }

    /// Returns this merge base in the common IDs, and records the identities of its columns.
    pub(in crate::check) fn translate_base(&self, renames: &Renames) -> Self {
        let renames = &self.complete_renames(renames);
        let mut tables = self.clone();
        for state in tables.0.values_mut() {
            let list_pairs = |id: &ColumnId| {
                let common_id = *renames.get(id).unwrap_or(id);
                state.list_identities(*id).into_iter().map(move |identity| (common_id, identity))
            };
            state.base_identities = state.schema.columns.keys().flat_map(list_pairs).collect();
        }
        tables.rename_ids(renames)
    }

    pub(in crate::check) fn rename_ids(mut self, renames: &Renames) -> Self {
        fn rename_keys<T>(map: &mut BTreeMap<ColumnId, T>, renames: &Renames) {
            let entries = std::mem::take(map).into_iter();
            map.extend(entries.map(|(id, value)| (*renames.get(&id).unwrap_or(&id), value)));
        }
        for state in self.0.values_mut() {
            rename_keys(&mut state.schema.columns, renames);
            rename_keys(&mut state.schema.indexes, renames);
            state.rows.values_mut().for_each(|row| rename_keys(row, renames));
        }
        self
    }
}

/// Maps every identity of a column of either side to its ID in the target, or else in the source.
/// Returns `None` if one side has unified two columns that the other has both.
pub(in crate::check) fn match_columns([source, target]: [&Tables; 2]) -> Option<Renames> {
    let mut renames = Renames::new();
    for state in target.0.values().chain(source.0.values()) {
        let mut taken_ids = BTreeSet::new();
        for &id in state.schema.columns.keys() {
            let identities = state.list_identities(id);
            let mut matches =
                BTreeSet::from_iter(identities.iter().filter_map(|it| renames.get(it)));
            let common_id = matches.pop_first().copied().unwrap_or(id);
            (matches.is_empty() && taken_ids.insert(common_id)).then_some(())?;
            renames.extend(identities.into_iter().map(|identity| (identity, common_id)));
        }
    }
    Some(renames)
}

/// Adds to `renames` the columns that both sides have added under one name since `base`.
pub(in crate::check) fn unify_added_columns(
    [base, source, target]: [&Tables; 3],
    renames: &mut Renames,
) {
    let source = source.clone().rename_ids(renames);
    for (table, state) in &source.0 {
        let has_column = |side: &Tables, id| {
            side.0.get(table).is_some_and(|state| state.schema.columns.contains_key(&id))
        };
        for (&id, name) in &state.schema.columns {
            if let Ok(other) = target.get(*table).and_then(|it| it.schema.get_column(name))
                && ![(base, id), (target, id), (base, other), (&source, other)]
                    .into_iter()
                    .any(|(side, id)| has_column(side, id))
            {
                renames.values_mut().filter(|it| **it == id).for_each(|it| *it = other);
            }
        }
    }
}

/// Splits the base, source and target of one table name into distinct tables: first that of the
/// base, then the added ones, which are one if `unifies_added`.
pub(in crate::check) fn group_tables(
    [base, source, target]: [Option<&TableState>; 3],
    unifies_added: bool,
) -> Vec<[Option<&TableState>; 3]> {
    let is_same = |left: Option<&TableState>, right: Option<&TableState>| {
        left.zip(right).is_some_and(|(left, right)| !left.identities.is_disjoint(&right.identities))
    };
    let is_in_base =
        |side, other| is_same(base, side) || is_same(base, other) && is_same(side, other);
    let [has_source, has_target] = [is_in_base(source, target), is_in_base(target, source)];
    let mut groups = vec![[base, source.filter(|_| has_source), target.filter(|_| has_target)]];
    let [source, target] = [source.filter(|_| !has_source), target.filter(|_| !has_target)];
    match unifies_added || is_same(source, target) {
        true => groups.push([None, source, target]),
        false => groups.extend([[None, source, None], [None, None, target]]),
    }
    groups.retain(|group| group.iter().any(Option::is_some));
    groups
}

/// Returns a table without columns or rows that has the identities of the source and the target.
pub(in crate::check) fn unite_identities(
    [_, source, target]: [Option<&TableState>; 3],
) -> TableState {
    let identities = source.iter().chain(&target).flat_map(|state| state.identities.clone());
    let base_identities =
        source.iter().chain(&target).flat_map(|state| state.base_identities.clone()).collect();
    TableState { identities: identities.collect(), base_identities, ..TableState::default() }
}

/// Removes from two merge bases and their base, which is the first of `sides`, each column that one
/// of the two has replaced. Only a later merge has given the old and the new column one ID. Returns
/// the values other than the default that a merge base had in a removed column.
pub(in crate::check) fn remove_replaced_columns(sides: [&mut Tables; 3]) -> Vec<ReplacedValue> {
    let mut values = Vec::new();
    for table in Table::ALL {
        let states = sides.each_ref().map(|side| side.get(table).ok());
        let Some(states @ [Some(base), ..]) = group_tables(states, true).pop() else { continue };
        let mut removals = Vec::new();
        for &id in base.schema.columns.keys() {
            let identities = states.map(|state| {
                let state = state.filter(|state| state.schema.columns.contains_key(&id));
                let pairs = state.into_iter().flat_map(|state| &state.base_identities);
                BTreeSet::from_iter(pairs.filter(|pair| pair.0 == id))
            });
            let aliases = identities.iter().filter(|it| !it.is_disjoint(&identities[0]));
            let aliases: BTreeSet<_> = aliases.flatten().copied().collect();
            let is_old = identities.each_ref().map(|it| !it.is_disjoint(&aliases));
            if (1..3).any(|index| !identities[index].is_empty() && !is_old[index]) {
                removals.extend((0..3).filter(|index| is_old[*index]).map(|index| (index, id)));
            }
        }
        for (index, id) in removals {
            let Some(state) = sides[index].0.get_mut(&table) else { continue };
            state.schema.columns.remove(&id);
            state.schema.indexes.remove(&id);
            state.base_identities.retain(|pair| pair.0 != id);
            for (key, row) in &mut state.rows {
                if row.remove(&id).is_some_and(|value| index > 0 && value != ADDED_COLUMN_DEFAULT) {
                    values.push(((table, *key), Some(id)));
                }
            }
        }
    }
    values
}

/// Returns whether one of `sides` has unified the two `states` of the name `table`.
pub(in crate::check) fn is_unified(
    table: Table,
    states: [&TableState; 2],
    sides: [&Tables; 2],
) -> bool {
    let has_both =
        |side: &TableState| states.iter().all(|it| !it.identities.is_disjoint(&side.identities));
    sides.iter().flat_map(|side| side.get(table)).any(has_both)
}

/// Lists the rows that one merge base has in a table that the other has replaced, if one of `sides`
/// has unified the two tables. `states` are the base of the merge bases, and those two.
pub(in crate::check) fn list_replaced_rows(
    states: [&Tables; 3],
    sides: [&Tables; 2],
) -> Vec<ReplacedValue> {
    let mut rows = Vec::new();
    for table in Table::ALL {
        let [[Some(_), old_right, old_left], [None, new_right, new_left]] =
            group_tables(states.map(|state| state.get(table).ok()), true)[..]
        else {
            continue;
        };
        let Some((old, new)) = old_right.or(old_left).zip(new_right.or(new_left)) else { continue };
        if is_unified(table, [old, new], sides) {
            rows.extend(old.rows.keys().map(|key| ((table, *key), None)));
        }
    }
    rows
}

/// Two merge bases may each have added a table of one name. Those stay two tables, but the model has
/// one for each name. So this removes the one that both `sides` have dropped, if they have kept the
/// other, and returns the names that it has removed from the first of `merge_bases`.
pub(in crate::check) fn remove_abandoned_tables(
    base: &Tables,
    merge_bases: [&mut Tables; 2],
    sides: [&Tables; 2],
) -> Vec<Table> {
    let mut removed_tables = Vec::new();
    for table in Table::ALL {
        let states = [base, merge_bases[0], merge_bases[1]].map(|side| side.get(table).ok());
        let Some([None, Some(left), Some(right)]) = group_tables(states, true).pop() else {
            continue;
        };
        let is_kept = |state: &TableState| {
            let mut kept = sides.iter().flat_map(|side| side.get(table));
            kept.any(|kept| !kept.identities.is_disjoint(&state.identities))
        };
        if left.identities.is_disjoint(&right.identities) && is_kept(left) != is_kept(right) {
            let index = usize::from(is_kept(left));
            merge_bases[index].0.remove(&table);
            removed_tables.extend((index == 0).then_some(table));
        }
    }
    removed_tables
}
