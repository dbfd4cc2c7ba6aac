//! What an evaluation read, and whether it would read the same from a later state.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;

use bytes::Bytes;
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions, TreeId};

use super::{Meter, Snapshot};
use crate::Result;
use crate::format::{LogState, WRITE_ID_TREE, is_system_tree};

/// Up to this many keys of a tree are looked up. For more, the changes are searched in the keys.
const MAX_PROBED_KEYS: usize = 256;

/// A series of up to this many writes is compared with the reads one by one.
const MAX_LINEAR_WRITE_COUNT: usize = 8;

/// Selects the writes that a job depends on, whose keys are too many to list as reads.
pub trait WriteFilter: Send + Sync {
    /// `value` is `None` for a deletion. The sequencer calls this, so it must be quick.
    fn matches_write(&self, tree: TreeId, key: &[u8], value: Option<&[u8]>) -> bool;
}

struct KeyRead {
    tree: TreeId,
    /// Indexes `ReadSet::key_bytes`.
    key: Range<usize>,
    /// If present, only the key's existence matters.
    existed: Option<bool>,
}

/// The reads of one evaluation. Every check needs [`sort`](Self::sort) to have been called.
#[derive(Default)]
pub(crate) struct ReadSet {
    keys: Vec<KeyRead>,
    /// All keys in one buffer, which saves an allocation per read.
    key_bytes: Vec<u8>,
    ranges: Vec<(TreeId, KeyRange)>,
    filters: Vec<(TreeId, Arc<dyn WriteFilter>)>,
    pub(crate) guards: Vec<GuardCheck>,
    /// Any later commit invalidates the evaluation.
    pub(crate) depends_on_version: bool,
    /// Any later record invalidates the evaluation.
    pub(crate) depends_on_position: bool,
}

/// The result of a guard that its client computed from an earlier read of one row.
#[derive(Clone, Copy)]
pub(crate) struct GuardCheck {
    /// A hash of the tree and the key.
    pub(crate) row: u64,
    pub(crate) holds: bool,
    /// It is the filter of a query, whose client may not try the row again.
    pub(crate) is_inferred: bool,
}

/// Whether reads hold at a later state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Validity {
    Valid,
    /// With the tree in which something read has changed, if that is the cause.
    Invalid(Option<TreeId>),
    /// The changes have left the memtables, so only [`ReadSet::check_all_layers`] can tell.
    Unknown,
}

/// The reads of one tree.
#[derive(Clone, Copy)]
pub(crate) struct TreeReads<'a> {
    tree: TreeId,
    keys: &'a [KeyRead],
    key_bytes: &'a [u8],
    ranges: &'a [(TreeId, KeyRange)],
    filters: &'a [(TreeId, Arc<dyn WriteFilter>)],
}

fn get_stamp(tree: TreeId, state: &LogState) -> u64 {
    if is_system_tree(tree) { state.position } else { state.version }
}

fn select_tree<T>(items: &[T], tree: TreeId, get_tree: impl Fn(&T) -> TreeId) -> &[T] {
    let items = &items[items.partition_point(|item| get_tree(item) < tree)..];
    &items[..items.partition_point(|item| get_tree(item) == tree)]
}

