//! Checks that nothing an update job has read has changed since its snapshot.
//!
//! A commit can name and watch only a few ranges of a tree, which then cover keys that were not read.
//! So the exact ranges are stored as a run, in which each change within the wider ones is looked up.

use std::collections::BTreeMap;

use bytes::Bytes;
use zograph_commit::{Job, Result, Snapshot, Transaction};
use zograph_graph::{Schema, run_concurrently};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, Layer, Run, ScanOptions, Scanner, TreeId};

use super::{Bounds, PreparedUpdate, create_conflict_error};
use crate::query::changed_rows::read_changes;

/// The ranges of one tree in the payload of the commit.
const MAX_BOUNDS_COUNT: usize = 256;
/// The changes that are looked up together.
const PAGE_ROW_COUNT: usize = 1_024;

/// Returns the key, in a run of ranges, of the range that ends at `end`. Its value is its start.
fn encode_end(end: Option<&Bytes>) -> Vec<u8> {
    end.map_or(vec![1], |end| [&[0], &end[..]].concat())
}

async fn write_ranges(job: &Job, ranges: Vec<KeyRange>) -> Result<Option<Run>> {
    let tables = job.base().tables();
    let mut writer = tables.create_writer(job.namer());
    let encode = move || {
        let push = |it: &KeyRange| writer.push(&encode_end(it.end.as_ref()), Some(&it.start), 0);
        ranges.iter().try_for_each(push).map(|()| writer)
    };
    Ok(tables.store().runtime().run_blocking(encode).await?.finish().await?)
}

/// Returns whether one of the ranges in `layers` contains `key`.
async fn is_in_ranges(snapshot: &Snapshot, layers: &[Layer], key: &Bytes) -> Result<bool> {
    let ends = KeyRange::all().after(&encode_end(Some(key)));
    let options = ScanOptions { limit_hint: Some(1), ..ScanOptions::default() };
    let range = snapshot.tables().scan(layers, ends, u64::MAX, options).next().await?;
    Ok(range.is_some_and(|range| range.value.unwrap_or_default() <= key))
}

fn is_in_bounds(bounds: &[Bounds], key: &Bytes) -> bool {
    let preceding = &bounds[..bounds.partition_point(|(start, _)| start <= key)];
    preceding.last().is_some_and(|(_, end)| end.as_ref().is_none_or(|end| key < end))
}

impl PreparedUpdate {
    /// Adds `reads`, whose ranges are sorted and disjoint.
    #[boxed_future]
    pub(super) async fn add_reads(
        &mut self,
        job: &Job,
        reads: BTreeMap<TreeId, Vec<KeyRange>>,
        schema: &Schema,
    ) -> Result<()> {
        let ignored_trees = self.list_caught_up_trees(schema);
        for (tree, ranges) in reads.into_iter().filter(|(tree, _)| !ignored_trees.contains(tree)) {
            let group_length = ranges.len().div_ceil(MAX_BOUNDS_COUNT).max(1);
            let join_group = |it: &[KeyRange]| (it[0].start.clone(), it[it.len() - 1].end.clone());
            self.reads.push((tree, ranges.chunks(group_length).map(join_group).collect()));
            self.exact_reads.push(if group_length > 1 {
                write_ranges(job, ranges).await?
            } else {
                None
            });
        }
        Ok(())
    }

    /// Makes `transaction` depend on `bounds` of `tree`, and starts a scan of the entries there that
    /// have changed since `self.version`, if there can be any. Fails if deletions may have left no
    /// trace.
    pub(super) fn scan_changes(
        &self,
        transaction: &Transaction,
        schema: &Schema,
        (tree, bounds): (TreeId, &[Bounds]),
    ) -> Result<Option<Scanner>> {
        for (start, end) in bounds.iter().cloned() {
            transaction.watch_range(tree, KeyRange { start, end });
        }
        let (Some((start, _)), Some((_, end))) = (bounds.first().cloned(), bounds.last().cloned())
        else {
            return Ok(None);
        };
        let snapshot = transaction.snapshot();
        if snapshot.get_tree_version(tree) <= self.version {
            return Ok(None);
        } else if snapshot.get_purged_version(tree) > self.version {
            return Err(create_conflict_error(schema, tree));
        }
        let changed_after = Some(self.version);
        let options = ScanOptions { include_tombstones: true, changed_after, ..<_>::default() };
        Ok(Some(snapshot.scan(tree, KeyRange { start, end }, options)))
    }

    /// Fails if a read has changed, or if more than `max_lookup_count` changes are near the reads.
    #[boxed_future]
    pub(super) async fn validate_reads(
        &self,
        transaction: &Transaction,
        schema: &Schema,
        max_lookup_count: usize,
    ) -> Result<()> {
        let (mut lookup_count, ignored_trees) = (0, self.list_caught_up_trees(schema));
        // The reads include that of the schema.
        for ((tree, bounds), run) in self.reads.iter().zip(&self.exact_reads) {
            if ignored_trees.contains(tree) {
                continue;
            }
            let layers = Vec::from_iter(run.clone().map(Layer::Run));
            let mut scanner = self.scan_changes(transaction, schema, (*tree, bounds))?;
            while let Some(remainder) = &mut scanner {
                let (mut changes, is_last) =
                    read_changes(remainder, PAGE_ROW_COUNT, transaction).await?;
                scanner.take_if(|_| is_last);
                changes.retain(|entry| is_in_bounds(bounds, &entry.key));
                lookup_count += changes.len();
                let look_up = |index: usize| {
                    is_in_ranges(transaction.snapshot(), &layers, &changes[index].key)
                };
                if run.is_none() && !changes.is_empty()
                    || lookup_count > max_lookup_count
                    || run_concurrently((0..changes.len()).map(look_up)).await?.contains(&true)
                {
                    return Err(create_conflict_error(schema, *tree));
                }
            }
        }
        Ok(())
    }
}
