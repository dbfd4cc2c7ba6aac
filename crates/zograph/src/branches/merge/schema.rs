//! The three-way merge of schemas. Tables, columns and indexes are matched by ID, not by name.

use std::{collections::BTreeSet, sync::Arc};

use serde::Serialize;
use zograph_graph::{
    ColumnDefinition, ColumnId, ColumnSchema, IndexSchema, IndexState, Schema, TableId,
    TableSchema,
    limits::{MAX_COLUMN_COUNT, MAX_INDEX_COUNT, MAX_TABLE_COUNT},
};

use super::{
    conflicts::{Conflicts, Sides},
    drops::DroppedItem,
};
use crate::branches::{ConflictKind, MergeConflict};

/// Lists the distinct IDs in the order of the target, or of the source if only it changed them.
fn list_ids<T: Copy + Ord>(ids: Sides<Vec<T>>) -> Vec<T> {
    let mut seen = BTreeSet::new();
    let lists =
        if ids.target == ids.base { [ids.source, ids.target] } else { [ids.target, ids.source] };
    lists.into_iter().flatten().filter(|id| seen.insert(*id)).collect()
}

fn find_duplicate<'a>(mut names: impl Iterator<Item = &'a str>) -> Option<&'a str> {
    let mut seen = BTreeSet::new();
    names.find(|name| !seen.insert(*name))
}

fn find_column(table: Option<&TableSchema>, id: ColumnId) -> Option<&ColumnSchema> {
    table?.columns.iter().find(|column| column.id == id)
}

pub(super) struct SchemaMerger<'a> {
    pub(super) schemas: Sides<&'a Schema>,
    /// The dropped items whose rows or values the other side changed.
    pub(super) modified_items: &'a BTreeSet<DroppedItem>,
    pub(super) conflicts: &'a mut Conflicts,
}

/// Names the subject of a schema conflict.
#[derive(Clone, Copy)]
struct Subject<'a> {
    table: &'a str,
    /// The word `column` or `index`, and its name.
    member: Option<(&'a str, &'a str)>,
}

impl Subject<'_> {
    fn describe(self, values: Sides<impl Serialize>, reason: &str) -> MergeConflict {
        let member = self.member.map(|(kind, name)| format!("{kind} {name:?} of "));
        let message = format!("{}table {:?} {reason}", member.unwrap_or_default(), self.table);
        let property = self.member.map(|(_, name)| name);
        MergeConflict::new(ConflictKind::Schema, self.table, property, values, message)
    }
}

const DROP_CONFLICT: &str = "was dropped on one side and changed on the other";
const NAME_CONFLICT: &str = "names different definitions on the two sides; rename or drop one";
const NO_VALUES: Sides<()> = Sides { base: (), source: (), target: () };

