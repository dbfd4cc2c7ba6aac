//! The three-way merge of whole tables, which the product computes from changes.

use std::collections::{BTreeMap, BTreeSet};

use zograph::ErrorCode::{self, Conflict};
use zograph::branches::OnConflict;

use super::tables::identity::{
    group_tables, is_unified, list_replaced_rows, remove_abandoned_tables, remove_replaced_columns,
    unite_identities,
};
use super::tables::{ColumnId, Key, Row, TableSchema, TableState, Tables};
use crate::workload::{ADDED_COLUMN_DEFAULT, Table};

/// The name of a column or index that the merge bases have renamed differently.
pub(super) const AMBIGUOUS_NAME: &str = "";

/// A merge base. Several are merged into one, which leaves their conflicts unresolved.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Merged {
    pub(super) tables: Tables,
    /// The rows on which the merge bases conflict.
    pub(super) ambiguous_rows: BTreeMap<(Table, Key), Ambiguity>,
    /// The rows that depend on an unavailable base. `on_conflict` resolves none.
    pub(super) unknown_rows: BTreeSet<(Table, Key)>,
    /// What one merge base has dropped and another has changed. `tables` has these.
    pub(super) ambiguous_drops: ModifiedItems,
    /// Each has one table with an ambiguous drop, whose name another has in `tables`.
    shadowed_tables: Vec<Self>,
}

/// The columns of a row that count as changed on both sides; `None` is the row's existence.
pub(super) type Ambiguity = BTreeSet<Option<ColumnId>>;

/// The dropped tables and columns whose rows or values the other side has changed.
pub(super) type ModifiedItems = BTreeSet<(Table, Option<ColumnId>)>;

/// The rows that a resolution has decided; `None` is a definition. For a dangling link, that is the
/// restored account or else the dropped link.
pub(super) type ResolvedRows = BTreeSet<Option<(Table, Key)>>;

struct Merger<'a> {
    on_conflict: OnConflict,
    modified_items: &'a ModifiedItems,
    has_unresolved_conflict: bool,
}

impl From<Tables> for Merged {
    fn from(tables: Tables) -> Self {
        Self { tables, ..Self::default() }
    }
}

pub(super) fn list_keys(states: &[Option<&TableState>]) -> BTreeSet<Key> {
    states.iter().flatten().flat_map(|state| state.rows.keys().copied()).collect()
}

impl Merged {
    /// Merges two merge bases. Without their own `base`, every row in which they differ is unknown.
    /// `sides` are the source and the target of the merge that needs the result.
    pub(super) fn combine_bases(
        base: Option<Self>,
        mut left: Self,
        right: &Tables,
        sides: [&Tables; 2],
    ) -> Self {
        let mut base = base.unwrap_or_else(|| {
            let tables = left.tables.0.iter().chain(&right.0);
            let keys =
                tables.flat_map(|(table, state)| state.rows.keys().map(|key| (*table, *key)));
            Self { unknown_rows: keys.collect(), ..Self::default() }
        });
        let right = &mut right.clone();
        let mut replaced_values =
            remove_replaced_columns([&mut base.tables, right, &mut left.tables]);
        replaced_values.extend(list_replaced_rows([&base.tables, right, &left.tables], sides));
        if base.unknown_rows.is_empty() {
            for table in remove_abandoned_tables(&base.tables, [&mut left.tables, right], sides) {
                left.ambiguous_rows.retain(|row, _| row.0 != table);
                left.unknown_rows.retain(|row| row.0 != table);
            }
        }
        left.ambiguous_drops.retain(|(table, column)| {
            let columns = left.tables.get(*table).map(|state| &state.schema.columns);
            column.is_none_or(|id| columns.is_ok_and(|columns| columns.contains_key(&id)))
        });
        let right = &*right;
        let merge_bases = [&right.clone().into(), &left];
        let mut merged = Self { tables: Tables::default(), ..left.clone() };
        for table in Table::ALL {
            let mut results = Vec::new();
            // Two tables that the bases added under one name are one only if a side has merged them.
            let states = right.get(table).ok().zip(left.tables.get(table).ok());
            let unifies_added = !base.unknown_rows.is_empty()
                || states.is_none_or(|states| is_unified(table, states.into(), sides));
            for (base, states) in base.group_sides(table, [right, &left.tables], unifies_added) {
                let has_base = states[0].is_some() || !base.unknown_rows.is_empty();
                let base = if has_base { base } else { &Self::default() };
                results.extend(merged.clone().add_table(table, states, base, merge_bases));
            }
            let Some(result) = results.pop() else { continue };
            merged = result;
            for mut shadowed in results {
                if !is_unified(table, [&shadowed, &merged].map(|it| &it.tables.0[&table]), sides) {
                    shadowed.tables.0.retain(|other, _| *other == table);
                    shadowed.shadowed_tables.clear();
                    merged.shadowed_tables.push(shadowed);
                }
            }
        }
        merged.mark_dangling_links([right, &left.tables]);
        replaced_values
            .into_iter()
            .for_each(|(row, column)| merged.mark_replaced_value(row, column));
        merged
    }

