//! Binding of the patterns that a query matches.

use open_cypher::Span;
use open_cypher::ast::{
    self, BinaryOperator, Expr, ExprKind, PathFactorKind, QuantifiedPredicateKind,
    RelationshipDirection,
};
use zograph_graph::Direction;

use super::literal::convert_length;
use super::{Binder, Variable, reject_unsupported};
use crate::catalog::TableSet;
use crate::error::{Reason, Result};
use crate::limits::MAX_PATTERN_ELEMENTS;
use crate::plan::{
    Expression, Kind, Link, NodeElement, Operation, PathBinding, Pattern, Shortest, Slot,
};
use crate::types::{Kinds, Type};

/// A path pattern in which nodes and relationships alternate.
pub(super) struct Chain<'a> {
    pub(super) nodes: Vec<(&'a ast::NodePattern, Span)>,
    pub(super) relationships: Vec<(&'a ast::RelationshipPattern, Span)>,
    pub(super) shortest: Option<Shortest>,
}

pub(super) fn split_chain(part: &ast::PatternPart) -> Result<Chain<'_>> {
    if let Some(selector) =
        part.kind.selector.as_ref().filter(|selector| selector.kind != ast::PathSelector::All)
    {
        return Reason::Unsupported.fail_at(
            selector.span,
            "path selectors are not supported; use shortestPath() or allShortestPaths()",
        );
    }
    let mut factors = part.kind.path.kind.factors.as_slice();
    let mut chain = Chain { nodes: Vec::new(), relationships: Vec::new(), shortest: None };
    while let [factor] = factors {
        match &factor.kind {
            PathFactorKind::LegacyShortest { all, pattern } => {
                chain.shortest = Some(if *all { Shortest::All } else { Shortest::One });
                factors = &pattern.kind.factors;
            }
            PathFactorKind::Parenthesized { pattern, where_clause: None, quantifier: None } => {
                factors = &pattern.kind.factors
            }
            _ => break,
        }
    }
    for (position, factor) in factors.iter().enumerate() {
        let expects_node = position % 2 == 0;
        match &factor.kind {
            PathFactorKind::Node(node) if expects_node => chain.nodes.push((node, factor.span)),
            PathFactorKind::Relationship(relationship)
                if !expects_node && position + 1 < factors.len() =>
            {
                chain.relationships.push((relationship, factor.span));
            }
            PathFactorKind::Node(_) | PathFactorKind::Relationship(_) => {
                return Reason::UnexpectedSyntax.fail_at(
                    factor.span,
                    "a pattern alternates nodes and relationships, and starts and ends with a node",
                );
            }
            _ => return reject_unsupported(factor.span, "a parenthesized or quantified path"),
        }
    }
    Ok(chain)
}

pub(super) fn convert_direction(relationship: &ast::RelationshipPattern) -> Option<Direction> {
    match relationship.direction.kind {
        RelationshipDirection::Right => Some(Direction::Outgoing),
        RelationshipDirection::Left => Some(Direction::Incoming),
        _ => None,
    }
}

/// The inline properties and `WHERE` of one element, which are bound after all variables are.
struct InlineConditions<'a> {
    slot: Slot,
    name: Option<&'a ast::Name>,
    properties: Option<&'a Expr>,
    predicate: Option<&'a Expr>,
}

