//! Lets a job write any number of rows through a [`Graph`], in bounded memory.
//!
//! Whenever the transaction is full, its writes become runs and its reads key ranges. An empty
//! transaction on the same snapshot, with those runs on top, replaces it.

mod deferred_checks;
mod reads;

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::format::Changes;
use zograph_commit::{ErrorCode, Result, Transaction};
use zograph_table::{
    FileNamer, KeyRange, MemoryClass, Reservation, Run, TableStore, TombstonePolicy, TreeId,
};

use self::deferred_checks::DeferredChecks;
use self::reads::ReadRanges;
use crate::limits::MAX_CHANGED_ROW_COUNT;
use crate::{Deletion, Graph, Schema, SortOrder, TableId, TableSchema, Value, run_concurrently};

/// This many runs of one level are merged into one of the next, which bounds the cost of a lookup.
const MERGED_RUN_COUNT: usize = 16;
const MERGE_PARALLELISM: usize = 2;
/// The rows of one constraint check, and of one step in the deletion of a hub.
const STEP_ROW_COUNT: usize = 1_024;
/// A node with more edges and owned rows is deleted in steps. An attempt that exceeded the size
/// limit of the transaction, as many long keys do, would lose that transaction's writes.
const MAX_INLINE_DELETION_COUNT: usize = 4_096;
/// The writes in a transaction take this many times their counted size while they are stored.
const BUFFER_EXPANSION: usize = 4;

/// The trees that a job has written, and what it has read for that.
pub struct SpilledWrites {
    /// Oldest first.
    pub runs: Vec<(TreeId, Run)>,
    /// Sorted and disjoint.
    pub reads: BTreeMap<TreeId, Vec<KeyRange>>,
}

/// Written rows and deleted nodes whose constraints must be checked.
type Checks = [Vec<(TableId, Bytes)>; 2];

/// Fails if a job must not publish the writes of a transaction.
type WriteCheck = dyn Fn(&Schema, &Transaction) -> Result<()> + Send + Sync;

/// What a job has moved out of its transaction so far.
pub struct Spill {
    namer: FileNamer,
    max_buffered_bytes: usize,
    /// Oldest first, each with the number of merges that have produced it.
    runs: BTreeMap<TreeId, Vec<(usize, Run)>>,
    reads: ReadRanges,
    /// The previous step, if it broke a constraint. The writes for its last row may be incomplete.
    failed_step: Checks,
    /// The steps that broke a constraint twice, which a later write may still restore.
    deferred_checks: DeferredChecks,
    write_check: Option<Box<WriteCheck>>,
    /// The written trees of the current transaction when `write_check` last ran.
    checked_tree_count: usize,
    _reservation: Reservation,
}

async fn write_run(
    tables: &TableStore,
    namer: &FileNamer,
    changes: Changes,
) -> Result<Option<Run>> {
    let mut writer = tables.create_writer(namer);
    let encode = move || {
        // The writer keeps its first error for `finish`.
        changes
            .visit_rows(|key, value| drop(writer.push(&key, value.as_deref(), 0)))
            .map(|()| writer)
    };
    Ok(tables.store().runtime().run_blocking(encode).await?.finish().await?)
}

impl Spill {
    /// Reserves the memory for a transaction that holds up to `max_buffered_bytes`.
    pub fn create(
        tables: &TableStore,
        namer: FileNamer,
        max_buffered_bytes: usize,
    ) -> Result<Self> {
        let byte_count =
            BUFFER_EXPANSION * max_buffered_bytes + deferred_checks::MAX_BUFFERED_BYTES;
        let _reservation = tables.memory().try_reserve(MemoryClass::Job, byte_count)?;
        let (runs, failed_step, deferred_checks) = Default::default();
        let reads = ReadRanges::new(tables.memory());
        Ok(Self {
            namer,
            max_buffered_bytes,
            runs,
            reads,
            failed_step,
            deferred_checks,
            write_check: None,
            checked_tree_count: 0,
            _reservation,
        })
    }

    /// Makes [`Self::store_if_full`] run `check` whenever the transaction writes another tree.
    pub fn set_write_check(
        &mut self,
        check: impl Fn(&Schema, &Transaction) -> Result<()> + Send + Sync + 'static,
    ) {
        self.write_check = Some(Box::new(check));
    }

    fn check_writes(&mut self, graph: &Graph<'_>) -> Result<()> {
        let Some(check) = &self.write_check else { return Ok(()) };
        let tree_count = graph.transaction.list_written_trees().count();
        if std::mem::replace(&mut self.checked_tree_count, tree_count) == tree_count {
            return Ok(());
        }
        check(&graph.schema, graph.transaction)
    }

