//! Deletes the objects of one branch that are below its bounds and that no root reaches.

use futures::stream::{BoxStream, select};
use futures::{StreamExt, TryStreamExt};
use zograph_store::ObjectInfo;
use zograph_table::{FileId, KeyRange};

use super::intent_set::{IntentOrder, IntentSet, get_intent_order};
use super::listing::scan_pages;
use super::roots::{Roots, get_base_position, select_segments_after};
use super::{CollectionReport, Collector, format_file_prefix};
use crate::format::{Epoch, Head, Role, Segment, encode_void_marker};
use crate::{Branch, Result};

const MAX_SEGMENTS_PER_REQUEST: usize = 1000;

type Pages<'a> = BoxStream<'a, Result<Vec<ObjectInfo>>>;

/// The reachable objects of one branch. An ambiguous entry can only keep an object too many.
#[derive(Default)]
struct Marks {
    /// The sorted nonces of the reachable files below the bounds.
    file_nonces: Vec<u64>,
    intents: IntentSet,
    /// The first intent that the bounds retain.
    first_retained_intent: Option<IntentOrder>,
}

impl Marks {
    async fn collect(roots: &Roots) -> Result<Self> {
        let (owner, sequence_limit) = (roots.branch.name().owner(), roots.bounds.min_file_sequence);
        let (mut marks, mut distinct_count) = (Self::default(), 0);
        let mut ranges = roots.scan_files(sequence_limit);
        while let Some((range, mut files)) = ranges.try_next().await? {
            files.retain(|file| file.owner == owner && file.sequence < sequence_limit);
            marks.file_nonces.extend(files.iter().map(|file| file.nonce));
            // Thousands of pins reach mostly the same files.
            if marks.file_nonces.len() > distinct_count * 2 {
                distinct_count = marks.sort_nonces();
            }
            for intent in range.intents.list_references().map(get_intent_order) {
                marks.intents.insert(intent);
                if range.max_version == u64::MAX {
                    marks.first_retained_intent.get_or_insert(intent);
                }
            }
        }
        marks.sort_nonces();
        Ok(marks)
    }

    fn sort_nonces(&mut self) -> usize {
        self.file_nonces.sort_unstable();
        self.file_nonces.dedup();
        self.file_nonces.len()
    }

    fn scan_unreachable_files<'a>(&'a self, roots: &'a Roots) -> Pages<'a> {
        if roots.bounds.min_file_sequence == 0 {
            return futures::stream::empty().boxed();
        }
        let parse_candidate = move |object: &ObjectInfo| {
            FileId::parse_key(&object.key).filter(|it| it.sequence < roots.bounds.min_file_sequence)
        };
        let is_recent = move |page: &[ObjectInfo]| page.last().and_then(parse_candidate).is_none();
        let is_unreachable = move |object: &ObjectInfo| {
            parse_candidate(object)
                .is_some_and(|file| self.file_nonces.binary_search(&file.nonce).is_err())
        };
        let prefix = format_file_prefix(roots.branch.name().owner());
        let pages = scan_pages(roots.branch.store(), prefix, None, is_recent);
        pages.map_ok(move |page| page.into_iter().filter(is_unreachable).collect()).boxed()
    }

    /// Unpublished intents beyond the first pages wait until the log around them expires, which
    /// saves listing the millions that are retained. Void markers stay forever: the delayed put of a
    /// replaced committer would otherwise succeed, and it would acknowledge a commit that is undone.
    fn scan_unreachable_intents<'a>(&'a self, roots: &'a Roots) -> Pages<'a> {
        let parse = move |object: &ObjectInfo| parse_intent_key(&roots.branch, &object.key);
        let is_recent = move |page: &[ObjectInfo]| {
            let last = page.last().and_then(parse);
            last.zip(self.first_retained_intent).is_some_and(|(last, first)| last >= first)
        };
        let void_marker_size = encode_void_marker().len() as u64;
        let is_unreachable = move |object: &ObjectInfo| {
            parse(object).filter(|_| object.size != void_marker_size).is_some_and(|intent| {
                is_intent_decided(&roots.stored.head, intent) && !self.intents.contains(intent)
            })
        };
        let prefix = roots.branch.name().format_intent_prefix();
        let pages = scan_pages(roots.branch.store(), prefix, None, is_recent);
        pages.map_ok(move |page| page.into_iter().filter(is_unreachable).collect()).boxed()
    }
}

/// Deletes the files and intents that no head from that of `roots` on can reach, and counts them.
pub(crate) async fn delete_unreachable_objects(roots: &Roots) -> Result<u64> {
    let (marks, mut object_count) = (Marks::collect(roots).await?, 0);
    let mut pages =
        select(marks.scan_unreachable_files(roots), marks.scan_unreachable_intents(roots));
    while let Some(page) = pages.try_next().await? {
        object_count += page.len() as u64;
        delete_from_same_history(&roots.branch, page).await?;
    }
    Ok(object_count)
}

/// Reads the head first, which fails if the database was replaced while this process was paused.
async fn delete_from_same_history(branch: &Branch, objects: Vec<ObjectInfo>) -> Result<()> {
    if !objects.is_empty() {
        branch.0.heads.read_head().await?;
        branch.store().delete(objects.into_iter().map(|object| object.key).collect()).await?;
    }
    Ok(())
}

