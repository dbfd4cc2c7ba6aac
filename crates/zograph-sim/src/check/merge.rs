//! The three-way merge of whole tables, which the product computes from changes.

use std::collections::BTreeSet;

use zograph::ErrorCode::{self, Conflict};
use zograph::branches::OnConflict;

use super::tables::{ColumnId, Key, Row, TableSchema, TableState, Tables};
use crate::workload::{ADDED_COLUMN_DEFAULT, Table};

/// The result of a merge with its unresolved conflicts. Several merge bases are merged into one.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Merged {
    pub(super) tables: Tables,
    /// In a merge base, these count as changed on both sides.
    pub(super) conflicting_rows: BTreeSet<(Table, Key)>,
    /// The `conflicting_rows` that depend on an unavailable base. `on_conflict` resolves none.
    pub(super) unknown_rows: BTreeSet<(Table, Key)>,
    pub(super) has_schema_conflict: bool,
}

/// The dropped tables and columns whose rows or values the other side has changed.
pub(super) type ModifiedItems = BTreeSet<(Table, Option<ColumnId>)>;

struct Merger<'a> {
    base: &'a Merged,
    on_conflict: OnConflict,
    modified_items: &'a ModifiedItems,
    /// Whether the result is a merge base, in which a table's drop deletes its rows.
    is_base: bool,
    /// Whether a conflict has stayed unresolved since this was last reset.
    has_conflict: bool,
}

impl From<Tables> for Merged {
    fn from(tables: Tables) -> Self {
        Self { tables, ..Self::default() }
    }
}

impl Merged {
    /// Merges two merge bases. Without their own `base`, every row in which they differ is unknown.
    pub(super) fn combine_bases(base: Option<Self>, left: Self, right: &Tables) -> Self {
        let base = base.unwrap_or_else(|| {
            let tables = left.tables.0.iter().chain(&right.0);
            let keys =
                tables.flat_map(|(table, state)| state.rows.keys().map(|key| (*table, *key)));
            let unknown_rows = BTreeSet::from_iter(keys);
            Self { conflicting_rows: unknown_rows.clone(), unknown_rows, ..Self::default() }
        });
        let (on_conflict, modified_items) = (OnConflict::Fail, &ModifiedItems::new());
        let merger =
            Merger { base: &base, on_conflict, modified_items, is_base: true, has_conflict: false };
        let mut merged = merger.merge_tables([right, &left.tables]);
        merged.has_schema_conflict |= left.has_schema_conflict;
        merged.unknown_rows = &(&merged.unknown_rows - &left.conflicting_rows) | &left.unknown_rows;
        merged.conflicting_rows.extend(left.conflicting_rows);
        merged
    }

    /// Merges the source and the target in `sides`, with this as their base.
    pub(super) fn merge_sides(
        &self,
        sides: [&Tables; 2],
        on_conflict: OnConflict,
        modified_items: &ModifiedItems,
    ) -> Result<Tables, ErrorCode> {
        let merger =
            Merger { base: self, on_conflict, modified_items, is_base: false, has_conflict: false };
        match merger.merge_tables(sides) {
            merged if merged.has_schema_conflict || !merged.conflicting_rows.is_empty() => {
                Err(Conflict)
            }
            merged => merged.tables.check_endpoints(),
        }
    }

    /// Returns whether one of `sides` has dropped a table with unknown rows, or a column of it.
    pub(super) fn has_unknown_drop(&self, sides: [&Tables; 2]) -> bool {
        let has_unknown_row = |table| self.unknown_rows.iter().any(|row| row.0 == table);
        self.list_modified_items(sides).into_iter().any(|(table, _)| has_unknown_row(table))
    }

