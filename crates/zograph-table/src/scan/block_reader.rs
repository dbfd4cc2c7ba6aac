//! Reads the blocks of a run that overlap a key range, in order, with growing read-ahead.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared};

use crate::cache::Load;
use crate::format::{Block, BlockHandle, FileSlice, Fragment, FragmentIndex};
use crate::run::Manifest;
use crate::shared_cache::{Chunk, SharedCache};
use crate::{KeyRange, MemoryClass, Reservation, Result, Run, TableStore};

/// Larger read-ahead is split into concurrent requests.
const MAX_REQUEST_BYTES: u64 = 2 << 20;
/// A reader may request this much without a reservation.
const UNRESERVED_BYTES: u64 = 256 << 10;
/// A scan reads ahead of cached blocks only after this many, so a short warm scan sends no request.
const LONG_SCAN_BLOCK_COUNT: u64 = 4;
/// Read-ahead is this multiple of what the scan has consumed.
pub(super) const READ_AHEAD_FACTOR: u64 = 8;

/// How one layer of a scan or merge is read.
#[derive(Clone, Copy)]
pub(crate) struct ReadPolicy {
    /// Rows up to this version may be left out.
    pub skip_up_to_version: Option<u64>,
    pub bypass_cache: bool,
    /// The first request covers at least this many rows, wherever in a block the range starts.
    pub first_row_count: u64,
    /// Counts as consumed from the start.
    pub preceding_bytes: u64,
    /// Bounds the memory held by blocks that were requested and not yet consumed.
    pub read_ahead_bytes: u64,
}

impl ReadPolicy {
    pub(super) fn can_skip(&self, max_version: u64) -> bool {
        self.skip_up_to_version.is_some_and(|version| max_version <= version)
    }

    /// Uncached blocks wait in their stored form, cached ones in their decoded form.
    fn get_queued_bytes(&self, handle: &BlockHandle) -> u64 {
        if self.bypass_cache { handle.extent.length } else { handle.memory_bytes.into() }
    }
}

/// The blocks of `index` that follow a block and hold only tombstones.
pub(super) struct TombstoneBlocks {
    pub index: Arc<FragmentIndex>,
    pub blocks: Range<usize>,
}

/// The rows of a block that are in the range.
pub(super) struct BlockRows {
    pub block: Arc<Block>,
    pub indexes: Range<usize>,
    /// Replaces the stored versions.
    pub version: Option<u64>,
    pub following_tombstones: Option<TombstoneBlocks>,
    _reservation: Option<Reservation>,
}

impl BlockRows {
    pub(super) fn from_block(block: Arc<Block>) -> Self {
        let indexes = 0..block.keys.len();
        Self { indexes, block, version: None, following_tombstones: None, _reservation: None }
    }
}

enum BlockSource {
    Cache(Load<Block>),
    /// A request shared with adjacent blocks. The consumer's thread decodes the block.
    Request(Shared<BoxFuture<'static, Result<FileSlice>>>),
}

struct QueuedBlock {
    source: BlockSource,
    handle: BlockHandle,
    /// Set for the first block of a fragment.
    start_key: Option<Bytes>,
    /// Whether the range may end inside the block.
    is_last: bool,
    version: Option<u64>,
    following_tombstones: Option<TombstoneBlocks>,
}

/// The fragment whose blocks are being queued.
struct OpenFragment {
    location: Fragment,
    index: Arc<FragmentIndex>,
    remaining_blocks: Range<usize>,
    start_key: Option<Bytes>,
    version: Option<u64>,
}

pub(super) struct BlockReader {
    tables: TableStore,
    pub run: Run,
    range: KeyRange,
    policy: ReadPolicy,
    manifest_load: Option<Load<Manifest>>,
    manifest: Option<Arc<Manifest>>,
    next_entry: usize,
    index_load: Option<Load<FragmentIndex>>,
    fragment: Option<OpenFragment>,
    queue: VecDeque<QueuedBlock>,
    queued_bytes: u64,
    consumed_bytes: u64,
    consumed_block_count: u64,
    pub reserves_read_ahead: bool,
    /// The largest `queued_bytes` that a request has led to.
    reservation: Option<Reservation>,
}

impl BlockReader {
    pub(super) fn new(tables: TableStore, run: Run, range: KeyRange, policy: ReadPolicy) -> Self {
        Self {
            tables,
            run,
            range,
            policy,
            manifest_load: None,
            manifest: None,
            next_entry: 0,
            index_load: None,
            fragment: None,
            queue: VecDeque::new(),
            queued_bytes: 0,
            consumed_bytes: policy.preceding_bytes,
            consumed_block_count: 0,
            reserves_read_ahead: false,
            reservation: None,
        }
    }

