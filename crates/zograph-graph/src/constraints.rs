//! The graph constraints: both endpoints of every edge exist, and so does the owner of every row.

use std::mem;

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result, WriteVisibility};

use crate::{
    Direction, Graph, TableId, TableSchema, check_existence, create_row_error, run_concurrently,
};

/// The most violations of each kind that one check reports.
const MAX_VIOLATION_COUNT: usize = 100;

impl Graph<'_> {
    /// Makes the next constraint check cover the row `key`, which something else wrote or deleted.
    pub fn recheck_row(&mut self, table: &TableSchema, key: Bytes) {
        self.recheck_change(table, &key, true);
        self.recheck_change(table, &key, false);
    }

    /// Like [`Self::recheck_row`], for a row that is known to be written, or else deleted.
    pub fn recheck_change(&mut self, table: &TableSchema, key: &Bytes, is_written: bool) {
        if is_written && (table.is_edge() || table.owner.is_some()) {
            self.written_rows.push((table.id, key.clone()));
        } else if !is_written && !table.is_edge() {
            self.deleted_nodes.push((table.id, key.clone()));
        }
    }

    /// Fails with `constraint_violation` if the writes since the last check leave a dangling edge
    /// or a row without its owner.
    pub async fn check_constraints(&mut self) -> Result<()> {
        self.list_violations().await?.into_iter().next().map_or(Ok(()), Err)
    }

    /// Lists the first errors that [`Self::check_constraints`] would report.
    pub async fn list_violations(&mut self) -> Result<Vec<Error>> {
        let rows = mem::take(&mut self.written_rows);
        let nodes = mem::take(&mut self.deleted_nodes);
        let (mut violations, attached_nodes) =
            futures::try_join!(self.list_dangling_edges(&rows), self.list_attached_nodes(&nodes))?;
        violations.extend(attached_nodes);
        for table in self.schema.list_tables().iter().filter(|table| table.needs_owner_check()) {
            let orphans = Box::pin(self.list_orphans(table, [&rows, &nodes], MAX_VIOLATION_COUNT));
            let create_error = |key: Bytes| self.schema.create_orphan_error(table, &key);
            violations.extend(orphans.await?.into_iter().map(create_error));
        }
        Ok(violations)
    }

    async fn list_dangling_edges(&self, edges: &[(TableId, Bytes)]) -> Result<Vec<Error>> {
        // Each element is a node table, a node key, the edge's position and the endpoint's column.
        let mut endpoints = Vec::with_capacity(edges.len() * 2);
        let mut targets = Vec::with_capacity(edges.len());
        let mut tables = Vec::<Option<&TableSchema>>::with_capacity(edges.len());
        for (position, (table_id, key)) in edges.iter().enumerate() {
            let last_table = tables.last().copied().flatten().filter(|last| last.id == *table_id);
            let table = last_table.or_else(|| Some(self.schema.find_table_by_id(*table_id)?));
            tables.push(table);
            // A table that this transaction dropped has no edges left.
            if let Some(table @ TableSchema { endpoints: Some(nodes), .. }) = table {
                let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
                endpoints.push((nodes.from, from, position, 0));
                targets.push((nodes.to, to, position, 1));
            }
        }
        // The edges of a replacement are sorted, and the stable sort merges such series.
        endpoints.append(&mut targets);
        endpoints.sort();
        let groups: Vec<_> =
            endpoints.chunk_by(|left, right| (left.0, left.1) == (right.0, right.1)).collect();
        let keys =
            groups.iter().map(|group| (group[0].0.get_tree(Direction::Outgoing), group[0].1));
        let keys = Vec::from_iter(keys);
        let exists = check_existence(self.transaction, &keys, WriteVisibility::Visible).await?;
        let mut violations = Vec::new();
        for (group, _) in groups.iter().zip(exists).filter(|(_, exists)| !exists) {
            for &(node_table, _, position, column) in *group {
                let (Some(table), (_, key)) = (tables[position], &edges[position]) else {
                    continue;
                };
                // A later mutation may have deleted the edge again.
                if violations.len() < MAX_VIOLATION_COUNT && self.contains_row(table, key).await? {
                    let reason = format!(
                        "has no `{}` node in table {:?}",
                        table.columns[column].name,
                        self.schema.get_table_by_id(node_table)?.name
                    );
                    let code = ErrorCode::ConstraintViolation;
                    violations.push(create_row_error(code, table, key, &reason));
                }
            }
        }
        Ok(violations)
    }

    async fn list_attached_nodes(&self, nodes: &[(TableId, Bytes)]) -> Result<Vec<Error>> {
        let checks = (0..nodes.len()).map(|position| self.check_deleted_node(&nodes[position]));
        let violations = run_concurrently(checks).await?.into_iter().flatten();
        Ok(violations.take(MAX_VIOLATION_COUNT).collect())
    }

    async fn check_deleted_node(&self, (id, key): &(TableId, Bytes)) -> Result<Option<Error>> {
        let Some(table) = self.schema.find_table_by_id(*id) else { return Ok(None) };
        // A later mutation may have written the node again.
        if self.contains_row(table, key).await? {
            return Ok(None);
        }
        let orders = self.schema.list_incident_tables(table.id);
        let has_edges = self.probe_edges(&orders, key).await?;
        Ok(has_edges.iter().position(|has_edge| *has_edge).map(|position| {
            let reason = format!(
                "cannot be deleted: it has edges in table {:?}; delete them, or use `detach`",
                orders[position].0.name
            );
            create_row_error(ErrorCode::ConstraintViolation, table, key, &reason)
        }))
    }
}
