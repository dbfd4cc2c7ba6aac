//! The schema of the merge of two merge bases. It leaves every conflict between them unresolved.

use std::{collections::BTreeSet, sync::Arc};

use zograph_graph::{ColumnId, Ownership, Schema, TableId, TableSchema};

use crate::branches::{
    OnConflict,
    merge::{
        conflicts::{Conflicts, Sides},
        drops::DroppedItem,
        schema::SchemaMerger,
    },
};

/// The name of a table or column that the merge bases define differently. No definition has it, so
/// both sides count as having changed the definition, and any difference between them conflicts.
pub(super) const AMBIGUOUS_NAME: &str = "";
/// Likewise for the owner of a table. No table has this ID, and no column.
pub(super) const AMBIGUOUS_OWNER: Option<Ownership> =
    Some(Ownership { table: TableId(0), column: ColumnId(u32::MAX) });

/// Returns every table and column that some resolution of the conflicts keeps, and the items among
/// them that another resolution drops.
pub(super) fn merge_base_schemas(
    schemas: Sides<&Schema>,
    modified_items: &BTreeSet<DroppedItem>,
) -> (Schema, BTreeSet<DroppedItem>) {
    let results = [OnConflict::Target, OnConflict::Source].map(|on_conflict| {
        SchemaMerger { schemas, modified_items, conflicts: &mut Conflicts::new(on_conflict) }
            .merge()
    });
    let result_tables = || results.iter().flat_map(Schema::list_tables);
    let endpoints = result_tables().filter_map(|table| table.endpoints);
    let ids: BTreeSet<TableId> = (result_tables().map(|table| table.id))
        .chain(endpoints.flat_map(|nodes| [nodes.from, nodes.to]))
        .collect();
    let mut ambiguous_drops = BTreeSet::new();
    let unite = |id| match results.each_ref().map(|schema| schema.find_table_by_id(id)) {
        [Some(first), Some(second)] => Some(unite_tables(first, second, &mut ambiguous_drops)),
        [first, second] => {
            ambiguous_drops.insert((id, None));
            // Neither result has a dropped node table to which a kept edge table refers.
            let kept = schemas.source.find_table_by_id(id).or(schemas.target.find_table_by_id(id));
            first.or(second).or(kept).cloned()
        }
    };
    let tables = ids.into_iter().filter_map(unite).collect();
    (Schema::from_tables(tables), ambiguous_drops)
}

fn unite_tables(
    first: &TableSchema,
    second: &TableSchema,
    ambiguous_drops: &mut BTreeSet<DroppedItem>,
) -> Arc<TableSchema> {
    let mut table = first.clone();
    if first.name != second.name {
        table.name = AMBIGUOUS_NAME.into();
    }
    if first.owner != second.owner {
        table.owner = AMBIGUOUS_OWNER;
    }
    for column in &second.columns {
        match table.find_column_by_id(column.id) {
            Some(position) if table.columns[position] == *column => {}
            Some(position) => table.columns[position].name = AMBIGUOUS_NAME.into(),
            None => table.columns.push(column.clone()),
        }
    }
    for column in &table.columns {
        if [first, second].iter().any(|side| side.find_column_by_id(column.id).is_none()) {
            ambiguous_drops.insert((table.id, Some(column.id)));
        }
    }
    table.dropped_column_ids.retain(|id| second.find_column_by_id(*id).is_none());
    for index in &second.indexes {
        if first.indexes.iter().all(|other| other.tree != index.tree) {
            table.indexes.push(index.clone());
        }
    }
    Arc::new(table)
}
