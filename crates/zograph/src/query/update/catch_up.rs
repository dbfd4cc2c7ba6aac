//! Runs a row-local statement again on the rows that have changed since its job's snapshot.
//!
//! The job does that until few changes remain, and its commit for those.

use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::{Result, Snapshot, Transaction};
use zograph_graph::{Graph, Spill, TableSchema};
use zograph_query::{Environment, Limits};
use zograph_table::{Cell, Entry, Layer};

use super::dependents::convert_limit_error;
use super::{Bounds, PreparedUpdate, create_conflict_error};
use crate::query::ENGINE;
use crate::query::changed_rows::{
    compute_max_change_bytes, measure_cells, measure_entry, read_cells, read_changes, split_changes,
};
use crate::query::payload::decode_statement;
use crate::write::WriteJob;

/// The changed rows on which a job runs the statement at once.
const PAGE_ROW_COUNT: usize = 4_096;

impl PreparedUpdate {
    /// Makes the effects those of the statement at `snapshot`, or fails with a conflict.
    pub(super) async fn advance_to(
        mut self,
        job: Arc<WriteJob>,
        snapshot: Snapshot,
        max_buffered_bytes: usize,
    ) -> Result<Self> {
        let mut transaction = Transaction::new(snapshot.clone());
        let graph = Graph::open(&mut transaction).await?;
        let schema = Arc::clone(graph.schema());
        self.validate_reads(graph.transaction(), &schema, usize::MAX).await?;
        // `self.reads` has these already.
        graph.transaction().take_read_ranges(1);
        if let Some(table) = self.row_local_table.and_then(|id| schema.find_table_by_id(id)) {
            let spill = Spill::create(snapshot.tables(), job.namer().clone(), max_buffered_bytes)?;
            self.catch_up_in_job(&job, table, graph, spill).await?;
        }
        Ok(Self { version: snapshot.version(), ..self })
    }

    async fn catch_up_in_job(
        &mut self,
        job: &WriteJob,
        table: &TableSchema,
        mut graph: Graph<'_>,
        mut spill: Spill,
    ) -> Result<()> {
        let (tree, tables) = (table.get_primary_tree(), job.base().tables());
        let whole_tree = (tree, &[Bounds::default()][..]);
        let mut scanner = self.scan_changes(graph.transaction(), graph.schema(), whole_tree)?;
        spill.add_earlier_runs(&mut graph, &self.runs);
        let (layers, mut restored_keys, mut row_count) =
            (self.list_layers(tree), tables.create_writer(job.namer()), 0);
        while let Some(remainder) = &mut scanner {
            let (changes, is_last) =
                read_changes(remainder, PAGE_ROW_COUNT, graph.transaction()).await?;
            scanner.take_if(|_| is_last);
            for batch in split_changes(&changes, &layers, tables).await? {
                let cells = read_cells(batch, &layers, graph.transaction()).await?;
                let seed = tables.store().runtime().generate_u64();
                let are_restored = self.apply_again(table, batch, cells, &mut graph, seed).await?;
                for (entry, is_restored) in batch.iter().zip(are_restored) {
                    restored_keys.push(&entry.key, is_restored.then_some(&[][..]), 0)?;
                }
                spill.store_if_full(&mut graph).await?;
                spill.collect_reads(graph.transaction());
                tokio::task::yield_now().await;
            }
            restored_keys.wait_for_uploads().await?;
            row_count += changes.len() as u64;
            job.set_progress("catching up", row_count, None);
        }
        let (writes, table_names) = spill.finish(graph).await?;
        self.restored_keys.splice(..0, restored_keys.finish().await?);
        self.runs = writes.runs;
        self.table_names.extend(table_names);
        self.add_reads(job, writes.reads, &table.list_trees()).await
    }

    /// Catches up in the committer's transaction, or fails with a conflict if too much has changed.
    pub(super) async fn catch_up_in_commit(
        &mut self,
        table: &TableSchema,
        graph: &mut Graph<'_>,
    ) -> Result<()> {
        let (tree, transaction) = (table.get_primary_tree(), graph.transaction());
        let whole_tree = (tree, &[Bounds::default()][..]);
        let Some(mut scanner) = self.scan_changes(transaction, graph.schema(), whole_tree)? else {
            return Ok(());
        };
        let (changes, is_complete) =
            read_changes(&mut scanner, self.max_change_count, transaction).await?;
        if !is_complete {
            return Err(create_conflict_error(graph.schema(), tree));
        }
        let _memory =
            transaction.hold_memory(4 * changes.iter().map(measure_entry).sum::<usize>())?;
        let (layers, tables) = (self.list_layers(tree), transaction.snapshot().tables().clone());
        let (seed, mut cell_bytes) = (transaction.get_seed(), 0);
        for (index, batch) in (0..).zip(split_changes(&changes, &layers, &tables).await?) {
            let cells = read_cells(batch, &layers, graph.transaction()).await?;
            cell_bytes += measure_cells(&cells);
            if cell_bytes > compute_max_change_bytes(&tables) {
                return Err(create_conflict_error(graph.schema(), tree));
            }
            self.apply_again(table, batch, cells, graph, seed.wrapping_add(index)).await?;
        }
        Ok(())
    }

