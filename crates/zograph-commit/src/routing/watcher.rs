//! Feeds the failure detector while requests are late, and takes over if it says so.
//!
//! All slow requests of a process share one watcher. If each polled and retried by itself, a short
//! stall at a high rate would cost enough CPU and store requests to make it permanent.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use zograph_store::Task;

use super::Router;
use super::outbox::Outbox;
use crate::format::Head;
use crate::heads::POLL_INTERVAL;
use crate::observable::Observable;
use crate::peer::{Event, FailureDetector, Health, scale_timeout};

const CHECK_INTERVAL: Duration = scale_timeout(50);
/// A head read that is slower is overtaken by another. The limit doubles each time.
const FIRST_POLL_TIMEOUT: Duration = scale_timeout(150);
const MAX_POLL_TIMEOUT: Duration = scale_timeout(1000);

struct Shared {
    router: Arc<Router>,
    /// A head of the watched epoch.
    head: Head,
    outbox: Outbox,
    needs_store_route: Observable<bool>,
    has_epoch_ended: Observable<bool>,
}

/// The watcher of one epoch. It stops when the last request drops it.
pub(super) struct Watcher {
    shared: Arc<Shared>,
    _task: Task<()>,
}

impl Router {
    /// The watcher of the epoch of `head`, started if necessary; `None` if a later epoch is known.
    pub(super) fn join_watcher(self: &Arc<Self>, head: &Head) -> Option<Arc<Watcher>> {
        let mut current = self.watcher.lock();
        if !self.peers.committer.record_event(head.epoch, Event::LateRequest) {
            return None;
        }
        let running = current.1.upgrade().filter(|_| current.0 == head.epoch);
        let watcher = running.unwrap_or_else(|| Arc::new(Watcher::start(self, head)));
        *current = (head.epoch, Arc::downgrade(&watcher));
        Some(watcher)
    }
}

impl Watcher {
    fn start(router: &Arc<Router>, head: &Head) -> Self {
        let shared = Arc::new(Shared {
            router: router.clone(),
            head: head.clone(),
            outbox: Outbox::default(),
            needs_store_route: Observable::new(false),
            has_epoch_ended: Observable::new(false),
        });
        Self { _task: router.scope.runtime().spawn(shared.clone().run()), shared }
    }

    pub(super) fn get_outbox(&self) -> &Outbox {
        &self.shared.outbox
    }

    /// Waits until the committer may be running and this process has no route to it.
    pub(super) async fn wait_for_store_route(&self) {
        drop(self.shared.needs_store_route.wait_for(|is_set| *is_set).await);
    }

    pub(super) async fn wait_for_epoch_end(&self) {
        drop(self.shared.has_epoch_ended.wait_for(|is_set| *is_set).await);
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        self.shared.record_event(Event::WatchEnd);
    }
}

impl Shared {
    fn record_event(&self, event: Event) {
        self.router.peers.committer.record_event(self.head.epoch, event);
    }

    fn query_detector<T: Default>(&self, query: impl FnOnce(&FailureDetector, Instant) -> T) -> T {
        self.router.peers.committer.query_detector(self.head.epoch, query)
    }

    async fn run(self: Arc<Self>) {
        let epoch = self.head.epoch;
        let await_standby = async {
            self.router.peers.await_standby_takeover(&self.head).await;
            std::future::pending().await
        };
        self.record_event(Event::WatchEnd);
        tokio::select! {
            biased;
            () = self.router.heads.wait_for_epoch_end(epoch) => {}
            () = await_standby => {}
            () = self.check_link() => {}
            () = self.check_progress() => {}
            () = self.outbox.run(&self.router, epoch) => {}
        }
        // The first head of an epoch still has the replies of the previous one.
        if let Some(stored) = self.router.heads.get_latest() {
            self.outbox.deliver_replies(&stored);
        }
        self.has_epoch_ended.send_replace(true);
    }

    fn update_route(&self) {
        let is_needed = self.query_detector(FailureDetector::needs_store_route);
        self.needs_store_route
            .send_if_modified(|old| std::mem::replace(old, is_needed) != is_needed);
    }

    /// A ping tells a slow request from a broken route.
    async fn check_link(&self) {
        loop {
            self.update_route();
            self.router.peers.ping_committer(&self.head);
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn check_progress(&self) {
        let (router, epoch) = (&self.router, self.head.epoch);
        let mut poll_timeout = FIRST_POLL_TIMEOUT;
        loop {
            let mut delay = POLL_INTERVAL;
            let read = timeout(poll_timeout, router.heads.poll_head(CHECK_INTERVAL)).await;
            poll_timeout = match read {
                Ok(_) => FIRST_POLL_TIMEOUT,
                Err(_) => {
                    self.record_event(Event::SlowHeadRead);
                    MAX_POLL_TIMEOUT.min(poll_timeout * 2)
                }
            };
            if let Ok(Ok(Some(stored))) = read {
                if !stored.head.is_held_by(epoch) {
                    return;
                }
                self.record_event(router.peers.describe_head(&stored.head));
                if self.outbox.is_ignored() {
                    self.record_event(Event::IgnoredSubmission);
                }
                self.update_route();
                if self.query_detector(|detector, now| detector.get_health(now) == Health::Failed) {
                    router.take_over(stored).await;
                    self.record_event(Event::WatchEnd);
                    delay = CHECK_INTERVAL;
                } else if let Some(time) = self.query_detector(FailureDetector::get_failure_time) {
                    // A timer's resolution, so that the loop always yields.
                    delay = (time - Instant::now()).clamp(Duration::from_millis(1), delay);
                }
            }
            sleep(delay).await;
        }
    }
}
