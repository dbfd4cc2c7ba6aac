//! Gives a role that needs a holder to the best replica that answers, or else to this process.

use std::sync::Arc;

use tokio::time::{Instant, sleep, timeout};
use zograph_cluster::Peer;
use zograph_store::boxed_future;

use super::Router;
use super::rule::STALL_TIMEOUT;
use crate::context::Health;
use crate::format::{Head, Role, StoredHead};
use crate::peer::{BASE_TIMEOUT, HEARTBEAT_INTERVAL, PeerRequest, PeerResponse};
use crate::{Lane, Result};

/// Members that have exited refuse at once, so many of them cost little.
pub(super) const MAX_CANDIDATE_COUNT: usize = 8;

impl Router {
    /// Waits until the role that is vacant in `vacant` has a holder, or the better ranks have had
    /// their time.
    pub(in crate::routing) async fn wait_for_turn(self: &Arc<Self>, vacant: &Head) {
        let start = Instant::now();
        let wait_for_rank = async {
            while start.elapsed() < self.get_rank_delay(vacant.epoch) {
                sleep(HEARTBEAT_INTERVAL / 4).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_rank => {}
            () = self.wait_for_claim(vacant.sequence) => {}
        }
    }

    /// Tries to replace `stored` by the first head of an epoch. On success the role has a new holder
    /// or the head has advanced.
    pub(in crate::routing) async fn assign_role(
        self: &Arc<Self>,
        stored: Arc<StoredHead>,
    ) -> Result<()> {
        if !self.is_successor() {
            tokio::select! {
                biased;
                _ = self.heads.wait_for_next_head(stored.head.sequence) => {}
                () = self.offer_role(&stored) => {}
            }
        }
        match self.heads.has_advanced(stored.head.sequence) {
            true => Ok(()),
            false => self.acquire_role(Some(stored)).await,
        }
    }

    /// Asks the replicas that rank before this process to replace `stored`. Concurrent calls share that.
    #[boxed_future]
    async fn offer_role(&self, stored: &StoredHead) {
        let head = &stored.head;
        let mut offered_sequence = self.succession.offered_sequence.lock().await;
        if *offered_sequence >= head.sequence {
            return;
        }
        let (cluster, start) = (&self.scope.context.cluster, Instant::now());
        for address in self.list_candidates(head) {
            if start.elapsed() >= BASE_TIMEOUT * 2 {
                break;
            }
            let call = |request| self.peers.call_peer(&address, Lane::Commits, head, request);
            // The ping finds a failed replica sooner than the claim's timeout would.
            if !matches!(timeout(BASE_TIMEOUT, call(PeerRequest::Ping)).await, Ok(Ok(_))) {
                cluster.find_peer(&address).inspect(|peer| cluster.start_probe(peer));
                continue;
            }
            let (bytes, etag) = (stored.bytes.clone(), stored.etag.clone());
            let claim = timeout(STALL_TIMEOUT, call(PeerRequest::ClaimRole { bytes, etag }));
            match claim.await {
                Ok(Ok(PeerResponse::Head(Some((bytes, etag))))) => {
                    // Damage reaches the waiters through the head tracker.
                    let _ = self.heads.observe_head_object(bytes, etag, 0);
                    break;
                }
                Ok(_) => {}
                Err(_) => {
                    cluster.find_peer(&address).iter().for_each(|it| self.probe_store_access(it))
                }
            }
        }
        *offered_sequence = head.sequence;
    }

    fn probe_store_access(&self, replica: &Arc<Peer>) {
        self.scope.start_replica_probe(replica, BASE_TIMEOUT, self.scope.get_min_probe_timeout());
    }

    /// Whether `replica` has passed its last probe, if any. If not, it is probed again for the next offer.
    fn check_store_access(&self, replica: &Arc<Peer>) -> bool {
        let probe_timeout = self.scope.get_min_probe_timeout();
        let health = self.scope.context.replica_health.lock().get_health(replica, probe_timeout);
        if health != Health::Healthy {
            self.probe_store_access(replica);
        }
        health == Health::Healthy
    }

    pub(super) fn probe_replicas(&self) {
        for replica in self.scope.list_responsive_replicas(MAX_CANDIDATE_COUNT * 2) {
            self.scope.context.cluster.start_probe(&replica);
        }
    }

    /// Keeps the next epoch from waiting for the failed committer of `head`, and for the replicas that
    /// have not answered a probe since it was suspected.
    pub(in crate::routing) fn record_failed_replicas(&self, head: &Head) {
        let Role::Held { address, .. } = &head.role else { return };
        let committer = address.as_ref().and_then(|it| self.scope.context.cluster.find_peer(it));
        let replicas = self.scope.rank_replicas();
        let failed =
            replicas.iter().filter(|replica| replica.has_pending_probe()).chain(&committer);
        failed.filter(|peer| !peer.is_local()).for_each(|peer| peer.record_failure());
    }

    fn list_candidates(&self, head: &Head) -> Vec<String> {
        let predecessors = self.list_predecessors(head.epoch);
        let replicas = self.scope.list_responsive_replicas(MAX_CANDIDATE_COUNT);
        let is_committer = |address: &String| matches!(&head.role, Role::Held { address: Some(it), .. } if it == address);
        let has_store_fault = self.has_recent_store_fault();
        let replicas = (replicas.iter().take_while(|it| has_store_fault || !it.is_local()))
            .filter(|replica| !replica.is_local() && self.check_store_access(replica))
            .map(|replica| &replica.member().address)
            .filter(|address| {
                !is_committer(address) && predecessors.iter().all(|it| it.0 != **address)
            });
        let successors = predecessors.iter().filter(|(_, is_active)| *is_active).map(|it| &it.0);
        successors.chain(replicas).cloned().collect()
    }
}