    /// Undoes the `prepared_cells` of the changed `rows`, and applies the statement to their present
    /// values. Returns for each row whether the undo is all that was written.
    async fn apply_again(
        &mut self,
        table: &TableSchema,
        rows: &[Entry],
        prepared_cells: Vec<Option<Cell>>,
        graph: &mut Graph<'_>,
        seed: u64,
    ) -> Result<Vec<bool>> {
        let layers: Vec<_> = self.restored_keys.iter().cloned().map(Layer::Run).collect();
        let markers = read_cells(rows, &layers, graph.transaction()).await?;
        let (scratch, is_detaching) = self.run_on_rows(table, rows, graph, seed).await?;
        let (mut are_restored, mut kept_nodes) = (Vec::new(), Vec::new());
        for ((Entry { key, value, .. }, prepared), marker) in
            rows.iter().zip(prepared_cells).zip(markers)
        {
            graph.transaction().yield_if_due(4).await;
            if let Some(cell) = &prepared {
                let was_counted = marker.is_none_or(|marker| marker.value.is_none());
                *self.counts.select_count(cell.value.as_deref()) -= u64::from(was_counted);
                write_row(
                    table,
                    graph.transaction_mut(),
                    key,
                    cell.value.as_deref(),
                    value.clone(),
                )?;
            }
            let new_value = scratch.get(table.get_primary_tree(), key).await?;
            // A row that the statement has written with equal values counts too. It has a new buffer.
            let get_buffer = |value: &Option<Bytes>| value.as_deref().map(std::ptr::from_ref);
            let is_written = get_buffer(&new_value) != get_buffer(value);
            let was_deleted = prepared.as_ref().is_some_and(|cell| cell.value.is_none());
            if was_deleted && new_value.is_some() && !table.is_edge() {
                kept_nodes.push(key);
            }
            if is_written {
                *self.counts.select_count(new_value.as_deref()) += 1;
                graph.replace_entry(table, key.clone(), value.as_deref(), new_value)?;
            }
            are_restored.push(prepared.is_some() && !is_written);
        }
        let schema = Arc::clone(graph.schema());
        let update_dependents = async {
            self.delete_dependents(table, scratch, graph).await?;
            self.restore_dependents(table, &kept_nodes, is_detaching, graph).await?;
            graph.transaction().check_size()
        };
        convert_limit_error(Box::pin(update_dependents).await, &schema, table)?;
        Ok(are_restored)
    }

    /// Runs the statement in a transaction in which `rows` are all the rows of `table`. Also returns
    /// whether it has `DETACH DELETE`.
    async fn run_on_rows(
        &self,
        table: &TableSchema,
        rows: &[Entry],
        graph: &Graph<'_>,
        seed: u64,
    ) -> Result<(Transaction, bool)> {
        let (transaction, own_trees) = (graph.transaction(), table.list_trees());
        let mut scratch = Transaction::new(transaction.snapshot().clone());
        own_trees.iter().for_each(|&tree| scratch.replace_tree(tree, Vec::new()));
        for Entry { key, value, .. } in rows.iter().filter(|row| row.value.is_some()) {
            transaction.yield_if_due(4).await;
            write_row(table, &mut scratch, key, None, value.clone())?;
        }
        let request = decode_statement(&self.statement)?;
        let tables = transaction.snapshot().tables();
        let bound =
            request.bind_parameters(tables, Limits::READ, |it| transaction.hold_memory(it)).await?;
        let start_time_ms = self.start_time_ms;
        let environment = Environment { limits: Limits::WRITE, seed, start_time_ms };
        let mut scratch_graph = Graph::open(&mut scratch).await?;
        let execution = ENGINE.execute_in(
            &bound.statement,
            bound.get_parameters(),
            &mut scratch_graph,
            environment,
        );
        convert_limit_error(execution.await, graph.schema(), table)?;
        let reads = scratch.take_read_ranges(usize::MAX).into_iter();
        for (tree, range) in reads.filter(|(tree, _)| !own_trees.contains(tree)) {
            transaction.watch_range(tree, range);
        }
        Ok((scratch, bound.statement.is_detaching()))
    }
}

/// Replaces `previous` by `value` in all trees of `table`, without any check or count.
pub(super) fn write_row(
    table: &TableSchema,
    transaction: &mut Transaction,
    key: &Bytes,
    previous: Option<&[u8]>,
    value: Option<Bytes>,
) -> Result<()> {
    table.visit_tree_writes(key.clone(), previous, value, |tree, key, value| match value {
        Some(value) => transaction.put(tree, key, value),
        None => transaction.delete(tree, key),
    })
}
