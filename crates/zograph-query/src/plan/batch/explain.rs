//! The rows of `PROFILE` that describe a program.

use zograph_graph::Direction;

use super::{
    BatchOperators, BatchStep, BuildKind, Expansion, Program, Search, VectorExpression, VectorKind,
};
use crate::plan::explain::Explainer;

impl Explainer<'_> {
    /// Adds the operators of `program` in execution order.
    pub(in crate::plan) fn add_program(&mut self, program: &Program) {
        self.add_row("Batches", "the same rows, from arrays", 0, None);
        for (index, build) in program.builds.iter().enumerate() {
            let name = match build.kind {
                BuildKind::Rows(_) | BuildKind::Members => "Build",
                BuildKind::Degrees(_) => "BuildDegrees",
                BuildKind::Reachable(..) => "BuildReachable",
            };
            self.add_row(name, &index.to_string(), 1, None);
            self.add_batch_operators(&build.operators, 2);
        }
        self.add_batch_operators(&program.operators, 1);
    }

    fn add_batch_operators(&mut self, operators: &BatchOperators, depth: usize) {
        for operator in operators {
            let (name, details) = self.describe_step(&operator.step);
            let details = details.unwrap_or_else(|| self.quote_text(operator.span));
            self.add_row(name, &details, depth, Some(operator.id));
            match &operator.step {
                BatchStep::Choose(_, alternatives) => {
                    for operators in alternatives {
                        self.add_row("Alternative", "", depth + 1, None);
                        self.add_batch_operators(operators, depth + 2);
                    }
                }
                BatchStep::Optional { operators, .. } => {
                    self.add_batch_operators(operators, depth + 1)
                }
                BatchStep::Filter(value)
                | BatchStep::Project(_, value)
                | BatchStep::Unwind(_, value) => self.add_batch_subqueries(value, depth + 1),
                _ => {}
            }
        }
    }

    fn add_batch_subqueries(&mut self, expression: &VectorExpression, depth: usize) {
        if let VectorKind::Subquery { operators, .. } = &expression.kind {
            self.add_row("Subquery", &self.quote_text(expression.span), depth, None);
            self.add_batch_operators(operators, depth + 1);
        }
        expression.operands.iter().for_each(|operand| self.add_batch_subqueries(operand, depth));
    }

    fn describe_expansion(&self, expansion: &Expansion) -> String {
        let sides = expansion.sides.iter().map(|side| {
            let suffix = if side.direction == Direction::Incoming { " incoming" } else { "" };
            format!("{}{suffix}", self.plan.catalog.tables[side.table].name)
        });
        let [origin, target] = [expansion.origin, expansion.target].map(|it| self.format_slot(it));
        format!("from {origin} to {target}: {}", sides.collect::<Vec<_>>().join(", "))
    }

    /// Returns no details if they are the operator's text.
    fn describe_step(&self, step: &BatchStep) -> (&'static str, Option<String>) {
        match step {
            BatchStep::Scan(scan) => (
                "Scan",
                Some(format!(
                    "{}: {}",
                    self.format_slot(scan.slot),
                    self.describe_accesses(&scan.accesses)
                )),
            ),
            BatchStep::Join { slot, build, keys } => {
                let name = if keys.is_empty() { "CrossJoin" } else { "HashJoin" };
                (name, Some(format!("{}: build {build}", self.format_slot(*slot))))
            }
            BatchStep::Expand(hop) => (
                if hop.is_target_bound { "ExpandInto" } else { "Expand" },
                Some(self.describe_expansion(hop)),
            ),
            BatchStep::Count(hop, build) => {
                let suffix = build.map(|build| format!(", in build {build}")).unwrap_or_default();
                ("CountEdges", Some(self.describe_expansion(hop) + &suffix))
            }
            BatchStep::Intersect(pair) => (
                "Intersect",
                Some(pair.each_ref().map(|it| self.describe_expansion(it)).join("; ")),
            ),
            BatchStep::Search(Search { expansion, .. }) => {
                ("Traverse", Some(self.describe_expansion(expansion)))
            }
            BatchStep::Endpoints(endpoints) => {
                ("Endpoints", Some(self.format_slot(endpoints.relationship)))
            }
            BatchStep::Choose(..) => ("Choose", None),
            BatchStep::Optional { .. } => ("Optional", None),
            BatchStep::Resolve(slot) => ("Resolve", Some(self.format_slot(*slot))),
            BatchStep::Filter(_) => ("Filter", None),
            BatchStep::Project(..) => ("Project", None),
            BatchStep::Unwind(..) => ("Unwind", None),
            BatchStep::Collapse => ("Collapse", Some(String::new())),
            BatchStep::Aggregate(_) => ("Aggregate", None),
            BatchStep::Distinct(_) => ("Distinct", None),
            BatchStep::Sort(..) => ("Sort", None),
            BatchStep::Slice(_) => ("Limit", None),
            BatchStep::Rows(..) => ("Rows", None),
        }
    }
}
