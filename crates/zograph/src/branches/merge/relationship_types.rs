//! Conflicts between a new endpoint pair and a change to its relationship type.
//!
//! Each pair is an edge table. `ALTER` and `DROP` of the type change all its tables, so they miss
//! the one that the other side has added.

use std::collections::{BTreeMap, BTreeSet};

use zograph_graph::{ColumnDefinition, Schema, TableId, TableSchema};

use super::conflicts::Sides;

/// An edge table that one side has added to a relationship type that has other tables.
pub(super) struct AddedPair<'a> {
    pub(super) table: &'a TableSchema,
    /// The other tables of the type on that side, without those that only that side has added.
    siblings: Vec<&'a TableSchema>,
    side: &'a Schema,
    other_side: &'a Schema,
}

fn has_table(schema: &Schema, table: &TableSchema) -> bool {
    schema.find_table_by_id(table.id).is_some()
}

pub(super) fn list_added_pairs(schemas: Sides<&Schema>) -> Vec<AddedPair<'_>> {
    let mut pairs = Vec::new();
    for [side, other_side] in [[schemas.source, schemas.target], [schemas.target, schemas.source]] {
        let tables = || side.list_tables().iter().map(|table| &**table);
        for table in tables().filter(|table| table.is_edge() && !has_table(schemas.base, table)) {
            let is_sibling = |other: &&TableSchema| {
                other.id != table.id
                    && other.find_relationship_type() == table.find_relationship_type()
                    && (has_table(schemas.base, other) || has_table(other_side, other))
            };
            let siblings: Vec<_> = tables().filter(is_sibling).collect();
            if !siblings.is_empty() {
                pairs.push(AddedPair { table, siblings, side, other_side });
            }
        }
    }
    pairs
}

/// Lists the columns whose definitions differ between two edge tables of `schema`. `None` stands
/// for their owners.
fn list_differences<'a>(
    schema: &Schema,
    tables: [&'a TableSchema; 2],
) -> BTreeSet<Option<&'a str>> {
    let [first, second] = tables.map(|table| {
        let columns = table.columns.iter().skip(2);
        BTreeMap::from_iter(columns.map(|it| (it.name.as_str(), ColumnDefinition::from(it))))
    });
    let names = first.keys().chain(second.keys()).filter(|it| first.get(*it) != second.get(*it));
    let owners = tables.map(|table| schema.describe_owner(table).map(|owner| owner.column));
    names.map(|name| Some(*name)).chain((owners[0] != owners[1]).then_some(None)).collect()
}

impl AddedPair<'_> {
    /// Lists the other tables of the type if the other side has dropped them all.
    pub(super) fn list_dropped_tables(&self) -> Vec<TableId> {
        let mut tables = self.siblings.iter().chain([&self.table]);
        match tables.any(|table| has_table(self.other_side, table)) {
            true => Vec::new(),
            false => self.siblings.iter().map(|table| table.id).collect(),
        }
    }

    /// Returns whether `result` has a change to the type's name or columns that this pair lacks.
    pub(super) fn has_missed_change(&self, result: &Schema) -> bool {
        let Some(table) = result.find_table_by_id(self.table.id) else { return false };
        let has_diverged = |sibling: &&TableSchema| {
            let merged = result.find_table_by_id(sibling.id)?;
            let earlier_differences = list_differences(self.side, [self.table, sibling]);
            Some(
                merged.find_relationship_type() != table.find_relationship_type()
                    || !list_differences(result, [table, merged]).is_subset(&earlier_differences),
            )
        };
        self.siblings.iter().filter_map(has_diverged).reduce(|all, it| all && it) == Some(true)
    }

    /// Returns whether `result` has the same pair of the same type in a table of the other side.
    pub(super) fn is_duplicated(&self, result: &Schema) -> bool {
        let Some(table) = result.find_table_by_id(self.table.id) else { return false };
        result.list_tables().iter().any(|other| {
            (other.endpoints, other.find_relationship_type())
                == (table.endpoints, table.find_relationship_type())
                && !has_table(self.side, other)
                && !has_table(self.other_side, table)
        })
    }
}
