//! Estimates the memory of a document's messages and rows from its encoding, in constant memory.

use std::collections::HashSet;
use std::io;

use protobuf::CodedInputStream;
use protobuf::rt::skip_field_for_tag;
use xxhash_rust::xxh3::xxh3_64;
use zograph_graph::limits::MAX_KEY_VALUE_BYTES;

use super::grammar::parse_package;
use super::symbol::is_global_symbol;

/// Protocol Buffers tags: the field number, then the wire type 2 for length-delimited.
const FIELD_1: u32 = 1 << 3 | 2;
const FIELD_2: u32 = 2 << 3 | 2;
const FIELD_3: u32 = 3 << 3 | 2;
const FIELD_4: u32 = 4 << 3 | 2;
const FIELD_6: u32 = 6 << 3 | 2;
const FIELD_7: u32 = 7 << 3 | 2;
/// The numbers of the fields of an occurrence that hold an enclosing range.
const ENCLOSING_RANGE_FIELDS: [u32; 3] = [7, 10, 11];

/// A byte of the encoding is read, decoded and copied to a row, and may be a packed integer.
const BYTE_EXPANSION: usize = 4;
/// A decoded message, and any other field, in vectors that are half empty.
const MESSAGE_BYTES: usize = 320;
const FIELD_BYTES: usize = 32;
/// A compact edge, and its entry in the comparison with the stored edges, without their keys.
pub(super) const EDGE_BYTES: usize = 340;
/// A parsed symbol with its parent and their rows, and each of its descriptors.
const SYMBOL_BYTES: usize = 2_048;
const DESCRIPTOR_BYTES: usize = 256;
/// The copies of its text that those contain.
const SYMBOL_COPY_COUNT: usize = 8;
/// A symbol beyond this many distinct ones counts at each occurrence.
const MAX_KNOWN_SYMBOL_COUNT: usize = 1 << 18;
/// A longer path or symbol is not read here.
const MAX_TEXT_BYTES: u64 = 1 << 20;

#[derive(Clone, Copy)]
enum MessageKind {
    Document,
    /// The `signature_documentation` of a symbol.
    Signature,
    Occurrence,
    Information,
    Relationship,
    Diagnostic,
}

#[derive(Default)]
pub(super) struct DocumentSize {
    pub(super) relative_path: Option<String>,
    /// The memory without the copies of the file's path, whose length depends on the repository.
    pub(super) byte_count: usize,
    pub(super) path_copy_count: usize,
    edge_count: usize,
    known_symbols: HashSet<u64>,
    /// The memory of the distinct symbols, and their number.
    symbol_bytes: usize,
    symbol_count: usize,
    /// Whether the ID of any symbol will contain the repository.
    has_unnamed_package: bool,
    /// The number of enclosing ranges.
    body_count: usize,
    /// The number of distinct symbols that `Calls` or `Uses` can lead to.
    target_count: usize,
    /// The number of occurrences of those symbols, and the sum of the lengths of their symbols.
    target_occurrence_count: usize,
    target_bytes: usize,
    /// The largest decoded occurrence. Only one is in memory at a time.
    max_occurrence_bytes: usize,
}

impl DocumentSize {
    /// Reads the document of `length` bytes that comes next in `stream`.
    pub(super) fn measure(stream: &mut CodedInputStream<'_>, length: u64) -> io::Result<Self> {
        let mut size = Self { byte_count: BYTE_EXPANSION * length as usize, ..Self::default() };
        size.add_message(stream, length, MessageKind::Document)?;
        // Each pair of a source (a definition or the module) and a target has at most one edge of
        // `Calls` or `Uses`, whose key holds both.
        let source_count = size.body_count.min(size.symbol_count) + 1;
        let dependency_count =
            size.target_occurrence_count.min(source_count.saturating_mul(size.target_count));
        let dependency_key_bytes = 2 * size.target_bytes / size.target_occurrence_count.max(1);
        size.edge_count += dependency_count;
        size.byte_count += size.symbol_bytes
            + size.max_occurrence_bytes
            + dependency_count * dependency_key_bytes
            + size.edge_count * EDGE_BYTES;
        size.path_copy_count = 2 * size.edge_count;
        if size.has_unnamed_package {
            size.path_copy_count += size.edge_count + SYMBOL_COPY_COUNT * size.symbol_count;
        }
        Ok(size)
    }

