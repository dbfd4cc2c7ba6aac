//! Random access to the documents of an index, so that the whole index is never in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use protobuf::rt::skip_field_for_tag;
use protobuf::{CodedInputStream, Message};
use scip::types::Document;
use zograph_commit::{ErrorCode, Result};
use zograph_graph::limits::MAX_KEY_VALUE_BYTES;

use super::mapping::{FileGraph, OccurrenceSet, map_document};
use super::measurement::{DocumentSize, read_text};
use super::path::ProjectRoot;
use crate::location::{Locator, quote_excerpt};
use crate::{DecodeMemory, Input, InputDigest};

/// Protocol Buffers tags: the field number, then the wire type 2 for length-delimited.
const INDEX_METADATA_TAG: u32 = 1 << 3 | 2;
const INDEX_DOCUMENT_TAG: u32 = 2 << 3 | 2;
const DOCUMENT_OCCURRENCE_TAG: u32 = 2 << 3 | 2;
const METADATA_ROOT_TAG: u32 = 3 << 3 | 2;
const MAX_DOCUMENT_BYTES: u64 = 256 << 20;
/// A `DocumentLocation`, and its entry in the map that sorts them.
const LOCATION_BYTES: usize = 256;

/// The messages of one source file. Some indexers write several.
#[derive(Clone, Debug, Default)]
pub struct DocumentLocation {
    /// The key of the `File` row: the repository, a slash and the relative path.
    pub path: String,
    ranges: Vec<Range<u64>>,
    /// The sums of the fields of [`DocumentSize`].
    own_bytes: usize,
    path_copy_count: usize,
}

impl DocumentLocation {
    /// Returns the encoded size.
    pub fn get_byte_count(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
    }

    /// Estimates the memory that the document takes as messages and as rows.
    pub fn estimate_memory_bytes(&self) -> usize {
        self.own_bytes + self.path_copy_count * self.path.len()
    }
}

/// An open SCIP index.
pub struct ScipIndex {
    file: File,
    /// Names the index in errors. Its records are the `documents`.
    pub locator: Locator,
    /// The digest of the input.
    pub digest: InputDigest,
    /// The first component of every path.
    pub repository: String,
    /// The normalized directory that the paths of the index are relative to.
    pub project_root: String,
    /// Sorted by path.
    pub documents: Vec<DocumentLocation>,
}

impl ScipIndex {
    /// Lists the documents. `repository` defaults to the last component of the project root.
    /// Neither that list nor any document may need more than all of `memory`. It is `Throttled` unless
    /// `memory` has room for the part of a zstd window that exceeds `idle_buffer_bytes`, which the caller has
    /// reserved and does not use during this call.
    pub fn open(
        input: Input,
        repository: Option<String>,
        temporary_directory: &Path,
        memory: &Arc<DecodeMemory>,
        idle_buffer_bytes: usize,
    ) -> Result<Self> {
        let max_memory_bytes = memory.limit_bytes;
        let locator = Locator::for_documents(&input.name);
        let (mut file, digest) =
            input.into_file(temporary_directory, memory, idle_buffer_bytes).map_err(|error| {
                error.downcast().unwrap_or_else(|error| locator.reject_input(error))
            })?;
        let reject_size = |subject: &str| {
            let mut error = locator.reject_input(format!(
                "{subject} does not fit the {max_memory_bytes} bytes of memory for decoding; \
                 import a smaller index, or raise the memory of the process"
            ));
            error.code = ErrorCode::LimitExceeded;
            error
        };
        // The list exists beside the documents that are being decoded.
        let listing = list_documents(&mut file, max_memory_bytes / 2);
        let (project_root, documents) = listing.map_err(|error| match error.kind() {
            io::ErrorKind::OutOfMemory => reject_size("the list of documents"),
            _ => locator.reject_input(format!("the file is not a SCIP index: {error}")),
        })?;
        let root = ProjectRoot::parse(&project_root);
        let quoted_root = quote_excerpt(&project_root);
        let Some(repository) = repository.or(root.get_directory_name().map(str::to_owned)) else {
            return Err(locator.reject_input(format!(
                "the project root {quoted_root} has no directory name; pass --repository NAME"
            )));
        };
        if repository.is_empty() {
            return Err(locator.reject_input("the repository name is empty"));
        }
        let project_root = root.format_path();
        for (subject, text) in [("repository name", &repository), ("project root", &project_root)] {
            if text.len() > MAX_KEY_VALUE_BYTES {
                let reason = format!("the {subject} exceeds {MAX_KEY_VALUE_BYTES} bytes");
                let mut error = locator.reject_input(reason);
                error.code = ErrorCode::LimitExceeded;
                return Err(error);
            }
        }
        let mut normalized_documents = BTreeMap::<_, DocumentLocation>::new();
        for (path, location) in documents {
            let relative_path = root.normalize_path(&path).map_err(|cause| {
                locator.reject_input(format!(
                    "the relative_path {} {cause}; the project root is {quoted_root}",
                    quote_excerpt(&path)
                ))
            })?;
            let is_lossy = relative_path.contains(char::REPLACEMENT_CHARACTER);
            let file_path = format!("{repository}/{relative_path}");
            let document = normalized_documents.entry(relative_path).or_default();
            if is_lossy && !document.ranges.is_empty() {
                return Err(locator.reject_input(format!(
                    "the relative_path {} differs from another only in bytes that are not UTF-8",
                    quote_excerpt(&path)
                )));
            }
            document.path = file_path;
            document.ranges.extend(location.ranges);
            document.own_bytes += location.own_bytes;
            document.path_copy_count += location.path_copy_count;
            if document.estimate_memory_bytes() > max_memory_bytes {
                return Err(reject_size(&format!("document {}", quote_excerpt(&document.path))));
            }
        }
        let documents = normalized_documents.into_values().collect();
        Ok(Self { file, locator, digest, documents, repository, project_root })
    }

