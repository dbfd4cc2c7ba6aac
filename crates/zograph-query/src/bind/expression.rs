//! Binding of expressions.

use std::sync::Arc;

use serde_json::json;
use zograph_graph::ScalarType;

use super::{Binder, Variable, check_type};
use crate::error::{Reason, Result};
use crate::parse::ast::{self, BinaryOperator as Operator, Expr, ExprKind, Span, UnaryOperator};

use crate::parameters::ParameterUse;
use crate::parse::{check_expression_depth, find_named_float};
use crate::plan::{Expression, Kind, Operation};
use crate::types::{Kinds, Type};
use crate::value::Value;

pub(super) fn merge_types<'a>(expressions: impl IntoIterator<Item = &'a Expression>) -> Type {
    expressions
        .into_iter()
        .map(|expression| expression.value_type.clone())
        .fold(Type::Null, Type::merge)
}

impl Binder<'_> {
    pub(super) fn bind_expression(&mut self, expression: &Expr) -> Result<Expression> {
        if let Some(variable) = self.find_computed(expression) {
            return Ok(self.read_variable(variable, expression.span));
        }
        self.expression_depth += 1;
        check_expression_depth(self.expression_depth, expression.span)?;
        let bound = self.bind_expression_kind(expression)?;
        self.expression_depth -= 1;
        let mut bound = match &bound.kind {
            Kind::Subquery(..) => bound.with_encoded_values(self.has_encoded_value),
            _ if bound.is_call("properties") => {
                let subject = bound.operands[0].value_type.clone();
                self.add_column_types(bound, &subject)
            }
            _ => bound,
        };
        self.has_encoded_value |= bound.may_hold_encoded;
        self.has_mixed_value |= bound.has_mixed_types;
        if self.subquery_depth == Some(self.expression_depth) {
            bound.clear_assumed_types();
        }
        Ok(bound)
    }

    pub(super) fn bind_expressions<'e>(
        &mut self,
        expressions: impl IntoIterator<Item = &'e Expr>,
    ) -> Result<Vec<Expression>> {
        expressions.into_iter().map(|expression| self.bind_expression(expression)).collect()
    }

    pub(super) fn bind_typed(&mut self, expression: &Expr, kinds: Kinds) -> Result<Expression> {
        let bound = self.bind_expression(expression)?;
        check_type(&bound, kinds)?;
        Ok(bound)
    }

    /// Binds an expression that is used as a boolean, the only place where a pattern is one.
    pub(super) fn bind_predicate(&mut self, expression: &Expr) -> Result<Expression> {
        let mut inner = expression;
        while let ExprKind::Parenthesized(nested) = &inner.kind {
            inner = nested;
        }
        match &inner.kind {
            ExprKind::Pattern(pattern) => self.bind_pattern_predicate(pattern),
            _ => self.bind_typed(expression, Kinds::BOOLEAN),
        }
    }

    pub(super) fn bind_variable(&mut self, name: &ast::Name) -> Result<Expression> {
        match self.find_variable(name)? {
            Some(variable) => Ok(self.read_variable(variable, name.span)),
            None => match find_named_float(&name.text) {
                Some(float) => Ok(Expression::from_value(float, name.span)),
                None => Reason::UndefinedVariable
                    .fail_at(name.span, format!("the variable `{}` is not defined", name.text)),
            },
        }
    }

    pub(super) fn bind_parameter(&mut self, name: &str, span: Span) -> Expression {
        let position = self.add_parameter(name, None, span);
        Expression::new(Kind::Parameter(position), Vec::new(), Type::Any, span)
            .with_encoded_values(self.typed_parameters.iter().any(|it| it == name))
    }

    /// Returns the position of the parameter `name`, as converted for a column of `converted_to`.
    pub(super) fn add_parameter(
        &mut self,
        name: &str,
        converted_to: Option<ScalarType>,
        span: Span,
    ) -> usize {
        let is_same =
            |other: &ParameterUse| other.name == name && other.converted_to == converted_to;
        self.parameters.iter().position(is_same).unwrap_or_else(|| {
            self.parameters.push(ParameterUse::new(name, converted_to, span));
            self.parameters.len() - 1
        })
    }

    fn bind_expression_kind(&mut self, expression: &Expr) -> Result<Expression> {
        let span = expression.span;
        match &expression.kind {
            ExprKind::Literal(value) => Ok(Expression::from_value(value.clone(), span)),
            ExprKind::Variable(name) => self.bind_variable(name),
            ExprKind::Parameter(name) => Ok(self.bind_parameter(name, span)),
            ExprKind::Parenthesized(inner) => self.bind_expression(inner),
            ExprKind::List(elements) => self.bind_list(elements, span),
            ExprKind::Map(entries) => self.bind_map(entries, span),
            ExprKind::MapProjection { subject, items } => {
                self.bind_map_projection(subject, items, span)
            }
            ExprKind::Unary(operator, operand) => self.bind_unary(*operator, operand, span),
            ExprKind::Binary(operator, operands) => self.bind_binary(*operator, operands, span),
            ExprKind::Connective { is_conjunction, operands } => {
                self.bind_connective(*is_conjunction, operands, span)
            }
            ExprKind::Comparison { operators, operands } => {
                self.bind_comparison(operators, operands, span)
            }
            ExprKind::IsNull { subject, is_negated } => {
                let operation = Operation::IsNull { is_negated: *is_negated };
                let operands = vec![self.bind_expression(subject)?];
                Ok(Expression::from_operation(operation, operands, Type::Boolean, span))
            }
            ExprKind::HasLabels(subject, labels) => {
                let operands = vec![self.bind_typed(subject, Kinds::ENTITY)?];
                let operation = Operation::InTables(self.bind_labels(Some(labels), None)?);
                Ok(Expression::from_operation(operation, operands, Type::Boolean, span))
            }
            ExprKind::Property(subject, key) => {
                let subject = self.bind_expression(subject)?;
                self.bind_property(subject, key, span)
            }
            ExprKind::Index(operands) => self.bind_index(operands, span),
            ExprKind::Slice { list, bounds } => self.bind_slice(list, bounds, span),
            ExprKind::Call(call) => self.bind_function_call(call, span),
            ExprKind::Case(case) => self.bind_case(case, span),
            ExprKind::Comprehension { head, predicate, projection } => {
                self.bind_comprehension(head, predicate.as_deref(), projection.as_deref(), span)
            }
            ExprKind::Quantifier { quantifier, head, predicate } => {
                self.bind_quantifier(*quantifier, head, predicate, span)
            }
            ExprKind::Reduce(reduce) => self.bind_reduce(reduce, span),
            ExprKind::PatternComprehension(comprehension) => {
                self.bind_pattern_comprehension(comprehension, span)
            }
            ExprKind::Subquery(kind, query) => self.bind_subquery(*kind, query, span),
            ExprKind::Pattern(_) => {
                let advice = "use EXISTS { }, COUNT { } or a pattern comprehension";
                let message = format!("a pattern is allowed only as a predicate; {advice}");
                Reason::UnexpectedSyntax.fail_at(span, message)
            }
        }
    }

    fn bind_index(&mut self, operands: &[Expr; 2], span: Span) -> Result<Expression> {
        let operands = self.bind_expressions(operands)?;
        let value_type = match (&operands[0].value_type, &operands[1].kind) {
            (list @ (Type::List(_) | Type::Column(_)), _) => list.get_element_type(),
            (subject, Kind::Literal(Value::String(name))) => {
                self.infer_column_type(subject, Some(name))
            }
            (subject, _) => self.infer_column_type(subject, None),
        };
        let name = match &operands[1].kind {
            Kind::Literal(Value::String(name)) => Some(&**name),
            _ => None,
        };
        let is_mixed = self.has_mixed_columns(&operands[0].value_type, name);
        Ok(Expression::from_operation(Operation::Index, operands, value_type, span)
            .with_mixed_types(is_mixed))
    }

    fn bind_list(&mut self, elements: &[Expr], span: Span) -> Result<Expression> {
        let operands = self.bind_expressions(elements)?;
        let value_type = merge_types(&operands).into_list();
        let get_literal = |operand: &Expression| {
            if let Kind::Literal(value) = &operand.kind { Some(value.clone()) } else { None }
        };
        Ok(match operands.iter().map(get_literal).collect() {
            Some(values) => Expression::new(
                Kind::Literal(Value::create_list(values)?),
                Vec::new(),
                value_type,
                span,
            ),
            None => Expression::from_operation(Operation::List, operands, value_type, span),
        })
    }

    fn bind_map(&mut self, entries: &[(ast::Name, Expr)], span: Span) -> Result<Expression> {
        let keys = entries.iter().map(|(key, _)| key.text.as_str().into()).collect();
        let operands = self.bind_expressions(entries.iter().map(|(_, value)| value))?;
        Ok(Expression::from_operation(Operation::Map(keys), operands, Type::Map, span))
    }

    fn bind_map_projection(
        &mut self,
        subject: &Expr,
        items: &[ast::MapProjectionItem],
        span: Span,
    ) -> Result<Expression> {
        use ast::MapProjectionItem as Item;
        // The subject is bound to a local once, so that its properties do not repeat it.
        let subject = self.bind_typed(subject, Kinds::MAP_OR_ENTITY)?;
        let local = Variable {
            slot: self.allocator.create_slot(None),
            value_type: subject.value_type.clone(),
        };
        let mut operands = vec![self.read_variable(local.clone(), span)];
        let (mut keys, mut includes_all) = (Vec::<Arc<str>>::new(), false);
        for item in items {
            let (key, value) = match item {
                Item::AllProperties => {
                    includes_all = true;
                    continue;
                }
                Item::Property(key) => {
                    (key, self.bind_property(operands[0].clone(), key, key.span)?)
                }
                Item::Variable(name) => (name, self.bind_variable(name)?),
                Item::Entry(key, value) => (key, self.bind_expression(value)?),
            };
            keys.push(key.text.as_str().into());
            operands.push(value);
        }
        let map = Expression::from_operation(
            Operation::MapProjection { keys, includes_all },
            operands,
            Type::Map,
            span,
        );
        let map = if includes_all { self.add_column_types(map, &subject.value_type) } else { map };
        Ok(Expression::new(Kind::Let(local.slot), vec![subject, map], Type::Map, span))
    }

    pub(super) fn bind_property(
        &mut self,
        subject: Expression,
        key: &ast::Name,
        span: Span,
    ) -> Result<Expression> {
        check_type(&subject, Kinds::MAP_OR_ENTITY)?;
        let name = key.text.as_str();
        let tables = self.list_possible_tables(&subject.value_type);
        if !tables.is_empty() && tables.iter().all(|table| table.find_column(name).is_none()) {
            let message = match tables.as_slice() {
                [table] => format!("table {:?} has no column {name:?}", table.name),
                _ => format!("no table that the variable can belong to has a column {name:?}"),
            };
            return Err(Reason::UnknownColumn
                .to_error(message)
                .with_details(json!({ "table": tables[0].name, "column_name": name }))
                .with_span(key.span));
        }
        let value_type = self.infer_column_type(&subject.value_type, Some(name));
        let is_mixed = self.has_mixed_columns(&subject.value_type, Some(name));
        let operation = Operation::Property(name.into());
        Ok(Expression::from_operation(operation, vec![subject], value_type, span)
            .with_mixed_types(is_mixed))
    }

    fn bind_unary(
        &mut self,
        operator: UnaryOperator,
        operand: &Expr,
        span: Span,
    ) -> Result<Expression> {
        let (operation, operand) = match operator {
            UnaryOperator::Not => (Operation::Not, self.bind_predicate(operand)?),
            UnaryOperator::Minus => (Operation::Negate, self.bind_typed(operand, Kinds::NUMBER)?),
            UnaryOperator::Plus => (Operation::Plus, self.bind_typed(operand, Kinds::NUMBER)?),
        };
        let value_type =
            if operator == UnaryOperator::Not { Type::Boolean } else { operand.value_type.clone() };
        Ok(Expression::from_operation(operation, vec![operand], value_type, span))
    }

    fn bind_connective(
        &mut self,
        is_conjunction: bool,
        operands: &[Expr],
        span: Span,
    ) -> Result<Expression> {
        let operands = operands.iter().map(|it| self.bind_predicate(it)).collect::<Result<_>>()?;
        Ok(Expression::new(Kind::Connective { is_conjunction }, operands, Type::Boolean, span))
    }

    fn bind_comparison(
        &mut self,
        operators: &[Operator],
        operands: &[Expr],
        span: Span,
    ) -> Result<Expression> {
        let operation = match operators {
            [operator] => Operation::Binary(*operator),
            _ => Operation::Chain(operators.to_vec()),
        };
        let mut operands = self.bind_expressions(operands)?;
        self.bind_compared_parameters(&mut operands);
        Ok(Expression::from_operation(operation, operands, Type::Boolean, span))
    }

    fn bind_binary(
        &mut self,
        operator: Operator,
        [left, right]: &[Expr; 2],
        span: Span,
    ) -> Result<Expression> {
        let mut operands = match operator {
            Operator::Xor => vec![self.bind_predicate(left)?, self.bind_predicate(right)?],
            _ => self.bind_expressions([left, right])?,
        };
        let value_type = infer_binary_type(operator, &operands)?;
        if operator == Operator::In {
            self.bind_compared_parameters(&mut operands);
        }
        Ok(Expression::from_operation(Operation::Binary(operator), operands, value_type, span))
    }

    fn bind_slice(
        &mut self,
        list: &Expr,
        bounds: &[Option<Box<Expr>>; 2],
        span: Span,
    ) -> Result<Expression> {
        let mut operands = vec![self.bind_typed(list, Kinds::LIST)?];
        for (bound, default) in bounds.iter().zip([0, i64::MAX]) {
            operands.push(match bound {
                Some(bound) => self.bind_expression(bound)?,
                None => Expression::from_value(Value::Integer(default), span),
            });
        }
        let value_type = operands[0].value_type.clone();
        Ok(Expression::from_operation(Operation::Slice, operands, value_type, span))
    }

    fn bind_case(&mut self, case: &ast::Case, span: Span) -> Result<Expression> {
        let has_subject = case.subject.is_some();
        let mut operands = self.bind_expressions(&case.subject)?;
        let mut value_type = Type::Null;
        for (values, result) in &case.alternatives {
            for value in values {
                operands.push(if has_subject {
                    self.bind_expression(value)?
                } else {
                    self.bind_predicate(value)?
                });
            }
            operands.push(self.bind_expression(result)?);
            value_type = value_type.merge(merge_types(operands.last()));
        }
        operands.push(match &case.default {
            Some(result) => self.bind_expression(result)?,
            None => Expression::from_value(Value::Null, span),
        });
        let value_type = value_type.merge(merge_types(operands.last()));
        let value_counts = case.alternatives.iter().map(|(values, _)| values.len()).collect();
        Ok(Expression::new(Kind::Case { has_subject, value_counts }, operands, value_type, span))
    }
}

