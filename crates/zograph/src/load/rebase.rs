//! The [`RebasePolicy`] of loads and imports.

use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use zograph_commit::{Result, Transaction};
use zograph_graph::{Direction, Schema};
use zograph_table::FileNamer;

use super::plan::{LoadPlan, TableMode, TablePlan};
use super::publish::LoadPayload;
use super::reconcile::Reconciler;
use crate::rebase::{
    ChangeSet, ConcurrentChanges, ConflictKeyBuilder, KeyPart, KeyRule, KeySet, RebasePolicy,
    WriteKind,
};

/// A plan in its job.
pub(super) struct LoadRebase<'a> {
    pub(super) plan: LoadPlan,
    pub(super) namer: &'a FileNamer,
    pub(super) encoded_guards: Bytes,
}

impl LoadPlan {
    /// Adds the writes of the rows that the load writes to `table`.
    fn add_loaded_keys(&self, table: &TablePlan, schema: &Schema, keys: &mut ConflictKeyBuilder) {
        let (set, tree) = (KeySet::Written(table.schema.id), table.schema.get_primary_tree());
        keys.add_members(&table.schema, WriteKind::Any, KeyPart::Key, set);
        keys.add_run_keys(set, self.patch_runs.get(&tree).map_or(&[], Vec::as_slice));
        if table.depends_on_loaded_keys(schema) {
            keys.add_run_keys(set, self.loaded_runs.get(&tree).cloned().as_slice());
        }
    }

    /// Adds the writes that can break a reference from or to a row of `table`.
    fn add_reference_keys(
        &self,
        table: &TablePlan,
        schema: &Schema,
        keys: &mut ConflictKeyBuilder,
    ) {
        let id = table.schema.id;
        let runs = Vec::from_iter(self.list_runs(table.schema.get_primary_tree()).cloned());
        // Once the load creates a deleted node, it must also notice another commit that does.
        let kind = if self.create_missing_endpoints { WriteKind::Any } else { WriteKind::Deletion };
        if !runs.is_empty() {
            keys.add_referenced_nodes(&table.schema, &runs, kind);
        }
        if let Some(owner) = table.schema.owner
            && !table.schema.has_owner_in_key()
            && table.keeps_columns(schema)
        {
            // A correction can give a row any owner.
            keys.add_rule(owner.table.get_tree(Direction::Outgoing), kind, KeyRule::All);
        }
        if table.is_replaced() {
            let edges = schema.list_incident_tables(id).into_iter();
            let owned = schema.list_owned_tables(id).map(|owned| owned.get_primary_tree());
            for tree in edges.map(|(edges, direction)| edges.get_tree(direction)).chain(owned) {
                keys.add_rule(tree, WriteKind::Put, KeyRule::All);
            }
        } else if table.can_remove_rows() {
            keys.add_references_to_deleted_nodes(schema, id, &runs);
        }
    }
}

#[async_trait]
impl RebasePolicy for LoadRebase<'_> {
    fn add_conflict_keys(&self, schema: &Schema, keys: &mut ConflictKeyBuilder) {
        for table in self.plan.tables.values() {
            match &self.plan.import {
                Some(scope) if table.mode == TableMode::Imported => {
                    scope.add_file_keys(&table.schema, keys);
                }
                _ => self.plan.add_loaded_keys(table, schema, keys),
            }
            self.plan.add_reference_keys(table, schema, keys);
        }
        if let Some(scope) = &self.plan.import {
            scope.add_owned_row_keys(&self.plan, schema, keys);
        }
    }

    async fn resolve_changes(&mut self, changes: &Arc<ConcurrentChanges>) -> Result<()> {
        let (plan, transaction) = (&mut self.plan, Transaction::read_only(changes.latest.clone()));
        let schema = plan.record_removed_columns(&*Schema::read(&transaction).await?);
        Reconciler::new(plan, &schema, changes, &transaction, Some(self.namer))
            .apply_changes()
            .await?;
        plan.remove_kept_edges(&changes.latest, self.namer).await
    }

    fn encode_payload(&self, change_set: ChangeSet) -> Bytes {
        LoadPayload::Plan(change_set, Box::new(self.plan.clone())).encode(&self.encoded_guards)
    }
}
