//! Lookups of keys and short ranges at the owner, which spare the caller the decoding of a block.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use zograph_cluster::Service;

use super::owner::{ChunkTarget, StoredBytes};
use super::{Chunk, SharedCache};
use crate::cache::{ItemKey, Load, Promise};
use crate::format::{Block, BlockHandle, Extent, FileSlice, KeyList};
use crate::memory::MIN_COUNTED_BLOCK_BYTES;
use crate::{Entry, FileId, KeyRange, Result, Run};

/// A block costs its caller about as much to transfer and decode as this many calls do. So it is
/// loaded once it has needed that many recently.
const BLOCK_ADMISSION_CALL_COUNT: u32 = 3;
/// The same for lookups that share one call, and for the absent keys of a filter.
const ADMISSION_LOOKUP_COUNT: u32 = 16;
/// Decoded blocks take about this multiple of their stored size.
const DECODED_SIZE_FACTOR: u64 = 4;
/// If the rows of a response would have more bytes, the owner sends the stored block instead.
const MAX_EXCERPT_BYTES: usize = 16 << 10;

/// Asks for the rows of one block in each of several ranges.
pub(super) struct LookupKeys;

impl Service for LookupKeys {
    const ID: u8 = 3;
    type Request = (ChunkTarget, BlockHandle, Vec<Arc<KeyRange>>);
    type Response = Option<LookupResponse>;
}

#[derive(Serialize, Deserialize)]
pub(super) enum LookupResponse {
    /// One list for each range.
    Excerpts(Vec<Vec<Entry>>),
    StoredBlock(Bytes),
}

enum LookupResult {
    Excerpts(Vec<Vec<Entry>>),
    Block(Block),
}

type Lookups = (Vec<Arc<KeyRange>>, Vec<Promise>);

/// By block, the lookups whose task has not started yet.
#[derive(Default)]
pub(super) struct QueuedLookups(Mutex<HashMap<(FileId, u64), Lookups, FixedState>>);

impl SharedCache {
    /// Records that the uncached filter at `extent` of `run` would have excluded a key, and returns
    /// whether to load it.
    pub(crate) fn admit_filter(&self, run: &Run, file: FileId, extent: &Extent) -> bool {
        self.has_space_for(run) || self.record_miss(file, extent) >= ADMISSION_LOOKUP_COUNT
    }

    /// The same for a lookup in the uncached block at `extent`.
    fn admit_block(&self, run: &Run, file: FileId, extent: &Extent) -> bool {
        let queued_lookups = &self.state.queued_lookups.0;
        let queued_count = queued_lookups.lock().get(&(file, extent.offset)).map(|it| it.0.len());
        match queued_count {
            Some(queued_count) => queued_count as u32 >= ADMISSION_LOOKUP_COUNT,
            None if self.has_space_for(run) => true,
            None => self.record_miss(file, extent) >= BLOCK_ADMISSION_CALL_COUNT,
        }
    }

    /// Whether all of `run` could stay in the local cache, so that lookups would only delay its load.
    fn has_space_for(&self, run: &Run) -> bool {
        let cache = &self.tables.0.cache;
        run.stored_bytes() <= cache.get_extent_capacity() / DECODED_SIZE_FACTOR
            && cache.has_free_space()
    }

    fn record_miss(&self, file: FileId, extent: &Extent) -> u32 {
        self.state.extent_misses.record_miss(Chunk::new(file, extent.get_range()).compute_hash())
    }

    /// Loads a block with at least those rows of the uncached block of `handle` that are in `range`.
    /// Returns `None` if the caller should load the whole block.
    pub(crate) fn load_excerpt(
        &self,
        run: &Run,
        chunk: Chunk,
        handle: &BlockHandle,
        range: Arc<KeyRange>,
    ) -> Option<Load<Block>> {
        let cache = &self.tables.0.cache;
        let key = ItemKey::Excerpt(chunk.file, handle.extent.offset, range.clone());
        if let Some(load) = cache.find_load(&key) {
            cache.count_hit();
            return Some(load);
        }
        if handle.memory_bytes as usize >= MIN_COUNTED_BLOCK_BYTES
            || self.admit_block(run, chunk.file, &handle.extent)
        {
            return None;
        }
        let (load, promise) = cache.claim_item(key);
        if let Some(promise) = promise {
            self.queue_lookup(chunk, *handle, range, promise);
        }
        Some(load)
    }

    /// The lookups in one block that are queued before their task starts share one call.
    fn queue_lookup(
        &self,
        chunk: Chunk,
        handle: BlockHandle,
        range: Arc<KeyRange>,
        promise: Promise,
    ) {
        let mut queued = self.state.queued_lookups.0.lock();
        let (ranges, promises) = queued.entry((chunk.file, handle.extent.offset)).or_default();
        ranges.push(range);
        promises.push(promise);
        if promises.len() == 1 {
            drop(queued);
            self.tables.0.cache.count_miss();
            self.tables.runtime().spawn(self.clone().complete_lookups(chunk, handle)).detach();
        }
    }

