//! What this process has learned about its network route to the current committer.

use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::Instant;

use super::watcher::Watcher;
use crate::format::{Epoch, Head, Role};
use crate::peer::PeerResponse;
use crate::{Branch, TransportError};

/// After this long without any response, requests go through the store as well.
const UNREACHABLE_SILENCE: Duration = Duration::from_millis(700);

const PING_INTERVAL: Duration = Duration::from_millis(250);

#[derive(Default)]
struct LinkState {
    epoch: Epoch,
    /// The newest generation that the committer has reported.
    generation: u64,
    /// When the first call since the last response was made.
    silent_since: Option<Instant>,
    last_ping: Option<Instant>,
    /// The committer advanced the head although its address refuses connections.
    has_outlived_refusal: bool,
    watcher: Weak<Watcher>,
}

#[derive(Default)]
pub(crate) struct Link(Mutex<LinkState>);

impl Link {
    /// The state for `epoch`, unless a later epoch is known.
    fn lock_epoch(&self, epoch: Epoch) -> Option<MappedMutexGuard<'_, LinkState>> {
        let mut state = self.0.lock();
        if state.epoch.sequence < epoch.sequence {
            *state = LinkState { epoch, ..LinkState::default() };
        }
        MutexGuard::try_map(state, |state| (state.epoch == epoch).then_some(state)).ok()
    }

    pub(crate) fn record_call(&self, epoch: Epoch) {
        if let Some(mut state) = self.lock_epoch(epoch) {
            state.silent_since.get_or_insert_with(Instant::now);
        }
    }

    pub(crate) fn record_response(
        &self,
        epoch: Epoch,
        response: &Result<PeerResponse, TransportError>,
    ) {
        if let (Some(mut state), Ok(response)) = (self.lock_epoch(epoch), response) {
            state.silent_since = None;
            if let PeerResponse::Reply { generation, .. } = response {
                state.generation = state.generation.max(*generation);
            }
        }
    }

    pub(super) fn get_generation(&self, head: &Head) -> u64 {
        let Role::Held { generation, .. } = head.role else { return 0 };
        self.lock_epoch(head.epoch).map_or(generation, |state| state.generation.max(generation))
    }

    /// The number of this process's requests whose replies are late.
    pub(super) fn count_late_requests(&self) -> usize {
        self.0.lock().watcher.strong_count()
    }

    pub(super) fn is_unreachable(&self, epoch: Epoch) -> bool {
        let silent_since = self.lock_epoch(epoch).and_then(|state| state.silent_since);
        silent_since.is_some_and(|start| start.elapsed() > UNREACHABLE_SILENCE)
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

    pub(super) fn record_progress_after_refusal(&self, epoch: Epoch) {
        if let Some(mut state) = self.lock_epoch(epoch) {
            state.has_outlived_refusal = true;
        }
    }

    pub(super) fn has_outlived_refusal(&self, epoch: Epoch) -> bool {
        self.lock_epoch(epoch).is_some_and(|state| state.has_outlived_refusal)
    }
}

impl Branch {
    /// The watcher of the epoch of `head`, started if necessary; `None` if a later epoch is known.
    pub(super) fn join_watcher(&self, head: &Head) -> Option<Arc<Watcher>> {
        let mut state = self.0.link.lock_epoch(head.epoch)?;
        let watcher =
            state.watcher.upgrade().unwrap_or_else(|| Arc::new(Watcher::start(self, head)));
        state.watcher = Arc::downgrade(&watcher);
        Some(watcher)
    }

    /// Whether a read should go through the committer that `head` names, which is another process.
    pub(crate) fn can_call_committer(&self, head: &Head) -> bool {
        let options = &self.0.context.options;
        let Role::Held { address: address @ Some(_), .. } = &head.role else { return false };
        if options.transport.is_none() || *address == options.address {
            return false;
        }
        // An occasional call finds out that the route works again.
        !self.0.link.is_unreachable(head.epoch) || self.0.link.begin_ping(head.epoch)
    }
}
