//! Rows that a node owns.
//!
//! A table may declare a column that holds the key of a node, the owner of the row. The owner must
//! exist, and deleting it deletes the row. A row with null in that column has no owner.

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zograph_commit::{Error, ErrorCode, Result, Transaction};
use zograph_table::{KeyRange, count_batch_rows};

use crate::{
    Direction, Graph, IndexSchema, IndexState, Ownership, Schema, SortOrder, TableId, TableSchema,
    create_row_error, encode_key_value, errors::create_limit_exceeded_error,
    limits::MAX_INLINE_INDEX_ROWS, run_concurrently, run_sorted_lookups,
    sort_order::LOOKUP_GROUP_LENGTH,
};

/// The name of the index that a declaration creates if no key or index starts with its column.
pub const OWNER_INDEX_NAME: &str = "_owner";
/// The entries that one step of a long scan reads.
const PAGE_LENGTH: usize = 1_024;

/// Declares which node owns each row of a table.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnerDefinition {
    /// The node table of the owners.
    pub table: String,
    /// The column of the owned table that holds the owner's key. It may be `from` or `to`.
    pub column: String,
}

impl TableSchema {
    /// Returns the position of the column that holds the owner's key, if the table has one.
    pub fn find_owner_column(&self) -> Option<usize> {
        self.find_column_by_id(self.owner?.column)
    }

    /// Returns an order in which the rows of one owner are adjacent. Only the tables of a code
    /// graph of format 1, and those that a merge has left without their index, lack one.
    pub fn find_owner_order(&self) -> Option<SortOrder<'_>> {
        self.list_sort_orders(&[self.find_owner_column()?]).next()
    }

    /// Returns whether this is a table of a code graph of format 1, which let a file be deleted
    /// without its edges, and no import has marked the deletion of those edges by building its index.
    /// An index that a user has created proves nothing.
    pub fn may_have_orphans(&self) -> bool {
        let is_owner_index = |index: &IndexSchema| {
            index.name == OWNER_INDEX_NAME && index.state == IndexState::Ready
        };
        self.identities.iter().any(|identity| identity.is_name_hash())
            && self.is_edge()
            && self.find_owner_column().is_some_and(|it| &*self.columns[it].name == "file")
            && self.needs_owner_check()
            && !self.indexes.iter().any(is_owner_index)
    }

    /// Returns whether a row's primary key determines its owner.
    pub fn has_owner_in_key(&self) -> bool {
        self.find_owner_column().is_some_and(|position| position < self.key_column_count)
    }

    /// Returns whether the table is owned, and the check of endpoints does not cover the owners.
    pub fn needs_owner_check(&self) -> bool {
        let Some(owner) = self.owner else { return false };
        let endpoints = self.endpoints.iter().flat_map(|nodes| [nodes.from, nodes.to]);
        !endpoints.zip(&self.columns).any(|(id, it)| (id, it.id) == (owner.table, owner.column))
    }

    /// Returns the key of the owner of the row with the primary key `key` and the encoded `value`.
    pub fn extract_owner_key(&self, key: &Bytes, value: &[u8]) -> Result<Option<Bytes>> {
        let Some(position) = self.find_owner_column() else { return Ok(None) };
        if position >= self.key_column_count {
            let (owner, mut encoded) = (self.decode_column(position, key, value)?, Vec::new());
            encode_key_value(&owner, &mut encoded);
            return Ok((!owner.is_null()).then(|| encoded.into()));
        }
        let mut owner = None;
        let result = self.split_key(Direction::Outgoing, key, |other, encoded| {
            if other == position {
                owner = Some(key.slice_ref(encoded));
            }
            Some(())
        });
        result.map(|()| owner).ok_or_else(|| self.create_damage_error("key"))
    }

    /// Lists the primary keys of up to `limit` rows that the sorted `owners` own in `transaction`.
    pub async fn list_owned_keys(
        &self,
        transaction: &Transaction,
        owners: &[Bytes],
        limit: usize,
    ) -> Result<Vec<Bytes>> {
        let mut keys = Vec::new();
        if let Some(order) = self.find_owner_order() {
            let scan = |index: usize, limit| {
                transaction.scan(order.get_tree(self), order.get_range(&owners[index]), limit)
            };
            // Concurrent probes load the cold blocks at once. The scans then run one at a time, so
            // that `limit` bounds their memory.
            let probes = run_concurrently((0..owners.len()).map(|index| scan(index, 1))).await?;
            for index in (0..owners.len()).filter(|index| !probes[*index].is_empty()) {
                for (key, _) in scan(index, limit - keys.len()).await? {
                    keys.push(order.to_primary_key(self, &key)?);
                }
            }
            return Ok(keys);
        }
        let mut range = KeyRange::all();
        while !owners.is_empty() && keys.len() < limit {
            let rows =
                transaction.scan_page(self.get_primary_tree(), range, PAGE_LENGTH).await?.rows;
            let Some((last_key, _)) = rows.last() else { break };
            range = KeyRange::all().after(last_key);
            for (key, value) in rows {
                let owner = self.extract_owner_key(&key, &value)?;
                if owner.is_some_and(|owner| owners.binary_search(&owner).is_ok()) {
                    keys.push(key);
                }
            }
            tokio::task::yield_now().await;
        }
        keys.truncate(limit);
        Ok(keys)
    }
}

