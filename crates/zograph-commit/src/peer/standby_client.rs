//! Learns from the standby that the role has moved, and whether the standby is watching.
//!
//! Every process that uses a branch keeps one call to the standby open. Without it, each would find
//! out about a takeover only through a write that is late, which may be minutes afterwards.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{sleep, timeout};

use super::{BASE_TIMEOUT, Event, PeerClient, PeerRequest, PeerResponse};
use crate::Lane;
use crate::format::{Epoch, Head, Role};
use crate::heads::POLL_INTERVAL;
use crate::observable::Observable;

/// How long the callee keeps an [`AwaitRoleChange`](PeerRequest::AwaitRoleChange) open.
pub(crate) const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(120);

pub(super) struct Subscription {
    address: String,
    epoch: Epoch,
    has_ended: Arc<Observable<bool>>,
}

impl PeerClient {
    /// The first follower is the standby. The second takes over if the first does not answer it,
    /// because a successor with an empty cache needs seconds to catch up with a busy branch.
    pub(crate) const STANDBY_COUNT: usize = 2;

    /// The standbys in the newest roster that act before this process, in order.
    fn list_standby_addresses(&self, head: &Head) -> Vec<String> {
        let roster = self.find_roster(Duration::MAX).unwrap_or_default();
        let own_address = self.scope.context.options.address.as_ref();
        let is_committer = |it: &String| matches!(&head.role, Role::Held { address: Some(address), .. } if address == it);
        let addresses =
            roster.followers.iter().take(Self::STANDBY_COUNT).map(|it| it.address.clone());
        addresses.take_while(|it| Some(it) != own_address).filter(|it| !is_committer(it)).collect()
    }

    /// Opens the call to the standby unless it is open, and returns whether it has ended.
    pub(crate) fn subscribe_to_standby(self: &Arc<Self>, head: &Head) -> Arc<Observable<bool>> {
        match self.list_standby_addresses(head).into_iter().next() {
            Some(address) => self.subscribe_to_address(address, head),
            None => Arc::new(Observable::new(true)),
        }
    }

    fn subscribe_to_address(
        self: &Arc<Self>,
        address: String,
        head: &Head,
    ) -> Arc<Observable<bool>> {
        let mut subscription = self.subscription.lock();
        let is_open = |it: &&Subscription| {
            it.address == address && it.epoch == head.epoch && !*it.has_ended.borrow()
        };
        if let Some(open) = subscription.as_ref().filter(is_open) {
            return open.has_ended.clone();
        }
        let has_ended = Arc::new(Observable::new(false));
        let (client, head, end_sender) = (self.clone(), head.clone(), has_ended.clone());
        *subscription = Some(Subscription {
            address: address.clone(),
            epoch: head.epoch,
            has_ended: has_ended.clone(),
        });
        let call = async move {
            let call =
                client.call_peer(&address, Lane::Commits, &head, PeerRequest::AwaitRoleChange);
            if let Ok(Ok(PeerResponse::Head(Some((bytes, etag))))) =
                timeout(SUBSCRIPTION_DURATION * 2, call).await
            {
                // The successor starts with a backlog, which delays its answers as an overload would.
                client.committer.record_event(head.epoch, Event::PingLatency(BASE_TIMEOUT));
                // Damage reaches the waiters through the head tracker.
                let _ = client.heads.observe_head_object(bytes, etag, 0);
            }
            end_sender.send_replace(true);
        };
        self.scope.runtime().spawn(call).detach();
        has_ended
    }

    /// Returns once the standby has told this process who holds the role after the epoch of `head`,
    /// or at once if there is no standby.
    pub(crate) async fn await_standby_takeover(self: &Arc<Self>, head: &Head) {
        drop(self.subscribe_to_standby(head).wait_for(|has_ended| *has_ended).await);
    }

    /// Tells the failure detector what a standby sees, for as long as one answers.
    pub(crate) async fn poll_standby(self: &Arc<Self>, head: &Head) {
        let record_watch = |is_committer_responsive| {
            self.committer.record_event(head.epoch, Event::StandbyWatch { is_committer_responsive })
        };
        for address in self.list_standby_addresses(head) {
            record_watch(false);
            loop {
                self.subscribe_to_address(address.clone(), head);
                let call = self.call_peer(&address, Lane::Commits, head, PeerRequest::PingStandby);
                match timeout(BASE_TIMEOUT * 2, call).await {
                    Ok(Ok(PeerResponse::Watching { is_committer_responsive })) => {
                        record_watch(is_committer_responsive)
                    }
                    Ok(Ok(PeerResponse::Head(Some((bytes, etag))))) => {
                        return drop(self.heads.observe_head_object(bytes, etag, 0));
                    }
                    _ => break,
                };
                sleep(POLL_INTERVAL).await;
            }
        }
        self.committer.record_event(head.epoch, Event::StandbyLoss);
    }
}
