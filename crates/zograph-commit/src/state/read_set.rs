//! What an evaluation read, and whether it would read the same from a later state.

use std::ops::Range;

use zograph_table::{KeyRange, TreeId};

use super::Snapshot;
use crate::format::{LogState, is_system_tree};

enum Dependency {
    /// `key` indexes `ReadSet::keys`. With `existed`, only the key's existence matters.
    Key {
        key: Range<usize>,
        existed: Option<bool>,
    },
    Range(KeyRange),
    Tree,
}

/// The reads of one evaluation.
#[derive(Default)]
pub(crate) struct ReadSet {
    dependencies: Vec<(TreeId, Dependency)>,
    /// All keys in one buffer, which saves an allocation per read.
    keys: Vec<u8>,
    /// The number of rows read: a deterministic measure of the cost of evaluating again.
    pub(crate) row_count: usize,
    /// Any later commit invalidates the evaluation.
    pub(crate) depends_on_version: bool,
    /// Any later record invalidates the evaluation.
    pub(crate) depends_on_position: bool,
}

impl ReadSet {
    pub(crate) fn add_key(&mut self, tree: TreeId, key: &[u8], existed: Option<bool>) {
        if self.keys.is_empty() {
            self.keys.reserve(1024);
            self.dependencies.reserve(16);
        }
        let start = self.keys.len();
        self.keys.extend_from_slice(key);
        self.dependencies.push((tree, Dependency::Key { key: start..self.keys.len(), existed }));
        self.row_count += 1;
    }

    pub(crate) fn add_range(&mut self, tree: TreeId, range: KeyRange, row_count: usize) {
        self.dependencies.push((tree, Dependency::Range(range)));
        self.row_count += 1 + row_count;
    }

    pub(crate) fn add_tree(&mut self, tree: TreeId) {
        self.dependencies.push((tree, Dependency::Tree));
    }

    /// Whether reads made at `base` hold at `current`. It consults only memtables, and so reports
    /// false if a change since `base` has already been flushed.
    pub(crate) fn is_valid(&self, base: &LogState, current: &Snapshot) -> bool {
        if base.position == current.position() {
            return true;
        }
        if self.depends_on_position
            || (self.depends_on_version && base.version != current.version())
            || base.control.revision != current.control().revision
        {
            return false;
        }
        self.dependencies.iter().all(|(tree, dependency)| {
            let stamp = if is_system_tree(*tree) { base.position } else { base.version };
            let Some(tree) = current.layout.trees.get(tree) else { return true };
            let mut changed_memtables =
                tree.list_memtables().take_while(|memtable| memtable.get_last_version() > stamp);
            tree.run_version <= stamp
                && match dependency {
                    // Endpoint checks are most reads, and most trees see no deletion.
                    Dependency::Key { existed: Some(true), .. }
                        if (changed_memtables.clone())
                            .all(|memtable| memtable.get_last_deletion_version() <= stamp) =>
                    {
                        true
                    }
                    Dependency::Key { key, existed } => changed_memtables
                        .find_map(|memtable| memtable.get(&self.keys[key.clone()], u64::MAX))
                        .is_none_or(|cell| {
                            cell.version <= stamp || *existed == Some(cell.value.is_some())
                        }),
                    Dependency::Range(range) => {
                        !changed_memtables.any(|memtable| memtable.has_change_in(range, stamp))
                    }
                    Dependency::Tree => changed_memtables.next().is_none(),
                }
        })
    }
}
