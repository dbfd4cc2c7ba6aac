//! Arithmetic, comparison, string and list operators.

use std::cmp::Ordering;

use super::{Value, check_value_size, compare_values, test_equality};
use crate::error::{QueryError, Reason, Result};
use crate::parse::ast::BinaryOperator as Operator;

pub(crate) fn create_overflow_error() -> QueryError {
    Reason::IntegerOverflow.to_error("the result is outside the range of a 64-bit integer")
}

/// Applies a binary operator other than `AND`, `OR` and `=~`.
pub(crate) fn apply_binary(operator: Operator, left: &Value, right: &Value) -> Result<Value> {
    let compare = |is_accepted: fn(Ordering) -> bool| {
        compare_values(left, right).map(|ordering| ordering.is_some_and(is_accepted))
    };
    let test_strings = |test: fn(&str, &str) -> bool| match (left, right) {
        (Value::String(text), Value::String(part)) => Some(test(text, part)),
        _ => None,
    };
    let truth = match operator {
        Operator::Equal => test_equality(left, right),
        Operator::NotEqual => test_equality(left, right).map(|is_equal| !is_equal),
        Operator::Less => compare(Ordering::is_lt),
        Operator::LessEqual => compare(Ordering::is_le),
        Operator::Greater => compare(Ordering::is_gt),
        Operator::GreaterEqual => compare(Ordering::is_ge),
        Operator::Xor => left.to_truth()?.zip(right.to_truth()?).map(|(left, right)| left != right),
        Operator::StartsWith => test_strings(|text, part| text.starts_with(part)),
        Operator::EndsWith => test_strings(|text, part| text.ends_with(part)),
        Operator::Contains => test_strings(|text, part| text.contains(part)),
        Operator::In if right.is_null() => None,
        Operator::In => test_membership(left, right.to_slice()?),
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

fn test_membership(value: &Value, list: &[Value]) -> Option<bool> {
    let mut result = Some(false);
    for element in list {
        match test_equality(value, element) {
            Some(true) => return Some(true),
            Some(false) => {}
            None => result = None,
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
        (String(_), _) => Err(right.reject_type("a string or a number")),
        _ => apply_arithmetic(Operator::Add, left, right),
    }
}

fn apply_arithmetic(operator: Operator, left: &Value, right: &Value) -> Result<Value> {
    if let (&Value::Integer(left), &Value::Integer(right)) = (left, right)
        && operator != Operator::Power
    {
        let result = match operator {
            Operator::Add => left.checked_add(right),
            Operator::Subtract => left.checked_sub(right),
            Operator::Multiply => left.checked_mul(right),
            _ if right == 0 => return Reason::DivisionByZero.fail("integer division by zero"),
            Operator::Divide => left.checked_div(right),
            _ => Some(left.wrapping_rem(right)),
        };
        return result.map(Value::Integer).ok_or_else(create_overflow_error);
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

pub(crate) fn negate_value(value: &Value) -> Result<Value> {
    match value {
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
