//! Faults of single server processes and of their network links.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

use crate::cluster::{Cluster, Link, LinkState};

const RESTART_TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum ServerFault {
    /// SIGTERM, then a new process.
    Exit,
    /// SIGKILL, then a new process.
    Kill,
    /// SIGSTOP, then SIGCONT.
    Pause,
    /// Other servers cannot reach it.
    PartitionPeers,
    /// It cannot reach the store.
    PartitionStore,
    /// Both partitions at once.
    Isolate,
    /// The store applies its requests, and the responses arrive after the fault.
    DelayStoreResponses,
    /// The store applies its requests, and closes the connection instead of responding.
    DropStoreResponses,
    /// Other servers' requests reach it, and its responses are lost.
    DropPeerResponses,
    /// Clients' requests reach it, and its responses are lost.
    DropClientResponses,
    /// Clients' requests are queued, and reach it after the fault.
    DelayClientRequests,
}

impl ServerFault {
    /// Returns the links that the fault affects, which need proxies, and their state.
    pub(crate) fn get_link_failure(self) -> (&'static [Link], LinkState) {
        match self {
            Self::Exit | Self::Kill | Self::Pause => (&[], LinkState::Open),
            Self::PartitionPeers => (&[Link::FromPeers], LinkState::Partitioned),
            Self::PartitionStore => (&[Link::ToStore], LinkState::Partitioned),
            Self::Isolate => (&[Link::FromPeers, Link::ToStore], LinkState::Partitioned),
            Self::DelayStoreResponses => (&[Link::ToStore], LinkState::DelayingResponses),
            Self::DropStoreResponses => (&[Link::ToStore], LinkState::DroppingResponses),
            Self::DropPeerResponses => (&[Link::FromPeers], LinkState::DroppingResponses),
            Self::DropClientResponses => (&[Link::FromClients], LinkState::DroppingResponses),
            Self::DelayClientRequests => (&[Link::FromClients], LinkState::Partitioned),
        }
    }

    /// Applies the fault to one server for `duration`, then repairs it.
    pub(crate) async fn inject(
        self,
        cluster: &Cluster,
        server_index: usize,
        duration: Duration,
    ) -> Result<()> {
        let (links, state) = self.get_link_failure();
        let set_links = |state| {
            links.iter().for_each(|link| cluster.set_link_state(server_index, *link, state))
        };
        match self {
            Self::Exit => cluster.terminate_server(server_index),
            Self::Kill => cluster.kill_server(server_index),
            Self::Pause => cluster.set_paused(server_index, true),
            _ => set_links(state),
        }
        tokio::time::sleep(duration).await;
        match self {
            Self::Exit | Self::Kill => {
                // A server may refuse to start while another fault makes the store fail.
                let deadline = Instant::now() + RESTART_TIMEOUT;
                while let Err(error) = cluster.restart_server(server_index).await {
                    ensure!(Instant::now() < deadline, "cannot restart a server: {error:#}");
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            }
            Self::Pause => cluster.set_paused(server_index, false),
            _ => set_links(LinkState::Open),
        }
        Ok(())
    }
}
