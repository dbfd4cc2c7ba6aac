//! Tables and columns that one merge base has replaced by others.
//!
//! If a later merge has unified the old and the new object, both have one ID in every state. The merge
//! bases precede that merge, so their own merge must not combine the values or indexes of the two.

use std::{collections::BTreeSet, sync::Arc};

use zograph_graph::{Identity, Schema, TableSchema};

use crate::branches::merge::{conflicts::Sides, drops::DroppedItem};

fn find_identities(schema: &Schema, (id, column_id): DroppedItem) -> Option<&[Identity]> {
    let table = schema.find_table_by_id(id)?;
    match column_id {
        Some(column_id) => Some(&table.columns[table.find_column_by_id(column_id)?].identities),
        None => Some(&table.identities),
    }
}

fn share_identity(first: Option<&[Identity]>, second: Option<&[Identity]>) -> bool {
    first.zip(second).is_some_and(|(first, second)| first.iter().any(|it| second.contains(it)))
}

fn remove_item(tables: &mut Vec<Arc<TableSchema>>, (id, column_id): DroppedItem) {
    let Some(column_id) = column_id else { return tables.retain(|table| table.id != id) };
    for table in tables.iter_mut().filter(|table| table.id == id).map(Arc::make_mut) {
        table.columns.retain(|column| column.id != column_id);
        table.indexes.retain(|index| !index.columns.contains(&column_id));
        table.owner.take_if(|owner| owner.column == column_id);
    }
}

/// Returns `schemas` without the objects of `schemas.base` whose ID belongs to another object in
/// `schemas.source` or `schemas.target`, and the IDs of those. The new objects count as added.
pub(super) fn remove_replaced_items(
    schemas: Sides<&Schema>,
) -> (Sides<Schema>, BTreeSet<DroppedItem>) {
    let is_base_object = |schema: &Schema, item: DroppedItem| {
        let Sides { base, source, target } = schemas.map(|schema| find_identities(schema, item));
        let mut aliases = [base, source, target].into_iter().filter(|it| share_identity(base, *it));
        aliases.any(|alias| share_identity(alias, find_identities(schema, item)))
    };
    let is_replaced = |item: &DroppedItem| {
        [schemas.source, schemas.target]
            .into_iter()
            .any(|side| find_identities(side, *item).is_some() && !is_base_object(side, *item))
    };
    let mut replaced_items = BTreeSet::new();
    for table in schemas.base.list_tables() {
        if is_replaced(&(table.id, None)) {
            replaced_items.insert((table.id, None));
        } else {
            let columns = table.get_value_columns().iter().map(|it| (table.id, Some(it.id)));
            replaced_items.extend(columns.filter(is_replaced));
        }
    }
    let remove_items = |schema: &Schema| {
        let mut tables = schema.list_tables().to_vec();
        for item in replaced_items.iter().filter(|item| is_base_object(schema, **item)) {
            remove_item(&mut tables, *item);
        }
        Schema::from_tables(tables)
    };
    (schemas.map(remove_items), replaced_items)
}

/// Returns whether `schema` has the table or column `item`.
pub(super) fn has_item(schema: &Schema, item: DroppedItem) -> bool {
    find_identities(schema, item).is_some()
}
