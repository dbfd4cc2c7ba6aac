//! The rows of a merge base that depend on the order in which its bases were merged.

use super::merge::{Merged, list_keys};
use super::model::State;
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
    /// Makes ambiguous the rows and values in which `other`, the result of another order, differs.
    pub(super) fn unite_orders(mut self, other: Self) -> Self {
        for (table, state) in self.tables.0.clone() {
            let Some(other_state) = find_same_table(&other.tables, table, &state) else { continue };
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

    /// Without a column, the existence of `row` and all its values become ambiguous.
    fn mark_ambiguous_row(&mut self, row: (Table, Key), column: Option<ColumnId>) {
        self.mark_replaced_value(row, column);
        self.ambiguous_rows.entry(row).or_default().insert(column);
    }
}

impl Timelines {
    /// Returns whether each merge that `side` has and `other` lacks resolved a conflict, and the states
    /// before and after each run of their other commits, earliest first.
    fn list_own_commits(&self, [side, other]: [&State; 2]) -> (Vec<bool>, Vec<[&State; 2]>) {
        let (mut merges, mut spans) = (Vec::new(), Vec::new());
        for (incarnation @ (branch, created_version), &last_version) in &side.ancestry {
            let known_version = *other.ancestry.get(incarnation).unwrap_or(created_version);
            let mut span = None;
            for version in known_version + 1..=last_version {
                let states =
                    self.get_state(branch, version - 1).zip(self.get_state(branch, version));
                let Some((before, after)) = states else { continue };
                if let Some(has_conflict) = after.has_merge_conflict {
                    merges.push(has_conflict);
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

    /// Makes `base` ambiguous where the first of `sides` had another row after it had merged `bases`.
    /// The product does so only while the versions of that side are retained, which this assumes.
    pub(super) fn verify_base(
        &self,
        base: &mut Merged,
        bases: &[&State],
        sides: [&State; 2],
        renames: &Renames,
    ) {
        let (merges, spans) = self.list_own_commits(sides);
        if merges.len() < 2 {
            return;
        }
        let translate = |state: &State| state.tables.translate_base(renames);
        let has_bases = |state: &State| {
            bases.iter().all(|it| state.ancestry.get(&it.incarnation) >= Some(&it.get_version()))
        };
        let spans = Vec::from_iter(spans.iter().map(|it| (has_bases(it[0]), it.map(translate))));
        let (side, bases) =
            (translate(sides[0]), Vec::from_iter(bases.iter().map(|it| translate(it))));
        for (table, state) in base.tables.0.clone() {
            let find_table = |tables| find_same_table(tables, table, &state);
            let Some(side_state) = find_table(&side) else { continue };
            let base_states = Vec::from_iter(bases.iter().map(find_table));
            for key in list_keys(&base_states) {
                let find_row = |tables| find_table(tables)?.rows.get(&key);
                if bases.iter().all(|it| find_row(it) == find_row(&bases[0])) {
                    continue;
                }
                let may_be_absent = base.get_ambiguity((table, key)).contains(&None);
                let columns = state.schema.columns.keys().copied().map(Some);
                for column in columns.chain((!may_be_absent).then_some(None)) {
                    let project = |tables| project_row(find_row(tables), column);
                    let base_value = project_row(state.rows.get(&key), column);
                    let differs =
                        |tables| project(tables).zip(base_value).is_some_and(|it| it.0 != it.1);
                    let mut changes =
                        spans.iter().filter(|(_, it)| project(&it[0]) != project(&it[1]));
                    if column.is_none_or(|id| side_state.schema.columns.contains_key(&id))
                        && differs(changes.clone().next().map_or(&side, |(_, it)| &it[0]))
                        && changes.all(|(has_bases, _)| *has_bases)
                        && !(merges.contains(&true) && differs(&side))
                    {
                        base.mark_ambiguous_row((table, key), column);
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
