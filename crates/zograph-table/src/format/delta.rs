//! Parquet's `DELTA_BINARY_PACKED` encoding, with 128 values in 4 miniblocks.
//!
//! The `parquet` crate keeps its codecs private, and its public readers expand every key. The
//! decoder accepts only the block geometry that the encoder writes.

use crate::encoding::{read_varint, read_zigzag, write_varint, write_zigzag};

const BLOCK_LENGTH: usize = 128;
const MINIBLOCK_LENGTH: usize = 32;
const MINIBLOCK_COUNT: usize = BLOCK_LENGTH / MINIBLOCK_LENGTH;

/// Appends `values` to `output`.
pub(super) fn encode_integers(output: &mut Vec<u8>, values: &[u64]) {
    for field in [BLOCK_LENGTH, MINIBLOCK_COUNT, values.len()] {
        write_varint(output, field as u64);
    }
    write_zigzag(output, values.first().map_or(0, |&first| first as i64));
    let deltas: Vec<_> = values.windows(2).map(|pair| pair[1].wrapping_sub(pair[0])).collect();
    for block in deltas.chunks(BLOCK_LENGTH) {
        let min_delta = block.iter().map(|&delta| delta as i64).min().unwrap_or(0);
        write_zigzag(output, min_delta);
        let widths_start = output.len();
        output.extend([0; MINIBLOCK_COUNT]);
        // The versions of a load, and the lengths of fixed-size values, have a width of 0.
        if block.iter().all(|&delta| delta == min_delta as u64) {
            continue;
        }
        for (index, miniblock) in block.chunks(MINIBLOCK_LENGTH).enumerate() {
            let mut padded = [0; MINIBLOCK_LENGTH];
            for (target, delta) in padded.iter_mut().zip(miniblock) {
                *target = delta.wrapping_sub(min_delta as u64);
            }
            output[widths_start + index] = pack_miniblock(output, &padded);
        }
    }
}

/// Appends `values` at the smallest sufficient bit width, and returns that width.
fn pack_miniblock(output: &mut Vec<u8>, values: &[u64; MINIBLOCK_LENGTH]) -> u8 {
    let width = u64::BITS - values.iter().fold(0, |union, value| union | value).leading_zeros();
    let (mut buffer, mut bit_count) = (0u128, 0);
    for &value in values {
        buffer |= u128::from(value) << bit_count;
        bit_count += width;
        if bit_count >= 64 {
            output.extend((buffer as u64).to_le_bytes());
            buffer >>= 64;
            bit_count -= 64;
        }
    }
    output.extend(&buffer.to_le_bytes()[..bit_count as usize / 8]);
    width as u8
}

/// Consumes exactly `count` values from the front of `input`.
pub(super) fn decode_integers(input: &mut &[u8], count: usize) -> Option<Vec<u64>> {
    for expected_field in [BLOCK_LENGTH, MINIBLOCK_COUNT, count] {
        read_varint(input).filter(|&field| field == expected_field as u64)?;
    }
    let mut value = read_zigzag(input)?.cast_unsigned();
    // Each block takes at least one byte, which bounds the allocation for a malformed `count`.
    let mut values = Vec::with_capacity(count.min(input.len() * BLOCK_LENGTH) + MINIBLOCK_LENGTH);
    values.push(value);
    // The padding lets every value be read with one unaligned 16-byte load.
    let mut packed = [0; MINIBLOCK_LENGTH * 8 + 16];
    while values.len() < count {
        let min_delta = read_zigzag(input)?.cast_unsigned();
        for width in input.split_off(..MINIBLOCK_COUNT)?.iter().map(|&width| usize::from(width)) {
            if values.len() >= count {
                break;
            }
            let mask = u64::MAX.unbounded_shr(64usize.checked_sub(width)? as u32);
            let byte_count = MINIBLOCK_LENGTH * width / 8;
            packed[..byte_count].copy_from_slice(input.split_off(..byte_count)?);
            values.extend((0..MINIBLOCK_LENGTH).map(|index| {
                let bit = index * width;
                let word = packed[bit / 8..].first_chunk().map_or(0, |&w| u128::from_le_bytes(w));
                let delta = (word >> (bit % 8)) as u64 & mask;
                value = value.wrapping_add(min_delta).wrapping_add(delta);
                value
            }));
        }
    }
    values.truncate(count);
    Some(values)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use proptest::test_runner::RngSeed;

    use super::*;

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn integers_round_trip(values in prop::collection::vec(any::<u64>(), 0..400), shift in 0..64u32) {
            let values: Vec<u64> = values.into_iter().map(|value| value >> shift).collect();
            let mut encoded = Vec::new();
            encode_integers(&mut encoded, &values);
            let mut input = &encoded[..];
            prop_assert_eq!(decode_integers(&mut input, values.len()), Some(values));
            prop_assert!(input.is_empty());
        }
    }
}
