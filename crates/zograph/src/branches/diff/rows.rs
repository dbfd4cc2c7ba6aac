//! Reads the old and the new rows of ascending keys, ahead of their consumer.

use std::{collections::VecDeque, sync::Arc};

use bytes::Bytes;
use zograph_commit::Result;
use zograph_graph::run_concurrently;
use zograph_store::{Task, boxed_future};
use zograph_table::MAX_BATCH_BYTES;

use super::TablePair;
use crate::branches::{
    PAGE_KEY_COUNT,
    candidates::{KeyPage, KeyScanner},
};

const MIN_PAGE_KEY_COUNT: usize = 16;
const MAX_PAGE_KEY_COUNT: usize = 8_192;
const MAX_PENDING_PAGE_COUNT: usize = 8;
/// Fewer keys are not worth a task.
const MIN_JOINED_KEY_COUNT: usize = 128;
/// Larger rows are looked up, which reserves their memory.
const MAX_JOINED_ROW_BYTES: usize = 4_096;

type Values = Vec<Option<Bytes>>;

struct PendingPage {
    page: KeyPage,
    /// For each side that has the table. `None` if the rows are looked up when they are needed.
    reads: Option<[Option<Task<Result<Values>>>; 2]>,
}

/// Reads the rows of one table.
pub(super) struct PairReader<'a> {
    pair: &'a TablePair<'a>,
    keys: KeyScanner,
    /// Many keys may be unchanged, so the pages do not shrink to the last missing rows.
    min_key_count: usize,
    pending_pages: VecDeque<PendingPage>,
}

impl<'a> PairReader<'a> {
    pub(super) fn new(pair: &'a TablePair<'a>, keys: KeyScanner, row_count: usize) -> Self {
        let min_key_count = row_count.clamp(MIN_PAGE_KEY_COUNT, PAGE_KEY_COUNT);
        Self { pair, keys, min_key_count, pending_pages: VecDeque::new() }
    }

    /// Returns the next keys with their encoded rows, or `None` at the end. The caller expects to
    /// need `row_count` more rows, so a short diff does not pay for the reads of a long one.
    #[boxed_future]
    pub(super) async fn read_page(
        &mut self,
        row_count: usize,
    ) -> Result<Option<(KeyPage, Vec<[Option<Bytes>; 2]>)>> {
        let (pair, tables) = (self.pair, self.pair.list_table_states());
        while let Some(key_count) = self.count_next_keys(row_count)
            && let Some(page) = self.keys.read_batch(key_count, &tables).await?
        {
            let is_joined = page.keys.len() >= MIN_JOINED_KEY_COUNT
                && page.row_bytes <= page.keys.len() * MAX_JOINED_ROW_BYTES;
            let reads = pair.find_stored_states().filter(|_| is_joined).map(|states| {
                let keys = Arc::from(&page.keys[..]);
                [0, 1].map(|side| Some(states[side].start_read(pair.sides[side]?.id, &keys)))
            });
            self.pending_pages.push_back(PendingPage { page, reads });
        }
        let Some(PendingPage { page, reads }) = self.pending_pages.pop_front() else {
            return Ok(None);
        };
        let keys = &page.keys;
        let values = match reads {
            Some([old, new]) => {
                let finish_read = |read: Option<Task<Result<Values>>>| async move {
                    let Some(read) = read else { return Ok(vec![None; keys.len()]) };
                    read.await
                };
                let (old, new) = (finish_read(old).await?, finish_read(new).await?);
                old.into_iter().zip(new).map(Into::into).collect()
            }
            None => run_concurrently((0..keys.len()).map(|it| pair.read_values(&keys[it]))).await?,
        };
        Ok(Some((page, values)))
    }

    /// Returns the length of the next page, or `None` if enough pages are pending.
    fn count_next_keys(&self, row_count: usize) -> Option<usize> {
        let pages = || self.pending_pages.iter().map(|pending| &pending.page);
        let key_count: usize = pages().map(|page| page.keys.len()).sum();
        let reads_ahead = self.pending_pages.back().is_none_or(|last| {
            last.reads.is_some()
                && key_count < row_count
                && self.pending_pages.len() < MAX_PENDING_PAGE_COUNT
                && pages().map(|page| page.row_bytes).sum::<usize>() < MAX_BATCH_BYTES / 2
        });
        let missing_count = row_count.saturating_sub(key_count);
        reads_ahead.then(|| missing_count.clamp(self.min_key_count, MAX_PAGE_KEY_COUNT))
    }
}
