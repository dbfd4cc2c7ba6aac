//! Evaluation of a whole commit, with all its cold reads in flight at once.
//!
//! Mutations apply one after another, so 2,000 cold keys would cost 2,000 round trips to the
//! store. The first read that has to wait starts a concurrent pass that loads every key of the
//! commit into the cache. A commit whose data is cached never starts that pass.

use std::{future::pending, pin::pin};

use bytes::Bytes;
use futures::future::{Either, select};
use zograph_commit::{Result, Transaction};
use zograph_table::{KeyRange, TreeId};

use crate::{
    Direction, Graph, Mutation, MutationBatch, Record, Schema, TableSchema, run_sorted_lookups,
    sort_order::Selection,
};

/// The most entries that a range prefetch loads. A longer range is read ahead by its scanner.
const PREFETCH_ROW_COUNT: usize = 64;

/// Applies the [`MutationBatch`] in `encoded_batch`, checks the constraints, and returns the names
/// of the changed tables.
pub async fn evaluate_batch(
    encoded_batch: &[u8],
    transaction: &mut Transaction,
) -> Result<Vec<String>> {
    // It shares the time slice, so an evaluation that only yields does not start it.
    let reader = transaction.create_reader();
    let evaluation = pin!(async {
        let mut graph = Graph::open(transaction).await?;
        graph.apply_batch(MutationBatch::decode(encoded_batch)?).await?;
        graph.finish().await
    });
    let prefetch = pin!(async {
        // The evaluation repeats any read that fails here, and reports the error.
        _ = Box::pin(prefetch_batch(encoded_batch, &reader)).await;
        pending().await
    });
    // `select` polls its first argument first.
    let (Either::Left((result, _)) | Either::Right((result, _))) =
        select(evaluation, prefetch).await;
    result
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Read {
    Key(TreeId, Bytes),
    Range(TreeId, Bytes, Option<Bytes>),
}

impl Read {
    fn from_range(tree: TreeId, range: KeyRange) -> Self {
        Self::Range(tree, range.start, range.end)
    }
}

async fn prefetch_batch(encoded_batch: &[u8], transaction: &Transaction) -> Result<()> {
    let schema = Schema::read(transaction).await?;
    let batch = MutationBatch::decode(encoded_batch)?;
    let mut reads = Vec::new();
    let guards = batch.preconditions.into_iter().map(|guard| Mutation::Update {
        table: guard.table,
        key: guard.key,
        set: Record::default(),
        increment: Record::default(),
    });
    for mutation in guards.chain(batch.mutations) {
        // A mutation that fails against the initial schema may follow a schema change.
        _ = list_reads(&schema, mutation, &mut reads);
    }
    reads.sort_unstable();
    reads.dedup();
    let reads = &reads;
    let fetch = |position: usize| async move {
        match &reads[position] {
            Read::Key(tree, key) => transaction.get(*tree, key).await.map(drop),
            Read::Range(tree, start, end) => {
                let range = KeyRange { start: start.clone(), end: end.clone() };
                transaction.scan(*tree, range, PREFETCH_ROW_COUNT).await.map(drop)
            }
        }
    };
    run_sorted_lookups(reads.len(), fetch).await.map(drop)
}

fn list_reads(schema: &Schema, mutation: Mutation, reads: &mut Vec<Read>) -> Result<()> {
    match mutation {
        Mutation::Upsert { table, row }
        | Mutation::Insert { table, row }
        | Mutation::InsertIfAbsent { table, row } => {
            let table = schema.get_table(&table)?;
            let key = table.encode_key(&table.convert_row(row)?)?;
            list_endpoint_reads(table, &key, reads)?;
            // Even an upsert needs to know whether the row exists, for the counts of the commit.
            reads.push(Read::Key(table.get_primary_tree(), key));
        }
        Mutation::Update { table, key, .. } => {
            let table = schema.get_table(&table)?;
            reads.push(Read::Key(table.get_primary_tree(), table.convert_key(key)?));
        }
        Mutation::Delete { table, key, .. } => {
            let table = schema.get_table(&table)?;
            let key = table.convert_key(key)?;
            for (edge_table, direction) in schema.list_incident_tables(table.id) {
                let tree = edge_table.get_tree(direction);
                reads.push(Read::from_range(tree, KeyRange::with_prefix(&key)));
            }
            for owned in schema.list_owned_tables(table.id) {
                if let Some(order) = owned.find_owner_order() {
                    reads.push(Read::from_range(order.get_tree(owned), order.get_range(&key)));
                }
            }
            reads.push(Read::Key(table.get_primary_tree(), key));
        }
        Mutation::ReplaceEdges { table, from, to, rows } => {
            let table = schema.get_table(&table)?;
            list_replacement_reads(table, table.convert_endpoints(from, to)?, rows, reads)?;
        }
        Mutation::ReplaceRows { table, filter, rows } => {
            list_replacement_reads(schema.get_table(&table)?, filter, rows, reads)?;
        }
        _ => {}
    }
    Ok(())
}

fn list_replacement_reads(
    table: &TableSchema,
    filter: Record,
    rows: Vec<Record>,
    reads: &mut Vec<Read>,
) -> Result<()> {
    let Selection { order, range, values } = table.select_rows(filter)?;
    let tree = order.get_tree(table);
    reads.push(Read::from_range(tree, range));
    for key in table.encode_replacements(&values, rows)?.into_keys() {
        list_endpoint_reads(table, &key, reads)?;
        if let crate::SortOrder::Index(_) = order {
            reads.push(Read::Key(table.get_primary_tree(), key));
        }
    }
    Ok(())
}

fn list_endpoint_reads(table: &TableSchema, key: &Bytes, reads: &mut Vec<Read>) -> Result<()> {
    if let Some(endpoints) = table.endpoints {
        let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
        for (node_table, node_key) in [(endpoints.from, from), (endpoints.to, to)] {
            reads
                .push(Read::Key(node_table.get_tree(Direction::Outgoing), key.slice_ref(node_key)));
        }
    }
    Ok(())
}
