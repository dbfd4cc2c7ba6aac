//! The public operations on one branch.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};
use zograph_store::{Runtime, Store};
use zograph_table::FileNamer;

use crate::committer::MaintenanceOperation;
use crate::format::{LogEntry, StoredHead, WRITE_ID_TREE, WriteRecord};
use crate::node::Context;
use crate::reader::{Forwarder, HeadTracker, View};
use crate::request::{Request, validate_write_id};
use crate::routing::{FlowControl, Link, RoleSlot};
use crate::{BranchName, Counter, Error, ErrorCode, Receipt, Result, Snapshot, Write, WriteError};

/// Leaves the HTTP layer time to answer within 25 s.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(22);

const POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Timers that scale with the put latency would spin on a local directory without this minimum.
const MIN_PUT_LATENCY: Duration = Duration::from_millis(10);

/// A checkpoint is requested again after this many reads of the head.
const POLLS_PER_CHECKPOINT_REQUEST: usize = 25;

/// How often a read resolves its version again after meeting a missing file.
pub(crate) const MAX_READ_RETRIES: usize = 2;

/// One process's state for one branch name. All of it is a cache.
pub(crate) struct BranchState {
    pub(crate) context: Arc<Context>,
    pub(crate) name: BranchName,
    pub(crate) heads: HeadTracker,
    pub(crate) view: View,
    pub(crate) forwarder: Forwarder,
    /// Held while an earlier version is reconstructed, so that concurrent readers share the work.
    pub(crate) history_lock: tokio::sync::Mutex<()>,
    pub(crate) role: RoleSlot,
    pub(crate) link: Link,
    pub(crate) flow: Arc<FlowControl>,
}

/// A handle to one branch name. Cheap to clone. Dropping a call's future is safe, though a write
/// may then still take effect.
#[derive(Clone)]
pub struct Branch(pub(crate) Arc<BranchState>);

impl Branch {
    pub(crate) fn new(context: Arc<Context>, name: BranchName) -> Self {
        Self(Arc::new(BranchState {
            heads: HeadTracker::new(context.identity.get_guard(&name)),
            context,
            name,
            view: View::default(),
            forwarder: Forwarder::default(),
            history_lock: tokio::sync::Mutex::default(),
            role: RoleSlot::default(),
            link: Link::default(),
            flow: Arc::default(),
        }))
    }

    /// The name of the branch.
    pub fn name(&self) -> &BranchName {
        &self.0.name
    }

    /// The object store.
    pub fn store(&self) -> &Store {
        &self.0.context.store
    }

    pub(crate) fn runtime(&self) -> &Runtime {
        self.store().runtime()
    }

    /// The unit of the delays after which a put is repeated or raced by another.
    pub(crate) fn estimate_put_latency(&self) -> Duration {
        self.store().get_median_put_latency().max(MIN_PUT_LATENCY)
    }

    pub(crate) fn increment_counter(&self, counter: Counter) {
        self.0.context.counters.increment(counter);
    }

    /// Commits `write`, or returns the receipt of the commit that already has its write ID.
    pub async fn write(&self, write: Write) -> Result<Receipt> {
        Ok(self.send_write(write).await?)
    }

    /// Like [`write`](Self::write), for a caller that acts on the difference between the errors.
    pub async fn send_write(&self, write: Write) -> Result<Receipt, WriteError> {
        write.validate().map_err(WriteError::Refused)?;
        // A job that sends its write again is the same request, and its commit is no replay.
        let nonce = write.job.map_or_else(|| self.runtime().generate_u64(), |job| job.0 as u64);
        self.send_request(Request::Write { write, nonce }).await
    }

    /// Returns the version committed under `write_id`, or makes sure that there will never be one.
    ///
    /// It waits for a job that holds the ID, unless `cancel` is set, which aborts the job.
    pub async fn resolve_write(&self, write_id: &str, cancel: bool) -> Result<Option<u64>> {
        validate_write_id(write_id)?;
        let message = format!("the status of write {write_id:?} was not decided in time");
        let mut last_error = Error::new(ErrorCode::OutcomeUnknown, message);
        let polling = async {
            loop {
                match self.submit(Request::Status { write_id: write_id.to_owned(), cancel }).await {
                    Err(error) if error.code == ErrorCode::WriteInProgress => last_error = error,
                    outcome => return outcome,
                }
                sleep(POLL_INTERVAL).await;
            }
        };
        let receipt = timeout(REQUEST_TIMEOUT, polling).await.unwrap_or(Err(last_error))?;
        Ok((receipt.version > 0).then_some(receipt.version))
    }

    /// Returns the decision on `write_id` so far, without fencing it.
    pub async fn find_write(&self, write_id: &str) -> Result<Option<WriteRecord>> {
        self.read_system_trees(|snapshot| async move {
            snapshot.get_row(WRITE_ID_TREE, write_id.as_bytes()).await
        })
        .await
    }

