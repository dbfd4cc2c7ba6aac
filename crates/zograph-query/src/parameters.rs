//! The values of a statement's `$name`s.

use itertools::Itertools;
use serde_json::{Map, Value as Json};
use zograph_graph::ScalarType;

use crate::error::{Reason, Result, WithSpan};
use crate::parse::ast::Span;
use crate::value::{Domain, Value, check_json_size};

/// The parameters of one execution.
#[derive(Clone, Copy, Debug)]
pub struct Parameters<'a> {
    /// The JSON values by name.
    pub values: &'a Map<String, Json>,
    /// The type annotations by name, in the form of [`Value::to_annotation`].
    pub types: Option<&'a Map<String, Json>>,
}

impl<'a> From<&'a Map<String, Json>> for Parameters<'a> {
    fn from(values: &'a Map<String, Json>) -> Self {
        Self { values, types: None }
    }
}

/// How a statement uses one parameter.
pub(crate) struct ParameterUse {
    pub(crate) name: String,
    /// Present in the copy that is compared with columns of this type.
    pub(crate) converted_to: Option<ScalarType>,
    first_span: Span,
    /// The type of each column that the parameter is compared with, and where.
    pub(crate) compared_columns: Vec<(ScalarType, Span)>,
}

impl ParameterUse {
    pub(crate) fn new(name: &str, converted_to: Option<ScalarType>, first_span: Span) -> Self {
        Self { name: name.to_owned(), converted_to, first_span, compared_columns: Vec::new() }
    }
}

impl Parameters<'_> {
    /// Lists the parameters that `is_used` accepts and that have a type annotation, sorted by name.
    pub(crate) fn list_typed_names(self, is_used: impl Fn(&str) -> bool) -> Vec<String> {
        let annotations = self.types.into_iter().flatten();
        let typed = annotations.filter(|(name, annotation)| !annotation.is_null() && is_used(name));
        typed.map(|(name, _)| name.clone()).sorted().collect()
    }

    pub(crate) fn get_value(self, parameter: &ParameterUse) -> Result<Value> {
        let ParameterUse { name, converted_to, first_span, compared_columns } = parameter;
        let Some(json) = self.values.get(name) else {
            return Reason::MissingParameter
                .fail_at(*first_span, format!("the parameter ${name} has no value"));
        };
        let annotation = self.types.and_then(|types| types.get(name)).unwrap_or(&Json::Null);
        let value = check_json_size(json)
            .and_then(|()| Value::from_annotated_json(json, annotation))
            .map_err(|error| error.with_prefix(&format!("the parameter ${name}")))
            .with_span(*first_span)?;
        // Without its type the value would be a string, which can match. An error is better than
        // an empty result in its place.
        let compared_columns = compared_columns.iter().filter(|_| !annotation.is_null());
        for &(column_type, span) in compared_columns.unique_by(|(it, _)| *it) {
            if let Some(found) = find_incomparable(&value, column_type) {
                let (found, expected) = (found.get_type_name(), column_type.get_name());
                let message = format!(
                    "the parameter ${name} holds {found}, but is compared with a column of type {expected}"
                );
                return Reason::ColumnTypeMismatch.fail_at(span, message);
            }
        }
        match converted_to {
            Some(column_type) => value.parse_strings(Domain::from_scalar_type(*column_type)),
            None => Ok(value),
        }
    }
}

/// Finds a string-encoded scalar in `value` that no value of `column_type` compares with.
fn find_incomparable(value: &Value, column_type: ScalarType) -> Option<&Value> {
    match value {
        Value::List(list) => list.iter().find_map(|it| find_incomparable(it, column_type)),
        Value::Float(_) if column_type == ScalarType::Int64 => None,
        _ => (value.is_string_encoded() && value.get_scalar_type() != Some(column_type))
            .then_some(value),
    }
}
