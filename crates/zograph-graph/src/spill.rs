//! Lets a job write any number of rows through a [`Graph`], in bounded memory.
//!
//! Whenever the transaction is full, its writes become runs and its reads a few ranges. An empty
//! transaction on the same snapshot, with those runs on top, replaces it.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::format::Changes;
use zograph_commit::{ErrorCode, Result, Transaction};
use zograph_table::{
    FileNamer, KeyRange, MemoryClass, Reservation, Run, TableStore, TombstonePolicy, TreeId,
};

use crate::limits::MAX_CHANGED_ROW_COUNT;
use crate::{Deletion, Graph, SortOrder, TableId, TableSchema, Value, run_concurrently};

/// The ranges that describe the reads of one tree. They may cover keys that were not read.
const MAX_RANGE_COUNT: usize = 256;
/// This many runs of one level are merged into one of the next, which bounds the cost of a lookup.
const MERGED_RUN_COUNT: usize = 16;
const MERGE_PARALLELISM: usize = 2;
/// The rows of one constraint check, and of one step in the deletion of a hub.
const STEP_ROW_COUNT: usize = 1_024;
/// The writes in a transaction take this many times their counted size while they are stored.
const BUFFER_EXPANSION: usize = 4;

/// The trees that a job has written, and what it has read for that.
pub struct SpilledWrites {
    /// Oldest first.
    pub runs: Vec<(TreeId, Run)>,
    /// Sorted and disjoint.
    pub reads: BTreeMap<TreeId, Vec<KeyRange>>,
}

/// What a job has moved out of its transaction so far.
pub struct Spill {
    namer: FileNamer,
    max_buffered_bytes: usize,
    /// Oldest first, each with the number of merges that have produced it.
    runs: BTreeMap<TreeId, Vec<(usize, Run)>>,
    reads: BTreeMap<TreeId, Vec<KeyRange>>,
    /// Written rows and deleted nodes that broke a constraint, which a later write may restore.
    deferred_checks: [Vec<(TableId, Bytes)>; 2],
    reservation: Reservation,
}

/// Sorts `ranges`, and joins those that touch. It also joins neighbors if too many remain.
fn reduce_ranges(ranges: &mut Vec<KeyRange>) {
    ranges.sort_by(|left, right| left.start.cmp(&right.start));
    ranges.dedup_by(|range, kept| {
        let touches = kept.end.as_ref().is_none_or(|end| range.start <= end);
        if touches {
            kept.end = kept.end.take().zip(range.end.take()).map(|(left, right)| left.max(right));
        }
        touches
    });
    let join_group = |group: &[KeyRange]| KeyRange {
        start: group[0].start.clone(),
        end: group[group.len() - 1].end.clone(),
    };
    *ranges =
        ranges.chunks(ranges.len().div_ceil(MAX_RANGE_COUNT).max(1)).map(join_group).collect();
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
        let reservation =
            tables.memory().try_reserve(MemoryClass::Job, BUFFER_EXPANSION * max_buffered_bytes)?;
        let (runs, reads, deferred_checks) = Default::default();
        Ok(Self { namer, max_buffered_bytes, runs, reads, deferred_checks, reservation })
    }

    /// Moves the recorded reads of `transaction` here.
    pub fn collect_reads(&mut self, transaction: &Transaction) {
        for (tree, range) in transaction.take_read_ranges(MAX_RANGE_COUNT / 16) {
            let ranges = self.reads.entry(tree).or_default();
            // A copy keeps no block in memory.
            let copy = |key: &Bytes| Bytes::copy_from_slice(key);
            ranges.push(KeyRange { start: copy(&range.start), end: range.end.as_ref().map(copy) });
            if ranges.len() > 4 * MAX_RANGE_COUNT {
                reduce_ranges(ranges);
            }
        }
    }

    /// Stores the writes of `graph` if they are many. Call it every few rows. No later write may
    /// create a row, since the constraints that hold now are not checked again.
    pub async fn store_if_full(&mut self, graph: &mut Graph<'_>) -> Result<()> {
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
        let checks = [graph.written_rows.clone(), graph.deleted_nodes.clone()];
        if !graph.list_violations().await?.is_empty() {
            let key_bytes: usize = checks.iter().flatten().map(|(_, key)| key.len() + 96).sum();
            self.reservation.try_resize(self.reservation.get_byte_count() + key_bytes)?;
            for (deferred, rows) in self.deferred_checks.iter_mut().zip(checks) {
                deferred.extend(rows.iter().map(|(id, key)| (*id, Bytes::copy_from_slice(key))));
            }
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
        match graph.apply_deletion(table, key, deletion).await {
            Err(error) if error.code == ErrorCode::LimitExceeded => {
                Box::pin(self.delete_dependent_rows(graph, table, key, deletion.detach)).await?;
                graph.apply_deletion(table, key, deletion).await
            }
            result => result,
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
        for (edges, direction) in
            schema.list_incident_tables(table.id).into_iter().filter(|_| detach)
        {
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
        graph.check_constraints().await?;
        let [rows, nodes] = std::mem::take(&mut self.deferred_checks);
        let row_steps = rows.chunks(STEP_ROW_COUNT).map(|rows| (rows.to_vec(), Vec::new()));
        for step in
            row_steps.chain(nodes.chunks(STEP_ROW_COUNT).map(|it| (Vec::new(), it.to_vec())))
        {
            (graph.written_rows, graph.deleted_nodes) = step;
            graph.check_constraints().await?;
            self.collect_reads(graph.transaction);
            tokio::task::yield_now().await;
        }
        self.store_writes(&mut graph).await?;
        self.reads.values_mut().for_each(reduce_ranges);
        let runs = self.runs.into_iter();
        let runs = runs.flat_map(|(tree, runs)| runs.into_iter().map(move |(_, run)| (tree, run)));
        Ok((SpilledWrites { runs: runs.collect(), reads: self.reads }, graph.finish().await?))
    }
}

impl Graph<'_> {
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
