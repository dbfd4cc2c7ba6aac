//! Finishes or undoes the intents that a failed committer has started and not confirmed.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use zograph_store::boxed_future;

use super::HeadTracker;
use crate::Result;
use crate::context::REQUEST_TIMEOUT;
use crate::format::{Batch, Head, Intent, IntentRef, decode_batches};

/// Intents are looked for this many at a time. Hundreds of processes may probe at once, and each
/// concurrent get needs a connection.
const PROBE_WINDOW: u64 = 3;
const MAX_PROBE_WINDOWS: u64 = 3;

/// What became of the unconfirmed intents that a takeover found.
#[derive(Default)]
pub(crate) struct Recovery {
    pub(crate) finished_count: u64,
    pub(crate) undone_count: u64,
    /// The batches of the finished intents.
    pub(crate) batches: Vec<Batch>,
}

impl HeadTracker {
    /// Appends to `head` the intents of its epoch that extend it without a gap. The result holds
    /// only if a swap then replaces exactly the stored head: its committer may still name repeats.
    ///
    /// It looks for unnamed intents besides `staged`, which only an upgrade has. Missing one of those
    /// is safe: none of its requests has been answered, and their senders try again.
    #[boxed_future]
    pub(crate) async fn finish_intents(
        &self,
        head: &mut Head,
        staged: &[Intent],
    ) -> Result<Recovery> {
        let unnamed = self.probe_intents(head).await;
        let oldest_time_ms = self
            .scope
            .store()
            .estimate_clock_ms()
            .saturating_sub(REQUEST_TIMEOUT.as_millis() as u64);
        let recent = unnamed.iter().filter(|intent| intent.time_ms >= oldest_time_ms);
        let candidates: Vec<_> = staged.iter().chain(recent).collect();
        let mut finished_batches = Vec::new();
        loop {
            let position = head.state.position;
            let extensions = (candidates.iter())
                .filter_map(|intent| Some((intent.find_extension(position)?, intent)));
            let Some((last_position, intent)) = extensions.max_by_key(|extension| extension.0)
            else {
                break;
            };
            let key = self.scope.name().format_intent_key(intent.epoch, intent.number);
            let batches =
                decode_batches(self.scope.runtime(), key, intent.batches.clone(), position).await?;
            let reference = IntentRef { epoch: intent.epoch, number: intent.number, last_position };
            head.append_intent(reference, &batches);
            finished_batches.extend(batches);
        }
        let is_finished = |intent: &&Intent| {
            intent.batches.last().is_some_and(|batch| batch.last_position <= head.state.position)
        };
        let finished_count = staged.iter().chain(&unnamed).filter(is_finished).count();
        let undone_count = staged.len() + unnamed.len() - finished_count;
        Ok(Recovery {
            finished_count: finished_count as u64,
            undone_count: undone_count as u64,
            batches: finished_batches,
        })
    }

    /// Fetches the intents of `head`'s epoch that extend the log.
    async fn probe_intents(&self, head: &Head) -> Vec<Intent> {
        let probe_timeout =
            (self.scope.store().get_median_get_latency() * 5).max(Duration::from_millis(50));
        let mut intents = Vec::new();
        for window in 0..MAX_PROBE_WINDOWS {
            let first_number = head.next_intent_number + window * PROBE_WINDOW;
            let probes = (first_number..first_number + PROBE_WINDOW).map(|number| async move {
                let key = self.scope.name().format_intent_key(head.epoch, number);
                let object =
                    timeout(probe_timeout, self.scope.store().get(&key)).await.ok()?.ok()?;
                Intent::decode(&key, &object.bytes, head.epoch, number).ok()
            });
            let found = join_all(probes).await;
            let may_continue = found.last().is_some_and(Option::is_some);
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
}
