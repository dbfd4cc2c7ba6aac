//! Names intents in the head, and releases the replies of the records that are published.
//!
//! A record is published once a stored head names a chain of durable intents up to it. A swap
//! *confirms* the intents that are known to be durable. With `stages_intents` it also *stages* those
//! whose puts are in flight, so that a commit waits for the slower of two puts instead of their sum.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use zograph_store::SwapOutcome;

use super::Committer;
use super::credits::{PublisherLoad, QUEUE_TIME};
use super::intents::IntentPipeline;
use super::sequencer::Group;
use super::swaps::SwapSender;
use crate::Counter;
use crate::format::{Head, Role, StoredHead};
use crate::log::Published;

/// While requests are pending the head advances this often, so that their senders can tell a slow
/// request from a failed committer.
const HEARTBEAT_INTERVAL: Duration = Duration::from_millis(250);
const TICK_INTERVAL: Duration = Duration::from_millis(100);

/// How long acknowledged records stay unconfirmed if no other swap follows, in median put latencies.
/// Direct readers wait for that, but an immediate swap would delay a client's next commit.
const CONFIRMATION_DELAY: f64 = 0.5;

/// The same for a lone request, whose confirmation the release of the role usually includes.
const LONE_CONFIRMATION_DELAY: Duration = Duration::from_millis(250);

/// A restore of the store takes longer. One between an intent's put and its swap deletes the intent,
/// and can put back the head that the swap replaces, with the same ETag.
const MIN_RESTORE_TIME: Duration = Duration::from_millis(250);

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
    /// Every record is confirmed and the role is vacant.
    Released,
    Replaced,
    /// The store has not applied a swap, or has not accepted a batch, for a long time.
    Abandoned,
    /// The head in the store does not continue this epoch's.
    Damaged,
}

struct Publisher {
    committer: Arc<Committer>,
    pipeline: IntentPipeline,
    swaps: SwapSender,
    /// The newest head that the store is known to have held.
    current: Arc<StoredHead>,
    /// The head with the furthest published state: a stored or an acknowledged one.
    published: Arc<StoredHead>,
    /// `current` plus the durable prefix of the log. It keeps every intent that any swap has staged.
    next: Head,
    /// Since when `published` has been ahead of `current`, or `current` has had reserved intents.
    unconfirmed_since: Option<Instant>,
    /// Since when requests have been pending without the head advancing.
    waiting_since: Option<Instant>,
    /// Whether a request waited when the last swap was sent.
    is_round_urgent: bool,
}

/// The log since the checkpoint of `head`, as a share of its limit.
pub(super) fn compute_backlog_ratio(head: &Head, memtable_bytes: u64) -> f64 {
    let intent_ratio = head.count_tail_intents() as f64 / MAX_TAIL_INTENTS as f64;
    intent_ratio.max(memtable_bytes as f64 / MAX_MEMTABLE_BYTES as f64)
}

pub(super) async fn run_publisher(
    committer: Arc<Committer>,
    stored: Arc<StoredHead>,
    mut groups: mpsc::UnboundedReceiver<Group>,
) -> EndReason {
    committer.heads.set_local_epoch(committer.epoch);
    let mut next = stored.head.clone();
    next.clear_replies();
    let mut publisher = Publisher {
        pipeline: IntentPipeline::new(committer.clone(), next.staged.clone()),
        swaps: SwapSender::new(committer.clone()),
        committer: committer.clone(),
        next,
        published: stored.clone(),
        unconfirmed_since: stored.head.get_staged_position().map(|_| Instant::now()),
        current: stored,
        waiting_since: None,
        is_round_urgent: false,
    };
    loop {
        let now = Instant::now();
        let position = publisher.published.head.state.position;
        if publisher.swaps.get_round_start().is_some_and(|start| now > start + ABANDON_TIMEOUT)
            || publisher.pipeline.get_age_after(position, now) > ABANDON_TIMEOUT
        {
            return EndReason::Abandoned;
        }
        let wakeup = publisher.start_requests(now);
        publisher.report_load(now);
        let is_accepting = matches!(publisher.next.role, Role::Held { .. });
        tokio::select! {
            biased;
            stored = committer.heads.wait_for_next_head(publisher.current.head.sequence) => {
                let Some(stored) = stored else {
                    committer.scope.runtime().spawn(publisher.finish_swaps()).detach();
                    return EndReason::Damaged;
                };
                if let Some(end_reason) = publisher.handle_head(stored) {
                    return end_reason;
                }
            }
            Some((number, is_durable)) = publisher.pipeline.puts.next() => {
                publisher.pipeline.record_put(number, is_durable);
                publisher.publish_records();
            }
            Some(response) = publisher.swaps.requests.next() => {
                if let Some((sequence, outcome)) = response {
                    publisher.swaps.handle_response(sequence, &outcome);
                }
            }
            Some(group) = groups.recv(), if is_accepting => {
                publisher.unconfirmed_since.take_if(|_| publisher.pipeline.has_unused_reservation());
                publisher.pipeline.push_group(group);
                while let Ok(group) = groups.try_recv() {
                    publisher.pipeline.push_group(group);
                }
            }
            () = committer.publisher_wakeup.notified() => {}
            () = sleep_until(wakeup) => {}
        }
    }
}

