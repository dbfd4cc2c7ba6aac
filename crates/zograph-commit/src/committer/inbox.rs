//! Receives the requests that processes without a network route submit through the store.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep_until, timeout};
use zograph_store::{ObjectInfo, StoreError, Task, decode_object};

use super::Committer;
use super::admission::Admission;
use super::sequencer::Input;
use crate::Counter;
use crate::flow::SizeClass;
use crate::format::{AttemptId, Reply, ShortReply};
use crate::operations::Attempt;

/// A listing is billed like a put, so the inbox is listed slowly until it is used.
const IDLE_LIST_INTERVAL: Duration = Duration::from_millis(250);
const MIN_LIST_INTERVAL: Duration = Duration::from_millis(5);
/// The time between listings of a busy inbox, in median put latencies.
const LIST_SPACING: f64 = 0.25;
const BUSY_PERIOD: Duration = Duration::from_secs(5);
const MAX_BUSY_LISTING_COUNT: usize = 8;
/// A process may hold hundreds of roles, and each listing in flight needs a connection.
const MAX_IDLE_LISTING_COUNT: usize = 2;

/// An epoch with a lone request usually ends within this time, and then needs no listing at all.
const LONE_EPOCH_DURATION: Duration = Duration::from_millis(600);

const DELETE_INTERVAL: Duration = Duration::from_millis(200);

/// A listing that began before a deletion may show the key for this long. Reading a submission
/// twice is harmless, so this only saves requests.
const SEEN_KEY_RETENTION: Duration = Duration::from_secs(3);

/// A committer that cannot list for this long gives up the role, rather than starve submitters.
const LIST_FAILURE_TIMEOUT: Duration = Duration::from_secs(8);

/// Waiting processes have seen a claim within this time. Their submissions have been received
/// after `SUBMISSION_PUT_COUNT` more median put latencies.
const CLAIM_DISCOVERY_TIME: Duration = Duration::from_millis(400);
const SUBMISSION_PUT_COUNT: u32 = 6;

/// An exiting process waits at most this long for its last listing and the submissions in it.
const LAST_LISTING_TIMEOUT: Duration = Duration::from_secs(1);

/// More than a head holds. The submitters of further replies send again.
const MAX_UNLOGGED_REPLY_COUNT: usize = 2048;

enum Event {
    Listed(Result<Vec<ObjectInfo>, StoreError>),
    /// The key, and whether it needs no further get.
    Received(String, bool),
    Deleted(Vec<String>),
}

struct Inbox {
    committer: Arc<Committer>,
    requests: FuturesUnordered<Task<Event>>,
    start: Instant,
    listing_count: usize,
    last_listing_success: Instant,
    last_submission: Option<Instant>,
    seen_keys: BTreeSet<String>,
    received_keys: Vec<String>,
    deleted_keys: VecDeque<(Instant, Vec<String>)>,
}

pub(super) async fn run_inbox(committer: Arc<Committer>) {
    committer.wait_for_quiet_period_end().await;
    let start = Instant::now();
    let last_submission = committer.inherits_store_senders().then_some(start);
    let mut inbox = Inbox {
        committer,
        requests: FuturesUnordered::new(),
        start,
        listing_count: 0,
        last_listing_success: start,
        last_submission,
        seen_keys: BTreeSet::new(),
        received_keys: Vec::new(),
        deleted_keys: VecDeque::new(),
    };
    let (mut last_listing, mut next_deletion) = (start, start);
    loop {
        let next_listing = last_listing + inbox.get_list_interval();
        tokio::select! {
            biased;
            Some(event) = inbox.requests.next() => inbox.handle_event(event),
            () = sleep_until(next_listing) => {
                // A longer gap means that this process was paused, not that listings failed.
                if last_listing.elapsed() > IDLE_LIST_INTERVAL * 4 {
                    inbox.last_listing_success = Instant::now();
                }
                last_listing = Instant::now();
                inbox.start_listing();
                if last_listing >= next_deletion {
                    next_deletion = last_listing + DELETE_INTERVAL;
                    inbox.start_deletion();
                }
            }
        }
    }
}

/// Waits until the processes that wait for this epoch, which began at `epoch_start`, have had
/// their requests admitted. If a process served only itself, one of many would win each claim, and
/// a request would wait for as long as its process loses.
pub(super) async fn serve_waiting_processes(committer: Arc<Committer>, epoch_start: Instant) {
    let has_waiters = || committer.had_store_senders || committer.is_contended();
    let store = committer.scope.store();
    let receive_submissions = async {
        let prefix = committer.scope.name().format_inbox_prefix(committer.epoch);
        let objects = store.list(&prefix).await.unwrap_or_default().into_iter();
        join_all(objects.map(|object| receive_submission(committer.clone(), object.key))).await
    };
    if !has_waiters() {
        let _ = timeout(LAST_LISTING_TIMEOUT, receive_submissions).await;
    }
    if has_waiters() {
        let submission_time = store.get_median_put_latency() * SUBMISSION_PUT_COUNT;
        sleep_until(epoch_start + CLAIM_DISCOVERY_TIME + submission_time).await;
    }
}

impl Committer {
    /// Whether processes are expected to submit requests through the store from the start.
    fn inherits_store_senders(&self) -> bool {
        self.had_store_senders && self.scope.context.options.address.is_none()
    }
}

