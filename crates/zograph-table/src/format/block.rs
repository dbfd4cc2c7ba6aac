//! A block: one Parquet row group with one page per column. It is the unit of reading,
//! checksumming and caching.

use serde::{Deserialize, Serialize};

use super::compression::decompress;
use super::delta::{decode_integers, encode_integers};
use super::key_list::{ByteList, KeyList};
use super::{Extent, FileSlice};
use crate::Result;
use crate::encoding::{read_varint, write_varint};
use crate::entry::RowRef;

pub(super) const COLUMN_COUNT: usize = 3;

/// Locates a block and summarizes its rows.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct BlockHandle {
    pub extent: Extent,
    pub max_version: u64,
    pub row_count: u32,
    /// The size of the decoded block.
    pub memory_bytes: u32,
    /// Lengths of the Thrift page headers, which the reader skips, and of the pages after them.
    pub(super) header_lengths: [u8; COLUMN_COUNT],
    pub(super) page_lengths: [u32; COLUMN_COUNT],
}

impl BlockHandle {
    /// Consumes the page of `column` from the start of `input`, and decompresses it.
    fn read_page(&self, input: &mut &[u8], column: usize) -> Option<Vec<u8>> {
        input.split_off(..usize::from(self.header_lengths[column]))?;
        decompress(input.split_off(..self.page_lengths[column] as usize)?)
    }
}

/// The decoded rows of a block.
#[derive(Clone, Default)]
pub(crate) struct Block {
    pub keys: KeyList,
    /// One element per row, or a single one if all rows have the same version.
    versions: Vec<u64>,
    /// Empty for a tombstone.
    values: ByteList,
    /// Parquet's definition levels: one bit per row, clear for a tombstone.
    value_bitmap: Vec<u8>,
}

fn is_bit_set(bitmap: &[u8], index: usize) -> bool {
    bitmap[index / 8] >> (index % 8) & 1 == 1
}

impl Block {
    /// Appends `row`, whose key shares `shared_length` bytes with the last key.
    pub(crate) fn push(&mut self, row: RowRef<'_>, shared_length: usize) {
        let index = self.keys.len();
        if index.is_multiple_of(8) {
            self.value_bitmap.push(0);
        }
        self.value_bitmap[index / 8] |= u8::from(row.value.is_some()) << (index % 8);
        self.keys.push(row.key, shared_length);
        self.versions.push(row.version);
        self.values.push(row.value.unwrap_or_default());
    }

    pub(super) fn clear(&mut self) {
        self.keys.clear();
        self.versions.clear();
        self.values.clear();
        self.value_bitmap.clear();
    }

    #[inline]
    pub(crate) fn get_value(&self, index: usize) -> Option<&[u8]> {
        is_bit_set(&self.value_bitmap, index).then(|| self.values.get(index))
    }

    pub(crate) fn has_only_tombstones(&self) -> bool {
        self.value_bitmap.iter().all(|&byte| byte == 0)
    }

    #[inline]
    pub(crate) fn get_version(&self, index: usize) -> u64 {
        self.versions[index.min(self.versions.len() - 1)]
    }

    pub(crate) fn get_max_version(&self) -> u64 {
        self.versions.iter().copied().max().unwrap_or(0)
    }

    pub(crate) fn get_byte_count(&self) -> usize {
        let fixed_bytes = size_of_val(&self.versions[..]) + self.value_bitmap.len();
        self.keys.get_byte_count() + self.values.get_byte_count() + fixed_bytes
    }

    /// The uncompressed version 1 data pages of a block built with [`push`](Self::push).
    pub(super) fn encode_pages(&self) -> [Vec<u8>; COLUMN_COUNT] {
        let mut version_page = Vec::new();
        encode_integers(&mut version_page, &self.versions);
        // The levels are one bit-packed run of Parquet's hybrid encoding, after its byte length.
        let mut levels = Vec::new();
        write_varint(&mut levels, (self.value_bitmap.len() as u64) << 1 | 1);
        levels.extend_from_slice(&self.value_bitmap);
        let mut value_page = Vec::with_capacity(levels.len() + self.values.get_byte_count());
        value_page.extend((levels.len() as u32).to_le_bytes());
        value_page.extend(levels);
        self.values.encode(&mut value_page, |index| is_bit_set(&self.value_bitmap, index));
        [self.keys.encode(), version_page, value_page]
    }

