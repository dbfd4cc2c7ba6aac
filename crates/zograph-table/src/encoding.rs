//! The byte-level primitives that fragments, rows and the sort files of a load share.

use bytes::{Bytes, BytesMut};

/// [`copy_bytes`] fills buffers of this size, which bounds what one copy keeps alive.
pub(crate) const SHARED_BUFFER_BYTES: usize = 4096;

/// Copies `bytes`, without an allocation if they are few and fit the remainder of `buffer`.
#[inline]
pub fn copy_bytes(buffer: &mut BytesMut, bytes: &[u8]) -> Bytes {
    if bytes.is_empty() || bytes.len() > SHARED_BUFFER_BYTES / 4 {
        return Bytes::copy_from_slice(bytes);
    }
    if buffer.capacity() < bytes.len() {
        *buffer = BytesMut::with_capacity(SHARED_BUFFER_BYTES);
    }
    buffer.extend_from_slice(bytes);
    buffer.split().freeze()
}

/// Appends `bytes` after their length.
#[inline]
pub fn write_slice(bytes: &[u8], output: &mut Vec<u8>) {
    write_varint(output, bytes.len() as u64);
    output.extend_from_slice(bytes);
}

/// Removes the output of [`write_slice`] from `input`.
#[inline]
pub fn read_slice<'a>(input: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = usize::try_from(read_varint(input)?).ok()?;
    input.split_off(..length)
}

/// Appends `value` as an unsigned LEB128 integer.
#[inline]
pub fn write_varint(output: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        output.push(value as u8 | 0x80);
        value >>= 7;
    }
    output.push(value as u8);
}

/// Removes the output of [`write_varint`] from `input`; `None` if it is truncated or too long.
#[inline]
pub fn read_varint(input: &mut &[u8]) -> Option<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = *input.split_off_first()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(value);
        }
    }
    None
}

/// Appends `value` as a varint whose lowest bit is the sign.
#[inline]
pub fn write_zigzag(output: &mut Vec<u8>, value: i64) {
    write_varint(output, ((value << 1) ^ (value >> 63)).cast_unsigned());
}

/// Removes the output of [`write_zigzag`] from `input`.
#[inline]
pub fn read_zigzag(input: &mut &[u8]) -> Option<i64> {
    read_varint(input).map(|value| (value >> 1).cast_signed() ^ -(value & 1).cast_signed())
}

/// Returns the length of the longest common prefix.
#[inline]
pub fn measure_common_prefix(left: &[u8], right: &[u8]) -> usize {
    let mut length = 0;
    for (left_word, right_word) in left.as_chunks::<8>().0.iter().zip(right.as_chunks::<8>().0) {
        let difference = u64::from_le_bytes(*left_word) ^ u64::from_le_bytes(*right_word);
        if difference != 0 {
            return length + difference.trailing_zeros() as usize / 8;
        }
        length += 8;
    }
    let tails = left[length..].iter().zip(&right[length..]);
    length + tails.take_while(|(left_byte, right_byte)| left_byte == right_byte).count()
}

/// Returns `key >= bound`. Most bounds are empty, and the AVX-512 `memcmp` of glibc makes a masked load
/// even then, which is slow at the unmapped address of an empty slice.
#[inline]
pub(crate) fn reaches_bound(key: &[u8], bound: &[u8]) -> bool {
    bound.is_empty() || key >= bound
}
