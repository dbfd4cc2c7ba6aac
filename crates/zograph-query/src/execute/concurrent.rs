//! Order-preserving stream adapters that become concurrent only when a row has to wait.
//!
//! While every read is cached they handle one row at a time and read nothing ahead, so `LIMIT`
//! stops them exactly. Once a row waits for the store, they start the following rows too, so a
//! hop costs one round of requests. The output order is the input order in both cases.

use std::pin::Pin;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures::stream::{self, BoxStream, FuturesOrdered};
use futures::{Stream, StreamExt, TryStreamExt};

use super::Execution;
use super::scheduler::Scheduler;
use crate::error::Result;

pub(super) type Items<'a, T> = BoxStream<'a, Result<T>>;

/// The bounds on the rows that one operator has in flight.
const WINDOW_RANGE: (usize, usize) = (16, 1_024);
/// The rows that all operators of a query have in flight; subqueries multiply the windows.
const MAX_QUEUED_COUNT: usize = 4_096;
/// The rows that a waiting nested stream produces ahead of its turn.
const MAX_PREFETCHED_ROWS: usize = 64;
/// The stack that the deepest expression needs. Each operator polls the previous one in a frame of
/// several KiB, so a long pipeline continues on a new stack when less than this is left.
const MIN_STACK_BYTES: usize = 768 << 10;

/// Calls `poll` with the stack that an operator and its expressions need.
pub(super) fn grow_stack<T>(poll: impl FnOnce() -> T) -> T {
    stacker::maybe_grow(MIN_STACK_BYTES, 4 * MIN_STACK_BYTES, poll)
}

struct Concurrent<'a, F: Future> {
    /// `None` after its end.
    input: Option<BoxStream<'a, F>>,
    queue: Option<FuturesOrdered<Pin<Box<F>>>>,
    /// The allocation of the last future that never waited.
    reusable_allocation: Option<Pin<Box<F>>>,
    window: usize,
    scheduler: &'a Scheduler,
}

impl<F: Future> Stream for Concurrent<'_, F> {
    type Item = F::Output;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<F::Output>> {
        grow_stack(|| self.get_mut().poll_output(context))
    }
}

impl<F: Future> Concurrent<'_, F> {
    fn poll_output(&mut self, context: &mut Context<'_>) -> Poll<Option<F::Output>> {
        loop {
            let queue = self.queue.as_mut().filter(|queue| !queue.is_empty());
            let is_waiting = queue.is_some();
            if let Some(queue) = queue {
                if let Poll::Ready(output) = queue.poll_next_unpin(context) {
                    self.scheduler.queued_count.fetch_sub(1, Relaxed);
                    self.window = (self.window + 1).min(WINDOW_RANGE.1);
                    return Poll::Ready(output);
                }
                if queue.len() >= self.window
                    || self.scheduler.queued_count.load(Relaxed) >= MAX_QUEUED_COUNT
                {
                    return Poll::Pending;
                }
            }
            let Some(input) = &mut self.input else {
                return if is_waiting { Poll::Pending } else { Poll::Ready(None) };
            };
            std::task::ready!(self.scheduler.poll_slice(context));
            let next = std::task::ready!(input.poll_next_unpin(context));
            self.scheduler.add_work(1);
            let Some(future) = next else {
                self.input = None;
                continue;
            };
            let mut future = match self.reusable_allocation.take() {
                Some(mut allocation) => {
                    allocation.set(future);
                    allocation
                }
                None => Box::pin(future),
            };
            if !is_waiting && let Poll::Ready(output) = future.as_mut().poll(context) {
                self.reusable_allocation = Some(future);
                return Poll::Ready(Some(output));
            }
            self.scheduler.queued_count.fetch_add(1, Relaxed);
            self.queue.get_or_insert_default().push_back(future);
        }
    }
}

impl<F: Future> Drop for Concurrent<'_, F> {
    fn drop(&mut self) {
        self.scheduler
            .queued_count
            .fetch_sub(self.queue.as_ref().map_or(0, FuturesOrdered::len), Relaxed);
    }
}

/// Boxes an iterator as a stream of successes.
pub(super) fn stream_items<'a, T: Send + 'a>(
    items: impl IntoIterator<Item = T, IntoIter: Send + 'a>,
) -> Items<'a, T> {
    stream::iter(items.into_iter().map(Ok)).boxed()
}

impl<'a> Execution<'a> {
    /// Replaces each item by the result of `convert`, or drops it if that is `None`.
    pub(super) fn map_items<T: Send + 'a, U: Send + 'a, F>(
        self,
        input: Items<'a, T>,
        mut convert: impl FnMut(T) -> F + Send + 'a,
    ) -> Items<'a, U>
    where
        F: Future<Output = Result<Option<U>>> + Send + 'a,
    {
        let futures = input.map(move |item| {
            let future = item.map(&mut convert);
            async move { future?.await }
        });
        let window = self.demand.clamp(WINDOW_RANGE.0, WINDOW_RANGE.1);
        let scheduler = &self.state.scheduler;
        let outputs = Concurrent {
            input: Some(futures.boxed()),
            queue: None,
            reusable_allocation: None,
            window,
            scheduler,
        };
        outputs.filter_map(|output| std::future::ready(output.transpose())).boxed()
    }

    /// Replaces each item by the stream that `open` returns for it.
    pub(super) fn flat_map_items<T: Send + 'a, U: Send + 'a, F>(
        self,
        input: Items<'a, T>,
        mut open: impl FnMut(T) -> F + Send + 'a,
    ) -> Items<'a, U>
    where
        F: Future<Output = Result<Items<'a, U>>> + Send + 'a,
    {
        let prefetch_count = self.demand.clamp(1, MAX_PREFETCHED_ROWS);
        let streams = self.map_items(input, move |item| {
            let opening = open(item);
            async move {
                let mut items = opening.await?.fuse();
                let first_items = match futures::poll!(items.next()) {
                    Poll::Ready(None) => return Ok(None),
                    Poll::Ready(Some(item)) => vec![item],
                    Poll::Pending => (&mut items).take(prefetch_count).collect().await,
                };
                Ok(Some(stream::iter(first_items).chain(items)))
            }
        });
        streams.try_flatten().boxed()
    }
}
