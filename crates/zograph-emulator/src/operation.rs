//! Classification of S3 requests for latencies, limits, faults and statistics.

use hyper::header::HeaderValue;
use hyper::http::request::Parts;
use hyper::{HeaderMap, Method, header};
use percent_encoding::percent_decode_str;
use serde::{Deserialize, Serialize};

/// The kind of an S3 request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Operation {
    Get,
    Head,
    List,
    /// PutObject, with or without a condition.
    Put,
    Copy,
    Delete,
    BatchDelete,
    CreateMultipart,
    UploadPart,
    CompleteMultipart,
    AbortMultipart,
    /// Bucket requests and unsupported requests.
    Other,
}

impl Operation {
    /// Returns whether the operation changes objects or multipart uploads.
    pub fn is_write(self) -> bool {
        !matches!(self, Self::Get | Self::Head | Self::List | Self::Other)
    }

    /// Returns whether a success creates or replaces an object.
    pub(crate) fn creates_object(self) -> bool {
        matches!(self, Self::Put | Self::Copy | Self::CompleteMultipart)
    }
}

/// The properties of a request that are known before its body is read.
pub(crate) struct RequestSummary {
    pub(crate) operation: Operation,
    /// `bucket/key`; `bucket/prefix` for a listing; `bucket/` for other bucket requests.
    pub(crate) path: String,
    pub(crate) is_conditional_put: bool,
    pub(crate) is_list_continuation: bool,
    pub(crate) creates_session: bool,
}

impl RequestSummary {
    pub(crate) fn parse(request: &Parts) -> Self {
        let query = request.uri.query().unwrap_or_default().as_bytes();
        let get_parameter = |name: &str| {
            form_urlencoded::parse(query).find(|pair| pair.0 == name).map(|pair| pair.1)
        };
        let has_parameter = |name: &str| get_parameter(name).is_some();
        let path = percent_decode_str(request.uri.path()).decode_utf8_lossy();
        let path = path.strip_prefix('/').unwrap_or(&path);
        let (bucket, key) = path.split_once('/').unwrap_or((path, ""));
        let creates_session =
            request.method == Method::GET && key.is_empty() && has_parameter("session");
        let operation = match request.method {
            _ if bucket.is_empty() || creates_session => Operation::Other,
            Method::GET if key.is_empty() && !has_parameter("location") => Operation::List,
            Method::POST if key.is_empty() && has_parameter("delete") => Operation::BatchDelete,
            _ if key.is_empty() => Operation::Other,
            Method::GET => Operation::Get,
            Method::HEAD => Operation::Head,
            Method::PUT if has_parameter("uploadId") => Operation::UploadPart,
            Method::PUT if request.headers.contains_key("x-amz-copy-source") => Operation::Copy,
            Method::PUT => Operation::Put,
            Method::POST if has_parameter("uploads") => Operation::CreateMultipart,
            Method::POST if has_parameter("uploadId") => Operation::CompleteMultipart,
            Method::DELETE if has_parameter("uploadId") => Operation::AbortMultipart,
            Method::DELETE => Operation::Delete,
            _ => Operation::Other,
        };
        let is_list = operation == Operation::List;
        let key = if is_list { get_parameter("prefix").unwrap_or_default() } else { key.into() };
        Self {
            operation,
            path: format!("{bucket}/{key}"),
            is_conditional_put: operation.creates_object()
                && [header::IF_MATCH, header::IF_NONE_MATCH]
                    .iter()
                    .any(|name| request.headers.contains_key(name)),
            is_list_continuation: is_list
                && (has_parameter("continuation-token") || has_parameter("marker")),
            creates_session,
        }
    }

    pub(crate) fn get_bucket(&self) -> &str {
        self.path.split('/').next().unwrap_or_default()
    }
}

/// Returns the `Range` header. A clone would keep the connection's read buffer alive.
pub(crate) fn copy_range_header(headers: &HeaderMap) -> Option<HeaderValue> {
    HeaderValue::from_bytes(headers.get(header::RANGE)?.as_bytes()).ok()
}

/// Returns `path` up to and including its last slash.
pub(crate) fn get_directory_prefix(path: &str) -> &str {
    path.rfind('/').map_or("", |index| &path[..=index])
}
