//! Point lookups.

use futures::stream::FuturesOrdered;
use futures::{FutureExt, TryStreamExt};

use crate::entry::RowRef;
use crate::format::{BloomFilter, hash_key};
use crate::{Cell, Layer, Result, Run, TableStore};

/// A filter is loaded only if the cache can hold this many of its size.
const MIN_CACHED_FILTER_COUNT: u64 = 8;

impl TableStore {
    /// The entry of `key` in the first of `layers` that has one, tombstones included.
    /// `max_version` limits memory layers only.
    ///
    /// Completes on its first poll when everything that it needs is cached. Otherwise it reads
    /// all candidate runs concurrently, and the loads continue if the future is dropped.
    pub async fn get(
        &self,
        layers: &[Layer],
        key: &[u8],
        max_version: u64,
    ) -> Result<Option<Cell>> {
        let hash = hash_key(key);
        for (index, layer) in layers.iter().enumerate() {
            match self.get_in_layer(layer, key, hash, max_version).now_or_never().transpose()? {
                Some(None) => {}
                Some(cell) => return Ok(cell),
                None => {
                    return self.get_concurrently(&layers[index..], key, hash, max_version).await;
                }
            }
        }
        Ok(None)
    }

    async fn get_concurrently(
        &self,
        layers: &[Layer],
        key: &[u8],
        hash: u64,
        max_version: u64,
    ) -> Result<Option<Cell>> {
        let mut lookups = FuturesOrdered::new();
        for layer in layers {
            let mut lookup = Box::pin(self.get_in_layer(layer, key, hash, max_version));
            match (&mut lookup).now_or_never() {
                Some(Ok(None)) => {}
                Some(result) => {
                    // The layers below a cached entry cannot win, so they are not read.
                    lookups.push_back(std::future::ready(result).left_future());
                    break;
                }
                None => lookups.push_back(lookup.right_future()),
            }
        }
        while let Some(cell) = lookups.try_next().await? {
            if cell.is_some() {
                return Ok(cell);
            }
        }
        Ok(None)
    }

    async fn get_in_layer(
        &self,
        layer: &Layer,
        key: &[u8],
        hash: u64,
        max_version: u64,
    ) -> Result<Option<Cell>> {
        match layer {
            Layer::Memory(memtable) => Ok(memtable.get(key, max_version)),
            Layer::Run(run) if run.may_contain(key) => self.get_in_run(run, key, hash).await,
            Layer::Run(_) => Ok(None),
        }
    }

    async fn get_in_run(&self, run: &Run, key: &[u8], hash: u64) -> Result<Option<Cell>> {
        let cache = &self.0.cache;
        if let Some(cell) = cache.get_row(run.id(), key, hash) {
            return Ok(Some(cell));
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
        let filter = cache.get::<BloomFilter>(file, filter_extent);
        if filter.as_ref().is_some_and(|it| !it.may_contain(hash)) || key < &index.first_key[..] {
            return Ok(None);
        }
        let Some(handle) = index.blocks.get(index.block_keys.count_keys_below(key)) else {
            return Ok(None);
        };
        let block = self.load_block(file, handle).await?;
        let Ok(row_index) = block.keys.search(key) else {
            // No lookup waits for a filter. It is loaded once an absent key shows its use, so the
            // filters of runs that hold nearly every requested key take no cache space.
            if filter.is_none()
                && filter_extent.length <= cache.get_extent_capacity() / MIN_CACHED_FILTER_COUNT
            {
                self.prefetch_filter(file, *filter_extent);
            }
            return Ok(None);
        };
        let version = run.0.version.or(entry.version).unwrap_or(block.get_version(row_index));
        let row = RowRef { key, value: block.get_value(row_index), version };
        Ok(Some(cache.insert_row(run.id(), hash, row)))
    }
}
