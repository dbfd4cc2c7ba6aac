//! Divides the memory of a load among its threads and steps.
//!
//! The buffers of a step add up to about half of the memory. The rest is for the stacks and the
//! allocator's pages of each thread, and for the reads of existing rows.

use super::LoadResources;
use super::sort::BLOCK_BYTES;

/// A thread beyond the first two needs this much. Its buffers shrink with the memory, but the
/// stacks, the allocator's pages and the concurrent reads that come with it do not.
const BYTES_PER_EXTRA_THREAD: usize = 48 << 20;
const MAX_THREAD_COUNT: usize = 1_024;
const MIN_FRAGMENT_BYTES: usize = 1 << 20;
/// With fewer chunks, most threads are idle while the last ones are sorted.
const CHUNKS_PER_THREAD: usize = 4;
const MIN_SPLIT_CHUNK_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, Debug)]
pub(super) struct MemoryBudget {
    /// The threads that work at once.
    pub(super) thread_count: usize,
    /// The sorted blocks that stay in memory instead of a temporary file.
    pub(super) resident_block_bytes: usize,

    /// The input that one thread parses and sorts at a time.
    pub(super) chunk_bytes: usize,
    /// One of a thread's sort buffers; an edge table needs two.
    pub(super) sort_buffer_bytes: usize,

    /// The key ranges that are merged at once: more than threads, as some wait for the store.
    pub(super) range_count: usize,
    /// The most segments that one merge reads.
    pub(super) max_merge_width: usize,
    /// The records that a range looks up at once, and likewise the rows that it finds.
    pub(super) batch_bytes: usize,
    /// The sort buffers of all indexes of one range.
    pub(super) index_buffer_bytes: usize,
    /// The size at which a range ends its fragment.
    pub(super) fragment_bytes: usize,
    /// The finished fragments that are being uploaded.
    pub(super) upload_bytes: usize,
}

impl MemoryBudget {
    /// Returns the size of a chunk of inputs that have `total_bytes`, if that is known.
    pub(super) fn choose_chunk_bytes(&self, total_bytes: Option<u64>) -> usize {
        let share =
            total_bytes.unwrap_or(u64::MAX) / (self.thread_count * CHUNKS_PER_THREAD) as u64;
        self.chunk_bytes.min((share as usize).max(MIN_SPLIT_CHUNK_BYTES))
    }

    pub(super) fn new(resources: &LoadResources) -> Self {
        let memory_bytes = resources.memory_bytes;
        let max_thread_count = (2 + memory_bytes / BYTES_PER_EXTRA_THREAD).min(MAX_THREAD_COUNT);
        let thread_count = resources.thread_count.clamp(1, max_thread_count);
        let range_count = thread_count + thread_count.div_ceil(2);
        let (thread_bytes, range_bytes) = (memory_bytes / thread_count, memory_bytes / range_count);
        // A thread holds a chunk and its sort buffers, and a reader holds the next chunk.
        let chunk_bytes = (thread_bytes / 12).clamp(1 << 10, 16 << 20);
        Self {
            thread_count,
            resident_block_bytes: memory_bytes / 16,
            chunk_bytes,
            // Encoded rows are a little larger than their text, and a chunk should be one segment.
            sort_buffer_bytes: chunk_bytes * 3 / 2,
            range_count,
            max_merge_width: (range_bytes / 5 / BLOCK_BYTES).clamp(4, 1_024),
            batch_bytes: (range_bytes / 32).clamp(1 << 10, 4 << 20),
            index_buffer_bytes: range_bytes / 8,
            fragment_bytes: (range_bytes / 12).max(MIN_FRAGMENT_BYTES),
            upload_bytes: (memory_bytes / 12).max(MIN_FRAGMENT_BYTES),
        }
    }
}
