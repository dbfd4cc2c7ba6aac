//! The threads of a server's committers and of the peer connections that feed them.
//!
//! A committer works for every server. On the threads of HTTP, the requests of this one server
//! could take its time, even if they are only parsed and refused.

use std::io;

use tokio::runtime::{Builder, Handle, Runtime};
use zograph_commit::ThreadPools;

/// A tokio runtime that may be dropped inside another.
pub(crate) struct CommitPool {
    handle: Handle,
    runtime: Option<Runtime>,
}

impl CommitPool {
    /// Starts as many threads as the calling task's runtime has.
    pub(crate) fn start() -> io::Result<Self> {
        let runtime = Builder::new_multi_thread()
            .worker_threads(Handle::current().metrics().num_workers())
            .thread_name("commit")
            .enable_all()
            .build()?;
        Ok(Self { handle: runtime.handle().clone(), runtime: Some(runtime) })
    }

    pub(crate) fn get_handle(&self) -> Handle {
        self.handle.clone()
    }

    /// This pool for commits, and the calling task's runtime for reads.
    pub(crate) fn get_thread_pools(&self) -> ThreadPools {
        ThreadPools {
            commits: zograph_store::Runtime::from_handle(self.get_handle()),
            reads: zograph_store::Runtime::from_handle(Handle::current()),
        }
    }
}

impl Drop for CommitPool {
    fn drop(&mut self) {
        if let Some(runtime) = self.runtime.take() {
            runtime.shutdown_background();
        }
    }
}
