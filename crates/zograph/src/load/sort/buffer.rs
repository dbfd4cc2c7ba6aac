//! Records in one contiguous allocation, and their in-memory sort.

use std::ops::Range;

use zograph_table::encoding::measure_common_prefix;

/// Groups up to this length fit the L2 cache, and are read into it before they are sorted.
const PREFETCH_LENGTH: usize = 2_048;
const MIN_PREFETCH_LENGTH: usize = 64;
const CACHE_LINE_BYTES: usize = 64;
/// Slices up to this length are sorted by comparing keys.
const COMPARISON_SORT_LENGTH: usize = 12;
/// Before each key: its length, one more than the length of the value or else 0, and the origin.
const HEADER_BYTES: usize = 16;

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

/// A sort word, and the offset of a record in `RecordBuffer::bytes`.
type Entry = (SortWord, usize);

/// A list of records.
#[derive(Default)]
pub(crate) struct RecordBuffer {
    /// Each header is beside its key, so that a short record costs one cache miss.
    bytes: Vec<u8>,
    entries: Vec<Entry>,
}

impl RecordBuffer {
    /// Allocates room for a total of `byte_count` bytes, so that growth copies nothing.
    pub(crate) fn reserve(&mut self, byte_count: usize) {
        self.bytes.reserve_exact(byte_count.saturating_sub(self.bytes.len()));
    }

    /// Appends a copy of `record`. The row size limit keeps its lengths within 32 bits.
    #[inline]
    pub(crate) fn push(&mut self, Record { key, value, origin }: Record<'_>) {
        self.entries.push((SortWord::default(), self.bytes.len()));
        let value_field = value.map_or(0, |value| value.len() as u128 + 1);
        let header = key.len() as u128 | value_field << 32 | u128::from(origin) << 64;
        self.bytes.extend_from_slice(&header.to_le_bytes());
        self.bytes.extend_from_slice(key);
        if let Some(value) = value.filter(|value| !value.is_empty()) {
            self.bytes.extend_from_slice(value);
        }
    }

    /// Removes the last record.
    pub(crate) fn pop(&mut self) {
        if let Some((_, offset)) = self.entries.pop() {
            self.bytes.truncate(offset);
        }
    }

    pub(crate) fn clear(&mut self) {
        self.bytes.clear();
        self.entries.clear();
    }

    pub(crate) fn len(&self) -> usize {
        self.entries.len()
    }

    /// Returns the memory that the records occupy.
    #[inline]
    pub(crate) fn get_byte_count(&self) -> usize {
        self.bytes.len() + self.entries.len() * size_of::<Entry>()
    }

    #[inline]
    pub(crate) fn last(&self) -> Option<Record<'_>> {
        self.entries.last().map(|entry| read_record(&self.bytes, entry))
    }

    /// Returns the records from index `start` on, in insertion order.
    pub(crate) fn iterate_from(&self, start: usize) -> impl Iterator<Item = Record<'_>> {
        self.entries[start..].iter().map(|entry| read_record(&self.bytes, entry))
    }

    /// Passes the records to `visit`, ordered by key, then by origin, and removes them.
    ///
    /// Keys of a code graph share most of their bytes, which a comparison sort would read about 16
    /// times each. This radix sort orders a group by [`SortWord`]s, and repeats inside each run of
    /// equal words. It goes depth first, so a record is visited while it is still in the cache.
    pub(crate) fn drain_sorted<E>(
        &mut self,
        visit: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let result = visit_sorted(&self.bytes, &mut self.entries, visit);
        self.clear();
        result
    }
}

#[inline]
fn read_record<'a>(bytes: &'a [u8], &(_, offset): &Entry) -> Record<'a> {
    let (header, content) = bytes[offset..].split_at(HEADER_BYTES);
    let header = header.first_chunk().map_or(0, |&header| u128::from_le_bytes(header));
    let (key, rest) = content.split_at(header as u32 as usize);
    let value = ((header >> 32) as u32 as usize).checked_sub(1).map(|length| &rest[..length]);
    Record { key, value, origin: (header >> 64) as u64 }
}

