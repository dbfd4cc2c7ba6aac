//! What a follower does to be ready for a takeover, and while the committer seems to have failed.

use std::future::pending;
use std::panic::AssertUnwindSafe;
use std::time::Duration;

use bytes::Bytes;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::{Instant, sleep, timeout};
use zograph_store::boxed_future;

use super::coordinator::MAX_SAMPLE_COUNT;
use super::follower::Term;
use crate::format::WRITE_ID_TREE;
use crate::peer::{Event, FailureDetector, PeerRequest};
use crate::{Lane, Transaction};

/// The time between the rounds of evaluations that warm the cache, and the time limit of each.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
const SAMPLE_TIMEOUT: Duration = Duration::from_millis(500);

impl Term<'_> {
    /// Runs the watcher, which takes over if that is due, during each suspicion. Never returns.
    #[boxed_future]
    pub(super) async fn watch_committer(&self) {
        let (committer, epoch) = (&self.followers.peers.committer, self.head.epoch);
        let get_recovery_time = |detector: &FailureDetector, now| {
            detector.get_suspicion_time(now).is_none_or(|time| time > now).then_some(now)
        };
        loop {
            committer.wait_until(epoch, FailureDetector::get_suspicion_time).await;
            let _watcher = self.followers.router.join_watcher(self.head, false);
            tokio::select! {
                biased;
                () = committer.wait_until(epoch, get_recovery_time) => {}
                () = self.call_witnesses().then(|()| pending()) => {}
            }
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
        peers.committer.record_event(self.head.epoch, Event::WitnessResponse);
    }

    pub(super) fn add_samples(&self, added: Vec<(String, Bytes)>) {
        let mut samples = self.samples.lock();
        samples.extend(added);
        samples.truncate(MAX_SAMPLE_COUNT * 4);
    }

    /// Evaluates some of the committer's writes and discards the results, so that the filters and
    /// blocks that validation reads are cached before a takeover. Never returns.
    #[boxed_future]
    pub(super) async fn evaluate_samples(&self) {
        let context = &self.followers.scope.context;
        loop {
            sleep(SAMPLE_INTERVAL).await;
            let samples = std::mem::take(&mut *self.samples.lock());
            let Some(published) =
                self.followers.view.get_published().filter(|_| !samples.is_empty())
            else {
                continue;
            };
            let (evaluator, start) = (context.evaluator.clone(), Instant::now());
            let key_generator = context.key_generator.clone();
            let round = async move {
                let snapshot = published.get_exact_snapshot();
                let evaluate = async |(write_id, payload): (String, Bytes)| {
                    // Every commit looks its write ID up, and finds none.
                    let absent_id = write_id + "\0";
                    let lookup = snapshot.get(WRITE_ID_TREE, absent_id.as_bytes());
                    let mut transaction = Transaction::new(snapshot.clone());
                    transaction.set_key_generator(&key_generator);
                    drop(futures::join!(lookup, evaluator.evaluate(&payload, &mut transaction)));
                };
                samples.into_iter().map(evaluate).collect::<FuturesUnordered<_>>().count().await
            };
            let round = timeout(SAMPLE_TIMEOUT, AssertUnwindSafe(round).catch_unwind());
            drop(context.pools.evaluations.spawn(round).await);
            // Only expensive writes take longer than a few gets.
            if start.elapsed() > SAMPLE_TIMEOUT / 2 {
                sleep(start.elapsed()).await;
            }
        }
    }
}
