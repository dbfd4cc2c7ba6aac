//! Finds the keys at which two states may differ, at the cost of the changes between them.
//!
//! Every stored row carries the version that wrote it, and a scan skips the runs and blocks that
//! hold only older rows. Two states of different branches are connected through their origins.

use std::collections::{BTreeSet, VecDeque};

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result, Snapshot};
use zograph_graph::{Direction, TableId, limits::MAX_ROW_BYTES};
use zograph_store::boxed_future;
use zograph_table::{
    Entry, KeyRange, Layer, MAX_BATCH_BYTES, ScanOptions, Scanner, TreeId, count_batch_rows,
};

use super::{
    lineage::{DIVERGENCE_TREE, encode_divergence_key},
    state::State,
    working_set::reserve_batch,
};
use crate::Database;

/// The longest chain of origins that is followed. Past it, states are compared by their layers.
const MAX_ORIGIN_DEPTH: usize = 64;

const MAX_UNMEASURED_KEY_COUNT: usize = MAX_BATCH_BYTES / MAX_ROW_BYTES;

/// The memory of a row of a batch in one state, besides its bytes: its key, and the vectors that
/// hold both.
const ROW_OVERHEAD_BYTES: usize = 160;
const RESERVATION_STEP_BYTES: usize = 256 << 10;

fn create_range(after: Option<&[u8]>) -> KeyRange {
    after.map_or_else(KeyRange::all, |key| KeyRange::all().after(key))
}

impl State {
    /// Identifies a range of versions within which row versions tell what changed.
    pub(super) fn get_segment(&self) -> (&str, u64) {
        let origin = self.lineage.origin.as_ref();
        (&self.revision.branch, origin.map_or(0, |origin| origin.adopted_version))
    }
}

/// The way from one state to another.
pub(super) struct ChangePath {
    /// Each end, followed by its origins, up to two states of one segment if there are such.
    chains: [Vec<State>; 2],
    /// The only tables that have candidates, if not all do.
    pub(super) tables: Option<BTreeSet<TableId>>,
}

impl Database {
    #[boxed_future]
    pub(super) async fn find_change_path(&self, old: &State, new: &State) -> Result<ChangePath> {
        let mut chains = [vec![old.clone()], vec![new.clone()]];
        let mut is_open = [true; 2];
        let open_origin = |revision| async move {
            if revision == old.revision {
                Ok(old.clone())
            } else {
                self.open_ancestor(&revision).await
            }
        };
        for side in [1, 0].into_iter().cycle().take(2 * MAX_ORIGIN_DEPTH) {
            let common_segment_depths =
                chains[0].iter().enumerate().find_map(|(old_depth, state)| {
                    let is_same = |other: &State| other.get_segment() == state.get_segment();
                    Some([old_depth, chains[1].iter().position(is_same)?])
                });
            if let Some(depths) = common_segment_depths {
                chains.iter_mut().zip(depths).for_each(|(chain, depth)| chain.truncate(depth + 1));
                break;
            }
            let origin = chains[side].last().and_then(|state| state.lineage.origin.as_ref());
            match origin.filter(|_| is_open[side]) {
                Some(origin) => match open_origin(origin.revision.clone()).await {
                    Ok(state) => {
                        self.check_ancestor(&chains[side][0], &state).await?;
                        chains[side].push(state);
                    }
                    Err(error) if error.code == ErrorCode::VersionExpired => is_open[side] = false,
                    Err(error) => return Err(error),
                },
                None if is_open[1 - side] => is_open[side] = false,
                None => break,
            }
        }
        Ok(ChangePath { chains, tables: None })
    }
}

impl ChangePath {
    pub(super) fn get_ends(&self) -> [&State; 2] {
        self.chains.each_ref().map(|chain| &chain[0])
    }

    pub(super) fn has_table(&self, table: TableId) -> bool {
        self.tables.as_ref().is_none_or(|tables| tables.contains(&table))
    }

