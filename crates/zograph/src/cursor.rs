//! Opaque cursors.
//!
//! A cursor is a position followed by a checksum of that position and of the request that it
//! continues, so a cursor that is truncated or sent with another request is refused. It grants no
//! access, so the checksum needs no secret.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Serialize, de::DeserializeOwned};
use zograph_commit::{Error, ErrorCode, Result};

const CHECKSUM_BYTES: usize = 8;

fn compute_checksum(scope: &impl Serialize, position: &[u8]) -> Option<[u8; CHECKSUM_BYTES]> {
    let hash = blake3::hash(&postcard::to_vec(&(scope, position)).ok()?);
    hash.as_bytes().first_chunk().copied()
}

/// Encodes `position` as a cursor that is valid only for the request identified by `scope`.
pub(crate) fn encode_cursor(scope: &impl Serialize, position: &impl Serialize) -> Result<String> {
    let encode = || {
        let mut bytes = postcard::to_vec(position).ok()?;
        bytes.extend(compute_checksum(scope, &bytes)?);
        Some(BASE64_URL_SAFE_NO_PAD.encode(bytes))
    };
    encode().ok_or_else(|| Error::new(ErrorCode::InvalidRequest, "cannot encode the cursor"))
}

/// Decodes the request field `cursor`, which must come from [`encode_cursor`] with an equal `scope`.
pub(crate) fn decode_cursor<T: DeserializeOwned>(
    scope: &impl Serialize,
    cursor: Option<&str>,
) -> Result<Option<T>> {
    let Some(cursor) = cursor else { return Ok(None) };
    let decode = || {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(cursor).ok()?;
        let (position, checksum) = bytes.split_last_chunk()?;
        (compute_checksum(scope, position)? == *checksum).then_some(())?;
        postcard::from_bytes(position).ok()
    };
    decode().map(Some).ok_or_else(|| {
        let message = "`cursor` is malformed, or belongs to another branch or request";
        Error::new(ErrorCode::InvalidRequest, message)
    })
}
