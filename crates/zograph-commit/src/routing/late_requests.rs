//! The work that the late requests of one epoch share: pings, the store route and the takeover rule.
//!
//! If each request polled and retried by itself, a short stall at a high rate would cost enough CPU
//! and store requests to make it permanent.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph_store::Task;

use super::Router;
use super::outbox::Outbox;
use super::succession::Evidence;
use crate::format::Head;
use crate::observable::Observable;
use crate::peer::{HEARTBEAT_INTERVAL, scale_timeout};

/// Nearly every request is answered sooner, so a healthy committer is not judged at all.
pub(super) const LATE_REQUEST_DELAY: Duration = scale_timeout(150);

#[derive(Default)]
struct State {
    outbox: Outbox,
    needs_store_route: Observable<bool>,
    has_epoch_ended: Observable<bool>,
}

/// Its task stops when the last request drops it.
pub(super) struct LateRequests {
    state: Arc<State>,
    _task: Task<()>,
}

impl Router {
    /// Adds a request that waits for the committer of `head`.
    pub(super) fn join_late_requests(self: &Arc<Self>, head: &Head) -> Arc<LateRequests> {
        let mut current = self.late_requests.lock();
        let running = current.1.upgrade().filter(|_| current.0 == head.epoch);
        let requests = running.unwrap_or_else(|| {
            let state = Arc::<State>::default();
            let task = self.clone().serve_late_requests(head.clone(), state.clone());
            Arc::new(LateRequests { state, _task: self.scope.runtime().spawn(task) })
        });
        if current.0.sequence <= head.epoch.sequence {
            *current = (head.epoch, Arc::downgrade(&requests));
        }
        requests
    }

    async fn serve_late_requests(self: Arc<Self>, head: Head, state: Arc<State>) {
        // A ping tells a slow request from a broken route.
        let check_route = async {
            loop {
                let is_needed = self.peers.get_link(head.epoch).needs_store_route(Instant::now());
                let update = |old: &mut bool| std::mem::replace(old, is_needed) != is_needed;
                state.needs_store_route.send_if_modified(update);
                self.peers.ping_committer(&head);
                sleep(HEARTBEAT_INTERVAL).await;
            }
        };
        let get_evidence = || Evidence {
            has_late_request: true,
            has_ignored_submission: state.outbox.is_ignored(),
            ..Evidence::default()
        };
        tokio::select! {
            biased;
            () = self.heads.wait_for_epoch_end(head.epoch) => {}
            () = check_route => {}
            () = self.apply_takeover_rule(&head, None, &get_evidence) => {}
            () = state.outbox.run(&self, head.epoch) => {}
        }
        // The first head of an epoch still has the replies of the previous one.
        if let Some(stored) = self.heads.get_latest() {
            assert!(!stored.head.is_held_by(head.epoch), "epoch {} has not ended", head.epoch);
            state.outbox.deliver_replies(&stored);
        }
        state.has_epoch_ended.send_replace(true);
    }
}

impl LateRequests {
    pub(super) fn get_outbox(&self) -> &Outbox {
        &self.state.outbox
    }

    /// Waits until the committer may be running and this process has no route to it.
    pub(super) async fn wait_for_store_route(&self) {
        drop(self.state.needs_store_route.wait_for(|is_set| *is_set).await);
    }

    pub(super) async fn wait_for_epoch_end(&self) {
        drop(self.state.has_epoch_ended.wait_for(|is_set| *is_set).await);
    }
}
