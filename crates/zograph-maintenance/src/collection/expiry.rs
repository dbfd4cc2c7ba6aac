//! Decides what has expired, and raises the bounds. Age only chooses the bounds: the swap that
//! publishes them is what makes a deletion safe.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::TryStreamExt;
use tokio::time::timeout;
use zograph_commit::format::Bounds;
use zograph_commit::{Branch, Pin, Result, Snapshot};
use zograph_store::{ObjectInfo, boxed_future};
use zograph_table::{FileId, FileKind};

use super::listing::scan_pages;
use super::roots::{Roots, scan_segments, select_segments_after};
use super::{Collector, HeadObservation, MAX_STEP_RETRIES, format_file_prefix};

/// `Last-Modified` is truncated to a second, so an object may be this much newer than it says.
const TIMESTAMP_RESOLUTION: Duration = Duration::from_secs(1);

const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(20);

/// The store's present time and a branch's retention.
#[derive(Clone, Copy)]
pub(super) struct Cutoff {
    pub(super) now_ms: u64,
    pub(super) retention: Duration,
}

/// The files of a branch that were written at least one retention period ago.
#[derive(Default)]
struct OldFiles {
    checkpoints: BTreeSet<FileId>,
    /// Above the sequence of every old file. Bounds that stop here do not disturb a writer that
    /// has run for less than the retention.
    sequence_limit: u64,
}

impl Cutoff {
    pub(super) fn is_old(self, modified_ms: u64) -> bool {
        let age = Duration::from_millis(self.now_ms.saturating_sub(modified_ms));
        self.retention.is_zero() || age >= self.retention.saturating_add(TIMESTAMP_RESOLUTION)
    }
}

impl Collector {
    /// Releases expired pins and raises the bounds of `branch`. Returns the pins that it had.
    #[boxed_future]
    pub(super) async fn expire_history(&self, branch: &Branch) -> Result<Vec<Pin>> {
        let observation = self.observe_head(branch).await?;
        let mut roots = self.read_roots(branch).await?;
        if !self.options.dry_run && prepare_expiry(&roots, observation).await? {
            roots = self.read_roots(branch).await?;
        }
        for _ in 0..MAX_STEP_RETRIES {
            if self.apply_retention(&roots, observation).await? {
                break;
            }
            // The retention has changed, or another collector has raised the bounds.
            roots = self.read_roots(branch).await?;
        }
        roots.pins.extend(roots.narrowed_pins.into_iter().map(|(pin, _)| pin));
        Ok(roots.pins)
    }

    /// Returns false if the retention may have changed since it was read.
    async fn apply_retention(&self, roots: &Roots, observation: HeadObservation) -> Result<bool> {
        let branch = &roots.branch;
        let retention =
            self.node.resolve_retention(roots.snapshot.read_retention().await?).await?.period;
        let cutoff = Cutoff { now_ms: self.now_ms, retention };
        let idle_version = cutoff.is_old(observation.modified_ms).then_some(observation.version);
        let old_files = list_old_files(roots, cutoff).await?;
        let expired_pins = roots.pins.iter();
        let expired_pins =
            expired_pins.filter(|pin| pin.expires_at_ms.is_some_and(|time| time <= self.now_ms));
        self.release_pins(branch, expired_pins.cloned().collect()).await?;
        let mut bounds = choose_bounds(&roots.snapshot, &old_files, idle_version).await?;
        if self.options.dry_run {
            self.state.lock().planned_bounds.insert(branch.name().owner(), bounds);
        } else if bounds != roots.bounds {
            if roots.snapshot.is_live() && bounds.min_version > roots.bounds.min_version.max(1) {
                self.pin_restoration
                    .get_or_init(|| self.policy.restore_lost_pins())
                    .await
                    .clone()?;
            }
            let Some(raised) = self.node.raise_bounds(branch, bounds, retention).await? else {
                return Ok(false);
            };
            bounds = raised;
        }
        self.state.lock().report.expired_version_count +=
            bounds.min_version.max(1) - roots.bounds.min_version.max(1);
        Ok(true)
    }
}

