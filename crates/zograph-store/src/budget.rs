//! A token bucket that limits redundant requests to a share of the successful ones.

use parking_lot::Mutex;
use tokio::time::Instant;

const CAPACITY: f64 = 100.0;

/// Successes earn tokens and redundant requests spend them, so an outage empties the bucket.
pub(crate) struct Budget {
    tokens_per_success: f64,
    tokens_per_second: f64,
    balance: Mutex<Balance>,
}

struct Balance {
    tokens: f64,
    refilled_at: Instant,
}

impl Balance {
    fn deposit(&mut self, tokens: f64) {
        self.tokens = CAPACITY.min(self.tokens + tokens);
    }
}

impl Budget {
    /// Creates a full bucket. `tokens_per_second` is earned even when nothing succeeds.
    pub(crate) fn new(tokens_per_success: f64, tokens_per_second: f64) -> Self {
        let balance = Mutex::new(Balance { tokens: CAPACITY, refilled_at: Instant::now() });
        Self { tokens_per_success, tokens_per_second, balance }
    }

    pub(crate) fn record_success(&self) {
        self.balance.lock().deposit(self.tokens_per_success);
    }

    /// Takes one token if there is one.
    pub(crate) fn try_withdraw(&self) -> bool {
        let mut balance = self.balance.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut balance.refilled_at, now);
        balance.deposit(elapsed.as_secs_f64() * self.tokens_per_second);
        let has_token = balance.tokens >= 1.0;
        if has_token {
            balance.tokens -= 1.0;
        }
        has_token
    }
}
