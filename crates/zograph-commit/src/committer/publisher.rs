//! Swaps the head to publish durable records, and then releases their replies.
//!
//! A swap's response is only a hint. The publisher acts on heads that the store has held: since
//! only it writes heads of its epoch, such a head says exactly which records are published. That
//! makes it safe to race several swaps, with different contents, on one ETag.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zograph_store::{SwapOutcome, Task, encode_object};

use super::Committer;
use super::credits::{PublisherLoad, QUEUE_TIME};
use super::intents::IntentPipeline;
use super::sequencer::Group;
use crate::Counter;
use crate::format::{Head, Role, StoredHead};
use crate::log::Published;

/// While requests are pending the head advances this often, so that their senders can tell a slow
/// request from a failed committer.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// When the head is first read while a swap is in flight, in median put latencies.
const FIRST_PROBE_DELAY: f64 = 0.4;

const MAX_RETRY_DELAY: Duration = Duration::from_millis(500);

/// A store counts as limiting the rate of swaps for this long after it has throttled one.
const THROTTLING_PERIOD: Duration = Duration::from_secs(2);

/// Swaps are not hedged for this long after two of one round have had an unknown outcome. A store
/// may give a 409 to all overlapping swaps, and hedging then raises the p99 instead of cutting it.
const HEDGING_SUSPENSION: Duration = Duration::from_secs(60);

/// Every request of the epoch has timed out by then.
const ABANDON_TIMEOUT: Duration = Duration::from_secs(30);

/// The store is the bottleneck if a batch waits this many put latencies for its publication.
const MAX_PUBLICATION_PUT_COUNT: u32 = 12;

/// Bounds the queue if the store throttles every swap.
const MAX_DEFERRED_COUNT: u64 = 8192;

/// New requests are throttled beyond these limits, which bound the head and the memtables.
const MAX_TAIL_INTENTS: usize = 700;
const MAX_MEMTABLE_BYTES: u64 = 512 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum EndReason {
    /// Every record is published and the role is vacant.
    Released,
    Replaced,
    /// The store has not applied a swap for a long time.
    Abandoned,
    /// The head in the store does not continue this epoch's.
    Damaged,
}

/// The requests that try to replace one head.
struct SwapRound {
    start: Instant,
    swap_count: u32,
    unknown_count: u32,
    next_swap_at: Instant,
    /// When the next swap is due if all earlier ones have failed.
    retry_at: Instant,
    next_probe_at: Instant,
}

struct Publisher {
    committer: Arc<Committer>,
    pipeline: IntentPipeline,
    /// The newest head that the store is known to have held.
    current: Arc<StoredHead>,
    /// `current` plus the durable prefix of the log.
    next: Head,
    round: Option<SwapRound>,
    hedging_resumes_at: Instant,
    /// Since when requests have been pending without the head advancing.
    waiting_since: Option<Instant>,
    /// When the store last throttled a swap.
    throttled_at: Option<Instant>,
    /// Swaps yield the sequence that they tried to replace, and their outcome. Probes yield none.
    requests: FuturesUnordered<Task<Option<(u64, SwapOutcome)>>>,
}

pub(super) async fn run_publisher(
    committer: Arc<Committer>,
    stored: Arc<StoredHead>,
    mut groups: mpsc::UnboundedReceiver<Group>,
) -> EndReason {
    committer.heads.set_local_epoch(committer.epoch);
    let mut heads = committer.heads.subscribe();
    heads.mark_changed();
    let mut next = stored.head.clone();
    next.clear_replies();
    let mut publisher = Publisher {
        pipeline: IntentPipeline::new(committer.clone()),
        committer: committer.clone(),
        next,
        current: stored,
        round: None,
        hedging_resumes_at: Instant::now(),
        waiting_since: None,
        throttled_at: None,
        requests: FuturesUnordered::new(),
    };
    loop {
        let now = Instant::now();
        if publisher.round.as_ref().is_some_and(|round| now > round.start + ABANDON_TIMEOUT) {
            return EndReason::Abandoned;
        }
        let deadlines = [publisher.start_swap_requests(now), publisher.pipeline.start_puts(now)];
        publisher.report_load(now);
        let wakeup = deadlines.into_iter().flatten().fold(now + TICK_INTERVAL, Instant::min);
        let is_accepting = matches!(publisher.next.role, Role::Held { .. });
        tokio::select! {
            biased;
            Ok(()) = heads.changed() => {
                let Some(stored) = heads.borrow_and_update().clone() else {
                    return EndReason::Damaged;
                };
                if let Some(end_reason) = publisher.handle_head(stored) {
                    return end_reason;
                }
            }
            Some(number) = publisher.pipeline.puts.next() => {
                publisher.pipeline.record_put(number);
            }
            Some(response) = publisher.requests.next() => {
                response.into_iter().for_each(|(sequence, outcome)| publisher.handle_response(sequence, &outcome));
            }
            Some(group) = groups.recv(), if is_accepting => publisher.pipeline.push_group(group),
            () = committer.publisher_wakeup.notified() => {}
            () = sleep_until(wakeup) => {}
        }
    }
}

