//! Recognizes a repetition of an expression that a projection has already computed.

use super::{Binder, Variable};
use crate::parse::Token;
use crate::parse::ast::{Expr, ExprKind, Span};
use crate::plan::Slot;

/// An expression whose value is in a slot. A repetition of its text reads that slot.
#[derive(Clone)]
pub(super) struct Computed {
    pub(super) span: Span,
    pub(super) variable: Variable,
    /// The slots that the expression read. A repetition whose names now mean others is different.
    pub(super) inputs: Vec<Slot>,
    /// A property of a variable, or a value of the whole group: usable beside an aggregate.
    pub(super) is_simple: bool,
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
        let get_text = |token: &Token| token.span.get_text(self.text);
        let is_same = |computed: &&Computed| {
            let others = self.get_tokens(computed.span);
            others.len() == tokens.len()
                && tokens.iter().zip(others).enumerate().all(|(position, (token, other))| {
                    let is_call =
                        tokens.get(position + 1).is_some_and(|next| get_text(next) == "(");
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
}