    /// Returns a superset of the keys after `after` at which the ends differ in `table`.
    pub(super) fn scan_candidates(&self, table: TableId, after: Option<&[u8]>) -> KeyScanner {
        if !self.has_table(table) {
            return KeyScanner::default();
        }
        let range = create_range(after);
        self.scan_by_version(table, &range).unwrap_or_else(|| self.scan_by_layer(table, &range))
    }

    /// Lists states, each with a version, such that the ends differ in `table` only by what those
    /// have written after that version, and by their [`DIVERGENCE_TREE`] if that version is their
    /// origin's. Returns `None` if the ends are not connected through states that have the table.
    pub(super) fn list_segments(&self, table: TableId) -> Option<Vec<(&State, u64)>> {
        let (old, new) = (self.chains[0].last()?, self.chains[1].last()?);
        let [table, new_id] = self.get_ends().map(|state| state.get_stored_id(table));
        let mut schemas = self.chains.iter().flatten().map(State::get_stored_schema);
        let has_table = table == new_id && schemas.all(|it| it.find_table_by_id(table).is_some());
        if !has_table || old.get_segment() != new.get_segment() {
            return None;
        }
        let mut segments = Vec::new();
        for state in self.chains.iter().flat_map(|chain| &chain[..chain.len() - 1]) {
            let origin = state.lineage.origin.as_ref().filter(|it| it.tables.contains(&table))?;
            segments.push((state, origin.adopted_version));
        }
        let (older, newer) =
            if old.revision.version < new.revision.version { (old, new) } else { (new, old) };
        segments.push((newer, older.revision.version));
        Some(segments)
    }

    /// Returns `None` if row versions do not reveal every change.
    fn scan_by_version(&self, table: TableId, range: &KeyRange) -> Option<KeyScanner> {
        let (segments, mut keys) = (self.list_segments(table)?, KeyScanner::default());
        let table = self.get_ends()[0].get_stored_id(table);
        for (index, (state, version)) in segments.iter().enumerate() {
            keys.add_changes(
                &state.snapshot,
                table.get_tree(Direction::Outgoing),
                range,
                *version,
            )?;
            // The last segment has no origin between the ends.
            if index + 1 < segments.len() {
                let prefix = encode_divergence_key(table, &[]);
                let start = encode_divergence_key(table, &range.start);
                let range = KeyRange { start, ..KeyRange::with_prefix(&prefix) };
                let scanner = state.snapshot.scan(DIVERGENCE_TREE, range, ScanOptions::default());
                keys.add_scanner(scanner, prefix.len());
            }
        }
        Some(keys)
    }

    /// Compares the layers above the runs that both ends share.
    fn scan_by_layer(&self, table: TableId, range: &KeyRange) -> KeyScanner {
        let snapshots = self.get_ends().map(|state| &state.snapshot);
        let [old, new] = self.get_ends().map(|state| {
            state.snapshot.get_layers(state.get_stored_id(table).get_tree(Direction::Outgoing))
        });
        let is_shared = |pair: &(&Layer, &Layer)| matches!(pair, (Layer::Run(old), Layer::Run(new)) if old.id() == new.id());
        let shared_count = old.iter().rev().zip(new.iter().rev()).take_while(is_shared).count();
        let mut keys = KeyScanner { skips_equal_entries: true, ..KeyScanner::default() };
        for (snapshot, layers) in snapshots.into_iter().zip([old, new]) {
            let layers = &layers[..layers.len() - shared_count];
            let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
            let scanner =
                snapshot.tables().scan(layers, range.clone(), snapshot.version(), options);
            keys.add_scanner(scanner, 0);
        }
        keys
    }
}

/// Divides the sorted `keys` into batches by the size of their rows in `tables`, defaults included.
pub(super) async fn split_keys<'a>(
    keys: &'a [Bytes],
    tables: &[(&State, TableId)],
) -> Result<Vec<&'a [Bytes]>> {
    Ok(measure_batches(keys, tables).await?.into_iter().map(|(keys, _)| keys).collect())
}

