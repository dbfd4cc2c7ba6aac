//! Moves the role away from a committer whose swaps succeed while its other store requests fail.
//!
//! Its head advances, so no other process sees a failure. The fault may be its own, so it passes the
//! role on, and for some time takes it only if no other process does.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use zograph_store::boxed_future;

use super::Router;
use super::claim::MAX_CANDIDATE_COUNT;
use super::rule::STALL_TIMEOUT;
use crate::Lane;
use crate::committer::Committer;
use crate::heads::POLL_INTERVAL;
use crate::peer::{PeerRequest, PeerResponse};

/// A process avoids the role for this long after a fault. That also bounds how often the role moves if
/// all processes have the fault.
const AVOIDANCE_PERIOD: Duration = Duration::from_secs(30);

/// How long a committer without replicas waits for a request of another process, which can then claim the role.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(5);

impl Router {
    /// Whether this process refuses offers of the role, and claims a vacant one after the others.
    pub(crate) fn has_recent_store_fault(&self) -> bool {
        self.succession.store_fault_time.lock().is_some_and(|it| it.elapsed() < AVOIDANCE_PERIOD)
    }

    /// Tries to pass the role on after each fault of the store that `committer` reports. Never returns.
    pub(super) async fn transfer_stalled_role(&self, committer: &Committer) {
        committer.follows_store_fault.store(self.has_recent_store_fault(), Relaxed);
        loop {
            committer.store_faults.notified().await;
            *self.succession.store_fault_time.lock() = Some(Instant::now());
            let mut replicas = self.scope.list_responsive_replicas(MAX_CANDIDATE_COUNT);
            replicas.retain(|replica| !replica.is_local());
            // A fixed choice could be a replica that always refuses.
            let index = self.scope.runtime().generate_u64() as usize % replicas.len().max(1);
            match replicas.get(index) {
                Some(replica) => {
                    _ = self.request_takeover(committer, &replica.member().address).await
                }
                None => release_contended_role(committer).await,
            }
        }
    }

    /// Asks the replica at `address` to replace `committer`, unless the store fails that replica too.
    #[boxed_future]
    async fn request_takeover(&self, committer: &Committer, address: &str) -> Option<()> {
        let get_head =
            || self.heads.get_latest().filter(|it| it.head.is_held_by(committer.get_epoch()));
        let call_replica = async |request| {
            let stored = get_head()?;
            let call = self.peers.call_peer(address, Lane::Commits, &stored.head, request);
            timeout(STALL_TIMEOUT, call).await.ok()?.ok()
        };
        let offer_role = async || {
            let stored = get_head()?;
            let (bytes, etag) = (stored.bytes.clone(), stored.etag.clone());
            // The new committer announces its head.
            call_replica(PeerRequest::ClaimRole { bytes, etag }).await
        };
        let PeerResponse::StoreSequence(_) = call_replica(PeerRequest::CheckFiles).await? else {
            return None;
        };
        let PeerResponse::Head(Some((bytes, etag))) = offer_role().await? else { return None };
        self.heads.observe_head_object(bytes, etag, 0).ok()?;
        get_head()?;
        // The replica has lost to a swap of this committer, such as the one that publishes the refusal.
        committer.set_swaps_paused(true);
        sleep((self.scope.estimate_put_latency() * 2).min(POLL_INTERVAL)).await;
        let response = offer_role().await;
        committer.set_swaps_paused(false);
        response.map(drop)
    }
}

async fn release_contended_role(committer: &Committer) {
    let start = Instant::now();
    while start.elapsed() < CONTENTION_TIMEOUT {
        if committer.is_contended() {
            return committer.begin_release();
        }
        sleep(POLL_INTERVAL).await;
    }
}
