//! The error type of every public operation.

use serde::{Deserialize, Serialize};
use zograph_store::StoreError;

/// The result of a public operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// The category of an error, which tells the caller what to do next.
///
/// Intents store the variant index: append new variants at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed or does not match the schema. Fix it.
    InvalidRequest,
    /// The request exceeds a stated limit. Fix it.
    LimitExceeded,
    /// The write ID is committed with another payload. Fix the request.
    WriteIdReused,
    /// The request has no valid token.
    Unauthenticated,
    /// The token lacks the required right.
    Forbidden,
    /// The branch, version, table, pin or job does not exist.
    NotFound,
    /// A guard or a row-level precondition failed. Read again and decide.
    Conflict,
    /// The result would violate a graph constraint. Read again and decide.
    ConstraintViolation,
    /// A status call reported the write ID as not committed. Use a new ID.
    WriteIdFenced,
    /// The version is no longer retained. Read a later version.
    VersionExpired,
    /// A queue is full. Resend with the same write ID.
    Throttled,
    /// The store cannot be reached. Resend with the same write ID.
    Unavailable,
    /// A running job holds the write ID. Resend with the same write ID.
    WriteInProgress,
    /// The write may have taken effect. Resend with the same write ID, or ask its status.
    OutcomeUnknown,
    /// A stored object is missing, fails its checksum or has a newer format.
    Damaged,
}

/// A failed operation. Unless `code` is `OutcomeUnknown`, it had no effect and never will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The category.
    pub code: ErrorCode,
    /// The cause, naming the table, key, field or limit.
    pub message: String,
    /// JSON text, because the binary encoding of intents is not self-describing.
    details: Option<String>,
}

impl Error {
    /// Creates an error without details.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Self { code, message: message.into(), details: None }
    }

    /// Attaches a machine-readable JSON object.
    #[must_use]
    pub fn with_details(mut self, details: serde_json::Value) -> Self {
        self.details = Some(details.to_string());
        self
    }

    /// Returns the attached JSON object, or an empty one.
    pub fn get_details(&self) -> serde_json::Value {
        let parsed = self.details.as_deref().and_then(|text| serde_json::from_str(text).ok());
        parsed.unwrap_or_else(|| serde_json::json!({}))
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let code = match error {
            StoreError::NotFound { .. }
            | StoreError::Damaged { .. }
            | StoreError::UnsupportedFormat { .. } => ErrorCode::Damaged,
            StoreError::Unavailable { .. } | StoreError::Denied { .. } => ErrorCode::Unavailable,
            StoreError::Configuration { .. } => ErrorCode::InvalidRequest,
        };
        Self::new(code, error.to_string())
    }
}
