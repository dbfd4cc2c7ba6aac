//! Evaluation of expressions. It is asynchronous because a property or a subquery can need a read,
//! and because a comprehension can run long enough to have to yield.

use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt};
use indexmap::IndexSet;
use open_cypher::ast::{QuantifiedPredicateKind, SubqueryExpressionKind};
use smallvec::SmallVec;

use super::{Execution, Row, stream_items};
use crate::error::{Result, WithSpan};
use crate::memory::{Memory, Reservation};
use crate::plan::{Expression, Kind, Operation, Query, Slot};
use crate::value::{GroupKey, Value, check_value_size, test_equality};

impl<'a> Execution<'a> {
    /// `row` is mutable for the variables of comprehensions, which have slots of their own.
    pub(super) async fn evaluate(self, expression: &'a Expression, row: &mut Row) -> Result<Value> {
        match self.evaluate_leaf(expression, row) {
            Some(result) => result,
            None => self.evaluate_boxed(expression, row).await,
        }
    }

    pub(super) async fn test_predicate(
        self,
        predicate: &'a Expression,
        row: &mut Row,
    ) -> Result<Option<bool>> {
        self.evaluate(predicate, row).await?.to_truth().with_span(predicate.span)
    }

    /// Evaluates the most common expressions without allocating a future.
    fn evaluate_leaf(self, expression: &Expression, row: &Row) -> Option<Result<Value>> {
        match &expression.kind {
            Kind::Literal(value) => Some(Ok(value.clone())),
            Kind::Parameter(position) => Some(Ok(self.state.parameters[*position].clone())),
            Kind::Variable(slot) => Some(Ok(row[*slot].clone())),
            _ => {
                let (slot, name) = expression.get_slot_property()?;
                Some(self.find_property(&row[slot], name)?.with_span(expression.span))
            }
        }
    }

