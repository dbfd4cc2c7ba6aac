//! Binding of subqueries, pattern predicates and pattern comprehensions.

use std::sync::Arc;

use super::{Binder, Scope};
use crate::error::{Reason, Result};
use crate::parse::ast::{self, Span, SubqueryKind};
use crate::plan::order::ignore_duplicates;
use crate::plan::{Branch, Expression, Kind, Operator, Query, Step, plan_pattern};
use crate::types::Type;

/// The stack of a subquery, in levels of an expression.
const SUBQUERY_DEPTH: usize = 8;

impl Binder<'_> {
    /// Calls `bind` in a scope that imports every variable, and records what the query reads.
    fn bind_nested_query(
        &mut self,
        kind: SubqueryKind,
        span: Span,
        bind: impl FnOnce(&mut Self) -> Result<Query>,
    ) -> Result<Expression> {
        let mut imported = self.scope.imported.clone();
        imported.extend(self.scope.variables.clone());
        let inner_scope =
            Scope { imported, ungrouped: self.scope.ungrouped.clone(), ..Scope::default() };
        let scope = std::mem::replace(&mut self.scope, inner_scope);
        let (aggregation, random_call) = (self.aggregation.take(), self.random_call.take());
        let (first_own_slot, first_read) = (self.allocator.slots.len(), self.read_slots.len());
        self.expression_depth += SUBQUERY_DEPTH;
        let outer_depth = self.subquery_depth.replace(self.expression_depth);
        let mut query = bind(self)?;
        self.expression_depth -= SUBQUERY_DEPTH;
        self.subquery_depth = outer_depth;
        let mut slots: Vec<_> = self.read_slots[first_read..]
            .iter()
            .copied()
            .filter(|&slot| slot < first_own_slot)
            .collect();
        slots.sort_unstable();
        slots.dedup();
        let dependencies =
            slots.into_iter().map(|slot| Expression::from_slot(slot, Type::Any, span));
        let operands = dependencies.chain(self.random_call.clone()).collect();
        (self.scope, self.aggregation) = (scope, aggregation);
        self.random_call = self.random_call.take().or(random_call);
        let value_type = match kind {
            SubqueryKind::Exists => {
                query
                    .branches
                    .iter_mut()
                    .for_each(|branch| ignore_duplicates(&mut branch.operators));
                Type::Boolean
            }
            SubqueryKind::Count if query.is_distinct && query.columns.is_empty() => {
                let message = "UNION in COUNT { } compares columns; add RETURN, or use UNION ALL";
                return Reason::InvalidClauseComposition.fail_at(span, message);
            }
            SubqueryKind::Count => Type::Integer,
            SubqueryKind::Collect if query.columns.len() == 1 => {
                let get_type = |it: &Branch| self.allocator.slots[it.outputs[0]].value_type.clone();
                match query.branches.iter().map(get_type).fold(Type::Null, Type::merge) {
                    entity @ (Type::Node(_) | Type::Relationship(_)) => entity.into_list(),
                    _ => Type::Any.into_list(),
                }
            }
            SubqueryKind::Collect => {
                return Reason::InvalidClauseComposition
                    .fail_at(span, "COLLECT { } must return one column");
            }
        };
        Ok(Expression::new(Kind::Subquery(kind, Arc::new(query)), operands, value_type, span))
    }

    pub(super) fn bind_subquery(
        &mut self,
        kind: SubqueryKind,
        query: &ast::Query,
        span: Span,
    ) -> Result<Expression> {
        self.bind_nested_query(kind, span, |binder| binder.bind_query(query, true))
    }

    pub(super) fn bind_pattern_predicate(
        &mut self,
        pattern: &ast::PathPattern,
    ) -> Result<Expression> {
        self.bind_nested_query(SubqueryKind::Exists, pattern.span, |binder| {
            let operators = binder.plan_nested_pattern(pattern, None)?;
            if let Some(name) = binder.scope.variables.keys().next() {
                let message = format!(
                    "a pattern predicate cannot define the variable `{name}`; use EXISTS {{ }}"
                );
                return Reason::UndefinedVariable.fail_at(pattern.span, message);
            }
            Ok(Query {
                columns: Vec::new(),
                branches: vec![Branch { operators, outputs: Vec::new(), source: None }],
                is_distinct: false,
            })
        })
    }

    pub(super) fn bind_pattern_comprehension(
        &mut self,
        comprehension: &ast::PatternComprehension,
        span: Span,
    ) -> Result<Expression> {
        let ast::PatternComprehension { path, predicate, projection } = comprehension;
        self.bind_nested_query(SubqueryKind::Collect, span, |binder| {
            let mut operators = binder.plan_nested_pattern(path, predicate.as_ref())?;
            let slot = binder.allocator.create_slot(None);
            let value = binder.bind_expression(projection)?;
            binder.allocator.slots[slot].value_type = value.value_type.clone();
            let step = Step::Project(vec![(slot, value)]);
            binder.add_operator(&mut operators, step, projection.span);
            Ok(Query {
                columns: vec![String::new()],
                branches: vec![Branch { operators, outputs: vec![slot], source: None }],
                is_distinct: false,
            })
        })
    }

    fn plan_nested_pattern(
        &mut self,
        pattern: &ast::PathPattern,

        predicate: Option<&ast::Expr>,
    ) -> Result<Vec<Operator>> {
        let pattern = self.bind_pattern(std::slice::from_ref(pattern), predicate)?;
        Ok(plan_pattern(&pattern, self.catalog, &mut self.allocator))
    }
}