/// Like [`split_keys`], with the estimated size of each batch in one table.
pub(super) async fn measure_batches<'a>(
    keys: &'a [Bytes],
    tables: &[(&State, TableId)],
) -> Result<Vec<(&'a [Bytes], usize)>> {
    let mut estimates = Vec::with_capacity(tables.len());
    // So few rows fit a batch at any size.
    for (state, id) in tables.iter().filter(|_| keys.len() > MAX_UNMEASURED_KEY_COUNT) {
        let (snapshot, tree) = state.locate_rows(*id);
        estimates.push(snapshot.estimate_row_bytes(tree, keys));
    }
    let estimates = futures::future::try_join_all(estimates).await?;
    let schemas = tables.iter().filter_map(|(state, id)| state.find_table(*id));
    let default_bytes = schemas.map(|table| table.estimate_default_bytes()).max().unwrap_or(0);
    let get_size =
        |index: usize| estimates.iter().map(|it| it[index]).fold(default_bytes, usize::max);
    let (mut batches, mut start) = (Vec::new(), 0);
    while let length @ 1.. = count_batch_rows((start..keys.len()).map(get_size)) {
        batches.push((&keys[start..start + length], (start..start + length).map(get_size).sum()));
        start += length;
    }
    Ok(batches)
}

struct KeySource {
    scanner: Scanner,
    prefix_length: usize,
    /// The next entry, without its key prefix.
    head: Option<Entry>,
    is_finished: bool,
}

impl KeySource {
    async fn fill_head(&mut self) -> Result<()> {
        if self.head.is_none() && !self.is_finished {
            let entry = self.scanner.next().await?;
            self.is_finished = entry.is_none();
            self.head =
                entry.map(|entry| Entry { key: entry.key.slice(self.prefix_length..), ..entry });
        }
        Ok(())
    }
}

/// The sorted union of the keys of several scans.
#[derive(Default)]
pub(super) struct KeyScanner {
    sources: Vec<KeySource>,
    /// Sorted keys that are returned in place of any scan's.
    listed_keys: std::vec::IntoIter<Bytes>,
    /// Omits the keys that all scans have with one value.
    skips_equal_entries: bool,
    is_started: bool,
    /// The later parts of a page whose rows are too large to be read at once.
    split_pages: VecDeque<KeyPage>,
}

/// The keys of one step of a [`KeyScanner`].
pub(super) struct KeyPage {
    /// May be empty.
    pub(super) keys: Vec<Bytes>,
    /// The last key that was examined.
    pub(super) last_key: Bytes,
    pub(super) examined_count: usize,
    /// The estimated size of the rows of a batch; 0 for a page.
    pub(super) row_bytes: usize,
}

impl KeyScanner {
    /// Returns the union of `scanners`.
    pub(super) fn unite(scanners: impl IntoIterator<Item = Self>) -> Self {
        let mut scanners: Vec<_> = scanners.into_iter().collect();
        scanners.retain(|keys| !keys.sources.is_empty() || keys.listed_keys.len() > 0);
        if scanners.len() == 1 {
            return scanners.remove(0);
        }
        Self {
            sources: scanners.into_iter().flat_map(|keys| keys.sources).collect(),
            ..Self::default()
        }
    }

    /// Returns `keys`, which are sorted.
    pub(super) fn from_keys(keys: impl Iterator<Item = Bytes>) -> Self {
        Self { listed_keys: keys.collect::<Vec<_>>().into_iter(), ..Self::default() }
    }

    /// Returns every key of `table` in `state`.
    pub(super) fn scan_table(state: &State, table: TableId) -> Self {
        let mut keys = Self::default();
        keys.add_table(state, table, None);
        keys
    }

    /// Adds the keys after `after` that `table` has in `state`.
    pub(super) fn add_table(&mut self, state: &State, table: TableId, after: Option<&[u8]>) {
        let (snapshot, tree) = state.locate_rows(table);
        self.add_scanner(snapshot.scan(tree, create_range(after), ScanOptions::default()), 0);
    }

    pub(super) fn add_scanner(&mut self, scanner: Scanner, prefix_length: usize) {
        self.sources.push(KeySource { scanner, prefix_length, head: None, is_finished: false });
    }