impl TreeReads<'_> {
    pub(crate) fn is_empty(&self) -> bool {
        self.keys.is_empty() && self.has_only_keys()
    }

    fn has_only_keys(&self) -> bool {
        self.ranges.is_empty() && self.filters.is_empty()
    }

    /// Whether the reads differ after a write of `value`, or a deletion, at `key`.
    fn is_affected_by(&self, key: &[u8], value: Option<&[u8]>) -> bool {
        let range_count = self.ranges.partition_point(|(_, range)| range.start <= key);
        let key_index = self.keys.binary_search_by(|read| self.get_key(read).cmp(key));
        self.ranges[..range_count].last().is_some_and(|(_, range)| range.contains(key))
            || key_index.is_ok_and(|index| self.keys[index].existed != Some(value.is_some()))
            || self.filters.iter().any(|(_, filter)| filter.matches_write(self.tree, key, value))
    }

    /// Whether one of the writes at `indexes`, whose keys ascend, affects the reads. It skips the
    /// writes between two reads, so that two large commits with few common keys cost little.
    pub(crate) fn is_affected_by_series<'k>(
        mut self,
        indexes: Range<usize>,
        get_write: &impl Fn(usize) -> (&'k [u8], Option<&'k [u8]>),
    ) -> bool {
        if indexes.len() <= MAX_LINEAR_WRITE_COUNT || !self.filters.is_empty() {
            return indexes.map(get_write).any(|(key, value)| self.is_affected_by(key, value));
        }
        let (first, last) = (get_write(indexes.start).0, get_write(indexes.end - 1).0);
        let keys = &self.keys[self.keys.partition_point(|read| self.get_key(read) < first)..];
        self.keys = &keys[..keys.partition_point(|read| self.get_key(read) <= last)];
        let is_before = |range: &KeyRange| range.end.as_ref().is_some_and(|end| end <= first);
        let ranges = &self.ranges[self.ranges.partition_point(|(_, range)| is_before(range))..];
        self.ranges = &ranges[..ranges.partition_point(|(_, range)| range.start <= last)];
        let middle = indexes.start.midpoint(indexes.end);
        !self.is_empty()
            && (self.is_affected_by_series(indexes.start..middle, get_write)
                || self.is_affected_by_series(middle..indexes.end, get_write))
    }

    fn get_key(&self, read: &KeyRead) -> &[u8] {
        &self.key_bytes[read.key.clone()]
    }

    /// The smallest range that contains every read.
    fn compute_span(&self) -> KeyRange {
        if !self.filters.is_empty() {
            return KeyRange::all();
        }
        let keys = [self.keys.first(), self.keys.last()].into_iter().flatten().map(|read| {
            let key = self.get_key(read);
            KeyRange {
                start: Bytes::copy_from_slice(key),
                end: Some(KeyRange::all().after(key).start),
            }
        });
        let ranges = [self.ranges.first(), self.ranges.last()].into_iter().flatten();
        let mut parts = keys.chain(ranges.map(|(_, range)| range.clone()));
        let mut span = parts.next().unwrap_or_else(KeyRange::all);
        parts.for_each(|part| extend_range(&mut span, &part));
        span
    }

    fn check_memtables(&self, stamp: u64, current: &Snapshot) -> Validity {
        let Some(tree) = current.layout.trees.get(&self.tree) else { return Validity::Valid };
        if tree.run_version.max(tree.purged_version) > stamp {
            return Validity::Unknown;
        }
        let memtables =
            tree.list_memtables().take_while(|memtable| memtable.get_last_version() > stamp);
        // Endpoint checks are most reads, and most trees see no deletion.
        let has_deletion =
            memtables.clone().any(|memtable| memtable.get_last_deletion_version() > stamp);
        let mut reads = self.keys.iter().filter(|read| has_deletion || read.existed != Some(true));
        let is_changed = if self.has_only_keys() && reads.clone().nth(MAX_PROBED_KEYS).is_none() {
            reads.any(|read| {
                let cell =
                    memtables.clone().find_map(|table| table.get(self.get_key(read), u64::MAX));
                cell.is_some_and(|cell| {
                    cell.version > stamp && read.existed != Some(cell.value.is_some())
                })
            })
        } else {
            memtables.flat_map(|memtable| memtable.list_changes_after(stamp)).any(|series| {
                let get_write = |index| {
                    let entry = series.get_entry(index);
                    (&entry.key[..], entry.value.as_deref())
                };
                self.is_affected_by_series(0..series.count_entries(), &get_write)
            })
        };
        if is_changed { Validity::Invalid(Some(self.tree)) } else { Validity::Valid }
    }

    async fn has_change(&self, stamp: u64, current: &Snapshot, meter: &Meter) -> Result<bool> {
        if current.get_tree_version(self.tree) <= stamp {
            return Ok(false);
        }
        // Changes after `current` may count too, which the sequencer would find anyway.
        meter.wait_for_slice().await;
        match self.check_memtables(stamp, current) {
            Validity::Unknown => {}
            validity => return Ok(validity != Validity::Valid),
        }
        // A dropped tombstone hides a deletion, but no write ID is ever deleted.
        if self.tree != WRITE_ID_TREE && current.get_purged_version(self.tree) > stamp {
            return Ok(true);
        }
        let options = ScanOptions {
            include_tombstones: true,
            changed_after: Some(stamp),
            ..Default::default()
        };
        let mut scanner = current.scan(self.tree, self.compute_span(), options);
        loop {
            meter.wait_for_slice().await;
            let visit = scanner.visit_entries(|key, value| {
                meter.add_work(1);
                match self.is_affected_by(key, value) {
                    false if !meter.is_slice_exhausted() => ControlFlow::Continue(()),
                    is_affected => ControlFlow::Break(is_affected),
                }
            });
            match visit.await? {
                Some(false) => {}
                is_affected => return Ok(is_affected.is_some()),
            }
        }
    }
}

