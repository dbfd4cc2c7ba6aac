//! Lookups of many keys that the memtables and the cache can answer. See `journal/commit-cpu.md`.
//!
//! A single lookup takes the manifest, the index, a filter and a block of each run from the shared
//! cache. Here neighboring keys share those, and no value is copied.

use std::sync::Arc;

use crate::cache::{Cache, Cacheable};
use crate::format::{Block, BloomFilter, Extent, FragmentIndex, hash_key};
use crate::run::{Manifest, ManifestLocation};
use crate::{FileId, Layer, PREFETCH_ROW_COUNT, Run, TableStore};

/// The blocks of a run are searched only if the cache can hold this many of its stored size. The
/// popular keys of a larger run belong in the row cache, where each takes far less than its block.
const MIN_CACHED_RUN_COUNT: u64 = 16;

impl TableStore {
    /// Calls `visit` with the tag and the value of each of the tagged `keys` that needs no load;
    /// `None` is no row. `max_version` limits memory layers only. Ascending keys are fastest.
    pub fn visit_cached_values<'a, Tag: Copy>(
        &self,
        layers: &[Layer],
        keys: impl IntoIterator<Item = (Tag, &'a [u8])>,
        max_version: u64,
        mut visit: impl FnMut(Tag, Option<&[u8]>),
    ) {
        self.visit_cached_entries(layers, keys, max_version, |tag, it| visit(tag, it.flatten()));
    }

    /// Like [`Self::visit_cached_values`], with `Some(None)` for a tombstone, and `None` for a key that
    /// none of `layers` has.
    pub fn visit_cached_entries<'a, Tag: Copy>(
        &self,
        layers: &[Layer],
        keys: impl IntoIterator<Item = (Tag, &'a [u8])>,
        max_version: u64,
        mut visit: impl FnMut(Tag, Option<Option<&[u8]>>),
    ) {
        let mut pending = Vec::from_iter(keys.into_iter().map(|it| (it.0, it.1, hash_key(it.1))));
        let (cache, mut hit_count) = (&*self.0.cache, 0);
        for layer in layers {
            match layer {
                _ if pending.is_empty() => break,
                Layer::Memory(memtable) => {
                    for chunk in pending.chunks(PREFETCH_ROW_COUNT).filter(|it| it.len() > 1) {
                        memtable.prefetch_keys(chunk.iter().map(|it| it.1));
                    }
                    pending.retain(|&(tag, key, _)| {
                        let entry = memtable.find_entry(key, max_version);
                        entry.inspect(|entry| visit(tag, Some(entry.value.as_deref()))).is_none()
                    });
                }
                Layer::Run(run) => {
                    let mut reader = CachedRunReader::new(cache, run);
                    pending.retain(|&(tag, key, hash)| {
                        reader.visit_value(key, hash, |value| visit(tag, Some(value)))
                            == Some(false)
                    });
                    hit_count += reader.searched_block_count;
                }
            }
        }
        cache.count_hits(hit_count);
        pending.into_iter().for_each(|(tag, ..)| visit(tag, None));
    }
}

/// The result of the last search of the cache for one kind of extent.
struct LastExtent<T> {
    location: Option<(FileId, u64)>,
    content: Option<Arc<T>>,
}

impl<T: Cacheable> LastExtent<T> {
    const NONE: Self = Self { location: None, content: None };

    fn find_content(&mut self, cache: &Cache, file: FileId, extent: &Extent) -> Option<&T> {
        if self.location.replace((file, extent.offset)) != self.location {
            self.content = cache.get(file, extent);
        }
        self.content.as_deref()
    }
}

struct CachedRunReader<'a> {
    cache: &'a Cache,
    run: &'a Run,
    manifest: LastExtent<Manifest>,
    index: LastExtent<FragmentIndex>,
    filter: LastExtent<BloomFilter>,
    block: LastExtent<Block>,
    searched_block_count: u64,
}

impl<'a> CachedRunReader<'a> {
    fn new(cache: &'a Cache, run: &'a Run) -> Self {
        let (manifest, index) = (LastExtent::NONE, LastExtent::NONE);
        let (filter, block) = (LastExtent::NONE, LastExtent::NONE);
        Self { cache, run, manifest, index, filter, block, searched_block_count: 0 }
    }

    /// Visits the entry of `key`, and returns whether the run has one; `None` if that needs a load.
    fn visit_value(
        &mut self,
        key: &[u8],
        hash: u64,
        visit: impl FnOnce(Option<&[u8]>),
    ) -> Option<bool> {
        let Self { cache, run, .. } = *self;
        if !run.may_contain(key) {
            return Some(false);
        }
        let manifest = match &run.0.manifest {
            ManifestLocation::Inline(manifest) => manifest,
            ManifestLocation::Stored(file, extent) => {
                self.manifest.find_content(cache, *file, extent)?
            }
        };
        let Some(entry_index) = manifest.find_entry(key) else { return Some(false) };
        let fragment = &manifest.entries[entry_index].fragment;
        let index = self.index.find_content(cache, fragment.file, &fragment.index_extent)?;
        let filter_index =
            if index.filters.len() == 1 { 0 } else { index.filter_keys.count_keys_below(key) };
        let Some(filter_extent) = index.filters.get(filter_index) else { return Some(false) };
        let filter = self.filter.find_content(cache, fragment.file, filter_extent);
        if filter.is_some_and(|filter| !filter.may_contain(hash)) {
            return Some(false);
        }
        if run.stored_bytes() > cache.get_extent_capacity() / MIN_CACHED_RUN_COUNT {
            let cell = cache.get_row(run.id(), key, hash)?;
            return Some(cell.inspect(|cell| visit(cell.value.as_deref())).is_some());
        }
        let Some(handle) = index.blocks.get(index.block_keys.count_keys_below(key)) else {
            return Some(false);
        };
        let block = self.block.find_content(cache, fragment.file, &handle.extent)?;
        self.searched_block_count += 1;
        match block.keys.search(key) {
            Ok(row_index) => {
                visit(block.get_value(row_index));
                Some(true)
            }
            // The single lookup of an absent key loads the filter.
            Err(_) => filter.map(|_| false),
        }
    }
}
