//! Fragments, their indexes, and the builder of the files that hold them.

use std::mem::take;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::{decode_object, deserialize_counter, encode_object};

use super::compression::{compress, decompress};
use super::key_list::compare_keys;
use super::parquet_file::ParquetFile;
use super::{
    Block, BlockHandle, BloomFilter, Extent, FileSlice, KeyList, create_damage_error,
    create_write_error, hash_key,
};
use crate::cache::CacheFill;
use crate::entry::RowRef;
use crate::run::ManifestEntry;
use crate::shared_cache::Chunk;
use crate::{FileId, Result, TableOptions};

/// Keeps every page and every in-memory offset far below 2 GiB.
const MAX_ROW_BYTES: usize = 256 << 20;
/// Long keys that compress well fill an index long before they fill a file, and a reader needs the
/// whole index in memory.
const MAX_INDEX_BYTES: usize = 8 << 20;

/// Locates one fragment and summarizes its rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Fragment {
    pub file: FileId,
    /// The whole file, footer included; only verification reads it.
    pub file_extent: Extent,
    /// Where the first block starts. The fragment ends with its index.
    pub offset: u64,
    pub index_extent: Extent,
    #[serde(deserialize_with = "deserialize_counter")]
    pub row_count: u64,
    pub max_version: u64,
}

impl Fragment {
    pub(crate) fn get_stored_bytes(&self) -> u64 {
        self.index_extent.get_range().end.saturating_sub(self.offset)
    }
}

/// The blocks and filter partitions of a fragment, each with its last key.
#[derive(Clone, Default)]
pub(crate) struct FragmentIndex {
    pub first_key: Bytes,
    pub block_keys: KeyList,
    pub blocks: Vec<BlockHandle>,
    pub filter_keys: KeyList,
    pub filters: Vec<Extent>,
    /// The ascending ranges of `blocks` that hold only tombstones. Format 1 lists none.
    pub tombstone_blocks: Vec<Range<usize>>,
}

#[derive(Serialize, Deserialize)]
struct StoredIndex {
    first_key: Bytes,
    compressed_block_keys: Bytes,
    blocks: Vec<BlockHandle>,
    filter_keys: Bytes,
    filters: Vec<Extent>,
}

impl FragmentIndex {
    fn encode(&self) -> Result<Bytes> {
        let stored = StoredIndex {
            first_key: self.first_key.clone(),
            compressed_block_keys: compress(&self.block_keys.encode())?.into(),
            blocks: self.blocks.clone(),
            filter_keys: self.filter_keys.encode().into(),
            filters: self.filters.clone(),
        };
        Ok(match self.tombstone_blocks.is_empty() {
            true => encode_object(&stored),
            false => encode_object(&(stored, &self.tombstone_blocks)),
        })
    }

    /// Verifies and decodes the index at `extent`, which must be inside `slice`.
    pub(crate) fn decode(slice: &FileSlice, extent: &Extent) -> Result<Self> {
        let (key, bytes) = (slice.file.to_key(), slice.verify_extent(extent)?);
        let (stored, tombstone_blocks): (StoredIndex, Vec<Range<usize>>) =
            match decode_object(&key, bytes) {
                Ok(stored) => (stored, Vec::new()),
                Err(_) => decode_object(&key, bytes)?,
            };
        if tombstone_blocks.iter().any(|it| it.is_empty() || it.end > stored.blocks.len()) {
            return Err(create_damage_error(slice.file, "an index lists a block that it lacks"));
        }
        let StoredIndex { first_key, mut blocks, filters, .. } = stored;
        blocks.shrink_to_fit();
        let block_keys = decompress(&stored.compressed_block_keys)
            .and_then(|encoded| KeyList::decode(&encoded, blocks.len()));
        let (block_keys, filter_keys) = block_keys
            .zip(KeyList::decode(&stored.filter_keys, filters.len()))
            .ok_or_else(|| create_damage_error(slice.file, "the keys of an index are malformed"))?;
        Ok(Self { first_key, block_keys, blocks, filter_keys, filters, tombstone_blocks })
    }

    /// Returns the range of `tombstone_blocks` that contains `block_index`.
    pub(crate) fn find_tombstone_blocks(&self, block_index: usize) -> Option<&Range<usize>> {
        let index = self.tombstone_blocks.partition_point(|it| it.end <= block_index);
        self.tombstone_blocks.get(index).filter(|it| it.contains(&block_index))
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        let key_bytes = self.block_keys.get_byte_count() + self.filter_keys.get_byte_count();
        let handle_bytes = size_of_val(&self.blocks[..]) + size_of_val(&self.filters[..]);
        self.first_key.len() + key_bytes + handle_bytes + size_of_val(&self.tombstone_blocks[..])
    }
}

/// A complete file that is not uploaded yet.
pub(crate) struct FinishedFile {
    pub file: FileId,
    pub bytes: Bytes,
    pub fragments: Vec<ManifestEntry>,
    pub chunks: Vec<Chunk>,
    pub cache_fill: CacheFill,
}

/// Encodes ascending rows into the fragments of one file.
pub(crate) struct FragmentFileBuilder {
    file: FileId,
    options: TableOptions,
    parquet: ParquetFile,
    fragments: Vec<ManifestEntry>,
    chunks: Vec<Chunk>,
    cache_fill: CacheFill,
    // The remaining fields describe the open fragment.
    index: FragmentIndex,
    filters: Vec<BloomFilter>,
    key_hashes: Vec<u64>,
    block: Block,
    last_key: Vec<u8>,
    row_count: u64,
}

