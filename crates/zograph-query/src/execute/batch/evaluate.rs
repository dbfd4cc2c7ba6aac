//! Evaluation of expressions for a batch. The functions on values define every result; an operand
//! is evaluated for exactly the rows for which the evaluator of single rows would need it.

use std::sync::Arc;

use async_fn_stream::try_fn_stream;
use bytes::Bytes;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt};
use smallvec::SmallVec;
use zograph_graph::ScalarType;

use super::kernels::{apply_kernel, list_rows, list_true_rows};
use super::{Batch, BatchExecution, Batches};
use crate::columnar::{Codebook, NULL_INDEX, Scalars, Vector};
use crate::error::{Result, WithSpan};
use crate::execute::stream_items;
use crate::memory::Reservation;
use crate::parse::ast::BinaryOperator;
use crate::plan::batch::{VectorExpression, VectorKind};
use crate::plan::{Expression, Kind, Slot};
use crate::value::operators::apply_binary;
use crate::value::{Entity, Value};

type Operands = SmallVec<[Arc<Vector>; 3]>;

/// Returns the distinct codes of the only operand that is not constant, if it has few, as the first
/// row of each and as the index of each row's among those.
fn find_distinct_rows(operands: &[Arc<Vector>], length: usize) -> Option<(Vec<u32>, Vec<u32>)> {
    let mut varying = operands.iter().filter(|it| !matches!(***it, Vector::Constant(_)));
    let (Vector::Coded(Codebook::Texts(dictionary), codes), None) =
        (&**varying.next()?, varying.next())
    else {
        return None;
    };
    let code_count = Some(dictionary.get_length()).filter(|&count| count < length)?;
    let (mut first_rows, mut by_code) = (Vec::new(), vec![NULL_INDEX; code_count + 1]);
    let indexes = (0..).zip(codes).map(|(row, &code)| {
        let index = &mut by_code[code_count.min(code as usize)];
        if *index == NULL_INDEX {
            *index = first_rows.len() as u32;
            first_rows.push(row);
        }
        *index
    });
    let indexes = indexes.collect();
    Some((first_rows, indexes))
}

