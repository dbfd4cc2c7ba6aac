//! When a write may be refused.

use zograph::Error;
use zograph::ErrorCode::*;

use super::model::State;
use super::promises::{Checker, Verdict, require};
use crate::workload::{Call, Change, Request, Statement};

/// The documented time limit of a query that writes.
const WRITE_QUERY_TIMEOUT_MS: u64 = 5000;

impl Checker<'_> {
    pub(super) fn check_refusal(&self, write_id: &str, change: &Change, error: &Error) -> Verdict {
        let code = error.code;
        let commit = self.timelines.get_commit(self.branch, write_id);
        // The job of a statement outlives the call that started it.
        let is_building = code == WriteInProgress
            && matches!(change, Change::Statement(statement) if statement.may_open_job() || self.can_be_update_job(change));
        if code != OutcomeUnknown && !is_building {
            require(
                commit.is_none_or(|commit| commit.call_index != self.index),
                "a refused call committed",
            )?;
        }
        match code {
            Throttled | Unavailable | StoreDenied | WriteInProgress | OutcomeUnknown => Ok(()),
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
                    matches!(&call.request, Request::Status { write_id: other, .. } if other == write_id)
                        && call.start.time_ms <= self.end.time_ms
                };
                require(self.calls.iter().any(is_fence), "no status call had fenced the write ID")
            }
            Conflict if self.can_give_up(write_id, change, error) => require(
                commit.is_none_or(|commit| commit.version > *self.window.start()),
                "a write ID that committed before the call was not answered from the write-ID index",
            ),
            _ => {
                // From the commit of its ID on, a write must be answered from the write-ID index.
                let last_version = commit.map_or(u64::MAX, |commit| commit.version - 1);
                let mut versions = self.window.clone().filter(|&version| version <= last_version);
                require(
                    versions.any(|version| self.can_refuse(version, change, error)),
                    "no version during the call justifies the refusal",
                )
            }
        }
    }

    /// A `SET` or `DELETE` runs as a job on request, or after it has exceeded its time limit.
    pub(super) fn can_be_update_job(&self, change: &Change) -> bool {
        use Statement::{DeleteByBalance, Job, LabelByBalance, LabelReachable, Transfer};
        match change {
            Change::Statement(Job(_)) => true,
            Change::Statement(
                Transfer { .. }
                | LabelByBalance { .. }
                | LabelReachable { .. }
                | DeleteByBalance { .. },
            ) => self.measure_duration_ms() >= WRITE_QUERY_TIMEOUT_MS,
            _ => false,
        }
    }

    fn can_refuse(&self, version: u64, change: &Change, error: &Error) -> bool {
        let code = error.code;
        let can_expire = |it: &State| self.has_retention_passed(it.incarnation.0, it.get_version());
        let outcomes = self.timelines.list_outcomes(self.branch, version, change, &can_expire);
        let refusals = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        match (change, code) {
            _ if refusals.contains(&code) => true,
            (Change::Statement(_), LimitExceeded) => {
                self.measure_duration_ms() >= WRITE_QUERY_TIMEOUT_MS
            }
            (&Change::Revert { version, .. }, VersionExpired) => {
                self.can_expire(self.branch, version - 1) || self.can_expire(self.branch, version)
            }
            (
                &Change::Fork { source, version }
                | &Change::Merge { source, version, .. }
                | &Change::PartialMerge { source, version, .. },
                VersionExpired,
            ) => self.can_expire(source, version),
            (&Change::Restore { version }, VersionExpired) => self.can_expire(self.branch, version),
            // A load that breaks two rules may report either.
            (Change::Load { .. }, ConstraintViolation) => refusals.contains(&Conflict),
            (Change::Commit { guard: Some(guard), .. }, Conflict) => {
                self.can_fail_guard(guard, version)
            }
            _ => false,
        }
    }
}
