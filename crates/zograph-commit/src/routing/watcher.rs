//! Watches whether the committer makes progress, and takes over if it does not.
//!
//! All slow requests of a process share one watcher. If each polled and retried by itself, a short
//! stall at a high rate would cost enough CPU and store requests to make it permanent.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use zograph_store::Task;

use super::outbox::Outbox;
use crate::Branch;
use crate::format::Head;
use crate::observable::Observable;
use crate::peer::PeerRequest;

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// A committer with pending requests swaps at least every 250 ms plus one put.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// The stall timeout in median put latencies, for stores slower than S3.
const STALL_PUT_COUNT: u32 = 13;

/// Over this window, waiting processes spread their takeovers.
const TAKEOVER_WINDOW: Duration = Duration::from_millis(500);

struct Shared {
    branch: Branch,
    /// A head of the watched epoch.
    head: Head,
    outbox: Outbox,
    /// A call was refused, so a takeover need not wait for a stall.
    has_exited: AtomicBool,
    is_unreachable: Observable<bool>,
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
            has_exited: AtomicBool::new(false),
            is_unreachable: Observable::new(false),
            has_epoch_ended: Observable::new(false),
        });
        Self { _task: branch.runtime().spawn(shared.clone().run()), shared }
    }

    pub(super) fn get_outbox(&self) -> &Outbox {
        &self.shared.outbox
    }

    pub(super) fn report_exit(&self) {
        self.shared.has_exited.store(true, Ordering::Relaxed);
    }

    pub(super) async fn wait_until_unreachable(&self) {
        drop(self.shared.is_unreachable.wait_for(|is_set| *is_set).await);
    }

    pub(super) async fn wait_for_epoch_end(&self) {
        drop(self.shared.has_epoch_ended.wait_for(|is_set| *is_set).await);
    }
}

impl Shared {
    async fn run(self: Arc<Self>) {
        let epoch = self.head.epoch;
        let mut heads = self.branch.0.heads.subscribe();
        let epoch_end = async {
            let has_ended = heads
                .wait_for(|latest| latest.as_ref().is_some_and(|new| !new.head.is_held_by(epoch)));
            drop(has_ended.await);
        };
        tokio::select! {
            biased;
            () = epoch_end => {}
            () = self.check_link() => {}
            () = self.check_progress() => {}
            () = self.outbox.run(&self.branch, epoch) => {}
        }
        self.has_epoch_ended.send_replace(true);
    }

    /// A ping tells a slow request from a broken route.
    async fn check_link(&self) {
        let (link, epoch) = (&self.branch.0.link, self.head.epoch);
        loop {
            let is_unreachable = link.is_unreachable(epoch);
            (self.is_unreachable)
                .send_if_modified(|old| std::mem::replace(old, is_unreachable) != is_unreachable);
            if link.begin_ping(epoch) {
                let (branch, head) = (self.branch.clone(), self.head.clone());
                let ping = async move {
                    let _ = timeout(PING_TIMEOUT, branch.call_committer(&head, PeerRequest::Ping))
                        .await;
                };
                self.branch.runtime().spawn(ping).detach();
            }
            sleep(CHECK_INTERVAL).await;
        }
    }

    async fn check_progress(&self) {
        let (branch, epoch) = (&self.branch, self.head.epoch);
        let stagger = branch.compute_stagger(epoch, TAKEOVER_WINDOW);
        // The newest sequence, and when this watcher first saw it.
        let mut progress: Option<(u64, Instant)> = None;
        loop {
            let mut delay = CHECK_INTERVAL;
            let read = timeout(CHECK_INTERVAL * 3, branch.read_recent_head(CHECK_INTERVAL)).await;
            if let Ok(Ok(Some(stored))) = read {
                if !stored.head.is_held_by(epoch) {
                    return;
                }
                let sequence = stored.head.sequence;
                if progress.is_some_and(|(old, _)| old < sequence) && !self.outbox.is_ignored() {
                    progress = None;
                    if self.has_exited.load(Ordering::Relaxed) {
                        branch.0.link.record_progress_after_refusal(epoch);
                    }
                }
                let (_, since) = *progress.get_or_insert((sequence, Instant::now()));
                let remaining =
                    (self.get_stall_timeout() + stagger).saturating_sub(since.elapsed());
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

    fn get_stall_timeout(&self) -> Duration {
        let has_exited = self.has_exited.load(Ordering::Relaxed)
            && !self.branch.0.link.has_outlived_refusal(self.head.epoch);
        if has_exited || self.outbox.is_ignored() {
            return Duration::ZERO;
        }
        MIN_STALL_TIMEOUT.max(self.branch.store().get_median_put_latency() * STALL_PUT_COUNT)
    }
}
