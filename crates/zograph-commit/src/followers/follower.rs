//! The task of a follower: it exchanges heartbeats with the committer, and applies its log.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::boxed_future;

use super::Followers;
use crate::format::{Epoch, Head, Role, StoredHead};
use crate::heads::POLL_INTERVAL;
use crate::peer::{
    BASE_TIMEOUT, Event, FollowerReport, PeerRequest, PeerResponse, SUBSCRIPTION_DURATION,
    scale_timeout,
};
use crate::{Counter, Lane};

/// The time between the standby's heartbeats, and between the log reads of any follower.
const HEARTBEAT_INTERVAL: Duration = scale_timeout(20);

/// A follower that no committer has answered for this long gives up the role. It exceeds a takeover
/// without a standby.
const ORPHAN_TIMEOUT: Duration = scale_timeout(2000);

/// A follower is cut off from the store if its get is unanswered for the interval, and then while
/// the committer makes this many gets in turn.
const STORE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
const STORE_CHECK_READ_COUNT: usize = 8;
/// It is then no candidate for this long, and until a get succeeds.
const SUSPENSION: Duration = Duration::from_secs(10);

/// A follower's view of one epoch.
pub(super) struct Term<'a> {
    pub(super) followers: &'a Arc<Followers>,
    pub(super) head: &'a Head,
    address: &'a str,
    pub(super) witnesses: Mutex<Vec<String>>,
    pub(super) samples: Mutex<Vec<(String, Bytes)>>,
}

/// Gives up the role, also after a panic.
struct RoleGuard(Arc<Followers>);

impl Drop for RoleGuard {
    fn drop(&mut self) {
        if let Some(epoch) = self.0.followed_epoch.send_replace(None) {
            self.0.peers.committer.record_event(epoch, Event::Heartbeat(None));
        }
        self.0.is_following.store(false, Ordering::Relaxed);
    }
}

impl Followers {
    /// Follows each committer in turn, until one dismisses this process or none remains.
    #[boxed_future]
    pub(super) async fn run_follower(self: Arc<Self>) {
        let _guard = RoleGuard(self.clone());
        let context = &self.scope.context;
        let (Some(address), Some(_slot)) =
            (&context.options.address, context.standby_slots.try_acquire().ok())
        else {
            return;
        };
        self.scope.increment_counter(Counter::Appointments);
        while let Some(stored) = self.heads.get_latest() {
            let continues = match stored.head.role {
                Role::Held { .. } if self.peers.has_remote_committer(&stored.head) => {
                    Box::pin(self.follow_epoch(&stored.head, address)).await
                }
                Role::Vacant { is_contended: true } => Box::pin(self.await_successor(stored)).await,
                _ => false,
            };
            if !continues {
                break;
            }
        }
    }

    /// Returns whether the threads for reads get the head from the store in time.
    pub(super) async fn probe_store(&self) -> bool {
        let heads = self.heads.clone();
        let read = self.scope.context.pools.reads.spawn(async move { heads.read_head().await });
        matches!(timeout(STORE_CHECK_INTERVAL, read).await, Ok(Ok(_)))
    }

    /// Waits until this process follows a later epoch than `epoch`, or none.
    pub(crate) async fn wait_for_successor(&self, epoch: Epoch) {
        let has_moved = |it: &Option<Epoch>| it.is_none_or(|it| it.sequence > epoch.sequence);
        drop(self.followed_epoch.wait_for(has_moved).await);
    }

    /// Returns false if this process is no longer a follower, and true if the epoch has ended.
    async fn follow_epoch(self: &Arc<Self>, head: &Head, address: &str) -> bool {
        self.followed_epoch.send_replace(Some(head.epoch));
        let (witnesses, samples) = Default::default();
        let term = Term { followers: self, head, address, witnesses, samples };
        tokio::select! {
            biased;
            () = self.heads.wait_for_epoch_end(head.epoch) => true,
            () = term.exchange_heartbeats() => false,
            () = term.await_release() => true,
            () = term.watch_committer() => false,
            () = term.apply_log() => false,
            () = term.check_store() => false,
            () = term.evaluate_samples() => false,
        }
    }

    /// Returns whether the role that is vacant in `stored` has a new holder.
    async fn await_successor(self: &Arc<Self>, stored: Arc<StoredHead>) -> bool {
        // A committer that leaves replies in the head has resigned for a partition, and its standby
        // is on its side of that.
        if self.peers.committer.is_standby(stored.head.epoch) && !stored.head.has_replies() {
            let _ = timeout(BASE_TIMEOUT, self.peers.await_standby_takeover(&stored.head)).await;
            self.router.take_over(stored.clone()).await;
        }
        let wait = async {
            self.peers.await_standby_takeover(&stored.head).await;
            self.router.wait_for_claim(stored.head.sequence).await;
        };
        timeout(ORPHAN_TIMEOUT, wait).await.is_ok()
    }
}