impl Inbox {
    fn is_idle(&self) -> bool {
        self.last_submission.is_none_or(|time| time.elapsed() > BUSY_PERIOD)
    }

    fn get_list_interval(&self) -> Duration {
        if self.is_idle() {
            return IDLE_LIST_INTERVAL;
        }
        let interval = self.committer.scope.store().get_median_put_latency().mul_f64(LIST_SPACING);
        interval.clamp(MIN_LIST_INTERVAL, IDLE_LIST_INTERVAL)
    }

    fn start_request(&mut self, request: impl Future<Output = Event> + Send + 'static) {
        self.requests.push(self.committer.scope.runtime().spawn(request));
    }

    fn start_listing(&mut self) {
        if self.last_listing_success.elapsed() > LIST_FAILURE_TIMEOUT {
            self.committer.begin_release();
        }
        if self.committer.routes.lock().detect_partition() {
            let committer = &self.committer;
            tracing::info!(branch = %committer.scope.name(), "peers have lost their route to this committer");
            committer.scope.increment_counter(Counter::Resignations);
            self.committer.begin_release();
        }
        let is_ending =
            self.committer.has_lone_request() && self.start.elapsed() < LONE_EPOCH_DURATION;
        let max_count =
            if self.is_idle() { MAX_IDLE_LISTING_COUNT } else { MAX_BUSY_LISTING_COUNT };
        if self.listing_count < max_count && !is_ending {
            self.listing_count += 1;
            let store = self.committer.scope.store().clone();
            let prefix = self.committer.scope.name().format_inbox_prefix(self.committer.epoch);
            self.start_request(async move { Event::Listed(store.list(&prefix).await) });
        }
    }

    fn start_deletion(&mut self) {
        while let Some((_, keys)) =
            self.deleted_keys.pop_front_if(|(time, _)| time.elapsed() > SEEN_KEY_RETENTION)
        {
            keys.iter().for_each(|key| drop(self.seen_keys.take(key)));
        }
        if !self.received_keys.is_empty() {
            let keys = std::mem::take(&mut self.received_keys);
            let store = self.committer.scope.store().clone();
            self.start_request(async move {
                // A key that remains is received and deleted again.
                let _ = store.delete(keys.clone()).await;
                Event::Deleted(keys)
            });
        }
    }

    fn handle_event(&mut self, event: Event) {
        match event {
            Event::Listed(listing) => {
                self.listing_count -= 1;
                let Ok(objects) = listing else { return };
                self.last_listing_success = Instant::now();
                for ObjectInfo { key, .. } in objects {
                    if self.seen_keys.insert(key.clone()) {
                        self.last_submission = Some(Instant::now());
                        self.start_request(receive_submission(self.committer.clone(), key));
                    }
                }
            }
            Event::Received(key, true) => self.received_keys.push(key),
            Event::Received(key, false) => drop(self.seen_keys.take(&key)),
            Event::Deleted(keys) => self.deleted_keys.push_back((Instant::now(), keys)),
        }
    }
}

async fn receive_submission(committer: Arc<Committer>, key: String) -> Event {
    let object = committer.scope.store().get(&key).await;
    match object.and_then(|object| decode_object::<Vec<Attempt>>(&key, &object.bytes)) {
        Ok(attempts) => {
            attempts.into_iter().for_each(|attempt| admit_submission(&committer, attempt))
        }
        Err(error) if !error.describes_object() => return Event::Received(key, false),
        Err(error) => tracing::debug!(%error, "cannot read a submitted request"),
    }
    Event::Received(key, true)
}

fn admit_submission(committer: &Arc<Committer>, attempt: Attempt) {
    let id = attempt.id;
    let admission = committer.admit_attempt(attempt, true);
    // The copy of an attempt that the network has delivered shows a slow committer, not a partition.
    if matches!(admission, Admission::New(..)) {
        committer.routes.lock().record_request(true);
    }
    match admission {
        Admission::New(..) | Admission::Closed => {}
        Admission::Settled((reply, _)) => echo_reply(committer, id, reply),
        Admission::Duplicate(receiver) => {
            let owner = committer.clone();
            let echo =
                async move { receiver.await.map(|(reply, _)| echo_reply(&owner, id, reply)) };
            committer.scope.runtime().spawn(echo).detach();
        }
    }
}

/// Delivers a settled `reply`. A refusal must arrive even if the log is full: a submitter that sees
/// no new head replaces the committer, which aborts the checkpoint that would end the refusals.
pub(super) fn echo_reply(committer: &Committer, id: AttemptId, reply: Reply) {
    if committer.fairness.lock().defer_echo(id) {
        return;
    }
    if let Some(short_reply) = ShortReply::from_reply(&reply) {
        let mut replies = committer.unlogged_replies.lock();
        if replies.len() < MAX_UNLOGGED_REPLY_COUNT {
            replies.push((id.get_tag(), short_reply));
        }
        committer.publisher_wakeup.notify_one();
    } else if !committer.attempts.lock().is_backlogged(SizeClass::Small) {
        // If the queue is full, the submitter sends again.
        let _ = committer.light_inputs.try_send(Input::Echo(id, reply));
    }
}