fn visit_sorted<E>(
    bytes: &[u8],
    entries: &mut [Entry],
    mut visit: impl FnMut(Record<'_>) -> Result<(), E>,
) -> Result<(), E> {
    let record_bytes = bytes.len() / entries.len().max(1);
    // Each group has a range of `entries`, and the length of a prefix that its keys share.
    let mut pending_groups = vec![(0..entries.len(), 0)];
    let mut prefetched_count = 0;
    while let Some((range, depth)) = pending_groups.pop() {
        if range.end > prefetched_count && range.len() <= PREFETCH_LENGTH {
            let end = entries.len().min(range.end.max(range.start + MIN_PREFETCH_LENGTH));
            let group = &entries[range.start.max(prefetched_count)..end];
            prefetch_bytes(bytes, group, record_bytes);
            prefetched_count = end;
        }
        let group = &mut entries[range.clone()];
        let is_small = group.len() <= COMPARISON_SORT_LENGTH;
        if is_small || !split_group(bytes, group, range.end, depth, &mut pending_groups) {
            group.sort_unstable_by_key(|entry| {
                let record = read_record(bytes, entry);
                (&record.key[depth..], record.origin)
            });
            group.iter().try_for_each(|entry| visit(read_record(bytes, entry)))?;
        }
    }
    Ok(())
}

/// Sorts `group`, which ends at index `end`, by its words, and pushes its subgroups, the smallest
/// keys last. Returns false if all words are equal.
fn split_group(
    bytes: &[u8],
    group: &mut [Entry],
    mut end: usize,
    depth: usize,
    pending_groups: &mut Vec<(Range<usize>, usize)>,
) -> bool {
    let pivot = &read_record(bytes, &group[group.len() / 2]).key[depth..];
    let is_cached = group.len() <= PREFETCH_LENGTH;
    for entries in group.chunks_mut(MIN_PREFETCH_LENGTH) {
        if !is_cached {
            prefetch_bytes(
                bytes,
                entries,
                HEADER_BYTES + depth + pivot.len().min(CACHE_LINE_BYTES / 2),
            );
        }
        for entry in entries {
            entry.0 = SortWord::new(&read_record(bytes, entry).key[depth..], pivot);
        }
    }
    group.sort_unstable_by_key(|&(word, _)| word);
    if group[0].0 == group[group.len() - 1].0 {
        return false;
    }
    for tied in group.chunk_by(|left, right| left.0 == right.0).rev() {
        pending_groups.push((end - tied.len()..end, depth + tied[0].0.get_covered_length()));
        end -= tied.len();
    }
    true
}

/// Reads one byte of each cache line of the first `byte_count` of each record. These loads are independent, so
/// their cache misses overlap; the sort's own loads would each wait for memory in turn.
#[inline]
fn prefetch_bytes(bytes: &[u8], entries: &[Entry], byte_count: usize) {
    let (byte_count, mut checksum) = (byte_count.min(4 * CACHE_LINE_BYTES), 0);
    for distance in (0..byte_count).step_by(CACHE_LINE_BYTES).chain(byte_count.checked_sub(1)) {
        for &(_, offset) in entries {
            checksum ^= bytes.get(offset + distance).copied().unwrap_or(0);
        }
    }
    std::hint::black_box(checksum);
}

/// Orders keys by where and in which direction they differ from a pivot, and then by the following
/// bytes. So one pass both skips what keys share and tells them apart.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct SortWord(u64);

impl SortWord {
    /// They follow a rank of 2 bytes, and precede their own number.
    const KEY_BYTES: usize = 5;
    const MAX_SHARED_LENGTH: usize = i16::MAX as usize;

    #[inline]
    fn new(key: &[u8], pivot: &[u8]) -> Self {
        let length = measure_common_prefix(key, pivot).min(Self::MAX_SHARED_LENGTH);
        let is_above = key.get(length) > pivot.get(length);
        let rank = if is_above { 2 * Self::MAX_SHARED_LENGTH - length } else { length };
        let suffix = &key[length..];
        let word = suffix.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|offset| suffix.get(offset).copied().unwrap_or(0))
        });
        let key_bytes = u64::from_be_bytes(word) >> (64 - 8 * Self::KEY_BYTES);
        Self((rank as u64) << 48 | key_bytes << 8 | suffix.len().min(Self::KEY_BYTES) as u64)
    }

    /// Returns the length of a prefix that all keys with this word share.
    fn get_covered_length(self) -> usize {
        let rank = (self.0 >> 48) as usize;
        rank.min(2 * Self::MAX_SHARED_LENGTH - rank) + (self.0 & 0xff) as usize
    }
}
