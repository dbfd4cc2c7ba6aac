//! Concurrent reads that cost almost nothing when their data is cached.

use std::task::Poll;

use futures::{StreamExt, stream::FuturesUnordered};
use zograph_commit::Result;

/// The most reads that one request has in flight. Each may hold one block of a fragment.
const MAX_PENDING_READ_COUNT: usize = 512;

/// Runs `reads` concurrently, and returns their results in order, or the first error to occur.
///
/// A read that completes on its first poll is never queued, and its allocation is reused.
pub async fn run_concurrently<T, F>(reads: impl IntoIterator<Item = F>) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    let mut results = Vec::new();
    let mut pending = None;
    let mut spare: Option<std::pin::Pin<Box<F>>> = None;
    for (position, read) in reads.into_iter().enumerate() {
        let mut read = match spare.take() {
            Some(mut allocation) => {
                allocation.set(read);
                allocation
            }
            None => Box::pin(read),
        };
        if let Poll::Ready(result) = futures::poll!(&mut read) {
            results.push(Some(result?));
            spare = Some(read);
            continue;
        }
        results.push(None);
        let pending = pending.get_or_insert_with(FuturesUnordered::new);
        pending.push(async move { (position, read.await) });
        if pending.len() >= MAX_PENDING_READ_COUNT
            && let Some((position, result)) = pending.next().await
        {
            results[position] = Some(result?);
        }
    }
    if let Some(mut pending) = pending {
        while let Some((position, result)) = pending.next().await {
            results[position] = Some(result?);
        }
    }
    Ok(results.into_iter().flatten().collect())
}

/// Like [`run_concurrently`] for the lookups `read(0)` to `read(count - 1)` of sorted keys.
///
/// Neighboring keys share a block, so the lookups in flight would all wait for the same few
/// blocks. This starts them at a stride that spreads the first ones over the whole key range.
pub async fn run_sorted_lookups<T, F>(count: usize, read: impl Fn(usize) -> F) -> Result<Vec<T>>
where
    F: Future<Output = Result<T>>,
{
    let stride = count.div_ceil(MAX_PENDING_READ_COUNT);
    if stride <= 1 {
        return run_concurrently((0..count).map(read)).await;
    }
    let mut positions: Vec<usize> = (0..count).collect();
    positions.sort_by_key(|position| position % stride);
    let results = run_concurrently(positions.clone().into_iter().map(read)).await?;
    let mut results: Vec<_> = positions.into_iter().zip(results).collect();
    results.sort_by_key(|(position, _)| *position);
    Ok(results.into_iter().map(|(_, result)| result).collect())
}
