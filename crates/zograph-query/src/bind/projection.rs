//! Binding of `WITH` and `RETURN`, with their aggregates, order and paging.

use open_cypher::ast::visit::{Visitor, walk_expr};
use open_cypher::ast::{self, Expr, ExprKind, ProjectionClause, ProjectionItemKind, SetQuantifier};
use open_cypher::{Span, Token, TokenKind};

use super::calls::{check_argument_count, join_name};
use super::{Binder, Scope, Variable, Variables};
use crate::error::{Reason, Result};
use crate::function::aggregate::AggregateFunction;
use crate::plan::order::{ignore_duplicates, is_sorted_by};
use crate::plan::{Aggregate, Expression, Kind, Operator, Slot, Step};
use crate::types::{Kinds, Type};
use crate::value::Value;

/// An expression whose value is in a slot. A repetition of its text reads that slot.
#[derive(Clone)]
pub(super) struct Computed {
    span: Span,
    variable: Variable,
    /// The slots that the expression read. A repetition whose names now mean others is different.
    inputs: Vec<Slot>,
    /// A property of a variable, or a value of the whole group: usable beside an aggregate.
    is_simple: bool,
}

/// The aggregates that a projection has so far.
#[derive(Default)]
pub(super) struct Aggregation {
    /// The scope of the arguments. `None` within one, and in `ORDER BY`, where none can be added.
    input_scope: Option<Scope>,
    is_in_argument: bool,
    arguments: Vec<(Slot, Expression)>,
    aggregates: Vec<Aggregate>,
    computed: Vec<Computed>,
}

