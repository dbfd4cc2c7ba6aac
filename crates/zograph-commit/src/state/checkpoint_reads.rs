//! The results of reads in a checkpoint, which replace the runs of that checkpoint for those reads.
//! See `journal/validation-reads.md`.
//!
//! A later state of a tree is the layers created after the checkpoint, above the rows of the
//! checkpoint. A merge of both kinds of layer counts as later, and hides the older results for its
//! keys. If no layer of the checkpoint remains, the tree may have been replaced or have lost its
//! tombstones, and the results are not used. So a read returns the same with or without them.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_table::{BaseRows, Cell, Entry, KeyRange, Layer, Reservation, TreeId};

use super::{Snapshot, compute_order};

#[derive(Serialize, Deserialize)]
pub(super) struct KeyResult {
    pub(super) tree: TreeId,
    pub(super) key: Bytes,
    pub(super) cell: Option<Cell>,
    /// If false, `cell` has an empty value instead of the row's.
    pub(super) has_value: bool,
}

/// All rows of `range`.
#[derive(Serialize, Deserialize)]
pub(super) struct RangeResult {
    pub(super) tree: TreeId,
    pub(super) range: KeyRange,
    pub(super) rows: Vec<Entry>,
}

/// Results of reads in the checkpoint at `position` and `version`.
#[derive(Serialize, Deserialize)]
pub(crate) struct CheckpointReads {
    position: u64,
    version: u64,
    /// Sorted by tree and key.
    keys: Vec<KeyResult>,
    /// Sorted by tree and start.
    ranges: Vec<RangeResult>,
    byte_count: usize,
    #[serde(skip)]
    pub(crate) reservation: Option<Reservation>,
}

pub(super) fn measure_row(row: &Entry) -> usize {
    size_of::<Entry>() + row.key.len() + row.value.as_ref().map_or(0, Bytes::len)
}

impl CheckpointReads {
    /// Keeps up to `max_bytes` of the results `keys` and `ranges`, which were read in `checkpoint`.
    pub(super) fn new(
        checkpoint: &Snapshot,
        mut keys: Vec<KeyResult>,
        mut ranges: Vec<RangeResult>,
        max_bytes: usize,
    ) -> Self {
        let mut byte_count = 0;
        let mut try_add_bytes = |added_bytes: usize| {
            let is_within_limit = byte_count + added_bytes <= max_bytes;
            byte_count += if is_within_limit { added_bytes } else { 0 };
            is_within_limit
        };
        keys.retain(|KeyResult { key, cell, .. }| {
            let value = cell.as_ref().and_then(|cell| cell.value.as_ref());
            try_add_bytes(size_of::<KeyResult>() + key.len() + value.map_or(0, Bytes::len))
        });
        ranges.retain(|RangeResult { range, rows, .. }| {
            let row_bytes: usize = rows.iter().map(measure_row).sum();
            try_add_bytes(size_of::<RangeResult>() + 2 * range.start.len() + row_bytes)
        });
        keys.sort_by(|left, right| (left.tree, &left.key).cmp(&(right.tree, &right.key)));
        ranges.sort_by(|left, right| {
            (left.tree, &left.range.start).cmp(&(right.tree, &right.range.start))
        });
        let (position, version) = (checkpoint.position(), checkpoint.version());
        Self { position, version, keys, ranges, byte_count, reservation: None }
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    fn find_key(&self, tree: TreeId, key: &[u8]) -> Option<&KeyResult> {
        let index = self.keys.binary_search_by_key(&(tree, key), |it| (it.tree, &it.key));
        self.keys.get(index.ok()?)
    }

    /// Returns whether the checkpoint has a row of `key`, or `None` if that was not read.
    pub(super) fn check_key(&self, tree: TreeId, key: &[u8]) -> Option<bool> {
        Some(self.find_key(tree, key)?.cell.as_ref().is_some_and(|cell| cell.value.is_some()))
    }
}

impl Snapshot {
    /// Lets the snapshot use `reads`, which must be of an installed checkpoint of its history.
    pub(crate) fn attach_checkpoint_reads(&mut self, reads: Option<Arc<CheckpointReads>>) {
        let max_position = self.get_control().get_checkpoint_position();
        self.checkpoint_reads = reads.filter(|reads| reads.position <= max_position);
    }

