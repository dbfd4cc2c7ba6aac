//! Reads what individual commits changed.

use std::sync::Arc;

use zograph_table::{Entry, MAX_BATCH_BYTES, TreeId};

use super::Reader;
use super::history::LogRange;
use crate::Result;
use crate::format::{Batch, BulkEdit, Edit, LOG_TREE, LogEntry, Record, is_system_tree};
use crate::log::Published;

/// One commit and its changes to user trees.
#[derive(Clone, Debug)]
pub struct Commit {
    pub entry: LogEntry,
    /// The version of the checkpoint that the commit's state is reconstructed from.
    pub checkpoint_version: u64,
    /// Present if the commit created the branch (true) or deleted it with all its trees (false).
    pub liveness: Option<bool>,
    /// In order, and applied before `changes`.
    pub bulk_edits: Vec<BulkEdit>,
    /// The written and deleted keys of each tree, in key order.
    pub changes: Vec<(TreeId, Vec<Entry>)>,
}

impl Commit {
    fn from_record(entry: LogEntry, checkpoint_version: u64, record: &Record) -> Result<Self> {
        let version = entry.version;
        let mut commit = Self {
            entry,
            checkpoint_version,
            liveness: None,
            bulk_edits: Vec::new(),
            changes: Vec::new(),
        };
        for edit in &record.edits {
            match edit {
                Edit::Bulk(bulk) => commit.bulk_edits.push(bulk.clone()),
                Edit::SetLive(is_live) => commit.liveness = Some(*is_live),
                _ => {}
            }
        }
        for changes in record.changes.iter().filter(|changes| !is_system_tree(changes.tree)) {
            let mut entries = Vec::new();
            changes.visit_rows(|key, value| entries.push(Entry { key, value, version }))?;
            commit.changes.push((changes.tree, entries));
        }
        Ok(commit)
    }
}

impl Reader {
    pub(crate) async fn read_log_entry(
        &self,
        latest: Option<&Published>,
        version: u64,
    ) -> Result<LogEntry> {
        self.check_version(self.find_log_entry(latest, version).await?, version)
    }

    pub(crate) async fn find_log_entry(
        &self,
        latest: Option<&Published>,
        version: u64,
    ) -> Result<Option<LogEntry>> {
        let snapshot = match (self.find_commit_snapshot(version), latest) {
            (Some(snapshot), _) => snapshot,
            (None, Some(latest)) => latest.snapshot.clone(),
            (None, None) => self.read_state_with(version).await?.snapshot,
        };
        snapshot.get_row(LOG_TREE, &LogEntry::encode_key(version)).await
    }

    pub(crate) async fn fetch_commits(
        self: &Arc<Self>,
        after_version: u64,
        limit: usize,
        spans_checkpoints: bool,
    ) -> Result<Vec<Commit>> {
        let latest = self.view.read_latest_state().await?;
        let last_version =
            after_version.saturating_add(limit as u64).min(latest.snapshot.version());
        if last_version <= after_version {
            return Ok(Vec::new());
        }
        if after_version < latest.snapshot.get_control().bounds.min_version {
            return Err(self.create_expired_error(&latest, after_version));
        }
        let (mut commits, mut byte_count) = (Vec::<Commit>::new(), 0);
        let (mut version, mut key_count) = (after_version + 1, 0);
        while version <= last_version {
            let range = self.locate_range(&latest, version, 0).await?;
            if spans_checkpoints && range.last_version < last_version {
                self.start_prefetch(version, last_version);
            }
            let end_version = last_version.min(range.last_version);
            let (batches, mut position) =
                self.read_commit_batches(&latest, &range, version, end_version).await?;
            for batch in batches.iter() {
                for (record_position, record) in batch.list_records_after(position) {
                    position = record_position;
                    if record.commit.is_none() || version > end_version {
                        continue;
                    }
                    let entry = self.read_log_entry(Some(&latest), version).await?;
                    let entry = Some(entry).filter(|entry| entry.position == position);
                    let entry = self.check_version(entry, version)?;
                    let commit = Commit::from_record(entry, range.get_base_version(), record)?;
                    let row_count: usize = commit.changes.iter().map(|it| it.1.len()).sum();
                    byte_count += record.estimate_bytes() + row_count * size_of::<Entry>();
                    key_count += row_count;
                    commits.push(commit);
                    version += 1;
                }
            }
            self.check_version((version > end_version).then_some(()), version)?;
            // The rows of the commits hold the buffers of the range, which the cache may have evicted.
            if !spans_checkpoints
                || byte_count >= MAX_BATCH_BYTES
                || key_count >= limit
                || self.scope.context.history.find_batches(self.get_range_key(&range)).is_none()
            {
                break;
            }
        }
        Ok(commits)
    }

    /// Returns batches that hold the commits from `first_version` to `last_version` of `range`,
    /// and the position before the first.
    async fn read_commit_batches(
        &self,
        latest: &Published,
        range: &LogRange,
        first_version: u64,
        last_version: u64,
    ) -> Result<(Arc<[Batch]>, u64)> {
        // The reader of a commit needs its snapshot next, and one fetch serves both.
        let batches = match range.is_tail && self.is_commit_cached(first_version) {
            true => None,
            false => self.reconstruct_commit(range, first_version).await?,
        };
        let position = self.read_log_entry(Some(latest), first_version).await?.position - 1;
        if let Some(batches) = batches {
            return Ok((batches, position));
        }
        let last_position = self.read_log_entry(Some(latest), last_version).await?.position;
        Ok((self.log.read_batches(&range.intents, position, last_position).await?.into(), position))
    }
}
