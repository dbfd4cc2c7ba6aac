//! What remains of the stored result of a statement or a transaction once its version has expired.

use bytes::Bytes;
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use super::StoredResult;
use super::transaction::StoredResults;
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
    let remainder = expire_statement(&json).or_else(|| expire_transaction(&json))?;
    Some([&result[..result.len() - json.len()], &remainder].concat().into())
}

fn expire_statement(json: &[u8]) -> Option<Vec<u8>> {
    let ResultShape(columns, rows, _) = serde_json::from_slice(json).ok()?;
    if rows.is_empty() {
        return None;
    }
    serde_json::to_vec(&ExpiredResult { columns, rows_expired: true }).ok()
}

fn expire_transaction(json: &[u8]) -> Option<Vec<u8>> {
    let StoredResults::<ResultShape> { results, .. } = serde_json::from_slice(json).ok()?;
    if results.iter().all(|ResultShape(_, rows, _)| rows.is_empty()) {
        return None;
    }
    let results = results.into_iter().map(|shape| StoredResult(shape.0, Vec::new(), None));
    serde_json::to_vec(&StoredResults { results: results.collect(), rows_expired: true }).ok()
}

/// Returns the column names if `json` is from [`expire_rows`].
pub(super) fn decode_expired_columns(json: &[u8]) -> Option<Vec<String>> {
    serde_json::from_slice(json).ok().map(|result: ExpiredResult| result.columns)
}
