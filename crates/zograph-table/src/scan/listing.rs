//! Lets a scan of a whole range start from the rows that an earlier one found. See
//! `journal/tombstones.md`.
//!
//! A range that is replaced again and again has far more tombstones than rows, in series too short
//! to skip. Its rows at a later version are those of its *listing*, beneath the layers written since.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::empty_ranges::{EmptyRanges, HistoryId};
use crate::cache::{Cache, Cacheable};
use crate::encoding::measure_common_prefix;
use crate::entry::RowRef;
use crate::format::Block;
use crate::{Entry, KeyRange, TreeId};

/// A range gets a listing if it has this many tombstones, and no more rows than tombstones.
const MIN_TOMBSTONE_COUNT: usize = 64;
const MAX_LISTING_BYTES: usize = 1 << 20;

/// The tree whose layers a scan reads.
pub struct ScannedTree<'a> {
    pub id: TreeId,
    /// Also identifies the history, whose versions the listings of another may reuse.
    pub empty_ranges: &'a EmptyRanges,
    /// Rows deleted up to this version may have left no tombstone.
    pub purged_version: u64,
    /// Replaces the lower layers.
    pub base: Option<BaseRows<'a>>,
}

/// The rows that the lower layers of a tree have in the scanned range.
#[derive(Clone, Copy)]
pub struct BaseRows<'a> {
    /// The number of layers above those.
    pub upper_layer_count: usize,
    /// A listing of this version or a later one reads no lower layer either, and is preferred.
    pub version: u64,
    /// In key order.
    pub rows: &'a [Entry],
}

impl BaseRows<'_> {
    pub(super) fn build_block(&self) -> Arc<Block> {
        let (mut block, mut last_key) = (Block::default(), &[][..]);
        for row in self.rows {
            block.push(row.as_row(), measure_common_prefix(last_key, &row.key));
            last_key = &row.key;
        }
        Arc::new(block)
    }
}

/// The rows of `range` at `version`.
pub(crate) struct Listing {
    history: HistoryId,
    range: KeyRange,
    pub(super) version: u64,
    pub(super) rows: Arc<Block>,
}

impl Cacheable for Listing {
    fn get_memory_bytes(&self) -> usize {
        self.rows.get_byte_count() + 2 * self.range.start.len()
    }
}

impl ScannedTree<'_> {
    fn hash_range(&self, range: &KeyRange) -> u64 {
        xxh3_64_with_seed(&range.start, self.id.0)
    }

    /// Returns the listing of `range`, unless a deletion since may have left no tombstone.
    pub(super) fn find_listing(&self, cache: &Cache, range: &KeyRange) -> Option<Arc<Listing>> {
        cache.get_listing(self.hash_range(range)).filter(|listing| {
            listing.history == self.empty_ranges.get_history_id()
                && listing.range == *range
                && listing.version >= self.purged_version
        })
    }
}

/// Collects the rows that a scan passes.
pub(super) struct ListingRecorder {
    history: HistoryId,
    range_hash: u64,
    rows: Block,
    last_key: Vec<u8>,
    /// Saturated if the scan leaves tombstones out.
    tombstone_count: usize,
}

impl ListingRecorder {
    pub(super) fn new(tree: &ScannedTree<'_>, range: &KeyRange) -> Self {
        let (history, range_hash) = (tree.empty_ranges.get_history_id(), tree.hash_range(range));
        let (rows, last_key, tombstone_count) = Default::default();
        Self { history, range_hash, rows, last_key, tombstone_count }
    }

    pub(super) fn record_skip(&mut self) {
        self.tombstone_count = usize::MAX;
    }

    /// Returns false if the rows exceed the size of a listing.
    pub(super) fn add_row(&mut self, row: RowRef<'_>) -> bool {
        let Some(value) = row.value else {
            self.tombstone_count = self.tombstone_count.saturating_add(1);
            return true;
        };
        if self.rows.get_byte_count() + row.key.len() + value.len() > MAX_LISTING_BYTES {
            return false;
        }
        let shared_length = measure_common_prefix(&self.last_key, row.key);
        self.rows.push(row, shared_length);
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(&row.key[shared_length..]);
        true
    }

    /// Caches the rows, which are all those of `range` at `version`, if that saves a later scan time.
    pub(super) fn finish(self, cache: &Cache, range: KeyRange, version: u64) {
        if self.tombstone_count >= MIN_TOMBSTONE_COUNT.max(self.rows.keys.len()) {
            // The clone drops the spare capacity, which the cache would not account for.
            let (history, rows) = (self.history, Arc::new(self.rows.clone()));
            cache.insert_listing(self.range_hash, Listing { history, range, version, rows });
        }
    }
}
