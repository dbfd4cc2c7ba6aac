//! The parts of a branch's log that must stay readable, and the objects that they refer to.

use std::collections::{BTreeMap, BTreeSet};
use std::future::ready;
use std::sync::Arc;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_commit::format::{
    Bounds, CheckpointRef, IntentIndex, Pin, SEGMENT_TREE, Segment, StoredHead,
};
use zograph_commit::{Branch, Error, Result, Snapshot};
use zograph_store::{StoreError, boxed_future};
use zograph_table::{FileId, FileKind, KeyRange, Run, ScanOptions, TreeId};

pub(super) const MAX_CONCURRENT_RANGES: usize = 16;
pub(super) const MAX_CONCURRENT_MANIFESTS: usize = 32;
/// The rows of consecutive pins are in one block.
const MAX_CONCURRENT_PINS: usize = 1024;

/// All roots of one branch, from one head.
pub(crate) struct Roots {
    pub(crate) branch: Branch,
    pub(crate) stored: Arc<StoredHead>,
    pub(crate) snapshot: Snapshot,
    /// Those of the head, except in a dry run and an incremental backup.
    pub(super) bounds: Bounds,
    /// The pins that keep a version readable.
    pub(crate) pins: Vec<Pin>,
    /// The other pins, each with the files that it protects.
    pub(super) narrowed_pins: Vec<(Pin, Vec<FileId>)>,
}

/// Where a range has a run from.
#[derive(Clone, Copy)]
pub(super) enum RunSource {
    /// This tree of its checkpoint.
    Checkpoint(TreeId),
    /// An edit of the record at this position.
    Record(u64),
}

/// Consecutive readable states. They refer only to the runs of `base` and to `added_runs`.
pub(crate) struct RetainedRange {
    pub(crate) base: Option<CheckpointRef>,
    pub(crate) intents: IntentIndex,
    /// The end of the log that a reader of the range fetches.
    pub(crate) last_position: u64,
    added_runs: Vec<(u64, Run)>,
    /// Whether the range before this one is retained up to `base`.
    has_predecessor: bool,
    /// The pinned version, or `u64::MAX` if the bounds retain the range.
    pub(super) max_version: u64,
}

impl RetainedRange {
    fn from_segment(segment: Segment, max_position: u64, max_version: u64) -> Self {
        let added_runs = segment.added_runs.into_iter().filter(|added| added.0 <= max_position);
        Self {
            base: segment.base,
            intents: segment.intents,
            last_position: segment.end.position,
            added_runs: added_runs.collect(),
            has_predecessor: false,
            max_version,
        }
    }
}

pub(super) fn get_base_position(base: Option<CheckpointRef>) -> u64 {
    base.map_or(0, |base| base.position)
}

/// The keys of the segments that end after `position`, which has `version`.
pub(super) fn select_segments_after(version: u64, position: u64) -> KeyRange {
    KeyRange { start: Segment::encode_key(version, position + 1), end: None }
}

/// Streams the segments in `keys`, oldest first.
pub(super) fn scan_segments(
    snapshot: &Snapshot,
    keys: KeyRange,
) -> BoxStream<'static, Result<Segment>> {
    let options = ScanOptions { bypass_cache: true, ..ScanOptions::default() };
    let scanner = snapshot.scan(SEGMENT_TREE, keys, options);
    let segments = stream::try_unfold(scanner, |mut scanner| async move {
        let Some(entry) = scanner.next().await? else { return Ok(None) };
        Ok(Some((Segment::decode(&entry.value.unwrap_or_default())?, scanner)))
    });
    segments.boxed()
}

impl Roots {
    pub(crate) async fn read(branch: &Branch) -> Result<Self> {
        Self::read_without_pins(branch).await?.attach_pins().await
    }

    pub(super) async fn read_without_pins(branch: &Branch) -> Result<Self> {
        let (stored, snapshot) = branch.read_state().await?;
        Ok(Self::new(branch, stored, snapshot))
    }

    pub(super) fn new(branch: &Branch, stored: Arc<StoredHead>, snapshot: Snapshot) -> Self {
        let (bounds, pins, narrowed_pins) = (snapshot.get_control().bounds, Vec::new(), Vec::new());
        Self { branch: branch.clone(), stored, snapshot, bounds, pins, narrowed_pins }
    }