    /// Returns the layers of `tree` after the checkpoint, and the reads that replace the others.
    pub(super) fn split_layers(&self, tree: TreeId) -> Option<(&[Layer], &CheckpointReads)> {
        let reads = self.checkpoint_reads.as_deref()?;
        let tree = self.layout.trees.get(&tree)?;
        let max_order = compute_order(reads.position, true);
        let layer_count = tree.orders.iter().position(|&order| order <= max_order)?;
        Some((&tree.layers[..layer_count], reads))
    }

    /// Returns the layers in which to look `key` up, and its cell if none of them has one. Unless
    /// `needs_value`, the value of that cell may be empty.
    pub(super) fn plan_lookup(
        &self,
        tree: TreeId,
        key: &[u8],
        needs_value: bool,
    ) -> (&[Layer], Option<&Cell>) {
        let plan = self.split_layers(tree).and_then(|(layers, reads)| {
            let result = reads.find_key(tree, key)?;
            (result.has_value || !needs_value).then_some((layers, result.cell.as_ref()))
        });
        plan.unwrap_or_else(|| (self.get_layers(tree), None))
    }

    /// Returns the rows that the checkpoint has in exactly `range`.
    pub(super) fn find_base_rows(&self, tree: TreeId, range: &KeyRange) -> Option<BaseRows<'_>> {
        let (layers, reads) = self.split_layers(tree)?;
        let start = (tree, &range.start);
        let index = reads.ranges.binary_search_by_key(&start, |it| (it.tree, &it.range.start));
        let RangeResult { range: stored_range, rows, .. } = &reads.ranges[index.ok()?];
        let base = BaseRows { upper_layer_count: layers.len(), version: reads.version, rows };
        (stored_range.end == range.end).then_some(base)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use zograph_store::{Runtime, Store};
    use zograph_table::{FileKind, FileNamer, Memtable, Run, TableStore};

    use super::*;
    use crate::format::{Checkpoint, CheckpointRef, Edit, Record, Rewrite};
    use crate::state::Layout;
    use crate::{BranchName, Transaction, WriteVisibility};

    const TREE: TreeId = TreeId(100);
    const KEY_COUNT: u8 = 12;

    /// One tree under random commits and maintenance, with a model of its rows.
    struct History {
        snapshot: Snapshot,
        expected_rows: BTreeMap<Bytes, Bytes>,
        runtime: Runtime,
        namer: FileNamer,
    }

    fn list_keys() -> impl Iterator<Item = Bytes> {
        (0..KEY_COUNT).map(|index| vec![index / 4, index].into())
    }

    fn list_ranges() -> impl Iterator<Item = KeyRange> {
        (0..KEY_COUNT / 4).map(|prefix| KeyRange::with_prefix(&[prefix]))
    }

    impl History {
        fn generate_index(&self, count: usize) -> usize {
            self.runtime.generate_u64() as usize % count
        }

        fn apply_edit(&mut self, edit: Edit) {
            self.snapshot.apply(&Record { edits: vec![edit], ..Record::default() }).unwrap();
            Layout::apply_deferred_edits(&mut self.snapshot.layout);
        }

        /// Returns a random write or deletion, which the model already has.
        fn generate_change(&mut self) -> (Bytes, Option<Bytes>) {
            let key = list_keys().nth(self.generate_index(KEY_COUNT.into())).unwrap();
            let value = Bytes::from(self.generate_index(1000).to_string());
            let value = Some(value).filter(|_| self.generate_index(3) > 0);
            self.expected_rows.remove(&key);
            self.expected_rows.extend(value.clone().map(|value| (key.clone(), value)));
            (key, value)
        }

        async fn generate_run(&mut self) -> Run {
            let (memtable, (key, value)) = (Arc::new(Memtable::new()), self.generate_change());
            memtable.insert(key, value, 0);
            let runs = self.snapshot.tables().flush(&self.namer, vec![(memtable, 0)]).await;
            runs.unwrap().remove(0).unwrap()
        }

        async fn commit_changes(&mut self) {
            let mut transaction = Transaction::new(self.snapshot.clone());
            match self.generate_index(24) {
                0..3 => transaction.add_run(TREE, self.generate_run().await),
                choice @ 3..5 => {
                    self.expected_rows.clear();
                    let runs = if choice == 3 { vec![self.generate_run().await] } else { vec![] };
                    transaction.replace_tree(TREE, runs);
                }
                _ => {}
            }
            for _ in 0..self.generate_index(4) {
                let (key, value) = self.generate_change();
                transaction.write_entry(TREE, key, value, None);
            }
            self.snapshot = transaction.into_test_snapshot();
        }

