//! Keeps the intents of a read of the log that is so slow that its request may time out, so that
//! the next attempt continues it.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use zograph_table::{MemoryBudget, MemoryClass, Reservation};

/// Two segments of the log, as a diff or a merge may need.
const MAX_CACHED_BYTES: usize = 256 << 20;
/// An intent that nothing has used for this long is fetched again.
const MAX_IDLE_TIME: Duration = Duration::from_secs(120);

struct Entry {
    bytes: Bytes,
    last_use: Instant,
    _reservation: Reservation,
}

pub(crate) struct IntentCache {
    budget: MemoryBudget,
    by_key: Mutex<BTreeMap<String, Entry>>,
}

impl IntentCache {
    pub(super) fn new(budget: MemoryBudget) -> Self {
        Self { budget, by_key: Mutex::default() }
    }

    pub(super) fn evict_all(&self) {
        self.by_key.lock().clear();
    }

    pub(crate) fn evict_idle(&self) {
        self.by_key.lock().retain(|_, entry| entry.last_use.elapsed() < MAX_IDLE_TIME);
    }

    pub(crate) fn find_intent(&self, key: &str) -> Option<Bytes> {
        self.by_key.lock().get_mut(key).map(|entry| {
            entry.last_use = Instant::now();
            entry.bytes.clone()
        })
    }

    /// Keeps `bytes` if they fit. Evicting others would evict the start of the same read.
    pub(crate) fn insert_intent(&self, key: String, bytes: Bytes) {
        let Ok(_reservation) = self.budget.try_reserve(MemoryClass::Cache, bytes.len()) else {
            return;
        };
        let mut by_key = self.by_key.lock();
        if by_key.values().map(|entry| entry.bytes.len()).sum::<usize>() < MAX_CACHED_BYTES {
            by_key.insert(key, Entry { bytes, last_use: Instant::now(), _reservation });
        }
    }
}
