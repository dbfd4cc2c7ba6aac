//! A Bloom filter of key hashes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// With these, about one key in 8,000 is a false positive.
const BITS_PER_KEY: u64 = 24;
const PROBE_COUNT: u64 = 6;
/// The filter travels in a payload, so beyond 2.8 million keys it gets more false positives instead.
const MAX_BIT_COUNT: u64 = 64 << 20;
/// A fifth of all keys are false positives of a filter with this many.
pub(super) const MAX_KEY_COUNT: u64 = MAX_BIT_COUNT / 4;

/// A superset of the inserted hashes. The default value contains every hash.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "Bytes", into = "Bytes")]
pub(crate) struct KeyFilter(Vec<u8>);

impl From<Bytes> for KeyFilter {
    fn from(bits: Bytes) -> Self {
        Self(bits.into())
    }
}

impl From<KeyFilter> for Bytes {
    fn from(filter: KeyFilter) -> Self {
        filter.0.into()
    }
}

impl KeyFilter {
    /// Returns an empty filter that suits `key_count` keys.
    pub(crate) fn with_capacity(key_count: u64) -> Self {
        let bit_count = key_count.saturating_mul(BITS_PER_KEY).clamp(8, MAX_BIT_COUNT);
        Self(vec![0; bit_count as usize / 8])
    }

    /// Lists the index of a byte and a mask for each bit of `hash`.
    fn list_bits(&self, hash: u64) -> impl Iterator<Item = (usize, u8)> + use<> {
        let bit_count = self.0.len() as u128 * 8;
        let probe_count = if bit_count == 0 { 0 } else { PROBE_COUNT };
        (0..probe_count).map(move |probe| {
            let value = hash.wrapping_add(hash.rotate_left(32).wrapping_mul(probe));
            let bit = ((u128::from(value) * bit_count) >> 64) as usize;
            (bit / 8, 1 << (bit % 8))
        })
    }

    pub(crate) fn insert_hash(&mut self, hash: u64) {
        self.list_bits(hash).for_each(|(index, mask)| self.0[index] |= mask);
    }

    pub(crate) fn may_contain_hash(&self, hash: u64) -> bool {
        self.list_bits(hash).all(|(index, mask)| self.0[index] & mask != 0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_filter_has_its_keys_and_few_others() {
        let hash_number = |number: u64| xxhash_rust::xxh3::xxh3_64(&number.to_le_bytes());
        let mut filter = KeyFilter::with_capacity(10_000);
        (0..10_000).for_each(|number| filter.insert_hash(hash_number(number)));
        let is_contained = |number: &u64| filter.may_contain_hash(hash_number(*number));
        assert_eq!((0..10_000).filter(is_contained).count(), 10_000);
        assert!((10_000..110_000).filter(is_contained).count() < 40);
        assert!(KeyFilter::default().may_contain_hash(1));
    }
}
