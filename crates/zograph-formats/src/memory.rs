//! The memory that the threads of a load share for decoding.
//!
//! The size of a chunk does not bound it: a Parquet page is decompressed whole, and a record's
//! values can be many times as large as their encoding.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::limits::MAX_ROW_BYTES;
use zograph_graph::{ColumnType, ScalarType, TableSchema, Value};
use zograph_table::{MemoryBudget, MemoryClass};

/// The longest record of most tables. It holds the largest row even if JSON escapes every byte of it.
pub(crate) const MAX_RECORD_BYTES: usize = 8 << 20;
/// The values of a shorter text record fit the buffers of a thread.
const MIN_RESERVED_RECORD_BYTES: usize = 64 << 10;

/// The state of an open input up to this size counts among the buffers of the threads. It covers the
/// window of every zstd stream that was written without `--long` or `--ultra`.
pub(crate) const MAX_SMALL_INPUT_BYTES: usize = 8 << 20;

/// How often a thread looks whether other work has returned memory to the budget of the process.
const BUDGET_POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Returns the longest CSV or JSON Lines record of `table`, which holds the export of any row.
pub(crate) fn compute_max_text_bytes(table: &TableSchema) -> usize {
    // One stored byte can be `""1970-01-02"",` or `""1970-01-01T00:00:00.000001Z"",` in CSV.
    let expansions = table.columns.iter().map(|column| match column.column_type {
        ColumnType::List(ScalarType::Timestamp) => 34,
        ColumnType::List(ScalarType::Date) => 17,
        _ => MAX_RECORD_BYTES / MAX_ROW_BYTES,
    });
    // The schema, and so the defaults, have the same limit as a row.
    let row_bytes = MAX_ROW_BYTES + table.estimate_default_bytes().min(MAX_ROW_BYTES);
    MAX_RECORD_BYTES.max(expansions.max().unwrap_or(0) * row_bytes)
}

/// A number of bytes that threads reserve and release.
///
/// One thread alone may take all of them. Several take two thirds together, which leaves room for
/// the buffers that their rows fill. A thread waits only while it holds no reservation, so threads
/// cannot deadlock.
///
/// One open input at a time may also hold a large footer or window. The threads must progress for it
/// to end, so it never makes a thread that is alone wait here. Instead it is never open beside a
/// [`ChunkPermit`], so a row group has either all bytes, or all but those of its own footer.
pub struct DecodeMemory {
    pub(crate) limit_bytes: usize,
    budget: MemoryBudget,
    usage: Mutex<Usage>,
    released: Condvar,
}

struct Usage {
    /// The bytes of the threads.
    reserved_bytes: usize,
    /// The bytes of the large input, if one is open.
    input_bytes: Option<usize>,
    /// The number of [`ChunkPermit`]s.
    permit_count: usize,
    /// Those bytes in the budget of the process. See [`Self::compute_charged_bytes`].
    charge: zograph_table::Reservation,
    max_charged_bytes: usize,
    /// Half of the maximum of class `Job`.
    half_class_bytes: usize,
}

impl Usage {
    /// Returns the size of `charge` while the threads hold `thread_bytes`.
    ///
    /// A load holds its large input while its threads wait for the budget. To rule out a deadlock,
    /// it is charged at most half of the class. The other half covers the buffers of a server's two
    /// loads, a third, and the input of the other load, a sixth. A larger input takes
    /// `max_charged_bytes` at once, so its threads never wait.
    fn compute_charged_bytes(&self, thread_bytes: usize) -> usize {
        let charged_bytes = match self.input_bytes {
            None => thread_bytes,
            Some(input_bytes) if input_bytes > self.half_class_bytes / 3 => usize::MAX,
            Some(input_bytes) => (input_bytes + thread_bytes).min(self.half_class_bytes),
        };
        charged_bytes.min(self.max_charged_bytes)
    }

    fn try_resize(&mut self, byte_count: usize) -> bool {
        let is_resized = self.charge.try_resize(self.compute_charged_bytes(byte_count)).is_ok();
        self.reserved_bytes = if is_resized { byte_count } else { self.reserved_bytes };
        is_resized
    }

    fn release_excess_charge(&mut self) {
        let charged_bytes = self.compute_charged_bytes(self.reserved_bytes);
        self.charge.force_resize(charged_bytes.min(self.charge.get_byte_count()));
    }
}

