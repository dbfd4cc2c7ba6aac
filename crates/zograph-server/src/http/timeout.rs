//! The timeout that a request sets for itself.

use std::time::Duration;

use axum::http::HeaderMap;
use zograph_commit::{Error, ErrorCode, Result};

/// The request header that holds the timeout, in milliseconds.
pub const TIMEOUT_HEADER: &str = "zograph-timeout-ms";
const TIMEOUT_DETAIL: &str = "timeout_ms";

/// Returns the value of [`TIMEOUT_HEADER`].
pub(crate) fn parse_timeout(headers: &HeaderMap) -> Result<Option<Duration>> {
    let mut values = headers.get_all(TIMEOUT_HEADER).iter();
    let Some(value) = values.next() else { return Ok(None) };
    match value.to_str().ok().and_then(|text| text.parse().ok()) {
        Some(timeout_ms @ 1..) if values.next().is_none() => {
            Ok(Some(Duration::from_millis(timeout_ms)))
        }
        _ => {
            let value = format!("{value:?}");
            let message = format!(
                "the header {TIMEOUT_HEADER} is {value:.64}; expected one positive integer"
            );
            Err(Error::new(ErrorCode::InvalidRequest, message))
        }
    }
}

/// Marks the error of an interrupted request as caused by its own `timeout`. A refusal is not
/// transient then, since a resend would most likely run as long.
pub(crate) fn mark_timeout_error(error: Error, timeout: Duration) -> Error {
    let mut details = error.get_details();
    details[TIMEOUT_DETAIL] = (timeout.as_millis() as u64).into();
    let code = match error.code {
        ErrorCode::OutcomeUnknown => ErrorCode::OutcomeUnknown,
        _ => ErrorCode::LimitExceeded,
    };
    Error::new(code, error.message).with_details(details)
}

/// Returns whether a request has failed by its own [`TIMEOUT_HEADER`].
pub fn is_timeout_error(error: &Error) -> bool {
    matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::LimitExceeded)
        && error.get_details().get(TIMEOUT_DETAIL).is_some()
}
