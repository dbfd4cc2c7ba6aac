//! Binding of function calls, procedure calls and subqueries.

use std::sync::Arc;

use open_cypher::Span;
use open_cypher::ast::{self, ExprKind, SubqueryExpressionKind as SubqueryKind};

use super::expression::merge_types;
use super::{Binder, Scope, reject_unsupported};
use crate::error::{Reason, Result};
use crate::function::aggregate::AggregateFunction;
use crate::function::{find_function, is_unsupported_function};
use crate::plan::order::ignore_duplicates;
use crate::plan::{Branch, Expression, Kind, Operation, Operator, Query, Slot, Step, plan_pattern};
use crate::types::Type;

/// The stack of a subquery, in levels of an expression.
const SUBQUERY_DEPTH: usize = 8;

pub(super) fn join_name(name: &ast::QualifiedName) -> String {
    name.parts.iter().map(|part| part.kind.text.as_str()).collect::<Vec<_>>().join(".")
}

pub(super) fn check_argument_count(
    name: &str,
    count: usize,
    (min, max): (usize, usize),
    span: Span,
) -> Result<()> {
    let expected = match max {
        _ if (min..=max).contains(&count) => return Ok(()),
        usize::MAX => format!("at least {min}"),
        _ if min == max => min.to_string(),
        _ => format!("{min} to {max}"),
    };
    Reason::InvalidNumberOfArguments
        .fail_at(span, format!("{name}() takes {expected} arguments, not {count}"))
}

