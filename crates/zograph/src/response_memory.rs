//! Lets a server reserve the memory of responses while they are being built.

use std::sync::Arc;

use zograph_commit::Result;

/// Reserves a number of further bytes, or returns the error that ends the request.
pub type ReserveBytes = Arc<dyn Fn(usize) -> Result<()> + Send + Sync>;

tokio::task_local! {
    static RESERVE_BYTES: ReserveBytes;
}

/// Runs `request`. Its pages of rows, diffs and changes call `reserve_bytes` as they grow, so that
/// many concurrent requests fail before they exhaust the process's memory.
pub fn run_with_memory_budget<F: Future>(
    reserve_bytes: ReserveBytes,
    request: F,
) -> impl Future<Output = F::Output> {
    RESERVE_BYTES.scope(reserve_bytes, request)
}

/// The memory of one growing part of a response. It stays reserved until the request ends.
#[derive(Default)]
pub(crate) struct ResponseReservation {
    reserved_bytes: usize,
}

impl ResponseReservation {
    /// Raises the reservation to at least `total_bytes`. It has no effect outside
    /// [`run_with_memory_budget`].
    #[inline]
    pub(crate) fn reserve_total(&mut self, total_bytes: usize) -> Result<()> {
        if total_bytes <= self.reserved_bytes {
            return Ok(());
        }
        // Growing by a fraction keeps the number of calls logarithmic.
        let added_bytes = (total_bytes - self.reserved_bytes).max(self.reserved_bytes / 4);
        self.reserved_bytes += added_bytes;
        RESERVE_BYTES.try_with(|reserve_bytes| reserve_bytes(added_bytes)).unwrap_or(Ok(()))
    }
}
