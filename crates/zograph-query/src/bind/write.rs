//! Binding of `CREATE`, `MERGE`, `SET`, `REMOVE` and `DELETE`.

use open_cypher::Span;
use open_cypher::ast::{
    self, ClauseKind, Expr, ExprKind, IsPredicate, LabelExpressionKind, RemoveItemKind, SetItemKind,
};
use zograph_graph::Direction;

use super::pattern::{Chain, check_element_type, convert_direction, split_chain};
use super::{Binder, Variable, reject_unsupported};
use crate::catalog::get_label;
use crate::error::{Reason, Result};
use crate::plan::{
    Assignment, AssignmentKind, Creation, Expression, NewElement, PathBinding, Slot, Write,
    plan_pattern,
};
use crate::types::{Kinds, Type};
use crate::value::Value;

fn get_single_name(labels: &ast::LabelExpression) -> Option<&str> {
    if let LabelExpressionKind::Name(name) = &labels.kind { Some(&name.kind.text) } else { None }
}

fn reject_label_change<T>(span: Span) -> Result<T> {
    Reason::SingleLabelRequired.fail_at(
        span,
        "a node has one label, the name of its table, which cannot be set or removed",
    )
}

impl Binder<'_> {
    pub(super) fn bind_write(&mut self, clause: &ast::Clause) -> Result<Write> {
        match &clause.kind {
            ClauseKind::Create(create) => {
                let mut creation = Creation::default();
                for part in &create.pattern.parts {
                    self.bind_creation(part, false, &mut creation)?;
                }
                Ok(Write::Create(creation))
            }
            ClauseKind::Merge(merge) => self.bind_merge(merge),
            ClauseKind::Set(set) => Ok(Write::Set(self.bind_assignments(set)?)),
            ClauseKind::Remove(remove) => {
                let bind_item = |item: &ast::RemoveItem| match &item.kind {
                    RemoveItemKind::Property(target) => {
                        self.bind_property_assignment(target, None, item.span)
                    }
                    _ => reject_label_change(item.span),
                };
                Ok(Write::Set(remove.items.iter().map(bind_item).collect::<Result<_>>()?))
            }
            ClauseKind::Delete(delete) => {
                let bind_target = |target: &Expr| match target.kind {
                    ExprKind::Is { predicate: IsPredicate::Label(_), .. } => Reason::InvalidDelete
                        .fail_at(
                            target.span,
                            "DELETE takes nodes, relationships and paths, not labels",
                        ),
                    _ => self.bind_typed(target, Kinds::ENTITY.or(Kinds::PATH)),
                };
                let targets = delete.expressions.iter().map(bind_target).collect::<Result<_>>()?;
                self.has_delete = true;
                Ok(Write::Delete { targets, detach: delete.mode.kind == ast::DeleteMode::Detach })
            }
            _ => reject_unsupported(clause.span, "this clause"),
        }
    }

    fn bind_merge(&mut self, merge: &ast::MergeClause) -> Result<Write> {
        let outer_variables = self.scope.variables.clone();
        let mut creation = Creation::default();
        self.bind_creation(&merge.pattern, true, &mut creation)?;
        let created_variables = std::mem::replace(&mut self.scope.variables, outer_variables);
        let pattern = self.bind_pattern(std::slice::from_ref(&merge.pattern), None, None)?;
        // The creation has its own slots; each variable is copied to its slot in the search.
        for (name, created) in created_variables {
            let found = self.scope.variables.get(&name).filter(|found| found.slot != created.slot);
            creation.copies.extend(found.map(|found| (created.slot, found.slot)));
        }
        let search = plan_pattern(&pattern, self.catalog, &mut self.allocator, self.has_delete);
        let (mut on_create, mut on_match) = (Vec::new(), Vec::new());
        for action in &merge.actions {
            let assignments = if action.trigger.kind == ast::MergeTrigger::Create {
                &mut on_create
            } else {
                &mut on_match
            };
            assignments.extend(self.bind_assignments(&action.set)?);
        }
        Ok(Write::Merge { search, creation, on_create, on_match })
    }

    fn bind_creation(
        &mut self,
        part: &ast::PatternPart,
        is_merge: bool,
        creation: &mut Creation,
    ) -> Result<()> {
        let Chain { nodes, relationships, shortest: None } = split_chain(part)? else {
            return Reason::UnexpectedSyntax
                .fail_at(part.span, "a shortest path cannot be created");
        };
        let mut slots = Vec::new();
        for (node, span) in nodes {
            slots.push(self.bind_new_node(node, span, relationships.is_empty(), creation)?);
        }
        let mut elements = vec![slots[0]];
        for ((relationship, span), pair) in relationships.into_iter().zip(slots.windows(2)) {
            if let Some(name) = &relationship.variable
                && self.find_variable(name)?.is_some()
            {
                self.declare_new_variable(name, Type::Any)?;
            }
            if relationship.legacy_quantifier.is_some() || relationship.graph_quantifier.is_some() {
                return Reason::CreatingVarLength
                    .fail_at(span, "a relationship of variable length cannot be created");
            }
            let Some(label) = relationship.labels.as_ref().and_then(get_single_name) else {
                return Reason::NoSingleRelationshipType
                    .fail_at(span, "a new relationship needs exactly one type");
            };
            let endpoints = match convert_direction(relationship) {
                None if !is_merge => {
                    return Reason::RequiresDirectedRelationship
                        .fail_at(span, "a new relationship needs one direction");
                }
                Some(Direction::Incoming) => [pair[1], pair[0]],
                _ => [pair[0], pair[1]],
            };
            self.bind_labels(relationship.labels.as_ref(), Some(true))?;
            let inline = (relationship.properties.as_deref(), relationship.where_clause.as_deref());
            let element = self.bind_new_element(
                relationship.variable.as_ref(),
                Some(label),
                Some(endpoints),
                inline,
                span,
            )?;
            elements.push(element.slot);
            creation.elements.push(element);
        }
        if let Some(name) = &part.kind.binding {
            let slot = self.declare_new_variable(name, Type::Path)?;
            creation.paths.push(PathBinding { slot, elements, span: part.span });
        }
        Ok(())
    }

    fn bind_new_node(
        &mut self,
        node: &ast::NodePattern,
        span: Span,
        is_alone: bool,
        creation: &mut Creation,
    ) -> Result<Slot> {
        if let Some(name) = &node.variable
            && let Some(variable) = self.find_variable(name)?
        {
            if is_alone || node.labels.is_some() || node.properties.is_some() {
                let message = format!(
                    "the variable `{}` is already defined, so it cannot be created or given labels or properties",
                    name.kind.text
                );
                return Reason::VariableAlreadyBound.fail_at(span, message);
            }
            check_element_type(name, &variable, Kinds::NODE)?;
            return Ok(variable.slot);
        }
        let label = node.labels.as_ref().map(|labels| {
            get_single_name(labels).map_or_else(
                || {
                    Reason::SingleLabelRequired
                        .fail_at(labels.span, "a node has one label, the name of its table")
                },
                Ok,
            )
        });
        let label = label.transpose()?;
        self.bind_labels(node.labels.as_ref(), Some(false))?;
        let inline = (node.properties.as_deref(), node.where_clause.as_deref());
        let element = self.bind_new_element(node.variable.as_ref(), label, None, inline, span)?;
        let slot = element.slot;
        creation.elements.push(element);
        Ok(slot)
    }

    fn bind_new_element(
        &mut self,
        name: Option<&ast::Name>,
        label: Option<&str>,
        endpoints: Option<[Slot; 2]>,
        (properties, predicate): (Option<&Expr>, Option<&Expr>),
        span: Span,
    ) -> Result<NewElement> {
        if let Some(predicate) = predicate {
            return Reason::UnexpectedSyntax
                .fail_at(predicate.span, "a pattern that is created cannot have WHERE");
        }
        let properties =
            properties.map(|properties| self.bind_expression(properties)).transpose()?;
        let tables = self.catalog.select_tables(|table| {
            table.is_edge() == endpoints.is_some() && get_label(table) == label
        });
        let value_type =
            if endpoints.is_some() { Type::Relationship } else { Type::Node }(Some(tables.clone()));
        let slot = self.allocator.create_slot(name.map(|name| name.kind.text.as_str()));
        self.scope
            .variables
            .extend(name.map(|name| (name.kind.text.clone(), Variable { slot, value_type })));
        Ok(NewElement {
            slot,
            label: label.map(str::to_owned),
            tables,
            endpoints,
            properties,
            span,
        })
    }

    fn bind_assignments(&mut self, set: &ast::SetClause) -> Result<Vec<Assignment>> {
        let bind_item = |item: &ast::SetItem| {
            let (kind, target, value) = match &item.kind {
                SetItemKind::Property { target, value } => {
                    return self.bind_property_assignment(target, Some(value), item.span);
                }
                SetItemKind::ReplaceProperties { target, value } => {
                    (AssignmentKind::Replace, target, value)
                }
                SetItemKind::MergeProperties { target, value } => {
                    (AssignmentKind::Merge, target, value)
                }
                _ => return reject_label_change(item.span),
            };
            let (target, value) =
                (self.bind_variable(target)?, self.bind_typed(value, Kinds::MAP_OR_ENTITY)?);
            super::check_type(&target, Kinds::ENTITY)?;
            Ok(Assignment { target, kind, value, span: item.span })
        };
        set.items.iter().map(bind_item).collect()
    }

    /// Without a `value`, the property is removed.
    fn bind_property_assignment(
        &mut self,
        property: &Expr,
        value: Option<&Expr>,
        span: Span,
    ) -> Result<Assignment> {
        let (target, name) = match &property.kind {
            ExprKind::Property { expression, key } => {
                let target = self.bind_typed(expression, Kinds::ENTITY)?;
                self.bind_property(target.clone(), key, span)?;
                (target, Expression::from_value(key.kind.text.as_str().into(), key.span))
            }
            ExprKind::Index { expression, index }
            | ExprKind::DynamicProperty { expression, key: index } => (
                self.bind_typed(expression, Kinds::ENTITY)?,
                self.bind_typed(index, Kinds::STRING)?,
            ),
            _ => {
                return Reason::UnexpectedSyntax
                    .fail_at(property.span, "expected a property, such as n.name");
            }
        };
        let value = value.map_or_else(
            || Ok(Expression::from_value(Value::Null, span)),
            |value| self.bind_expression(value),
        )?;
        Ok(Assignment { target, kind: AssignmentKind::Property(name), value, span })
    }
}
