//! A member, with what this process has observed of it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::Member;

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
    /// The start of the last probe.
    probed_at: Option<Instant>,
    is_probed: bool,
    has_responded: bool,
    /// It has refused a connection and never responded, so it had probably exited before this process started.
    is_absent: bool,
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
        let mut health = self.health.lock();
        (health.failed_at, health.has_responded, health.is_absent) = (None, true, false);
    }

    pub(crate) fn record_refusal(&self) {
        let mut health = self.health.lock();
        health.is_absent = !health.has_responded;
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
        let mut health = self.health.lock();
        if !health.is_probed {
            health.probed_at = Some(Instant::now());
        }
        !std::mem::replace(&mut health.is_probed, true)
    }

    /// Whether the duration of its failure has doubled since the last probe, or `max_interval` has passed.
    /// An absent peer waits for the latter, since a new process at its address is another member.
    pub(crate) fn is_probe_due(&self, max_interval: Duration) -> bool {
        let Health { failed_at, probed_at, is_absent, .. } = *self.health.lock();
        let Some(failed_at) = failed_at else { return false };
        let last_call = probed_at.map_or(failed_at, |time| time.max(failed_at));
        let interval = if is_absent { max_interval } else { last_call - failed_at };
        last_call.elapsed() >= interval.min(max_interval)
    }

    pub(crate) fn end_probe(&self) {
        self.health.lock().is_probed = false;
    }
}
