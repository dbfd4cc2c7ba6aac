//! The one token bucket that limits all hedges, retries and fallbacks of a process, to the store and to
//! peers, to a share of the successful requests.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

/// A success earns one token, and a retry costs one. So a successful retry pays for the next, and a
/// backlog drains soon after an outage.
const RETRY_COST: f64 = 1.0;
/// A store that is slow but succeeds gets at most one hedge for this many successes.
const HEDGE_COST: f64 = 5.0;
/// Hedges leave this much, since a retry prevents an error and a hedge only a delay.
const RETRY_FLOOR: f64 = 40.0;
/// Up to this balance, `TOKENS_PER_SECOND` are earned even when nothing succeeds.
const RESERVE: f64 = 90.0;
const TOKENS_PER_SECOND: f64 = 10.0;
const CAPACITY: f64 = 600.0;
/// Tokens above the reserve decay with this time constant.
const DECAY_TIME: Duration = Duration::from_secs(2);

/// The answers of peers earn nothing while the store's redundant requests have cost half of this more
/// than its successes have earned. Otherwise they would pay for a storm against a failing store.
const MAX_STORE_DEBT: f64 = 100.0;

/// Successes earn tokens and redundant requests spend them, so an outage empties the bucket.
///
/// Only a reserve can be saved for long. Otherwise hundreds of mostly idle processes would spend
/// full buckets at the same moment, on a store that is slow because of their requests.
pub struct RetryBudget(Mutex<Balance>);

struct Balance {
    tokens: f64,
    store_debt: f64,
    updated_at: Instant,
}

impl Default for RetryBudget {
    fn default() -> Self {
        Self(Mutex::new(Balance { tokens: RESERVE, store_debt: 0.0, updated_at: Instant::now() }))
    }
}

impl RetryBudget {
    /// Earns the token of one successful call to a peer.
    pub fn record_success(&self) {
        if self.0.lock().store_debt < MAX_STORE_DEBT / 2.0 {
            self.try_add(RETRY_COST, 0.0);
        }
    }

    pub(crate) fn record_store_success(&self) {
        self.add_store_debt(-RETRY_COST);
        self.try_add(RETRY_COST, 0.0);
    }

    pub(crate) fn try_acquire_store_retry(&self) -> bool {
        self.try_acquire_retry().then(|| self.add_store_debt(RETRY_COST)).is_some()
    }

    pub(crate) fn try_acquire_store_hedge(&self) -> bool {
        self.try_acquire_hedge().then(|| self.add_store_debt(HEDGE_COST)).is_some()
    }

    fn add_store_debt(&self, token_count: f64) {
        let debt = &mut self.0.lock().store_debt;
        *debt = (*debt + token_count).clamp(0.0, MAX_STORE_DEBT);
    }

    /// Asks to repeat a request that has failed.
    pub fn try_acquire_retry(&self) -> bool {
        self.try_add(-RETRY_COST, 0.0)
    }

    /// Asks to repeat a request that is slow.
    pub fn try_acquire_hedge(&self) -> bool {
        self.try_add(-HEDGE_COST, RETRY_FLOOR)
    }

    /// Adds `token_count` unless the balance would end below `floor`.
    fn try_add(&self, token_count: f64, floor: f64) -> bool {
        let mut balance = self.0.lock();
        let now = Instant::now();
        let elapsed = now - std::mem::replace(&mut balance.updated_at, now);
        let surplus = balance.tokens - RESERVE;
        balance.tokens = if surplus > 0.0 {
            RESERVE + surplus / (1.0 + elapsed.div_duration_f64(DECAY_TIME))
        } else {
            RESERVE.min(balance.tokens + elapsed.as_secs_f64() * TOKENS_PER_SECOND)
        };
        let is_covered = balance.tokens + token_count >= floor;
        if is_covered {
            balance.tokens = CAPACITY.min(balance.tokens + token_count);
        }
        is_covered
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the number of hedges that are granted, and then of retries.
    fn drain_budget(budget: &RetryBudget) -> [usize; 2] {
        [RetryBudget::try_acquire_hedge, RetryBudget::try_acquire_retry]
            .map(|acquire| std::iter::from_fn(|| acquire(budget).then_some(())).count())
    }

    #[tokio::test(start_paused = true)]
    async fn answers_of_peers_do_not_pay_for_retries_against_a_failing_store() {
        let budget = RetryBudget::default();
        let count_retries = |acquire_retry: fn(&RetryBudget) -> bool| {
            (0..1000)
                .inspect(|_| budget.record_success())
                .filter(|_| acquire_retry(&budget))
                .count()
        };
        assert_eq!(count_retries(RetryBudget::try_acquire_store_retry), 140);
        (0..100).for_each(|_| budget.record_store_success());
        assert_eq!(count_retries(RetryBudget::try_acquire_retry), 1000);
    }

    #[tokio::test(start_paused = true)]
    async fn hedges_leave_tokens_for_retries_and_only_the_reserve_outlasts_an_idle_period() {
        let budget = RetryBudget::default();
        (0..100).for_each(|_| budget.record_success());
        assert_eq!(drain_budget(&budget), [30, 40]);

        (0..100).for_each(|_| budget.record_success());
        tokio::time::advance(DECAY_TIME * 100).await;
        assert_eq!(drain_budget(&budget), [10, 40]);
        tokio::time::advance(Duration::from_secs(2)).await;
        assert_eq!(drain_budget(&budget), [0, 20]);
    }
}
