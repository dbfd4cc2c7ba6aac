//! Delivers one attempt: over the network if possible, through the store if not, while watching
//! whether the committer still makes progress.

use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::encode_object;

use crate::format::{Head, ShortReply, StoredHead};
use crate::peer::{PeerRequest, PeerResponse};
use crate::request::{Attempt, Reply};
use crate::{Branch, Counter, Receipt, Result, TransportError};

/// Nearly every reply arrives before this, so a healthy branch is not watched at all.
const FIRST_CHECK_DELAY: Duration = Duration::from_millis(300);
const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// A committer with pending requests swaps at least every 250 ms plus one put.
const MIN_STALL_TIMEOUT: Duration = Duration::from_millis(800);
/// The stall timeout in median put latencies, for stores slower than S3.
const STALL_PUT_COUNT: u32 = 13;

/// Over this window, waiting processes spread their takeovers.
const TAKEOVER_WINDOW: Duration = Duration::from_millis(500);

const FIRST_RESEND_DELAY: Duration = Duration::from_secs(2);

/// What the routes have found out; each level implies the ones before it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Suspicion {
    None,
    /// The network route does not work, so the store route starts.
    Unreachable,
    /// The committer has probably exited, so a takeover need not wait for a stall.
    Gone,
    /// The committer does not read its inbox, so a takeover is due even if the head advances.
    IgnoresInbox,
}

struct Delivery<'a> {
    branch: &'a Branch,
    head: &'a Head,
    attempt: Attempt,
    suspicion: watch::Sender<Suspicion>,
}

impl Branch {
    /// Returns `NotCommitter` only once this process knows that the attempt's epoch has ended.
    pub(super) async fn deliver(&self, stored: &StoredHead, mut attempt: Attempt) -> Reply {
        if let Some(committer) = self.0.role.find_committer(attempt.epoch).await {
            attempt.generation = committer.get_generation();
            match committer.submit(attempt.clone()).await {
                Reply::NotCommitter => {}
                reply => return reply,
            }
        }
        let suspicion = watch::Sender::new(Suspicion::None);
        let delivery = Delivery { branch: self, head: &stored.head, attempt, suspicion };
        if delivery.has_epoch_ended() {
            return Reply::NotCommitter;
        }
        let fallback = async {
            let _ = timeout(
                delivery.get_first_check_delay(),
                delivery.wait_for(Suspicion::Unreachable),
            )
            .await;
            Box::pin(delivery.run_fallback()).await
        };
        tokio::select! {
            biased;
            reply = delivery.send_to_peer() => reply,
            reply = fallback => reply,
        }
    }
}

