//! Evaluation of a whole commit, with its cold reads in flight at once. See `journal/prefetch.md`.
//!
//! Mutations apply one after another, so 2,000 cold keys would cost 2,000 round trips to the
//! store. The first read that has to wait starts a concurrent pass, which stays up to two windows of
//! reads ahead of the evaluation. A commit whose data is cached never starts that pass.

use std::future::{pending, poll_fn};
use std::pin::pin;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use bytes::Bytes;
use futures::future::{Either, select};
use zograph_commit::{ErrorCode, Prefetcher, Result, Transaction, WriteVisibility};
use zograph_table::{KeyRange, TreeId};

use crate::{
    Direction, Graph, Mutation, MutationBatch, Precondition, Record, Schema, SortOrder, TableId,
    TableSchema, Value, existence::check_cached_existence, run_sorted_lookups,
    sort_order::Selection,
};

/// The most reads of a window. They are sorted, so that a window loads each block once.
const MAX_WINDOW_READ_COUNT: usize = 1 << 15;

/// A window includes the final reads of this many completed steps. So a commit of a few upserts,
/// which first waits after its last step, loads its endpoints and its own keys in one round trip.
const MAX_COMPLETED_STEP_COUNT: usize = 256;

/// What a [`MutationBatch`] has done.
pub struct BatchOutcome {
    /// The names of the changed tables.
    pub tables: Vec<String>,
    /// The keys of the absent nodes that `delete` mutations have named. They leave no tombstone.
    pub absent_deletions: Vec<(TableId, Bytes)>,
}

/// Applies the [`MutationBatch`] in `encoded_batch`, and checks the constraints.
pub async fn evaluate_batch(
    encoded_batch: &[u8],
    transaction: &mut Transaction,
) -> Result<BatchOutcome> {
    // It shares the time slice, so an evaluation that only yields does not start it.
    let prefetcher = transaction.create_prefetcher();
    let evaluation = pin!(async {
        let mut graph = Graph::open(transaction).await?;
        graph.apply_batch(MutationBatch::decode(encoded_batch)?).await?;
        let absent_deletions = std::mem::take(&mut graph.absent_deletions);
        Ok(BatchOutcome { tables: graph.finish().await?, absent_deletions })
    });
    let prefetch = pin!(async {
        // The evaluation repeats any read that fails here, and reports the error.
        _ = Box::pin(prefetch_batch(encoded_batch, &prefetcher)).await;
        pending().await
    });
    // `select` polls its first argument first.
    let (Either::Left((result, _)) | Either::Right((result, _))) =
        select(evaluation, prefetch).await;
    result
}

/// Makes the first window of the reads of `encoded_batch`, cached ones included, without evaluating
/// it. So a guard that fails on the snapshot of `prefetcher` hides no read.
pub async fn prefetch_all_reads(encoded_batch: &[u8], prefetcher: &Prefetcher) -> Result<()> {
    let schema = Schema::read(prefetcher.reader()).await?;
    let batch = MutationBatch::decode(encoded_batch)?;
    let mut list = ReadList { schema: &schema, reads: Vec::new() };
    for step in 0..batch.preconditions.len() + batch.mutations.len() {
        if list.reads.len() >= MAX_WINDOW_READ_COUNT {
            break;
        }
        list.add_step(&batch, step);
        prefetcher.reader().yield_if_due(1).await;
    }
    for read in list.reads.iter_mut().filter(|read| read.is_final()) {
        read.kind = ReadKind::Existence;
    }
    fetch_reads(prefetcher, list, &AtomicUsize::new(0)).await
}

struct Read<'a> {
    tree: TreeId,
    /// A key, or the start of a range.
    key: Bytes,
    kind: ReadKind<'a>,
}

enum ReadKind<'a> {
    Value,
    Existence,
    /// Read together with all others of its kind after the last mutation, so it may become cold.
    FinalExistence,
    Range {
        end: Option<Bytes>,
        table: &'a TableSchema,
        order: SortOrder<'a>,
        is_detached: bool,
    },
}

impl Read<'_> {
    fn is_final(&self) -> bool {
        matches!(self.kind, ReadKind::FinalExistence)
    }

    /// Among the reads of one key, that of its value sorts first.
    fn get_sort_key(&self) -> (TreeId, bool, &Bytes, u8) {
        let (is_range, rank) = match self.kind {
            ReadKind::Value => (false, 0),
            ReadKind::Existence => (false, 1),
            ReadKind::FinalExistence => (false, 2),
            ReadKind::Range { .. } => (true, 0),
        };
        (self.tree, is_range, &self.key, rank)
    }
}