/// Whether `expression` calls an aggregate function outside a subquery.
fn has_aggregate(expression: &Expr) -> bool {
    struct Search(bool);
    impl<'a> Visitor<'a> for Search {
        fn visit_query(&mut self, _: &'a ast::Query) {}

        fn visit_expr(&mut self, expression: &'a Expr) {
            match &expression.kind {
                ExprKind::Function(call)
                    if AggregateFunction::find_by_name(&join_name(&call.name)).is_some() =>
                {
                    self.0 = true
                }
                _ => walk_expr(self, expression),
            }
        }
    }
    let mut search = Search(false);
    search.visit_expr(expression);
    search.0
}

fn is_distinct(quantifier: Option<&ast::Node<SetQuantifier>>) -> bool {
    quantifier.is_some_and(|quantifier| quantifier.kind == SetQuantifier::Distinct)
}

/// The items of a projection after binding.
#[derive(Default)]
struct Items {
    /// The columns, in order; `None` until the item is bound.
    columns: Vec<(String, Option<Variable>)>,
    computed: Vec<Computed>,
}

impl Binder<'_> {
    fn get_tokens(&self, span: Span) -> &[Token] {
        let find = |offset| self.syntax.tokens.partition_point(|token| token.span.start < offset);
        &self.syntax.tokens[find(span.start)..find(span.end)]
    }

    pub(super) fn find_computed(&self, expression: &Expr) -> Option<Variable> {
        if self.scope.computed.is_empty() || matches!(expression.kind, ExprKind::Variable(_)) {
            return None;
        }
        let tokens = self.get_tokens(expression.span);
        let get_text = |token: &Token| token.text(&self.syntax.source.text).unwrap_or_default();
        let is_same = |computed: &&Computed| {
            let others = self.get_tokens(computed.span);
            others.len() == tokens.len()
                && tokens.iter().zip(others).enumerate().all(|(position, (token, other))| {
                    let is_call = tokens
                        .get(position + 1)
                        .is_some_and(|next| next.kind == TokenKind::LeftParen);
                    get_text(token) == get_text(other)
                        || is_call && get_text(token).eq_ignore_ascii_case(get_text(other))
                })
        };
        let is_shadowed = |&slot: &Slot| {
            let name = self.allocator.slots[slot].name.as_ref();
            name.and_then(|name| self.scope.variables.get(name))
                .is_some_and(|variable| variable.slot != slot)
        };
        let mut matches = self.scope.computed.iter().filter(is_same);
        matches
            .find(|computed| !computed.inputs.iter().any(is_shadowed))
            .map(|computed| computed.variable.clone())
    }

    /// Returns the slot of `value`, after adding an assignment unless it is a variable.
    fn assign_slot(
        &mut self,
        value: Expression,
        name: Option<&str>,
        assignments: &mut Vec<(Slot, Expression)>,
    ) -> Variable {
        let value_type = value.value_type.clone();
        let is_same_name =
            |slot: &Slot| name.is_none() || self.allocator.slots[*slot].name.as_deref() == name;
        let slot = value.get_slot().filter(is_same_name).unwrap_or_else(|| {
            let slot = self.allocator.create_slot(name);
            assignments.push((slot, value));
            slot
        });
        Variable { slot, value_type }
    }

    fn add_projection(
        &mut self,
        assignments: Vec<(Slot, Expression)>,
        span: Span,
        operators: &mut Vec<Operator>,
    ) {
        if !assignments.is_empty() {
            self.add_operator(operators, Step::Project(assignments), span);
        }
    }

    /// Returns the name and slot of each column, and makes the columns the scope.
    pub(super) fn bind_projection(
        &mut self,
        clause: &ProjectionClause,
        predicate: Option<&Expr>,
        is_return: bool,
        operators: &mut Vec<Operator>,
    ) -> Result<Vec<(String, Slot)>> {
        let (mut items, mut expressions) = (Items::default(), Vec::new());
        for item in &clause.items {
            let ProjectionItemKind::Expression { expression, alias } = &item.kind else {
                if is_return && self.scope.variables.is_empty() && self.scope.imported.is_empty() {
                    return Reason::NoVariablesInScope
                        .fail_at(item.span, "RETURN * needs a variable");
                }
                for (name, variable) in self.scope.variables.clone() {
                    self.read_variable(variable.clone(), item.span);
                    items.columns.push((name, Some(variable)));
                }
                continue;
            };
            let name = match (alias, &expression.kind) {
                (Some(name), _) | (None, ExprKind::Variable(name)) => &name.kind.text,
                _ => {
                    let [start, end] = [expression.span.start, expression.span.end]
                        .map(|offset| self.syntax.source.restore_offset(offset));
                    &self.text[start..end]
                }
            };
            if items.columns.iter().any(|(other, _)| other == name) {
                return Reason::ColumnNameConflict
                    .fail_at(item.span, format!("two columns are named `{name}`"));
            }
            expressions.push((items.columns.len(), expression));
            items.columns.push((name.to_owned(), None));
        }
        let (aggregated, keys): (Vec<_>, Vec<_>) =
            expressions.into_iter().partition(|(_, expression)| has_aggregate(expression));
        let assignments = self.bind_items(&keys, false, &mut items)?;
        if aggregated.is_empty() {
            self.add_projection(assignments, clause.span, operators);
        } else {
            self.bind_aggregation(&aggregated, assignments, &mut items, clause.span, operators)?;
        }
        let columns: Vec<_> = items
            .columns
            .into_iter()
            .filter_map(|(name, variable)| Some((name, variable?)))
            .collect();
        let outputs: Vec<_> =
            columns.iter().map(|(name, variable)| (name.clone(), variable.slot)).collect();
        let projected: Variables = columns.into_iter().collect();
        let is_distinct = is_distinct(clause.quantifier.as_ref());
        if is_distinct {
            ignore_duplicates(operators);
            self.add_operator(
                operators,
                Step::Distinct(outputs.iter().map(|(_, slot)| *slot).collect()),
                clause.span,
            );
        }
        // `ORDER BY` and `WHERE` also see the earlier variables, unless rows have been merged.
        if is_distinct || !aggregated.is_empty() {
            self.scope.variables.clear();
        }
        self.scope.computed = items.computed;
        self.scope.variables.extend(projected.clone());
        if let Some(order) = &clause.order_by {
            self.bind_order(order, !aggregated.is_empty(), operators)?;
        }
        let skip = self.bind_row_count(clause.skip.as_ref().or(clause.offset.as_ref()))?;
        let limit = self.bind_row_count(clause.limit.as_ref())?;
        if skip.or(limit).is_some() {
            self.add_operator(operators, Step::Slice { skip, limit }, clause.span);
        }
        if let Some(predicate) = predicate {
            let filter = Step::Filter(self.bind_predicate(predicate)?);
            self.add_operator(operators, filter, predicate.span);
        }
        let lacks_alias = |item: &&ast::ProjectionItem| matches!(&item.kind, ProjectionItemKind::Expression { expression, alias: None } if !matches!(expression.kind, ExprKind::Variable(_)));
        if let Some(item) = clause.items.iter().find(lacks_alias).filter(|_| !is_return) {
            return Reason::NoExpressionAlias
                .fail_at(item.span, "an expression in WITH needs AS and a name");
        }
        self.scope.variables = projected;
        self.scope.computed.clear();
        Ok(outputs)
    }

    /// Binds the `expressions`, each with the position of its column.
    fn bind_items(
        &mut self,
        expressions: &[(usize, &Expr)],
        is_aggregated: bool,
        items: &mut Items,
    ) -> Result<Vec<(Slot, Expression)>> {
        let mut assignments = Vec::new();
        for &(position, expression) in expressions {
            let first_read = self.read_slots.len();
            let value = self.bind_expression(expression)?;
            let is_simple =
                is_aggregated || value.get_slot().is_some() || value.get_slot_property().is_some();
            let (name, column) = &mut items.columns[position];
            let variable = self.assign_slot(value, Some(name), &mut assignments);
            let inputs = self.read_slots[first_read..].to_vec();
            items.computed.push(Computed {
                span: expression.span,
                variable: variable.clone(),
                inputs,
                is_simple,
            });
            *column = Some(variable);
        }
        Ok(assignments)
    }

    fn bind_aggregation(
        &mut self,
        expressions: &[(usize, &Expr)],
        mut assignments: Vec<(Slot, Expression)>,
        items: &mut Items,
        span: Span,
        operators: &mut Vec<Operator>,
    ) -> Result<()> {
        let keys: Vec<_> = items
            .columns
            .iter()
            .filter_map(|(_, variable)| Some(variable.as_ref()?.slot))
            .collect();
        // Beside an aggregate, only the grouping keys that are variables or their properties exist.
        let input_scope = self.scope.clone();
        for (name, mut variable) in std::mem::take(&mut self.scope.variables) {
            let alias =
                assignments.iter().find(|(_, value)| value.get_slot() == Some(variable.slot));
            variable.slot = alias
                .filter(|_| !keys.contains(&variable.slot))
                .map_or(variable.slot, |(slot, _)| *slot);
            if keys.contains(&variable.slot) {
                self.scope.variables.insert(name, variable);
            } else {
                self.scope.ungrouped.push(name);
            }
        }
        self.scope.computed =
            items.computed.iter().filter(|computed| computed.is_simple).cloned().collect();
        self.aggregation =
            Some(Aggregation { input_scope: Some(input_scope.clone()), ..Aggregation::default() });
        let results = self.bind_items(expressions, true, items)?;
        let Aggregation { arguments, aggregates, computed, .. } =
            self.aggregation.take().unwrap_or_default();
        self.scope = input_scope;
        items.computed.extend(computed);
        assignments.extend(arguments);
        self.add_projection(assignments, span, operators);
        if aggregates
            .iter()
            .all(|aggregate| aggregate.is_distinct || aggregate.function.ignores_duplicates())
        {
            ignore_duplicates(operators);
        }
        self.add_operator(operators, Step::Aggregate { keys, aggregates }, span);
        self.add_projection(results, span, operators);
        Ok(())
    }

    pub(super) fn bind_aggregate(
        &mut self,
        function: AggregateFunction,
        call: &ast::FunctionInvocation,
        span: Span,
    ) -> Result<Expression> {
        let name = join_name(&call.name);
        let Some(mut aggregation) = self.aggregation.take() else {
            return Reason::InvalidAggregation.fail_at(
                span,
                format!("the aggregate {name}() is allowed only in the items of WITH and RETURN"),
            );
        };
        if aggregation.is_in_argument {
            return Reason::NestedAggregation.fail_at(span, "an aggregate cannot contain another");
        }
        let expected_count = function.get_argument_count();
        check_argument_count(&name, call.arguments.len(), (expected_count, expected_count), span)?;
        let arguments =
            call.arguments.iter().filter(|argument| argument.kind != ExprKind::Wildcard);
        let Some(input_scope) = aggregation.input_scope.clone() else {
            self.bind_expressions(arguments)?;
            return Reason::InvalidAggregation
                .fail_at(span, "an aggregate in ORDER BY must also be in the projection");
        };
        let scope = std::mem::replace(&mut self.scope, input_scope);
        self.aggregation = Some(Aggregation { is_in_argument: true, ..Aggregation::default() });
        let arguments = self.bind_expressions(arguments)?;
        self.scope = scope;
        if let Some(argument) = arguments.iter().find(|argument| argument.is_random()) {
            return Reason::NonConstantExpression
                .fail_at(argument.span, "rand() cannot be in an aggregate; compute it in a WITH");
        }
        let argument_type =
            arguments.first().map_or(Type::Any, |argument| argument.value_type.clone());
        let value_type = match function {
            AggregateFunction::Count => Type::Integer,
            AggregateFunction::Collect => argument_type.into_list(),
            AggregateFunction::Minimum | AggregateFunction::Maximum => argument_type,
            _ => Type::Any,
        };
        let arguments = arguments
            .into_iter()
            .map(|argument| self.assign_slot(argument, None, &mut aggregation.arguments).slot)
            .collect();
        let variable = Variable { slot: self.allocator.create_slot(None), value_type };
        let is_distinct = is_distinct(call.quantifier.as_ref());
        aggregation.aggregates.push(Aggregate {
            function,
            is_distinct,
            arguments,
            output: variable.slot,
            span,
        });
        aggregation.computed.push(Computed {
            span,
            variable: variable.clone(),
            inputs: Vec::new(),
            is_simple: true,
        });
        self.aggregation = Some(aggregation);
        Ok(self.read_variable(variable, span))
    }

    fn bind_order(
        &mut self,
        order: &ast::OrderBy,
        is_aggregated: bool,
        operators: &mut Vec<Operator>,
    ) -> Result<()> {
        let mut keys = Vec::new();
        for item in &order.items {
            let scope = self.scope.clone();
            if is_aggregated && has_aggregate(&item.expression) {
                self.aggregation = Some(Aggregation::default());
                let (simple, compound): (_, Vec<_>) =
                    scope.computed.iter().cloned().partition(|computed| computed.is_simple);
                let compound_inputs = compound.iter().flat_map(|computed| &computed.inputs);
                let is_repeated = self.bind_expression(&item.expression).is_ok();
                self.aggregation = Some(Aggregation::default());
                self.scope = Scope { computed: simple, ..scope.clone() };
                // A key such as `a.x + b.x` may be repeated only as a whole sort key.
                if is_repeated {
                    self.scope.ungrouped.extend(
                        compound_inputs.filter_map(|&slot| self.allocator.slots[slot].name.clone()),
                    );
                }
            }
            let key = self.bind_expression(&item.expression)?;
            (self.scope, self.aggregation) = (scope, None);
            let is_descending = item
                .direction
                .as_ref()
                .is_some_and(|direction| direction.kind == ast::SortDirection::Descending);
            keys.push((key, is_descending));
        }
        let ascending_keys: Option<Vec<_>> =
            keys.iter().map(|(key, is_descending)| (!is_descending).then_some(key)).collect();
        if ascending_keys.is_some_and(|keys| is_sorted_by(operators, &keys, self.catalog)) {
            return Ok(());
        }
        let mut assignments = Vec::new();
        let keys = keys
            .into_iter()
            .map(|(key, is_descending)| {
                (self.assign_slot(key, None, &mut assignments).slot, is_descending)
            })
            .collect();
        self.add_projection(assignments, order.span, operators);
        self.add_operator(operators, Step::Sort(keys), order.span);
        Ok(())
    }

    /// Binds the value of `SKIP` or `LIMIT`, and returns its position in the plan's row counts.
    fn bind_row_count(&mut self, expression: Option<&Expr>) -> Result<Option<usize>> {
        let Some(expression) = expression else { return Ok(None) };
        let (computed, first_own_slot) =
            (std::mem::take(&mut self.scope.computed), self.allocator.slots.len());
        let count = self.bind_typed(expression, Kinds::INTEGER)?;
        self.scope.computed = computed;
        if count.reads_slot(|slot| slot < first_own_slot) || count.has_subquery() {
            return Reason::NonConstantExpression
                .fail_at(count.span, "SKIP and LIMIT cannot depend on a variable or on the graph");
        }
        if let Kind::Literal(Value::Integer(..0)) = count.kind {
            return Reason::NegativeIntegerArgument
                .fail_at(count.span, "SKIP and LIMIT cannot be negative");
        }
        self.row_counts.push(count);
        Ok(Some(self.row_counts.len() - 1))
    }
}
