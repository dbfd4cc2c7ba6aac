//! Backups: a copy of the whole database in another store.
//!
//! 1. A job on `main` makes collections defer their deletions for as long as it sends heartbeats.
//! 2. `cut` reads one head of every branch, such that together they form a valid database.
//! 3. `destination` checks that those heads continue the ones that they will replace.
//! 4. `copier` copies the objects that they reach and that the destination lacks.
//! 5. `identity::publication` replaces all heads of the destination with one swap.
//! 6. The objects that no later backup can need are deleted from the destination.
//!
//! See `journal/backup.md`.

mod attempt_marker;
mod copier;
mod cut;
mod destination;
mod last_backup;
mod repair;
mod upgrade;
mod uploader;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::sleep;
use zograph_commit::format::{Bounds, DatabaseId};
use zograph_commit::maintenance::publication::{
    self, Phase, Replacement, State, hash_content, read_optional_object,
};
use zograph_commit::maintenance::{
    BACKUP_JOB_KIND, COPY_PHASE, NameSelection, PUBLICATION_PHASE, copy_key_counter,
    declare_unpublished_name, delete_stale_declarations,
};
use zograph_commit::{
    Branch, BranchName, Error, ErrorCode, Job, JobRequest, JobState, MAIN_BRANCH, Node,
    NodeOptions, Result, TOKENS_KEY, generate_write_id, reserve_database_id,
};
use zograph_store::{ObjectInfo, Store, boxed_future};

use crate::collection::{PinPolicy, ReachedFiles, Roots, delete_unreachable_objects};
use attempt_marker::{AttemptMarker, check_published_state, delete_attempt_markers};
use copier::Copier;
use cut::Cut;
use last_backup::{Baseline, LastBackup, ListingDigest};

/// A killed backup defers collections for this long.
const JOB_TIMEOUT: Duration = Duration::from_secs(10);

/// Holds a [`LastBackup`], once that backup has also cleaned up. Unless it describes the destination,
/// the next backup relies on nothing that earlier ones have copied or deleted.
const LAST_BACKUP_KEY: &str = "last-backup";

/// Each attempt keeps what the earlier ones have copied.
const MAX_ATTEMPTS: u32 = 5;
/// How often one attempt continues from later heads because an object has been collected.
const MAX_COLLECTED_OBJECT_COUNT: usize = 16;
const RETRY_DELAY: Duration = Duration::from_secs(1);

const MAX_CONCURRENT_BRANCHES: usize = 32;
const MAX_CONCURRENT_HEADS: usize = 256;
const DESTINATION_CACHE_BYTES: u64 = 32 << 20;

/// The settings of one backup.
#[derive(Clone, Copy, Debug)]
pub struct BackupOptions {
    /// Also replace the lost or damaged heads and state of the destination, and look for every object.
    pub rescan: bool,
    /// The limit on the bytes of the objects in transfer. A larger object is transferred alone.
    pub buffer_bytes: u64,
}

/// What a backup has done.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct BackupReport {
    /// The branches that exist, and the deleted ones that the last backup did not have as they are now.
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
    policy: Option<Arc<dyn PinPolicy>>,
    destination: Store,
    destination_node: Node,
    copy_id: DatabaseId,
    options: BackupOptions,
    copier: Arc<Copier>,
    may_have_published: AtomicBool,
    /// The jobs of all attempts hold it, so that the cancellation of any of them fences the later ones.
    write_id: String,
}

/// The result of an attempt that has published `cut`.
struct Published {
    state: State,
    cut: Cut,
    /// The branches whose objects it has looked for.
    scanned_names: Vec<String>,
    /// The hash of the object [`LAST_BACKUP_KEY`] before this backup.
    last_backup_hash: Option<u128>,
    /// The files and intents of the destination before the cleanup.
    objects: ListingDigest,
}

fn create_refusal(reason: &str) -> Error {
    let message = format!("the destination {reason}; choose an empty one");
    Error::new(ErrorCode::Conflict, message)
}

fn create_written_error() -> Error {
    create_refusal("has been written to since its last backup, and is now a database of its own")
}

fn create_diverged_error(name: &str) -> Error {
    create_refusal(&format!("has a history of branch {name:?} that the source does not continue"))
}

fn create_replaced_error() -> Error {
    create_refusal(
        "was emptied or replaced during this backup, and may have some of this backup's objects",
    )
}

fn is_transient(error: &Error) -> bool {
    matches!(error.code, ErrorCode::Unavailable | ErrorCode::Throttled | ErrorCode::OutcomeUnknown)
}

