//! A page of the change feed as pieces of JSON, which no server between its replica and its client
//! parses.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{ErrorCode, Result};

use super::feed_cache::EncodedCommit;
use crate::encode_response;
use crate::response_memory::ResponseReservation;

/// The content of a [`ChangesResponse`](super::ChangesResponse).
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct FeedPage {
    /// Each has one or more elements of the array.
    changes: Vec<Bytes>,
    pub(super) commits: Vec<Bytes>,
    /// Whether the page ends a long poll.
    pub(super) has_match: bool,
    pub(super) next_cursor: String,
}

/// Returns the JSON of `items` without its brackets, in a buffer without spare capacity.
pub(super) fn encode_elements(items: &[impl Serialize]) -> Result<Bytes> {
    let json = encode_response(&items, ErrorCode::Internal)?;
    Ok(Bytes::copy_from_slice(&json[1..json.len() - 1]))
}

impl FeedPage {
    pub(super) fn append_commit(&mut self, commit: EncodedCommit) {
        self.changes.extend(Some(commit.changes).filter(|json| !json.is_empty()));
        self.commits.extend(Some(commit.description).filter(|json| !json.is_empty()));
        self.has_match |= commit.has_match;
    }

    pub(crate) fn encode_json(&self) -> Result<Bytes> {
        let arrays = [(r#"{"changes":["#, &self.changes), (r#"],"commits":["#, &self.commits)];
        let suffix = format!(r#"],"next_cursor":{}}}"#, serde_json::json!(self.next_cursor));
        let count_bytes = |(prefix, pieces): &(&str, &Vec<Bytes>)| {
            prefix.len() + pieces.iter().map(|piece| piece.len() + 1).sum::<usize>()
        };
        let byte_count = arrays.iter().map(count_bytes).sum::<usize>() + suffix.len();
        ResponseReservation::default().reserve_total(byte_count)?;
        let mut json = Vec::with_capacity(byte_count);
        for (prefix, pieces) in arrays {
            json.extend_from_slice(prefix.as_bytes());
            for (index, piece) in pieces.iter().enumerate() {
                json.extend((index > 0).then_some(b','));
                json.extend_from_slice(piece);
            }
        }
        json.extend_from_slice(suffix.as_bytes());
        Ok(json.into())
    }
}
