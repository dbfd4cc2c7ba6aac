//! Writes the memtables of successive fork points incrementally.
//!
//! A *delta* holds the rows that the memtables received in one range of versions. A fork point adds
//! one delta, which replaces the newest ones unless they are much larger. So both the number of
//! deltas and the times that a row is written are logarithmic in the forks between two checkpoints.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};

use zograph_table::{FileId, FileNamer, Layer, Memtable, Run, TreeId};

use crate::format::is_system_tree;
use crate::{Result, Snapshot};

/// A delta stays if it has more than this many times the entries after it.
const SIZE_RATIO: u64 = 3;

/// Deltas of ascending, disjoint ranges of versions.
#[derive(Default)]
pub(crate) struct DeltaStack(Vec<Delta>);

struct Delta {
    after_version: u64,
    last_version: u64,
    file_sequence: u64,
    /// One for each memtable that existed at `last_version`.
    parts: Vec<DeltaPart>,
}

struct DeltaPart {
    /// Only its identity is used.
    memtable: Weak<Memtable>,
    /// `None` if the memtable has no row in the range.
    run: Option<(Run, Vec<FileId>)>,
}

impl Delta {
    fn find_part(&self, memtable: &Arc<Memtable>) -> Option<&DeltaPart> {
        self.parts.iter().find(|part| part.memtable.as_ptr() == Arc::as_ptr(memtable))
    }

    /// Returns whether this delta has every row of `memtable` after `previous_version`, up to its end.
    /// That is false after the branch has been loaded into new memtables, and for a snapshot that
    /// still has a memtable whose deltas a later snapshot has dropped.
    fn covers_memtable(&self, memtable: &Arc<Memtable>, previous_version: Option<u64>) -> bool {
        let last_omitted_version = match self.find_part(memtable) {
            Some(_) => self.after_version,
            None => self.last_version,
        };
        memtable.get_last_version_at(last_omitted_version) <= previous_version
    }
}

impl DeltaStack {
    /// Makes the deltas hold exactly the memtables of the user trees of `snapshot`, in files with a
    /// sequence of at least `min_file_sequence`.
    pub(crate) async fn write_changes(
        &mut self,
        snapshot: &Snapshot,
        namer: &FileNamer,
        min_file_sequence: u64,
    ) -> Result<()> {
        let trees = snapshot.layout.trees.iter().filter(|(id, _)| !is_system_tree(**id));
        let memtables = Vec::from_iter(trees.flat_map(|(_, tree)| tree.list_memtables()));
        let last_version = snapshot.version();
        let mut covered_version = None;
        let is_usable = |delta: &&Delta| {
            let previous_version = covered_version.replace(delta.last_version);
            delta.last_version <= last_version
                && delta.file_sequence >= min_file_sequence
                && memtables
                    .iter()
                    .all(|memtable| delta.covers_memtable(memtable, previous_version))
        };
        self.0.truncate(self.0.iter().take_while(is_usable).count());
        self.0.retain(|delta| memtables.iter().any(|memtable| delta.find_part(memtable).is_some()));
        let written_version = self.0.last().map(|delta| delta.last_version);
        if memtables.iter().all(|it| it.get_last_version_at(last_version) <= written_version) {
            return Ok(());
        }
        let count_entries = |after_version, last_version| -> u64 {
            memtables.iter().map(|it| it.count_entries(after_version, last_version)).sum()
        };
        let is_large = |delta: &Delta| {
            count_entries(delta.after_version, delta.last_version)
                > SIZE_RATIO * count_entries(delta.last_version, last_version)
        };
        let kept_count = self.0.iter().rposition(is_large).map_or(0, |index| index + 1);
        let after_version = self.0[..kept_count].last().map(|delta| delta.last_version);
        let inputs = memtables.iter().map(|&memtable| (memtable.clone(), last_version)).collect();
        let runs = snapshot.tables().flush_changes(namer, inputs, after_version).await?;
        let mut parts = Vec::with_capacity(runs.len());
        for (index, run) in runs.into_iter().enumerate() {
            let files = match &run {
                Some(run) => Some(snapshot.tables().list_files(run).await?),
                None => None,
            };
            parts.push(DeltaPart {
                memtable: Arc::downgrade(memtables[index]),
                run: run.zip(files),
            });
        }
        let (after_version, file_sequence) = (after_version.unwrap_or(0), namer.sequence);
        self.0.truncate(kept_count);
        self.0.push(Delta { after_version, last_version, file_sequence, parts });
        Ok(())
    }

