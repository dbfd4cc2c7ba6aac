//! What remains of the stored result of a statement once its version has expired.

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::counts::split_result;

/// A [`StoredResult`](super::StoredResult) whose values are not decoded.
#[derive(Deserialize)]
struct ResultShape(Vec<String>, Vec<IgnoredAny>, #[serde(default)] IgnoredAny);

#[derive(Serialize, Deserialize)]
struct ExpiredResult {
    columns: Vec<String>,
    rows_expired: bool,
}

/// Returns the stored `result` of any write without its rows, or `None` if it has none.
pub(crate) fn expire_rows(result: &Bytes) -> Option<Bytes> {
    let json = split_result(result).1;
    let ResultShape(columns, rows, _) = serde_json::from_slice(&json).ok()?;
    if rows.is_empty() {
        return None;
    }
    let mut remainder = result[..result.len() - json.len()].to_vec();
    serde_json::to_writer(&mut remainder, &ExpiredResult { columns, rows_expired: true }).ok()?;
    Some(remainder.into())
}

/// Returns the column names if `json` is from [`expire_rows`].
pub(super) fn decode_expired_columns(json: &[u8]) -> Option<Vec<String>> {
    serde_json::from_slice(json).ok().map(|result: ExpiredResult| result.columns)
}
