//! Key syntax. A valid key means the same as a URL path and as a relative file path.

use crate::{Result, StoreError};

/// S3 allows 1,024 bytes including the store's own prefix.
const MAX_KEY_BYTES: usize = 768;
/// The file name limit of common file systems.
const MAX_SEGMENT_BYTES: usize = 255;

pub(crate) fn is_valid_segment(segment: &str) -> bool {
    (1..=MAX_SEGMENT_BYTES).contains(&segment.len())
        && !matches!(segment, "." | "..")
        && segment.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"._=-".contains(&byte))
}

pub(crate) fn is_valid_key(key: &str) -> bool {
    key.len() <= MAX_KEY_BYTES && key.split('/').all(is_valid_segment)
}

/// Returns whether `text` consists of `length` lowercase hexadecimal digits.
pub(crate) fn is_nonce(text: &str, length: usize) -> bool {
    text.len() == length && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

pub(crate) fn check_key(key: &str) -> Result<()> {
    if is_valid_key(key) {
        return Ok(());
    }
    Err(StoreError::configuration(format!(
        "invalid key {key:?}: expected at most {MAX_KEY_BYTES} bytes in '/'-separated segments of \
         1 to {MAX_SEGMENT_BYTES} characters of [A-Za-z0-9._=-], other than \".\" and \"..\""
    )))
}

/// Fails unless a valid key can start with `prefix`.
pub(crate) fn check_prefix(prefix: &str) -> Result<()> {
    if is_valid_key(prefix) { Ok(()) } else { check_key(&format!("{prefix}0")) }
}
