//! Expressions that are evaluated for a batch of rows.
//!
//! Whatever has no kind of its own here is left to the evaluator of single rows.

use std::collections::BTreeSet;

use super::compile::Compiler;
use super::{BatchOperators, BatchStep, PARENT, WEIGHT, get_length_slot};
use crate::catalog::TableSet;
use crate::function::{Function, Implementation};
use crate::parse::ast::{BinaryOperator, Span, SubqueryKind};
use crate::plan::{Expression, Kind, Operation, Query, Slot};
use crate::types::Type;
use crate::value::{Coercion, Value};

#[derive(Clone)]
pub(crate) struct VectorExpression {
    pub(crate) kind: VectorKind,
    pub(crate) operands: Vec<VectorExpression>,
    /// The slots that it reads, ascending.
    pub(crate) inputs: Vec<Slot>,
    /// A filter whose errors do not depend on the order of the joins.
    pub(super) is_deferred: bool,
    pub(crate) span: Span,
}

/// What an expression computes. The comments list the operands.
#[derive(Clone)]
pub(crate) enum VectorKind {
    /// With `needs_row`, the columns of its entities may be read, and a scan would have had them.
    Variable {
        slot: Slot,
        needs_row: bool,
    },
    /// A variable of IDs. Each of `columns` is a table and a position in it.
    Property {
        expression: Expression,
        columns: Vec<(usize, usize)>,
    },
    Connective {
        is_conjunction: bool,
    },
    /// Conditions that are each followed by their result, then the `ELSE` result.
    Case,
    Binary(BinaryOperator, Coercion),
    Not,
    IsNull {
        is_negated: bool,
    },
    /// A variable of IDs, whose table alone determines the result of this strict expression.
    OfTable(Expression),
    /// A variable of IDs, which is tested against the set of a build.
    InBuild(usize),
    /// Two variables of IDs.
    SameEntity {
        is_negated: bool,
    },
    /// The operands of this strict expression, which reads no row.
    Strict(Expression),
    /// The values of `slots` in the row for which `expression` is evaluated.
    Rows {
        expression: Expression,
        slots: Vec<Slot>,
    },
    Subquery {
        kind: SubqueryKind,
        operators: BatchOperators,
        output: Option<Slot>,
    },
}

impl VectorExpression {
    pub(super) fn new(kind: VectorKind, operands: Vec<Self>, span: Span) -> Self {
        let mut inputs: BTreeSet<_> = operands.iter().flat_map(|it| &it.inputs).copied().collect();
        if let VectorKind::Variable { slot, .. } = kind {
            inputs.insert(slot);
        }
        Self { kind, operands, inputs: inputs.into_iter().collect(), is_deferred: false, span }
    }

    pub(super) fn from_slot(slot: Slot, span: Span) -> Self {
        Self::new(VectorKind::Variable { slot, needs_row: false }, Vec::new(), span)
    }

    pub(crate) fn has_subquery(&self) -> bool {
        matches!(self.kind, VectorKind::Subquery { .. } | VectorKind::InBuild(_))
            || self.operands.iter().any(Self::has_subquery)
    }

    /// Returns the operands of an equality, that of `slot` first, if the other reads only others.
    pub(super) fn split_equality(&self, slot: Slot) -> Option<([&Self; 2], Coercion)> {
        let (VectorKind::Binary(BinaryOperator::Equal, coercion), [left, right]) =
            (&self.kind, self.operands.as_slice())
        else {
            return None;
        };
        let readings = [([left, right], *coercion), ([right, left], coercion.swap_operands())];
        readings.into_iter().find(|([build, probe], _)| {
            build.inputs == [slot]
                && !probe.inputs.is_empty()
                && !probe.inputs.contains(&slot)
                && !self.has_subquery()
        })
    }
}

/// Returns whether `operation` uses only the table and the key of the entities that it is given.
fn uses_only_keys(operation: &Operation) -> bool {
    match operation {
        Operation::Call(function) => {
            matches!(function.name, "id" | "elementId" | "startNode" | "endNode")
        }
        Operation::Binary(operator) => !matches!(operator, BinaryOperator::Add),
        other => matches!(other, Operation::Path | Operation::Disjoint | Operation::Chain(_)),
    }
}

