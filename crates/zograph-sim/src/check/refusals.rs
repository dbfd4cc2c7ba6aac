//! When a write may be refused.

use zograph::Error;
use zograph::ErrorCode::{self, *};
use zograph::load::LoadMode;

use super::model::{State, intersect_ancestries};
use super::outcomes::MAX_INLINE_INDEX_ROWS;
use super::promises::{Checker, Verdict, require};
use super::timeline::Commit;
use crate::workload::{Call, Change, Guard, Request, Statement, Step, Table};

/// The documented time limit of a query that writes.
const WRITE_QUERY_TIMEOUT_MS: u64 = 5000;

impl Checker<'_> {
    pub(super) fn check_refusal(&self, write_id: &str, change: &Change, error: &Error) -> Verdict {
        let code = error.code;
        let commit = self.timelines.get_commit(self.branch, write_id);
        // The job that builds an index outlives the call that started it.
        let is_building = code == WriteInProgress
            && matches!(change, Change::Statement(Statement::CreateIndex { .. }));
        if code != OutcomeUnknown && !is_building {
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
                    matches!(&call.request, Request::Status { write_id: other, .. } if other == write_id)
                        && call.start.time_ms <= self.end.time_ms
                };
                require(self.calls.iter().any(is_fence), "no status call had fenced the write ID")
            }
            Conflict if self.can_abort_index_job(write_id, change) => require(
                commit.is_none_or(|commit| commit.version > *self.window.start()),
                "a write ID that committed before the call was not answered from the write-ID index",
            ),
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

    /// The job that builds an index is aborted by a status call with `cancel`, by a commit that
    /// replaces or alters its table, or by the purge of tombstones that it needs to catch up.
    fn can_abort_index_job(&self, write_id: &str, change: &Change) -> bool {
        let &Change::Statement(Statement::CreateIndex { table: table @ Table::Filler, .. }) =
            change
        else {
            return false;
        };
        let is_cancellation = |call: &Call| {
            matches!(&call.request, Request::Status { write_id: other, cancel: true } if other == write_id)
                && call.branch == self.branch
                && call.start.time_ms <= self.end.time_ms
        };
        let is_aborting_commit = |commit: Commit| {
            // A tombstone is kept until a version that precedes it expires.
            let mut earlier_versions = *self.window.start()..commit.version;
            self.get_committed_change(commit.call_index).is_some_and(|change| {
                can_replace_or_alter_table(change, table)
                    || (has_row_write(change, table)
                        && earlier_versions.any(|version| self.can_expire(self.branch, version)))
            })
        };
        let concurrent_versions = self.window.start() + 1..=*self.window.end();
        self.session.options.filler_count > MAX_INLINE_INDEX_ROWS
            && (self.calls.iter().any(is_cancellation)
                || self
                    .timelines
                    .list_commits(self.branch, concurrent_versions)
                    .any(is_aborting_commit))
    }

    fn can_refuse(&self, version: u64, change: &Change, code: ErrorCode) -> bool {
        let outcomes =
            self.timelines.list_outcomes(self.branch, *self.window.start()..=version, change);
        let refusals = Vec::from_iter(outcomes.into_iter().filter_map(Result::err));
        match (change, code) {
            _ if refusals.contains(&code) => true,
            (Change::Statement(_), LimitExceeded) => {
                self.measure_duration_ms() >= WRITE_QUERY_TIMEOUT_MS
            }
            (&Change::Revert { version, .. }, VersionExpired) => {
                self.can_expire(self.branch, version - 1) || self.can_expire(self.branch, version)
            }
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
            (Change::Load { .. }, ConstraintViolation) => !refusals.is_empty(),
            // A rewrite with equal values, a fork and a dropped tombstone all count as changes.
            (
                Change::Commit {
                    guard: Some(Guard::UnchangedSince { version: since, .. }), ..
                },
                Conflict,
            ) => version > *since,
            // A merge reports a dangling edge as a conflict, and gives up if its plan stays stale.
            (Change::Merge { .. } | Change::Revert { .. }, Conflict) => {
                !refusals.is_empty() || self.window.start() < self.window.end()
            }
            _ => false,
        }
    }

    /// A merge base outlasts the retention only while its branch exists, and it is the latest
    /// version of that branch that the source or the target has itself forked or merged.
    fn can_lose_base(&self, source: &str, source_version: u64, target_version: u64) -> bool {
        let timelines = self.timelines;
        let (Some(source), Some(target)) = (
            timelines.get_state(source, source_version),
            timelines.get_state(self.branch, target_version),
        ) else {
            return false;
        };
        let holders = [source, target].map(|state| self.find_latest_state(state));
        let is_kept = |base: &State| {
            self.find_latest_state(base).is_some()
                && holders.iter().flatten().any(|holder| holder.has_latest_source(base))
        };
        let common = intersect_ancestries(&source.ancestry, &target.ancestry);
        (timelines.find_merge_bases(&common).into_iter())
            .any(|base| !is_kept(base) && self.can_expire(base.incarnation.0, base.get_version()))
    }

    /// Returns the state of the incarnation of `state` when the call ended, unless it was deleted.
    fn find_latest_state(&self, state: &State) -> Option<&State> {
        let (branch, store) = (state.incarnation.0, &self.session.cluster.store);
        let is_published = |version: &u64| {
            store
                .get_publication_time_ms(branch, *version)
                .is_some_and(|time_ms| time_ms <= self.end.time_ms)
        };
        let version = (state.get_version()..).take_while(is_published).last()?;
        self.timelines
            .get_state(branch, version)
            .filter(|latest| latest.incarnation == state.incarnation)
    }
}

/// Returns whether a commit of `change` can drop `table`, replace its rows or alter its columns.
fn can_replace_or_alter_table(change: &Change, table: Table) -> bool {
    match change {
        Change::Restore { .. } | Change::Merge { .. } | Change::Revert { .. } | Change::Delete => {
            true
        }
        Change::Load { mode, .. } => {
            *mode == LoadMode::Replace && matches!(table, Table::Account | Table::Link)
        }
        Change::Commit { steps, .. } => table == Table::Note && steps.contains(&Step::DropNotes),
        Change::Statement(
            Statement::AddColumn { table: altered, .. }
            | Statement::DropColumn { table: altered, .. }
            | Statement::RenameColumn { table: altered, .. },
        ) => *altered == table,
        Change::Statement(_) | Change::CreateTables | Change::Fork { .. } => false,
    }
}

/// Returns whether `change` has a [`Step::Fill`] or a [`Step::WriteRow`] on `table`.
fn has_row_write(change: &Change, table: Table) -> bool {
    let is_row_write = |step: &Step| match *step {
        Step::Fill { .. } => table == Table::Filler,
        Step::WriteRow { table: written, .. } => written == table,
        _ => false,
    };
    matches!(change, Change::Commit { steps, .. } if steps.iter().any(is_row_write))
}
