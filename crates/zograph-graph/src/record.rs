//! Values addressed by column name, as in the JSON of requests and responses.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use utoipa::openapi::{ObjectBuilder, RefOr, schema::AdditionalProperties};

use crate::{Value, errors::truncate_text, limits::MAX_COLUMN_COUNT};

/// A column name. Short names need no allocation.
pub type Name = compact_str::CompactString;

/// A JSON object from column names to values: a row, a key or a set of assignments.
///
/// Fields keep their order, which equality ignores.
#[derive(Clone, Debug, Default, Eq)]
pub struct Record(pub Vec<(Name, Value)>);

impl Record {
    /// Returns the value of the field `name`.
    pub fn get(&self, name: &str) -> Option<&Value> {
        self.0.iter().find(|field| field.0 == name).map(|field| &field.1)
    }

    /// Adds the field `name`, or replaces its value.
    #[must_use]
    pub fn with(mut self, name: &str, value: impl Into<Value>) -> Self {
        self.0.retain(|field| field.0 != name);
        self.0.push((name.into(), value.into()));
        self
    }

    /// Returns the JSON form.
    pub fn to_json(&self) -> serde_json::Value {
        serde_json::to_value(self).unwrap_or_default()
    }

    pub(crate) fn sort_fields(&mut self) {
        self.0.sort_by(|left, right| left.0.cmp(&right.0));
    }
}

impl PartialEq for Record {
    fn eq(&self, other: &Self) -> bool {
        self.0.len() == other.0.len()
            && self.0.iter().all(|(name, value)| other.get(name) == Some(value))
    }
}

/// JSON, truncated for use in error messages.
impl fmt::Display for Record {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let json = serde_json::to_string(self).map_err(|_| fmt::Error)?;
        formatter.write_str(&truncate_text(&json))
    }
}

impl<N: Into<Name>, V: Into<Value>> FromIterator<(N, V)> for Record {
    fn from_iter<I: IntoIterator<Item = (N, V)>>(fields: I) -> Self {
        Self(fields.into_iter().map(|(name, value)| (name.into(), value.into())).collect())
    }
}

impl Serialize for Record {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.iter().map(|(name, value)| (name, value)))
    }
}

impl<'de> Deserialize<'de> for Record {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(RecordVisitor)
    }
}

struct RecordVisitor;

impl<'de> de::Visitor<'de> for RecordVisitor {
    type Value = Record;

    fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("an object from column names to values")
    }

    fn visit_map<A: de::MapAccess<'de>>(self, mut map: A) -> Result<Record, A::Error> {
        let mut fields = Vec::with_capacity(map.size_hint().unwrap_or(0).min(MAX_COLUMN_COUNT));
        while let Some(name) = map.next_key::<Name>()? {
            let value = map.next_value().map_err(|error| {
                de::Error::custom(format_args!("column {:?}: {error}", truncate_text(&name)))
            })?;
            fields.push((name, value));
        }
        Ok(Record(fields))
    }
}

impl utoipa::PartialSchema for Record {
    fn schema() -> RefOr<utoipa::openapi::Schema> {
        ObjectBuilder::new()
            .description(Some("An object from column names to values."))
            .additional_properties(Some(AdditionalProperties::RefOr(Value::schema())))
            .into()
    }
}

impl utoipa::ToSchema for Record {}
