//! Combinators for redundant attempts: hedging and jittered backoff.

use std::future::Future;
use std::pin::pin;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep};

use crate::Runtime;

/// Runs `first`, and calls `start_hedge` every `delay` until an attempt succeeds.
///
/// `start_hedge` receives the number of attempts so far and returns another attempt, or `None` to
/// skip this interval. The first `Ok` is returned and the other attempts are dropped. An `Err` is
/// returned only when no attempt is left in flight; wrap a conclusive error in `Ok` to return it at
/// once.
pub async fn run_hedged<T, E, F>(
    first: F,
    delay: Duration,
    mut start_hedge: impl FnMut(usize) -> Option<F>,
) -> Result<T, E>
where
    F: Future<Output = Result<T, E>>,
{
    let delay = delay.max(Duration::from_millis(1));
    let mut attempts = FuturesUnordered::new();
    attempts.push(first);
    let mut attempt_count = 1;
    let mut timer = pin!(sleep(delay));
    loop {
        tokio::select! {
            biased;
            Some(result) = attempts.next() => {
                if result.is_ok() || attempts.is_empty() {
                    return result;
                }
            }
            () = &mut timer => {
                if let Some(attempt) = start_hedge(attempt_count) {
                    attempts.push(attempt);
                    attempt_count += 1;
                }
                timer.as_mut().reset(Instant::now() + delay);
            }
        }
    }
}

/// Returns a random delay between half and all of `min(base * 2^retry_index, maximum)`.
pub fn compute_backoff(
    runtime: &Runtime,
    retry_index: u32,
    base: Duration,
    maximum: Duration,
) -> Duration {
    let half = base.saturating_mul(2u32.saturating_pow(retry_index)).min(maximum) / 2;
    half + Duration::from_micros(runtime.generate_u64() % (half.as_micros() as u64 + 1))
}
