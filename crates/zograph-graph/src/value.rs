//! Property values and their JSON and binary forms.

use std::{borrow::Cow, cell::Cell, fmt};

use base64::{Engine, prelude::BASE64_STANDARD};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::openapi::{ObjectBuilder, RefOr, schema::SchemaType};
use zograph_commit::Result;

use crate::{
    ColumnType, ScalarType, column_type::parse_non_finite, errors::create_invalid_request_error,
};

pub(crate) const SECONDS_PER_DAY: i64 = 86_400;

/// The value of one column in one row.
///
/// JSON has no bytes, dates or timestamps: they serialize as strings and deserialize as
/// [`Value::String`], which [`ColumnType::convert`](crate::ColumnType::convert) then parses.
/// Floats are equal if their bits are, or if both are NaN.
#[derive(Clone, Debug, Default)]
pub enum Value {
    /// No value.
    #[default]
    Null,
    /// A `bool`.
    Bool(bool),
    /// An `int64`.
    Int(i64),
    /// A `float64`. In JSON the non-finite ones are `"NaN"`, `"Infinity"` and `"-Infinity"`.
    Float(f64),
    /// A `string`.
    String(String),
    /// `bytes`; standard base64 in JSON.
    Bytes(Vec<u8>),
    /// A `date`, in days since 1970-01-01.
    Date(i32),
    /// A `timestamp`, in microseconds since 1970-01-01T00:00:00Z.
    Timestamp(i64),
    /// A list of non-null scalars of one type.
    List(Vec<Value>),
}

/// The form of [`Value`] in binary formats. Stored schemas and payload digests depend on the
/// variant order.
#[derive(Serialize, Deserialize)]
#[serde(remote = "Value")]
enum BinaryValue {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    String(String),
    Bytes(Vec<u8>),
    Date(i32),
    Timestamp(i64),
    List(#[serde(deserialize_with = "deserialize_elements")] Vec<Value>),
}

/// A list element in binary formats. It has no list variant, which bounds the decoder's recursion.
#[derive(Deserialize)]
#[serde(remote = "Value")]
enum BinaryScalar {
    Null,
    Bool(bool),
    Int(i64),
    Float(f64),
    String(String),
    Bytes(Vec<u8>),
    Date(i32),
    Timestamp(i64),
}

fn deserialize_elements<'de, D: Deserializer<'de>>(source: D) -> Result<Vec<Value>, D::Error> {
    #[derive(Deserialize)]
    struct Element(#[serde(with = "BinaryScalar")] Value);
    Ok(Vec::<Element>::deserialize(source)?.into_iter().map(|element| element.0).collect())
}

impl Value {
    /// Returns whether this is [`Value::Null`].
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Returns the text of a [`Value::String`].
    pub fn as_str(&self) -> Option<&str> {
        if let Self::String(text) = self { Some(text) } else { None }
    }

    /// Returns the integer of a [`Value::Int`].
    pub fn as_i64(&self) -> Option<i64> {
        if let Self::Int(integer) = self { Some(*integer) } else { None }
    }

    /// Converts parsed JSON without a column type. Objects, nested arrays and integers that no
    /// value holds exactly are errors.
    pub fn from_json(json: &serde_json::Value) -> Result<Self> {
        Self::deserialize(json).map_err(|error| create_invalid_request_error(error.to_string()))
    }

    /// Returns the JSON form.
    pub fn to_json(&self) -> serde_json::Value {
        serde_json::to_value(self).unwrap_or_default()
    }
}

/// Returns `integer` as a float if the conversion is exact.
pub(crate) fn convert_exactly(integer: i128) -> Option<f64> {
    let float = integer as f64;
    (float as i128 == integer).then_some(float)
}

/// Returns the float that equals the decimal integer `text` of any length, if there is one.
pub(crate) fn parse_exact_integer(text: &str) -> Option<f64> {
    let float: f64 = text.parse().ok()?;
    let digits = text.trim_start_matches(['+', '-', '0']);
    // Every integer of up to 15 digits is below 2^53.
    (digits.len() <= 15 || format!("{:.0}", float.abs()) == digits).then_some(float)
}

impl PartialEq for Value {
    fn eq(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Null, Self::Null) => true,
            (Self::Bool(left), Self::Bool(right)) => left == right,
            (Self::Int(left), Self::Int(right))
            | (Self::Timestamp(left), Self::Timestamp(right)) => left == right,
            (Self::Float(left), Self::Float(right)) => {
                left.to_bits() == right.to_bits() || (left.is_nan() && right.is_nan())
            }
            (Self::String(left), Self::String(right)) => left == right,
            (Self::Bytes(left), Self::Bytes(right)) => left == right,
            (Self::Date(left), Self::Date(right)) => left == right,
            (Self::List(left), Self::List(right)) => left == right,
            _ => false,
        }
    }
}

