//! The history of one row. The version stored with the row leads to its previous change, so the
//! cost depends on the row's changes, not on the length of the log.

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result};
use zograph_graph::{Direction, TableId};

use super::{
    RowHistoryEntry, RowHistoryRequest, RowHistoryResponse,
    diff::{PageBudget, TablePair},
    state::State,
};
use crate::{
    Database,
    cursor::{decode_cursor, encode_cursor},
    history::Revision,
    limits::{DEFAULT_LIST_PAGE_LENGTH, resolve_page_length},
};

/// The row, and the newest state whose changes to it have not been returned.
type HistoryPosition = (TableId, Bytes, Revision);

impl Database {
    /// Returns a page of the commits that changed one row, newest first. It is truncated at the
    /// first ancestor branch that this handle may not read, even one that a cursor names.
    pub async fn get_row_history(&self, request: RowHistoryRequest) -> Result<RowHistoryResponse> {
        self.node().retry_read(|| self.read_history_page(&request)).await
    }

    async fn read_history_page(&self, request: &RowHistoryRequest) -> Result<RowHistoryResponse> {
        let mut response =
            RowHistoryResponse { changes: Vec::new(), is_truncated: true, next_cursor: None };
        let mut budget =
            PageBudget::new(resolve_page_length(request.limit, DEFAULT_LIST_PAGE_LENGTH)?);
        let scope =
            ("row history", &request.branch, &request.table, request.key.to_json().to_string());
        let (table, key, mut state) =
            match decode_cursor::<HistoryPosition>(&scope, request.cursor.as_deref())? {
                Some((_, _, revision)) if !self.is_readable(&revision.branch) => {
                    return Ok(response);
                }
                Some((table, key, revision)) => (table, key, self.open_revision(&revision).await?),
                None => {
                    let state = self.open_state(&request.branch, request.version).await?;
                    let table = state.schema.get_table(&request.table)?;
                    (table.id, table.convert_key(request.key.clone())?, state)
                }
            };
        while self.is_readable(&state.revision.branch) {
            if budget.is_exhausted() {
                let next_cursor = Some(encode_cursor(&scope, &(table, key, state.revision)));
                return Ok(RowHistoryResponse { is_truncated: false, next_cursor, ..response });
            }
            match self.read_last_change(&state, table, &key, &mut budget).await {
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

    /// Finds the last commit up to `state` that may have written the row. Returns its change, if
    /// it made one, and the state before it.
    async fn read_last_change(
        &self,
        state: &State,
        table: TableId,
        key: &[u8],
        budget: &mut PageBudget,
    ) -> Result<Option<(Option<RowHistoryEntry>, State)>> {
        let (tree, branch) = (table.get_tree(Direction::Outgoing), &state.revision.branch);
        let cell = state.snapshot.get(tree, key).await?;
        let version =
            cell.map_or_else(|| state.snapshot.get_purged_version(tree), |cell| cell.version);
        let version = version.max(state.lineage.created_version).clamp(1, state.revision.version);
        let commit = self.read_commit_info(branch, version).await?;
        let Some(parent) = commit.get_parent(true) else { return Ok(None) };
        let revision = Revision { branch: branch.clone(), version };
        let (old, new) =
            futures::try_join!(self.open_revision(&parent), self.open_revision(&revision))?;
        let mut entry = None;
        if let Some(pair) = TablePair::find([&old, &new], table)
            && let Some(rows) = pair.read_change([&old, &new], key).await?
        {
            budget.charge(&rows);
            let change = pair.describe_change(version, key, rows)?;
            entry = Some(RowHistoryEntry { commit, before: change.before, after: change.after });
        }
        Ok(Some((entry, old)))
    }
}
