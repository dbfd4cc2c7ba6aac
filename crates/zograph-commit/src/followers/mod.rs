//! The two standbys that the committer of a busy branch appoints to apply its log.
//!
//! ```text
//! any writer --ReadRoster, once a second--> committer <--Heartbeat, ReadHead, ReadBatches-- standby
//! ```
//!
//! The role only makes a takeover faster, which is the ordinary swap.

mod appointments;
mod coordinator;
mod follower;
mod progress;
mod standby;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use coordinator::Coordinator;

use crate::context::BranchScope;
use crate::format::{Epoch, Head, Role};
use crate::heads::{Coalescer, HeadTracker, POLL_INTERVAL};
use crate::log::View;
use crate::observable::Observable;
use crate::peer::{
    Applicant, BASE_TIMEOUT, PeerClient, PeerRequest, PeerResponse, Roster, scale_timeout,
};
use crate::routing::Router;
use crate::{FollowerInfo, Lane, Result};

/// A process that writes to the branch asks for the roster this often.
const ROSTER_INTERVAL: Duration = Duration::from_secs(1);
/// An older roster is not inherited.
pub(crate) const MAX_ROSTER_AGE: Duration = Duration::from_secs(10);

/// Longer than a sender's response timeout, so that an unanswered request marks the route.
const ROSTER_TIMEOUT: Duration = scale_timeout(375);

#[derive(Default)]
struct Activity {
    last_roster_request: Option<Instant>,
    /// Set while this process has lost the store, and so is no candidate.
    next_store_probe: Option<Instant>,
}

/// One process's part in the followers of one branch.
pub(crate) struct Followers {
    scope: BranchScope,
    heads: Arc<HeadTracker>,
    peers: Arc<PeerClient>,
    view: Arc<View>,
    router: Arc<Router>,
    pub(crate) coordinator: Coordinator,
    activity: Mutex<Activity>,
    roster_requests: Coalescer,
    is_following: AtomicBool,
    followed_epoch: Observable<Option<Epoch>>,
}

impl Followers {
    pub(crate) fn new(
        heads: Arc<HeadTracker>,
        peers: Arc<PeerClient>,
        view: Arc<View>,
        router: Arc<Router>,
    ) -> Arc<Self> {
        let (activity, roster_requests, is_following, followed_epoch) = Default::default();
        Arc::new(Self {
            scope: heads.scope.clone(),
            coordinator: Coordinator::new(heads.clone(), peers.clone()),
            heads,
            peers,
            view,
            router,
            activity,
            roster_requests,
            is_following,
            followed_epoch,
        })
    }

    pub(crate) fn is_following(&self) -> bool {
        self.is_following.load(Ordering::Relaxed)
    }

    /// Asks for the roster, if this process has not done so for [`ROSTER_INTERVAL`].
    pub(crate) fn record_write(self: &Arc<Self>) {
        let (now, mut activity) = (Instant::now(), self.activity.lock());
        if self.scope.context.options.transport.is_none()
            || activity.last_roster_request.is_some_and(|time| now - time < ROSTER_INTERVAL)
        {
            return;
        }
        activity.last_roster_request = Some(now);
        if activity.next_store_probe.is_some_and(|time| time <= now) {
            self.scope.runtime().spawn(self.clone().end_suspension()).detach();
        }
        let followers = self.clone();
        self.scope.runtime().spawn(async move { followers.refresh_roster().await }).detach();
    }

    async fn end_suspension(self: Arc<Self>) {
        if self.probe_store().await {
            self.activity.lock().next_store_probe = None;
        }
    }

    /// The standbys of the local committer, as of their last heartbeats.
    pub(crate) fn list_successors(&self) -> Vec<FollowerInfo> {
        let committer = self.router.role.get_committer();
        committer.map_or(Vec::new(), |it| self.coordinator.answer_applicant(&it, None).followers)
    }

