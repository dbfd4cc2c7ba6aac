//! What each response must be, given the final logs.
//!
//! A call must act as if it took effect at one version that was the latest while it ran, which
//! makes the history strictly serializable.

use std::ops::RangeInclusive;

use zograph::ErrorCode::*;
use zograph::{Error, WriteStatus};

use super::timeline::Timelines;
use crate::workload::{Call, Change, Moment, Request, Response, Session};

pub(super) type Verdict = Result<(), String>;

/// Checks one call.
pub(super) struct Checker<'a> {
    pub(super) session: &'a Session,
    pub(super) calls: &'a [Call],
    pub(super) timelines: &'a Timelines,
    pub(super) index: usize,
    pub(super) branch: &'static str,
    /// The versions that were the latest during the call.
    pub(super) window: RangeInclusive<u64>,
    pub(super) end: Moment,
}

/// Returns the violations.
pub(super) fn check_calls(session: &Session, calls: &[Call], timelines: &Timelines) -> Vec<String> {
    let mut violations = Vec::new();
    for &branch in session.options.branches {
        let (logged, published) =
            (timelines.count_versions(branch), session.cluster.store.get_version(branch));
        if logged != published {
            violations.push(format!("{branch} has {logged} log entries at version {published}"));
        }
    }
    for (index, call) in calls.iter().enumerate() {
        let Some((end, outcome)) = &call.outcome else { continue };
        let window = call.start.version..=end.version;
        let checker =
            Checker { session, calls, timelines, index, branch: call.branch, window, end: *end };
        if let Err(cause) = checker.check_outcome(&call.request, outcome) {
            violations.push(format!("{cause}; call {index} is {call:?}"));
        }
    }
    violations
}

pub(super) fn require(condition: bool, failure: &str) -> Verdict {
    condition.then_some(()).ok_or_else(|| failure.to_owned())
}

impl Checker<'_> {
    fn check_outcome(&self, request: &Request, outcome: &Result<Response, Error>) -> Verdict {
        if let Err(Error { code: StoreDenied, message, .. }) = outcome {
            let is_injected = ["AccessDenied", "InvalidArgument"].map(|it| message.contains(it));
            require(is_injected.contains(&true), "the error names no injected denial")?;
            let times_ms = self.calls[self.index].start.time_ms..=self.end.time_ms;
            let is_denied = self.session.cluster.store.has_denial_within(times_ms);
            require(is_denied, "the store denied no request during the call")?;
        }
        match (request, outcome) {
            (Request::Write { write_id, change }, Ok(Response::Written { version, replayed })) => {
                self.check_receipt(write_id, change, *version, *replayed)
            }
            (
                Request::Write { write_id, change },
                Ok(Response::Executed { version, replayed, rows }),
            ) => {
                self.check_receipt(write_id, change, *version, *replayed)?;
                let Some(rows) = rows else {
                    let has_expired = self.has_retention_passed(self.branch, *version);
                    return require(has_expired, "the rows of a retained version have expired");
                };
                let expected =
                    self.timelines.get_state(self.branch, *version).map(|state| &state.result);
                require(expected == Some(rows), &format!("the result is not {expected:?}"))
            }
            (Request::Write { write_id, change }, Err(error)) => {
                self.check_refusal(write_id, change, error)
            }
            (Request::Status { write_id, .. }, Ok(Response::Status(status))) => {
                self.check_status(write_id, *status)
            }
            (Request::Status { .. }, Err(error)) => require(
                matches!(
                    error.code,
                    Throttled | Unavailable | StoreDenied | WriteInProgress | OutcomeUnknown
                ),
                "a status call has an unexpected error",
            ),
            (Request::Read { version: requested }, Ok(Response::Rows { version, rows })) => {
                let expected = self.check_read_version(*requested, *version)?.to_rows();
                require(expected.as_ref() == Ok(rows), &format!("the rows are not {expected:?}"))
            }
            (
                Request::Query { query, version: requested },
                Ok(Response::Answered { version, rows }),
            ) => {
                let tables = self.check_read_version(*requested, *version)?;
                match tables.matches_answer(*query, rows) {
                    Ok(true) => Ok(()),
                    _ => Err(format!("the answer is wrong for {tables:?}")),
                }
            }
            (Request::Query { query, version }, Err(error)) => {
                self.check_query_error(*query, *version, error.code)
            }
            (Request::Read { version }, Err(error)) => self.check_read_error(*version, error.code),
            (Request::Pin { .. }, Ok(Response::Pinned)) => Ok(()),
            (Request::Pin { version, .. }, Err(error)) => match error.code {
                Throttled | OutcomeUnknown => Ok(()),
                code => self.check_read_error(Some(*version), code),
            },
            _ => Err("the response belongs to another kind of request".to_owned()),
        }
    }

    pub(super) fn get_committed_change(&self, call_index: usize) -> Option<&Change> {
        match &self.calls[call_index].request {
            Request::Write { change, .. } => Some(change),
            _ => None,
        }
    }

    fn check_receipt(
        &self,
        write_id: &str,
        change: &Change,
        version: u64,
        replayed: bool,
    ) -> Verdict {
        let commit = self.timelines.get_commit(self.branch, write_id);
        let commit = commit.ok_or("an acknowledged write is not in the log")?;
        require(commit.version == version, "the log has the write at another version")?;
        require(version <= self.end.version, "the write was acknowledged before it was published")?;
        require(
            self.get_committed_change(commit.call_index) == Some(change),
            "another payload committed under the write ID",
        )?;
        require(replayed == (commit.call_index != self.index), "`replayed` is wrong")
    }

    /// Returns how long the call took.
    pub(super) fn measure_duration_ms(&self) -> u64 {
        self.end.time_ms - self.calls[self.index].start.time_ms
    }

    fn check_status(&self, write_id: &str, status: WriteStatus) -> Verdict {
        let logged = self.timelines.get_commit(self.branch, write_id).map(|commit| commit.version);
        match status {
            WriteStatus::NotCommitted => {
                require(logged.is_none(), "a write committed although its status is not_committed")
            }
            WriteStatus::Committed { version } => require(
                logged == Some(version) && version <= self.end.version,
                "the status names a version that was not published for the write",
            ),
        }
    }
}
