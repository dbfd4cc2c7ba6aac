//! The layers of every tree, and how log records change them.

use std::collections::BTreeMap;
use std::sync::Arc;

use zograph_table::{EmptyRanges, Entry, Layer, Memtable, Reservation, Run, RunId, TreeId};

use crate::format::{BulkEdit, Checkpoint, Edit, LogState, OrderedRun, Rewrite, is_system_tree};

/// The rank of a layer created at `position`; see [`OrderedRun::order`].
pub(crate) fn compute_order(position: u64, is_memtable: bool) -> u64 {
    position * 2 + u64::from(is_memtable)
}

/// The layers of one tree, newest first.
#[derive(Clone, Default)]
pub(crate) struct Tree {
    pub(crate) layers: Vec<Layer>,
    /// The rank of each layer.
    pub(crate) orders: Vec<u64>,
    /// Every change with a higher version is in a memtable.
    pub(crate) run_version: u64,
    pub(crate) purged_version: u64,
    /// Shared like the memtables, by snapshots of one history.
    pub(crate) empty_ranges: EmptyRanges,
}

/// Copied on write, and only when a layer is added or removed: memtables are shared.
#[derive(Clone, Default)]
pub(crate) struct Layout {
    pub(crate) trees: BTreeMap<TreeId, Arc<Tree>>,
    /// The layers can answer reads from this version on.
    pub(crate) min_version: u64,
    /// The last version that dropped a tree.
    pub(crate) dropped_version: u64,
    /// The runs that edits have introduced since the checkpoint, with the positions of the edits.
    pub(crate) added_runs: Vec<(u64, Run)>,
    /// Checkpoints and rewrites not yet applied to `trees`. They change no row, and a follower
    /// that defers them keeps reading its memtables and cached blocks instead of new files.
    pub(crate) deferred_edits: Vec<Edit>,
    /// The memory of memtables that no branch or cache holds.
    pub(crate) reservation: Option<Arc<Reservation>>,
}

impl Tree {
    pub(crate) fn list_memtables(&self) -> impl Iterator<Item = &Arc<Memtable>> + Clone {
        self.layers.iter().filter_map(|layer| match layer {
            Layer::Memory(memtable) => Some(memtable),
            Layer::Run(_) => None,
        })
    }

    /// The index of the first of the adjacent layers that are exactly `runs`.
    pub(crate) fn find_runs(&self, runs: &[RunId]) -> Option<usize> {
        let is_match =
            |(layer, id): (&Layer, &RunId)| matches!(layer, Layer::Run(run) if run.id() == *id);
        if runs.is_empty() {
            return None;
        }
        self.layers.windows(runs.len()).position(|window| window.iter().zip(runs).all(is_match))
    }

    fn push_layer(&mut self, layer: Layer, order: u64) {
        self.layers.insert(0, layer);
        self.orders.insert(0, order);
    }
}

impl Layout {
    pub(crate) fn from_checkpoint(checkpoint: &Checkpoint) -> Self {
        let trees = checkpoint.trees.iter().map(|stored| {
            let tree = Tree {
                layers: stored.runs.iter().map(|entry| Layer::Run(entry.run.clone())).collect(),
                orders: stored.runs.iter().map(|entry| entry.order).collect(),
                run_version: stored.version,
                purged_version: stored.purged_version,
                empty_ranges: EmptyRanges::default(),
            };
            (stored.id, Arc::new(tree))
        });
        let mut memtables = BTreeMap::<TreeId, Arc<Memtable>>::new();
        for (tree, Entry { key, value, version }) in checkpoint.rows.iter().cloned() {
            memtables.entry(tree).or_default().insert(key, value, version);
        }
        let inline_trees = memtables.into_iter().map(|(id, memtable)| {
            let mut tree = Tree::default();
            tree.push_layer(
                Layer::Memory(memtable),
                compute_order(checkpoint.state.position, true),
            );
            (id, Arc::new(tree))
        });
        Self {
            trees: trees.chain(inline_trees).collect(),
            min_version: checkpoint.state.version,
            dropped_version: checkpoint.dropped_version,
            ..Self::default()
        }
    }

    /// Returns the memtable that takes the writes to `tree` at `state`, creating it if necessary.
    pub(crate) fn open_memtable(
        layout: &mut Arc<Self>,
        tree: TreeId,
        state: &LogState,
    ) -> Arc<Memtable> {
        if let Some(tree) = layout.trees.get(&tree)
            && let Some(Layer::Memory(memtable)) = tree.layers.first()
            && tree.orders[0] > compute_order(state.control.sealed_position, true)
        {
            return memtable.clone();
        }
        let memtable = Arc::new(Memtable::new());
        let order = compute_order(state.position, true);
        Arc::make_mut(layout).get_tree_mut(tree).push_layer(Layer::Memory(memtable.clone()), order);
        memtable
    }

