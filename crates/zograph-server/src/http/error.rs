//! The HTTP form of errors.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zograph_commit::{Error, ErrorCode};

/// The body of every response whose status is not 2xx.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorResponse {
    /// The error.
    pub error: ErrorBody,
}

/// An error. Unless `code` is `outcome_unknown`, the attempt had no effect and never will.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The category, such as `conflict` or `throttled`.
    #[schema(value_type = String)]
    pub code: ErrorCode,
    /// The cause, naming the table, key, field or limit.
    pub message: String,
    /// Machine-readable values that depend on the error.
    #[schema(value_type = Object)]
    #[serde(deserialize_with = "zograph_commit::json::deserialize_value")]
    pub details: serde_json::Value,
}

impl From<&Error> for ErrorResponse {
    fn from(error: &Error) -> Self {
        let (code, message, details) = (error.code, error.message.clone(), error.get_details());
        Self { error: ErrorBody { code, message, details } }
    }
}

impl From<ErrorResponse> for Error {
    fn from(ErrorResponse { error }: ErrorResponse) -> Self {
        Error::new(error.code, error.message).with_details(error.details)
    }
}

/// The error type of handlers. `?` converts a database error into it.
#[derive(Debug)]
pub(crate) struct ApiError(pub(crate) Error);

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl ApiError {
    pub(crate) fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self(Error::new(code, message))
    }
}

/// Returns the HTTP status of an error with `code`.
pub fn get_status_code(code: ErrorCode) -> StatusCode {
    match code {
        ErrorCode::InvalidRequest => StatusCode::BAD_REQUEST,
        ErrorCode::LimitExceeded => StatusCode::PAYLOAD_TOO_LARGE,
        ErrorCode::WriteIdReused => StatusCode::UNPROCESSABLE_ENTITY,
        ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
        ErrorCode::Forbidden => StatusCode::FORBIDDEN,
        ErrorCode::NotFound => StatusCode::NOT_FOUND,
        ErrorCode::Conflict | ErrorCode::ConstraintViolation | ErrorCode::WriteIdFenced => {
            StatusCode::CONFLICT
        }
        ErrorCode::VersionExpired => StatusCode::GONE,
        ErrorCode::Throttled => StatusCode::TOO_MANY_REQUESTS,
        ErrorCode::Unavailable | ErrorCode::StoreDenied | ErrorCode::WriteInProgress => {
            StatusCode::SERVICE_UNAVAILABLE
        }
        ErrorCode::OutcomeUnknown => StatusCode::GATEWAY_TIMEOUT,
        ErrorCode::Damaged | ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let status = get_status_code(self.0.code);
        let body = ErrorResponse::from(&self.0);
        let header = match status {
            StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
                let delay_s = body.error.details["retry_after_s"].as_u64().unwrap_or(1);
                Some((header::RETRY_AFTER, delay_s.into()))
            }
            StatusCode::UNAUTHORIZED => {
                Some((header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer")))
            }
            _ => None,
        };
        let mut response = (status, axum::Json(body)).into_response();
        response.headers_mut().extend(header);
        // The pipeline logs and counts the error.
        response.extensions_mut().insert(self.0);
        response
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn retry_after_is_that_of_the_error_or_one_second() {
        let error = Error::new(ErrorCode::Throttled, "too many reads");
        let delayed = error.clone().with_details(serde_json::json!({"retry_after_s": 7}));
        for (error, expected) in [(error, "1"), (delayed, "7")] {
            assert_eq!(ApiError(error).into_response().headers()[header::RETRY_AFTER], expected);
        }
    }
}
