//! Graph queries.

use bytes::Bytes;
use zograph_commit::{Error, ErrorCode, Result, Transaction};

/// Evaluates a payload of this module, given without its first byte.
pub(crate) async fn evaluate(_payload: Bytes, _transaction: &mut Transaction) -> Result<Bytes> {
    Err(Error::new(ErrorCode::InvalidRequest, "this release has no query payloads"))
}
