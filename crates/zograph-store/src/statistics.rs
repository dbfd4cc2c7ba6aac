//! Request counters.

use serde::Serialize;

/// The counters of one kind of request.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct OperationStatistics {
    /// Requests sent, including hedges and retries.
    pub request_count: u64,
    /// Requests that failed or timed out. A missing key or a rejected swap is not an error.
    pub error_count: u64,
    /// Requests sent because an earlier one was slow.
    pub hedge_count: u64,
    /// Requests sent because an earlier one failed.
    pub retry_count: u64,
    /// Object bytes sent by puts and swaps, or received by gets.
    pub byte_count: u64,
}

/// The requests of one [`Store`](crate::Store) and its clones since it was created.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct StoreStatistics {
    /// Whole and ranged gets.
    pub get: OperationStatistics,
    /// Unconditional puts.
    pub put: OperationStatistics,
    /// Conditional puts.
    pub swap: OperationStatistics,
    /// List pages.
    pub list: OperationStatistics,
    /// Delete batches.
    pub delete: OperationStatistics,
}

impl StoreStatistics {
    /// Returns each operation's name and counters, for metrics.
    pub fn list_operations(&self) -> [(&'static str, OperationStatistics); 5] {
        [
            ("get", self.get),
            ("put", self.put),
            ("swap", self.swap),
            ("list", self.list),
            ("delete", self.delete),
        ]
    }
}