    /// Adds the merge of `states`, which are one table in `base` and in the two `merge_bases`. Returns
    /// `None` if every resolution of their conflicts drops it.
    fn add_table(
        mut self,
        table: Table,
        states: [Option<&TableState>; 3],
        base: &Self,
        merge_bases @ [_, left]: [&Self; 2],
    ) -> Option<Self> {
        let modified_items = &base.list_modified_items(merge_bases);
        let [first, second] = [OnConflict::Target, OnConflict::Source].map(|on_conflict| {
            Merger { on_conflict, modified_items, has_unresolved_conflict: false }
                .merge_schema(table, states.map(|state| Some(&state?.schema)))
        });
        let mut schema = self.unite_schemas(table, first, second)?;
        for (id, name) in &mut schema.indexes {
            let names = states.map(|state| state?.schema.indexes.get(id));
            if merge_change(names).is_none() && states[1].and(states[2]).is_some() {
                *name = AMBIGUOUS_NAME.into();
            }
        }
        let mut state = TableState { schema, ..unite_identities(states) };
        for key in list_keys(&states[1..]) {
            let [(row, mut ambiguity), (other_row, _)] = [OnConflict::Target, OnConflict::Source]
                .map(|on_conflict| {
                    base.merge_row(&state.schema, (table, key), states, on_conflict)
                });
            ambiguity.extend(
                left.get_ambiguity((table, key)).into_iter().filter(|column| {
                    column.is_none_or(|id| state.schema.columns.contains_key(&id))
                }),
            );
            let mut row = row.or(other_row);
            if row.is_none() && !ambiguity.is_empty() {
                ambiguity.insert(None);
                row = left.tables.find_row(table, key).cloned();
            }
            state.rows.extend(row.map(|row| (key, state.schema.complete_row(&row))));
            self.ambiguous_rows.remove(&(table, key));
            if !ambiguity.is_empty() {
                self.ambiguous_rows.insert((table, key), ambiguity);
                self.unknown_rows.extend(base.unknown_rows.get(&(table, key)));
            }
        }
        self.tables.0.insert(table, state);
        Some(self)
    }