/// Removes what would hold the bounds back. Returns whether the branch may have changed.
async fn prepare_expiry(
    Roots { branch, snapshot, .. }: &Roots,
    observation: HeadObservation,
) -> Result<bool> {
    let (control, mut snapshot) = (snapshot.get_control(), snapshot.clone());
    let is_busy =
        !control.jobs.is_empty() || control.get_checkpoint_position() < control.sealed_position;
    if is_busy {
        // Aborts the jobs of crashed processes.
        branch.list_running_jobs().await?;
        // A needless second checkpoint would leave the first one stored for a further retention.
        snapshot = branch.read_state_after_checkpoint().await?;
    }
    let needs_checkpoint = has_superseded_states_in_tail(&snapshot, observation.position);
    if needs_checkpoint {
        // The older segments expire without it, and the store may have no space until they have.
        timeout(CHECKPOINT_TIMEOUT, branch.checkpoint()).await.unwrap_or(Ok(()))?;
    }
    Ok(is_busy || needs_checkpoint)
}

/// Only whole segments expire, so these states would stay forever on a branch that is idle.
/// Runs after `start_position` do not count: a checkpoint during this collection can start a merge.
fn has_superseded_states_in_tail(snapshot: &Snapshot, start_position: u64) -> bool {
    snapshot.version()
        > snapshot.get_control().checkpoint.map_or(0, |checkpoint| checkpoint.version)
        || snapshot.get_added_runs().iter().any(|(position, _)| *position <= start_position)
}

/// Ignores the files with a sequence that the head has yet to reach. A restore or an interrupted
/// backup has left them, so their age says nothing about this history.
async fn list_old_files(roots: &Roots, cutoff: Cutoff) -> Result<OldFiles> {
    let (branch, max_sequence) = (&roots.branch, roots.stored.head.get_file_sequence());
    let is_recent = |page: &[ObjectInfo]| page.iter().all(|it| !cutoff.is_old(it.modified_ms));
    let mut pages =
        scan_pages(branch.store(), format_file_prefix(branch.name().owner()), None, is_recent);
    let mut old_files = OldFiles::default();
    while let Some(mut page) = pages.try_next().await? {
        page.retain(|object| cutoff.is_old(object.modified_ms));
        let files = page.iter().filter_map(|object| FileId::parse_key(&object.key));
        for file in files.filter(|file| file.sequence <= max_sequence) {
            old_files.sequence_limit =
                old_files.sequence_limit.max(file.sequence.saturating_add(1));
            if file.kind == FileKind::Checkpoint {
                old_files.checkpoints.insert(file);
            }
        }
    }
    Ok(old_files)
}

/// A checkpoint is written after its version is published, and so is a head. If either is old,
/// every earlier version was superseded at least one retention period ago.
async fn choose_bounds(
    snapshot: &Snapshot,
    old_files: &OldFiles,
    idle_version: Option<u64>,
) -> Result<Bounds> {
    let control = snapshot.get_control();
    let mut bounds = Bounds { min_file_sequence: old_files.sequence_limit, ..control.bounds };
    let mut segments =
        scan_segments(snapshot, select_segments_after(bounds.min_version, bounds.min_position));
    while let Some(end) = segments.try_next().await?.map(|segment| segment.end) {
        let is_idle = idle_version.is_some_and(|version| end.version <= version);
        let is_recent = !is_idle && end.file.sequence >= old_files.sequence_limit;
        if is_recent || end.position > control.get_position_limit() {
            break;
        }
        if is_idle || old_files.checkpoints.contains(&end.file) {
            (bounds.min_version, bounds.min_position) = (end.version, end.position);
        }
    }
    Ok(control.compute_raised_bounds(bounds))
}
