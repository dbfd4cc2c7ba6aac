//! Accounting of the memory that queries hold.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use zograph_commit::{Error, ErrorCode};

use crate::error::{Reason, Result};
use crate::limits::MEBIBYTE;
use crate::value::{VALUE_BYTES, Value};

/// A smaller value is counted wherever it is held; a larger one once, until it is dropped.
const LARGE_VALUE_BYTES: usize = 4_096;

/// The memory shared by the queries of one process.
pub(crate) struct MemoryPool {
    capacity_bytes: usize,
    used_bytes: AtomicUsize,
}

impl MemoryPool {
    pub(crate) fn new(capacity_bytes: usize) -> Arc<Self> {
        Arc::new(Self { capacity_bytes, used_bytes: AtomicUsize::new(0) })
    }
}

/// The counters of one query.
struct Account {
    pool: Arc<MemoryPool>,
    limit_bytes: usize,
    used_bytes: AtomicUsize,
    /// Taken from the pool in whole mebibytes. The first is not counted, so small queries always run.
    pooled_bytes: AtomicUsize,
}

impl Drop for Account {
    fn drop(&mut self) {
        self.pool.used_bytes.fetch_sub(self.pooled_bytes.load(Relaxed), Relaxed);
    }
}

/// Bytes counted against a query until this is dropped.
pub(crate) struct Reservation {
    account: Arc<Account>,
    byte_count: usize,
}

impl Reservation {
    pub(crate) fn grow(&mut self, byte_count: usize) -> Result<()> {
        let Account { pool, limit_bytes, used_bytes, pooled_bytes } = &*self.account;
        self.byte_count += byte_count;
        let used_bytes = used_bytes.fetch_add(byte_count, Relaxed) + byte_count;
        if used_bytes > *limit_bytes {
            return Reason::LimitExceeded.fail(format!(
                "the query needs more than its memory limit of {} MiB; narrow the match, bound \
                 the path length or add LIMIT",
                limit_bytes / MEBIBYTE
            ));
        }
        let required_bytes = used_bytes / MEBIBYTE * MEBIBYTE;
        if required_bytes > pooled_bytes.load(Relaxed) {
            let extra_bytes =
                required_bytes.saturating_sub(pooled_bytes.fetch_max(required_bytes, Relaxed));
            if pool.used_bytes.fetch_add(extra_bytes, Relaxed) + extra_bytes > pool.capacity_bytes {
                let capacity = pool.capacity_bytes / MEBIBYTE;
                let message = format!("running queries use all {capacity} MiB of query memory");
                return Err(Error::new(ErrorCode::Throttled, message).into());
            }
        }
        Ok(())
    }

    pub(crate) fn shrink(&mut self, byte_count: usize) {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        self.account.used_bytes.fetch_sub(byte_count, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.shrink(self.byte_count);
    }
}

/// The large values of a query by address, each with the bytes counted for it.
struct LargeValues {
    values: HashMap<usize, (Value, usize)>,
    reservation: Reservation,
    next_sweep_bytes: usize,
}

/// The memory budget of one query.
pub(crate) struct Memory {
    account: Arc<Account>,
    large_values: Mutex<LargeValues>,
}

impl Memory {
    pub(crate) fn new(pool: &Arc<MemoryPool>, limit_bytes: usize) -> Self {
        let (used_bytes, pooled_bytes) = Default::default();
        let account =
            Arc::new(Account { pool: Arc::clone(pool), limit_bytes, used_bytes, pooled_bytes });
        let reservation = Reservation { account: Arc::clone(&account), byte_count: 0 };
        let large_values = LargeValues { values: HashMap::new(), reservation, next_sweep_bytes: 0 };
        Self { account, large_values: Mutex::new(large_values) }
    }

    pub(crate) fn create_reservation(&self) -> Reservation {
        Reservation { account: Arc::clone(&self.account), byte_count: 0 }
    }

    /// Returns whether the query holds half of its limit, which ends the growth of optional data.
    pub(crate) fn is_half_used(&self) -> bool {
        self.account.used_bytes.load(Relaxed) > self.account.limit_bytes / 2
    }

    /// Counts `value` if it is large. Returns the bytes that each holder must count besides.
    pub(crate) fn track_value(&self, value: &Value) -> Result<usize> {
        match value.get_size() {
            size if size < LARGE_VALUE_BYTES => Ok(size),
            _ => self.large_values.lock().track_value(value),
        }
    }

    /// Returns the bytes that a holder of `values` must count.
    pub(crate) fn track_values(&self, values: &[Value]) -> Result<usize> {
        values.iter().try_fold(VALUE_BYTES, |total, value| Ok(total + self.track_value(value)?))
    }
}

impl LargeValues {
    fn track_value(&mut self, value: &Value) -> Result<usize> {
        let size = value.get_size();
        let Some((address, _)) = value.get_allocation().filter(|_| size >= LARGE_VALUE_BYTES)
        else {
            return Ok(size);
        };
        if !self.values.contains_key(&address) {
            let mut own_bytes = size;
            for element in value.list_children() {
                own_bytes -= element.get_size() - self.track_value(element)?;
            }
            if self.reservation.byte_count + own_bytes > self.next_sweep_bytes {
                self.release_unused_values();
            }
            self.values.insert(address, (value.clone(), own_bytes));
            self.reservation.grow(own_bytes)?;
        }
        Ok(VALUE_BYTES)
    }

    fn release_unused_values(&mut self) {
        // Dropping a list can leave its elements unused, so the sweep repeats.
        let mut previous_count = usize::MAX;
        while self.values.len() < previous_count {
            previous_count = self.values.len();
            let is_unused =
                |value: &Value| value.get_allocation().is_some_and(|(_, count)| count == 1);
            let unused: Vec<_> = self.values.extract_if(|_, (value, _)| is_unused(value)).collect();
            self.reservation.shrink(unused.iter().map(|(_, (_, byte_count))| byte_count).sum());
        }
        self.next_sweep_bytes = self.reservation.byte_count * 9 / 8 + MEBIBYTE;
    }
}
