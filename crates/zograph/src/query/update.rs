//! A `SET`, `REMOVE` or `DELETE` beyond the limits of one commit.
//!
//! A job runs the statement on one snapshot, and writes its effects as runs. The commit that adds
//! them first checks that nothing the job has read has changed since. If the statement treats each
//! row of one table by itself, that commit instead runs it again on the rows that have changed, so
//! a column of a busy table can be backfilled. See `journal/large-updates.md`.

use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, Node, NodeOptions, Result, Snapshot, Transaction};
use zograph_graph::{
    Graph, Schema, Spill, TableId, TableSchema, check_expected_version, run_sorted_lookups,
};
use zograph_query::{Environment, Limits};
use zograph_table::{Entry, KeyRange, Layer, MemoryClass, Run, ScanOptions, TreeId};

use super::payload::{QueryPayload, decode_statement, encode_result};
use super::{ENGINE, convert_output};
use crate::counts::prepend_counts;
use crate::history::CommitDetails;
use crate::payload::PayloadKind;
use crate::write::{WriteJob, WriteOptions};
use crate::{CommitKind, RowCounts, WriteResponse};

/// The runs of the statement, each of which a concurrent commit can invalidate.
const MAX_ROUND_COUNT: usize = 3;
/// The changed rows on which the publishing commit runs the statement again.
const MAX_CATCH_UP_ROW_COUNT: usize = 100_000;
/// The memory for writes is at least this many times the size of those rows. The commit holds them
/// several times over, and would be throttled even on an idle committer.
const CATCH_UP_MEMORY_RATIO: usize = 16;

/// A job stores its writes when they reach this many times the size of the largest logged commit.
const BUFFERED_COMMIT_COUNT: usize = 4;

/// The keys from the first up to the second, if there is one.
type Bounds = (Bytes, Option<Bytes>);

/// The effects of a statement at one version.
#[derive(Serialize, Deserialize)]
pub(super) struct PreparedUpdate {
    /// The payload of the statement, without its first byte.
    statement: Bytes,
    version: u64,
    start_time_ms: u64,
    /// Oldest first.
    runs: Vec<(TreeId, Run)>,
    /// Sorted and disjoint.
    reads: Vec<(TreeId, Vec<Bounds>)>,
    /// The only written table, if the statement can run again on some of its rows.
    row_local_table: Option<TableId>,
    table_names: Vec<String>,
    counts: RowCounts,
    result: Bytes,
}

/// Creates the error after which the job runs another round.
fn create_conflict_error(schema: &Schema, tree: TreeId) -> Error {
    let table = schema.list_tables().iter().find(|table| table.list_trees().contains(&tree));
    let subject = table.map_or("the schema".to_owned(), |table| format!("table {:?}", table.name));
    let message = format!(
        "the statement ran as a job and changed nothing, because concurrent commits kept changing \
         {subject}, which it reads; send it again, or run it on a branch and merge that"
    );
    let details = serde_json::json!({"table": table.map(|table| &table.name)});
    Error::new(ErrorCode::Conflict, message).with_details(details).with_new_plan_request()
}

fn measure_entry(entry: &Entry) -> usize {
    256 + entry.key.len() + entry.value.as_ref().map_or(0, Bytes::len)
}

impl RowCounts {
    /// Returns the count of the rows that existed, and have got `value`.
    fn select_count(&mut self, value: Option<&[u8]>) -> &mut u64 {
        if value.is_some() { &mut self.updated } else { &mut self.deleted }
    }
}

