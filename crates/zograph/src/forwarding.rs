//! The reads that a process sends to a branch's committer, and their evaluation there.
//!
//! A payload is the JSON of a request, after a prefix that names its kind. A release that does not
//! know a prefix or a field leaves the read to its sender.

use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zograph_commit::{Branch, Result, Snapshot};

use crate::{history, query, read};

/// Bounds the time in which the committer parses keys and parameters.
const MAX_PAYLOAD_BYTES: usize = 64 << 10;
/// The most operations of a forwarded read.
pub(crate) const MAX_FORWARDED_OPERATION_COUNT: usize = 16;
/// The most rows in the pages of a forwarded read, and the most entries of a forwarded log page.
pub(crate) const MAX_FORWARDED_ROW_COUNT: usize = 2_000;
/// A longer statement takes more time to parse and plan than [`zograph_query::Limits::FORWARDED`]
/// gives a query to run.
pub(crate) const MAX_FORWARDED_TEXT_BYTES: usize = 1024;

/// What a forwarded read asks for.
#[derive(Clone, Copy)]
pub(crate) enum ReadKind {
    Rows,
    Query,
    Log,
}

impl ReadKind {
    fn get_prefix(self) -> &'static [u8] {
        match self {
            Self::Rows => b"",
            Self::Query => b"Q",
            Self::Log => b"L",
        }
    }

    /// Returns the answer of the committer of `branch`, or `None` if the read must run locally.
    pub(crate) async fn forward_request(
        self,
        branch: &Branch,
        version: Option<u64>,
        request: &impl Serialize,
    ) -> Option<Result<Bytes>> {
        let encode_payload = || {
            let mut payload = self.get_prefix().to_vec();
            serde_json::to_writer(&mut payload, request).ok()?;
            (payload.len() <= MAX_PAYLOAD_BYTES).then(|| payload.into())
        };
        branch.forward_read(version, encode_payload).await
    }

    fn decode_request<T: DeserializeOwned>(self, payload: &[u8]) -> Option<T> {
        serde_json::from_slice(payload.strip_prefix(self.get_prefix())?).ok()
    }
}

/// Answers a payload of [`ReadKind::forward_request`], or leaves it to its sender.
pub(crate) async fn answer_read(payload: &[u8], snapshot: Snapshot) -> Result<Option<Bytes>> {
    if let Some((database_id, request)) = ReadKind::Rows.decode_request(payload) {
        read::answer_forwarded_read(database_id, request, snapshot).await
    } else if let Some(request) = ReadKind::Query.decode_request(payload) {
        Ok(Box::pin(query::answer_forwarded_query(request, snapshot)).await)
    } else if let Some(range) = ReadKind::Log.decode_request(payload) {
        history::answer_forwarded_log_read(range, snapshot).await
    } else {
        Ok(None)
    }
}
