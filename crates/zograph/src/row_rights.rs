//! Limits a write to the rows of some tables.
//!
//! The rights travel in the write's payload, and [`RowRights::check_result`] enforces them on the
//! committer. The checks in jobs only end early what this one would refuse.

use std::collections::BTreeSet;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;
use zograph_commit::format::SETTING_TREE;
use zograph_commit::{CATALOG_TREE, Error, ErrorCode, Result, Transaction};
use zograph_graph::{REWRITTEN_ROW_TREE, Schema, TableSchema};
use zograph_store::boxed_future;
use zograph_table::TreeId;

use crate::branches::LINEAGE_TREE;
use crate::history::CommitDetails;
use crate::load::is_repository_key;
use crate::payload::PayloadKind;

/// No statement removes the IDs of [`remove_id_history`], and they count against the limits of the
/// schema. A restricted write may add some while the schema has at most this many.
const MAX_HISTORY_ID_COUNT: usize = 10_000;

/// Keys with their trees.
pub(crate) type WrittenKeys = BTreeSet<(TreeId, Bytes)>;

/// The right to change the rows of some tables, and nothing else of a branch.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RowRights {
    /// Patterns of table names. `*` matches any characters, and `?` matches one.
    pub table_patterns: Vec<String>,
}

/// Returns `table` without the IDs that merges and loads record although its definition is the same.
fn remove_id_history(table: &TableSchema) -> TableSchema {
    let mut table = table.clone();
    table.identities.clear();
    table.dropped_column_ids.clear();
    table.columns.iter_mut().for_each(|column| column.identities.clear());
    table
}

/// Counts the IDs that `table` has besides one for itself and one for each column.
fn count_history_ids(table: &TableSchema) -> usize {
    let column_id_count: usize = table.columns.iter().map(|it| it.identities.len() - 1).sum();
    column_id_count + table.identities.len() - 1 + table.dropped_column_ids.len()
}

/// Lists what `transaction` has written so far.
pub(crate) fn list_written_keys(transaction: &Transaction) -> WrittenKeys {
    let list_keys = |tree| transaction.list_written_keys(tree).map(move |it| (tree, it.0.clone()));
    transaction.list_written_trees().flat_map(list_keys).collect()
}

impl RowRights {
    fn covers_table(&self, name: &str) -> bool {
        self.table_patterns.iter().any(|pattern| WildMatch::new(pattern).matches(name))
    }

    pub(crate) fn create_error(&self, effect: &str, table: Option<&str>) -> Error {
        let patterns = &self.table_patterns;
        let message = format!(
            "the write {effect}, but its author may only change rows of tables that match {patterns:?}"
        );
        Error::new(ErrorCode::Forbidden, message).with_details(serde_json::json!({"table": table}))
    }

    pub(crate) fn create_schema_error(&self, table: &str) -> Error {
        self.create_error(&format!("changes the schema of table {table:?}"), Some(table))
    }

    /// Fails unless the rows of the table `name` may be changed.
    pub(crate) fn check_table(&self, name: &str) -> Result<()> {
        match self.covers_table(name) {
            true => Ok(()),
            false => Err(self.create_error(&format!("changes rows of table {name:?}"), Some(name))),
        }
    }

    /// Fails if the schema `new` defines any table differently from `old`, or changes the ID history of
    /// a table that is not permitted, or adds to one beyond [`MAX_HISTORY_ID_COUNT`].
    pub(crate) fn check_schema(&self, old: &Schema, new: &Schema) -> Result<()> {
        if std::ptr::eq(old, new) {
            return Ok(());
        }
        for name in old.list_tables().iter().chain(new.list_tables()).map(|table| &table.name) {
            let pair = old.find_table(name).zip(new.find_table(name));
            if pair.is_none_or(|(old, new)| remove_id_history(old) != remove_id_history(new)) {
                return Err(self.create_schema_error(name));
            }
        }
        let id_count: usize = new.list_tables().iter().map(|it| count_history_ids(it)).sum();
        for (old, new) in old.list_tables().iter().zip(new.list_tables()).filter(|it| it.0 != it.1)
        {
            let exceeds_limit =
                id_count > MAX_HISTORY_ID_COUNT && count_history_ids(new) > count_history_ids(old);
            if exceeds_limit || !self.covers_table(&new.name) {
                let name = &new.name;
                let effect = format!(
                    "adds the IDs of dropped or unified columns to the schema of table {name:?}"
                );
                return Err(self.create_error(&effect, Some(name)));
            }
        }
        Ok(())
    }