impl PreparedUpdate {
    async fn prepare(
        job: Arc<WriteJob>,
        snapshot: Snapshot,
        statement: Bytes,
        max_buffered_bytes: usize,
    ) -> Result<Self> {
        let request = decode_statement(&statement)?;
        let (tables, version) = (snapshot.tables().clone(), snapshot.version());
        let runtime = tables.store().runtime();
        let mut spill = Spill::create(&tables, job.namer().clone(), max_buffered_bytes)?;
        let mut transaction = Transaction::new(snapshot);
        let mut graph = Graph::open(&mut transaction).await?;
        check_expected_version(request.expected_version, graph.transaction())?;
        let (schema, start_time_ms) = (Arc::clone(graph.schema()), runtime.read_wall_clock_ms());
        let limits = Limits { result_bytes: Limits::WRITE.result_bytes, ..Limits::READ };
        let environment = Environment { limits, seed: runtime.generate_u64(), start_time_ms };
        let reserve_bytes = |it| Ok(tables.memory().try_reserve(MemoryClass::Job, it)?);
        let bound = request.bind_parameters(runtime, limits, reserve_bytes).await?;
        let report_progress = |row_count| job.set_progress("writing", row_count, None);
        let parameters = bound.get_parameters();
        let (output, row_local_table) = ENGINE
            .execute_as_job(
                &bound.statement,
                parameters,
                &mut graph,
                &mut spill,
                environment,
                &report_progress,
            )
            .await?;
        let (writes, table_names) = spill.finish(graph).await?;
        let is_only_table = |id: &TableId| {
            let trees = schema.find_table_by_id(*id).map(|table| table.list_trees());
            trees.is_some_and(|trees| writes.runs.iter().all(|(tree, _)| trees.contains(tree)))
        };
        let list_bounds =
            |ranges: Vec<KeyRange>| ranges.into_iter().map(|it| (it.start, it.end)).collect();
        let mut update = Self {
            result: encode_result(&convert_output(output, request.typed_results))?,
            row_local_table: row_local_table.filter(is_only_table),
            runs: writes.runs,
            reads: writes.reads.into_iter().map(|(tree, it)| (tree, list_bounds(it))).collect(),
            counts: RowCounts::default(),
            statement,
            version,
            start_time_ms,
            table_names,
        };
        for table in schema.list_tables() {
            let layers = update.list_layers(table.get_primary_tree());
            let options = ScanOptions {
                include_tombstones: true,
                bypass_cache: true,
                limit_hint: Some(usize::MAX),
                ..ScanOptions::default()
            };
            let mut scanner = tables.scan(&layers, KeyRange::all(), u64::MAX, options);
            while let Some(entry) = scanner.next().await? {
                *update.counts.select_count(entry.value.as_deref()) += 1;
                tokio::task::consume_budget().await;
            }
        }
        Ok(update)
    }

    /// Returns the runs of `tree`, newest first.
    fn list_layers(&self, tree: TreeId) -> Vec<Layer> {
        let runs = self.runs.iter().rev().filter(|(other, _)| *other == tree);
        runs.map(|(_, run)| Layer::Run(run.clone())).collect()
    }

    /// Lists up to `limit` entries of `tree` within `ranges` that have changed since the job's
    /// snapshot, or returns `None` if they are too large or deletions may have left no trace.
    async fn list_changes(
        &self,
        transaction: &Transaction,
        (tree, ranges): (TreeId, &[Bounds]),
        limit: usize,
    ) -> Result<Option<Vec<Entry>>> {
        for (start, end) in ranges.iter().cloned() {
            transaction.watch_range(tree, KeyRange { start, end });
        }
        let (snapshot, mut changes) = (transaction.snapshot(), Vec::new());
        let (Some((start, _)), Some((_, end))) = (ranges.first().cloned(), ranges.last().cloned())
        else {
            return Ok(Some(changes));
        };
        if snapshot.get_tree_version(tree) <= self.version {
            return Ok(Some(changes));
        } else if snapshot.get_purged_version(tree) > self.version {
            return Ok(None);
        }
        let changed_after = Some(self.version);
        let options = ScanOptions { include_tombstones: true, changed_after, ..<_>::default() };
        let mut scanner = snapshot.scan(tree, KeyRange { start, end }, options);
        let max_write_bytes = snapshot.tables().memory().get_max_bytes(MemoryClass::Write);
        let mut byte_count = 0;
        while changes.len() < limit
            && let Some(entry) = scanner.next().await?
        {
            transaction.yield_if_due(1).await;
            let (_, end) = &ranges[ranges.partition_point(|(start, _)| *start <= entry.key) - 1];
            if end.as_ref().is_none_or(|end| entry.key < end) {
                byte_count += measure_entry(&entry);
                if byte_count > max_write_bytes / CATCH_UP_MEMORY_RATIO {
                    return Ok(None);
                }
                changes.push(entry);
            }
        }
        Ok(Some(changes))
    }

