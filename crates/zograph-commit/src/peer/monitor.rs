//! Keeps the failure detector for the committer of the newest epoch.

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};

use super::detector::{BASE_TIMEOUT, Event, FailureDetector, Health, Observer, scale_timeout};
use crate::context::BranchScope;
use crate::format::{Epoch, Head, Role};

struct State {
    epoch: Epoch,
    detector: FailureDetector,
    /// The newest generation that the committer has reported.
    generation: u64,
    last_ping: Option<Instant>,
}

pub(crate) struct CommitterMonitor {
    scope: BranchScope,
    state: Mutex<State>,
    /// Signals the events that can advance a deadline of the detector.
    changes: Notify,
}

impl CommitterMonitor {
    pub(super) fn new(scope: BranchScope) -> Self {
        let epoch = Epoch::default();
        let detector = FailureDetector::new(create_observer(&scope, epoch));
        let state = Mutex::new(State { epoch, detector, generation: 0, last_ping: None });
        Self { scope, state, changes: Notify::new() }
    }

    /// The state for `epoch`, unless a later epoch is known.
    fn lock_epoch(&self, epoch: Epoch) -> Option<MappedMutexGuard<'_, State>> {
        let mut state = self.state.lock();
        if state.epoch.sequence < epoch.sequence {
            let detector = state.detector.create_successor(create_observer(&self.scope, epoch));
            *state = State { epoch, detector, generation: 0, last_ping: None };
        }
        MutexGuard::try_map(state, |state| (state.epoch == epoch).then_some(state)).ok()
    }

    /// Returns false if a later epoch is known.
    pub(crate) fn record_event(&self, epoch: Epoch, event: Event) -> bool {
        let Some(mut state) = self.lock_epoch(epoch) else { return false };
        state.detector.record_event(event, Instant::now());
        drop(state);
        if !matches!(event, Event::Call | Event::Response) {
            self.changes.notify_waiters();
        }
        true
    }

    /// Waits until the time that `get_time` returns has come. That time may change meanwhile.
    pub(crate) async fn wait_until(
        &self,
        epoch: Epoch,
        get_time: impl Fn(&FailureDetector, Instant) -> Option<Instant>,
    ) {
        loop {
            let change = self.changes.notified();
            let time = self.query_detector(epoch, &get_time);
            let next_check = Instant::now() + BASE_TIMEOUT / 2;
            if time.is_some_and(|time| time <= Instant::now()) {
                return;
            }
            let _ = timeout_at(time.map_or(next_check, |time| time.min(next_check)), change).await;
        }
    }

    pub(crate) fn is_standby(&self, epoch: Epoch) -> bool {
        self.query_detector(epoch, |detector, _| detector.is_standby())
    }

    /// Returns the default value if a later epoch is known.
    pub(crate) fn query_detector<T: Default>(
        &self,
        epoch: Epoch,
        query: impl FnOnce(&FailureDetector, Instant) -> T,
    ) -> T {
        self.lock_epoch(epoch).map_or_else(T::default, |it| query(&it.detector, Instant::now()))
    }

    /// Whether calls to the committer of `epoch` are useless at present.
    pub(crate) fn is_unreachable(&self, epoch: Epoch) -> bool {
        self.query_detector(epoch, |detector, now| detector.get_health(now) != Health::Reachable)
    }

    pub(super) fn record_generation(&self, epoch: Epoch, generation: u64) {
        if let Some(mut state) = self.lock_epoch(epoch) {
            state.generation = state.generation.max(generation);
        }
    }

    pub(crate) fn get_generation(&self, head: &Head) -> u64 {
        let Role::Held { generation, .. } = head.role else { return 0 };
        self.lock_epoch(head.epoch).map_or(generation, |state| state.generation.max(generation))
    }

    /// Whether the caller should send a ping now; true for one caller per interval.
    pub(super) fn begin_ping(&self, epoch: Epoch) -> bool {
        let Some(mut state) = self.lock_epoch(epoch) else { return false };
        let is_due = state.last_ping.is_none_or(|start| start.elapsed() >= scale_timeout(125));
        if is_due {
            state.last_ping = Some(Instant::now());
        }
        is_due
    }
}

fn create_observer(scope: &BranchScope, epoch: Epoch) -> Observer {
    Observer::Sender { stagger: scope.compute_stagger(epoch, scale_timeout(250)) }
}