    fn add_message(
        &mut self,
        stream: &mut CodedInputStream<'_>,
        length: u64,
        kind: MessageKind,
    ) -> io::Result<()> {
        use MessageKind::{Diagnostic, Document, Information, Occurrence, Relationship, Signature};
        self.byte_count += MESSAGE_BYTES;
        let (end, outer_limit) = (stream.pos().saturating_add(length), stream.push_limit(length)?);
        while let Some(tag) = stream.read_raw_tag_or_eof()? {
            self.byte_count += FIELD_BYTES;
            let inner_kind = match (kind, tag) {
                (Document | Signature, FIELD_2) => Occurrence,
                (Document, FIELD_3) => Information,
                (Information, FIELD_4) => Relationship,
                (Information, FIELD_7) => Signature,
                (Occurrence, FIELD_6) => Diagnostic,
                (Document, FIELD_1) => {
                    self.relative_path = Some(read_text(stream)?);
                    continue;
                }
                (Occurrence, FIELD_2) | (Relationship, FIELD_1) => {
                    self.add_edge(&read_text(stream)?);
                    continue;
                }
                (Information, FIELD_1) => {
                    self.add_symbol(&read_text(stream)?);
                    continue;
                }
                _ => {
                    if matches!(kind, Occurrence) && ENCLOSING_RANGE_FIELDS.contains(&(tag >> 3)) {
                        self.body_count += 1;
                    }
                    skip_field_for_tag(tag, stream)?;
                    continue;
                }
            };
            let length = stream.read_raw_varint64()?;
            let previous_bytes = self.byte_count;
            self.add_message(stream, length, inner_kind)?;
            if let (Document, Occurrence) = (kind, inner_kind) {
                // Its encoding stays in memory, and later the key of its stored edge.
                let retained_bytes = previous_bytes - (BYTE_EXPANSION - 1) * length as usize;
                self.max_occurrence_bytes =
                    self.max_occurrence_bytes.max(self.byte_count - retained_bytes);
                self.byte_count = retained_bytes;
            }
        }
        stream.pop_limit(outer_limit);
        if stream.pos() == end { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }

    /// Counts an edge to the symbol `text`.
    fn add_edge(&mut self, text: &str) {
        if !is_global_symbol(text) {
            return;
        }
        self.edge_count += 1;
        if is_dependency_target(text) {
            self.target_occurrence_count += 1;
            self.target_bytes += text.len().min(MAX_KEY_VALUE_BYTES);
        }
        self.add_symbol(text);
    }

    fn add_symbol(&mut self, text: &str) {
        let hash = xxh3_64(text.as_bytes());
        if !is_global_symbol(text) || self.known_symbols.contains(&hash) {
            return;
        }
        if self.known_symbols.len() < MAX_KNOWN_SYMBOL_COUNT {
            self.known_symbols.insert(hash);
        }
        let descriptor_count = text.bytes().filter(|byte| b"/#.:!)]".contains(byte)).count();
        // It also has an edge to its parent.
        self.edge_count += 1;
        self.symbol_count += 1;
        self.target_count += usize::from(is_dependency_target(text));
        self.has_unnamed_package |=
            parse_package(text).is_some_and(|(symbol, _)| symbol.package.name.is_empty());
        self.symbol_bytes += SYMBOL_BYTES
            + descriptor_count * DESCRIPTOR_BYTES
            + SYMBOL_COPY_COUNT * text.len().min(MAX_KEY_VALUE_BYTES);
    }
}

/// Returns whether the symbol `text` is a method, a term, a type or a macro.
fn is_dependency_target(text: &str) -> bool {
    text.ends_with(['.', '#', '!'])
}

/// Reads a string field, whose tag has been read.
pub(super) fn read_text(stream: &mut CodedInputStream<'_>) -> io::Result<String> {
    let length = stream.read_raw_varint64()?;
    if length > MAX_TEXT_BYTES {
        let message = format!("a path or symbol has {length} bytes; the limit is {MAX_TEXT_BYTES}");
        return Err(io::Error::other(message));
    }
    String::from_utf8(stream.read_raw_bytes(length as u32)?).map_err(io::Error::other)
}
