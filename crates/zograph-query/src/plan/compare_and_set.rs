//! Recognizes a statement that sets a column of one row if that column has an expected value. The
//! committer gives the clients of such a statement turns, like those of a precondition.

use super::{
    Assignment, AssignmentKind, Expression, KeyAccess, Kind, Operation, Plan, Slot, Step, Write,
};
use crate::parse::ast::BinaryOperator;
use crate::value::Value;

/// Returns whether `predicate` requires a column of `slot` that `is_assigned` to equal a value that
/// does not depend on `slot`.
fn has_expected_value(
    predicate: &Expression,
    slot: Slot,
    is_assigned: &impl Fn(&str) -> bool,
) -> bool {
    let is_comparison = |column: &Expression, expected: &Expression| {
        column.get_slot_property().is_some_and(|(other, name)| other == slot && is_assigned(name))
            && !expected.reads_slot(|other| other == slot)
    };
    match (&predicate.kind, &predicate.operands[..]) {
        (Kind::Connective { is_conjunction: true }, operands) => {
            operands.iter().any(|operand| has_expected_value(operand, slot, is_assigned))
        }
        (Kind::Strict(Operation::Binary(BinaryOperator::Equal)), [left, right]) => {
            is_comparison(left, right) || is_comparison(right, left)
        }
        _ => false,
    }
}

fn may_assign_column(assignment: &Assignment, slot: Slot, column: &str) -> bool {
    assignment.target.get_slot() == Some(slot)
        && match &assignment.kind {
            AssignmentKind::Property(Expression {
                kind: Kind::Literal(Value::String(name)),
                ..
            }) => **name == *column,
            _ => true,
        }
}

impl Plan {
    /// Returns whether the statement starts with the lookup `access`, and is a compare-and-set of
    /// the row that it finds.
    pub(crate) fn is_compare_and_set(&self, access: &KeyAccess) -> bool {
        let (true, [branch]) = (self.is_write, &self.query.branches[..]) else { return false };
        let steps = branch.operators.iter().map(|operator| &operator.step);
        let mut steps = steps.skip_while(|step| matches!(step, Step::Project(_)));
        let Some(Step::Scan { slot, accesses, .. }) = steps.next() else { return false };
        let is_assigned = |column: &str| {
            steps.clone().any(|step| {
                matches!(step, Step::Write(Write::Set(assignments))
                    if assignments.iter().any(|it| may_assign_column(it, *slot, column)))
            })
        };
        matches!(&accesses[..], [first] if std::ptr::eq(first, access))
            && steps.clone().take_while(|step| !matches!(step, Step::Write(_))).any(|step| {
                matches!(step, Step::Filter(it) if has_expected_value(it, *slot, &is_assigned))
            })
    }
}
