//! Deletes the rows whose owners a load removes.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::{Result, Transaction};
use zograph_graph::{Direction, TableId, TableSchema, run_concurrently};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions};

use super::LoadOptions;
use super::build::build_plan;
use super::context::LoadContext;
use super::ingest::{RowSorter, TableInput};
use super::plan::{LoadPlan, TableMode};
use super::reconcile::create_removed_endpoint_error;
use super::sort::Record;

/// The owners whose rows are in memory at once.
const OWNER_GROUP_LENGTH: usize = 256;
const PAGE_LENGTH: usize = 4_096;

/// The deletions from the tables that the load does not write otherwise.
pub(super) struct Cascade<'a> {
    context: &'a Arc<LoadContext>,
    inputs: BTreeMap<TableId, Arc<TableInput>>,
}

impl<'a> Cascade<'a> {
    pub(super) fn new(context: &'a Arc<LoadContext>) -> Self {
        Self { context, inputs: BTreeMap::new() }
    }

    /// Lists the owned tables of `owner_table` that have no rows in `plan`.
    fn list_tables(&self, plan: &LoadPlan, owner_table: TableId) -> Vec<&'a Arc<TableSchema>> {
        let is_loaded =
            |id| plan.tables.get(&id).is_some_and(|it| it.mode != TableMode::Referenced);
        let tables = self.context.schema.list_owned_tables(owner_table);
        tables.filter(|table| !is_loaded(table.id)).collect()
    }

    /// Deletes the rows of the nodes that are in the base snapshot, but not in the replaced tables.
    #[boxed_future]
    pub(super) async fn delete_rows_of_replaced_nodes(&mut self, plan: &LoadPlan) -> Result<()> {
        let base = &self.context.base;
        for id in plan.tables.keys().copied().filter(|id| plan.is_replaced(*id)) {
            if self.list_tables(plan, id).is_empty() {
                continue;
            }
            let remaining = plan.view_result(base, id, Direction::Outgoing);
            let options = ScanOptions { bypass_cache: true, ..ScanOptions::default() };
            let mut scanner = base.scan(id.get_tree(Direction::Outgoing), KeyRange::all(), options);
            while let nodes = scanner.next_batch(PAGE_LENGTH).await?
                && !nodes.is_empty()
            {
                let keys: Vec<_> = nodes.iter().map(|node| &*node.key).collect();
                let entries = remaining.probe_entries(&keys).await?;
                let removed = nodes.into_iter().zip(entries).filter(|(_, entry)| entry.is_none());
                let removed: Vec<_> = removed.map(|(node, _)| node.key).collect();
                self.delete_owned_rows(plan, id, &removed).await?;
            }
        }
        Ok(())
    }

    /// Deletes the rows that the sorted nodes `owners` of `owner_table` own.
    #[boxed_future]
    pub(super) async fn delete_owned_rows(
        &mut self,
        plan: &LoadPlan,
        owner_table: TableId,
        owners: &[Bytes],
    ) -> Result<()> {
        let base = Transaction::read_only(self.context.base.clone());
        for table in self.list_tables(plan, owner_table) {
            // Without an order, each group costs a scan of the table.
            let group_length = table.find_owner_order().map_or(usize::MAX, |_| OWNER_GROUP_LENGTH);
            for owners in owners.chunks(group_length) {
                let keys = table.list_owned_keys(&base, owners, usize::MAX).await?;
                let create_input =
                    || TableInput::new(self.context, table.clone(), TableMode::Cascaded);
                let input = Arc::clone(self.inputs.entry(table.id).or_insert_with(create_input));
                let sort_keys = move || {
                    let mut sorter = RowSorter::new(&input);
                    for key in &keys {
                        sorter.push_record(Record { key, value: None, origin: 0 })?;
                    }
                    sorter.flush_rows()
                };
                self.context.run_on_thread(sort_keys).await?;
            }
        }
        Ok(())
    }

    /// Adds the deletions to `plan`, and checks that no node which the plan deletes has an edge.
    pub(super) async fn extend_plan(self, plan: &mut LoadPlan) -> Result<()> {
        let Self { context, inputs } = self;
        if !inputs.is_empty() {
            let deletions =
                build_plan(context, inputs.into_values().collect(), LoadOptions::default()).await?;
            for (tree, run) in deletions.loaded_runs {
                // An index may already have a run, with the entries of created endpoints.
                if let Some(created) = plan.loaded_runs.insert(tree, run) {
                    plan.patch_runs.entry(tree).or_default().push(created);
                }
            }
            for (id, mut table) in deletions.tables {
                if table.mode == TableMode::Cascaded {
                    let referenced = plan.tables.get(&id).map(|table| &table.summary);
                    table.summary.created_node_count =
                        referenced.map_or(0, |it| it.created_node_count);
                    plan.tables.insert(id, table);
                }
            }
        }
        for table in plan.tables.values().filter(|table| table.summary.deleted_row_count > 0) {
            check_deleted_nodes(context, plan, &table.schema).await?;
        }
        Ok(())
    }
}

async fn check_deleted_nodes(
    context: &LoadContext,
    plan: &LoadPlan,
    nodes: &TableSchema,
) -> Result<()> {
    for (edges, direction) in context.schema.list_incident_tables(nodes.id) {
        let remaining_edges = plan.view_result(&context.base, edges.id, direction);
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let loaded_nodes = plan.view_loaded_rows(&context.base, nodes.get_primary_tree());
        let mut scanner = loaded_nodes.scan(KeyRange::all(), options);
        while let mut entries = scanner.next_batch(PAGE_LENGTH).await?
            && !entries.is_empty()
        {
            entries.retain(|entry| entry.value.is_none());
            let probe = |index: usize| {
                remaining_edges.find_first_key(KeyRange::with_prefix(&entries[index].key))
            };
            let first_edges = run_concurrently((0..entries.len()).map(probe)).await?;
            if let Some(index) = first_edges.iter().position(Option::is_some) {
                return Err(create_removed_endpoint_error(nodes, &entries[index].key, edges));
            }
        }
    }
    Ok(())
}
