//! The latest published state of a branch that this process holds in memory.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::{boxed_future, compute_backoff};
use zograph_table::{KeyRange, OwnerId, ScanOptions};

use super::LogReader;
use crate::context::{BranchScope, MAX_READ_RETRIES};
use crate::format::{Bounds, Epoch, Head, LOG_TREE, LogEntry, StoredHead};
use crate::heads::HeadTracker;
use crate::identity::HeadGuard;
use crate::observable::Observable;
use crate::peer::{BASE_TIMEOUT, PeerClient, PeerRequest, PeerResponse, scale_timeout};
use crate::state::Layout;
use crate::{CATALOG_TREE, Counter, Error, ErrorCode, Result, Snapshot};

/// A follower defers checkpoints and rewrites up to these limits; see `Layout::deferred_edits`.
const MAX_DEFERRED_EDITS: usize = 128;
const MAX_DEFERRED_BYTES: u64 = 48 << 20;

/// A process reads this many intents without asking the committer.
const MAX_FREE_INTENT_COUNT: usize = 16;
const ADMISSION_CALL_TIMEOUT: Duration = scale_timeout(400);
const MAX_ADMISSION_WAIT: Duration = Duration::from_secs(5);

/// The measured memory of a branch without trees.
const BRANCH_BYTES: u64 = 32 * 1024;

/// A head, and the snapshot at its position.
#[derive(Clone)]
pub(crate) struct Published {
    pub(crate) head: Arc<StoredHead>,
    pub(crate) snapshot: Snapshot,
}

/// Who may append to the memtables of the view.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Appender {
    /// Whichever reader holds the update lock.
    #[default]
    Follower,
    /// The local committer, whose unpublished rows are in them.
    Committer(Epoch),
    /// They may hold rows that were never published, so a later state needs new ones.
    Nobody,
}

#[derive(Default)]
struct Current {
    published: Option<Published>,
    appender: Appender,
}

pub(crate) struct View {
    scope: BranchScope,
    heads: Arc<HeadTracker>,
    peers: Arc<PeerClient>,
    log: Arc<LogReader>,
    current: Observable<Current>,
    update_lock: tokio::sync::Mutex<()>,
    /// Held from the request for a load's admission to its end, so that concurrent readers share it.
    load_lock: tokio::sync::Mutex<()>,
    byte_count: AtomicU64,
}

impl Published {
    pub(crate) fn get_exact_snapshot(&self) -> Snapshot {
        let mut snapshot = self.snapshot.clone();
        Layout::apply_deferred_edits(&mut snapshot.layout);
        snapshot
    }

    /// Whether the deferred edits are near the limits at which they are applied.
    pub(crate) fn has_many_deferred_edits(&self) -> bool {
        let layout = &self.snapshot.layout;
        let edit_count = layout.deferred_edits.len();
        edit_count > MAX_DEFERRED_EDITS / 2
            || edit_count > 0 && layout.count_memtable_bytes() > MAX_DEFERRED_BYTES * 2 / 3
    }
}

impl Current {
    /// The state, unless the newest head is not known to continue it.
    fn get_trusted(&self, guard: &HeadGuard) -> Option<&Published> {
        self.published.as_ref().filter(|published| guard.is_trusted(&published.head))
    }

    fn find_at_least(&self, guard: &HeadGuard, position: u64) -> Option<&Published> {
        self.get_trusted(guard).filter(|published| published.snapshot.position() >= position)
    }
}

impl View {
    pub(crate) fn new(
        heads: Arc<HeadTracker>,
        peers: Arc<PeerClient>,
        log: Arc<LogReader>,
    ) -> Arc<Self> {
        let (scope, (current, update_lock, load_lock, byte_count)) =
            (heads.scope.clone(), Default::default());
        Arc::new(Self { scope, heads, peers, log, current, update_lock, load_lock, byte_count })
    }

    pub(crate) fn get_published(&self) -> Option<Published> {
        self.current.borrow().published.clone()
    }

    pub(crate) fn get_version(&self) -> Option<u64> {
        self.current.borrow().published.as_ref().map(|published| published.snapshot.version())
    }

    /// The snapshot of `version`, if the view can answer for it without a request.
    pub(crate) fn find_snapshot(&self, version: u64) -> Option<Snapshot> {
        self.current.borrow().get_trusted(&self.heads.guard)?.snapshot.rewind(version)
    }

    pub(crate) fn get_byte_count(&self) -> u64 {
        BRANCH_BYTES + self.byte_count.load(Ordering::Relaxed)
    }

