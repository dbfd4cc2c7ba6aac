//! Evaluation of expressions. It is asynchronous because a property or a subquery can need a read,
//! and because a comprehension can run long enough to have to yield.

use futures::FutureExt;
use futures::future::BoxFuture;
use smallvec::SmallVec;
use zograph_commit::ErrorCode;

use super::{Execution, Row};
use crate::error::{Result, WithSpan};
use crate::plan::{Expression, Kind, Operation};
use crate::value::Value;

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

    /// Returns whether `row` passes the filter `predicate`. As in batches, a conjunct that is null
    /// drops the row before the later ones are evaluated.
    pub(super) async fn test_filter(
        self,
        predicate: &'a Expression,
        row: &mut Row,
    ) -> Result<bool> {
        let mut pending = SmallVec::<[_; 4]>::from_slice(&[predicate]);
        while let Some(predicate) = pending.pop() {
            if let Kind::Connective { is_conjunction: true } = predicate.kind {
                pending.extend(predicate.operands.iter().rev());
            } else if self.test_predicate(predicate, row).await? != Some(true) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    /// Evaluates the most common expressions without allocating a future.
    fn evaluate_leaf(self, expression: &Expression, row: &Row) -> Option<Result<Value>> {
        match &expression.kind {
            Kind::Literal(value) => Some(Ok(value.clone())),
            Kind::Parameter(position) => Some(Ok(self.state.parameters[*position].clone())),
            Kind::Variable(slot) => Some(Ok(row[*slot].clone())),
            _ => {
                let (slot, name) = expression.get_slot_property()?;
                let value = self.find_property(&row[slot], name)?;
                let check = self.check_property(&expression.operands[0], &row[slot], name);
                Some(check.and(value).with_span(expression.span))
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
            Kind::Deferred(_) => finish!(async move {
                match self.test_predicate(&operands[0], row).await {
                    Err(error) if error.get_code() == ErrorCode::InvalidRequest => {
                        Ok(Some(true).into())
                    }
                    truth => Ok(truth?.into()),
                }
            }),
            Kind::Recheck(_) => finish!(self.evaluate_connective(true, operands, row)),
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
        // A pattern tests the label of each bound node, so a deleted one matches no pattern.
        if let Operation::InTables(_) = operation
            && let Some(entity) = values[0].as_entity()
            && self.is_deleted(entity).await?
        {
            return Ok(Value::Boolean(false));
        }
        if let Some(entity) = self.find_unloaded_operand(operation, &values) {
            self.load_row(entity).await?;
        }
        let value = self.apply_operation(operation, operands, &values)?;
        self.state.scheduler.add_work_and_yield(0).await;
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
                    Some(subject) => operands[0]
                        .select_coercion(operand)
                        .test_equality(subject, &self.evaluate(operand, row).await?)
                        .with_span(operand.span)?,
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
}