impl Publisher {
    /// Starts the puts, swaps and probes that are due, and returns when the next may be.
    fn start_requests(&mut self, now: Instant) -> Instant {
        let is_staging = self.is_staging(now);
        // The first batch may need no swap.
        self.pipeline.start_puts(now, is_staging);
        let is_swap_due = match self.swaps.get_round_start() {
            None => self.is_swap_needed(now),
            Some(_) => {
                if !self.is_round_urgent && self.is_urgent() {
                    self.is_round_urgent = true;
                    self.swaps.expedite_round(now);
                }
                self.swaps.acquire_swap(now)
            }
        };
        if is_swap_due && is_staging {
            self.pipeline.close_batch(now);
        }
        let next_put = self.pipeline.start_puts(now, is_staging);
        if is_swap_due {
            self.start_swap(now);
        }
        let confirmation =
            self.get_confirmation_time().filter(|_| self.swaps.get_round_start().is_none());
        let deadlines = [next_put, self.swaps.start_probe(now), confirmation];
        deadlines.into_iter().flatten().fold(now + TICK_INTERVAL, Instant::min)
    }

    /// Staging makes a reader without a route to the committer wait for the next swap. That would be
    /// every reader if the committer has no address, and a long wait if the store throttles swaps.
    fn is_staging(&self, now: Instant) -> bool {
        self.committer.get_publish_options().stages_intents
            && matches!(self.next.role, Role::Held { address: Some(_), .. })
            && !self.swaps.is_throttled(now)
            && !self.pipeline.is_failing()
    }

    /// Whether a request or another process waits for the next head.
    fn is_urgent(&self) -> bool {
        self.committer.count_pending() > 0 || self.committer.is_contended()
    }

    fn get_confirmation_time(&self) -> Option<Instant> {
        let is_lone = self.committer.has_lone_request() || self.pipeline.has_unused_reservation();
        let delay = match is_lone {
            true => LONE_CONFIRMATION_DELAY,
            false => self.committer.scope.estimate_put_latency().mul_f64(CONFIRMATION_DELAY),
        };
        self.unconfirmed_since.map(|start| start + delay)
    }

    /// Tells flow control what waits for the store.
    fn report_load(&mut self, now: Instant) {
        let put_latency = self.committer.scope.store().get_median_put_latency();
        let max_age = QUEUE_TIME.max(put_latency * MAX_PUBLICATION_PUT_COUNT);
        let position = self.published.head.state.position;
        let is_behind = self.pipeline.get_age_after(position, now) > max_age;
        let mut deferred_count = 0;
        if self.swaps.is_throttled(now) {
            self.pipeline.confirm_intents(&mut self.next);
            let record_count = self.next.state.position - position;
            deferred_count = record_count.min(MAX_DEFERRED_COUNT) as usize;
        }
        self.committer
            .attempts
            .lock()
            .update_load(PublisherLoad { is_behind, deferred_count }, now);
    }

    fn is_swap_needed(&mut self, now: Instant) -> bool {
        self.pipeline.confirm_intents(&mut self.next);
        let position = self.next.state.position;
        let is_drained = self.committer.attempts.lock().is_drained();
        let is_confirmation_due = self.get_confirmation_time().is_some_and(|time| now >= time);
        if (is_drained || is_confirmation_due) && self.pipeline.has_unused_reservation() {
            self.pipeline.cancel_reservation();
            self.next.staged.clear();
        }
        if is_drained && self.pipeline.ends_at(position) {
            self.next.role = Role::Vacant { is_contended: self.committer.is_contended() };
            return true;
        }
        if position > self.published.head.state.position
            || self.pipeline.has_stored_reply(position)
            || is_confirmation_due
            || (self.is_staging(now) && self.pipeline.needs_staging(&self.current.head, &self.next))
        {
            return true;
        }
        self.waiting_since =
            (self.committer.count_pending() > 0).then(|| self.waiting_since.unwrap_or(now));
        // A heartbeat claims that requests can commit, so it stops if the sequencer or the puts do.
        let sequencing_since = *self.committer.sequencing_since.lock();
        let is_due = self.waiting_since.is_some_and(|start| now >= start + HEARTBEAT_INTERVAL);
        (is_due || !self.committer.unlogged_replies.lock().is_empty())
            && sequencing_since.is_none_or(|start| now < start + HEARTBEAT_INTERVAL)
            && !self.pipeline.is_failing()
    }

