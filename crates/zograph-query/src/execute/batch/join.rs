//! The rows that a program computes once, and the joins with them.

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};
use std::sync::OnceLock;

use super::{Batch, BatchExecution, Batches, Extension};
use crate::error::Result;
use crate::execute::join_table::JoinTable;
use crate::execute::stream_items;
use crate::memory::Reservation;
use crate::plan::Slot;
use crate::plan::batch::{Build, VectorExpression};
use crate::value::Coercion;

pub(super) struct BuildResult {
    /// In the order of the scan.
    ids: Vec<u32>,
    /// `None` without keys, or if they cannot be hashed.
    table: Option<JoinTable<u32>>,
    members: OnceLock<Vec<bool>>,
    _reservation: Reservation,
}

impl BuildResult {
    /// Returns whether each ID, up to the greatest, is in the build.
    pub(super) fn get_members(&self) -> &[bool] {
        self.members.get_or_init(|| {
            let mut members = vec![false; self.ids.iter().max().map_or(0, |&id| id as usize + 1)];
            self.ids.iter().for_each(|&id| members[id as usize] = true);
            members
        })
    }
}

impl<'a> BatchExecution<'a> {
    pub(super) async fn run_build(self, build: &'a Build) -> Result<BuildResult> {
        let (memory, mut ids) = (&self.execution.state.memory, Vec::new());
        let mut reservation = memory.create_reservation();
        let mut table = (!build.keys.is_empty()).then(|| JoinTable::new(build.keys.len(), memory));
        let mut batches =
            self.run_operators(&build.operators, stream_items([Batch::with_length(1)]));
        while let Some(batch) = batches.try_next().await? {
            let own_ids = batch.get_ids(build.slot);
            reservation.grow(2 * size_of_val(&*own_ids))?;
            ids.extend(&*own_ids);
            let (keys, _reservation) = self.evaluate_all(build.keys.iter(), &batch).await?;
            for (row, &id) in own_ids.iter().enumerate() {
                let Some(own_table) = &mut table else { break };
                if !own_table.insert_row(
                    keys.iter().map(|key| key.get_value(row)),
                    id,
                    size_of::<(u32, Option<u32>)>(),
                )? {
                    table = None;
                }
            }
            self.add_rows(batch.length * 16 * keys.len()).await;
        }
        Ok(BuildResult { ids, table, members: OnceLock::new(), _reservation: reservation })
    }

    pub(super) fn join_build(
        self,
        mut input: Batches<'a>,
        slot: Slot,
        build: usize,
        keys: &'a [(VectorExpression, Coercion)],
        live: &'a [Slot],
    ) -> Batches<'a> {
        let (build, max_count) = (self.run.get_build(build), self.run.batch_row_count);
        try_fn_stream(move |output| async move {
            let mut extension = Extension::new([slot]);
            while let Some(batch) = input.try_next().await? {
                let (vectors, _reservation) =
                    self.evaluate_all(keys.iter().map(|(key, _)| key), &batch).await?;
                let is_open = self.select_open_rows(&batch);
                for row in 0..batch.length as u32 {
                    let values = vectors
                        .iter()
                        .zip(keys)
                        .map(|(it, (_, coercion))| (it.get_value(row as usize), *coercion));
                    let chain = build.table.as_ref().and_then(|table| {
                        let mut index = table.find_chain(values)?;
                        Some(std::iter::from_fn(move || table.advance_chain(&mut index)))
                    });
                    let all_ids = if chain.is_none() { build.ids.as_slice() } else { &[] };
                    for &id in chain.into_iter().flatten().chain(all_ids) {
                        if !is_open(row) {
                            break;
                        }
                        extension.push(row, [id]);
                        if extension.rows.len() == max_count {
                            output.emit(extension.take_batch(&batch, live, self.graph)).await;
                        }
                    }
                }
                if let Some(last) = extension.take_batch(&batch, live, self.graph).into_option() {
                    output.emit(last).await;
                }
                self.add_rows(batch.length * 16 * keys.len()).await;
            }
            Ok(())
        })
        .boxed()
    }
}
