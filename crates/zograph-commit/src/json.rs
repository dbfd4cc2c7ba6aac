//! Decodes JSON values that hold user data, and measures their memory.
//!
//! The decoder of `serde_json::Value` cannot stop at a limit, and it replaces an object with the key
//! `$serde_json::private::RawValue` by the JSON text in that entry.

use std::fmt;

use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value as Json};

const VALUE_BYTES: usize = size_of::<Json>();
/// The first B-tree node of an object.
const OBJECT_BYTES: usize = 640;
/// An entry of an object in nodes that are half empty, besides its value and the text of its key.
const ENTRY_BYTES: usize = 96;

/// Returns the memory of `json`.
pub fn measure_json(json: &Json) -> usize {
    VALUE_BYTES
        + match json {
            Json::String(text) => text.len(),
            Json::Array(elements) => elements.iter().map(measure_json).sum(),
            Json::Object(fields) => {
                let entries =
                    fields.iter().map(|(key, value)| ENTRY_BYTES + key.len() + measure_json(value));
                OBJECT_BYTES + entries.sum::<usize>()
            }
            _ => 0,
        }
}

/// Decodes one value. It reports the bytes of each part, and stops when that returns false.
pub struct ValueDecoder<'a>(pub &'a mut dyn FnMut(usize) -> bool);

impl ValueDecoder<'_> {
    fn add_bytes<E: de::Error>(&mut self, byte_count: usize) -> Result<(), E> {
        self.0(byte_count).then_some(()).ok_or_else(|| E::custom("the value is too large"))
    }

    /// Decodes the entries of an object whose keys `is_kept` accepts.
    pub fn decode_entries<'de, A: MapAccess<'de>>(
        mut self,
        mut entries: A,
        is_kept: &dyn Fn(&str) -> bool,
    ) -> Result<Map<String, Json>, A::Error> {
        self.add_bytes(OBJECT_BYTES)?;
        let mut fields = Map::new();
        while let Some(key) = entries.next_key::<String>()? {
            if is_kept(&key) {
                self.add_bytes(ENTRY_BYTES + key.len())?;
                fields.insert(key, entries.next_value_seed(ValueDecoder(self.0))?);
            } else {
                entries.next_value::<IgnoredAny>()?;
            }
        }
        Ok(fields)
    }
}

impl<'de> DeserializeSeed<'de> for ValueDecoder<'_> {
    type Value = Json;

    fn deserialize<D: Deserializer<'de>>(mut self, deserializer: D) -> Result<Json, D::Error> {
        self.add_bytes(VALUE_BYTES)?;
        deserializer.deserialize_any(self)
    }
}

macro_rules! visit_scalars {
    ($($method:ident: $scalar:ty),*) => {$(
        fn $method<E: de::Error>(self, scalar: $scalar) -> Result<Json, E> {
            Ok(scalar.into())
        }
    )*};
}

impl<'de> Visitor<'de> for ValueDecoder<'_> {
    type Value = Json;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    visit_scalars!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64);

    fn visit_unit<E: de::Error>(self) -> Result<Json, E> {
        Ok(Json::Null)
    }

    fn visit_str<E: de::Error>(mut self, text: &str) -> Result<Json, E> {
        self.add_bytes(text.len()).map(|()| text.into())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut elements: A) -> Result<Json, A::Error> {
        let mut values = Vec::new();
        while let Some(value) = elements.next_element_seed(ValueDecoder(self.0))? {
            values.push(value);
        }
        values.shrink_to_fit();
        Ok(Json::Array(values))
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<Json, A::Error> {
        self.decode_entries(entries, &|_| true).map(Json::Object)
    }
}

/// A value in which no key has a special meaning.
pub struct PlainJson(pub Json);

impl<'de> Deserialize<'de> for PlainJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ValueDecoder(&mut |_| true).deserialize(deserializer).map(Self)
    }
}

/// Decodes a field as a [`PlainJson`].
pub fn deserialize_value<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Json, D::Error> {
    Ok(PlainJson::deserialize(deserializer)?.0)
}

/// Decodes a field as a [`PlainJson`], or null as `None`.
pub fn deserialize_optional_value<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Json>, D::Error> {
    Ok(Option::deserialize(deserializer)?.map(|PlainJson(value)| value))
}