    /// Returns the runs of each user tree of `snapshot`, newest first, and the files of those that
    /// are in deltas. `snapshot` is that of the last [`Self::write_changes`].
    pub(crate) fn list_runs(
        &self,
        snapshot: &Snapshot,
    ) -> (BTreeMap<TreeId, Vec<Run>>, Vec<FileId>) {
        let (mut trees, mut shared_files) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for tree in snapshot.list_trees() {
            let mut push_run = |run: &Run| trees.entry(tree).or_default().push(run.clone());
            for layer in snapshot.get_layers(tree) {
                match layer {
                    Layer::Run(run) => push_run(run),
                    Layer::Memory(memtable) => {
                        let parts = self.0.iter().rev().filter_map(|it| it.find_part(memtable));
                        for (run, files) in parts.filter_map(|part| part.run.as_ref()) {
                            push_run(run);
                            shared_files.extend(files.iter().copied());
                        }
                    }
                }
            }
        }
        (trees, shared_files.into_iter().collect())
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use zograph_store::{Runtime, Store};
    use zograph_table::{OwnerId, TableOptions, TableStore};

    use super::*;
    use crate::state::Layout;

    const TREE: TreeId = TreeId(100);

    /// Returns snapshots before a seal, after it, and after the checkpoint, each with its row count.
    fn create_snapshots() -> Vec<(Snapshot, u64)> {
        let store = Store::in_memory(Runtime::seeded(0));
        let mut snapshot =
            Snapshot::empty(TableStore::with_options(store, 1 << 20, TableOptions::default()));
        let (mut snapshots, mut total_count) = (Vec::new(), 0);
        for (version, row_count) in (1..).zip([40, 1, 5, 1]) {
            (snapshot.state.version, snapshot.state.position) = (version, version);
            Arc::make_mut(&mut snapshot.state.control).sealed_position = (version - 1) / 2 * 2;
            let memtable = Layout::open_memtable(&mut snapshot.layout, TREE, &snapshot.state);
            for index in 0..row_count {
                memtable.insert(format!("{version}/{index}").into(), Some(Bytes::new()), version);
            }
            total_count += row_count;
            snapshots.push((snapshot.clone(), total_count));
        }
        let sealed_count = snapshots[1].1;
        for index in 2..4 {
            let (mut snapshot, total_count) = snapshots[index].clone();
            let tree = Arc::make_mut(&mut snapshot.layout).trees.get_mut(&TREE).unwrap();
            Arc::make_mut(tree).layers.pop();
            snapshots.push((snapshot, total_count - sealed_count));
        }
        snapshots
    }

    #[tokio::test(start_paused = true)]
    async fn deltas_hold_every_row_for_any_order_of_snapshots() {
        const STEP_COUNT: u32 = 4;
        let (snapshots, namer) =
            (create_snapshots(), FileNamer { owner: OwnerId([0; 16]), sequence: 0 });
        for order in 0..snapshots.len().pow(STEP_COUNT) {
            let mut deltas = DeltaStack::default();
            for step in 0..STEP_COUNT {
                let (snapshot, expected_count) =
                    &snapshots[order / snapshots.len().pow(step) % snapshots.len()];
                deltas.write_changes(snapshot, &namer, 0).await.unwrap();
                let row_count: u64 =
                    deltas.list_runs(snapshot).0[&TREE].iter().map(Run::row_count).sum();
                assert_eq!(row_count, *expected_count, "step {step} of order {order}");
            }
        }
    }
}
