//! Watches whether the committer makes progress, and takes over if it does not.
//!
//! All slow requests of a process share one watcher. If each polled and retried by itself, a short
//! stall at a high rate would cost enough CPU and store requests to make it permanent.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use zograph_store::Task;

use super::outbox::Outbox;
use crate::Branch;
use crate::format::Head;
use crate::observable::Observable;
use crate::reader::POLL_INTERVAL;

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
    branch: Branch,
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

impl Watcher {
    pub(super) fn start(branch: &Branch, head: &Head) -> Self {
        let shared = Arc::new(Shared {
            branch: branch.clone(),
            head: head.clone(),
            outbox: Outbox::default(),
            needs_store_route: Observable::new(false),
            has_epoch_ended: Observable::new(false),
        });
        Self { _task: branch.runtime().spawn(shared.clone().run()), shared }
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
            () = self.branch.0.heads.wait_for_epoch_end(epoch) => {}
            () = self.check_link() => {}
            () = self.check_progress() => {}
            () = self.outbox.run(&self.branch, epoch) => {}
        }
        // The first head of an epoch still has the replies of the previous one.
        if let Some(stored) = self.branch.0.heads.get_latest() {
            self.outbox.deliver_replies(&stored);
        }
        self.has_epoch_ended.send_replace(true);
    }

    fn update_route(&self) {
        let is_needed = self.branch.0.link.needs_store_route(self.head.epoch);
        self.needs_store_route
            .send_if_modified(|old| std::mem::replace(old, is_needed) != is_needed);
    }

    /// A ping tells a slow request from a broken route.
    async fn check_link(&self) {
        loop {
            self.update_route();
            self.branch.ping_committer(&self.head);
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn check_progress(&self) {
        let (branch, epoch) = (&self.branch, self.head.epoch);
        let stagger = branch.compute_stagger(epoch, TAKEOVER_WINDOW);
        // The newest sequence, and when this watcher first saw it.
        let mut progress: Option<(u64, Instant)> = None;
        let (mut poll_timeout, mut min_read_latency) = (FIRST_POLL_TIMEOUT, MAX_POLL_TIMEOUT);
        loop {
            let mut delay = POLL_INTERVAL;
            let read = timeout(poll_timeout, branch.poll_head(CHECK_INTERVAL)).await;
            poll_timeout = match read {
                Ok(_) => FIRST_POLL_TIMEOUT,
                Err(_) => {
                    branch.0.link.record_slow_poll(epoch);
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
                    branch.0.link.record_progress(epoch);
                    self.update_route();
                }
                let (_, since) = *progress.get_or_insert((sequence, Instant::now()));
                min_read_latency = min_read_latency.min(branch.0.heads.get_last_read_latency());
                let remaining = (self.get_stall_timeout(min_read_latency) + stagger)
                    .saturating_sub(since.elapsed());
                delay = delay.min(remaining);
                if remaining.is_zero() {
                    if let Err(error) = branch.acquire_role(Some(stored)).await {
                        tracing::debug!(branch = %branch.name(), %error, "takeover failed");
                    }
                    (progress, delay) = (None, CHECK_INTERVAL);
                }
            }
            sleep(delay).await;
        }
    }

    /// `min_read_latency` is that of the fastest head read since this watcher started.
    fn get_stall_timeout(&self, min_read_latency: Duration) -> Duration {
        if self.branch.0.link.has_committer_exited(self.head.epoch) || self.outbox.is_ignored() {
            return Duration::ZERO;
        }
        // A waiting process makes few puts, so their median can date from a stall that has ended.
        let max_put_latency = min_read_latency * READS_PER_PUT;
        let put_latency = self.branch.store().get_median_put_latency().min(max_put_latency);
        let stall_timeout = (MIN_STALL_TIMEOUT
            * self.branch.0.link.get_timeout_factor(self.head.epoch))
        .max(put_latency * STALL_PUT_COUNT);
        match self.branch.0.link.has_stopped_responding(self.head.epoch) {
            true => stall_timeout.mul_f64(UNREACHABLE_STALL_FACTOR),
            false => stall_timeout,
        }
    }
}
