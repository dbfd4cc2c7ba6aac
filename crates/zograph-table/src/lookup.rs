//! Point lookups.

use std::pin::{Pin, pin};
use std::slice;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use futures::future::try_join_all;
use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};

use crate::cache::MAX_CACHED_ROW_BYTES;
use crate::entry::RowRef;
use crate::format::{BloomFilter, hash_key};
use crate::{Cell, Layer, Result, Run, TableStore};

/// A filter is loaded only if the cache can hold this many of its size.
const MIN_CACHED_FILTER_COUNT: u64 = 8;

/// The probable result of a lookup. It decides only what a cache miss loads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expectation {
    /// The lookup loads the key's block, and never waits for a filter.
    Present,
    /// The lookup loads the filter first. Filters are about 20 times smaller than their blocks.
    Absent,
}

/// The lookup of one key in the layers of a tree.
struct Search<'a> {
    key: &'a [u8],
    hash: u64,
    max_version: u64,
    expectation: Expectation,
    /// Whether the filter of the layer whose lookup was started last has matched the key.
    has_filter_match: AtomicBool,
}

impl TableStore {
    /// The entry of `key` in the first of `layers` that has one, tombstones included.
    /// `max_version` limits memory layers only.
    ///
    /// Completes on its first poll when everything that it needs is cached. Otherwise it reads
    /// all candidate runs concurrently, and the loads continue if the future is dropped.
    pub fn get(
        &self,
        layers: &[Layer],
        key: &[u8],
        max_version: u64,
    ) -> impl Future<Output = Result<Option<Cell>>> {
        self.get_with_expectation(layers, key, max_version, Expectation::Present)
    }

    /// Like [`get`](Self::get), which expects the key to be present.
    pub async fn get_with_expectation(
        &self,
        layers: &[Layer],
        key: &[u8],
        max_version: u64,
        expectation: Expectation,
    ) -> Result<Option<Cell>> {
        let has_filter_match = AtomicBool::new(false);
        let search =
            Search { key, hash: hash_key(key), max_version, expectation, has_filter_match };
        let mut layers = layers.iter();
        while let Some(layer) = layers.next() {
            let mut lookup = pin!(self.get_in_layer(layer, &search));
            let cell = match lookup.as_mut().now_or_never() {
                Some(result) => result?,
                None => self.get_concurrently(lookup, &mut layers, &search).await?,
            };
            if cell.is_some() {
                return Ok(cell);
            }
        }
        Ok(None)
    }

    /// Estimates what [`get`](Self::get) returns for each of the sorted `keys`, from indexes alone:
    /// the mean row of its block. That is exact for a large row, which has a block of its own.
    pub async fn estimate_row_bytes(
        &self,
        layers: &[Layer],
        keys: &[impl AsRef<[u8]> + Sync],
        max_version: u64,
    ) -> Result<Vec<usize>> {
        let estimate_layer = |index: usize| async move {
            match &layers[index] {
                Layer::Run(run) => self.estimate_in_run(run, keys).await,
                Layer::Memory(memtable) => {
                    let values =
                        keys.iter().map(|key| memtable.get(key.as_ref(), max_version)?.value);
                    Ok(values.map(|value| value.map_or(0, |value| value.len())).collect())
                }
            }
        };
        let mut sizes = vec![0; keys.len()];
        for layer_sizes in try_join_all((0..layers.len()).map(estimate_layer)).await? {
            sizes.iter_mut().zip(layer_sizes).for_each(|(size, other)| *size = other.max(*size));
        }
        Ok(sizes)
    }

    async fn estimate_in_run(
        &self,
        run: &Run,
        keys: &[impl AsRef<[u8]> + Sync],
    ) -> Result<Vec<usize>> {
        if !keys.iter().any(|key| run.may_contain(key.as_ref())) {
            return Ok(Vec::new());
        }
        let manifest = self.load_manifest(run).await?;
        let (mut fragments, mut start) = (Vec::new(), 0);
        while start < keys.len() {
            let entry_index = manifest.find_entry(keys[start].as_ref()).unwrap_or(0);
            let end = manifest.entries.get(entry_index + 1).map_or(keys.len(), |next| {
                start
                    + keys[start..].partition_point(|key| key.as_ref() < &next.first_key[..]).max(1)
            });
            fragments.push((end, self.load_index(&manifest.entries[entry_index].fragment)));
            start = end;
        }
        let (mut sizes, mut last_key) = (Vec::with_capacity(keys.len()), Vec::new());
        for (end, index) in fragments {
            let index = index.await?;
            while let [first_key, later_keys @ ..] = &keys[sizes.len()..end]
                && let block_index = index.block_keys.count_keys_below(first_key.as_ref())
                && let Some(block) = index.blocks.get(block_index)
            {
                index.block_keys.read_key(block_index, &mut last_key);
                let key_count = 1 + later_keys.partition_point(|key| key.as_ref() <= &last_key[..]);
                let row_bytes = block.memory_bytes / block.row_count.max(1);
                sizes.resize(sizes.len() + key_count, row_bytes as usize);
            }
            sizes.resize(end, 0);
        }
        Ok(sizes)
    }

