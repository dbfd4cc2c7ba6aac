//! Deletes the objects of one branch that are below its bounds and that no root reaches.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use zograph_store::ObjectInfo;
use zograph_table::{FileId, KeyRange};

use super::listing::scan_pages;
use super::roots::{Roots, get_base_position, select_segments_after};
use super::{CollectionReport, Collector, format_file_prefix};
use crate::format::{Epoch, Head, Role, Segment};
use crate::{Branch, Result};

const MAX_SEGMENTS_PER_REQUEST: usize = 1000;

/// An intent, in the order of creation: its epoch's sequence and its number.
type IntentOrder = (u64, u64);

/// The reachable objects of one branch. An ambiguous entry can only keep an object too many.
#[derive(Default)]
struct Marks {
    /// The sorted nonces of the reachable files below the bounds.
    file_nonces: Vec<u64>,
    /// One bit for each intent, by epoch sequence and number / 64. Only one epoch of each sequence
    /// ever wins its swap and writes intents.
    intent_words: BTreeMap<IntentOrder, u64>,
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
            for intent in range.intents.list_references() {
                let (sequence, number) = (intent.epoch.sequence, intent.number);
                *marks.intent_words.entry((sequence, number / 64)).or_default() |=
                    1 << (number % 64);
                if range.max_version == u64::MAX {
                    marks.first_retained_intent.get_or_insert((sequence, number));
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

    fn has_intent(&self, (sequence, number): IntentOrder) -> bool {
        let word = self.intent_words.get(&(sequence, number / 64));
        word.is_some_and(|word| word >> (number % 64) & 1 == 1)
    }
}

fn parse_epoch(text: &str) -> Option<Epoch> {
    let (sequence, nonce) = text.split_once('-')?;
    Some(Epoch { sequence: sequence.parse().ok()?, nonce: u64::from_str_radix(nonce, 16).ok()? })
}

/// `None` for a key that no committer writes.
fn parse_intent_key(branch: &Branch, key: &str) -> Option<IntentOrder> {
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
        // First, so that the sweep also finds the duplicate intents of these requests.
        self.delete_segments(branch).await?;
        self.delete_job_statuses(branch).await?;
        let roots = self.read_roots(branch).await?;
        let marks = Marks::collect(&roots).await?;
        futures::try_join!(
            self.sweep_files(&roots, &marks),
            self.sweep_intents(&roots, &marks),
            self.sweep_submissions(&roots),
        )?;
        Ok(())
    }

    async fn delete_segments(&self, branch: &Branch) -> Result<()> {
        if self.options.dry_run {
            return Ok(());
        }
        let roots = Roots::read(branch).await?;
        let pinned_positions = roots.list_pinned_positions();
        let retained = select_segments_after(roots.bounds.min_version, roots.bounds.min_position);
        let expired = KeyRange { end: Some(retained.start), ..KeyRange::all() };
        let (mut segments, mut keys) = (roots.snapshot.scan_segments(expired), Vec::new());
        while let Some(Segment { base, end, .. }) = segments.try_next().await? {
            if pinned_positions.range(get_base_position(base)..end.position).next().is_none() {
                keys.push(Segment::encode_key(end.version, end.position));
            }
            if keys.len() == MAX_SEGMENTS_PER_REQUEST {
                branch.delete_segments(std::mem::take(&mut keys)).await?;
            }
        }
        if keys.is_empty() { Ok(()) } else { branch.delete_segments(keys).await }
    }

    async fn sweep_files(&self, roots: &Roots, marks: &Marks) -> Result<()> {
        let parse_candidate = |object: &ObjectInfo| {
            FileId::parse_key(&object.key).filter(|it| it.sequence < roots.bounds.min_file_sequence)
        };
        let is_recent = |page: &[ObjectInfo]| page.last().and_then(parse_candidate).is_none();
        let mut pages = scan_pages(self.node.store(), format_file_prefix(&roots.branch), is_recent);
        while let Some(mut page) = pages.try_next().await? {
            page.retain(|object| {
                parse_candidate(object)
                    .is_some_and(|file| marks.file_nonces.binary_search(&file.nonce).is_err())
            });
            self.delete_objects(page, |report| &mut report.deleted_file_count).await?;
        }
        Ok(())
    }

    /// Unpublished intents beyond the first pages wait until the log around them expires, which
    /// saves listing the millions that are retained.
    async fn sweep_intents(&self, roots: &Roots, marks: &Marks) -> Result<()> {
        let parse = |object: &ObjectInfo| parse_intent_key(&roots.branch, &object.key);
        let is_recent = |page: &[ObjectInfo]| {
            let last = page.last().and_then(parse);
            last.zip(marks.first_retained_intent).is_some_and(|(last, first)| last >= first)
        };
        let prefix = roots.branch.name().format_intent_prefix();
        let mut pages = scan_pages(self.node.store(), prefix, is_recent);
        while let Some(mut page) = pages.try_next().await? {
            page.retain(|object| {
                parse(object).is_some_and(|intent| {
                    is_intent_decided(&roots.stored.head, intent) && !marks.has_intent(intent)
                })
            });
            self.delete_objects(page, |report| &mut report.deleted_intent_count).await?;
        }
        Ok(())
    }

    async fn sweep_submissions(&self, roots: &Roots) -> Result<()> {
        let prefix = roots.branch.name().format_submission_prefix();
        let mut objects = self.node.store().list(&prefix).await?;
        objects.retain(|object| {
            let epoch = parse_submission_key(&roots.branch, &object.key);
            epoch.is_some_and(|epoch| has_epoch_ended(&roots.stored.head, epoch.sequence))
        });
        self.delete_objects(objects, |report| &mut report.deleted_temporary_count).await
    }

    pub(super) async fn delete_objects(
        &self,
        objects: Vec<ObjectInfo>,
        select_counter: fn(&mut CollectionReport) -> &mut u64,
    ) -> Result<()> {
        let object_count = objects.len() as u64;
        let byte_count: u64 = objects.iter().map(|object| object.size).sum();
        if !self.options.dry_run {
            self.node.store().delete(objects.into_iter().map(|it| it.key).collect()).await?;
        }
        let report = &mut self.state.lock().report;
        *select_counter(report) += object_count;
        report.deleted_bytes += byte_count;
        Ok(())
    }
}
