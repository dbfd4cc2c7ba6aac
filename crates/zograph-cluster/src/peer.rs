//! A member, with what this process has observed of it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Member;

/// The bounds of the time until the next probe of a peer that has refused one.
const MIN_PROBE_BACKOFF: Duration = Duration::from_secs(1);
const MAX_PROBE_BACKOFF: Duration = Duration::from_secs(8);

/// A member as this process sees it. It may be this process itself.
pub struct Peer {
    member: Member,
    is_local: bool,
    health: Mutex<Health>,
}

#[derive(Default)]
struct Health {
    /// The first failure since the last response.
    failed_at: Option<Instant>,
    is_probed: bool,
    /// The start of the last probe, if that has not waited for a timeout.
    quick_probe_start: Option<Instant>,
}

impl Peer {
    pub(crate) fn new(member: Member, is_local: bool) -> Self {
        Self { member, is_local, health: Mutex::default() }
    }

    /// What the member says about itself.
    pub fn member(&self) -> &Member {
        &self.member
    }

    /// Whether it is this process.
    pub fn is_local(&self) -> bool {
        self.is_local
    }

    /// False from a failed call until the next response. Callers should skip such a peer; the
    /// cluster probes it.
    pub fn is_responsive(&self) -> bool {
        self.health.lock().failed_at.is_none()
    }

    pub(crate) fn get_failure_duration(&self) -> Option<Duration> {
        self.health.lock().failed_at.map(|time| time.elapsed())
    }

    pub(crate) fn record_response(&self) {
        self.health.lock().failed_at = None;
    }

    /// Whether a probe is waiting for its response.
    pub fn has_pending_probe(&self) -> bool {
        self.health.lock().is_probed
    }

    /// Makes the peer unresponsive until its next response.
    pub fn record_failure(&self) {
        self.health.lock().failed_at.get_or_insert_with(Instant::now);
    }

    /// Returns false if another probe is in flight.
    pub(crate) fn try_begin_probe(&self) -> bool {
        !std::mem::replace(&mut self.health.lock().is_probed, true)
    }

    /// `quick_probe_start` is `None` for a probe that has timed out, and so has spaced itself.
    pub(crate) fn end_probe(&self, quick_probe_start: Option<Instant>) {
        let mut health = self.health.lock();
        (health.is_probed, health.quick_probe_start) = (false, quick_probe_start);
    }

    /// Whether the peer is unresponsive and its backoff has ended. A dead member stays in the list for
    /// about a minute, and each probe of it by each member is an attempt to open a connection.
    pub(crate) fn is_probe_due(&self) -> bool {
        let health = self.health.lock();
        let Some(failed_at) = health.failed_at else { return false };
        let last_attempt = health.quick_probe_start.map_or(failed_at, |start| start.max(failed_at));
        let backoff = ((last_attempt - failed_at) * 2).clamp(MIN_PROBE_BACKOFF, MAX_PROBE_BACKOFF);
        last_attempt.elapsed() >= backoff
    }
}
