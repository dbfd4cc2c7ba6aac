//! Measures the work and the memory of one evaluation, and makes it yield.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::task::Poll;

use zograph_table::MemoryCounter;

use crate::{Error, ErrorCode, Result};

/// An evaluation is heavy from this much work on. A unit is one entry, or about a microsecond.
const MAX_LIGHT_WORK_UNITS: usize = 1024;

/// A heavy evaluation yields after this much work.
const HEAVY_SLICE_UNITS: usize = 8192;

/// This many bytes cost as much as one entry.
const BYTES_PER_WORK_UNIT: usize = 1024;

/// The memory of all evaluations and unpublished records of a process.
const MAX_TOTAL_BYTES: usize = 576 << 20;

/// The part of it that only evaluations of up to `MAX_SMALL_BYTES` may take.
const SMALL_SHARE_BYTES: usize = 128 << 20;
const MAX_SMALL_BYTES: usize = 256 << 10;

/// Storing the rows of an evaluation takes twice their size again. So one grows beyond this size
/// only while all others together stay within it.
const MAX_CONCURRENT_BYTES: usize = 128 << 20;

/// Limits on the memtables of all branches that a process commits. Beyond them, each branch is
/// checkpointed at once, large evaluations are refused, and all evaluations are refused.
const CHECKPOINT_MEMTABLE_BYTES: usize = 128 << 20;
const MAX_LARGE_MEMTABLE_BYTES: usize = 256 << 20;
const MAX_MEMTABLE_BYTES: usize = 576 << 20;

/// The memory of the writes of a process.
#[derive(Default)]
pub(crate) struct MemoryBudget {
    /// Evaluations and unpublished records.
    reserved_bytes: AtomicUsize,
    pub(crate) memtables: MemoryCounter,
}

impl MemoryBudget {
    /// Whether the memtables are so large that each branch should be checkpointed at once.
    pub(crate) fn needs_checkpoints(&self) -> bool {
        self.memtables.get_byte_count() > CHECKPOINT_MEMTABLE_BYTES
    }
}

/// One task at a time uses a meter, so only the budget needs atomic updates.
pub(crate) struct Meter {
    budget: Arc<MemoryBudget>,
    work_units: AtomicUsize,
    /// Every read is pending from this value of `work_units` on, until the next slice starts.
    slice_end: AtomicUsize,
    used_bytes: AtomicUsize,
    reserved_bytes: AtomicUsize,
}

fn increase(counter: &AtomicUsize, amount: usize) {
    counter.store(counter.load(Relaxed) + amount, Relaxed);
}

impl Meter {
    pub(crate) fn new(budget: Arc<MemoryBudget>) -> Self {
        let (work_units, used_bytes, reserved_bytes) = Default::default();
        let slice_end = MAX_LIGHT_WORK_UNITS.into();
        Self { budget, work_units, slice_end, used_bytes, reserved_bytes }
    }

    pub(crate) fn add_work(&self, work_units: usize) {
        increase(&self.work_units, work_units);
    }

    /// Counts the work of copying `byte_count`.
    pub(crate) fn add_bytes(&self, byte_count: usize) {
        self.add_work(byte_count / BYTES_PER_WORK_UNIT);
    }

    /// Whether the evaluation must leave the threads of the committer.
    pub(crate) fn is_heavy(&self) -> bool {
        self.work_units.load(Relaxed) >= MAX_LIGHT_WORK_UNITS
    }

    pub(crate) fn mark_heavy(&self) {
        self.add_work(MAX_LIGHT_WORK_UNITS);
    }

    /// Lets a heavy evaluation continue. Its driver calls this before each poll.
    pub(crate) fn start_slice(&self) {
        self.slice_end.store(self.work_units.load(Relaxed) + HEAVY_SLICE_UNITS, Relaxed);
    }

    pub(crate) fn is_slice_exhausted(&self) -> bool {
        self.work_units.load(Relaxed) >= self.slice_end.load(Relaxed)
    }

    /// Waits for the next slice if this one is used up.
    pub(crate) fn wait_for_slice(&self) -> impl Future<Output = ()> {
        poll_fn(|context| {
            if !self.is_slice_exhausted() {
                return Poll::Ready(());
            }
            // Unlike an immediate wake-up, `yield_now` lets the runtime poll its sockets and timers.
            let _ = pin!(tokio::task::yield_now()).poll(context);
            Poll::Pending
        })
    }

