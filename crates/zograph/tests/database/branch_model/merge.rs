//! The rules of `docs/branches.md` for merges and reverts, applied to whole states.

use std::collections::BTreeSet;

use serde_json::{Value as Json, json};
use zograph::ErrorCode;

use super::state::{Column, Identities, Key, Row, State, Table};

/// One thing in the base, the source and the target.
type Sides<'a, T> = [Option<&'a T>; 3];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Resolution {
    Fail,
    Source,
    Target,
    /// For the merge of merge bases: what conflicts is kept, and equals no value of any side.
    MarkAmbiguous,
}

#[derive(Default)]
pub(super) struct Findings {
    /// The conflicts that `on_conflict` resolves.
    pub(super) schema_conflict_count: u64,
    pub(super) row_conflict_count: u64,
    /// A schema conflict that is always refused.
    pub(super) is_refused: bool,
    /// The manual does not say what this merge does.
    pub(super) is_unspecified: bool,
    pub(super) has_unified_object: bool,
}

pub(super) struct Merger {
    resolution: Resolution,
    is_revert: bool,
    /// Distinguishes the ambiguous values of this merge from those of any other.
    merge_number: usize,
    /// The table identities and the keys of the nodes that edges of the result lack.
    missing_nodes: BTreeSet<(usize, Key)>,
    pub(super) findings: Findings,
}

trait Object {
    fn get_identities(&self) -> &Identities;
    fn get_name(&self) -> &Json;
}

impl Object for Table {
    fn get_identities(&self) -> &Identities {
        &self.identities
    }

    fn get_name(&self) -> &Json {
        &self.name
    }
}

impl Object for Column {
    fn get_identities(&self) -> &Identities {
        &self.identities
    }

    fn get_name(&self) -> &Json {
        &self.name
    }
}

fn has_missing_value(table: &Table) -> bool {
    let mut values = table.rows.values().flat_map(|row| table.columns.iter().zip(&row.values));
    values.any(|(column, value)| value.is_null() && column.definition["nullable"] == false)
}

fn unite_identities<T: Object>(sides: Sides<'_, T>) -> Identities {
    sides.into_iter().flatten().flat_map(T::get_identities).copied().collect()
}

fn has_duplicate_name<T: Object>(objects: &[T]) -> bool {
    let names = BTreeSet::from_iter(objects.iter().map(|object| object.get_name().to_string()));
    names.len() < objects.len()
}

/// Returns the value of the side that changed it, or `None` if both changed it differently.
fn merge_change<'a>(base: Option<&Json>, source: &'a Json, target: &'a Json) -> Option<&'a Json> {
    if source == target || base == Some(source) {
        Some(target)
    } else {
        (base == Some(target)).then_some(source)
    }
}

/// Returns the value of `column` in the row `key`, if `table` has both.
fn find_value<'a>(
    table: Option<&'a Table>,
    column: Option<&Column>,
    key: &Key,
) -> Option<&'a Json> {
    let (table, column) = table.zip(column)?;
    let position = table.columns.iter().position(|other| other.identities == column.identities);
    Some(&table.rows.get(key)?.values[position?])
}

impl Merger {
    pub(super) fn new(resolution: Resolution, is_revert: bool, merge_number: usize) -> Self {
        Self {
            resolution,
            is_revert,
            merge_number,
            missing_nodes: BTreeSet::new(),
            findings: Findings::default(),
        }
    }

    /// Returns the error of the merge that gave `result`, if it is refused.
    pub(super) fn find_error(&self, result: &State) -> Option<ErrorCode> {
        let Findings { schema_conflict_count, row_conflict_count, is_refused, .. } = self.findings;
        let has_conflict = schema_conflict_count + row_conflict_count > 0;
        if is_refused || (has_conflict && self.resolution == Resolution::Fail) {
            return Some(ErrorCode::Conflict);
        }
        let is_invalid = |table: &Table| {
            has_missing_value(table) || table.rows.keys().any(|key| result.is_dangling(table, key))
        };
        result.tables.iter().any(is_invalid).then_some(ErrorCode::ConstraintViolation)
    }

    fn resolve_value(&self, source: &Json, target: &Json) -> Json {
        match self.resolution {
            Resolution::Source => source.clone(),
            Resolution::MarkAmbiguous => json!({"ambiguous": self.merge_number}),
            Resolution::Fail | Resolution::Target => target.clone(),
        }
    }