impl Publisher {
    /// Starts the swaps and probes that are due, and returns when the next may be.
    fn start_swap_requests(&mut self, now: Instant) -> Option<Instant> {
        let (store, options) = (self.committer.scope.store(), self.committer.get_publish_options());
        let put_latency = self.committer.scope.estimate_put_latency();
        let probe_interval = (store.get_median_get_latency() / 2).max(Duration::from_millis(2));
        if self.round.is_none() && self.is_swap_needed(now) {
            let next_probe_at = now
                + if options.probes_head {
                    put_latency.mul_f64(FIRST_PROBE_DELAY)
                } else {
                    MAX_RETRY_DELAY
                };
            self.round = Some(SwapRound {
                start: now,
                swap_count: 0,
                unknown_count: 0,
                next_swap_at: now,
                retry_at: now,
                next_probe_at,
            });
        }
        let mut round = self.round.take()?;
        if now >= round.next_swap_at {
            if round.swap_count > 0 {
                self.committer.scope.increment_counter(Counter::HedgedSwaps);
            }
            round.swap_count += 1;
            let hedge_delay = put_latency.mul_f64(options.swap_hedge_delay) * round.swap_count;
            round.retry_at = now + hedge_delay.min(MAX_RETRY_DELAY);
            let is_hedging = now >= self.hedging_resumes_at;
            round.next_swap_at = if is_hedging { round.retry_at } else { now + MAX_RETRY_DELAY };
            self.start_swap();
        }
        if now >= round.next_probe_at {
            round.next_probe_at = now
                + ((now - round.start) / 8)
                    .clamp(probe_interval, MAX_RETRY_DELAY.max(probe_interval));
            self.start_probe();
        }
        let deadline = round.next_swap_at.min(round.next_probe_at);
        self.round = Some(round);
        Some(deadline)
    }

    /// Tells flow control what waits for the store.
    fn report_load(&mut self, now: Instant) {
        let put_latency = self.committer.scope.store().get_median_put_latency();
        let max_age = QUEUE_TIME.max(put_latency * MAX_PUBLICATION_PUT_COUNT);
        let is_behind = self.pipeline.get_oldest_age(now) > max_age;
        let mut deferred_count = 0;
        if self.throttled_at.is_some_and(|time| now < time + THROTTLING_PERIOD) {
            self.pipeline.extend_head(&mut self.next);
            let record_count = self.next.state.position - self.current.head.state.position;
            deferred_count = record_count.min(MAX_DEFERRED_COUNT) as usize;
        }
        self.committer
            .attempts
            .lock()
            .update_load(PublisherLoad { is_behind, deferred_count }, now);
    }

    fn is_swap_needed(&mut self, now: Instant) -> bool {
        self.pipeline.extend_head(&mut self.next);
        if self.next.state.position > self.current.head.state.position {
            return true;
        }
        let attempts = self.committer.attempts.lock();
        if attempts.is_drained() && self.pipeline.is_empty() {
            self.next.role = Role::Vacant { is_contended: self.committer.is_contended() };
            return true;
        }
        self.waiting_since =
            (attempts.count_pending() > 0).then(|| self.waiting_since.unwrap_or(now));
        drop(attempts);
        // A heartbeat claims that requests can commit, so it stops if the sequencer or the puts do.
        let sequencing_since = *self.committer.sequencing_since.lock();
        self.waiting_since.is_some_and(|start| now >= start + HEARTBEAT_INTERVAL)
            && sequencing_since.is_none_or(|start| now < start + HEARTBEAT_INTERVAL)
            && !self.pipeline.is_failing()
    }