    /// Removes the trees of the tables of `schema` from `trees`, and fails at one that may not be changed.
    pub(crate) fn remove_table_trees(
        &self,
        schema: &Schema,
        trees: &mut BTreeSet<TreeId>,
    ) -> Result<()> {
        for table in schema.list_tables() {
            for tree in table.list_trees() {
                if trees.remove(&tree) {
                    self.check_table(&table.name)?;
                }
            }
        }
        Ok(())
    }

    /// Fails unless each effect of the evaluated `transaction` belongs to the rows of a permitted table.
    /// A tree, a setting or a catalog row that it does not know is refused. `earlier_writes` are the
    /// committer's own, from before the evaluation.
    #[boxed_future]
    pub(crate) async fn check_result(
        &self,
        transaction: &Transaction,
        kind: Option<PayloadKind>,
        earlier_writes: &WrittenKeys,
    ) -> Result<()> {
        if transaction.changes_liveness() {
            return Err(self.create_error("creates or deletes the branch", None));
        }
        // This read makes a concurrent rename of a table invalidate the evaluation.
        let schema = Schema::read(transaction).await?;
        let mut trees = BTreeSet::new();
        for tree in transaction.list_written_trees() {
            let keys = transaction.list_written_keys(tree).map(|(key, ..)| key);
            let mut keys = keys.filter(|&key| !earlier_writes.contains(&(tree, key.clone())));
            match tree {
                CATALOG_TREE => {
                    let (schema_keys, other_keys): (Vec<_>, Vec<_>) =
                        keys.partition(|key| **key == Schema::ROW_KEY.1);
                    if !schema_keys.is_empty() {
                        self.check_schema_write(transaction, &schema, kind).await?;
                    }
                    // The setting that every import writes declares the table of its repository.
                    let is_derived = other_keys
                        .iter()
                        .all(|key| Schema::is_derived_key(key) || is_repository_key(key));
                    trees.extend((!is_derived).then_some(tree));
                }
                SETTING_TREE => keys.for_each(|key| {
                    trees.extend(transaction.find_setting_subjects(key).unwrap_or(&[tree]))
                }),
                // A marker is written only together with its row.
                REWRITTEN_ROW_TREE => {}
                LINEAGE_TREE if kind == Some(PayloadKind::Branches) => {}
                _ => trees.extend(keys.next().map(|_| tree)),
            }
        }
        for edit in transaction.list_bulk_edits() {
            if edit.tree != REWRITTEN_ROW_TREE || edit.is_replacement {
                trees.insert(edit.tree);
            }
        }
        self.remove_table_trees(&schema, &mut trees)?;
        match trees.is_empty() {
            true => Ok(()),
            false => Err(self.create_error("changes more of the branch than its rows", None)),
        }
    }

    /// Fails unless `transaction`, which stores `schema`, is a load or a merge that only adds IDs.
    async fn check_schema_write(
        &self,
        transaction: &Transaction,
        schema: &Schema,
        kind: Option<PayloadKind>,
    ) -> Result<()> {
        let old_schema = Schema::read_snapshot(transaction.snapshot()).await?;
        self.check_schema(&old_schema, schema)?;
        if matches!(kind, Some(PayloadKind::Load | PayloadKind::Branches)) {
            return Ok(());
        }
        // The schema changes of the write undo each other.
        let mut names = CommitDetails::decode(transaction.get_log_details())?.0.tables;
        names.sort_by_key(|name| {
            let (old, new) = (old_schema.find_table(name), schema.find_table(name));
            (old == new, self.covers_table(name), old.is_none())
        });
        Err(match names.first() {
            Some(name) => self.create_schema_error(name),
            None => self.create_error("changes the schema", None),
        })
    }

    /// Keeps the lease that `transaction` requests from delaying writes of other tables.
    #[boxed_future]
    pub(crate) async fn restrict_lease(&self, transaction: &mut Transaction) -> Result<()> {
        let schema = Schema::read_snapshot(transaction.snapshot()).await?;
        let tables = schema.list_tables().iter().filter(|table| !self.covers_table(&table.name));
        let forbidden_trees = BTreeSet::from_iter(tables.flat_map(|table| table.list_trees()));
        transaction.restrict_lease(|tree| !forbidden_trees.contains(&tree));
        Ok(())
    }
}
