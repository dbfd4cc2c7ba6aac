//! Sorts keys that share long prefixes and are scattered in memory.
//!
//! A comparison sort reads each key about log n times, and each read is a cache miss. This sorts by
//! 15 cached bytes at a time, so it reads a key only as far as needed to tell it from its neighbours.

const CHUNK_BYTES: usize = 15;

/// Fewer keys than this stay in the cache while they are compared.
const MAX_COMPARISON_SORT_LENGTH: usize = 32;

/// The bytes of `key` from `offset`, padded with zeros, and then their count, so that a key sorts
/// before its extensions.
fn read_chunk(key: &[u8], offset: usize) -> u128 {
    // One load instead of a call, so that the cache misses of successive keys overlap.
    if let Some(bytes) = key[offset..].first_chunk() {
        return u128::from_be_bytes(*bytes) & !0xff | CHUNK_BYTES as u128;
    }
    let mut chunk = [0; CHUNK_BYTES + 1];
    let length = (key.len() - offset).min(CHUNK_BYTES);
    chunk[..length].copy_from_slice(&key[offset..offset + length]);
    chunk[CHUNK_BYTES] = length as u8;
    u128::from_be_bytes(chunk)
}

pub(super) fn sort_by_key_bytes(records: &mut [(&[u8], u32)]) {
    let mut chunks = Vec::new();
    // Each range holds keys whose first `offset` bytes are equal.
    let mut ranges = vec![(0..records.len(), 0)];
    while let Some((range, offset)) = ranges.pop() {
        let mut start = range.start;
        let records = &mut records[range];
        if records.len() <= MAX_COMPARISON_SORT_LENGTH {
            records.sort_unstable_by_key(|&(key, _)| &key[offset..]);
            continue;
        }
        chunks.clear();
        chunks.extend(records.iter().map(|&record| (read_chunk(record.0, offset), record)));
        chunks.sort_unstable_by_key(|&(chunk, _)| chunk);
        records.iter_mut().zip(&chunks).for_each(|(record, sorted)| *record = sorted.1);
        for group in chunks.chunk_by(|left, right| left.0 == right.0) {
            if group.len() > 1 && usize::from(group[0].0 as u8) == CHUNK_BYTES {
                ranges.push((start..start + group.len(), offset + CHUNK_BYTES));
            }
            start += group.len();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn the_order_is_that_of_byte_comparison(
            shapes in prop::collection::vec((0..48usize, prop::collection::vec(0..2u8, 0..3)), 0..400),
        ) {
            let mut keys: Vec<_> =
                shapes.into_iter().map(|(zero_count, tail)| [vec![0; zero_count], tail].concat()).collect();
            let copies = keys.clone();
            let mut records: Vec<_> = copies.iter().map(|key| (&key[..], 0)).collect();
            sort_by_key_bytes(&mut records);
            keys.sort();
            prop_assert!(records.iter().map(|record| record.0).eq(keys.iter().map(Vec::as_slice)));
        }
    }
}
