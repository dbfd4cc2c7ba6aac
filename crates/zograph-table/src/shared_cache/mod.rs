//! The caches of the servers of one group, used as one. See `journal/shared-cache.md`.
//!
//! Files are divided into *chunks*, and the member that ranks first for a chunk is its *owner*. The
//! owner reads the chunk from the store once, and keeps it in its stored form. On a miss, any other
//! member asks the owner for extents, or for an *excerpt*: the rows of one block in a key range.
//!
//! Every request names its extents by their checksums, and every failure of a peer leads to the
//! store. So neither the member list nor a peer's cache can change an answer.

mod caller;
mod chunk;
mod excerpt;
mod fill_window;
mod frequency;
mod owner;
mod transfer;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use serde::Serialize;
use zograph_cluster::{CacheGroup, Cluster, Priority, Service};

pub(crate) use self::chunk::Chunk;
use self::excerpt::{LookupKeys, QueuedLookups};
use self::fill_window::FillWindow;
use self::frequency::FrequencyTable;
use self::owner::{HitBalance, LoadProgress, ReadExtent};
use self::transfer::{INITIAL_HANDOVER_CREDIT, ReadChunk, StoreChunk};
use crate::memory::get_read_priority;
use crate::{TableOptions, TableStore};

/// What one process has done for, and through, the shared cache.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct SharedCacheStatistics {
    /// Calls that this process has sent for its misses.
    pub call_count: u64,
    /// Misses that it read from the store, because the owner was slow or failed.
    pub fallback_count: u64,
    /// Calls that it answered from its memory.
    pub hit_count: u64,
    /// Calls for which it read its disk, the previous owner or the store.
    pub miss_count: u64,
    /// Chunks that it received from their writer or their previous owner.
    pub received_chunk_count: u64,
}

#[derive(Default)]
struct Counters {
    calls: AtomicU64,
    fallbacks: AtomicU64,
    hits: AtomicU64,
    misses: AtomicU64,
    received_chunks: AtomicU64,
}

pub(crate) struct SharedCacheState {
    cluster: Cluster,
    /// The recent misses of blocks and filters.
    extent_misses: FrequencyTable,
    /// The recent misses of the chunks that this process owns.
    chunk_misses: FrequencyTable,
    fill_window: FillWindow,
    hit_balance: HitBalance,
    load_progress: Mutex<LoadProgress>,
    queued_lookups: QueuedLookups,
    /// While it is positive, the previous owner of a chunk is asked before the store.
    handover_credit: AtomicI64,
    /// Set once this process has begun to send its chunks away.
    is_exiting: AtomicBool,
    counters: Counters,
}

/// A table store that is attached to a cluster, with the group at one moment.
#[derive(Clone)]
pub(crate) struct SharedCache {
    tables: TableStore,
    state: Arc<SharedCacheState>,
    group: Arc<CacheGroup>,
    /// That of the task that has created this handle.
    priority: Priority,
}

impl TableStore {
    /// Shares this cache with the cache group of `cluster`. Only the first call has an effect.
    pub fn share_cache(&self, cluster: &Cluster) {
        self.0.shared_cache.get_or_init(|| {
            self.serve::<ReadExtent, _>(cluster, SharedCache::answer_read_extent);
            self.serve::<LookupKeys, _>(cluster, SharedCache::answer_lookup_keys);
            self.serve::<ReadChunk, _>(cluster, SharedCache::answer_read_chunk);
            self.serve::<StoreChunk, _>(cluster, SharedCache::answer_store_chunk);
            let capacity_bytes = self.0.cache.get_extent_capacity();
            let TableOptions { block_bytes, chunk_bytes, .. } = self.0.options;
            Arc::new(SharedCacheState {
                cluster: cluster.clone(),
                extent_misses: FrequencyTable::new(capacity_bytes, block_bytes as u64),
                chunk_misses: FrequencyTable::new(capacity_bytes, chunk_bytes),
                fill_window: FillWindow::default(),
                hit_balance: HitBalance::default(),
                load_progress: Mutex::default(),
                queued_lookups: QueuedLookups::default(),
                handover_credit: AtomicI64::new(INITIAL_HANDOVER_CREDIT),
                is_exiting: AtomicBool::new(false),
                counters: Counters::default(),
            })
        });
    }

    /// Returns the counters of the shared cache.
    pub fn get_shared_cache_statistics(&self) -> SharedCacheStatistics {
        let read_counters = |counters: &Counters| SharedCacheStatistics {
            call_count: counters.calls.load(Relaxed),
            fallback_count: counters.fallbacks.load(Relaxed),
            hit_count: counters.hits.load(Relaxed),
            miss_count: counters.misses.load(Relaxed),
            received_chunk_count: counters.received_chunks.load(Relaxed),
        };
        self.0.shared_cache.get().map(|it| read_counters(&it.counters)).unwrap_or_default()
    }

    /// Estimates how many of this process's cache misses no owner has answered.
    pub fn count_unshared_misses(&self) -> u64 {
        let shared = self.get_shared_cache_statistics();
        let answered_count = shared.call_count.saturating_sub(shared.fallback_count);
        self.get_cache_statistics().miss_count.saturating_sub(answered_count)
    }

    /// Returns the shared cache, unless this process has nobody to share it with.
    pub(crate) fn find_shared_cache(&self) -> Option<SharedCache> {
        SharedCache::from_tables(self).filter(|cache| cache.group.count_members() > 1)
    }

    fn serve<S: Service<Response: Default>, F: Future<Output = S::Response> + Send + 'static>(
        &self,
        cluster: &Cluster,
        answer: fn(SharedCache, S::Request) -> F,
    ) {
        let state = Arc::downgrade(&self.0);
        cluster.set_handler::<S, _>(move |request| {
            let cache =
                state.upgrade().and_then(|it| SharedCache::from_tables(&Self(it, <_>::default())));
            async move {
                match cache {
                    Some(cache) => answer(cache, request).await,
                    None => S::Response::default(),
                }
            }
        });
    }
}

impl SharedCache {
    fn from_tables(tables: &TableStore) -> Option<Self> {
        let state = tables.0.shared_cache.get()?.clone();
        Some(Self {
            tables: tables.clone(),
            group: state.cluster.get_cache_group(),
            state,
            priority: get_read_priority(),
        })
    }
}