impl Eq for Value {}

/// The text form, which [`ColumnType::parse_text`](crate::ColumnType::parse_text) reads back:
/// strings unquoted, lists as JSON.
impl fmt::Display for Value {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.write_str("null"),
            Self::Bool(flag) => write!(formatter, "{flag}"),
            Self::Int(integer) => write!(formatter, "{integer}"),
            Self::Float(f64::INFINITY) => formatter.write_str("Infinity"),
            Self::Float(f64::NEG_INFINITY) => formatter.write_str("-Infinity"),
            Self::Float(float) => write!(formatter, "{float:?}"),
            Self::String(text) => formatter.write_str(text),
            Self::Bytes(bytes) => formatter.write_str(&BASE64_STANDARD.encode(bytes)),
            Self::Date(days) => {
                let duration = jiff::SignedDuration::from_secs(i64::from(*days) * SECONDS_PER_DAY);
                match jiff::civil::date(1970, 1, 1).checked_add(duration) {
                    Ok(date) => write!(formatter, "{date}"),
                    Err(_) => write!(formatter, "{days} days since 1970-01-01"),
                }
            }
            Self::Timestamp(microseconds) => {
                let duration = jiff::SignedDuration::from_micros(*microseconds);
                match jiff::civil::datetime(1970, 1, 1, 0, 0, 0, 0).checked_add(duration) {
                    Ok(time) => write!(formatter, "{time}Z"),
                    Err(_) => write!(formatter, "{microseconds} microseconds since 1970-01-01"),
                }
            }
            Self::List(_) => write!(formatter, "{}", self.to_json()),
        }
    }
}

thread_local! {
    /// Set during [`encode_request_json`], since `serde` passes no context to a nested value.
    static IS_ENCODING_REQUEST: Cell<bool> = const { Cell::new(false) };
}

/// Like [`serde_json::to_vec`], with bytes, times and non-finite floats in their typed form. Decoding
/// the result gives `request` again, whereas the plain form of responses would decode as strings.
pub fn encode_request_json(request: &impl Serialize) -> serde_json::Result<Vec<u8>> {
    struct FlagGuard(bool);
    impl Drop for FlagGuard {
        fn drop(&mut self) {
            IS_ENCODING_REQUEST.set(self.0);
        }
    }
    let _guard = FlagGuard(IS_ENCODING_REQUEST.replace(true));
    serde_json::to_vec(request)
}

impl Serialize for Value {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if !serializer.is_human_readable() {
            return BinaryValue::serialize(self, serializer);
        }
        match self {
            Self::Null => serializer.serialize_unit(),
            Self::Bool(flag) => serializer.serialize_bool(*flag),
            Self::Int(integer) => serializer.serialize_i64(*integer),
            Self::Float(float) if float.is_finite() => serializer.serialize_f64(*float),
            Self::String(text) => serializer.serialize_str(text),
            Self::List(elements) => elements.serialize(serializer),
            Self::Float(_) if IS_ENCODING_REQUEST.get() => {
                serializer.collect_map([("$float64", self.to_string())])
            }
            Self::Bytes(_) if IS_ENCODING_REQUEST.get() => {
                serializer.collect_map([("$bytes", self.to_string())])
            }
            Self::Date(_) if IS_ENCODING_REQUEST.get() => {
                serializer.collect_map([("$date", self.to_string())])
            }
            Self::Timestamp(_) if IS_ENCODING_REQUEST.get() => {
                serializer.collect_map([("$timestamp", self.to_string())])
            }
            Self::Float(_) | Self::Bytes(_) | Self::Date(_) | Self::Timestamp(_) => {
                serializer.collect_str(self)
            }
        }
    }
}

