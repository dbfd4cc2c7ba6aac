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
        Value::String(text) => match (text.trim().parse(), convert_to_float(value)?) {
            (Ok(integer), _) => Ok(Value::Integer(integer)),
            (_, Value::Float(number)) if number.is_finite() => {
                convert_to_integer(&Value::Float(number))
            }
            _ => Ok(Value::Null),
        },
        other => reject_conversion(other, "an integer"),
    }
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
