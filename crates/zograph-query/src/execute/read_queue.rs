//! Orders the long read queries of a process. See `journal/bug-slow-reads-time-out-together.md`.
//!
//! If all shared the threads evenly, none would finish under overload. So a query passes through
//! levels as its thread time grows, and in each level only the oldest tasks that can run do, one for
//! each thread. The levels run side by side, so that no query waits for a much longer one.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;

/// The thread time at which a query enters each level. It does not wait before the first.
const LEVEL_STARTS: [Duration; 3] =
    [Duration::from_millis(5), Duration::from_millis(50), Duration::from_millis(500)];

/// A query is refused once its past and expected waits exceed this, which is half its time limit.
const MAX_WAIT: Duration = Duration::from_secs(10);

tokio::task_local! {
    /// The ticket of the query that is being polled.
    pub(crate) static TICKET: Arc<Ticket>;
}

/// The position of a query, and the index of one of its tasks.
type EntryKey = (u64, u64);

#[derive(Default)]
struct Level {
    runnable: BTreeMap<EntryKey, Waker>,
    /// A moving average of the thread time that a query takes in this level.
    mean_duration: Duration,
}

#[derive(Default)]
struct QueueState {
    levels: [Level; LEVEL_STARTS.len()],
    last_position: u64,
}

pub(crate) struct ReadQueue {
    state: Mutex<QueueState>,
    thread_count: usize,
}

#[derive(Default)]
struct TicketState {
    /// `None` until the query enters the first level.
    position: Option<u64>,
    thread_time: Duration,
    /// `thread_time` at the last call of [`Ticket::review_wait`].
    reviewed_thread_time: Duration,
    wait_duration: Duration,
    is_refused: bool,
}

/// What all tasks of one query share.
pub(crate) struct Ticket {
    /// Short queries never call it.
    find_queue: Box<dyn Fn() -> Arc<ReadQueue> + Send + Sync>,
    queue: OnceLock<Arc<ReadQueue>>,
    state: Mutex<TicketState>,
    entry_count: Mutex<u64>,
}

/// One task of a query.
pub(crate) struct QueueEntry {
    ticket: Arc<Ticket>,
    index: u64,
    /// Its level and key while it runs or waits for a thread.
    location: Option<(usize, EntryKey)>,
}

fn find_level(thread_time: Duration) -> Option<usize> {
    LEVEL_STARTS.iter().rposition(|start| thread_time >= *start)
}

impl ReadQueue {
    pub(crate) fn new(thread_count: usize) -> Self {
        Self { state: Mutex::default(), thread_count }
    }
}

impl Ticket {
    pub(crate) fn new(find_queue: impl Fn() -> Arc<ReadQueue> + Send + Sync + 'static) -> Self {
        let (queue, state, entry_count) = Default::default();
        Self { find_queue: Box::new(find_queue), queue, state, entry_count }
    }

    pub(crate) fn add_entry(self: &Arc<Self>) -> QueueEntry {
        let mut entry_count = self.entry_count.lock();
        *entry_count += 1;
        QueueEntry { ticket: self.clone(), index: *entry_count, location: None }
    }

    /// Treats the remainder of the query as a new one, so that a stream holds no thread for good.
    pub(super) fn restart(&self) {
        *self.state.lock() = TicketState::default();
    }

    pub(super) fn get_wait_duration(&self) -> Duration {
        self.state.lock().wait_duration
    }

    /// Counts `interval` as a wait if the query could have run since the last call, and has not.
    /// Returns whether it must be refused.
    pub(super) fn review_wait(&self, interval: Duration) -> bool {
        let state = &mut *self.state.lock();
        let has_run = std::mem::replace(&mut state.reviewed_thread_time, state.thread_time)
            != state.thread_time;
        let (Some(queue), Some(position), Some(level_index), false) =
            (self.queue.get(), state.position, find_level(state.thread_time), has_run)
        else {
            return false;
        };
        let level = &queue.state.lock().levels[level_index];
        if level.runnable.range((position, 0)..(position + 1, 0)).next().is_none() {
            return false;
        }
        let mut earlier = Vec::from_iter(level.runnable.range(..(position, 0)).map(|it| it.0.0));
        earlier.dedup();
        // The oldest may be about to end.
        let earlier_count = earlier.len().saturating_sub(1) as u32;
        let expected_wait = level.mean_duration * earlier_count / queue.thread_count as u32;
        state.wait_duration += interval;
        state.is_refused = state.wait_duration + expected_wait > MAX_WAIT;
        state.is_refused
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let state = self.state.get_mut();
        let Some(queue) = self.queue.get().filter(|_| !state.is_refused) else { return };
        let mut remaining_time = state.thread_time;
        for (level, start) in queue.state.lock().levels.iter_mut().zip(LEVEL_STARTS).rev() {
            if let Some(duration) = remaining_time.checked_sub(start) {
                (level.mean_duration, remaining_time) =
                    ((level.mean_duration + duration) / 2, start);
            }
        }
    }
}

impl QueueEntry {
    /// Returns whether the task may run now. If not, `waker` is woken when it may.
    pub(crate) fn request_thread(&mut self, waker: &Waker) -> bool {
        let location = self.find_location();
        if self.location != location {
            self.release_thread();
            self.location = location;
        }
        let (Some((level_index, key)), Some(queue)) = (location, self.ticket.queue.get()) else {
            return true;
        };
        let runnable = &mut queue.state.lock().levels[level_index].runnable;
        runnable.insert(key, waker.clone());
        runnable.range(..key).nth(queue.thread_count - 1).is_none()
    }

    fn find_location(&self) -> Option<(usize, EntryKey)> {
        let mut state = self.ticket.state.lock();
        let level_index = find_level(state.thread_time)?;
        let position = *state.position.get_or_insert_with(|| {
            let mut queue = self.ticket.queue.get_or_init(&self.ticket.find_queue).state.lock();
            queue.last_position += 1;
            queue.last_position
        });
        Some((level_index, (position, self.index)))
    }

    /// Lets a later task run until the next [`request_thread`](Self::request_thread).
    pub(crate) fn release_thread(&mut self) {
        if let Some(((level_index, key), queue)) = self.location.take().zip(self.ticket.queue.get())
        {
            let runnable = &mut queue.state.lock().levels[level_index].runnable;
            runnable.remove(&key);
            runnable.values().nth(queue.thread_count - 1).into_iter().for_each(Waker::wake_by_ref);
        }
    }

    pub(crate) fn record_thread_time(&self, duration: Duration) {
        self.ticket.state.lock().thread_time += duration;
    }

    /// Whether the task is in the last level, and others wait there.
    pub(super) fn has_backlog(&self) -> bool {
        let last_index = LEVEL_STARTS.len() - 1;
        self.location.is_some_and(|(level_index, _)| level_index == last_index)
            && self.ticket.queue.get().is_some_and(|queue| {
                queue.state.lock().levels[last_index].runnable.len() > queue.thread_count
            })
    }
}

impl Drop for QueueEntry {
    fn drop(&mut self) {
        self.release_thread();
    }
}
