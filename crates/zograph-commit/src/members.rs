//! A node as a member of the cluster.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use zograph_cluster::{Member, PEER_PROTOCOL, Peer, Priority, Service, WorkContext};

use crate::{Node, Result};

/// A member that takes longer is listed without its cache use.
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

/// Asks a member for the bytes in its caches.
struct ReadCacheUse;

impl Service for ReadCacheUse {
    const ID: u8 = 1;
    type Request = ();
    type Response = Option<u64>;
}

/// A listed member, and what it reports now.
#[derive(Clone, Debug)]
pub struct MemberStatus {
    /// What it said about itself when it joined.
    pub member: Member,
    /// `None` if it does not answer this process.
    pub cache_used_bytes: Option<u64>,
}

impl Node {
    /// Makes this process a member in `zone`, until [`shut_down`](Self::shut_down). It does nothing
    /// in a process without an address. A failure is repaired while the process is in use.
    pub async fn join_cluster(&self, zone: Option<String>) {
        let Some(address) = self.options().address.clone() else { return };
        let context = Arc::downgrade(&self.context);
        self.cluster().set_handler::<ReadCacheUse, _>(move |()| {
            let statistics = context.upgrade().map(|it| it.tables.get_cache_statistics());
            std::future::ready(statistics.map(|it| it.used_bytes))
        });
        let member = Member {
            address,
            process_id: self.context.nonce,
            zone,
            release: env!("CARGO_PKG_VERSION").to_owned(),
            protocol: PEER_PROTOCOL,
            cache_bytes: self.options().cache_bytes,
        };
        self.cluster().join(member).await;
    }

    /// Reads the member list, and asks each member for its status.
    pub async fn list_members(&self) -> Result<Vec<MemberStatus>> {
        let peers = self.cluster().read_members().await?;
        let context = WorkContext::new(Priority::Read, STATUS_TIMEOUT);
        let read_status = |peer: Arc<Peer>| async move {
            let response = self.cluster().call::<ReadCacheUse>(&peer, context, &()).await;
            MemberStatus {
                member: peer.member().clone(),
                cache_used_bytes: response.ok().flatten(),
            }
        };
        Ok(join_all(peers.into_iter().map(read_status)).await)
    }
}
