//! The committer of one branch for one epoch.
//!
//! ```text
//! peers, inbox -> ledger -> evaluation (concurrent) -> sequencer -> intents -> swap -> ledger
//! ```
//!
//! Every outcome, refusals and replays included, waits for the swap that publishes its record. A
//! replaced committer therefore never answers from a state that did not become history.

mod checkpointer;
mod decision;
mod evaluation;
mod inbox;
mod intents;
mod ledger;
mod maintenance;
mod merger;
mod operations;
mod publisher;
mod queue_limit;
mod recent_batches;
mod request_queue;
mod routes;
mod sequencer;
mod warm_up;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore, mpsc, oneshot, watch};

pub(crate) use operations::{MaintenanceOperation, RewriteWriter};

use crate::format::{Epoch, StoredHead};
use crate::observable::Observable;
use crate::request::{Attempt, AttemptId, Reply, Request};
use crate::{Branch, Counter, Error, ErrorCode, PublishOptions, Receipt, Result, Snapshot};
use evaluation::{EvaluationQueue, QueuedRequest};
use ledger::{Admission, Ledger};
use publisher::EndReason;
use recent_batches::RecentBatches;
use routes::RouteMonitor;
use sequencer::{Input, MAX_QUEUED_INPUTS};
use warm_up::WarmUp;

pub(crate) struct Committer {
    branch: Branch,
    epoch: Epoch,
    warm_up: WarmUp,
    ledger: Mutex<Ledger>,
    evaluation_queue: Mutex<EvaluationQueue>,
    large_permits: Semaphore,
    sequencer: mpsc::Sender<Input>,
    /// The state after every sequenced record, published or not; `None` while it loads.
    speculative: watch::Sender<Option<Snapshot>>,
    /// Takes the state at the next seal to the checkpointer.
    seal_sender: Mutex<Option<oneshot::Sender<Snapshot>>>,
    pub(crate) recent_batches: Mutex<RecentBatches>,
    routes: Mutex<RouteMonitor>,
    unmerged_run_count: AtomicUsize,
    publisher_wakeup: Notify,
    maintenance_wakeup: Notify,
    has_ended: Observable<bool>,
}

impl Committer {
    /// Starts the committer of the epoch that `stored` begins.
    pub(crate) fn start(branch: Branch, stored: Arc<StoredHead>) {
        let (sequencer, inputs) = mpsc::channel(MAX_QUEUED_INPUTS);
        let committer = Arc::new(Self {
            epoch: stored.head.epoch,
            warm_up: WarmUp::start(),
            ledger: Mutex::new(Ledger::new(branch.0.context.options.max_pending_requests)),
            evaluation_queue: Mutex::default(),
            large_permits: evaluation::create_large_permits(),
            sequencer,
            speculative: watch::Sender::new(None),
            seal_sender: Mutex::default(),
            recent_batches: Mutex::default(),
            routes: Mutex::new(RouteMonitor::new(stored.head.has_replies())),
            unmerged_run_count: AtomicUsize::new(0),
            publisher_wakeup: Notify::new(),
            maintenance_wakeup: Notify::new(),
            has_ended: Observable::new(false),
            branch: branch.clone(),
        });
        branch.0.role.install_committer(committer.clone());
        // The tasks that it spawns inherit its thread pool.
        branch.0.context.pools.commits.spawn(committer.run(stored, inputs)).detach();
    }

    async fn run(self: Arc<Self>, stored: Arc<StoredHead>, inputs: mpsc::Receiver<Input>) {
        // Dropped on a panic too, so that no request waits for a committer that is gone.
        let mut guard = EndGuard { committer: self.clone(), end_reason: EndReason::Abandoned };
        let runtime = self.branch.runtime();
        let (group_sender, groups) = mpsc::unbounded_channel();
        let sequencer = runtime.spawn(sequencer::run_sequencer(
            self.clone(),
            stored.clone(),
            inputs,
            group_sender,
        ));
        let inbox = runtime.spawn(inbox::run_inbox(self.clone()));
        let maintenance = runtime.spawn(maintenance::run_maintenance(self.clone()));
        let stages = async {
            futures::join!(sequencer, inbox, maintenance);
            std::future::pending().await
        };
        guard.end_reason = tokio::select! {
            biased;
            end_reason = publisher::run_publisher(self.clone(), stored, groups) => end_reason,
            end_reason = stages => end_reason,
        };
    }

    pub(crate) fn get_epoch(&self) -> Epoch {
        self.epoch
    }

