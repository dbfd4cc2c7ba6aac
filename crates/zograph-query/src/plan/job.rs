//! The plans that a job can run: reads, then consecutive `SET` and `DELETE` clauses, then reads.

use super::{AssignmentKind, Expression, Operator, Plan, Slot, Step, Write};

pub(crate) struct JobPlan<'a> {
    pub(crate) prefix: &'a [Operator],
    pub(crate) writes: &'a [Operator],
    pub(crate) suffix: &'a [Operator],
    pub(crate) outputs: &'a [Slot],
}

/// Returns whether `step` gives the same row in every run of the statement, and reads no table.
fn is_constant(step: &Step) -> bool {
    let is_repeatable = |value: &Expression| !value.has_subquery() && !value.is_random();
    match step {
        Step::Filter(predicate) => is_repeatable(predicate),
        Step::Project(assignments) => assignments.iter().all(|(_, value)| is_repeatable(value)),
        _ => false,
    }
}

/// Returns whether `step` sees no row of a table but those in its input row, and changes at most
/// the scanned one. `aliases` are the slots that hold that row, to which `step` may add.
fn is_row_local(step: &Step, aliases: &mut Vec<Slot>) -> bool {
    let is_plain = |value: &Expression| !value.has_subquery();
    let is_target = |target: &Expression| target.get_slot().is_some_and(|it| aliases.contains(&it));
    match step {
        Step::Filter(predicate) => is_plain(predicate),
        Step::Project(assignments) => {
            let copies = assignments.iter().filter(|(_, value)| is_target(value));
            let slots: Vec<_> = copies.map(|(slot, _)| *slot).collect();
            aliases.extend(slots);
            assignments.iter().all(|(_, value)| is_plain(value))
        }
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
        let mut steps = self.prefix.iter().map(|it| &it.step).skip_while(|step| is_constant(step));
        let (slot, accesses) = match steps.next()? {
            Step::Scan { slot, accesses, .. } => (*slot, accesses),
            // With one input row it scans, and the next filter has its equalities.
            Step::HashJoin(join) => (join.slot, &join.accesses),
            _ => return None,
        };
        let [access] = accesses.as_slice() else { return None };
        let (mut conditions, mut aliases) =
            (access.equalities.iter().chain(&access.range), vec![slot]);
        let mut steps = steps.chain(self.writes.iter().map(|it| &it.step));
        let is_local = !conditions.any(|(_, condition)| condition.value.has_subquery())
            && steps.all(|step| is_row_local(step, &mut aliases));
        is_local.then_some(access.table)
    }
}
