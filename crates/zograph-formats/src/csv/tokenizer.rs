//! Splits CSV text into records and fields.
//!
//! The `csv` crate does not fit a load: it does not report whether a field was quoted, which
//! separates null from the empty string, and it reads the rest of the file into a field whose
//! closing quote is missing. A property test compares the two on well-formed input.

use std::borrow::Cow;

use memchr::{memchr, memchr_iter, memchr2, memrchr};
use zograph_commit::{Error, ErrorCode, Result};

use crate::location::create_invalid_request_error;
use crate::options::Quoting;

const QUOTING_ADVICE: &str = "If the file does not quote its fields, pass --quoting none";

/// The most fields in a record: the most columns of a spreadsheet.
const MAX_FIELD_COUNT: usize = 16_384;

/// The ASCII bytes that structure one file.
#[derive(Clone, Copy)]
pub(super) struct Dialect {
    pub(super) delimiter: u8,
    pub(super) terminator: u8,
    /// Whether spaces around a field are ignored.
    pub(super) trim: bool,
    pub(super) quoting: Quoting,
}

pub(super) struct Field<'a> {
    pub(super) text: Cow<'a, str>,
    pub(super) is_quoted: bool,
}

/// Returns the offset of the quote that closes the field whose content starts at `offset`.
fn find_closing_quote(bytes: &[u8], mut offset: usize) -> Option<usize> {
    loop {
        offset += memchr(b'"', &bytes[offset..])?;
        if bytes.get(offset + 1) != Some(&b'"') {
            return Some(offset);
        }
        offset += 2;
    }
}

impl Dialect {
    /// Returns the end of the last complete record in `bytes`, which start with a record.
    ///
    /// This is the only pass over a file that is sequential, so it visits quotes only.
    pub(super) fn find_last_boundary(self, bytes: &[u8]) -> Option<usize> {
        if self.quoting == Quoting::None {
            return Some(memrchr(self.terminator, bytes)? + 1);
        }
        let (mut boundary, mut offset) = (None, 0);
        loop {
            let quote = memchr(b'"', &bytes[offset..]).map(|length| offset + length);
            let unquoted = &bytes[offset..quote.unwrap_or(bytes.len())];
            boundary = memrchr(self.terminator, unquoted).map(|end| offset + end + 1).or(boundary);
            let Some(quote) = quote else { return boundary };
            let previous = bytes[..quote].iter().rfind(|&&byte| !self.is_padding(byte));
            offset = quote + 1;
            if previous.is_none_or(|&byte| byte == self.delimiter || byte == self.terminator) {
                let Some(closing_quote) = find_closing_quote(bytes, offset) else {
                    return boundary;
                };
                offset = closing_quote + 1;
            }
        }
    }

    fn is_padding(self, byte: u8) -> bool {
        self.trim && byte == b' ' && byte != self.delimiter
    }
}

pub(super) struct Tokenizer<'a> {
    dialect: Dialect,
    text: &'a str,
    /// The start of the next record.
    offset: usize,
    /// The number of the line at `offset`.
    pub(super) line_number: u64,
}

impl<'a> Tokenizer<'a> {
    pub(super) fn new(dialect: Dialect, text: &'a str, line_number: u64) -> Self {
        Self { dialect, text, offset: 0, line_number }
    }

    /// Replaces `fields` with the next record's, and returns its text. `None` at the end.
    pub(super) fn read_record(&mut self, fields: &mut Vec<Field<'a>>) -> Result<Option<&'a str>> {
        fields.clear();
        let (bytes, start) = (self.text.as_bytes(), self.offset);
        if start == bytes.len() {
            return Ok(None);
        }
        loop {
            if fields.len() == MAX_FIELD_COUNT {
                let message = format!("the record exceeds the limit of {MAX_FIELD_COUNT} fields");
                return Err(Error::new(ErrorCode::LimitExceeded, message));
            }
            self.skip_bytes(|dialect, byte| dialect.is_padding(byte));
            fields.push(match bytes.get(self.offset) {
                Some(b'"') if self.dialect.quoting == Quoting::Double => {
                    self.read_quoted_field()?
                }
                _ => self.read_unquoted_field(),
            });
            let record = &self.text[start..self.offset];
            match bytes.get(self.offset) {
                Some(&byte) if byte == self.dialect.delimiter => self.offset += 1,
                Some(&byte) if byte == self.dialect.terminator => {
                    self.offset += 1;
                    self.line_number += 1;
                    return Ok(Some(record));
                }
                None => return Ok(Some(record)),
                Some(_) => {
                    return Err(create_invalid_request_error(format!(
                        "text follows the closing quote of field {}; a quote inside a quoted \
                         field must be doubled. {QUOTING_ADVICE}",
                        fields.len()
                    )));
                }
            }
        }
    }

    fn skip_bytes(&mut self, is_skipped: impl Fn(Dialect, u8) -> bool) {
        let unread = self.text.as_bytes()[self.offset..].iter();
        self.offset += unread.take_while(|&&byte| is_skipped(self.dialect, byte)).count();
    }

    fn read_unquoted_field(&mut self) -> Field<'a> {
        let unread = &self.text[self.offset..];
        let length = memchr2(self.dialect.delimiter, self.dialect.terminator, unread.as_bytes());
        let mut text = &unread[..length.unwrap_or(unread.len())];
        self.offset += text.len();
        if unread.as_bytes().get(text.len()) != Some(&self.dialect.delimiter) {
            text = text.trim_end_matches('\r');
        }
        if self.dialect.trim {
            text = text.trim_end_matches(' ');
        }
        Field { text: Cow::Borrowed(text), is_quoted: false }
    }

    fn read_quoted_field(&mut self) -> Result<Field<'a>> {
        let end = find_closing_quote(self.text.as_bytes(), self.offset + 1).ok_or_else(|| {
            create_invalid_request_error(format!(
                "a quoted field has no closing quote. {QUOTING_ADVICE}"
            ))
        })?;
        let content = &self.text[self.offset + 1..end];
        self.line_number += memchr_iter(self.dialect.terminator, content.as_bytes()).count() as u64;
        self.offset = end + 1;
        self.skip_bytes(|dialect, byte| {
            dialect.is_padding(byte) || (byte == b'\r' && dialect.terminator == b'\n')
        });
        let text = match content.contains('"') {
            true => Cow::Owned(content.replace("\"\"", "\"")),
            false => Cow::Borrowed(content),
        };
        Ok(Field { text, is_quoted: true })
    }
}
