//! Keeps the edges and owned rows that a job deletes in step with the nodes on which it catches up.
//!
//! Those rows themselves are unchanged, since the job has read them. The transaction of each `graph`
//! here shows all effects of the job so far.

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result, Transaction};
use zograph_graph::{Direction, Graph, Schema, TableId, TableSchema, encode_key_value};

use super::catch_up::write_row;
use super::{PreparedUpdate, create_conflict_error};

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

/// Returns whether the node `key` of the table `id` exists.
async fn contains_node(graph: &Graph<'_>, id: TableId, key: &[u8]) -> Result<bool> {
    graph.transaction().contains(id.get_tree(Direction::Outgoing), key).await
}

/// Returns whether the row `key` of `table` with `value` has an owner that does not exist.
async fn is_orphan(
    graph: &Graph<'_>,
    table: &TableSchema,
    key: &[u8],
    value: &[u8],
) -> Result<bool> {
    let Some((owner, position)) = table.owner.as_ref().zip(table.find_owner_column()) else {
        return Ok(false);
    };
    let (owner_value, mut owner_key) = (table.decode_column(position, key, value)?, Vec::new());
    if owner_value.is_null() {
        return Ok(false);
    }
    encode_key_value(&owner_value, &mut owner_key);
    Ok(!contains_node(graph, owner.table, &owner_key).await?)
}

/// Returns whether the row `key` of `table` is an edge with an endpoint that does not exist.
async fn is_dangling(graph: &Graph<'_>, table: &TableSchema, key: &[u8]) -> Result<bool> {
    let Some(ends) = table.endpoints else { return Ok(false) };
    let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
    Ok(!(contains_node(graph, ends.from, from).await? && contains_node(graph, ends.to, to).await?))
}

impl PreparedUpdate {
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
    /// unless they also depend on a deleted node. With `is_detaching`, the statement deletes edges.
    pub(super) async fn restore_dependents(
        &mut self,
        table: &TableSchema,
        keys: &[&Bytes],
        is_detaching: bool,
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
            let Some(value) = snapshot.get(tree, &key).await?.and_then(|cell| cell.value) else {
                continue;
            };
            if is_orphan(graph, other, &key, &value).await? {
                continue;
            } else if !is_dangling(graph, other, &key).await? {
                self.counts.deleted -= 1;
                write_row(other, graph.transaction_mut(), &key, None, Some(value))?;
            } else if !is_detaching {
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
