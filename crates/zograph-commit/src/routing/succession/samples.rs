//! Warms the successors' caches: they evaluate some of the committer's writes and discard the results.
//!
//! A successor is usually in another zone, whose shared cache lacks the blocks that validation reads.

use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::boxed_future;

use super::Router;
use crate::Transaction;
use crate::committer::Committer;
use crate::format::WRITE_ID_TREE;
use crate::operations::Attempt;
use crate::peer::HEARTBEAT_INTERVAL;
use crate::replica::PREFETCH_TIMEOUT;
use crate::state::Meter;

const MAX_SAMPLE_BYTES: usize = 8 << 10;
/// One write in this many is a sample, which bounds the gets that the successors add to a branch.
const SAMPLE_PERIOD: u64 = 4;
/// A new successor has an empty cache, and gets every write until it has had this many.
const WARM_UP_COUNT: u64 = 4096;
/// Per heartbeat.
pub(super) const MAX_SAMPLE_COUNT: usize = 64;

/// The samples that one successor has not yet received.
#[derive(Default)]
pub(super) struct SampleQueue {
    /// Write IDs and payloads.
    pub(super) samples: Vec<(String, Bytes)>,
    write_count: u64,
}

/// Runs `evaluation` in slices. It stops one that would keep the memory of a large write from real ones.
async fn run_while_small(meter: &Meter, evaluation: impl Future) {
    let mut evaluation = pin!(evaluation);
    let poll_slice = |context: &mut std::task::Context<'_>| {
        meter.start_slice();
        match evaluation.as_mut().poll(context).is_ready() || meter.is_large() {
            true => Poll::Ready(()),
            false => Poll::Pending,
        }
    };
    poll_fn(poll_slice).await
}

impl Router {
    pub(crate) fn sample_attempt(&self, committer: &Committer, attempt: &Attempt) {
        // The successors would repeat the gets that a backlog waits for.
        if committer.has_backlog() {
            return;
        }
        let Some(write) = attempt.request.get_write() else { return };
        if write.payload.len() > MAX_SAMPLE_BYTES || write.job.is_some() {
            return;
        }
        for queue in self.succession.sample_queues.lock().values_mut() {
            queue.write_count += 1;
            // The successor of a committer that keeps delegating its reads finds the replicas warm.
            let is_sample = queue.write_count <= WARM_UP_COUNT
                || queue.write_count.is_multiple_of(SAMPLE_PERIOD)
                    && !committer.is_delegating_reads();
            if is_sample && queue.samples.len() < MAX_SAMPLE_COUNT {
                queue.samples.push((write.write_id.clone(), write.payload.clone()));
            }
        }
    }

    /// Never returns.
    #[boxed_future]
    pub(super) async fn evaluate_samples(&self, samples: &Mutex<Vec<(String, Bytes)>>) {
        let context = &self.scope.context;
        loop {
            sleep(HEARTBEAT_INTERVAL).await;
            let samples = std::mem::take(&mut *samples.lock());
            let Some(published) = self.view.get_published().filter(|_| !samples.is_empty()) else {
                continue;
            };
            let (evaluator, start) = (context.evaluator.clone(), Instant::now());
            let key_generator = context.key_generator.clone();
            let round = async move {
                let snapshot = published.get_exact_snapshot();
                let evaluate = async |(write_id, payload): (String, Bytes)| {
                    // Every commit looks its write ID up, and finds none.
                    let absent_id = write_id + "\0";
                    let lookup = snapshot.get(WRITE_ID_TREE, absent_id.as_bytes());
                    let meter = Arc::new(Meter::new(snapshot.tables().memory().clone()));
                    let mut transaction =
                        Transaction::with_meter(snapshot.clone(), Some(meter.clone()));
                    transaction.set_key_generator(&key_generator);
                    let evaluation = evaluator.evaluate(&payload, &mut transaction);
                    run_while_small(&meter, futures::future::join(lookup, evaluation)).await;
                };
                samples.into_iter().map(evaluate).collect::<FuturesUnordered<_>>().count().await
            };
            let round = timeout(PREFETCH_TIMEOUT, AssertUnwindSafe(round).catch_unwind());
            drop(context.pools.evaluations.spawn(round).await);
            // Only expensive writes take longer than a few gets.
            if start.elapsed() > PREFETCH_TIMEOUT / 2 {
                sleep(start.elapsed()).await;
            }
        }
    }
}
