//! Binding of the expressions that iterate over a list.

use super::Binder;
use crate::error::Result;
use crate::parse::ast::{self, Expr, LoopHead, Quantifier, Span};
use crate::plan::{Expression, Kind, Slot};
use crate::types::{Kinds, Type};
use crate::value::Value;

impl Binder<'_> {
    pub(super) fn bind_quantifier(
        &mut self,
        quantifier: Quantifier,
        head: &LoopHead,
        predicate: &Expr,
        span: Span,
    ) -> Result<Expression> {
        let list = self.bind_typed(&head.list, Kinds::LIST)?;
        let locals = [(&head.variable, list.value_type.get_element_type())];
        let ([slot], predicate) =
            self.bind_with_locals(locals, |binder| binder.bind_predicate(predicate))?;
        Ok(Expression::new(
            Kind::Quantifier(slot, quantifier),
            vec![list, predicate],
            Type::Boolean,
            span,
        ))
    }

    /// Calls `bind` with variables that exist only within it, and with aggregates forbidden.
    fn bind_with_locals<T, const N: usize>(
        &mut self,
        locals: [(&ast::Name, Type); N],
        bind: impl FnOnce(&mut Self) -> Result<T>,
    ) -> Result<([Slot; N], T)> {
        let (variables, aggregation) = (self.scope.variables.clone(), self.aggregation.take());
        let slots = locals.map(|(name, value_type)| self.declare_variable(&name.text, value_type));
        let bound = bind(self)?;
        (self.scope.variables, self.aggregation) = (variables, aggregation);
        Ok((slots, bound))
    }

    pub(super) fn bind_comprehension(
        &mut self,
        head: &LoopHead,
        predicate: Option<&Expr>,
        projection: Option<&Expr>,
        span: Span,
    ) -> Result<Expression> {
        let list = self.bind_typed(&head.list, Kinds::LIST)?;
        let locals = [(&head.variable, list.value_type.get_element_type())];
        let ([slot], [predicate, projection]) = self.bind_with_locals(locals, |binder| {
            let predicate = match predicate {
                Some(predicate) => binder.bind_predicate(predicate)?,
                None => Expression::from_value(Value::Boolean(true), span),
            };
            Ok([
                predicate,
                match projection {
                    Some(projection) => binder.bind_expression(projection)?,
                    None => binder.bind_variable(&head.variable)?,
                },
            ])
        })?;
        let value_type = projection.value_type.clone().into_list();
        Ok(Expression::new(
            Kind::Comprehension(slot),
            vec![list, predicate, projection],
            value_type,
            span,
        ))
    }

    pub(super) fn bind_reduce(&mut self, reduce: &ast::Reduce, span: Span) -> Result<Expression> {
        let initial = self.bind_expression(&reduce.initial)?;
        let list = self.bind_typed(&reduce.head.list, Kinds::LIST)?;
        let locals = [
            (&reduce.accumulator, Type::Any),
            (&reduce.head.variable, list.value_type.get_element_type()),
        ];
        let ([accumulator, element], step) =
            self.bind_with_locals(locals, |binder| binder.bind_expression(&reduce.step))?;
        Ok(Expression::new(
            Kind::Reduce { accumulator, element },
            vec![list, initial, step],
            Type::Any,
            span,
        ))
    }
}
