//! Counts of paths that do not enumerate the last hop.

use super::{Aggregate, Allocator, EdgeCount, Expression, Kind, Operation, Operator, Slot, Step};
use crate::function::aggregate::AggregateFunction;

/// Replaces an expansion at the end of `operators` by a count of its edges, if `aggregates` only
/// count rows and nothing reads what it binds. The rows of the pattern must not have been deleted.
pub(crate) fn count_last_hop(
    operators: &mut Vec<Operator>,
    keys: &[Slot],
    aggregates: &mut [Aggregate],
    allocator: &mut Allocator,
) {
    let is_expansion = |operator: &Operator| matches!(operator.step, Step::Expand(_));
    let Some(index) = operators.iter().rposition(is_expansion) else { return };
    let Step::Expand(hop) = &operators[index].step else { return };
    let is_own = |slot: Slot| slot == hop.relationship || slot == hop.target;
    let excluded = operators.get(index + 1).and_then(|it| list_excluded(it, hop.relationship));
    let is_independent = |value: &Expression| !value.reads_slot(is_own) && !value.is_random();
    let keeps_counts = |operator: &Operator| match &operator.step {
        Step::Filter(predicate) => is_independent(predicate),
        Step::Project(assignments) => assignments.iter().all(|(_, value)| is_independent(value)),
        _ => false,
    };
    let end_index = index + 1 + usize::from(excluded.is_some());
    let is_countable = !hop.is_target_bound
        && hop.accesses.iter().all(|it| it.equalities.is_empty() && it.range.is_empty())
        && operators[end_index..].iter().all(keeps_counts)
        && !keys.iter().copied().any(is_own)
        && aggregates.iter().all(|it| it.function == AggregateFunction::Count && !it.is_distinct);
    if !is_countable {
        return;
    }
    let output = allocator.create_slot(None);
    for aggregate in aggregates {
        // The relationship and its far node are never null.
        aggregate.arguments.retain(|&slot| !is_own(slot));
        aggregate.weight = Some(output);
    }
    let count = EdgeCount { hop: hop.clone(), excluded: excluded.unwrap_or_default(), output };
    operators[index].step = Step::CountEdges(count);
    operators.drain(index + 1..end_index);
}

/// Returns the links that `relationship` must differ from, if `operator` checks just that.
fn list_excluded(operator: &Operator, relationship: Slot) -> Option<Vec<Slot>> {
    let Step::Filter(Expression { kind: Kind::Strict(Operation::Disjoint), operands, .. }) =
        &operator.step
    else {
        return None;
    };
    let (own, others) = operands.split_first()?;
    let slots = others.iter().map(Expression::get_slot).collect::<Option<_>>();
    slots.filter(|_| own.get_slot() == Some(relationship))
}
