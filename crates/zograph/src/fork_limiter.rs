//! Bounds the forks that a process runs at once. See `journal/fork-latency.md`.
//!
//! A fork has up to ten store requests in flight, each on a connection of its own. The limit grows
//! while forks queue and still finish quickly, and otherwise returns to its minimum.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, timeout};
use zograph_commit::{Error, ErrorCode, Result};

const MIN_LIMIT: usize = 4;
const MAX_LIMIT: usize = 64;

/// A fork that takes longer shows that the process or the store is saturated.
const MAX_FAST_DURATION: Duration = Duration::from_millis(750);

/// A fork that starts after this wait still has over half of the request timeout.
const QUEUE_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct ForkLimiter {
    permits: Semaphore,
    limit: AtomicUsize,
}

/// Adjusts the limit by one when it is dropped.
pub(crate) struct ForkPermit<'a> {
    limiter: &'a ForkLimiter,
    permit: SemaphorePermit<'a>,
    has_queued: bool,
    start: Instant,
}

impl Default for ForkLimiter {
    fn default() -> Self {
        Self { permits: Semaphore::new(MIN_LIMIT), limit: MIN_LIMIT.into() }
    }
}

impl ForkLimiter {
    pub(crate) async fn acquire_permit(&self) -> Result<ForkPermit<'_>> {
        let has_queued = self.permits.available_permits() == 0;
        let Ok(Ok(permit)) = timeout(QUEUE_TIMEOUT, self.permits.acquire()).await else {
            let message =
                format!("the fork waited {QUEUE_TIMEOUT:?} for this process's other forks");
            return Err(Error::new(ErrorCode::Throttled, message));
        };
        Ok(ForkPermit { limiter: self, permit, has_queued, start: Instant::now() })
    }
}

impl Drop for ForkPermit<'_> {
    fn drop(&mut self) {
        let ForkLimiter { permits, limit } = self.limiter;
        if self.has_queued && self.start.elapsed() <= MAX_FAST_DURATION {
            let raised =
                limit.fetch_update(Relaxed, Relaxed, |it| (it < MAX_LIMIT).then_some(it + 1));
            permits.add_permits(raised.is_ok().into());
        } else if limit
            .fetch_update(Relaxed, Relaxed, |it| (it > MIN_LIMIT).then_some(it - 1))
            .is_ok()
        {
            self.permit.split(1).into_iter().for_each(SemaphorePermit::forget);
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    /// Returns the number of `fork_count` simultaneous forks that succeed.
    async fn run_forks(limiter: &ForkLimiter, fork_count: usize, duration_ms: u64) -> usize {
        let run_fork = async |_| {
            let _permit = limiter.acquire_permit().await.ok()?;
            tokio::time::sleep(Duration::from_millis(duration_ms)).await;
            Some(())
        };
        join_all((0..fork_count).map(run_fork)).await.into_iter().flatten().count()
    }

    #[tokio::test(start_paused = true)]
    async fn the_limit_grows_only_while_fast_forks_queue() {
        let limiter = ForkLimiter::default();
        // Four rounds start within the queue timeout.
        assert_eq!(run_forks(&limiter, 100, 3000).await, 4 * MIN_LIMIT);
        assert_eq!(run_forks(&limiter, 1500, 220).await, 1500);
        assert_eq!(limiter.permits.available_permits(), MAX_LIMIT);
        for _ in 0..MAX_LIMIT {
            run_forks(&limiter, 1, 220).await;
        }
        assert_eq!(limiter.permits.available_permits(), MIN_LIMIT);
    }
}
