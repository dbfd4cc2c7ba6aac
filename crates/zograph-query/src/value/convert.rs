//! Conversions to and from stored values and JSON.

use std::borrow::Cow;

use serde::ser::{Serialize, SerializeMap, Serializer};
use serde_json::Value as Json;
use zograph_graph::{ColumnType, ScalarType, Value as Stored};

use super::duration::MICROSECOND;
use super::{Domain, Value};
use crate::error::{Reason, Result};

/// The field of a returned node or relationship that has the name of its table.
pub(crate) const LABEL_FIELD: &str = "_label";

/// Returns the field that holds `column` in a returned node or relationship. A name of the form of
/// [`LABEL_FIELD`] gets one more underscore, so that no two fields have one name.
pub(crate) fn escape_field_name(column: &str) -> Cow<'_, str> {
    match column.strip_suffix(LABEL_FIELD) {
        Some(prefix) if prefix.bytes().all(|byte| byte == b'_') => format!("_{column}").into(),
        _ => column.into(),
    }
}

impl Value {
    pub(crate) fn from_stored(stored: Stored) -> Result<Self> {
        Ok(match stored {
            Stored::Null => Self::Null,
            Stored::Bool(flag) => Self::Boolean(flag),
            Stored::Int(integer) => Self::Integer(integer),
            Stored::Float(float) => Self::Float(float),
            Stored::String(text) => Self::String(text.into()),
            Stored::Bytes(bytes) => Self::Bytes(bytes.into()),
            Stored::Date(days) => Self::Date(days),
            Stored::Timestamp(microseconds) => Self::Timestamp(microseconds),
            Stored::List(elements) => Self::create_list(
                elements.into_iter().map(Self::from_stored).collect::<Result<_>>()?,
            )?,
        })
    }

    /// Converts a scalar; `None` for null and for a value that no scalar column holds.
    pub fn to_stored_scalar(&self) -> Option<Stored> {
        Some(match self {
            Self::Boolean(flag) => Stored::Bool(*flag),
            Self::Integer(integer) => Stored::Int(*integer),
            Self::Float(float) => Stored::Float(*float),
            Self::String(text) => Stored::String(String::from(&**text)),
            Self::Bytes(bytes) => Stored::Bytes(bytes.to_vec()),
            Self::Date(days) => Stored::Date(*days),
            Self::Timestamp(microseconds) => Stored::Timestamp(*microseconds),
            Self::DateTime(time) if time.get_instant() % MICROSECOND == 0 => {
                Stored::Timestamp((time.get_instant() / MICROSECOND) as i64)
            }
            _ => return None,
        })
    }

    pub(crate) fn to_stored(&self) -> Result<Stored> {
        let convert_scalar = |value: &Self| {
            value.to_stored_scalar().ok_or_else(|| {
                Reason::InvalidPropertyType.to_error(match value {
                    Self::DateTime(time) => {
                        format!("a column cannot hold {time}, which has digits below a microsecond")
                    }
                    Self::Duration(_) => {
                        "no column type holds a duration; store toString() or a field of it"
                            .to_owned()
                    }
                    _ => format!(
                        "a property is a scalar or a list of non-null scalars; found {}",
                        value.get_type_name()
                    ),
                })
            })
        };
        match self {
            Self::Null => Ok(Stored::Null),
            Self::List(list) => {
                list.iter().map(convert_scalar).collect::<Result<_>>().map(Stored::List)
            }
            scalar => convert_scalar(scalar),
        }
    }

    pub(crate) fn get_scalar_type(&self) -> Option<ScalarType> {
        Some(match self {
            Self::Boolean(_) => ScalarType::Bool,
            Self::Integer(_) => ScalarType::Int64,
            Self::Float(_) => ScalarType::Float64,
            Self::String(_) => ScalarType::String,
            Self::Bytes(_) => ScalarType::Bytes,
            Self::Date(_) => ScalarType::Date,
            Self::Timestamp(_) | Self::DateTime(_) => ScalarType::Timestamp,
            _ => return None,
        })
    }