    /// Verifies and decodes the block of `handle`, which must be inside `slice`.
    pub(crate) fn decode(slice: &FileSlice, handle: &BlockHandle) -> Result<Self> {
        slice.decode_extent(&handle.extent, |mut input| {
            let mut read_page = |column| handle.read_page(&mut input, column);
            let pages = [read_page(0)?, read_page(1)?, read_page(2)?];
            Self::decode_pages(&pages, handle.row_count as usize)
        })
    }

    /// Like [`decode`](Self::decode), but stops after the keys unless `is_needed` accepts them.
    pub(crate) fn decode_if(
        slice: &FileSlice,
        handle: &BlockHandle,
        is_needed: impl FnOnce(&KeyList) -> bool,
    ) -> Result<Option<Self>> {
        slice.decode_extent(&handle.extent, |mut input| {
            let mut read_page = |column| handle.read_page(&mut input, column);
            let keys = KeyList::decode(&read_page(0)?, handle.row_count as usize)?;
            match is_needed(&keys) {
                true => Self::decode_cells(keys, &read_page(1)?, &read_page(2)?).map(Some),
                false => Some(None),
            }
        })
    }

    fn decode_pages(pages: &[Vec<u8>; COLUMN_COUNT], row_count: usize) -> Option<Self> {
        let [key_page, version_page, value_page] = pages;
        Self::decode_cells(KeyList::decode(key_page, row_count)?, version_page, value_page)
    }

    fn decode_cells(keys: KeyList, version_page: &[u8], value_page: &[u8]) -> Option<Self> {
        let row_count = keys.len();
        let mut versions = decode_integers(&mut &version_page[..], row_count)?;
        let first_version = *versions.first()?;
        if versions.iter().all(|&version| version == first_version) {
            versions = vec![first_version];
        }
        let mut input = value_page.get(size_of::<u32>()..)?;
        let bitmap_length = row_count.div_ceil(8);
        read_varint(&mut input).filter(|&header| header == (bitmap_length as u64) << 1 | 1)?;
        let value_bitmap = input.split_off(..bitmap_length)?.to_vec();
        let values = ByteList::decode(input, row_count, |index| is_bit_set(&value_bitmap, index))?;
        Some(Self { keys, versions, values, value_bitmap })
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        /// Checksums normally stop damage before the decoder; this covers a faulty writer.
        #[test]
        fn malformed_pages_are_refused_or_readable(
            row_count in 1..200usize,
            edits in prop::collection::vec(any::<(usize, usize, u8)>(), 1..4),
        ) {
            let mut block = Block::default();
            for index in 0..row_count {
                let key = format!("key{index:04}");
                let value = (index % 3 != 0).then_some(key.as_bytes());
                block.push(RowRef { key: key.as_bytes(), value, version: index as u64 }, 3);
            }
            let mut pages = block.encode_pages();
            prop_assert!(Block::decode_pages(&pages, row_count).is_some());
            for (column, offset, byte) in edits {
                let page = &mut pages[column % COLUMN_COUNT];
                let offset = offset % page.len();
                page[offset] = byte;
            }
            if let Some(block) = Block::decode_pages(&pages, row_count) {
                let mut key = Vec::new();
                for index in 0..row_count {
                    block.keys.read_key(index, &mut key);
                    prop_assert!(block.keys.count_keys_below(&key) <= row_count);
                    prop_assert!(block.get_version(index) <= block.get_max_version());
                    prop_assert!(block.get_value(index).map_or(0, <[u8]>::len) < pages[2].len());
                }
            }
        }
    }
}