    /// Runs `reader` on `version`, or on a state that has every commit acknowledged before this
    /// call. It runs `reader` again if the collector has deleted a file that it needed.
    pub async fn read<T, F>(
        &self,
        version: Option<u64>,
        reader: impl Fn(Snapshot) -> F,
    ) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.retry_read(|| async {
            reader(self.check_live(self.resolve_snapshot(version).await?)?).await
        })
        .await
    }

    /// The snapshot that [`read`](Self::read) would use.
    pub async fn get_snapshot(&self, version: Option<u64>) -> Result<Snapshot> {
        self.read(version, |snapshot| async { Ok(snapshot) }).await
    }

    /// A snapshot whose layers are exactly those at its position, so that a pin or a job that
    /// protects the position protects its files. An earlier version is reconstructed every time.
    pub async fn get_exact_snapshot(&self, version: Option<u64>) -> Result<Snapshot> {
        self.check_live(self.retry_read(|| self.resolve_exact_snapshot(version)).await?)
    }

    /// Like [`read`](Self::read) of the latest state, but also for a deleted branch.
    pub async fn read_system_trees<T, F>(&self, reader: impl Fn(Snapshot) -> F) -> Result<T>
    where
        F: Future<Output = Result<T>>,
    {
        self.retry_read(|| async { reader(self.resolve_snapshot(None).await?).await }).await
    }

    /// The latest head and the exact snapshot at its position, also for a deleted branch.
    pub async fn read_state(&self) -> Result<(Arc<StoredHead>, Snapshot)> {
        let latest = self.retry_read(|| self.synchronize()).await?;
        Ok((latest.head.clone(), latest.get_exact_snapshot()))
    }

    /// Returns up to `limit` log entries below `before_version`, newest first. The log continues
    /// across deletion and re-creation of the name.
    pub async fn read_log(
        &self,
        before_version: Option<u64>,
        limit: usize,
    ) -> Result<Vec<LogEntry>> {
        self.read_system_trees(
            |snapshot| async move { snapshot.read_log(before_version, limit).await },
        )
        .await
    }

    /// Names the files of a write without a job; see [`Transaction::require_files`](crate::Transaction).
    pub async fn create_namer(&self) -> Result<FileNamer> {
        let sequence = self.read_head().await?.map_or(0, |stored| stored.head.sequence);
        Ok(FileNamer { owner: self.name().owner(), sequence })
    }

    /// Returns once a checkpoint holds every commit acknowledged before this call.
    pub async fn checkpoint(&self) -> Result<()> {
        let mut first_position = None;
        loop {
            // Repeated, because the request alone does not keep a committer alive.
            self.submit(Request::Maintenance(MaintenanceOperation::RequestCheckpoint)).await?;
            for _ in 0..POLLS_PER_CHECKPOINT_REQUEST {
                let stored =
                    self.read_head().await?.ok_or_else(|| self.create_not_found_error())?;
                let control = &stored.head.state.control;
                let position = *first_position.get_or_insert(control.requested_position);
                if control.get_checkpoint_position() >= position {
                    return Ok(());
                }
                self.wait_for_next_poll().await;
            }
        }
    }

    /// Waits a bounded time for a checkpoint that has started, and returns the state after it.
    pub(crate) async fn read_state_after_checkpoint(&self) -> Result<Snapshot> {
        let (_, mut snapshot) = self.read_state().await?;
        let sealed_position = snapshot.control().sealed_position;
        for _ in 0..POLLS_PER_CHECKPOINT_REQUEST {
            if snapshot.control().get_checkpoint_position() >= sealed_position {
                break;
            }
            self.wait_for_next_poll().await;
            (_, snapshot) = self.read_state().await?;
        }
        Ok(snapshot)
    }

    async fn wait_for_next_poll(&self) {
        sleep(self.store().get_median_put_latency().max(POLL_INTERVAL / 10)).await;
    }

    /// Deletes rows of the segment tree, which must be below the bounds and not pinned.
    pub async fn delete_segments(&self, keys: Vec<Bytes>) -> Result<()> {
        let operation = MaintenanceOperation::DeleteSegments(keys);
        self.submit(Request::Maintenance(operation)).await.map(drop)
    }

    pub(crate) fn create_not_found_error(&self) -> Error {
        Error::new(ErrorCode::NotFound, format!("branch {:?} does not exist", self.name().as_str()))
    }

    fn check_live(&self, snapshot: Snapshot) -> Result<Snapshot> {
        if snapshot.is_live() { Ok(snapshot) } else { Err(self.create_not_found_error()) }
    }

    pub(crate) fn retry_read<T, F>(&self, read: impl Fn() -> F) -> impl Future<Output = Result<T>>
    where
        F: Future<Output = Result<T>>,
    {
        retry_after_missing_file(read, || self.refresh_snapshots())
    }

    /// Makes later snapshots refer to the latest files of their versions.
    pub(crate) async fn refresh_snapshots(&self) {
        self.increment_counter(Counter::MissingFileRetries);
        self.0.context.history.remove_branch(self.name().owner());
        // If this fails too, the next read reports it.
        let _ = self.synchronize().await;
        self.0.view.apply_deferred_edits().await;
    }
}

/// A cached snapshot can refer to a file that the collector has deleted, so a missing file is damage
/// only if `read` still needs it after `refresh_snapshots`.
pub(crate) async fn retry_after_missing_file<T, F, R>(
    read: impl Fn() -> F,
    refresh_snapshots: impl Fn() -> R,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
    R: Future<Output = ()>,
{
    for _ in 0..MAX_READ_RETRIES {
        match read().await {
            Err(error) if error.code == ErrorCode::Damaged => Box::pin(refresh_snapshots()).await,
            result => return result,
        }
    }
    read().await
}