        /// Merges two adjacent runs, without their tombstones if they are the oldest.
        async fn merge_runs(&mut self) {
            let layers = self.snapshot.get_layers(TREE);
            let [Layer::Run(newer), Layer::Run(older), lower_layers @ ..] =
                &layers[self.generate_index(layers.len() + 1)..]
            else {
                return;
            };
            let (runs, is_bottom) = ([newer.clone(), older.clone()], lower_layers.is_empty());
            let tables = self.snapshot.tables();
            let output = tables.merge_runs(&self.namer, &runs, KeyRange::all(), is_bottom, 1).await;
            self.apply_edit(Edit::Rewrite(Rewrite {
                tree: TREE,
                inputs: runs.iter().map(Run::id).collect(),
                outputs: Vec::from_iter(output.unwrap()),
                purged_version: if is_bottom { self.snapshot.version() } else { 0 },
            }));
        }

        /// Takes a checkpoint beside a commit, and returns the results of all reads in it.
        async fn take_checkpoint(&mut self) -> CheckpointReads {
            self.apply_edit(Edit::Seal);
            let sealed = self.snapshot.clone();
            self.commit_changes().await;
            let trees = sealed.flush_trees(&self.namer, |tree| tree == TREE).await.unwrap();
            let runs =
                trees.iter().flat_map(|it| &it.runs).map(|run| (TREE, run.clone())).collect();
            let file = self.namer.generate(&self.runtime, FileKind::Checkpoint);
            let checkpoint =
                CheckpointRef { file, position: sealed.position(), version: sealed.version() };
            self.apply_edit(Edit::InstallCheckpoint { checkpoint, runs });
            let checkpoint = Checkpoint { state: sealed.state.clone(), trees, ..<_>::default() };
            let snapshot = Snapshot::from_checkpoint(sealed.tables().clone(), checkpoint);
            let prefetcher = Transaction::read_only(snapshot).create_prefetcher();
            for key in list_keys() {
                prefetcher.fetch_key(TREE, &key, self.generate_index(2) == 0).await.unwrap();
            }
            for range in list_ranges() {
                prefetcher.fetch_range(TREE, &range).await.unwrap();
            }
            prefetcher.take_results(self.generate_index(8000))
        }

        async fn check_reads(&self, reads: &Arc<CheckpointReads>) {
            let mut snapshot = self.snapshot.clone();
            snapshot.attach_checkpoint_reads(Some(reads.clone()));
            let transaction = Transaction::new(snapshot);
            let keys = Vec::from_iter(list_keys());
            let check_result = |index: usize, exists| {
                assert_eq!(exists, self.expected_rows.contains_key(&keys[index]));
            };
            let tagged_keys = keys.iter().map(|key| &key[..]).enumerate();
            let visibility = WriteVisibility::Hidden;
            transaction.check_cached_keys(TREE, tagged_keys, visibility, check_result).unwrap();
            for key in keys {
                let expected = self.expected_rows.get(&key).cloned();
                assert_eq!(transaction.contains(TREE, &key).await.unwrap(), expected.is_some());
                assert_eq!(transaction.get(TREE, &key).await.unwrap(), expected);
            }
            for range in list_ranges().flat_map(|it| [it.clone(), KeyRange { end: None, ..it }]) {
                let mut expected = Vec::from_iter(self.expected_rows.clone());
                expected.retain(|(key, _)| range.contains(key));
                assert_eq!(transaction.scan(TREE, range, usize::MAX).await.unwrap(), expected);
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn results_of_any_earlier_checkpoint_change_no_read() {
        for seed in 0..40 {
            let runtime = Runtime::seeded(seed);
            let tables = TableStore::new(Store::in_memory(runtime.clone()), 1 << 20);
            let namer = FileNamer { owner: BranchName::new("main").unwrap().owner(), sequence: 1 };
            let (snapshot, expected_rows) = (Snapshot::empty(tables), BTreeMap::new());
            let mut history = History { snapshot, expected_rows, runtime, namer };
            let mut all_reads = Vec::new();
            for _ in 0..80 {
                match history.generate_index(6) {
                    0 => all_reads.push(Arc::new(history.take_checkpoint().await)),
                    1..4 => history.merge_runs().await,
                    _ => history.commit_changes().await,
                }
                for reads in &all_reads {
                    history.check_reads(reads).await;
                }
            }
        }
    }
}
