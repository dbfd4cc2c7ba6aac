//! An estimate of the store's clock between samples.

use parking_lot::Mutex;
use tokio::time::Instant;

/// `Last-Modified` is truncated to a second.
const RESOLUTION_MS: u64 = 1000;

#[derive(Clone, Copy)]
struct Sample {
    store_ms: u64,
    seen_at: Instant,
}

impl Sample {
    fn extrapolate_ms(self) -> u64 {
        self.store_ms + self.seen_at.elapsed().as_millis() as u64
    }
}

/// The best known lower bound of the store's time, advanced by the monotonic clock.
#[derive(Default)]
pub(crate) struct StoreClock {
    sample: Mutex<Option<Sample>>,
}

impl StoreClock {
    /// Records the modification time of an object whose put began at `put_start`.
    ///
    /// The current estimate is kept while the sample agrees with it, so that truncation does not
    /// make the estimate step back. It is replaced when it is behind the sample or provably ahead.
    pub(crate) fn record_sample(&self, store_ms: u64, put_start: Instant) {
        let upper_bound_ms = store_ms + RESOLUTION_MS + put_start.elapsed().as_millis() as u64;
        let mut sample = self.sample.lock();
        if !sample.is_some_and(|old| (store_ms..=upper_bound_ms).contains(&old.extrapolate_ms())) {
            *sample = Some(Sample { store_ms, seen_at: Instant::now() });
        }
    }

    pub(crate) fn estimate_ms(&self) -> Option<u64> {
        self.sample.lock().map(Sample::extrapolate_ms)
    }
}