impl<'de> Deserialize<'de> for Value {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        if deserializer.is_human_readable() {
            deserializer.deserialize_any(JsonVisitor)
        } else {
            BinaryValue::deserialize(deserializer)
        }
    }
}

struct JsonVisitor;

impl<'de> de::Visitor<'de> for JsonVisitor {
    type Value = Value;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("null, a boolean, a number, a string or an array of those")
    }

    fn visit_unit<E>(self) -> Result<Value, E> {
        Ok(Value::Null)
    }

    fn visit_bool<E>(self, flag: bool) -> Result<Value, E> {
        Ok(Value::Bool(flag))
    }

    fn visit_i64<E>(self, integer: i64) -> Result<Value, E> {
        Ok(Value::Int(integer))
    }

    fn visit_u64<E: de::Error>(self, integer: u64) -> Result<Value, E> {
        let value = i64::try_from(integer).ok().map(Value::Int);
        value.or_else(|| convert_exactly(integer.into()).map(Value::Float)).ok_or_else(|| {
            E::custom(format_args!("integer {integer} is outside the range of int64"))
        })
    }

    fn visit_f64<E>(self, float: f64) -> Result<Value, E> {
        Ok(Value::Float(float))
    }

    fn visit_str<E>(self, text: &str) -> Result<Value, E> {
        Ok(Value::String(text.to_owned()))
    }

    fn visit_string<E>(self, text: String) -> Result<Value, E> {
        Ok(Value::String(text))
    }

    fn visit_seq<A: de::SeqAccess<'de>>(self, mut sequence: A) -> Result<Value, A::Error> {
        let mut elements = Vec::new();
        while let Some(element) = sequence.next_element()? {
            if matches!(element, Value::List(_)) {
                return Err(de::Error::custom("a list cannot contain a list"));
            }
            elements.push(element);
        }
        Ok(Value::List(elements))
    }

    /// Reads the typed form of a value whose plain form, a string, a `string` column would accept.
    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let parse_text = |scalar, text: String| {
            ColumnType::Scalar(scalar).parse_text(&text).map_err(de::Error::custom)
        };
        let value = match map.next_key::<String>()?.as_deref() {
            Some("$bytes") => {
                BASE64_STANDARD.decode(map.next_value::<String>()?).ok().map(Value::Bytes)
            }
            Some("$float64") => parse_non_finite(&map.next_value::<String>()?),
            Some("$date") => Some(parse_text(ScalarType::Date, map.next_value()?)?),
            Some("$timestamp") => Some(parse_text(ScalarType::Timestamp, map.next_value()?)?),
            Some(name) if name.starts_with('$') => {
                let message = format!("no column type holds a value of type {:.100}", &name[1..]);
                return Err(de::Error::custom(message));
            }
            _ => return Err(de::Error::invalid_type(de::Unexpected::Map, &self)),
        };
        match (value, map.next_key::<de::IgnoredAny>()?) {
            (Some(value), None) => Ok(value),
            _ => Err(de::Error::custom(
                "a typed value has one field: `$date`, `$timestamp`, `$bytes` with standard base64, \
                 or `$float64` with \"NaN\", \"Infinity\" or \"-Infinity\"",
            )),
        }
    }
}

impl utoipa::PartialSchema for Value {
    fn schema() -> RefOr<utoipa::openapi::Schema> {
        let description = "A column value. bytes are base64, a date is YYYY-MM-DD, and a \
                           timestamp is RFC 3339 with at most six fractional digits. \
                           {\"$bytes\": \"aGk=\"}, {\"$float64\": \"NaN\"}, and likewise $date and \
                           $timestamp, fit no other type.";
        ObjectBuilder::new().schema_type(SchemaType::AnyValue).description(Some(description)).into()
    }
}

impl utoipa::ToSchema for Value {
    fn name() -> Cow<'static, str> {
        "ColumnValue".into()
    }
}

macro_rules! implement_from {
    ($($source:ty => $variant:ident),*) => {$(
        impl From<$source> for Value {
            fn from(source: $source) -> Self {
                Self::$variant(source.into())
            }
        }
    )*};
}

implement_from!(bool => Bool, i32 => Int, i64 => Int, f64 => Float, &str => String, String => String);