    /// The next block, or `None` at the end of the range. Must not be called after an error.
    pub(super) fn poll_block(
        &mut self,
        context: &mut Context<'_>,
    ) -> Poll<Result<Option<BlockRows>>> {
        let has_all_blocks = self.poll_read_ahead(context)?.is_ready();
        let Some(queued) = self.queue.front_mut() else {
            return if has_all_blocks { Poll::Ready(Ok(None)) } else { Poll::Pending };
        };
        let block = match &mut queued.source {
            BlockSource::Cache(load) => ready!(load.poll_unpin(context))?,
            BlockSource::Request(request) => {
                Arc::new(Block::decode(&ready!(request.poll_unpin(context))?, &queued.handle)?)
            }
        };
        let start = queued.start_key.as_ref().map_or(0, |key| block.keys.count_keys_below(key));
        let end_key = self.range.end.as_ref().filter(|_| queued.is_last);
        let end = end_key.map_or(block.keys.len(), |key| block.keys.find_range_end(start, key));
        let counted_bytes = if self.policy.bypass_cache { 0 } else { queued.handle.memory_bytes };
        let _reservation = self.tables.0.memory.reserve_block(counted_bytes as usize)?;
        let (version, following_tombstones) = (queued.version, queued.following_tombstones.take());
        let rows =
            BlockRows { block, indexes: start..end, version, following_tombstones, _reservation };
        let byte_count = self.policy.get_queued_bytes(&queued.handle);
        self.queue.pop_front();
        self.queued_bytes -= byte_count;
        self.consumed_bytes += byte_count;
        self.consumed_block_count += 1;
        Poll::Ready(Ok(Some(rows)))
    }

    /// Refills the queue once it is half empty. Pending while a manifest or index is loading.
    fn poll_read_ahead(&mut self, context: &mut Context<'_>) -> Poll<Result<()>> {
        let window_bytes = (self.consumed_bytes.saturating_mul(READ_AHEAD_FACTOR))
            .min(self.policy.read_ahead_bytes);
        let is_long_scan =
            self.consumed_block_count >= LONG_SCAN_BLOCK_COUNT || self.policy.preceding_bytes > 0;
        while self.queue.is_empty() || (is_long_scan && self.queued_bytes < window_bytes / 2) {
            if self.fragment.as_ref().is_some_and(|it| !it.remaining_blocks.is_empty()) {
                if !self.queue_blocks(window_bytes.saturating_sub(self.queued_bytes)) {
                    break;
                }
            } else if !ready!(self.poll_next_fragment(context))? {
                break;
            }
        }
        Poll::Ready(Ok(()))
    }

    /// Opens the next fragment that may have rows to return; false if there is none.
    fn poll_next_fragment(&mut self, context: &mut Context<'_>) -> Poll<Result<bool>> {
        let Self { tables, run, range, policy, .. } = self;
        let manifest = match &self.manifest {
            Some(manifest) => manifest,
            None => {
                let load = self.manifest_load.get_or_insert_with(|| tables.load_manifest(run));
                let manifest = ready!(load.poll_unpin(context))?;
                self.next_entry = manifest.find_entry(&range.start).unwrap_or(0);
                self.manifest.insert(manifest)
            }
        };
        let entries = manifest.entries.iter().skip(self.next_entry);
        for entry in entries.take_while(|entry| range.ends_after(&entry.first_key)) {
            let version = run.0.version.or(entry.version);
            if policy.can_skip(version.unwrap_or(entry.fragment.max_version)) {
                self.next_entry += 1;
                continue;
            }
            let load = self.index_load.get_or_insert_with(|| tables.load_index(&entry.fragment));
            let index = ready!(load.poll_unpin(context))?;
            self.index_load = None;
            self.next_entry += 1;
            let start_key = (&range.start).max(&entry.first_key).clone();
            let start_block = index.block_keys.count_keys_below(&start_key);
            let end_block = range.end.as_ref().map_or(usize::MAX, |end| {
                index.block_keys.find_range_end(start_block, end)
                    + usize::from(*end > index.first_key)
            });
            self.fragment = Some(OpenFragment {
                location: entry.fragment,
                remaining_blocks: start_block..end_block.min(index.blocks.len()),
                index,
                start_key: Some(start_key),
                version,
            });
            return Poll::Ready(Ok(true));
        }
        Poll::Ready(Ok(false))
    }