impl DecodeMemory {
    /// Creates a pool of `limit_bytes` within `budget`. A Parquet row group that alone needs more
    /// is refused.
    pub fn new(limit_bytes: usize, budget: &MemoryBudget) -> Arc<Self> {
        // The other buffers of loads must not be able to keep a thread waiting forever.
        let max_charged_bytes = limit_bytes.min(budget.get_max_bytes(MemoryClass::Job) / 5 * 3);
        let charge = budget.create_reservation(MemoryClass::Job);
        let half_class_bytes = budget.get_max_bytes(MemoryClass::Job) / 2;
        let usage = Mutex::new(Usage {
            reserved_bytes: 0,
            input_bytes: None,
            permit_count: 0,
            charge,
            max_charged_bytes,
            half_class_bytes,
        });
        Arc::new(Self { limit_bytes, budget: budget.clone(), usage, released: Condvar::new() })
    }

    /// Returns whether a thread may hold `byte_count` bytes while the others hold `other_bytes`.
    fn has_room(&self, usage: &Usage, byte_count: usize, other_bytes: usize) -> bool {
        let free_bytes = self.compute_thread_limit(usage);
        let limit_bytes = if other_bytes == 0 { free_bytes } else { free_bytes / 3 * 2 };
        byte_count.saturating_add(other_bytes) <= limit_bytes
    }

    /// Returns the bytes that the large input leaves to the threads.
    fn compute_thread_limit(&self, usage: &Usage) -> usize {
        self.limit_bytes - usage.input_bytes.unwrap_or(0)
    }

    /// Blocks while a large input is open, and keeps any from opening until the result is dropped.
    pub(crate) fn acquire_chunk_permit(self: &Arc<Self>) -> ChunkPermit {
        let mut usage = self.usage.lock();
        self.released.wait_while(&mut usage, |usage| usage.input_bytes.is_some());
        usage.permit_count += 1;
        ChunkPermit(self.clone())
    }

    /// Reserves `byte_count` bytes for as long as an input is open, unless they are few. Blocks until
    /// they are free, no other large input is open, and no [`ChunkPermit`] exists.
    pub(crate) fn reserve_input(self: &Arc<Self>, byte_count: usize) -> Option<InputReservation> {
        if byte_count <= MAX_SMALL_INPUT_BYTES {
            return None;
        }
        let mut usage = self.usage.lock();
        while !self.try_open_input(&mut usage, byte_count.min(self.limit_bytes)) {
            self.released.wait_for(&mut usage, BUDGET_POLL_INTERVAL);
        }
        Some(InputReservation(self.clone()))
    }

    /// Makes `byte_count` the bytes of the large input, and returns whether they were free.
    fn try_open_input(&self, usage: &mut Usage, byte_count: usize) -> bool {
        let thread_bytes = usage.reserved_bytes;
        // The inputs of any number of loads must leave half of the class to the latest one.
        let other_job_bytes =
            self.budget.get_used_bytes(MemoryClass::Job) - usage.charge.get_byte_count();
        if usage.input_bytes.is_some()
            || usage.permit_count > 0
            || other_job_bytes > usage.half_class_bytes
            || !self.has_room(usage, byte_count, thread_bytes)
        {
            return false;
        }
        usage.input_bytes = Some(byte_count);
        if !usage.try_resize(thread_bytes) {
            usage.input_bytes = None;
        }
        usage.input_bytes.is_some()
    }

    /// Like [`Self::reserve_input`], but charges only the part of `byte_count` that exceeds
    /// `idle_buffer_bytes`. No thread may use this pool or those buffers while the input is open.
    ///
    /// Only other requests can be in its way, so it fails with `Throttled` instead of blocking.
    pub(crate) fn reserve_input_without_threads(
        &self,
        byte_count: usize,
        idle_buffer_bytes: usize,
    ) -> Result<Option<InputReservation>> {
        let charged_bytes = byte_count.saturating_sub(idle_buffer_bytes).min(self.limit_bytes);
        if charged_bytes <= MAX_SMALL_INPUT_BYTES {
            return Ok(None);
        }
        let pool = Self::new(charged_bytes, &self.budget);
        if pool.try_open_input(&mut pool.usage.lock(), charged_bytes) {
            return Ok(Some(InputReservation(pool.clone())));
        }
        let message = format!(
            "the memory of the process is in use: class job cannot reserve {charged_bytes} bytes for \
             a zstd window"
        );
        Err(Error::new(ErrorCode::Throttled, message))
    }

