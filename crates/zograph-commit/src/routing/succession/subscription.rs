//! Keeps one call open to each successor that acts before this process.
//!
//! Its response is the head of the next epoch. Without it, each process would find out about a
//! takeover only through a write that is late, which may be minutes afterwards.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use zograph_store::Task;

use super::Router;
use super::rule::STALL_TIMEOUT;
use crate::Lane;
use crate::format::{Epoch, Head};
use crate::peer::{BASE_TIMEOUT, PeerRequest, PeerResponse};

/// How long a successor keeps the call open.
pub(super) const SUBSCRIPTION_DURATION: Duration = Duration::from_secs(120);

/// The time that a takeover is left to each better rank. Processes without a rank spread their
/// takeovers over as long.
const RANK_DELAY: Duration = Duration::from_millis(500);

struct Subscription {
    address: String,
    /// Since when the successor has not been expected to take over.
    failed_at: Arc<Mutex<Option<Instant>>>,
    pinged_at: Option<Instant>,
    _call: Task<()>,
}

#[derive(Default)]
pub(super) struct Subscriptions {
    epoch: Epoch,
    /// In rank order.
    entries: Vec<Subscription>,
}

impl Subscriptions {
    fn list_entries(&mut self, epoch: Epoch) -> &mut [Subscription] {
        if self.epoch == epoch { &mut self.entries } else { &mut [] }
    }
}

impl Router {
    /// Records the successors that the committer of `head` has named.
    pub(in crate::routing) fn subscribe_to_successors(&self, head: &Head, successors: &[String]) {
        let mut subscriptions = self.succession.subscriptions.lock();
        if subscriptions.epoch.sequence < head.epoch.sequence {
            *subscriptions = Subscriptions { epoch: head.epoch, entries: Vec::new() };
        }
        if subscriptions.epoch != head.epoch {
            return;
        }
        let own_address = self.scope.context.options.address.as_ref();
        let addresses = successors.iter().take_while(|address| Some(*address) != own_address);
        let entries = &mut subscriptions.entries;
        entries.retain(|it| it.failed_at.lock().is_none_or(|time| time.elapsed() < STALL_TIMEOUT));
        if !addresses.clone().eq(entries.iter().map(|it| &it.address)) {
            let mut old_entries = std::mem::take(entries);
            entries.extend(addresses.map(|address| {
                let old = old_entries.extract_if(.., |it| it.address == *address).next();
                old.unwrap_or_else(|| self.start_subscription(head, address))
            }));
        }
    }

    fn start_subscription(&self, head: &Head, address: &str) -> Subscription {
        let failed_at = Arc::<Mutex<Option<Instant>>>::default();
        let call = {
            let (peers, heads, head) = (self.peers.clone(), self.heads.clone(), head.clone());
            let (address, failed_at) = (address.to_owned(), failed_at.clone());
            async move {
                let request = PeerRequest::AwaitRoleChange;
                let call = peers.call_peer(&address, Lane::Commits, &head, request);
                if let Ok(Ok(PeerResponse::Head(Some((bytes, etag))))) =
                    timeout(SUBSCRIPTION_DURATION * 2, call).await
                {
                    // The successor starts with a backlog, which delays its answers as an overload would.
                    peers.update_link(head.epoch, |it| {
                        it.record_latency(BASE_TIMEOUT, Instant::now())
                    });
                    // Damage reaches the waiters through the head tracker.
                    let _ = heads.observe_head_object(bytes, etag, 0);
                }
                *failed_at.lock() = Some(Instant::now());
            }
        };
        let _call = self.scope.runtime().spawn(call);
        Subscription { address: address.to_owned(), failed_at, pinged_at: None, _call }
    }

    /// Finds out in the background whether the better ranks have failed together with the committer.
    pub(super) fn ping_predecessors(&self, head: &Head) {
        for entry in self.succession.subscriptions.lock().list_entries(head.epoch) {
            if entry.pinged_at.is_some_and(|time| time.elapsed() < STALL_TIMEOUT) {
                continue;
            }
            entry.pinged_at = Some(Instant::now());
            let (peers, head) = (self.peers.clone(), head.clone());
            let (address, failed_at) = (entry.address.clone(), entry.failed_at.clone());
            let ping = async move {
                let call = peers.call_peer(&address, Lane::Commits, &head, PeerRequest::Ping);
                if !matches!(timeout(BASE_TIMEOUT * 2, call).await, Ok(Ok(_))) {
                    *failed_at.lock() = Some(Instant::now());
                }
            };
            self.scope.runtime().spawn(ping).detach();
        }
    }

    /// The successors in `epoch` that act before this process, and whether each is expected to.
    pub(super) fn list_predecessors(&self, epoch: Epoch) -> Vec<(String, bool)> {
        let mut subscriptions = self.succession.subscriptions.lock();
        let entries = subscriptions.list_entries(epoch).iter();
        entries.map(|it| (it.address.clone(), it.failed_at.lock().is_none())).collect()
    }

    /// For how long this process leaves the succession of `epoch` to others.
    pub(super) fn get_rank_delay(&self, epoch: Epoch) -> Duration {
        let rank = self.list_predecessors(epoch).iter().filter(|(_, is_active)| *is_active).count();
        let stagger = match self.is_successor() {
            true => Duration::ZERO,
            false => self.scope.compute_stagger(epoch, RANK_DELAY),
        };
        RANK_DELAY * rank as u32 + stagger
    }
}
