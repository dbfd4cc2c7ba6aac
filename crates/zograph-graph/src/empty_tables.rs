//! Records that a table was empty when a commit removed another tree, for `unchanged_since`.
//!
//! A branch keeps one version for all the trees that it has removed, so a table without a tree seems
//! to lose rows with each of them. Such a commit writes a catalog row for each of those tables, with
//! the version up to which the table may really have lost rows.
//!
//! The rows of an adopted catalog describe its source, but have the version of the adoption. So a
//! commit that adopts one writes its rows to the settings, which no other branch adopts.

use std::collections::BTreeSet;

use bytes::Bytes;
use zograph_commit::format::{SETTING_TREE, decode_row, encode_row};
use zograph_commit::{CATALOG_TREE, Result, Snapshot, Transaction};

use crate::{Schema, TableId, TableSchema, run_concurrently};

pub(crate) const EMPTY_TABLE_KEY_PREFIX: &[u8] = b"empty-table/";

fn encode_empty_table_key(table: TableId) -> Bytes {
    [EMPTY_TABLE_KEY_PREFIX, &table.0.to_be_bytes()].concat().into()
}

/// If the evaluated `transaction` removes a tree, records the tables that have none.
pub async fn record_empty_tables(transaction: &mut Transaction) -> Result<()> {
    let snapshot = transaction.snapshot();
    let trees = BTreeSet::from_iter(snapshot.list_trees());
    let edited_trees: BTreeSet<_> = transaction.list_bulk_edits().map(|edit| edit.tree).collect();
    if !transaction.list_bulk_edits().any(|edit| edit.runs.is_empty() && trees.contains(&edit.tree))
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
        let key = encode_empty_table_key(table.id);
        if edited_trees.contains(&CATALOG_TREE) {
            let value = encode_row(&(transaction.read_version() + 1, version));
            transaction.put(SETTING_TREE, key, value);
        } else {
            transaction.put(CATALOG_TREE, key, Bytes::copy_from_slice(&version.to_be_bytes()));
        }
    }
    Ok(())
}

impl TableSchema {
    /// Returns the version up to which deleted rows of this table may have left no tombstone.
    pub(crate) async fn read_purged_version(&self, snapshot: &Snapshot) -> Result<u64> {
        let version = snapshot.get_purged_version(self.get_primary_tree());
        let key = encode_empty_table_key(self.id);
        if version == 0 {
            return Ok(0);
        } else if version <= snapshot.get_purged_version(CATALOG_TREE) {
            let value = snapshot.get(SETTING_TREE, &key).await?.and_then(|cell| cell.value);
            let row: Option<(u64, u64)> = value.map(|it| decode_row("setting", &it)).transpose()?;
            return Ok(row.filter(|row| row.0 == version).map_or(version, |row| row.1));
        }
        let cell = snapshot.get(CATALOG_TREE, &key).await?;
        let value = cell.filter(|cell| cell.version == version).and_then(|cell| cell.value);
        Ok(value.and_then(|value| value.first_chunk().copied()).map_or(version, u64::from_be_bytes))
    }
}
