//! Orders the heavy evaluations of a process. See `journal/evaluation-order.md`.
//!
//! If all shared the threads evenly, none would finish under overload. So in each queue only the
//! first evaluations that can run do, one for each thread. The clients are served round robin, and
//! the evaluations of one client oldest first. One that waits for the store leaves its queue, and
//! returns to the same position.

use std::collections::{BTreeMap, VecDeque};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;

/// A client moves behind the others once its finished evaluations have had this much thread time.
const QUANTUM: Duration = Duration::from_millis(50);

#[derive(Default)]
struct Client {
    id: u64,
    /// Its evaluations in the queue, including those that wait for the store.
    entry_count: usize,
    runnable: BTreeMap<u64, Waker>,
    /// The used part of its quantum.
    used_duration: Duration,
    mean_duration: Option<Duration>,
}

#[derive(Default)]
struct State {
    clients: VecDeque<Client>,
    next_position: u64,
    /// A moving average of the thread time of one evaluation, since the queue was last empty.
    mean_duration: Option<Duration>,
}

#[derive(Default)]
pub(crate) struct RunQueue(Mutex<State>);

/// One evaluation's position in a [`RunQueue`].
pub(crate) struct QueueEntry<'a> {
    queue: &'a RunQueue,
    client_id: u64,
    position: u64,
    thread_count: usize,
}

fn update_mean(mean: &mut Option<Duration>, duration: Duration) {
    *mean = Some(mean.map_or(duration, |mean| (mean + duration) / 2));
}

impl State {
    fn find_client_index(&self, client_id: u64) -> Option<usize> {
        self.clients.iter().position(|client| client.id == client_id)
    }

    /// The positions and wakers of the evaluations that may run.
    fn list_running(&self, thread_count: usize) -> impl Iterator<Item = (&u64, &Waker)> {
        self.clients.iter().flat_map(|client| &client.runnable).take(thread_count)
    }

    fn wake_running(&self, thread_count: usize) {
        self.list_running(thread_count).for_each(|(_, waker)| waker.wake_by_ref());
    }

    fn get_mean_duration(&self, client: &Client) -> Duration {
        client.mean_duration.or(self.mean_duration).unwrap_or_default()
    }
}

impl RunQueue {
    /// With a `thread_count` of `usize::MAX`, the entry neither waits nor makes another wait.
    pub(crate) fn add_entry(&self, client_id: u64, thread_count: usize) -> QueueEntry<'_> {
        let mut state = self.0.lock();
        state.next_position += 1;
        match state.find_client_index(client_id) {
            _ if thread_count == usize::MAX => {}
            Some(index) => state.clients[index].entry_count += 1,
            None => {
                state.clients.push_back(Client { id: client_id, entry_count: 1, ..<_>::default() })
            }
        }
        QueueEntry { queue: self, client_id, position: state.next_position, thread_count }
    }
}

impl QueueEntry<'_> {
    /// `None` for an entry that never waits.
    fn find_client_index(&self, state: &State) -> Option<usize> {
        state.find_client_index(self.client_id).filter(|_| self.thread_count != usize::MAX)
    }

    /// Returns whether the evaluation may run now. If not, `waker` is woken when it may.
    pub(crate) fn request_thread(&self, waker: &Waker) -> bool {
        let mut state = self.queue.0.lock();
        let Some(index) = self.find_client_index(&state) else { return true };
        state.clients[index].runnable.entry(self.position).or_insert_with(|| waker.clone());
        state.list_running(self.thread_count).any(|(&position, _)| position == self.position)
    }

    /// Lets a later evaluation run until the next [`request_thread`](Self::request_thread).
    pub(crate) fn release_thread(&self) {
        let mut state = self.queue.0.lock();
        if let Some(index) = self.find_client_index(&state)
            && state.clients[index].runnable.remove(&self.position).is_some()
        {
            state.wake_running(self.thread_count);
        }
    }

    /// The time until this evaluation would get a thread, and its own thread time, if each were of
    /// its client's mean size.
    pub(crate) fn estimate_durations(&self) -> (Duration, Duration) {
        let state = self.queue.0.lock();
        let Some(own_index) = self.find_client_index(&state) else { return <_>::default() };
        let own_client = &state.clients[own_index];
        let own_duration = state.get_mean_duration(own_client);
        let own_backlog = own_duration * own_client.runnable.range(..self.position).count() as u32;
        // While that backlog runs, each other client gets as much time, and one in front of it more.
        let estimate_share = |(index, client): (usize, &Client)| {
            let mean_duration = state.get_mean_duration(client);
            let share = own_backlog + mean_duration.max(QUANTUM) * u32::from(index < own_index);
            share.min(mean_duration * client.runnable.len() as u32)
        };
        let total: Duration = state.clients.iter().enumerate().map(estimate_share).sum();
        (total / self.thread_count as u32, own_duration)
    }

    /// Records the thread time of the evaluation, which is about to leave the queue.
    pub(crate) fn record_duration(&self, duration: Duration) {
        let mut state = self.queue.0.lock();
        let Some(index) = self.find_client_index(&state) else { return };
        update_mean(&mut state.mean_duration, duration);
        let client = &mut state.clients[index];
        update_mean(&mut client.mean_duration, duration);
        client.used_duration += duration;
        if client.used_duration >= QUANTUM {
            client.used_duration = Duration::ZERO;
            let client = state.clients.remove(index);
            state.clients.extend(client);
        }
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        let mut state = self.queue.0.lock();
        let Some(index) = self.find_client_index(&state) else { return };
        let client = &mut state.clients[index];
        client.runnable.remove(&self.position);
        client.entry_count -= 1;
        if client.entry_count == 0 {
            state.clients.remove(index);
        }
        if state.clients.is_empty() {
            state.mean_duration = None;
        }
        state.wake_running(self.thread_count);
    }
}
