//! Row cursors over single layers.

use std::sync::Arc;
use std::task::{Context, Poll, ready};

use super::ReadPolicy;
use super::block_reader::{BlockReader, BlockRows, TombstoneBlocks};
use crate::entry::RowRef;
use crate::format::Block;
use crate::{Entry, KeyRange, Layer, Memtable, Result, Run, TableStore};

/// A memtable is read in batches that double between these numbers of keys.
const MIN_BATCH_KEYS: usize = 16;
const MAX_BATCH_KEYS: usize = 1024;
/// Holds a typical edge key without growing.
const INITIAL_KEY_CAPACITY: usize = 256;

/// A position in one layer. It has a row only after `poll_advance` returned true.
pub(crate) enum Cursor {
    Memory(MemoryCursor),
    Run(Box<RunCursor>),
}

pub(crate) struct MemoryCursor {
    memtable: Arc<Memtable>,
    max_version: u64,
    skip_up_to_version: Option<u64>,
    /// The part of the range after the current batch.
    remaining_range: Option<KeyRange>,
    batch_keys: usize,
    batch: Vec<Entry>,
    index: usize,
}

pub(crate) struct RunCursor {
    source: BlockSource,
    /// `rows.indexes.start` is the current row.
    rows: Option<BlockRows>,
    key: Vec<u8>,
}

#[expect(clippy::large_enum_variant, reason = "nearly every source is the large variant")]
enum BlockSource {
    Run(BlockReader),
    /// The only block, until it is taken.
    Listing(Option<Arc<Block>>),
}

impl Cursor {
    pub(super) fn from_listing(rows: Arc<Block>) -> Self {
        Self::from_blocks(BlockSource::Listing(Some(rows)))
    }

    fn from_blocks(source: BlockSource) -> Self {
        Self::Run(Box::new(RunCursor { source, rows: None, key: Vec::new() }))
    }

    pub(super) fn from_memtable(
        memtable: &Arc<Memtable>,
        range: &KeyRange,
        max_version: u64,
        policy: ReadPolicy,
    ) -> Self {
        Self::Memory(MemoryCursor {
            memtable: memtable.clone(),
            max_version,
            skip_up_to_version: policy.skip_up_to_version,
            remaining_range: Some(range.clone()),
            batch_keys: MIN_BATCH_KEYS,
            batch: Vec::new(),
            index: 0,
        })
    }

    /// `None` if `run` certainly has no row to return.
    pub(crate) fn from_run(
        tables: &TableStore,
        run: &Run,
        range: &KeyRange,
        policy: ReadPolicy,
    ) -> Option<Self> {
        let range = run.clip_range(range).filter(|_| !policy.can_skip(run.max_version()))?;
        let reader = BlockReader::new(tables.clone(), run.clone(), range, policy);
        Some(Self::from_blocks(BlockSource::Run(reader)))
    }

    /// Makes the cursor reserve its read-ahead, for a caller that has not.
    pub(super) fn with_reserved_read_ahead(mut self) -> Self {
        if let Self::Run(cursor) = &mut self
            && let BlockSource::Run(reader) = &mut cursor.source
        {
            reader.reserves_read_ahead = true;
        }
        self
    }

    /// `None` for a listing.
    pub(super) fn get_layer(&self) -> Option<Layer> {
        match self {
            Self::Memory(cursor) => Some(Layer::Memory(cursor.memtable.clone())),
            Self::Run(cursor) => match &cursor.source {
                BlockSource::Run(reader) => Some(Layer::Run(reader.run.clone())),
                BlockSource::Listing(_) => None,
            },
        }
    }

    /// Returns the last key of the block `block_count` after the current one, if the blocks between
    /// them and that block hold only tombstones.
    pub(super) fn find_key_after_tombstone_blocks(&self, block_count: usize) -> Option<Vec<u8>> {
        let Self::Run(cursor) = self else { return None };
        let TombstoneBlocks { index, blocks } =
            cursor.rows.as_ref()?.following_tombstones.as_ref()?;
        let mut key = Vec::new();
        index.block_keys.read_key(blocks.clone().nth(block_count - 1)?, &mut key);
        Some(key)
    }

