//! The language's four relations on values: equality and comparison, in which null is unknown,
//! and the total order of `ORDER BY` with its equivalence, which `DISTINCT` and grouping use.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use super::{Coercion, Domain, Value};
use crate::error::Result;

/// 2^63, the smallest float above every integer.
const INTEGER_BOUND: f64 = 9_223_372_036_854_775_808.0;

/// Compares exactly: a cast of either side would round.
fn compare_integer_with_float(integer: i64, float: f64) -> Option<Ordering> {
    if float >= INTEGER_BOUND {
        return Some(Ordering::Less);
    }
    let ordering = (integer as f64).partial_cmp(&float)?;
    Some(ordering.then_with(|| integer.cmp(&(float as i64))))
}

/// `None` unless both are numbers; `Some(None)` if one is NaN.
fn compare_numbers(left: &Value, right: &Value) -> Option<Option<Ordering>> {
    Some(match (left, right) {
        (Value::Integer(left), Value::Integer(right)) => Some(left.cmp(right)),
        (Value::Float(left), Value::Float(right)) => left.partial_cmp(right),
        (Value::Integer(left), Value::Float(right)) => compare_integer_with_float(*left, *right),
        (Value::Float(left), Value::Integer(right)) => {
            compare_integer_with_float(*right, *left).map(Ordering::reverse)
        }
        _ => return None,
    })
}

impl Coercion {
    /// Calls `compare` with the operands, after any conversion.
    fn with_converted<T>(
        self,
        left: &Value,
        right: &Value,
        compare: impl FnOnce(&Value, &Value) -> T,
    ) -> Result<T> {
        match [left, right].map(Domain::from_value) {
            [left_domain, right_domain] if left_domain == right_domain => Ok(compare(left, right)),
            [left_domain, right_domain] => Ok(compare(
                &*self.convert_operand(0, left, right_domain)?,
                &*self.convert_operand(1, right, left_domain)?,
            )),
        }
    }

    /// Evaluates `left = right`; `None` is null.
    pub(crate) fn test_equality(self, left: &Value, right: &Value) -> Result<Option<bool>> {
        match (left, right) {
            (Value::Null, _) | (_, Value::Null) => Ok(None),
            (Value::List(left), Value::List(right)) if left.len() == right.len() => {
                self.test_pairs(left.iter().zip(right.iter()))
            }
            (Value::Map(left), Value::Map(right)) if left.keys().eq(right.keys()) => {
                self.test_pairs(left.values().zip(right.values()))
            }
            _ => self.with_converted(left, right, |left, right| {
                Some(match compare_magnitudes(left, right) {
                    Some(ordering) => ordering == Some(Ordering::Equal),
                    None => order_values(left, right).is_eq(),
                })
            }),
        }
    }

    fn test_pairs<'a>(
        self,
        pairs: impl Iterator<Item = (&'a Value, &'a Value)>,
    ) -> Result<Option<bool>> {
        let mut result = Some(true);
        for (left, right) in pairs {
            match self.test_equality(left, right)? {
                Some(false) => return Ok(Some(false)),
                Some(true) => {}
                None => result = None,
            }
        }
        Ok(result)
    }

    /// Compares for `<`, `<=`, `>` and `>=`. `None` makes them null, and `Some(None)` false (NaN).
    pub(crate) fn compare_values(
        self,
        left: &Value,
        right: &Value,
    ) -> Result<Option<Option<Ordering>>> {
        if let (Value::List(left), Value::List(right)) = (left, right) {
            let mut orderings =
                left.iter().zip(right.iter()).map(|(left, right)| self.compare_values(left, right));
            let difference = orderings.find(|it| !matches!(it, Ok(Some(Some(Ordering::Equal)))));
            return difference.unwrap_or(Ok(Some(Some(left.len().cmp(&right.len())))));
        }
        self.for_ordering().with_converted(left, right, |left, right| match (left, right) {
            (Value::Boolean(_), Value::Boolean(_))
            | (Value::String(_), Value::String(_))
            | (Value::Bytes(_), Value::Bytes(_)) => Ok(Some(Some(order_values(left, right)))),
            (Value::Duration(left), Value::Duration(right)) => Ok(Some(Some(left.compare(right)?))),
            _ => Ok(compare_magnitudes(left, right)),
        })?
    }
}

/// Compares two numbers, or two dates or timestamps, in the manner of [`compare_numbers`].
fn compare_magnitudes(left: &Value, right: &Value) -> Option<Option<Ordering>> {
    compare_numbers(left, right)
        .or_else(|| Some(Some(left.get_instant()?.cmp(&right.get_instant()?))))
}

