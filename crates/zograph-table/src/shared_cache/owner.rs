//! Answers the reads of other members from stored bytes, which it loads once.

use std::ops::Range;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;
use zograph_cluster::Service;

use super::caller::RETRY_DELAY_IN_HEDGES;
use super::fill_window::FillPermit;
use super::{Chunk, SharedCache};
use crate::cache::{Cacheable, ItemKey, Load};
use crate::format::{Extent, FileSlice};
use crate::{MemoryClass, Reservation, Result};

/// A full cache admits a whole chunk after this many recent misses of it. Until then it keeps only
/// the extents read, so data that far exceeds the group's caches costs no larger gets.
const CHUNK_ADMISSION_MISS_COUNT: u32 = 4;
/// A chunk is loaded only if the cache can hold this many of its size.
const MIN_CACHED_CHUNK_COUNT: u64 = 4;

/// An owner has memory to spare while it has at least this many hits for each miss.
const MIN_HITS_PER_MISS: i64 = 256;
const MAX_HIT_BALANCE: i64 = 8 * MIN_HITS_PER_MISS;

/// The chunk that a request concerns.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct ChunkTarget {
    pub chunk: Chunk,
    /// False for a hedge, which must not create a second copy of the chunk.
    pub is_owner: bool,
}

/// Asks for a byte range of a chunk, in which the given extents must be intact.
pub(super) struct ReadExtent;

impl Service for ReadExtent {
    const ID: u8 = 2;
    type Request = (ChunkTarget, Range<u64>, Vec<Extent>);
    type Response = Option<Bytes>;
}

/// Unverified bytes of a file.
pub(super) struct StoredBytes {
    pub bytes: Bytes,
    /// False if they are only a part of their chunk.
    pub is_whole_chunk: bool,
}

impl Cacheable for StoredBytes {
    fn get_memory_bytes(&self) -> usize {
        self.bytes.len()
    }
}

/// The recent hits of an owner, less the weighted misses that it has had with a full cache. Chunks of
/// merged runs fill every cache in the end, so free space alone does not show spare memory.
#[derive(Default)]
pub(super) struct HitBalance(AtomicI64);

impl HitBalance {
    /// Concurrent calls may count as one.
    fn add_amount(&self, amount: i64) {
        let balance = self.0.load(Relaxed) + amount;
        self.0.store(balance.clamp(-MAX_HIT_BALANCE, MAX_HIT_BALANCE), Relaxed);
    }
}

/// Shows whether the store answers this owner.
#[derive(Default)]
pub(super) struct LoadProgress {
    running_count: usize,
    /// Since when loads have been running without any ending.
    waiting_since: Option<Instant>,
}

impl LoadProgress {
    fn record_start(&mut self) {
        self.running_count += 1;
        self.waiting_since.get_or_insert_with(Instant::now);
    }

    fn record_end(&mut self) {
        self.running_count -= 1;
        self.waiting_since = (self.running_count > 0).then(Instant::now);
    }
}

impl SharedCache {
    pub(super) async fn answer_read_extent(
        self,
        (target, range, extents): (ChunkTarget, Range<u64>, Vec<Extent>),
    ) -> Option<Bytes> {
        // It fails while too many earlier responses are unsent.
        let _reservation = self.reserve_memory(range.end.checked_sub(range.start)?)?;
        Some(self.read_as_owner(target, range, &extents).await?.bytes)
    }

    /// Returns `range` of the file with its `extents` verified, or `None` on any failure.
    pub(super) async fn read_as_owner(
        &self,
        target: ChunkTarget,
        range: Range<u64>,
        extents: &[Extent],
    ) -> Option<FileSlice> {
        let (cache, file) = (&self.tables.0.cache, target.chunk.file);
        let part = Chunk::new(file, range);
        let find_load = |it: Chunk| Some((it, cache.find_load(&ItemKey::Stored(it))?));
        let (loaded, load) = match find_load(target.chunk).or_else(|| find_load(part)) {
            // The caller may have a route to the store, and if not, it need not add a second get.
            None | Some((_, Load::Pending(_))) if self.has_stalled_loads() => return None,
            Some(found) => {
                self.record_hit();
                found
            }
            None => {
                self.state.counters.misses.fetch_add(1, Relaxed);
                if !cache.has_free_space() {
                    self.state.hit_balance.add_amount(-MIN_HITS_PER_MISS);
                }
                self.start_load(target, part, extents.to_vec())?
            }
        };
        let (offset, bytes) = (loaded.get_range().start, load.await.ok()?.bytes.clone());
        let slice = FileSlice { file, offset, bytes };
        if !slice.has_extents(extents) {
            cache.remove(&ItemKey::Stored(loaded));
            return None;
        }
        slice.narrow_to(part.get_range())
    }

