//! Backups: a copy of the whole database in another store.
//!
//! 1. A job on `main` defers every collection's deletions for as long as it sends heartbeats.
//! 2. `cut` reads one head of every branch, such that together they form a valid database.
//! 3. `copier` copies the objects that those heads reach and that the destination lacks.
//! 4. `identity::publication` replaces all heads of the destination with one swap.
//! 5. The objects that no later backup can need are deleted from the destination.
//!
//! See `journal/backup.md`.

mod copier;
mod cut;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::time::sleep;
use zograph_store::{Store, encode_object, read_format_version};

use crate::collection::{Roots, delete_unreachable_objects};
use crate::format::{Bounds, DatabaseId, Head, StoredHead};
use crate::identity::publication::{
    self, Phase, Replacement, State, hash_content, read_optional_object,
};
use crate::name::HEAD_PREFIX;
use crate::name::list_names;
use crate::{
    Branch, BranchName, Error, ErrorCode, Job, JobRequest, JobState, MAIN_BRANCH, Node,
    NodeOptions, Result, reserve_database_id,
};
use copier::Copier;
use cut::Cut;

const BACKUP_JOB_KIND: &str = "backup";

/// A killed backup defers collections for this long.
const JOB_TIMEOUT: Duration = Duration::from_secs(10);

/// The server's list of tokens. A copy without it would be open to every local user.
pub const TOKENS_KEY: &str = "access/tokens";

/// Each attempt keeps what the earlier ones have copied.
const MAX_ATTEMPTS: u32 = 5;
const RETRY_DELAY: Duration = Duration::from_secs(1);

const MAX_CONCURRENT_BRANCHES: usize = 32;
const MAX_CONCURRENT_HEADS: usize = 256;
const DESTINATION_CACHE_BYTES: u64 = 32 << 20;

/// The settings of one backup.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// Also look for the objects of earlier backups, and copy those that are missing or truncated.
    pub rescan: bool,
    /// The limit on the bytes of the objects in transfer. A larger object is transferred alone.
    pub buffer_bytes: u64,
}

/// What a backup has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BackupReport {
    /// The branch names in the copy, including deleted branches.
    pub branch_count: u64,
    /// The latest version of `main` in the copy.
    pub main_version: u64,
    /// Fragments, run manifests, checkpoints and intents.
    pub copied_object_count: u64,
    pub copied_bytes: u64,
    /// The objects of the destination whose versions have expired in the source.
    pub deleted_object_count: u64,
}

impl Default for BackupOptions {
    fn default() -> Self {
        Self { rescan: false, buffer_bytes: 512 << 20 }
    }
}

struct Backup {
    source: Node,
    destination: Store,
    copy_id: DatabaseId,
    options: BackupOptions,
    copier: Arc<Copier>,
}

/// A head in the destination. `head` is `None` if it is damaged.
struct PreviousHead {
    content_hash: u128,
    head: Option<Head>,
}

/// The result of an attempt that has published `cut`.
struct Published {
    state: State,
    cut: Cut,
    changed_names: Vec<String>,
}

fn create_refusal(reason: &str) -> Error {
    let message = format!("the destination {reason}; choose an empty one");
    Error::new(ErrorCode::Conflict, message)
}

fn create_written_error() -> Error {
    create_refusal("has been written to since its last backup, and is now a database of its own")
}

fn is_transient(error: &Error) -> bool {
    matches!(error.code, ErrorCode::Unavailable | ErrorCode::Throttled | ErrorCode::OutcomeUnknown)
}

impl Node {
    /// Makes `destination` a copy of this database, while writes and maintenance continue. It must
    /// hold no database, or an earlier backup of this one that nothing has written to. That earlier
    /// backup stays valid if this one fails or is killed.
    pub async fn back_up(
        &self,
        destination: Store,
        options: BackupOptions,
    ) -> Result<BackupReport> {
        let source_id = self.check_database().await?;
        let copy_id = reserve_database_id(&destination, source_id).await?;
        if copy_id == source_id {
            return Err(create_refusal("is the source itself, or a copy of it by another tool"));
        }
        if !copy_id.is_copy_of(source_id) {
            return Err(create_refusal("holds another database"));
        }
        let copier = Arc::new(Copier::new(self.clone(), destination.clone(), options.buffer_bytes));
        let backup = Backup { source: self.clone(), destination, copy_id, options, copier };
        let mut attempt_count = 1;
        let published = loop {
            match backup.run_attempt().await {
                Err(error) if is_transient(&error) && attempt_count < MAX_ATTEMPTS => {
                    tracing::warn!(%error, "the backup continues from later heads");
                    sleep(RETRY_DELAY * attempt_count).await;
                    attempt_count += 1;
                }
                result => break result?,
            }
        };
        let deleted_object_count =
            backup.delete_expired_objects(&published).await.map_err(|error| {
                let message = format!("the backup is complete, but its cleanup failed: {error}");
                Error::new(error.code, message)
            })?;
        Ok(BackupReport { deleted_object_count, ..backup.create_report(&published) })
    }

