//! The threads of a server's committers and of the peer connections that feed them.
//!
//! A committer works for every server. On the threads of HTTP, the requests of this one server
//! could take its time, even if they are only parsed and refused. Heavy evaluations have a third
//! set of threads, so that the operating system preempts them for both others.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use zograph_commit::ThreadPools;

/// A tokio runtime that may be dropped inside another.
struct Pool {
    handle: Handle,
    runtime: Option<Runtime>,
}

pub(crate) struct CommitPool {
    commits: Pool,
    evaluations: Pool,
}

impl Pool {
    /// Starts as many threads as the calling task's runtime has.
    fn start(thread_name: &str) -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(Handle::current().metrics().num_workers())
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
    pub(crate) fn start() -> io::Result<Self> {
        Ok(Self { commits: Pool::start("commit")?, evaluations: Pool::start("evaluation")? })
    }

    pub(crate) fn get_handle(&self) -> Handle {
        self.commits.handle.clone()
    }

    /// These pools, and the calling task's runtime for reads.
    pub(crate) fn get_thread_pools(&self) -> ThreadPools {
        ThreadPools {
            commits: zograph_store::Runtime::from_handle(self.get_handle()),
            reads: zograph_store::Runtime::from_handle(Handle::current()),
            evaluations: zograph_store::Runtime::from_handle(self.evaluations.handle.clone()),
            thread_count: self.evaluations.handle.metrics().num_workers(),
        }
    }
}
