//! An estimate of the store's clock between samples.

use parking_lot::Mutex;
use tokio::time::Instant;

/// The latest known store time, and the monotonic time at which it was seen.
#[derive(Default)]
pub(crate) struct StoreClock {
    sample: Mutex<Option<(u64, Instant)>>,
}

impl StoreClock {
    /// Records the modification time of an object that was just written.
    pub(crate) fn record_sample(&self, store_ms: u64) {
        *self.sample.lock() = Some((store_ms, Instant::now()));
    }

    pub(crate) fn estimate_ms(&self) -> Option<u64> {
        self.sample
            .lock()
            .map(|(store_ms, seen_at)| store_ms + seen_at.elapsed().as_millis() as u64)
    }
}
