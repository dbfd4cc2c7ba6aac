//! Literals, label expressions and path lengths.

use open_cypher::Span;
use open_cypher::ast::{
    IntegerRadix, LabelExpression, LabelExpressionKind, LiteralKind, Quantifier, QuantifierKind,
};
use serde_json::json;

use super::{Binder, reject_unsupported};
use crate::catalog::{Table, TableSet, get_label};
use crate::error::{QueryError, Reason, Result};
use crate::value::Value;

/// Converts a literal. The sign is part of it, since -2^63 has no positive counterpart.
pub(crate) fn convert_literal(
    literal: &LiteralKind,
    is_negative: bool,
    span: Span,
) -> Result<Value> {
    let sign = if is_negative { "-" } else { "" };
    match literal {
        LiteralKind::Null => Ok(Value::Null),
        LiteralKind::Boolean(flag) => Ok(Value::Boolean(*flag)),
        LiteralKind::String(string) => Ok(string.value.as_str().into()),
        LiteralKind::Integer(integer) => {
            let (radix, digits) = match integer.radix {
                IntegerRadix::Decimal => (10, &integer.text[..]),
                IntegerRadix::Hexadecimal => (16, &integer.text[2..]),
                IntegerRadix::Octal => (8, &integer.text[2..]),
                _ => return reject_unsupported(span, "this radix"),
            };
            i64::from_str_radix(&format!("{sign}{}", digits.replace('_', "")), radix)
                .map(Value::Integer)
                .or_else(|_| {
                    Reason::IntegerOverflow.fail_at(span, "the integer does not fit in 64 bits")
                })
        }
        LiteralKind::Float(float) => {
            let is_named = float.text.starts_with(char::is_alphabetic);
            let digits = if is_named {
                &float.text
            } else {
                float.text.trim_end_matches(char::is_alphabetic)
            };
            match format!("{sign}{}", digits.replace('_', "")).parse::<f64>() {
                Ok(number) if is_named || number.is_finite() => Ok(Value::Float(number)),
                _ => Reason::FloatingPointOverflow
                    .fail_at(span, "the number is too large for a float"),
            }
        }
        _ => reject_unsupported(span, "this literal"),
    }
}

/// Returns the bounds of `*min..max`, or of a quantifier such as `{1,3}` after a relationship.
pub(super) fn convert_length(
    quantifier: &Quantifier,
    default_min: usize,
) -> Result<(usize, usize)> {
    let parse = |text: &String| {
        let length = text.replace('_', "").parse::<usize>();
        length.or_else(|_| {
            Reason::IntegerOverflow.fail_at(quantifier.span, "the path length is too large")
        })
    };
    Ok(match &quantifier.kind {
        QuantifierKind::ZeroOrMore => (default_min, usize::MAX),
        QuantifierKind::OneOrMore => (1, usize::MAX),
        QuantifierKind::Optional => (0, 1),
        QuantifierKind::Fixed(length) => (parse(length)?, parse(length)?),
        QuantifierKind::Range { lower, upper } => (
            lower.as_ref().map_or(Ok(default_min), parse)?,
            upper.as_ref().map_or(Ok(usize::MAX), parse)?,
        ),
        _ => return reject_unsupported(quantifier.span, "this quantifier"),
    })
}

pub(super) fn describe_unknown_label(label: &str, is_edge: Option<bool>) -> QueryError {
    let kind = is_edge.map_or("", |is_edge| if is_edge { "relationship " } else { "node " });
    Reason::UnknownTable
        .to_error(format!("there is no {kind}table {label:?}; CALL show_tables() lists the tables"))
        .with_details(json!({ "table": label }))
}

impl Binder<'_> {
    /// Returns the node tables, edge tables or (`None`) tables of both kinds that `labels` selects.
    pub(super) fn bind_labels(
        &mut self,
        labels: Option<&LabelExpression>,
        is_edge: Option<bool>,
    ) -> Result<TableSet> {
        let is_of_kind = |table: &Table| is_edge.is_none_or(|is_edge| is_edge == table.is_edge());
        let mut tables = self.catalog.select_tables(is_of_kind);
        let Some(labels) = labels else { return Ok(tables) };
        self.enter_expression(labels.span)?;
        match &labels.kind {
            LabelExpressionKind::Name(name) => {
                tables.retain(|&table| {
                    get_label(&self.catalog.tables[table]) == Some(&name.kind.text)
                });
                if tables.is_empty() && !self.options.allows_unknown_names {
                    return Err(
                        describe_unknown_label(&name.kind.text, is_edge).with_span(name.span)
                    );
                }
            }
            LabelExpressionKind::Wildcard => {
                tables.retain(|&table| get_label(&self.catalog.tables[table]).is_some())
            }
            LabelExpressionKind::Parenthesized(inner) => {
                tables = self.bind_labels(Some(inner), is_edge)?
            }
            LabelExpressionKind::Not(inner) => {
                let excluded = self.bind_labels(Some(inner), is_edge)?;
                tables.retain(|table| !excluded.contains(table));
            }
            LabelExpressionKind::And(operands) | LabelExpressionKind::Or(operands) => {
                let sets = operands.iter().map(|operand| self.bind_labels(Some(operand), is_edge));
                let sets = sets.collect::<Result<Vec<_>>>()?;
                let required_count =
                    if matches!(labels.kind, LabelExpressionKind::And(_)) { sets.len() } else { 1 };
                tables.retain(|table| {
                    sets.iter().filter(|set| set.contains(table)).count() >= required_count
                });
            }
            _ => return Reason::UnexpectedSyntax.fail_at(labels.span, "expected a label"),
        }
        self.expression_depth -= 1;
        Ok(tables)
    }
}
