//! The rows and definitions of a merge base that depend on the order in which its bases were merged.
//! The rules are those of the table under "Merges" in `docs/branches.md`.

use std::collections::BTreeMap;

use super::merge::{AMBIGUOUS_NAME, Merged, ResolvedRows, list_keys};
use super::model::{Incarnation, State};
use super::outcomes::ExpiryCheck;
use super::tables::identity::{Renames, group_tables};
use super::tables::{ColumnId, Key, Row, TableState, Tables};
use super::timeline::Timelines;
use crate::workload::Table;

/// Lists the orders in which `bases` are merged: all up to four bases, apart from a swap of the first two.
pub(super) fn list_orders<'a>(bases: &[&'a State]) -> Vec<Vec<&'a State>> {
    let list_with_last = |index: usize| {
        let orders = list_orders(&[&bases[..index], &bases[index + 1..]].concat());
        orders.into_iter().map(move |order| [&order[..], &bases[index..=index]].concat())
    };
    match bases.len() {
        ..=2 => vec![bases.to_vec()],
        3..=4 => (0..bases.len()).rev().flat_map(list_with_last).collect(),
        _ => vec![bases.to_vec(), bases.iter().rev().copied().collect()],
    }
}

/// Returns the value of `column` in `row`, or without a column whether the row exists.
fn project_row(row: Option<&Row>, column: Option<ColumnId>) -> Option<i64> {
    column.map_or(Some(row.is_some().into()), |id| row?.get(&id).copied())
}

impl Merged {
    /// Makes ambiguous the rows, values and indexes in which `other`, the result of another order, differs.
    pub(super) fn unite_orders(mut self, other: Self) -> Self {
        for (table, state) in self.tables.0.clone() {
            let Some(other_state) = find_same_table(&other.tables, table, &state) else { continue };
            let (schema, other_schema) = (&state.schema, &other_state.schema);
            for id in schema.columns.keys().filter(|id| other_schema.columns.contains_key(id)) {
                if schema.indexes.get(id) != other_schema.indexes.get(id) {
                    let indexes = &mut self.tables.0.entry(table).or_default().schema.indexes;
                    indexes.insert(*id, AMBIGUOUS_NAME.into());
                }
            }
            for key in list_keys(&[Some(&state), Some(other_state)]) {
                let (row, other_row) = (state.rows.get(&key), other_state.rows.get(&key));
                let ambiguity = other.get_ambiguity((table, key));
                for column in state.schema.columns.keys().copied().map(Some).chain([None]) {
                    let values = project_row(row, column).zip(project_row(other_row, column));
                    if values.is_some_and(|(left, right)| left != right) {
                        self.mark_ambiguous_row((table, key), column);
                    } else if ambiguity.contains(&column) {
                        self.ambiguous_rows.entry((table, key)).or_default().insert(column);
                    }
                }
            }
        }
        self
    }

    /// Makes unknown the rows in which two of `bases` differ.
    pub(super) fn mark_differing_rows_unknown(&mut self, bases: &[Tables]) {
        for table in Table::ALL {
            let states = Vec::from_iter(bases.iter().map(|base| base.get(table).ok()));
            let differs = |key: &Key| {
                bases.iter().any(|it| it.find_row(table, *key) != bases[0].find_row(table, *key))
            };
            self.unknown_rows
                .extend(list_keys(&states).into_iter().filter(differs).map(|it| (table, it)));
        }
    }

    /// Without a column, the existence of `row` and all its values become ambiguous.
    fn mark_ambiguous_row(&mut self, row: (Table, Key), column: Option<ColumnId>) {
        self.mark_replaced_value(row, column);
        self.ambiguous_rows.entry(row).or_default().insert(column);
    }
}

impl Timelines {
    /// Returns the result of each merge that `side` has and `other` lacks, and the states
    /// before and after each run of their other commits, earliest first.
    fn list_own_commits(&self, [side, other]: [&State; 2]) -> (Vec<&State>, Vec<[&State; 2]>) {
        let (mut merges, mut spans) = (Vec::new(), Vec::new());
        for (incarnation @ (branch, created_version), &last_version) in &side.ancestry {
            let known_version = *other.ancestry.get(incarnation).unwrap_or(created_version);
            let mut span = None;
            for version in known_version + 1..=last_version {
                let states =
                    self.get_state(branch, version - 1).zip(self.get_state(branch, version));
                let Some((before, after)) = states else { continue };
                if after.has_merge_conflict.is_some() {
                    merges.push(after);
                    spans.extend(span.take());
                } else {
                    span.get_or_insert([before, after])[1] = after;
                }
            }
            spans.extend(span);
        }
        spans.sort_by_key(|span| span[0].count_ancestors());
        (merges, spans)
    }

