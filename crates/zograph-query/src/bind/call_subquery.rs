//! Binding of `CALL { }`.

use super::{Binder, Columns, Scope, Variables};
use crate::error::{Reason, Result};
use crate::parse::ast::{self, ClauseKind, ExprKind, Imports, WriteClause};
use crate::plan::{Operator, Step, SubqueryCall, Write};
use crate::types::Type;

fn has_delete(query: &ast::Query) -> bool {
    query.list_clauses().any(|clause| match &clause.kind {
        ClauseKind::Subquery(call) => has_delete(&call.query),
        kind => matches!(kind, ClauseKind::Write(WriteClause::Delete { .. })),
    })
}

impl Binder<'_> {
    /// Binds `call`, and declares its columns as variables.
    pub(super) fn bind_subquery_call(&mut self, call: &ast::SubqueryClause) -> Result<Step> {
        let mut outer_variables = self.scope.imported.clone();
        outer_variables.extend(self.scope.variables.clone());
        let imported = match &call.imports {
            Imports::LeadingWith => Variables::new(),
            Imports::All => outer_variables.clone(),
            Imports::Listed(names) => {
                let import = |name: &ast::Name| match outer_variables.get(&name.text) {
                    Some(variable) => Ok((name.text.clone(), variable.clone())),
                    None => Reason::UndefinedVariable
                        .fail_at(name.span, format!("the variable `{}` is not defined", name.text)),
                };
                names.iter().map(import).collect::<Result<_>>()?
            }
        };
        // The patterns of one run follow the deletions of the run for the previous row.
        self.has_delete |= has_delete(&call.query);
        let (outer_scope, random_call) = (std::mem::take(&mut self.scope), self.random_call.take());
        let (first_own_slot, first_read) = (self.allocator.slots.len(), self.read_slots.len());
        let mut column_variables = Vec::new();
        let query = self.bind_branches(&call.query, |binder, clauses| {
            let imports_with = matches!(call.imports, Imports::LeadingWith)
                && matches!(clauses[0].kind, ClauseKind::With { .. });
            let variables = if imports_with { outer_variables.clone() } else { Variables::new() };
            binder.scope = Scope { variables, imported: imported.clone(), ..Scope::default() };
            let (operators, mut columns) = binder.bind_clauses(clauses, false)?;
            check_columns(clauses, &mut columns, &outer_variables)?;
            column_variables.push(std::mem::take(&mut binder.scope.variables));
            Ok((operators, columns))
        })?;
        let is_random = self.random_call.is_some();
        (self.scope, self.random_call) = (outer_scope, self.random_call.take().or(random_call));
        let is_correlated = self.read_slots[first_read..].iter().any(|&slot| slot < first_own_slot);
        let declare_column = |name: &String| {
            let variables = column_variables.iter().filter_map(|variables| variables.get(name));
            let value_type = variables.map(|it| it.value_type.clone()).reduce(Type::merge);
            self.declare_variable(name, value_type.unwrap_or(Type::Any))
        };
        let outputs = query.columns.iter().map(declare_column).collect();
        let is_optional = call.is_optional;
        let bound = SubqueryCall { query, outputs, is_optional, is_correlated, is_random };
        Ok(match call.query.list_clauses().any(ast::Clause::is_write) {
            true => Step::Write(Write::Subquery(bound)),
            false => Step::Subquery(bound),
        })
    }
}

/// Checks that the `columns` of a branch can become variables. Those that `RETURN *` only passes
/// back to the enclosing query are removed.
fn check_columns(
    clauses: &[ast::Clause],
    columns: &mut Columns,
    outer_variables: &Variables,
) -> Result<()> {
    let Some(last) = clauses.last() else { return Ok(()) };
    if let ClauseKind::Return(projection) = &last.kind {
        let mut unaliased = projection.items.iter().filter(|(_, alias)| alias.is_none());
        if let Some((item, _)) = unaliased.find(|(it, _)| !matches!(it.kind, ExprKind::Variable(_)))
        {
            let message = "an expression that a subquery returns needs AS and a name";
            return Reason::NoExpressionAlias.fail_at(item.span, message);
        }
        if let Some(span) = projection.wildcard {
            columns
                .retain(|(name, slot)| outer_variables.get(name).is_none_or(|it| it.slot != *slot));
            if columns.is_empty() {
                let message = "RETURN * in a subquery needs a variable that is not imported";
                return Reason::NoVariablesInScope.fail_at(span, message);
            }
        }
    }
    if let Some((name, _)) = columns.iter().find(|(name, _)| outer_variables.contains_key(name)) {
        let message = format!(
            "the subquery returns `{name}`, which the enclosing query already defines; rename it with AS"
        );
        return Reason::VariableAlreadyBound.fail_at(last.span, message);
    }
    Ok(())
}

/// Returns the length of the longest chain of operators that poll each other in `operators`.
pub(super) fn measure_pipeline_depth(operators: &[Operator]) -> usize {
    let measure_nested = |operator: &Operator| match &operator.step {
        Step::Subquery(call) => {
            call.query.branches.iter().map(|it| measure_pipeline_depth(&it.operators)).max()
        }
        _ => None,
    };
    operators.len() + operators.iter().filter_map(measure_nested).sum::<usize>()
}