    async fn attach_pins(self) -> Result<Self> {
        let all_pins = self.snapshot.list_all_pins().await?;
        let (narrowed_pins, pins): (Vec<_>, _) = all_pins.into_iter().partition(Pin::is_narrowed);
        let snapshot = &self.snapshot;
        let attach_files = |pin: Pin| async move {
            snapshot.list_shared_files(&pin.id).await.map(|files| (pin, files))
        };
        let narrowed_pins = stream::iter(narrowed_pins).map(attach_files);
        let narrowed_pins = narrowed_pins.buffered(MAX_CONCURRENT_PINS).try_collect().await?;
        Ok(Self { pins, narrowed_pins, ..self })
    }

    /// The roots of `stored`, which need not be the latest head of `branch`.
    pub(crate) async fn load(branch: &Branch, stored: Arc<StoredHead>) -> Result<Self> {
        let snapshot = branch.load_head_snapshot(&stored.head).await?;
        Self::new(branch, stored, snapshot).attach_pins().await
    }

    /// Leaves out the ranges that end at or before `checkpoint`. Bounds only rise, and only a
    /// readable position can be pinned, so every earlier head with that checkpoint had them too.
    pub(crate) fn exclude_ranges_before(&mut self, checkpoint: &CheckpointRef) {
        self.pins.retain(|pin| pin.position >= checkpoint.position);
        if checkpoint.position > self.bounds.min_position {
            self.bounds.min_version = checkpoint.version;
            self.bounds.min_position = checkpoint.position;
        }
    }

    /// The version of each pinned position that the bounds do not retain.
    pub(super) fn list_pinned_positions(&self) -> BTreeMap<u64, u64> {
        let pins = self.pins.iter().filter(|pin| pin.position < self.bounds.min_position);
        pins.map(|pin| (pin.position, pin.version)).collect()
    }

    /// Whether `later` still has all these roots, so that none of their objects can be collected.
    pub(crate) fn is_retained_by(&self, later: &Self) -> bool {
        let later_positions = later.list_pinned_positions();
        self.bounds.min_position == later.bounds.min_position
            && self.list_pinned_positions().keys().all(|it| later_positions.contains_key(it))
    }