impl FragmentFileBuilder {
    /// Keeps up to `cache_fill_bytes` of decoded blocks and filters for the cache.
    pub(crate) fn new(file: FileId, options: TableOptions, cache_fill_bytes: u64) -> Result<Self> {
        Ok(Self {
            file,
            options,
            parquet: ParquetFile::new().map_err(create_write_error)?,
            fragments: Vec::new(),
            chunks: Vec::new(),
            cache_fill: CacheFill::new(file, cache_fill_bytes),
            index: FragmentIndex::default(),
            filters: Vec::new(),
            key_hashes: Vec::new(),
            block: Block::default(),
            last_key: Vec::new(),
            row_count: 0,
        })
    }

    /// Appends `row` to the open fragment. A refused row leaves the builder unchanged.
    pub(crate) fn push(&mut self, row: RowRef<'_>) -> Result<()> {
        let row_bytes = row.key.len() + row.value.map_or(0, <[u8]>::len);
        if row_bytes > MAX_ROW_BYTES {
            let reason = format!("a row has {row_bytes} bytes; the limit is {MAX_ROW_BYTES}");
            return Err(create_write_error(reason));
        }
        let (shared_length, order) = compare_keys(&self.last_key, row.key);
        if self.row_count == 0 {
            self.index.first_key = Bytes::copy_from_slice(row.key);
        } else if order.is_ge() {
            return Err(create_write_error("keys are not strictly ascending"));
        }
        // A large row gets a block of its own, so that its neighbors are read without it.
        if row_bytes >= self.options.block_bytes {
            self.finish_block()?;
        }
        self.block.push(row, shared_length);
        self.key_hashes.push(hash_key(row.key));
        self.last_key.truncate(shared_length);
        self.last_key.extend_from_slice(&row.key[shared_length..]);
        self.row_count += 1;
        if self.block.keys.len() >= self.options.block_rows
            || self.block.get_byte_count() >= self.options.block_bytes
        {
            self.finish_block()?;
        }
        if self.key_hashes.len() >= self.options.filter_rows {
            self.finish_filter();
        }
        Ok(())
    }

    /// Returns the size of the file so far.
    pub(crate) fn get_length(&self) -> u64 {
        self.parquet.get_length()
    }

    /// Whether the open fragment has reached a limit of its rows or its index, or the file
    /// the size limit.
    pub(crate) fn is_full(&self) -> bool {
        self.row_count >= self.options.fragment_rows
            || self.parquet.get_length() >= self.options.fragment_bytes
            || self.index.get_byte_count() >= MAX_INDEX_BYTES
    }

    fn finish_block(&mut self) -> Result<()> {
        if self.block.keys.len() > 0 {
            let handle = self.parquet.write_block(&self.block).map_err(create_write_error)?;
            if self.cache_fill.reserve(self.block.get_byte_count()) {
                self.cache_fill.add(&handle.extent, self.block.clone());
            }
            if self.block.has_only_tombstones() {
                let block_index = self.index.blocks.len();
                match self.index.tombstone_blocks.last_mut() {
                    Some(blocks) if blocks.end == block_index => blocks.end += 1,
                    _ => self.index.tombstone_blocks.push(block_index..block_index + 1),
                }
            }
            self.index.block_keys.append_key(&self.last_key);
            self.index.blocks.push(handle);
            self.block.clear();
        }
        Ok(())
    }

    fn finish_filter(&mut self) {
        if !self.key_hashes.is_empty() {
            self.filters.push(BloomFilter::build(&self.key_hashes));
            self.index.filter_keys.append_key(&self.last_key);
            self.key_hashes.clear();
        }
    }

    /// Closes the open fragment; the next row starts another. Does nothing if it has no rows.
    pub(crate) fn finish_fragment(&mut self) -> Result<()> {
        self.finish_block()?;
        self.finish_filter();
        let Some(offset) = self.index.blocks.first().map(|block| block.extent.offset) else {
            return Ok(());
        };
        let mut index = take(&mut self.index);
        for filter in take(&mut self.filters) {
            let extent = self.write_extent(filter.as_bytes())?;
            index.filters.push(extent);
            if self.cache_fill.is_enabled() {
                self.cache_fill.add(&extent, filter);
            }
        }
        let index_extent = self.write_extent(&index.encode()?)?;
        let entry = ManifestEntry {
            first_key: index.first_key.clone(),
            last_key: take(&mut self.last_key).into(),
            version: None,
            fragment: Fragment {
                file: self.file,
                file_extent: Extent::new(0, &[]),
                offset,
                index_extent,
                row_count: take(&mut self.row_count),
                max_version: index.blocks.iter().map(|block| block.max_version).max().unwrap_or(0),
            },
        };
        self.chunks.extend(entry.fragment.list_chunks(&index, self.options.chunk_bytes));
        self.fragments.push(entry);
        // The clone drops the spare capacity, which the cache would not account for.
        self.cache_fill.add(&index_extent, index.clone());
        Ok(())
    }

    fn write_extent(&mut self, content: &[u8]) -> Result<Extent> {
        self.parquet.write_extent(content).map_err(create_write_error)
    }

    pub(crate) fn finish(mut self) -> Result<FinishedFile> {
        self.finish_fragment()?;
        let Self { file, mut fragments, chunks, cache_fill, .. } = self;
        let bytes = Bytes::from(self.parquet.finish().map_err(create_write_error)?);
        let file_extent = Extent::new(0, &bytes);
        fragments.iter_mut().for_each(|entry| entry.fragment.file_extent = file_extent);
        Ok(FinishedFile { file, bytes, fragments, chunks, cache_fill })
    }
}
