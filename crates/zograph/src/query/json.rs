//! Decodes the JSON values of parameters and results, and measures their memory.
//!
//! The decoder of `serde_json::Value` cannot stop at a limit, and it replaces an object with the key
//! `$serde_json::private::RawValue` by the JSON text in that entry.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{self, DeserializeSeed, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value as Json};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_query::Limits;
use zograph_table::{MemoryBudget, MemoryClass};

const VALUE_BYTES: usize = size_of::<Json>();
/// The first B-tree node of an object.
const OBJECT_BYTES: usize = 640;
/// An entry of an object in nodes that are half empty, besides its value and the text of its key.
const ENTRY_BYTES: usize = 96;
/// Decoded parameters are reserved in steps of this size.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

/// Returns the memory of `json`.
pub(crate) fn measure_json(json: &Json) -> usize {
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

/// Fails if no run within `limits` can hold the parameters whose JSON values take `byte_count`. The
/// values of a query take more than half of that, and `memory` must hold both forms.
pub(crate) fn check_parameter_bytes(
    byte_count: usize,
    limits: Limits,
    memory: &MemoryBudget,
) -> Result<()> {
    let query_bytes = limits.memory_bytes.min(memory.get_max_bytes(MemoryClass::Query));
    if byte_count <= (2 * query_bytes).min(memory.get_common_bytes() - query_bytes) {
        return Ok(());
    }
    let limit_mib = query_bytes >> 20;
    let message =
        format!("the parameters need more than the query's memory limit of {limit_mib} MiB");
    Err(Error::new(ErrorCode::LimitExceeded, message))
}

/// Decodes one value. It reports the bytes of each part, and stops when that returns false.
struct ValueDecoder<'a>(&'a mut dyn FnMut(usize) -> bool);

impl ValueDecoder<'_> {
    fn add_bytes<E: de::Error>(&mut self, byte_count: usize) -> Result<(), E> {
        self.0(byte_count).then_some(()).ok_or_else(|| E::custom("the value is too large"))
    }

    /// Decodes the entries of an object whose keys `is_kept` accepts.
    fn decode_entries<'de, A: MapAccess<'de>>(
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

/// Decodes the parameters whose names the function accepts.
struct ParameterDecoder<'a>(ValueDecoder<'a>, &'a dyn Fn(&str) -> bool);

impl<'de> Visitor<'de> for ParameterDecoder<'_> {
    type Value = Map<String, Json>;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, entries: A) -> Result<Self::Value, A::Error> {
        self.0.decode_entries(entries, self.1)
    }
}

/// Decodes the entries of the object `text` whose names `is_used` accepts, for a run within `limits`.
/// Calls `reserve_bytes` with the further memory that they take.
pub(super) fn decode_parameters(
    text: &str,
    is_used: &dyn Fn(&str) -> bool,
    (limits, memory): (Limits, &MemoryBudget),
    reserve_bytes: &mut dyn FnMut(usize) -> Result<()>,
) -> Result<Map<String, Json>> {
    let (mut total_bytes, mut reserved_bytes, mut outcome) = (0, 0, Ok(()));
    let mut add_bytes = |byte_count| {
        total_bytes += byte_count;
        if total_bytes - reserved_bytes >= RESERVATION_STEP_BYTES {
            outcome = check_parameter_bytes(total_bytes, limits, memory)
                .and_then(|()| reserve_bytes(total_bytes - reserved_bytes));
            reserved_bytes = total_bytes;
        }
        outcome.is_ok()
    };
    let decoder = ParameterDecoder(ValueDecoder(&mut add_bytes), is_used);
    let parameters = serde_json::Deserializer::from_str(text).deserialize_map(decoder);
    outcome?;
    parameters.or_else(|error| super::reject_request(format!("invalid parameters: {error}")))
}

/// A value in which no key has a special meaning.
struct PlainJson(Json);

impl<'de> Deserialize<'de> for PlainJson {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        ValueDecoder(&mut |_| true).deserialize(deserializer).map(Self)
    }
}

fn unwrap_values(values: Vec<PlainJson>) -> Vec<Json> {
    values.into_iter().map(|PlainJson(value)| value).collect()
}

/// Reads null as no parameters, as for every other optional field of a query.
pub(crate) fn deserialize_parameters<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Map<String, Json>, D::Error> {
    let entries = Option::<BTreeMap<String, PlainJson>>::deserialize(deserializer)?;
    Ok(entries.into_iter().flatten().map(|(name, PlainJson(value))| (name, value)).collect())
}

pub(super) fn deserialize_rows<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<Vec<Json>>, D::Error> {
    Ok(Vec::deserialize(deserializer)?.into_iter().map(unwrap_values).collect())
}

pub(super) fn deserialize_column_types<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<Json>>, D::Error> {
    Ok(Option::deserialize(deserializer)?.map(unwrap_values))
}

pub(super) fn deserialize_optional_rows<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Vec<Vec<Json>>>, D::Error> {
    let rows = Option::<Vec<_>>::deserialize(deserializer)?;
    Ok(rows.map(|rows| rows.into_iter().map(unwrap_values).collect()))
}