    /// Streams every retained range. A gap in the segments is an error, never a smaller set.
    pub(crate) fn scan_ranges(&self) -> BoxStream<'_, Result<RetainedRange>> {
        // The range of the last pin in a segment includes those of the others.
        let mut later_base = None;
        let pinned = stream::iter(self.list_pinned_positions().into_iter().rev())
            .map(|(position, version)| self.locate_pin(version, position))
            .buffered(MAX_CONCURRENT_RANGES)
            .try_filter(move |range| ready(later_base.replace(range.base) != Some(range.base)));
        let Bounds { min_version, min_position, .. } = self.bounds;
        let segments =
            scan_segments(&self.snapshot, select_segments_after(min_version, min_position));
        let tail = stream::iter([Ok(self.create_tail(u64::MAX, u64::MAX))]);
        let mut next_position = min_position;
        let check_continuity = move |range: Result<RetainedRange>| {
            let range = range?;
            let position = std::mem::replace(&mut next_position, range.last_position);
            if get_base_position(range.base) != position {
                return Err(self.create_gap_error(position));
            }
            Ok(RetainedRange { has_predecessor: position > min_position, ..range })
        };
        let retained = segments.map_ok(|it| RetainedRange::from_segment(it, u64::MAX, u64::MAX));
        pinned.chain(retained.chain(tail).map(check_continuity)).boxed()
    }

    /// The range that a pin protects. It leaves out the runs that were added after the pin, so
    /// that the pins of two branches never keep each other alive.
    pub(super) async fn locate_pin(&self, version: u64, position: u64) -> Result<RetainedRange> {
        if position >= self.snapshot.get_control().get_checkpoint_position() {
            return Ok(self.create_tail(position, version));
        }
        let keys = select_segments_after(version, position);
        let segment = self.snapshot.find_segment(keys).await?;
        match segment.filter(|segment| get_base_position(segment.base) <= position) {
            Some(segment) => Ok(RetainedRange::from_segment(segment, position, version)),
            None => Err(self.create_gap_error(position)),
        }
    }

    /// The runs of `range`, except some that a preceding range has too or whose files all have a
    /// sequence of at least `sequence_limit`.
    ///
    /// A checkpoint adds to the runs of the range before it only those that it has flushed, under
    /// its own sequence. So a collection reads few checkpoints, however long the history is.
    pub(crate) async fn list_runs(
        &self,
        range: &RetainedRange,
        sequence_limit: u64,
    ) -> Result<Vec<Run>> {
        let runs = self.list_runs_with_sources(range, sequence_limit).await?;
        Ok(runs.into_iter().map(|(_, run)| run).collect())
    }

    pub(super) async fn list_runs_with_sources(
        &self,
        range: &RetainedRange,
        sequence_limit: u64,
    ) -> Result<Vec<(RunSource, Run)>> {
        let added_runs = range.added_runs.iter().cloned();
        let mut runs =
            Vec::from_iter(added_runs.map(|(position, run)| (RunSource::Record(position), run)));
        // A final checkpoint has no runs.
        if let Some(base) = range.base.filter(|base| base.file.kind != FileKind::FinalCheckpoint)
            && (!range.has_predecessor || base.file.sequence < sequence_limit)
        {
            for tree in self.branch.read_checkpoint(base).await?.trees {
                runs.extend(
                    tree.runs.into_iter().map(|it| (RunSource::Checkpoint(tree.id), it.run)),
                );
            }
        }
        Ok(runs)
    }

    /// The checkpoint of `range`, and the files of [`list_runs`](Self::list_runs).
    pub(super) async fn list_files(
        &self,
        range: &RetainedRange,
        sequence_limit: u64,
    ) -> Result<Vec<FileId>> {
        let tables = self.snapshot.tables();
        let mut files = stream::iter(self.list_runs(range, sequence_limit).await?)
            .map(|run| async move { tables.list_files(&run).await })
            .buffered(MAX_CONCURRENT_MANIFESTS)
            .try_concat()
            .await?;
        files.extend(range.base.map(|base| base.file));
        Ok(files)
    }

    /// Streams every retained range with its files. Together they are all reachable files of
    /// other branches, and all own files with a sequence below `sequence_limit`.
    pub(super) fn scan_files(
        &self,
        sequence_limit: u64,
    ) -> BoxStream<'_, Result<(RetainedRange, Vec<FileId>)>> {
        let attach_files = move |range: RetainedRange| async move {
            let files = self.list_files(&range, sequence_limit).await?;
            Ok((range, files))
        };
        self.scan_ranges().map_ok(attach_files).try_buffered(MAX_CONCURRENT_RANGES).boxed()
    }

    /// The files that the pins list. No range of this branch need have them.
    pub(super) async fn list_shared_files(&self) -> Result<BTreeSet<FileId>> {
        let mut lists = stream::iter(0..self.pins.len())
            .map(|index| self.snapshot.list_shared_files(&self.pins[index].id))
            .buffer_unordered(MAX_CONCURRENT_PINS);
        let mut files =
            BTreeSet::from_iter(self.narrowed_pins.iter().flat_map(|it| &it.1).copied());
        while let Some(list) = lists.try_next().await? {
            files.extend(list);
        }
        Ok(files)
    }

    fn create_tail(&self, max_position: u64, max_version: u64) -> RetainedRange {
        let added_runs = self.snapshot.get_added_runs().iter();
        let added_runs = added_runs.filter(|added| added.0 <= max_position);
        let checkpoint_position = self.snapshot.get_control().get_checkpoint_position();
        RetainedRange {
            base: self.snapshot.get_control().checkpoint,
            // The head also lists some intents from before the checkpoint, which no reader needs.
            intents: self.stored.head.intents.select(checkpoint_position, u64::MAX),
            last_position: self.snapshot.position(),
            added_runs: added_runs.cloned().collect(),
            has_predecessor: false,
            max_version,
        }
    }

    fn create_gap_error(&self, position: u64) -> Error {
        let reason = format!("no segment of its history holds position {position}");
        StoreError::damaged(self.branch.name().head_key(), reason).into()
    }
}

/// The keys of the head, the marker and every object that a retained or pinned version needs, including
/// files of other branches. Its memory grows with the history: it is meant for checks.
#[boxed_future]
pub async fn list_reachable_keys(branch: &Branch) -> Result<BTreeSet<String>> {
    let (roots, name) = (Roots::read(branch).await?, branch.name());
    let mut keys = BTreeSet::from([name.head_key().to_owned(), name.format_marker_key()]);
    // A backup has a shared file only if a fork needs it, and the keys of that fork include it.
    for key in roots.list_shared_files().await?.into_iter().map(|file| file.to_key()) {
        match branch.store().get(&key).await {
            Ok(_) => drop(keys.insert(key)),
            Err(StoreError::NotFound { .. }) => {}
            Err(error) => return Err(error.into()),
        }
    }
    let mut ranges = roots.scan_files(u64::MAX);
    while let Some((range, files)) = ranges.try_next().await? {
        keys.extend(files.iter().map(FileId::to_key));
        let intents = range.intents.list_references();
        keys.extend(intents.map(|intent| name.format_intent_key(intent.epoch, intent.number)));
    }
    Ok(keys)
}
