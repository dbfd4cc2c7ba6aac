//! Lets a scan skip the tombstones that an earlier scan has passed. See `journal/tombstones.md`.
//!
//! A range that had no row at one version has, at a later one, only the rows written since. A scan
//! with `changed_after` finds those without reading older blocks. This holds whatever checkpoints
//! and merges do to the layers.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::KeyRange;

/// A scan looks for a known range after each series of this many tombstones.
const LOOKUP_INTERVAL: u64 = 32;
/// Fewer tombstones cost less to pass than to skip.
const MIN_TOMBSTONE_COUNT: u64 = 128;
/// A long scan records its progress this often, for others and in case it is cancelled. That is
/// several times in one time slice, so scans that share a thread continue from each other.
const RECORD_INTERVAL: u64 = 1 << 10;
/// The starts that a tree remembers, and that one lookup examines.
const MAX_START_COUNT: usize = 1_024;
const MAX_EXAMINED_START_COUNT: usize = 4;

/// The keys from a start up to `end` have no row at `version`.
#[derive(Clone)]
pub(super) struct EmptyRange {
    pub version: u64,
    /// Exclusive; `None` is unbounded.
    pub end: Option<Bytes>,
}

impl EmptyRange {
    fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }

    fn get_end_order(&self) -> (bool, Option<&Bytes>) {
        (self.end.is_none(), self.end.as_ref())
    }
}

#[derive(Default)]
struct Start {
    /// Newest first. The distances of the versions from the newest grow geometrically.
    ranges: Vec<EmptyRange>,
    last_use: u64,
}

#[derive(Default)]
struct Starts {
    by_key: BTreeMap<Bytes, Start>,
    use_count: u64,
}

/// The ranges of one tree in which scans have found only tombstones. Clones share them.
///
/// All scans that use it must read versions of one history, in which a row that appears has a
/// greater version than every earlier state.
#[derive(Clone, Default)]
pub struct EmptyRanges(Arc<Mutex<Starts>>);

/// Equal for the clones of one [`EmptyRanges`], and only for those.
pub(super) struct HistoryId(Weak<Mutex<Starts>>);

impl PartialEq for HistoryId {
    fn eq(&self, other: &Self) -> bool {
        self.0.ptr_eq(&other.0)
    }
}

impl EmptyRanges {
    pub(super) fn get_history_id(&self) -> HistoryId {
        HistoryId(Arc::downgrade(&self.0))
    }

    /// Returns a range that contains `key`, and was empty at `version` or earlier.
    fn find_range(&self, key: &[u8], version: u64) -> Option<EmptyRange> {
        let Starts { by_key, use_count } = &mut *self.0.lock();
        let starts = by_key.range_mut::<[u8], _>((Bound::Unbounded, Bound::Included(key)));
        let candidates = starts.rev().take(MAX_EXAMINED_START_COUNT).filter_map(|(_, start)| {
            let range = start.ranges.iter().find(|it| it.version <= version && it.ends_after(key));
            Some((range?, &mut start.last_use))
        });
        let (range, last_use) =
            candidates.max_by_key(|(range, _)| (range.version, range.get_end_order()))?;
        *use_count += 1;
        *last_use = *use_count;
        Some(range.clone())
    }

    fn insert_range(&self, start_key: &Bytes, range: EmptyRange) {
        let Starts { by_key, use_count } = &mut *self.0.lock();
        *use_count += 1;
        let start = by_key.entry(start_key.clone()).or_default();
        start.last_use = *use_count;
        let ranges = &mut start.ranges;
        match ranges.binary_search_by(|other| range.version.cmp(&other.version)) {
            Ok(index) if ranges[index].get_end_order() >= range.get_end_order() => {}
            Ok(index) => ranges[index] = range,
            Err(index) => ranges.insert(index, range),
        }
        // A reader that is some versions behind keeps finding a range at most as many before it.
        let mut index = 1;
        while index + 1 < ranges.len() {
            let get_age = |index: usize| ranges[0].version - ranges[index].version + 1;
            if get_age(index + 1) <= 2 * get_age(index - 1) {
                ranges.remove(index);
            } else {
                index += 1;
            }
        }
        if by_key.len() > MAX_START_COUNT {
            let oldest = by_key.iter().min_by_key(|(_, start)| start.last_use);
            oldest.map(|(key, _)| key.clone()).map(|key| by_key.remove(&key));
        }
    }
}

/// Follows the series of consecutive tombstones of one scan.
pub(super) struct TombstoneTracker {
    known_ranges: EmptyRanges,
    version: u64,
    /// The length of the current series; a skipped range counts as a long one.
    tombstone_count: u64,
    /// The key of the series' first lookup. No row lies between it and the scan's position.
    start: Option<Bytes>,
}

impl TombstoneTracker {
    pub(super) fn new(known_ranges: EmptyRanges, version: u64) -> Self {
        Self { known_ranges, version, tombstone_count: 0, start: None }
    }

    /// Counts the tombstone of `key`. Returns a known range that contains it.
    pub(super) fn add_tombstone(&mut self, key: &[u8]) -> Option<EmptyRange> {
        self.tombstone_count += 1;
        if !self.tombstone_count.is_multiple_of(LOOKUP_INTERVAL) {
            return None;
        }
        self.start.get_or_insert_with(|| Bytes::copy_from_slice(key));
        let range = self.known_ranges.find_range(key, self.version);
        if range.is_some() {
            self.tombstone_count += MIN_TOMBSTONE_COUNT;
        } else if self.tombstone_count.is_multiple_of(RECORD_INTERVAL) {
            self.record_series(Some(key));
        }
        range
    }

    /// Returns whether the scan should look for stored blocks of tombstones to skip.
    #[inline]
    pub(super) fn is_block_search_due(&self) -> bool {
        self.is_series_long() && self.tombstone_count.is_multiple_of(MIN_TOMBSTONE_COUNT)
    }

    /// Ends the series before the row at `end`.
    #[inline]
    pub(super) fn end_series(&mut self, end: &[u8]) {
        if self.tombstone_count > 0 {
            self.record_series(Some(end));
            (self.tombstone_count, self.start) = (0, None);
        }
    }

    /// Ends the series at the end of the scan's `range`.
    pub(super) fn end_scan(&mut self, range: &KeyRange) {
        self.record_series(range.end.as_deref());
        self.start = None;
    }

    fn record_series(&self, end: Option<&[u8]>) {
        if let Some(start) = self.start.as_ref().filter(|_| self.is_series_long()) {
            let range = EmptyRange { version: self.version, end: end.map(Bytes::copy_from_slice) };
            self.known_ranges.insert_range(start, range);
        }
    }

    fn is_series_long(&self) -> bool {
        self.tombstone_count >= MIN_TOMBSTONE_COUNT
    }
}
