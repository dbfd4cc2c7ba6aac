//! The tagged fields of runs and manifests.
//!
//! Byte strings are vectors, because a run outlives the batch that it is decoded from.

use std::sync::Arc;

use prost::{Message, Oneof};
use zograph_store::{Tagged, check_counter, decode_tagged_or_legacy};

use super::legacy::LegacyManifest;
use super::{Extent, Fragment};
use crate::run::{Manifest, ManifestEntry, ManifestLocation, RunDescriptor};
use crate::{FileId, FileKind, FileNamer, OwnerId, Result, Run, RunId};

/// A stored [`FileId`].
#[derive(Message)]
pub struct FileIdMessage {
    #[prost(bytes, tag = "1")]
    owner: Vec<u8>,
    #[prost(uint64, tag = "2")]
    sequence: u64,
    #[prost(fixed64, tag = "3")]
    nonce: u64,
    #[prost(uint32, tag = "4")]
    kind: u32,
}

#[derive(Message)]
pub(crate) struct ExtentMessage {
    #[prost(uint64, tag = "1")]
    offset: u64,
    #[prost(uint64, tag = "2")]
    length: u64,
    #[prost(fixed64, tag = "3")]
    checksum: u64,
}

#[derive(Message)]
pub(crate) struct EntryMessage {
    #[prost(bytes, tag = "1")]
    first_key: Vec<u8>,
    #[prost(bytes, tag = "2")]
    last_key: Vec<u8>,
    #[prost(uint64, optional, tag = "3")]
    version: Option<u64>,
    #[prost(message, required, tag = "4")]
    file: FileIdMessage,
    #[prost(message, required, tag = "5")]
    file_extent: ExtentMessage,
    #[prost(uint64, tag = "6")]
    offset: u64,
    #[prost(message, required, tag = "7")]
    index_extent: ExtentMessage,
    #[prost(uint64, tag = "8")]
    row_count: u64,
    #[prost(uint64, tag = "9")]
    max_version: u64,
}

#[derive(Message)]
pub(crate) struct ManifestMessage {
    #[prost(message, repeated, tag = "2")]
    entries: Vec<EntryMessage>,
}

#[derive(Message)]
struct ManifestFileMessage {
    #[prost(message, required, tag = "1")]
    file: FileIdMessage,
    #[prost(message, required, tag = "2")]
    extent: ExtentMessage,
}

#[derive(Oneof)]
enum LocationMessage {
    #[prost(message, tag = "10")]
    Inline(ManifestMessage),
    #[prost(message, tag = "11")]
    Stored(ManifestFileMessage),
}

/// A stored [`Run`].
#[derive(Message)]
pub struct RunMessage {
    #[prost(bytes, tag = "1")]
    id: Vec<u8>,
    #[prost(bytes, tag = "2")]
    owner: Vec<u8>,
    #[prost(uint64, tag = "3")]
    sequence: u64,
    #[prost(uint64, tag = "4")]
    row_count: u64,
    #[prost(uint64, tag = "5")]
    stored_bytes: u64,
    #[prost(uint64, tag = "6")]
    fragment_count: u64,
    #[prost(uint64, tag = "7")]
    max_version: u64,
    #[prost(bytes, tag = "8")]
    first_key_prefix: Vec<u8>,
    #[prost(bytes, tag = "9")]
    last_key_prefix: Vec<u8>,
    #[prost(oneof = "LocationMessage", tags = "10, 11")]
    manifest: Option<LocationMessage>,
    #[prost(uint64, optional, tag = "12")]
    version: Option<u64>,
    #[prost(bytes, tag = "13")]
    lower_bound: Vec<u8>,
}

impl Manifest {
    /// Decodes the object `file`, which may have any format.
    pub(crate) fn decode(file: FileId, bytes: &[u8]) -> Result<Self> {
        decode_tagged_or_legacy::<_, LegacyManifest>(&file.to_key(), bytes)
    }
}

impl Tagged for FileId {
    type Message = FileIdMessage;

    fn to_message(&self) -> FileIdMessage {
        let Self { owner, sequence, nonce, kind } = *self;
        FileIdMessage { owner: owner.0.into(), sequence, nonce, kind: kind as u32 }
    }

