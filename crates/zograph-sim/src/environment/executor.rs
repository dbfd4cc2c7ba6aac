//! Runs the tasks of all processes on one thread, in an order that the seed decides.
//!
//! Tokio supplies only the timers. Its scheduler cannot be used: `watch` wakes receivers in a
//! random order, and it can neither pause nor kill a group of tasks.

use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, Wake, Waker};

use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Random;

/// More polls than this without time advancing are a busy loop.
const MAX_POLLS_PER_INSTANT: u64 = 2_000_000;

/// One run of one program. A restarted server is a new process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(pub(super) usize);

impl ProcessId {
    /// Runs the store, the network and the clients. It never pauses or crashes.
    pub const ENVIRONMENT: Self = Self(0);
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum ProcessState {
    #[default]
    Running,
    Paused,
    Crashed,
}

#[derive(Default)]
struct WakeQueue {
    task_ids: Mutex<Vec<u64>>,
    executor: AtomicWaker,
}

struct TaskWaker {
    task_id: u64,
    is_queued: AtomicBool,
    queue: Arc<WakeQueue>,
}

struct Task {
    process: ProcessId,
    /// `None` while it is polled.
    future: Option<BoxFuture<'static, ()>>,
    waker: Arc<TaskWaker>,
    is_stalled: bool,
}

#[derive(Default)]
struct State {
    tasks: BTreeMap<u64, Task>,
    next_task_id: u64,
    runnable: Vec<u64>,
    processes: Vec<ProcessState>,
    stall_probability: f64,
    /// A hash of which task ran when.
    schedule_hash: u64,
}

pub(super) struct Executor {
    state: Mutex<State>,
    queue: Arc<WakeQueue>,
    random: Random,
    start: Instant,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.is_queued.swap(true, Relaxed) {
            self.queue.task_ids.lock().push(self.task_id);
            self.queue.executor.wake();
        }
    }
}

impl Executor {
    pub(super) fn new(random: Random) -> Arc<Self> {
        let state = State { processes: vec![ProcessState::Running], ..State::default() };
        let (queue, start) = (Arc::default(), Instant::now());
        Arc::new(Self { state: Mutex::new(state), queue, random, start })
    }

    pub(super) fn get_time_ms(&self) -> u64 {
        self.start.elapsed().as_millis() as u64
    }

    pub(super) fn get_schedule_hash(&self) -> u64 {
        self.state.lock().schedule_hash
    }

    pub(super) fn set_stall_probability(&self, probability: f64) {
        self.state.lock().stall_probability = probability;
    }

    pub(super) fn create_process(&self) -> ProcessId {
        let mut state = self.state.lock();
        state.processes.push(ProcessState::Running);
        ProcessId(state.processes.len() - 1)
    }

    pub(super) fn get_process_state(&self, process: ProcessId) -> ProcessState {
        self.state.lock().processes[process.0]
    }

    /// A crash is final. The process's tasks are dropped without another poll.
    pub(super) fn set_process_state(&self, process: ProcessId, new_state: ProcessState) {
        let mut state = self.state.lock();
        if state.processes[process.0] != ProcessState::Crashed {
            state.processes[process.0] = new_state;
            let tasks = state.tasks.values().filter(|task| task.process == process);
            tasks.for_each(|task| task.waker.wake_by_ref());
        }
    }

    pub(super) fn spawn(&self, process: ProcessId, future: BoxFuture<'static, ()>) {
        let mut state = self.state.lock();
        let task_id = state.next_task_id;
        state.next_task_id += 1;
        let queue = self.queue.clone();
        let waker = Arc::new(TaskWaker { task_id, is_queued: AtomicBool::new(false), queue });
        waker.wake_by_ref();
        let task = Task { process, future: Some(future), waker, is_stalled: false };
        state.tasks.insert(task_id, task);
    }

    /// Polls tasks until none is runnable. It is ready only after a panic or a busy loop.
    pub(super) fn poll_tasks(self: &Arc<Self>, context: &Context<'_>) -> Poll<String> {
        let time_ms = self.get_time_ms();
        for _ in 0..MAX_POLLS_PER_INSTANT {
            let Some(task_id) = self.choose_task() else {
                self.queue.executor.register(context.waker());
                return Poll::Pending;
            };
            if let Err(message) = self.poll_task(task_id, time_ms) {
                return Poll::Ready(message);
            }
        }
        Poll::Ready(format!("tasks were polled {MAX_POLLS_PER_INSTANT} times at one instant"))
    }

    /// Drops every task, including those that destructors spawn.
    pub(super) fn drop_tasks(&self) {
        loop {
            let tasks = std::mem::take(&mut self.state.lock().tasks);
            if tasks.is_empty() {
                return;
            }
        }
    }

    fn choose_task(&self) -> Option<u64> {
        let mut state = self.state.lock();
        let mut woken = self.queue.task_ids.lock();
        woken.sort_unstable();
        state.runnable.append(&mut woken);
        let count = state.runnable.len();
        (count > 0).then(|| state.runnable.swap_remove(self.random.sample_index(count)))
    }

    fn poll_task(self: &Arc<Self>, task_id: u64, time_ms: u64) -> Result<(), String> {
        let Some((process, mut future, waker)) = self.take_future(task_id, time_ms) else {
            return Ok(());
        };
        let _span = tracing::info_span!("task", time_ms, process = process.0).entered();
        let poll_future = || future.as_mut().poll(&mut Context::from_waker(&waker));
        let poll = catch_unwind(AssertUnwindSafe(poll_future)).map_err(|panic| {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied()).unwrap_or_default();
            format!("process {} panicked: {text}", process.0)
        })?;
        let mut state = self.state.lock();
        match state.tasks.get_mut(&task_id) {
            Some(task) if poll.is_pending() => task.future = Some(future),
            _ => drop(state.tasks.remove(&task_id)),
        }
        Ok(())
    }

    /// Returns the task's future if it may run now.
    fn take_future(
        self: &Arc<Self>,
        task_id: u64,
        time_ms: u64,
    ) -> Option<(ProcessId, BoxFuture<'static, ()>, Waker)> {
        let mut guard = self.state.lock();
        let state = &mut *guard;
        let task = state.tasks.get_mut(&task_id)?;
        task.waker.is_queued.store(false, Relaxed);
        match state.processes[task.process.0] {
            ProcessState::Crashed => {
                let task = state.tasks.remove(&task_id);
                // Destructors may spawn tasks.
                drop((guard, task));
                None
            }
            ProcessState::Paused => None,
            ProcessState::Running if task.is_stalled => None,
            ProcessState::Running
                if task.process != ProcessId::ENVIRONMENT
                    && self.random.sample_bool(state.stall_probability) =>
            {
                task.is_stalled = true;
                drop(guard);
                self.spawn(ProcessId::ENVIRONMENT, Box::pin(self.clone().end_stall(task_id)));
                None
            }
            ProcessState::Running => {
                let step = (task_id << 32 ^ time_ms).to_le_bytes();
                state.schedule_hash =
                    xxhash_rust::xxh3::xxh3_64_with_seed(&step, state.schedule_hash);
                Some((task.process, task.future.take()?, task.waker.clone().into()))
            }
        }
    }

    /// A stall stands for a descheduled worker thread: the process's other tasks continue.
    async fn end_stall(self: Arc<Self>, task_id: u64) {
        sleep(self.random.sample_duration(1..=400)).await;
        if let Some(task) = self.state.lock().tasks.get_mut(&task_id) {
            task.is_stalled = false;
            task.waker.wake_by_ref();
        }
    }
}
