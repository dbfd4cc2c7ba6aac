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