fn extend_range(range: &mut KeyRange, other: &KeyRange) {
    if other.start < range.start {
        range.start = other.start.clone();
    }
    range.end = range.end.take().zip(other.end.clone()).map(|(left, right)| left.max(right));
}

impl ReadSet {
    /// Returns the memory that the read takes.
    pub(crate) fn add_key(&mut self, tree: TreeId, key: &[u8], existed: Option<bool>) -> usize {
        if self.keys.is_empty() {
            self.key_bytes.reserve(1024);
            self.keys.reserve(16);
        }
        let start = self.key_bytes.len();
        self.key_bytes.extend_from_slice(key);
        self.keys.push(KeyRead { tree, key: start..self.key_bytes.len(), existed });
        size_of::<KeyRead>() + key.len()
    }

    /// Returns the memory that the read takes.
    pub(crate) fn add_range(&mut self, tree: TreeId, range: KeyRange) -> usize {
        let byte_count = size_of::<(TreeId, KeyRange)>() + range.start.len() * 2;
        self.ranges.push((tree, range));
        byte_count
    }

    pub(crate) fn add_filter(&mut self, tree: TreeId, filter: Arc<dyn WriteFilter>) {
        if !self.filters.iter().any(|other| other.0 == tree && Arc::ptr_eq(&other.1, &filter)) {
            let index = self.filters.partition_point(|other| other.0 < tree);
            self.filters.insert(index, (tree, filter));
        }
    }

    /// Forgets the reads of the trees for which `is_kept` is false.
    pub(crate) fn retain_trees(&mut self, is_kept: impl Fn(TreeId) -> bool) {
        self.keys.retain(|read| is_kept(read.tree));
        self.ranges.retain(|(tree, _)| is_kept(*tree));
        self.filters.retain(|(tree, _)| is_kept(*tree));
    }

    pub(crate) fn count_ranges(&self) -> usize {
        self.ranges.len()
    }

    /// Adds every key of `trees` to a sorted set.
    pub(crate) fn add_whole_trees(&mut self, trees: &[TreeId]) {
        if !trees.is_empty() {
            self.ranges.extend(trees.iter().map(|&tree| (tree, KeyRange::all())));
            self.sort_ranges();
        }
    }

    /// Orders the reads by tree and key, and merges those that overlap.
    pub(crate) fn sort(&mut self) {
        let locate = |read: &KeyRead| (read.tree, &self.key_bytes[read.key.clone()]);
        // The stable sort merges the ascending series in which most keys are read.
        self.keys.sort_by(|left, right| locate(left).cmp(&locate(right)));
        self.keys.dedup_by(|read, kept| {
            let is_same_key = locate(read) == locate(kept);
            if is_same_key && read.existed != kept.existed {
                kept.existed = None;
            }
            is_same_key
        });
        self.sort_ranges();
    }

    fn sort_ranges(&mut self) {
        self.ranges.sort_by(|left, right| (left.0, &left.1.start).cmp(&(right.0, &right.1.start)));
        self.ranges.dedup_by(|(tree, range), (kept_tree, kept)| {
            let touches =
                tree == kept_tree && kept.end.as_ref().is_none_or(|end| range.start <= end);
            if touches {
                extend_range(kept, range);
            }
            touches
        });
    }

