//! The history of one row. The version stored with the row leads to its previous change, so the
//! cost depends on the changes of the row and of its table's definition, not on the length of the log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{CATALOG_TREE, ErrorCode, Result};
use zograph_graph::{Direction, Record, TableId};

use super::{
    RowHistoryEntry, RowHistoryRequest, RowHistoryResponse,
    diff::{PageBudget, StatePair, TablePair, estimate_read_length},
    state::State,
};
use crate::{
    CommitInfo, Database,
    cursor::{decode_cursor_with_commits, encode_cursor},
    history::{Revision, describe_commit},
    limits::{DEFAULT_LIST_PAGE_LENGTH, resolve_page_length},
};

/// The log is read ahead after every this many changes.
const PREFETCH_INTERVAL: u64 = 16;
/// If a row's changes are further apart on average, much of the log between them is not needed.
const MAX_PREFETCHED_VERSION_GAP: u64 = 128;

/// The row whose history is read, as one state knows it. Tables are followed as a diff pairs them.
#[derive(Serialize, Deserialize)]
struct TrackedRow {
    table: TableId,
    table_name: String,
    /// If false, `table` was created later, and the history continues in a dropped table.
    has_table: bool,
    key: Bytes,
}

impl TrackedRow {
    /// Returns whether `pair` is the row's table in the new state, or the drop that preceded it.
    fn is_in_pair(&self, pair: &TablePair<'_>, key: &Record) -> bool {
        let [old_id, new_id] = pair.sides.map(|table| Some(table?.id));
        if self.has_table {
            return new_id == Some(self.table);
        }
        pair.sides[0].filter(|_| old_id != new_id).is_some_and(|old| {
            let has_key = || old.convert_key(key.clone()).is_ok_and(|key| key == self.key);
            old.id == self.table || (old.name == self.table_name && has_key())
        })
    }

    /// Returns a version after which no commit up to `state` has changed the row.
    async fn find_change_version(&self, state: &State) -> Result<u64> {
        let (snapshot, tree) = (&state.snapshot, self.table.get_tree(Direction::Outgoing));
        let Some(table) = state.find_table(self.table).filter(|_| self.has_table) else {
            return Ok(snapshot.get_dropped_version());
        };
        let (cell, schema_version) =
            futures::join!(snapshot.get(tree, &self.key), table.read_definition_version(snapshot));
        let (cell, mut schema_version) = (cell?, schema_version?);
        // A schema change deletes a row only by giving the name of its table to another. Format 1
        // records no released names, and a restore replaces the whole catalog.
        if cell.as_ref().is_none_or(|cell| cell.value.is_none()) {
            let release_version = (table.read_release_version(snapshot).await?)
                .max(snapshot.get_dropped_version())
                .max(snapshot.get_purged_version(CATALOG_TREE));
            schema_version = schema_version.min(release_version);
        }
        let row_version =
            cell.map_or_else(|| snapshot.get_purged_version(tree), |cell| cell.version);
        Ok(row_version.max(schema_version))
    }
}

/// A commit, and the states before and after it.
struct HistoryStep {
    commit: CommitInfo,
    old: State,
    new: State,
}

impl Database {
    /// Returns a page of the commits that changed one row, newest first. It is truncated at the
    /// first ancestor branch that this handle may not read, even one that a cursor names.
    pub async fn get_row_history(&self, request: RowHistoryRequest) -> Result<RowHistoryResponse> {
        self.node().retry_read(|| self.read_history_page(&request)).await
    }