/// Makes `destination` a copy of `source`, while writes and maintenance continue. It must
/// hold no database, or an earlier backup of `source` that nothing has written to. That earlier
/// backup stays valid if this one fails or is killed.
pub async fn back_up_database(
    source: &Node,
    destination: Store,
    options: BackupOptions,
) -> Result<BackupReport> {
    back_up_with_policy(source, None, destination, options).await
}

/// Like [`back_up_database`]. If `main` has been restored in `source`, `policy` restores its pins.
#[boxed_future]
pub async fn back_up_with_policy(
    source: &Node,
    policy: Option<Arc<dyn PinPolicy>>,
    destination: Store,
    options: BackupOptions,
) -> Result<BackupReport> {
    let destination = destination.clone_without_namespace();
    let source_id = source.check_database().await?;
    source.check_heads_of_format_1().await?;
    if options.rescan {
        repair::repair_marker(&destination, source_id).await?;
    }
    let copy_id = reserve_database_id(&destination, source_id).await?;
    if copy_id == source_id {
        return Err(create_refusal("is the source itself, or a copy of it by another tool"));
    }
    if !copy_id.is_copy_of(source_id) {
        return Err(create_refusal("holds another database"));
    }
    let backup = Backup::new(source, policy.clone(), &destination, copy_id, options);
    let error = match backup.run_to_end().await {
        Ok(report) => return Ok(report),
        Err(error) if !backup.may_have_published.load(Relaxed) => return Err(error),
        Err(error) => error,
    };
    // A snapshot of this copy has the same keys, so delayed swaps and deletions may have damaged it.
    if error == create_replaced_error() && backup.check_destination_id().await.is_ok() {
        let options = BackupOptions { rescan: true, ..options };
        let outcome = match Backup::new(source, policy.clone(), &destination, copy_id, options)
            .run_to_end()
            .await
        {
            Ok(_) => "so it has been replaced by a new backup".to_owned(),
            Err(error) => format!("and a new backup has failed: {error}"),
        };
        let message = format!(
            "the destination was rolled back during this backup, whose delayed requests may have \
             damaged it, {outcome}"
        );
        return Err(Error::new(ErrorCode::Conflict, message));
    }
    match error.code.is_fault() && error.code != ErrorCode::Damaged {
        true => Err(Error::new(ErrorCode::OutcomeUnknown, error.message)),
        false => Err(error),
    }
}

impl Backup {
    fn new(
        source: &Node,
        policy: Option<Arc<dyn PinPolicy>>,
        store: &Store,
        copy_id: DatabaseId,
        options: BackupOptions,
    ) -> Self {
        let node_options =
            NodeOptions { cache_bytes: DESTINATION_CACHE_BYTES, ..NodeOptions::default() };
        let destination_node = source.create_node_for_store(store.clone(), node_options);
        // From here on, no request can change an object that another database there relies on.
        let destination = destination_node.store().clone();
        destination.initialize_namespace(|| copy_id.get_key_namespace());
        let copier = Copier::new(source.clone(), destination.clone(), options.buffer_bytes);
        Self {
            source: source.clone(),
            policy,
            destination_node,
            destination,
            copy_id,
            options,
            copier: Arc::new(copier),
            may_have_published: AtomicBool::new(false),
            write_id: generate_write_id(source.store().runtime()),
        }
    }

    async fn run_to_end(&self) -> Result<BackupReport> {
        let mut attempt_count = 1;
        let published = loop {
            match self.run_attempt(attempt_count > 1).await {
                Err(error) if is_transient(&error) && attempt_count < MAX_ATTEMPTS => {
                    tracing::warn!(%error, "the backup continues from later heads");
                    sleep(RETRY_DELAY * attempt_count).await;
                    attempt_count += 1;
                }
                result => break result?,
            }
        };
        let result = self.clean_up(&published).await;
        let check_destination = async {
            self.check_destination_id().await?;
            check_published_state(&self.destination, published.state).await
        };
        let result = match check_destination.await {
            Err(error) if error.code == ErrorCode::Conflict => return Err(error),
            check => result.and_then(|object_count| check.map(|()| object_count)),
        };
        let deleted_object_count = result.map_err(|error| {
            let message = format!("the backup is complete, but its cleanup failed: {error}");
            Error::new(error.code, message)
        })?;
        Ok(BackupReport { deleted_object_count, ..self.create_report(&published) })
    }