    /// Returns a key before which the remaining entries are all tombstones. Reads nothing.
    pub(super) fn find_tombstone_end(&self) -> Vec<u8> {
        let cursor = match self {
            Self::Memory(MemoryCursor { batch, index, .. }) => {
                let row = batch[*index..].iter().find(|entry| entry.value.is_some());
                return row.unwrap_or(&batch[batch.len() - 1]).key.to_vec();
            }
            Self::Run(cursor) => cursor,
        };
        let mut key = Vec::new();
        if let Some(BlockRows { block, indexes, following_tombstones, .. }) = &cursor.rows {
            let row_index = indexes.clone().find(|&index| block.get_value(index).is_some());
            match (row_index, following_tombstones) {
                (None, Some(it)) => it.index.block_keys.read_key(it.blocks.end - 1, &mut key),
                _ => block.keys.read_key(row_index.unwrap_or(indexes.end - 1), &mut key),
            }
        }
        key
    }

    /// Moves to the next row; false at the end. Must not be called after the end or an error.
    pub(super) fn poll_advance(&mut self, context: &mut Context<'_>) -> Poll<Result<bool>> {
        match self {
            Self::Memory(cursor) => Poll::Ready(Ok(cursor.advance())),
            Self::Run(cursor) => cursor.poll_advance(context),
        }
    }

    /// Moves to the next row of the current block or batch; false, without moving, if it has none.
    #[inline]
    pub(super) fn advance_in_memory(&mut self) -> bool {
        match self {
            Self::Memory(cursor) => {
                let has_next = cursor.index + 1 < cursor.batch.len();
                cursor.index += usize::from(has_next);
                has_next
            }
            Self::Run(cursor) => cursor.advance_in_block(),
        }
    }

    #[inline]
    pub(super) fn get_key(&self) -> &[u8] {
        match self {
            Self::Memory(cursor) => &cursor.batch[cursor.index].key,
            Self::Run(cursor) => &cursor.key,
        }
    }

    #[inline]
    pub(super) fn get_row(&self) -> RowRef<'_> {
        match self {
            Self::Memory(cursor) => cursor.batch[cursor.index].as_row(),
            Self::Run(cursor) => {
                let (value, version) = cursor.rows.as_ref().map_or((None, 0), |rows| {
                    let BlockRows { block, indexes, version, .. } = rows;
                    let version = version.unwrap_or_else(|| block.get_version(indexes.start));
                    (block.get_value(indexes.start), version)
                });
                RowRef { key: &cursor.key, value, version }
            }
        }
    }
}

impl MemoryCursor {
    fn advance(&mut self) -> bool {
        self.index += 1;
        while self.index >= self.batch.len() {
            let Some(range) = self.remaining_range.take() else { return false };
            let Self { memtable, max_version, skip_up_to_version, .. } = self;
            self.index = 0;
            if let Some(after_version) = *skip_up_to_version {
                self.batch = memtable.read_changes(&range, after_version, *max_version);
            } else {
                let (batch, next_key) = memtable.read_range(&range, *max_version, self.batch_keys);
                self.batch = batch;
                self.remaining_range = next_key.map(|start| KeyRange { start, ..range });
                self.batch_keys = (2 * self.batch_keys).min(MAX_BATCH_KEYS);
            }
        }
        true
    }
}

impl BlockSource {
    fn poll_block(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<BlockRows>>> {
        match self {
            Self::Run(reader) => reader.poll_block(context),
            Self::Listing(block) => Poll::Ready(Ok(block.take().map(BlockRows::from_block))),
        }
    }
}

impl RunCursor {
    #[inline]
    fn advance_in_block(&mut self) -> bool {
        let Some(rows) = self.rows.as_mut().filter(|rows| rows.indexes.len() > 1) else {
            return false;
        };
        rows.indexes.start += 1;
        rows.block.keys.advance_key(rows.indexes.start, &mut self.key);
        true
    }

    fn poll_advance(&mut self, context: &mut Context<'_>) -> Poll<Result<bool>> {
        if self.advance_in_block() {
            return Poll::Ready(Ok(true));
        }
        self.rows = None;
        while let Some(rows) = ready!(self.source.poll_block(context))? {
            if !rows.indexes.is_empty() {
                self.key.reserve(INITIAL_KEY_CAPACITY.saturating_sub(self.key.len()));
                rows.block.keys.read_key(rows.indexes.start, &mut self.key);
                self.rows = Some(rows);
                break;
            }
        }
        Poll::Ready(Ok(self.rows.is_some()))
    }
}
