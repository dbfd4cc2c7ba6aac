//! Faults of single server processes and of their network links, and events of the whole cluster.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use zograph_emulator::Faults;

use crate::cluster::{Cluster, Link, LinkState};

const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const ROLLING_RESTART_STEP_COUNT: usize = 10;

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

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum ClusterEvent {
    /// New processes replace the servers, a tenth at a time.
    RollingRestart,
    /// The number of servers doubles, and then halves.
    Resize,
    /// SIGKILL for all servers, then new processes at once.
    RestartAll,
    /// The store refuses 30% of the requests, and delays 60% by 1 to 5 s.
    Brownout,
}

impl ClusterEvent {
    /// Returns when the event has ended. All but `RestartAll` take at least `duration`.
    pub(crate) async fn inject(self, cluster: &Cluster, duration: Duration) -> Result<()> {
        let server_count = cluster.get_server_count();
        match self {
            Self::RollingRestart => {
                let server_indexes = Vec::from_iter(0..server_count);
                let steps =
                    server_indexes.chunks(server_count.div_ceil(ROLLING_RESTART_STEP_COUNT));
                let step_duration = duration / steps.len() as u32;
                for step in steps {
                    let end = Instant::now() + step_duration;
                    try_join_all(step.iter().map(|index| cluster.replace_server(*index))).await?;
                    tokio::time::sleep_until(end.into()).await;
                }
                Ok(())
            }
            Self::Resize => {
                cluster.set_server_count(2 * server_count).await?;
                tokio::time::sleep(duration).await;
                cluster.set_server_count(server_count).await
            }
            Self::RestartAll => cluster.restart_all_servers().await,
            Self::Brownout => {
                let faults = Faults {
                    seed: rand::random(),
                    stall: 0.6,
                    slow_down_burst: 0.3,
                    burst_duration_ms: 0,
                    ..Faults::default()
                };
                cluster.store.set_faults(faults).await?;
                tokio::time::sleep(duration).await;
                cluster.store.set_faults(Faults::default()).await
            }
        }
    }
}