    /// Returns whether the object that only one of `sides` has stays in a conflict with its drop.
    fn resolve_drop<T>(&self, [_, source, target]: Sides<'_, T>) -> bool {
        match self.resolution {
            Resolution::Source => source.is_some(),
            Resolution::MarkAmbiguous => true,
            Resolution::Fail | Resolution::Target => target.is_some(),
        }
    }

    fn merge_field<T>(&mut self, sides: Sides<'_, T>, get_field: fn(&T) -> Json) -> Json {
        let fields = sides.map(|side| side.map(get_field));
        let [base, source, target] = fields.each_ref().map(Option::as_ref);
        let (Some(source), Some(target)) = (source, target) else {
            return source.or(target).unwrap().clone();
        };
        merge_change(base, source, target).cloned().unwrap_or_else(|| {
            self.findings.schema_conflict_count += 1;
            self.resolve_value(source, target)
        })
    }

    /// Groups objects by identity, then by name those that the base lacks and one side each has.
    fn match_objects<'a, T: Object>(
        &mut self,
        sides: [Vec<&'a T>; 3],
        is_compatible: impl Fn(&T, &T) -> bool,
    ) -> Vec<Sides<'a, T>> {
        let mut groups = Vec::<Sides<'a, T>>::new();
        for side in [2, 1, 0] {
            for &object in &sides[side] {
                let is_related = |group: &mut Sides<'a, T>| {
                    !unite_identities(*group).is_disjoint(object.get_identities())
                };
                let mut group = [None; 3];
                group[side] = Some(object);
                for related in Vec::from_iter(groups.extract_if(.., is_related)) {
                    for (member, other) in group.iter_mut().zip(related) {
                        if member.is_some() && other.is_some() {
                            self.findings.is_refused = true;
                            self.findings.is_unspecified |= side == 0;
                        }
                        *member = member.or(other);
                    }
                }
                groups.push(group);
            }
        }
        // Restores have separated the objects on both sides, but they are one in the base.
        self.findings.is_unspecified |= groups.iter().any(|[_, source, target]| {
            source
                .zip(*target)
                .is_some_and(|it| it.0.get_identities().is_disjoint(it.1.get_identities()))
        });
        let is_new_in_source = |group: &mut Sides<'a, T>| matches!(group, [None, Some(_), None]);
        for [_, source, _] in Vec::from_iter(groups.extract_if(.., is_new_in_source)) {
            let is_same = |group: &&mut Sides<'a, T>| match (source, **group) {
                (Some(source), [None, None, Some(target)]) => {
                    source.get_name() == target.get_name() && is_compatible(source, target)
                }
                _ => false,
            };
            match groups.iter_mut().find(is_same).filter(|_| !self.is_revert) {
                Some(group) => (group[1], self.findings.has_unified_object) = (source, true),
                None => groups.push([None, source, None]),
            }
        }
        groups.retain(|group| group[1].or(group[2]).is_some());
        groups
    }

    pub(super) fn merge_states(&mut self, states: [&State; 3]) -> State {
        let result = self.merge_tables(states);
        if self.resolution == Resolution::MarkAmbiguous {
            return self.mark_dangling_edges(states, result);
        }
        // Dangling edges are resolved only if no row lacks a required value.
        if !matches!(self.resolution, Resolution::Source | Resolution::Target)
            || result.tables.iter().any(has_missing_value)
        {
            return result;
        }
        // A dangling edge gets its node back if the winning side has it, and is dropped otherwise.
        let mut reference_count = 0;
        for table in &result.tables {
            let endpoints =
                table.rows.keys().flat_map(|key| table.endpoints.iter().flatten().zip(key));
            for (node, id) in endpoints {
                if !result.find_table(*node).unwrap().rows.contains_key(&vec![*id]) {
                    self.missing_nodes.insert((*node, vec![*id]));
                    reference_count += 1;
                }
            }
        }
        self.findings = Findings { row_conflict_count: reference_count, ..Findings::default() };
        let restored = self.merge_tables(states);
        let mut result = restored.clone();
        for (table, edges) in result.tables.iter_mut().zip(&restored.tables) {
            table.rows.retain(|key, _| !restored.is_dangling(edges, key));
        }
        result
    }

    /// An edge of one merge base whose node `result` may lack is ambiguous, and so is that node.
    fn mark_dangling_edges(&mut self, states: [&State; 3], result: State) -> State {
        let mut ambiguous_edges = Vec::new();
        for (position, table) in result.tables.iter().enumerate() {
            let has_edge = |state: &&State, key: &Key| {
                let mut tables = table.identities.iter().filter_map(|it| state.find_table(*it));
                tables.any(|table| table.rows.contains_key(key))
            };
            for key in
                table.rows.keys().filter(|key| !states[1..].iter().all(|it| has_edge(it, key)))
            {
                for (node, id) in table.endpoints.iter().flatten().zip(key) {
                    let row = result.find_table(*node).unwrap().rows.get(&vec![*id]);
                    if row.is_none_or(|row| row.may_be_absent) {
                        self.missing_nodes.insert((*node, vec![*id]));
                        ambiguous_edges.push((position, key));
                    }
                }
            }
        }
        let mut restored = self.merge_tables(states);
        for (position, key) in ambiguous_edges {
            restored.tables[position].rows.get_mut(key).unwrap().may_be_absent = true;
            self.findings.row_conflict_count += 1;
        }
        restored
    }

    fn merge_tables(&mut self, states: [&State; 3]) -> State {
        let list_tables = |is_edge| {
            states.map(|state| {
                state.tables.iter().filter(|table| table.endpoints.is_some() == is_edge).collect()
            })
        };
        let nodes = self.match_objects(list_tables(false), |source: &Table, target| {
            source.key_name == target.key_name
        });
        let find_group =
            |identity| nodes.iter().position(|group| unite_identities(*group).contains(&identity));
        let edges = self.match_objects(list_tables(true), |source: &Table, target| {
            source.endpoints.unwrap().map(find_group) == target.endpoints.unwrap().map(find_group)
        });
        let tables = nodes.iter().chain(&edges).filter_map(|sides| self.merge_table(*sides));
        let mut result = State { tables: tables.collect() };
        self.findings.is_refused |= has_duplicate_name(&result.tables);
        for identity in Vec::from_iter(result.tables.iter().filter_map(|it| it.endpoints).flatten())
        {
            if result.find_table(identity).is_none() {
                self.findings.is_refused = true;
                let kept = states[1..].iter().find_map(|state| state.find_table(identity));
                result.tables.push(Table { may_be_absent: true, ..kept.unwrap().clone() });
            }
        }
        result
    }

    fn merge_table(&mut self, tables: Sides<'_, Table>) -> Option<Table> {
        let [base, source, target] = tables;
        let (kept, identities) = (target.or(source)?, unite_identities(tables));
        let columns = tables.map(|table| table.iter().flat_map(|table| &table.columns).collect());
        let columns = self.match_objects(columns, |source: &Column, target| {
            source.column_type == target.column_type
        });
        if source.is_none() || target.is_none() {
            let Some(base) = base else { return Some(kept.clone()) };
            if !is_table_changed(base, kept, &columns) {
                return None;
            }
            self.findings.schema_conflict_count += 1;
            let may_be_absent = self.resolution == Resolution::MarkAmbiguous;
            return self.resolve_drop(tables).then(|| Table {
                identities,
                may_be_absent,
                ..kept.clone()
            });
        }
        let (columns, merged_columns): (Vec<_>, Vec<_>) = (columns.into_iter())
            .filter_map(|columns| Some((columns, self.merge_column(tables, columns)?)))
            .unzip();
        self.findings.is_refused |= has_duplicate_name(&merged_columns);
        let mut result = Table {
            identities,
            name: self.merge_field(tables, |table| table.name.clone()),
            key_name: self.merge_field(tables, |table| table.key_name.clone()),
            columns: merged_columns,
            rows: Default::default(),
            ..*kept
        };
        let keys = tables[1..].iter().flatten().flat_map(|table| table.rows.keys());
        for key in BTreeSet::from_iter(keys) {
            let row = self.merge_row(tables, &columns, &result.columns, key);
            result.rows.extend(row.map(|row| (key.clone(), row)));
        }
        Some(result)
    }

    fn merge_column(
        &mut self,
        tables: Sides<'_, Table>,
        columns: Sides<'_, Column>,
    ) -> Option<Column> {
        let [base, source, target] = columns;
        let kept = target.or(source)?;
        let [base_index, source_index, target_index] =
            columns.map(|column| column.map_or(&Json::Null, |column| &column.index));
        let ambiguous_index = json!({"ambiguous": self.merge_number});
        let index =
            merge_change(Some(base_index), source_index, target_index).unwrap_or_else(|| {
                let indexes = [base_index, source_index, target_index]
                    .map(|it| (!it.is_null()).then_some(it));
                let is_drop = indexes[1].xor(indexes[2]).is_some();
                self.findings.schema_conflict_count +=
                    u64::from(is_drop || self.resolution == Resolution::MarkAmbiguous);
                match self.resolution {
                    Resolution::MarkAmbiguous => &ambiguous_index,
                    Resolution::Source if is_drop => source_index,
                    _ => target_index,
                }
            });
        let mut may_be_absent = kept.may_be_absent;
        if let (Some(base), None) = (base, source.and(target)) {
            let table = tables[if source.is_some() { 1 } else { 2 }];
            let is_changed = is_column_changed([tables[0].unwrap(), table.unwrap()], [base, kept]);
            self.findings.schema_conflict_count += u64::from(is_changed);
            if !(is_changed && self.resolve_drop(columns)) {
                self.findings.is_refused |= !index.is_null();
                return None;
            }
            may_be_absent = self.resolution == Resolution::MarkAmbiguous;
        }
        let merged = self.merge_field(columns, |column| json!([column.name, column.definition]));
        let (name, definition) = match merged.as_array() {
            Some(fields) => (fields[0].clone(), fields[1].clone()),
            None => (merged, kept.definition.clone()),
        };
        // The manual gives no value to the rows that have an ambiguous default.
        self.findings.is_unspecified |=
            !name.is_string() && source.is_some_and(|source| source.definition != definition);
        Some(Column {
            identities: unite_identities(columns),
            name,
            column_type: kept.column_type,
            definition,
            index: index.clone(),
            may_be_absent,
        })
    }

    fn merge_row(
        &mut self,
        tables: Sides<'_, Table>,
        columns: &[Sides<'_, Column>],
        merged_columns: &[Column],
        key: &Key,
    ) -> Option<Row> {
        let rows @ [base, source, target] = tables.map(|table| table?.rows.get(key));
        let (mut values, mut has_change) = (Vec::new(), false);
        for (columns, merged) in columns.iter().zip(merged_columns) {
            let get_value = |side: usize| find_value(tables[side], columns[side], key);
            let changes = [1, 2].map(|side| {
                let unchanged = get_value(0).or(base.and(columns[side]).map(Column::get_default));
                get_value(side).filter(|value| Some(*value) != unchanged)
            });
            has_change |= changes != [None, None];
            values.push(match changes {
                [Some(source), Some(target)] if source != target => {
                    self.findings.row_conflict_count += 1;
                    self.resolve_value(source, target)
                }
                [source, target] => {
                    let unchanged =
                        get_value(0).filter(|_| get_value(1).or(get_value(2)).is_some());
                    target.or(source).or(unchanged).unwrap_or(merged.get_default()).clone()
                }
            });
        }
        let mut may_be_absent = target.is_some_and(|row| row.may_be_absent);
        if let (Some(base), None) = (base, source.and(target)) {
            let has_conflict = has_change || may_be_absent || base.may_be_absent;
            let is_missing = |identity| self.missing_nodes.contains(&(identity, key.clone()));
            (has_conflict || unite_identities(tables).into_iter().any(is_missing)).then_some(())?;
            self.findings.row_conflict_count += u64::from(has_conflict);
            self.resolve_drop(rows).then_some(())?;
            may_be_absent = self.resolution == Resolution::MarkAmbiguous;
        }
        Some(Row { values, may_be_absent })
    }
}