    /// Splits the name `table` in this base and in `sides` into distinct tables, as [`group_tables`]
    /// does. Each comes with its base: one of `shadowed_tables`, or else this one.
    fn group_sides<'a>(
        &'a self,
        table: Table,
        sides: [&'a Tables; 2],
        unifies_added: bool,
    ) -> Vec<(&'a Self, [Option<&'a TableState>; 3])> {
        let [base, mut source, mut target] =
            [&self.tables, sides[0], sides[1]].map(|side| side.get(table).ok());
        let mut groups = Vec::new();
        for shadowed in &self.shadowed_tables {
            let Ok(state) = shadowed.tables.get(table) else { continue };
            if !base.is_some_and(|base| is_unified(table, [state, base], sides)) {
                let states = group_tables([Some(state), source, target], unifies_added)[0];
                (source, target) = (source.xor(states[1]), target.xor(states[2]));
                groups.push((shadowed, states));
            }
        }
        let other_groups = group_tables([base, source, target], unifies_added);
        groups.extend(other_groups.into_iter().map(|states| (self, states)));
        groups
    }

    /// A link of one of `bases` whose account the merge may lack is ambiguous, and so is the account.
    /// Both are unknown if either is.
    fn mark_dangling_links(&mut self, bases: [&Tables; 2]) {
        let find_only_row =
            |table, key| bases[0].find_row(table, key).xor(bases[1].find_row(table, key));
        let links = self.tables.get(Table::Link).into_iter().flat_map(|state| state.rows.keys());
        for link in Vec::from_iter(links.map(|key| (Table::Link, *key))) {
            for account in [link.1.0, link.1.1].map(|id| (Table::Account, (id, 0))) {
                let is_missing = self.tables.find_row(account.0, account.1).is_none()
                    || self.get_ambiguity(account).contains(&None);
                let is_unknown = [link, account].iter().any(|row| self.unknown_rows.contains(row));
                if !is_missing || find_only_row(link.0, link.1).is_none() {
                    continue;
                }
                for (table, key) in [link, account] {
                    if let Some((row, state)) =
                        find_only_row(table, key).zip(self.tables.0.get_mut(&table))
                    {
                        state.rows.entry(key).or_insert_with(|| state.schema.complete_row(row));
                        self.ambiguous_rows.entry((table, key)).or_default().insert(None);
                        self.unknown_rows.extend(is_unknown.then_some((table, key)));
                    }
                }
            }
        }
    }

    /// The value of a replaced `column` is ambiguous. Without one, so is the row of a replaced table.
    pub(super) fn mark_replaced_value(
        &mut self,
        (table, key): (Table, Key),
        column: Option<ColumnId>,
    ) {
        let Some(state) = self.tables.0.get_mut(&table) else { return };
        let columns = state.schema.columns.keys().filter(|id| column.is_none_or(|it| it == **id));
        let mut ambiguity = Ambiguity::from_iter(columns.copied().map(Some));
        if !state.rows.contains_key(&key) {
            if column.is_some() {
                return;
            }
            state.rows.insert(key, state.schema.complete_row(&Row::new()));
            ambiguity.insert(None);
        }
        if !ambiguity.is_empty() {
            self.ambiguous_rows.entry((table, key)).or_default().extend(ambiguity);
        }
    }

    /// Returns what either resolution of the conflicts keeps, and records the ambiguous drops.
    fn unite_schemas(
        &mut self,
        table: Table,
        first: Option<TableSchema>,
        second: Option<TableSchema>,
    ) -> Option<TableSchema> {
        let (Some(first), Some(second)) = (&first, &second) else {
            let schema = first.or(second)?;
            self.ambiguous_drops.insert((table, None));
            return Some(schema);
        };
        let mut schema = first.clone();
        for (id, name) in first.columns.iter().chain(&second.columns) {
            let [in_first, in_second] = [first, second].map(|side| side.columns.get(id));
            if in_first.is_none() || in_second.is_none() {
                self.ambiguous_drops.insert((table, Some(*id)));
                schema.dropped_columns.remove(id);
                schema.columns.insert(*id, name);
            } else if in_first != in_second {
                schema.columns.insert(*id, AMBIGUOUS_NAME);
            }
        }
        for (id, name) in &second.indexes {
            schema.indexes.entry(*id).or_insert_with(|| name.clone());
        }
        Some(schema)
    }

    pub(super) fn get_ambiguity(&self, row: (Table, Key)) -> Ambiguity {
        self.ambiguous_rows.get(&row).cloned().unwrap_or_default()
    }

    /// Merges the source and the target in `sides`, with this as their base. A revert does not
    /// set `unifies_added`.
    pub(super) fn merge_sides(
        &self,
        [source, target]: [&Tables; 2],
        on_conflict: OnConflict,
        unifies_added: bool,
    ) -> Result<(Tables, ResolvedRows), ErrorCode> {
        let (mut merged, mut resolved_rows) = (Tables::default(), ResolvedRows::new());
        let sides = [source, target].map(|side| Self::from(side.clone()));
        let groups = Table::ALL.into_iter().flat_map(|table| {
            let groups = self.group_sides(table, [source, target], unifies_added);
            groups.into_iter().map(move |group| (table, group))
        });
        for (table, (base, states)) in groups {
            let base = if states[0].is_some() { base } else { &Self::default() };
            let modified_items = &base.list_modified_items(sides.each_ref());
            let [(schema, is_refused), (_, has_conflict)] =
                [on_conflict, OnConflict::Fail].map(|on_conflict| {
                    let mut merger =
                        Merger { on_conflict, modified_items, has_unresolved_conflict: false };
                    let schema =
                        merger.merge_schema(table, states.map(|state| Some(&state?.schema)));
                    (schema, merger.has_unresolved_conflict)
                });
            if is_refused {
                return Err(Conflict);
            }
            resolved_rows.extend(has_conflict.then_some(None));
            let Some(schema) = schema else { continue };
            let mut state = TableState { schema, ..unite_identities(states) };
            for key in list_keys(&states[1..]) {
                let (row, conflicts) =
                    base.merge_row(&state.schema, (table, key), states, on_conflict);
                let is_resolved =
                    on_conflict != OnConflict::Fail && !base.unknown_rows.contains(&(table, key));
                if !conflicts.is_empty() && !is_resolved {
                    return Err(Conflict);
                }
                resolved_rows.extend((!conflicts.is_empty()).then_some(Some((table, key))));
                state.rows.extend(row.map(|row| (key, state.schema.complete_row(&row))));
            }
            if merged.0.insert(table, state).is_some() {
                return Err(Conflict);
            }
        }
        if on_conflict == OnConflict::Fail {
            return Ok((merged.check_endpoints()?, resolved_rows));
        }
        // A dangling link gets its account back if the winning side has it, and is dropped otherwise.
        let winner = select_side([target, source, target], on_conflict);
        let mut links = merged.get(Table::Link)?.clone();
        let accounts = merged.0.entry(Table::Account).or_default();
        for key in links.rows.keys().flat_map(|&(from, to)| [(from, 0), (to, 0)]) {
            if let Some(row) = winner.get(Table::Account)?.rows.get(&key) {
                accounts.rows.entry(key).or_insert_with(|| {
                    resolved_rows.insert(Some((Table::Account, key)));
                    accounts.schema.complete_row(row)
                });
            }
        }
        links.rows.retain(|&(from, to), _| {
            let has_accounts = [from, to].iter().all(|&id| accounts.rows.contains_key(&(id, 0)));
            resolved_rows.extend((!has_accounts).then_some(Some((Table::Link, (from, to)))));
            has_accounts
        });
        merged.0.insert(Table::Link, links);
        Ok((merged, resolved_rows))
    }

    /// Returns the merged row and its conflicts. Only the columns of `schema` count, and a side that
    /// lacks one has not changed its values.
    fn merge_row(
        &self,
        schema: &TableSchema,
        (table, key): (Table, Key),
        states: [Option<&TableState>; 3],
        on_conflict: OnConflict,
    ) -> (Option<Row>, Ambiguity) {
        let [base, source, target] = states.map(|state| state?.rows.get(&key));
        // A drop that conflict resolution has overruled deleted no rows.
        if states[1..].contains(&None) {
            return (source.or(target).cloned(), Ambiguity::new());
        }
        let (ambiguity, mut conflicts) = (self.get_ambiguity((table, key)), Ambiguity::new());
        let is_unknown = self.unknown_rows.contains(&(table, key));
        let base = base.filter(|_| !is_unknown).map(|row| schema.complete_row(row));
        let get_base =
            |id: &ColumnId| base.as_ref()?.get(id).filter(|_| !ambiguity.contains(&Some(*id)));
        let is_unchanged = |row: &Row| {
            let is_equal = |id| row.get(id).is_none_or(|value| Some(value) == get_base(id));
            base.is_some() && !ambiguity.contains(&None) && schema.columns.keys().all(is_equal)
        };
        let row = match (source, target) {
            (Some(source), Some(target)) => {
                let merge_column = |id: &ColumnId| {
                    let value = match [get_base(id), source.get(id), target.get(id)] {
                        values @ [_, Some(_), Some(_)] => {
                            merge_change(values).unwrap_or_else(|| {
                                conflicts.insert(Some(*id));
                                select_side(values, on_conflict)
                            })
                        }
                        [_, source, target] => source.or(target),
                    };
                    Some((*id, *value?))
                };
                Some(schema.columns.keys().filter_map(merge_column).collect())
            }
            _ if base.is_none() && !is_unknown => source.or(target).cloned(),
            _ if source.or(target).is_none_or(is_unchanged) => None,
            _ => {
                conflicts.insert(None);
                select_side([None, source, target], on_conflict).cloned()
            }
        };
        (row, conflicts)
    }

    /// Returns whether one of `sides` has dropped a table with unknown rows, or a column of it.
    pub(super) fn has_unknown_drop(&self, sides: [&Self; 2]) -> bool {
        let items = self.list_modified_items(sides);
        let mut rows = [self, sides[0], sides[1]].into_iter().flat_map(|side| &side.unknown_rows);
        rows.any(|row| items.iter().any(|item| item.0 == row.0))
    }

    /// Lists what one of `sides` has dropped and the other has changed since this base.
    pub(super) fn list_modified_items(&self, [source, target]: [&Self; 2]) -> ModifiedItems {
        let mut items = ModifiedItems::new();
        for (&table, base) in &self.tables.0 {
            for (dropping, keeping) in [(source, target), (target, source)] {
                let states = [self, keeping, dropping].map(|side| side.tables.get(table).ok());
                let [_, Some(kept), dropping] = group_tables(states, true)[0] else { continue };
                let is_ambiguous = |column: Option<ColumnId>| {
                    let is_item = |other: &Option<ColumnId>| column.is_none() || *other == column;
                    [self, keeping].into_iter().any(|side| {
                        let mut rows = side.ambiguous_rows.iter().filter(|((other, key), _)| {
                            *other == table && (column.is_none() || kept.rows.contains_key(key))
                        });
                        side.unknown_rows.iter().any(|row| row.0 == table)
                            || side.ambiguous_drops.iter().any(|it| it.0 == table && is_item(&it.1))
                            || rows.any(|(_, ambiguity)| ambiguity.iter().any(is_item))
                    })
                };
                let Some(dropping) = dropping else {
                    let is_changed = is_ambiguous(None) || kept.rows != base.rows;
                    items.extend(is_changed.then_some((table, None)));
                    continue;
                };
                let is_dropped = |id: &&ColumnId| {
                    kept.schema.columns.contains_key(id)
                        && !dropping.schema.columns.contains_key(id)
                };
                for id in base.schema.columns.keys().filter(is_dropped) {
                    let is_changed = |(key, row): (&Key, &Row)| {
                        let may_be_new = self.get_ambiguity((table, *key)).contains(&None);
                        row[id] != base.rows.get(key).map_or(ADDED_COLUMN_DEFAULT, |old| old[id])
                            || (may_be_new && row[id] != ADDED_COLUMN_DEFAULT)
                    };
                    if is_ambiguous(Some(*id)) || kept.rows.iter().any(is_changed) {
                        items.insert((table, Some(*id)));
                    }
                }
            }
        }
        items
    }
}