    /// Continues the `pending` lookup together with those in the `layers` below it, down to the first
    /// whose filter matches. That one has the key in 999 of 1,000 cases.
    async fn get_concurrently(
        &self,
        pending: Pin<&mut (dyn Future<Output = Result<Option<Cell>>> + Send + '_)>,
        layers: &mut slice::Iter<'_, Layer>,
        search: &Search<'_>,
    ) -> Result<Option<Cell>> {
        let mut lookups = FuturesOrdered::new();
        lookups.push_back(pending.left_future().right_future());
        while !search.has_filter_match.load(Relaxed)
            && let Some(layer) = layers.next()
        {
            let mut lookup = Box::pin(self.get_in_layer(layer, search));
            match (&mut lookup).now_or_never() {
                Some(Ok(None)) => {}
                Some(result) => {
                    // The layers below a cached entry cannot win, so they are not read.
                    lookups.push_back(std::future::ready(result).left_future());
                    break;
                }
                None => lookups.push_back(lookup.right_future().right_future()),
            }
        }
        while let Some(cell) = lookups.try_next().await? {
            if cell.is_some() {
                return Ok(cell);
            }
        }
        Ok(None)
    }

    async fn get_in_layer(&self, layer: &Layer, search: &Search<'_>) -> Result<Option<Cell>> {
        search.has_filter_match.store(false, Relaxed);
        match layer {
            Layer::Memory(memtable) => Ok(memtable.get(search.key, search.max_version)),
            Layer::Run(run) if run.may_contain(search.key) => self.get_in_run(run, search).await,
            Layer::Run(_) => Ok(None),
        }
    }

    async fn get_in_run(&self, run: &Run, search: &Search<'_>) -> Result<Option<Cell>> {
        let (cache, &Search { key, hash, .. }) = (&self.0.cache, search);
        if let Some(cell) = cache.get_row(run.id(), key, hash) {
            return Ok(cell);
        }
        let manifest = self.load_manifest(run).await?;
        let Some(entry) = manifest.find_entry(key).map(|index| &manifest.entries[index]) else {
            return Ok(None);
        };
        let file = entry.fragment.file;
        let index = self.load_index(&entry.fragment).await?;
        let Some(filter_extent) = index.filters.get(index.filter_keys.count_keys_below(key)) else {
            return Ok(None);
        };
        let mut filter = cache.get::<BloomFilter>(file, filter_extent);
        let can_cache_filter =
            filter_extent.length <= cache.get_extent_capacity() / MIN_CACHED_FILTER_COUNT;
        if filter.is_none() && can_cache_filter && search.expectation == Expectation::Absent {
            filter = Some(self.load_filter(&entry.fragment, &index, *filter_extent).await?);
        }
        if filter.as_ref().is_some_and(|it| !it.may_contain(hash)) || key < &index.first_key[..] {
            return Ok(None);
        }
        let Some(handle) = index.blocks.get(index.block_keys.count_keys_below(key)) else {
            return Ok(None);
        };
        search.has_filter_match.store(filter.is_some(), Relaxed);
        // The row cache replaces an excerpt, since it is denser and is searched first.
        let (load, excerpt_key) = self.load_row(run, &entry.fragment, &index, handle, key);
        let block = load.await?;
        let Ok(row_index) = block.keys.search(key) else {
            if let Some(excerpt_key) = &excerpt_key {
                cache.insert_absent_key(run.id(), key, hash);
                cache.remove(excerpt_key);
            }
            // Other lookups load a filter once an absent key shows its use, so the
            // filters of runs that hold nearly every requested key take no cache space.
            if filter.is_none()
                && can_cache_filter
                && self
                    .find_shared_cache()
                    .is_none_or(|it| it.admit_filter(run, file, filter_extent))
            {
                self.load_filter(&entry.fragment, &index, *filter_extent);
            }
            return Ok(None);
        };
        let version = run.0.version.or(entry.version).unwrap_or(block.get_version(row_index));
        let row = RowRef { key, value: block.get_value(row_index), version };
        if key.len() + row.value.map_or(0, <[u8]>::len) > MAX_CACHED_ROW_BYTES {
            let value = row.value.map(|value| self.0.memory.copy_value(value)).transpose()?;
            return Ok(Some(Cell { value, version }));
        }
        let cell = cache.insert_row(run.id(), hash, row);
        excerpt_key.inspect(|key| cache.remove(key));
        Ok(Some(cell))
    }
}
