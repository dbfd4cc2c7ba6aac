//! A token bucket that limits redundant requests to a share of the successful ones.

use std::sync::atomic::{AtomicU64, Ordering};

/// Successes earn tokens and redundant requests spend them, so an outage empties the bucket.
pub(crate) struct Budget {
    /// In hundredths of a token.
    balance: AtomicU64,
    capacity: u64,
    percent_per_success: u64,
}

impl Budget {
    const TOKEN: u64 = 100;

    /// Creates a full bucket.
    pub(crate) fn new(token_count: u64, percent_per_success: u64) -> Self {
        let capacity = token_count * Self::TOKEN;
        Self { balance: AtomicU64::new(capacity), capacity, percent_per_success }
    }

    pub(crate) fn record_success(&self) {
        self.update_balance(|balance| {
            (balance < self.capacity).then(|| self.capacity.min(balance + self.percent_per_success))
        });
    }

    /// Takes one token if there is one.
    pub(crate) fn try_withdraw(&self) -> bool {
        self.update_balance(|balance| balance.checked_sub(Self::TOKEN))
    }

    fn update_balance(&self, update: impl FnMut(u64) -> Option<u64>) -> bool {
        self.balance.fetch_update(Ordering::Relaxed, Ordering::Relaxed, update).is_ok()
    }
}
