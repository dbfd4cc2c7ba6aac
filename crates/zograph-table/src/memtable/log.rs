//! An append-only array for one writer and lock-free readers.

use std::sync::OnceLock;

/// Chunks of one size are recycled by the allocator, and leave little unused. Chunks that double
/// cost the writer page faults, and half as much memory again. See `journal/memtable.md`.
const CHUNK_LENGTH: usize = 64;

pub(super) struct Log<T> {
    chunks: boxcar::Vec<Box<[OnceLock<T>; CHUNK_LENGTH]>>,
}

impl<T> Default for Log<T> {
    fn default() -> Self {
        Self { chunks: boxcar::Vec::new() }
    }
}

impl<T> Log<T> {
    /// What the first item allocates: a chunk, and the first 32 entries of the list of chunks.
    pub(super) const INITIAL_BYTES: usize = CHUNK_LENGTH * size_of::<OnceLock<T>>() + 32 * 16;

    /// Stores `item` at `position`, which must be the number of items stored so far.
    pub(super) fn append(&self, position: usize, item: T) {
        if position.is_multiple_of(CHUNK_LENGTH) {
            self.chunks.push(Box::new([const { OnceLock::new() }; CHUNK_LENGTH]));
        }
        assert!(self.get_cell(position).set(item).is_ok(), "position {position} is occupied");
    }

    /// Panics if no item has been stored at `position`.
    #[inline]
    pub(super) fn get_item(&self, position: usize) -> &T {
        self.get_cell(position).get().unwrap_or_else(|| panic!("position {position} is vacant"))
    }

    #[inline]
    fn get_cell(&self, position: usize) -> &OnceLock<T> {
        &self.chunks[position / CHUNK_LENGTH][position % CHUNK_LENGTH]
    }
}
