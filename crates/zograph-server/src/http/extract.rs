//! Extractors whose rejections are API errors.

use axum::body::{Body, HttpBody};
use axum::extract::{FromRequest, FromRequestParts, Request};
use axum::http::request::Parts;
use axum::http::{HeaderValue, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zograph_commit::{Error, ErrorCode, Result};

use super::caller::Caller;
use super::error::ApiError;

/// Larger bodies are parsed on a blocking thread, since 1 MiB takes several milliseconds.
const MAX_INLINE_PARSE_BYTES: usize = 128 << 10;

/// A parsed value takes this much memory, and as few as 2 bytes of the body.
const PARSED_VALUE_BYTES: usize = 32;
const MAX_JSON_VALUE_COUNT: usize = 2_000_000;

/// A JSON request or response body. The request's `Content-Type` is not checked.
pub(crate) struct Json<T>(pub(crate) T);

/// A JSON request body that is not parsed yet.
pub(crate) struct JsonBody {
    caller: Caller,
    bytes: Vec<u8>,
}

/// A response body that is JSON already.
pub(crate) struct EncodedJson(pub(crate) Bytes);

/// The parameters of the query string.
pub(crate) struct Query<T>(pub(crate) T);

/// The parameters of the path.
pub(crate) struct Path<T>(pub(crate) T);

fn build_invalid_request(message: impl std::fmt::Display) -> Error {
    // A parser's message quotes the offending value, which can be as long as the body.
    Error::new(ErrorCode::InvalidRequest, format!("{:.1000}", message.to_string()))
}

/// Buffers `body`. A declared length above the limits is refused before any byte is read.
pub(crate) async fn read_body(caller: &Caller, mut body: Body) -> Result<Vec<u8>> {
    let limit = caller.get_state().limits.max_body_bytes;
    let reserve_bytes = |length: usize| {
        if length > limit {
            let message = format!("the request body exceeds the limit of {limit} bytes");
            let details = serde_json::json!({"max_body_bytes": limit});
            return Err(Error::new(ErrorCode::LimitExceeded, message).with_details(details));
        }
        caller.reserve_body_bytes(length)
    };
    let declared_length = usize::try_from(body.size_hint().lower()).unwrap_or(usize::MAX);
    reserve_bytes(declared_length)?;
    let mut buffer = Vec::with_capacity(declared_length);
    while let Some(frame) = body.frame().await {
        let frame = frame
            .map_err(|error| build_invalid_request(format!("cannot read the body: {error}")))?;
        if let Some(chunk) = frame.data_ref() {
            reserve_bytes(buffer.len() + chunk.len())?;
            buffer.extend_from_slice(chunk);
        }
    }
    Ok(buffer)
}

fn parse_json<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    // serde would also read a struct from an array of its fields.
    if !bytes.trim_ascii_start().starts_with(b"{") {
        return Err(build_invalid_request("the request body must be a JSON object"));
    }
    serde_json::from_slice(bytes).map_err(|error| {
        // Tracking the path slows the parser, so only a failed body is parsed that way.
        let deserializer = &mut serde_json::Deserializer::from_slice(bytes);
        match serde_path_to_error::deserialize::<_, T>(deserializer) {
            Err(located) => build_invalid_request(format!("invalid request body: {located}")),
            Ok(_) => build_invalid_request(format!("invalid request body: {error}")),
        }
    })
}

/// Counts the values in `json`. An empty array or object counts twice.
fn count_json_values(json: &[u8]) -> usize {
    let (mut count, mut is_in_string, mut bytes) = (1, false, json.iter());
    while let Some(byte) = bytes.next() {
        match byte {
            b'"' => is_in_string = !is_in_string,
            b'\\' => drop(bytes.next()),
            b',' | b'[' | b'{' if !is_in_string => count += 1,
            _ => {}
        }
    }
    count
}

/// Parses a body whose parsed form may be much larger than its text, after reserving that memory.
fn parse_large_json<T: DeserializeOwned>(caller: &Caller, bytes: &[u8]) -> Result<T> {
    let value_count = count_json_values(bytes);
    if value_count > MAX_JSON_VALUE_COUNT {
        let message =
            format!("the body has {value_count} JSON values; the limit is {MAX_JSON_VALUE_COUNT}");
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    // More than one client's share would be throttled forever.
    let max_share = caller.get_state().limits.max_buffered_bytes / 2;
    caller.reserve_body_bytes(max_share.min(value_count * PARSED_VALUE_BYTES))?;
    parse_json(bytes)
}

impl JsonBody {
    /// Parses a few fields of a small body, and skips the others without building their values.
    pub(crate) fn peek_fields<T: DeserializeOwned>(&self) -> Option<T> {
        let is_small = self.bytes.len() <= MAX_INLINE_PARSE_BYTES;
        is_small.then(|| serde_json::from_slice(&self.bytes).ok()).flatten()
    }

    pub(crate) async fn parse_value<T: DeserializeOwned + Send + 'static>(self) -> Result<T> {
        let Self { caller, bytes } = self;
        if bytes.len() <= MAX_INLINE_PARSE_BYTES {
            return parse_json(&bytes);
        }
        let runtime = caller.get_state().database.store().runtime().clone();
        // The closure owns `caller`, so the reservation lasts even if the client disconnects.
        runtime.run_blocking(move || parse_large_json(&caller, &bytes)).await
    }
}

impl<S: Sync> FromRequest<S> for JsonBody {
    type Rejection = ApiError;

    async fn from_request(request: Request, _state: &S) -> Result<Self, ApiError> {
        let caller = Caller::from_extensions(request.extensions())?;
        // Ignoring `?branch=other` would send a write to the default branch.
        if request.uri().query().is_some_and(|query| !query.is_empty()) {
            let message = "this endpoint takes its parameters in the body, not in the query string";
            return Err(build_invalid_request(message).into());
        }
        let bytes = read_body(&caller, request.into_body()).await?;
        Ok(Self { caller, bytes })
    }
}

impl<S: Sync, T: DeserializeOwned + Send + 'static> FromRequest<S> for Json<T> {
    type Rejection = ApiError;

    async fn from_request(request: Request, state: &S) -> Result<Self, ApiError> {
        Ok(Self(JsonBody::from_request(request, state).await?.parse_value().await?))
    }
}

impl<T: Serialize> IntoResponse for Json<T> {
    fn into_response(self) -> Response {
        let mut buffer = Vec::with_capacity(512);
        if let Err(error) = serde_json::to_writer(&mut buffer, &self.0) {
            let message = format!("cannot encode the response: {error}");
            return ApiError::new(ErrorCode::OutcomeUnknown, message).into_response();
        }
        EncodedJson(buffer.into()).into_response()
    }
}

impl IntoResponse for EncodedJson {
    fn into_response(self) -> Response {
        let mut response = Response::new(Body::from(self.0));
        let content_type = HeaderValue::from_static("application/json");
        response.headers_mut().insert(header::CONTENT_TYPE, content_type);
        response
    }
}

impl<S: Sync, T: DeserializeOwned> FromRequestParts<S> for Query<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, ApiError> {
        let query = axum::extract::Query::try_from_uri(&parts.uri);
        Ok(Self(query.map_err(|rejection| build_invalid_request(rejection.body_text()))?.0))
    }
}

impl<S: Send + Sync, T: DeserializeOwned + Send> FromRequestParts<S> for Path<T> {
    type Rejection = ApiError;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, ApiError> {
        let path = axum::extract::Path::from_request_parts(parts, state).await;
        Ok(Self(path.map_err(|rejection| build_invalid_request(rejection.body_text()))?.0))
    }
}
