//! Type conversions, and the constructors of dates, timestamps and bytes.

use zograph_graph::{ColumnType, ScalarType};

use super::{Function, Returns};
use crate::error::{Reason, Result};
use crate::types::Kinds;
use crate::value::Value;
use crate::value::operators::create_overflow_error;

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
    Function::new_pure("date", ANY, Returns::Any, create_date).with_required_count(0),
    Function::new_pure("timestamp", ANY, Returns::Any, |arguments| parse_scalar(
        arguments,
        ScalarType::Timestamp
    ))
    .with_required_count(0),
    Function::new_pure("bytes", ANY, Returns::Any, |arguments| parse_scalar(
        arguments,
        ScalarType::Bytes
    ))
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
    match value.to_stored_scalar() {
        Some(scalar) => Ok(Value::String(scalar.to_string().into())),
        None => reject_conversion(value, "a string"),
    }
}

/// Parses the argument as the text form of a column of `scalar_type`.
fn parse_scalar(arguments: &[Value], scalar_type: ScalarType) -> Result<Value> {
    match arguments.first() {
        Some(value) if value.get_scalar_type() == Some(scalar_type) => Ok(value.clone()),
        Some(Value::String(text)) => match ColumnType::Scalar(scalar_type).parse_text(text) {
            Ok(stored) => Value::from_stored(stored),
            Err(error) => Reason::Unsupported.fail(error.message),
        },
        Some(other) => Err(other.reject_type("a string")),
        None => {
            Reason::Unsupported.fail("queries cannot read the clock; pass the time as a parameter")
        }
    }
}

fn create_date(arguments: &[Value]) -> Result<Value> {
    const FIELDS: [&str; 3] = ["year", "month", "day"];
    const MICROSECONDS_PER_DAY: i64 = 86_400_000_000;
    match arguments.first() {
        Some(Value::Timestamp(microseconds)) => {
            Ok(Value::Date(microseconds.div_euclid(MICROSECONDS_PER_DAY) as i32))
        }
        Some(Value::Map(map)) => {
            let expected_fields = FIELDS.get(..map.len().max(1));
            if !expected_fields
                .is_some_and(|fields| fields.iter().all(|field| map.contains_key(*field)))
            {
                return Reason::Unsupported
                    .fail("date() takes only the fields year, month and day");
            }
            let get_field = |name| map.get(name).map_or(Ok(1), Value::to_integer);
            let text = format!(
                "{:04}-{:02}-{:02}",
                get_field("year")?,
                get_field("month")?,
                get_field("day")?
            );
            parse_scalar(&[text.as_str().into()], ScalarType::Date)
        }
        _ => parse_scalar(arguments, ScalarType::Date),
    }
}

/// Returns a calendar field of a date or, in UTC, of a timestamp.
pub(crate) fn get_date_field(value: &Value, field: &str) -> Result<Value> {
    const FIELDS: [&str; 6] = ["year", "month", "day", "hour", "minute", "second"];
    let text = value.to_stored_scalar().unwrap_or_default().to_string();
    let position = FIELDS.iter().position(|name| *name == field);
    let digits =
        position.and_then(|position| text.split(|c: char| !c.is_ascii_digit()).nth(position));
    match digits.and_then(|digits| digits.parse().ok()) {
        Some(number) => Ok(Value::Integer(number)),
        None => Reason::Unsupported
            .fail(format!("the field `{field}` of {} is not supported", value.get_type_name())),
    }
}
