//! Bounds the memory that reads and merges hold outside the cache. See `journal/wide-rows.md`.
//!
//! Callers bound their work by row counts, and a row has between a few bytes and a mebibyte. So the
//! large blocks and values of all reads count against the memory budget, for as long as they are held.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;
use zograph_cluster::Priority;

use crate::{MemoryBudget, MemoryClass, Reservation, Result};

/// A shorter value is not counted.
const MIN_COUNTED_VALUE_BYTES: usize = 4 << 10;
/// A smaller block is not counted, and its load never waits. Only a large row makes a larger one.
pub(crate) const MIN_COUNTED_BLOCK_BYTES: usize = 128 << 10;
/// Values up to this size, such as schemas, are not refused because of larger ones.
const MAX_PREFERRED_VALUE_BYTES: usize = 64 << 10;

/// A loaded block holds back further loads until its readers take it, but at most this long: a
/// reader may wait for another load first.
const MAX_HANDOVER_DURATION: Duration = Duration::from_millis(250);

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

tokio::task_local! {
    static ROW_CLASS: MemoryClass;
}

/// Runs `read`, whose large blocks and values count in `class` instead of [`MemoryClass::Rows`].
pub fn run_with_row_class<T>(class: MemoryClass, read: impl FnOnce() -> T) -> T {
    ROW_CLASS.sync_scope(class, read)
}

/// Returns the priority of the calling task's reads, which follows from their class.
pub(crate) fn get_read_priority() -> Priority {
    match ROW_CLASS.try_get() {
        Ok(MemoryClass::SmallWrite) => Priority::Commit,
        _ => Priority::Read,
    }
}

/// Returns the class of a block or value of `byte_count` that the calling task reads.
pub(crate) fn choose_row_class(byte_count: usize) -> MemoryClass {
    ROW_CLASS.try_get().unwrap_or(match byte_count {
        ..=MAX_PREFERRED_VALUE_BYTES => MemoryClass::SmallRead,
        _ => MemoryClass::Rows,
    })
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

struct CountedValue {
    bytes: Bytes,
    _reservation: Reservation,
}

impl AsRef<[u8]> for CountedValue {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl MemoryBudget {
    /// Counts a block of `byte_count` if it is large.
    pub(crate) fn reserve_block(&self, byte_count: usize) -> Result<Option<Reservation>> {
        let reserve = || self.try_reserve(choose_row_class(byte_count), byte_count);
        (byte_count >= MIN_COUNTED_BLOCK_BYTES).then(reserve).transpose()
    }

    /// Returns `bytes`, which, if they are large, count in `class` until they are dropped.
    pub fn count_bytes(&self, class: MemoryClass, bytes: Bytes) -> Bytes {
        if bytes.len() < MIN_COUNTED_VALUE_BYTES {
            return bytes;
        }
        let _reservation = self.force_reserve(class, bytes.len());
        Bytes::from_owner(CountedValue { bytes, _reservation })
    }

    /// Copies `value`. A large one counts until the copy is dropped.
    pub(crate) fn copy_value(&self, value: &[u8]) -> Result<Bytes> {
        if value.len() < MIN_COUNTED_VALUE_BYTES {
            return Ok(Bytes::copy_from_slice(value));
        }
        let _reservation = self.try_reserve(choose_row_class(value.len()), value.len())?;
        Ok(Bytes::from_owner(CountedValue { bytes: Bytes::copy_from_slice(value), _reservation }))
    }
}