fn get_type_rank(value: &Value) -> u8 {
    match value {
        Value::Map(_) => 0,
        Value::Node(_) => 1,
        Value::Relationship(_) => 2,
        Value::List(_) => 3,
        Value::Path(_) => 4,
        Value::Timestamp(_) | Value::DateTime(_) => 5,
        Value::Date(_) => 6,
        Value::Duration(_) => 7,
        Value::Bytes(_) => 8,
        Value::String(_) => 9,
        Value::Boolean(_) => 10,
        Value::Float(float) if float.is_nan() => 12,
        Value::Integer(_) | Value::Float(_) => 11,
        Value::Null => 13,
    }
}

/// The ascending order of `ORDER BY`.
pub(crate) fn order_values(left: &Value, right: &Value) -> Ordering {
    match (left, right) {
        (Value::String(left), Value::String(right)) => left.cmp(right),
        (Value::Bytes(left), Value::Bytes(right)) => left.cmp(right),
        (Value::Boolean(left), Value::Boolean(right)) => left.cmp(right),
        (Value::Date(left), Value::Date(right)) => left.cmp(right),
        (Value::Timestamp(_) | Value::DateTime(_), Value::Timestamp(_) | Value::DateTime(_)) => {
            left.get_instant().cmp(&right.get_instant())
        }
        (Value::Duration(left), Value::Duration(right)) => left.order(right),
        (Value::Node(left), Value::Node(right))
        | (Value::Relationship(left), Value::Relationship(right)) => {
            (left.table.position, &left.key).cmp(&(right.table.position, &right.key))
        }
        (Value::List(left), Value::List(right)) => order_rows(left, right),
        (Value::Path(left), Value::Path(right)) => order_rows(&left.nodes, &right.nodes)
            .then_with(|| order_rows(&left.relationships, &right.relationships)),
        (Value::Map(left), Value::Map(right)) => (left.len().cmp(&right.len()))
            .then_with(|| left.keys().cmp(right.keys()))
            .then_with(|| order_pairs(left.values().zip(right.values()))),
        _ => compare_numbers(left, right)
            .flatten()
            .unwrap_or_else(|| get_type_rank(left).cmp(&get_type_rank(right))),
    }
}

fn order_pairs<'a>(pairs: impl Iterator<Item = (&'a Value, &'a Value)>) -> Ordering {
    let mut orderings = pairs.map(|(left, right)| order_values(left, right));
    orderings.find(|ordering| ordering.is_ne()).unwrap_or(Ordering::Equal)
}

fn order_rows(left: &[Value], right: &[Value]) -> Ordering {
    order_pairs(left.iter().zip(right)).then(left.len().cmp(&right.len()))
}

/// Values as a hash key, in which null equals null and `1` equals `1.0`.
pub(crate) struct GroupKey(pub(crate) Vec<Value>);

impl GroupKey {
    pub(crate) fn compare(&self, other: &Self) -> Ordering {
        order_rows(&self.0, &other.0)
    }
}

impl PartialEq for GroupKey {
    fn eq(&self, other: &Self) -> bool {
        self.compare(other).is_eq()
    }
}

impl Eq for GroupKey {}

impl Hash for GroupKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|value| hash_value(value, hasher));
    }
}

/// Hashes `value` consistently with the equivalence of [`order_values`].
pub fn hash_value<H: Hasher>(value: &Value, hasher: &mut H) {
    hasher.write_u8(get_type_rank(value));
    match value {
        Value::Null => {}
        Value::Boolean(flag) => flag.hash(hasher),
        Value::Integer(integer) => integer.hash(hasher),
        Value::Float(float) if float.is_nan() => {}
        Value::Float(float) if *float == (*float as i64) as f64 => (*float as i64).hash(hasher),
        Value::Float(float) => float.to_bits().hash(hasher),
        Value::String(text) => text.hash(hasher),
        Value::Bytes(bytes) => bytes.hash(hasher),
        Value::Date(_) | Value::Timestamp(_) | Value::DateTime(_) => {
            value.get_instant().hash(hasher)
        }
        Value::Duration(duration) => duration.hash(hasher),
        Value::Node(entity) | Value::Relationship(entity) => {
            (entity.table.position, &entity.key).hash(hasher)
        }
        Value::List(_) | Value::Map(_) | Value::Path(_) => {
            if let Value::Map(map) = value {
                map.keys().for_each(|key| key.hash(hasher));
            }
            value.list_children().for_each(|child| hash_value(child, hasher));
            hasher.write_u8(u8::MAX);
        }
    }
}