    async fn complete_lookups(self, chunk: Chunk, handle: BlockHandle) {
        let (file, offset) = (chunk.file, handle.extent.offset);
        let queued = self.state.queued_lookups.0.lock().remove(&(file, offset));
        let (ranges, promises) = queued.unwrap_or_default();
        match self.look_up_ranges(chunk, &handle, &ranges).await {
            Ok(LookupResult::Excerpts(excerpts)) => {
                for (promise, entries) in promises.into_iter().zip(excerpts) {
                    let mut excerpt = Block::default();
                    entries.iter().for_each(|entry| excerpt.push(entry.as_row(), 0));
                    // The clone drops the spare capacity, which the cache would not account for.
                    promise.complete(Ok(if entries.len() > 1 { excerpt.clone() } else { excerpt }));
                }
            }
            Ok(LookupResult::Block(block)) => {
                let block = Arc::new(block);
                self.tables.0.cache.insert(ItemKey::Extent(file, offset), block.clone());
                promises.into_iter().for_each(|it| it.complete_uncached(block.clone()));
            }
            Err(error) => {
                promises.into_iter().for_each(|it| it.complete::<Block>(Err(error.clone())));
            }
        }
    }

    async fn look_up_ranges(
        &self,
        chunk: Chunk,
        handle: &BlockHandle,
        ranges: &[Arc<KeyRange>],
    ) -> Result<LookupResult> {
        let (file, extent) = (chunk.file, handle.extent);
        let decode = |slice: FileSlice| Block::decode(&slice, handle).map(LookupResult::Block);
        let ask_member = |peer, target| async move {
            let request = (target, *handle, ranges.to_vec());
            match self.call_member::<LookupKeys>(peer, 0, &request).await?? {
                LookupResponse::Excerpts(excerpts) => {
                    (excerpts.len() == ranges.len()).then_some(LookupResult::Excerpts(excerpts))
                }
                LookupResponse::StoredBlock(bytes) => {
                    decode(FileSlice { file, offset: extent.offset, bytes }).ok()
                }
            }
        };
        let read_store = || async move {
            decode(self.tables.read_from_store(Chunk::new(file, extent.get_range())).await?)
        };
        self.read_from_owner(chunk, ask_member, read_store).await
    }

    /// A decoded block takes over three times the space, so it is cached only in spare memory.
    pub(super) async fn answer_lookup_keys(
        self,
        (target, handle, ranges): (ChunkTarget, BlockHandle, Vec<Arc<KeyRange>>),
    ) -> Option<LookupResponse> {
        let (cache, extent) = (&self.tables.0.cache, handle.extent);
        let key = ItemKey::SharedBlock(target.chunk.file, extent.offset, extent.checksum);
        if let Some(excerpts) =
            cache.get_item::<Block>(&key).and_then(|it| copy_excerpts(&it, &ranges))
        {
            self.record_hit();
            // The other blocks of the chunk are probably in use too.
            cache.get_item::<StoredBytes>(&ItemKey::Stored(target.chunk));
            return Some(LookupResponse::Excerpts(excerpts));
        }
        let slice = self.read_as_owner(target, extent.get_range(), &[extent]).await?;
        let keeps_block = target.is_owner && self.has_spare_memory();
        let is_needed = |keys: &KeyList| {
            keeps_block || ranges.iter().any(|range| !find_rows(keys, range).is_empty())
        };
        let Some(block) = Block::decode_if(&slice, &handle, is_needed).ok()? else {
            return Some(LookupResponse::Excerpts(vec![Vec::new(); ranges.len()]));
        };
        let excerpts = copy_excerpts(&block, &ranges);
        if keeps_block {
            cache.insert(key, Arc::new(block));
        }
        Some(excerpts.map_or(LookupResponse::StoredBlock(slice.bytes), LookupResponse::Excerpts))
    }
}

/// Returns the indexes of the `keys` in `range`.
fn find_rows(keys: &KeyList, range: &KeyRange) -> Range<usize> {
    let start = keys.count_keys_below(&range.start);
    start..range.end.as_ref().map_or(keys.len(), |end| keys.find_range_end(start, end))
}

/// Returns the rows of `block` in each of `ranges`, unless they exceed `MAX_EXCERPT_BYTES`.
fn copy_excerpts(block: &Block, ranges: &[Arc<KeyRange>]) -> Option<Vec<Vec<Entry>>> {
    let (mut remaining_bytes, mut key) = (MAX_EXCERPT_BYTES, Vec::new());
    let copy_excerpt = |range: &Arc<KeyRange>| {
        let keys = &block.keys;
        let Range { start, end } = find_rows(keys, range);
        let copy_entry = |index: usize| {
            match index == start {
                true => keys.read_key(index, &mut key),
                false => keys.advance_key(index, &mut key),
            }
            let value = block.get_value(index);
            let byte_count = key.len() + value.map_or(0, <[u8]>::len);
            remaining_bytes = remaining_bytes.checked_sub(byte_count)?;
            Some(Entry {
                key: Bytes::copy_from_slice(&key),
                value: value.map(Bytes::copy_from_slice),
                version: block.get_version(index),
            })
        };
        (start..end).map(copy_entry).collect()
    };
    ranges.iter().map(copy_excerpt).collect()
}