async fn prefetch_batch(encoded_batch: &[u8], prefetcher: &Prefetcher) -> Result<()> {
    let schema = Schema::read(prefetcher.reader()).await?;
    let batch = MutationBatch::decode(encoded_batch)?;
    let (mut next_step, mut max_read_count) = (0, MAX_WINDOW_READ_COUNT);
    let step_count = batch.preconditions.len() + batch.mutations.len();
    while next_step < step_count {
        let completed_count = prefetcher.count_completed_steps();
        let first_step = next_step.max(completed_count.saturating_sub(MAX_COMPLETED_STEP_COUNT));
        let mut list = ReadList { schema: &schema, reads: Vec::new() };
        next_step = first_step;
        while next_step < step_count && list.reads.len() < max_read_count {
            list.add_step(&batch, next_step);
            next_step += 1;
            if next_step == completed_count {
                list.reads.retain(Read::is_final);
            }
            prefetcher.reader().yield_if_due(1).await;
        }
        let (listed_count, fetched_count) = (list.reads.len(), AtomicUsize::new(0));
        match fetch_reads(prefetcher, list, &fetched_count).await {
            Err(error) if error.code != ErrorCode::LimitExceeded => return Err(error),
            Err(_) if next_step > first_step + 1 => {
                prefetcher.clear_window();
                max_read_count = (fetched_count.into_inner().min(listed_count) / 2).max(1);
                next_step = first_step;
                continue;
            }
            _ if prefetcher.get_window_usage() < 0.25 => {
                max_read_count = (2 * max_read_count).min(MAX_WINDOW_READ_COUNT);
            }
            _ => {}
        }
        // This needs no waker, because it is polled whenever the evaluation waits.
        let has_left_previous_window = || prefetcher.count_completed_steps() >= first_step;
        poll_fn(|_| if has_left_previous_window() { Poll::Ready(()) } else { Poll::Pending }).await;
        prefetcher.advance_window();
    }
    Ok(())
}

/// Fetches the reads of `list`, and then those that their results lead to.
async fn fetch_reads(
    prefetcher: &Prefetcher,
    list: ReadList<'_>,
    fetched_count: &AtomicUsize,
) -> Result<()> {
    let ReadList { schema, mut reads } = list;
    while !reads.is_empty() {
        reads.sort_unstable_by(|left, right| left.get_sort_key().cmp(&right.get_sort_key()));
        reads.dedup_by(|right, left| {
            let [left, right] = [left, right].map(|read| read.get_sort_key());
            (left.0, left.1, left.2) == (right.0, right.1, right.2)
        });
        drop_cached_reads(prefetcher, &mut reads).await?;
        // The further reads count before they are fetched, so that they cannot fill the memory.
        let (further_count, current_reads) = (&AtomicUsize::new(0), &reads);
        let fetch = |position: usize| async move {
            let Read { tree, key, kind } = &current_reads[position];
            let mut further = ReadList { schema, reads: Vec::new() };
            if let ReadKind::Range { end, table, order, is_detached } = kind {
                let range = KeyRange { start: key.clone(), end: end.clone() };
                for row in prefetcher.fetch_range(*tree, &range).await?.iter() {
                    if further_count.load(Relaxed) + further.reads.len() < 8 * MAX_WINDOW_READ_COUNT
                    {
                        further.add_listed_row(table, *order, &row.key, *is_detached)?;
                    }
                }
                further_count.fetch_add(further.reads.len(), Relaxed);
            } else {
                prefetcher.fetch_key(*tree, key, matches!(kind, ReadKind::Value)).await?;
            }
            fetched_count.fetch_add(1, Relaxed);
            Ok(further.reads)
        };
        reads = run_sorted_lookups(reads.len(), fetch).await?.into_iter().flatten().collect();
    }
    Ok(())
}

/// Removes those of the sorted `reads` that are of the kind `FinalExistence` and need no load.
async fn drop_cached_reads(prefetcher: &Prefetcher, reads: &mut Vec<Read<'_>>) -> Result<()> {
    let keys =
        Vec::from_iter(reads.iter().filter(|it| it.is_final()).map(|it| (it.tree, &*it.key)));
    let results = check_cached_existence(prefetcher.reader(), &keys, WriteVisibility::Hidden);
    let mut results = results.await?.into_iter();
    reads.retain(|read| !read.is_final() || results.next().flatten().is_none());
    Ok(())
}

struct ReadList<'a> {
    schema: &'a Schema,
    reads: Vec<Read<'a>>,
}

impl<'a> ReadList<'a> {
    /// Adds the reads of the guard or mutation at index `step`, where the guards come first.
    fn add_step(&mut self, batch: &MutationBatch, step: usize) {
        // A mutation that fails against the initial schema may follow a schema change.
        _ = match batch.preconditions.get(step) {
            Some(guard) => self.add_guard(guard),
            None => self.add_mutation(&batch.mutations[step - batch.preconditions.len()]),
        };
    }

    fn add_guard(&mut self, guard: &Precondition) -> Result<()> {
        let table = self.schema.get_table(&guard.table)?;
        let needs_value = guard.equals.is_some() || guard.less_than.is_some();
        self.add_row(table, table.convert_key(guard.key.clone())?, needs_value);
        Ok(())
    }