    fn evaluate_boxed<'r>(
        self,
        expression: &'a Expression,
        row: &'r mut Row,
    ) -> BoxFuture<'r, Result<Value>>
    where
        'a: 'r,
    {
        let operands = expression.operands.as_slice();
        // One future type per kind keeps each allocation, and each stack frame, small.
        macro_rules! finish {
            ($future:expr) => {
                $future
                    .map(move |result| self.track_result(result).with_span(expression.span))
                    .boxed()
            };
        }
        match &expression.kind {
            Kind::Strict(operation) => finish!(self.evaluate_strict(operation, operands, row)),
            Kind::Connective { is_conjunction } => {
                finish!(self.evaluate_connective(*is_conjunction, operands, row))
            }
            Kind::Coalesce => finish!(self.evaluate_coalesce(operands, row)),
            Kind::Let(slot) => finish!(async move {
                row[*slot] = self.evaluate(&operands[0], row).await?;
                self.evaluate(&operands[1], row).await
            }),
            Kind::Case { has_subject, value_counts } => {
                finish!(self.evaluate_case(*has_subject, value_counts, operands, row))
            }
            Kind::Comprehension(slot) => finish!(self.evaluate_comprehension(*slot, operands, row)),
            Kind::Quantifier(slot, quantifier) => {
                finish!(self.evaluate_quantifier(*slot, *quantifier, operands, row))
            }
            Kind::Reduce { accumulator, element } => {
                finish!(self.evaluate_reduce(*accumulator, *element, operands, row))
            }
            Kind::Subquery(kind, query) => finish!(self.evaluate_subquery(*kind, query, row)),
            Kind::Literal(_) | Kind::Parameter(_) | Kind::Variable(_) => {
                std::future::ready(self.evaluate_leaf(expression, row).unwrap_or(Ok(Value::Null)))
                    .boxed()
            }
        }
    }

    fn track_result(self, result: Result<Value>) -> Result<Value> {
        let value = result?;
        self.state.memory.track_value(&value)?;
        self.state.scheduler.add_work(1);
        Ok(value)
    }

    async fn evaluate_strict(
        self,
        operation: &'a Operation,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        let mut values = SmallVec::<[Value; 3]>::with_capacity(operands.len());
        for operand in operands {
            values.push(self.evaluate(operand, row).await?);
        }
        if let Some(entity) = self.find_unloaded_operand(operation, &values) {
            self.load_row(entity).await?;
        }
        let value = self.apply_operation(operation, &values)?;
        self.state.scheduler.spend(0).await;
        Ok(value)
    }

    async fn evaluate_connective(
        self,
        is_conjunction: bool,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        let mut result = Some(is_conjunction);
        for operand in operands {
            match self.test_predicate(operand, row).await? {
                Some(truth) if truth != is_conjunction => return Ok(Value::Boolean(truth)),
                Some(_) => {}
                None => result = None,
            }
        }
        Ok(result.into())
    }

    async fn evaluate_coalesce(self, operands: &'a [Expression], row: &mut Row) -> Result<Value> {
        for operand in operands {
            let value = self.evaluate(operand, row).await?;
            if !value.is_null() {
                return Ok(value);
            }
        }
        Ok(Value::Null)
    }

    async fn evaluate_case(
        self,
        has_subject: bool,
        value_counts: &[usize],
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        let subject =
            if has_subject { Some(self.evaluate(&operands[0], row).await?) } else { None };
        let mut remainder = &operands[usize::from(has_subject)..];
        for &value_count in value_counts {
            for operand in &remainder[..value_count] {
                let truth = match &subject {
                    Some(subject) => test_equality(subject, &self.evaluate(operand, row).await?),
                    None => self.test_predicate(operand, row).await?,
                };
                if truth == Some(true) {
                    return self.evaluate(&remainder[value_count], row).await;
                }
            }
            remainder = &remainder[value_count + 1..];
        }
        self.evaluate(&remainder[0], row).await
    }

    async fn evaluate_comprehension(
        self,
        slot: Slot,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        let Some(list) = self.evaluate_source(slot, operands, row).await? else {
            return Ok(Value::Null);
        };
        let mut results = ListBuilder::new(self);
        for element in list.to_slice()? {
            self.state.scheduler.spend(1).await;
            row[slot] = element.clone();
            if self.test_predicate(&operands[1], row).await? == Some(true) {
                results.push(self.evaluate(&operands[2], row).await?)?;
            }
        }
        Value::create_list(results.values)
    }

    /// Returns the list of a loop, unless it is null. If the loop reads a column outside the key
    /// of its nodes, their rows are loaded concurrently first.
    async fn evaluate_source(
        self,
        slot: Slot,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Option<Value>> {
        let list = self.evaluate(&operands[0], row).await?;
        if let Value::List(elements) = &list
            && let [Value::Node(first) | Value::Relationship(first), _, ..] = elements.as_slice()
        {
            let is_stored = |name: &str| {
                first
                    .table
                    .find_column(name)
                    .is_some_and(|position| position >= first.table.key_column_count)
            };
            if operands[1..].iter().any(|body| body.reads_property(slot, &is_stored)) {
                self.prefetch_rows(elements.iter().filter_map(Value::as_entity).cloned().collect())
                    .await;
            }
        }
        Ok((!list.is_null()).then_some(list))
    }

    async fn evaluate_quantifier(
        self,
        slot: Slot,
        quantifier: QuantifiedPredicateKind,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        use QuantifiedPredicateKind as Quantifier;
        let Some(list) = self.evaluate_source(slot, operands, row).await? else {
            return Ok(Value::Null);
        };
        let (mut true_count, mut has_null) = (0, false);
        for element in list.to_slice()? {
            self.state.scheduler.spend(1).await;
            row[slot] = element.clone();
            match (quantifier, self.test_predicate(&operands[1], row).await?) {
                (Quantifier::All, Some(false)) | (Quantifier::None, Some(true)) => {
                    return Ok(Value::Boolean(false));
                }
                (Quantifier::Any, Some(true)) => return Ok(Value::Boolean(true)),
                (Quantifier::Single, Some(true)) if true_count == 1 => {
                    return Ok(Value::Boolean(false));
                }
                (_, Some(truth)) => true_count += usize::from(truth),
                (_, None) => has_null = true,
            }
        }
        let truth = matches!(quantifier, Quantifier::All | Quantifier::None) || true_count == 1;
        Ok((!has_null).then_some(truth).into())
    }

    async fn evaluate_reduce(
        self,
        accumulator: Slot,
        slot: Slot,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        let Some(list) = self.evaluate_source(slot, operands, row).await? else {
            return Ok(Value::Null);
        };
        row[accumulator] = self.evaluate(&operands[1], row).await?;
        for element in list.to_slice()? {
            self.state.scheduler.spend(1).await;
            row[slot] = element.clone();
            row[accumulator] = self.evaluate(&operands[2], row).await?;
        }
        Ok(std::mem::take(&mut row[accumulator]))
    }

    async fn evaluate_subquery(
        self,
        kind: SubqueryExpressionKind,
        query: &'a Query,
        row: &mut Row,
    ) -> Result<Value> {
        let execution =
            self.with_demand(if kind == SubqueryExpressionKind::Exists { 1 } else { usize::MAX });
        let (mut seen, mut count, mut results) = (IndexSet::new(), 0, ListBuilder::new(self));
        for branch in &query.branches {
            let mut rows =
                execution.build_pipeline(&branch.operators, stream_items([row.clone()]), Some(row));
            while let Some(output) = rows.try_next().await? {
                if query.is_distinct {
                    let key: Vec<_> =
                        branch.outputs.iter().map(|&slot| output[slot].clone()).collect();
                    if !self.insert_key(&mut seen, GroupKey(key), &mut results.reservation)? {
                        continue;
                    }
                }
                match kind {
                    SubqueryExpressionKind::Exists => return Ok(Value::Boolean(true)),
                    SubqueryExpressionKind::Count => count += 1,
                    _ => results.push(output[branch.outputs[0]].clone())?,
                }
            }
        }
        match kind {
            SubqueryExpressionKind::Exists => Ok(Value::Boolean(false)),
            SubqueryExpressionKind::Count => Ok(Value::Integer(count)),
            _ => Value::create_list(results.values),
        }
    }
}

/// A list that fails as soon as it is too large, not when it is complete.
struct ListBuilder<'a> {
    values: Vec<Value>,
    size: usize,
    memory: &'a Memory,
    reservation: Reservation,
}

impl<'a> ListBuilder<'a> {
    fn new(execution: Execution<'a>) -> Self {
        let memory = &execution.state.memory;
        Self { values: Vec::new(), size: 0, memory, reservation: memory.create_reservation() }
    }

    fn push(&mut self, value: Value) -> Result<()> {
        self.size += value.get_size();
        check_value_size(self.size)?;
        self.reservation.grow(self.memory.track_value(&value)?)?;
        self.values.push(value);
        Ok(())
    }
}
