//! The task of a successor: it receives the committer's heartbeats, applies its log, and takes over.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zograph_store::boxed_future;

use super::Router;
use super::appointment::APPOINTMENT_INTERVAL;
use super::rule::{Evidence, STALL_TIMEOUT, get_heartbeat_timeout};
use super::samples::MAX_SAMPLE_COUNT;
use super::subscription::SUBSCRIPTION_DURATION;
use crate::format::{Epoch, Head, Role, StoredHead};
use crate::heads::POLL_INTERVAL;
use crate::peer::{
    BASE_TIMEOUT, DecayingPeak, HEARTBEAT_INTERVAL, Heartbeat, PeerRequest, PeerResponse,
};
use crate::routing::late_requests::LATE_REQUEST_DELAY;
use crate::{Counter, Lane};

/// An appointment that no committer renews ends after this many intervals. That exceeds a takeover.
const MAX_APPOINTMENT_INTERVAL_COUNT: u32 = 8;

/// What the heartbeats of one epoch have said.
#[derive(Default)]
struct Reports {
    last: Option<Heartbeat>,
    sequence: u64,
    /// Since when requests have waited for the head after `sequence`.
    stall_start: Option<Instant>,
    peak_stall: DecayingPeak,
}

/// A successor's view of one epoch.
struct Observer<'a> {
    router: &'a Arc<Router>,
    head: &'a Head,
    reports: Mutex<Reports>,
    samples: Mutex<Vec<(String, Bytes)>>,
}

/// Ends the appointment, also after a panic.
struct AppointmentGuard(Arc<Router>);

impl Drop for AppointmentGuard {
    fn drop(&mut self) {
        let mut appointed_at = self.0.succession.appointed_at.lock();
        *appointed_at = None;
        self.0.scope.context.standby_slots.add_permits(1);
        self.0.succession.observed_epoch.send_replace(None);
    }
}

impl Router {
    pub(crate) fn is_successor(&self) -> bool {
        self.succession.appointed_at.lock().is_some()
    }

    /// Makes this process a successor of the committer of `epoch`, unless it is exiting or full.
    pub(crate) fn accept_appointment(self: &Arc<Self>, epoch: Epoch) -> bool {
        if self.scope.context.is_shut_down.load(Relaxed) {
            return false;
        }
        let mut appointed_at = self.succession.appointed_at.lock();
        if appointed_at.is_none() {
            let Ok(slot) = self.scope.context.standby_slots.try_acquire() else { return false };
            // The task's guard returns it.
            slot.forget();
            self.scope.increment_counter(Counter::Appointments);
            self.succession.observed_epoch.send_replace(Some(epoch));
            // The threads of the committers, because reads must not delay the heartbeats.
            self.scope.context.pools.commits.spawn(self.clone().run_successor()).detach();
        }
        *appointed_at = Some(Instant::now());
        true
    }

    /// Waits until this process is a successor in a later epoch than `epoch`, or in none.
    pub(crate) async fn wait_for_role_change(&self, epoch: Epoch) {
        let has_moved = |it: &Option<Epoch>| it.is_none_or(|it| it.sequence > epoch.sequence);
        let change = async { drop(self.succession.observed_epoch.wait_for(has_moved).await) };
        let _ = timeout(SUBSCRIPTION_DURATION, change).await;
    }

    fn get_appointment_age(&self) -> Duration {
        self.succession.appointed_at.lock().map_or(Duration::MAX, |time| time.elapsed())
    }

    #[boxed_future]
    async fn run_successor(self: Arc<Self>) {
        let _guard = AppointmentGuard(self.clone());
        let wait_for_expiry = async {
            while self.get_appointment_age() < APPOINTMENT_INTERVAL * MAX_APPOINTMENT_INTERVAL_COUNT
                && !self.scope.context.is_shut_down.load(Relaxed)
            {
                sleep(HEARTBEAT_INTERVAL).await;
            }
        };
        tokio::select! {
            biased;
            () = wait_for_expiry => {}
            () = self.observe_epochs() => {}
        }
    }

