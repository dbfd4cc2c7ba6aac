//! Request bodies: size limits, `aws-chunked` decoding and checksums.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::HeaderMap;
use hyper::body::{Body as _, Incoming};
use hyper::header::{CONTENT_LENGTH, HeaderName, HeaderValue, TRANSFER_ENCODING};
use md5::{Digest, Md5};
use s3s::crypto::{Checksum, Crc32, Crc32c, Crc64Nvme, Sha1, Sha256};
use s3s::{S3Result, s3_error};

use crate::Operation;

/// The limit of S3 for one put or part.
const MAX_OBJECT_BODY_BYTES: u64 = 5 << 30;
/// Holds a batch delete of 1,000 escaped keys or a list of 10,000 parts.
const MAX_XML_BODY_BYTES: u64 = 8 << 20;
/// A larger Content-Length reserves no further memory before the bytes arrive.
const MAX_RESERVED_BYTES: u64 = 256 << 20;

/// A decoded and verified request body.
#[derive(Clone)]
pub(super) struct Payload {
    pub(super) bytes: Bytes,
    pub(super) md5: [u8; 16],
}

/// Reads `body` into an allocation of its exact size: a slice of the connection's buffer would keep
/// that whole buffer alive for as long as the object is stored.
pub(crate) async fn read_body(mut body: Incoming, operation: Operation) -> S3Result<Bytes> {
    let limit = match operation {
        Operation::Put | Operation::UploadPart => MAX_OBJECT_BODY_BYTES,
        _ => MAX_XML_BODY_BYTES,
    };
    let mut bytes = Vec::with_capacity(body.size_hint().lower().min(MAX_RESERVED_BYTES) as usize);
    while body.size_hint().lower().saturating_add(bytes.len() as u64) <= limit {
        let Some(frame) = body.frame().await else {
            return Ok(bytes.into_boxed_slice().into());
        };
        let frame = frame.map_err(|error| s3_error!(IncompleteBody, "{error}"))?;
        bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
    }
    Err(s3_error!(EntityTooLarge, "the request body exceeds {limit} bytes"))
}

/// Removes the `aws-chunked` framing, if any, verifies checksums, and updates `headers` to match.
pub(super) fn decode_payload(
    headers: &mut HeaderMap,
    mut bytes: Bytes,
    operation: Operation,
) -> S3Result<Payload> {
    let content_hash = headers.remove("x-amz-content-sha256");
    if content_hash.is_some_and(|value| value.as_bytes().starts_with(b"STREAMING-")) {
        bytes = decode_chunks(&bytes, headers)
            .ok_or_else(|| s3_error!(IncompleteBody, "the aws-chunked body is malformed"))?;
        if let Some(expected) = headers.get("x-amz-decoded-content-length")
            && *expected != bytes.len().to_string()
        {
            let actual = bytes.len();
            return Err(s3_error!(IncompleteBody, "expected {expected:?} bytes, got {actual}"));
        }
    }
    headers.remove(TRANSFER_ENCODING);
    headers.insert(CONTENT_LENGTH, bytes.len().into());

    let md5: [u8; 16] = Md5::digest(&bytes).into();
    verify_checksum(headers, "content-md5", || md5)?;
    // The checksum headers of CompleteMultipartUpload describe the object, not the request body.
    if operation != Operation::CompleteMultipart {
        verify_checksum(headers, "x-amz-checksum-crc32", || Crc32::checksum(&bytes))?;
        verify_checksum(headers, "x-amz-checksum-crc32c", || Crc32c::checksum(&bytes))?;
        verify_checksum(headers, "x-amz-checksum-crc64nvme", || Crc64Nvme::checksum(&bytes))?;
        verify_checksum(headers, "x-amz-checksum-sha1", || Sha1::checksum(&bytes))?;
        verify_checksum(headers, "x-amz-checksum-sha256", || Sha256::checksum(&bytes))?;
    }
    Ok(Payload { bytes, md5 })
}

fn verify_checksum<T: AsRef<[u8]>>(
    headers: &HeaderMap,
    name: &str,
    compute_checksum: impl FnOnce() -> T,
) -> S3Result {
    let Some(expected) = headers.get(name) else { return Ok(()) };
    let actual = BASE64_STANDARD.encode(compute_checksum());
    if *expected != actual {
        return Err(s3_error!(BadDigest, "{name} is {expected:?}, but the body has {actual:?}"));
    }
    Ok(())
}

/// Concatenates the chunks of `input` and moves its trailers to `headers`. Ignores chunk signatures.
fn decode_chunks(mut input: &[u8], headers: &mut HeaderMap) -> Option<Bytes> {
    let mut output = Vec::with_capacity(input.len());
    loop {
        let httparse::Status::Complete((offset, size)) = httparse::parse_chunk_size(input).ok()?
        else {
            return None;
        };
        input = &input[offset..];
        if size == 0 {
            break;
        }
        let (chunk, remainder) = input.split_at_checked(size.try_into().ok()?)?;
        output.extend_from_slice(chunk);
        input = remainder.strip_prefix(b"\r\n")?;
    }
    for line in str::from_utf8(input).ok()?.lines().filter(|line| !line.is_empty()) {
        let (name, value) = line.split_once(':')?;
        let value = HeaderValue::from_str(value.trim()).ok()?;
        headers.try_insert(HeaderName::try_from(name).ok()?, value).ok()?;
    }
    Some(output.into_boxed_slice().into())
}