    /// Returns the column type that holds this value unconverted, if exactly one does.
    pub(crate) fn get_column_type(&self) -> Option<ColumnType> {
        let Self::List(list) = self else { return self.get_scalar_type().map(ColumnType::Scalar) };
        let element_type = list.first()?.get_scalar_type()?;
        let is_uniform = list.iter().all(|element| element.get_scalar_type() == Some(element_type));
        is_uniform.then_some(ColumnType::List(element_type))
    }

    /// Parses each string that is a value of `domain`, also in lists, and keeps the others.
    pub(crate) fn parse_strings(&self, domain: Domain) -> Result<Self> {
        match self {
            Self::List(list) => Self::create_list(
                list.iter().map(|it| it.parse_strings(domain)).collect::<Result<_>>()?,
            ),
            Self::String(text) => Ok(domain.parse_text(text).unwrap_or_else(|_| self.clone())),
            _ => Ok(self.clone()),
        }
    }

    pub(crate) fn from_json(json: &Json) -> Result<Self> {
        match json {
            Json::Array(elements) => {
                Self::create_list(elements.iter().map(Self::from_json).collect::<Result<_>>()?)
            }
            Json::Object(fields) => {
                let entries = fields
                    .iter()
                    .map(|(key, value)| Ok((key.as_str().into(), Self::from_json(value)?)));
                Self::create_map(entries.collect::<Result<_>>()?)
            }
            Json::String(text) => Ok(text.as_str().into()),
            scalar => Self::from_stored(Stored::from_json(scalar)?),
        }
    }

    /// Returns the JSON form. Scalars are as in `/v1/read`. A node or relationship is an object
    /// of its columns and `_label`; a path is `{"_nodes": [...], "_relationships": [...]}`.
    pub fn to_json(&self) -> Json {
        serde_json::to_value(self).unwrap_or_default()
    }

    /// Returns the scalar type that holds this value in a result. What no column holds is text.
    pub fn get_result_scalar(&self) -> Option<ScalarType> {
        match self {
            Self::DateTime(time) if time.get_instant() % MICROSECOND != 0 => {
                Some(ScalarType::String)
            }
            Self::Duration(_) => Some(ScalarType::String),
            other => other.get_scalar_type(),
        }
    }

    /// Returns whether the JSON form is an object.
    pub fn has_fields(&self) -> bool {
        matches!(self, Self::Map(_) | Self::Node(_) | Self::Relationship(_) | Self::Path(_))
    }

    /// Calls `visit` with each entry of the JSON object of a map, node, relationship or path.
    pub fn visit_fields(&self, mut visit: impl FnMut(&str, &Self)) {
        match self {
            Self::Map(map) => map.iter().for_each(|(key, value)| visit(key, value)),
            Self::Node(entity) | Self::Relationship(entity) => {
                visit(LABEL_FIELD, &entity.get_label().map_or(Self::Null, Self::from));
                entity.list_columns().for_each(|(name, it)| visit(&escape_field_name(name), it));
            }
            Self::Path(path) => {
                for (name, values) in
                    [("_nodes", &path.nodes), ("_relationships", &path.relationships)]
                {
                    // A part of a path is within the limits that the path is.
                    visit(name, &Self::create_list(values.clone()).unwrap_or_default());
                }
            }
            _ => {}
        }
    }
}

impl Serialize for Value {
    /// Writes the form of [`Value::to_json`].
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self {
            Self::Integer(integer) => serializer.serialize_i64(*integer),
            Self::String(text) => serializer.serialize_str(text),
            Self::DateTime(time) => serializer.serialize_str(&time.format_rfc3339()),
            Self::Duration(duration) => serializer.collect_str(duration),
            Self::List(list) => serializer.collect_seq(list.iter()),
            record if record.has_fields() => {
                let (mut map, mut result) = (serializer.serialize_map(None)?, Ok(()));
                record.visit_fields(|name, value| {
                    if result.is_ok() {
                        result = map.serialize_entry(name, value);
                    }
                });
                result.and_then(|()| map.end())
            }
            scalar => scalar.to_stored_scalar().serialize(serializer),
        }
    }
}