fn can_read_row(operation: &Operation, operands: &[Expression]) -> bool {
    use Implementation::{Keys, Properties};
    match operation {
        Operation::Call(Function { implementation, .. }) => {
            matches!(implementation, Keys | Properties)
        }
        Operation::Index => !matches!(operands[0].value_type, Type::List(_)),
        other => matches!(other, Operation::Property(_) | Operation::MapProjection { .. }),
    }
}

/// Returns whether evaluating `expression` again costs next to nothing.
fn is_leaf(expression: &Expression) -> bool {
    matches!(expression.kind, Kind::Literal(_) | Kind::Parameter(_) | Kind::Variable(_))
        || expression.get_slot_property().is_some()
}

/// Returns a copy of `expression` in which only the types of the operands remain.
fn copy_operation(expression: &Expression) -> Expression {
    let Expression { kind, operands, value_type, span, .. } = expression;
    let copy_type = |it: &Expression| {
        Expression::new(Kind::Literal(Value::Null), Vec::new(), it.value_type.clone(), it.span)
            .with_encoded_values(it.may_hold_encoded)
            .with_mixed_types(it.has_mixed_types)
    };
    Expression::new(
        kind.clone(),
        operands.iter().map(copy_type).collect(),
        value_type.clone(),
        *span,
    )
}

/// The values that a row needs for one expression.
#[derive(Default)]
struct RowInputs {
    slots: Vec<Slot>,
    operands: Vec<VectorExpression>,
    /// The variables of the loops in the expression.
    locals: Vec<Slot>,
}