    /// Counts memory, which the next [`reserve_memory`](Self::reserve_memory) takes from the budget.
    pub(crate) fn add_memory(&self, byte_count: usize) {
        increase(&self.used_bytes, byte_count);
    }

    pub(crate) fn subtract_memory(&self, byte_count: usize) {
        self.used_bytes.store(self.used_bytes.load(Relaxed).saturating_sub(byte_count), Relaxed);
    }

    /// Fails unless the budget covers the counted memory. A failed evaluation frees its share, so
    /// one of several that compete always finishes.
    pub(crate) fn reserve_memory(&self) -> Result<()> {
        let (used, reserved) = (self.used_bytes.load(Relaxed), self.reserved_bytes.load(Relaxed));
        if used <= reserved {
            return Ok(());
        }
        let limit = MAX_TOTAL_BYTES - if used > MAX_SMALL_BYTES { SMALL_SHARE_BYTES } else { 0 };
        if used > limit {
            let message = format!(
                "the keys that the write reads and the rows that it writes exceed {limit} bytes"
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        // Reserving ahead makes the updates of the shared counter rare.
        let increment = (used + used / 8 + 4096).min(limit) - reserved;
        let add_increment = |total: usize| {
            let is_second_largest = used.min(total - reserved) > MAX_CONCURRENT_BYTES;
            Some(total + increment).filter(|&sum| sum <= limit && !is_second_largest)
        };
        let memtable_limit =
            if used > MAX_SMALL_BYTES { MAX_LARGE_MEMTABLE_BYTES } else { MAX_MEMTABLE_BYTES };
        if self.budget.memtables.get_byte_count() > memtable_limit
            || self.budget.reserved_bytes.fetch_update(Relaxed, Relaxed, add_increment).is_err()
        {
            let message = "the committer's memory for writes in progress is in use";
            return Err(Error::new(ErrorCode::Throttled, message));
        }
        increase(&self.reserved_bytes, increment);
        Ok(())
    }

    /// Returns all memory to the budget, once the evaluation holds no rows.
    pub(crate) fn release_memory(&self) {
        self.used_bytes.store(0, Relaxed);
        self.budget.reserved_bytes.fetch_sub(self.reserved_bytes.swap(0, Relaxed), Relaxed);
    }
}

impl Drop for Meter {
    fn drop(&mut self) {
        self.release_memory();
    }
}

/// Memory that an evaluation holds besides its writes. It counts until this is dropped.
#[derive(Default)]
pub struct HeldMemory {
    meter: Option<Arc<Meter>>,
    byte_count: usize,
}

impl HeldMemory {
    pub(super) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    pub(super) fn add_bytes(
        &mut self,
        meter: Option<&Arc<Meter>>,
        byte_count: usize,
    ) -> Result<()> {
        self.byte_count += byte_count;
        let Some(meter) = meter else { return Ok(()) };
        self.meter.get_or_insert_with(|| meter.clone()).add_memory(byte_count);
        meter.reserve_memory()
    }

    /// Stops counting `byte_count` of it.
    pub fn release_bytes(&mut self, byte_count: usize) {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        self.meter.iter().for_each(|meter| meter.subtract_memory(byte_count));
    }
}

impl Drop for HeldMemory {
    fn drop(&mut self) {
        self.release_bytes(self.byte_count);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_evaluations_leave_a_share_of_the_memory_to_small_ones() {
        let budget = Arc::<MemoryBudget>::default();
        let reserve = |byte_count| {
            let meter = Meter::new(budget.clone());
            meter.add_memory(byte_count);
            meter.reserve_memory().map(|()| meter).map_err(|error| error.code)
        };
        assert_eq!(reserve(MAX_TOTAL_BYTES).err(), Some(ErrorCode::LimitExceeded));
        let large = reserve(MAX_TOTAL_BYTES - SMALL_SHARE_BYTES).unwrap();
        assert_eq!(reserve(MAX_SMALL_BYTES + 1).err(), Some(ErrorCode::Throttled));
        assert_eq!(reserve(MAX_SMALL_BYTES).err(), None);
        drop(large);
        let large = reserve(MAX_CONCURRENT_BYTES + 1).unwrap();
        assert_eq!(reserve(MAX_CONCURRENT_BYTES + 1).err(), Some(ErrorCode::Throttled));
        assert_eq!(reserve(MAX_CONCURRENT_BYTES).err(), None);
        drop(large);
        assert_eq!(budget.reserved_bytes.load(Relaxed), 0);
    }
}
