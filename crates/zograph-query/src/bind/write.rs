//! Binding of `CREATE`, `MERGE`, `SET`, `REMOVE` and `DELETE`.

use zograph_graph::Direction;

use super::pattern::check_element_type;
use super::{Binder, Variable};
use crate::catalog::get_label;
use crate::error::{Reason, Result};
use crate::parse::ast::{
    self, ElementPattern, Expr, ExprKind, LabelsKind, SetItem, SetItemKind, Span, WriteClause,
};
use crate::plan::{
    Assignment, AssignmentKind, Creation, Expression, NewElement, PathBinding, Slot, Write,
    plan_pattern,
};
use crate::types::{Kinds, Type};
use crate::value::Value;

fn get_single_name(labels: &ast::Labels) -> Option<&str> {
    if let LabelsKind::Name(name) = &labels.kind { Some(name) } else { None }
}

impl Binder<'_> {
    pub(super) fn bind_write(&mut self, clause: &WriteClause) -> Result<Write> {
        match clause {
            WriteClause::Create(paths) => {
                let mut creation = Creation::default();
                for part in paths {
                    self.bind_creation(part, false, &mut creation)?;
                }
                Ok(Write::Create(creation))
            }
            WriteClause::Merge { path, on_create, on_match } => {
                self.bind_merge(path, [on_create, on_match])
            }
            WriteClause::Set(items) => Ok(Write::Set(self.bind_assignments(items)?)),
            WriteClause::Delete { targets, detach } => {
                let bind_target = |target: &Expr| match target.kind {
                    ExprKind::HasLabels(..) => Reason::InvalidDelete.fail_at(
                        target.span,
                        "DELETE takes nodes, relationships and paths, not labels",
                    ),
                    _ => self.bind_typed(target, Kinds::ENTITY.or(Kinds::PATH)),
                };
                let targets = targets.iter().map(bind_target).collect::<Result<_>>()?;
                self.has_delete = true;
                Ok(Write::Delete { targets, detach: *detach })
            }
        }
    }

    fn bind_merge(
        &mut self,
        path: &ast::PathPattern,
        actions: [&[Vec<SetItem>]; 2],
    ) -> Result<Write> {
        let outer_variables = self.scope.variables.clone();
        let mut creation = Creation::default();
        self.bind_creation(path, true, &mut creation)?;
        let created_variables = std::mem::replace(&mut self.scope.variables, outer_variables);
        let pattern = self.bind_pattern(std::slice::from_ref(path), None)?;
        // The creation has its own slots; each variable is copied to its slot in the search.
        for (name, created) in created_variables {
            let found = self.scope.variables.get(&name).filter(|found| found.slot != created.slot);
            creation.copies.extend(found.map(|found| (created.slot, found.slot)));
        }
        let search = plan_pattern(&pattern, self.catalog, &mut self.allocator);
        let [on_create, on_match] = actions.map(|sets| {
            sets.iter().map(|items| self.bind_assignments(items)).collect::<Result<Vec<_>>>()
        });
        Ok(Write::Merge { search, creation, on_create: on_create?, on_match: on_match? })
    }

    fn bind_creation(
        &mut self,
        part: &ast::PathPattern,
        is_merge: bool,
        creation: &mut Creation,
    ) -> Result<()> {
        let ast::PathPattern { nodes, relationships, shortest: None, .. } = part else {
            return Reason::UnexpectedSyntax
                .fail_at(part.span, "a shortest path cannot be created");
        };
        let mut slots = Vec::new();
        for node in nodes {
            slots.push(self.bind_new_node(node, relationships.is_empty(), creation)?);
        }
        let mut elements = vec![slots[0]];
        for (link, pair) in relationships.iter().zip(slots.windows(2)) {
            let (relationship, span) = (&link.element, link.element.span);
            if let Some(name) = &relationship.variable
                && self.find_variable(name)?.is_some()
            {
                self.declare_new_variable(name, Type::Any)?;
            }
            if link.length.is_some() {
                return Reason::CreatingVarLength
                    .fail_at(span, "a relationship of variable length cannot be created");
            }
            let Some(label) = relationship.labels.as_ref().and_then(get_single_name) else {
                return Reason::NoSingleRelationshipType
                    .fail_at(span, "a new relationship needs exactly one type");
            };
            let endpoints = match link.direction {
                None if !is_merge => {
                    return Reason::RequiresDirectedRelationship
                        .fail_at(span, "a new relationship needs one direction");
                }
                Some(Direction::Incoming) => [pair[1], pair[0]],
                _ => [pair[0], pair[1]],
            };
            self.bind_labels(relationship.labels.as_ref(), Some(true))?;
            let element = self.bind_new_element(relationship, Some(label), Some(endpoints))?;
            elements.push(element.slot);
            creation.elements.push(element);
        }
        if let Some(name) = &part.variable {
            let slot = self.declare_new_variable(name, Type::Path)?;
            creation.paths.push(PathBinding { slot, elements, span: part.span });
        }
        Ok(())
    }

    fn bind_new_node(
        &mut self,
        node: &ElementPattern,
        is_alone: bool,
        creation: &mut Creation,
    ) -> Result<Slot> {
        if let Some(name) = &node.variable
            && let Some(variable) = self.find_variable(name)?
        {
            if is_alone || node.labels.is_some() || node.properties.is_some() {
                let message = format!(
                    "the variable `{}` is already defined, so it cannot be created or given labels or properties",
                    name.text
                );
                return Reason::VariableAlreadyBound.fail_at(node.span, message);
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
        let element = self.bind_new_element(node, label, None)?;
        let slot = element.slot;
        creation.elements.push(element);
        Ok(slot)
    }

    fn bind_new_element(
        &mut self,
        element: &ElementPattern,
        label: Option<&str>,
        endpoints: Option<[Slot; 2]>,
    ) -> Result<NewElement> {
        let (name, properties, span) =
            (element.variable.as_ref(), element.properties.as_ref(), element.span);
        if let Some(predicate) = &element.predicate {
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
        let slot = self.allocator.create_slot(name.map(|name| name.text.as_str()));
        self.scope
            .variables
            .extend(name.map(|name| (name.text.clone(), Variable { slot, value_type })));
        Ok(NewElement {
            slot,
            label: label.map(str::to_owned),
            tables,
            endpoints,
            properties,
            span,
        })
    }

    fn bind_assignments(&mut self, items: &[SetItem]) -> Result<Vec<Assignment>> {
        let bind_item = |item: &SetItem| {
            let (kind, target, value) = match &item.kind {
                SetItemKind::Assign { target, value }
                    if matches!(target.kind, ExprKind::Variable(_)) =>
                {
                    (AssignmentKind::Replace, target, value)
                }
                SetItemKind::Assign { target, value } => {
                    return self.bind_property_assignment(target, Some(value), item.span);
                }
                SetItemKind::Merge { target, value } => (AssignmentKind::Merge, target, value),
                SetItemKind::Remove(target) => {
                    return self.bind_property_assignment(target, None, item.span);
                }
                SetItemKind::Labels => {
                    let message = "a node has one label, the name of its table, which cannot be set or removed";
                    return Reason::SingleLabelRequired.fail_at(item.span, message);
                }
            };
            let (target, value) = (
                self.bind_typed(target, Kinds::ENTITY)?,
                self.bind_typed(value, Kinds::MAP_OR_ENTITY)?,
            );

            Ok(Assignment { target, kind, value, span: item.span })
        };
        items.iter().map(bind_item).collect()
    }

    /// Without a `value`, the property is removed.
    fn bind_property_assignment(
        &mut self,
        property: &Expr,
        value: Option<&Expr>,
        span: Span,
    ) -> Result<Assignment> {
        let (target, name) = match &property.kind {
            ExprKind::Property(expression, key) => {
                let target = self.bind_typed(expression, Kinds::ENTITY)?;
                self.bind_property(target.clone(), key, span)?;
                (target, Expression::from_value(key.text.as_str().into(), key.span))
            }
            ExprKind::Index(operands) => (
                self.bind_typed(&operands[0], Kinds::ENTITY)?,
                self.bind_typed(&operands[1], Kinds::STRING)?,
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
