//! `ORDER BY`. Equal rows keep their input order.

use std::cmp::Ordering;

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};
use itertools::Itertools;

use super::{Execution, Row, Rows};
use crate::plan::Slot;
use crate::value::order_values;

/// The rows sorted in one step. A sort cannot yield, so a large input is sorted in runs and merged.
pub(super) const RUN_ROWS: usize = 4_096;

/// A row, its input position, and the bytes counted for it.
type Entry = (Row, usize, usize);

fn compare_entries(keys: &[(Slot, bool)], left: &Entry, right: &Entry) -> Ordering {
    let mut orderings = keys.iter().map(|&(slot, is_descending)| {
        let ordering = order_values(&left.0[slot], &right.0[slot]);
        if is_descending { ordering.reverse() } else { ordering }
    });
    orderings.find(|ordering| ordering.is_ne()).unwrap_or_else(|| left.1.cmp(&right.1))
}

impl<'a> Execution<'a> {
    /// Sorts `input`. Only the first `limit` rows are needed, so a small limit bounds the memory.
    pub(super) fn sort_rows(
        self,
        mut input: Rows<'a>,
        keys: &'a [(Slot, bool)],
        limit: usize,
    ) -> Rows<'a> {
        try_fn_stream(move |output| async move {
            let mut reservation = self.state.memory.create_reservation();
            let (mut runs, mut run) = (Vec::new(), Vec::<Entry>::new());
            let (mut position, mut run_work) = (0, 0);
            loop {
                let row = input.try_next().await?;
                let is_last = row.is_none();
                if let Some(row) = row {
                    let byte_count = self.state.memory.track_values(&row)? + size_of::<Entry>();
                    reservation.grow(byte_count)?;
                    run_work +=
                        keys.iter().map(|&(slot, _)| row[slot].get_size() / 1_024).sum::<usize>()
                            + 1;
                    run.push((row, position, byte_count));
                    position += 1;
                }
                if run_work >= RUN_ROWS || is_last {
                    let compare = |left: &Entry, right: &Entry| compare_entries(keys, left, right);
                    if run.len() > limit {
                        run.select_nth_unstable_by(limit, compare);
                        reservation.shrink(run.drain(limit..).map(|entry| entry.2).sum());
                    }
                    self.state
                        .scheduler
                        .add_work_and_yield(2 * std::mem::take(&mut run_work))
                        .await;
                    if limit > RUN_ROWS || is_last {
                        run.sort_unstable_by(compare);
                        runs.push(std::mem::take(&mut run));
                    }
                }
                if is_last {
                    break;
                }
            }
            for (row, ..) in
                runs.into_iter().kmerge_by(|left, right| compare_entries(keys, left, right).is_lt())
            {
                self.state.scheduler.add_work_and_yield(2).await;
                output.emit(row).await;
            }
            Ok(())
        })
        .boxed()
    }
}