    async fn run_attempt(&self, is_retry: bool) -> Result<Published> {
        if is_retry {
            self.check_destination_id().await?;
        }
        self.upgrade_destination().await?;
        if self.options.rescan {
            self.repair_state().await?;
        }
        let state = self.complete_previous_backup().await?;
        if state.is_some_and(|state| state.phase == Phase::Detached) {
            return Err(create_written_error());
        }
        let source_state = self.read_source_backup_state().await?;
        let comparison = self.source.compare_heads_with_catalog().await?;
        let mut baseline = self.read_baseline(state, comparison.stored_names.clone()).await?;
        // The copy gets the source's catalog, and would hide the names that this one lacks.
        let selection = NameSelection::ChangedAfter(baseline.copied_position);
        let is_outdated = self.source.is_catalog_outdated(selection).await?;
        if let Some(source_state) = source_state {
            if is_outdated {
                let message = "the head of `main` in the source is older than its other branches";
                return Err(Error::new(ErrorCode::Damaged, message));
            }
            // Nothing may write to this source. The first write or collection of the copy enters them.
            baseline.required_names.extend(comparison.hidden_names.clone());
            baseline.missing_names.extend(comparison.hidden_names);
            return self.copy_from_backup(state, &baseline, source_state).await;
        }
        let baseline = &baseline;
        if is_outdated {
            if let Some(policy) = &self.policy {
                policy.restore_pins_on_main().await?;
            }
            self.source.rebuild_catalog().await?;
        }
        self.source.repair_hidden_names(&comparison).await?;
        let job = self.open_attempt_job().await?;
        let work = async {
            let mut result = self.read_protected_cut(&job, baseline).await;
            let mut messages = BTreeSet::new();
            loop {
                match async { self.copy_cut(state, baseline, result?, Some(&job)).await }.await {
                    // No later head reaches an object that was collected, so only damage repeats.
                    Err(error)
                        if error.code == ErrorCode::Damaged
                            && messages.len() < MAX_COLLECTED_OBJECT_COUNT
                            && messages.insert(error.message.clone()) => {}
                    result => return result,
                }
                // `job` has told the collectors that it no longer reads heads.
                let reader = self.open_job(None).await?;
                result = reader
                    .run_to_end(self.read_protected_cut(&reader, baseline), |_| Bytes::new())
                    .await;
            }
        };
        let encode_report = |published: &Published| {
            Bytes::from(serde_json::to_vec(&self.create_report(published)).unwrap_or_default())
        };
        job.run_to_end(work, encode_report).await
    }

    async fn open_attempt_job(&self) -> Result<Job> {
        let mut result = self.open_job(Some(&self.write_id)).await;
        // The job of an earlier attempt, which could not close it, holds the ID until it is overdue.
        if result.as_ref().is_err_and(|error| error.code == ErrorCode::WriteInProgress) {
            sleep(JOB_TIMEOUT).await;
            result = self.open_job(Some(&self.write_id)).await;
        }
        result.map_err(|error| match error.code {
            ErrorCode::WriteIdFenced => Error::new(ErrorCode::Conflict, "the backup was cancelled"),
            ErrorCode::WriteInProgress => Error::new(ErrorCode::Unavailable, error.message),
            _ => error,
        })
    }

    async fn open_job(&self, write_id: Option<&str>) -> Result<Job> {
        let write_id = write_id.map(str::to_owned);
        let request =
            JobRequest { write_id, timeout: JOB_TIMEOUT, ..JobRequest::new(BACKUP_JOB_KIND) };
        self.source.get_branch(MAIN_BRANCH)?.open_maintenance_job(request).await
    }

    /// `job` must not have left its first phase.
    async fn read_protected_cut(&self, job: &Job, baseline: &Baseline) -> Result<Cut> {
        job.set_progress("read heads", 0, None);
        let cut =
            cut::read_cut(&self.source, baseline.copied_position, &baseline.required_names).await?;
        // Otherwise a collector may have released a pin between the reads of two heads.
        match job.branch().get_job(job.id()).await?.state {
            JobState::Failed(cause) => Err(cause),
            _ => Ok(cut),
        }
    }

    /// Returns the state of the source, or `Some(None)` if that is lost, if the source is itself a backup
    /// that nothing has written to.
    async fn read_source_backup_state(&self) -> Result<Option<Option<State>>> {
        self.source.check_database().await?;
        if !self.source.get_branch(MAIN_BRANCH)?.would_detach_backup().await? {
            return Ok(None);
        }
        let state = publication::read_state(self.source.store()).await?;
        Ok(Some(state).filter(|state| state.is_none_or(|it| it.phase != Phase::Detached)))
    }

