//! The one source of randomness of a run.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::seq::IndexedRandom;
use rand::{Rng, RngExt, SeedableRng};
use zograph_emulator::Latency;

/// A seeded generator. Clones share its state.
#[derive(Clone)]
pub struct Random(Arc<Mutex<Xoshiro256PlusPlus>>);

impl Random {
    pub(super) fn new(seed: u64) -> Self {
        Self(Arc::new(Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed))))
    }

    /// Returns a uniformly distributed number.
    pub fn generate_u64(&self) -> u64 {
        self.0.lock().next_u64()
    }

    /// Returns true with the given probability.
    pub fn sample_bool(&self, probability: f64) -> bool {
        probability > 0.0 && self.0.lock().random_bool(probability)
    }

    /// Returns a uniformly distributed element of `range`.
    pub fn sample_range(&self, range: RangeInclusive<u64>) -> u64 {
        self.0.lock().random_range(range)
    }

    /// Returns a uniformly distributed index below `length`, which must not be 0.
    pub fn sample_index(&self, length: usize) -> usize {
        self.0.lock().random_range(0..length)
    }

    /// Returns a duration whose logarithm is uniform, so that every order of magnitude occurs.
    pub fn sample_duration(&self, range_ms: RangeInclusive<u64>) -> Duration {
        let (low, high) = (*range_ms.start() as f64, *range_ms.end() as f64);
        let exponent: f64 = self.0.lock().random();
        Duration::from_millis((low * (high / low).powf(exponent)) as u64)
    }

    /// Returns an exponentially distributed number whose mean is 1.
    pub fn sample_exponential(&self) -> f64 {
        -(1.0 - self.0.lock().random::<f64>()).ln()
    }

    pub(super) fn sample_latency(&self, latency: Latency) -> Duration {
        latency.sample_duration(&mut *self.0.lock())
    }

    /// Returns one of `items`, which must not be empty.
    pub fn choose_item<T: Clone>(&self, items: &[T]) -> T {
        items[self.sample_index(items.len())].clone()
    }

    /// Returns one of `items` in proportion to its weight, or `None` if no weight is positive.
    pub fn choose_weighted<T: Copy>(&self, items: &[(T, u32)]) -> Option<T> {
        items.choose_weighted(&mut *self.0.lock(), |item| item.1).ok().map(|item| item.0)
    }
}
