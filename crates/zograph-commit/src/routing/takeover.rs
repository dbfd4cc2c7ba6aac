//! Acquires the committer role. Recovery is this one swap: it publishes the failed committer's
//! complete chain of intents, and by starting a new epoch invalidates all its others.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zograph_store::{SwapOutcome, compute_backoff, decode_object, encode_object};

use crate::branch::REQUEST_TIMEOUT;
use crate::committer::Committer;
use crate::format::{Epoch, Head, Intent, IntentRef, Role, StoredHead};
use crate::peer::PeerRequest;
use crate::reader::decode_batches;
use crate::{Branch, Counter, Error, ErrorCode, Result, register_branch};

/// The number of waiting processes that the stagger is shaped for.
const EXPECTED_WAITER_COUNT: f64 = 400.0;

/// Intents are looked for this many at a time. Hundreds of processes may probe at once, and each
/// concurrent get needs a connection.
const PROBE_WINDOW: u64 = 3;
const MAX_PROBE_WINDOWS: u64 = 3;

const MAX_SWAP_TRIES: u32 = 12;

/// What became of the unpublished intents that a takeover found.
#[derive(Default)]
pub(crate) struct Recovery {
    finished_count: u64,
    undone_count: u64,
}

impl Branch {
    /// This process's delay within `window`. The density of delays grows exponentially, so that few
    /// processes act before the first one's swap is visible, whether 4 or 400 are waiting.
    pub(crate) fn compute_stagger(&self, epoch: Epoch, window: Duration) -> Duration {
        let hash = xxh3_64_with_seed(&epoch.nonce.to_le_bytes(), self.0.context.nonce);
        let uniform = (hash >> 11) as f64 / (1u64 << 53) as f64;
        window.mul_f64((1.0 + uniform.ln() / EXPECTED_WAITER_COUNT.ln()).max(0.0))
    }

    /// Tries to replace `observed`, or to create the head. On success the role has an owner or the
    /// head has advanced, not necessarily through this process.
    pub(super) async fn acquire_role(&self, observed: Option<Arc<StoredHead>>) -> Result<()> {
        if self.0.context.is_shut_down.load(Ordering::SeqCst) {
            return Err(Error::new(ErrorCode::Unavailable, "this process is shutting down"));
        }
        let sequence = observed.as_ref().map_or(0, |stored| stored.head.sequence);
        let epoch = Epoch { sequence: sequence + 1, nonce: self.runtime().generate_u64() };
        if self.has_advanced(sequence) {
            return Ok(());
        }
        if !self.0.role.begin_acquisition(epoch) {
            self.0.role.wait_for_acquisition().await;
            return Ok(());
        }
        // Detached, because a swap that wins must start a committer even if the caller is gone.
        let (sender, receiver) = tokio::sync::oneshot::channel();
        let branch = self.clone();
        let acquisition = async move {
            let result = branch.start_epoch(epoch, observed).await;
            if !matches!(result, Ok(true)) {
                branch.0.role.clear_epoch(epoch);
            }
            let _ = sender.send(result.map(drop));
        };
        self.runtime().spawn(acquisition).detach();
        receiver.await.unwrap_or(Ok(()))
    }

    pub(super) fn has_advanced(&self, sequence: u64) -> bool {
        self.0.heads.get_latest().is_some_and(|latest| latest.head.sequence > sequence)
    }

    /// Returns whether this process is now the committer of `epoch`.
    async fn start_epoch(&self, epoch: Epoch, observed: Option<Arc<StoredHead>>) -> Result<bool> {
        if self.is_in_copy() {
            Box::pin(self.0.context.identity.copy_status.detach_copy(self.store())).await?;
        }
        let mut head = match &observed {
            Some(stored) => stored.head.clone(),
            None => Head::new(self.choose_database_id()?),
        };
        let mut recovery = None;
        if matches!(head.role, Role::Held { .. }) {
            recovery = Some(self.finish_intents(&mut head).await);
            // Checking last keeps the window in which two processes both swap short.
            self.read_head().await?;
            if self.has_advanced(head.sequence) {
                return Ok(false);
            }
        }
        if let Some(stored) = observed.clone() {
            let branch = self.clone();
            self.runtime().spawn(async move { drop(branch.catch_up(stored).await) }).detach();
        }
        let address = self.0.context.options.address.clone();
        head.start_epoch(epoch, Role::Held { address, generation: 0 });
        let Some(stored) = self.swap_first_head(head, observed.as_deref()).await? else {
            self.increment_counter(Counter::FailedSwaps);
            return Ok(false);
        };
        if stored.head.state.position == 0 {
            register_branch(self.store(), self.name(), stored.head.database_id).await?;
        }
        Committer::start(self.clone(), stored.clone());
        match recovery.zip(observed) {
            Some((recovery, replaced)) => self.report_takeover(&recovery, replaced, &stored),
            None => self.increment_counter(Counter::Claims),
        }
        Ok(true)
    }

