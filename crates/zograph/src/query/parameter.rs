//! The conversion of Rust values to query parameters.

use std::borrow::Cow;
use std::time::Duration;

use serde_json::{Map, Number, Value as Json};

use crate::{ScalarType, Value};

/// The value of a query parameter, with the types that its JSON form loses.
///
/// It converts from whatever JSON does, and from a [`Value`], which is how to pass bytes, a date or
/// a timestamp. Collect pairs of a key and a value for a map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Parameter {
    pub(super) json: Json,
    /// The entry of `parameter_types`; null for plain JSON.
    pub(super) annotation: Json,
}

impl Parameter {
    /// Sets the entry `name` of a request's parameter `values` and of their `types`.
    pub(super) fn insert_into(
        self,
        name: &str,
        values: &mut serde_json::Map<String, Json>,
        types: &mut serde_json::Map<String, Json>,
    ) {
        values.insert(name.to_owned(), self.json);
        match self.annotation {
            Json::Null => types.remove(name),
            annotation => types.insert(name.to_owned(), annotation),
        };
    }

    /// Creates a duration from ISO 8601 text, such as `P1M7D`. The query checks the text.
    pub fn from_duration_text(text: &str) -> Self {
        Self { json: text.into(), annotation: "duration".into() }
    }
}

impl From<Duration> for Parameter {
    fn from(duration: Duration) -> Self {
        Self::from_duration_text(&format!(
            "PT{}.{:09}S",
            duration.as_secs(),
            duration.subsec_nanos()
        ))
    }
}

impl From<Value> for Parameter {
    fn from(value: Value) -> Self {
        let scalar_type = match value {
            Value::List(elements) => return elements.into(),
            Value::Float(float) if !float.is_finite() => Some(ScalarType::Float64),
            Value::Bytes(_) => Some(ScalarType::Bytes),
            Value::Date(_) => Some(ScalarType::Date),
            Value::Timestamp(_) => Some(ScalarType::Timestamp),
            _ => None,
        };
        Self { json: value.to_json(), annotation: scalar_type.map(ScalarType::get_name).into() }
    }
}

impl From<f64> for Parameter {
    fn from(float: f64) -> Self {
        Value::Float(float).into()
    }
}

impl From<f32> for Parameter {
    fn from(float: f32) -> Self {
        f64::from(float).into()
    }
}

impl<T: Into<Self>> From<Option<T>> for Parameter {
    fn from(value: Option<T>) -> Self {
        value.map(Into::into).unwrap_or_default()
    }
}

impl<T: Into<Self>> From<Vec<T>> for Parameter {
    fn from(elements: Vec<T>) -> Self {
        let elements = elements.into_iter().map(Into::into);
        let (values, annotations): (Vec<_>, Vec<_>) =
            elements.map(|Self { json, annotation }| (json, annotation)).unzip();
        let has_types = annotations.iter().any(|annotation| !annotation.is_null());
        Self { json: values.into(), annotation: has_types.then_some(annotations).into() }
    }
}

impl<T: Into<Self>, const LENGTH: usize> From<[T; LENGTH]> for Parameter {
    fn from(elements: [T; LENGTH]) -> Self {
        Vec::from(elements).into()
    }
}

impl<T: Into<Self> + Clone> From<&[T]> for Parameter {
    fn from(elements: &[T]) -> Self {
        elements.to_vec().into()
    }
}

impl<K: Into<String>, V: Into<Self>> FromIterator<(K, V)> for Parameter {
    fn from_iter<I: IntoIterator<Item = (K, V)>>(entries: I) -> Self {
        let (mut values, mut annotations) = (Map::new(), Map::new());
        for (key, value) in entries {
            let (key, Self { json, annotation }) = (key.into(), value.into());
            match annotation {
                Json::Null => annotations.remove(&key),
                annotation => annotations.insert(key.clone(), annotation),
            };
            values.insert(key, json);
        }
        let has_types = !annotations.is_empty();
        Self { json: values.into(), annotation: has_types.then_some(annotations).into() }
    }
}

macro_rules! implement_from_plain_json {
    ($($source:ty),*) => {$(
        impl From<$source> for Parameter {
            fn from(source: $source) -> Self {
                Self { json: Json::from(source), annotation: Json::Null }
            }
        }
    )*};
}

implement_from_plain_json!(i8, i16, i32, i64, isize, u8, u16, u32, u64, usize);
implement_from_plain_json!((), bool, &str, String, Cow<'_, str>, Number, Map<String, Json>, Json);
