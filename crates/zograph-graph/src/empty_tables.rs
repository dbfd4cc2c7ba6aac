//! Records that a table was empty when a commit removed another tree, for `unchanged_since`.
//!
//! A branch keeps one version for all the trees that it has removed, so a table without a tree seems
//! to lose rows with each of them. Such a commit writes a catalog row for each of those tables, with
//! the version up to which the table may really have lost rows.

use std::collections::BTreeSet;

use bytes::Bytes;
use zograph_commit::{CATALOG_TREE, Result, Snapshot, Transaction};

use crate::{Schema, TableId, TableSchema, run_concurrently};

fn encode_empty_table_key(table: TableId) -> Bytes {
    [b"empty-table/".as_slice(), &table.0.to_be_bytes()].concat().into()
}

/// If the evaluated `transaction` removes a tree, records the tables that have none.
pub async fn record_empty_tables(transaction: &mut Transaction) -> Result<()> {
    let snapshot = transaction.snapshot();
    let trees = BTreeSet::from_iter(snapshot.list_trees());
    let edited_trees: BTreeSet<_> = transaction.list_bulk_edits().map(|edit| edit.tree).collect();
    if !transaction.list_bulk_edits().any(|edit| edit.runs.is_empty() && trees.contains(&edit.tree))
        || edited_trees.contains(&CATALOG_TREE)
    {
        return Ok(());
    }
    let schema = Schema::read_snapshot(snapshot).await?;
    let mut tables = Vec::from_iter(schema.list_tables());
    tables.retain(|table| {
        let tree = table.get_primary_tree();
        !trees.contains(&tree) && !edited_trees.contains(&tree)
    });
    let reads = (0..tables.len()).map(|index| tables[index].read_purged_version(snapshot));
    let versions = run_concurrently(reads).await?;
    for (table, version) in tables.into_iter().zip(versions) {
        let value = Bytes::copy_from_slice(&version.to_be_bytes());
        transaction.put(CATALOG_TREE, encode_empty_table_key(table.id), value);
    }
    Ok(())
}

impl TableSchema {
    /// Returns the version up to which deleted rows of this table may have left no tombstone.
    pub(crate) async fn read_purged_version(&self, snapshot: &Snapshot) -> Result<u64> {
        let version = snapshot.get_purged_version(self.get_primary_tree());
        // The rows of an adopted catalog have the version of the adoption, and describe its source.
        if version <= snapshot.get_purged_version(CATALOG_TREE) {
            return Ok(version);
        }
        let cell = snapshot.get(CATALOG_TREE, &encode_empty_table_key(self.id)).await?;
        let value = cell.filter(|cell| cell.version == version).and_then(|cell| cell.value);
        Ok(value.and_then(|value| value.first_chunk().copied()).map_or(version, u64::from_be_bytes))
    }
}
