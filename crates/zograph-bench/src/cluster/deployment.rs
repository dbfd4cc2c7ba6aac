//! Planned changes of the set of servers. Like a load balancer with health checks, clients send
//! to a server only after it is ready, and stop before it gets SIGTERM.

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::Ordering;

use anyhow::Result;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};

use super::{Cluster, START_CONCURRENCY, Server};

impl Cluster {
    /// Makes `path` the executable of the servers that start from now on.
    pub(crate) fn set_executable(&self, path: &Path) {
        *self.replacement_executable.lock() = Some(path.to_owned());
    }

    /// Starts a new process for a server, and then stops the previous one.
    pub(crate) async fn replace_server(&self, server_index: usize) -> Result<()> {
        let server = self.start_server(server_index).await?;
        let previous = std::mem::replace(&mut *self.server_slots[server_index].write(), server);
        self.retire_server(previous).await
    }

    /// Starts or stops servers until there are `count`, at most twice the initial number.
    pub(crate) async fn set_server_count(&self, count: usize) -> Result<()> {
        let previous_count = self.get_server_count();
        self.restart_servers(previous_count..count).await?;
        self.server_count.store(count, Ordering::Relaxed);
        let remove_server = |index: usize| {
            let mut slot = self.server_slots[index].write();
            // A client may have chosen this server already, so its URL remains.
            let placeholder = Server { url: slot.url.clone(), ..Server::default() };
            self.retire_server(std::mem::replace(&mut slot, placeholder))
        };
        try_join_all((count..previous_count).map(remove_server)).await?;
        Ok(())
    }

    pub(super) async fn restart_servers(&self, server_indexes: Range<usize>) -> Result<()> {
        stream::iter(server_indexes)
            .map(|index| self.restart_server(index))
            .buffer_unordered(START_CONCURRENCY)
            .try_collect()
            .await
    }

    async fn retire_server(&self, mut server: Server) -> Result<()> {
        self.record_unexpected_exit(&mut server);
        let Some(process) = server.process.take() else { return Ok(()) };
        self.retired_usage.lock().extend(process.read_usage());
        process.stop().await
    }
}