    async fn read_history_page(&self, request: &RowHistoryRequest) -> Result<RowHistoryResponse> {
        let mut response =
            RowHistoryResponse { changes: Vec::new(), is_truncated: true, next_cursor: None };
        let limit = resolve_page_length(request.limit, DEFAULT_LIST_PAGE_LENGTH)?;
        let mut budget = PageBudget::new(limit);
        let scope =
            ("row history", &request.branch, &request.table, request.key.to_json().to_string());
        let scope = self.create_cursor_scope(scope).await?;
        // The cursor names the newest state whose changes to the row have not been returned.
        let (mut row, mut state) = match decode_cursor_with_commits::<(TrackedRow, Revision)>(
            &scope,
            request.cursor.as_deref(),
        )? {
            Some(((_, revision), _)) if !self.is_readable(&revision.branch) => return Ok(response),
            Some(((row, revision), commits)) => {
                self.check_cursor_revision(&commits, &revision).await?;
                (row, self.open_requested_state(&revision.branch, Some(revision.version)).await?)
            }
            None => {
                let state = self.open_requested_state(&request.branch, request.version).await?;
                let table = state.schema.get_table(&request.table)?;
                let (table_name, key) =
                    (table.name.clone(), table.convert_key(request.key.clone())?);
                (TrackedRow { table: table.id, table_name, has_table: true, key }, state)
            }
        };
        let expected_count = estimate_read_length(limit, request.cursor.is_some());
        let (mut step_count, mut interval_start, mut is_dense) = (0, state.revision.clone(), false);
        while self.is_readable(&state.revision.branch) {
            if budget.is_exhausted() {
                let commits = self.read_cursor_revision(&state.revision).await?;
                let next_cursor = Some(encode_cursor(&scope, &(row, state.revision, commits)));
                return Ok(RowHistoryResponse { is_truncated: false, next_cursor, ..response });
            }
            if step_count > 0 && step_count % PREFETCH_INTERVAL == 0 {
                let start = std::mem::replace(&mut interval_start, state.revision.clone());
                let Revision { branch, version } = &state.revision;
                let gap = start.version.saturating_sub(*version).div_ceil(PREFETCH_INTERVAL);
                is_dense = start.branch == *branch && gap <= MAX_PREFETCHED_VERSION_GAP;
                if is_dense {
                    let distance = gap * expected_count.saturating_sub(step_count);
                    let last_version =
                        version.saturating_sub(distance).max(state.lineage.created_version);
                    self.get_branch(branch)?.prefetch_commits(*version, last_version);
                }
            }
            step_count += 1;
            let key = &request.key;
            match self.read_last_change(&state, &mut row, key, is_dense, &mut budget).await {
                Ok(Some((change, parent))) => {
                    response.changes.extend(change);
                    state = parent;
                }
                Ok(None) => return Ok(RowHistoryResponse { is_truncated: false, ..response }),
                Err(error) if error.code == ErrorCode::VersionExpired => break,
                Err(error) => return Err(error),
            }
        }

        Ok(response)
    }

    /// Finds the last commit up to `state` that may have changed `row`, and moves `row` before it.
    /// Returns its change, if it made one, and the state before it. `is_dense` says that the
    /// commits just before that one will probably be read too.
    async fn read_last_change(
        &self,
        state: &State,
        row: &mut TrackedRow,
        key: &Record,
        is_dense: bool,
        budget: &mut PageBudget,
    ) -> Result<Option<(Option<RowHistoryEntry>, State)>> {
        let version = row.find_change_version(state).await?;
        let Some(mut step) = self.open_history_step(state, version, is_dense).await? else {
            return Ok(None);
        };
        // A history continues under the name that its table was created with, so no step may skip
        // the creation.
        if let Some(table) = state.find_table(row.table).filter(|_| row.has_table)
            && step.new.find_table(row.table).is_none()
            && let version = table.read_definition_version(&state.snapshot).await?
            && version > step.new.revision.version
            && let Some(later_step) = self.open_history_step(state, version, false).await?
        {
            step = later_step;
        }
        let HistoryStep { commit, old, new } = step;
        let pairs = StatePair { old: &old, new: &new }.list_needed_pairs(|id| id == row.table);
        let mut entry = None;
        row.has_table &= new.find_table(row.table).is_some();
        if let Some(pair) = pairs.iter().find(|pair| row.is_in_pair(pair, key)) {
            let [old_value, new_value] = pair.read_values(&row.key).await?;
            // A table that replaced the dropped one has since been renamed, and has its own history.
            let new_value = new_value.filter(|_| row.has_table);
            if let Some(rows) = pair.decode_change(&row.key, [old_value, new_value])? {
                budget.charge(&rows)?;
                budget.charge_bytes(commit.estimate_bytes())?;
                let change = pair.describe_change(&row.key, rows)?;
                entry =
                    Some(RowHistoryEntry { commit, before: change.before, after: change.after });
            }
            let table = pair.sides[0].unwrap_or(pair.table);
            (row.table, row.table_name) = (table.id, table.name.clone());
            row.has_table = pair.sides[0].is_some();
        }
        Ok(Some((entry, old)))
    }

    /// Opens the commit `version` of the branch of `state`, or its creation if that is later.
    /// Returns `None` if the commit has no parent.
    async fn open_history_step(
        &self,
        state: &State,
        version: u64,
        is_dense: bool,
    ) -> Result<Option<HistoryStep>> {
        let branch = &state.revision.branch;
        let version = version.max(state.lineage.created_version).clamp(1, state.revision.version);
        let handle = self.get_branch(branch)?;
        let commit = describe_commit(branch, handle.read_log_entry(version).await?)?;
        let Some(parent) = commit.get_parent(true) else { return Ok(None) };
        if is_dense && parent.branch == *branch {
            // At a checkpoint this gives `parent` from memtables, not from runs that are not cached.
            handle.load_commit(parent.version).await?;
        }
        let revision = Revision { branch: branch.clone(), version };
        let (old, new) =
            futures::try_join!(self.open_revision(&parent), self.open_revision(&revision))?;
        self.check_ancestor(&new, &old).await?;
        Ok(Some(HistoryStep { commit, old, new }))
    }
}
