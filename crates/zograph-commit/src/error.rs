//! The error type of every public operation.

use serde::{Deserialize, Serialize};
use zograph_store::StoreError;

/// The result of a public operation.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// An error may quote a request, and replies and job statuses store it. The limit on the details
/// leaves room for the longest list of merge conflicts.
const MAX_MESSAGE_BYTES: usize = 32 << 10;
const MAX_DETAIL_BYTES: usize = 6 << 20;

/// The category of an error, which tells the caller what to do next.
///
/// Job statuses store the variant's index, and intents its name: append new variants at the end.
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
    /// A status call reported the write ID as not committed, or its job was cancelled. Use a new ID.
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
    /// The store refuses this process's requests, for example for expired credentials, a missing
    /// permission or a missing bucket. Resend with the same write ID once that is corrected.
    StoreDenied,
    /// A defect of zograph, such as a panic.
    Internal,
}

impl ErrorCode {
    /// Whether the cause is the state of a process or of the store, rather than the request and
    /// the data. Such an error says nothing about what another try of the request has done.
    pub fn is_fault(self) -> bool {
        use ErrorCode::*;
        match self {
            Throttled | Unavailable | Damaged | StoreDenied | Internal => true,
            InvalidRequest | LimitExceeded | WriteIdReused | Unauthenticated | Forbidden
            | NotFound | Conflict | ConstraintViolation | WriteIdFenced | VersionExpired
            | WriteInProgress | OutcomeUnknown => false,
        }
    }
}

/// Why a write has no receipt. Only a refusal permits undoing what was prepared for the write.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum WriteError {
    /// No attempt of the write has committed, and none ever will.
    #[error(transparent)]
    Refused(Error),
    /// An attempt has left this process and is not decided. The error is the last obstacle.
    #[error(transparent)]
    Undecided(Error),
}

impl From<WriteError> for Error {
    fn from(error: WriteError) -> Self {
        match error {
            WriteError::Refused(error) => error,
            WriteError::Undecided(cause) => Self { code: ErrorCode::OutcomeUnknown, ..cause },
        }
    }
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
    pub(crate) details: Option<String>,
    /// Not stored: a reply has its own variant for it.
    #[serde(skip)]
    needs_new_plan: bool,
}

impl Error {
    /// Creates an error without details. It omits the middle of a `message` of over 32 KiB.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        let mut message = message.into();
        if message.len() > MAX_MESSAGE_BYTES {
            let kept_bytes = MAX_MESSAGE_BYTES / 4;
            let start = message.floor_char_boundary(kept_bytes);
            let end = message.ceil_char_boundary(message.len() - kept_bytes);
            let (prefix, suffix) = (&message[..start], &message[end..]);
            message = format!("{prefix}[{} bytes omitted]{suffix}", end - start);
        }
        Self { code, message, details: None, needs_new_plan: false }
    }

    /// Attaches a machine-readable JSON object, without its fields that are strings of over 32 KiB.
    /// Its largest fields are omitted too while it has over 6 MiB.
    #[must_use]
    pub fn with_details(mut self, mut details: serde_json::Value) -> Self {
        if let Some(fields) = details.as_object_mut() {
            fields.retain(|_, value| value.as_str().is_none_or(|it| it.len() <= MAX_MESSAGE_BYTES));
            let sizes = fields.iter().map(|(name, value)| (value.to_string().len(), name.clone()));
            let mut sizes: Vec<_> = sizes.collect();
            sizes.sort_unstable();
            let mut total_bytes = 0;
            for (byte_count, name) in sizes {
                total_bytes += byte_count + name.len();
                if total_bytes > MAX_DETAIL_BYTES {
                    fields.remove(&name);
                }
            }
        }
        self.details = Some(details.to_string());
        self
    }

    /// Marks a refusal that the sender can overcome by preparing the write again, or as a job.
    #[must_use]
    pub fn with_new_plan_request(mut self) -> Self {
        self.needs_new_plan = true;
        self
    }

    /// Whether the error has [`with_new_plan_request`](Self::with_new_plan_request).
    pub fn needs_new_plan(&self) -> bool {
        self.needs_new_plan
    }

    /// Converts the failure to open a store, for which a wrong URL or setting is the caller's input.
    pub fn from_open_failure(error: StoreError) -> Self {
        match error {
            StoreError::Configuration { .. } => {
                Self::new(ErrorCode::InvalidRequest, error.to_string())
            }
            error => error.into(),
        }
    }

    /// The memory of the error's texts.
    pub(crate) fn measure_bytes(&self) -> usize {
        self.message.len() + self.details.as_ref().map_or(0, String::len)
    }

    /// Returns the attached JSON object, or an empty one.
    pub fn get_details(&self) -> serde_json::Value {
        let parsed = self.details.as_deref().and_then(|text| serde_json::from_str(text).ok());
        parsed.map_or_else(|| serde_json::json!({}), |crate::json::PlainJson(details)| details)
    }
}

impl From<StoreError> for Error {
    fn from(error: StoreError) -> Self {
        let code = match error {
            StoreError::NotFound { .. }
            | StoreError::Damaged { .. }
            | StoreError::UnsupportedFormat { .. }
            | StoreError::UnsupportedFeature { .. } => ErrorCode::Damaged,
            StoreError::Unavailable { .. } => ErrorCode::Unavailable,
            StoreError::Overloaded { .. } => ErrorCode::Throttled,
            StoreError::Internal { .. } => ErrorCode::Internal,
            StoreError::Denied { .. } | StoreError::Configuration { .. } => ErrorCode::StoreDenied,
        };
        Self::new(code, error.to_string())
    }
}

/// The error of a read whose objects a collector has deleted in every attempt.
pub fn create_overtaken_read_error() -> Error {
    let message = "collections kept deleting the objects of versions that expired while they were \
                   read; try again, or use a longer retention";
    Error::new(ErrorCode::Unavailable, message)
}
