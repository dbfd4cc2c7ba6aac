//! Delivers one attempt: over the network if possible, and through the store if not.

use std::future::pending;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::Branch;
use crate::format::{Head, StoredHead};
use crate::peer::{PeerRequest, PeerResponse};
use crate::request::{Attempt, Reply};

/// Nearly every reply arrives before this, so a healthy branch is not watched at all.
const WATCH_DELAY: Duration = Duration::from_millis(300);

/// A connection loses no message silently, so this only covers a faulty transport or proxy.
const FIRST_RESEND_DELAY: Duration = Duration::from_secs(4);

/// A failed call is repeated this soon, because the store is no route while the link seems to work.
const FIRST_RETRY_DELAY: Duration = Duration::from_millis(500);

struct Delivery<'a> {
    branch: &'a Branch,
    head: &'a Head,
    attempt: Attempt,
    /// Whether a call of this attempt has failed, or none is possible.
    has_failed: watch::Sender<bool>,
}

impl Branch {
    /// Returns `NotCommitter` only once this process knows that the attempt's epoch has ended.
    pub(super) async fn deliver(&self, stored: &StoredHead, mut attempt: Attempt) -> Reply {
        if let Some(committer) = self.0.role.find_committer(attempt.epoch).await {
            attempt.generation = committer.get_generation();
            match committer.submit(attempt.clone()).await {
                Reply::NotCommitter => {}
                reply => return reply,
            }
        }
        let has_failed = watch::Sender::new(false);
        let delivery = Delivery { branch: self, head: &stored.head, attempt, has_failed };
        if delivery.has_epoch_ended() {
            return Reply::NotCommitter;
        }
        let fallback = async {
            if !self.0.link.is_unreachable(stored.head.epoch) {
                let _ = timeout(WATCH_DELAY, delivery.wait_for_failure()).await;
            }
            Box::pin(delivery.run_fallback()).await
        };
        tokio::select! {
            biased;
            reply = delivery.send_to_peer() => reply,
            reply = fallback => reply,
        }
    }
}

impl Delivery<'_> {
    async fn wait_for_failure(&self) {
        let _ = self.has_failed.subscribe().wait_for(|has_failed| *has_failed).await;
    }

    fn has_epoch_ended(&self) -> bool {
        let latest = self.branch.0.heads.get_latest();
        latest.is_some_and(|stored| !stored.head.is_held_by(self.attempt.epoch))
    }

    async fn send_to_peer(&self) -> Reply {
        let (mut resend_delay, mut retry_delay) = (FIRST_RESEND_DELAY, FIRST_RETRY_DELAY);
        loop {
            let request = PeerRequest::Submit(self.attempt.clone());
            match timeout(resend_delay, self.branch.call_committer(self.head, request)).await {
                Ok(Some(Ok(PeerResponse::Reply { reply, .. }))) => return reply,
                Ok(None) => {
                    self.has_failed.send_replace(true);
                    return pending().await;
                }
                Ok(Some(_)) => {
                    self.has_failed.send_replace(true);
                    sleep(retry_delay).await;
                    retry_delay *= 2;
                }
                Err(_) => resend_delay *= 2,
            }
        }
    }

    async fn run_fallback(&self) -> Reply {
        let Some(watcher) = self.branch.join_watcher(self.head) else {
            return Reply::NotCommitter;
        };
        let store_route = async {
            tokio::select! {
                biased;
                () = self.wait_for_failure() => {}
                () = watcher.wait_for_store_route() => {}
            }
            if self.branch.0.link.is_refused(self.attempt.epoch) {
                // The usual cause is a stale head, which makes a submission pointless.
                let _ = self.branch.read_head().await;
                if self.has_epoch_ended() {
                    return Reply::NotCommitter;
                }
                watcher.wait_for_store_route().await;
            }
            watcher.get_outbox().submit(self.branch, &self.attempt).await
        };
        tokio::select! {
            biased;
            reply = store_route => reply,
            () = watcher.wait_for_epoch_end() => Reply::NotCommitter,
        }
    }
}