    /// Applies the effects in the committer's transaction, and returns the result of the write.
    pub(super) async fn publish(mut self, transaction: &mut Transaction) -> Result<Bytes> {
        let mut graph = Graph::open(transaction).await?;
        check_expected_version(
            decode_statement(&self.statement)?.expected_version,
            graph.transaction(),
        )?;
        let schema = Arc::clone(graph.schema());
        let table = self.row_local_table.and_then(|id| schema.find_table_by_id(id));
        let own_trees = table.map(|table| table.list_trees()).unwrap_or_default();
        // The reads include that of the schema.
        for (tree, ranges) in self.reads.iter().filter(|(tree, _)| !own_trees.contains(tree)) {
            let changes = self.list_changes(graph.transaction(), (*tree, ranges), 1).await?;
            if changes.is_none_or(|changes| !changes.is_empty()) {
                return Err(create_conflict_error(&schema, *tree));
            }
        }
        for (tree, run) in &self.runs {
            graph.transaction_mut().add_run(*tree, run.clone());
        }
        if let Some(table) = table {
            self.catch_up(table, &mut graph).await?;
        }
        self.table_names.iter().for_each(|name| graph.record_table_change(name));
        let table_names = graph.finish().await?;
        CommitDetails::new(CommitKind::Commit, table_names).attach(transaction);
        Ok(prepend_counts(self.counts, &self.result))
    }

    /// Undoes the runs for each row of `table` that has changed since the job's snapshot, and applies
    /// the statement to its present value.
    async fn catch_up(&mut self, table: &TableSchema, graph: &mut Graph<'_>) -> Result<()> {
        let (tree, transaction) = (table.get_primary_tree(), graph.transaction());
        let whole_tree = (tree, &[Bounds::default()][..]);
        let changes =
            self.list_changes(transaction, whole_tree, MAX_CATCH_UP_ROW_COUNT + 1).await?;
        let changes = changes.filter(|changes| changes.len() <= MAX_CATCH_UP_ROW_COUNT);
        let changes = changes.ok_or_else(|| create_conflict_error(graph.schema(), tree))?;
        if changes.is_empty() {
            return Ok(());
        }
        let _memory =
            transaction.hold_memory(4 * changes.iter().map(measure_entry).sum::<usize>())?;
        let (layers, tables) = (self.list_layers(tree), transaction.snapshot().tables());
        let read = |index: usize| {
            let lookup = tables.get(&layers, &changes[index].key, u64::MAX).err_into();
            async move {
                transaction.yield_if_due(1).await;
                lookup.await
            }
        };
        let prepared_cells = run_sorted_lookups(changes.len(), read).await?;
        let scratch = self.run_on_rows(table, &changes, graph).await?;
        for (Entry { key, value, .. }, prepared) in changes.into_iter().zip(prepared_cells) {
            graph.transaction().yield_if_due(4).await;
            if let Some(cell) = prepared {
                *self.counts.select_count(cell.value.as_deref()) -= 1;
                write_row(
                    table,
                    graph.transaction_mut(),
                    &key,
                    cell.value.as_deref(),
                    value.clone(),
                )?;
            }
            let new_value = scratch.get(tree, &key).await?;
            // A row that the statement has changed and changed back counts too. It has a new buffer.
            let get_buffer = |value: &Option<Bytes>| value.as_deref().map(std::ptr::from_ref);
            if get_buffer(&new_value) != get_buffer(&value) {
                *self.counts.select_count(new_value.as_deref()) += 1;
                graph.replace_entry(table, key, value.as_deref(), new_value)?;
            }
        }
        Ok(())
    }

