//! Finds the intents that a failed committer has stored and not published.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::timeout;
use zograph_store::decode_object;

use super::HeadTracker;
use crate::context::REQUEST_TIMEOUT;
use crate::format::{Head, Intent, IntentRef, decode_batches};

/// Intents are looked for this many at a time. Hundreds of processes may probe at once, and each
/// concurrent get needs a connection.
const PROBE_WINDOW: u64 = 3;
const MAX_PROBE_WINDOWS: u64 = 3;

/// What became of the unpublished intents that a takeover found.
#[derive(Default)]
pub(crate) struct Recovery {
    pub(crate) finished_count: u64,
    pub(crate) undone_count: u64,
}

impl HeadTracker {
    /// Appends to `head` the intents of its epoch that extend it without a gap. Missing one is
    /// safe: none of its requests has been answered, and their senders try again.
    pub(crate) async fn finish_intents(&self, head: &mut Head) -> Recovery {
        let intents = self.probe_intents(head).await;
        let oldest_time_ms = self
            .scope
            .store()
            .estimate_clock_ms()
            .saturating_sub(REQUEST_TIMEOUT.as_millis() as u64);
        loop {
            let position = head.state.position;
            let extensions = (intents.iter().filter(|intent| intent.time_ms >= oldest_time_ms))
                .filter_map(|intent| Some((intent.find_extension(position)?, intent)));
            let Some((last_position, intent)) = extensions.max_by_key(|extension| extension.0)
            else {
                break;
            };
            let key = self.scope.name().format_intent_key(intent.epoch, intent.number);
            let Ok(batches) =
                decode_batches(self.scope.runtime(), key, intent.batches.clone(), position).await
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
            (self.scope.store().get_median_get_latency() * 5).max(Duration::from_millis(50));
        let mut intents = Vec::new();
        for window in 0..MAX_PROBE_WINDOWS {
            let first_number = head.next_intent_number + window * PROBE_WINDOW;
            let probes = (first_number..first_number + PROBE_WINDOW).map(|number| async move {
                let key = self.scope.name().format_intent_key(head.epoch, number);
                let object =
                    timeout(probe_timeout, self.scope.store().get(&key)).await.ok()?.ok()?;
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
}
