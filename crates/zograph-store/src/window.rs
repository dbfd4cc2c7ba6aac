//! Runs transfers with as many bytes in flight as their link carries in a few seconds. With more,
//! all would share the link until they time out together.

use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

/// The window grows after a transfer that is faster than this, and shrinks after a slower one.
const TARGET_DURATION: Duration = Duration::from_secs(3);
const INITIAL_WINDOW_BYTES: u64 = 4 << 20;
const MIN_WINDOW_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy)]
struct Window {
    limit_bytes: u64,
    used_bytes: u64,
}

/// Limits the bytes that one job has in flight in one direction.
pub struct TransferWindow {
    window: watch::Sender<Window>,
    /// Admits transfers in order, so that small ones cannot starve a large one.
    queue: Mutex<()>,
}

/// Holds bytes of the window until it is dropped.
struct Reservation<'a>(&'a TransferWindow, u64);

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        self.0.window.send_modify(|window| window.used_bytes -= self.1);
    }
}

impl Default for TransferWindow {
    fn default() -> Self {
        let window = Window { limit_bytes: INITIAL_WINDOW_BYTES, used_bytes: 0 };
        Self { window: watch::Sender::new(window), queue: Mutex::default() }
    }
}

impl TransferWindow {
    /// Runs `transfer`, which moves about `byte_count` bytes, once the window has room.
    pub async fn run_transfer<T>(&self, byte_count: u64, transfer: impl Future<Output = T>) -> T {
        let _reservation = self.reserve_bytes(byte_count).await;
        let start = Instant::now();
        let result = transfer.await;
        self.window.send_modify(|window| {
            // In one round of transfers, the window becomes what the link carries in the target duration.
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

    /// A transfer may exceed the rest of the window, so that an object of any size is admitted.
    async fn reserve_bytes(&self, byte_count: u64) -> Reservation<'_> {
        let _turn = self.queue.lock().await;
        drop(self.window.subscribe().wait_for(|it| it.used_bytes < it.limit_bytes).await);
        self.window.send_modify(|window| window.used_bytes += byte_count);
        Reservation(self, byte_count)
    }
}
