//! Keeps the failure detector for the committer of the newest epoch.

use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use tokio::time::Instant;

use super::detector::{Event, FailureDetector, Health, Observer, scale_timeout};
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
}

impl CommitterMonitor {
    pub(super) fn new(scope: BranchScope) -> Self {
        let epoch = Epoch::default();
        let detector = FailureDetector::new(create_observer(&scope, epoch));
        Self { scope, state: Mutex::new(State { epoch, detector, generation: 0, last_ping: None }) }
    }

    /// The state for `epoch`, unless a later epoch is known.
    fn lock_epoch(&self, epoch: Epoch) -> Option<MappedMutexGuard<'_, State>> {
        let mut state = self.state.lock();
        if state.epoch.sequence < epoch.sequence {
            let observer = create_observer(&self.scope, epoch);
            let detector = state.detector.create_successor(observer, Instant::now());
            *state = State { epoch, detector, generation: 0, last_ping: None };
        }
        MutexGuard::try_map(state, |state| (state.epoch == epoch).then_some(state)).ok()
    }

    /// Returns false if a later epoch is known.
    pub(crate) fn record_event(&self, epoch: Epoch, event: Event) -> bool {
        let state = self.lock_epoch(epoch);
        state.map(|mut state| state.detector.record_event(event, Instant::now())).is_some()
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
