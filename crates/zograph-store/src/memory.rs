//! A backend in process memory, for tests and the simulator.

use std::collections::BTreeMap;
use std::ops::{Bound, Range};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;

use crate::backend::check_range;
use crate::{Backend, ETag, ListPage, Object, ObjectInfo, Result, StoreError, SwapOutcome};

/// An in-memory store. Every request takes effect on its first poll and completes at once.
///
/// As on S3, the tag is a content hash: writing earlier bytes again restores the earlier tag.
pub struct MemoryBackend {
    objects: Mutex<BTreeMap<String, Object>>,
    read_clock_ms: Box<dyn Fn() -> u64 + Send + Sync>,
}

impl MemoryBackend {
    /// Creates an empty store that takes modification times from `read_clock_ms`.
    pub fn new(read_clock_ms: impl Fn() -> u64 + Send + Sync + 'static) -> Self {
        Self { objects: Mutex::default(), read_clock_ms: Box::new(read_clock_ms) }
    }

    /// Returns all objects at one instant, for checkers.
    pub fn copy_objects(&self) -> BTreeMap<String, Object> {
        self.objects.lock().clone()
    }

    fn create_object(&self, bytes: Bytes) -> Object {
        Object { etag: ETag::from_content(&bytes), bytes, modified_ms: (self.read_clock_ms)() }
    }
}

#[async_trait]
impl Backend for MemoryBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        self.objects.lock().get(key).cloned().ok_or_else(|| StoreError::not_found(key))
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        let bytes = self.get(key).await?.bytes;
        check_range(key, &range, bytes.len() as u64)?;
        Ok(bytes.slice(range.start as usize..range.end as usize))
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        let object = self.create_object(bytes);
        self.objects.lock().insert(key.to_owned(), object);
        Ok(())
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        let object = self.create_object(bytes);
        let mut objects = self.objects.lock();
        if objects.get(key).map(|current| &current.etag) != expected {
            return SwapOutcome::Rejected;
        }
        let etag = object.etag.clone();
        objects.insert(key.to_owned(), object);
        SwapOutcome::Applied(etag)
    }

    async fn list_page(
        &self,
        prefix: &str,
        start_after: Option<&str>,
        limit: usize,
    ) -> Result<ListPage> {
        let start = match start_after {
            Some(key) if key >= prefix => Bound::Excluded(key),
            _ => Bound::Included(prefix),
        };
        let objects = self.objects.lock();
        let mut matches = objects
            .range::<str, _>((start, Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix))
            .map(|(key, object)| ObjectInfo {
                key: key.clone(),
                size: object.bytes.len() as u64,
                modified_ms: object.modified_ms,
            });
        let objects = matches.by_ref().take(limit).collect();
        Ok(ListPage { objects, is_truncated: matches.next().is_some(), continuation_token: None })
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        let mut objects = self.objects.lock();
        for key in keys {
            objects.remove(key);
        }
        Ok(())
    }
}
