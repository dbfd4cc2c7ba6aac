//! Checks the sizes in a Parquet page header, which the library allocates without a limit.

use std::io;

use zograph_table::encoding::read_zigzag;

/// A tag of Thrift's compact protocol: the difference to the previous field's ID, then the type.
const NEXT_INTEGER_TAG: u8 = 0x15;
const DICTIONARY_PAGE_TYPE: i64 = 2;

/// Removes the next field from `header`, if it is an integer.
fn read_integer(header: &mut &[u8]) -> Option<i64> {
    *header = header.strip_prefix(&[NEXT_INTEGER_TAG])?;
    read_zigzag(header)
}

/// Returns the uncompressed size of the page, and the number of values if it is a dictionary.
fn read_sizes(mut header: &[u8]) -> Option<(i64, Option<i64>)> {
    let header = &mut header;
    let (page_type, byte_count) = (read_integer(header)?, read_integer(header)?);
    let (_compressed_size, _checksum) = (read_integer(header)?, read_integer(header));
    let is_dictionary = page_type == DICTIONARY_PAGE_TYPE;
    // The tag of the nested header, whose first field is the number of values.
    header.split_off_first()?;
    Some((byte_count, if is_dictionary { read_integer(header) } else { None }))
}

/// Fails if the page that starts with `header` declares more than `max_bytes`, or more dictionary
/// values than bytes. A header that does not parse is left to the library.
pub(super) fn check_page_header(header: &[u8], max_bytes: i64) -> io::Result<()> {
    let reason = match read_sizes(header) {
        Some((byte_count, _)) if !(0..=max_bytes).contains(&byte_count) => {
            format!("a page declares {byte_count} bytes, which is more than its column has")
        }
        Some((byte_count, Some(count))) if !(0..=byte_count).contains(&count) => {
            format!("a dictionary page declares {count} values in {byte_count} bytes")
        }
        _ => return Ok(()),
    };
    Err(io::Error::other(reason))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_dictionary_needs_a_byte_for_each_value() {
        // 4 bytes, a checksum and 50 values. Only the page type and the nested header's tag differ.
        for (page_type, nested_tag, is_valid) in
            [(0, 0x1c, true), (3, 0x4c, true), (2, 0x3c, false)]
        {
            let header = [0x15, page_type * 2, 0x15, 8, 0x15, 8, 0x15, 1, nested_tag, 0x15, 100];
            assert_eq!(check_page_header(&header, 4).is_ok(), is_valid, "page type {page_type}");
            assert!(check_page_header(&header, 3).is_err());
        }
    }
}
