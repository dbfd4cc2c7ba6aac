//! `EXISTS` over a variable-length path whose far end does not depend on the row. One search from
//! all such ends finds every node for which it is true, instead of one search for each row.

use super::compile::Compiler;
use super::{
    BatchOperators, BatchStep, BuildKind, Scan, Search, SearchMode, VectorExpression, VectorKind,
};
use crate::parse::ast::Span;

impl Search {
    /// Returns whether it only tests for a path between two nodes.
    pub(super) fn connects_two_nodes(&self) -> bool {
        let expansion = &self.expansion;
        self.mode == SearchMode::Ends
            && expansion.is_target_bound
            && expansion.origin != expansion.target
            && expansion.excluded.is_empty()
    }
}

impl Compiler<'_> {
    /// Returns the test that replaces a subquery with `operators`, if they have that form.
    pub(super) fn create_semi_join(
        &mut self,
        operators: &BatchOperators,
        span: Span,
    ) -> Option<VectorExpression> {
        let mut steps =
            operators.iter().map(|it| &it.step).filter(|it| !matches!(it, BatchStep::Filter(_)));
        let (scan, search) = match (steps.next()?, steps.next(), steps.next()) {
            (BatchStep::Search(search), None, _)
                if !search.expansion.is_target_bound && operators.len() > 1 =>
            {
                (
                    Scan::from_tables(
                        search.expansion.target,
                        &self.entities[&search.expansion.target],
                    ),
                    search,
                )
            }
            (BatchStep::Scan(scan), Some(BatchStep::Search(search)), None)
                if search.connects_two_nodes() && scan.inputs.is_empty() =>
            {
                (scan.clone(), search)
            }
            _ => return None,
        };
        let (slot, ends) = (scan.slot, [search.expansion.origin, search.expansion.target]);
        let filters = operators.iter().filter(|it| matches!(it.step, BatchStep::Filter(_)));
        // A shortest walk repeats no relationship, unless it returns to its start without a direction.
        let is_equivalent = search.mode == SearchMode::Ends
            && (search.min_length == 0 || !search.is_undirected)
            && search.filters == [None; 2]
            && search.expansion.excluded.is_empty()
            && ends.contains(&slot)
            && filters
                .clone()
                .all(|it| matches!(&it.step, BatchStep::Filter(filter) if filter.inputs == [slot]));
        if !is_equivalent {
            return None;
        }
        let expansion = if ends[0] == slot {
            search.expansion.clone()
        } else {
            search.expansion.reverse_ends()
        };
        let steps = [BatchStep::Scan(scan).into_operator(span)]
            .into_iter()
            .chain(filters.cloned())
            .collect();
        let build = self.add_build(
            steps,
            slot,
            BuildKind::Reachable(expansion.sides, search.min_length..=search.max_length),
        )?;
        Some(VectorExpression::new(
            VectorKind::InBuild(build),
            vec![VectorExpression::from_slot(expansion.target, span)],
            span,
        ))
    }
}
