//! What later clauses can use of the operators before them: their order and their duplicates.

use super::{Expression, KeyAccess, Operator, Slot, Step};
use crate::catalog::Catalog;

/// Returns whether the rows of `operators`, started on one row, already ascend by `keys`. Then
/// `ORDER BY` needs no sort, and a `LIMIT` after it stops the scan.
pub(crate) fn is_sorted_by(
    operators: &[Operator],
    keys: &[&Expression],
    catalog: &Catalog,
) -> bool {
    let mut order: Vec<(Slot, &str)> = Vec::new();
    // While each combination of `order` occurs once, the next operator's order extends it.
    let mut is_unique = true;
    let mut projections = Vec::new();
    for operator in operators {
        let accesses: &[KeyAccess] = match &operator.step {
            Step::Filter(_) | Step::Distinct(_) | Step::Slice { .. } => continue,
            Step::Project(assignments) => {
                projections.extend(assignments);
                continue;
            }
            Step::Scan { accesses, .. } => accesses,
            Step::HashJoin(join) => &join.accesses,
            Step::Expand(hop) => &hop.accesses,
            _ => return false,
        };
        match accesses {
            [access]
                if is_unique
                    && (!access.sorted_by.is_empty()
                        || is_single_row(operator, access, catalog)) =>
            {
                order.extend(access.sorted_by.iter().map(|(slot, name)| (*slot, name.as_str())));
            }
            _ => is_unique = false,
        }
    }
    let resolve = |key: &&Expression, column: &(Slot, &str)| {
        let definition = projections.iter().find(|(slot, _)| Some(*slot) == key.get_slot());
        definition.map_or(*key, |(_, expression)| expression).get_slot_property() == Some(*column)
    };
    keys.len() <= order.len() && keys.iter().zip(&order).all(|(key, column)| resolve(key, column))
}

/// For an access with no key column left to sort by.
fn is_single_row(operator: &Operator, access: &KeyAccess, catalog: &Catalog) -> bool {
    matches!(operator.step, Step::Expand(_)) || access.is_lookup(&catalog.tables[access.table])
}

/// Tells the traversals at the end of `operators` that duplicates of their rows are dropped.
pub(crate) fn ignore_duplicates(operators: &mut [Operator]) {
    for operator in operators.iter_mut().rev() {
        match &mut operator.step {
            Step::Traverse(traversal) => traversal.ignores_duplicates = true,
            Step::Optional(operators) => ignore_duplicates(operators),
            Step::Choose(alternatives) => {
                alternatives.iter_mut().for_each(|operators| ignore_duplicates(operators))
            }
            Step::Filter(predicate) if predicate.is_random() => return,
            Step::Project(assignments)
                if assignments.iter().any(|(_, value)| value.is_random()) =>
            {
                return;
            }
            Step::Unwind { list, .. } if list.is_random() => return,
            Step::Subquery(call) if call.is_random => return,
            Step::Aggregate { .. } | Step::Slice { .. } | Step::Write(_) => return,
            _ => {}
        }
    }
}
