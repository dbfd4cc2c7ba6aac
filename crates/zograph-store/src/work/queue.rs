//! A bounded queue for the permits of one resource.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};
use tokio::sync::oneshot;
use tokio::time::Instant;

use super::{ClientId, FairQueue, Priority, WorkContext};

/// The bounds of a [`WorkQueue`].
#[derive(Clone, Copy, Debug)]
pub struct QueueLimits {
    /// The units of the resource. The share of each class, and its last permit, may exceed it.
    pub capacity: usize,
    /// The waiters of one class. Beyond it, a client with few displaces one of the client with the most.
    pub max_waiting_count: usize,
    /// A client is refused while its oldest waiter has waited this long.
    pub max_delay: Duration,
}

/// Why work has not got its resource.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The queue is at one of its [`QueueLimits`].
    #[error("the queue is full")]
    Full,
    /// The deadline of its [`WorkContext`] has passed.
    #[error("the request's deadline has passed")]
    Expired,
    /// Its [`WorkContext`] is cancelled.
    #[error("the request was cancelled")]
    Cancelled,
}

/// Dropping it refuses the work with [`Refusal::Full`].
struct Waiter {
    owner: (Priority, ClientId),
    units: usize,
    queued_at: Instant,
    sender: oneshot::Sender<WorkPermit>,
}

struct State {
    waiters: FairQueue<Waiter>,
    limits: QueueLimits,
    last_position: u64,
}

/// Grants the units of one resource in the order of a [`FairQueue`]. Clones share the resource.
#[derive(Clone)]
pub struct WorkQueue(Arc<Mutex<State>>);

/// Units of a [`WorkQueue`]. Dropping it passes them to the next waiter.
#[must_use]
pub struct WorkPermit {
    /// `None` once the units are released.
    queue: Option<WorkQueue>,
    owner: (Priority, ClientId),
    units: usize,
}

/// Removes a waiter whose future is dropped.
struct WaiterGuard<'a> {
    queue: &'a WorkQueue,
    owner: (Priority, ClientId),
    position: u64,
}

impl QueueLimits {
    /// Returns the limits of a queue that is never full, because an earlier queue bounds its waiters.
    pub const fn with_capacity(capacity: usize) -> Self {
        Self { capacity, max_waiting_count: usize::MAX, max_delay: Duration::MAX }
    }
}

impl WorkQueue {
    /// Creates a queue whose units are all free.
    pub fn new(limits: QueueLimits) -> Self {
        let waiters = FairQueue::new(limits.capacity);
        Self(Arc::new(Mutex::new(State { waiters, limits, last_position: 0 })))
    }

    /// Returns `units` if [`acquire`](Self::acquire) would not wait for them.
    pub fn try_acquire(&self, context: &WorkContext, units: usize) -> Option<WorkPermit> {
        self.take_free_units(&mut self.0.lock(), (context.priority, context.client), units)
    }

    /// Waits for `units`. A full queue refuses in the first poll, unless the waiter is displaced later.
    pub async fn acquire(
        &self,
        context: &WorkContext,
        units: usize,
    ) -> Result<WorkPermit, Refusal> {
        context.check_active()?;
        let owner = (context.priority, context.client);
        let (receiver, position) = {
            let mut state = self.0.lock();
            if let Some(permit) = self.take_free_units(&mut state, owner, units) {
                return Ok(permit);
            }
            let (State { waiters, limits, last_position }, now) = (&mut *state, Instant::now());
            let is_overdue = |oldest: &Waiter| now - oldest.queued_at >= limits.max_delay;
            if waiters.get_first_item(owner).is_some_and(is_overdue) {
                return Err(Refusal::Full);
            }
            if waiters.count_class_items(context.priority) >= limits.max_waiting_count {
                waiters.displace_item(owner).ok_or(Refusal::Full)?;
            }
            let (sender, receiver) = oneshot::channel();
            *last_position += 1;
            let waiter = Waiter { owner, units, queued_at: now, sender };
            waiters.push_item(owner, *last_position, units, waiter);
            (receiver, *last_position)
        };
        let _guard = WaiterGuard { queue: self, owner, position };
        tokio::select! {
            biased;
            // Boxed, because most calls never wait.
            refusal = Box::pin(context.wait_for_end()) => Err(refusal),
            permit = receiver => permit.map_err(|_| Refusal::Full),
        }
    }

    /// Changes the capacity. Permits beyond it stay valid.
    pub fn set_capacity(&self, capacity: usize) {
        let mut state = self.0.lock();
        state.waiters.set_capacity(capacity);
        self.grant_permits(state);
    }

    /// Returns the number of waiters of all classes.
    pub fn count_waiting(&self) -> usize {
        self.0.lock().waiters.count_items()
    }

    /// Returns the units of all permits.
    pub fn get_held_units(&self) -> usize {
        self.0.lock().waiters.get_held_units()
    }

    /// A class that has room has no waiters, so this overtakes none of its own.
    fn take_free_units(
        &self,
        state: &mut State,
        owner: (Priority, ClientId),
        units: usize,
    ) -> Option<WorkPermit> {
        state.waiters.has_room(owner.0).then(|| {
            state.waiters.hold_units(owner, units);
            WorkPermit { queue: Some(self.clone()), owner, units }
        })
    }

    fn grant_permits(&self, mut state: MutexGuard<'_, State>) {
        while let Some(Waiter { owner, units, sender, .. }) = state.waiters.pop_item() {
            let permit = WorkPermit { queue: Some(self.clone()), owner, units };
            if let Err(mut permit) = sender.send(permit) {
                // Its destructor would lock the state again.
                permit.queue = None;
                state.waiters.release_units(owner, units);
            }
        }
    }
}

