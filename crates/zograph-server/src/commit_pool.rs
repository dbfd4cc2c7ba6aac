//! The threads of a server's committers and of the peer connections that feed them.
//!
//! A committer works for every server. On the threads of HTTP, the requests of this one server
//! could take its time, even if they are only parsed and refused. Heavy evaluations have a third
//! set of threads, so that the operating system preempts them for both others. So do publishers and
//! heartbeats, because a committer whose backlog delays them is replaced by a colder one.

use std::io;
use std::time::Duration;

use tokio::runtime::{Builder, Handle, Runtime};
use zograph_commit::ThreadPools;

/// A thread keeps its stack and its partly used pages of the allocator, about 2 MiB that nothing
/// reserves. So the blocking threads of a burst must end with it.
const IDLE_THREAD_TIMEOUT: Duration = Duration::from_millis(100);

/// Returns the builder of a tokio runtime with `thread_count` workers that suits a server.
pub fn create_runtime_builder(thread_count: usize) -> Builder {
    let mut builder = Builder::new_multi_thread();
    builder.worker_threads(thread_count).thread_keep_alive(IDLE_THREAD_TIMEOUT).enable_all();
    builder
}

/// A tokio runtime that may be dropped inside another.
struct Pool {
    handle: Handle,
    runtime: Option<Runtime>,
}

pub(crate) struct CommitPool {
    control: Pool,
    commits: Pool,
    evaluations: Pool,
}

impl Pool {
    fn start(thread_name: &str, thread_count: usize) -> io::Result<Self> {
        let runtime = create_runtime_builder(thread_count).thread_name(thread_name).build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            // `shutdown_background` would detach threads while they end, which can crash in glibc.
            std::thread::spawn(move || drop(runtime));
        }
    }
}

impl CommitPool {
    /// Sizes the pools by the threads of the calling task's runtime.
    pub(crate) fn start() -> io::Result<Self> {
        let thread_count = Handle::current().metrics().num_workers();
        Ok(Self {
            control: Pool::start("control", thread_count)?,
            commits: Pool::start("commit", thread_count)?,
            evaluations: Pool::start("evaluation", thread_count)?,
        })
    }

    pub(crate) fn get_control_handle(&self) -> Handle {
        self.control.handle.clone()
    }

    pub(crate) fn get_handle(&self) -> Handle {
        self.commits.handle.clone()
    }

    /// These pools, and the calling task's runtime for reads.
    pub(crate) fn get_thread_pools(&self) -> ThreadPools {
        ThreadPools {
            control: zograph_store::Runtime::from_handle(self.get_control_handle()),
            commits: zograph_store::Runtime::from_handle(self.get_handle()),
            reads: zograph_store::Runtime::from_handle(Handle::current()),
            evaluations: zograph_store::Runtime::from_handle(self.evaluations.handle.clone()),
            thread_count: self.evaluations.handle.metrics().num_workers(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, Barrier, mpsc};

    use super::*;

    #[test]
    fn blocking_threads_end_with_their_burst() {
        const THREAD_COUNT: usize = 8;
        let (sender, receiver) = mpsc::channel();
        let mut builder = create_runtime_builder(1);
        let runtime =
            builder.on_thread_stop(move || sender.send(()).unwrap_or(())).build().unwrap();
        let barrier = Arc::new(Barrier::new(THREAD_COUNT + 1));
        for _ in 0..THREAD_COUNT {
            let barrier = barrier.clone();
            runtime.spawn_blocking(move || barrier.wait());
        }
        barrier.wait();
        for _ in 0..THREAD_COUNT {
            // The default of tokio is 10 s.
            receiver.recv_timeout(Duration::from_secs(9)).expect("an idle thread is still running");
        }
    }
}