/// Checks the operands of an operator other than `AND`, `OR` and the comparisons.
fn infer_binary_type(operator: Operator, operands: &[Expression]) -> Result<Type> {
    use Operator::{Add, Concat, Divide, In, Multiply, Power, Remainder, Subtract};
    match operator {
        In => check_type(&operands[1], Kinds::LIST)?,
        // A string can stand for a timestamp or a duration.
        Subtract => {
            operands.iter().try_for_each(|it| check_type(it, Kinds::NUMBER.or(Kinds::STRING)))?
        }
        Multiply | Divide | Remainder | Power => {
            operands.iter().try_for_each(|operand| check_type(operand, Kinds::NUMBER))?;
        }
        _ => {}
    }
    Ok(match (operator, &operands[0].value_type, &operands[1].value_type) {
        (Power, ..) => Type::Float,
        (Add | Subtract | Multiply | Divide | Remainder | Concat, left, right) => {
            match (left, right) {
                (Type::Integer, Type::Integer) => Type::Integer,
                (Type::Integer | Type::Float, Type::Integer | Type::Float) => Type::Float,
                (Type::String, Type::String) => Type::String,
                (Type::List(left), Type::List(right)) => match left.clone().merge(*right.clone()) {
                    entity @ (Type::Node(_) | Type::Relationship(_)) => entity.into_list(),
                    _ => Type::Any,
                },
                _ => Type::Any,
            }
        }
        _ => Type::Boolean,
    })
}
