//! Reserves the batches of rows that one diff, page of the feed or merge reads at once.
//!
//! Such a request reads a bounded number of batches ahead, on several tasks. So its reservation
//! grows with the batches that it has started, up to the most that it can hold.

use std::cell::RefCell;

use zograph_commit::Result;
use zograph_table::{MemoryClass, Reservation};

use crate::Database;

/// The pending batches and the current one, in the two states of a diff.
pub(super) const MAX_DIFF_BYTES: usize = 80 << 20;
/// The same in the three states of a merge.
pub(super) const MAX_MERGE_BYTES: usize = 128 << 20;
/// A request that has read no more is small, and is not refused because of large ones.
const UNRESERVED_BYTES: usize = 256 << 10;

struct WorkingSet {
    read_bytes: usize,
    max_bytes: usize,
    reservation: Reservation,
}

tokio::task_local! {
    static WORKING_SET: RefCell<WorkingSet>;
}

impl Database {
    /// Runs `request`, which holds at most `max_bytes` of the batches that it reads.
    pub(super) fn run_with_working_set<F: Future>(
        &self,
        max_bytes: usize,
        request: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        let memory = self.node().tables().memory();
        // The other half is for the earlier versions that the request opens.
        let max_bytes = max_bytes.min(memory.get_max_bytes(MemoryClass::Scan) / 2);
        let reservation = memory.create_reservation(MemoryClass::Scan);
        WORKING_SET.scope(WorkingSet { read_bytes: 0, max_bytes, reservation }.into(), request)
    }
}

/// Counts a batch of `byte_count` before it is read, or fails with `throttled`. It has no effect
/// outside [`Database::run_with_working_set`].
pub(super) fn reserve_batch(byte_count: usize) -> Result<()> {
    let reserve = |working_set: &RefCell<WorkingSet>| {
        let WorkingSet { read_bytes, max_bytes, reservation } = &mut *working_set.borrow_mut();
        *read_bytes += byte_count;
        match *read_bytes {
            ..=UNRESERVED_BYTES => Ok(()),
            total_bytes => Ok(reservation.try_resize(total_bytes.min(*max_bytes))?),
        }
    };
    WORKING_SET.try_with(reserve).unwrap_or(Ok(()))
}

/// Ends the reservation, for a request that becomes a job, which has its own.
pub(super) fn release_working_set() {
    _ = WORKING_SET.try_with(|working_set| {
        let working_set = &mut *working_set.borrow_mut();
        working_set.max_bytes = 0;
        working_set.reservation.force_resize(0);
    });
}
