//! Concurrent reads ahead of a clause that writes.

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

impl<'a> Execution<'a> {
    /// Starts the reads of a clause for all its rows at once, so that the serial pass finds their
    /// results, even if the block cache has evicted the blocks. Errors are left to that pass.
    pub(super) async fn prefetch_write(self, write: &'a Write, rows: &'a [Row]) {
        let prefetch = move |row: &'a Row| async move {
            let _ = Self { is_prefetch: true, ..self }.prefetch_row(write, row.clone()).await;
            Ok(None::<()>)
        };
        let prefetcher = self.transaction.create_prefetcher();
        if prefetcher.get_window_usage() > 0.5 {
            prefetcher.advance_window();
        }
        prefetcher.set_recording(true);
        self.map_items(stream_items(rows), prefetch).next().await;
        prefetcher.set_recording(false);
    }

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
