//! Makes sequenced records durable, and finds the longest durable prefix of the log.
//!
//! An intent repeats the earlier batches that are not yet durable. A batch is then durable as soon
//! as the first of several overlapping puts finishes, rather than after the slowest earlier one.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use futures::stream::FuturesUnordered;
use tokio::time::Instant;
use zograph_store::{Task, encode_object};

use super::Committer;
use super::sequencer::Group;
use crate::format::BLOCKING_BATCH_BYTES;
use crate::format::{AttemptId, Reply};
use crate::format::{Batch, EncodedBatch, Head, Intent, IntentRef};
use crate::state::Meter;
use crate::{Counter, Snapshot};

/// An intent repeats at most this much, before compression: beyond it, the transfer costs more
/// time than the repetition saves.
const MAX_REPEATED_BYTES: usize = 1 << 20;

/// While this many batches are unpublished, new records accumulate in one.
const MAX_UNPUBLISHED_BATCHES: usize = 48;

/// A conservative rate of encoding and uploading, for the delay before a put is repeated.
const BYTES_PER_MICROSECOND: usize = 100;

const MAX_REPEAT_DELAY: Duration = Duration::from_secs(2);

const MAX_CONSECUTIVE_FAILURES: u32 = 4;

struct SharedBatch {
    batch: Batch,
    /// Encoded by the first put that needs it, off the publisher's task.
    encoded: OnceLock<EncodedBatch>,
}

/// A batch that no head refers to yet.
pub(super) struct UnpublishedBatch {
    shared: Arc<SharedBatch>,
    byte_count: usize,
    time_ms: u64,
    closed_at: Instant,
    is_durable: bool,
    put_count: u32,
    /// When to put the batch again if it is still not durable.
    repeat_at: Instant,
    replies: Vec<(AttemptId, Reply, Arc<Meter>)>,
    pub(super) snapshot: Snapshot,
}

/// An intent that holds the positions after `previous_position` up to `last_position`.
struct StartedIntent {
    number: u64,
    previous_position: u64,
    last_position: u64,
    is_durable: bool,
}

pub(super) struct IntentPipeline {
    committer: Arc<Committer>,
    /// The records that are in no batch yet.
    open_group: Option<Group>,
    batches: VecDeque<UnpublishedBatch>,
    intents: Vec<StartedIntent>,
    next_number: u64,
    next_batch_at: Instant,
    /// The puts that have failed since the last success.
    failure_count: u32,
    /// Each put yields its intent's number if it succeeds.
    pub(super) puts: FuturesUnordered<Task<Option<u64>>>,
}

impl SharedBatch {
    fn get_encoded(&self) -> EncodedBatch {
        self.encoded.get_or_init(|| self.batch.encode()).clone()
    }
}

impl UnpublishedBatch {
    /// Answers the batch's requests. Call it only when a head has published the batch.
    pub(super) fn send_replies(self, committer: &Committer) {
        for (id, reply, _) in self.replies {
            // There is none if the epoch has ended.
            let Some((answer, waiters)) = committer.attempts.lock().settle_attempt(id, reply)
            else {
                return;
            };
            for waiter in waiters {
                let _ = waiter.send(answer.clone());
            }
        }
        committer.publisher_wakeup.notify_one();
    }
}

impl IntentPipeline {
    pub(super) fn new(committer: Arc<Committer>) -> Self {
        Self {
            committer,
            open_group: None,
            batches: VecDeque::new(),
            intents: Vec::new(),
            next_number: 0,
            next_batch_at: Instant::now(),
            failure_count: 0,
            puts: FuturesUnordered::new(),
        }
    }

    pub(super) fn is_empty(&self) -> bool {
        self.open_group.is_none() && self.batches.is_empty()
    }

    /// The time since the oldest unpublished batch was closed.
    pub(super) fn get_oldest_age(&self, now: Instant) -> Duration {
        self.batches.front().map_or(Duration::ZERO, |batch| now - batch.closed_at)
    }

    pub(super) fn push_group(&mut self, mut group: Group) {
        match &mut self.open_group {
            None => self.open_group = Some(group),
            Some(open) => {
                open.records.append(&mut group.records);
                open.replies.append(&mut group.replies);
                open.byte_count += group.byte_count;
                open.snapshot = group.snapshot;
            }
        }
    }

    /// Starts the puts that are due, and returns when the next may be.
    pub(super) fn start_puts(&mut self, now: Instant) -> Option<Instant> {
        let can_close = |pipeline: &Self| pipeline.batches.len() < MAX_UNPUBLISHED_BATCHES;
        let is_repeat_due = |batch: &UnpublishedBatch| !batch.is_durable && batch.repeat_at <= now;
        if can_close(self)
            && now >= self.next_batch_at
            && let Some(group) = self.open_group.take()
        {
            self.close_batch(group, now);
        }
        while let Some(last_index) = self.batches.iter().rposition(is_repeat_due) {
            self.start_put(last_index, now);
        }
        let next_batch =
            (self.open_group.is_some() && can_close(self)).then_some(self.next_batch_at);
        let repeats = self.batches.iter().filter(|batch| !batch.is_durable);
        repeats.map(|batch| batch.repeat_at).chain(next_batch).min()
    }

