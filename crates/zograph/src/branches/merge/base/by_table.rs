//! A base in which some tables have other merge bases than the rest, because of partial merges.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use zograph_graph::{Identity, Schema, TableId};

use super::Base;
use crate::branches::state::State;

pub(in crate::branches) struct TableBases {
    pub(super) default: Base,
    pub(super) overrides: BTreeMap<TableId, Base>,
    /// It can lack the endpoints and the owner of a table, and have a name twice.
    pub(super) schema: Schema,
}

/// Returns the identities that each table has in any of `states`, which have common IDs.
pub(super) fn list_table_identities<'a>(
    states: impl IntoIterator<Item = &'a State>,
) -> BTreeMap<TableId, Vec<Identity>> {
    let mut by_id = BTreeMap::<_, Vec<_>>::new();
    for table in states.into_iter().flat_map(|state| state.schema.list_tables()) {
        let identities = by_id.entry(table.id).or_default();
        identities.extend(table.identities.iter().copied());
        identities.sort_unstable();
        identities.dedup();
    }
    by_id
}

impl TableBases {
    /// Lists the default first.
    pub(super) fn list_bases(&self) -> impl Iterator<Item = &Base> {
        [&self.default].into_iter().chain(self.overrides.values())
    }
}

impl Base {
    /// Returns this base with each table of `overrides` as its own base has it, or lacks it.
    pub(super) fn with_overrides(self, overrides: BTreeMap<TableId, Self>) -> Self {
        if overrides.is_empty() {
            return self;
        }
        let kept =
            self.get_schema().list_tables().iter().filter(|it| !overrides.contains_key(&it.id));
        let added =
            overrides.iter().filter_map(|(id, base)| base.get_schema().find_table_by_id(*id));
        let schema = Schema::from_tables(kept.chain(added).cloned().collect());
        Self::ByTable(Arc::new(TableBases { default: self, overrides, schema }))
    }

    /// Returns this base in the tables `ids`, and `target` in all others.
    pub(in crate::branches) fn select_tables(
        &self,
        ids: &BTreeSet<TableId>,
        target: &State,
    ) -> Self {
        let overrides = ids.iter().map(|&id| (id, self.get_table_base(id).clone()));
        Self::State(target.clone()).with_overrides(overrides.collect())
    }

    /// Returns the part of this base that has the table `id`. That is never [`Base::ByTable`].
    pub(in crate::branches) fn get_table_base(&self, id: TableId) -> &Self {
        match self {
            Self::ByTable(bases) => bases.overrides.get(&id).unwrap_or(&bases.default),
            base => base,
        }
    }
}
