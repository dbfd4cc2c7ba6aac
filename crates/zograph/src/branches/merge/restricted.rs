//! The ancestry that a merge with row rights may record.
//!
//! An ancestor's changes count as merged, also if a later commit or a resolution has discarded them.
//! So an ancestor that has changed a forbidden table becomes one of the permitted tables only.

use std::collections::BTreeSet;

use zograph_commit::{ErrorCode, Result};
use zograph_graph::TableId;
use zograph_store::boxed_future;

use super::changes::MergeStates;
use crate::{
    CommitKind, Database, RowRights,
    branches::{
        commit_ranges::{CommitRange, CommitScanner},
        lineage::AncestorUpdate,
    },
};

impl MergeStates {
    /// Returns the tables for which a merge with `rights` may record the ancestors `updates`, or `None`
    /// for all. `selected_ids` are the tables of a partial merge.
    #[boxed_future]
    pub(super) async fn restrict_recorded_tables(
        &self,
        database: &Database,
        rights: &RowRights,
        updates: &[AncestorUpdate],
        selected_ids: Option<BTreeSet<TableId>>,
    ) -> Result<Option<BTreeSet<TableId>>> {
        if selected_ids.is_none() {
            match changes_only_permitted_tables(database, rights, updates).await {
                Ok(true) => return Ok(None),
                // The log of a branch that was lost and given up is unavailable.
                Err(error) if error.code != ErrorCode::NotFound => return Err(error),
                _ => {}
            }
        }
        let tables = self.target.schema.list_tables().iter();
        let ids = tables.filter(|table| rights.check_table(&table.name).is_ok()).map(|it| it.id);
        Ok(Some(ids.filter(|id| selected_ids.as_ref().is_none_or(|it| it.contains(id))).collect()))
    }
}

async fn changes_only_permitted_tables(
    database: &Database,
    rights: &RowRights,
    updates: &[AncestorUpdate],
) -> Result<bool> {
    for AncestorUpdate { incarnation, expected, ancestor, .. } in updates {
        let range = CommitRange::new(incarnation, *expected, *ancestor);
        let mut commits = CommitScanner::new(database, &range)?;
        while let Some(commit) = commits.read_previous().await? {
            let is_permitted = match commit.kind {
                // It has the changes of other commits, which the target has or which are among these.
                CommitKind::Merge => true,
                // Its log entry does not name the tables whose changes it has discarded.
                CommitKind::PartialMerge => false,
                _ => commit.tables.iter().all(|name| rights.check_table(name).is_ok()),
            };
            if !is_permitted {
                return Ok(false);
            }
        }
    }
    Ok(true)
}