    /// Advances the view to a state that the local committer of `epoch` has published.
    pub(crate) fn adopt_published(&self, epoch: Epoch, published: Published) {
        self.byte_count.store(published.snapshot.estimate_memory_bytes(), Ordering::Relaxed);
        self.current.send_if_modified(|current| {
            let is_appender = current.appender == Appender::Committer(epoch);
            if is_appender {
                current.published = Some(published);
            }
            is_appender
        });
    }

    /// Ends the appends of the committer of `epoch`. `is_complete` says that it published them all.
    pub(crate) fn end_appends(&self, epoch: Epoch, is_complete: bool) {
        self.current.send_if_modified(|current| {
            let is_appender = current.appender == Appender::Committer(epoch);
            if is_appender {
                current.appender = if is_complete { Appender::Follower } else { Appender::Nobody };
            }
            is_appender
        });
    }

    /// Stops referring to files that checkpoints and rewrites have replaced.
    #[boxed_future]
    pub(crate) async fn apply_deferred_edits(&self) {
        let _guard = self.update_lock.lock().await;
        self.current.send_if_modified(|current| {
            if let Some(published) = &mut current.published {
                Layout::apply_deferred_edits(&mut published.snapshot.layout);
            }
            // The position is unchanged, so no waiter can proceed.
            false
        });
    }

    /// Applies the deferred edits, and keeps the state before them for reads of its versions.
    pub(crate) async fn retire_layers(&self) {
        let published = self.current.borrow().get_trusted(&self.heads.guard).cloned();
        if let Some(published) = published {
            self.scope.context.history.insert(self.scope.name().owner(), published.snapshot);
        }
        self.apply_deferred_edits().await;
    }

    fn replace(&self, published: Published, appender: Appender) {
        self.byte_count.store(published.snapshot.estimate_memory_bytes(), Ordering::Relaxed);
        self.current.send_replace(Current { published: Some(published), appender });
    }

    /// Returns a state that has every commit acknowledged before this call.
    pub(crate) async fn read_latest_state(&self) -> Result<Published> {
        self.scope
            .limit_read_time(async {
                let head = self.peers.read_shared_head().await?;
                self.catch_up(head.ok_or_else(|| self.scope.create_not_found_error())?).await
            })
            .await
    }

    /// Returns the state at `head` or a later one.
    #[boxed_future]
    pub(crate) async fn catch_up(&self, head: Arc<StoredHead>) -> Result<Published> {
        let head_guard = &self.heads.guard;
        let position = head.head.state.position;
        loop {
            // The local committer adopts each head of its epoch as soon as this process sees it,
            // and releases the view as soon as this process sees another epoch.
            let is_settled = |current: &Current| {
                current.find_at_least(head_guard, position).is_some()
                    || !matches!(current.appender, Appender::Committer(_))
            };
            if let Some(published) =
                self.current.wait_for(is_settled).await.find_at_least(head_guard, position)
            {
                return Ok(published.clone());
            }
            let _load_guard = match self.create_load_request(&head.head) {
                Some(_) => Some(Box::pin(self.wait_for_admission(&head.head)).await?),
                None => None,
            };
            let _guard = self.update_lock.lock().await;
            let is_needed = {
                let current = self.current.borrow();
                is_settled(&current) && current.find_at_least(head_guard, position).is_none()
            };
            if is_needed {
                // The newest head serves the readers queued behind this one too.
                let newest = self.heads.get_known_head()?.unwrap_or_else(|| head.clone());
                let published = Box::pin(self.build_state(newest)).await?;
                self.replace(published.clone(), Appender::Follower);
                return Ok(published);
            }
        }
    }

    /// Asks for the intents up to `head` that this process lacks; `None` if it need not ask.
    fn create_load_request(&self, head: &Head) -> Option<PeerRequest> {
        let position =
            self.current.borrow().published.as_ref().map_or(0, |it| it.snapshot.position());
        let checkpoint_position = head.state.control.get_checkpoint_position();
        let is_continued = position >= head.intents.get_previous_position();
        let after_position = if is_continued { position } else { checkpoint_position };
        let (last_position, intent_count) =
            (head.state.position, head.intents.count_after(after_position));
        let is_replica = || self.scope.rank_replicas().iter().any(|peer| peer.is_local());
        (intent_count > MAX_FREE_INTENT_COUNT
            && self.peers.has_remote_committer(head)
            && !self.log.is_urgent.load(Ordering::Relaxed)
            && !is_replica())
        .then_some(PeerRequest::AdmitLoad { after_position, last_position, intent_count })
    }

