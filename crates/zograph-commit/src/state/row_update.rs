//! Updates that the sequencer applies to the latest value of their row, so that commits which share
//! only a counter do not invalidate each other. See `journal/row-updates.md`.

use bytes::Bytes;
use zograph_table::TreeId;

use super::{PreparedRows, ReadSet, Snapshot};
use crate::Result;
use crate::format::Record;

/// These limits bound the sequencer's work. An update beyond them depends on the value that it read.
pub(super) const MAX_UPDATE_COUNT: usize = 16;
pub(super) const MAX_UPDATED_VALUE_BYTES: usize = 4 << 10;

type UpdateFunction = Box<dyn Fn(&[u8]) -> Result<Bytes> + Send + Sync>;

/// A written row whose earlier value has affected nothing in the evaluation except its new value.
/// The read set has the existence of the row.
pub(crate) struct RowUpdate {
    pub(super) tree: TreeId,
    pub(super) key: Bytes,
    /// The value from which the written one was computed.
    pub(super) previous_value: Bytes,
    pub(super) compute_value: UpdateFunction,
}

impl RowUpdate {
    /// Returns the value of the row if a commit after `version` has written it. The memtables of
    /// `current` must have every change of the tree after `version`.
    pub(crate) fn find_later_value(&self, version: u64, current: &Snapshot) -> Option<Bytes> {
        let mut memtables = current.layout.trees.get(&self.tree)?.list_memtables();
        let cell = memtables.find_map(|memtable| memtable.get(&self.key, current.version()))?;
        cell.value.filter(|_| cell.version > version)
    }

    /// Like [`Self::find_later_value`], for any `current`. It may also return an unchanged value.
    pub(crate) async fn read_later_value(
        &self,
        version: u64,
        current: &Snapshot,
    ) -> Result<Option<Bytes>> {
        if current.layout.trees.get(&self.tree).is_some_and(|tree| tree.run_version <= version) {
            return Ok(self.find_later_value(version, current));
        }
        Ok(current.get(self.tree, &self.key).await?.and_then(|cell| cell.value))
    }

    /// Makes `record` and its `rows` write the update of `latest_value`. Returns false if only a new
    /// evaluation can decide, for example after an overflow. That one depends on the value, which is
    /// therefore added to the `reads` that it may reserve.
    #[must_use]
    pub(crate) fn rebase_value(
        &mut self,
        latest_value: Bytes,
        record: &mut Record,
        rows: &mut PreparedRows,
        reads: &mut ReadSet,
    ) -> bool {
        if latest_value == self.previous_value {
            return true;
        }
        let is_small = latest_value.len() <= MAX_UPDATED_VALUE_BYTES;
        let Some(Ok(value)) = is_small.then(|| (self.compute_value)(&latest_value)) else {
            reads.add_key(self.tree, &self.key, None);
            reads.sort();
            return false;
        };
        let changes = record.changes.iter_mut().find(|changes| changes.tree == self.tree);
        let is_logged = changes.is_some_and(|changes| changes.replace_value(&self.key, &value));
        let is_prepared = rows.replace_value(self.tree, &self.key, value);
        assert!(is_logged && is_prepared, "the record does not write an updated row");
        self.previous_value = latest_value;
        true
    }
}
