//! Checks that nothing an update job has read has changed since its snapshot.
//!
//! A commit can name and watch only a few ranges of a tree, which then cover keys that were not read.
//! So the exact ranges are stored as a run, in which each change within the wider ones is looked up.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use zograph_commit::{Result, Snapshot, Transaction};
use zograph_graph::{Schema, run_concurrently};
use zograph_store::boxed_future;
use zograph_table::{FileNamer, KeyRange, Layer, Run, ScanOptions, TableStore, TreeId};

use super::{PreparedUpdate, create_conflict_error};
use crate::rebase::{ConcurrentChanges, is_in_bounds};

/// The ranges of one tree in the payload of the commit.
const MAX_BOUNDS_COUNT: usize = 256;

/// Returns the key, in a run of ranges, of the range that ends at `end`. Its value is its start.
fn encode_end(end: Option<&Bytes>) -> Vec<u8> {
    end.map_or(vec![1], |end| [&[0], &end[..]].concat())
}

async fn write_ranges(
    tables: &TableStore,
    namer: &FileNamer,
    ranges: Vec<KeyRange>,
) -> Result<Option<Run>> {
    let mut writer = tables.create_writer(namer);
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

impl PreparedUpdate {
    /// Adds `reads`, whose ranges are sorted and disjoint.
    #[boxed_future]
    pub(super) async fn add_reads(
        &mut self,
        tables: &TableStore,
        namer: &FileNamer,
        reads: BTreeMap<TreeId, Vec<KeyRange>>,
        schema: &Schema,
    ) -> Result<()> {
        let ignored_trees = self.list_caught_up_trees(schema);
        for (tree, ranges) in reads.into_iter().filter(|(tree, _)| !ignored_trees.contains(tree)) {
            let group_length = ranges.len().div_ceil(MAX_BOUNDS_COUNT).max(1);
            let join_group = |it: &[KeyRange]| (it[0].start.clone(), it[it.len() - 1].end.clone());
            self.reads.push((tree, ranges.chunks(group_length).map(join_group).collect()));
            self.exact_reads.push(if group_length > 1 {
                write_ranges(tables, namer, ranges).await?
            } else {
                None
            });
        }
        Ok(())
    }

    /// Fails if one of `changes` affects a read, which include that of the schema.
    #[boxed_future]
    pub(super) async fn validate_reads(
        &self,
        changes: &ConcurrentChanges,
        transaction: &Transaction,
        schema: &Schema,
    ) -> Result<()> {
        let ignored_trees = self.list_caught_up_trees(schema);
        let trees = self.reads.iter().map(|(tree, _)| *tree);
        for tree in BTreeSet::from_iter(trees.filter(|tree| !ignored_trees.contains(tree))) {
            if changes.has_lost_tombstones(tree) {
                return Err(create_conflict_error(schema, tree));
            }
            let mut scanner = changes.scan_conflicts(transaction, tree)?;
            while let Some(entries) = scanner.read_page(transaction).await? {
                for ((read_tree, bounds), run) in self.reads.iter().zip(&self.exact_reads) {
                    let mut keys = Vec::from_iter(entries.iter().map(|entry| &entry.key));
                    keys.retain(|key| *read_tree == tree && is_in_bounds(bounds, key));
                    let layers = Vec::from_iter(run.clone().map(Layer::Run));
                    let look_up =
                        |index: usize| is_in_ranges(&changes.latest, &layers, keys[index]);
                    if run.is_none() && !keys.is_empty()
                        || run_concurrently((0..keys.len()).map(look_up)).await?.contains(&true)
                    {
                        return Err(create_conflict_error(schema, tree));
                    }
                }
            }
        }
        Ok(())
    }
}
