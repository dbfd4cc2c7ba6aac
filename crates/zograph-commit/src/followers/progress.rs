//! Measures a committer's progress for its heartbeats. It makes no request.

use std::time::Duration;

use tokio::time::Instant;

use crate::peer::{Heartbeat, scale_timeout};

const WINDOW: Duration = Duration::from_secs(1);
/// The factor per window.
const PEAK_DECAY: f64 = 0.8;
/// A branch with this many commits a second gets a standby.
const BUSY_COMMITS_PER_S: f64 = 8.0;

pub(super) struct ProgressMonitor {
    sequence: u64,
    pending_since: Option<Instant>,
    /// The start of the present window, and the version at that time.
    window: (Instant, u64),
    pub(super) heartbeat: Heartbeat,
}

impl ProgressMonitor {
    pub(super) fn new(version: u64, now: Instant) -> Self {
        // Until the store has shown its speed: some accept one swap a second.
        let heartbeat = Heartbeat { peak_stall: scale_timeout(350), ..Heartbeat::default() };
        Self { sequence: 0, pending_since: None, window: (now, version), heartbeat }
    }

    /// Records the committer's newest head, and returns whether the branch is busy.
    pub(super) fn record_sample(
        &mut self,
        (sequence, version): (u64, u64),
        has_pending_requests: bool,
        now: Instant,
    ) -> bool {
        let heartbeat = &mut self.heartbeat;
        if std::mem::replace(&mut self.sequence, sequence) != sequence {
            heartbeat.peak_stall = heartbeat.peak_stall.max(heartbeat.stall);
            self.pending_since = None;
        }
        self.pending_since = has_pending_requests.then(|| self.pending_since.unwrap_or(now));
        heartbeat.stall = self.pending_since.map_or(Duration::ZERO, |start| now - start);
        let elapsed = now - self.window.0;
        let rate = version.saturating_sub(self.window.1) as f64 / elapsed.max(WINDOW).as_secs_f64();
        heartbeat.commits_per_s = heartbeat.commits_per_s.max(rate as u32);
        if elapsed >= WINDOW {
            heartbeat.commits_per_s = rate as u32;
            heartbeat.peak_stall = heartbeat.peak_stall.mul_f64(PEAK_DECAY);
            self.window = (now, version);
        }
        rate >= BUSY_COMMITS_PER_S
    }
}
