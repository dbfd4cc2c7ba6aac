//! Type conversions.

use super::{Function, Returns};
use crate::error::{Reason, Result};
use crate::types::Kinds;
use crate::value::operators::create_overflow_error;
use crate::value::{Domain, Value};

const ANY: &[Kinds] = &[Kinds::ANY];

/// Defines `toX`, which fails on a type that has no conversion, `toXOrNull` and `toXList`.
macro_rules! define_functions {
    ([$(($name:literal, $returns:ident, $convert:ident)),*], $($other:expr),*) => {&[
        $(
            Function::new_pure($name, ANY, Returns::$returns, |arguments| $convert(&arguments[0])),
            Function::new_pure(concat!($name, "OrNull"), ANY, Returns::$returns, |arguments| {
                Ok($convert(&arguments[0]).unwrap_or_default())
            }),
            Function::new_pure(concat!($name, "List"), &[Kinds::LIST], Returns::List, |arguments| {
                let elements = arguments[0].to_slice()?.iter();
                Value::create_list(elements.map(|value| $convert(value).unwrap_or_default()).collect())
            }),
        )*
        $($other),*
    ]};
}

pub(super) const FUNCTIONS: &[Function] = define_functions!(
    [
        ("toBoolean", Boolean, convert_to_boolean),
        ("toInteger", Integer, convert_to_integer),
        ("toFloat", Float, convert_to_float),
        ("toString", String, convert_to_string)
    ],
    Function::new_pure("bytes", ANY, Returns::Any, |arguments| match &arguments[0] {
        Value::Bytes(_) => Ok(arguments[0].clone()),
        other => Domain::Bytes.parse_text(other.to_str()?),
    })
);

fn reject_conversion(value: &Value, target: &str) -> Result<Value> {
    Reason::InvalidArgumentValue
        .fail(format!("cannot convert {} to {target}", value.get_type_name()))
}

fn convert_to_boolean(value: &Value) -> Result<Value> {
    match value {
        Value::Boolean(_) => Ok(value.clone()),
        Value::Integer(integer) => Ok(Value::Boolean(*integer != 0)),
        Value::String(text) => Ok(text.trim().to_ascii_lowercase().parse::<bool>().ok().into()),
        other => reject_conversion(other, "a boolean"),
    }
}

fn convert_to_integer(value: &Value) -> Result<Value> {
    match value {
        Value::Integer(_) => Ok(value.clone()),
        Value::Boolean(flag) => Ok(Value::Integer(i64::from(*flag))),
        Value::Float(float) if float.is_nan() => Ok(Value::Null),
        Value::Float(float) => {
            i64::try_from(*float as i128).map(Value::Integer).map_err(|_| create_overflow_error())
        }
        Value::String(text) => truncate_decimal(text.trim()),
        other => reject_conversion(other, "an integer"),
    }
}

/// Returns the integer part of the decimal number `text`, which a float would round, or null if
/// `text` is no such number.
fn truncate_decimal(text: &str) -> Result<Value> {
    if let Ok(integer) = text.parse() {
        return Ok(Value::Integer(integer));
    }
    if text.parse::<f64>().is_err() || !text.bytes().any(|byte| byte.is_ascii_digit()) {
        return Ok(Value::Null);
    }
    let sign = if text.starts_with('-') { -1 } else { 1 };
    let unsigned = text.trim_start_matches(['+', '-']);
    let (mantissa, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
    let (whole, fraction) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    // After 19 appended zeros, the value has overflowed or is 0.
    let max_digit_count = mantissa.len() + 19;
    let digit_count = whole.len() as f64 + exponent.parse::<f64>().unwrap_or_default();
    let digits = whole.bytes().chain(fraction.bytes()).chain(std::iter::repeat(b'0'));
    let append_digit = |integer: i64, digit: u8| {
        integer.checked_mul(10)?.checked_add(sign * i64::from(digit - b'0'))
    };
    let integer = digits.take(max_digit_count.min(digit_count as usize)).try_fold(0, append_digit);
    integer.map(Value::Integer).ok_or_else(create_overflow_error)
}

fn convert_to_float(value: &Value) -> Result<Value> {
    match value {
        Value::Integer(_) | Value::Float(_) => value.to_float().map(Value::Float),
        Value::String(text) => Ok(text.trim().parse().map_or(Value::Null, Value::Float)),
        other => reject_conversion(other, "a float"),
    }
}

fn convert_to_string(value: &Value) -> Result<Value> {
    let text = match (value, value.to_stored_scalar()) {
        (Value::DateTime(time), _) => time.to_string(),
        (Value::Duration(duration), _) => duration.to_string(),
        (_, Some(scalar)) => scalar.to_string(),
        (_, None) => return reject_conversion(value, "a string"),
    };
    Ok(Value::String(text.into()))
}