    /// Whether the store has refused the recent puts, so that another process may do better.
    pub(super) fn is_failing(&self) -> bool {
        self.failure_count >= MAX_CONSECUTIVE_FAILURES && !self.batches.is_empty()
    }

    /// Takes the `number` of an intent that is durable, or `None` for a put that has failed.
    pub(super) fn record_put(&mut self, number: Option<u64>) {
        self.failure_count = if number.is_some() { 0 } else { self.failure_count + 1 };
        let Some(intent) = self.intents.iter_mut().find(|intent| Some(intent.number) == number)
        else {
            return;
        };
        intent.is_durable = true;
        let positions = intent.previous_position + 1..=intent.last_position;
        for batch in &mut self.batches {
            batch.is_durable |= positions.contains(&batch.snapshot.position());
        }
    }

    /// Appends to `head` the fewest intents that hold the longest durable prefix.
    pub(super) fn extend_head(&mut self, head: &mut Head) {
        loop {
            let position = head.state.position;
            self.intents.retain(|intent| intent.last_position > position);
            let extensions = self
                .intents
                .iter()
                .filter(|intent| intent.is_durable && intent.previous_position <= position);
            let Some(intent) = extensions.max_by_key(|intent| intent.last_position) else { break };
            let StartedIntent { number, last_position, .. } = *intent;
            let batches = (self.batches.iter())
                .filter(|batch| (position + 1..=last_position).contains(&batch.snapshot.position()))
                .inspect(|batch| {
                    self.committer.recent_batches.lock().push_batch(batch.shared.get_encoded())
                })
                .map(|batch| &batch.shared.batch);
            head.append_intent(IntentRef { epoch: head.epoch, number, last_position }, batches);
        }
        head.next_intent_number =
            self.intents.first().map_or(self.next_number, |intent| intent.number);
    }

    /// Removes the batches up to `position`, which a head has published.
    pub(super) fn take_published(&mut self, position: u64) -> Vec<UnpublishedBatch> {
        let count = self.batches.partition_point(|batch| batch.snapshot.position() <= position);
        self.batches.drain(..count).collect()
    }

    fn close_batch(&mut self, group: Group, now: Instant) {
        let store = self.committer.scope.store();
        let Group { records, replies, byte_count, snapshot } = group;
        let batch =
            Batch { previous_position: snapshot.position() - records.len() as u64, records };
        self.batches.push_back(UnpublishedBatch {
            shared: Arc::new(SharedBatch { batch, encoded: OnceLock::new() }),
            byte_count,
            time_ms: store.estimate_clock_ms(),
            closed_at: now,
            is_durable: false,
            put_count: 0,
            repeat_at: now,
            replies,
            snapshot,
        });
        let spacing = self.committer.get_publish_options().intent_spacing;
        self.next_batch_at = now + store.get_median_put_latency().mul_f64(spacing);
    }

    /// Puts the batch at `last_index`, with as many earlier ones as are needed and fit.
    fn start_put(&mut self, last_index: usize, now: Instant) {
        let committer = self.committer.clone();
        let (mut first_index, mut repeated_bytes) = (last_index, 0);
        for index in (0..last_index).rev() {
            repeated_bytes += self.batches[index].byte_count;
            if repeated_bytes > MAX_REPEATED_BYTES
                || !self.committer.get_publish_options().repeats_batches
            {
                break;
            }
            if !self.batches[index].is_durable {
                first_index = index;
            }
        }
        committer.scope.increment_counter(Counter::Intents);
        if self.batches[last_index].put_count > 0 {
            committer.scope.increment_counter(Counter::HedgedIntents);
        }
        let indexes = first_index..=last_index;
        let byte_count: usize =
            self.batches.range(indexes.clone()).map(|batch| batch.byte_count).sum();
        let transfer_time = Duration::from_micros((byte_count / BYTES_PER_MICROSECOND) as u64);
        let repeat_delay = committer.scope.estimate_put_latency();
        let backoff = 1 << self.batches[last_index].put_count.min(8);
        let repeat_at = now + transfer_time + (repeat_delay * backoff).min(MAX_REPEAT_DELAY);
        let mut shared_batches = Vec::new();
        for batch in self.batches.range_mut(indexes) {
            batch.put_count += 1;
            batch.repeat_at = repeat_at;
            shared_batches.push(batch.shared.clone());
        }
        let (epoch, number) = (self.committer.epoch, self.next_number);
        let time_ms = self.batches[first_index].time_ms;
        self.next_number += 1;
        self.intents.push(StartedIntent {
            number,
            previous_position: self.batches[first_index].shared.batch.previous_position,
            last_position: self.batches[last_index].snapshot.position(),
            is_durable: false,
        });
        let encode = move || {
            let batches = shared_batches.iter().map(|shared| shared.get_encoded()).collect();
            encode_object(&Intent { epoch, number, time_ms, batches })
        };
        let runtime = committer.scope.runtime().clone();
        self.puts.push(runtime.spawn(async move {
            let is_large = byte_count > BLOCKING_BATCH_BYTES;
            let body = if is_large {
                committer.scope.runtime().run_blocking(encode).await
            } else {
                encode()
            };
            let key = committer.scope.name().format_intent_key(epoch, number);
            let result = committer.scope.store().put_once(&key, body).await;
            result
                .inspect_err(|error| tracing::debug!(%error, "cannot put an intent"))
                .ok()
                .map(|()| number)
        }));
    }
}