    fn start_swap(&mut self, now: Instant) {
        self.pipeline.confirm_intents(&mut self.next);
        if self.is_staging(now) {
            self.next.staged = self.pipeline.list_staged_intents(&self.next);
        }
        self.next.sequence = self.current.head.sequence + 1;
        // An earlier swap of the round may win, and no further round would then be due.
        if self.swaps.get_round_start().is_none() {
            self.next.append_replies(std::mem::take(&mut self.committer.unlogged_replies.lock()));
        }
        if let Role::Held { generation, .. } = &mut self.next.role {
            *generation = self.committer.get_generation();
        }
        // A read since may have found the same head under another ETag.
        if let Some(latest) = self.committer.heads.get_latest()
            && latest.etag != self.current.etag
            && latest.bytes == self.current.bytes
        {
            self.current = latest;
        }
        self.is_round_urgent = self.is_urgent();
        self.swaps.start_swap(self.current.clone(), self.next.clone(), self.is_round_urgent, now);
    }

    /// Waits for the swaps in flight, after a restore in progress has shown as damage. One of them can
    /// still land on the restored head, and the branch is then unreadable without its intents.
    async fn finish_swaps(mut self) {
        while let Some(response) = self.swaps.requests.next().await {
            if let Some((sequence, SwapOutcome::Applied(_))) = response
                && sequence == self.current.head.sequence
            {
                self.pipeline.repair_confirmed_intents(&self.next, Duration::ZERO);
            }
        }
    }

    fn handle_head(&mut self, stored: Arc<StoredHead>) -> Option<EndReason> {
        if stored.head.epoch != self.committer.epoch {
            return Some(EndReason::Replaced);
        }
        let previous = std::mem::replace(&mut self.current, stored.clone());
        self.pipeline.repair_confirmed_intents(&stored.head, MIN_RESTORE_TIME);
        self.swaps.end_round();
        self.waiting_since = None;
        self.unconfirmed_since.take_if(|_| !self.pipeline.has_unused_reservation());
        self.publish_records();
        let commit_count = stored.head.state.version - previous.head.state.version;
        self.committer.scope.context.counters.record_swap(commit_count);
        let batches = self.pipeline.take_confirmed(stored.head.state.position);
        // Freeing thousands of records takes milliseconds, which the next swap overlaps.
        self.committer.scope.runtime().spawn(async move { drop(batches) }).detach();
        (!stored.head.is_held_by(self.committer.epoch)).then_some(EndReason::Released)
    }

    /// Publishes the records that `current` confirms, or stages in intents that are durable. No other
    /// intent counts: a takeover reads only those that the stored head names.
    fn publish_records(&mut self) {
        let position = self.published.head.state.position;
        let head = self.pipeline.acknowledge_intents(&self.current.head, position);
        match head.map(|head| Arc::new(StoredHead::from_acknowledged(head))) {
            Some(acknowledged) => self.publish(acknowledged),
            None if self.current.head.state.position >= position => {
                self.publish(self.current.clone())
            }
            None => {}
        }
        if self.published.head.state.position > self.current.head.state.position {
            self.unconfirmed_since.get_or_insert_with(Instant::now);
        }
    }

    /// Makes the state of `head` readable, and only then answers the requests of its new records.
    fn publish(&mut self, head: Arc<StoredHead>) {
        let previous = std::mem::replace(&mut self.published, head.clone());
        let positions = previous.head.state.position + 1..=head.head.state.position;
        let Some(snapshot) = self.pipeline.find_snapshot(*positions.end()) else { return };
        let committer = self.committer.clone();
        let commit_count = head.head.state.version - previous.head.state.version;
        committer.scope.context.counters.add(Counter::Commits, commit_count);
        for batch in self.pipeline.list_encoded_batches(&positions) {
            committer.recent_batches.lock().push_batch(batch);
        }
        let ratio = compute_backlog_ratio(&head.head, snapshot.layout.count_memtable_bytes());
        committer.attempts.lock().set_backlog_ratio(ratio);
        if !head.is_stored() {
            committer.heads.observe_acknowledged(head.clone());
        }
        committer.view.adopt_published(committer.epoch, Published { head, snapshot });
        self.pipeline.send_replies(&positions);
    }
}
