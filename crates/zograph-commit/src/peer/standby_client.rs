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
    /// The standby in the newest roster, unless it is this process or the committer of `head`.
    fn find_standby_address(&self, head: &Head) -> Option<String> {
        let roster = self.find_roster(Duration::MAX)?;
        let address = roster.get_standby_address()?;
        let is_committer =
            matches!(&head.role, Role::Held { address: Some(it), .. } if it == address);
        let is_local = self.scope.context.options.address.as_deref() == Some(address);
        (!is_committer && !is_local).then(|| address.to_owned())
    }

    /// Opens the call to the standby unless it is open, and returns whether it has ended.
    pub(crate) fn subscribe_to_standby(self: &Arc<Self>, head: &Head) -> Arc<Observable<bool>> {
        let Some(address) = self.find_standby_address(head) else {
            return Arc::new(Observable::new(true));
        };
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
            if let Ok(Ok(PeerResponse::Head { stored: Some((bytes, etag)), .. })) =
                timeout(SUBSCRIPTION_DURATION * 2, call).await
            {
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

    /// Tells the failure detector what the standby sees, for as long as one answers.
    pub(crate) async fn poll_standby(self: &Arc<Self>, head: &Head) {
        let record_watch = |is_committer_responsive| {
            self.committer.record_event(head.epoch, Event::StandbyWatch { is_committer_responsive })
        };
        while let Some(address) = self.find_standby_address(head) {
            self.subscribe_to_standby(head);
            record_watch(false);
            let call = self.call_peer(&address, Lane::Commits, head, PeerRequest::PingStandby);
            match timeout(BASE_TIMEOUT * 3, call).await {
                Ok(Ok(PeerResponse::Watching { is_committer_responsive })) => {
                    record_watch(is_committer_responsive)
                }
                Ok(Ok(PeerResponse::Head { stored: Some((bytes, etag)), .. })) => {
                    let _ = self.heads.observe_head_object(bytes, etag, 0);
                    break;
                }
                _ => break,
            };
            sleep(POLL_INTERVAL).await;
        }
        self.committer.record_event(head.epoch, Event::StandbyLoss);
    }
}