impl Delivery<'_> {
    fn suspect(&self, level: Suspicion) {
        self.suspicion.send_modify(|suspicion| *suspicion = level.max(*suspicion));
    }

    async fn wait_for(&self, level: Suspicion) {
        let _ = self.suspicion.subscribe().wait_for(|suspicion| *suspicion >= level).await;
    }

    fn get_first_check_delay(&self) -> Duration {
        let is_unreachable = self.branch.0.link.is_unreachable(self.attempt.epoch);
        if is_unreachable { Duration::ZERO } else { FIRST_CHECK_DELAY }
    }

    fn has_epoch_ended(&self) -> bool {
        let latest = self.branch.0.heads.get_latest();
        latest.is_some_and(|stored| !stored.head.is_held_by(self.attempt.epoch))
    }

    async fn send_to_peer(&self) -> Reply {
        let mut resend_delay = FIRST_RESEND_DELAY;
        loop {
            let call =
                self.branch.call_committer(self.head, PeerRequest::Submit(self.attempt.clone()));
            match timeout(resend_delay, call).await {
                Ok(Some(Ok(PeerResponse::Reply { reply, .. }))) => return reply,
                Ok(None) => {
                    self.suspect(Suspicion::Unreachable);
                    return pending().await;
                }
                Ok(Some(failure)) => {
                    let is_gone = matches!(
                        failure,
                        Ok(PeerResponse::NotCommitter) | Err(TransportError::Refused)
                    );
                    self.suspect(if is_gone { Suspicion::Gone } else { Suspicion::Unreachable });
                    sleep(resend_delay).await;
                }
                Err(_) => {}
            }
            resend_delay *= 2;
        }
    }

    async fn run_fallback(&self) -> Reply {
        let reply = tokio::select! {
            biased;
            reply = self.send_through_store() => Some(reply),
            () = self.watch_committer() => None,
        };
        reply.unwrap_or(Reply::NotCommitter)
    }

    async fn send_through_store(&self) -> Reply {
        self.wait_for(Suspicion::Unreachable).await;
        let (branch, store) = (self.branch, self.branch.store());
        if *self.suspicion.borrow() >= Suspicion::Gone {
            // The usual cause is a stale head, which makes a submission pointless.
            let _ = branch.read_head().await;
            if self.has_epoch_ended() {
                return Reply::NotCommitter;
            }
        }
        let prefix = branch.name().format_inbox_prefix(self.attempt.epoch);
        let body = encode_object(&self.attempt);
        let mut resend_delay = FIRST_RESEND_DELAY;
        loop {
            branch.count(Counter::SubmittedRequests);
            let key = format!("{prefix}{:016x}", branch.runtime().generate_u64());
            let mut reply = pin!(self.wait_for_stored_reply());
            let submission = async {
                let _ = store.put_immutable(&key, body.clone()).await;
                sleep(resend_delay).await;
                // The committer acknowledges a submission by deleting it.
                store.get_once(&key).await.is_ok()
            };
            let is_unacknowledged = tokio::select! {
                biased;
                reply = &mut reply => return reply,
                is_unacknowledged = submission => is_unacknowledged,
            };
            if is_unacknowledged && resend_delay > FIRST_RESEND_DELAY {
                self.suspect(Suspicion::IgnoresInbox);
            }
            resend_delay *= 2;
        }
    }

    async fn wait_for_stored_reply(&self) -> Reply {
        let store = self.branch.store();
        let start = Instant::now();
        // A reply needs the submission, a listing, a get, an intent and a swap in sequence.
        sleep(store.get_median_put_latency() * 7 / 2).await;
        loop {
            // Poll less often the longer the wait: hundreds of processes may be waiting.
            let interval = (start.elapsed() / 16).clamp(Duration::from_millis(1), CHECK_INTERVAL);
            if let Ok(Some(stored)) = self.branch.read_recent_head(interval).await
                && let Ok(Some(reply)) = self.find_stored_reply(&stored.head).await
            {
                return reply;
            }
            sleep(interval).await;
        }
    }

    async fn find_stored_reply(&self, head: &Head) -> Result<Option<Reply>> {
        Ok(match head.find_reply(self.attempt.id) {
            None => None,
            Some(ShortReply::Committed { version }) => {
                Some(Reply::Decided(Ok(Receipt { version, ..Receipt::default() })))
            }
            Some(ShortReply::InRecord { position }) => {
                let batches =
                    self.branch.read_batches(&head.intents, position - 1, position).await?;
                let records = batches.into_iter().flat_map(|batch| batch.records);
                let mut replies = records.filter_map(|record| record.reply);
                replies.find(|(id, _)| *id == self.attempt.id).map(|(_, reply)| reply)
            }
        })
    }

    /// Returns when the epoch has ended, after ending it if the committer has failed.
    async fn watch_committer(&self) {
        let branch = self.branch;
        let mut heads = branch.0.heads.subscribe();
        let epoch = self.attempt.epoch;
        let end =
            heads.wait_for(|latest| latest.as_ref().is_some_and(|new| !new.head.is_held_by(epoch)));
        tokio::select! {
            biased;
            () = async { drop(end.await) } => {}
            () = self.check_progress() => {}
        }
    }

    async fn check_progress(&self) {
        let (branch, epoch) = (self.branch, self.attempt.epoch);
        let stagger = branch.compute_stagger(epoch, TAKEOVER_WINDOW);
        // The newest sequence, and when this request first saw it.
        let mut progress: Option<(u64, Instant)> = None;
        loop {
            self.check_link();
            let mut delay = CHECK_INTERVAL;
            let read = timeout(CHECK_INTERVAL * 3, branch.read_recent_head(CHECK_INTERVAL)).await;
            if let Ok(Ok(Some(stored))) = read {
                if !stored.head.is_held_by(epoch) {
                    return;
                }
                let suspicion = *self.suspicion.borrow();
                let sequence = stored.head.sequence;
                if suspicion >= Suspicion::Gone && progress.is_some_and(|(old, _)| old < sequence) {
                    branch.0.link.record_progress_after_refusal(epoch);
                }
                progress = progress
                    .filter(|(old, _)| *old == sequence || suspicion == Suspicion::IgnoresInbox);
                let (_, since) = *progress.get_or_insert((sequence, Instant::now()));
                let remaining =
                    (self.get_stall_timeout(suspicion) + stagger).saturating_sub(since.elapsed());
                delay = delay.min(remaining);
                if remaining.is_zero() {
                    self.take_over(stored).await;
                    (progress, delay) = (None, CHECK_INTERVAL);
                }
            }
            sleep(delay).await;
        }
    }

    fn get_stall_timeout(&self, suspicion: Suspicion) -> Duration {
        let has_outlived_refusal = self.branch.0.link.has_outlived_refusal(self.attempt.epoch);
        match suspicion {
            Suspicion::IgnoresInbox => Duration::ZERO,
            Suspicion::Gone if !has_outlived_refusal => Duration::ZERO,
            _ => MIN_STALL_TIMEOUT
                .max(self.branch.store().get_median_put_latency() * STALL_PUT_COUNT),
        }
    }

    /// A ping tells a slow request from a broken route.
    fn check_link(&self) {
        let (link, epoch) = (&self.branch.0.link, self.attempt.epoch);
        if link.is_unreachable(epoch) {
            self.suspect(Suspicion::Unreachable);
        } else if *self.suspicion.borrow() == Suspicion::None && link.begin_ping(epoch) {
            let (branch, head) = (self.branch.clone(), self.head.clone());
            let ping = async move {
                let _ =
                    timeout(FIRST_RESEND_DELAY, branch.call_committer(&head, PeerRequest::Ping))
                        .await;
            };
            self.branch.runtime().spawn(ping).detach();
        }
    }

    async fn take_over(&self, stored: Arc<StoredHead>) {
        if let Err(error) = self.branch.acquire_role(Some(stored)).await {
            tracing::debug!(branch = %self.branch.name(), %error, "takeover failed");
        }
    }
}
