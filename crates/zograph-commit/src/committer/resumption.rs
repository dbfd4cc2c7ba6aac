//! Finds the swaps at which a committer may have moved to a copy of its store.
//!
//! A swap succeeds in a copy only if the copy has the committer's latest head, so the head must have
//! been unchanged for as long as copying it takes. The first swap with records after such a pause is a
//! *resumption*. See `journal/bug-unchecked-moved-endpoint.md`.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::format::Head;
use crate::identity::MIN_COPY_TIME;

/// The first swaps after a failover are slow. For this long they are no resumptions, because the check
/// would delay the requests that have waited longest.
const FAILOVER_DURATION: Duration = Duration::from_millis(500);

struct State {
    /// From when the present head counts as paused.
    pause_time: Instant,
    /// Whether the next swap with records is a resumption.
    is_due: bool,
    sequence: u64,
}

/// The resumptions of one epoch.
pub(super) struct ResumptionTracker(Mutex<State>);

impl ResumptionTracker {
    /// The epoch's first head has `sequence`. It `is_failover` if the branch had a recent commit.
    pub(super) fn new(sequence: u64, is_failover: bool) -> Self {
        let pause_time = Instant::now() + FAILOVER_DURATION;
        Self(Mutex::new(State { pause_time, is_due: !is_failover, sequence }))
    }

    pub(super) fn record_head(&self, previous: &Head, head: &Head) {
        let (mut state, now) = (self.0.lock(), Instant::now());
        state.is_due |= now >= state.pause_time;
        state.pause_time = state.pause_time.max(now + MIN_COPY_TIME);
        if state.is_due && head.state.position > previous.state.position {
            (state.is_due, state.sequence) = (false, head.sequence);
        }
    }

    /// The sequence of the last resumption, or else of the epoch's first head.
    pub(super) fn get_sequence(&self) -> u64 {
        self.0.lock().sequence
    }
}
