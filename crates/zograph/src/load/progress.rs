//! The progress of a running load.

use parking_lot::Mutex;
use zograph_commit::JobProgress;

/// The phase of a load and the work done in it.
///
/// The phases are `reading` (in bytes), `writing` (in rows, an edge counting twice), `checking`
/// and `publishing`. Before them come `waiting` while another job holds the write ID, and
/// `downloading` (in bytes) for uploaded inputs.
#[derive(Debug, Default)]
pub struct LoadProgress(Mutex<JobProgress>);

impl LoadProgress {
    /// Returns the current state.
    pub fn get_state(&self) -> JobProgress {
        self.0.lock().clone()
    }

    /// Starts `phase`, which has `total` units of work if that is known.
    pub fn start_phase(&self, phase: &str, total: Option<u64>) {
        *self.0.lock() = JobProgress { phase: phase.to_owned(), completed: 0, total };
    }

    /// Adds `unit_count` to the work done in the current phase.
    pub fn add_completed(&self, unit_count: u64) {
        self.0.lock().completed += unit_count;
    }
}