    /// Queues the next block if it is cached. Otherwise queues it with the uncached blocks after
    /// it, up to about `target_bytes`, and reads them with one request. Returns false if the queue
    /// has blocks, and no memory for more.
    fn queue_blocks(&mut self, target_bytes: u64) -> bool {
        let Self { tables, run, range, policy, reservation, .. } = self;
        let Some(fragment) = &mut self.fragment else { return true };
        let blocks = &fragment.index.blocks[fragment.remaining_blocks.clone()];
        let can_skip =
            |it: &BlockHandle| policy.can_skip(fragment.version.unwrap_or(it.max_version));
        if can_skip(&blocks[0]) {
            fragment.remaining_blocks.start += 1;
            return true;
        }
        let file = fragment.location.file;
        let is_cached = |it: &BlockHandle| tables.0.cache.contains(file, &it.extent);
        // Each page of a continued scan queues the same blocks again, which must not make them hot.
        let is_repeated = policy.preceding_bytes > 0 && !self.queue.is_empty();
        let cached_block = match policy.bypass_cache || is_repeated {
            true => tables.0.cache.peek(file, &blocks[0].extent),
            false => tables.0.cache.get(file, &blocks[0].extent),
        };
        let mut requested_blocks = Vec::new();
        if cached_block.is_none() {
            let (shared, chunk_bytes) = (tables.find_shared_cache(), tables.0.options.chunk_bytes);
            // The store serves long sequential reads well, and they would evict other chunks.
            let shared = shared.filter(|_| !policy.bypass_cache);
            let chunk =
                fragment.location.find_block_chunk(&fragment.index, &blocks[0], chunk_bytes);
            let end_offset = if shared.is_some() { chunk.get_range().end } else { u64::MAX };
            let is_requested = |it: &&BlockHandle| {
                it.extent.offset < end_offset && !can_skip(it) && !is_cached(it)
            };
            let mut block_count = 1;
            let target_rows =
                if self.consumed_block_count == 0 { policy.first_row_count } else { 0 };
            let max_bytes = policy.read_ahead_bytes.min(MAX_REQUEST_BYTES);
            // The range may start at the last row of the first block.
            let (mut row_count, mut byte_count) = (1, policy.get_queued_bytes(&blocks[0]));
            for handle in blocks[1..].iter().take_while(is_requested) {
                byte_count += policy.get_queued_bytes(handle);
                if byte_count > max_bytes || (row_count >= target_rows && byte_count > target_bytes)
                {
                    break;
                }
                row_count += u64::from(handle.row_count);
                block_count += 1;
            }
            let sizes = blocks[..block_count].iter().map(|it| policy.get_queued_bytes(it));
            let total_bytes = self.queued_bytes + sizes.clone().sum::<u64>();
            if self.reserves_read_ahead && total_bytes > UNRESERVED_BYTES {
                let reservation = reservation.get_or_insert_with(|| {
                    tables.memory().create_reservation(MemoryClass::ReadAhead)
                });
                let reserved_bytes = reservation.get_byte_count();
                if reservation.try_resize(reserved_bytes.max(total_bytes as usize)).is_err() {
                    if !self.queue.is_empty() {
                        return false;
                    }
                    let free_bytes = UNRESERVED_BYTES.max(reserved_bytes as u64);
                    let fitting = sizes.scan(free_bytes, |free_bytes, size| {
                        free_bytes.checked_sub(size).map(|remainder| *free_bytes = remainder)
                    });
                    block_count = fitting.count().max(1);
                }
            }
            let is_short = blocks.len() == 1 && fragment.start_key.is_some() && range.end.is_some();
            let load_excerpt = |shared: SharedCache| {
                shared.load_excerpt(run, chunk, &blocks[0], range.copy_bounds().into())
            };
            requested_blocks = match shared.filter(|_| is_short).and_then(load_excerpt) {
                Some(load) => vec![BlockSource::Cache(load)],
                None => request_blocks(tables, chunk, &blocks[..block_count], policy.bypass_cache),
            };
        } else if !policy.bypass_cache && !is_repeated {
            tables.0.cache.count_hit();
        }
        let cached_source = cached_block.map(|block| BlockSource::Cache(Load::Ready(block)));
        for (&handle, source) in
            blocks.iter().zip(cached_source.into_iter().chain(requested_blocks))
        {
            fragment.remaining_blocks.start += 1;
            self.queued_bytes += policy.get_queued_bytes(&handle);
            let next_block = fragment.remaining_blocks.start;
            let following_tombstones = fragment.index.find_tombstone_blocks(next_block).map(|it| {
                TombstoneBlocks { index: fragment.index.clone(), blocks: next_block..it.end }
            });
            self.queue.push_back(QueuedBlock {
                following_tombstones,
                source,
                handle,
                start_key: fragment.start_key.take(),
                is_last: fragment.remaining_blocks.is_empty(),
                version: fragment.version,
            });
        }
        true
    }
}

/// Starts reading the adjacent, non-empty `blocks`, of which the first is in `chunk`,
/// with at most one request.
fn request_blocks(
    tables: &TableStore,
    chunk: Chunk,
    blocks: &[BlockHandle],
    bypass_cache: bool,
) -> Vec<BlockSource> {
    if !bypass_cache {
        let mut promises = Vec::new();
        let sources = blocks.iter().map(|handle| {
            let (load, promise) = tables.claim_block(chunk.file, handle);
            promises.extend(promise.map(|promise| (*handle, promise)));
            BlockSource::Cache(load)
        });
        let sources = sources.collect();
        tables.fetch_blocks(chunk, promises);
        return sources;
    }
    let range = blocks[0].extent.offset..blocks[blocks.len() - 1].extent.get_range().end;
    let (reader, part) = (tables.clone(), Chunk::new(chunk.file, range));
    let task = tables.runtime().spawn(async move { reader.read_from_store(part).await });
    let request = task.boxed().shared();
    blocks.iter().map(|_| BlockSource::Request(request.clone())).collect()
}
