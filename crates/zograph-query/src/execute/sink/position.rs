//! Starts a streamed run at a [`Checkpoint`], and finds the checkpoints among its rows.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;

use crate::checkpoint::{Checkpoint, SourceRow, create_checkpoint_error};
use crate::error::Result;
use crate::execute::{Execution, Row};
use crate::plan::source::Source;
use crate::plan::{KeyAccess, Slot};
use crate::value::Value;

/// What the workers of a streamed run share.
pub(super) struct StreamPosition {
    pub(super) start: Option<Checkpoint>,
    /// The alternative that the source of the current branch has chosen.
    pub(super) alternative: AtomicUsize,
}

/// Where a scan of one table starts.
pub(in crate::execute) enum ScanStart<'a> {
    FirstRow,
    Key(&'a Bytes),
    End,
}

impl<'a> Execution<'a> {
    /// Returns the position at which this run starts, if that is in the branch at `branch_index`.
    fn find_start(self, branch_index: Option<usize>) -> Option<&'a Checkpoint> {
        self.get_start().filter(|it| Some(it.branch_index) == branch_index)
    }

    /// Returns the position at which this run starts, unless that is the first row.
    pub(in crate::execute) fn get_start(self) -> Option<&'a Checkpoint> {
        self.state.sink.as_ref()?.position.start.as_ref()
    }

    /// Returns the `SKIP` or `LIMIT` at `index` in the plan's row counts, as of the start of this run.
    pub(in crate::execute) fn get_row_count(self, index: usize) -> usize {
        let row_count = self.row_counts[index];
        match self.get_start().and_then(|it| Some((it, it.get_source(self.plan).ok()?))) {
            Some((_, source)) if source.skip == Some(index) => 0,
            Some((start, source)) if source.limit == Some(index) => {
                row_count.saturating_sub(start.branch_row_count as usize)
            }
            _ => row_count,
        }
    }

    pub(in crate::execute) fn get_scan_start(self, access: &KeyAccess) -> ScanStart<'a> {
        match self.find_start(access.source_branch).map(|it| &it.source_row) {
            Some(SourceRow(table, key)) if *table == access.table as u64 => ScanStart::Key(key),
            Some(SourceRow(table, _)) if *table > access.table as u64 => ScanStart::End,
            _ => ScanStart::FirstRow,
        }
    }

    /// If the `UNWIND` of `slot` is the source of a stream, returns the slot for the index in its
    /// list, and the first index.
    pub(in crate::execute) fn find_unwind_start(self, slot: Slot) -> Option<(Slot, usize)> {
        self.state.sink.as_ref()?;
        self.plan.query.branches.iter().enumerate().find_map(|(index, branch)| {
            let source = branch.source.as_ref().filter(|it| it.unwound_slot == Some(slot))?;
            let start = self.find_start(Some(index));
            Some((source.slots[0], start.map_or(0, |it| it.source_row.0 as usize)))
        })
    }

    /// Returns the alternative that a choice must take. `source_branch` is that of its first scans.
    /// A new count of their rows would omit those before the start.
    pub(in crate::execute) fn find_earlier_choice(
        self,
        source_branch: Option<usize>,
    ) -> Option<usize> {
        self.find_start(source_branch).map(|it| it.alternative)
    }

    pub(in crate::execute) fn record_choice(
        self,
        source_branch: Option<usize>,
        alternative: usize,
    ) {
        if let Some((sink, _)) = self.state.sink.as_ref().zip(source_branch) {
            sink.position.alternative.store(alternative, Relaxed);
        }
    }

    fn get_alternative(self, branch_index: usize, source: &Source) -> usize {
        match (self.find_start(Some(branch_index)), &self.state.sink) {
            (Some(start), _) => start.alternative,
            (None, Some(it)) if source.slots.len() > 1 => it.position.alternative.load(Relaxed),
            _ => 0,
        }
    }

    /// Returns the row of the source that has produced `row`, if this run is a stream.
    pub(in crate::execute) fn find_source_row(
        self,
        branch_index: usize,
        row: &Row,
    ) -> Option<SourceRow> {
        self.state.sink.as_ref()?;
        let source = self.plan.query.branches[branch_index].source.as_ref()?;
        match &row[source.slots[self.get_alternative(branch_index, source)]] {
            Value::Integer(index) => Some(SourceRow(*index as u64, Bytes::new())),
            value => {
                value.as_entity().map(|it| SourceRow(it.table.position as u64, it.key.clone()))
            }
        }
    }
}

/// Follows the rows of one branch, and has the last checkpoint among them.
pub(in crate::execute) struct CheckpointTracker<'a> {
    execution: Execution<'a>,
    branch_index: usize,
    /// The rows of the earlier branches.
    preceding_row_count: u64,
    branch_row_count: u64,
    source_row: Option<SourceRow>,
    /// The value of `branch_row_count` at the last change of `source_row`. The first row of a run is
    /// no change, since `SKIP` may have dropped other rows of its source row.
    change_row_count: Option<u64>,
}

impl<'a> CheckpointTracker<'a> {
    /// `row_count` is the number of rows of the result before the next one.
    pub(in crate::execute) fn new(
        execution: Execution<'a>,
        branch_index: usize,
        row_count: u64,
    ) -> Self {
        let start = execution.find_start(Some(branch_index));
        let branch_row_count = start.map_or(0, |it| it.branch_row_count);
        Self {
            execution,
            branch_index,
            preceding_row_count: row_count.wrapping_sub(branch_row_count),
            branch_row_count,
            source_row: None,
            change_row_count: None,
        }
    }

    pub(in crate::execute) fn add_row(&mut self, source_row: Option<SourceRow>) -> Result<()> {
        if self.source_row.is_none() {
            let start = self.execution.find_start(Some(self.branch_index));
            if start.is_some_and(|it| Some(&it.source_row) != source_row.as_ref()) {
                return Err(create_checkpoint_error());
            }
        } else if source_row != self.source_row {
            self.change_row_count = Some(self.branch_row_count);
        }
        self.source_row = source_row;
        self.branch_row_count = self.branch_row_count.wrapping_add(1);
        Ok(())
    }

    /// Returns the last checkpoint before a row that was added since the previous call.
    pub(in crate::execute) fn take_checkpoint(&mut self) -> Option<Checkpoint> {
        let (branch_row_count, branch_index) = (self.change_row_count.take()?, self.branch_index);
        let source = self.execution.plan.query.branches[branch_index].source.as_ref()?;
        Some(Checkpoint {
            row_count: self.preceding_row_count.wrapping_add(branch_row_count),
            start_time_ms: match self.execution.plan.allocator.has_clock_call {
                true => self.execution.state.start_time_ms,
                false => 0,
            },
            branch_index,
            branch_row_count,
            alternative: self.execution.get_alternative(branch_index, source),
            source_row: self.source_row.clone()?,
        })
    }
}