    pub(crate) fn get_generation(&self) -> u64 {
        self.ledger.lock().get_generation()
    }

    pub(crate) fn count_pending(&self) -> usize {
        self.ledger.lock().count_pending()
    }

    pub(crate) fn count_unmerged_runs(&self) -> usize {
        self.unmerged_run_count.load(Ordering::Relaxed)
    }

    pub(crate) fn record_network_request(&self) {
        self.routes.lock().record_request(false);
    }

    pub(crate) fn wake_maintenance(&self) {
        self.maintenance_wakeup.notify_one();
    }

    pub(crate) async fn wait_for_end(&self) {
        drop(self.has_ended.wait_for(|has_ended| *has_ended).await);
    }

    /// Returns the published outcome of `attempt`.
    pub(crate) async fn submit(self: &Arc<Self>, attempt: Attempt) -> Reply {
        let reply = match self.admit_attempt(attempt, false) {
            Admission::New(receiver) | Admission::Duplicate(receiver) => receiver.await.ok(),
            Admission::Settled(reply) => Some(reply),
            Admission::Closed => None,
        };
        if reply.is_none() {
            // The sender reads the head next, and should find the role vacant.
            self.wait_for_end().await;
        }
        reply.unwrap_or(Reply::NotCommitter)
    }

    /// Starts the evaluation of `attempt` if it is new. `came_through_store` puts its reply in the log.
    fn admit_attempt(self: &Arc<Self>, attempt: Attempt, came_through_store: bool) -> Admission {
        if attempt.epoch != self.epoch {
            return Admission::Closed;
        }
        let (has_small_share, admission) = {
            let mut ledger = self.ledger.lock();
            (ledger.has_small_share(attempt.request.hash_author()), ledger.admit_attempt(&attempt))
        };
        match &admission {
            Admission::New(_) => {
                let queued = QueuedRequest {
                    id: attempt.id,
                    request: attempt.request,
                    came_through_store,
                    round: 0,
                };
                self.queue_request(queued, has_small_share);
            }
            Admission::Settled(Reply::Expired) => {
                self.branch.increment_counter(Counter::ExpiredAttempts)
            }
            Admission::Settled(Reply::Declined(error)) if error.code == ErrorCode::Throttled => {
                self.branch.increment_counter(Counter::Throttled);
            }
            Admission::Duplicate(_) | Admission::Settled(_) => {
                self.branch.increment_counter(Counter::DuplicateAttempts)
            }
            Admission::Closed => {}
        }
        admission
    }

    /// Submits a request of the committer itself, which must not outlive the epoch.
    async fn submit_own(self: &Arc<Self>, request: Request) -> Result<Receipt> {
        let attempt = Attempt {
            id: AttemptId::generate(self.branch.runtime()),
            epoch: self.epoch,
            generation: u64::MAX,
            is_repeated: false,
            request: Arc::new(request),
        };
        match self.submit(attempt).await {
            Reply::Decided(outcome) => outcome,
            Reply::Declined(error) | Reply::NeedsNewPlan(error) => Err(error),
            Reply::Expired | Reply::NotCommitter => {
                Err(Error::new(ErrorCode::Unavailable, "the committer's epoch has ended"))
            }
        }
    }

    /// Stops accepting requests. The publisher gives up the role after answering the others.
    fn begin_release(&self) {
        self.ledger.lock().close();
        self.publisher_wakeup.notify_one();
    }

    fn get_publish_options(&self) -> PublishOptions {
        self.branch.0.context.options.publishing
    }

    fn is_contended(&self) -> bool {
        self.routes.lock().is_contended()
    }
}

struct EndGuard {
    committer: Arc<Committer>,
    end_reason: EndReason,
}

impl Drop for EndGuard {
    fn drop(&mut self) {
        let Committer { branch, epoch, ledger, has_ended, .. } = &*self.committer;
        ledger.lock().abandon_attempts();
        has_ended.send_replace(true);
        branch.0.view.end_appends(*epoch, self.end_reason == EndReason::Released);
        branch.0.role.clear_epoch(*epoch);
        if self.end_reason == EndReason::Released {
            branch.increment_counter(Counter::Releases);
            tracing::debug!(branch = %branch.name(), %epoch, "released the committer role");
        } else {
            branch.increment_counter(Counter::Depositions);
            tracing::info!(branch = %branch.name(), %epoch, end_reason = ?self.end_reason, "lost the committer role");
        }
    }
}
