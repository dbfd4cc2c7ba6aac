//! Arithmetic, comparison, string and list operators.

use std::cmp::Ordering;

use super::duration::DAY;
use super::{Coercion, DateTime, Domain, Duration, Value, check_value_size};
use crate::error::{QueryError, Reason, Result};
use crate::parse::ast::BinaryOperator as Operator;

pub(crate) fn create_overflow_error() -> QueryError {
    Reason::IntegerOverflow.to_error("the result is outside the range of a 64-bit integer")
}

/// Returns the operands of an operator on strings, unless its result is null.
pub(crate) fn get_text_operands<'a>(
    left: &'a Value,
    right: &'a Value,
    coercion: Coercion,
) -> Result<Option<(&'a str, &'a str)>> {
    if let (Value::String(left), Value::String(right)) = (left, right) {
        return Ok(Some((left, right)));
    }
    [left, right]
        .into_iter()
        .try_for_each(|it| coercion.check_text_operand(Domain::from_value(it)))?;
    Ok(None)
}

/// The orderings of two values of one type for which a comparison is true.
#[derive(Clone, Copy)]
pub(crate) struct Comparison {
    less: bool,
    equal: bool,
    greater: bool,
}

impl Comparison {
    pub(crate) fn from_operator(operator: Operator) -> Option<Self> {
        let [less, equal, greater] = match operator {
            Operator::Equal => [false, true, false],
            Operator::NotEqual => [true, false, true],
            Operator::Less => [true, false, false],
            Operator::LessEqual => [true, true, false],
            Operator::Greater => [false, false, true],
            Operator::GreaterEqual => [false, true, true],
            _ => return None,
        };
        Some(Self { less, equal, greater })
    }

    /// `None` is the ordering of NaN, for which only `<>` is true.
    #[inline]
    pub(crate) fn accepts(self, ordering: Option<Ordering>) -> bool {
        ordering.map_or(self.less & self.greater, |it| {
            self.less & it.is_lt() | self.equal & it.is_eq() | self.greater & it.is_gt()
        })
    }
}

/// Returns the test of an operator that looks for one string in another.
pub(crate) fn select_text_test(operator: Operator) -> Option<fn(&str, &str) -> bool> {
    match operator {
        Operator::StartsWith => Some(|text, part| text.starts_with(part)),
        Operator::EndsWith => Some(|text, part| text.ends_with(part)),
        Operator::Contains => Some(|text, part| text.contains(part)),
        _ => None,
    }
}

/// Applies a binary operator other than `=~`.
pub(crate) fn apply_binary(
    operator: Operator,
    left: &Value,
    right: &Value,
    coercion: Coercion,
) -> Result<Value> {
    let truth = match operator {
        Operator::Equal => coercion.test_equality(left, right)?,
        Operator::NotEqual => coercion.test_equality(left, right)?.map(|is_equal| !is_equal),
        _ if let Some(comparison) = Comparison::from_operator(operator) => {
            coercion.compare_values(left, right)?.map(|ordering| comparison.accepts(ordering))
        }
        _ if let Some(test) = select_text_test(operator) => {
            get_text_operands(left, right, coercion)?.map(|(text, part)| test(text, part))
        }
        Operator::Xor => left.to_truth()?.zip(right.to_truth()?).map(|(left, right)| left != right),
        Operator::In if right.is_null() => None,
        Operator::In => test_membership(left, right.to_slice()?, coercion)?,
        _ if left.is_null() || right.is_null() => None,
        Operator::Add => return add_values(left, right),
        Operator::Concat => match (left, right) {
            (Value::String(_), Value::String(_)) | (Value::List(_), Value::List(_)) => {
                return add_values(left, right);
            }
            (Value::String(_), _) => return Err(right.reject_type("a string")),
            (Value::List(_), _) => return Err(right.reject_type("a list")),
            _ => return Err(left.reject_type("a string or a list")),
        },
        _ => return apply_arithmetic(operator, left, right),
    };
    Ok(truth.into())
}

/// An element that cannot be compared is an error unless another one is equal.
fn test_membership(value: &Value, list: &[Value], coercion: Coercion) -> Result<Option<bool>> {
    let mut result = Ok(Some(false));
    for element in list {
        match coercion.test_equality(value, element) {
            Ok(Some(true)) => return Ok(Some(true)),
            Ok(Some(false)) => {}
            unknown => result = result.and(unknown),
        }
    }
    result
}

fn add_values(left: &Value, right: &Value) -> Result<Value> {
    use Value::{Float, Integer, List, String};
    check_value_size(left.get_size() + right.get_size())?;
    match (left, right) {
        (List(_), _) | (_, List(_)) => {
            let [left, right] = [left, right].map(|side| match side {
                List(list) => list.as_slice(),
                element => std::slice::from_ref(element),
            });
            Value::create_list([left, right].concat())
        }
        (String(left), String(right)) => Ok(String([&**left, right].concat().into())),
        (String(_), Integer(_) | Float(_)) | (Integer(_) | Float(_), String(_)) => {
            let [left, right] =
                [left, right].map(|side| side.to_stored_scalar().unwrap_or_default());
            Ok(String(format!("{left}{right}").into()))
        }
        (String(_), _) if !matches!(right, Value::Duration(_)) => {
            Err(right.reject_type("a string or a number"))
        }
        _ => apply_arithmetic(Operator::Add, left, right),
    }
}

