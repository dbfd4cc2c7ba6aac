//! The sources of nondeterminism: tasks, blocking work, the wall clock and randomness.

use std::future::Future;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{SystemTime, UNIX_EPOCH};

use futures::FutureExt;
use futures::future::{AbortHandle, Abortable, BoxFuture};
use parking_lot::Mutex;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{Rng, SeedableRng};
use tokio::runtime::Handle;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::{Phase, WorkContext, wait_in_phase};

/// The environment of one process. The simulator supplies its own.
pub trait Host: Send + Sync + 'static {
    /// Runs `task` in the background.
    fn spawn(&self, task: BoxFuture<'static, ()>);
    /// Runs `work` where it does not delay other tasks.
    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>);
    /// Returns this machine's Unix time in milliseconds. It may be wrong and may step back.
    fn read_wall_clock_ms(&self) -> u64;
    /// Returns a uniformly distributed random number.
    fn generate_u64(&self) -> u64;
}

/// Spawns on the given tokio runtime, or on that of the calling task.
struct SystemHost(Option<Handle>);

#[allow(clippy::disallowed_methods, reason = "this is the implementation behind `Runtime`")]
impl Host for SystemHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        match &self.0 {
            Some(handle) => handle.spawn(task),
            None => tokio::spawn(task),
        };
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        match &self.0 {
            Some(handle) => handle.spawn_blocking(work),
            None => tokio::task::spawn_blocking(work),
        };
    }

    fn read_wall_clock_ms(&self) -> u64 {
        convert_to_unix_ms(SystemTime::now())
    }

    fn generate_u64(&self) -> u64 {
        rand::random()
    }
}

pub(crate) fn convert_to_unix_ms(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |elapsed| elapsed.as_millis() as u64)
}

/// A deterministic [`Host`] for tests on a current-thread tokio runtime.
///
/// Its wall clock starts at a fixed date and follows tokio's clock, which a test can pause.
/// Blocking work runs inline, so it must not wait for another task.
pub struct SeededHost {
    generator: Mutex<Xoshiro256PlusPlus>,
    start: Instant,
}

impl SeededHost {
    /// The wall clock at creation.
    pub const START_MS: u64 = 1_800_000_000_000;

    /// Creates a host whose random numbers depend on `seed` alone.
    pub fn new(seed: u64) -> Self {
        let generator = Mutex::new(Xoshiro256PlusPlus::seed_from_u64(seed));
        Self { generator, start: Instant::now() }
    }
}

impl Host for SeededHost {
    fn spawn(&self, task: BoxFuture<'static, ()>) {
        SystemHost(None).spawn(task);
    }

    fn spawn_blocking(&self, work: Box<dyn FnOnce() + Send>) {
        work();
    }

    fn read_wall_clock_ms(&self) -> u64 {
        Self::START_MS + self.start.elapsed().as_millis() as u64
    }

    fn generate_u64(&self) -> u64 {
        self.generator.lock().next_u64()
    }
}

/// A shared handle to a [`Host`].
#[derive(Clone)]
pub struct Runtime {
    host: Arc<dyn Host>,
}

impl Runtime {
    /// Creates a runtime on `host`.
    pub fn new(host: Arc<dyn Host>) -> Self {
        Self { host }
    }

    /// Uses the caller's tokio runtime, the system clock and a cryptographic random generator.
    pub fn system() -> Self {
        Self::new(Arc::new(SystemHost(None)))
    }

    /// Like [`system`](Self::system), but runs its tasks on the tokio runtime of `handle`.
    pub fn from_handle(handle: Handle) -> Self {
        Self::new(Arc::new(SystemHost(Some(handle))))
    }

    /// Creates a runtime on a [`SeededHost`].
    pub fn seeded(seed: u64) -> Self {
        Self::new(Arc::new(SeededHost::new(seed)))
    }

    /// Returns this machine's Unix time in milliseconds. It may be wrong and may step back.
    pub fn read_wall_clock_ms(&self) -> u64 {
        self.host.read_wall_clock_ms()
    }

    /// Returns a uniformly distributed random number.
    pub fn generate_u64(&self) -> u64 {
        self.host.generate_u64()
    }

    /// Returns a random number with enough bits to serve as a unique ID.
    pub fn generate_u128(&self) -> u128 {
        u128::from(self.generate_u64()) << 64 | u128::from(self.generate_u64())
    }

    /// Runs `future` in the background until it completes or the returned [`Task`] is dropped.
    /// It has the priority and the client of the calling task.
    pub fn spawn<F>(&self, future: F) -> Task<F::Output>
    where
        F: Future + Send + 'static,
        F::Output: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        let (abort_handle, registration) = AbortHandle::new_pair();
        let future = WorkContext::inherit_current().run(future);
        let guarded = Abortable::new(AssertUnwindSafe(future).catch_unwind(), registration);
        self.host.spawn(Box::pin(guarded.map(|outcome| {
            if let Ok(result) = outcome
                && let Err(Err(panic)) = sender.send(result)
            {
                // The task is detached, so only the host can observe the panic.
                resume_unwind(panic);
            }
        })));
        Task { receiver: Some(receiver), abort_handle: Some(abort_handle) }
    }

    /// Runs CPU-bound or blocking `work` off the async threads. Once started, it always completes.
    pub async fn run_blocking<T, F>(&self, work: F) -> T
    where
        F: FnOnce() -> T + Send + 'static,
        T: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        self.host.spawn_blocking(Box::new(move || {
            // The caller may have been cancelled, and then nothing needs the result.
            let _ = sender.send(catch_unwind(AssertUnwindSafe(work)));
        }));
        wait_in_phase(Phase::Evaluation, Task { receiver: Some(receiver), abort_handle: None })
            .await
    }
}

/// A background task. Dropping it aborts the task, and awaiting it resumes the task's panic.
///
/// If the host discards the task, as it does when it shuts down, the awaiter never completes.
#[must_use = "dropping a Task aborts it: await it, keep it or call detach"]
pub struct Task<T> {
    receiver: Option<oneshot::Receiver<std::thread::Result<T>>>,
    abort_handle: Option<AbortHandle>,
}

impl<T> Task<T> {
    /// Lets the task run to completion without an owner.
    pub fn detach(mut self) {
        self.abort_handle = None;
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        let Some(receiver) = &mut self.receiver else { return Poll::Pending };
        let outcome = ready!(receiver.poll_unpin(context));
        self.receiver = None;
        match outcome {
            Ok(Ok(value)) => Poll::Ready(value),
            Ok(Err(panic)) => resume_unwind(panic),
            Err(_) => Poll::Pending,
        }
    }
}

impl<T> Drop for Task<T> {
    fn drop(&mut self) {
        if let Some(abort_handle) = &self.abort_handle {
            abort_handle.abort();
        }
    }
}
