//! Records in one contiguous allocation, and their in-memory sort.

use std::ops::Range;

use zograph_table::encoding::measure_common_prefix;

/// Groups up to this length fit the L2 cache, and are read into it before they are sorted.
const PREFETCH_LENGTH: usize = 2_048;
const MIN_PREFETCH_LENGTH: usize = 64;
/// Slices up to this length are sorted by comparing keys.
const COMPARISON_SORT_LENGTH: usize = 12;
/// Key bytes in a sort word. The eighth byte holds the remaining key length.
const WORD_KEY_BYTES: usize = 7;

/// One key with its value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Record<'a> {
    pub(crate) key: &'a [u8],
    /// `None` deletes the key.
    pub(crate) value: Option<&'a [u8]>,
    /// The position in the input. Orders records with equal keys.
    pub(crate) origin: u64,
}

impl Record<'_> {
    /// Returns the size of the key and the value.
    pub(crate) fn count_bytes(&self) -> usize {
        self.key.len() + self.value.map_or(0, <[u8]>::len)
    }
}

/// The location of a record in `RecordBuffer::bytes`.
#[derive(Clone, Copy)]
struct Slot {
    offset: usize,
    key_length: u32,
    value_length: Option<u32>,
    origin: u64,
}

/// A list of records.
#[derive(Default)]
pub(crate) struct RecordBuffer {
    bytes: Vec<u8>,
    slots: Vec<Slot>,
}

impl RecordBuffer {
    /// Allocates room for a total of `byte_count` bytes, so that growth copies nothing.
    pub(crate) fn reserve(&mut self, byte_count: usize) {
        self.bytes.reserve_exact(byte_count.saturating_sub(self.bytes.len()));
    }

    /// Appends a copy of `record`. The row size limit keeps its lengths within 32 bits.
    pub(crate) fn push(&mut self, record: Record<'_>) {
        self.slots.push(Slot {
            offset: self.bytes.len(),
            key_length: record.key.len() as u32,
            value_length: record.value.map(|value| value.len() as u32),
            origin: record.origin,
        });
        self.bytes.extend_from_slice(record.key);
        self.bytes.extend_from_slice(record.value.unwrap_or_default());
    }

    /// Removes the last record.
    pub(crate) fn pop(&mut self) {
        if let Some(slot) = self.slots.pop() {
            self.bytes.truncate(slot.offset);
        }
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.slots.clear();
    }

    pub(crate) fn len(&self) -> usize {
        self.slots.len()
    }

    /// Returns the memory that the records occupy.
    pub(crate) fn get_byte_count(&self) -> usize {
        self.bytes.len() + self.slots.len() * size_of::<Slot>()
    }

    pub(crate) fn get(&self, index: usize) -> Record<'_> {
        let slot = self.slots[index];
        let (key, rest) = self.bytes[slot.offset..].split_at(slot.key_length as usize);
        let value = slot.value_length.map(|length| &rest[..length as usize]);
        Record { key, value, origin: slot.origin }
    }

    pub(crate) fn last(&self) -> Option<Record<'_>> {
        self.len().checked_sub(1).map(|index| self.get(index))
    }

    /// Returns the records from index `start` on, in insertion order.
    pub(crate) fn iterate_from(&self, start: usize) -> impl Iterator<Item = Record<'_>> {
        (start..self.len()).map(|index| self.get(index))
    }

    /// Passes the records to `visit`, ordered by key, then by origin.
    ///
    /// Keys of a code graph share most of their bytes, which a comparison sort would read about 16
    /// times each. This most-significant-word radix sort skips the prefix common to a group, sorts
    /// the group by the next word as integers, and repeats inside each run of equal words. It goes
    /// depth first, so a record is visited while it is still in the cache.
    pub(crate) fn visit_sorted<E>(
        &self,
        mut visit: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let mut order: Vec<(u64, usize)> = (0..self.len()).map(|index| (0, index)).collect();
        // Each group has a range of `order`, and the length of a prefix that its keys share.
        let mut pending_groups = vec![(0..order.len(), 0)];
        let mut prefetched_count = 0;
        while let Some((range, depth)) = pending_groups.pop() {
            if range.end > prefetched_count && range.len() <= PREFETCH_LENGTH {
                let end = order.len().min(range.end.max(range.start + MIN_PREFETCH_LENGTH));
                self.prefetch_records(&order[range.start.max(prefetched_count)..end]);
                prefetched_count = end;
            }
            let group = &mut order[range.clone()];
            let is_small = group.len() <= COMPARISON_SORT_LENGTH;
            if is_small || !self.split_group(group, range.end, depth, &mut pending_groups) {
                group.sort_unstable_by_key(|&(_, index)| {
                    (self.get_key_suffix(index, depth), self.slots[index].origin)
                });
                group.iter().try_for_each(|&(_, index)| visit(self.get(index)))?;
            }
        }
        Ok(())
    }

    /// Sorts `group`, which ends at index `end`, by its first differing word, and pushes its
    /// subgroups, the smallest keys last. Returns false if all keys are equal.
    fn split_group(
        &self,
        group: &mut [(u64, usize)],
        mut end: usize,
        depth: usize,
        pending_groups: &mut Vec<(Range<usize>, usize)>,
    ) -> bool {
        let depth = depth + self.measure_group_prefix(group, depth);
        for (word, index) in group.iter_mut() {
            *word = read_sort_word(self.get_key_suffix(*index, depth));
        }
        group.sort_unstable_by_key(|&(word, _)| word);
        if group[0].0 == group[group.len() - 1].0 {
            return false;
        }
        for tied in group.chunk_by(|left, right| left.0 == right.0).rev() {
            let word_length = WORD_KEY_BYTES.min((tied[0].0 & 0xff) as usize);
            pending_groups.push((end - tied.len()..end, depth + word_length));
            end -= tied.len();
        }
        true
    }

    /// Reads one byte of the first cache lines of each record. These loads are independent, so
    /// their cache misses overlap; the sort's own loads would each wait for memory in turn.
    fn prefetch_records(&self, group: &[(u64, usize)]) {
        let mut checksum = 0;
        for &(_, index) in group {
            let offset = self.slots[index].offset;
            for distance in [0, 64, 128, 192] {
                checksum ^= self.bytes.get(offset + distance).copied().unwrap_or(0);
            }
        }
        std::hint::black_box(checksum);
    }

    fn get_key_suffix(&self, index: usize, depth: usize) -> &[u8] {
        let slot = &self.slots[index];
        &self.bytes[slot.offset + depth..slot.offset + slot.key_length as usize]
    }

    /// Returns the number of bytes after `depth` that all keys of `group` share.
    fn measure_group_prefix(&self, group: &[(u64, usize)], depth: usize) -> usize {
        let mut prefix = self.get_key_suffix(group[0].1, depth);
        for &(_, index) in &group[1..] {
            prefix = &prefix[..measure_common_prefix(prefix, self.get_key_suffix(index, depth))];
            if prefix.is_empty() {
                break;
            }
        }
        prefix.len()
    }
}

/// Returns an integer that orders like `suffix`, up to its first [`WORD_KEY_BYTES`] bytes.
fn read_sort_word(suffix: &[u8]) -> u64 {
    let mut word = suffix.first_chunk::<8>().copied().unwrap_or_else(|| {
        let mut padded = [0; 8];
        padded[..suffix.len()].copy_from_slice(suffix);
        padded
    });
    word[WORD_KEY_BYTES] = suffix.len().min(WORD_KEY_BYTES + 1) as u8;
    u64::from_be_bytes(word)
}