impl Drop for WorkPermit {
    fn drop(&mut self) {
        let Some(queue) = &self.queue else { return };
        let mut state = queue.0.lock();
        state.waiters.release_units(self.owner, self.units);
        queue.grant_permits(state);
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.queue.0.lock().waiters.remove_item(self.owner, self.position);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use futures::future::BoxFuture;
    use tokio::time::advance;
    use tokio_util::sync::CancellationToken;

    use super::Priority::{Background, Commit, Control, Read};
    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    type Acquisition = BoxFuture<'static, Result<WorkPermit, Refusal>>;

    fn create_context(priority: Priority, client: u64) -> WorkContext {
        WorkContext::from(priority).with_client(ClientId(client))
    }

    fn start_waiter(queue: &WorkQueue, context: WorkContext, units: usize) -> Acquisition {
        let queue = queue.clone();
        let mut acquisition = async move { queue.acquire(&context, units).await }.boxed();
        assert!((&mut acquisition).now_or_never().is_none());
        acquisition
    }

    fn get_refusal(queue: &WorkQueue, context: WorkContext) -> Option<Refusal> {
        queue.acquire(&context, 1).now_or_never()?.err()
    }

    fn fill_queue(queue: &WorkQueue, context: WorkContext) -> Vec<WorkPermit> {
        std::iter::from_fn(|| queue.try_acquire(&context, 1)).collect()
    }

    /// Removes the one waiter that has a permit, and returns its name.
    fn take_granted(waiters: &mut Vec<(char, Acquisition)>, permits: &mut Vec<WorkPermit>) -> char {
        let is_granted = |(_, waiter): &mut (char, Acquisition)| {
            waiter.now_or_never().map(|permit| permits.push(permit.unwrap())).is_some()
        };
        let names = Vec::from_iter(waiters.extract_if(.., is_granted).map(|(name, _)| name));
        assert_eq!(names.len(), 1, "{names:?}");
        names[0]
    }

    #[tokio::test]
    async fn each_class_gets_its_share_of_a_full_resource() {
        let queue = WorkQueue::new(QueueLimits::with_capacity(64));
        let permits = [Read, Background, Control, Commit].map(|it| fill_queue(&queue, it.into()));
        assert_eq!(permits.each_ref().map(Vec::len), [64, 8, 8, 8]);
        drop(permits);
        assert_eq!(queue.get_held_units(), 0);
    }

    #[tokio::test]
    async fn free_units_go_by_priority_and_then_to_the_client_that_holds_least() {
        let queue = WorkQueue::new(QueueLimits::with_capacity(8));
        let hold_unit = |priority| queue.try_acquire(&create_context(priority, 1), 1).unwrap();
        let mut permits = Vec::from([Commit, Read].map(hold_unit));
        let other_permits = fill_queue(&queue, Background.into());
        let requests = [
            ('r', Read, 2),
            ('a', Commit, 1),
            ('b', Commit, 1),
            ('A', Commit, 2),
            ('B', Commit, 2),
        ];
        let mut waiters = Vec::from(requests.map(|(name, priority, client)| {
            (name, start_waiter(&queue, create_context(priority, client), 1))
        }));
        let names = other_permits.into_iter().take(5).map(|permit| {
            drop(permit);
            take_granted(&mut waiters, &mut permits)
        });
        assert_eq!(String::from_iter(names), "AaBbr");
    }

    #[tokio::test]
    async fn a_request_beyond_the_capacity_is_not_overtaken() {
        let queue = WorkQueue::new(QueueLimits::with_capacity(4));
        let mut permits = fill_queue(&queue, Read.into());
        let start = |(name, units)| (name, start_waiter(&queue, Read.into(), units));
        let mut waiters = Vec::from([('L', 100), ('s', 1)].map(start));
        permits.pop();
        assert_eq!(take_granted(&mut waiters, &mut permits), 'L');
    }

    #[tokio::test(start_paused = true)]
    async fn a_full_queue_refuses_only_the_client_with_a_backlog() {
        let limits = QueueLimits { capacity: 1, max_waiting_count: 3, max_delay: SECOND };
        let queue = WorkQueue::new(limits);
        let _permits = fill_queue(&queue, Read.into());
        let [_first, second, third] =
            [1; 3].map(|client| start_waiter(&queue, create_context(Read, client), 1));
        assert_eq!(get_refusal(&queue, create_context(Read, 1)), Some(Refusal::Full));
        let other = start_waiter(&queue, create_context(Read, 2), 1);
        assert_eq!(third.await.err(), Some(Refusal::Full));

        drop((second, other));
        assert_eq!(queue.count_waiting(), 1);
        advance(SECOND).await;
        assert_eq!(get_refusal(&queue, create_context(Read, 1)), Some(Refusal::Full));
        assert_eq!(get_refusal(&queue, create_context(Read, 2)), None);
    }

    #[tokio::test(start_paused = true)]
    async fn expired_cancelled_and_dropped_waiters_leave_the_queue() {
        let queue = WorkQueue::new(QueueLimits::with_capacity(1));
        let (permits, token) = (fill_queue(&queue, Read.into()), CancellationToken::new());
        let cancellable = WorkContext { cancellation: Some(token.clone()), ..Read.into() };
        let [expiring, cancelled, dropped] =
            [WorkContext::new(Read, SECOND), cancellable.clone(), Read.into()]
                .map(|context| start_waiter(&queue, context, 1));
        token.cancel();
        assert_eq!(cancelled.await.err(), Some(Refusal::Cancelled));
        assert_eq!(expiring.await.err(), Some(Refusal::Expired));
        drop((permits, dropped));
        assert_eq!((queue.count_waiting(), queue.get_held_units()), (0, 0));
        assert_eq!(get_refusal(&queue, cancellable), Some(Refusal::Cancelled));
    }
}