impl Compiler<'_> {
    pub(super) fn compile_variable(&self, slot: Slot, span: Span) -> VectorExpression {
        let needs_row = self.scope.scanned.contains(&slot);
        VectorExpression::new(VectorKind::Variable { slot, needs_row }, Vec::new(), span)
    }

    /// Returns the tables of `expression` if it is a variable of IDs.
    pub(super) fn find_tables(&self, expression: &Expression) -> Option<&TableSet> {
        self.scope.entities.get(&expression.get_slot()?)
    }

    fn compile_property(&self, expression: &Expression) -> Option<VectorExpression> {
        let (slot, name) =
            expression.get_slot_property().filter(|it| self.plan.catalog.has_column(it.1))?;
        let find_column =
            |&table: &usize| Some((table, self.plan.catalog.tables[table].find_column(name)?));
        let columns = self.scope.entities.get(&slot)?.iter().filter_map(find_column).collect();
        let kind = VectorKind::Property { expression: expression.clone(), columns };
        let operands = vec![VectorExpression::from_slot(slot, expression.span)];
        Some(VectorExpression::new(kind, operands, expression.span))
    }

    /// Returns `None` if the expression has a subquery without a batch form.
    pub(super) fn compile_expression(
        &mut self,
        expression: &Expression,
    ) -> Option<VectorExpression> {
        let (operands, span) = (expression.operands.as_slice(), expression.span);
        let kind = match &expression.kind {
            Kind::Subquery(kind, query) => return self.compile_subquery(*kind, query, span),
            Kind::Variable(slot) => return Some(self.compile_variable(*slot, span)),
            _ if !expression.reads_slot(|_| true) && !expression.has_subquery() => {
                return self.compile_for_rows(expression);
            }
            Kind::Strict(operation) => return self.compile_strict(expression, operation),
            Kind::Connective { is_conjunction } => {
                VectorKind::Connective { is_conjunction: *is_conjunction }
            }
            Kind::Case { has_subject, value_counts } if !has_subject || is_leaf(&operands[0]) => {
                return self.compile_case(*has_subject, value_counts, expression);
            }
            Kind::Coalesce if operands.iter().rev().skip(1).all(is_leaf) => {
                let mut branches = Vec::new();
                for operand in self.compile_expressions(operands)? {
                    let kind = VectorKind::IsNull { is_negated: true };
                    branches.extend([
                        VectorExpression::new(kind, vec![operand.clone()], span),
                        operand,
                    ]);
                }
                branches.remove(branches.len().checked_sub(2)?);
                return Some(VectorExpression::new(VectorKind::Case, branches, span));
            }
            _ => return self.compile_for_rows(expression),
        };
        Some(VectorExpression::new(kind, self.compile_expressions(operands)?, span))
    }

    fn compile_expressions(&mut self, expressions: &[Expression]) -> Option<Vec<VectorExpression>> {
        expressions.iter().map(|expression| self.compile_expression(expression)).collect()
    }

    fn compile_strict(
        &mut self,
        expression: &Expression,
        operation: &Operation,
    ) -> Option<VectorExpression> {
        use BinaryOperator::{Equal, NotEqual, RegexMatch};
        let (operands, span) = (expression.operands.as_slice(), expression.span);
        if let Some(compiled) =
            self.compile_property(expression).or_else(|| self.compile_length(expression))
        {
            return Some(compiled);
        }
        if let [Expression { kind: Kind::Subquery(SubqueryKind::Collect, query), .. }] = operands
            && expression.is_call("size")
        {
            return self.compile_subquery(SubqueryKind::Count, query, span);
        }
        let has_only_ids = operands.iter().all(|operand| self.find_tables(operand).is_some());
        let kind = match operation {
            Operation::Not => VectorKind::Not,
            Operation::IsNull { is_negated } => VectorKind::IsNull { is_negated: *is_negated },
            Operation::InTables(_)
            | Operation::Call(Function { name: "label" | "labels" | "type", .. })
                if has_only_ids =>
            {
                VectorKind::OfTable(expression.clone())
            }
            Operation::Binary(operator @ (Equal | NotEqual)) if has_only_ids => {
                VectorKind::SameEntity { is_negated: *operator == NotEqual }
            }
            Operation::Binary(operator) if *operator != RegexMatch => {
                VectorKind::Binary(*operator, operands[0].select_coercion(&operands[1]))
            }
            _ if can_read_row(operation, operands) => return self.compile_for_rows(expression),
            _ => VectorKind::Strict(copy_operation(expression)),
        };
        let mut operands = self.compile_expressions(operands)?;
        for operand in operands.iter_mut().filter(|_| uses_only_keys(operation)) {
            if let VectorKind::Variable { needs_row, .. } = &mut operand.kind {
                *needs_row = false;
            }
        }
        Some(VectorExpression::new(kind, operands, span))
    }

    /// Compiles the length of a variable-length link, or of its path, without building either.
    fn compile_length(&self, expression: &Expression) -> Option<VectorExpression> {
        let slot = expression.operands.first()?.get_slot()?;
        let link = *self.scope.lengths.get(&slot)?;
        expression
            .is_call(if link == slot { "size" } else { "length" })
            .then(|| VectorExpression::from_slot(get_length_slot(link), expression.span))
    }

    fn compile_case(
        &mut self,
        has_subject: bool,
        value_counts: &[usize],
        expression: &Expression,
    ) -> Option<VectorExpression> {
        let (subject, mut remainder) = expression.operands.split_at(has_subject.into());
        let mut operands = Vec::new();
        for &value_count in value_counts {
            let mut tests = self.compile_expressions(&remainder[..value_count])?;
            for (subject, (test, value)) in
                subject.iter().cycle().zip(tests.iter_mut().zip(remainder))
            {
                let kind =
                    VectorKind::Binary(BinaryOperator::Equal, subject.select_coercion(value));
                *test = VectorExpression::new(
                    kind,
                    vec![self.compile_expression(subject)?, test.clone()],
                    value.span,
                );
            }
            operands.push(match value_count {
                1 => tests.pop()?,
                _ => VectorExpression::new(
                    VectorKind::Connective { is_conjunction: false },
                    tests,
                    expression.span,
                ),
            });
            operands.push(self.compile_expression(&remainder[value_count])?);
            remainder = &remainder[value_count + 1..];
        }
        operands.push(self.compile_expression(&remainder[0])?);
        Some(VectorExpression::new(VectorKind::Case, operands, expression.span))
    }

    fn compile_for_rows(&self, expression: &Expression) -> Option<VectorExpression> {
        if expression.has_subquery() {
            return None;
        }
        let (mut rewritten, mut inputs) = (expression.clone(), RowInputs::default());
        self.extract_inputs(&mut rewritten, &mut inputs);
        let kind = VectorKind::Rows { expression: rewritten, slots: inputs.slots };
        Some(VectorExpression::new(kind, inputs.operands, expression.span))
    }

    /// Lists the variables that `expressions` read.
    pub(super) fn list_variables<'e>(
        &self,
        expressions: impl Iterator<Item = &'e Expression>,
    ) -> Vec<VectorExpression> {
        let mut inputs = RowInputs::default();
        expressions
            .for_each(|expression| self.extract_inputs(&mut expression.clone(), &mut inputs));
        let slots: BTreeSet<_> =
            inputs.operands.iter().flat_map(|it| &it.inputs).copied().collect();
        slots.into_iter().map(|slot| VectorExpression::from_slot(slot, Span::default())).collect()
    }

    /// Replaces the properties that arrays have by new variables, after the slots of the plan.
    fn extract_inputs(&self, expression: &mut Expression, inputs: &mut RowInputs) {
        if let Some(property) = self.compile_property(expression) {
            let slot = self.plan.allocator.slots.len() + inputs.slots.len();
            (expression.kind, expression.operands) = (Kind::Variable(slot), Vec::new());
            inputs.slots.push(slot);
            return inputs.operands.push(property);
        }
        match expression.kind {
            Kind::Variable(slot)
                if !inputs.locals.contains(&slot) && !inputs.slots.contains(&slot) =>
            {
                inputs.slots.push(slot);
                inputs.operands.push(self.compile_variable(slot, expression.span));
            }
            Kind::Let(slot) | Kind::Comprehension(slot) | Kind::Quantifier(slot, _) => {
                inputs.locals.push(slot)
            }
            Kind::Reduce { accumulator, element } => inputs.locals.extend([accumulator, element]),
            _ => {}
        }
        expression.operands.iter_mut().for_each(|operand| self.extract_inputs(operand, inputs));
    }

    fn compile_subquery(
        &mut self,
        kind: SubqueryKind,
        query: &Query,
        span: Span,
    ) -> Option<VectorExpression> {
        let [branch] = query.branches.as_slice() else { return None };
        let outer_scope = self.scope.clone();
        self.scope.is_in_exists = kind == SubqueryKind::Exists;
        let operators = self.compile_nested(&branch.operators);
        let output = branch.outputs.first().filter(|_| kind == SubqueryKind::Collect).copied();
        let operands = output.map(|slot| self.compile_variable(slot, span)).into_iter().collect();
        self.scope = outer_scope;
        let operators = operators?;
        if kind == SubqueryKind::Exists
            && let Some(test) = self.create_semi_join(&operators, span)
        {
            return Some(test);
        }
        if operators
            .iter()
            .any(|it| matches!(&it.step, BatchStep::Search(search) if search.connects_two_nodes()))
        {
            return None;
        }
        let mut live = BTreeSet::from([PARENT, output.unwrap_or(WEIGHT)]);
        let operators = self.optimize_operators(operators, &mut live, output.is_none(), false);
        self.has_exact_errors &= kind != SubqueryKind::Exists;
        let inputs = live.into_iter().filter(|slot| ![PARENT, WEIGHT].contains(slot)).collect();
        Some(VectorExpression {
            kind: VectorKind::Subquery { kind, operators, output },
            operands,
            inputs,
            is_deferred: false,
            span,
        })
    }

    /// Returns `slot.name <operator> value`.
    pub(super) fn compile_comparison(
        &mut self,
        (slot, name): (Slot, &str),
        operator: BinaryOperator,
        value: &Expression,
        coercion: Coercion,
    ) -> Option<VectorExpression> {
        let subject = vec![Expression::from_slot(slot, Type::Any, value.span)];
        let property = Expression::from_operation(
            Operation::Property(name.into()),
            subject,
            Type::Any,
            value.span,
        );
        let operands = vec![self.compile_property(&property)?, self.compile_expression(value)?];
        Some(VectorExpression::new(VectorKind::Binary(operator, coercion), operands, value.span))
    }

    /// Returns whether `expression` is never null.
    pub(super) fn is_required(&self, expression: &Expression) -> bool {
        match (&expression.kind, expression.get_slot_property()) {
            (Kind::Literal(value), _) => !value.is_null(),
            (Kind::Variable(slot), _) => self.scope.required.contains(slot),
            (_, Some((slot, name))) if self.scope.required.contains(&slot) => {
                self.scope.entities.get(&slot).is_some_and(|tables| {
                    let mut tables = tables.iter().map(|&table| &self.plan.catalog.tables[table]);
                    tables.all(|table| {
                        table.find_column(name).is_some_and(|it| it < table.key_column_count)
                    })
                })
            }
            _ => false,
        }
    }
}
