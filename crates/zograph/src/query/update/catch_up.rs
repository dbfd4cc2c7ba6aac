//! Runs a row-local statement again on the rows that have changed since its job's snapshot.
//!
//! The job does that until few changes remain, and its commit for those.

use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::{Result, Transaction};
use zograph_graph::{Graph, REWRITTEN_ROW_TREE, Schema, Spill, TableSchema, run_sorted_lookups};
use zograph_query::{Environment, Limits};
use zograph_store::boxed_future;
use zograph_table::{Cell, Entry};

use super::PreparedUpdate;
use super::dependents::{convert_limit_error, list_dependent_tables};
use crate::query::ENGINE;
use crate::query::changed_rows::{measure_cells, read_cells, split_changes};
use crate::query::payload::decode_statement;
use crate::rebase::{ConcurrentChanges, measure_entry};
use crate::write::WriteJob;

/// One pass of a catch-up over the changed rows of one table.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// Undoes what the job has done to edges or owned rows.
    UndoDependents,
    /// Runs the statement again on rows of its own table.
    RunStatement,
    /// Deletes the edges or owned rows whose nodes the job deletes.
    DeleteDependents,
}

/// What the runs of the job have for a changed row.
pub(super) struct PreparedRow {
    pub(super) value: Option<Bytes>,
    /// It only repeats an earlier concurrent commit.
    is_rewritten: bool,
}