    /// Observes each committer in turn, until one dismisses this process or this process is one.
    async fn observe_epochs(self: &Arc<Self>) {
        let mut is_committer_exiting = false;
        while let Some(stored) = self.heads.get_latest() {
            let head = &stored.head;
            if head.role == (Role::Vacant { is_contended: true }) {
                self.fill_vacancy_in_turn(stored, is_committer_exiting).await;
                continue;
            }
            if !self.peers.has_remote_committer(head) {
                return;
            }
            self.succession.observed_epoch.send_replace(Some(head.epoch));
            // Opens the connections that a takeover needs.
            self.probe_replicas();
            let observer = Observer::new(self, head);
            tokio::select! {
                biased;
                () = self.heads.wait_for_epoch_end(head.epoch) => {}
                () = observer.receive_heartbeats() => return,
                () = observer.judge_committer() => {}
                () = observer.apply_log() => {}
                () = self.evaluate_samples(&observer.samples) => {}
            }
            is_committer_exiting =
                observer.reports.into_inner().last.is_some_and(|it| it.is_exiting);
        }
    }

    /// Returns once the role that is vacant in `stored` has a new holder.
    async fn fill_vacancy_in_turn(self: &Arc<Self>, stored: Arc<StoredHead>, has_exited: bool) {
        // A committer that leaves replies in the head may have resigned for a partition, and its
        // successors are on its side of that.
        if has_exited || !stored.head.has_replies() {
            self.wait_for_turn(&stored.head).await;
            if let Err(error) = self.acquire_role(Some(stored.clone())).await {
                tracing::debug!(branch = %self.scope.name(), %error, "cannot claim the role");
            }
        }
        tokio::select! {
            biased;
            _ = self.heads.wait_for_next_head(stored.head.sequence) => {}
            () = self.wait_for_claim(stored.head.sequence) => {}
        }
    }
}

impl<'a> Observer<'a> {
    fn new(router: &'a Arc<Router>, head: &'a Head) -> Self {
        let (mut reports, now) = (Reports::default(), Instant::now());
        // A new committer may be busy with a backlog, and some stores accept one swap a second.
        router.peers.update_link(head.epoch, |link| link.record_latency(BASE_TIMEOUT / 2, now));
        reports.peak_stall.record_value(STALL_TIMEOUT, now);
        Self { router, head, reports: Mutex::new(reports), samples: Mutex::default() }
    }

    /// Returns when the committer has dismissed this process.
    async fn receive_heartbeats(&self) {
        let Router { scope, heads, peers, .. } = &**self.router;
        let mut is_retry = false;
        loop {
            let request = PeerRequest::AwaitHeartbeat {
                address: scope.context.options.address.clone().unwrap_or_default(),
                version: self.router.view.get_version(),
                known_sequence: heads.guard.get_sequence(),
            };
            let (start, call) = (Instant::now(), peers.call_committer(self.head, request));
            // Repeating a call that is only slow loses nothing, since any answer ends the silence.
            let Ok(Some(Ok(PeerResponse::Heartbeat(heartbeat)))) =
                timeout(STALL_TIMEOUT, call).await
            else {
                // The first retry tells a broken connection from a closed port.
                if std::mem::replace(&mut is_retry, true) {
                    sleep_until(start + HEARTBEAT_INTERVAL).await;
                }
                continue;
            };
            is_retry = false;
            let latency = start.elapsed().saturating_sub(HEARTBEAT_INTERVAL);
            peers.update_link(self.head.epoch, |link| link.record_latency(latency, Instant::now()));
            let own_address = scope.context.options.address.as_ref();
            let is_named = own_address.is_some_and(|it| heartbeat.successors.contains(it));
            self.record_heartbeat(heartbeat);
            // The committer names its successors only after it has called all of them.
            if !is_named && self.router.get_appointment_age() > APPOINTMENT_INTERVAL * 2 {
                return;
            }
        }
    }

