//! Compares the rows of a statement with its `expected_rows`.

use serde::{Deserialize, Serialize};
use serde_json::Value as Json;
use zograph_commit::{Result, compute_digest};
use zograph_query::normalize_typed_json;

use crate::query::reject_request;

/// Stands for a list of rows in a payload, so that the committer never decodes them.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct RowDigest {
    pub(super) row_count: usize,
    /// Whether the digest was computed with column types.
    pub(super) is_typed: bool,
    digest: [u8; 16],
}

impl RowDigest {
    /// Unless `is_ordered`, every order of `rows` has the same digest.
    pub(super) fn new(
        rows: &[Vec<Json>],
        column_types: Option<&[Json]>,
        is_ordered: bool,
    ) -> Result<Self> {
        let mut digests = Vec::with_capacity(rows.len());
        for (row_index, row) in rows.iter().enumerate() {
            let mut row = row.clone();
            for (value, annotation) in row.iter_mut().zip(column_types.unwrap_or_default()) {
                *value = match annotation {
                    Json::Null => continue,
                    Json::Array(types) if types.len() != rows.len() => {
                        return reject_request(
                            "an array in `expected_types` needs one type for each row",
                        );
                    }
                    Json::Array(types) => normalize_typed_json(value, &types[row_index])?,
                    _ => normalize_typed_json(value, annotation)?,
                };
            }
            let mut row = Json::from(row);
            normalize_numbers(&mut row);
            row.sort_all_objects();
            digests.push(compute_digest(row.to_string()));
        }
        if !is_ordered {
            digests.sort_unstable();
        }
        let digest = compute_digest(digests.as_flattened());
        Ok(Self { row_count: rows.len(), is_typed: column_types.is_some(), digest })
    }
}

/// Replaces each float by the equal integer, if there is one: JavaScript sends `1.0` back as `1`.
fn normalize_numbers(json: &mut Json) {
    match json {
        Json::Array(elements) => elements.iter_mut().for_each(normalize_numbers),
        Json::Object(fields) => fields.values_mut().for_each(normalize_numbers),
        Json::Number(number) if number.is_f64() => {
            // Like JavaScript, `to_string` pads the shortest digits of a large float with zeros.
            let integer = number.as_f64().and_then(|float| float.to_string().parse::<i64>().ok());
            integer.into_iter().for_each(|integer| *number = integer.into());
        }
        // Only a float is this large, but JavaScript writes it without an exponent.
        Json::Number(number) if !number.is_i64() => *json = number.as_f64().into(),
        _ => {}
    }
}
