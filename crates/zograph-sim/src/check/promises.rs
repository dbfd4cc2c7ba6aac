//! What each response must be, given the final logs.
//!
//! A call must act as if it took effect at one version that was the latest while it ran, which
//! makes the history strictly serializable.

use std::ops::RangeInclusive;

use zograph::ErrorCode::{self, *};
use zograph::{Error, WriteStatus};

use super::timeline::Timelines;
use crate::workload::{BRANCHES, Call, Change, Guard, Moment, Request, Response, Session};

type Verdict = Result<(), String>;

/// The store's clock, by which pins expire, is truncated to a second.
const CLOCK_RESOLUTION_MS: u64 = 1000;

struct Checker<'a> {
    session: &'a Session,
    calls: &'a [Call],
    timelines: &'a Timelines,
    index: usize,
    branch: &'static str,
    /// The versions that were the latest during the call.
    window: RangeInclusive<u64>,
    end: Moment,
}

pub(super) fn check_calls(session: &Session, calls: &[Call], timelines: &Timelines) {
    let simulator = &session.cluster.simulator;
    for branch in BRANCHES {
        let (logged, published) =
            (timelines.count_versions(branch), session.cluster.store.get_version(branch));
        if logged != published {
            simulator.report_violation(format!(
                "{branch} has {logged} log entries at version {published}"
            ));
        }
    }
    for (index, call) in calls.iter().enumerate() {
        simulator.count_events(format!("call/{}", describe_call(call)), 1);
        let Some((end, outcome)) = &call.outcome else { continue };
        let window = call.start.version..=end.version;
        let checker =
            Checker { session, calls, timelines, index, branch: call.branch, window, end: *end };
        if let Err(cause) = checker.check_outcome(&call.request, outcome) {
            simulator.report_violation(format!("{cause}; call {index} is {call:?}"));
        }
    }
}

fn describe_call(call: &Call) -> String {
    let request = match &call.request {
        Request::Write { change, .. } => change.get_name(),
        Request::Status { .. } => "status",
        Request::Read { .. } => "read",
        Request::Pin { .. } => "pin",
    };
    let outcome = match call.outcome.as_ref().map(|(_, outcome)| outcome) {
        None => "NoResponse",
        Some(Err(error)) => return format!("{request}/{:?}", error.code),
        Some(Ok(Response::Written { replayed: true, .. })) => "Replayed",
        Some(Ok(Response::Status(WriteStatus::NotCommitted))) => "NotCommitted",
        Some(Ok(_)) => "Ok",
    };
    format!("{request}/{outcome}")
}

fn require(condition: bool, failure: &str) -> Verdict {
    condition.then_some(()).ok_or_else(|| failure.to_owned())
}

