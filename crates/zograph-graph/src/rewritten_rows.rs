//! Records the rows that a job writes again as another commit left them, for `unchanged_since`.
//!
//! The commit of a job cannot remove a row from its runs, so it undoes the job's write of that row by
//! a write of the current value. The row then has the version of that commit, and so has its marker.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::format::{decode_row, encode_row};
use zograph_commit::{Result, Snapshot, Transaction};
use zograph_table::{Cell, Layer, TreeId};

use crate::TableSchema;

/// Holds the markers, by table ID and primary key. An empty value is no marker.
pub const REWRITTEN_ROW_TREE: TreeId = TreeId(19);

#[derive(Serialize, Deserialize)]
struct Marker {
    /// The version of the commit that last changed the row.
    change_version: u64,
    /// If the row's existence differs, the job has deleted it after the rewrite.
    row_exists: bool,
}

/// Returns the `change_version` of the marker in `cell`, if its `row_exists` matches.
fn decode_change_version(cell: Option<Cell>, row_exists: bool) -> Result<Option<u64>> {
    let value = cell.and_then(|cell| cell.value).filter(|value| !value.is_empty());
    let marker = value.map(|value| decode_row::<Marker>("rewritten row", &value)).transpose()?;
    Ok(marker.filter(|it| it.row_exists == row_exists).map(|it| it.change_version))
}

impl TableSchema {
    fn encode_marker_key(&self, key: &[u8]) -> Bytes {
        [&self.id.0.to_be_bytes(), key].concat().into()
    }

    /// Returns the version of the last change of the row `key`, which has `stored_version`.
    pub(crate) async fn read_row_version(
        &self,
        snapshot: &Snapshot,
        key: &[u8],
        stored_version: u64,
        row_exists: bool,
    ) -> Result<u64> {
        // A fork, a restore or a merge that adopts trees gives one version to all their rows.
        if stored_version <= snapshot.get_purged_version(REWRITTEN_ROW_TREE) {
            return Ok(stored_version);
        }
        let cell = snapshot.get(REWRITTEN_ROW_TREE, &self.encode_marker_key(key)).await?;
        let cell = cell.filter(|cell| cell.version == stored_version);
        Ok(decode_change_version(cell, row_exists)?.unwrap_or(stored_version))
    }

    /// Replaces `job_value` of the row `key` by `current`, which the snapshot has, in all trees and
    /// without any check. Guards do not count that as a change.
    pub async fn rewrite_row(
        &self,
        transaction: &mut Transaction,
        key: &Bytes,
        job_value: Option<&[u8]>,
        current: Cell,
    ) -> Result<()> {
        let (snapshot, row_exists) = (transaction.snapshot(), current.value.is_some());
        let change_version =
            self.read_row_version(snapshot, key, current.version, row_exists).await?;
        let marker = encode_row(&Marker { change_version, row_exists });
        transaction.put(REWRITTEN_ROW_TREE, self.encode_marker_key(key), marker);
        self.write_unchecked_row(transaction, key, job_value, current.value)
    }

    /// Replaces `previous` by `value` in all trees, without any check or count.
    pub fn write_unchecked_row(
        &self,
        transaction: &mut Transaction,
        key: &Bytes,
        previous: Option<&[u8]>,
        value: Option<Bytes>,
    ) -> Result<()> {
        self.visit_tree_writes(key.clone(), previous, value, |tree, key, value| {
            transaction.write_entry(tree, key, value, None);
        })
    }

    /// Removes the marker of the row `key`, which the job changes after [`Self::rewrite_row`].
    pub async fn clear_rewrite_marker(
        &self,
        transaction: &mut Transaction,
        key: &[u8],
    ) -> Result<()> {
        let marker_key = self.encode_marker_key(key);
        if transaction.contains(REWRITTEN_ROW_TREE, &marker_key).await? {
            // The removal of a tombstone would raise the purged version of the tree.
            transaction.put(REWRITTEN_ROW_TREE, marker_key, Bytes::new());
        }
        Ok(())
    }

    /// Returns whether `job_cell` of the row `key` comes from [`Self::rewrite_row`], given the job's
    /// `marker_layers` of [`REWRITTEN_ROW_TREE`].
    pub async fn is_row_rewritten(
        &self,
        snapshot: &Snapshot,
        marker_layers: &[Layer],
        key: &[u8],
        job_cell: &Cell,
    ) -> Result<bool> {
        let marker_key = self.encode_marker_key(key);
        let marker = snapshot.tables().get(marker_layers, &marker_key, u64::MAX).await?;
        Ok(decode_change_version(marker, job_cell.value.is_some())?.is_some())
    }
}
