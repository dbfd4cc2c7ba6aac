//! Random access to the documents of an index, so that the whole index is never in memory.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Seek};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

use protobuf::rt::skip_field_for_tag;
use protobuf::{CodedInputStream, Message};
use scip::types::{Document, Metadata};
use zograph_commit::Result;

use super::mapping::{FileGraph, map_document};
use crate::location::{Locator, quote_excerpt};
use crate::{Input, InputDigest};

/// Protocol Buffers tags: the field number, then the wire type 2 for length-delimited.
const INDEX_METADATA_TAG: u32 = 1 << 3 | 2;
const INDEX_DOCUMENT_TAG: u32 = 2 << 3 | 2;
const DOCUMENT_PATH_TAG: u32 = 1 << 3 | 2;
const MAX_DOCUMENT_BYTES: u64 = 256 << 20;

/// The messages of one source file. Some indexers write several.
#[derive(Clone, Debug)]
pub struct DocumentLocation {
    /// The key of the `File` row: the repository, a slash and the relative path.
    pub path: String,
    ranges: Vec<Range<u64>>,
}

impl DocumentLocation {
    /// Returns the encoded size.
    pub fn get_byte_count(&self) -> u64 {
        self.ranges.iter().map(|range| range.end - range.start).sum()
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
    /// Sorted by path.
    pub documents: Vec<DocumentLocation>,
}

impl ScipIndex {
    /// Lists the documents. `repository` defaults to the last component of the project root.
    pub fn open(
        input: Input,
        repository: Option<String>,
        temporary_directory: &Path,
    ) -> Result<Self> {
        let locator = Locator::for_documents(&input.name);
        let (mut file, digest) =
            input.into_file(temporary_directory).map_err(|error| locator.reject_input(error))?;
        let (metadata, ranges) = list_documents(&mut file).map_err(|error| {
            locator.reject_input(format!("the file is not a SCIP index: {error}"))
        })?;
        let root_name = metadata.project_root.trim_end_matches('/').rsplit(['/', '\\', ':']).next();
        let repository = repository.unwrap_or_else(|| root_name.unwrap_or_default().to_owned());
        if repository.is_empty() {
            return Err(
                locator.reject_input("the index has no project root; pass --repository NAME")
            );
        }
        let documents = ranges.into_iter().map(|(relative_path, ranges)| DocumentLocation {
            path: format!("{repository}/{relative_path}"),
            ranges,
        });
        Ok(Self { file, locator, digest, documents: documents.collect(), repository })
    }

    /// Reads one document and maps it to rows.
    pub fn read_file_graph(&self, location: &DocumentLocation) -> Result<FileGraph> {
        let read_document = || {
            let mut document = Document::new();
            for range in &location.ranges {
                let mut bytes = vec![0; (range.end - range.start) as usize];
                self.file.read_exact_at(&mut bytes, range.start)?;
                document.merge_from_bytes(&bytes)?;
            }
            map_document(&self.repository, &location.path, &document).map_err(io::Error::other)
        };
        read_document().map_err(|error| {
            self.locator
                .reject_input(format!("document {}: {error}", quote_excerpt(&location.path)))
        })
    }
}

type DocumentRanges = BTreeMap<String, Vec<Range<u64>>>;

fn list_documents(file: &mut File) -> io::Result<(Metadata, DocumentRanges)> {
    file.rewind()?;
    let mut stream = CodedInputStream::new(file);
    let (mut metadata, mut documents) = (None, DocumentRanges::new());
    while let Some(tag) = stream.read_raw_tag_or_eof()? {
        match tag {
            INDEX_METADATA_TAG => metadata = Some(stream.read_message()?),
            INDEX_DOCUMENT_TAG => {
                let length = stream.read_raw_varint64()?;
                if length > MAX_DOCUMENT_BYTES {
                    let limit = format!("the limit is {MAX_DOCUMENT_BYTES}");
                    return Err(io::Error::other(format!(
                        "a document has {length} bytes; {limit}"
                    )));
                }
                let start = stream.pos();
                let path = read_relative_path(&stream.read_raw_bytes(length as u32)?)?;
                documents.entry(path).or_default().push(start..start + length);
            }
            _ => skip_field_for_tag(tag, &mut stream)?,
        }
    }
    Ok((metadata.ok_or_else(|| io::Error::other("it has no metadata"))?, documents))
}

fn read_relative_path(document: &[u8]) -> io::Result<String> {
    let mut stream = CodedInputStream::from_bytes(document);
    while let Some(tag) = stream.read_raw_tag_or_eof()? {
        match tag {
            DOCUMENT_PATH_TAG => return Ok(stream.read_string()?),
            _ => skip_field_for_tag(tag, &mut stream)?,
        }
    }
    Err(io::Error::other("a document has no relative_path"))
}