impl<'a> BatchExecution<'a> {
    pub(super) fn evaluate<'b>(
        self,
        expression: &'a VectorExpression,
        batch: &'b Batch,
    ) -> BoxFuture<'b, Result<Arc<Vector>>>
    where
        'a: 'b,
    {
        match expression.kind {
            VectorKind::Variable { slot, .. } => {
                std::future::ready(Ok(Arc::clone(batch.get_vector(slot)))).boxed()
            }
            _ => self
                .compute_vector(expression, batch)
                .map(|result| result.map(Arc::new).with_span(expression.span))
                .boxed(),
        }
    }

    /// Also returns the reservation of the results.
    pub(super) async fn evaluate_all(
        self,
        expressions: impl Iterator<Item = &'a VectorExpression>,
        batch: &Batch,
    ) -> Result<(Operands, Reservation)> {
        let (mut vectors, mut reservation) =
            (Operands::new(), self.execution.state.memory.create_reservation());
        for expression in expressions {
            let vector = self.evaluate(expression, batch).await?;
            reservation.grow(self.measure_vector(&vector)?)?;
            vectors.push(vector);
        }
        Ok((vectors, reservation))
    }

    pub(super) async fn test_predicate(
        self,
        predicate: &'a VectorExpression,
        batch: &Batch,
    ) -> Result<Vec<Option<bool>>> {
        match &*self.evaluate(predicate, batch).await? {
            Vector::Scalars(Scalars { scalar_type: ScalarType::Bool, bits, nulls }) => {
                let mut truths: Vec<_> = bits.iter().map(|&bits| Some(bits != 0)).collect();
                truths
                    .iter_mut()
                    .zip(nulls)
                    .for_each(|(truth, &is_null)| *truth = truth.filter(|_| !is_null));
                Ok(truths)
            }
            other => (0..batch.length)
                .map(|row| other.get_value(row).to_truth().with_span(predicate.span))
                .collect(),
        }
    }

    async fn compute_vector(
        self,
        expression: &'a VectorExpression,
        batch: &Batch,
    ) -> Result<Vector> {
        let (operands, length) = (expression.operands.as_slice(), batch.length);
        self.add_rows(length).await;
        match &expression.kind {
            VectorKind::Connective { is_conjunction } => {
                Box::pin(self.evaluate_connective(*is_conjunction, operands, batch)).await
            }
            VectorKind::Case => Box::pin(self.evaluate_case(operands, batch)).await,
            VectorKind::Not => Ok(Vector::from_truths(
                self.test_predicate(&operands[0], batch)
                    .await?
                    .into_iter()
                    .map(|it| it.map(|truth| !truth)),
            )),
            VectorKind::Subquery { kind, operators, output } => {
                Box::pin(self.evaluate_subquery(
                    *kind,
                    operators,
                    *output,
                    batch,
                    &expression.inputs,
                ))
                .await
            }
            kind => {
                let (vectors, _reservation) = self.evaluate_all(operands.iter(), batch).await?;
                Box::pin(self.apply_to_vectors(kind, operands, &vectors, length)).await
            }
        }
    }

    async fn apply_to_vectors(
        self,
        kind: &'a VectorKind,
        operands: &[VectorExpression],
        vectors: &[Arc<Vector>],
        length: usize,
    ) -> Result<Vector> {
        let execution = self.execution;
        vectors.iter().for_each(|vector| vector.prefetch_texts());
        let apply_strict = |expression: &Expression, values: &[Value]| match &expression.kind {
            Kind::Strict(operation) => {
                execution.apply_operation(operation, &expression.operands, values)
            }
            _ => unreachable!("the expression is not strict"),
        };
        match (kind, vectors.iter().map(|it| &**it).collect::<SmallVec<[_; 3]>>().as_slice()) {
            (
                VectorKind::Property { columns, .. },
                [Vector::Coded(Codebook::Entities(graph), ids)],
            ) => Ok(graph.read_columns(columns, ids)),
            (VectorKind::Property { expression, .. }, _) => {
                self.evaluate_rows(expression, &operands[0].inputs, vectors, length).await
            }
            (VectorKind::Rows { expression, slots }, _) => {
                self.evaluate_rows(expression, slots, vectors, length).await
            }
            (VectorKind::InBuild(build), [Vector::Coded(_, ids)]) => {
                let members = &self.run.get_build(*build).members;
                Ok(Vector::from_truths(ids.iter().map(|&id| Some(members.contains(id)))))
            }
            (VectorKind::IsNull { is_negated }, _) => Ok(Vector::from_truths(
                (0..length).map(|row| Some(vectors[0].is_null(row) != *is_negated)),
            )),
            (VectorKind::OfTable(expression), [Vector::Coded(Codebook::Entities(graph), ids)]) => {
                let (tables, indexes) = graph.find_tables(ids);
                let create_entity = |table: usize| {
                    Entity::new(&graph.catalog.tables[table], Bytes::new(), None).into_value()
                };
                let results = tables
                    .into_iter()
                    .map(|table| apply_strict(expression, &[create_entity(table)]));
                Ok(Vector::from_values(results.collect::<Result<_>>()?).select_rows(&indexes))
            }
            (
                VectorKind::SameEntity { is_negated },
                [Vector::Coded(left, left_ids), Vector::Coded(right, right_ids)],
            ) if left.is_same(right) => {
                let test = |(&left, &right): (&u32, &u32)| {
                    (left.max(right) != NULL_INDEX).then_some((left == right) != *is_negated)
                };
                Ok(Vector::from_truths(left_ids.iter().zip(right_ids).map(test)))
            }
            (
                VectorKind::SameEntity { .. },
                [Vector::Constant(Value::Null), _] | [_, Vector::Constant(Value::Null)],
            ) => Ok(Vector::NULL),
            (VectorKind::SameEntity { is_negated }, [left, right]) => {
                let test = |row| {
                    (!left.is_null(row) && !right.is_null(row))
                        .then(|| left.order_rows(row, right, row).is_eq() != *is_negated)
                };
                Ok(Vector::from_truths((0..length).map(test)))
            }
            (&VectorKind::Binary(operator, coercion), [left, right]) => {
                match apply_kernel(operator, left, right, length)? {
                    Some(vector) => {
                        let has_texts =
                            matches!(left, Vector::Coded(..)) && operator != BinaryOperator::Equal;
                        execution.state.scheduler.add_work(if has_texts { length / 8 } else { 0 });
                        Ok(vector)
                    }
                    None => {
                        let apply = |values: &[Value]| {
                            execution
                                .state
                                .scheduler
                                .add_bytes(values[0].get_size() + values[1].get_size());
                            apply_binary(operator, &values[0], &values[1], coercion)
                        };
                        self.map_rows(vectors, length, apply).await
                    }
                }
            }
            (VectorKind::Strict(expression) | VectorKind::OfTable(expression), _) => {
                self.map_rows(vectors, length, |values| apply_strict(expression, values)).await
            }
            _ => unreachable!("the expression does not evaluate all its operands"),
        }
    }

    /// Calls `apply` with the values of `operands` in each row.
    async fn map_rows(
        self,
        operands: &[Arc<Vector>],
        length: usize,
        apply: impl Fn(&[Value]) -> Result<Value>,
    ) -> Result<Vector> {
        let state = self.execution.state;
        let is_constant = |vector: &Arc<Vector>| matches!(**vector, Vector::Constant(_));
        let mut values: SmallVec<[Value; 3]> = operands
            .iter()
            .map(|it| if is_constant(it) { it.get_value(0) } else { Value::Null })
            .collect();
        if operands.iter().all(is_constant) {
            return apply(&values).map(Vector::Constant);
        }
        let (rows, indexes) = find_distinct_rows(operands, length).unzip();
        let rows = rows.unwrap_or_else(|| (0..length as u32).collect());
        let mut results = Vec::with_capacity(rows.len());
        for row in rows {
            for (value, vector) in
                values.iter_mut().zip(operands).filter(|(_, it)| !is_constant(it))
            {
                *value = vector.get_value(row as usize);
            }
            let result = apply(&values)?;
            state.memory.track_value(&result)?;
            results.push(result);
            state.scheduler.add_work_and_yield(usize::from(row % 4 == 0)).await;
        }
        let results = Vector::from_values(results);
        Ok(indexes.map(|indexes| results.select_rows(&indexes)).unwrap_or(results))
    }

    /// Evaluates `expression` for each row, with the values of `operands` in `slots`.
    async fn evaluate_rows(
        self,
        expression: &'a Expression,
        slots: &[Slot],
        operands: &[Arc<Vector>],
        length: usize,
    ) -> Result<Vector> {
        let execution = self.execution;
        let row_length = slots
            .iter()
            .map(|slot| slot + 1)
            .chain([execution.plan.allocator.slots.len()])
            .max()
            .unwrap_or(0);
        let evaluate_row = |index: usize| {
            let mut row = vec![Value::Null; row_length];
            slots
                .iter()
                .zip(operands)
                .for_each(|(&slot, vector)| row[slot] = vector.get_value(index));
            async move { execution.evaluate(expression, &mut row).await.map(Some) }
        };
        if operands.iter().all(|vector| matches!(**vector, Vector::Constant(_))) {
            return Ok(Vector::Constant(evaluate_row(0).await?.unwrap_or_default()));
        }
        let results = execution.map_items(stream_items(0..length), evaluate_row);
        Ok(Vector::from_values(results.try_collect().await?))
    }

    async fn evaluate_connective(
        self,
        is_conjunction: bool,
        operands: &'a [VectorExpression],
        batch: &Batch,
    ) -> Result<Vector> {
        let mut results = vec![Some(is_conjunction); batch.length];
        for operand in operands {
            let rows = list_rows(&results, |&truth| truth != Some(!is_conjunction));
            let Some(undecided) = batch.filter_rows(&rows, &operand.inputs).into_option() else {
                break;
            };
            for (&row, truth) in rows.iter().zip(self.test_predicate(operand, &undecided).await?) {
                let result = &mut results[row as usize];
                *result = if truth == Some(is_conjunction) { *result } else { truth };
            }
        }
        Ok(Vector::from_truths(results.into_iter()))
    }

    async fn evaluate_case(
        self,
        operands: &'a [VectorExpression],
        batch: &Batch,
    ) -> Result<Vector> {
        let mut open_rows: Vec<_> = (0..batch.length as u32).collect();
        // The results of the branches, one after another, and the index of each row's among them.
        let (mut results, mut result_count, mut indexes) =
            (Vector::NULL, 0, vec![NULL_INDEX; batch.length]);
        for branch in operands.chunks(2) {
            let mut rows = std::mem::take(&mut open_rows);
            if let [condition, _] = branch
                && !rows.is_empty()
            {
                let truths = self
                    .test_predicate(condition, &batch.filter_rows(&rows, &condition.inputs))
                    .await?;
                let select = |positions: Vec<u32>| {
                    positions.into_iter().map(|it| rows[it as usize]).collect::<Vec<_>>()
                };
                (open_rows, rows) = (
                    select(list_rows(&truths, |&it| it != Some(true))),
                    select(list_true_rows(&truths)),
                );
            }
            let value = &branch[branch.len() - 1];
            let Some(selected) = batch.filter_rows(&rows, &value.inputs).into_option() else {
                continue;
            };
            let vector = self.evaluate(value, &selected).await?;
            results.append(result_count, &vector.repeat_constant(rows.len()), rows.len());
            (result_count as u32..)
                .zip(&rows)
                .for_each(|(index, &row)| indexes[row as usize] = index);
            result_count += rows.len();
        }
        Ok(results.select_rows(&indexes))
    }

    pub(super) fn project_value(
        self,
        mut input: Batches<'a>,
        slot: Slot,
        value: &'a VectorExpression,
        live: &'a [Slot],
    ) -> Batches<'a> {
        try_fn_stream(move |output| async move {
            while let Some(mut batch) = input.try_next().await? {
                let (mut vectors, _reservation) =
                    self.evaluate_all([value].into_iter(), &batch).await?;
                batch.set_vector(slot, vectors.remove(0));
                output.emit(batch.keep_slots(live)).await;
            }
            Ok(())
        })
        .boxed()
    }

    pub(super) fn unwind_lists(
        self,
        mut input: Batches<'a>,
        slot: Slot,
        list: &'a VectorExpression,
        live: &'a [Slot],
    ) -> Batches<'a> {
        try_fn_stream(move |output| async move {
            while let Some(batch) = input.try_next().await? {
                let (lists, _reservation) = self.evaluate_all([list].into_iter(), &batch).await?;
                let (mut rows, mut elements) = (Vec::new(), Vec::new());
                let take_batch = |rows: &mut Vec<u32>, elements: &mut Vec<Value>| {
                    let mut unwound = batch.select_rows(&std::mem::take(rows), live);
                    unwound.set_vector(slot, Vector::from_values(std::mem::take(elements)));
                    unwound.keep_slots(live)
                };
                for row in 0..batch.length {
                    let value = lists[0].get_value(row);
                    for element in value.as_elements() {
                        rows.push(row as u32);
                        elements.push(element.clone());
                        if rows.len() == self.run.batch_row_count {
                            output.emit(take_batch(&mut rows, &mut elements)).await;
                        }
                    }
                }
                if !rows.is_empty() {
                    output.emit(take_batch(&mut rows, &mut elements)).await;
                }
            }
            Ok(())
        })
        .boxed()
    }
}
