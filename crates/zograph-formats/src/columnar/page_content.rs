//! Measures how far the content of a Parquet data page expands, without storing its values.

use parquet::basic::Encoding;
use parquet::column::page::Page;
use parquet::schema::types::ColumnDescriptor;
use zograph_table::encoding::{read_varint, read_zigzag};

/// Returns the integer at `index` among those of `bit_width` bits, at most 32, in `packed`.
fn unpack_integer(packed: &[u8], index: usize, bit_width: usize) -> u32 {
    let bytes = packed.iter().skip(index * bit_width / 8).take((bit_width + 14) / 8);
    let word = bytes.rfold(0, |word, &byte| word << 8 | u64::from(byte));
    ((word >> (index * bit_width % 8)) & ((1 << bit_width) - 1)) as u32
}

fn get_bit_width(max_level: i16) -> usize {
    (i16::BITS - max_level.leading_zeros()) as usize
}

/// Returns the repetition levels of a data page, which are empty unless they have the encoding
/// `RLE`, and its values.
pub(super) fn split_page<'a>(
    page: &'a Page,
    column: &ColumnDescriptor,
) -> Option<(&'a [u8], &'a [u8])> {
    let mut bytes = &page.buffer()[..];
    let mut remove_levels = |max_level: i16, encoding| match encoding {
        _ if max_level == 0 => Some(&[][..]),
        Encoding::RLE => {
            let length = u32::from_le_bytes(bytes.split_off(..4)?.try_into().ok()?);
            bytes.split_off(..length as usize)
        }
        _ => {
            let length = (page.num_values() as usize * get_bit_width(max_level)).div_ceil(8);
            bytes.split_off(..length).map(|_| &[][..])
        }
    };
    match *page {
        Page::DataPage { rep_level_encoding, def_level_encoding, .. } => {
            let repetition_levels = remove_levels(column.max_rep_level(), rep_level_encoding)?;
            remove_levels(column.max_def_level(), def_level_encoding)?;
            Some((repetition_levels, bytes))
        }
        Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } => {
            let repetition_levels = bytes.split_off(..rep_levels_byte_len as usize)?;
            Some((repetition_levels, bytes.get(def_levels_byte_len as usize..)?))
        }
        Page::DictionaryPage { .. } => None,
    }
}

/// Counts the values, nulls included, of the rows of one column. A row may span pages.
#[derive(Default)]
pub(super) struct RowMeter {
    /// The values of the longest row so far.
    pub(super) max_value_count: usize,
    last_value_count: usize,
}

impl RowMeter {
    /// Adds `value_count` values with one repetition `level`, and returns the rows that they start.
    fn add_run(&mut self, level: u32, value_count: usize) -> usize {
        let row_count = if level == 0 { value_count } else { 0 };
        self.last_value_count = if row_count > 0 { 1 } else { self.last_value_count + value_count };
        self.max_value_count = self.max_value_count.max(self.last_value_count);
        row_count
    }

    /// Adds a page of `value_count` values with the repetition `levels`, and returns the rows that
    /// start in it. Values without a readable level count as a part of the last row.
    pub(super) fn add_page(
        &mut self,
        mut levels: &[u8],
        max_level: i16,
        mut value_count: usize,
    ) -> usize {
        if max_level == 0 {
            return self.add_run(0, value_count);
        }
        let (bit_width, mut row_count) = (get_bit_width(max_level), 0);
        while value_count > 0
            && let Some(header @ 1..=0xffff_ffff) = read_varint(&mut levels)
        {
            let (is_packed, length) = (header & 1 == 1, header as usize / 2);
            let byte_count = if is_packed { length * bit_width } else { bit_width.div_ceil(8) };
            let run;
            (run, levels) = levels.split_at(byte_count.min(levels.len()));
            let run_length = if is_packed { run.len() * 8 / bit_width } else { length };
            let run_length = run_length.min(value_count);
            value_count -= run_length;
            if is_packed {
                for index in 0..run_length {
                    row_count += self.add_run(unpack_integer(run, index, bit_width), 1);
                }
            } else {
                row_count += self.add_run(unpack_integer(run, 0, bit_width), run_length);
            }
        }
        row_count + self.add_run(1, value_count)
    }
}

/// Removes integers with the encoding `DELTA_BINARY_PACKED` from `input`, and returns the largest.
/// Fails if there are more than `max_count`, since the library allocates as many as they declare.
pub(super) fn find_max_length(input: &mut &[u8], max_count: usize) -> Option<usize> {
    let mut read_count = || u32::try_from(read_varint(input)?).ok().map(|count| count as usize);
    let (block_length, miniblock_count, count) = (read_count()?, read_count()?, read_count()?);
    let miniblock_length = block_length.checked_div(miniblock_count)?;
    if miniblock_length == 0 || count > max_count {
        return None;
    }
    let mut length = read_zigzag(input)? as i32;
    let (mut max_length, mut remaining_count) = (length, count.saturating_sub(1));
    while remaining_count > 0 {
        let min_difference = read_zigzag(input)? as i32;
        let bit_widths = input.split_off(..miniblock_count)?;
        for &bit_width in bit_widths.iter().take(remaining_count.div_ceil(miniblock_length)) {
            let bit_width = (bit_width <= 32).then_some(usize::from(bit_width))?;
            let packed;
            (packed, *input) = input.split_at((miniblock_length * bit_width / 8).min(input.len()));
            for index in 0..miniblock_length.min(remaining_count) {
                let difference = unpack_integer(packed, index, bit_width).cast_signed();
                length = length.wrapping_add(min_difference).wrapping_add(difference);
                max_length = max_length.max(length);
            }
            remaining_count = remaining_count.saturating_sub(miniblock_length);
        }
    }
    Some(max_length.max(0) as usize)
}
