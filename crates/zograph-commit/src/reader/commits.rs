//! Reads what individual commits changed.

use zograph_table::{Entry, KeyRange, TreeId};

use super::Reader;
use crate::Result;
use crate::format::{BulkEdit, Edit, LOG_TREE, LogEntry, Record, is_system_tree};

/// One commit and its changes to user trees.
#[derive(Clone, Debug)]
pub struct Commit {
    pub entry: LogEntry,
    /// Present if the commit created the branch (true) or deleted it with all its trees (false).
    pub liveness: Option<bool>,
    /// In order, and applied before `changes`.
    pub bulk_edits: Vec<BulkEdit>,
    /// The written and deleted keys of each tree, in key order.
    pub changes: Vec<(TreeId, Vec<Entry>)>,
}

impl Commit {
    fn from_record(entry: LogEntry, record: &Record) -> Result<Self> {
        let version = entry.version;
        let mut commit =
            Self { entry, liveness: None, bulk_edits: Vec::new(), changes: Vec::new() };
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
    pub(crate) async fn fetch_commits(
        &self,
        after_version: u64,
        limit: usize,
    ) -> Result<Vec<Commit>> {
        let latest = self.view.read_latest_state().await?;
        let last_version =
            after_version.saturating_add(limit as u64).min(latest.snapshot.version());
        if last_version <= after_version {
            return Ok(Vec::new());
        }
        if after_version < latest.snapshot.control().bounds.min_version {
            return Err(self.create_expired_error(&latest, after_version));
        }
        let keys = KeyRange { start: LogEntry::encode_key(last_version), end: None };
        let entry_count = (last_version - after_version) as usize;
        let (mut entries, range) = futures::try_join!(
            latest.snapshot.scan_rows::<LogEntry>(LOG_TREE, keys, entry_count),
            self.locate_range(&latest, after_version + 1, 0),
        )?;
        entries.retain(|entry| entry.position <= range.last_position);
        let (Some(newest), Some(oldest)) = (entries.first(), entries.last()) else {
            return Ok(Vec::new());
        };
        let batches =
            self.log.read_batches(&range.intents, oldest.position - 1, newest.position).await?;
        let mut commits = Vec::with_capacity(entries.len());
        for (position, record) in batches.iter().flat_map(|batch| batch.list_records_after(0)) {
            if let Some(entry) = entries.pop_if(|entry| entry.position == position) {
                commits.push(Commit::from_record(entry, record)?);
            }
        }
        Ok(commits)
    }
}
