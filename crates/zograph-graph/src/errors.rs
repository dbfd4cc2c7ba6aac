//! Constructors for the errors of this crate.

use zograph_commit::{Error, ErrorCode};

pub(crate) fn create_invalid_request_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::InvalidRequest, message)
}

pub(crate) fn create_limit_exceeded_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::LimitExceeded, message)
}

pub(crate) fn create_conflict_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::Conflict, message)
}

pub(crate) fn create_damaged_error(message: impl Into<String>) -> Error {
    Error::new(ErrorCode::Damaged, message)
}

/// Prefixes the message of `error` with `context`.
pub(crate) fn add_context(mut error: Error, context: impl std::fmt::Display) -> Error {
    error.message = format!("{context}: {}", error.message);
    error
}

/// Truncates user text for an error message, so that an error stays small whatever the input.
pub(crate) fn truncate_text(text: &str) -> String {
    const MAX_CHARACTER_COUNT: usize = 300;
    match text.char_indices().nth(MAX_CHARACTER_COUNT) {
        Some((end, _)) => format!("{}...", &text[..end]),
        None => text.to_owned(),
    }
}
