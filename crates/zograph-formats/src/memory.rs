//! The memory that the threads of a load share for decoding.
//!
//! The size of a chunk does not bound it: a Parquet page is decompressed whole, and a record's
//! values can be many times as large as their encoding.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use zograph_graph::limits::MAX_ROW_BYTES;
use zograph_graph::{ColumnType, ScalarType, TableSchema, Value};
use zograph_table::{MemoryBudget, MemoryClass};

/// The longest record of most tables. It holds the largest row even if JSON escapes every byte of it.
pub(crate) const MAX_RECORD_BYTES: usize = 8 << 20;
/// The values of a shorter text record fit the buffers of a thread.
const MIN_RESERVED_RECORD_BYTES: usize = 64 << 10;

/// The state of an open input up to this size counts among the buffers of the threads. It covers the
/// window of every zstd stream that was written without `--long` or `--ultra`.
const MAX_SMALL_INPUT_BYTES: usize = 8 << 20;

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
/// to end, so it never makes a thread that is alone wait, here or for the budget of the process.
pub struct DecodeMemory {
    pub(crate) limit_bytes: usize,
    usage: Mutex<Usage>,
    released: Condvar,
}

struct Usage {
    /// The bytes of the threads.
    reserved_bytes: usize,
    /// The bytes of the large input, if one is open.
    input_bytes: Option<usize>,
    /// Those bytes in the budget of the process, up to `max_charged_bytes`, which a large input takes
    /// at once.
    charge: zograph_table::Reservation,
    max_charged_bytes: usize,
}

impl Usage {
    fn try_resize(&mut self, byte_count: usize) -> bool {
        let charged_bytes = if self.input_bytes.is_some() { usize::MAX } else { byte_count };
        let is_resized = self.charge.try_resize(charged_bytes.min(self.max_charged_bytes)).is_ok();
        self.reserved_bytes = if is_resized { byte_count } else { self.reserved_bytes };
        is_resized
    }
}

impl DecodeMemory {
    /// Creates a pool of `limit_bytes` within `budget`. A Parquet row group that alone needs more
    /// is refused.
    pub fn new(limit_bytes: usize, budget: &MemoryBudget) -> Arc<Self> {
        // The other buffers of loads must not be able to keep a thread waiting forever.
        let max_charged_bytes = limit_bytes.min(budget.get_max_bytes(MemoryClass::Job) / 5 * 3);
        let charge = budget.create_reservation(MemoryClass::Job);
        let usage =
            Mutex::new(Usage { reserved_bytes: 0, input_bytes: None, charge, max_charged_bytes });
        Arc::new(Self { limit_bytes, usage, released: Condvar::new() })
    }

    /// Returns whether a thread may hold `byte_count` bytes while the others hold `other_bytes`.
    fn has_room(&self, usage: &Usage, byte_count: usize, other_bytes: usize) -> bool {
        let free_bytes = self.limit_bytes - usage.input_bytes.unwrap_or(0);
        let limit_bytes = if other_bytes == 0 { self.limit_bytes } else { free_bytes / 3 * 2 };
        byte_count.saturating_add(other_bytes) <= limit_bytes
    }

    /// Reserves `byte_count` bytes for as long as an input is open, unless they are few. Blocks until
    /// they are free and no other large input is open.
    pub(crate) fn reserve_input(self: &Arc<Self>, byte_count: usize) -> Option<InputReservation> {
        if byte_count <= MAX_SMALL_INPUT_BYTES {
            return None;
        }
        let (byte_count, mut usage) = (byte_count.min(self.limit_bytes), self.usage.lock());
        loop {
            let thread_bytes = usage.reserved_bytes;
            if usage.input_bytes.is_none() && self.has_room(&usage, byte_count, thread_bytes) {
                usage.input_bytes = Some(byte_count);
                if usage.try_resize(thread_bytes) {
                    return Some(InputReservation(self.clone()));
                }
                usage.input_bytes = None;
            }
            self.released.wait_for(&mut usage, BUDGET_POLL_INTERVAL);
        }
    }

    /// Blocks until `byte_count` bytes are free, or the whole pool if it is smaller.
    pub(crate) fn reserve(self: &Arc<Self>, byte_count: usize) -> Reservation {
        let byte_count = byte_count.min(self.limit_bytes);
        let mut usage = self.usage.lock();
        loop {
            let other_bytes = usage.reserved_bytes;
            if self.has_room(&usage, byte_count, other_bytes)
                && usage.try_resize(other_bytes + byte_count)
            {
                break;
            }
            self.released.wait_for(&mut usage, BUDGET_POLL_INTERVAL);
        }
        Reservation { memory: self.clone(), byte_count }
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
        let thread_bytes = usage.reserved_bytes;
        usage.input_bytes = None;
        usage.try_resize(thread_bytes);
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
        let other_bytes = usage.reserved_bytes - self.byte_count;
        usage.try_resize(other_bytes);
        self.memory.released.notify_all();
    }
}