    fn from_message(FileIdMessage { owner, sequence, nonce, kind }: FileIdMessage) -> Option<Self> {
        let kind = FileKind::ALL.into_iter().find(|&candidate| candidate as u32 == kind)?;
        Some(Self { owner: OwnerId(owner.try_into().ok()?), sequence, nonce, kind })
    }
}

impl Tagged for Extent {
    type Message = ExtentMessage;

    fn to_message(&self) -> ExtentMessage {
        ExtentMessage { offset: self.offset, length: self.length, checksum: self.checksum }
    }

    fn from_message(ExtentMessage { offset, length, checksum }: ExtentMessage) -> Option<Self> {
        Some(Self { offset: check_counter(offset)?, length: check_counter(length)?, checksum })
    }
}

impl Tagged for ManifestEntry {
    type Message = EntryMessage;

    fn to_message(&self) -> EntryMessage {
        EntryMessage {
            first_key: self.first_key.to_vec(),
            last_key: self.last_key.to_vec(),
            version: self.version,
            file: self.fragment.file.to_message(),
            file_extent: self.fragment.file_extent.to_message(),
            offset: self.fragment.offset,
            index_extent: self.fragment.index_extent.to_message(),
            row_count: self.fragment.row_count,
            max_version: self.fragment.max_version,
        }
    }

    fn from_message(message: EntryMessage) -> Option<Self> {
        let fragment = Fragment {
            file: FileId::from_message(message.file)?,
            file_extent: Extent::from_message(message.file_extent)?,
            offset: message.offset,
            index_extent: Extent::from_message(message.index_extent)?,
            row_count: check_counter(message.row_count)?,
            max_version: message.max_version,
        };
        let (first_key, last_key) = (message.first_key.into(), message.last_key.into());
        Some(Self { first_key, last_key, version: message.version, fragment })
    }
}

impl Tagged for Manifest {
    type Message = ManifestMessage;

    fn to_message(&self) -> ManifestMessage {
        ManifestMessage { entries: ManifestEntry::to_messages(&self.entries) }
    }

    fn from_message(message: ManifestMessage) -> Option<Self> {
        Some(Self { entries: ManifestEntry::from_messages(message.entries)? })
    }
}

impl Tagged for Run {
    type Message = RunMessage;

    fn to_message(&self) -> RunMessage {
        let run = &*self.0;
        let manifest = match &run.manifest {
            ManifestLocation::Inline(manifest) => LocationMessage::Inline(manifest.to_message()),
            ManifestLocation::Stored(file, extent) => {
                LocationMessage::Stored(ManifestFileMessage {
                    file: file.to_message(),
                    extent: extent.to_message(),
                })
            }
        };
        RunMessage {
            id: run.id.0.into(),
            owner: run.namer.owner.0.into(),
            sequence: run.namer.sequence,
            row_count: run.row_count,
            stored_bytes: run.stored_bytes,
            fragment_count: run.fragment_count,
            max_version: run.max_version,
            first_key_prefix: run.first_key_prefix.to_vec(),
            last_key_prefix: run.last_key_prefix.to_vec(),
            manifest: Some(manifest),
            version: run.version,
            lower_bound: run.lower_bound.to_vec(),
        }
    }

    fn from_message(message: RunMessage) -> Option<Self> {
        let manifest = match message.manifest? {
            LocationMessage::Inline(manifest) => {
                ManifestLocation::Inline(Arc::new(Manifest::from_message(manifest)?))
            }
            LocationMessage::Stored(ManifestFileMessage { file, extent }) => {
                ManifestLocation::Stored(FileId::from_message(file)?, Extent::from_message(extent)?)
            }
        };
        let owner = OwnerId(message.owner.try_into().ok()?);
        Some(Self(Arc::new(RunDescriptor {
            id: RunId(message.id.try_into().ok()?),
            namer: FileNamer { owner, sequence: message.sequence },
            row_count: check_counter(message.row_count)?,
            stored_bytes: check_counter(message.stored_bytes)?,
            fragment_count: check_counter(message.fragment_count)?,
            max_version: message.max_version,
            first_key_prefix: message.first_key_prefix.into(),
            last_key_prefix: message.last_key_prefix.into(),
            manifest,
            version: message.version,
            lower_bound: message.lower_bound.into(),
        })))
    }
}