    /// Makes `graph` show the `runs` of an earlier spill, oldest first, before any write.
    /// [`Self::finish`] returns them too.
    pub fn add_earlier_runs(&mut self, graph: &mut Graph<'_>, runs: &[(TreeId, Run)]) {
        for (index, (tree, run)) in runs.iter().enumerate() {
            // No two have the same level, so they are not merged.
            self.runs.entry(*tree).or_default().push((usize::MAX - index, run.clone()));
            graph.transaction.add_run(*tree, run.clone());
        }
    }

    /// Moves the recorded reads of `transaction` here.
    pub fn collect_reads(&mut self, transaction: &Transaction) {
        self.reads.add_ranges(transaction.take_read_ranges(usize::MAX));
    }

    /// Stores the writes of `graph` if they are many. Call it every few rows. No later write may
    /// create a row, since the constraints that hold now are not checked again.
    pub async fn store_if_full(&mut self, graph: &mut Graph<'_>) -> Result<()> {
        self.check_writes(graph)?;
        if graph.written_rows.len() + graph.deleted_nodes.len() >= STEP_ROW_COUNT {
            self.check_constraints(graph).await?;
        }
        if graph.transaction.count_written_bytes() > self.max_buffered_bytes
            || graph.changed_row_count > MAX_CHANGED_ROW_COUNT / 4 * 3
        {
            Box::pin(self.store_writes(graph)).await?;
        }
        Ok(())
    }

    async fn check_constraints(&mut self, graph: &mut Graph<'_>) -> Result<()> {
        let step = [graph.written_rows.clone(), graph.deleted_nodes.clone()];
        let has_failed = !graph.list_violations().await?.is_empty();
        let checks = std::mem::replace(
            &mut self.failed_step,
            if has_failed { step } else { Checks::default() },
        );
        [graph.written_rows, graph.deleted_nodes] = checks.clone();
        if !graph.list_violations().await?.is_empty() {
            let tables = graph.transaction.snapshot().tables().clone();
            Box::pin(self.deferred_checks.add_checks(&tables, &self.namer, &checks)).await?;
        }
        self.collect_reads(graph.transaction);
        tokio::task::yield_now().await;
        Ok(())
    }

    async fn store_writes(&mut self, graph: &mut Graph<'_>) -> Result<()> {
        graph.transaction.check_size()?;
        self.collect_reads(graph.transaction);
        let snapshot = graph.transaction.snapshot().clone();
        let full = std::mem::replace(graph.transaction, Transaction::new(snapshot.clone()));
        let (tables, namer) = (snapshot.tables(), &self.namer);
        let changes = tables.store().runtime().run_blocking(move || full.into_changes()).await;
        let trees: Vec<_> = changes.iter().map(|changes| changes.tree).collect();
        let writes: Vec<_> = changes.into_iter().map(|it| write_run(tables, namer, it)).collect();
        for (tree, run) in trees.into_iter().zip(run_concurrently(writes).await?) {
            let runs = self.runs.entry(tree).or_default();
            runs.extend(run.map(|run| (0, run)));
            while let Some(start) = runs.len().checked_sub(MERGED_RUN_COUNT)
                && runs[start].0 == runs[runs.len() - 1].0
            {
                let level = runs[start].0 + 1;
                let inputs: Vec<_> = runs.drain(start..).rev().map(|(_, run)| run).collect();
                let (range, policy) = (KeyRange::all(), TombstonePolicy::Keep);
                let merged = tables.merge_runs(namer, &inputs, range, policy, MERGE_PARALLELISM);
                runs.extend(merged.await?.map(|run| (level, run)));
            }
        }
        for (tree, runs) in &self.runs {
            runs.iter().for_each(|(_, run)| graph.transaction.add_run(*tree, run.clone()));
        }
        graph.changed_row_count = 0;
        self.checked_tree_count = 0;
        Ok(())
    }

    /// Like [`Graph::apply_deletion`], for a row with any number of edges and owned rows.
    pub async fn delete_row(
        &mut self,
        graph: &mut Graph<'_>,
        table: &TableSchema,
        key: &Bytes,
        deletion: Deletion,
    ) -> Result<bool> {
        self.store_if_full(graph).await?;
        let withheld_count = graph.withhold_changes();
        let result = graph.apply_deletion(table, key, deletion).await;
        graph.changed_row_count -= withheld_count;
        match result {
            Err(error) if error.code == ErrorCode::LimitExceeded => {
                Box::pin(self.delete_dependent_rows(graph, table, key, deletion.detach)).await?;
                graph.apply_deletion(table, key, deletion).await
            }
            result => result,
        }
    }