impl Binder<'_> {
    /// Declares the variables of `parts`. `path_name` names the path of a pattern comprehension.
    pub(super) fn bind_pattern(
        &mut self,
        parts: &[ast::PatternPart],
        path_name: Option<&ast::Name>,
        predicate: Option<&Expr>,
    ) -> Result<Pattern> {
        let mut pattern = Pattern::default();
        let mut inline_conditions = Vec::new();
        for part in parts {
            let elements =
                self.bind_chain(&split_chain(part)?, &mut pattern, &mut inline_conditions)?;
            if inline_conditions.len() > MAX_PATTERN_ELEMENTS {
                let message = format!(
                    "a pattern has more than {MAX_PATTERN_ELEMENTS} nodes and relationships"
                );
                return Reason::LimitExceeded.fail_at(part.span, message);
            }
            if let Some(name) = part.kind.binding.as_ref().or(path_name) {
                let slot = self.declare_new_variable(name, Type::Path)?;
                pattern.paths.push(PathBinding { slot, elements, span: part.span });
            }
        }
        pattern.narrow_tables(self.catalog);
        for node in pattern.nodes.iter().filter(|node| node.is_bound) {
            // This also drops the rows in which the variable is null.
            pattern.predicates.push(Expression::from_label_test(
                node.slot,
                node.tables.clone(),
                node.span,
            ));
        }
        for variable in self.scope.variables.values_mut() {
            if let Some((value_type, false)) = find_element_type(&pattern, variable.slot) {
                variable.value_type = value_type;
            }
        }
        for conditions in &inline_conditions {
            self.bind_inline_conditions(conditions, &mut pattern)?;
        }
        if let Some(predicate) = predicate {
            self.bind_predicate(predicate)?.split_conjuncts(&mut pattern.predicates);
        }
        Ok(pattern)
    }

    /// Returns the slots of the first node and of each link.
    fn bind_chain<'p>(
        &mut self,
        chain: &Chain<'p>,
        pattern: &mut Pattern,
        inline_conditions: &mut Vec<InlineConditions<'p>>,
    ) -> Result<Vec<Slot>> {
        let (mut elements, mut previous_node) = (Vec::new(), 0);
        for (position, &(node, span)) in chain.nodes.iter().enumerate() {
            let node_position = self.bind_node(node, span, pattern)?;
            let slot = pattern.nodes[node_position].slot;
            let (properties, predicate) =
                (node.properties.as_deref(), node.where_clause.as_deref());
            inline_conditions.push(InlineConditions { slot, name: None, properties, predicate });
            elements.push(
                match position.checked_sub(1).map(|position| chain.relationships[position]) {
                    None => slot,
                    Some((relationship, span)) => {
                        let link = self.bind_link(
                            relationship,
                            span,
                            [previous_node, node_position],
                            chain.shortest,
                            pattern,
                        )?;
                        let (slot, name) = (link.slot, relationship.variable.as_ref());
                        let (properties, predicate) = (
                            relationship.properties.as_deref(),
                            relationship.where_clause.as_deref(),
                        );
                        inline_conditions.push(InlineConditions {
                            slot,
                            name,
                            properties,
                            predicate,
                        });
                        pattern.links.push(link);
                        slot
                    }
                },
            );
            previous_node = node_position;
        }
        Ok(elements)
    }

    /// Returns the slot of an element, and the variable if it existed. `value_type` is a new one's.
    fn resolve_element(
        &mut self,
        name: Option<&ast::Name>,
        value_type: Type,
    ) -> Result<(Slot, Option<Variable>)> {
        let Some(name) = name else { return Ok((self.allocator.create_slot(None), None)) };
        let Some(variable) = self.find_variable(name)? else {
            return Ok((self.declare_variable(&name.kind.text, value_type), None));
        };
        check_element_type(name, &variable, value_type.get_kinds())?;
        self.read_slots.push(variable.slot);
        Ok((variable.slot, Some(variable)))
    }

    fn bind_node(
        &mut self,
        node: &ast::NodePattern,
        span: Span,
        pattern: &mut Pattern,
    ) -> Result<usize> {
        let (slot, variable) = self.resolve_element(node.variable.as_ref(), Type::Node(None))?;
        let mut tables = self.bind_labels(node.labels.as_ref(), Some(false))?;
        intersect_tables(
            &mut tables,
            variable.as_ref().and_then(|variable| variable.value_type.get_tables()),
        );
        if let Some(position) = pattern.nodes.iter().position(|other| other.slot == slot) {
            intersect_tables(&mut pattern.nodes[position].tables, Some(&tables));
            return Ok(position);
        }
        pattern.nodes.push(NodeElement { slot, tables, is_bound: variable.is_some(), span });
        Ok(pattern.nodes.len() - 1)
    }

    fn bind_link(
        &mut self,
        relationship: &ast::RelationshipPattern,
        span: Span,
        ends: [usize; 2],
        shortest: Option<Shortest>,
        pattern: &Pattern,
    ) -> Result<Link> {
        let length = match (&relationship.legacy_quantifier, &relationship.graph_quantifier) {
            (Some(_), Some(quantifier)) => {
                return Reason::UnexpectedSyntax
                    .fail_at(quantifier.span, "the relationship has two lengths");
            }
            (Some(quantifier), None) => Some(convert_length(quantifier, 1)?),
            (None, Some(quantifier)) => Some(convert_length(quantifier, 0)?),
            (None, None) if shortest.is_some() => {
                return reject_unsupported(span, "a shortest path without a variable length");
            }
            (None, None) => None,
        };
        let value_type = if length.is_some() {
            Type::Relationship(None).into_list()
        } else {
            Type::Relationship(None)
        };
        let (slot, variable) = self.resolve_element(relationship.variable.as_ref(), value_type)?;
        if pattern.links.iter().any(|link| link.slot == slot) {
            return Reason::RelationshipUniquenessViolation
                .fail_at(span, "a relationship variable can occur only once in a pattern");
        }
        let is_bound = variable.is_some();
        if is_bound {
            self.allocator.slots[slot].read_count += 1;
            if shortest.is_some() {
                return Reason::VariableAlreadyBound
                    .fail_at(span, "the relationships of a shortest path cannot be bound");
            }
        }
        let tables = self.bind_labels(relationship.labels.as_ref(), Some(true))?;
        Ok(Link {
            slot,
            ends,
            direction: convert_direction(relationship),
            tables,
            length,
            shortest,
            is_bound,
            span,
        })
    }

    /// Adds the conditions as predicates; those of a variable length hold for all relationships.
    fn bind_inline_conditions(
        &mut self,
        conditions: &InlineConditions<'_>,
        pattern: &mut Pattern,
    ) -> Result<()> {
        let Some(span) =
            conditions.properties.or(conditions.predicate).map(|expression| expression.span)
        else {
            return Ok(());
        };
        let value_type = find_element_type(pattern, conditions.slot)
            .map_or(Type::Any, |(value_type, _)| value_type);
        let element = Variable { slot: conditions.slot, value_type };
        let is_list = matches!(element.value_type, Type::List(_));
        let (mut subject, mut outer_variables) = (element.clone(), None);
        if is_list {
            subject = Variable {
                slot: self.allocator.create_slot(None),
                value_type: element.value_type.get_element_type(),
            };
            outer_variables = Some(self.scope.variables.clone());
            self.scope
                .variables
                .extend(conditions.name.map(|name| (name.kind.text.clone(), subject.clone())));
        }
        let mut predicates = Vec::new();
        if let Some(properties) = conditions.properties {
            let ExprKind::Map(entries) = &properties.kind else {
                return Reason::InvalidParameterUse.fail_at(
                    span,
                    "a parameter cannot be the properties to match; write {name: $map.name}",
                );
            };
            for entry in entries {
                let variable = self.read_variable(subject.clone(), entry.span);
                let mut operands = vec![
                    self.bind_property(variable, &entry.key, entry.span)?,
                    self.bind_expression(&entry.value)?,
                ];
                self.convert_compared_values(&mut operands);
                predicates.push(Expression::from_operation(
                    Operation::Binary(BinaryOperator::Equal),
                    operands,
                    Type::Boolean,
                    entry.span,
                ));
            }
        }
        if let Some(predicate) = conditions.predicate {
            self.bind_predicate(predicate)?.split_conjuncts(&mut predicates);
        }
        let Some(outer_variables) = outer_variables else {
            pattern.predicates.extend(predicates);
            return Ok(());
        };
        self.scope.variables = outer_variables;
        for predicate in predicates {
            let operands = vec![self.read_variable(element.clone(), span), predicate];
            let kind = Kind::Quantifier(subject.slot, QuantifiedPredicateKind::All);
            pattern.predicates.push(Expression::new(kind, operands, Type::Boolean, span));
        }
        Ok(())
    }
}

pub(super) fn check_element_type(
    name: &ast::Name,
    variable: &Variable,
    kinds: Kinds,
) -> Result<()> {
    if kinds.admits(&variable.value_type) {
        return Ok(());
    }
    let (found, expected) = (variable.value_type.get_kinds().describe(), kinds.describe());
    let message =
        format!("the variable `{}` is {found}, but the pattern needs {expected}", name.kind.text);
    Reason::VariableTypeConflict.fail_at(name.span, message)
}

fn intersect_tables(tables: &mut TableSet, other: Option<&TableSet>) {
    tables.retain(|table| other.is_none_or(|other| other.contains(table)));
}

/// Returns the type of the node or link in `slot`, and whether an earlier clause bound it.
fn find_element_type(pattern: &Pattern, slot: Slot) -> Option<(Type, bool)> {
    if let Some(node) = pattern.nodes.iter().find(|node| node.slot == slot) {
        return Some((Type::Node(Some(node.tables.clone())), node.is_bound));
    }
    let link = pattern.links.iter().find(|link| link.slot == slot)?;
    let relationship = Type::Relationship(Some(link.tables.clone()));
    Some((
        if link.length.is_some() { relationship.into_list() } else { relationship },
        link.is_bound,
    ))
}