    /// Blocks until `byte_count` bytes are free, or all that the threads can have if those are fewer.
    pub(crate) fn reserve(self: &Arc<Self>, byte_count: usize) -> Reservation {
        let mut usage = self.usage.lock();
        loop {
            let byte_count = byte_count.min(self.compute_thread_limit(&usage));
            let other_bytes = usage.reserved_bytes;
            if self.has_room(&usage, byte_count, other_bytes)
                && usage.try_resize(other_bytes + byte_count)
            {
                return Reservation { memory: self.clone(), byte_count };
            }
            self.released.wait_for(&mut usage, BUDGET_POLL_INTERVAL);
        }
    }

    /// Reserves the memory of the values in a long text `record`: a list element takes two bytes
    /// of text, and a vector can have twice the capacity that it needs.
    pub(crate) fn reserve_record(self: &Arc<Self>, record: &str) -> Option<Reservation> {
        let is_long = record.len() >= MIN_RESERVED_RECORD_BYTES;
        is_long.then(|| self.reserve(record.len() * size_of::<Value>()))
    }
}

/// The bytes of the large input of a [`DecodeMemory`], which are released on drop.
pub(crate) struct InputReservation(Arc<DecodeMemory>);

impl InputReservation {
    /// Keeps at most `byte_count` bytes, and returns how many.
    pub(crate) fn shrink_to(&self, byte_count: usize) -> usize {
        let mut usage = self.0.usage.lock();
        usage.input_bytes = usage.input_bytes.min(Some(byte_count));
        usage.input_bytes.unwrap_or(0)
    }
}

impl Drop for InputReservation {
    fn drop(&mut self) {
        let mut usage = self.0.usage.lock();
        usage.input_bytes = None;
        usage.release_excess_charge();
        self.0.released.notify_all();
    }
}

/// Stands for row groups of a file with a small footer, from their reading until they are decoded.
pub(crate) struct ChunkPermit(Arc<DecodeMemory>);

impl Drop for ChunkPermit {
    fn drop(&mut self) {
        self.0.usage.lock().permit_count -= 1;
        self.0.released.notify_all();
    }
}

/// Bytes of a [`DecodeMemory`], which are released on drop.
pub(crate) struct Reservation {
    memory: Arc<DecodeMemory>,
    byte_count: usize,
}

impl Reservation {
    /// Grows to at least `byte_count` bytes without blocking. Returns false if too few are free.
    pub(crate) fn try_grow(&mut self, byte_count: usize) -> bool {
        if byte_count > self.byte_count {
            let mut usage = self.memory.usage.lock();
            let other_bytes = usage.reserved_bytes - self.byte_count;
            if !self.memory.has_room(&usage, byte_count, other_bytes)
                || !usage.try_resize(other_bytes + byte_count)
            {
                return false;
            }
            self.byte_count = byte_count;
        }
        true
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let mut usage = self.memory.usage.lock();
        usage.reserved_bytes -= self.byte_count;
        usage.release_excess_charge();
        self.memory.released.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    #[test]
    fn two_loads_with_large_inputs_do_not_deadlock() {
        let budget = MemoryBudget::for_process(2 << 30, 256 << 20);
        let _buffers =
            budget.force_reserve(MemoryClass::Job, budget.get_max_bytes(MemoryClass::Job) / 3);
        let loads = [(); 2].map(|()| DecodeMemory::new(768 * MIB, &budget));
        let _windows = loads.each_ref().map(|memory| memory.reserve_input(128 * MIB));
        assert!(loads.iter().all(|memory| memory.reserve(MIB).try_grow(640 * MIB)));
    }

    #[test]
    fn large_input_opens_only_after_the_row_groups_of_others_are_decoded() {
        let memory = DecodeMemory::new(64 * MIB, &MemoryBudget::new(1 << 30));
        let permit = memory.acquire_chunk_permit();
        assert!(!memory.try_open_input(&mut memory.usage.lock(), 32 * MIB));
        drop(permit);
        assert!(memory.try_open_input(&mut memory.usage.lock(), 32 * MIB));
    }

    #[test]
    fn row_group_and_footer_of_another_input_stay_within_limit() {
        let memory = DecodeMemory::new(64 * MIB, &MemoryBudget::new(1 << 30));
        let _footer = memory.reserve_input(32 * MIB);
        let is_granted = memory.reserve(MIB).try_grow(60 * MIB);
        assert!(!is_granted, "the row group and the footer exceed the memory for decoding");
    }
}
