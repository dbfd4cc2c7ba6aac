//! What this process has learned about its network route to the current committer.

use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::Instant;

use super::PeerResponse;
use crate::TransportError;
use crate::format::{Epoch, Head, Role};

/// After this long without any response, the route counts as failing.
const RESPONSE_TIMEOUT: Duration = Duration::from_millis(700);

/// Epochs that fail this quickly suggest an overload, which more takeovers and more requests through
/// the store would prolong. The second one doubles the timeouts, which adds up to 1 s to a
/// takeover. They double again only if the store was slow too.
const SHORT_EPOCH_DURATION: Duration = Duration::from_secs(4);

const PING_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct LinkState {
    epoch: Epoch,
    /// The newest generation that the committer has reported.
    generation: u64,
    /// When the first call since the committer last answered was made.
    unanswered_since: Option<Instant>,
    last_ping: Option<Instant>,
    /// The committer has answered a call.
    has_responded: bool,
    /// The last call was refused, so the committer has probably exited.
    is_refused: bool,
    /// The committer advanced the head after its last answer, while the route was failing.
    has_outlived_failure: bool,
    /// When this process first used the epoch, if it was waiting for the previous one to end.
    takeover_time: Option<Instant>,
    last_watch: Option<Instant>,
    has_slow_poll: bool,
    backoff_exponent: u32,
}

impl LinkState {
    fn create_successor(&self, epoch: Epoch) -> Self {
        let is_recent = |time: Instant| time.elapsed() < SHORT_EPOCH_DURATION;
        let takeover_time = self.last_watch.is_some_and(is_recent).then(Instant::now);
        let backoff_exponent = match takeover_time.and(self.takeover_time).is_some_and(is_recent) {
            true => (self.backoff_exponent + 1).min(if self.has_slow_poll { 2 } else { 1 }),
            false => 0,
        };
        Self { epoch, takeover_time, backoff_exponent, ..Self::default() }
    }

    fn get_timeout_factor(&self) -> u32 {
        // An epoch that has lasted has outlived the overload.
        let is_new =
            self.takeover_time.is_some_and(|time| time.elapsed() < SHORT_EPOCH_DURATION * 2);
        if is_new { 1 << self.backoff_exponent } else { 1 }
    }

    fn is_unreachable(&self) -> bool {
        self.unanswered_since
            .is_some_and(|start| start.elapsed() > RESPONSE_TIMEOUT * self.get_timeout_factor())
    }

    fn is_failing(&self) -> bool {
        self.is_refused || self.is_unreachable()
    }

    /// Whether a failing route is no evidence of a failed committer.
    fn may_be_running(&self) -> bool {
        !self.has_responded || self.has_outlived_failure
    }
}

#[derive(Default)]
pub(crate) struct Link(Mutex<LinkState>);

impl Link {
    /// The state for `epoch`, unless a later epoch is known.
    fn lock_epoch(&self, epoch: Epoch) -> Option<MappedMutexGuard<'_, LinkState>> {
        let mut state = self.0.lock();
        if state.epoch.sequence < epoch.sequence {
            *state = state.create_successor(epoch);
        }
        MutexGuard::try_map(state, |state| (state.epoch == epoch).then_some(state)).ok()
    }

    /// Records that a request is late, and returns false if a later epoch is known.
    pub(crate) fn record_watch(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).map(|mut state| state.last_watch = Some(Instant::now())).is_some()
    }

    pub(crate) fn record_call(&self, epoch: Epoch) {
        if let Some(mut state) = self.lock_epoch(epoch) {
            state.unanswered_since.get_or_insert_with(Instant::now);
        }
    }

    pub(crate) fn record_response(
        &self,
        epoch: Epoch,
        response: &Result<PeerResponse, TransportError>,
    ) {
        let Some(mut state) = self.lock_epoch(epoch) else { return };
        match response {
            Err(TransportError::Failed) => {}
            Err(TransportError::Refused) | Ok(PeerResponse::NotCommitter) => {
                state.is_refused = true
            }
            Ok(response) => {
                (state.has_responded, state.unanswered_since) = (true, None);
                (state.is_refused, state.has_outlived_failure) = (false, false);
                if let PeerResponse::Reply { generation, .. } = response {
                    state.generation = state.generation.max(*generation);
                }
            }
        }
    }

    pub(crate) fn get_generation(&self, head: &Head) -> u64 {
        let Role::Held { generation, .. } = head.role else { return 0 };
        self.lock_epoch(head.epoch).map_or(generation, |state| state.generation.max(generation))
    }

    /// Whether the last call was refused, or none has been answered for a long time.
    pub(super) fn is_failing(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.is_failing())
    }

    /// Whether the committer has probably exited, or its epoch has ended.
    pub(crate) fn is_refused(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.is_refused)
    }

    pub(crate) fn is_unreachable(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.is_unreachable())
    }

    /// For how long the committer has answered no call.
    pub(crate) fn get_unanswered_time(&self, epoch: Epoch) -> Duration {
        let start = self.lock_epoch(epoch).and_then(|state| state.unanswered_since);
        start.map_or(Duration::ZERO, |start| start.elapsed())
    }

    /// Whether the caller should send a ping now; true for one caller per interval.
    pub(super) fn begin_ping(&self, epoch: Epoch) -> bool {
        let Some(mut state) = self.lock_epoch(epoch) else { return false };
        let is_due = state.last_ping.is_none_or(|start| start.elapsed() >= PING_INTERVAL);
        if is_due {
            state.last_ping = Some(Instant::now());
        }
        is_due
    }

    /// Records that the head has advanced within `epoch`.
    pub(crate) fn record_progress(&self, epoch: Epoch) {
        if let Some(mut state) = self.lock_epoch(epoch) {
            state.has_outlived_failure |= state.is_failing();
        }
    }

    pub(crate) fn record_slow_poll(&self, epoch: Epoch) {
        if let Some(mut state) = self.lock_epoch(epoch) {
            state.has_slow_poll = true;
        }
    }

    /// The factor by which the stall timeout grows after takeovers in quick succession.
    pub(crate) fn get_timeout_factor(&self, epoch: Epoch) -> u32 {
        self.lock_epoch(epoch).map_or(1, |state| state.get_timeout_factor())
    }

    /// Whether a takeover need not wait for a stall.
    pub(crate) fn has_committer_exited(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.is_refused && !state.has_outlived_failure)
    }

    /// Whether the committer used to answer, and has neither answered nor advanced the head since.
    pub(crate) fn has_stopped_responding(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.is_failing() && !state.may_be_running())
    }

    /// Whether the route fails although the committer may be running.
    ///
    /// If a route stops working, the committer has probably failed, unless the head still advances.
    /// The submissions of hundreds of processes would then only delay the takeover.
    pub(crate) fn needs_store_route(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.is_failing() && state.may_be_running())
    }
}
