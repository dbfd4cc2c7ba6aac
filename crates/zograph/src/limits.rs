//! Limits of requests. Input past a limit is refused with `limit_exceeded`.

use zograph_commit::{Error, ErrorCode, Result};
pub use zograph_graph::limits::*;

/// Largest encoded write request, in bytes.
pub const MAX_PAYLOAD_BYTES: usize = 16 << 20;
/// Most `requests` in one read.
pub const MAX_READ_OPERATION_COUNT: usize = 1_000;
/// Largest `limit` of a page.
pub const MAX_PAGE_LENGTH: usize = 100_000;
/// The `limit` of a page of rows if the request has none.
pub const DEFAULT_ROW_PAGE_LENGTH: usize = 1_000;
/// The `limit` of a page of commits or branches if the request has none.
pub const DEFAULT_LIST_PAGE_LENGTH: usize = 100;
/// The size of decoded rows at which the pages of one response end early, with a cursor.
pub const MAX_RESPONSE_BYTES: usize = 32 << 20;

/// Returns the page length for the request field `limit`.
pub(crate) fn resolve_page_length(limit: Option<usize>, default: usize) -> Result<usize> {
    match limit.unwrap_or(default) {
        0 => Err(Error::new(ErrorCode::InvalidRequest, "`limit` must be at least 1")),
        length if length > MAX_PAGE_LENGTH => {
            let message = format!("`limit` is {length}; the maximum is {MAX_PAGE_LENGTH}");
            Err(Error::new(ErrorCode::LimitExceeded, message))
        }
        length => Ok(length),
    }
}

/// The most entries in the `metadata` of a write.
pub const MAX_METADATA_COUNT: usize = 64;
/// The most bytes in the keys and values of the `metadata` of a write.
pub const MAX_METADATA_BYTES: usize = 8 << 10;
/// A write that installs or discards files has counts only if those hold at most this many entries.
pub const MAX_COUNTED_ROW_COUNT: u64 = 10_000;
/// The same limit, for the bytes of those entries.
pub const MAX_COUNTED_BYTES: usize = 16 << 20;
/// The most statements in a transaction.
pub const MAX_STATEMENT_COUNT: usize = 1_000;
