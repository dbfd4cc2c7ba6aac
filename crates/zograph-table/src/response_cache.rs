//! Encoded responses of repeated reads. See `journal/response-cache.md`.

use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use bytes::Bytes;
use quick_cache::Weighter;

use crate::TableStore;
use crate::cache::{BoundedMap, MemoryWeighter, create_map};
use crate::format::hash_key;

/// The percentage of the extents' capacity that responses take, once there is one.
const CAPACITY_PERCENT: u64 = 10;
/// A response is cached only if the cache can hold this many of its size.
const MIN_CACHED_RESPONSE_COUNT: u64 = 64;
const RESPONSE_OVERHEAD_BYTES: usize = 200;
const TYPICAL_RESPONSE_BYTES: u64 = 16 << 10;
/// A response is cached when its key repeats within about this many misses.
const RECENT_MISS_COUNT: usize = 4096;

/// `key` resolves hash collisions.
#[derive(Clone)]
struct CachedResponse {
    key: Bytes,
    body: Bytes,
}

impl Weighter<u64, CachedResponse> for MemoryWeighter {
    fn weight(&self, _: &u64, response: &CachedResponse) -> u64 {
        (response.key.len() + response.body.len() + RESPONSE_OVERHEAD_BYTES) as u64
    }
}

pub(crate) struct ResponseCache {
    capacity_bytes: u64,
    /// Created by the first insert, so that a process without repeated reads keeps all its blocks.
    responses: OnceLock<BoundedMap<u64, CachedResponse>>,
    /// Hashes of keys that missed. They spare reads that never repeat a copy and an eviction.
    recent_misses: Box<[AtomicU32]>,
    pub hit_count: AtomicU64,
}

impl ResponseCache {
    pub(crate) fn new(extent_bytes: u64) -> Self {
        Self {
            capacity_bytes: extent_bytes / 100 * CAPACITY_PERCENT,
            responses: OnceLock::new(),
            recent_misses: (0..RECENT_MISS_COUNT).map(|_| AtomicU32::new(0)).collect(),
            hit_count: AtomicU64::new(0),
        }
    }

    /// Returns the entry count, the used bytes and the capacity in bytes.
    pub(crate) fn get_usage(&self) -> (usize, u64, u64) {
        self.responses.get().map_or((0, 0, 0), |map| (map.len(), map.weight(), map.capacity()))
    }

    /// Records a miss of `hash`, and returns whether it had a recent one.
    fn record_miss(&self, hash: u64) -> bool {
        let fingerprint = (hash >> 32) as u32;
        let slot = &self.recent_misses[hash as usize % RECENT_MISS_COUNT];
        slot.swap(fingerprint, Relaxed) == fingerprint
    }
}

impl TableStore {
    /// Drops every cached response, for when keys may no longer determine their responses.
    pub fn clear_responses(&self) {
        self.0.cache.responses.responses.get().inspect(|responses| responses.clear());
    }

    /// Returns the cached response of `key`, or else awaits `build_response`. Entries do not
    /// expire, so `key` must determine the response. Errors are not cached.
    pub async fn get_or_build_response<E, F>(
        &self,
        key: &[u8],
        build_response: impl FnOnce() -> F,
    ) -> Result<Bytes, E>
    where
        F: Future<Output = Result<Bytes, E>>,
    {
        let (cache, hash) = (&self.0.cache.responses, hash_key(key));
        let cached = cache.responses.get().and_then(|responses| responses.get(&hash));
        if let Some(response) = cached.filter(|response| response.key == key) {
            cache.hit_count.fetch_add(1, Relaxed);
            return Ok(response.body);
        }
        let body = build_response().await?;
        let byte_count = (key.len() + body.len()) as u64;
        if byte_count <= cache.capacity_bytes / MIN_CACHED_RESPONSE_COUNT && cache.record_miss(hash)
        {
            let responses = cache.responses.get_or_init(|| {
                self.0.cache.release_extent_capacity(cache.capacity_bytes);
                create_map(cache.capacity_bytes, TYPICAL_RESPONSE_BYTES)
            });
            // The copy has no spare capacity, which the weight would not count.
            let mut body = Bytes::from([key, &body].concat());
            responses.insert(hash, CachedResponse { key: body.split_to(key.len()), body });
        }
        Ok(body)
    }
}
