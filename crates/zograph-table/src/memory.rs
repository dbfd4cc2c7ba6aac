//! Bounds the memory that reads and merges hold outside the cache. See `journal/wide-rows.md`.
//!
//! Callers bound their work by row counts, and a row has between a few bytes and a mebibyte. So the
//! large blocks and values of all reads count against one limit, for as long as they are held.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};
use zograph_store::StoreError;

use crate::Result;

/// A shorter value is not counted.
const MIN_COUNTED_VALUE_BYTES: usize = 4 << 10;
/// A smaller block is not counted, and its load never waits. Only a large row makes a larger one.
pub(crate) const MIN_COUNTED_BLOCK_BYTES: usize = 128 << 10;
/// Values up to this size, such as schemas, may exceed the limit by a quarter.
const MAX_PREFERRED_VALUE_BYTES: usize = 64 << 10;

/// The decoded size of the large blocks that are being loaded.
const MAX_LOADING_BYTES: usize = 48 << 20;

/// A loaded block holds back further loads until its readers take it, but at most this long: a
/// reader may wait for another load first.
const MAX_HANDOVER_DURATION: Duration = Duration::from_millis(250);

/// The buffers of all merges: this much for each thread, but at least the minimum.
const MERGE_BYTES_PER_THREAD: usize = 48 << 20;
const MIN_MERGE_BYTES: usize = 256 << 20;

/// A batch of rows ends after the one that reaches this size.
pub const MAX_BATCH_BYTES: usize = 16 << 20;

/// Returns how many of the rows with `sizes` make one batch.
pub fn count_batch_rows(sizes: impl IntoIterator<Item = usize>) -> usize {
    let mut total_bytes = 0;
    let has_room = |size: &usize| {
        total_bytes += size;
        total_bytes - size < MAX_BATCH_BYTES
    };
    sizes.into_iter().take_while(has_room).count()
}

/// A count of held bytes. Clones share it.
#[derive(Clone, Default)]
pub struct MemoryCounter(Arc<AtomicUsize>);

/// Bytes that count in a [`MemoryCounter`] until this is dropped.
pub struct Reservation {
    counter: MemoryCounter,
    byte_count: usize,
}

impl MemoryCounter {
    /// Returns the sum of the reservations.
    pub fn get_byte_count(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// Reserves `byte_count`, unless the sum would then exceed `max_bytes`.
    pub fn try_reserve(&self, byte_count: usize, max_bytes: usize) -> Option<Reservation> {
        let add = |total: usize| total.checked_add(byte_count).filter(|&sum| sum <= max_bytes);
        self.0.fetch_update(Relaxed, Relaxed, add).ok()?;
        Some(Reservation { counter: self.clone(), byte_count })
    }

    /// Reserves `byte_count`, whatever the sum is.
    pub fn reserve(&self, byte_count: usize) -> Reservation {
        self.0.fetch_add(byte_count, Relaxed);
        Reservation { counter: self.clone(), byte_count }
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.counter.0.fetch_sub(self.byte_count, Relaxed);
    }
}

/// Makes work wait, in order, until its bytes are free.
pub struct MemoryQueue {
    kibibytes: Arc<Semaphore>,
    capacity_bytes: usize,
}

impl MemoryQueue {
    /// A queue that admits `capacity_bytes` at once.
    pub fn new(capacity_bytes: usize) -> Self {
        Self { kibibytes: Arc::new(Semaphore::new(capacity_bytes >> 10)), capacity_bytes }
    }

    /// Waits for `byte_count`. Work that needs more than the capacity runs alone.
    pub async fn wait_for_bytes(&self, byte_count: usize) -> Option<OwnedSemaphorePermit> {
        let kibibytes = (byte_count.min(self.capacity_bytes) >> 10) as u32;
        self.kibibytes.clone().acquire_many_owned(kibibytes).await.ok()
    }
}

/// The memory of loaded blocks, until every reader has taken them.
pub(crate) struct Handover {
    _reservation: Reservation,
    _sender: oneshot::Sender<()>,
}

impl Handover {
    /// Also returns a future that ends when the handover is dropped or overdue.
    pub(crate) fn new(reservation: Reservation) -> (Arc<Self>, impl Future<Output = ()>) {
        let (sender, receiver) = oneshot::channel();
        let end = async { drop(tokio::time::timeout(MAX_HANDOVER_DURATION, receiver).await) };
        (Arc::new(Self { _reservation: reservation, _sender: sender }), end)
    }
}

/// The limits of one [`TableStore`](crate::TableStore).
pub(crate) struct TableMemory {
    pub held: MemoryCounter,
    max_held_bytes: usize,
    pub loads: MemoryQueue,
    pub merges: MemoryQueue,
}

struct CountedValue {
    bytes: Box<[u8]>,
    _reservation: Reservation,
}

impl AsRef<[u8]> for CountedValue {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl TableMemory {
    pub(crate) fn new(max_held_bytes: usize) -> Self {
        let thread_count = Handle::try_current().map_or(1, |it| it.metrics().num_workers());
        Self {
            held: MemoryCounter::default(),
            max_held_bytes,
            loads: MemoryQueue::new(MAX_LOADING_BYTES.min(max_held_bytes / 8)),
            merges: MemoryQueue::new(MIN_MERGE_BYTES.max(thread_count * MERGE_BYTES_PER_THREAD)),
        }
    }

    fn reserve(&self, byte_count: usize) -> Result<Reservation> {
        let is_preferred = byte_count <= MAX_PREFERRED_VALUE_BYTES;
        let max_bytes = self.max_held_bytes + usize::from(is_preferred) * self.max_held_bytes / 4;
        self.held.try_reserve(byte_count, max_bytes).ok_or_else(|| StoreError::Overloaded {
            message: format!("the reads in progress hold {} bytes of rows", self.max_held_bytes),
        })
    }

    /// Counts a block of `byte_count` if it is large.
    pub(crate) fn reserve_block(&self, byte_count: usize) -> Result<Option<Reservation>> {
        (byte_count >= MIN_COUNTED_BLOCK_BYTES).then(|| self.reserve(byte_count)).transpose()
    }

    /// Copies `value`. A large one counts until the copy is dropped.
    pub(crate) fn copy_value(&self, value: &[u8]) -> Result<Bytes> {
        if value.len() < MIN_COUNTED_VALUE_BYTES {
            return Ok(Bytes::copy_from_slice(value));
        }
        let _reservation = self.reserve(value.len())?;
        Ok(Bytes::from_owner(CountedValue { bytes: value.into(), _reservation }))
    }
}
