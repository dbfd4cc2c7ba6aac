//! Numeric functions.

use super::{Function, Implementation, Returns};
use crate::error::{Reason, Result};
use crate::types::Kinds;
use crate::value::Value;
use crate::value::operators::create_overflow_error;

const NUMBER: &[Kinds] = &[Kinds::NUMBER];

macro_rules! define_float_function {
    ($name:literal, $operation:expr) => {
        Function::new_pure($name, NUMBER, Returns::Float, |arguments| {
            let operation: fn(f64) -> f64 = $operation;
            Ok(Value::Float(operation(arguments[0].to_float()?)))
        })
    };
}

pub(super) const FUNCTIONS: &[Function] = &[
    Function::new_pure("abs", NUMBER, Returns::Same, |arguments| match &arguments[0] {
        Value::Integer(integer) => {
            integer.checked_abs().map(Value::Integer).ok_or_else(create_overflow_error)
        }
        other => Ok(Value::Float(other.to_float()?.abs())),
    }),
    Function::new_pure("sign", NUMBER, Returns::Integer, |arguments| {
        let number = arguments[0].to_float()?;
        Ok(Value::Integer(i64::from(number > 0.0) - i64::from(number < 0.0)))
    }),
    Function::new_pure("round", &[Kinds::NUMBER, Kinds::INTEGER], Returns::Float, round_number)
        .with_required_count(1),
    Function::new_pure("isNaN", NUMBER, Returns::Boolean, |arguments| {
        Ok(Value::Boolean(arguments[0].to_float()?.is_nan()))
    }),
    Function::new_pure("atan2", &[Kinds::NUMBER; 2], Returns::Float, |arguments| {
        Ok(Value::Float(arguments[0].to_float()?.atan2(arguments[1].to_float()?)))
    }),
    Function::new_pure("pi", &[], Returns::Float, |_| Ok(Value::Float(std::f64::consts::PI))),
    Function::new_pure("e", &[], Returns::Float, |_| Ok(Value::Float(std::f64::consts::E))),
    Function::new("rand", &[], Returns::Float, Implementation::Random),
    define_float_function!("ceil", f64::ceil),
    define_float_function!("floor", f64::floor),
    define_float_function!("sqrt", f64::sqrt),
    define_float_function!("exp", f64::exp),
    define_float_function!("log", f64::ln),
    define_float_function!("log10", f64::log10),
    define_float_function!("sin", f64::sin),
    define_float_function!("cos", f64::cos),
    define_float_function!("tan", f64::tan),
    define_float_function!("cot", |angle| angle.tan().recip()),
    define_float_function!("asin", f64::asin),
    define_float_function!("acos", f64::acos),
    define_float_function!("atan", f64::atan),
    define_float_function!("haversin", |angle| (1.0 - angle.cos()) / 2.0),
    define_float_function!("degrees", f64::to_degrees),
    define_float_function!("radians", f64::to_radians),
];

/// Ties round toward positive infinity without a precision, and away from zero with one.
fn round_number(arguments: &[Value]) -> Result<Value> {
    let number = arguments[0].to_float()?;
    let precision = arguments.get(1).map_or(Ok(0), Value::to_integer)?;
    if precision < 0 {
        return Reason::NegativeIntegerArgument.fail("the precision of round() cannot be negative");
    }
    if precision == 0 {
        return Ok(Value::Float(if number.fract() == -0.5 {
            number.ceil() + 0.0
        } else {
            number.round()
        }));
    }
    Ok(Value::Float(round_decimal_digits(number, precision).unwrap_or(number)))
}

/// Rounds the shortest decimal form of `number`, in which 1.005 is a tie. Returns `None` if that
/// form has at most `precision` fractional digits.
fn round_decimal_digits(number: f64, precision: i64) -> Option<f64> {
    let text = number.abs().to_string();
    let (integer_digits, fraction_digits) = text.split_once('.')?;
    let (kept_digits, dropped_digits) =
        fraction_digits.split_at_checked(usize::try_from(precision).ok()?)?;
    let carry = u64::from(dropped_digits.bytes().next()? >= b'5');
    // The shortest form has at most 17 significant digits.
    let mantissa = format!("{integer_digits}{kept_digits}").parse::<u64>().ok()? + carry;
    Some(format!("{mantissa}e-{precision}").parse::<f64>().ok()?.copysign(number))
}
