//! Keeps the edges and owned rows that a job deletes in step with the rows on which it catches up.
//!
//! The transaction of each `graph` here shows all effects of the job so far.

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result, Transaction, WriteVisibility};
use zograph_graph::{Direction, Graph, Schema, TableId, TableSchema, run_sorted_lookups};
use zograph_table::{Cell, Entry};

use super::{PreparedUpdate, create_conflict_error};

/// Lists the tables whose rows can depend on a node of `table`, nodes before edges.
pub(super) fn list_dependent_tables<'s>(
    schema: &'s Schema,
    table: &TableSchema,
) -> Vec<&'s TableSchema> {
    let mut tables = Vec::from_iter(schema.list_owned_tables(table.id).map(|owned| &**owned));
    for id in Vec::from_iter(tables.iter().map(|owned| owned.id).chain([table.id])) {
        tables.extend(schema.list_incident_tables(id).into_iter().map(|(edges, _)| edges));
    }
    tables.sort_by_key(|other| (other.is_edge(), other.id));
    tables.dedup_by_key(|other| other.id);
    tables
}

/// Lists the rows outside `table` that `scratch` has deleted, nodes before edges.
fn list_deleted_rows<'s>(
    scratch: Transaction,
    schema: &'s Schema,
    table: &TableSchema,
) -> Result<Vec<(&'s TableSchema, Bytes)>> {
    let mut rows = Vec::new();
    for changes in scratch.into_changes() {
        let mut others = schema.list_tables().iter().filter(|other| other.id != table.id);
        if let Some(other) = others.find(|other| other.get_primary_tree() == changes.tree) {
            changes.visit_rows(|key, _| rows.push((&**other, key)))?;
        }
    }
    rows.sort_by_key(|(other, _)| other.is_edge());
    Ok(rows)
}

/// Returns whether the job deletes the node `key` of the table `id`.
async fn is_node_deleted(graph: &Graph<'_>, id: TableId, key: &[u8]) -> Result<bool> {
    let (transaction, tree) = (graph.transaction(), id.get_tree(Direction::Outgoing));
    // A read of another table would make the job start over whenever that node changes.
    let is_written = transaction.list_written_trees().any(|other| other == tree)
        || transaction.list_bulk_edits().any(|edit| edit.tree == tree);
    Ok(is_written
        && !transaction.contains(tree, key).await?
        && transaction.check_key(tree, key, WriteVisibility::Hidden).await?)
}

/// Returns whether the job deletes the owner of the row `key` of `table` with `value`.
async fn is_orphan(
    graph: &Graph<'_>,
    table: &TableSchema,
    key: &Bytes,
    value: &[u8],
) -> Result<bool> {
    match table.owner.zip(table.extract_owner_key(key, value)?) {
        Some((owner, owner_key)) => is_node_deleted(graph, owner.table, &owner_key).await,
        None => Ok(false),
    }
}

/// Returns whether the row `key` of `table` is an edge with an endpoint that the job deletes.
async fn is_dangling(graph: &Graph<'_>, table: &TableSchema, key: &[u8]) -> Result<bool> {
    let Some(ends) = table.endpoints else { return Ok(false) };
    let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
    Ok(is_node_deleted(graph, ends.from, from).await?
        || is_node_deleted(graph, ends.to, to).await?)
}

impl PreparedUpdate {
    /// Undoes the `prepared_cells` of the changed `rows` of the dependent `table`.
    pub(super) async fn undo_dependents(
        &mut self,
        table: &TableSchema,
        rows: &[Entry],
        prepared_cells: Vec<Option<Cell>>,
        graph: &mut Graph<'_>,
    ) -> Result<()> {
        let prepared_rows =
            self.withdraw_rows(table, rows, prepared_cells, graph.transaction()).await?;
        let mut kept_nodes = Vec::new();
        for (Entry { key, value, version }, prepared) in rows.iter().zip(prepared_rows) {
            let Some(job_value) = prepared.map(|row| row.value) else { continue };
            graph.transaction().yield_if_due(4).await;
            let current = Cell { version: *version, value: value.clone() };
            table.rewrite_row(graph.transaction_mut(), key, job_value.as_deref(), current).await?;
            if job_value.is_none() && value.is_some() && !table.is_edge() {
                kept_nodes.push(key);
            }
        }
        self.restore_dependents(table, &kept_nodes, graph).await
    }