    /// Applies an edit of the record that led to `state`.
    pub(crate) fn apply_edit(layout: &mut Arc<Self>, edit: &Edit, state: &LogState) {
        match edit {
            Edit::Bulk(bulk) => Self::begin_bulk_edit(layout, state).apply_bulk_edit(bulk, state),
            Edit::SetLive(is_live) => {
                let layout = Self::begin_bulk_edit(layout, state);
                if !is_live {
                    layout.trees.retain(|&tree, _| is_system_tree(tree));
                    layout.dropped_version = state.version;
                }
            }
            Edit::Rewrite(rewrite) => {
                let layout = Arc::make_mut(layout);
                let outputs = rewrite.outputs.iter().map(|run| (state.position, run.clone()));
                layout.added_runs.extend(outputs);
                layout.deferred_edits.push(edit.clone());
            }
            Edit::InstallCheckpoint { checkpoint, .. } => {
                let layout = Arc::make_mut(layout);
                layout.added_runs.retain(|(position, _)| *position > checkpoint.position);
                layout.deferred_edits.push(edit.clone());
            }
            _ => {}
        }
    }

    /// Makes the layers exactly those that the log prescribes.
    pub(crate) fn apply_deferred_edits(layout: &mut Arc<Self>) {
        if layout.deferred_edits.is_empty() {
            return;
        }
        let layout = Arc::make_mut(layout);
        for edit in std::mem::take(&mut layout.deferred_edits) {
            match edit {
                Edit::Rewrite(rewrite) => layout.apply_rewrite(rewrite),
                Edit::InstallCheckpoint { checkpoint, runs } => {
                    layout.min_version = layout.min_version.max(checkpoint.version);
                    runs.into_iter().for_each(|(tree, run)| layout.replace_memtable(tree, run));
                }
                _ => {}
            }
        }
    }

    pub(crate) fn count_memtable_bytes(&self) -> u64 {
        let memtables = self.trees.values().flat_map(|tree| tree.list_memtables());
        memtables.map(|memtable| memtable.get_byte_count()).sum()
    }

    fn get_tree_mut(&mut self, tree: TreeId) -> &mut Tree {
        // A tree that is absent may have been dropped with all its tombstones.
        let purged_version = self.dropped_version;
        let entry = self.trees.entry(tree);
        Arc::make_mut(entry.or_insert_with(|| Arc::new(Tree { purged_version, ..Tree::default() })))
    }

    fn begin_bulk_edit<'a>(layout: &'a mut Arc<Self>, state: &LogState) -> &'a mut Self {
        Self::apply_deferred_edits(layout);
        let layout = Arc::make_mut(layout);
        layout.min_version = state.version;
        layout
    }

    fn apply_bulk_edit(&mut self, bulk: &BulkEdit, state: &LogState) {
        if bulk.runs.is_empty() {
            if self.trees.remove(&bulk.tree).is_some() {
                self.dropped_version = state.version;
            }
            return;
        }
        self.added_runs.extend(bulk.runs.iter().map(|run| (state.position, run.clone())));
        let tree = self.get_tree_mut(bulk.tree);
        if bulk.is_replacement {
            *tree = Tree { purged_version: state.version, ..Tree::default() };
        }
        tree.run_version = state.version;
        for run in bulk.runs.iter().rev() {
            let layer = Layer::Run(run.with_version(state.version));
            tree.push_layer(layer, compute_order(state.position, false));
        }
    }

    fn apply_rewrite(&mut self, rewrite: Rewrite) {
        let Some(tree) = self.trees.get_mut(&rewrite.tree) else { return };
        let Some(index) = tree.find_runs(&rewrite.inputs) else { return };
        let tree = Arc::make_mut(tree);
        let range = index..index + rewrite.inputs.len();
        let orders = vec![tree.orders[index]; rewrite.outputs.len()];
        tree.orders.splice(range.clone(), orders);
        tree.layers.splice(range, rewrite.outputs.into_iter().map(Layer::Run));
        tree.purged_version = tree.purged_version.max(rewrite.purged_version);
    }

    /// Does nothing if the memtable is gone: the layout was loaded from that checkpoint, or the
    /// tree was replaced after the seal.
    fn replace_memtable(&mut self, tree: TreeId, OrderedRun { order, run }: OrderedRun) {
        let Some(tree) = self.trees.get_mut(&tree) else { return };
        let Some(index) = tree.orders.iter().position(|&other| other == order) else { return };
        if let Layer::Memory(memtable) = &tree.layers[index] {
            let version = memtable.get_last_version();
            let tree = Arc::make_mut(tree);
            tree.run_version = tree.run_version.max(version);
            tree.layers[index] = Layer::Run(run);
        }
    }
}
