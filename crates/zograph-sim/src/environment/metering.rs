//! Charges a server for its store requests, its evaluations and the use of its cache.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use tokio::time::sleep;
use zograph::PayloadEvaluator;
use zograph_commit::{Evaluator, PrefetchMode, Prefetcher, Transaction};
use zograph_store::{Backend, ETag, ListPage, Object, Result, Runtime, SwapOutcome};
use zograph_table::TableStore;

use super::{Simulator, Work};

/// Concurrent transfers alternate after this many bytes.
const TRANSFER_CHUNK_BYTES: usize = 16 << 10;

/// The product encodes larger objects on its blocking threads.
const MAX_INLINE_CODING_BYTES: usize = 64 << 10;

/// A server's client of the store.
pub(super) struct MeteredBackend {
    pub(super) backend: Arc<dyn Backend>,
    pub(super) simulator: Simulator,
    pub(super) runtime: Runtime,
    /// The bytes per second of a limited link. A transfer locks it for one chunk at a time.
    pub(super) link: Option<tokio::sync::Mutex<u64>>,
}

pub(super) struct MeteredEvaluator(pub(super) Simulator);

/// Returns a function that returns the cost of the cache's hits and misses since its last call.
pub(super) fn create_cache_meter(tables: TableStore) -> impl FnMut() -> Duration + Send {
    let mut previous_cost = Duration::ZERO;
    move || {
        let statistics = tables.get_cache_statistics();
        let cost = Work::CacheHit.compute_cost(0) * statistics.hit_count as u32
            + Work::CacheMiss.compute_cost(0) * statistics.miss_count as u32;
        cost - std::mem::replace(&mut previous_cost, cost)
    }
}

impl MeteredBackend {
    async fn transfer_bytes(&self, byte_count: usize) {
        self.simulator.charge_work(Work::StoreRequest, byte_count);
        let Some(link) = &self.link else { return };
        for _ in 0..byte_count / TRANSFER_CHUNK_BYTES {
            let bytes_per_s = link.lock().await;
            sleep(Duration::from_secs_f64(TRANSFER_CHUNK_BYTES as f64 / *bytes_per_s as f64)).await;
        }
    }

    async fn transfer_object(&self, byte_count: usize) {
        let simulator = self.simulator.clone();
        let charge_coding = move || simulator.charge_work(Work::ObjectCoding, byte_count);
        match byte_count {
            ..=MAX_INLINE_CODING_BYTES => charge_coding(),
            _ => self.runtime.run_blocking(charge_coding).await,
        }
        self.transfer_bytes(byte_count).await;
    }
}

#[async_trait]
impl Backend for MeteredBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        let object = self.backend.get(key).await;
        self.transfer_object(object.as_ref().map_or(0, |object| object.bytes.len())).await;
        object
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.backend.get_range(key, range).await;
        self.transfer_bytes(bytes.as_ref().map_or(0, Bytes::len)).await;
        bytes
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.transfer_object(bytes.len()).await;
        self.backend.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        self.transfer_object(bytes.len()).await;
        self.backend.put_if(key, bytes, expected).await
    }

    async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<ListPage> {
        self.transfer_bytes(0).await;
        self.backend.list_page(prefix, start_after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.transfer_bytes(0).await;
        self.backend.delete(keys).await
    }
}

#[async_trait]
impl Evaluator for MeteredEvaluator {
    async fn evaluate(
        &self,
        payload: &Bytes,
        transaction: &mut Transaction,
    ) -> zograph::Result<Bytes> {
        let result = PayloadEvaluator.evaluate(payload, transaction).await;
        self.0.charge_work(Work::Evaluation, payload.len());
        result
    }

    fn get_prefetch_mode(&self, payload: &[u8]) -> Option<PrefetchMode> {
        PayloadEvaluator.get_prefetch_mode(payload)
    }

    async fn prefetch(&self, payload: &[u8], prefetcher: &Prefetcher) -> zograph::Result<()> {
        PayloadEvaluator.prefetch(payload, prefetcher).await
    }

    fn expire_result(&self, result: &Bytes) -> Option<Bytes> {
        PayloadEvaluator.expire_result(result)
    }
}
