//! `CALL { }`: runs a query for each input row, and appends its columns to that row.

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt, stream};
use indexmap::IndexSet;

use super::aggregate::copy_slots;
use super::concurrent::Items;
use super::write::Writer;
use super::{Execution, Row, Rows, stream_items};
use crate::error::Result;
use crate::plan::{Branch, SubqueryCall};
use crate::value::{GroupKey, Value};

/// Returns `outer` with the `values` of the columns of `call`.
fn append_columns(call: &SubqueryCall, mut outer: Row, values: Vec<Value>) -> Row {
    call.outputs.iter().zip(values).for_each(|(&slot, value)| outer[slot] = value);
    outer
}

impl<'a> Execution<'a> {
    /// Applies a subquery that does not write to the rows of `input`.
    pub(super) fn call_subquery(self, call: &'a SubqueryCall, input: Rows<'a>) -> Rows<'a> {
        if !call.is_correlated && !call.is_random && !call.outputs.is_empty() {
            return self.call_uncorrelated_subquery(call, input);
        }
        self.flat_map_items(input, move |row: Row| async move {
            if call.outputs.is_empty() {
                return Ok(stream_items([row]));
            }
            let results = self.open_subquery(call, row.clone()).await?;
            Ok(results.map_ok(move |values| append_columns(call, row.clone(), values)).boxed())
        })
    }

    /// The first input row, which may be the only one, runs the subquery. The second also caches
    /// its result for the others, unless that would take too much memory.
    fn call_uncorrelated_subquery(self, call: &'a SubqueryCall, mut input: Rows<'a>) -> Rows<'a> {
        try_fn_stream(move |output| async move {
            let (memory, mut cache, mut run_count) = (&self.state.memory, None::<Vec<Vec<_>>>, 0);
            let mut reservation = memory.create_reservation();
            while let Some(row) = input.try_next().await? {
                if let Some(results) = &cache {
                    for values in results {
                        self.state.scheduler.add_work_and_yield(1 + row.len() / 32).await;
                        output.emit(append_columns(call, row.clone(), values.clone())).await;
                    }
                    continue;
                }
                run_count += 1;
                cache = (run_count == 2).then(Vec::new);
                let mut results = self.open_subquery(call, row.clone()).await?;
                while let Some(values) = results.try_next().await? {
                    if cache.take_if(|_| memory.is_half_used()).is_some() {
                        reservation = memory.create_reservation();
                    }
                    if let Some(cache) = &mut cache {
                        reservation.grow(memory.track_values(&values)?)?;
                        cache.push(values.clone());
                    }
                    output.emit(append_columns(call, row.clone(), values)).await;
                }
            }
            Ok(())
        })
        .boxed()
    }

    /// Returns the values of the columns of `call` for the row `outer`.
    async fn open_subquery(
        self,
        call: &'a SubqueryCall,
        outer: Row,
    ) -> Result<Items<'a, Vec<Value>>> {
        let open_branch = move |branch: &'a Branch| {
            self.build_pipeline(&branch.operators, stream_items([outer.clone()]), Some(&outer))
                .map_ok(|row| copy_slots(&row, &branch.outputs).0)
        };
        let mut results = stream::iter(&call.query.branches).flat_map(open_branch).boxed();
        if call.query.is_distinct {
            let (mut seen, mut reservation) =
                (IndexSet::new(), self.state.memory.create_reservation());
            let filter = move |values: Vec<Value>| {
                let is_new = self.insert_key(&mut seen, GroupKey(values.clone()), &mut reservation);
                std::future::ready(is_new.map(|is_new| is_new.then_some(values)))
            };
            results = results.try_filter_map(filter).boxed();
        }
        if call.is_optional {
            let mut remainder = results.fuse();
            let first = remainder.try_next().await?;
            let first = first.unwrap_or_else(|| vec![Value::Null; call.outputs.len()]);
            results = stream_items([first]).chain(remainder).boxed();
        }
        Ok(results)
    }
}

impl<'a> Writer<'a, '_> {
    /// Runs a subquery that writes for the row `outer`, and returns the rows that replace `outer`.
    pub(super) async fn apply_subquery(
        &mut self,
        call: &'a SubqueryCall,
        outer: &Row,
    ) -> Result<Vec<Row>> {
        let (mut rows, mut seen) = (Vec::new(), IndexSet::new());
        let mut reservation = self.get_execution().state.memory.create_reservation();
        for branch in &call.query.branches {
            let input = self.apply_writes(&branch.operators, outer).await?;
            let execution = self.get_execution();
            let mut results =
                execution.build_outermost_pipeline(input.operators, input.rows, outer);
            while let Some(row) = results.try_next().await? {
                let key = copy_slots(&row, &branch.outputs);
                let values = key.0.clone();
                if !values.is_empty()
                    && (!call.query.is_distinct
                        || execution.insert_key(&mut seen, key, &mut reservation)?)
                {
                    let row = append_columns(call, outer.clone(), values);
                    reservation.grow(execution.state.memory.track_values(&row)?)?;
                    rows.push(row);
                }
            }
        }
        if rows.is_empty() && (call.is_optional || call.outputs.is_empty()) {
            rows.push(outer.clone());
        }
        Ok(rows)
    }
}