    pub(super) fn record_hit(&self) {
        self.state.counters.hits.fetch_add(1, Relaxed);
        self.state.hit_balance.add_amount(1);
    }

    /// Whether this owner can keep decoded blocks without evicting chunks that are in use.
    pub(super) fn has_spare_memory(&self) -> bool {
        self.state.hit_balance.0.load(Relaxed) >= 0
    }

    fn has_stalled_loads(&self) -> bool {
        let waiting_since = self.state.load_progress.lock().waiting_since;
        waiting_since
            .is_some_and(|it| it.elapsed() > self.compute_hedge_delay() * RETRY_DELAY_IN_HEDGES)
    }

    /// Starts to load the chunk of `target` or only its `part`, and returns which.
    fn start_load(
        &self,
        target: ChunkTarget,
        part: Chunk,
        extents: Vec<Extent>,
    ) -> Option<(Chunk, Load<StoredBytes>)> {
        let permit = self.admit_chunk(target).filter(|_| part != target.chunk);
        let loaded = if permit.is_some() { target.chunk } else { part };
        let reservation = self.reserve_memory(loaded.get_length())?;
        let (load, promise) = self.tables.0.cache.claim_item(ItemKey::Stored(loaded));
        if let Some(promise) = promise {
            let cache = self.clone();
            self.state.load_progress.lock().record_start();
            let task = async move {
                let is_whole_chunk = loaded == target.chunk;
                let result = cache.fetch_bytes(loaded, is_whole_chunk && target.is_owner, extents);
                promise.complete(result.await.map(|bytes| StoredBytes { bytes, is_whole_chunk }));
                cache.state.load_progress.lock().record_end();
                drop(reservation);
                if let Some(permit) = permit {
                    permit.release_when_due().await;
                }
            };
            self.tables.runtime().spawn(task).detach();
        }
        Some((loaded, load))
    }

    /// Reads `loaded`, which has `extents`, from the cheapest source.
    async fn fetch_bytes(
        &self,
        loaded: Chunk,
        is_owned_chunk: bool,
        extents: Vec<Extent>,
    ) -> Result<Bytes> {
        if is_owned_chunk && let Some(bytes) = self.read_from_previous_owner(loaded).await {
            return Ok(bytes);
        }
        let read_store = self.tables.read_from_store(loaded);
        let slice = match loaded == Chunk::from_extents(loaded.file, &extents) {
            true => {
                self.tables.read_through_disk(loaded.file, &extents, read_store.boxed()).await?
            }
            false => read_store.await?,
        };
        Ok(slice.bytes)
    }

    fn admit_chunk(&self, target: ChunkTarget) -> Option<FillPermit> {
        let (cache, length) = (&self.tables.0.cache, target.chunk.get_length());
        if !target.is_owner || length > cache.get_extent_capacity() / MIN_CACHED_CHUNK_COUNT {
            return None;
        }
        let count_misses = || self.state.chunk_misses.record_miss(target.chunk.compute_hash());
        let is_worthwhile = cache.has_free_space() || count_misses() >= CHUNK_ADMISSION_MISS_COUNT;
        is_worthwhile.then(|| self.state.fill_window.try_acquire(self.group.count_members()))?
    }

    pub(super) fn reserve_memory(&self, byte_count: u64) -> Option<Reservation> {
        self.tables.memory().try_reserve(MemoryClass::PeerTransfer, byte_count as usize).ok()
    }
}