/// Returns whether dropping the column would lose a change from the first state to the second.
fn is_column_changed([old_table, table]: [&Table; 2], [old, new]: [&Column; 2]) -> bool {
    let is_changed = |key: &Key| {
        let value = find_value(Some(table), Some(new), key).unwrap();
        let is_inserted = old_table.rows.get(key).is_none_or(|row| row.may_be_absent);
        (is_inserted && value != new.get_default())
            || find_value(Some(old_table), Some(old), key).is_some_and(|old| old != value)
    };
    old.may_be_absent
        || new.may_be_absent
        || (&old.name, &old.definition) != (&new.name, &new.definition)
        || table.rows.keys().any(is_changed)
}

fn is_table_changed(old: &Table, new: &Table, columns: &[Sides<'_, Column>]) -> bool {
    let is_changed = |&[base, source, target]: &Sides<'_, Column>| {
        let Some(columns) = base.zip(source.or(target)) else { return true };
        columns.0.index != columns.1.index || is_column_changed([old, new], columns.into())
    };
    [old, new].iter().any(|it| it.may_be_absent || it.rows.values().any(|row| row.may_be_absent))
        || (&old.name, &old.key_name, old.columns.len())
            != (&new.name, &new.key_name, columns.len())
        || !old.rows.keys().eq(new.rows.keys())
        || columns.iter().any(is_changed)
}
