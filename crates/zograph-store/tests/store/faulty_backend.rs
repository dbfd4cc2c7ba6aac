//! A memory backend with scripted delays and failures, for tests on tokio's paused clock.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use zograph_store::{
    Backend, ETag, ListPage, MemoryBackend, Object, Result, Runtime, Store, StoreError, SwapOutcome,
};

/// What happens to one request. The number is its latency in milliseconds.
#[derive(Clone, Copy)]
pub(crate) enum Step {
    Succeed(u64),
    Fail(u64),
}

pub(crate) struct FaultyBackend {
    pub(crate) memory: MemoryBackend,
    /// Whether a put with `If-Match` (`true`) or `If-None-Match` (`false`) is unconditional.
    pub(crate) ignored_condition: Option<bool>,
    script: Box<dyn Fn(u64) -> Step + Send + Sync>,
    request_count: AtomicU64,
}

impl FaultyBackend {
    /// `script` receives the index of each request. The clock has a resolution of one second.
    pub(crate) fn new(
        clock: Runtime,
        script: impl Fn(u64) -> Step + Send + Sync + 'static,
    ) -> Self {
        Self {
            memory: MemoryBackend::new(move || clock.read_wall_clock_ms() / 1000 * 1000),
            ignored_condition: None,
            script: Box::new(script),
            request_count: AtomicU64::new(0),
        }
    }

    async fn run_step(&self) -> Result<()> {
        let step = (self.script)(self.request_count.fetch_add(1, Ordering::Relaxed));
        let (Step::Succeed(latency_ms) | Step::Fail(latency_ms)) = step;
        tokio::time::sleep(Duration::from_millis(latency_ms)).await;
        match step {
            Step::Succeed(_) => Ok(()),
            Step::Fail(_) => Err(StoreError::unavailable("injected failure")),
        }
    }
}

/// Creates a store that holds the object `key`.
pub(crate) async fn create_store(script: impl Fn(u64) -> Step + Send + Sync + 'static) -> Store {
    let backend = FaultyBackend::new(Runtime::seeded(1), script);
    backend.memory.put("key", "value".into()).await.unwrap();
    Store::new(Arc::new(backend), Runtime::seeded(2))
}

#[async_trait]
impl Backend for FaultyBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        self.run_step().await?;
        self.memory.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.run_step().await?;
        self.memory.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        self.run_step().await?;
        self.memory.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        if let Err(error) = self.run_step().await {
            return SwapOutcome::Unknown(error);
        }
        let current = self.memory.get(key).await.ok().map(|object| object.etag);
        let is_ignored = self.ignored_condition == Some(expected.is_some());
        self.memory.put_if(key, bytes, if is_ignored { current.as_ref() } else { expected }).await
    }

    /// Returns short pages, as S3 may.
    async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<ListPage> {
        self.run_step().await?;
        self.memory.list_page(prefix, after, limit.min(2)).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.run_step().await?;
        self.memory.delete(keys).await
    }
}
