//! Parses JSON text without rounding an integer.
//!
//! `serde_json` passes an integer outside the 64-bit types to a visitor as the nearest float, so
//! only the text shows that it was rounded.

use serde::{Deserialize, de::Error as _};

use crate::{errors::truncate_text, value::parse_exact_integer};

/// An integer with fewer digits fits `i64`.
const MIN_DIGIT_COUNT: usize = 19;

/// Like [`serde_json::from_slice`], followed by [`check_json_integers`].
pub fn parse_exact_json<'a, T: Deserialize<'a>>(json: &'a [u8]) -> serde_json::Result<T> {
    let value = serde_json::from_slice(json)?;
    check_json_integers(json).map(|()| value)
}

/// Fails if the valid JSON text `json` has an integer that no `i64`, `u64` or `f64` equals.
pub fn check_json_integers(json: &[u8]) -> serde_json::Result<()> {
    let mut remainder = if has_long_digit_sequence(json) { json } else { &[] };
    while let Some(first_byte) = remainder.first() {
        let length = match first_byte {
            b'"' => measure_string(remainder),
            b'-' | b'0'..=b'9' => {
                let is_numeric =
                    |byte: &&u8| matches!(byte, b'0'..=b'9' | b'-' | b'+' | b'.' | b'e' | b'E');
                let length = remainder.iter().take_while(is_numeric).count();
                check_number(str::from_utf8(&remainder[..length]).unwrap_or_default())?;
                length
            }
            _ => 1,
        };
        remainder = &remainder[length..];
    }
    Ok(())
}

/// Returns whether `json` has [`MIN_DIGIT_COUNT`] consecutive digits. It skips most bytes.
fn has_long_digit_sequence(mut json: &[u8]) -> bool {
    while let Some(window) = json.first_chunk::<MIN_DIGIT_COUNT>() {
        let Some(index) = window.iter().rposition(|byte| !byte.is_ascii_digit()) else {
            return true;
        };
        json = &json[index + 1..];
    }
    false
}

/// Returns the length of the string at the start of `json`, with its quotes.
fn measure_string(json: &[u8]) -> usize {
    let mut offset = 1;
    while let Some(index) = json.get(offset..).and_then(|tail| memchr::memchr2(b'"', b'\\', tail)) {
        if json[offset + index] == b'"' {
            return offset + index + 1;
        }
        offset += index + 2;
    }
    json.len()
}

fn check_number(text: &str) -> serde_json::Result<()> {
    if text.len() < MIN_DIGIT_COUNT
        || text.contains(['.', 'e', 'E'])
        || text.parse::<i64>().is_ok()
        || text.parse::<u64>().is_ok()
        || parse_exact_integer(text).is_some()
    {
        return Ok(());
    }
    Err(serde_json::Error::custom(format_args!(
        "integer {} is outside the range of int64, and no float64 equals it; append `.0` to \
         store the nearest float64",
        truncate_text(text)
    )))
}