impl PreparedUpdate {
    /// Lists the steps of a catch-up, of which only a row-local statement has any. The edges of an
    /// owned node are current whenever a step restores or deletes that node.
    pub(super) fn list_steps<'s>(&self, schema: &'s Schema) -> Vec<(Step, &'s TableSchema)> {
        let table = self.row_local_table.and_then(|id| schema.find_table_by_id(id));
        let Some(table) = table.map(|table| &**table) else { return Vec::new() };
        let mut steps = vec![(Step::RunStatement, table)];
        if self.has_changed_dependents {
            for dependent in list_dependent_tables(schema, table) {
                steps.insert(0, (Step::UndoDependents, dependent));
                steps.push((Step::DeleteDependents, dependent));
            }
        }
        steps
    }

    /// Makes the effects those of the statement after `changes`, or fails with a conflict.
    #[boxed_future]
    pub(super) async fn catch_up(
        mut self,
        job: Arc<WriteJob>,
        changes: Arc<ConcurrentChanges>,
        max_buffered_bytes: usize,
    ) -> Result<Self> {
        let mut transaction = Transaction::new(changes.latest.clone());
        let mut graph = Graph::open(&mut transaction).await?;
        let schema = Arc::clone(graph.schema());
        match self.validate_reads(&changes, graph.transaction(), &schema).await {
            Err(error) if error.needs_new_plan() && self.row_local_table.is_some() => {
                self.has_changed_dependents = true;
                self.validate_reads(&changes, graph.transaction(), &schema).await?;
            }
            result => result?,
        }
        // `self.reads` has these already.
        graph.transaction().take_read_ranges(1);
        if self.row_local_table.is_some() {
            job.set_progress("catching up", 0, None);
            let mut spill =
                Spill::create(changes.latest.tables(), job.namer().clone(), max_buffered_bytes)?;
            spill.add_earlier_runs(&mut graph, &self.runs);
            self.run_steps(&changes, &mut graph, Some(&mut spill)).await?;
            let (writes, table_names) = spill.finish(graph).await?;
            self.runs = writes.runs;
            self.table_names.extend(table_names);
            self.add_reads(job.base().tables(), job.namer(), writes.reads, &schema).await?;
        }
        Ok(self)
    }

    /// Runs each step on the rows that `changes` has for its table. Only a job has a `spill`.
    #[boxed_future]
    pub(super) async fn run_steps(
        &mut self,
        changes: &ConcurrentChanges,
        graph: &mut Graph<'_>,
        mut spill: Option<&mut Spill>,
    ) -> Result<()> {
        let (schema, tables) = (Arc::clone(graph.schema()), changes.latest.tables());
        for (step, table) in self.list_steps(&schema) {
            let layers = self.list_layers(table.get_primary_tree());
            let mut scanner = changes.scan_tree(graph.transaction(), table.get_primary_tree())?;
            while let Some(mut rows) = scanner.read_page(graph.transaction()).await? {
                // Guards read the version of a rewritten row, so an unknown one needs its upper bound.
                for row in rows.iter_mut().filter(|row| row.version == 0) {
                    row.version = changes.latest.get_purged_version(table.get_primary_tree());
                }
                let byte_count: usize = rows.iter().map(measure_entry).sum();
                let _memory = graph.transaction().hold_memory(4 * byte_count)?;
                for batch in split_changes(&rows, &layers, tables).await? {
                    let cells = read_cells(batch, &layers, u64::MAX, graph.transaction()).await?;
                    changes.count_rows(0, measure_cells(&cells))?;
                    let seed = tables.store().runtime().generate_u64();
                    self.run_step((step, table), batch, cells, graph, seed).await?;
                    if let Some(spill) = &mut spill {
                        spill.store_if_full(graph).await?;
                        spill.collect_reads(graph.transaction());
                        tokio::task::yield_now().await;
                    }
                }
            }
        }
        Ok(())
    }

    /// Runs `step` on the changed `rows` of `table`, for which the runs have `cells`.
    async fn run_step(
        &mut self,
        (step, table): (Step, &TableSchema),
        rows: &[Entry],
        cells: Vec<Option<Cell>>,
        graph: &mut Graph<'_>,
        seed: u64,
    ) -> Result<()> {
        let result = match step {
            Step::UndoDependents => Box::pin(self.undo_dependents(table, rows, cells, graph)).await,
            Step::RunStatement => return self.apply_again(table, rows, cells, graph, seed).await,
            Step::DeleteDependents => {
                Box::pin(self.delete_changed_dependents(table, rows, graph)).await
            }
        };
        let result = result.and_then(|()| graph.transaction().check_size());
        convert_limit_error(result, graph.schema(), table)
    }

    /// Subtracts the `cells` that the runs have for the changed `rows` of `table` from the counts.
    #[boxed_future]
    pub(super) async fn withdraw_rows(
        &mut self,
        table: &TableSchema,
        rows: &[Entry],
        cells: Vec<Option<Cell>>,
        transaction: &Transaction,
    ) -> Result<Vec<Option<PreparedRow>>> {
        let (layers, cells) = (&self.list_layers(REWRITTEN_ROW_TREE), &cells);
        let read_row = |index: usize| async move {
            let Some(cell) = &cells[index] else { return Ok(None) };
            transaction.yield_if_due(1).await;
            let is_rewritten = table
                .is_row_rewritten(transaction.snapshot(), layers, &rows[index].key, cell)
                .await?;
            Ok(Some(PreparedRow { value: cell.value.clone(), is_rewritten }))
        };
        let prepared_rows = run_sorted_lookups(rows.len(), read_row).await?;
        for row in prepared_rows.iter().flatten() {
            *self.counts.select_count(row.value.as_deref()) -= u64::from(!row.is_rewritten);
        }
        Ok(prepared_rows)
    }

    /// Undoes the `prepared_cells` of the changed `rows`, and applies the statement to their present
    /// values.
    async fn apply_again(
        &mut self,
        table: &TableSchema,
        rows: &[Entry],
        prepared_cells: Vec<Option<Cell>>,
        graph: &mut Graph<'_>,
        seed: u64,
    ) -> Result<()> {
        let prepared_rows =
            self.withdraw_rows(table, rows, prepared_cells, graph.transaction()).await?;
        let (scratch, mut kept_nodes) =
            (self.run_on_rows(table, rows, graph, seed).await?, Vec::new());
        for (Entry { key, value, version }, prepared) in rows.iter().zip(prepared_rows) {
            graph.transaction().yield_if_due(4).await;
            let new_value = scratch.get(table.get_primary_tree(), key).await?;
            // A row that the statement has written with equal values counts too. It has a new buffer.
            let get_buffer = |value: &Option<Bytes>| value.as_deref().map(std::ptr::from_ref);
            let is_written = get_buffer(&new_value) != get_buffer(value);
            if let Some(prepared) = prepared {
                let (transaction, job_value) = (graph.transaction_mut(), prepared.value.as_deref());
                if is_written {
                    table.write_unchecked_row(transaction, key, job_value, value.clone())?;
                    table.clear_rewrite_marker(transaction, key).await?;
                } else {
                    let current = Cell { version: *version, value: value.clone() };
                    table.rewrite_row(transaction, key, job_value, current).await?;
                }
                if job_value.is_none() && new_value.is_some() && !table.is_edge() {
                    kept_nodes.push(key);
                }
            }
            if is_written {
                *self.counts.select_count(new_value.as_deref()) += 1;
                graph.replace_entry(table, key.clone(), value.as_deref(), new_value)?;
            }
        }
        let schema = Arc::clone(graph.schema());
        let update_dependents = async {
            self.delete_dependents(table, scratch, graph).await?;
            self.restore_dependents(table, &kept_nodes, graph).await?;
            graph.transaction().check_size()
        };
        convert_limit_error(Box::pin(update_dependents).await, &schema, table)
    }

    /// Runs the statement in a transaction in which `rows` are all the rows of `table`.
    async fn run_on_rows(
        &self,
        table: &TableSchema,
        rows: &[Entry],
        graph: &Graph<'_>,
        seed: u64,
    ) -> Result<Transaction> {
        let (transaction, own_trees) = (graph.transaction(), table.list_trees());
        let mut scratch = Transaction::new(transaction.snapshot().clone());
        own_trees.iter().for_each(|&tree| scratch.replace_tree(tree, Vec::new()));
        for Entry { key, value, .. } in rows.iter().filter(|row| row.value.is_some()) {
            transaction.yield_if_due(4).await;
            table.write_unchecked_row(&mut scratch, key, None, value.clone())?;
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
        Ok(scratch)
    }
}
