//! Orders the heavy evaluations of a process. See `journal/evaluation-order.md`.
//!
//! If all shared the threads evenly, none would finish under overload. So in each queue only the
//! oldest evaluations that can run do, one for each thread. One that waits for the store leaves its
//! queue, and returns to the same position.

use std::collections::BTreeMap;
use std::task::Waker;
use std::time::Duration;

use parking_lot::Mutex;

#[derive(Default)]
struct State {
    runnable: BTreeMap<u64, Waker>,
    next_position: u64,
    /// A moving average of the thread time of one evaluation.
    mean_duration: Duration,
}

#[derive(Default)]
pub(crate) struct RunQueue(Mutex<State>);

/// One evaluation's position in a [`RunQueue`].
pub(crate) struct QueueEntry<'a> {
    queue: &'a RunQueue,
    position: u64,
    thread_count: usize,
}

impl RunQueue {
    /// With a `thread_count` of `usize::MAX`, the entry neither waits nor makes another wait.
    pub(crate) fn add_entry(&self, thread_count: usize) -> QueueEntry<'_> {
        let mut state = self.0.lock();
        state.next_position += 1;
        QueueEntry { queue: self, position: state.next_position, thread_count }
    }
}

impl QueueEntry<'_> {
    /// Returns whether the evaluation may run now. If not, `waker` is woken when it may.
    pub(crate) fn request_thread(&self, waker: &Waker) -> bool {
        if self.thread_count == usize::MAX {
            return true;
        }
        let runnable = &mut self.queue.0.lock().runnable;
        runnable.entry(self.position).or_insert_with(|| waker.clone());
        runnable.range(..self.position).nth(self.thread_count - 1).is_none()
    }

    /// Lets a later evaluation run until the next [`request_thread`](Self::request_thread).
    pub(crate) fn release_thread(&self) {
        let runnable = &mut self.queue.0.lock().runnable;
        if runnable.remove(&self.position).is_some() {
            runnable.values().nth(self.thread_count - 1).into_iter().for_each(Waker::wake_by_ref);
        }
    }

    /// The time until this evaluation would end, if it and all earlier ones were of the mean size.
    pub(crate) fn estimate_remaining_time(&self) -> Duration {
        let state = self.queue.0.lock();
        let earlier_count = state.runnable.range(..self.position).count();
        state.mean_duration * (earlier_count / self.thread_count + 1) as u32
    }

    pub(crate) fn record_duration(&self, duration: Duration) {
        let mean_duration = &mut self.queue.0.lock().mean_duration;
        *mean_duration =
            if mean_duration.is_zero() { duration } else { (*mean_duration + duration) / 2 };
    }
}

impl Drop for QueueEntry<'_> {
    fn drop(&mut self) {
        self.release_thread();
    }
}
