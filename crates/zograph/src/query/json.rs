//! Decodes the JSON values of parameters and results.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::{Map, Value as Json};
pub(crate) use zograph_commit::json::measure_json;
use zograph_commit::json::{PlainJson, ValueDecoder};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_query::Limits;
use zograph_table::{MemoryBudget, MemoryClass};

/// Decoded parameters are reserved in steps of this size.
const RESERVATION_STEP_BYTES: usize = 64 << 10;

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
