//! Finds the filters whose errors depend on the values of a row, and so on the order of the joins.

use super::{BatchOperators, BatchStep, VectorExpression, VectorKind};
use crate::parse::ast::BinaryOperator;
use crate::plan::{Expression, Kind, Operation, Operator, Step};

/// The functions that return a value for every argument of the right type.
const TOTAL_FUNCTIONS: [&str; 22] = [
    "toLower",
    "lower",
    "toUpper",
    "upper",
    "trim",
    "lTrim",
    "rTrim",
    "size",
    "isEmpty",
    "head",
    "last",
    "keys",
    "properties",
    "label",
    "labels",
    "type",
    "id",
    "elementId",
    "startNode",
    "endNode",
    "length",
    "toString",
];

fn can_operator_fail(operator: BinaryOperator, has_constant_right_operand: bool) -> bool {
    use BinaryOperator::{Add, Divide, Multiply, RegexMatch, Remainder, Subtract};
    match operator {
        Add | Subtract | Multiply => true,
        Divide | Remainder | RegexMatch => !has_constant_right_operand,
        _ => false,
    }
}

/// Ignores the operands of `expression`, except whether the last `is_constant`.
fn can_operation_fail(expression: &Expression, is_constant: bool) -> bool {
    match &expression.kind {
        Kind::Strict(Operation::Binary(operator)) => can_operator_fail(*operator, is_constant),
        Kind::Strict(Operation::Call(function)) => !TOTAL_FUNCTIONS.contains(&function.name),
        _ => false,
    }
}

/// Returns whether arithmetic or a function in `expression` can fail for some rows only.
pub(in crate::plan) fn can_expression_fail(expression: &Expression) -> bool {
    let is_constant = |it: &Expression| !it.reads_slot(|_| true);
    !is_constant(expression)
        && (can_operation_fail(expression, expression.operands.last().is_none_or(is_constant))
            || expression.operands.iter().any(can_expression_fail))
}

fn can_operators_fail(operators: &BatchOperators) -> bool {
    operators.iter().any(|operator| match &operator.step {
        BatchStep::Filter(value) | BatchStep::Project(_, value) | BatchStep::Unwind(_, value) => {
            value.can_fail()
        }
        BatchStep::Choose(_, alternatives) => alternatives.iter().any(can_operators_fail),
        BatchStep::Optional { operators, .. } => can_operators_fail(operators),
        _ => false,
    })
}

/// Returns the ID of the pattern whose [`Kind::Recheck`] ends with `operator`.
fn find_recheck(operator: &Operator) -> Option<usize> {
    match &operator.step {
        Step::Filter(Expression { kind: Kind::Recheck(id), .. }) => Some(*id),
        Step::Choose(alternatives) => alternatives.iter().find_map(|it| find_recheck(it.last()?)),
        _ => None,
    }
}

/// Lists the patterns of `operators` whose every match is aggregated. Each order of their joins, and
/// of those before them, evaluates their deferred conditions for all of those matches.
pub(super) fn list_aggregated_patterns(operators: &[Operator]) -> Vec<usize> {
    let steps = operators.iter().filter(|it| !matches!(it.step, Step::Project(_)));
    let pairs = steps.clone().zip(steps.skip(1));
    let pairs = pairs.filter(|(_, next)| matches!(next.step, Step::Aggregate { .. }));
    pairs.filter_map(|(operator, _)| find_recheck(operator)).collect()
}

impl VectorExpression {
    /// Returns whether arithmetic or a function in the expression can fail for some rows only.
    pub(super) fn can_fail(&self) -> bool {
        let is_last_constant = self.operands.last().is_none_or(|it| it.inputs.is_empty());
        let can_fail = match &self.kind {
            VectorKind::Subquery { operators, .. } => can_operators_fail(operators),
            _ if self.inputs.is_empty() => false,
            VectorKind::Binary(operator, _) => can_operator_fail(*operator, is_last_constant),
            VectorKind::Strict(expression) => can_operation_fail(expression, is_last_constant),
            VectorKind::Rows { expression, .. } => can_expression_fail(expression),
            _ => false,
        };
        can_fail || self.operands.iter().any(Self::can_fail)
    }
}