    /// Whether a backup is running, after aborting those that have missed their heartbeats.
    ///
    /// If not, every later backup reads heads that are at least as new as those read before this
    /// call, and so needs nothing that a collector has found unreachable from them.
    pub(crate) async fn is_backup_running(&self) -> Result<bool> {
        let main = self.get_branch(MAIN_BRANCH)?;
        let Some(stored) = main.read_head().await? else { return Ok(false) };
        for job in stored.head.state.control.jobs.iter().filter(|job| job.kind == BACKUP_JOB_KIND) {
            if main.get_job(job.id).await?.state == JobState::Running {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

impl Backup {
    async fn run_attempt(&self) -> Result<Published> {
        let state = publication::complete_publication(&self.destination).await?;
        if state.is_some_and(|state| state.phase == Phase::Detached) {
            return Err(create_written_error());
        }
        if let Some(source_state) = self.read_source_backup_state().await? {
            return self.copy_from_backup(state, source_state).await;
        }
        let main = self.source.get_branch(MAIN_BRANCH)?;
        let request = JobRequest { timeout: JOB_TIMEOUT, ..JobRequest::new(BACKUP_JOB_KIND) };
        let job = main.open_maintenance_job(request).await?;
        let work = async {
            job.set_progress("read heads", 0, None);
            let cut = cut::read_cut(&self.source).await?;
            // Otherwise a collector may have released a pin between the reads of two heads.
            match main.get_job(job.id()).await?.state {
                JobState::Failed(cause) => Err(cause),
                _ => self.copy_cut(state, cut, Some(&job)).await,
            }
        };
        let encode_report = |published: &Published| {
            Bytes::from(serde_json::to_vec(&self.create_report(published)).unwrap_or_default())
        };
        job.run_to_end(work, encode_report).await
    }

    /// Returns the state of the source if that is itself a backup that nothing has written to.
    async fn read_source_backup_state(&self) -> Result<Option<State>> {
        if !self.source.check_database().await?.is_copy() {
            return Ok(None);
        }
        let state = publication::complete_publication(self.source.store()).await?;
        Ok(state.filter(|state| state.phase != Phase::Detached))
    }

    /// Opens no job, which would be a write. Nothing changes such a source but through its state.
    async fn copy_from_backup(
        &self,
        state: Option<State>,
        source_state: State,
    ) -> Result<Published> {
        let check_source = async || match self.read_source_backup_state().await? {
            Some(latest) if latest == source_state => Ok(()),
            _ => {
                Err(Error::new(ErrorCode::Unavailable, "the source has changed during the backup"))
            }
        };
        let cut = cut::read_cut(&self.source).await?;
        check_source().await?;
        match self.copy_cut(state, cut, None).await {
            Err(error) if error.code == ErrorCode::Damaged => check_source().await.and(Err(error)),
            result => result,
        }
    }

    /// `state` must have been read before `cut`, so that no backup replaces a later one.
    async fn copy_cut(
        &self,
        state: Option<State>,
        cut: Cut,
        job: Option<&Job>,
    ) -> Result<Published> {
        let (previous, previous_tokens, tokens) = futures::try_join!(
            self.read_previous_heads(),
            read_optional_object(&self.destination, TOKENS_KEY),
            read_optional_object(self.source.store(), TOKENS_KEY),
        )?;
        publication::check_state(&self.destination, state).await?;
        let previous_tokens_hash = previous_tokens.map(|object| hash_content(&object.bytes));
        let is_unchanged = match state {
            Some(state) => previous_tokens_hash.is_none_or(|hash| Some(hash) == state.tokens_hash),
            None => previous.is_empty() && previous_tokens_hash.is_none(),
        };
        if !is_unchanged {
            return Err(create_written_error());
        }
        self.check_continuity(&previous, &cut)?;

        let (mut replacements, mut changed_names) = (Vec::new(), Vec::new());
        let tokens_hash = tokens.as_ref().map(|object| hash_content(&object.bytes));
        if let Some(tokens) = tokens.filter(|_| tokens_hash != previous_tokens_hash) {
            read_format_version(TOKENS_KEY, &tokens.bytes)?;
            let key = TOKENS_KEY.to_owned();
            replacements.push(Replacement {
                key,
                old_hash: previous_tokens_hash,
                bytes: tokens.bytes,
            });
        }
        for (name, stored) in &cut {
            let bytes = encode_object(&stored.head.to_copy(self.copy_id));
            let old_hash = previous.get(name).map(|previous| previous.content_hash);
            if self.options.rescan || old_hash != Some(hash_content(&bytes)) {
                let key = BranchName::new(name)?.head_key().to_owned();
                replacements.push(Replacement { key, old_hash, bytes });
                changed_names.push(name.clone());
            }
        }

        self.copier.forget_listings();
        let start_copy = |name: String| {
            let head = previous.get(&name).and_then(|previous| previous.head.as_ref());
            let copied = head.and_then(|head| head.state.control.checkpoint);
            let copied = copied.filter(|_| !self.options.rescan);
            let copy = self.copier.clone().copy_branch(name.clone(), cut[&name].clone(), copied);
            self.source.store().runtime().spawn(copy)
        };
        let mut copies = stream::iter(changed_names.clone())
            .map(start_copy)
            .buffer_unordered(MAX_CONCURRENT_BRANCHES);
        for completed_count in 0..changed_names.len() as u64 {
            let total = Some(changed_names.len() as u64);
            job.inspect(|job| job.set_progress("copy branches", completed_count, total));
            copies.try_next().await?;
        }
        drop(copies);
        job.inspect(|job| job.set_progress("publish heads", 0, None));
        let tokens_hash = tokens_hash.or(previous_tokens_hash);
        let state =
            publication::publish(&self.destination, state, replacements, tokens_hash).await?;
        Ok(Published { state, cut, changed_names })
    }

    async fn read_previous_heads(&self) -> Result<BTreeMap<String, PreviousHead>> {
        let read_head = |name: BranchName| async move {
            let object = self.destination.get(name.head_key()).await?;
            let content_hash = hash_content(&object.bytes);
            let head = match StoredHead::decode(name.head_key(), object.bytes, object.etag) {
                Err(zograph_store::StoreError::Damaged { .. }) => None,
                stored => Some(stored?.head),
            };
            Ok::<_, Error>((name.to_string(), PreviousHead { content_hash, head }))
        };
        let names = list_names(&self.destination, HEAD_PREFIX, None, usize::MAX).await?;
        stream::iter(names)
            .map(read_head)
            .buffer_unordered(MAX_CONCURRENT_HEADS)
            .try_collect()
            .await
    }

    /// A source that was restored by another tool keeps its ID, and may lack what the backup has.
    fn check_continuity(&self, previous: &BTreeMap<String, PreviousHead>, cut: &Cut) -> Result<()> {
        for (name, old) in previous.iter().filter_map(|(name, it)| Some((name, it.head.as_ref()?)))
        {
            let is_continued = cut.get(name).map(|stored| &stored.head).is_some_and(|new| {
                old.database_id == self.copy_id
                    && new.state.position >= old.state.position
                    && new.state.version >= old.state.version
                    && (new.sequence > old.sequence || new.to_copy(self.copy_id) == *old)
                    && new.descends_from(old.sequence, old.epoch) != Some(false)
            });
            if !is_continued {
                let reason =
                    format!("has a history of branch {name:?} that the source does not continue");
                return Err(create_refusal(&reason));
            }
        }
        Ok(())
    }

    /// Sweeps the destination as a collector would sweep the source. It uses the source's heads: in
    /// those of the copy every epoch has ended, although a later backup may add intents to it.
    async fn delete_expired_objects(&self, published: &Published) -> Result<u64> {
        let options =
            NodeOptions { cache_bytes: DESTINATION_CACHE_BYTES, ..NodeOptions::default() };
        let evaluator = self.source.context.evaluator.clone();
        let node = &Node::new(self.destination.clone(), evaluator, options);
        let sweep_branch = |name: String| async move {
            let (branch, stored): (Branch, _) = (node.get_branch(&name)?, &published.cut[&name]);
            if stored.head.state.control.bounds == Bounds::default() {
                return Ok(0);
            }
            delete_unreachable_objects(&Roots::load(&branch, stored.clone()).await?).await
        };
        let counts = stream::iter(published.changed_names.clone()).map(sweep_branch);
        let counts = counts.buffer_unordered(MAX_CONCURRENT_BRANCHES);
        match counts.try_fold(0, |sum, count| async move { Ok::<_, Error>(sum + count) }).await {
            // A later backup, or a collector of the copy, has deleted what these heads reach.
            Err(error)
                if error.code == ErrorCode::Damaged
                    && publication::read_state(&self.destination).await?
                        != Some(published.state) =>
            {
                Ok(0)
            }
            result => result,
        }
    }

    fn create_report(&self, published: &Published) -> BackupReport {
        let (copied_object_count, copied_bytes) = self.copier.get_totals();
        BackupReport {
            branch_count: published.cut.len() as u64,
            main_version: published.cut.get(MAIN_BRANCH).map_or(0, |it| it.head.state.version),
            copied_object_count,
            copied_bytes,
            deleted_object_count: 0,
        }
    }
}
