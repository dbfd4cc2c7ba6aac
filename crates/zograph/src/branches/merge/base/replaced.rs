//! Tables that one merge base has replaced by another table.
//!
//! If a later merge has unified the old and the new table, both have one ID in every state. The merge
//! bases precede that merge, so their own merge must not combine the rows or indexes of the two.

use std::collections::BTreeSet;

use zograph_graph::{Schema, TableId, TableSchema};

use crate::branches::merge::conflicts::Sides;

fn share_identity(first: Option<&TableSchema>, second: Option<&TableSchema>) -> bool {
    first.zip(second).is_some_and(|(first, second)| {
        first.identities.iter().any(|identity| second.identities.contains(identity))
    })
}

/// Returns `schemas` without the tables of `schemas.base` whose ID belongs to another table in
/// `schemas.source` or `schemas.target`, and the IDs of those tables. The new tables count as added.
pub(super) fn remove_replaced_tables(
    schemas: Sides<&Schema>,
) -> (Sides<Schema>, BTreeSet<TableId>) {
    let find_tables = |id| schemas.map(|schema| schema.find_table_by_id(id).map(|table| &**table));
    let is_base_table = |table: &TableSchema| {
        let Sides { base, source, target } = find_tables(table.id);
        let mut aliases = [base, source, target].into_iter().filter(|it| share_identity(base, *it));
        aliases.any(|alias| share_identity(alias, Some(table)))
    };
    let is_replaced = |id: &TableId| {
        let tables = find_tables(*id);
        [tables.source, tables.target].into_iter().flatten().any(|table| !is_base_table(table))
    };
    let base_ids = schemas.base.list_tables().iter().map(|table| table.id);
    let replaced_ids: BTreeSet<_> = base_ids.filter(is_replaced).collect();
    let remove_tables = |schema: &Schema| {
        let mut tables = schema.list_tables().to_vec();
        tables.retain(|table| !(replaced_ids.contains(&table.id) && is_base_table(table)));
        Schema::from_tables(tables)
    };
    (schemas.map(remove_tables), replaced_ids)
}