    /// Returns whether the first of `sides` has a commit other than a merge without a conflict that the
    /// second lacks.
    pub(super) fn has_own_change(&self, sides: [&State; 2]) -> bool {
        let (merges, spans) = self.list_own_commits(sides);
        has_resolution(&merges) || !spans.is_empty()
    }

    /// Returns whether the product may need own commits of the first of `sides`, and not have them.
    pub(super) fn may_lack_commits(&self, sides: [&State; 2], can_expire: ExpiryCheck<'_>) -> bool {
        let (merges, spans) = self.list_own_commits(sides);
        merges.len() > 1 && spans.iter().any(|span| can_expire(span[0]))
    }

    /// Makes `base` ambiguous where one of `sides` differed from it after it had merged `bases`.
    pub(super) fn verify_base(
        &self,
        base: &mut Merged,
        bases: &[&State],
        [source, target]: [&State; 2],
        renames: &Renames,
    ) {
        let translate = |state: &State| state.tables.translate_base(renames);
        let has_bases = |state: &State| {
            bases.iter().all(|it| state.ancestry.get(&it.incarnation) >= Some(&it.get_version()))
        };
        let mut histories = Vec::new();
        for sides in [[source, target], [target, source]] {
            let (merges, spans) = self.list_own_commits(sides);
            // A single merge has combined the bases themselves.
            histories.extend((merges.len() > 1).then(|| SideHistory {
                tables: translate(sides[0]),
                spans: spans.iter().map(|it| (has_bases(it[0]), it.map(translate))).collect(),
                incarnations: spans.iter().map(|it| it[0].incarnation).collect(),
                has_resolution: has_resolution(&merges),
                resolved_rows: merges.iter().flat_map(|it| it.resolved_rows.clone()).collect(),
            }));
        }
        let bases = Vec::from_iter(bases.iter().map(|it| translate(it)));
        for table in Table::ALL {
            base.verify_definitions(table, &bases, &histories);
            let merged = base.clone();
            histories.iter().for_each(|history| base.verify_rows(table, &merged, &bases, history));
        }
    }
}

fn has_resolution(merges: &[&State]) -> bool {
    merges.iter().any(|state| state.has_merge_conflict == Some(true))
}

/// One side, and its own commits.
struct SideHistory {
    tables: Tables,
    /// Whether each span follows the merges of all bases, and the tables before and after it.
    spans: Vec<(bool, [Tables; 2])>,
    /// That of each span.
    incarnations: Vec<Incarnation>,
    has_resolution: bool,
    resolved_rows: ResolvedRows,
}

impl SideHistory {
    /// Returns whether the side had another value than `base_value` once it had merged all bases.
    /// `project` returns `None` for tables that lack what the value belongs to. A definition has no `row`.
    fn had_other_value<'a, T: PartialEq>(
        &'a self,
        row: Option<(Table, Key)>,
        base_value: Option<T>,
        project: impl Fn(&'a Tables) -> Option<T>,
    ) -> bool {
        let differs =
            |tables| project(tables).zip(base_value.as_ref()).is_some_and(|it| it.0 != *it.1);
        let mut changes = self.spans.iter().filter(|(_, it)| project(&it[0]) != project(&it[1]));
        let mut last_values = BTreeMap::new();
        for ((_, [before, after]), incarnation) in self.spans.iter().zip(&self.incarnations) {
            last_values
                .extend((project(before) != project(after)).then(|| (incarnation, project(after))));
        }
        let is_merged = row.is_some()
            && differs(&self.tables)
            && last_values.values().all(|value| *value != project(&self.tables));
        let has_resolution = match row {
            Some(_) => [None, row].iter().any(|row| self.resolved_rows.contains(row)),
            None => self.has_resolution,
        };
        // An own change of a row to another value is a change whatever it had before.
        (is_merged
            || !(row.is_some() && differs(&self.tables)) && differs(changes.clone().next().map_or(&self.tables, |(_, span)| &span[0]))
                && changes.all(|(has_bases, _)| *has_bases))
            // The result of a resolution counts as a change, unless the side has changed it again.
            && !(has_resolution && differs(&self.tables))
    }
}