    fn is_available(&self) -> bool {
        !self.scope.context.is_shut_down.load(Ordering::Relaxed)
            && self.activity.lock().next_store_probe.is_none()
    }

    /// Asks the committer for the roster, unless that was done a moment ago.
    pub(crate) async fn refresh_roster(self: &Arc<Self>) {
        let requests = &self.roster_requests;
        if requests.join_recent_refresh(BASE_TIMEOUT / 2).await.is_none() {
            let create_request = || self.clone().fetch_roster();
            let _ = requests.refresh(self.scope.runtime(), Duration::ZERO, create_request).await;
        }
    }

    async fn fetch_roster(self: Arc<Self>) -> Result<()> {
        let Some(mut stored) = self.heads.get_latest() else { return Ok(()) };
        // The second round follows a stale head to the present committer.
        for _ in 0..2 {
            let head = &stored.head;
            if let Some(roster) = self.request_roster(head).await {
                self.adopt_roster(roster);
                self.peers.subscribe_to_standby(head);
                break;
            }
            if head.role == (Role::Vacant { is_contended: false }) {
                let revision = (head.epoch.sequence, u64::MAX);
                self.peers.record_roster(Roster { revision, ..Roster::default() });
                break;
            }
            if self.peers.find_roster(MAX_ROSTER_AGE).is_none_or(|it| it.followers.is_empty())
                && !self.peers.has_remote_committer(head)
            {
                break;
            }
            match timeout(ROSTER_TIMEOUT, self.heads.poll_head(POLL_INTERVAL)).await {
                Ok(Ok(Some(latest)))
                    if latest.head.epoch != head.epoch || latest.head.role != head.role =>
                {
                    stored = latest;
                }
                _ => break,
            }
        }
        Ok(())
    }

    async fn request_roster(&self, head: &Head) -> Option<Roster> {
        let committer = self.router.role.find_committer(head.epoch).await;
        let mut applicant = Applicant { id: self.scope.get_sender_id(), address: None };
        if let Some(committer) = committer {
            return Some(self.coordinator.answer_applicant(&committer, Some(applicant)));
        }
        if !self.peers.has_remote_committer(head) {
            return None;
        }
        let context = &self.scope.context;
        applicant.address = context.options.address.clone().filter(|_| {
            self.is_available()
                && (self.is_following() || context.standby_slots.available_permits() > 0)
        });
        let call = self.peers.call_committer(head, PeerRequest::ReadRoster(applicant));
        match timeout(ROSTER_TIMEOUT, call).await.ok()??.ok()? {
            PeerResponse::Roster(roster, _) => Some(roster),
            _ => None,
        }
    }

    fn open_connection(&self, head: &Head, address: &str, lane: Lane) {
        let (peers, head, address) = (self.peers.clone(), head.clone(), address.to_owned());
        let ping = async move {
            let call = peers.call_peer(&address, lane, &head, PeerRequest::Ping);
            drop(timeout(ROSTER_TIMEOUT, call).await);
        };
        self.scope.runtime().spawn(ping).detach();
    }

    /// Records `roster`, and starts to follow the log if it names this process.
    fn adopt_roster(self: &Arc<Self>, roster: Roster) {
        let context = &self.scope.context;
        let address = context.options.address.as_deref();
        let is_appointed = address.is_some_and(|address| roster.find_follower(address).is_some());
        self.peers.record_roster(roster);
        if is_appointed && self.is_available() && !self.is_following.swap(true, Ordering::Relaxed) {
            // The threads of the committers, because reads must not delay the heartbeats.
            context.pools.commits.spawn(self.clone().run_follower()).detach();
        }
    }

    /// The standbys of the committer of `head`, in order; `None` if it does not answer.
    pub(crate) async fn read_successors(self: &Arc<Self>, head: &Head) -> Option<Vec<String>> {
        let roster = self.request_roster(head).await?;
        let addresses = roster.followers.iter().map(|it| it.address.clone()).collect();
        self.adopt_roster(roster);
        Some(addresses)
    }
}
