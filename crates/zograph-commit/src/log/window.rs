//! Runs the gets of a log concurrently, and fewer at once if they would otherwise time out together.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout};

use crate::{ErrorCode, Result};

/// If none of several gets ends in this time, they share a slow link. It is half their timeout.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the results of `fetch` for each index below `count`, in order. It runs `window` of them at
/// once, one after a stall, and up to `max_window` again while they are fast.
pub(super) async fn fetch_in_window<T, F: Future<Output = Result<T>>>(
    count: usize,
    (mut window, max_window): (usize, usize),
    fetch: impl Fn(usize) -> F,
) -> Result<Vec<T>> {
    let mut results = Vec::from_iter((0..count).map(|_| None));
    let (mut waiting, mut running) = (BTreeSet::from_iter(0..count), FuturesUnordered::new());
    loop {
        while running.len() < window
            && let Some(index) = waiting.pop_first()
        {
            let (start, result) = (Instant::now(), fetch(index));
            running.push(async move { (index, result.await, start.elapsed()) });
        }
        let is_alone = running.len() == 1;
        match timeout(STALL_TIMEOUT, running.next()).await {
            Ok(None) => return Ok(results.into_iter().flatten().collect()),
            Ok(Some((index, Ok(value), latency))) => {
                results[index] = Some(value);
                if latency < STALL_TIMEOUT / 4 {
                    window = max_window.min(window + 1);
                }
            }
            Ok(Some((_, Err(error), _))) if is_alone || error.code != ErrorCode::Unavailable => {
                return Err(error);
            }
            Err(_) if is_alone => {}
            Ok(Some((_, Err(_), _))) | Err(_) => {
                running.clear();
                waiting = (0..count).filter(|&index| results[index].is_none()).collect();
                window = 1;
            }
        }
    }
}
