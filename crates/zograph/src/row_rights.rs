//! Limits a write to the rows of some tables.
//!
//! The rights travel in the write's payload, and [`RowRights::check_result`] enforces them on the
//! committer. The checks in jobs only end early what this one would refuse.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use wildmatch::WildMatch;
use zograph_commit::format::SETTING_TREE;
use zograph_commit::{CATALOG_TREE, Error, ErrorCode, Result, Transaction};
use zograph_graph::{REWRITTEN_ROW_TREE, Schema, TableSchema};
use zograph_store::boxed_future;
use zograph_table::TreeId;

use crate::branches::LINEAGE_TREE;

/// The trees in which a change of rows may keep records of its own.
const BOOKKEEPING_TREES: [TreeId; 4] =
    [SETTING_TREE, CATALOG_TREE, LINEAGE_TREE, REWRITTEN_ROW_TREE];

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

    /// Fails if the schema `new` defines any table differently from `old`.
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

    /// Fails unless the evaluated `transaction` changes only rows of the permitted tables. A tree
    /// that it does not know is refused.
    #[boxed_future]
    pub(crate) async fn check_result(&self, transaction: &Transaction) -> Result<()> {
        if transaction.changes_liveness() {
            return Err(self.create_error("creates or deletes the branch", None));
        }
        // This read makes a concurrent rename of a table invalidate the evaluation.
        let schema = Schema::read(transaction).await?;
        let mut trees = BTreeSet::from_iter(transaction.list_written_trees());
        if trees.contains(&CATALOG_TREE) {
            self.check_schema(&*Schema::read_snapshot(transaction.snapshot()).await?, &schema)?;
        }
        trees.retain(|tree| !BOOKKEEPING_TREES.contains(tree));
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
}
