//! A store in memory with fixed latencies, for tests on tokio's paused clock.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::sleep;
use zograph_store::{
    Backend, ETag, ListPage, MemoryBackend, Object, Result, Runtime, StoreError, SwapOutcome,
};

pub(crate) const GET_LATENCY: Duration = Duration::from_millis(2);
pub(crate) const PUT_LATENCY: Duration = Duration::from_millis(8);

pub(crate) struct DelayedBackend {
    pub(crate) objects: MemoryBackend,
    ignores_conditions: bool,
    /// Gets of ranges wait while this is locked for writing.
    pub(crate) range_lock: tokio::sync::RwLock<()>,
    failing_prefix: Mutex<Option<&'static str>>,
    /// The gets of this key are never answered.
    pub(crate) lost_key: Mutex<Option<&'static str>>,
    false_swap_reply: Mutex<Option<(&'static str, Duration, SwapOutcome)>>,
    swap_delay: Mutex<Option<(&'static str, Duration)>>,
}

impl DelayedBackend {
    pub(crate) fn create(ignores_conditions: bool) -> Arc<Self> {
        let clock = Runtime::seeded(0);
        let objects = MemoryBackend::new(move || clock.read_wall_clock_ms());
        let (range_lock, failing_prefix, false_swap_reply, swap_delay) = Default::default();
        Arc::new(Self {
            objects,
            ignores_conditions,
            range_lock,
            failing_prefix,
            lost_key: Mutex::default(),
            false_swap_reply,
            swap_delay,
        })
    }

    /// Applies the next swap of `key`, and answers it with `outcome` after `delay`.
    pub(crate) fn replace_swap_reply(
        &self,
        key: &'static str,
        delay: Duration,
        outcome: SwapOutcome,
    ) {
        *self.false_swap_reply.lock() = Some((key, delay, outcome));
    }

    /// Holds the next swap of `key` for `delay` before its condition is checked.
    pub(crate) fn delay_next_swap(&self, key: &'static str, delay: Duration) {
        *self.swap_delay.lock() = Some((key, delay));
    }

    /// Fails every request for a key that starts with `prefix`.
    pub(crate) fn set_failing_prefix(&self, prefix: Option<&'static str>) {
        *self.failing_prefix.lock() = prefix;
    }

    fn check_key(&self, key: &str) -> Result<()> {
        match *self.failing_prefix.lock() {
            Some(prefix) if key.starts_with(prefix) => Err(StoreError::unavailable("outage")),
            _ => Ok(()),
        }
    }
}

#[async_trait]
impl Backend for DelayedBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        sleep(GET_LATENCY).await;
        self.check_key(key)?;
        if *self.lost_key.lock() == Some(key) {
            std::future::pending::<()>().await;
        }
        self.objects.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        sleep(GET_LATENCY).await;
        drop(self.range_lock.read().await);
        self.check_key(key)?;
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        sleep(PUT_LATENCY).await;
        self.check_key(key)?;
        self.objects.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        let swap_delay = self.swap_delay.lock().take_if(|delay| delay.0 == key);
        sleep(swap_delay.map_or(PUT_LATENCY, |(_, delay)| delay)).await;
        if self.check_key(key).is_err() {
            return SwapOutcome::Unknown(StoreError::unavailable("outage"));
        }
        if self.ignores_conditions {
            let current = self.objects.get(key).await.ok().map(|object| object.etag);
            return self.objects.put_if(key, bytes, current.as_ref()).await;
        }
        let outcome = self.objects.put_if(key, bytes, expected).await;
        let false_reply = self.false_swap_reply.lock().take_if(|reply| reply.0 == key);
        let Some((_, delay, false_outcome)) = false_reply else { return outcome };
        sleep(delay).await;
        false_outcome
    }

    async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<ListPage> {
        self.check_key(prefix)?;
        self.objects.list_page(prefix, after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.check_key(&keys[0])?;
        self.objects.delete(keys).await
    }
}
