//! Watches whether the committer makes progress, and takes over if it does not.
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

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// A head read that is slower is overtaken by another. The limit doubles each time.
const FIRST_POLL_TIMEOUT: Duration = Duration::from_millis(300);
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(2);

/// A committer with pending requests swaps at least every 250 ms plus one put.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// The stall timeout in median put latencies, for stores slower than S3.
const STALL_PUT_COUNT: u32 = 13;
/// The share of the stall timeout that suffices if the committer has also stopped answering pings.
const UNREACHABLE_STALL_FACTOR: f64 = 0.625;
/// The median put takes at most about this many times as long as a fast get.
const READS_PER_PUT: u32 = 4;

/// Over this window, waiting processes spread their takeovers.
const TAKEOVER_WINDOW: Duration = Duration::from_millis(500);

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
        if !self.peers.link.record_watch(head.epoch) {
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

impl Shared {
    async fn run(self: Arc<Self>) {
        let epoch = self.head.epoch;
        tokio::select! {
            biased;
            () = self.router.heads.wait_for_epoch_end(epoch) => {}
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
        let is_needed = self.router.peers.link.needs_store_route(self.head.epoch);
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
        let stagger = router.scope.compute_stagger(epoch, TAKEOVER_WINDOW);
        // The newest sequence, and when this watcher first saw it.
        let mut progress: Option<(u64, Instant)> = None;
        let (mut poll_timeout, mut min_read_latency) = (FIRST_POLL_TIMEOUT, MAX_POLL_TIMEOUT);
        loop {
            let mut delay = POLL_INTERVAL;
            let read = timeout(poll_timeout, router.heads.poll_head(CHECK_INTERVAL)).await;
            poll_timeout = match read {
                Ok(_) => FIRST_POLL_TIMEOUT,
                Err(_) => {
                    router.peers.link.record_slow_poll(epoch);
                    MAX_POLL_TIMEOUT.min(poll_timeout * 2)
                }
            };
            if let Ok(Ok(Some(stored))) = read {
                if !stored.head.is_held_by(epoch) {
                    return;
                }
                let sequence = stored.head.sequence;
                if progress.is_some_and(|(old, _)| old < sequence) && !self.outbox.is_ignored() {
                    progress = None;
                    router.peers.link.record_progress(epoch);
                    self.update_route();
                }
                let (_, since) = *progress.get_or_insert((sequence, Instant::now()));
                min_read_latency = min_read_latency.min(router.heads.get_last_read_latency());
                let remaining = (self.get_stall_timeout(min_read_latency) + stagger)
                    .saturating_sub(since.elapsed());
                delay = delay.min(remaining);
                if remaining.is_zero() {
                    if let Err(error) = router.acquire_role(Some(stored)).await {
                        tracing::debug!(branch = %router.scope.name(), %error, "takeover failed");
                    }
                    (progress, delay) = (None, CHECK_INTERVAL);
                }
            }
            sleep(delay).await;
        }
    }

    /// `min_read_latency` is that of the fastest head read since this watcher started.
    fn get_stall_timeout(&self, min_read_latency: Duration) -> Duration {
        if self.router.peers.link.has_committer_exited(self.head.epoch) || self.outbox.is_ignored()
        {
            return Duration::ZERO;
        }
        // A waiting process makes few puts, so their median can date from a stall that has ended.
        let max_put_latency = min_read_latency * READS_PER_PUT;
        let put_latency = self.router.scope.store().get_median_put_latency().min(max_put_latency);
        let stall_timeout = (MIN_STALL_TIMEOUT
            * self.router.peers.link.get_timeout_factor(self.head.epoch))
        .max(put_latency * STALL_PUT_COUNT);
        match self.router.peers.link.has_stopped_responding(self.head.epoch) {
            true => stall_timeout.mul_f64(UNREACHABLE_STALL_FACTOR),
            false => stall_timeout,
        }
    }
}