fn parse_epoch(text: &str) -> Option<Epoch> {
    let (sequence, nonce) = text.split_once('-')?;
    Some(Epoch { sequence: sequence.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
}

/// `None` for a key that no committer writes.
pub(crate) fn parse_intent_key(branch: &Branch, key: &str) -> Option<IntentOrder> {
    let (epoch, number) = key.rsplit_once('/')?.1.rsplit_once('-')?;
    let (epoch, number) = (parse_epoch(epoch)?, number.parse().ok()?);
    (branch.name().format_intent_key(epoch, number) == key).then_some((epoch.sequence, number))
}

/// `None` for a key that no sender writes.
fn parse_submission_key(branch: &Branch, key: &str) -> Option<Epoch> {
    let mut segments = key.rsplit('/');
    let nonce = u64::from_str_radix(segments.next()?, 16).ok()?;
    let epoch = parse_epoch(segments.next()?)?;
    (format!("{}{nonce:016x}", branch.name().format_inbox_prefix(epoch)) == key).then_some(epoch)
}

fn has_epoch_ended(head: &Head, epoch_sequence: u64) -> bool {
    epoch_sequence < head.epoch.sequence
        || (epoch_sequence == head.epoch.sequence && matches!(head.role, Role::Vacant { .. }))
}

/// Whether no later head can publish the intent, neither by its committer nor by a takeover.
fn is_intent_decided(head: &Head, (sequence, number): IntentOrder) -> bool {
    has_epoch_ended(head, sequence)
        || (sequence == head.epoch.sequence && number < head.next_intent_number)
}

impl Collector {
    /// The bounds and the roots come from one head. The committer refuses new references below the
    /// bounds, so what that head does not reach stays unreachable, however long this takes.
    pub(super) async fn sweep_branch(&self, branch: &Branch) -> Result<()> {
        let mut roots = self.read_roots(branch).await?;
        // First, so that the sweep also finds the duplicate intents of these requests.
        if !self.options.dry_run
            && (self.delete_segments(&roots).await? | self.delete_job_statuses(&roots).await?)
        {
            roots = self.read_roots(branch).await?;
        }
        let (marks, is_deferred) =
            futures::try_join!(Marks::collect(&roots), self.is_deferred_by_backup())?;
        if is_deferred {
            self.state.lock().report.deferred_branch_count += 1;
            return Ok(());
        }
        let (files, intents) =
            (marks.scan_unreachable_files(&roots), marks.scan_unreachable_intents(&roots));
        futures::try_join!(
            self.delete_pages(branch, files, |report| &mut report.deleted_file_count),
            self.delete_pages(branch, intents, |report| &mut report.deleted_intent_count),
            self.sweep_submissions(&roots),
        )?;
        Ok(())
    }

    /// Returns whether there were any.
    async fn delete_segments(&self, roots: &Roots) -> Result<bool> {
        let (branch, mut has_deleted) = (&roots.branch, false);
        let pinned_positions = roots.list_pinned_positions();
        let retained = select_segments_after(roots.bounds.min_version, roots.bounds.min_position);
        let expired = KeyRange { end: Some(retained.start), ..KeyRange::all() };
        let (mut segments, mut keys) = (roots.snapshot.scan_segments(expired), Vec::new());
        while let Some(Segment { base, end, .. }) = segments.try_next().await? {
            if pinned_positions.range(get_base_position(base)..end.position).next().is_none() {
                keys.push(Segment::encode_key(end.version, end.position));
                has_deleted = true;
            }
            if keys.len() == MAX_SEGMENTS_PER_REQUEST {
                branch.delete_segments(std::mem::take(&mut keys)).await?;
            }
        }
        if !keys.is_empty() {
            branch.delete_segments(keys).await?;
        }
        Ok(has_deleted)
    }

    async fn sweep_submissions(&self, roots: &Roots) -> Result<()> {
        let prefix = roots.branch.name().format_submission_prefix();
        let mut objects = self.node.store().list(&prefix).await?;
        objects.retain(|object| {
            let epoch = parse_submission_key(&roots.branch, &object.key);
            epoch.is_some_and(|epoch| has_epoch_ended(&roots.stored.head, epoch.sequence))
        });
        self.delete_objects(&roots.branch, objects, |report| &mut report.deleted_temporary_count)
            .await
    }

    async fn delete_pages(
        &self,
        branch: &Branch,
        mut pages: Pages<'_>,
        select_counter: fn(&mut CollectionReport) -> &mut u64,
    ) -> Result<()> {
        while let Some(page) = pages.try_next().await? {
            self.delete_objects(branch, page, select_counter).await?;
        }
        Ok(())
    }

    pub(super) async fn delete_objects(
        &self,
        branch: &Branch,
        objects: Vec<ObjectInfo>,
        select_counter: fn(&mut CollectionReport) -> &mut u64,
    ) -> Result<()> {
        let object_count = objects.len() as u64;
        let byte_count: u64 = objects.iter().map(|object| object.size).sum();
        if !self.options.dry_run {
            delete_from_same_history(branch, objects).await?;
        }
        let report = &mut self.state.lock().report;
        *select_counter(report) += object_count;
        report.deleted_bytes += byte_count;
        Ok(())
    }
}
