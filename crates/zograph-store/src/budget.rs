//! A token bucket that limits redundant requests to a share of the recent successful ones.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

const CAPACITY: f64 = 100.0;

/// Tokens above the reserve decay with this time constant.
const DECAY_TIME: Duration = Duration::from_secs(2);

/// Successes earn tokens and redundant requests spend them, so an outage empties the bucket.
///
/// Only a reserve can be saved for long. Otherwise hundreds of mostly idle processes would spend
/// full buckets at the same moment, on a store that is slow because of their requests.
pub(crate) struct Budget {
    tokens_per_success: f64,
    tokens_per_second: f64,
    reserve: f64,
    balance: Mutex<Balance>,
}

struct Balance {
    tokens: f64,
    updated_at: Instant,
}

impl Budget {
    /// Creates a bucket with `reserve` tokens. Up to that, `tokens_per_second` is earned even when
    /// nothing succeeds.
    pub(crate) fn new(tokens_per_success: f64, tokens_per_second: f64, reserve: f64) -> Self {
        let balance = Mutex::new(Balance { tokens: reserve, updated_at: Instant::now() });
        Self { tokens_per_success, tokens_per_second, reserve, balance }
    }

    pub(crate) fn record_success(&self) {
        self.try_add(self.tokens_per_success);
    }

    /// Takes one token if there is one.
    pub(crate) fn try_withdraw(&self) -> bool {
        self.try_add(-1.0)
    }

    /// Adds `token_count` unless the balance would become negative.
    fn try_add(&self, token_count: f64) -> bool {
        let mut balance = self.balance.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut balance.updated_at, now);
        let surplus = balance.tokens - self.reserve;
        balance.tokens = if surplus > 0.0 {
            self.reserve + surplus / (1.0 + elapsed.div_duration_f64(DECAY_TIME))
        } else {
            self.reserve.min(balance.tokens + elapsed.as_secs_f64() * self.tokens_per_second)
        };
        let is_covered = balance.tokens + token_count >= 0.0;
        if is_covered {
            balance.tokens = CAPACITY.min(balance.tokens + token_count);
        }
        is_covered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn count_tokens(budget: &Budget) -> usize {
        std::iter::from_fn(|| budget.try_withdraw().then_some(())).count()
    }

    #[tokio::test(start_paused = true)]
    async fn only_the_reserve_outlasts_an_idle_period() {
        let budget = Budget::new(0.5, 1.0, 4.0);
        (0..100).for_each(|_| budget.record_success());
        assert_eq!(count_tokens(&budget), 54);

        (0..100).for_each(|_| budget.record_success());
        tokio::time::advance(DECAY_TIME * 100).await;
        assert_eq!(count_tokens(&budget), 4);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(count_tokens(&budget), 2);
    }
}