impl Binder<'_> {
    pub(super) fn bind_function_call(
        &mut self,
        call: &ast::FunctionInvocation,
        span: Span,
    ) -> Result<Expression> {
        let name = join_name(&call.name);
        if let Some(function) = AggregateFunction::find_by_name(&name) {
            return self.bind_aggregate(function, call, span);
        }
        if let Some(quantifier) = &call.quantifier {
            return Reason::InvalidAggregation
                .fail_at(quantifier.span, format!("{name}() is not an aggregate function"));
        }
        let lower_case_name = name.to_ascii_lowercase();
        match (lower_case_name.as_str(), call.arguments.as_slice()) {
            ("coalesce", arguments) => {
                check_argument_count(&name, arguments.len(), (1, usize::MAX), span)?;
                let operands = self.bind_expressions(arguments)?;
                let value_type = merge_types(&operands);
                return Ok(Expression::new(Kind::Coalesce, operands, value_type, span));
            }
            ("exists", [argument]) if matches!(argument.kind, ExprKind::Pattern(_)) => {
                return self.bind_predicate(argument);
            }
            ("exists", [argument]) => {
                let operands = vec![self.bind_expression(argument)?];
                return Ok(Expression::from_operation(
                    Operation::IsNull { is_negated: true },
                    operands,
                    Type::Boolean,
                    span,
                ));
            }
            ("shortestpath" | "allshortestpaths", _) => {
                return reject_unsupported(span, "a shortest path outside MATCH");
            }
            _ => {}
        }
        let Some(function) = find_function(&name) else {
            if is_unsupported_function(&lower_case_name) {
                let message = format!(
                    "{name}() is not supported: the only temporal types are date() and timestamp()"
                );
                return Reason::Unsupported.fail_at(span, message);
            }
            return Reason::UnknownFunction.fail_at(span, format!("there is no function {name}()"));
        };
        check_argument_count(
            &name,
            call.arguments.len(),
            (function.required_count, function.parameters.len()),
            span,
        )?;
        let arguments = call.arguments.iter().zip(function.parameters);
        let operands = arguments
            .map(|(argument, &kinds)| self.bind_typed(argument, kinds))
            .collect::<Result<Vec<_>>>()?;
        let value_type =
            function.get_result_type(operands.first().map(|operand| &operand.value_type));
        let call =
            Expression::from_operation(Operation::Call(function), operands, value_type, span);
        if call.is_call("rand") {
            self.random_call = Some(call.clone());
        }
        Ok(call)
    }

    /// Returns the result columns, which only a call that is the whole query has.
    pub(super) fn bind_procedure_call(
        &mut self,
        call: &ast::CallClause,
        is_standalone: bool,
        span: Span,
        operators: &mut Vec<Operator>,
    ) -> Result<Vec<(String, Slot)>> {
        let (ast::CallTarget::Procedure { name, arguments }, false) = (&call.target, call.optional)
        else {
            return reject_unsupported(span, "this form of CALL");
        };
        let name = join_name(name);
        let procedure = self
            .options
            .procedures
            .iter()
            .find(|procedure| procedure.name.eq_ignore_ascii_case(&name));
        let Some(procedure) = procedure.cloned() else {
            return Reason::ProcedureNotFound
                .fail_at(span, format!("there is no procedure {name}()"));
        };
        let parameters = &procedure.parameters;
        let arguments = match arguments {
            Some(arguments) => {
                check_argument_count(
                    &name,
                    arguments.len(),
                    (parameters.len(), parameters.len()),
                    span,
                )?;
                let pairs = arguments.iter().zip(parameters);
                pairs
                    .map(|(argument, (_, kinds))| self.bind_typed(argument, *kinds))
                    .collect::<Result<_>>()?
            }
            None if is_standalone => {
                parameters.iter().map(|(name, _)| self.bind_parameter(name, span)).collect()
            }
            None => {
                return Reason::InvalidArgumentPassingMode
                    .fail_at(span, "a CALL within a query needs an argument list");
            }
        };
        let yields = call.yield_clause.as_ref().filter(|yields| !yields.all);
        let (mut columns, mut outputs) = (Vec::new(), Vec::new());
        for item in yields.iter().flat_map(|yields| &yields.items) {
            let ast::ProjectionItemKind::Expression {
                expression: ast::Node { kind: ExprKind::Variable(column), .. },
                alias,
            } = &item.kind
            else {
                return Reason::UnexpectedSyntax.fail_at(item.span, "expected a column name");
            };
            let Some(position) =
                procedure.columns.iter().position(|other| *other == column.kind.text)
            else {
                let message = format!(
                    "{name}() has no column `{}`; it has {}",
                    column.kind.text,
                    procedure.columns.join(", ")
                );
                return Reason::UndefinedVariable.fail_at(column.span, message);
            };
            let variable = alias.as_ref().unwrap_or(column);
            let slot = self.declare_new_variable(variable, Type::Any)?;
            columns.push((variable.kind.text.clone(), slot));
            outputs.push((position, slot));
        }
        if yields.is_none() && is_standalone {
            for (position, column) in procedure.columns.iter().enumerate() {
                let slot = self.declare_variable(column, Type::Any);
                columns.push((column.clone(), slot));
                outputs.push((position, slot));
            }
        }
        self.add_operator(operators, Step::Call { procedure, arguments, outputs }, span);
        if let Some(predicate) = yields.and_then(|yields| yields.where_clause.as_ref()) {
            let filter = Step::Filter(self.bind_predicate(predicate)?);
            self.add_operator(operators, filter, predicate.span);
        }
        Ok(if is_standalone { columns } else { Vec::new() })
    }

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
        let mut query = bind(self)?;
        self.expression_depth -= SUBQUERY_DEPTH;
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
            SubqueryKind::Count => Type::Integer,
            SubqueryKind::Collect if query.columns.len() == 1 => Type::Any.into_list(),
            _ => {
                return Reason::InvalidClauseComposition
                    .fail_at(span, "COLLECT { } must return one column");
            }
        };
        Ok(Expression::new(Kind::Subquery(kind, Arc::new(query)), operands, value_type, span))
    }

    pub(super) fn bind_subquery(
        &mut self,
        subquery: &ast::SubqueryExpression,
        span: Span,
    ) -> Result<Expression> {
        let ast::QueryKind::Regular(query) = &subquery.query.kind else {
            return Reason::UnexpectedSyntax.fail_at(span, "expected a query");
        };
        self.bind_nested_query(subquery.kind.kind, span, |binder| binder.bind_query(query, true))
    }

    pub(super) fn bind_pattern_predicate(&mut self, pattern: &ast::Pattern) -> Result<Expression> {
        self.bind_nested_query(SubqueryKind::Exists, pattern.span, |binder| {
            let operators = binder.plan_nested_pattern(pattern, None, None)?;
            if let Some(name) = binder.scope.variables.keys().next() {
                let message = format!(
                    "a pattern predicate cannot define the variable `{name}`; use EXISTS {{ }}"
                );
                return Reason::UndefinedVariable.fail_at(pattern.span, message);
            }
            Ok(Query {
                columns: Vec::new(),
                branches: vec![Branch { operators, outputs: Vec::new() }],
                is_distinct: false,
            })
        })
    }

    pub(super) fn bind_pattern_comprehension(
        &mut self,
        comprehension: &ast::PatternComprehension,
        span: Span,
    ) -> Result<Expression> {
        let ast::PatternComprehension { binding, pattern, predicate, projection } = comprehension;
        self.bind_nested_query(SubqueryKind::Collect, span, |binder| {
            let mut operators =
                binder.plan_nested_pattern(pattern, binding.as_ref(), predicate.as_deref())?;
            let slot = binder.allocator.create_slot(None);
            let step = Step::Project(vec![(slot, binder.bind_expression(projection)?)]);
            binder.add_operator(&mut operators, step, projection.span);
            Ok(Query {
                columns: vec![String::new()],
                branches: vec![Branch { operators, outputs: vec![slot] }],
                is_distinct: false,
            })
        })
    }

    fn plan_nested_pattern(
        &mut self,
        pattern: &ast::Pattern,
        path_name: Option<&ast::Name>,
        predicate: Option<&ast::Expr>,
    ) -> Result<Vec<Operator>> {
        let pattern = self.bind_pattern(&pattern.parts, path_name, predicate)?;
        Ok(plan_pattern(&pattern, self.catalog, &mut self.allocator, self.has_delete))
    }
}