fn select_side<T>([_, source, target]: [T; 3], on_conflict: OnConflict) -> T {
    if on_conflict == OnConflict::Source { source } else { target }
}

/// Returns the value of the side that changed it, or `None` if both changed it differently.
fn merge_change<T: PartialEq>([base, source, target]: [T; 3]) -> Option<T> {
    if source == base || source == target {
        Some(target)
    } else {
        (target == base).then_some(source)
    }
}

fn has_duplicate<T: Ord>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = BTreeSet::new();
    items.any(|item| !seen.insert(item))
}

impl Merger<'_> {
    fn merge_value<T: PartialEq + Copy>(&mut self, values: [T; 3], is_modified: bool) -> T {
        merge_change(values).filter(|_| !is_modified).unwrap_or_else(|| {
            self.has_unresolved_conflict |= self.on_conflict == OnConflict::Fail;
            select_side(values, self.on_conflict)
        })
    }

    fn merge_schema(
        &mut self,
        table: Table,
        schemas: [Option<&TableSchema>; 3],
    ) -> Option<TableSchema> {
        let [_, Some(source), Some(target)] = schemas else {
            return self
                .merge_value(schemas, self.modified_items.contains(&(table, None)))
                .cloned();
        };
        let mut merged = TableSchema::default();
        for &id in source.columns.keys().chain(target.columns.keys()) {
            let names = schemas.map(|schema| schema?.columns.get(&id).copied());
            match self.merge_value(names, self.modified_items.contains(&(table, Some(id)))) {
                Some(name) => drop(merged.columns.insert(id, name)),
                None => drop(merged.dropped_columns.insert(id)),
            }
        }
        let dropped = source.dropped_columns.union(&target.dropped_columns);
        merged.dropped_columns.extend(dropped.filter(|id| !merged.columns.contains_key(id)));
        for &id in source.indexes.keys().chain(target.indexes.keys()) {
            // The same column under two index names is one index, with the target's name.
            let names = schemas.map(|schema| schema?.indexes.get(&id));
            let name = match names {
                [_, Some(_), Some(_)] => merge_change(names).unwrap_or(names[2]),
                _ => self.merge_value(names, false),
            };
            match name {
                Some(name) if merged.columns.contains_key(&id) => {
                    drop(merged.indexes.insert(id, name.clone()))
                }
                name => self.has_unresolved_conflict |= name.is_some(),
            }
        }
        self.has_unresolved_conflict |=
            has_duplicate(merged.columns.values()) || has_duplicate(merged.indexes.values());
        Some(merged)
    }
}
