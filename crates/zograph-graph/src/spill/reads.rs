//! The key ranges that a job has read, in bounded memory.

use std::collections::BTreeMap;

use bytes::Bytes;
use zograph_table::{KeyRange, MemoryBudget, MemoryClass, Reservation, TreeId};

/// Beyond this size, neighboring ranges are joined, so that they also cover keys that were not read.
const MAX_READ_BYTES: usize = 32 << 20;
/// A smaller set is kept even if the budget refuses it.
const MIN_READ_BYTES: usize = 64 << 10;
/// A range in a vector, and the allocations of its keys.
const RANGE_OVERHEAD_BYTES: usize = 128;

pub(super) struct ReadRanges {
    ranges: BTreeMap<TreeId, Vec<KeyRange>>,
    byte_count: usize,
    reservation: Reservation,
}

fn measure_range(range: &KeyRange) -> usize {
    RANGE_OVERHEAD_BYTES + range.start.len() + range.end.as_ref().map_or(0, Bytes::len)
}

/// Sorts `ranges`, and joins those that touch.
fn merge_ranges(ranges: &mut Vec<KeyRange>) {
    ranges.sort_by(|left, right| left.start.cmp(&right.start));
    ranges.dedup_by(|range, kept| {
        let touches = kept.end.as_ref().is_none_or(|end| range.start <= end);
        if touches {
            kept.end = kept.end.take().zip(range.end.take()).map(|(left, right)| left.max(right));
        }
        touches
    });
}

impl ReadRanges {
    pub(super) fn new(memory: &MemoryBudget) -> Self {
        let reservation = memory.create_reservation(MemoryClass::Job);
        Self { ranges: BTreeMap::new(), byte_count: 0, reservation }
    }

    pub(super) fn add_ranges(&mut self, ranges: Vec<(TreeId, KeyRange)>) {
        for (tree, range) in ranges {
            // A copy keeps no block in memory.
            let copy = |key: &Bytes| Bytes::copy_from_slice(key);
            let range = KeyRange { start: copy(&range.start), end: range.end.as_ref().map(copy) };
            self.byte_count += measure_range(&range);
            self.ranges.entry(tree).or_default().push(range);
        }
        if self.byte_count > MAX_READ_BYTES
            || self.byte_count > MIN_READ_BYTES
                && self.reservation.try_resize(self.byte_count).is_err()
        {
            self.reduce_ranges(self.byte_count.min(MAX_READ_BYTES) / 2);
            self.reservation.force_resize(self.byte_count);
        }
    }

    /// Joins neighbors in the trees with the most ranges, until all take at most `max_bytes`.
    fn reduce_ranges(&mut self, max_bytes: usize) {
        self.ranges.values_mut().for_each(merge_ranges);
        loop {
            self.byte_count = self.ranges.values().flatten().map(measure_range).sum();
            let longest = self.ranges.values_mut().max_by_key(|ranges| ranges.len());
            let Some(ranges) = longest.filter(|it| it.len() > 1 && self.byte_count > max_bytes)
            else {
                return;
            };
            let join_pair = |pair: &[KeyRange]| KeyRange {
                start: pair[0].start.clone(),
                end: pair[pair.len() - 1].end.clone(),
            };
            *ranges = ranges.chunks(2).map(join_pair).collect();
        }
    }

    /// Returns the ranges of each tree, sorted and disjoint.
    pub(super) fn into_ranges(mut self) -> BTreeMap<TreeId, Vec<KeyRange>> {
        self.ranges.values_mut().for_each(merge_ranges);
        self.ranges
    }
}