    fn add_mutation(&mut self, mutation: &Mutation) -> Result<()> {
        match mutation {
            Mutation::Upsert { table, row }
            | Mutation::Insert { table, row }
            | Mutation::InsertIfAbsent { table, row } => {
                let table = self.schema.get_table(table)?;
                let key = encode_row_key(table, row, &[])?;
                self.add_endpoints(table, &key)?;
                // Even an upsert needs to know whether the row exists, for the counts of the commit.
                let kind = match mutation {
                    Mutation::Upsert { .. } if table.indexes.is_empty() => ReadKind::FinalExistence,
                    Mutation::Upsert { .. } => ReadKind::Value,
                    _ => ReadKind::Existence,
                };
                self.reads.push(Read { tree: table.get_primary_tree(), key, kind });
            }
            Mutation::Update { table, key, .. } => {
                let table = self.schema.get_table(table)?;
                self.add_row(table, table.convert_key(key.clone())?, true);
            }
            Mutation::Delete { table, key, detach } => {
                let table = self.schema.get_table(table)?;
                let key = table.convert_key(key.clone())?;
                self.add_edges(table, &key);
                for owned in self.schema.list_owned_tables(table.id) {
                    if let Some(order) = owned.find_owner_order() {
                        self.add_range(owned, order, order.get_range(&key), *detach);
                    }
                }
                self.add_row(table, key, !table.indexes.is_empty());
            }
            Mutation::ReplaceEdges { table, from, to, rows } => {
                let table = self.schema.get_table(table)?;
                let filter = table.convert_endpoints(from.clone(), to.clone())?;
                self.add_replacement(table, filter, rows)?;
            }
            Mutation::ReplaceRows { table, filter, rows } => {
                self.add_replacement(self.schema.get_table(table)?, filter.clone(), rows)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn add_replacement(
        &mut self,
        table: &'a TableSchema,
        filter: Record,
        rows: &[Record],
    ) -> Result<()> {
        let Selection { order, range, values } = table.select_rows(filter)?;
        self.add_range(table, order, range, false);
        for row in rows {
            let key = encode_row_key(table, row, &values)?;
            self.add_endpoints(table, &key)?;
            if let SortOrder::Index(_) = order {
                self.add_row(table, key, true);
            }
        }
        Ok(())
    }

    /// Adds what a mutation reads of a row that it has found at `key` of `order`.
    fn add_listed_row(
        &mut self,
        table: &'a TableSchema,
        order: SortOrder<'_>,
        key: &Bytes,
        is_detached: bool,
    ) -> Result<()> {
        if is_detached || matches!(order, SortOrder::Index(_)) {
            let key = order.to_primary_key(table, key)?;
            if is_detached {
                self.add_edges(table, &key);
            }
            self.add_row(table, key, true);
        }
        Ok(())
    }

    fn add_row(&mut self, table: &TableSchema, key: Bytes, needs_value: bool) {
        let kind = if needs_value { ReadKind::Value } else { ReadKind::Existence };
        self.reads.push(Read { tree: table.get_primary_tree(), key, kind });
    }

    fn add_range(
        &mut self,
        table: &'a TableSchema,
        order: SortOrder<'a>,
        KeyRange { start, end }: KeyRange,
        is_detached: bool,
    ) {
        let kind = ReadKind::Range { end, table, order, is_detached };
        self.reads.push(Read { tree: order.get_tree(table), key: start, kind });
    }

    fn add_edges(&mut self, nodes: &TableSchema, key: &[u8]) {
        for (edges, direction) in self.schema.list_incident_tables(nodes.id) {
            self.add_range(edges, SortOrder::Key(direction), KeyRange::with_prefix(key), false);
        }
    }

    fn add_endpoints(&mut self, table: &TableSchema, key: &Bytes) -> Result<()> {
        if let Some(endpoints) = table.endpoints {
            let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
            for (node_table, node_key) in [(endpoints.from, from), (endpoints.to, to)] {
                let (tree, key) =
                    (node_table.get_tree(Direction::Outgoing), key.slice_ref(node_key));
                self.reads.push(Read { tree, key, kind: ReadKind::FinalExistence });
            }
        }
        Ok(())
    }
}

/// Encodes the key of `row`, which has the `selected` values, without converting its other columns.
fn encode_row_key(table: &TableSchema, row: &Record, selected: &[(usize, Value)]) -> Result<Bytes> {
    let values = table.get_key_columns().iter().enumerate().map(|(position, column)| {
        let selected = selected.iter().find(|it| it.0 == position).map(|it| &it.1);
        let value = selected.or_else(|| row.get(&column.name)).unwrap_or(&column.default);
        table.convert_value(position, value.clone())
    });
    table.encode_key(&values.collect::<Result<Vec<_>>>()?)
}
