//! The merge of three or more merge bases, whatever their order.
//!
//! A three-way merge is not associative. So the bases are merged in several orders, and whatever
//! those results differ in is ambiguous.

use std::{collections::BTreeSet, sync::Arc};

use zograph_commit::Result;
use zograph_graph::{Schema, TableId};
use zograph_store::boxed_future;

use super::{Base, KnownValues, schema::unite_schemas};
use crate::branches::merge::{
    drops::DroppedItem,
    rows::{BaseValue, RowMerger},
};

/// Up to this many bases are merged in every order, of which four have 12.
pub(super) const MAX_PERMUTED_BASE_COUNT: usize = 4;

/// Lists orders of `base_count` indexes, the ascending one first. Swapping the first two indexes of
/// an order changes no result.
pub(super) fn list_orders(base_count: usize) -> Vec<Vec<usize>> {
    if base_count > MAX_PERMUTED_BASE_COUNT {
        return vec![(0..base_count).collect(), (0..base_count).rev().collect()];
    }
    let mut orders = vec![Vec::new()];
    for _ in 0..base_count {
        for order in std::mem::take(&mut orders) {
            let indexes = (0..base_count).filter(|index| !order.contains(index));
            orders.extend(indexes.map(|index| [&order[..], &[index]].concat()));
        }
    }
    orders.retain(|order| order.iter().take(2).is_sorted());
    orders
}

/// What the merges of the same bases in several orders agree on.
pub(in crate::branches) struct UnitedBase {
    /// One for each order.
    pub(super) results: Vec<Base>,
    pub(super) schema: Schema,
    pub(super) ambiguous_drops: BTreeSet<DroppedItem>,
    pub(super) is_complete: bool,
}

impl Base {
    /// Returns `None` if there are no `results`.
    pub(super) fn unite_orders(mut results: Vec<Self>) -> Option<Self> {
        if results.len() < 2 {
            return results.pop();
        }
        let mut schema = results[0].get_schema().clone();
        let mut ambiguous_drops = BTreeSet::new();
        for result in &results {
            ambiguous_drops.extend(result.list_ambiguous_drops());
            if schema != *result.get_schema() {
                schema = unite_schemas([&schema, result.get_schema()], &mut ambiguous_drops);
            }
        }
        let is_complete = results.iter().all(Self::is_complete);
        Some(Self::United(Arc::new(UnitedBase { results, schema, ambiguous_drops, is_complete })))
    }
}

impl UnitedBase {
    #[boxed_future]
    pub(super) async fn compute_value(
        &self,
        id: TableId,
        key: &[u8],
        known: &mut KnownValues,
    ) -> Result<BaseValue> {
        let (result_table, mut values) = (self.schema.get_table_by_id(id)?, Vec::new());
        for result in &self.results {
            if let Some(table) = result.get_schema().find_table_by_id(id) {
                values.push((table, result.compute_value(id, key, known).await?));
            }
        }
        values.dedup();
        match &values[..] {
            [(table, value)] if *table == result_table => Ok(value.clone()),
            _ => RowMerger::for_table(result_table).unite_bases(key, &values),
        }
    }
}
