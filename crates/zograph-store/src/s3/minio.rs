//! Recognizes MinIO, whose conditional puts are not atomic if a client disconnects.
//!
//! A race shows that defect too rarely for a start-up check. See
//! `journal/bug-two-heads-with-one-sequence-on-minio.md`.

use reqwest::header::{HeaderMap, SERVER};

/// Returns whether MinIO has sent the response that has `headers`.
///
/// A reverse proxy replaces `Server`, but forwards the request IDs. Those of MinIO are the hash of
/// its node name in lower-case hexadecimal, and a 64-bit time in upper-case hexadecimal.
pub(super) fn is_minio_response(headers: &HeaderMap) -> bool {
    let has_id = |name, length, digits: &[u8]| {
        headers.get(name).is_some_and(|id| {
            id.len() == length && id.as_bytes().iter().all(|byte| digits.contains(byte))
        })
    };
    headers.get_all(SERVER).iter().any(|server| server.as_bytes().starts_with(b"MinIO"))
        || has_id("x-amz-id-2", 64, b"0123456789abcdef")
            && has_id("x-amz-request-id", 16, b"0123456789ABCDEF")
}