impl Schema {
    /// Lists the tables whose rows the nodes of `owner_table` own.
    pub fn list_owned_tables(
        &self,
        owner_table: TableId,
    ) -> impl Iterator<Item = &Arc<TableSchema>> {
        let tables = self.list_tables().iter();
        tables.filter(move |table| table.owner.is_some_and(|owner| owner.table == owner_table))
    }

    /// Returns the declaration that would give `table` its owners.
    pub fn describe_owner(&self, table: &TableSchema) -> Option<OwnerDefinition> {
        Some(OwnerDefinition {
            table: self.find_table_by_id(table.owner?.table)?.name.clone(),
            column: table.columns[table.find_owner_column()?].name.to_string(),
        })
    }

    /// Returns the error for the row `key` of `table`, whose owner does not exist.
    pub fn create_orphan_error(&self, table: &TableSchema, key: &[u8]) -> Error {
        let reason = self.describe_owner(table).map(|OwnerDefinition { table, column }| {
            format!(
                "has no owner: table {table:?} has no node with the key in its column {column:?}"
            )
        });
        create_row_error(ErrorCode::ConstraintViolation, table, key, &reason.unwrap_or_default())
    }

    /// Returns why the ownership of `table` is invalid in this schema, if it is.
    pub fn find_ownership_fault(&self, table: &TableSchema) -> Option<String> {
        let Some(owners) = self.find_table_by_id(table.owner?.table) else {
            return Some("the table of its owners cannot be dropped".to_owned());
        };
        let Some(column) = table.find_owner_column().map(|position| &table.columns[position])
        else {
            return Some("the column of its owners cannot be dropped".to_owned());
        };
        let (name, key_type) = (&owners.name, owners.columns[0].column_type);
        if owners.is_edge() {
            Some(format!("its owner {name:?} is not a node table"))
        } else if owners.owner.is_some() {
            Some(format!("table {name:?} cannot both own rows and have an owner"))
        } else if column.column_type != key_type {
            Some(format!("column {:?} needs {key_type}, the key type of {name:?}", column.name))
        } else if !column.default.is_null() {
            Some(format!("column {:?} holds its owners, and cannot have a default", column.name))
        } else {
            None
        }
    }

    /// Fails if the change from `previous` removes something that an owned table needs.
    pub(crate) fn check_owners(&self, previous: &Self) -> Result<()> {
        for table in self.list_tables().iter().filter(|table| table.owner.is_some()) {
            let had_order = previous.find_table_by_id(table.id).is_some_and(|previous| {
                previous.owner == table.owner && previous.find_owner_order().is_some()
            });
            let has_lost_order = had_order && table.find_owner_order().is_none();
            let fault = self.find_ownership_fault(table).or_else(|| {
                has_lost_order.then(|| "the index of its owners cannot be dropped".to_owned())
            });
            if let Some(fault) = fault {
                let message = format!("table {:?} has owned rows, so {fault}", table.name);
                return Err(Error::new(ErrorCode::ConstraintViolation, message));
            }
        }
        Ok(())
    }
}

