//! The ranges of keys in which a transaction has found no row.
//!
//! The deletion of a node probes every incident edge table, so one commit can make many millions of
//! probes. Recording each would exceed any memory, and most fall between the same two rows.

use std::collections::BTreeMap;

use bytes::Bytes;
use zograph_table::{KeyRange, TreeId};

/// By tree, the start of each gap by its end.
#[derive(Default)]
pub(super) struct Gaps(BTreeMap<TreeId, BTreeMap<GapEnd, Bytes>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum GapEnd {
    Row(Bytes),
    Tree,
}

impl From<Option<Bytes>> for GapEnd {
    fn from(key: Option<Bytes>) -> Self {
        key.map_or(Self::Tree, Self::Row)
    }
}

impl Gaps {
    /// Returns the first gap that does not end before `range` does.
    pub(super) fn find_gap(&self, tree: TreeId, range: &KeyRange) -> Option<KeyRange> {
        let (end, start) = self.0.get(&tree)?.range(GapEnd::from(range.end.clone())..).next()?;
        let end = if let GapEnd::Row(key) = end { Some(key.clone()) } else { None };
        Some(KeyRange { start: start.clone(), end })
    }

    /// Adds `gap`, in place of one with the same end. Returns the memory that it has taken.
    pub(super) fn insert_gap(&mut self, tree: TreeId, gap: KeyRange) -> usize {
        let key_bytes = gap.start.len() + gap.end.as_ref().map_or(0, Bytes::len);
        match self.0.entry(tree).or_default().insert(gap.end.into(), gap.start) {
            Some(_) => 0,
            None => 2 * size_of::<KeyRange>() + key_bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use zograph_store::{Runtime, Store};
    use zograph_table::{MemoryBudget, TableStore, TreeId};

    use crate::state::Meter;
    use crate::{Snapshot, Transaction};

    #[tokio::test]
    async fn a_committer_uses_gaps_only_when_its_memory_is_scarce() {
        for (budget_mib, expected) in [(1344, false), (64, true)] {
            let tables = TableStore::new(Store::in_memory(Runtime::seeded(1)), 1 << 20);
            let meter = Arc::new(Meter::new(MemoryBudget::new(budget_mib << 20)));
            let transaction = Transaction::with_meter(Snapshot::empty(tables), Some(meter));
            for _ in 0..1 << 19 {
                transaction.watch_tree(TreeId(100));
            }
            assert_eq!(transaction.has_many_ranges(), expected, "{budget_mib} MiB");
        }
    }
}