    /// Runs the statement in a transaction in which `rows` are all the rows of `table`.
    async fn run_on_rows(
        &self,
        table: &TableSchema,
        rows: &[Entry],
        graph: &Graph<'_>,
    ) -> Result<Transaction> {
        let (transaction, own_trees) = (graph.transaction(), table.list_trees());
        let mut scratch = Transaction::new(transaction.snapshot().clone());
        own_trees.iter().for_each(|&tree| scratch.replace_tree(tree, Vec::new()));
        for Entry { key, value, .. } in rows.iter().filter(|row| row.value.is_some()) {
            transaction.yield_if_due(4).await;
            write_row(table, &mut scratch, key, None, value.clone())?;
        }
        let request = decode_statement(&self.statement)?;
        let runtime = transaction.snapshot().tables().store().runtime();
        let bound = request
            .bind_parameters(runtime, Limits::READ, |it| transaction.hold_memory(it))
            .await?;
        let (seed, start_time_ms) = (transaction.get_seed(), self.start_time_ms);
        let environment = Environment { limits: Limits::WRITE, seed, start_time_ms };
        let mut scratch_graph = Graph::open(&mut scratch).await?;
        let execution = ENGINE.execute_in(
            &bound.statement,
            bound.get_parameters(),
            &mut scratch_graph,
            environment,
        );
        match execution.await {
            Err(error) if error.code == ErrorCode::LimitExceeded => {
                return Err(create_conflict_error(graph.schema(), own_trees[0]));
            }
            result => drop(result?),
        }
        // The deletion of a changed node has removed its edges or its owned rows.
        if let Some(tree) = scratch.list_written_trees().find(|tree| !own_trees.contains(tree)) {
            return Err(create_conflict_error(graph.schema(), tree));
        }
        let reads = scratch.take_read_ranges(usize::MAX).into_iter();
        for (tree, range) in reads.filter(|(tree, _)| !own_trees.contains(tree)) {
            transaction.watch_range(tree, range);
        }
        Ok(scratch)
    }
}

/// Replaces `previous` by `value` in all trees of `table`, without any check or count.
fn write_row(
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

/// Runs and publishes the statement whose payload is `statement_payload`.
pub(super) async fn run_update_job(
    job: &Arc<WriteJob>,
    options: WriteOptions,
    statement_payload: Bytes,
    node: &Node,
) -> Result<(WriteResponse, Bytes)> {
    let NodeOptions { max_logged_commit_bytes, thread_pools, .. } = node.options();
    let max_buffered_bytes = BUFFERED_COMMIT_COUNT * max_logged_commit_bytes;
    // Those threads serve neither requests nor small commits.
    let runtime = thread_pools.as_ref().map_or(node.store().runtime(), |pools| &pools.evaluations);
    let (mut snapshot, mut round_count) = (job.base().clone(), 0);
    loop {
        round_count += 1;
        let (shared_job, statement) = (Arc::clone(job), statement_payload.slice(1..));
        let preparation =
            PreparedUpdate::prepare(shared_job, snapshot, statement, max_buffered_bytes);
        let update = job.prepare_write(runtime.spawn(preparation)).await?;
        let payload = PayloadKind::Query.encode_payload(&QueryPayload::Update(Box::new(update)));
        match job.publish_write(&options, payload).await.map_err(Error::from) {
            Err(error) if error.needs_new_plan() && round_count < MAX_ROUND_COUNT => {}
            outcome => return outcome,
        }
        snapshot = job.branch().get_exact_snapshot(None).await?;
    }
}
