//! The tables that a partial merge takes.
//!
//! In every other table, the base and the source are replaced by the target. The rest of the merge then
//! finds no change there, and still checks those tables' edges and owners against the result.

use std::collections::BTreeSet;

use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{Identity, TableId, TableSchema, limits::MAX_TABLE_COUNT};

use super::changes::MergeStates;

/// Each side can have that many tables.
const MAX_NAME_COUNT: usize = 2 * MAX_TABLE_COUNT;

/// Validates the parameter `tables`, whose order has no meaning.
pub(super) fn parse_table_names(names: Vec<String>) -> Result<BTreeSet<String>> {
    if names.is_empty() {
        let message = "`tables` is empty; omit it to merge all tables";
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    } else if names.len() > MAX_NAME_COUNT {
        let message = format!("`tables` has {} names; the limit is {MAX_NAME_COUNT}", names.len());
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    Ok(BTreeSet::from_iter(names))
}

impl MergeStates {
    /// Restricts the merge to the tables `names`, and returns their IDs.
    pub(super) fn select_tables(&mut self, names: &BTreeSet<String>) -> Result<BTreeSet<TableId>> {
        let ids = self.find_selected_ids(names)?;
        for table in ids.iter().filter_map(|id| self.source.find_table(*id)) {
            self.check_referenced_tables(table, &ids)?;
        }
        self.base = self.base.select_tables(&ids, &self.target);
        self.source.replace_omitted_tables(ids.clone(), self.target.clone());
        Ok(ids)
    }

    /// Lists the identities of the tables `ids` that the source has or has dropped. It is no ancestor
    /// of a table that only the target has ever had.
    pub(super) fn list_merged_identities(&self, ids: &BTreeSet<TableId>) -> Vec<Identity> {
        let tables = self.source.schema.list_tables().iter();
        let tables = tables.chain(self.base.get_schema().list_tables());
        tables.filter(|it| ids.contains(&it.id)).flat_map(|it| it.identities.clone()).collect()
    }

    /// A name selects its table on either side, and a table of that name that both have dropped. The
    /// endpoint pairs of a relationship type share their name and columns, so one of them selects all.
    fn find_selected_ids(&self, names: &BTreeSet<String>) -> Result<BTreeSet<TableId>> {
        let mut tables =
            [self.source.schema.list_tables(), self.target.schema.list_tables()].concat();
        let (existing_count, existing_ids) =
            (tables.len(), BTreeSet::from_iter(tables.iter().map(|table| table.id)));
        let base_tables = self.base.get_schema().list_tables().iter();
        tables.extend(base_tables.filter(|table| !existing_ids.contains(&table.id)).cloned());
        let mut ids = BTreeSet::new();
        for name in names {
            let has_name =
                |it: &TableSchema| it.name == *name || it.find_relationship_type() == Some(name);
            if !tables[..existing_count].iter().any(|table| has_name(table)) {
                self.source.schema.get_table(name)?;
            }
            ids.extend(tables.iter().filter(|table| has_name(table)).map(|table| table.id));
        }
        loop {
            let selected = tables.iter().filter(|table| ids.contains(&table.id));
            let types = BTreeSet::from_iter(selected.filter_map(|it| it.find_relationship_type()));
            let is_pair =
                |it: &TableSchema| it.find_relationship_type().is_some_and(|it| types.contains(it));
            let previous_count = ids.len();
            ids.extend(tables.iter().filter(|table| is_pair(table)).map(|table| table.id));
            if ids.len() == previous_count {
                return Ok(ids);
            }
        }
    }

    /// Fails if the source's `table` has an endpoint or owner in an omitted table that the target lacks.
    /// An equal name is not enough: only a merge of two tables makes them one.
    fn check_referenced_tables(&self, table: &TableSchema, ids: &BTreeSet<TableId>) -> Result<()> {
        let endpoints = table.endpoints.iter().flat_map(|nodes| [nodes.from, nodes.to]);
        for id in endpoints.chain(table.owner.map(|it| it.table)).filter(|id| !ids.contains(id)) {
            let nodes = self.source.schema.get_table_by_id(id)?;
            let mut identities =
                self.target.find_table(id).into_iter().flat_map(|it| &it.identities);
            if !identities.any(|identity| nodes.identities.contains(identity)) {
                let message = format!(
                    "table {:?} refers to the source's table {:?}, which the target does not have; add \
                     that one to `tables`",
                    table.name, nodes.name
                );
                let details = serde_json::json!({ "table": nodes.name });
                return Err(Error::new(ErrorCode::InvalidRequest, message).with_details(details));
            }
        }
        Ok(())
    }
}