    /// Hundreds of processes may load a busy branch at once, for merges and exports, so its committer
    /// paces them. One that does not answer paces nobody.
    async fn wait_for_admission(&self, head: &Head) -> Result<tokio::sync::MutexGuard<'_, ()>> {
        let (start, guard) = (Instant::now(), self.load_lock.lock().await);
        for retry_index in 0.. {
            let request = self.create_load_request(head);
            let Some(request) = request.filter(|_| self.peers.can_reach_committer(head)) else {
                break;
            };
            let call = self.peers.call_committer(head, request);
            let response = tokio::select! {
                biased;
                response = timeout(ADMISSION_CALL_TIMEOUT, call) => response,
                () = self.heads.wait_for_epoch_end(head.epoch) => break,
            };
            if !matches!(response, Ok(Some(Ok(PeerResponse::Busy)))) {
                break;
            }
            if start.elapsed() > MAX_ADMISSION_WAIT {
                let name = self.scope.name().as_str();
                let message = format!("too many processes are loading branch {name:?}");
                return Err(Error::new(ErrorCode::Throttled, message));
            }
            sleep(compute_backoff(
                self.scope.runtime(),
                retry_index,
                BASE_TIMEOUT / 2,
                BASE_TIMEOUT * 4,
            ))
            .await;
        }
        Ok(guard)
    }

    /// Loads the state at `head` and its catalog, which nearly every evaluation reads first. The
    /// committer reports a failure.
    pub(crate) async fn preload_state(self: Arc<Self>, head: Arc<StoredHead>) {
        if let Ok(Published { snapshot, .. }) = self.catch_up(head).await {
            let options = ScanOptions { limit_hint: Some(1), ..ScanOptions::default() };
            _ = snapshot.scan(CATALOG_TREE, KeyRange::all(), options).next().await;
        }
    }

    /// Hands the state at `head`, which starts an epoch, to that epoch's committer.
    pub(crate) async fn take_state(&self, head: Arc<StoredHead>) -> Result<Snapshot> {
        let _guard = self.update_lock.lock().await;
        let epoch = head.head.epoch;
        let snapshot = self.build_state(head.clone()).await?.get_exact_snapshot();
        if snapshot.position() == head.head.state.position {
            let published = Published { head, snapshot: snapshot.clone() };
            self.replace(published, Appender::Committer(epoch));
            return Ok(snapshot);
        }
        Err(Error::new(ErrorCode::Unavailable, "another process has taken the committer role"))
    }

    /// Builds the state at `stored`, or returns a later one. The caller holds the update lock, and
    /// must store the result before it awaits anything, because the memtables have advanced.
    async fn build_state(&self, stored: Arc<StoredHead>) -> Result<Published> {
        let head = &stored.head;
        let last_position = head.state.position;
        let base = {
            let current = self.current.borrow();
            current.get_trusted(&self.heads.guard).cloned().filter(|published| {
                current.appender == Appender::Follower
                    || published.snapshot.position() > last_position
            })
        };
        if let Some(base) = base {
            if base.snapshot.position() >= last_position {
                return Ok(base);
            }
            let mut snapshot = base.snapshot;
            if snapshot.position() >= head.intents.get_previous_position() {
                match self.log.fetch_tail(head, snapshot.position()).await {
                    Ok(batches) => {
                        let revision = snapshot.get_control().revision;
                        if let Err(error) = snapshot.replay(&batches, last_position) {
                            self.current.send_replace(Current::default());
                            return Err(error);
                        }
                        limit_deferred_edits(&mut snapshot, revision);
                        return Ok(Published { head: stored, snapshot });
                    }
                    // The collector may have deleted intents from before the checkpoint.
                    Err(error) if error.code == ErrorCode::Damaged => {}
                    Err(error) => return Err(error),
                }
            }
        }
        self.scope.increment_counter(Counter::StateLoads);
        let control = &head.state.control;
        let (mut snapshot, batches) = futures::try_join!(
            self.log.load_checkpoint(control.checkpoint),
            self.log.fetch_tail(head, control.get_checkpoint_position()),
        )?;
        snapshot.replay(&batches, last_position)?;
        Layout::apply_deferred_edits(&mut snapshot.layout);
        self.confirm_continuity(&stored, &snapshot).await?;
        Ok(Published { head: stored, snapshot })
    }

    /// Looks in the log for the last commit seen, if the heads cannot tell whether they continue it.
    async fn confirm_continuity(&self, stored: &StoredHead, snapshot: &Snapshot) -> Result<()> {
        let guard = &self.heads.guard;
        let commit = guard.get_unconfirmed_commit().filter(|_| guard.is_trusted(stored));
        let Some((version, time_ms)) = commit else { return Ok(()) };
        let read_entry = async |snapshot: &Snapshot, version| {
            snapshot.get_row::<LogEntry>(LOG_TREE, &LogEntry::encode_key(version)).await
        };
        let entry = read_entry(snapshot, version).await?;
        let mut is_continued = version == 0 || entry.is_some_and(|it| it.time_ms == time_ms);
        // Commits within one second can have one time. The old state's files may be gone.
        if let Some(Published { snapshot: old, .. }) = self.get_published()
            && let Some(Ok(Some(old_entry))) = read_entry(&old, old.version()).now_or_never()
            && old.version() <= snapshot.version()
        {
            is_continued &= read_entry(snapshot, old.version()).await? == Some(old_entry);
        }
        if !is_continued {
            let reason =
                format!("its version {version} is not the commit that this process has seen");
            return Err(self.heads.record_damage(&reason));
        }
        guard.confirm_commit();
        Ok(())
    }

    pub(crate) fn retry_read<T, F>(&self, read: impl Fn() -> F) -> impl Future<Output = Result<T>>
    where
        F: Future<Output = Result<T>>,
    {
        let list_bounds = || self.get_known_bounds().into_iter().collect();
        retry_after_missing_file(read, || self.refresh_snapshots(), list_bounds)
    }

    /// The bounds in the newest head that this process has seen.
    pub(crate) fn get_known_bounds(&self) -> Option<(OwnerId, Bounds)> {
        Some((self.scope.name().owner(), self.heads.get_latest()?.head.state.control.bounds))
    }

    /// Makes later snapshots refer to the latest files of their versions. After a failure they may not,
    /// so a missing file proves no damage.
    pub(crate) async fn refresh_snapshots(&self) -> Result<()> {
        self.scope.increment_counter(Counter::MissingFileRetries);
        self.scope.context.history.remove_branch(self.scope.name().owner());
        let latest = self.read_latest_state().await;
        self.apply_deferred_edits().await;
        match latest {
            // A read that needs this branch reports these itself.
            Err(error) if !matches!(error.code, ErrorCode::Damaged | ErrorCode::NotFound) => {
                Err(error)
            }
            _ => Ok(()),
        }
    }
}

