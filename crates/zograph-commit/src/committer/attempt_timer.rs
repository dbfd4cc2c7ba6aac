//! Where an attempt's time in the committer goes. The times travel in its reply and are never stored.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use zograph_store::CommitterTimes;

/// Shared by the caller that waits for an attempt and the stages that process it.
#[derive(Default)]
pub(super) struct AttemptTimer(Mutex<Marks>);

#[derive(Default)]
struct Marks {
    evaluation: Duration,
    sequenced_at: Option<Instant>,
}

impl AttemptTimer {
    /// Counts an evaluation that began at `start` and ends now.
    pub(super) fn record_evaluation(&self, start: Instant) {
        self.0.lock().evaluation += start.elapsed();
    }

    pub(super) fn record_sequenced(&self) {
        self.0.lock().sequenced_at = Some(Instant::now());
    }

    /// Divides the time since `admitted_at`. For a further copy of an attempt, all of it is queueing.
    pub(super) fn compute_times(
        &self,
        admitted_at: Instant,
        published_at: Instant,
    ) -> CommitterTimes {
        let Marks { evaluation, sequenced_at } = *self.0.lock();
        let publication = sequenced_at.map_or(Duration::ZERO, |time| published_at - time);
        let queue = admitted_at.elapsed().saturating_sub(evaluation + publication);
        CommitterTimes { queue, evaluation, publication }
    }
}
