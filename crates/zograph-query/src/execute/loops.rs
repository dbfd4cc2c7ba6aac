//! Evaluation of the expressions that iterate over a list or over the rows of a subquery.

use futures::TryStreamExt;
use indexmap::IndexSet;

use super::aggregate::copy_slots;
use super::{Execution, Row, stream_items};
use crate::error::Result;
use crate::memory::{Memory, Reservation};
use crate::parse::ast::{Quantifier, SubqueryKind};
use crate::plan::{Expression, Query, Slot};
use crate::value::{Value, check_value_size};

impl<'a> Execution<'a> {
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

    pub(super) async fn evaluate_comprehension(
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
            self.state.scheduler.add_work_and_yield(1).await;
            row[slot] = element.clone();
            if self.test_predicate(&operands[1], row).await? == Some(true) {
                results.push(self.evaluate(&operands[2], row).await?)?;
            }
        }
        Value::create_list(results.values)
    }

    pub(super) async fn evaluate_quantifier(
        self,
        slot: Slot,
        quantifier: Quantifier,
        operands: &'a [Expression],
        row: &mut Row,
    ) -> Result<Value> {
        let Some(list) = self.evaluate_source(slot, operands, row).await? else {
            return Ok(Value::Null);
        };
        let (mut true_count, mut has_null) = (0, false);
        for element in list.to_slice()? {
            self.state.scheduler.add_work_and_yield(1).await;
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

    pub(super) async fn evaluate_reduce(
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
            self.state.scheduler.add_work_and_yield(1).await;
            row[slot] = element.clone();
            row[accumulator] = self.evaluate(&operands[2], row).await?;
        }
        Ok(std::mem::take(&mut row[accumulator]))
    }

    pub(super) async fn evaluate_subquery(
        self,
        kind: SubqueryKind,
        query: &'a Query,
        row: &mut Row,
    ) -> Result<Value> {
        let execution = self.with_demand(if kind == SubqueryKind::Exists { 1 } else { usize::MAX });
        let (mut seen, mut count, mut results) = (IndexSet::new(), 0, ListBuilder::new(self));
        for branch in &query.branches {
            let mut rows =
                execution.build_pipeline(&branch.operators, stream_items([row.clone()]), Some(row));
            while let Some(output) = rows.try_next().await? {
                if query.is_distinct {
                    let key = copy_slots(&output, &branch.outputs);
                    if !self.insert_key(&mut seen, key, &mut results.reservation)? {
                        continue;
                    }
                }
                match kind {
                    SubqueryKind::Exists => return Ok(Value::Boolean(true)),
                    SubqueryKind::Count => count += 1,
                    _ => results.push(output[branch.outputs[0]].clone())?,
                }
            }
        }
        match kind {
            SubqueryKind::Exists => Ok(Value::Boolean(false)),
            SubqueryKind::Count => Ok(Value::Integer(count)),
            _ => Value::create_list(results.values),
        }
    }
}

/// A list that fails as soon as it is too large, not when it is complete.
pub(super) struct ListBuilder<'a> {
    pub(super) values: Vec<Value>,
    size: usize,
    memory: &'a Memory,
    reservation: Reservation,
}

impl<'a> ListBuilder<'a> {
    pub(super) fn new(execution: Execution<'a>) -> Self {
        let memory = &execution.state.memory;
        Self { values: Vec::new(), size: 0, memory, reservation: memory.create_reservation() }
    }

    pub(super) fn push(&mut self, value: Value) -> Result<()> {
        self.size += value.get_size();
        check_value_size(self.size)?;
        self.reservation.grow(self.memory.track_value(&value)?)?;
        self.values.push(value);
        Ok(())
    }
}
