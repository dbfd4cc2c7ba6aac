//! Limits the light evaluations that wait for the store, so that they do not delay the commit threads.
//!
//! Each has several gets in flight, whose responses are decoded on those threads. With thousands of
//! them runnable, every step of a swap or a heartbeat waits for them all, and the committer is replaced
//! by one whose cache is emptier still.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::Instant;

/// The first limit. It is low, because later evaluations find the blocks of earlier ones.
const INITIAL_COUNT_PER_THREAD: usize = 16;
const MIN_COUNT_PER_THREAD: usize = 8;

/// The limit grows by one after this many evaluations, and falls by one after each that finds a
/// longer delay on its thread. A heartbeat takes several such delays.
const GROWTH_PERIOD: usize = 2;
const MAX_THREAD_DELAY: Duration = Duration::from_millis(50);

pub(super) struct ColdLimit {
    permits: Arc<Semaphore>,
    thread_count: usize,
    state: Mutex<State>,
}

struct State {
    limit: usize,
    /// The evaluations that have ended without a delay.
    timely_count: usize,
}

impl ColdLimit {
    pub(super) fn new(thread_count: usize) -> Self {
        let limit = INITIAL_COUNT_PER_THREAD * thread_count;
        let state = Mutex::new(State { limit, timely_count: 0 });
        Self { permits: Arc::new(Semaphore::new(limit)), thread_count, state }
    }

    pub(super) fn is_reached(&self) -> bool {
        self.permits.available_permits() == 0
    }

    pub(super) async fn acquire_permit(&self) -> Option<OwnedSemaphorePermit> {
        self.permits.clone().acquire_owned().await.ok()
    }

    /// Ends an evaluation, and adapts the limit to the time that a task now waits for its thread.
    pub(super) async fn release_permit(&self, permit: OwnedSemaphorePermit) {
        let start = Instant::now();
        tokio::task::yield_now().await;
        let mut state = self.state.lock();
        if start.elapsed() > MAX_THREAD_DELAY {
            if state.limit > MIN_COUNT_PER_THREAD * self.thread_count {
                state.limit -= 1;
                permit.forget();
            }
        } else if self.permits.available_permits() < state.limit / 2 {
            state.timely_count += 1;
            if state.timely_count.is_multiple_of(GROWTH_PERIOD) {
                state.limit += 1;
                self.permits.add_permits(1);
            }
        }
    }
}
