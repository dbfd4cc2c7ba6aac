//! Concurrent reads ahead of a clause that writes.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use zograph_graph::Value as Stored;
use zograph_table::KeyRange;

use super::{Execution, Row, stream_items};
use crate::catalog::Table;
use crate::error::Result;
use crate::plan::{Branch, Step, Write};
use crate::value::Entity;

/// The rows of one run of a subquery for which its first write is prefetched.
const MAX_SUBQUERY_ROW_COUNT: usize = 16;

/// Divides the rows of a clause into rounds whose reads fit in the window of the prefetcher.
#[derive(Default)]
pub(super) struct PrefetchRounds {
    /// Known once a round has filled the window.
    max_row_count: Option<usize>,
}

impl PrefetchRounds {
    /// Starts the reads of `write` for the first `rows` at once, so that the serial pass finds their
    /// results, even if the block cache has evicted the blocks. Errors are left to that pass.
    /// Returns the number of rows that it should take before the next round, at least 1.
    pub(super) async fn prefetch_next<'a>(
        &mut self,
        execution: Execution<'a>,
        write: &'a Write,
        rows: &'a [Row],
    ) -> usize {
        let rows = &rows[..self.max_row_count.map_or(rows.len(), |count| count.min(rows.len()))];
        let (prefetcher, kept_count) =
            (&execution.transaction.create_prefetcher(), &AtomicUsize::new(0));
        let prefetch = |row: &'a Row| async move {
            let _ =
                Execution { is_prefetch: true, ..execution }.prefetch_row(write, row.clone()).await;
            let is_kept = prefetcher.get_window_usage() < 1.0;
            kept_count.fetch_add(is_kept.into(), Relaxed);
            Ok(Some(is_kept))
        };
        if prefetcher.get_window_usage() > 0.25 {
            prefetcher.advance_window();
        }
        prefetcher.set_recording(true);
        let results = execution.map_items(stream_items(rows), prefetch);
        let row_count =
            results.take_while(|it| std::future::ready(matches!(it, Ok(true)))).count().await;
        prefetcher.set_recording(false);
        if row_count < rows.len() {
            self.max_row_count = Some(kept_count.load(Relaxed) / 2 + 1);
        } else if prefetcher.get_window_usage() < 0.25 {
            self.max_row_count = self.max_row_count.map(|count| count.saturating_mul(2));
        }
        row_count.max(1)
    }
}

impl<'a> Execution<'a> {
    async fn prefetch_row(self, write: &'a Write, mut row: Row) -> Result<()> {
        match write {
            Write::Create(creation) => {
                for element in &creation.elements {
                    let (table, values) = self.build_new_row(element, false, &mut row).await?;
                    let key = table.encode_key(&values)?;
                    if !values[..table.key_column_count].contains(&Stored::Null) {
                        self.transaction.contains(table.get_primary_tree(), &key).await?;
                    }
                    row[element.slot] = Entity::new(table, key, None).into_value();
                }
            }
            Write::Merge { search, .. } => {
                _ = self.build_pipeline(search, stream_items([row]), None).try_next().await?
            }
            Write::Subquery(call) => {
                for branch in &call.query.branches {
                    self.prefetch_branch(branch, row.clone()).await?;
                }
            }
            Write::Set(assignments) => {
                for assignment in assignments {
                    self.find_row(self.evaluate(&assignment.target, &mut row).await?.to_entity()?)
                        .await?;
                    self.evaluate(&assignment.value, &mut row).await?;
                }
            }
            Write::Delete { targets, detach } => {
                for target in targets {
                    let value = self.evaluate(target, &mut row).await?;
                    self.prefetch_deletion(value.to_entity()?, *detach).await?;
                }
            }
        }
        Ok(())
    }

    /// Reads what `branch` reads for the row `outer`, up to and including its first write.
    fn prefetch_branch(self, branch: &'a Branch, outer: Row) -> BoxFuture<'a, Result<()>> {
        let first_write = branch.operators.iter().enumerate().find_map(|(index, operator)| {
            if let Step::Write(write) = &operator.step { Some((index, write)) } else { None }
        });
        let Some((index, write)) = first_write else { return std::future::ready(Ok(())).boxed() };
        self.with_demand(MAX_SUBQUERY_ROW_COUNT)
            .build_pipeline(&branch.operators[..index], stream_items([outer.clone()]), Some(&outer))
            .take(MAX_SUBQUERY_ROW_COUNT)
            .try_for_each(move |row| self.prefetch_row(write, row))
            .boxed()
    }

    async fn prefetch_deletion(self, entity: &Entity, detach: bool) -> Result<()> {
        if entity.row.get().is_none() {
            self.transaction.contains(entity.table.get_primary_tree(), &entity.key).await?;
        }
        let table: &Table = &entity.table;
        let orders = if detach {
            self.plan.catalog.schema.list_incident_tables(table.id)
        } else {
            Vec::new()
        };
        let trees: Vec<_> =
            orders.iter().map(|(edges, direction)| edges.get_tree(*direction)).collect();
        self.state.scheduler.add_work_and_yield(16 * trees.len()).await;
        let (prefetcher, range) =
            (self.transaction.create_prefetcher(), KeyRange::with_prefix(&entity.key));
        let probes = trees.into_iter().map(|tree| prefetcher.fetch_range(tree, &range));
        zograph_graph::run_concurrently(probes.collect::<Vec<_>>()).await?;
        Ok(())
    }
}