    pub(crate) fn get_tree_reads(&self, tree: TreeId) -> TreeReads<'_> {
        TreeReads {
            tree,
            keys: select_tree(&self.keys, tree, |read| read.tree),
            key_bytes: &self.key_bytes,
            ranges: select_tree(&self.ranges, tree, |read| read.0),
            filters: select_tree(&self.filters, tree, |read| read.0),
        }
    }

    fn list_tree_reads(&self) -> impl Iterator<Item = TreeReads<'_>> {
        let (mut keys, mut ranges) = (&self.keys[..], &self.ranges[..]);
        let mut filters = &self.filters[..];
        std::iter::from_fn(move || {
            let first_trees = [
                keys.first().map(|read| read.tree),
                ranges.first().map(|read| read.0),
                filters.first().map(|read| read.0),
            ];
            let tree = first_trees.into_iter().flatten().min()?;
            Some(TreeReads {
                tree,
                keys: keys.split_off(..keys.partition_point(|read| read.tree == tree))?,
                key_bytes: &self.key_bytes,
                ranges: ranges.split_off(..ranges.partition_point(|read| read.0 == tree))?,
                filters: filters.split_off(..filters.partition_point(|read| read.0 == tree))?,
            })
        })
    }

    /// Covers consecutive reads of each tree by their span.
    pub(crate) fn into_ranges(mut self, max_count: usize) -> Vec<(TreeId, KeyRange)> {
        self.ranges.extend(self.filters.drain(..).map(|(tree, _)| (tree, KeyRange::all())));
        self.sort();
        let (mut spans, size) = (Vec::new(), |count: usize| count.div_ceil(max_count).max(1));
        for all in self.list_tree_reads() {
            let keys = all.keys.chunks(size(all.keys.len())).map(|keys| (keys, &[][..]));
            let ranges = all.ranges.chunks(size(all.ranges.len())).map(|ranges| (&[][..], ranges));
            let parts = keys.chain(ranges).map(|(keys, ranges)| TreeReads { keys, ranges, ..all });
            spans.extend(parts.map(|part| (all.tree, part.compute_span())));
        }
        spans
    }

    fn is_invalid_as_a_whole(&self, base: &LogState, current: &Snapshot) -> bool {
        self.depends_on_position
            || (self.depends_on_version && base.version != current.version())
            || current.layout.dropped_version > base.version
    }

    /// Checks the reads made at `base` against the memtables of `current`, which must be the newest
    /// state. The time is at most proportional to the rows written since `base`.
    pub(crate) fn check_memtables(&self, base: &LogState, current: &Snapshot) -> Validity {
        if base.position == current.position() {
            return Validity::Valid;
        }
        if self.is_invalid_as_a_whole(base, current) {
            return Validity::Invalid(None);
        }
        let mut results = (self.list_tree_reads())
            .map(|reads| reads.check_memtables(get_stamp(reads.tree, base), current));
        results.find(|validity| *validity != Validity::Valid).unwrap_or(Validity::Valid)
    }

    /// Checks the reads made at `base` against any later state, and never returns `Unknown`.
    #[boxed_future]
    pub(crate) async fn check_all_layers(
        &self,
        base: &LogState,
        current: &Snapshot,
        meter: &Meter,
    ) -> Result<Validity> {
        if base.position == current.position() {
            return Ok(Validity::Valid);
        }
        if self.is_invalid_as_a_whole(base, current) {
            return Ok(Validity::Invalid(None));
        }
        for reads in self.list_tree_reads().collect::<Vec<_>>() {
            if reads.has_change(get_stamp(reads.tree, base), current, meter).await? {
                return Ok(Validity::Invalid(Some(reads.tree)));
            }
        }
        Ok(Validity::Valid)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::{btree_map, vec};
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), cases: 4000, ..Default::default() })]

        #[test]
        fn a_series_affects_the_reads_if_one_of_its_writes_does(
            keys in vec(any::<([u8; 1], Option<bool>)>(), 0..6),
            ranges in vec((any::<u8>(), 1..5u8), 0..3),
            writes in btree_map(any::<[u8; 1]>(), any::<bool>(), 0..60),
        ) {
            let (mut reads, tree, writes) = (ReadSet::default(), TreeId(9), Vec::from_iter(writes));
            keys.iter().for_each(|(key, existed)| _ = reads.add_key(tree, key, *existed));
            let ranges = Vec::from_iter(ranges.into_iter().map(|(start, length)| KeyRange {
                start: vec![start].into(),
                end: start.checked_add(length).map(|end| vec![end].into()),
            }));
            ranges.iter().for_each(|range| _ = reads.add_range(tree, range.clone()));
            reads.sort();
            let expected = writes.iter().any(|(key, exists)| {
                ranges.iter().any(|range| range.contains(key))
                    || keys.iter().any(|read| read.0 == *key && read.1 != Some(*exists))
            });
            let get_write = |index: usize| (&writes[index].0[..], writes[index].1.then_some(&[][..]));
            let actual = reads.get_tree_reads(tree).is_affected_by_series(0..writes.len(), &get_write);
            prop_assert_eq!(actual, expected);
        }
    }
}
