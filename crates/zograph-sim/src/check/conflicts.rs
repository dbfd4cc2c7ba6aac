//! The cases in which the manual allows a `conflict` that no serial execution has.

use std::ops::RangeInclusive;

use zograph::Error;

use super::outcomes::MAX_INLINE_INDEX_ROWS;
use super::promises::Checker;
use super::tables::TableState;
use crate::workload::{Call, Change, Guard, Request, Statement, Step, Table, Update};

/// The job of an update gives up when concurrent commits have invalidated this many attempts.
const UPDATE_ATTEMPT_COUNT: usize = 3;

/// A merge gives up when concurrent commits have made this many plans stale.
const MERGE_PLAN_COUNT: usize = 6;

impl Checker<'_> {
    /// Whether a cancellation, a deletion of the branch, concurrent commits or a collector may have
    /// ended `change`.
    pub(super) fn can_give_up(&self, write_id: &str, change: &Change, error: &Error) -> bool {
        let can_open_job = change.may_open_job() || self.can_be_update_job(change);
        let is_deletion = |version| self.timelines.get_state(self.branch, version).is_none();
        let is_deleted = self.list_concurrent_versions().any(is_deletion);
        if can_open_job && (is_deleted || self.is_cancelled(write_id)) {
            return true;
        }
        match *change {
            Change::Statement(Statement::CreateIndex { table, column }) => {
                table == Table::Filler
                    && self.session.options.filler_count > MAX_INLINE_INDEX_ROWS
                    && self.list_concurrent_versions().any(|version| {
                        self.is_changed(version, table, |it| it.schema.get_column(column).ok())
                    })
            }
            Change::Statement(statement) => can_open_job && self.can_abort_update(statement, error),
            Change::Load { .. } => self.list_concurrent_versions().any(|version| {
                [Table::Account, Table::Link].iter().any(|&it| self.can_abort_load(version, it))
            }),
            // A list of conflicts is never spurious.
            Change::Merge { .. } | Change::PartialMerge { .. } | Change::Revert { .. }
                if error.get_details()["conflicts"].is_array() =>
            {
                false
            }
            Change::Merge { .. } | Change::PartialMerge { .. } | Change::Revert { .. } => {
                self.list_concurrent_versions().count() >= MERGE_PLAN_COUNT
                    || self.has_outlasted_retention()
            }
            Change::Fork { .. } | Change::Restore { .. } => self.has_outlasted_retention(),
            _ => false,
        }
    }

    /// Whether `unchanged_since` may fail at `version` although the account has the same values.
    pub(super) fn can_fail_guard(&self, guard: &Guard, version: u64) -> bool {
        let &Guard::UnchangedSince { id, version: since } = guard else { return false };
        let tables = self.timelines.get_state(self.branch, version).map(|state| &state.tables);
        // The tombstone of an absent row may be gone.
        let is_absent = tables.is_some_and(|it| it.find_row(Table::Account, (id, 0)).is_none());
        (since + 1..=version).any(|version| {
            is_absent
                || self.can_rewrite_account(version, Some(id))
                || self.is_changed(version, Table::Account, |it| it.schema.columns.clone())
        })
    }

    fn list_concurrent_versions(&self) -> RangeInclusive<u64> {
        self.window.start() + 1..=*self.window.end()
    }

    /// Whether a status call with `cancel` may have taken effect during the call.
    fn is_cancelled(&self, write_id: &str) -> bool {
        let start_ms = self.calls[self.index].start.time_ms;
        let is_cancellation = |call: &Call| {
            matches!(&call.request, Request::Status { write_id: other, cancel: true } if other == write_id)
                && call.branch == self.branch
                && call.start.time_ms <= self.end.time_ms
                && !matches!(&call.outcome, Some((end, Ok(_))) if end.time_ms < start_ms)
        };
        self.calls.iter().any(is_cancellation)
    }

    fn has_outlasted_retention(&self) -> bool {
        let retention_s = self.session.options.retention_s;
        retention_s.is_some_and(|retention_s| self.measure_duration_ms() >= retention_s * 1000)
    }

    fn get_table(&self, version: u64, table: Table) -> Option<&TableState> {
        self.timelines.get_state(self.branch, version)?.tables.get(table).ok()
    }

    /// Returns `table` before and after the commit of `version`.
    fn get_transition(&self, version: u64, table: Table) -> [Option<&TableState>; 2] {
        [version - 1, version].map(|version| self.get_table(version, table))
    }

    /// Whether the commit of `version` changed the part of `table` that `select` returns.
    fn is_changed<T: PartialEq>(
        &self,
        version: u64,
        table: Table,
        select: impl Fn(&TableState) -> T,
    ) -> bool {
        let [old, new] = self.get_transition(version, table).map(|state| state.map(&select));
        old != new
    }

    fn find_change(&self, version: u64) -> Option<&Change> {
        self.get_committed_change(self.timelines.find_commit(self.branch, version)?.call_index)
    }

    /// Whether the commit of `version` may have installed other files, which writes all their rows.
    fn can_replace_files(&self, version: u64) -> bool {
        !matches!(self.find_change(version), Some(Change::Commit { .. } | Change::Statement(_)))
    }

    /// Whether the commit of `version` may have written the account `id`, or any, with equal values.
    fn can_rewrite_account(&self, version: u64, id: Option<i64>) -> bool {
        let is_write = |step: &Step| match *step {
            Step::UpsertAccount { id: written, .. }
            | Step::InsertAccount { id: written, .. }
            | Step::IncrementBalance { id: written, .. }
            | Step::SetValue { id: written, .. }
            | Step::DeleteAccount { id: written, .. } => id.is_none_or(|id| id == written),
            _ => false,
        };
        match self.find_change(version) {
            Some(Change::Commit { steps, .. }) => steps.iter().any(is_write),
            _ => self.can_replace_files(version),
        }
    }

    /// Each attempt of an update needs its own commit to the schema or to a table that it has read.
    /// If it changes each row from that row alone, the workload writes too few rows for that.
    fn can_abort_update(&self, statement: Statement, error: &Error) -> bool {
        let (is_row_local, tables): (_, &[_]) = match statement {
            Statement::Job(Update::IncrementByBalance { .. }) => (true, &[Table::Account]),
            Statement::Transfer { .. } | Statement::LabelByBalance { .. } => {
                (false, &[Table::Account])
            }
            _ => (false, &[Table::Account, Table::Link]),
        };
        let get_definition = |it: &TableState| (it.identities.clone(), it.schema.clone());
        let is_invalidation = |&version: &u64| {
            self.can_replace_files(version)
                || Table::ALL.iter().any(|&table| self.is_changed(version, table, get_definition))
                || !is_row_local
                    && (self.can_rewrite_account(version, None)
                        || tables
                            .iter()
                            .any(|&table| self.is_changed(version, table, |it| it.rows.clone())))
        };
        let named_table = &error.get_details()["table"];
        self.list_concurrent_versions().filter(is_invalidation).count() >= UPDATE_ATTEMPT_COUNT
            && (named_table.is_null() || tables.iter().any(|it| *named_table == format!("{it:?}")))
    }

    /// Whether the commit of `version` dropped `table`, added or dropped an index, brought back a
    /// column, or gave a column the name that another had earlier in the call.
    fn can_abort_load(&self, version: u64, table: Table) -> bool {
        let [Some(old), Some(new)] = self.get_transition(version, table) else { return true };
        let mut earlier_columns = (*self.window.start()..version)
            .filter_map(|version| self.get_table(version, table))
            .flat_map(|state| &state.schema.columns);
        let is_added =
            |id| new.schema.columns.contains_key(id) && !old.schema.columns.contains_key(id);
        // A load records a column as dropped if a restore has removed it since that load began.
        let list_versions_during_load = |version| {
            let call_index = self.timelines.find_commit(self.branch, version)?.call_index;
            matches!(self.get_committed_change(call_index)?, Change::Load { .. })
                .then(|| self.calls[call_index].start.version..version)
        };
        let state = self.timelines.get_state(self.branch, version);
        let loaded_columns = (state.map_or(version, |state| state.incarnation.1)..version)
            .filter_map(list_versions_during_load)
            .flatten()
            .filter_map(|version| self.get_table(version, table))
            .flat_map(|state| &state.schema.columns);
        !old.schema.indexes.keys().eq(new.schema.indexes.keys())
            || new.schema.columns.keys().any(|id| old.schema.dropped_columns.contains(id))
            || earlier_columns.clone().chain(loaded_columns).any(|(id, _)| is_added(id))
            || earlier_columns
                .any(|(id, name)| new.schema.get_column(name).is_ok_and(|it| it != *id))
    }
}