    /// Like [`Graph::detach_node`], for any number of edges.
    pub async fn detach_node(
        &mut self,
        graph: &mut Graph<'_>,
        table: &TableSchema,
        key: &Bytes,
    ) -> Result<()> {
        let withheld_count = graph.withhold_changes();
        let result = graph.detach_node(table, key).await;
        graph.changed_row_count -= withheld_count;
        match result {
            Err(error) if error.code == ErrorCode::LimitExceeded => {
                Box::pin(self.delete_edges(graph, table, key)).await
            }
            result => result.map(drop),
        }
    }

    async fn delete_dependent_rows(
        &mut self,
        graph: &mut Graph<'_>,
        table: &TableSchema,
        key: &Bytes,
        detach: bool,
    ) -> Result<()> {
        let schema = Arc::clone(&graph.schema);
        for owned in schema.list_owned_tables(table.id) {
            // Each round passes the tombstones of the earlier ones, so rounds are large.
            let (owners, limit) = (std::slice::from_ref(key), MAX_CHANGED_ROW_COUNT);
            while let keys @ [_, ..] =
                &*owned.list_owned_keys(graph.transaction, owners, limit).await?
            {
                for key in keys {
                    let detach = detach && !owned.is_edge();
                    self.delete_row(graph, owned, key, Deletion { detach, ..Deletion::default() })
                        .await?;
                    tokio::task::consume_budget().await;
                }
            }
        }
        if detach {
            self.delete_edges(graph, table, key).await
        } else {
            self.store_if_full(graph).await
        }
    }

    async fn delete_edges(
        &mut self,
        graph: &mut Graph<'_>,
        table: &TableSchema,
        key: &Bytes,
    ) -> Result<()> {
        let schema = Arc::clone(&graph.schema);
        for (edges, direction) in schema.list_incident_tables(table.id) {
            let (tree, mut range) = (edges.get_tree(direction), KeyRange::with_prefix(key));
            loop {
                self.store_if_full(graph).await?;
                let page = graph.transaction.scan_page(tree, range.clone(), STEP_ROW_COUNT).await?;
                let Some((last_key, _)) = page.rows.last() else { break };
                range = range.after(last_key);
                for (key, value) in &page.rows {
                    let key = SortOrder::Key(direction).to_primary_key(edges, key)?;
                    graph.replace_entry(edges, key, Some(value), None)?;
                }
                tokio::task::yield_now().await;
            }
        }
        self.store_if_full(graph).await
    }

    /// Checks the constraints and stores the last writes. Returns them, and the changed tables' names.
    pub async fn finish(mut self, mut graph: Graph<'_>) -> Result<(SpilledWrites, Vec<String>)> {
        let [rows, nodes] = std::mem::take(&mut self.failed_step);
        graph.written_rows.extend(rows);
        graph.deleted_nodes.extend(nodes);
        graph.check_constraints().await?;
        let tables = graph.transaction.snapshot().tables().clone();
        loop {
            let step = self.deferred_checks.take_checks(&tables, STEP_ROW_COUNT).await?;
            if step.iter().all(Vec::is_empty) {
                break;
            }
            [graph.written_rows, graph.deleted_nodes] = step;
            graph.check_constraints().await?;
            self.collect_reads(graph.transaction);
            tokio::task::yield_now().await;
        }
        self.store_writes(&mut graph).await?;
        let runs = self.runs.into_iter();
        let runs = runs.flat_map(|(tree, runs)| runs.into_iter().map(move |(_, run)| (tree, run)));
        Ok((
            SpilledWrites { runs: runs.collect(), reads: self.reads.into_ranges() },
            graph.finish().await?,
        ))
    }
}

impl Graph<'_> {
    /// Counts rows as changed until only [`MAX_INLINE_DELETION_COUNT`] more are allowed. Returns
    /// their number, which the caller must subtract again.
    fn withhold_changes(&mut self) -> usize {
        let withheld_count = self.count_allowed_changes().saturating_sub(MAX_INLINE_DELETION_COUNT);
        self.changed_row_count += withheld_count;
        withheld_count
    }

    /// Replaces `previous`, which this transaction has read or written, by `row` with the same key.
    /// The nodes in its key exist, and deleting one of them changes the row. So does its owner.
    pub async fn overwrite_row(
        &mut self,
        table: &TableSchema,
        key: Bytes,
        previous: &[Value],
        row: &[Value],
    ) -> Result<()> {
        let check_count = self.written_rows.len();
        self.put_row(table, key, row).await?;
        if table.find_owner_column().is_none_or(|index| previous[index] == row[index]) {
            self.written_rows.truncate(check_count);
        }
        Ok(())
    }
}