    /// Returns `head` as stored, or `None` if another swap won. No response but success tells the
    /// outcome: only the head does, and only this process writes heads of this epoch.
    async fn swap_first_head(
        &self,
        head: Head,
        observed: Option<&StoredHead>,
    ) -> Result<Option<Arc<StoredHead>>> {
        let bytes = encode_object(&head);
        let put_latency = self.estimate_put_latency();
        for try_index in 0..MAX_SWAP_TRIES {
            // A read since may have found the same head under another ETag.
            let known = self.get_known_head()?;
            let known =
                known.as_deref().filter(|known| observed.is_some_and(|it| it.bytes == known.bytes));
            let expected = known.or(observed).map(|stored| &stored.etag);
            let swap = self.store().swap(self.name().head_key(), bytes.clone(), expected);
            let outcome = timeout(put_latency * 3 * (try_index + 1), swap).await;
            if let Ok(SwapOutcome::Applied(etag)) = outcome {
                let stored = Arc::new(StoredHead { head, etag, bytes });
                self.observe_head(stored.clone(), 0)?;
                return Ok(Some(stored));
            }
            let latest = self.read_head().await?;
            if let Some(stored) = latest.filter(|stored| stored.head.sequence >= head.sequence) {
                return Ok((stored.head.epoch == head.epoch).then_some(stored));
            }
            sleep(compute_backoff(self.runtime(), try_index, put_latency / 4, put_latency * 4))
                .await;
        }
        let message = format!("the store does not apply swaps of {}", self.name().head_key());
        Err(Error::new(ErrorCode::Unavailable, message))
    }

    /// Appends to `head` the intents of its epoch that extend it without a gap. Missing one is
    /// safe: none of its requests has been answered, and their senders try again.
    pub(crate) async fn finish_intents(&self, head: &mut Head) -> Recovery {
        let intents = self.probe_intents(head).await;
        let oldest_time_ms =
            self.store().estimate_clock_ms().saturating_sub(REQUEST_TIMEOUT.as_millis() as u64);
        loop {
            let position = head.state.position;
            let extensions = (intents.iter().filter(|intent| intent.time_ms >= oldest_time_ms))
                .filter_map(|intent| Some((intent.find_extension(position)?, intent)));
            let Some((last_position, intent)) = extensions.max_by_key(|extension| extension.0)
            else {
                break;
            };
            let key = self.name().format_intent_key(intent.epoch, intent.number);
            let Ok(batches) =
                decode_batches(self.runtime(), key, intent.batches.clone(), position).await
            else {
                break;
            };
            let reference = IntentRef { epoch: intent.epoch, number: intent.number, last_position };
            head.append_intent(reference, &batches);
        }
        let is_finished = |intent: &&Intent| {
            intent.batches.last().is_some_and(|batch| batch.last_position <= head.state.position)
        };
        let finished_count = intents.iter().filter(is_finished).count() as u64;
        Recovery { finished_count, undone_count: intents.len() as u64 - finished_count }
    }

    /// Fetches the intents of `head`'s epoch that hold unpublished records.
    async fn probe_intents(&self, head: &Head) -> Vec<Intent> {
        let probe_timeout =
            (self.store().get_median_get_latency() * 5).max(Duration::from_millis(50));
        let mut intents = Vec::new();
        for window in 0..MAX_PROBE_WINDOWS {
            let first_number = head.next_intent_number + window * PROBE_WINDOW;
            let probes = (first_number..first_number + PROBE_WINDOW).map(|number| async move {
                let key = self.name().format_intent_key(head.epoch, number);
                let object = timeout(probe_timeout, self.store().get(&key)).await.ok()?.ok()?;
                let intent: Intent = decode_object(&key, &object.bytes).ok()?;
                ((intent.epoch, intent.number) == (head.epoch, number)).then_some(intent)
            });
            let found = join_all(probes).await;
            let may_continue = found.iter().any(Option::is_some);
            intents.extend(found.into_iter().flatten());
            if !may_continue || self.has_advanced(head.sequence) {
                break;
            }
        }
        intents.retain(|intent| {
            intent.batches.last().is_some_and(|batch| batch.last_position > head.state.position)
        });
        intents
    }

    fn report_takeover(&self, recovery: &Recovery, replaced: Arc<StoredHead>, stored: &StoredHead) {
        let counters = &self.0.context.counters;
        counters.increment(Counter::Takeovers);
        counters.add(Counter::IntentsFinished, recovery.finished_count);
        counters.add(Counter::IntentsUndone, recovery.undone_count);
        tracing::info!(
            branch = %self.name(),
            epoch = %stored.head.epoch,
            intents_finished = recovery.finished_count,
            intents_undone = recovery.undone_count,
            commits_finished = stored.head.state.version - replaced.head.state.version,
            "took over the committer role"
        );
        let request =
            PeerRequest::Announce { bytes: stored.bytes.clone(), etag: stored.etag.clone() };
        let branch = self.clone();
        let announcement = async move {
            let _ = timeout(REQUEST_TIMEOUT, branch.call_committer(&replaced.head, request)).await;
        };
        self.runtime().spawn(announcement).detach();
    }
}