impl Merged {
    fn verify_definitions(&mut self, table: Table, bases: &[Tables], histories: &[SideHistory]) {
        let merged = self.tables.get(table).ok().cloned();
        let first_version = bases.iter().find_map(|base| base.get(table).ok());
        let Some(reference) = merged.as_ref().or(first_version) else { return };
        let find_table = |tables| find_same_table(tables, table, reference);
        let versions = Vec::from_iter(bases.iter().map(find_table));
        let is_ambiguous = |project: &dyn Fn(Option<&TableState>) -> Option<Option<String>>| {
            let values = Vec::from_iter(versions.iter().filter_map(|state| project(*state)));
            values.iter().any(|value| *value != values[0])
                && histories.iter().any(|history| {
                    project(find_table(&history.tables)).is_some()
                        && history.had_other_value(None, project(merged.as_ref()), |it| {
                            project(find_table(it))
                        })
                })
        };
        if is_ambiguous(&|state| Some(state.map(|_| String::new()))) {
            self.ambiguous_drops.insert((table, None));
            self.tables.0.entry(table).or_insert_with(|| reference.clone());
        }
        let schemas = versions.iter().flatten().map(|state| &state.schema);
        for (&id, &name) in schemas.clone().flat_map(|schema| &schema.columns) {
            let Some(state) = self.tables.0.get_mut(&table) else { return };
            let has_ambiguous_index = is_ambiguous(&|state| {
                let schema = &state?.schema;
                schema.columns.contains_key(&id).then(|| schema.indexes.get(&id).cloned())
            });
            if has_ambiguous_index {
                state.schema.indexes.insert(id, AMBIGUOUS_NAME.into());
            }
            if !is_ambiguous(&|state| Some(state?.schema.columns.get(&id).map(|it| it.to_string())))
            {
                continue;
            }
            let is_restored = !state.schema.columns.contains_key(&id);
            let own_name = state.schema.columns.entry(id).or_insert(name);
            *own_name = if *own_name == name { name } else { AMBIGUOUS_NAME };
            if is_restored || schemas.clone().any(|schema| !schema.columns.contains_key(&id)) {
                self.ambiguous_drops.insert((table, Some(id)));
            }
            for (key, row) in state.rows.iter_mut().filter(|_| is_restored) {
                *row = state.schema.complete_row(row);
                self.ambiguous_rows.entry((table, *key)).or_default().insert(Some(id));
            }
        }
    }

    /// `merged` is this base before the verification of any side's rows.
    fn verify_rows(
        &mut self,
        table: Table,
        merged: &Self,
        bases: &[Tables],
        history: &SideHistory,
    ) {
        let Some(state) = merged.tables.get(table).ok().cloned() else { return };
        let find_table = |tables| find_same_table(tables, table, &state);
        let Some(side_state) = find_table(&history.tables) else { return };
        for key in list_keys(&Vec::from_iter(bases.iter().map(find_table))) {
            let find_row = |tables| find_table(tables)?.rows.get(&key);
            if bases.iter().all(|it| find_row(it) == find_row(&bases[0])) {
                continue;
            }
            let may_be_absent = merged.get_ambiguity((table, key)).contains(&None);
            let columns = state.schema.columns.keys().copied().map(Some);
            for column in columns.chain((!may_be_absent).then_some(None)) {
                let project = |tables| project_row(find_row(tables), column);
                let mut spans = history.spans.iter().map(|(_, span)| span);
                if column.is_none_or(|id| {
                    side_state.schema.columns.contains_key(&id)
                        && side_state.rows.contains_key(&key)
                }) && history.had_other_value(
                    Some((table, key)),
                    project_row(state.rows.get(&key), column),
                    project,
                ) && !spans
                    .any(|it| find_table(&it[0]).is_none() && project(&it[0]) != project(&it[1]))
                {
                    match find_row(&history.tables).zip(state.rows.get(&key)) {
                        // The side has inserted the row again. Its other values are changes already.
                        Some((own, row)) if column.is_none() => {
                            let is_equal = |id: &&ColumnId| {
                                own.get(id).is_none_or(|it| Some(it) == row.get(id))
                            };
                            let ids = state.schema.columns.keys().filter(is_equal).copied();
                            let ambiguity = self.ambiguous_rows.entry((table, key)).or_default();
                            ambiguity.extend(ids.map(Some).chain([None]));
                        }
                        _ => self.mark_ambiguous_row((table, key), column),
                    }
                }
            }
        }
    }
}

/// Returns the table `table` of `tables`, unless it is another one than `state`.
fn find_same_table<'a>(
    tables: &'a Tables,
    table: Table,
    state: &'a TableState,
) -> Option<&'a TableState> {
    group_tables([Some(state), tables.get(table).ok(), None], false)[0][1]
}
