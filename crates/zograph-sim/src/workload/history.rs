//! What a client sent and received.

use zograph::{Result, WriteResponse, WriteStatus};

use super::{Change, Query, QueryRows, Rows};

/// One call of the API.
#[derive(Clone, Debug)]
pub enum Request {
    /// Its message is the index of the call, so that the log tells which call committed.
    Write {
        write_id: String,
        change: Change,
    },
    /// With `cancel`, it aborts a running job that has the write ID.
    Status {
        write_id: String,
        cancel: bool,
    },
    Read {
        version: Option<u64>,
    },
    Query {
        query: Query,
        version: Option<u64>,
    },
    Pin {
        version: u64,
        retention_s: u64,
    },
}

/// The answer to a [`Request`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Response {
    Written {
        version: u64,
        replayed: bool,
    },
    /// The receipt and the result of a query that writes.
    Executed {
        version: u64,
        replayed: bool,
        /// `None` if they have expired.
        rows: Option<QueryRows>,
    },
    Status(WriteStatus),
    Rows {
        version: u64,
        rows: Rows,
    },
    /// The result of a query that only reads.
    Answered {
        version: u64,
        rows: QueryRows,
    },
    Pinned,
}

impl Response {
    /// The version of the call's branch that the response proves to be published.
    pub fn get_version(&self) -> Option<u64> {
        match self {
            Self::Written { version, .. }
            | Self::Executed { version, .. }
            | Self::Status(WriteStatus::Committed { version })
            | Self::Rows { version, .. }
            | Self::Answered { version, .. } => Some(*version),
            Self::Status(WriteStatus::NotCommitted) | Self::Pinned => None,
        }
    }
}

impl From<WriteResponse> for Response {
    fn from(WriteResponse { version, replayed, .. }: WriteResponse) -> Self {
        Self::Written { version, replayed }
    }
}

/// The start or the end of a call.
#[derive(Clone, Copy, Debug)]
pub struct Moment {
    pub time_ms: u64,
    /// At the start, the version that the call must see. At the end, the latest published one.
    pub version: u64,
}

/// One entry of the history.
#[derive(Clone, Debug)]
pub struct Call {
    pub branch: &'static str,
    pub request: Request,
    pub start: Moment,
    /// `None` if the call was cancelled or its server crashed.
    pub outcome: Option<(Moment, Result<Response>)>,
}
