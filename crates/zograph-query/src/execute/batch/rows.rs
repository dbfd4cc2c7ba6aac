//! The conversions between batches and the rows of the plan's own operators.

use std::ops::Range;

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};

use super::{Batch, BatchExecution, Batches};
use crate::columnar::Vector;
use crate::execute::{Rows, stream_items};
use crate::plan::{Operator, Slot};

/// A batch of converted rows ends at this size.
const MAX_BATCH_BYTES: usize = 4 << 20;

impl<'a> BatchExecution<'a> {
    fn get_plan_operators(self) -> &'a [Operator] {
        &self.execution.plan.query.branches[self.run.branch_index].operators
    }

    /// Returns the rows that the `Slice` at `index` skips, and those that it takes at most.
    pub(super) fn get_slice_bounds(self, index: usize) -> (usize, usize) {
        self.execution
            .get_slice_bounds(&self.get_plan_operators()[index].step)
            .unwrap_or((0, usize::MAX))
    }

    pub(super) fn convert_to_rows(self, batches: Batches<'a>) -> Rows<'a> {
        let convert = move |batch: Batch| {
            stream_items((0..batch.length).map(move |index| {
                self.execution.state.scheduler.add_work(batch.vectors.len());
                self.create_row(&batch, index, batch.vectors.iter().map(|(slot, _)| *slot))
            }))
        };
        batches.map_ok(convert).try_flatten().boxed()
    }

    /// Runs the operators of the plan in `range` on the rows of `input`.
    pub(super) fn run_row_operators(
        self,
        input: Batches<'a>,
        range: Range<usize>,
        live: &'a [Slot],
    ) -> Batches<'a> {
        let (execution, operators) = (self.execution, self.get_plan_operators());
        let demand = execution.compute_demand(&operators[range.end..]);
        try_fn_stream(move |output| async move {
            let rows = execution.with_demand(demand).build_pipeline(
                &operators[range],
                self.convert_to_rows(input),
                None,
            );
            let mut rows = execution.attach_join_tables(rows).fuse();
            // Batches grow, so that a `LIMIT` soon after them stops the operators early.
            let mut max_length = demand.clamp(1, self.run.batch_row_count);
            loop {
                let (mut columns, mut length) = (vec![Vec::new(); live.len()], 0);
                let (mut reservation, mut byte_count) =
                    (execution.state.memory.create_reservation(), 0);
                while length < max_length
                    && byte_count < MAX_BATCH_BYTES
                    && let Some(mut row) = rows.try_next().await?
                {
                    for (column, &slot) in columns.iter_mut().zip(live) {
                        let value = row.get_mut(slot).map(std::mem::take).unwrap_or_default();
                        byte_count += execution.state.memory.track_value(&value)?;
                        column.push(value);
                    }
                    length += 1;
                }
                if length == 0 {
                    return Ok(());
                }
                reservation.grow(byte_count)?;
                let vectors = live
                    .iter()
                    .zip(columns)
                    .map(|(&slot, values)| (slot, Vector::from_values(values).into()));
                output.emit(Batch { length, vectors: vectors.collect() }).await;
                max_length = (2 * max_length).min(self.run.batch_row_count);
            }
        })
        .boxed()
    }
}
