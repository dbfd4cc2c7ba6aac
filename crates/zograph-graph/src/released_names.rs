//! Records when a name stopped denoting a table or column, for `unchanged_since` and for loads.
//!
//! A row that no commit wrote still changes for a reader if another table takes the name of its
//! table, or another column the name of one of its columns. Each name that a drop or a rename has
//! released has an empty row in the catalog tree, whose version is that of the last release. A
//! dropped column that returns brings back the values that rows still store, and has such a row too.
//! So has a renamed column, which tells it from one that an earlier release restored without a record.

use bytes::Bytes;
use zograph_commit::{CATALOG_TREE, Result, Snapshot, Transaction};
use zograph_table::{KeyRange, ScanOptions};

use crate::{ColumnId, Schema, TableId, TableSchema, catalog::encode_definition_key};

fn encode_table_key(name: &str) -> Bytes {
    [b"released-table/", name.as_bytes()].concat().into()
}

fn encode_column_key(table: TableId, name: &str) -> Bytes {
    [b"released-column/".as_slice(), &table.0.to_be_bytes(), name.as_bytes()].concat().into()
}

/// The ID of a column that has returned follows this prefix.
fn encode_restored_prefix(table: TableId) -> Bytes {
    [b"restored-column/".as_slice(), &table.0.to_be_bytes()].concat().into()
}

fn encode_restored_key(table: TableId, column: ColumnId) -> Bytes {
    [&encode_restored_prefix(table)[..], &column.0.to_be_bytes()].concat().into()
}

fn encode_renamed_key(table: TableId, column: ColumnId) -> Bytes {
    [b"renamed-column/".as_slice(), &table.0.to_be_bytes(), &column.0.to_be_bytes()].concat().into()
}

impl Schema {
    /// Records the names that denote another object, or none, than in `previous`, and the columns
    /// that `previous` has dropped.
    pub(crate) fn write_released_names(&self, previous: &Self, transaction: &mut Transaction) {
        for old in previous.list_tables() {
            if self.find_table(&old.name).is_none_or(|new| new.id != old.id) {
                transaction.put(CATALOG_TREE, encode_table_key(&old.name), Bytes::new());
            }
            let Some(new) = self.find_table_by_id(old.id).filter(|new| *new != old) else {
                continue;
            };
            for column in &old.columns {
                if new.find_column(&column.name).is_none_or(|it| new.columns[it].id != column.id) {
                    let key = encode_column_key(old.id, &column.name);
                    transaction.put(CATALOG_TREE, key, Bytes::new());
                }
            }
            for column in &new.columns {
                let key = match old.find_column_by_id(column.id) {
                    _ if old.dropped_column_ids.contains(&column.id) => {
                        encode_restored_key(old.id, column.id)
                    }
                    Some(index) if old.columns[index].name != column.name => {
                        encode_renamed_key(old.id, column.id)
                    }
                    _ => continue,
                };
                transaction.put(CATALOG_TREE, key, Bytes::new());
            }
        }
    }
}

impl TableSchema {
    /// Returns the last version of `snapshot` that released this table's name, or 0.
    pub async fn read_release_version(&self, snapshot: &Snapshot) -> Result<u64> {
        let release = snapshot.get(CATALOG_TREE, &encode_table_key(&self.name)).await?;
        Ok(release.map_or(0, |cell| cell.version))
    }

    /// Lists the positions of the columns that returned after `version`, from having been dropped.
    pub async fn list_restored_columns(
        &self,
        snapshot: &Snapshot,
        version: u64,
    ) -> Result<Vec<usize>> {
        if snapshot.get_tree_version(CATALOG_TREE) <= version {
            return Ok(Vec::new());
        }
        let range = KeyRange::with_prefix(&encode_restored_prefix(self.id));
        let options = ScanOptions { changed_after: Some(version), ..ScanOptions::default() };
        let entries = snapshot.scan(CATALOG_TREE, range, options).next_page(usize::MAX).await?;
        let ids = entries.iter().filter_map(|entry| entry.key.last_chunk().copied());
        Ok(ids.filter_map(|id| self.find_column_by_id(ColumnId(u32::from_be_bytes(id)))).collect())
    }

    /// Lists the positions of the columns that a release without those records may have restored after
    /// `version` in the row `key`: their names were released after its last write, and no record tells
    /// how they came back. Such a column is new, unless the row has a value in it.
    pub(crate) async fn list_unrecorded_restorations(
        &self,
        snapshot: &Snapshot,
        key: &[u8],
        version: u64,
    ) -> Result<Vec<usize>> {
        let mut positions = Vec::new();
        if snapshot.get_tree_version(CATALOG_TREE) <= version
            || self.read_definition_version(snapshot).await? <= version
        {
            return Ok(positions);
        }
        let Some(row) = snapshot.get(self.get_primary_tree(), key).await? else {
            return Ok(positions);
        };
        let prefix = encode_column_key(self.id, "");
        let options = ScanOptions { changed_after: Some(row.version), ..ScanOptions::default() };
        let mut releases = snapshot.scan(CATALOG_TREE, KeyRange::with_prefix(&prefix), options);
        while let Some(release) = releases.next().await? {
            let name = String::from_utf8_lossy(&release.key[prefix.len()..]);
            let Some(position) = self.find_column(&name) else { continue };
            let mut is_recorded = false;
            for encode_key in [encode_restored_key, encode_renamed_key] {
                let key = encode_key(self.id, self.columns[position].id);
                let record = snapshot.get(CATALOG_TREE, &key).await?;
                is_recorded |= record.is_some_and(|cell| cell.version >= release.version);
            }
            positions.extend((!is_recorded).then_some(position));
        }
        Ok(positions)
    }

    /// Returns the last version of `snapshot` that changed this table's definition, if it has format 1.
    pub async fn find_format_1_definition_version(
        &self,
        snapshot: &Snapshot,
    ) -> Result<Option<u64>> {
        let definition = snapshot.get(CATALOG_TREE, &encode_definition_key(self.id)).await?;
        Ok(definition.filter(|cell| cell.value == Some(Bytes::new())).map(|cell| cell.version))
    }

    /// Describes a name of this table or its columns that was released after `version`, and so
    /// may have denoted another object then. These rows change only together with the schema.
    pub async fn find_reused_name(
        &self,
        snapshot: &Snapshot,
        version: u64,
    ) -> Result<Option<String>> {
        if snapshot.get_tree_version(CATALOG_TREE) <= version {
            return Ok(None);
        }
        // Format 1 recorded no releases, so each of its changes to the definition may have been one.
        let is_unrecorded = self.find_format_1_definition_version(snapshot).await? > Some(version);
        if is_unrecorded || self.read_release_version(snapshot).await? > version {
            return Ok(Some(format!("table {:?}", self.name)));
        }
        let prefix = encode_column_key(self.id, "");
        let options = ScanOptions { changed_after: Some(version), ..ScanOptions::default() };
        let mut releases = snapshot.scan(CATALOG_TREE, KeyRange::with_prefix(&prefix), options);
        while let Some(entry) = releases.next().await? {
            let name = String::from_utf8_lossy(&entry.key[prefix.len()..]);
            if self.find_column(&name).is_some() {
                return Ok(Some(format!("column {name:?}")));
            }
        }
        Ok(None)
    }
}