    /// Lists what one of `sides` has dropped and the other has changed since this base.
    pub(super) fn list_modified_items(&self, [source, target]: [&Tables; 2]) -> ModifiedItems {
        let mut items = ModifiedItems::new();
        for (&table, base) in &self.tables.0 {
            let has_conflict = self.conflicting_rows.iter().any(|row| row.0 == table);
            for (dropping, keeping) in [(source, target), (target, source)] {
                let Ok(kept) = keeping.get(table) else { continue };
                let Ok(dropping) = dropping.get(table) else {
                    items.extend((has_conflict || kept.rows != base.rows).then_some((table, None)));
                    continue;
                };
                let is_dropped = |id: &&ColumnId| {
                    kept.schema.columns.contains_key(id)
                        && !dropping.schema.columns.contains_key(id)
                };
                for id in base.schema.columns.keys().filter(is_dropped) {
                    let is_changed = |(key, row): (&Key, &Row)| {
                        row[id] != base.rows.get(key).map_or(ADDED_COLUMN_DEFAULT, |old| old[id])
                    };
                    if has_conflict || kept.rows.iter().any(is_changed) {
                        items.insert((table, Some(*id)));
                    }
                }
            }
        }
        items
    }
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
    fn resolve_conflict<T>(&mut self, [_, source, target]: [T; 3]) -> T {
        self.has_conflict |= self.on_conflict == OnConflict::Fail;
        if self.on_conflict == OnConflict::Source { source } else { target }
    }

    fn merge_value<T: PartialEq + Copy>(&mut self, values: [T; 3], is_modified: bool) -> T {
        merge_change(values)
            .filter(|_| !is_modified)
            .unwrap_or_else(|| self.resolve_conflict(values))
    }

    fn merge_tables(mut self, [source, target]: [&Tables; 2]) -> Merged {
        let (mut merged, on_conflict) = (Merged::default(), self.on_conflict);
        for table in Table::ALL {
            let mut states = [&self.base.tables, source, target].map(|side| side.get(table).ok());
            let schema = self.merge_schema(table, states.map(|state| Some(&state?.schema)));
            merged.has_schema_conflict |= std::mem::take(&mut self.has_conflict);
            let Some(schema) = schema else { continue };
            // A drop that conflict resolution has overruled deleted no rows.
            let has_base = self.is_base || states.iter().all(Option::is_some);
            states[0] = states[0].filter(|_| has_base);
            let mut state = TableState { schema, ..TableState::default() };
            let keys =
                BTreeSet::from_iter(states[1..].iter().flatten().flat_map(|side| side.rows.keys()));
            for &key in keys {
                let is_ambiguous = has_base && self.base.conflicting_rows.contains(&(table, key));
                let rows = states.map(|state| state?.rows.get(&key));
                let is_unknown = has_base && self.base.unknown_rows.contains(&(table, key));
                self.on_conflict = if is_unknown { OnConflict::Fail } else { on_conflict };
                let row = self.merge_row(&state.schema, rows, is_ambiguous);
                self.on_conflict = on_conflict;
                state.rows.extend(row.map(|row| (key, state.schema.complete_row(&row))));
                if std::mem::take(&mut self.has_conflict) {
                    merged.conflicting_rows.insert((table, key));
                    merged.unknown_rows.extend(is_unknown.then_some((table, key)));
                }
            }
            merged.tables.0.insert(table, state);
        }
        merged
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
            match merge_change(names).unwrap_or(names[2]) {
                Some(name) if merged.columns.contains_key(&id) => {
                    drop(merged.indexes.insert(id, name.clone()))
                }
                name => self.has_conflict |= name.is_some(),
            }
        }
        self.has_conflict |=
            has_duplicate(merged.columns.values()) || has_duplicate(merged.indexes.values());
        Some(merged)
    }

    /// Only the columns of `schema` count, and a side that lacks one has not changed its values.
    fn merge_row(
        &mut self,
        schema: &TableSchema,
        rows: [Option<&Row>; 3],
        is_ambiguous: bool,
    ) -> Option<Row> {
        let base = rows[0].filter(|_| !is_ambiguous).map(|row| schema.complete_row(row));
        let is_unchanged = |row: &Row| {
            let is_equal = |(id, old): (&ColumnId, &i64)| row.get(id).is_none_or(|new| new == old);
            base.as_ref().is_some_and(|base| base.iter().all(is_equal))
        };
        match rows {
            [_, Some(source), Some(target)] => {
                let merge_column = |id: &ColumnId| {
                    let value = match [
                        base.as_ref().and_then(|row| row.get(id)),
                        source.get(id),
                        target.get(id),
                    ] {
                        values @ [_, Some(_), Some(_)] => self.merge_value(values, false),
                        [_, source, target] => source.or(target),
                    };
                    Some((*id, *value?))
                };
                Some(schema.columns.keys().filter_map(merge_column).collect())
            }
            [None, source, target] if !is_ambiguous => source.or(target).cloned(),
            [_, source, target] if source.or(target).is_none_or(is_unchanged) => None,
            rows => self.resolve_conflict(rows).cloned(),
        }
    }
}
