//! Finds the swaps at which a committer may have moved to a copy of its store.
//!
//! A swap succeeds in a copy only if the copy has the committer's latest head, so the head must
//! have been unchanged for as long as copying it takes. See `journal/bug-redirected-committer.md`.

use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::format::Head;

/// Copying or restoring a store takes longer.
pub(crate) const MIN_COPY_TIME: Duration = Duration::from_millis(250);

/// The first swap that publishes records in an epoch, or after a head that lasted [`MIN_COPY_TIME`].
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Resumption {
    /// The sequence of the head that the swap writes.
    pub(crate) sequence: u64,
    /// An intent that the swap publishes.
    pub(crate) intent_number: u64,
}

struct State {
    head_time: Instant,
    /// Whether the next swap with records is a resumption.
    is_due: bool,
    last_started: Resumption,
    last_applied_sequence: u64,
}

/// The resumptions of one epoch.
pub(crate) struct ResumptionTracker {
    state: Mutex<State>,
    swap_starts: Notify,
}

impl ResumptionTracker {
    pub(crate) fn new() -> Self {
        let state = State {
            head_time: Instant::now(),
            is_due: true,
            last_started: Resumption::default(),
            last_applied_sequence: 0,
        };
        Self { state: Mutex::new(state), swap_starts: Notify::new() }
    }

    pub(crate) fn record_swap_start(&self, current: &Head, next: &Head) {
        let has_records = next.state.position > current.state.position;
        let Some(intent) = next.intents.list_references().last().filter(|_| has_records) else {
            return;
        };
        let mut state = self.state.lock();
        if state.is_due || state.head_time.elapsed() >= MIN_COPY_TIME {
            state.last_started =
                Resumption { sequence: next.sequence, intent_number: intent.number };
        }
        self.swap_starts.notify_waiters();
    }

    pub(crate) fn record_head(&self, previous: &Head, head: &Head) {
        let mut state = self.state.lock();
        state.is_due |= state.head_time.elapsed() >= MIN_COPY_TIME;
        state.head_time = Instant::now();
        if state.is_due && head.state.position > previous.state.position {
            state.is_due = false;
            state.last_applied_sequence = head.sequence;
        }
    }

    /// The sequence of the last resumption that the committer's store has applied, or 0.
    pub(crate) fn get_applied_sequence(&self) -> u64 {
        self.state.lock().last_applied_sequence
    }

    /// Returns the last resumption, once the next swap with records has started.
    pub(crate) async fn wait_for_swap_start(&self) -> Resumption {
        self.swap_starts.notified().await;
        self.state.lock().last_started
    }
}
