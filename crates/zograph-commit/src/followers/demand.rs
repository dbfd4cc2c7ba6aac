//! The side of a process that uses a branch: it reports its reads, and admits its share of them.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::admission::ReadBucket;
use super::{Followers, ROSTER_INTERVAL};
use crate::flow::SenderId;
use crate::format::Head;
use crate::identity::publication::Completion;
use crate::peer::{Applicant, BASE_TIMEOUT, ReadRate, scale_timeout};

/// The least time between the roster requests that a rising rate causes.
const SURGE_INTERVAL: Duration = scale_timeout(50);
/// Fewer reads a second are neither a surge, nor a reason to start a committer.
const MIN_BUSY_READS_PER_S: u32 = 8;

#[derive(Default)]
pub(super) struct Activity {
    clock_origin: Option<Instant>,
    interval_start: Option<Instant>,
    last_read: Option<Instant>,
    /// The reads since `interval_start`, and the rate before it.
    read_count: u32,
    previous_reads_per_s: u32,
    /// The rate that the committer knows, or is about to.
    reported_reads_per_s: u32,
    last_surge: Option<Instant>,
    bucket: ReadBucket,
    /// Each short read that waits for a follower holds a clone.
    pending_reads: Arc<()>,
    /// Their number when the latest request arrived. A later count would include that request, and
    /// requests are what causes reports.
    pending_read_count: u32,
    /// Set while this process has lost the store, and so is no candidate.
    pub(super) next_store_probe: Option<Instant>,
}

impl Activity {
    fn estimate_reads_per_s(&self) -> u32 {
        match self.last_read.is_some_and(|time| time.elapsed() < ROSTER_INTERVAL * 2) {
            true => self.previous_reads_per_s.max(self.read_count).max(1),
            false => 0,
        }
    }

    pub(super) fn describe_applicant(&mut self, id: SenderId) -> Applicant {
        self.reported_reads_per_s = self.estimate_reads_per_s();
        let send_time = self.clock_origin.get_or_insert_with(Instant::now).elapsed();
        let (reads_per_s, send_time_us) = (self.reported_reads_per_s, send_time.as_micros() as i64);
        let pending_read_count = self.pending_read_count;
        Applicant { id, address: None, reads_per_s, pending_read_count, send_time_us }
    }
}

impl Followers {
    /// Records a read or a write of this process. It asks for the roster once a second, and
    /// whenever the rate of reads has doubled.
    pub(crate) fn record_request(self: &Arc<Self>, is_read: bool) {
        if self.scope.context.options.transport.is_none() {
            return;
        }
        let (now, mut activity) = (Instant::now(), self.activity.lock());
        activity.pending_read_count = Arc::strong_count(&activity.pending_reads) as u32 - 1;
        if is_read {
            (activity.last_read, activity.read_count) = (Some(now), activity.read_count + 1);
        }
        if activity.interval_start.is_none_or(|time| now - time >= ROSTER_INTERVAL) {
            let elapsed = activity.interval_start.replace(now).map(|time| now - time);
            let elapsed_s = elapsed.unwrap_or(ROSTER_INTERVAL).as_secs_f64();
            activity.previous_reads_per_s =
                (f64::from(std::mem::take(&mut activity.read_count)) / elapsed_s) as u32;
            if activity.next_store_probe.is_some_and(|time| time <= now) {
                self.scope.runtime().spawn(self.clone().end_suspension()).detach();
            }
            drop(activity);
            let followers = self.clone();
            self.scope.runtime().spawn(async move { followers.refresh_roster().await }).detach();
        } else if activity.read_count > activity.reported_reads_per_s * 2 + MIN_BUSY_READS_PER_S {
            (activity.reported_reads_per_s, activity.last_surge) = (activity.read_count, Some(now));
            drop(activity);
            self.scope.runtime().spawn(self.clone().await_new_roster(SURGE_INTERVAL)).detach();
        }
    }

    async fn end_suspension(self: Arc<Self>) {
        if self.probe_store().await {
            self.activity.lock().next_store_probe = None;
        }
    }

    /// Waits for a roster request that starts after this call, and `spacing` after the last one.
    pub(crate) async fn await_new_roster(self: Arc<Self>, spacing: Duration) {
        let create_request = || self.clone().fetch_roster();
        let _ = self.roster_requests.refresh(self.scope.runtime(), spacing, create_request).await;
    }

    /// Whether a read fits this process's share of the limit. During a surge it waits for a new share.
    pub(crate) async fn admit_read(self: &Arc<Self>) -> bool {
        let try_admit = || {
            let roster = self.peers.find_roster(Duration::MAX);
            roster.filter(|roster| !roster.followers.is_empty()).is_none_or(|roster| {
                let Activity { bucket, reported_reads_per_s, .. } = &mut *self.activity.lock();
                bucket.try_admit(&roster, *reported_reads_per_s, Instant::now())
            })
        };
        if try_admit() {
            return true;
        }
        if self.activity.lock().last_surge.is_none_or(|time| time.elapsed() >= SURGE_INTERVAL) {
            return false;
        }
        Box::pin(self.clone().await_new_roster(SURGE_INTERVAL)).await;
        try_admit()
    }

    pub(crate) fn record_read_limit(&self, limit: ReadRate) {
        self.activity.lock().bucket.record_limit(limit);
    }

    /// Counts a short read as pending until the result is dropped.
    pub(crate) fn track_pending_read(&self) -> Arc<()> {
        self.activity.lock().pending_reads.clone()
    }

    /// Starts a committer on the `vacant` branch if this process reads it often while the store
    /// fails requests. Hundreds of readers exceed the store's limit for one head, and only a
    /// committer can appoint followers.
    pub(super) fn claim_role_if_throttled(&self, vacant: &Head) {
        let start = Instant::now().checked_sub(ROSTER_INTERVAL);
        let find_error = || self.scope.store().find_error_since(start?);
        if self.activity.lock().estimate_reads_per_s() >= MIN_BUSY_READS_PER_S
            && find_error().is_some_and(|error| error.is_transient())
            // A claim would turn a backup into a database of its own.
            && (!self.heads.is_in_copy()
 || self.scope.context.identity.copy_status.get_completion() == Completion::Final)
        {
            let delay = self.scope.compute_stagger(vacant.epoch, BASE_TIMEOUT * 2);
            let router = self.router.clone();
            let claim = async move {
                sleep(delay).await;
                drop(router.claim_role().await);
            };
            self.scope.runtime().spawn(claim).detach();
        }
    }
}
