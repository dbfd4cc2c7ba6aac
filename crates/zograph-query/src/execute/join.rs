//! Hash joins.
//!
//! A hash table only narrows a scan to the rows that can match, in the order of the scan. A filter
//! after it checks the equalities. So an input row can always scan instead, with the same result,
//! and does if it is the first, if the table does not fit in memory, or if the comparison would
//! convert the scanned values or fail.

use std::collections::HashMap;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::channel::oneshot;
use futures::future::Shared;
use futures::stream::{self, FuturesUnordered};
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;

use super::join_table::JoinTable;
use super::{Execution, Row, Rows};
use crate::error::Result;
use crate::plan::Join;
use crate::value::{CompactId, Entity, Value};

/// The sender is dropped if there can be no table.
type TableSender = oneshot::Sender<Arc<JoinTable<CompactId>>>;
type PendingTable = Shared<oneshot::Receiver<Arc<JoinTable<CompactId>>>>;

/// The hash tables of the pipeline that is being polled. They are absent while a clause writes.
#[derive(Default)]
pub(super) struct JoinTables(Mutex<Option<Registry>>);

#[derive(Default)]
struct Registry {
    /// By the address of the join; `None` after the first input row.
    tables: HashMap<usize, Option<PendingTable>>,
    requests: Vec<(Arc<Join>, TableSender)>,
}

impl JoinTables {
    /// Returns the table of `join`, except to its first input row, which may be the only one.
    fn request_table(&self, join: &Arc<Join>) -> Option<PendingTable> {
        let mut registry = self.0.lock();
        let Registry { tables, requests } = registry.as_mut()?;
        let start_build = || {
            let (sender, receiver) = oneshot::channel();
            requests.push((Arc::clone(join), sender));
            receiver.shared()
        };
        let entry = tables.entry(Arc::as_ptr(join).addr());
        entry.and_modify(|table| _ = table.get_or_insert_with(start_build)).or_default().clone()
    }

    fn take_requests(&self) -> Vec<(Arc<Join>, TableSender)> {
        self.0.lock().as_mut().map(|it| std::mem::take(&mut it.requests)).unwrap_or_default()
    }

    fn swap_registry(&self, registry: &mut Option<Registry>) {
        std::mem::swap(&mut *self.0.lock(), registry);
    }
}

impl<'a> Execution<'a> {
    /// Builds the hash tables that the operators of the outermost pipeline `rows` request. No
    /// operator builds one itself: it might not be polled again while others wait for the table.
    pub(super) fn attach_join_tables(self, mut rows: Rows<'a>) -> Rows<'a> {
        if !self.plan.allocator.has_join {
            return rows;
        }
        // A program can chain several such pipelines, so each has its own registry. That is dropped
        // with the pipeline, before a write can outdate its tables.
        let (join_tables, mut registry) = (&self.state.join_tables, Some(Registry::default()));
        let mut builds = FuturesUnordered::new();
        let build = move |(join, sender): (Arc<Join>, TableSender)| async move {
            // After a failure the input rows scan, and meet the error only if it concerns them.
            if let Ok(Some(table)) = self.build_join_table(&join).await {
                let _ = sender.send(Arc::new(table));
            }
        };
        let poll_row = stream::poll_fn(move |context| {
            join_tables.swap_registry(&mut registry);
            let row = rows.poll_next_unpin(context);
            // The conditions of a build can have a subquery that requests another table.
            let mut has_polled = false;
            while row.is_pending() {
                let requests = join_tables.take_requests();
                if std::mem::replace(&mut has_polled, true) && requests.is_empty() {
                    break;
                }
                builds.extend(requests.into_iter().map(build));
                while let Poll::Ready(Some(())) = builds.poll_next_unpin(context) {}
            }
            join_tables.swap_registry(&mut registry);
            row
        });
        poll_row.boxed()
    }

    /// Returns `None` if the keys cannot be hashed, or the query has too little memory left.
    async fn build_join_table(self, join: &'a Join) -> Result<Option<JoinTable<CompactId>>> {
        let mut table = JoinTable::new(join.keys.len(), &self.state.memory);
        let execution = self.with_demand(usize::MAX);
        let rows = execution.open_scan(join.slot, &join.accesses, true, self.create_row()).await?;
        let mut rows = execution.map_items(rows, move |mut row| async move {
            let mut values = Vec::with_capacity(join.keys.len());
            for key in &join.keys {
                values.push(self.evaluate(&key.build, &mut row).await?);
            }
            Ok(Some((CompactId::new(row[join.slot].to_entity()?), values)))
        });
        while let Some((id, values)) = rows.try_next().await? {
            self.state.scheduler.add_bytes(values.iter().map(Value::get_size).sum());
            let id_bytes = id.get_entry_size();
            if self.state.memory.is_half_used() || !table.insert_row(values, id, id_bytes)? {
                return Ok(None);
            }
        }
        Ok(Some(table))
    }

    /// Returns the index of the first entry that can match `row`, if any. The outer `None` says
    /// that only a comparison with every row gives the result or the error.
    async fn probe_table(
        self,
        join: &'a Join,
        table: &JoinTable<CompactId>,
        row: &mut Row,
    ) -> Option<Option<u32>> {
        let mut values = Vec::with_capacity(join.keys.len());
        for key in &join.keys {
            let value = self.evaluate(&key.probe, row).await.ok()?;
            self.state.scheduler.add_bytes(value.get_size());
            values.push((value, key.coercion));
        }
        table.find_chain(values)
    }

    /// Returns a copy of `row` for each scanned row that can match it.
    pub(super) async fn open_join(self, join: &'a Arc<Join>, mut row: Row) -> Result<Rows<'a>> {
        if let Some(table) = self.state.join_tables.request_table(join)
            && let Ok(table) = table.await
            && let Some(mut next_index) = self.probe_table(join, &table, &mut row).await
        {
            let list_matches = std::iter::from_fn(move || {
                let id = table.advance_chain(&mut next_index)?;
                let table = &self.plan.catalog.tables[id.get_table()];
                let mut output = row.clone();
                output[join.slot] =
                    Entity::new(table, Bytes::copy_from_slice(id.get_key()), None).into_value();
                Some(Ok(output))
            });
            return Ok(stream::iter(list_matches).boxed());
        }
        self.open_scan(join.slot, &join.accesses, true, row).await
    }
}