    fn start_swap(&mut self) {
        self.pipeline.extend_head(&mut self.next);
        self.next.sequence = self.current.head.sequence + 1;
        if let Role::Held { generation, .. } = &mut self.next.role {
            *generation = self.committer.get_generation();
        }
        let (committer, current, head) =
            (self.committer.clone(), self.current.clone(), self.next.clone());
        self.requests.push(self.committer.scope.runtime().spawn(async move {
            committer.heads.ensure_marker(&current.head).await.ok()?;
            let bytes = encode_object(&head);
            let key = committer.scope.name().head_key();
            let outcome =
                committer.scope.store().swap(key, bytes.clone(), Some(&current.etag)).await;
            if let SwapOutcome::Applied(etag) = &outcome {
                // Damage reaches the publisher through the head tracker.
                let _ = committer
                    .heads
                    .observe_head(Arc::new(StoredHead { head, etag: etag.clone(), bytes }), 0);
            }
            Some((current.head.sequence, outcome))
        }));
    }

    /// A get is faster than a put, so it often reveals a swap's success before the response does.
    fn start_probe(&mut self) {
        let committer = self.committer.clone();
        self.requests.push(
            self.committer.scope.runtime().spawn(async move {
                committer.heads.clone().fetch_head(false).await.ok().and(None)
            }),
        );
    }

    fn handle_response(&mut self, sequence: u64, outcome: &SwapOutcome) {
        let Some(round) = self.round.as_mut().filter(|_| sequence == self.current.head.sequence)
        else {
            return;
        };
        if matches!(outcome, SwapOutcome::Applied(_)) {
            return;
        }
        self.committer.scope.increment_counter(Counter::UnknownSwaps);
        let now = Instant::now();
        round.next_probe_at = now;
        if matches!(outcome, SwapOutcome::Unknown(_)) {
            round.unknown_count += 1;
            if round.unknown_count > 1 {
                self.hedging_resumes_at = now + HEDGING_SUSPENSION;
            }
            if round.unknown_count == round.swap_count {
                round.next_swap_at = round.retry_at;
            }
        }
        if matches!(outcome, SwapOutcome::Throttled(_)) {
            // Some stores accept one write per key and second: try again soon, but not at once.
            round.next_swap_at = now + TICK_INTERVAL;
            self.throttled_at = Some(now);
        }
    }

    fn handle_head(&mut self, stored: Arc<StoredHead>) -> Option<EndReason> {
        if stored.head.sequence <= self.current.head.sequence {
            return None;
        }
        if stored.head.epoch != self.committer.epoch {
            return Some(EndReason::Replaced);
        }
        let previous = std::mem::replace(&mut self.current, stored.clone());
        let head = &stored.head;
        (self.round, self.waiting_since) = (None, None);
        let is_released = !head.is_held_by(self.committer.epoch);
        let batches = self.pipeline.take_published(head.state.position);
        if !is_released {
            // Answering thousands of requests takes milliseconds, which the next swap overlaps.
            self.start_swap_requests(Instant::now());
        }
        let committer = &self.committer;
        committer
            .scope
            .context
            .counters
            .record_swap(head.state.version - previous.head.state.version);
        if let Some(last) = batches.last() {
            let snapshot = last.snapshot.clone();
            let intent_ratio = head.count_tail_intents() as f64 / MAX_TAIL_INTENTS as f64;
            let byte_ratio =
                snapshot.layout.count_memtable_bytes() as f64 / MAX_MEMTABLE_BYTES as f64;
            self.committer.attempts.lock().set_backlog_ratio(intent_ratio.max(byte_ratio));
            committer.view.adopt_published(
                self.committer.epoch,
                Published { head: stored.clone(), snapshot },
            );
        }
        for batch in batches {
            let committer = self.committer.clone();
            // Freeing the records is as expensive as answering them, so neither delays this task.
            self.committer
                .scope
                .runtime()
                .spawn(async move { batch.send_replies(&committer) })
                .detach();
        }
        is_released.then_some(EndReason::Released)
    }
}
