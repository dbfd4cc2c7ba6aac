//! One run: its processes, virtual time, and the findings so far.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;
use zograph_store::{Host, Runtime, SeededHost};

use super::cpu::ThreadPool;
use super::executor::{Executor, ProcessState};
use super::{ProcessId, Random, Work};

/// A run that lasts longer than this in virtual time is stuck.
const RUN_TIMEOUT: Duration = Duration::from_secs(3 * 86_400);

/// What one run found.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    /// The broken promises and invariants.
    pub violations: Vec<String>,
    /// How often each fault, outcome and protocol event occurred.
    pub event_counts: BTreeMap<String, u64>,
    /// A hash of which task ran at which time.
    pub schedule_hash: u64,
}

/// A handle to the current run. Cheap to clone.
#[derive(Clone)]
pub struct Simulator {
    pub(super) executor: Arc<Executor>,
    random: Random,
    report: Arc<Mutex<Report>>,
    clock_offsets_ms: Arc<Mutex<BTreeMap<ProcessId, i64>>>,
    /// When each process was last resumed, or `u64::MAX` while it is paused.
    resume_times_ms: Arc<Mutex<BTreeMap<ProcessId, u64>>>,
}

struct ProcessHost {
    simulator: Simulator,
    process: ProcessId,
    /// `None` stands for the pool of the calling task.
    pool: Option<ThreadPool>,
}

/// Runs `scenario` in virtual time. The report depends only on `seed` and the code.
pub fn simulate<F>(seed: u64, scenario: impl FnOnce(Simulator) -> F) -> Report
where
    F: Future<Output = ()> + Send + 'static,
{
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let runtime = runtime.unwrap_or_else(|error| panic!("cannot create a tokio runtime: {error}"));
    // Tokio's budget would make a task's progress depend on the tasks polled before it.
    runtime.block_on(tokio::task::unconstrained(async {
        let random = Random::new(seed);
        let executor = Executor::new(random.clone());
        let simulator = Simulator {
            executor: executor.clone(),
            random,
            report: Arc::default(),
            clock_offsets_ms: Arc::default(),
            resume_times_ms: Arc::default(),
        };
        let completion = simulator.spawn(ProcessId::ENVIRONMENT, scenario(simulator.clone()));
        tokio::select! {
            biased;
            failure = poll_fn(|context| executor.poll_tasks(context)) => {
                simulator.report_violation(failure);
            }
            _ = completion => {}
            () = sleep(RUN_TIMEOUT) => {
                simulator.report_violation(format!("the run did not end within {RUN_TIMEOUT:?}"));
            }
        }
        executor.drop_tasks();
        Report {
            schedule_hash: executor.get_schedule_hash(),
            ..std::mem::take(&mut *simulator.report.lock())
        }
    }))
}

impl Simulator {
    /// The run's generator.
    pub fn random(&self) -> &Random {
        &self.random
    }

    /// Returns the virtual time since the start of the run.
    pub fn get_time_ms(&self) -> u64 {
        self.executor.get_time_ms()
    }

    /// Returns the true Unix time, which the store uses.
    pub fn read_clock_ms(&self) -> u64 {
        SeededHost::START_MS + self.get_time_ms()
    }

    /// Fails the run, which continues.
    pub fn report_violation(&self, message: String) {
        tracing::error!("{message}");
        self.report.lock().violations.push(message);
    }

    /// Adds `count` occurrences of the event `name` to the report.
    pub fn count_events(&self, name: impl Into<String>, count: u64) {
        if count > 0 {
            *self.report.lock().event_counts.entry(name.into()).or_default() += count;
        }
    }

    /// Runs `future` in `process`. The receiver fails if the process crashes first, and dropping
    /// it does not cancel the task.
    pub fn spawn<T: Send + 'static>(
        &self,
        process: ProcessId,
        future: impl Future<Output = T> + Send + 'static,
    ) -> oneshot::Receiver<T> {
        let (sender, receiver) = oneshot::channel();
        let task = async move { drop(sender.send(future.await)) };
        self.spawn_in_pool(process, ThreadPool::Requests, task);
        receiver
    }

    pub(super) fn spawn_in_pool(
        &self,
        process: ProcessId,
        pool: ThreadPool,
        task: impl Future<Output = ()> + Send + 'static,
    ) {
        self.executor.spawn(process, Some(pool), Box::pin(task));
    }

    /// Occupies the calling task's thread for as long as `work` on `byte_count` bytes takes. It has
    /// no effect in a process without [`Hardware`](super::Hardware).
    pub fn charge_work(&self, work: Work, byte_count: usize) {
        self.executor.charge_time(work.compute_cost(byte_count));
    }

    /// Returns the CPU time that `process` has used.
    pub fn get_cpu_time(&self, process: ProcessId) -> Duration {
        self.executor.get_cpu_time(process)
    }

    /// Runs `future` outside every server.
    pub fn spawn_detached(&self, future: impl Future<Output = ()> + Send + 'static) {
        self.spawn_in_pool(ProcessId::ENVIRONMENT, ThreadPool::Requests, future);
    }

    /// Stops `process` for good, before any of its tasks runs again.
    pub fn crash_process(&self, process: ProcessId) {
        tracing::info!(?process, "crash");
        self.executor.set_process_state(process, ProcessState::Crashed);
    }

    /// Pauses or resumes `process`. Its clocks keep running, as under `SIGSTOP`.
    pub fn set_paused(&self, process: ProcessId, is_paused: bool) {
        tracing::info!(?process, is_paused, "pause");
        let state = if is_paused { ProcessState::Paused } else { ProcessState::Running };
        self.executor.set_process_state(process, state);
        let resume_time_ms = if is_paused { u64::MAX } else { self.get_time_ms() };
        self.resume_times_ms.lock().insert(process, resume_time_ms);
    }

    /// Returns whether `process` was paused at any time from `time_ms` on.
    pub fn was_paused_since(&self, process: ProcessId, time_ms: u64) -> bool {
        self.resume_times_ms.lock().get(&process).is_some_and(|&resumed_ms| resumed_ms >= time_ms)
    }

    /// Returns whether `process` has crashed.
    pub fn has_crashed(&self, process: ProcessId) -> bool {
        self.executor.get_process_state(process) == ProcessState::Crashed
    }

    /// Sets the error of the wall clock of `process`.
    pub fn set_clock_offset(&self, process: ProcessId, offset_ms: i64) {
        self.clock_offsets_ms.lock().insert(process, offset_ms);
    }

    /// Sets the probability that a runnable task of a server is delayed by up to 400 ms.
    pub fn set_stall_probability(&self, probability: f64) {
        self.executor.set_stall_probability(probability);
    }

    pub(super) fn create_process(&self) -> (ProcessId, Runtime) {
        let process = self.executor.create_process();
        (process, self.create_runtime(process, None))
    }

    pub(super) fn create_runtime(&self, process: ProcessId, pool: Option<ThreadPool>) -> Runtime {
        Runtime::new(Arc::new(ProcessHost { simulator: self.clone(), process, pool }))
    }
}

impl Host for ProcessHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        self.simulator.executor.spawn(self.process, self.pool, task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(Box::pin(async move { work() }));
    }

    fn read_wall_clock_ms(&self) -> u64 {
        let offset_ms = self.simulator.clock_offsets_ms.lock().get(&self.process).copied();
        self.simulator.read_clock_ms().saturating_add_signed(offset_ms.unwrap_or(0))
    }

    fn generate_u64(&self) -> u64 {
        self.simulator.random.generate_u64()
    }
}