impl Term<'_> {
    async fn call_committer(&self, request: PeerRequest) -> Option<PeerResponse> {
        self.followers.peers.call_committer(self.head, request).await?.ok()
    }

    /// Returns when this process has been dismissed, leaves, or has no committer.
    async fn exchange_heartbeats(&self) {
        let followers = self.followers;
        let mut last_answer = Instant::now();
        while last_answer.elapsed() < ORPHAN_TIMEOUT {
            let is_leaving = !followers.is_available();
            let published = followers.view.get_published();
            let report = FollowerReport {
                address: self.address.to_owned(),
                version: published.map(|published| published.snapshot.version()),
                is_leaving,
            };
            let call = self.call_committer(PeerRequest::Heartbeat(report));
            let mut interval = HEARTBEAT_INTERVAL;
            // Repeating a call that is only slow loses nothing, since any answer ends the silence.
            if let Ok(Some(PeerResponse::Roster(roster, briefing))) =
                timeout(BASE_TIMEOUT * 3, call).await
            {
                last_answer = Instant::now();
                let is_member = roster.find_follower(self.address).is_some();
                followers.peers.record_roster(roster);
                if !is_member {
                    return;
                }
                let heartbeat = briefing.as_ref().map(|briefing| briefing.heartbeat);
                followers
                    .peers
                    .committer
                    .record_event(self.head.epoch, Event::Heartbeat(heartbeat));
                followers.peers.subscribe_to_standby(self.head);
                if briefing.is_none() {
                    interval = BASE_TIMEOUT / 2;
                }
                let briefing = briefing.unwrap_or_default();
                let known =
                    std::mem::replace(&mut *self.witnesses.lock(), briefing.witnesses.clone());
                for address in briefing.witnesses.iter().filter(|it| !known.contains(it)) {
                    followers.open_connection(self.head, address, Lane::Heartbeats);
                }
                self.add_samples(briefing.samples);
            } else if is_leaving {
                return;
            }
            sleep(interval).await;
        }
    }

    /// Keeps a call open, which ends at once if the committer releases the role or exits.
    async fn await_release(&self) {
        let mut is_retry = false;
        loop {
            let call = self.call_committer(PeerRequest::AwaitRoleChange);
            match timeout(SUBSCRIPTION_DURATION * 2, call).await {
                Ok(Some(PeerResponse::Head(Some((bytes, etag))))) => {
                    let _ = self.followers.heads.observe_head_object(bytes, etag, 0);
                    sleep(HEARTBEAT_INTERVAL).await;
                }
                Ok(Some(PeerResponse::Acknowledged)) | Err(_) => is_retry = false,
                // The first retry tells a broken connection from a closed port.
                _ if !is_retry => is_retry = true,
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }

    /// Keeps the state near the committer's, so that a read or a takeover has little to apply.
    async fn apply_log(&self) {
        let Followers { heads, peers, view, .. } = &**self.followers;
        loop {
            if !peers.committer.is_unreachable(self.head.epoch) {
                let _ = timeout(BASE_TIMEOUT, peers.request_head(self.head, false)).await;
                if let Ok(Some(published)) = heads.get_known_head()
                    && let Err(error) = view.catch_up(published).await
                {
                    tracing::debug!(branch = %heads.scope.name(), %error, "cannot apply the log");
                    sleep(POLL_INTERVAL).await;
                }
            }
            sleep(HEARTBEAT_INTERVAL).await;
        }
    }

    /// Leaves the role if the threads for reads cannot reach the store, since a takeover would fail.
    async fn check_store(&self) {
        let Followers { heads, peers, .. } = &**self.followers;
        loop {
            sleep(STORE_CHECK_INTERVAL).await;
            let wait_for_evidence = async {
                sleep(STORE_CHECK_INTERVAL).await;
                let mut read_count = 0;
                while read_count < STORE_CHECK_READ_COUNT {
                    sleep(HEARTBEAT_INTERVAL * 2).await;
                    let read = timeout(STORE_CHECK_INTERVAL, peers.request_head(self.head, true));
                    // After an outage of the store, this process needs time for its own retry.
                    read_count = if let Ok(Some(Ok(()))) = read.await { read_count + 1 } else { 0 };
                }
            };
            let read_head = async {
                while !self.followers.probe_store().await {
                    sleep(POLL_INTERVAL).await;
                }
            };
            tokio::select! {
                biased;
                () = read_head => {}
                () = wait_for_evidence => break,
            }
        }
        tracing::warn!(branch = %heads.scope.name(), "the store does not answer this follower");
        self.followers.activity.lock().next_store_probe = Some(Instant::now() + SUSPENSION);
        // The next heartbeat tells the committer.
        pending().await
    }
}
