//! Orders the work of a successor, which receives the writes and the reads of the whole outage at
//! once, with an empty cache. `journal/takeover.md` has the measurements.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Committer;

/// An evaluation that waits for the indexes of every run costs several times the CPU of one that
/// finds them cached. So at first only a few may wait, and each that finishes admits more.
const SLOW_START_PERIOD: Duration = Duration::from_secs(1);
const INITIAL_PARKED_COUNT: usize = 64;
const SLOW_START_FACTOR: usize = 8;
const SLOW_START_CHECK_INTERVAL: Duration = Duration::from_millis(5);

/// Forwarded reads would take half of the gets and the CPU, and could make the committer look
/// stalled. For this long they wait while more requests are pending than a few swaps publish.
const BACKLOG_PERIOD: Duration = Duration::from_secs(4);
const MIN_BACKLOG_COUNT: usize = 256;
const BACKLOG_SWAP_COUNT: usize = 2;
const BACKLOG_CHECK_INTERVAL: Duration = Duration::from_millis(25);

pub(super) struct WarmUp {
    start: Instant,
    /// The evaluations that have been parked, and those of them that have finished.
    parked_count: AtomicUsize,
    finished_count: AtomicUsize,
    last_swap_record_count: AtomicUsize,
}

impl WarmUp {
    pub(super) fn start() -> Self {
        Self {
            start: Instant::now(),
            parked_count: AtomicUsize::new(0),
            finished_count: AtomicUsize::new(0),
            last_swap_record_count: AtomicUsize::new(0),
        }
    }

    pub(super) fn record_parking(&self) {
        self.parked_count.fetch_add(1, Relaxed);
    }

    pub(super) fn record_finish(&self) {
        self.finished_count.fetch_add(1, Relaxed);
    }

    pub(super) fn record_swap(&self, record_count: u64) {
        self.last_swap_record_count.store(record_count as usize, Relaxed);
    }

    /// Waits until another evaluation may start.
    pub(super) async fn wait_for_slow_start(&self) {
        while self.parked_count.load(Relaxed)
            >= INITIAL_PARKED_COUNT + self.finished_count.load(Relaxed) * SLOW_START_FACTOR
            && self.start.elapsed() < SLOW_START_PERIOD
        {
            sleep(SLOW_START_CHECK_INTERVAL).await;
        }
    }
}

impl Committer {
    /// Waits until a forwarded read may start.
    pub(crate) async fn wait_for_backlog(&self) {
        let WarmUp { start, last_swap_record_count, .. } = &self.warm_up;
        while start.elapsed() < BACKLOG_PERIOD
            && self.count_pending()
                > MIN_BACKLOG_COUNT + last_swap_record_count.load(Relaxed) * BACKLOG_SWAP_COUNT
        {
            sleep(BACKLOG_CHECK_INTERVAL).await;
        }
    }
}