    /// Opens no job, which would be a write. Nothing changes such a source but through its state.
    async fn copy_from_backup(
        &self,
        state: Option<State>,
        baseline: &Baseline,
        source_state: Option<State>,
    ) -> Result<Published> {
        let check_source = async || match self.read_source_backup_state().await? {
            Some(latest) if latest == source_state => Ok(()),
            _ => {
                Err(Error::new(ErrorCode::Unavailable, "the source has changed during the backup"))
            }
        };
        let cut =
            cut::read_cut(&self.source, baseline.copied_position, &baseline.required_names).await?;
        check_source().await?;
        match self.copy_cut(state, baseline, cut, None).await {
            Err(error) if error.code == ErrorCode::Damaged => check_source().await.and(Err(error)),
            result => result,
        }
    }

    /// `state` must have been read before `cut`, so that no backup replaces a later one.
    async fn copy_cut(
        &self,
        state: Option<State>,
        baseline: &Baseline,
        cut: Cut,
        job: Option<&Job>,
    ) -> Result<Published> {
        let ((previous, has_retired_names), last_backup, previous_tokens_hash, (tokens, _)) = futures::try_join!(
            self.read_changed_heads(state.is_some(), baseline.copied_position, &cut),
            read_optional_object(&self.destination, LAST_BACKUP_KEY),
            self.read_tokens_hash(),
            self.source.read_tokens_object(),
        )?;
        publication::check_state(&self.destination, state).await?;
        match state {
            Some(state)
                if !repair::are_tokens_of_backup(
                    previous_tokens_hash,
                    state,
                    last_backup.as_ref(),
                ) =>
            {
                self.accept_damaged_tokens().await?;
            }
            None if !previous.is_empty() || previous_tokens_hash.is_some() => {
                return Err(create_written_error());
            }
            _ => {}
        }
        let mut copied_checkpoints = self.check_continuity(&previous, &cut).await?;
        let last_backup_hash = last_backup.map(|object| hash_content(&object.bytes));
        let scans_all =
            baseline.copied_position == 0 || last_backup_hash != baseline.last_backup_hash;
        if scans_all {
            copied_checkpoints.clear();
        }

        let (mut replacements, mut scanned_names) = (Vec::new(), Vec::new());
        let tokens_hash = tokens.as_ref().map(|object| hash_content(&object.bytes));
        if let Some(tokens) = tokens.filter(|_| tokens_hash != previous_tokens_hash) {
            let key = TOKENS_KEY.to_owned();
            replacements.push(Replacement {
                key,
                old_hash: previous_tokens_hash,
                bytes: tokens.bytes,
            });
        }
        for (name, stored) in &cut {
            let bytes = stored.head.to_copy(self.copy_id).encode();
            let old_hash = previous.get(name).and_then(|previous| previous.content_hash);
            let is_replaced = self.options.rescan
                || baseline.missing_names.contains(name)
                || old_hash != Some(hash_content(&bytes));
            if is_replaced {
                let key = BranchName::new(name)?.head_key().to_owned();
                replacements.push(Replacement { key, old_hash, bytes });
            }
            scanned_names.extend((is_replaced || scans_all).then(|| name.clone()));
        }

        let first_marker = AttemptMarker::put_marker(&self.destination, state).await?;
        self.copier.forget_listings();
        let start_copy = |name: String| {
            // Nothing can write to a destination before its first backup is complete.
            let is_new = state.is_some() && !previous.contains_key(&name);
            let (copier, destination) = (self.copier.clone(), self.destination.clone());
            let (stored, copied) = (cut[&name].clone(), copied_checkpoints.get(&name).copied());
            self.source.store().runtime().spawn(async move {
                if is_new {
                    declare_unpublished_name(&destination, &name).await?;
                }
                copier.copy_branch(name, stored, copied).await
            })
        };
        let mut copies = stream::iter(scanned_names.clone())
            .map(start_copy)
            .buffer_unordered(MAX_CONCURRENT_BRANCHES);
        for completed_count in 0..scanned_names.len() as u64 {
            let total = Some(scanned_names.len() as u64);
            job.inspect(|job| job.set_progress(COPY_PHASE, completed_count, total));
            copies.try_next().await?;
        }
        drop(copies);
        if has_retired_names {
            self.copier.copy_retired_names().await?;
        }
        self.copier.copy_token_records().await?;
        copy_key_counter(self.source.store(), &self.destination).await?;
        let marker = AttemptMarker::put_marker(&self.destination, state).await?;
        first_marker.check_before_publication(&self.destination, state).await?;
        if !self.copier.uploader.are_uploads_stored().await? {
            // A concurrent backup deletes expired objects after it has published.
            publication::check_state(&self.destination, state).await?;
            return Err(create_replaced_error());
        }

        if self.read_tokens_hash().await? != previous_tokens_hash {
            publication::check_state(&self.destination, state).await?;
            return Err(create_written_error());
        }
        self.check_destination_id().await?;
        if let Some(job) = job {
            job.publish_phase(PUBLICATION_PHASE, JOB_TIMEOUT).await?;
        }
        marker.check_before_publication(&self.destination, state).await?;
        self.may_have_published.store(true, Relaxed);
        let tokens_hash = tokens_hash.or(previous_tokens_hash);
        let state =
            match publication::publish(&self.destination, state, replacements.clone(), tokens_hash)
                .await
            {
                // The state has been swapped in a snapshot that lacks the parts.
                Err(Error { code: ErrorCode::Damaged, .. })
                    if !marker.is_stored(&self.destination).await? =>
                {
                    return Err(create_replaced_error());
                }
                state => state?,
            };
        self.check_destination_id().await?;
        marker.check_after_publication(&self.destination, state, replacements).await?;
        // A change of the tokens needs no swap of the state, and keeps them from being replaced.
        if tokens_hash != previous_tokens_hash && self.read_tokens_hash().await? != tokens_hash {
            publication::check_state(&self.destination, Some(state)).await?;
            return Err(create_refusal(
                "has been written to during this backup: it has the new branches but its own \
                 tokens, and is now a database of its own",
            ));
        }
        let objects = baseline.objects + self.copier.uploader.get_digest();
        Ok(Published { state, cut, scanned_names, last_backup_hash, objects })
    }

