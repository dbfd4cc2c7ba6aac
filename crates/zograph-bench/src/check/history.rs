//! The record of what clients sent and received.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::api::LogEntry;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct History {
    /// All write IDs of this run start with it. Other writers never touch this run's tables.
    pub write_id_prefix: String,
    /// How long a superseded version stays readable, if that is shorter than the run.
    pub retention_s: Option<u64>,
    pub events: Vec<Event>,
    /// The log of each branch name, oldest first and across deletions.
    pub logs: BTreeMap<String, Vec<LogEntry>>,
}

/// One request and its answer. Times are microseconds on the checker's monotonic clock.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Event {
    pub start_us: u64,
    pub end_us: u64,
    /// `None` for a command that ran without a server.
    pub server_index: Option<usize>,
    pub branch: String,
    pub operation: Operation,
    pub answer: Answer,
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Operation {
    Write {
        write_id: String,
        effect: Effect,
    },
    Status {
        write_id: String,
    },
    /// `requests` are entries of a `/v1/read` body, and the answer holds all pages of each.
    Read {
        version: Option<u64>,
        is_pinned: bool,
        requests: Vec<Value>,
    },
    /// The newest page of the log.
    Log,
    /// A pin, a compaction or a collection: it has no visible effect.
    Maintenance {
        path: String,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Effect {
    /// The body of a commit. For a query or a load, the body of the equivalent commit.
    Commit(Value),
    Fork {
        source: String,
        source_version: u64,
    },
    Delete,
    /// `source` was forked from the target, and has no undecided write during the merge.
    Merge {
        source: String,
    },
}

#[derive(Clone, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum Answer {
    NotSent,
    NoResponse(String),
    Response { status: u16, has_retry_after: bool, body: Value },
}

impl Answer {
    pub(super) fn get_status(&self) -> Option<u16> {
        match self {
            Self::Response { status, .. } => Some(*status),
            _ => None,
        }
    }

    /// Returns the body of a successful response.
    pub(super) fn get_result(&self) -> Option<&Value> {
        match self {
            Self::Response { status: 200..300, body, .. } => Some(body),
            _ => None,
        }
    }

    pub(super) fn get_version(&self) -> Option<u64> {
        self.get_result()?["version"].as_u64()
    }

    pub(super) fn get_error_code(&self) -> Option<&str> {
        match self {
            Self::Response { body, .. } => body["error"]["code"].as_str(),
            _ => None,
        }
    }

    /// Whether the API promises that this attempt had no effect and never will.
    pub(super) fn is_refusal(&self) -> bool {
        matches!(self, Self::NotSent | Self::Response { status: 400..500 | 503, .. })
    }

    /// Whether the attempt may have taken effect without a success response.
    pub(super) fn is_unknown(&self) -> bool {
        !self.is_refusal() && self.get_result().is_none()
    }

    /// Whether resending the request cannot change the answer.
    pub(super) fn is_final(&self) -> bool {
        self.get_status().is_some_and(|status| status < 500 && status != 429)
    }
}

impl Event {
    /// Returns the version of the branch that this event proves to exist.
    pub(super) fn get_observed_version(&self) -> Option<u64> {
        match self.operation {
            Operation::Log => self.answer.get_result()?["commits"][0]["version"].as_u64(),
            _ => self.answer.get_version(),
        }
    }

    /// Returns the event as JSON, shortened for a message.
    pub(super) fn describe(&self) -> String {
        serde_json::to_string(self).unwrap_or_default().chars().take(1000).collect()
    }

    /// Names the kind of operation and of answer, for coverage counts.
    pub(super) fn get_category(&self) -> String {
        let operation = match &self.operation {
            Operation::Write { effect: Effect::Commit(body), .. } => {
                body["route"].as_str().unwrap_or("commit")
            }
            Operation::Write { effect: Effect::Fork { .. }, .. } => "fork",
            Operation::Write { effect: Effect::Delete, .. } => "branch_delete",
            Operation::Write { effect: Effect::Merge { .. }, .. } => "merge",
            Operation::Status { .. } => "status",
            Operation::Read { version: None, .. } => "latest_read",
            Operation::Read { is_pinned: true, .. } => "pinned_read",
            Operation::Read { .. } => "versioned_read",
            Operation::Log => "log",
            Operation::Maintenance { path } => path.trim_start_matches("/v1/"),
        };
        let answer = match (&self.answer, self.answer.get_result()) {
            (_, Some(body)) if body["replayed"] == true => "replayed",
            (_, Some(body)) => body["status"].as_str().unwrap_or("ok"),
            (Answer::NotSent, _) => "not_sent",
            (answer, _) => answer.get_error_code().unwrap_or("no_response"),
        };
        format!("{operation}_{answer}")
    }
}
