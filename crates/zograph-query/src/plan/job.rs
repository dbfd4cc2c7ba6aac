//! The plans that a job can run: reads, then consecutive `SET` and `DELETE` clauses, then reads.

use super::{AssignmentKind, Expression, KeyAccess, Operator, Plan, Slot, Step, Write};

pub(crate) struct JobPlan<'a> {
    pub(crate) prefix: &'a [Operator],
    pub(crate) writes: &'a [Operator],
    pub(crate) suffix: &'a [Operator],
    pub(crate) outputs: &'a [Slot],
}

/// Returns whether `step` sees no row of a table but those in its input row, and changes at most
/// the one in `slot`.
fn is_row_local(step: &Step, slot: Slot) -> bool {
    let is_plain = |value: &Expression| !value.has_subquery();
    let is_target = |target: &Expression| target.get_slot() == Some(slot);
    match step {
        Step::Filter(predicate) => is_plain(predicate),
        Step::Project(assignments) => assignments.iter().all(|(_, value)| is_plain(value)),
        Step::Endpoints(endpoints) => endpoints.direction.is_some(),
        Step::Write(Write::Delete { targets, .. }) => targets.iter().all(is_target),
        Step::Write(Write::Set(assignments)) => assignments.iter().all(|it| {
            let has_plain_name =
                !matches!(&it.kind, AssignmentKind::Property(name) if !is_plain(name));
            is_target(&it.target) && is_plain(&it.value) && has_plain_name
        }),
        _ => false,
    }
}

impl Plan {
    pub(crate) fn find_job_plan(&self) -> Option<JobPlan<'_>> {
        let [branch] = self.query.branches.as_slice() else { return None };
        let is_write = |operator: &Operator| matches!(operator.step, Step::Write(_));
        let start = branch.operators.iter().position(is_write)?;
        let end = branch.operators.iter().rposition(is_write)? + 1;
        let (prefix, writes, suffix) =
            (&branch.operators[..start], &branch.operators[start..end], &branch.operators[end..]);
        let is_update =
            |it: &Operator| matches!(it.step, Step::Write(Write::Set(_) | Write::Delete { .. }));
        let outputs = &branch.outputs;
        writes.iter().all(is_update).then_some(JobPlan { prefix, writes, suffix, outputs })
    }
}

impl JobPlan<'_> {
    /// Returns the index of the scanned table, if what happens to each of its rows depends on no
    /// other row of it.
    pub(crate) fn find_row_local_table(&self) -> Option<usize> {
        let (Operator { step: Step::Scan { slot, accesses, .. }, .. }, others) =
            self.prefix.split_first()?
        else {
            return None;
        };
        let [access] = accesses.as_slice() else { return None };
        let is_local = others.iter().chain(self.writes).all(|it| is_row_local(&it.step, *slot));
        (is_local && KeyAccess::is_constant(access)).then_some(access.table)
    }
}