    /// Deletes those of the changed `rows` of the dependent `table` whose nodes the job deletes.
    pub(super) async fn delete_changed_dependents(
        &mut self,
        table: &TableSchema,
        rows: &[Entry],
        graph: &mut Graph<'_>,
    ) -> Result<()> {
        let (reader, tree, is_detaching) = (&*graph, table.get_primary_tree(), self.is_detaching);
        let needs_deletion = |index: usize| async move {
            let Entry { key, value: Some(value), .. } = &rows[index] else { return Ok(false) };
            let is_orphan = is_orphan(reader, table, key, value).await?;
            if !is_orphan && !is_dangling(reader, table, key).await? {
                return Ok(false);
            } else if !is_orphan && !is_detaching {
                // The edge prevents the deletion of its endpoint, which a new run reports.
                return Err(create_conflict_error(reader.schema(), tree));
            }
            reader.transaction().contains(tree, key).await
        };
        let flags = run_sorted_lookups(rows.len(), needs_deletion).await?;
        let mut scratch = Transaction::new(graph.transaction().snapshot().clone());
        let mut scratch_graph = Graph::open(&mut scratch).await?;
        for (Entry { key, value, .. }, needs_deletion) in rows.iter().zip(flags) {
            if needs_deletion {
                graph.transaction().yield_if_due(16).await;
                self.counts.deleted += 1;
                graph.replace_entry(table, key.clone(), value.as_deref(), None)?;
                if is_detaching {
                    scratch_graph.detach_node(table, key).await?;
                }
            }
        }
        self.delete_dependents(table, scratch, graph).await
    }

    /// Deletes the rows outside `table` that the statement has deleted in `scratch`.
    pub(super) async fn delete_dependents(
        &mut self,
        table: &TableSchema,
        scratch: Transaction,
        graph: &mut Graph<'_>,
    ) -> Result<()> {
        let schema = graph.schema().clone();
        for (other, key) in list_deleted_rows(scratch, &schema, table)? {
            graph.transaction().yield_if_due(4).await;
            if let Some(value) = graph.transaction().get(other.get_primary_tree(), &key).await? {
                self.counts.deleted += 1;
                graph.replace_entry(other, key, Some(&value), None)?;
            }
        }
        Ok(())
    }

    /// Restores the dependents of the nodes `keys` of `table`, which the job no longer deletes,
    /// unless they also depend on a deleted node.
    pub(super) async fn restore_dependents(
        &mut self,
        table: &TableSchema,
        keys: &[&Bytes],
        graph: &mut Graph<'_>,
    ) -> Result<()> {
        let (schema, snapshot) = (graph.schema().clone(), graph.transaction().snapshot().clone());
        let mut scratch = Transaction::new(snapshot.clone());
        let mut scratch_graph = Graph::open(&mut scratch).await?;
        for key in keys {
            graph.transaction().yield_if_due(16).await;
            scratch_graph.delete_row(table, key, true).await?;
        }
        for (other, key) in list_deleted_rows(scratch, &schema, table)? {
            graph.transaction().yield_if_due(4).await;
            let tree = other.get_primary_tree();
            if graph.transaction().contains(tree, &key).await? {
                continue;
            }
            let Some(current) = snapshot.get(tree, &key).await? else { continue };
            let Some(value) = &current.value else { continue };
            if is_orphan(graph, other, &key, value).await? {
                continue;
            } else if !is_dangling(graph, other, &key).await? {
                self.counts.deleted -= 1;
                other.rewrite_row(graph.transaction_mut(), &key, None, current).await?;
            } else if !self.is_detaching {
                // The edge now prevents the deletion of its endpoint, which a new run reports.
                return Err(create_conflict_error(&schema, tree));
            }
        }
        Ok(())
    }
}

/// Converts `limit_exceeded` in a catch-up on `table` to the conflict after which the job starts over.
pub(super) fn convert_limit_error<T>(
    result: Result<T>,
    schema: &Schema,
    table: &TableSchema,
) -> Result<T> {
    result.map_err(|error| match error.code {
        ErrorCode::LimitExceeded => create_conflict_error(schema, table.get_primary_tree()),
        _ => error,
    })
}
