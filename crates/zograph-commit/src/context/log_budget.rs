//! Bounds the memory of the reads of logs that a process has in progress.
//!
//! No head states the size of an intent. So the requests in flight are weighted by the size of the
//! recent intents, concurrent readers of one intent share a request, and the decoded batches are
//! reserved once their size is known.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, WeakShared};
use parking_lot::Mutex;
use zograph_store::{Store, StoreError, boxed_future};
use zograph_table::{MemoryBudget, MemoryClass, Reservation};

use crate::{Error, ErrorCode, Result};

/// The batches of all reads that run concurrently. Others run one at a time, at any size.
const MAX_SHARED_BYTES: usize = 64 << 20;

/// The least size that is expected of an intent, and the size that is expected of the first.
const MIN_EXPECTED_BYTES: usize = 256 << 10;
const INITIAL_EXPECTED_BYTES: usize = 2 << 20;

const EVICTION_INTERVAL_BYTES: usize = 32 << 20;

type IntentResult = Result<Bytes, StoreError>;

/// What a read of a log is for. Each has its own queue.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    LatestState,
    History,
}

pub(crate) struct LogBudget {
    /// Indexed by `Purpose`.
    large_reads: [tokio::sync::Mutex<()>; 2],
    fetches: Arc<Fetches>,
    /// Frees the states of unused branches, and the bytes read since it last ran.
    evict_branches: Box<dyn Fn() + Send + Sync>,
    loaded_bytes: AtomicUsize,
}

struct Fetches {
    by_key: Mutex<HashMap<String, WeakShared<BoxFuture<'static, IntentResult>>>>,
    memory: MemoryBudget,
    expected_bytes: AtomicUsize,
}

/// Removes a fetch from the table when it ends or its last reader has gone.
struct Registration {
    fetches: Arc<Fetches>,
    key: String,
}

/// The memory of one read of a log.
pub(crate) struct LogReservation<'a> {
    memory: &'a MemoryBudget,
    /// `None` until the read has its turn.
    turn: Option<Purpose>,
    reservation: Mutex<Reservation>,
}

impl LogBudget {
    pub(crate) fn new(memory: MemoryBudget, evict_branches: Box<dyn Fn() + Send + Sync>) -> Self {
        let fetches = Fetches {
            by_key: Mutex::default(),
            memory,
            expected_bytes: INITIAL_EXPECTED_BYTES.into(),
        };
        let (large_reads, loaded_bytes) = Default::default();
        Self { large_reads, fetches: Arc::new(fetches), evict_branches, loaded_bytes }
    }

    /// Counts the rows that a branch's state is about to take, and makes room for them.
    pub(crate) fn record_load(&self, byte_count: usize) {
        if self.loaded_bytes.fetch_add(byte_count, Relaxed) + byte_count >= EVICTION_INTERVAL_BYTES
        {
            self.loaded_bytes.store(0, Relaxed);
            (self.evict_branches)();
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.fetches.by_key.lock().remove(&self.key);
    }
}

impl LogReservation<'_> {
    pub(crate) fn reserve_bytes(&self, byte_count: usize) -> Result<()> {
        let (memory, mut reservation) = (self.memory, self.reservation.lock());
        let total_bytes = reservation.get_byte_count() + byte_count;
        match self.turn {
            None if memory.get_used_bytes(MemoryClass::Log) + byte_count > MAX_SHARED_BYTES => {
                return Err(Error::new(ErrorCode::Throttled, "the memory for logs is in use"));
            }
            // Commits need the latest state, and a log of format 1 can exceed any budget.
            Some(Purpose::LatestState) => reservation.force_resize(total_bytes),
            Some(_) if total_bytes > memory.get_max_bytes(MemoryClass::Log) / 2 => {
                reservation.force_resize(total_bytes)
            }
            _ => reservation.try_resize(total_bytes)?,
        }
        Ok(())
    }
}

impl LogBudget {
    /// Runs `read` within the shared memory. If it does not fit, runs it again in its turn.
    pub(crate) async fn run_read<'a, T, F>(
        &'a self,
        purpose: Purpose,
        read: impl Fn(LogReservation<'a>) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        let memory = &self.fetches.memory;
        let create_reservation = |turn| {
            let reservation = memory.create_reservation(MemoryClass::Log).into();
            LogReservation { memory, turn, reservation }
        };
        match read(create_reservation(None)).await {
            Err(error) if error.code == ErrorCode::Throttled => {}
            result => return result,
        }
        let _turn = self.large_reads[purpose as usize].lock().await;
        read(create_reservation(Some(purpose))).await
    }

    /// Reads the intent `key`. An urgent read waits for no other.
    #[boxed_future]
    pub(crate) async fn fetch_intent(
        &self,
        store: &Store,
        key: &str,
        is_urgent: bool,
    ) -> IntentResult {
        if is_urgent {
            return self.fetches.read_intent(store, key).await;
        }
        let fetch = {
            let mut by_key = self.fetches.by_key.lock();
            by_key.get(key).and_then(WeakShared::upgrade).unwrap_or_else(|| {
                let registration = Registration { fetches: self.fetches.clone(), key: key.into() };
                let store = store.clone();
                let fetch = async move {
                    let Registration { fetches, key } = &registration;
                    let expected_bytes = fetches.expected_bytes.load(Relaxed);
                    let _reservation = fetches
                        .memory
                        .wait_and_reserve(MemoryClass::IntentFetch, expected_bytes)
                        .await;
                    fetches.read_intent(&store, key).await
                };
                let fetch = fetch.boxed().shared();
                by_key.extend(fetch.downgrade().map(|weak| (key.to_owned(), weak)));
                fetch
            })
        };
        fetch.await
    }
}

impl Fetches {
    async fn read_intent(&self, store: &Store, key: &str) -> IntentResult {
        let bytes = store.get(key).await?.bytes;
        let decayed_bytes = self.expected_bytes.load(Relaxed) / 8 * 7;
        self.expected_bytes.store(decayed_bytes.max(bytes.len()).max(MIN_EXPECTED_BYTES), Relaxed);
        Ok(bytes)
    }
}