    fn record_heartbeat(&self, mut heartbeat: Heartbeat) {
        if let Some((bytes, etag)) = heartbeat.head.take() {
            // Damage ends the wait for the epoch's end.
            let _ = self.router.heads.observe_head_object(bytes, etag, 0);
        }
        if self.samples.lock().len() < MAX_SAMPLE_COUNT * 3 {
            self.samples.lock().append(&mut heartbeat.samples);
        }
        if !heartbeat.successors.is_empty() {
            self.router.subscribe_to_successors(self.head, &heartbeat.successors);
        }
        let (mut reports, now) = (self.reports.lock(), Instant::now());
        let sequence = self.router.heads.guard.get_sequence();
        if std::mem::replace(&mut reports.sequence, sequence) != sequence
            && let Some(start) = reports.stall_start.take()
        {
            reports.peak_stall.record_value(now - start, now);
        }
        reports.stall_start =
            heartbeat.has_pending_requests.then(|| reports.stall_start.unwrap_or(now));
        reports.last = Some(heartbeat);
    }

    fn is_heartbeat_late(&self) -> bool {
        let (peers, now) = (&self.router.peers, Instant::now());
        // A call for a heartbeat is always pending, also after the response to another call.
        peers.update_link(self.head.epoch, |link| link.record_call(now));
        let link = peers.get_link(self.head.epoch);
        link.is_refused || link.get_silence(now) >= get_heartbeat_timeout(&link, now) / 2
    }

    fn is_suspected(&self) -> bool {
        let stall_start = self.reports.lock().stall_start;
        self.is_heartbeat_late() || stall_start.is_some_and(|it| it.elapsed() >= LATE_REQUEST_DELAY)
    }

    /// Applies the takeover rule during each suspicion. Returns when the epoch has ended.
    async fn judge_committer(&self) {
        loop {
            wait_until(|| self.is_suspected()).await;
            let has_witnesses = AtomicBool::new(false);
            let get_evidence = || {
                let (is_late, reports) = (self.is_heartbeat_late(), self.reports.lock());
                Evidence {
                    has_reported_requests: !is_late && reports.stall_start.is_some(),
                    has_witnesses: is_late && has_witnesses.load(Relaxed),
                    peak_stall: reports.peak_stall.get_value(Instant::now()),
                    ..Evidence::default()
                }
            };
            let find_witnesses = async {
                wait_until(|| self.is_heartbeat_late()).await;
                self.router.probe_replicas();
                has_witnesses.store(self.call_witnesses().await, Relaxed);
                pending().await
            };
            let stored = self.router.heads.get_latest();
            let Some(stored) = stored.filter(|it| it.head.epoch == self.head.epoch) else { return };
            let stall_start = {
                let reports = self.reports.lock();
                reports.stall_start.filter(|_| reports.sequence == stored.head.sequence)
            };
            tokio::select! {
                biased;
                () = wait_until(|| !self.is_suspected()) => {}
                () = find_witnesses => {}
                () = self.router.apply_takeover_rule(&stored.head, stall_start, &get_evidence) => return,
            }
        }
    }

    /// Whether at least half of the witnesses answer. Better ranks do not count, because this process
    /// acts only if they have failed.
    async fn call_witnesses(&self) -> bool {
        let Some(mut witnesses) = self.reports.lock().last.as_ref().map(|it| it.witnesses.clone())
        else {
            return false;
        };
        let Router { scope, peers, .. } = &**self.router;
        let own_address = scope.context.options.address.as_ref();
        let Some(own_index) = witnesses.iter().position(|it| Some(it) == own_address) else {
            return false;
        };
        witnesses.drain(..=own_index);
        let calls: FuturesUnordered<_> = (witnesses.iter())
            .map(|address| peers.call_peer(address, Lane::Commits, self.head, PeerRequest::Ping))
            .collect();
        let required_count = witnesses.len().div_ceil(2);
        let responses = calls.filter(|response| std::future::ready(response.is_ok()));
        responses.take(required_count).count().await == required_count
    }

    /// Keeps the state near the committer's, so that a takeover has little to apply.
    async fn apply_log(&self) {
        let (Router { heads, view, .. }, mut sequence) = (&**self.router, 0);
        // Without the store, a load would hold the view until its gets time out, after the outage too.
        _ = heads.read_head().await;
        while let Some(stored) = heads.wait_for_next_head(sequence).await {
            sequence = stored.head.sequence;
            if let Err(error) = view.catch_up(stored).await {
                tracing::debug!(branch = %heads.scope.name(), %error, "cannot apply the log");
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

async fn wait_until(condition: impl Fn() -> bool) {
    while !condition() {
        sleep(HEARTBEAT_INTERVAL / 4).await;
    }
}
