//! Appends a record to a snapshot. On a committer this is the serial part of every commit.

use bytes::Bytes;
use zograph_table::{HashedRow, PREFETCH_ROW_COUNT, TreeId, prefetch_rows};

use super::{Layout, ReadSet, Snapshot};
use crate::Result;
use crate::format::{
    CommitInfo, LOG_TREE, LogEntry, LogState, Record, WRITE_ID_TREE, WriteRecord, encode_row,
};

/// The rows of one record, decoded and hashed, which needs no serial order.
#[derive(Default)]
pub(crate) struct PreparedRows {
    rows: Vec<HashedRow>,
    /// Consecutive parts of `rows`: the tree and the row count of each.
    parts: Vec<(TreeId, usize)>,
}

impl PreparedRows {
    pub(crate) fn from_record(record: &Record) -> Result<Self> {
        let mut rows = Vec::with_capacity(PREFETCH_ROW_COUNT);
        // A commit adds two parts when it is appended.
        let mut parts = Vec::with_capacity(record.changes.len() + 2);
        for changes in &record.changes {
            let start = rows.len();
            changes.visit_rows(|key, value| rows.push(HashedRow::new(key, value)))?;
            parts.push((changes.tree, rows.len() - start));
        }
        Ok(Self { rows, parts })
    }

    /// Whether appending the rows would change any of `reads`.
    pub(crate) fn affects_reads(&self, reads: &ReadSet) -> bool {
        let (get_write, mut end) = (|index: usize| self.rows[index].get_change(), 0);
        self.parts.iter().any(|&(tree, row_count)| {
            end += row_count;
            let reads = reads.get_tree_reads(tree);
            !reads.is_empty() && reads.is_affected_by_series(end - row_count..end, &get_write)
        })
    }

    /// Replaces the value of the row at `key` of `tree`. Returns false if there is no such row.
    pub(super) fn replace_value(&mut self, tree: TreeId, key: &Bytes, value: Bytes) -> bool {
        let trees = self.parts.iter().flat_map(|&(tree, count)| std::iter::repeat_n(tree, count));
        let mut rows = trees.zip(&mut self.rows);
        let row = rows.find(|(row_tree, row)| *row_tree == tree && row.get_change().0 == key);
        row.map(|(_, row)| *row = HashedRow::new(key.clone(), Some(value))).is_some()
    }

    /// Adds the rows of the write-ID index and of the commit log for the commit that led to `state`.
    fn index_commit(&mut self, commit: CommitInfo, state: &LogState) {
        let CommitInfo {
            write_id, digest, request_nonce, author, message, details, result, ..
        } = commit;
        let LogState { position, version, time_ms, .. } = *state;
        let mut push_row = |tree, key, value| {
            self.rows.push(HashedRow::new(key, Some(value)));
            self.parts.push((tree, 1));
        };
        let decision = WriteRecord::Committed { version, digest, request_nonce, result };
        push_row(WRITE_ID_TREE, Bytes::copy_from_slice(write_id.as_bytes()), encode_row(&decision));
        let entry = LogEntry { version, position, write_id, author, message, time_ms, details };
        push_row(LOG_TREE, LogEntry::encode_key(version), encode_row(&entry));
    }
}

impl Snapshot {
    /// Appends `record`. Clones share the memtables, so only one of them may ever append.
    pub(crate) fn apply(&mut self, record: &Record) -> Result<()> {
        self.apply_prepared(record, PreparedRows::from_record(record)?);
        Ok(())
    }

    /// Like [`apply`](Self::apply), with the `prepared` rows of `record`.
    pub(crate) fn apply_prepared(&mut self, record: &Record, mut prepared: PreparedRows) {
        self.state.advance(record);
        for edit in &record.edits {
            Layout::apply_edit(&mut self.layout, edit, &self.state);
        }
        if let Some(commit) = &record.commit {
            prepared.index_commit(commit.clone(), &self.state);
        }
        let parts = prepared.parts.into_iter().map(|(tree, row_count)| {
            let memtable = Layout::open_memtable(&mut self.layout, tree, &self.state);
            (tree, memtable, row_count)
        });
        let parts: Vec<_> = parts.collect();
        let mut memtables = (parts.iter())
            .flat_map(|(_, memtable, row_count)| std::iter::repeat_n(&**memtable, *row_count));
        let mut rows = prepared.rows.into_iter();
        // The number of `rows` that are prefetched and not yet inserted.
        let mut prefetched_count = 0;
        for (tree, memtable, row_count) in &parts {
            let mut remaining_count = *row_count;
            while remaining_count > 0 {
                if prefetched_count == 0 {
                    prefetched_count = rows.len().min(PREFETCH_ROW_COUNT);
                    let chunk = rows.as_slice()[..prefetched_count].iter().zip(&mut memtables);
                    prefetch_rows(chunk.map(|(row, memtable)| (memtable, row)));
                }
                let count = remaining_count.min(prefetched_count);
                memtable.insert_rows(rows.by_ref().take(count), self.get_stamp(*tree));
                remaining_count -= count;
                prefetched_count -= count;
            }
        }
    }
}
