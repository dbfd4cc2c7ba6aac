//! The division of files into the units that members own.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::FileId;
use crate::format::{BlockHandle, Extent, Fragment, FragmentIndex};

/// Adjacent whole extents of one file. What a member owns is a manifest, a small fragment, or some
/// blocks, a filter or the index of a larger one. A read may concern a part of that.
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
    /// Returns the chunk that has `extent`, which is the index or a filter.
    pub(crate) fn find_metadata_chunk(&self, extent: &Extent, chunk_bytes: u64) -> Chunk {
        self.create_chunk(extent.get_range(), chunk_bytes)
    }

    /// Returns the chunk that has `block`: all blocks that start in its interval of `chunk_bytes`.
    pub(crate) fn find_block_chunk(
        &self,
        index: &FragmentIndex,
        block: &BlockHandle,
        chunk_bytes: u64,
    ) -> Chunk {
        let count_blocks_before =
            |offset| index.blocks.partition_point(|it| it.extent.offset < offset);
        let interval_start = block.extent.offset / chunk_bytes * chunk_bytes;
        let indexes =
            count_blocks_before(interval_start)..count_blocks_before(interval_start + chunk_bytes);
        let blocks = index.blocks.get(indexes).unwrap_or_default();
        let (first, last) = blocks.first().zip(blocks.last()).unwrap_or((block, block));
        self.create_chunk(first.extent.offset..last.extent.get_range().end, chunk_bytes)
    }

    /// Returns all chunks, the index first.
    pub(crate) fn list_chunks(&self, index: &FragmentIndex, chunk_bytes: u64) -> Vec<Chunk> {
        let metadata = [&self.index_extent].into_iter().chain(&index.filters);
        let mut chunks =
            Vec::from_iter(metadata.map(|it| self.find_metadata_chunk(it, chunk_bytes)));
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
