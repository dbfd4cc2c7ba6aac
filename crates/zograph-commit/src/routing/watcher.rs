//! Feeds the failure detector while requests are late or heartbeats are missing, and takes over if it says so.
//!
//! All slow requests of a process share one watcher. If each polled and retried by itself, a short
//! stall at a high rate would cost enough CPU and store requests to make it permanent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use zograph_store::{Task, encode_object, run_hedged};

use super::Router;
use super::outbox::Outbox;
use crate::format::{Head, StoredHead};
use crate::observable::Observable;
use crate::operations::Attempt;
use crate::peer::{Event, FailureDetector, HeadSample, Health, scale_timeout};

const CHECK_INTERVAL: Duration = scale_timeout(50);
/// A head read or a probe that is slower is given up. The limit doubles each time.
const FIRST_READ_TIMEOUT: Duration = scale_timeout(150);
const FIRST_PROBE_TIMEOUT: Duration = scale_timeout(500);
const MAX_STORE_TIMEOUT: Duration = scale_timeout(2000);

struct Shared {
    router: Arc<Router>,
    /// A head of the watched epoch.
    head: Head,
    outbox: Outbox,
    has_late_request: AtomicBool,
    needs_store_route: Observable<bool>,
    has_epoch_ended: Observable<bool>,
}

/// The watcher of one epoch. It stops when the last user drops it.
pub(crate) struct Watcher {
    shared: Arc<Shared>,
    _task: Task<()>,
}

impl Router {
    /// The watcher of the epoch of `head`, started if necessary. Only a request that waits for the
    /// committer, `is_late_request`, makes a head that does not advance a stall.
    pub(crate) fn join_watcher(
        self: &Arc<Self>,
        head: &Head,
        is_late_request: bool,
    ) -> Arc<Watcher> {
        let mut current = self.watcher.lock();
        let running = current.1.upgrade().filter(|_| current.0 == head.epoch);
        let watcher = running.unwrap_or_else(|| Arc::new(Watcher::start(self, head)));
        if current.0.sequence <= head.epoch.sequence {
            *current = (head.epoch, Arc::downgrade(&watcher));
        }
        watcher.shared.has_late_request.fetch_or(is_late_request, Relaxed);
        watcher
    }
}

impl Watcher {
    fn start(router: &Arc<Router>, head: &Head) -> Self {
        let shared = Arc::new(Shared {
            router: router.clone(),
            head: head.clone(),
            outbox: Outbox::default(),
            has_late_request: AtomicBool::new(false),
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
        let poll_standby = async {
            self.router.peers.poll_standby(&self.head).await;
            std::future::pending().await
        };
        self.record_event(Event::WatchEnd);
        tokio::select! {
            biased;
            () = self.router.heads.wait_for_epoch_end(epoch) => {}
            () = poll_standby => {}
            () = self.check_link() => {}
            () = self.check_progress() => {}
            () = self.probe_store() => {}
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
        let (committer, mut read_timeout) = (&router.peers.committer, FIRST_READ_TIMEOUT);
        let mut has_read_failed = false;
        loop {
            let start = Instant::now();
            let read = match committer.is_standby(epoch) {
                true => timeout(read_timeout, router.heads.read_head()).await,
                false => timeout(read_timeout, router.heads.poll_head(CHECK_INTERVAL)).await,
            };
            read_timeout = match read {
                Ok(_) => FIRST_READ_TIMEOUT,
                Err(_) => MAX_STORE_TIMEOUT.min(read_timeout * 2),
            };
            if let Ok(Ok(Some(stored))) = read {
                if !stored.head.is_held_by(epoch) {
                    return;
                }
                self.record_head(&stored, has_read_failed);
                self.update_route();
                if self.query_detector(|detector, now| detector.get_health(now) == Health::Failed) {
                    let get_evidence = |it: &FailureDetector, now| {
                        (it.is_standby(), it.is_refused(), it.get_silence(now).as_millis())
                    };
                    let (is_standby, is_refused, silence_ms) = self.query_detector(get_evidence);
                    tracing::info!(branch = %router.scope.name(), %epoch, is_standby, is_refused, silence_ms, "the committer has failed");
                    router.take_over(stored).await;
                }
            } else {
                has_read_failed = true;
                sleep(CHECK_INTERVAL).await;
            }
            // A timer's resolution, so that the loop always yields.
            sleep(Duration::from_millis(1)).await;
            committer.wait_until(epoch, |it, now| Some(it.get_read_time(start, now))).await;
        }
    }

    fn record_head(&self, stored: &StoredHead, follows_failed_read: bool) {
        self.record_event(Event::Head(HeadSample {
            sequence: stored.head.sequence,
            version: stored.head.state.version,
            read_latency: self.router.heads.get_last_read_latency(),
            put_latency: self.router.scope.store().get_median_put_latency(),
            follows_failed_read,
            has_late_request: self.has_late_request.load(Relaxed),
            has_ignored_submission: self.outbox.is_ignored(),
        }));
    }

    /// Times puts of an empty submission, which tell a stalled committer from a slow store.
    async fn probe_store(&self) {
        let (scope, epoch) = (&self.router.scope, self.head.epoch);
        let (prefix, mut put_timeout) =
            (scope.name().format_inbox_prefix(epoch), FIRST_PROBE_TIMEOUT);
        loop {
            self.router.peers.committer.wait_until(epoch, FailureDetector::get_probe_time).await;
            let (key, start) =
                (format!("{prefix}{:016x}", scope.runtime().generate_u64()), Instant::now());
            let put = || scope.store().put_once(&key, encode_object(&Vec::<Attempt>::new()));
            // The store's own hedge delay can date from an earlier stall, and its retries would hide errors.
            let put = run_hedged(put(), CHECK_INTERVAL, |count| (count == 1).then(put));
            let result = timeout(put_timeout, put).await;
            if result.is_err() {
                put_timeout = MAX_STORE_TIMEOUT.min(put_timeout * 2);
            }
            self.record_event(Event::ProbePut(
                matches!(result, Ok(Ok(_))).then(|| start.elapsed()),
            ));
        }
    }
}