impl Graph<'_> {
    /// Stores the ownership of the table `name` without checking its rows. Returns whether it has
    /// added an index, which has no entries yet.
    pub(crate) fn declare_owner(&mut self, name: &str, owner: &OwnerDefinition) -> Result<bool> {
        let mut table = self.copy_table(name)?;
        let column = table.columns[table.get_column_position(&owner.column)?].id;
        table.owner = Some(Ownership { table: self.schema.get_table(&owner.table)?.id, column });
        let needs_index = table.find_owner_order().is_none();
        self.store_table(table);
        let mut tables = self.schema.list_tables().iter();
        if let Some(fault) = tables.find_map(|table| self.schema.find_ownership_fault(table)) {
            let message = format!("table {name:?} cannot have this owner: {fault}");
            return Err(Error::new(ErrorCode::InvalidRequest, message));
        }
        if needs_index {
            self.add_index(name, OWNER_INDEX_NAME, std::slice::from_ref(&owner.column))?;
        }
        Ok(needs_index)
    }

    /// Declares the owners of the rows of the table `name`, or removes the declaration. Fails if the
    /// owner of a row does not exist.
    pub async fn set_owner(&mut self, name: &str, owner: Option<&OwnerDefinition>) -> Result<()> {
        let Some(owner) = owner else {
            let table = self.copy_table(name)?;
            self.store_table(TableSchema { owner: None, ..table });
            return Ok(());
        };
        let has_new_index = self.declare_owner(name, owner)?;
        if has_new_index
            && !self.backfill_index(name, OWNER_INDEX_NAME, MAX_INLINE_INDEX_ROWS).await?
        {
            let table = self.schema.get_table(name)?;
            return Err(create_limit_exceeded_error(format!(
                "table {name:?} has more than {MAX_INLINE_INDEX_ROWS} rows, so a job must \
                 build the index of its owners; first run {}",
                table.format_index_statement(&[table.get_column_position(&owner.column)?])
            )));
        }
        let table = Arc::clone(self.schema.get_table(name)?);
        let Some(order) = table.find_owner_order().filter(|_| table.needs_owner_check()) else {
            return Ok(());
        };
        let owners = Arc::clone(self.schema.get_table(&owner.table)?);
        // Each owner is checked like a deleted node: unless it exists at the end of the commit, it
        // must have no rows. The scan skips most rows after the first of an owner.
        let (mut range, mut last_owner) = (KeyRange::all(), None);
        loop {
            let entries = self.transaction.scan(order.get_tree(&table), range, PAGE_LENGTH).await?;
            for (entry_key, _) in &entries {
                let owner = order.extract_first_value(&table, entry_key)?;
                if last_owner.as_ref() != Some(&owner) {
                    self.recheck_change(&owners, &owner, false);
                    last_owner = Some(owner);
                }
            }
            let last_owner = last_owner.as_ref().filter(|_| entries.len() == PAGE_LENGTH);
            let Some(start) = last_owner.and_then(|owner| order.get_range(owner).end) else {
                return Ok(());
            };
            range = KeyRange { start, end: None };
            tokio::task::yield_now().await;
        }
    }

    /// Deletes the rows that the nodes `owners` of `table` own. With `detach`, also deletes the
    /// edges of the owned nodes.
    pub(crate) async fn delete_owned_rows(
        &mut self,
        table: &TableSchema,
        mut owners: Vec<Bytes>,
        detach: bool,
    ) -> Result<()> {
        owners.sort_unstable();
        let schema = Arc::clone(&self.schema);
        for owned in schema.list_owned_tables(table.id) {
            let limit = self.count_allowed_changes() + 1;
            let mut keys = owned.list_owned_keys(self.transaction, &owners, limit).await?;
            self.check_change_count(owned, keys.len())?;
            keys.sort_unstable();
            let snapshot = self.transaction.snapshot();
            let sizes = snapshot.estimate_row_bytes(owned.get_primary_tree(), &keys).await?;
            let mut start = 0;
            while let length @ 1.. =
                count_batch_rows(sizes[start..].iter().copied().take(LOOKUP_GROUP_LENGTH))
            {
                let keys = &keys[start..start + length];
                start += length;
                let read =
                    |index: usize| self.transaction.get(owned.get_primary_tree(), &keys[index]);
                for (key, value) in
                    keys.iter().zip(run_concurrently((0..keys.len()).map(read)).await?)
                {
                    if detach && !owned.is_edge() {
                        self.detach_node(owned, key).await?;
                    }
                    self.replace_entry(owned, key.clone(), value.as_deref(), None)?;
                }
            }
        }
        Ok(())
    }

    /// Returns the key of the owner that the row `key` has, or would have if it existed.
    async fn read_owner_key(&self, table: &TableSchema, key: &Bytes) -> Result<Option<Bytes>> {
        if table.has_owner_in_key() {
            return table.extract_owner_key(key, &[]);
        }
        let value = self.transaction.get(table.get_primary_tree(), key).await?;
        value.map_or(Ok(None), |value| table.extract_owner_key(key, &value))
    }

    /// Lists up to `limit` rows of `table` that the writes of `rows` and the deletions of `nodes`
    /// have left without their owner.
    pub(crate) async fn list_orphans(
        &self,
        table: &TableSchema,
        [rows, nodes]: [&[(TableId, Bytes)]; 2],
        limit: usize,
    ) -> Result<Vec<Bytes>> {
        let Some(Ownership { table: owner_table, .. }) = table.owner else { return Ok(Vec::new()) };
        let deleted_owners = nodes.iter().filter(|(id, _)| *id == owner_table);
        let mut owners: BTreeSet<_> = deleted_owners.map(|(_, key)| key.clone()).collect();
        let rows: Vec<_> = rows.iter().filter(|(id, _)| *id == table.id).collect();
        let read_owner = |index: usize| self.read_owner_key(table, &rows[index].1);
        owners.extend(run_sorted_lookups(rows.len(), read_owner).await?.into_iter().flatten());
        let (owners, tree) = (Vec::from_iter(owners), owner_table.get_tree(Direction::Outgoing));
        let probe = |index: usize| self.transaction.contains(tree, &owners[index]);
        let exists = run_sorted_lookups(owners.len(), probe).await?;
        let missing = owners.into_iter().zip(exists).filter(|(_, exists)| !exists);
        let missing: Vec<_> = missing.map(|(owner, _)| owner).collect();
        table.list_owned_keys(self.transaction, &missing, limit).await
    }
}
