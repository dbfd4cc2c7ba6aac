//! Operators that run others for each input row: `OPTIONAL MATCH`, subqueries and choices.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use async_fn_stream::try_fn_stream;
use futures::{StreamExt, TryStreamExt};

use super::{Batch, BatchExecution, Batches};
use crate::columnar::{NULL_INDEX, Vector};
use crate::error::Result;
use crate::execute::loops::ListBuilder;
use crate::execute::pipeline::SAMPLE_ROW_COUNTS;
use crate::execute::stream_items;
use crate::parse::ast::SubqueryKind;
use crate::plan::Slot;
use crate::plan::batch::{BatchOperators, BatchStep, PARENT, WEIGHT};
use crate::plan::source::find_source_branch;
use crate::value::Value;
use crate::value::operators::create_overflow_error;

impl<'a> BatchExecution<'a> {
    /// Runs `operators` on the `inputs` of `batch`. The [`PARENT`] of their rows ascends.
    fn run_nested(
        self,
        operators: &'a BatchOperators,
        batch: &Batch,
        inputs: &[Slot],
    ) -> Batches<'a> {
        let mut input = batch.clone().keep_slots(inputs);
        input.set_vector(PARENT, Vector::from_integers((0..batch.length as i64).collect()));
        self.build_pipeline(operators, stream_items([input]))
    }

    pub(super) fn match_optionally(
        self,
        mut input: Batches<'a>,
        operators: &'a BatchOperators,
        inputs: &'a [Slot],
        outputs: &'a [Slot],
        live: &'a [Slot],
    ) -> Batches<'a> {
        try_fn_stream(move |output| async move {
            while let Some(batch) = input.try_next().await? {
                let mut matches =
                    Self { satisfied: &[], ..self }.run_nested(operators, &batch, inputs);
                let mut next_row = 0;
                while let Some(inner) = matches.try_next().await? {
                    let (mut rows, mut inner_rows) = (Vec::new(), Vec::new());
                    for (inner_row, &parent) in (0..).zip(&*inner.get_integers(PARENT, 0)) {
                        rows.extend(next_row..parent as u32);
                        inner_rows.resize(rows.len(), NULL_INDEX);
                        rows.push(parent as u32);
                        inner_rows.push(inner_row);
                        next_row = parent as u32 + 1;
                    }
                    let mut joined = batch.select_rows(&rows, live);
                    joined.vectors.extend(inner.select_rows(&inner_rows, outputs).vectors);
                    if live.contains(&WEIGHT) {
                        joined.multiply_weights(
                            inner
                                .select_rows(&inner_rows, &[WEIGHT])
                                .get_integers(WEIGHT, 1)
                                .into_owned(),
                        )?;
                    }
                    output.emit(joined).await;
                }
                if let Some(unmatched) =
                    batch.slice_rows(next_row as usize, batch.length).into_option()
                {
                    output.emit(unmatched.keep_slots(live)).await;
                }
            }
            Ok(())
        })
        .boxed()
    }

    pub(super) async fn evaluate_subquery(
        self,
        kind: SubqueryKind,
        operators: &'a BatchOperators,
        output: Option<Slot>,
        batch: &Batch,
        inputs: &[Slot],
    ) -> Result<Vector> {
        if inputs.is_empty() && batch.length > 1 {
            let single = Box::pin(self.evaluate_subquery(
                kind,
                operators,
                output,
                &Batch::with_length(1),
                inputs,
            ))
            .await?;
            return Ok(Vector::Constant(single.get_value(0)));
        }
        let flag_count = if kind == SubqueryKind::Exists { batch.length } else { 0 };
        let satisfied: Vec<_> = (0..flag_count).map(|_| AtomicBool::new(false)).collect();
        let mut counts = vec![0i64; batch.length];
        let mut lists: Vec<_> = (0..batch.length)
            .map_while(|_| output.map(|_| ListBuilder::new(self.execution)))
            .collect();
        let mut matches =
            BatchExecution { satisfied: &satisfied, ..self }.run_nested(operators, batch, inputs);
        while let Some(inner) = matches.try_next().await? {
            let (parents, weights) = (inner.get_integers(PARENT, 0), inner.get_integers(WEIGHT, 1));
            for (row, parent) in parents.iter().map(|&parent| parent as usize).enumerate() {
                match output {
                    Some(slot) => lists[parent].push(inner.get_vector(slot).get_value(row))?,
                    None if kind == SubqueryKind::Exists => satisfied[parent].store(true, Relaxed),
                    None => {
                        counts[parent] = counts[parent]
                            .checked_add(weights[row])
                            .ok_or_else(create_overflow_error)?
                    }
                }
            }
        }
        Ok(match kind {
            SubqueryKind::Exists => {
                Vector::from_truths(satisfied.iter().map(|it| Some(it.load(Relaxed))))
            }
            SubqueryKind::Count => Vector::from_integers(counts),
            SubqueryKind::Collect => Vector::Values(
                lists
                    .into_iter()
                    .map(|list| Value::create_list(list.values))
                    .collect::<Result<_>>()?,
            ),
        })
    }

    /// Counts the rows of `step` for each row of `batch`, up to its element of `max_counts`.
    async fn count_first_rows(
        self,
        step: &'a BatchStep,
        batch: &Batch,
        max_counts: &[usize],
    ) -> Result<Vec<usize>> {
        let mut counts = Vec::with_capacity(batch.length);
        match step {
            BatchStep::Scan(scan) if scan.inputs.is_empty() => {
                let max_count = max_counts.iter().copied().max().unwrap_or(0);
                counts.resize(batch.length, self.count_ids(scan, batch, 0, max_count).await?);
            }
            BatchStep::Scan(scan) => {
                for (row, &max_count) in max_counts.iter().enumerate() {
                    counts.push(self.count_ids(scan, batch, row, max_count).await?);
                }
            }
            BatchStep::Expand(expansion) => {
                counts.extend(self.count_edges(batch, expansion).into_iter().map(|it| it as usize))
            }
            _ => unreachable!("an alternative starts with a scan or an expansion"),
        }
        Ok(counts.into_iter().zip(max_counts).map(|(count, &max)| count.min(max)).collect())
    }

    /// Returns the index of the alternative that the executor of single rows takes for each row.
    /// It counts in the same rounds, so the cost follows the alternative that has fewer rows.
    pub(super) async fn choose_alternatives(
        self,
        [first, second]: &'a [BatchStep; 2],
        batch: &Batch,
    ) -> Result<Vec<usize>> {
        let source_branch = match first {
            BatchStep::Scan(scan) => find_source_branch(&scan.accesses),
            _ => None,
        };
        if let Some(choice) = self.execution.find_earlier_choice(source_branch) {
            return Ok(vec![choice; batch.length]);
        }
        let mut choices = vec![None; batch.length];
        for max_count in SAMPLE_ROW_COUNTS {
            let max_counts: Vec<_> =
                choices.iter().map(|it| if it.is_none() { max_count } else { 0 }).collect();
            let first_counts = self.count_first_rows(first, batch, &max_counts).await?;
            let second_counts = self.count_first_rows(second, batch, &first_counts).await?;
            for (choice, (first, second)) in
                choices.iter_mut().zip(first_counts.into_iter().zip(second_counts))
            {
                if second < max_count {
                    choice.get_or_insert(usize::from(second < first));
                }
            }
            if choices.iter().all(Option::is_some) {
                break;
            }
        }
        let choices: Vec<_> = choices.into_iter().map(|choice| choice.unwrap_or(0)).collect();
        choices.first().inspect(|&&choice| self.execution.record_choice(source_branch, choice));
        Ok(choices)
    }

    pub(super) fn run_alternatives(
        self,
        mut input: Batches<'a>,
        first_steps: &'a [BatchStep; 2],
        alternatives: &'a [BatchOperators; 2],
    ) -> Batches<'a> {
        try_fn_stream(move |output| async move {
            while let Some(batch) = input.try_next().await? {
                let mut start = 0;
                for choices in self
                    .choose_alternatives(first_steps, &batch)
                    .await?
                    .chunk_by(|left, right| left == right)
                {
                    let rows = batch.slice_rows(start, start + choices.len());
                    start += choices.len();
                    let mut results =
                        self.build_pipeline(&alternatives[choices[0]], stream_items([rows]));
                    while let Some(result) = results.try_next().await? {
                        output.emit(result).await;
                    }
                }
            }
            Ok(())
        })
        .boxed()
    }
}
