//! The description and content of one object, and write conditions.

use std::collections::BTreeSet;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use hyper::header::HeaderValue;
use parking_lot::Mutex;
use s3s::dto::{ETagCondition, Metadata, Timestamp};
use s3s::{S3Result, s3_error};
use serde::{Deserialize, Serialize};

use super::convert_io_error;
use crate::ReadHistory;

/// No source gives the age from which S3 reads an object more slowly.
const OLD_OBJECT_AGE: Duration = Duration::from_secs(3600);

/// The properties of an object that do not depend on its content.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Attributes {
    /// Unix time at which the upload was received. S3 reports whole seconds.
    pub(crate) modified_s: u64,
    pub(crate) content_type: Option<String>,
    pub(crate) metadata: Box<[(String, String)]>,
}

impl Attributes {
    pub(crate) fn new(content_type: Option<String>, metadata: Option<Metadata>) -> Self {
        let modified_s = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        Self { modified_s, content_type, metadata: metadata.into_iter().flatten().collect() }
    }

    pub(crate) fn get_modified_time(&self) -> Timestamp {
        (UNIX_EPOCH + Duration::from_secs(self.modified_s)).into()
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Description {
    pub(crate) size: u64,
    pub(crate) etag: String,
    pub(crate) attributes: Attributes,
}

pub(crate) struct StoredObject {
    pub(crate) description: Description,
    /// Empty if the content is on disk.
    pub(super) bytes: Bytes,
    /// The `Range` headers with which this version has been read, if the profile depends on that.
    read_ranges: Mutex<BTreeSet<Option<HeaderValue>>>,
}

impl StoredObject {
    pub(super) fn new(description: Description, bytes: Bytes) -> Self {
        Self { description, bytes, read_ranges: Mutex::default() }
    }

    pub(crate) fn get_read_history(&self, range: &Option<HeaderValue>) -> ReadHistory {
        let modified_time =
            UNIX_EPOCH + Duration::from_secs(self.description.attributes.modified_s);
        match self.read_ranges.lock().contains(range) {
            true => ReadHistory::Repeated,
            false if modified_time.elapsed().is_ok_and(|age| age >= OLD_OBJECT_AGE) => {
                ReadHistory::FirstOfOldObject
            }
            false => ReadHistory::First,
        }
    }

    pub(crate) fn record_read(&self, range: Option<HeaderValue>) {
        self.read_ranges.lock().insert(range);
    }
}

/// The content of one version of an object. It stays readable after an overwrite or a delete.
#[derive(Clone)]
pub(crate) enum Reader {
    Memory(Bytes),
    /// The content is the first `size` bytes of `file`.
    Disk {
        file: Arc<File>,
        size: u64,
    },
}

impl Reader {
    pub(crate) fn is_on_disk(&self) -> bool {
        matches!(self, Self::Disk { .. })
    }

    pub(super) fn get_size(&self) -> u64 {
        match self {
            Self::Memory(bytes) => bytes.len() as u64,
            Self::Disk { size, .. } => *size,
        }
    }

    /// Reads `range`, which must lie within the content.
    pub(crate) fn read_range(&self, range: Range<u64>) -> S3Result<Bytes> {
        match self {
            Self::Memory(bytes) => Ok(bytes.slice(range.start as usize..range.end as usize)),
            Self::Disk { file, .. } => {
                let mut buffer = vec![0; (range.end - range.start) as usize];
                file.read_exact_at(&mut buffer, range.start).map_err(convert_io_error)?;
                Ok(buffer.into())
            }
        }
    }
}

/// The If-Match and If-None-Match headers of a request.
pub(crate) struct Conditions {
    pub(crate) if_match: Option<ETagCondition>,
    pub(crate) if_none_match: Option<ETagCondition>,
}

impl Conditions {
    /// Refuses If-None-Match with an ETag, which S3 supports for reads only.
    pub(crate) fn for_write(
        if_match: Option<ETagCondition>,
        if_none_match: Option<ETagCondition>,
    ) -> S3Result<Self> {
        if if_none_match.as_ref().is_some_and(|condition| !condition.is_any()) {
            return Err(s3_error!(NotImplemented, "If-None-Match on a write must be *"));
        }
        Ok(Self { if_match, if_none_match })
    }

    pub(super) fn check_write(&self, key: &str, current: Option<&StoredObject>) -> S3Result {
        match (current, &self.if_match) {
            (Some(_), _) if self.if_none_match.is_some() => {
                Err(s3_error!(PreconditionFailed, "If-None-Match failed: key {key:?} exists"))
            }
            (Some(object), Some(expected)) if !matches_etag(expected, &object.description.etag) => {
                Err(s3_error!(PreconditionFailed, "If-Match failed: key {key:?} has another ETag"))
            }
            (None, Some(_)) => Err(s3_error!(NoSuchKey, "If-Match failed: key {key:?} is missing")),
            _ => Ok(()),
        }
    }
}

pub(crate) fn matches_etag(condition: &ETagCondition, etag: &str) -> bool {
    condition.as_etag().is_none_or(|expected| expected.value() == etag)
}