/// A changed revision may be a finished compaction job, whose result is worth the cache misses.
fn limit_deferred_edits(snapshot: &mut Snapshot, previous_revision: u64) {
    let edit_count = snapshot.layout.deferred_edits.len();
    if edit_count > MAX_DEFERRED_EDITS
        || snapshot.get_control().revision != previous_revision
        || (edit_count > 0 && snapshot.layout.count_memtable_bytes() > MAX_DEFERRED_BYTES)
    {
        Layout::apply_deferred_edits(&mut snapshot.layout);
    }
}

/// A cached snapshot can refer to a file that the collector has deleted, so a missing file is damage
/// only if `read` still needs it after `refresh_snapshots`, or if no collector has run meanwhile.
pub(crate) async fn retry_after_missing_file<T, F, R>(
    read: impl Fn() -> F,
    refresh_snapshots: impl Fn() -> R,
    list_bounds: impl Fn() -> BTreeMap<OwnerId, Bounds>,
) -> Result<T>
where
    F: Future<Output = Result<T>>,
    R: Future<Output = Result<()>>,
{
    let (mut messages, mut bounds) = (Vec::new(), BTreeMap::new());
    loop {
        let error = match read().await {
            Err(error) if error.code == ErrorCode::Damaged => error,
            result => return result,
        };
        let is_last_attempt = messages.len() == MAX_READ_RETRIES;
        if is_last_attempt && messages.contains(&error.message) {
            return Err(error);
        }
        Box::pin(refresh_snapshots()).await?;
        let earlier_bounds = std::mem::replace(&mut bounds, list_bounds());
        if is_last_attempt {
            let has_risen = |(owner, old)| bounds.get(&owner).is_some_and(|new| *new != old);
            let is_overtaken = earlier_bounds.into_iter().any(has_risen);
            return Err(if is_overtaken { crate::create_overtaken_read_error() } else { error });
        }
        messages.push(error.message);
    }
}
