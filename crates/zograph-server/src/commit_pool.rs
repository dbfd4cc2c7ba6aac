//! The threads of a server's committers and of the peer connections that feed them.
//!
//! A committer works for every server. On the threads of HTTP, the requests of this one server
//! could take its time, even if they are only parsed and refused. Heavy evaluations have a third
//! set of threads, so that the operating system preempts them for both others. So do publishers and
//! heartbeats, because a committer whose backlog delays them is replaced by a colder one.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use zograph_commit::ThreadPools;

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
        let runtime = Builder::new_multi_thread()
            .worker_threads(thread_count)
            .thread_name(thread_name)
            .enable_all()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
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