impl Checker<'_> {
    fn check_outcome(&self, request: &Request, outcome: &Result<Response, Error>) -> Verdict {
        match (request, outcome) {
            (Request::Write { write_id, change }, Ok(Response::Written { version, replayed })) => {
                self.check_receipt(write_id, change, *version, *replayed)
            }
            (Request::Write { write_id, change }, Err(error)) => {
                self.check_refusal(write_id, change, error.code)
            }
            (Request::Status { write_id }, Ok(Response::Status(status))) => {
                self.check_status(write_id, *status)
            }
            (Request::Status { .. }, Err(error)) => require(
                matches!(error.code, Throttled | Unavailable | WriteInProgress | OutcomeUnknown),
                "a status call has an unexpected error",
            ),
            (Request::Read { version: requested }, Ok(Response::Rows { version, rows })) => {
                require(
                    self.list_read_versions(*requested).contains(version),
                    "the read is stale or has another version",
                )?;
                require(*version <= self.end.version, "the read has an unpublished version")?;
                let expected =
                    self.timelines.get_state(self.branch, *version).map(|state| &state.rows);
                require(expected == Some(rows), &format!("the rows are not {expected:?}"))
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

    fn get_committed_change(&self, call_index: usize) -> Option<&Change> {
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

    fn check_refusal(&self, write_id: &str, change: &Change, code: ErrorCode) -> Verdict {
        let commit = self.timelines.get_commit(self.branch, write_id);
        if code != OutcomeUnknown {
            require(
                commit.is_none_or(|commit| commit.call_index != self.index),
                "a refused call committed",
            )?;
        }
        match code {
            Throttled | Unavailable | WriteInProgress | OutcomeUnknown => Ok(()),
            WriteIdReused => require(
                commit.is_some_and(|commit| {
                    commit.version <= self.end.version
                        && self.get_committed_change(commit.call_index) != Some(change)
                }),
                "no other payload had committed under the write ID",
            ),
            WriteIdFenced => {
                require(commit.is_none(), "a fenced write ID committed")?;
                let is_fence = |call: &Call| {
                    matches!(&call.request, Request::Status { write_id: other } if other == write_id)
                        && call.start.time_ms <= self.end.time_ms
                };
                require(self.calls.iter().any(is_fence), "no status call had fenced the write ID")
            }
            _ => {
                // From the commit of its ID on, a write must be answered from the write-ID index.
                let last_version = commit.map_or(u64::MAX, |commit| commit.version - 1);
                let mut versions = self.window.clone().filter(|&version| version <= last_version);
                require(
                    versions.any(|version| self.can_refuse(version, change, code)),
                    "no version during the call justifies the refusal",
                )
            }
        }
    }

    fn can_refuse(&self, version: u64, change: &Change, code: ErrorCode) -> bool {
        let expected = self.timelines.apply_change(self.branch, version, change).err();
        match (change, code) {
            _ if expected == Some(code) => true,
            (&Change::Merge { source, version: merged, .. }, VersionExpired)
                if self.can_lose_base(source, merged, version) =>
            {
                true
            }
            (
                &Change::Fork { source, version } | &Change::Merge { source, version, .. },
                VersionExpired,
            ) => self.can_expire(source, version),
            (&Change::Restore { version }, VersionExpired) => self.can_expire(self.branch, version),
            // A collector may fence off the files of a write that outlasts the retention.
            (Change::Fork { .. } | Change::Merge { .. } | Change::Restore { .. }, Conflict)
                if self.session.options.retention_s.is_some() =>
            {
                true
            }
            // A job may be aborted, and a load that breaks two rules may report either.
            (Change::Load { .. }, Conflict) => true,
            (Change::Load { .. }, ConstraintViolation) => expected.is_some(),
            // A rewrite with equal values, a fork and a dropped tombstone all count as changes.
            (
                Change::Commit {
                    guard: Some(Guard::UnchangedSince { version: since, .. }), ..
                },
                Conflict,
            ) => version > *since,
            // A merge reports a dangling edge as a conflict, and gives up if its plan stays stale.
            (Change::Merge { .. }, Conflict) => {
                expected.is_some() || self.window.start() < self.window.end()
            }
            _ => false,
        }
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

    /// Whether `version` was superseded a retention period ago, and no pin protected it throughout.
    fn can_expire(&self, branch: &str, version: u64) -> bool {
        let superseded_ms = self.session.cluster.store.get_publication_time_ms(branch, version + 1);
        let expiry_ms = superseded_ms
            .zip(self.session.options.retention_s)
            .map(|(time_ms, retention_s)| time_ms + retention_s * 1000);
        let is_protection = |call: &Call| match (&call.request, &call.outcome) {
            (&Request::Pin { version: pinned, retention_s }, Some((end, Ok(_)))) => {
                (call.branch, pinned) == (branch, version)
                    && end.time_ms < self.calls[self.index].start.time_ms
                    && self.end.time_ms + CLOCK_RESOLUTION_MS
                        < call.start.time_ms + retention_s * 1000
            }
            _ => false,
        };
        expiry_ms.is_some_and(|expiry_ms| expiry_ms <= self.end.time_ms)
            && !self.calls.iter().any(is_protection)
    }

    /// A merge base is kept only while both branches exist, even if a pin keeps the merged version.
    fn can_lose_base(&self, source: &str, source_version: u64, target_version: u64) -> bool {
        let (timelines, store) = (self.timelines, &self.session.cluster.store);
        let is_deletion = |version| {
            timelines.get_state(source, version).is_none()
                && store
                    .get_publication_time_ms(source, version)
                    .is_some_and(|time_ms| time_ms <= self.end.time_ms)
        };
        let sides = timelines
            .get_state(source, source_version)
            .zip(timelines.get_state(self.branch, target_version));
        let base = sides.and_then(|(source, target)| timelines.find_merge_base(source, target));
        (source_version..=timelines.count_versions(source)).any(is_deletion)
            && base.is_some_and(|base| self.can_expire(base.incarnation.0, base.get_version()))
    }

    fn list_read_versions(&self, requested: Option<u64>) -> RangeInclusive<u64> {
        requested.map_or(self.window.clone(), |version| version..=version)
    }

    fn check_read_error(&self, requested: Option<u64>, code: ErrorCode) -> Verdict {
        let mut versions = self.list_read_versions(requested);
        match code {
            Unavailable => Ok(()),
            VersionExpired => require(
                versions.any(|version| self.can_expire(self.branch, version)),
                "the version was retained or pinned",
            ),
            NotFound => require(
                versions.any(|version| {
                    version > *self.window.start() && requested.is_some()
                        || self.timelines.get_state(self.branch, version).is_none()
                }),
                "the version existed",
            ),
            _ => Err("a read has an unexpected error".to_owned()),
        }
    }
}
