//! What a follower does while the committer seems to have failed. Only the standby takes over.

use std::future::pending;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use zograph_store::encode_object;

use super::follower::Term;
use crate::heads::POLL_INTERVAL;
use crate::operations::Attempt;
use crate::peer::{BASE_TIMEOUT, Event, Health, PeerRequest, scale_timeout};
use crate::{Lane, Transaction};

/// How often the verdict is checked without an event, and the head read during a suspicion.
const CHECK_INTERVAL: Duration = scale_timeout(10);

/// The time between the evaluations that warm the cache, and the time limit of each.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);

impl Term<'_> {
    /// Never returns.
    pub(super) async fn watch_committer(&self) {
        let followers = self.followers;
        loop {
            self.wait_for_health(|health| health != Health::Reachable).await;
            if followers.get_standby_status().is_none() {
                let await_successor = async {
                    followers.peers.await_standby_takeover(self.head).await;
                    pending().await
                };
                let poll_head = async {
                    loop {
                        sleep(POLL_INTERVAL).await;
                        let _ = timeout(BASE_TIMEOUT * 5, followers.heads.poll_head(POLL_INTERVAL))
                            .await;
                    }
                };
                tokio::select! {
                    biased;
                    _ = self.wait_for_health(|health| health == Health::Reachable) => {}
                    () = await_successor => {}
                    () = poll_head => {}
                }
                continue;
            }
            let gather_evidence = async {
                futures::join!(self.read_heads(), self.call_witnesses(), self.probe_store());
                pending().await
            };
            let health = tokio::select! {
                biased;
                health = self.wait_for_health(|health| health != Health::StoreOnly) => health,
                health = gather_evidence => health,
            };
            self.record_event(Event::WatchEnd);
            if health == Health::Failed
                && let Some(stored) = followers.heads.get_latest()
                && stored.head.is_held_by(self.head.epoch)
            {
                // The log then comes from the store, without a call that would time out.
                followers.peers.committer.record_event(self.head.epoch, Event::Refusal);
                followers.router.take_over(stored).await;
                sleep(CHECK_INTERVAL).await;
            }
        }
    }

    async fn wait_for_health(&self, predicate: impl Fn(Health) -> bool) -> Health {
        loop {
            let (health, is_silent) = {
                let (detector, now) = (self.detector.lock(), Instant::now());
                (detector.get_health(now), detector.is_silent(now) || detector.is_refused())
            };
            if let Some(is_responsive) = &mut *self.followers.standby_status.lock() {
                *is_responsive = !is_silent;
            }
            if predicate(health) {
                return health;
            }
            let _ = timeout(CHECK_INTERVAL, self.wakeup.notified()).await;
        }
    }

    async fn read_heads(&self) {
        let (heads, start) = (&self.followers.heads, Instant::now());
        loop {
            let spacing = sleep((start.elapsed() / 8).clamp(CHECK_INTERVAL, POLL_INTERVAL));
            if let Ok(Some(stored)) = heads.read_head().await {
                self.record_event(self.followers.peers.describe_head(&stored.head));
            }
            spacing.await;
        }
    }

    /// Records an event once most witnesses have answered.
    async fn call_witnesses(&self) {
        let witnesses = self.witnesses.lock().clone();
        let peers = &self.followers.peers;
        let mut calls: FuturesUnordered<_> = (witnesses.iter())
            .map(|address| peers.call_peer(address, Lane::Heartbeats, self.head, PeerRequest::Ping))
            .collect();
        let mut missing_count = witnesses.len().div_ceil(2);
        while missing_count > 0 {
            let Some(response) = calls.next().await else { return };
            missing_count -= usize::from(response.is_ok());
        }
        self.record_event(Event::WitnessResponse);
    }

    /// Times puts of an empty submission, which tell a stalled committer from a slow store.
    async fn probe_store(&self) {
        let scope = &self.followers.scope;
        let prefix = scope.name().format_inbox_prefix(self.head.epoch);
        let start = Instant::now();
        loop {
            if self.detector.lock().has_reported_stall() {
                let key = format!("{prefix}{:016x}", scope.runtime().generate_u64());
                let put_start = Instant::now();
                let put = scope.store().put_once(&key, encode_object(&Vec::<Attempt>::new()));
                let is_stored = matches!(timeout(BASE_TIMEOUT * 5, put).await, Ok(Ok(_)));
                let latency = if is_stored { put_start.elapsed() } else { BASE_TIMEOUT * 5 };
                self.record_event(Event::ProbePut(latency));
            }
            sleep((start.elapsed() / 8).max(CHECK_INTERVAL)).await;
        }
    }

    /// Evaluates some of the committer's writes and discards the results, so that the filters and
    /// blocks that validation reads are cached before a takeover. Never returns.
    pub(super) async fn evaluate_samples(&self) {
        let context = &self.followers.scope.context;
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let Some(payload) = self.sample_payload.lock().take() else { continue };
            let Some(published) = self.followers.view.get_published() else { continue };
            let evaluator = context.evaluator.clone();
            let start = Instant::now();
            let evaluation = async move {
                let snapshot = published.get_exact_snapshot();
                // Every commit looks its write ID up, and finds none.
                let absent_id = snapshot.position().to_string();
                let lookup = snapshot.get(crate::format::WRITE_ID_TREE, absent_id.as_bytes());
                let mut transaction = Transaction::new(snapshot.clone());
                drop(futures::join!(lookup, evaluator.evaluate(&payload, &mut transaction)));
            };
            let evaluation = timeout(SAMPLE_TIMEOUT, AssertUnwindSafe(evaluation).catch_unwind());
            drop(context.pools.evaluations.spawn(evaluation).await);
            // A slow sample may have been an expensive one.
            sleep(start.elapsed()).await;
        }
    }
}