    async fn read_tokens_hash(&self) -> Result<Option<u128>> {
        let tokens = read_optional_object(&self.destination, TOKENS_KEY).await?;
        Ok(tokens.map(|object| hash_content(&object.bytes)))
    }

    /// Returns the number of expired objects.
    async fn clean_up(&self, published: &Published) -> Result<u64> {
        delete_stale_declarations(&self.destination).await?;
        delete_attempt_markers(&self.destination, published.state).await?;
        let result = futures::try_join!(
            self.delete_expired_objects(published),
            self.destination_node.compact_witnesses()
        );
        let (object_count, deleted_objects) = match result {
            // A later backup, or a collector of the copy, has deleted what these heads reach.
            Err(error)
                if error.code == ErrorCode::Damaged
                    && publication::read_state(&self.destination).await?
                        != Some(published.state) =>
            {
                Default::default()
            }
            result => result?.0,
        };
        let last_backup = LastBackup {
            state: published.state,
            objects: published.objects - deleted_objects,
            heads: ListingDigest::list_heads(&self.destination).await?,
        };
        let (old_hash, bytes) = (published.last_backup_hash, last_backup.encode());
        Replacement { key: LAST_BACKUP_KEY.to_owned(), old_hash, bytes }
            .apply(&self.destination)
            .await?;
        Ok(object_count)
    }

    /// Sweeps the destination as a collector would sweep the source. Returns the number of deleted
    /// objects, and their digest.
    async fn delete_expired_objects(&self, published: &Published) -> Result<(u64, ListingDigest)> {
        let (node, totals) = (&self.destination_node, Mutex::new((0, ListingDigest::default())));
        let reached_files = &ReachedFiles::new(node.clone());
        let record_deletions = &|objects: &[ObjectInfo]| {
            let (count, digest) = &mut *totals.lock();
            *count += objects.len() as u64;
            *digest += ListingDigest::hash_objects(objects);
        };
        let sweep_branch = |name: String| async move {
            let (branch, stored): (Branch, _) = (node.get_branch(&name)?, &published.cut[&name]);
            if stored.head.state.control.bounds == Bounds::default() {
                return Ok(());
            }
            // Each deletion then requires a head of this copy that continues the published one.
            let bytes = stored.head.to_copy(self.copy_id).encode();
            branch.observe_published_head(bytes)?;
            let roots = Roots::load(&branch, stored.clone()).await?;
            delete_unreachable_objects(&roots, reached_files, record_deletions).await
        };
        let sweeps = stream::iter(published.scanned_names.clone()).map(sweep_branch);
        sweeps.buffer_unordered(MAX_CONCURRENT_BRANCHES).try_collect::<()>().await?;
        Ok(*totals.lock())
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
