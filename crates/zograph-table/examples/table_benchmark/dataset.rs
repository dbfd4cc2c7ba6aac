//! Synthetic symbols: keys of about 90 bytes that ascend with their number, and 48-byte values.

use rand::{Rng, RngExt};
use xxhash_rust::xxh3::xxh3_64;

fn hash_number(number: u64) -> u64 {
    xxh3_64(&number.to_le_bytes())
}

/// Appends `ordinal` in fixed width, which keeps the keys sorted, and a name chosen by `seed`.
fn write_name(key: &mut Vec<u8>, ordinal: u64, digit_count: u32, seed: u64) {
    const WORDS: [&str; 16] = [
        "get", "Model", "field", "Query", "parse", "Cache", "test", "View", "_init", "Error",
        "form", "Admin", "set", "Node", "value", "Meta",
    ];
    key.extend((0..digit_count).rev().map(|digit| b'a' + (ordinal >> (4 * digit) & 15) as u8));
    let hash = hash_number(seed);
    (0..2).for_each(|word| key.extend(WORDS[(hash >> (4 * word)) as usize % 16].as_bytes()));
}

pub(crate) fn create_key(number: u64) -> Vec<u8> {
    let mut key = Vec::with_capacity(128);
    key.extend(b"scip-python python example.org/");
    for (shift, digit_count, separator) in [(16, 4, " `"), (8, 2, "`/"), (4, 1, "#"), (0, 1, "().")]
    {
        write_name(&mut key, number >> shift, digit_count, number >> shift);
        key.extend(separator.as_bytes());
    }
    key
}

/// Eight incompressible bytes, and text with little entropy.
pub(crate) fn create_value(number: u64) -> Vec<u8> {
    let mut value = hash_number(number).to_le_bytes().to_vec();
    value.extend(b"method public (self) -> None ");
    write_name(&mut value, number, 1, number);
    value
}

/// A number below `count` whose rank has a probability proportional to `1 / rank`. Ranks are
/// scattered over the key space, which is the worst case for a block cache.
pub(crate) fn sample_zipf(generator: &mut impl Rng, count: u64) -> u64 {
    hash_number((count as f64).powf(generator.random::<f64>()) as u64) % count
}
