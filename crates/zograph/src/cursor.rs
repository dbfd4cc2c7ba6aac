//! Opaque cursors.
//!
//! A cursor is a position followed by a checksum of that position and of the request that it
//! continues, so a cursor that is truncated or sent with another request is refused. It grants no
//! access, so the checksum needs no secret.

use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde::{Serialize, de::DeserializeOwned};
use zograph_commit::{Error, ErrorCode, Result, format::encode_row};

const CHECKSUM_BYTES: usize = 8;

fn compute_checksum(scope: &impl Serialize, position: &[u8]) -> [u8; CHECKSUM_BYTES] {
    let hash = blake3::hash(&encode_row(&(scope, position)));
    std::array::from_fn(|index| hash.as_bytes()[index])
}

/// Encodes `position` as a cursor that is valid only for the request identified by `scope`.
pub(crate) fn encode_cursor(scope: &impl Serialize, position: &impl Serialize) -> String {
    let position = encode_row(position);
    BASE64_URL_SAFE_NO_PAD.encode([&position[..], &compute_checksum(scope, &position)].concat())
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
        (compute_checksum(scope, position) == *checksum).then_some(())?;
        postcard::from_bytes(position).ok()
    };
    decode().map(Some).ok_or_else(|| {
        let message = "`cursor` is malformed, or belongs to another branch or request";
        Error::new(ErrorCode::InvalidRequest, message)
    })
}
