//! The language's four relations on values: equality and comparison, in which null is unknown,
//! and the total order of `ORDER BY` with its equivalence, which `DISTINCT` and grouping use.

use std::cmp::Ordering;
use std::hash::{Hash, Hasher};

use super::Value;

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

/// Evaluates `left = right`; `None` is null.
pub(crate) fn test_equality(left: &Value, right: &Value) -> Option<bool> {
    match (left, right) {
        (Value::Null, _) | (_, Value::Null) => None,
        (Value::List(left), Value::List(right)) if left.len() == right.len() => {
            test_pairs(left.iter().zip(right.iter()))
        }
        (Value::Map(left), Value::Map(right)) if left.keys().eq(right.keys()) => {
            test_pairs(left.values().zip(right.values()))
        }
        _ => Some(match compare_numbers(left, right) {
            Some(ordering) => ordering == Some(Ordering::Equal),
            None => order_values(left, right).is_eq(),
        }),
    }
}

fn test_pairs<'a>(pairs: impl Iterator<Item = (&'a Value, &'a Value)>) -> Option<bool> {
    let mut result = Some(true);
    for (left, right) in pairs {
        match test_equality(left, right) {
            Some(false) => return Some(false),
            Some(true) => {}
            None => result = None,
        }
    }
    result
}

/// Compares for `<`, `<=`, `>` and `>=`. `None` makes them null, and `Some(None)` false (NaN).
pub(crate) fn compare_values(left: &Value, right: &Value) -> Option<Option<Ordering>> {
    match (left, right) {
        (Value::Boolean(_), Value::Boolean(_))
        | (Value::String(_), Value::String(_))
        | (Value::Bytes(_), Value::Bytes(_))
        | (Value::Date(_), Value::Date(_))
        | (Value::Timestamp(_), Value::Timestamp(_)) => Some(Some(order_values(left, right))),
        (Value::List(left), Value::List(right)) => {
            let mut orderings =
                left.iter().zip(right.iter()).map(|(left, right)| compare_values(left, right));
            let difference = orderings.find(|ordering| *ordering != Some(Some(Ordering::Equal)));
            difference.unwrap_or(Some(Some(left.len().cmp(&right.len()))))
        }
        _ => compare_numbers(left, right),
    }
}

fn get_type_rank(value: &Value) -> u8 {
    match value {
        Value::Map(_) => 0,
        Value::Node(_) => 1,
        Value::Relationship(_) => 2,
        Value::List(_) => 3,
        Value::Path(_) => 4,
        Value::Timestamp(_) => 5,
        Value::Date(_) => 6,
        Value::Bytes(_) => 7,
        Value::String(_) => 8,
        Value::Boolean(_) => 9,
        Value::Float(float) if float.is_nan() => 11,
        Value::Integer(_) | Value::Float(_) => 10,
        Value::Null => 12,
    }
}

/// The ascending order of `ORDER BY`.
pub(crate) fn order_values(left: &Value, right: &Value) -> Ordering {
    match (left, right) {
        (Value::String(left), Value::String(right)) => left.cmp(right),
        (Value::Bytes(left), Value::Bytes(right)) => left.cmp(right),
        (Value::Boolean(left), Value::Boolean(right)) => left.cmp(right),
        (Value::Date(left), Value::Date(right)) => left.cmp(right),
        (Value::Timestamp(left), Value::Timestamp(right)) => left.cmp(right),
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

impl PartialEq for GroupKey {
    fn eq(&self, other: &Self) -> bool {
        order_rows(&self.0, &other.0).is_eq()
    }
}

impl Eq for GroupKey {}

impl Hash for GroupKey {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        self.0.iter().for_each(|value| hash_value(value, hasher));
    }
}

fn hash_value<H: Hasher>(value: &Value, hasher: &mut H) {
    hasher.write_u8(get_type_rank(value));
    match value {
        Value::Null => {}
        Value::Boolean(flag) => flag.hash(hasher),
        Value::Integer(integer) | Value::Timestamp(integer) => integer.hash(hasher),
        Value::Float(float) if float.is_nan() => {}
        Value::Float(float) if *float == (*float as i64) as f64 => (*float as i64).hash(hasher),
        Value::Float(float) => float.to_bits().hash(hasher),
        Value::String(text) => text.hash(hasher),
        Value::Bytes(bytes) => bytes.hash(hasher),
        Value::Date(days) => days.hash(hasher),
        Value::Node(entity) | Value::Relationship(entity) => entity.key.hash(hasher),
        Value::List(_) | Value::Map(_) | Value::Path(_) => {
            if let Value::Map(map) = value {
                map.keys().for_each(|key| key.hash(hasher));
            }
            value.list_children().for_each(|child| hash_value(child, hasher));
            hasher.write_u8(u8::MAX);
        }
    }
}
