//! The division of files into the units that members own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::FileId;
use crate::format::{BlockHandle, Extent, Fragment, FragmentIndex};

/// A chunk of filters has this fraction of the size of a chunk of blocks: one partition of the
/// default size, or many of the write-ID index.
const FILTER_CHUNK_DIVISOR: u64 = 8;

/// Adjacent whole extents of one file. What a member owns is a manifest, a small fragment, or some
/// blocks, some filters or the index of a larger one. A read may concern a part of that.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Chunk {
    pub file: FileId,
    start: u64,
    end: u64,
}

impl Chunk {
    pub(crate) fn new(file: FileId, range: Range<u64>) -> Self {
        Self { file, start: range.start, end: range.end }
    }

    /// Returns the bytes from the first of the ascending `extents` to the last.
    pub(crate) fn from_extents(file: FileId, extents: &[Extent]) -> Self {
        let start = extents.first().map_or(0, |it| it.offset);
        Self::new(file, start..extents.last().map_or(0, |it| it.get_range().end.max(start)))
    }

    pub(crate) fn get_range(&self) -> Range<u64> {
        self.start..self.end
    }

    pub(super) fn get_length(&self) -> u64 {
        self.end.saturating_sub(self.start)
    }

    /// Returns the key by which the members are ranked.
    pub(super) fn compute_hash(&self) -> u64 {
        xxh3_64_with_seed(&self.start.to_le_bytes(), self.file.nonce)
    }
}

impl Fragment {
    pub(crate) fn find_index_chunk(&self, chunk_bytes: u64) -> Chunk {
        self.create_chunk(self.index_extent.get_range(), chunk_bytes)
    }

    /// Returns the chunk that has the partition `filter`.
    pub(crate) fn find_filter_chunk(
        &self,
        index: &FragmentIndex,
        filter: &Extent,
        chunk_bytes: u64,
    ) -> Chunk {
        let interval_bytes = chunk_bytes.div_ceil(FILTER_CHUNK_DIVISOR);
        self.create_chunk(find_group(&index.filters, |it| it, filter, interval_bytes), chunk_bytes)
    }

    /// Returns the chunk that has `block`.
    pub(crate) fn find_block_chunk(
        &self,
        index: &FragmentIndex,
        block: &BlockHandle,
        chunk_bytes: u64,
    ) -> Chunk {
        let range = find_group(&index.blocks, |it| &it.extent, block, chunk_bytes);
        self.create_chunk(range, chunk_bytes)
    }

    /// Returns all chunks, the index first.
    pub(crate) fn list_chunks(&self, index: &FragmentIndex, chunk_bytes: u64) -> Vec<Chunk> {
        let mut chunks = vec![self.find_index_chunk(chunk_bytes)];
        chunks
            .extend(index.filters.iter().map(|it| self.find_filter_chunk(index, it, chunk_bytes)));
        chunks.extend(index.blocks.iter().map(|it| self.find_block_chunk(index, it, chunk_bytes)));
        chunks.dedup();
        chunks
    }

    fn create_chunk(&self, range: Range<u64>, chunk_bytes: u64) -> Chunk {
        let is_small = self.get_stored_bytes() <= chunk_bytes;
        let whole_range = self.offset..self.index_extent.get_range().end;
        Chunk::new(self.file, if is_small { whole_range } else { range })
    }
}

/// Returns the bytes of those ascending `items` that start in the same interval of `interval_bytes`
/// as `item`.
fn find_group<T>(
    items: &[T],
    get_extent: impl Fn(&T) -> &Extent,
    item: &T,
    interval_bytes: u64,
) -> Range<u64> {
    let count_before = |offset| items.partition_point(|it| get_extent(it).offset < offset);
    let start = get_extent(item).offset / interval_bytes * interval_bytes;
    let group = items.get(count_before(start)..count_before(start + interval_bytes));
    let group = group.unwrap_or_default();
    let (first, last) = group.first().zip(group.last()).unwrap_or((item, item));
    get_extent(first).offset..get_extent(last).get_range().end
}