impl SchemaMerger<'_> {
    pub(super) fn merge(mut self) -> Schema {
        let schemas = self.schemas;
        let ids = schemas.map(|schema| schema.list_tables().iter().map(|table| table.id).collect());
        let tables: Vec<_> =
            list_ids(ids).into_iter().filter_map(|id| self.merge_table(id)).collect();
        if let Some(name) = find_duplicate(tables.iter().map(|table| table.name.as_str())) {
            let definitions =
                schemas.map(|schema| schema.describe_table(schema.find_table(name)?).ok());
            let subject = Subject { table: name, member: None };
            self.conflicts.report(|| subject.describe(definitions, NAME_CONFLICT));
        }
        let schema = Schema::from_tables(tables);
        let mut index_count = 0;
        for (position, table) in schema.list_tables().iter().enumerate() {
            index_count += table.indexes.len();
            let mut nodes = table.endpoints.iter().flat_map(|nodes| [nodes.from, nodes.to]);
            let reason = if nodes.any(|id| schema.find_table_by_id(id).is_none()) {
                "refers to a node table that the other side dropped"
            } else if position >= MAX_TABLE_COUNT
                || index_count > MAX_INDEX_COUNT
                || table.columns.len() > MAX_COLUMN_COUNT
            {
                "would exceed the limit on the number of tables, columns or indexes"
            } else {
                continue;
            };
            let subject = Subject { table: &table.name, member: None };
            self.conflicts.report(|| subject.describe(NO_VALUES, reason));
        }
        schema
    }

    fn merge_table(&mut self, id: TableId) -> Option<Arc<TableSchema>> {
        let schemas = self.schemas;
        let tables = schemas.map(|schema| schema.find_table_by_id(id));
        let table = tables.target.or(tables.source)?;
        let subject = Subject { table: &table.name, member: None };
        if tables.source.is_none() || tables.target.is_none() {
            // A column that was added and dropped again is no change.
            let is_unchanged = |base: &Arc<TableSchema>| {
                (&base.name, &base.columns, &base.indexes)
                    == (&table.name, &table.columns, &table.indexes)
            };
            if tables.base.is_some_and(is_unchanged) && !self.modified_items.contains(&(id, None)) {
                return None;
            } else if tables.base.is_none() {
                return Some(Arc::clone(table));
            }
            let describe =
                |schema: &Schema| schema.describe_table(schema.find_table_by_id(id)?).ok();
            let describe = || subject.describe(schemas.map(describe), DROP_CONFLICT);
            return self.conflicts.resolve(tables, describe).cloned();
        }
        let tables = tables.map(|table| table.map(|table| &**table));
        let names = tables.map(|table| table.map(|table| &table.name));
        let name = names.merge().copied().unwrap_or_else(|| {
            self.conflicts.resolve(names, || subject.describe(names, "has different new names"))
        });
        let mut merged = TableSchema { name: name?.clone(), ..TableSchema::clone(table) };
        self.merge_columns(tables, &mut merged);
        self.merge_indexes(tables, &mut merged);
        Some(Arc::new(merged))
    }

    fn merge_columns(&mut self, tables: Sides<Option<&TableSchema>>, merged: &mut TableSchema) {
        let list_columns = |table: Option<&TableSchema>| {
            table.iter().flat_map(|table| &table.columns).map(|column| column.id).collect()
        };
        let ids = list_ids(tables.map(list_columns));
        let columns = ids.iter().map(|id| tables.map(|table| find_column(table, *id)));
        let columns = columns.filter_map(|columns| self.merge_column(merged, columns)).collect();
        merged.columns = columns;
        let sides = [tables.source, tables.target].into_iter().flatten();
        let used_ids = sides.flat_map(|table| &table.dropped_column_ids).chain(&ids).copied();
        let dropped: BTreeSet<_> =
            used_ids.filter(|id| merged.find_column_by_id(*id).is_none()).collect();
        merged.dropped_column_ids = dropped.into_iter().collect();
        if let Some(name) = find_duplicate(merged.columns.iter().map(|column| column.name.as_str()))
        {
            let definitions = tables.map(|table| {
                Some(ColumnDefinition::from(&table?.columns[table?.find_column(name)?]))
            });
            let subject = Subject { table: &merged.name, member: Some(("column", name)) };
            self.conflicts.report(|| subject.describe(definitions, NAME_CONFLICT));
        }
    }

    fn merge_column(
        &mut self,
        table: &TableSchema,
        columns: Sides<Option<&ColumnSchema>>,
    ) -> Option<ColumnSchema> {
        let column = columns.target.or(columns.source)?;
        let subject = Subject { table: &table.name, member: Some(("column", &column.name)) };
        let describe = |reason| {
            subject.describe(columns.map(|column| column.map(ColumnDefinition::from)), reason)
        };
        let is_modified = self.modified_items.contains(&(table.id, Some(column.id)));
        match (columns.source, columns.target) {
            // Two definitions whose 28-bit IDs collide.
            (Some(source), Some(target)) if source.column_type != target.column_type => {
                self.conflicts.report(|| describe("has the ID of another column; drop one"));
                Some(column.clone())
            }
            (source, target) => match columns.merge().filter(|_| !is_modified) {
                Some(merged) => merged.cloned(),
                None => {
                    let is_drop = source.is_none() || target.is_none();
                    let reason = if is_drop { DROP_CONFLICT } else { "has different definitions" };
                    self.conflicts.resolve(columns, || describe(reason)).cloned()
                }
            },
        }
    }

    /// An index that is still building counts only in the target, where its build can finish.
    fn merge_indexes(&mut self, tables: Sides<Option<&TableSchema>>, merged: &mut TableSchema) {
        fn list_indexes(table: Option<&TableSchema>) -> Vec<&IndexSchema> {
            table.into_iter().flat_map(|table| &table.indexes).collect()
        }
        let mut sides = tables.map(list_indexes);
        for indexes in [&mut sides.base, &mut sides.source] {
            indexes.retain(|index| index.state == IndexState::Ready);
        }
        let trees = sides.as_ref().map(|indexes| indexes.iter().map(|index| index.tree).collect());
        merged.indexes.clear();
        for tree in list_ids(trees) {
            let indexes =
                sides.as_ref().map(|indexes| indexes.iter().find(|index| index.tree == tree));
            // The same columns under two names are one index, which keeps the target's name.
            let Some(&index) = *indexes.merge().unwrap_or(&indexes.target) else { continue };
            let reason = if index.columns.iter().any(|id| merged.find_column_by_id(*id).is_none()) {
                "needs a column that the other side dropped"
            } else if merged.indexes.iter().any(|other| other.name == index.name) {
                NAME_CONFLICT
            } else {
                merged.indexes.push(index.clone());
                continue;
            };
            let subject = Subject { table: &merged.name, member: Some(("index", &index.name)) };
            self.conflicts.report(|| subject.describe(NO_VALUES, reason));
        }
    }
}
