//! The k-way merge behind scans and compaction.

use std::task::{Context, Poll};

use zograph_store::StoreError;

use super::Cursor;
use crate::entry::RowRef;
use crate::{Layer, Result};

/// A seek costs a request and the read-ahead, so fewer blocks of tombstones are read instead.
const MIN_SKIPPED_BLOCK_COUNT: usize = 16;

/// Yields each key once, with the row of the first cursor that has it.
pub(crate) struct Merger {
    cursors: Vec<Cursor>,
    /// Indexes of the cursors that are on a row, sorted by key and index, descending.
    positioned: Vec<usize>,
    /// Indexes of the cursors that must advance before the next row is known.
    advancing: Vec<usize>,
    error: Option<StoreError>,
}

impl Merger {
    pub(crate) fn new(cursors: Vec<Cursor>) -> Self {
        let positioned = Vec::with_capacity(cursors.len());
        Self { advancing: (0..cursors.len()).collect(), positioned, cursors, error: None }
    }

    /// The layers that may have rows in the range of the cursors.
    pub(super) fn list_layers(&self) -> Vec<Layer> {
        self.cursors.iter().filter_map(Cursor::get_layer).collect()
    }

    /// Returns a distant key before which no cursor has a value, not even a hidden one. Requires a
    /// current row.
    pub(super) fn find_tombstone_end(&self) -> Option<Vec<u8>> {
        let winner = &self.cursors[*self.positioned.last()?];
        let min_end = winner.find_key_after_tombstone_blocks(MIN_SKIPPED_BLOCK_COUNT)?;
        let ends = self.positioned.iter().map(|&index| self.cursors[index].find_tombstone_end());
        ends.min().filter(|end| *end >= min_end)
    }

    /// The current row; the same one until [`consume_row`](Self::consume_row) is called. Every
    /// cursor that has to advance is polled, so their reads overlap.
    #[inline]
    pub(crate) fn poll_row(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<RowRef<'_>>>> {
        if !self.advancing.is_empty() {
            self.advance_cursors(context);
        }
        let Self { cursors, positioned, advancing, error } = self;
        match error {
            Some(error) => Poll::Ready(Err(error.clone())),
            None if !advancing.is_empty() => Poll::Pending,
            None => Poll::Ready(Ok(positioned.last().map(|&index| cursors[index].get_row()))),
        }
    }

    /// Separate from `poll_row`, which is inlined so that its large result stays in registers.
    fn advance_cursors(&mut self, context: &mut Context<'_>) {
        let Self { cursors, positioned, advancing, error } = self;
        advancing.retain(|&index| {
            match cursors[index].poll_advance(context) {
                Poll::Pending => return true,
                Poll::Ready(Ok(true)) => insert_cursor(positioned, cursors, index),
                Poll::Ready(Ok(false)) => {}
                Poll::Ready(Err(cause)) => *error = Some(cause),
            }
            false
        });
    }

    /// Moves past the current row and the rows that it hides. Reads nothing, so that a scan that
    /// stops here does not load the next block.
    #[inline]
    pub(crate) fn consume_row(&mut self) {
        let Self { cursors, positioned, advancing, .. } = self;
        let Some(winner) = positioned.pop() else { return };
        let key = cursors[winner].get_key();
        while let Some(hidden) = positioned.pop_if(|it| cursors[*it].get_key() == key) {
            advancing.push(hidden);
        }
        if cursors[winner].advance_in_memory() {
            insert_cursor(positioned, cursors, winner);
        } else {
            advancing.push(winner);
        }
    }
}

#[inline]
fn insert_cursor(positioned: &mut Vec<usize>, cursors: &[Cursor], index: usize) {
    let sort_key = (cursors[index].get_key(), index);
    let is_later = |&other: &usize| (cursors[other].get_key(), other) > sort_key;
    // Consecutive rows usually come from the same, largest, layer: one comparison.
    match positioned.split_last() {
        Some((last, rest)) if !is_later(last) => {
            positioned.insert(rest.partition_point(is_later), index);
        }
        _ => positioned.push(index),
    }
}
