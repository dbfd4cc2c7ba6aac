//! Counts the waits of a query for the store as work, so that one with many cold reads uses arrays.
//!
//! A wait counts for no more than it takes on a healthy store, and a wait for a thread not at all.
//! Otherwise an outage or a backlog would make small queries build arrays, which prolongs the backlog.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::Instant;
use zograph_store::read_queued_duration;

use crate::execute::scheduler::Scheduler;

/// What a microsecond of waiting counts for: about the arrays that it would build.
const WORK_UNITS_PER_US: usize = 3;
/// About the median latency of a get on S3.
const MAX_GET_DURATION: Duration = Duration::from_millis(25);

struct Wait {
    start: Instant,
    /// The time that the request had waited for a thread at `start`.
    queued_duration: Duration,
    max_duration: Duration,
}

#[derive(Default)]
pub(super) struct StoreWaits {
    total_duration: Duration,
    current: Option<Wait>,
}

impl StoreWaits {
    pub(super) fn get_work_units(&self) -> usize {
        self.total_duration.as_micros() as usize * WORK_UNITS_PER_US
    }

    /// Records that the query of `scheduler` is pending.
    pub(super) fn begin_wait(&mut self, scheduler: &Scheduler) {
        // The first of several concurrent reads to finish ends the wait.
        let read_count = scheduler.queued_count.load(Relaxed).max(1);
        self.current = (!scheduler.is_slice_used()).then(|| Wait {
            start: Instant::now(),
            queued_duration: read_queued_duration(),
            max_duration: MAX_GET_DURATION / read_count as u32,
        });
    }

    pub(super) fn end_wait(&mut self) {
        let Some(Wait { start, queued_duration, max_duration }) = self.current.take() else {
            return;
        };
        let queued_duration = read_queued_duration().saturating_sub(queued_duration);
        self.total_duration += start.elapsed().saturating_sub(queued_duration).min(max_duration);
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_wait_counts_up_to_its_duration_on_a_healthy_store() {
        for (read_count, wait_ms, expected_ms) in [(0, 10, 10), (0, 3000, 25), (25, 3000, 1)] {
            let (mut waits, scheduler) = (StoreWaits::default(), Scheduler::default());
            scheduler.queued_count.store(read_count, Relaxed);
            waits.begin_wait(&scheduler);
            sleep(Duration::from_millis(wait_ms)).await;
            waits.end_wait();
            assert_eq!(waits.get_work_units(), expected_ms * 1000 * WORK_UNITS_PER_US);
        }
    }
}