    /// Adds the keys written after `version`. Returns `None` if some may have left no entry.
    pub(super) fn add_changes(
        &mut self,
        snapshot: &Snapshot,
        tree: TreeId,
        range: &KeyRange,
        version: u64,
    ) -> Option<()> {
        if snapshot.get_tree_version(tree) > version {
            (snapshot.get_purged_version(tree) <= version).then_some(())?;
            let options = ScanOptions {
                include_tombstones: true,
                changed_after: Some(version),
                ..ScanOptions::default()
            };
            self.add_scanner(snapshot.scan(tree, range.clone(), options), 0);
        }
        Some(())
    }

    /// Like [`Self::read_page`], for a caller that reads the rows of all keys in `tables` at once.
    #[boxed_future]
    pub(super) async fn read_batch(
        &mut self,
        limit: usize,
        tables: &[(&State, TableId)],
    ) -> Result<Option<KeyPage>> {
        if self.split_pages.is_empty()
            && let Some(mut page) = self.read_page(limit).await?
        {
            let mut batches = measure_batches(&page.keys, tables).await?;
            let (last_keys, last_bytes) = batches.pop().unwrap_or_default();
            let skipped_count = page.keys.len() - last_keys.len();
            for (keys, row_bytes) in batches {
                let (examined_count, last_key) = (keys.len(), keys[keys.len() - 1].clone());
                let keys = keys.to_vec();
                self.split_pages.push_back(KeyPage { keys, last_key, examined_count, row_bytes });
            }
            page.keys.drain(..skipped_count);
            page.examined_count -= skipped_count;
            self.split_pages.push_back(KeyPage { row_bytes: last_bytes, ..page });
        }
        let Some(page) = self.split_pages.pop_front() else { return Ok(None) };
        let state_bytes = page.row_bytes + page.keys.len() * ROW_OVERHEAD_BYTES;
        reserve_batch(tables.len() * state_bytes).map(|()| Some(page))
    }

    /// Examines up to `limit` keys. Returns `None` at the end.
    #[boxed_future]
    pub(super) async fn read_page(&mut self, limit: usize) -> Result<Option<KeyPage>> {
        let keys: Vec<_> = self.listed_keys.by_ref().take(limit).collect();
        if let Some(last_key) = keys.last().cloned() {
            return Ok(Some(KeyPage { examined_count: keys.len(), keys, last_key, row_bytes: 0 }));
        }
        if !self.is_started {
            futures::future::try_join_all(self.sources.iter_mut().map(KeySource::fill_head))
                .await?;
            self.is_started = true;
        }
        let (mut keys, mut last_key, mut examined_count) = (Vec::new(), None, 0);
        let mut values = Vec::with_capacity(self.sources.len());
        let (mut byte_count, mut reserved_bytes) = (0, 0);
        while examined_count < limit && byte_count < MAX_BATCH_BYTES {
            for source in &mut self.sources {
                source.fill_head().await?;
            }
            let heads = self.sources.iter().filter_map(|source| source.head.as_ref());
            let Some(key) = heads.map(|entry| &entry.key).min().cloned() else { break };
            values.clear();
            for source in &mut self.sources {
                values
                    .extend(source.head.take_if(|entry| entry.key == key).map(|entry| entry.value));
            }
            byte_count += key.len() + values.iter().flatten().map(Bytes::len).sum::<usize>();
            // The keys share their buffers with small values.
            if byte_count >= reserved_bytes + RESERVATION_STEP_BYTES {
                reserve_batch(byte_count - std::mem::replace(&mut reserved_bytes, byte_count))?;
            }
            let is_equal = values.len() == self.sources.len()
                && values.iter().all(|value| *value == values[0]);
            if !(self.skips_equal_entries && is_equal) {
                keys.push(key.clone());
            }
            last_key = Some(key);
            examined_count += 1;
        }
        Ok(last_key.map(|last_key| KeyPage { keys, last_key, examined_count, row_bytes: 0 }))
    }
}
