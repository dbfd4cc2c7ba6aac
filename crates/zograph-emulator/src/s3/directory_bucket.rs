//! What AWS documents as different for the directory buckets of S3 Express One Zone.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use hyper::http::request::Parts;
use hyper::{Response, header};
use s3s::dto::{ListObjectsV2Input, Timestamp, TimestampFormat};
use s3s::{Body, S3Error, S3Result, s3_error};

use crate::Operation;
use crate::operation::RequestSummary;
use crate::storage::{ListEntry, Storage};

const SESSION_DURATION: Duration = Duration::from_secs(300);
const SESSION_TOKEN_HEADER: &str = "x-amz-s3session-token";

pub(crate) fn is_directory_bucket(name: &str) -> bool {
    name.ends_with("--x-s3")
}

/// Answers CreateSession. The token names its bucket and its expiry, so it survives a restart.
pub(crate) fn create_session(storage: &Storage, bucket: &str) -> S3Result<Response<Body>> {
    storage.get_bucket(bucket)?;
    if !is_directory_bucket(bucket) {
        return Err(s3_error!(MethodNotAllowed, "bucket {bucket:?} is not a directory bucket"));
    }
    let expiry = SystemTime::now() + SESSION_DURATION;
    let expiry_s = expiry.duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    let mut expiration = Vec::new();
    let result = Timestamp::from(expiry).format(TimestampFormat::DateTime, &mut expiration);
    result.map_err(S3Error::internal_error)?;
    Ok(Response::new(Body::from(format!(
        "<CreateSessionResult><Credentials><SessionToken>{bucket}:{expiry_s}</SessionToken>\
         <SecretAccessKey>session</SecretAccessKey><AccessKeyId>session</AccessKeyId>\
         <Expiration>{}</Expiration></Credentials></CreateSessionResult>",
        String::from_utf8_lossy(&expiration)
    ))))
}

/// Fails unless a request for the objects of a directory bucket has a valid session. CopyObject
/// and the requests for the bucket itself use the caller's own credentials.
pub(crate) fn check_session(summary: &RequestSummary, head: &Parts) -> S3Result {
    let bucket = summary.get_bucket();
    if !is_directory_bucket(bucket)
        || matches!(summary.operation, Operation::Copy | Operation::Other)
    {
        return Ok(());
    }
    let token = head.headers.get(SESSION_TOKEN_HEADER).and_then(|token| token.to_str().ok());
    let Some(token) = token.filter(|_| head.headers.contains_key(header::AUTHORIZATION)) else {
        return Err(s3_error!(
            AccessDenied,
            "a directory bucket needs a signed request with {SESSION_TOKEN_HEADER} from CreateSession"
        ));
    };
    let expiry_s = token.strip_prefix(bucket).and_then(|rest| rest.strip_prefix(':')?.parse().ok());
    let now_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
    match expiry_s {
        Some(expiry_s) if now_s < expiry_s => Ok(()),
        Some::<u64>(_) => Err(s3_error!(ExpiredToken, "the session has expired")),
        None => Err(s3_error!(InvalidToken, "the session token is not for bucket {bucket:?}")),
    }
}

/// Refuses the listing parameters that a directory bucket does not support.
pub(super) fn check_listing(input: &ListObjectsV2Input) -> S3Result {
    if input.start_after.is_some() {
        return Err(s3_error!(NotImplemented, "a directory bucket does not support start-after"));
    }
    if input.delimiter.as_deref().is_some_and(|delimiter| delimiter != "/") {
        return Err(s3_error!(InvalidRequest, "the delimiter of a directory bucket must be /"));
    }
    if input.prefix.as_deref().is_some_and(|prefix| !prefix.is_empty() && !prefix.ends_with('/')) {
        return Err(s3_error!(InvalidRequest, "a prefix of a directory bucket must end with /"));
    }
    Ok(())
}

/// Returns the first `limit` of `entries` after `marker`, in the order of their names' hashes.
pub(super) fn select_unordered_page(
    mut entries: Vec<ListEntry>,
    marker: Option<&str>,
    limit: usize,
) -> Vec<ListEntry> {
    let hash_name = |name: &str| BuildHasherDefault::<DefaultHasher>::default().hash_one(name);
    let start = marker.map(|name| (hash_name(name), name));
    entries.retain(|entry| Some((hash_name(&entry.name), entry.name.as_str())) > start);
    // The sort is stable, so entries with equal hashes stay in the order of their names.
    entries.sort_by_cached_key(|entry| hash_name(&entry.name));
    entries.truncate(limit);
    entries
}

/// Returns `md5_etag`, or in a directory bucket a random tag.
pub(crate) fn choose_etag(bucket: &str, md5_etag: String) -> String {
    if is_directory_bucket(bucket) { format!("{:032x}", rand::random::<u128>()) } else { md5_etag }
}
