//! The change feed: every commit of a branch once, in order.

use std::{pin::pin, time::Duration};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use zograph_commit::{Commit, Error, ErrorCode, Result};
use zograph_graph::Direction;
use zograph_store::{Phase, wait_in_phase};

use super::{
    ChangesRequest, ChangesResponse, FeedCommit,
    candidates::KeyScanner,
    diff::{DiffPosition, DiffReader, PageBudget, StatePair},
    state::State,
};
use crate::{
    Database,
    cursor::{decode_cursor, encode_cursor},
    history::{Revision, describe_commit},
    limits::{DEFAULT_ROW_PAGE_LENGTH, resolve_page_length},
    response_memory::ResponseReservation,
};

/// The longest wait of a long poll, which leaves time to answer before a proxy's 30 s timeout.
const MAX_WAIT_S: u64 = 20;
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The most commits that one page reads.
const MAX_COMMIT_COUNT: usize = 1_000;

#[derive(Default, Serialize, Deserialize)]
struct FeedPosition {
    /// The last commit that has been returned completely.
    version: u64,
    /// The part of the next commit that has been returned.
    partial: Option<DiffPosition>,
    /// Whether `version` deleted the branch. The cursor does not continue into a new branch of
    /// the same name.
    is_deleted: bool,
}

impl Database {
    /// Returns the next page of a branch's changes, and waits up to `wait_s` if there is none.
    pub async fn get_changes(&self, request: ChangesRequest) -> Result<ChangesResponse> {
        self.node().retry_read(|| self.read_feed_page(&request)).await
    }

    async fn read_feed_page(&self, request: &ChangesRequest) -> Result<ChangesResponse> {
        let limit = resolve_page_length(request.limit, DEFAULT_ROW_PAGE_LENGTH)?;
        let budget = &mut PageBudget::new(limit);
        let deadline = Instant::now() + Duration::from_secs(request.wait_s.min(MAX_WAIT_S));
        let subject = request.table.as_ref().map(|table| format!("changes of {table}"));
        let subject = subject.as_deref().unwrap_or("changes");
        let scope = self.create_cursor_scope((subject, &request.branch)).await?;
        let mut position = match decode_cursor(&scope, request.cursor.as_deref())? {
            Some(position) => position,
            None => self.find_feed_start(request).await?,
        };
        if position.is_deleted {
            let message =
                format!("branch {:?} was deleted at version {}", request.branch, position.version);
            return Err(Error::new(ErrorCode::NotFound, message));
        }
        let branch = self.get_branch(&request.branch)?;
        let mut commits = loop {
            let commits =
                branch.read_commits(position.version, limit.min(MAX_COMMIT_COUNT)).await?;
            if !commits.is_empty() || Instant::now() >= deadline {
                break commits;
            }
            wait_in_phase(Phase::Idle, pin!(sleep(POLL_INTERVAL))).await;
        };
        // The entries share the buffers of the log, and the page reads its rows from snapshots.
        let mut key_bytes = 0;
        for entry in commits.iter_mut().flat_map(|it| &mut it.changes).flat_map(|it| &mut it.1) {
            (entry.key, entry.value) = (Bytes::copy_from_slice(&entry.key), None);
            key_bytes += size_of_val(entry) + entry.key.len();
        }
        ResponseReservation::default().reserve_total(key_bytes)?;
        let mut response = ChangesResponse {
            changes: Vec::new(),
            commits: Vec::new(),
            next_cursor: String::new(),
        };
        for commit in commits {
            self.read_commit_changes(request, commit, &mut position, budget, &mut response).await?;
            if position.is_deleted || budget.is_exhausted() {
                break;
            }
        }
        Ok(ChangesResponse { next_cursor: encode_cursor(&scope, &position), ..response })
    }

    async fn find_feed_start(&self, request: &ChangesRequest) -> Result<FeedPosition> {
        let ChangesRequest { branch, after_version, table, .. } = request;
        let latest = self.open_state(branch, None).await?;
        let version = after_version.unwrap_or(latest.lineage.created_version);
        if version > latest.revision.version {
            let message =
                format!("`after_version` is {version}, but the latest is {}", latest.revision);
            return Err(Error::new(ErrorCode::NotFound, message));
        }
        // A mistyped name would otherwise give an empty feed.
        if let Some(name) = table.as_ref().filter(|name| latest.schema.find_table(name).is_none()) {
            let start_version = version.max(latest.lineage.created_version);
            self.open_state(branch, Some(start_version)).await?.schema.get_table(name)?;
        }
        Ok(FeedPosition { version, ..FeedPosition::default() })
    }

    /// Adds to `response` as much of `commit` as `budget` allows, and advances `position`.
    async fn read_commit_changes(
        &self,
        request: &ChangesRequest,
        commit: Commit,
        position: &mut FeedPosition,
        budget: &mut PageBudget,
        response: &mut ChangesResponse,
    ) -> Result<()> {
        let (branch, version) = (request.branch.as_str(), commit.entry.version);
        let open = |version, is_live| async move {
            let revision = Revision { branch: branch.to_owned(), version };
            if is_live {
                self.open_revision(&revision).await
            } else {
                Ok(State::create_empty(self, revision))
            }
        };
        let old = open(version - 1, commit.liveness != Some(true)).await?;
        let new = open(version, commit.liveness != Some(false)).await?;
        let states = StatePair { old: &old, new: &new };
        let mut pairs = states.list_table_pairs();
        if let Some(name) = &request.table {
            pairs.retain(|pair| pair.sides.iter().flatten().any(|table| &table.name == name));
        }
        let (schema_changes, index_changes) = states.list_schema_changes(&pairs)?;
        let find_entries = |table: zograph_graph::TableId| {
            commit.changes.iter().find(|(tree, _)| *tree == table.get_tree(Direction::Outgoing))
        };
        let mut reader = DiffReader {
            budget,
            is_summary: false,
            changes: &mut response.changes,
            counts: Vec::new(),
        };
        let start = position.partial.take();
        if commit.liveness == Some(false) {
            position.is_deleted = true;
        } else if commit.bulk_edits.is_empty() {
            pairs.retain(|pair| pair.needs_scan || find_entries(pair.table.id).is_some());
            let scan_keys = |table, after: Option<&[u8]>| {
                let keys = find_entries(table)
                    .into_iter()
                    .flat_map(|(_, entries)| entries)
                    .map(|entry| &entry.key);
                KeyScanner::from_keys(
                    keys.filter(|key| after.is_none_or(|after| &key[..] > after)).cloned(),
                )
            };
            position.partial = reader.read_tables(&pairs, start.as_ref(), scan_keys).await?;
        } else if !pairs.is_empty() {
            let path = self.find_change_path(&old, &new).await?;
            let scan_keys = |table, after: Option<&[u8]>| path.scan_candidates(table, after);
            position.partial = reader.read_tables(&pairs, start.as_ref(), scan_keys).await?;
        }
        if position.partial.is_none() {
            position.version = version;
            let commit = describe_commit(branch, commit.entry)?;
            let commit = FeedCommit { commit, schema_changes, index_changes };
            // A definition has the defaults of its columns.
            budget.charge_bytes(serde_json::to_vec(&commit).map_or(0, |json| json.len()))?;
            response.commits.push(commit);
        }
        Ok(())
    }
}
