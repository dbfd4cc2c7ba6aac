//! Split-block Bloom filters: a probe reads 64 adjacent bytes.

use xxhash_rust::xxh3::xxh3_64;

/// Gives about one false positive in 1,000 probes.
const BITS_PER_KEY: usize = 16;
const BUCKET_BYTES: usize = 64;

/// The hash that stored filters are built from; part of the format.
pub(crate) fn hash_key(key: &[u8]) -> u64 {
    xxh3_64(key)
}

/// A filter over the keys of one partition of a fragment.
pub(crate) struct BloomFilter(Vec<u8>);

impl BloomFilter {
    pub(super) fn build(hashes: &[u64]) -> Self {
        let bucket_count = (hashes.len() * BITS_PER_KEY).div_ceil(BUCKET_BYTES * 8).max(1);
        let mut filter = Self(vec![0; bucket_count * BUCKET_BYTES]);
        for &hash in hashes {
            locate_bits(filter.0.len(), hash).for_each(|(index, mask)| filter.0[index] |= mask);
        }
        filter
    }

    pub(crate) fn decode(bytes: &[u8]) -> Option<Self> {
        let is_valid = !bytes.is_empty() && bytes.len().is_multiple_of(BUCKET_BYTES);
        is_valid.then(|| Self(bytes.to_vec()))
    }

    /// Returns false only if no key of the partition has `hash`.
    pub(crate) fn may_contain(&self, hash: u64) -> bool {
        // Without an early exit, the cache misses of successive keys overlap.
        let bits = locate_bits(self.0.len(), hash);
        bits.fold(0, |missing_bits, (index, mask)| missing_bits | (!self.0[index] & mask)) == 0
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        &self.0
    }
}

/// The byte index and mask of one bit in each 8-byte word of the bucket of `hash`.
fn locate_bits(filter_bytes: usize, hash: u64) -> impl Iterator<Item = (usize, u8)> {
    let bucket = ((hash >> 32) * (filter_bytes / BUCKET_BYTES) as u64) >> 32;
    let mixed = hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 16;
    (0..8).map(move |word| {
        let bit = (mixed >> (6 * word)) as usize % 64;
        (bucket as usize * BUCKET_BYTES + word * 8 + bit / 8, 1 << (bit % 8))
    })
}