/// Applies `+`, `-`, `*`, `/` or `%`.
#[inline]
pub(crate) fn apply_integer_arithmetic(operator: Operator, left: i64, right: i64) -> Result<i64> {
    let result = match operator {
        Operator::Add => left.checked_add(right),
        Operator::Subtract => left.checked_sub(right),
        Operator::Multiply => left.checked_mul(right),
        _ if right == 0 => return Reason::DivisionByZero.fail("integer division by zero"),
        Operator::Divide => left.checked_div(right),
        _ => Some(left.wrapping_rem(right)),
    };
    result.ok_or_else(create_overflow_error)
}

fn apply_arithmetic(operator: Operator, left: &Value, right: &Value) -> Result<Value> {
    if let (&Value::Integer(left), &Value::Integer(right)) = (left, right)
        && operator != Operator::Power
    {
        return apply_integer_arithmetic(operator, left, right).map(Value::Integer);
    }
    if [left, right]
        .iter()
        .any(|it| matches!(Domain::from_value(it), Domain::Instant | Domain::Duration))
    {
        return apply_temporal(operator, &parse_temporal(left)?, &parse_temporal(right)?);
    }
    let (left, right) = (left.to_float()?, right.to_float()?);
    Ok(Value::Float(match operator {
        Operator::Add => left + right,
        Operator::Subtract => left - right,
        Operator::Multiply => left * right,
        Operator::Divide => left / right,
        Operator::Remainder => left % right,
        _ => left.powf(right),
    }))
}

/// Converts a string to the duration, date or timestamp that it stands for.
fn parse_temporal(value: &Value) -> Result<Value> {
    match value {
        Value::String(text) if text.trim_start_matches('-').starts_with('P') => {
            Domain::Duration.parse_text(text)
        }
        Value::String(text) => Domain::Instant.parse_text(text),
        other => Ok(other.clone()),
    }
}

fn apply_temporal(operator: Operator, left: &Value, right: &Value) -> Result<Value> {
    use Operator::{Add, Divide, Multiply, Subtract};
    Ok(match (operator, left, right) {
        (Subtract, _, Value::Duration(_)) => apply_temporal(Add, left, &negate_value(right)?)?,
        (Add, Value::Duration(left), Value::Duration(right)) => left.add_duration(**right)?.into(),
        (Add, Value::Duration(_), _) => apply_temporal(Add, right, left)?,
        (Add, Value::Date(_), Value::Duration(duration)) => {
            let whole_days =
                Duration { nanoseconds: duration.nanoseconds / DAY * DAY, ..**duration };
            DateTime::from_value(left)?.add_duration(&whole_days)?.to_date()
        }
        (Add, _, Value::Duration(duration)) => {
            DateTime::from_value(left)?.add_duration(duration)?.into_value()
        }
        (Subtract, Value::Date(left), Value::Date(right)) => {
            Duration { days: i64::from(*left) - i64::from(*right), ..Duration::default() }.into()
        }
        (Multiply, Value::Duration(duration), factor)
        | (Multiply, factor, Value::Duration(duration)) => duration.multiply(factor)?.into(),
        (Divide, Value::Duration(duration), divisor) => duration.divide(divisor)?.into(),
        _ => match (operator, left.get_instant().zip(right.get_instant())) {
            (Subtract, Some((end, start))) => {
                Duration { nanoseconds: end - start, ..Duration::default() }.into()
            }
            _ => {
                let (left, right) = (left.get_type_name(), right.get_type_name());
                let message = format!(
                    "the operator does not apply to {left} and {right}; a duration is written duration({{days: 1}})"
                );
                return Reason::InvalidArgumentType.fail(message);
            }
        },
    })
}

pub(crate) fn negate_value(value: &Value) -> Result<Value> {
    match value {
        Value::Duration(duration) => duration.multiply(&Value::Integer(-1)).map(Value::from),
        Value::Null => Ok(Value::Null),
        Value::Integer(integer) => {
            integer.checked_neg().map(Value::Integer).ok_or_else(create_overflow_error)
        }
        other => Ok(Value::Float(-other.to_float()?)),
    }
}

/// Converts an index that counts from the end if it is negative.
fn resolve_index(index: &Value, length: usize) -> Result<i64> {
    let index = index.to_integer()?;
    Ok(if index < 0 { index + length as i64 } else { index })
}

pub(crate) fn get_element(list: &[Value], index: &Value) -> Result<Value> {
    let index = usize::try_from(resolve_index(index, list.len())?).ok();
    Ok(index.and_then(|index| list.get(index)).cloned().unwrap_or_default())
}

pub(crate) fn slice_list(list: &Value, start: &Value, end: &Value) -> Result<Value> {
    if list.is_null() || start.is_null() || end.is_null() {
        return Ok(Value::Null);
    }
    let list = list.to_slice()?;
    let clamp = |index| {
        resolve_index(index, list.len()).map(|index| index.clamp(0, list.len() as i64) as usize)
    };
    Value::create_list(list.get(clamp(start)?..clamp(end)?).unwrap_or_default().to_vec())
}
