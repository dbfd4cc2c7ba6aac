//! Puts objects with as many bytes in flight as the link to the destination sends in a few seconds.
//! With more, all puts would share the link until they time out together.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::{Mutex, watch};
use tokio::time::Instant;
use zograph_store::{Store, StoreError};

/// The window grows after a put that is faster than this, and shrinks after a slower one.
const TARGET_DURATION: Duration = Duration::from_secs(3);
const INITIAL_WINDOW_BYTES: u64 = 4 << 20;
const MIN_WINDOW_BYTES: u64 = 256 << 10;

/// A larger put is slow because of its size, and a hedge would only take its bandwidth.
const MAX_HEDGED_BYTES: u64 = 64 << 10;

#[derive(Clone, Copy)]
struct Window {
    limit_bytes: u64,
    used_bytes: u64,
}

pub(super) struct Uploader {
    store: Store,
    window: watch::Sender<Window>,
    /// Admits puts in order, so that small ones cannot starve a large one.
    queue: Mutex<()>,
}

/// Holds bytes of the window until it is dropped.
struct Reservation<'a>(&'a Uploader, u64);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.window.send_modify(|window| window.used_bytes -= self.1);
    }
}

impl Uploader {
    pub(super) fn new(store: Store) -> Self {
        let window = Window { limit_bytes: INITIAL_WINDOW_BYTES, used_bytes: 0 };
        Self { store, window: watch::Sender::new(window), queue: Mutex::default() }
    }

    pub(super) async fn put_object(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        let byte_count = bytes.len() as u64;
        let _reservation = self.reserve_bytes(byte_count).await;
        let start = Instant::now();
        let is_stored =
            byte_count > MAX_HEDGED_BYTES && self.store.put_once(key, bytes.clone()).await.is_ok();
        let result = if is_stored { Ok(()) } else { self.store.put_immutable(key, bytes).await };
        self.window.send_modify(|window| {
            // In one round of puts, the window becomes what the link sends in the target duration.
            let speed_ratio = TARGET_DURATION.div_duration_f64(start.elapsed()).min(8.0);
            let share_bytes = byte_count.min(window.limit_bytes) as f64;
            let is_limiting =
                window.used_bytes * 2 >= window.limit_bytes || self.queue.try_lock().is_err();
            if speed_ratio < 1.0 || is_limiting {
                let limit_bytes = window.limit_bytes as f64 + share_bytes * (speed_ratio - 1.0);
                window.limit_bytes = (limit_bytes as u64).max(MIN_WINDOW_BYTES);
            }
        });
        result
    }

    /// A put may exceed the rest of the window, so that an object of any size is admitted.
    async fn reserve_bytes(&self, byte_count: u64) -> Reservation<'_> {
        let _turn = self.queue.lock().await;
        drop(self.window.subscribe().wait_for(|it| it.used_bytes < it.limit_bytes).await);
        self.window.send_modify(|window| window.used_bytes += byte_count);
        Reservation(self, byte_count)
    }
}
