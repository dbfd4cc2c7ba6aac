//! Checks the sizes in a Parquet page header, which the library allocates without a limit.

use std::io;

use zograph_table::encoding::read_zigzag;

/// Tags of Thrift's compact protocol: the difference to the previous field's ID, then the type.
const NEXT_INTEGER_TAG: u8 = 0x15;
/// Field 7 after the checksum in field 4, or after field 3 if there is none.
const DICTIONARY_HEADER_TAGS: [u8; 2] = [0x3c, 0x4c];

/// Removes the next field from `header`, if it is an integer.
fn read_integer(header: &mut &[u8]) -> Option<i64> {
    *header = header.strip_prefix(&[NEXT_INTEGER_TAG])?;
    read_zigzag(header)
}

/// Returns the uncompressed size of the page, and the number of values if it is a dictionary.
fn read_sizes(mut header: &[u8]) -> Option<(i64, Option<i64>)> {
    let header = &mut header;
    let (_page_type, byte_count) = (read_integer(header)?, read_integer(header)?);
    let (_compressed_size, _checksum) = (read_integer(header)?, read_integer(header));
    let is_dictionary = DICTIONARY_HEADER_TAGS.contains(header.split_off_first()?);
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