    /// Blocks until `memory` has room for the documents at `positions`, and returns their
    /// reservation.
    pub fn reserve_documents(
        &self,
        positions: Range<usize>,
        memory: &Arc<DecodeMemory>,
    ) -> impl Send + use<> {
        let documents = self.documents[positions].iter();
        memory.reserve(documents.map(DocumentLocation::estimate_memory_bytes).sum())
    }

    /// Reads one document and maps it to rows.
    pub fn read_file_graph(&self, location: &DocumentLocation) -> Result<FileGraph> {
        let read_document = || {
            let (mut document, mut occurrences) = (Document::new(), OccurrenceSet::default());
            for range in &location.ranges {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                self.file.read_exact_at(&mut bytes, range.start)?;
                decode_document(&bytes, &mut document, &mut occurrences)?;
            }
            map_document(&self.repository, &location.path, &document, &occurrences)
                .map_err(io::Error::other)
        };
        read_document().map_err(|error| {
            self.locator
                .reject_input(format!("document {}: {error}", quote_excerpt(&location.path)))
        })
    }
}

/// Merges the message in `bytes` into `document`, except its occurrences, which are decoded one at a
/// time into `occurrences`.
fn decode_document(
    bytes: &[u8],
    document: &mut Document,
    occurrences: &mut OccurrenceSet,
) -> io::Result<()> {
    let (mut stream, mut field_start) = (CodedInputStream::from_bytes(bytes), 0);
    while let Some(tag) = stream.read_raw_tag_or_eof()? {
        if tag == DOCUMENT_OCCURRENCE_TAG {
            occurrences.insert_occurrence(&stream.read_message()?).map_err(io::Error::other)?;
        } else {
            skip_field_for_tag(tag, &mut stream)?;
            document.merge_from_bytes(&bytes[field_start..stream.pos() as usize])?;
        }
        field_start = stream.pos() as usize;
    }
    Ok(())
}

/// Returns the project root, and the documents by their relative path. Their `path` is empty.
fn list_documents(
    file: &mut File,
    max_list_bytes: usize,
) -> io::Result<(String, BTreeMap<String, DocumentLocation>)> {
    file.rewind()?;
    let mut stream = CodedInputStream::new(file);
    let (mut project_root, mut documents) = (None, BTreeMap::<_, DocumentLocation>::new());
    let mut list_bytes = 0;
    while let Some(tag) = stream.read_raw_tag_or_eof()? {
        match tag {
            INDEX_METADATA_TAG => {
                let root = read_project_root(&mut stream)?;
                if let Some(previous) = project_root.replace(root.clone())
                    && ProjectRoot::parse(&previous) != ProjectRoot::parse(&root)
                {
                    return Err(io::Error::other(format!(
                        "it has two project roots, {} and {}; import each index separately",
                        quote_excerpt(&previous),
                        quote_excerpt(&root)
                    )));
                }
            }
            INDEX_DOCUMENT_TAG => {
                let length = stream.read_raw_varint64()?;
                if length > MAX_DOCUMENT_BYTES {
                    let limit = format!("the limit is {MAX_DOCUMENT_BYTES}");
                    return Err(io::Error::other(format!(
                        "a document has {length} bytes; {limit}"
                    )));
                }
                let start = stream.pos();
                let mut size = DocumentSize::measure(&mut stream, length)?;
                let path = size.relative_path.take();
                let path =
                    path.ok_or_else(|| io::Error::other("a document has no relative_path"))?;
                list_bytes += LOCATION_BYTES + 2 * path.len();
                if list_bytes > max_list_bytes {
                    return Err(io::ErrorKind::OutOfMemory.into());
                }
                let document = documents.entry(path).or_default();
                document.ranges.push(start..start + length);
                document.own_bytes += size.byte_count;
                document.path_copy_count += size.path_copy_count;
            }
            _ => skip_field_for_tag(tag, &mut stream)?,
        }
    }
    Ok((project_root.ok_or_else(|| io::Error::other("it has no metadata"))?, documents))
}

fn read_project_root(stream: &mut CodedInputStream<'_>) -> io::Result<String> {
    let length = stream.read_raw_varint64()?;
    let (mut project_root, outer_limit) = (String::new(), stream.push_limit(length)?);
    while let Some(tag) = stream.read_raw_tag_or_eof()? {
        match tag {
            METADATA_ROOT_TAG => project_root = read_text(stream)?,
            _ => skip_field_for_tag(tag, stream)?,
        }
    }
    if stream.bytes_until_limit() > 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    stream.pop_limit(outer_limit);
    Ok(project_root)
}
