//! Binding of `ORDER BY`, `SKIP` and `LIMIT`.

use super::aggregation::{Aggregation, has_aggregate};
use super::{Binder, Scope};
use crate::error::{Reason, Result};
use crate::parse::ast::{self, Expr};
use crate::plan::order::is_sorted_by;
use crate::plan::{Kind, Operator, Step};
use crate::types::Kinds;
use crate::value::Value;

impl Binder<'_> {
    pub(super) fn bind_order(
        &mut self,
        order: &ast::Node<Vec<(Expr, bool)>>,
        is_aggregated: bool,
        operators: &mut Vec<Operator>,
    ) -> Result<()> {
        let mut keys = Vec::new();
        for (expression, is_descending) in &order.kind {
            let scope = self.scope.clone();
            if is_aggregated && has_aggregate(expression) {
                self.aggregation = Some(Aggregation::default());
                let (simple, compound): (_, Vec<_>) =
                    scope.computed.iter().cloned().partition(|computed| computed.is_simple);
                let compound_inputs = compound.iter().flat_map(|computed| &computed.inputs);
                let is_repeated = self.bind_expression(expression).is_ok();
                self.aggregation = Some(Aggregation::default());
                self.scope = Scope { computed: simple, ..scope.clone() };
                // A key such as `a.x + b.x` may be repeated only as a whole sort key.
                if is_repeated {
                    self.scope.ungrouped.extend(
                        compound_inputs.filter_map(|&slot| self.allocator.slots[slot].name.clone()),
                    );
                }
            }
            let key = self.bind_expression(expression)?;
            (self.scope, self.aggregation) = (scope, None);
            keys.push((key, *is_descending));
        }
        let ascending_keys: Option<Vec<_>> =
            keys.iter().map(|(key, is_descending)| (!is_descending).then_some(key)).collect();
        if ascending_keys.is_some_and(|keys| is_sorted_by(operators, &keys, self.catalog)) {
            return Ok(());
        }
        let mut assignments = Vec::new();
        let keys = keys
            .into_iter()
            .map(|(key, is_descending)| {
                (self.assign_slot(key, None, &mut assignments).slot, is_descending)
            })
            .collect();
        self.add_projection(assignments, order.span, operators);
        self.add_operator(operators, Step::Sort(keys), order.span);
        Ok(())
    }

    /// Binds the value of `SKIP` or `LIMIT`, and returns its position in the plan's row counts.
    pub(super) fn bind_row_count(&mut self, expression: Option<&Expr>) -> Result<Option<usize>> {
        let Some(expression) = expression else { return Ok(None) };
        let (computed, first_own_slot) =
            (std::mem::take(&mut self.scope.computed), self.allocator.slots.len());
        let count = self.bind_typed(expression, Kinds::INTEGER)?;
        self.scope.computed = computed;
        if count.reads_slot(|slot| slot < first_own_slot) || count.has_subquery() {
            return Reason::NonConstantExpression
                .fail_at(count.span, "SKIP and LIMIT cannot depend on a variable or on the graph");
        }
        if let Kind::Literal(Value::Integer(..0)) = count.kind {
            return Reason::NegativeIntegerArgument
                .fail_at(count.span, "SKIP and LIMIT cannot be negative");
        }
        self.row_counts.push(count);
        Ok(Some(self.row_counts.len() - 1))
    }
}
