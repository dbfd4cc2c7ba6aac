//! Followers: the processes that a committer appoints to apply its log and answer reads.
//!
//! ```text
//! any process --ReadRoster, once a second--> committer <--Heartbeat, ReadHead, ReadBatches-- follower
//!            \--Read--------------------------------------------------------------------> follower
//! ```
//!
//! The role only makes things faster. A follower answers a read exactly as it would for its own
//! client, after a head read, so one that is stale, cut off or dismissed gives no stale answer. The
//! first follower is the standby, whose takeover is the ordinary swap.

mod admission;
mod appointments;
mod coordinator;
mod demand;
mod follower;
mod large_answers;
mod load;
mod prefetch;
mod progress;
mod standby;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use coordinator::Coordinator;
use demand::Activity;
use large_answers::LargeAnswerLimit;
use load::LoadMeter;

use crate::context::BranchScope;
use crate::format::{Epoch, Head, Role};
use crate::heads::{Coalescer, HeadTracker, POLL_INTERVAL};
use crate::log::View;
use crate::observable::Observable;
use crate::peer::{BASE_TIMEOUT, PeerClient, PeerRequest, PeerResponse, Roster, scale_timeout};
use crate::routing::Router;
use crate::{FollowerInfo, Lane, Result};

/// A process that uses the branch asks for the roster this often.
const ROSTER_INTERVAL: Duration = Duration::from_secs(1);
/// An older roster is neither used for reads nor inherited.
pub(crate) const MAX_ROSTER_AGE: Duration = Duration::from_secs(10);

/// Longer than a sender's response timeout, so that an unanswered request marks the route.
const ROSTER_TIMEOUT: Duration = scale_timeout(375);

/// One can compute while the other waits for the store.
const LARGE_READS_PER_THREAD: usize = 2;

/// The processes that work for a branch at present.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BranchRoles {
    /// Whether any process has the committer role.
    pub has_committer: bool,
    /// `None` also if the committer is reachable only through the store.
    pub committer_address: Option<String>,
    /// The standby first; `None` if the committer does not answer this process.
    pub followers: Option<Vec<FollowerInfo>>,
}

/// One process's part in the followers of one branch.
pub(crate) struct Followers {
    scope: BranchScope,
    heads: Arc<HeadTracker>,
    peers: Arc<PeerClient>,
    view: Arc<View>,
    router: Arc<Router>,
    pub(crate) coordinator: Coordinator,
    pub(crate) load: Mutex<LoadMeter>,
    pub(crate) large_answers: Mutex<LargeAnswerLimit>,
    pub(crate) large_read_slots: Semaphore,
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
            load: Mutex::new(LoadMeter::new(heads.scope.context.tables.clone())),
            large_answers: LargeAnswerLimit::new(
                heads.scope.context.pools.thread_count,
                Instant::now(),
            )
            .into(),
            large_read_slots: Semaphore::new(
                heads.scope.context.pools.thread_count * LARGE_READS_PER_THREAD,
            ),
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

    /// Whether other processes may send this one their reads. A dismissed follower still answers
    /// those whose roster is old.
    pub(crate) fn accepts_reads(&self) -> bool {
        self.is_available() && self.router.role.get_committer().is_none()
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
                self.claim_role_if_throttled(head);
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
        let mut applicant = self.activity.lock().describe_applicant(self.scope.get_sender_id());
        if let Some(committer) = committer {
            return Some(self.coordinator.answer_applicant(&committer, Some(applicant)));
        }
        if !self.peers.has_remote_committer(head) {
            return None;
        }
        let context = &self.scope.context;
        let is_candidate =
            self.is_available() && (self.is_following() || context.read_quota.has_follower_slot());
        applicant.address = context.options.address.clone().filter(|_| is_candidate);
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

    pub(crate) async fn read_roles(self: &Arc<Self>) -> Result<BranchRoles> {
        let stored = self.heads.read_head().await?;
        let head = &stored.ok_or_else(|| self.scope.create_not_found_error())?.head;
        let Role::Held { address, .. } = &head.role else {
            return Ok(BranchRoles { followers: Some(Vec::new()), ..BranchRoles::default() });
        };
        let roster = self.request_roster(head).await;
        let followers = roster.as_ref().map(|roster| roster.followers.clone());
        roster.into_iter().for_each(|roster| self.adopt_roster(roster));
        Ok(BranchRoles { has_committer: true, committer_address: address.clone(), followers })
    }
}
