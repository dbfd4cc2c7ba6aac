//! Conversion of literals and path lengths.

use open_cypher::Span;
use open_cypher::ast::{IntegerRadix, LiteralKind, Quantifier, QuantifierKind};

use super::reject_unsupported;
use crate::error::{Reason, Result};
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
