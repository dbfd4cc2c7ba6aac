//! Multipart uploads. An incomplete upload does not survive a restart.

use std::collections::{BTreeMap, HashMap};
use std::fs::File;
use std::sync::Arc;

use bytes::Bytes;
use md5::{Digest, Md5};
use s3s::dto::CompletedPart;
use s3s::{S3Error, S3Result, s3_error};
use tempfile::TempPath;

use super::bucket::{Bucket, StagedObject};
use super::{Attributes, Conditions, Description, Reader, convert_io_error};

const MAX_PART_NUMBER: i32 = 10_000;
/// Applies to every part but the last.
const MIN_PART_BYTES: u64 = 5 << 20;

/// Incomplete uploads by key and upload ID.
pub(super) type Uploads = HashMap<(String, String), Upload>;

#[derive(Clone)]
pub(super) struct Upload {
    attributes: Attributes,
    parts: BTreeMap<i32, Arc<Part>>,
}

pub(crate) struct Part {
    md5: [u8; 16],
    size: u64,
    content: PartContent,
}

enum PartContent {
    Memory(Bytes),
    Disk(TempPath),
}

impl Part {
    fn open_reader(&self) -> S3Result<Reader> {
        Ok(match &self.content {
            PartContent::Memory(bytes) => Reader::Memory(bytes.clone()),
            PartContent::Disk(path) => {
                let file = Arc::new(File::open(path).map_err(convert_io_error)?);
                Reader::Disk { file, size: self.size }
            }
        })
    }
}

fn build_missing_upload_error(upload_id: &str) -> S3Error {
    s3_error!(NoSuchUpload, "upload {upload_id:?} does not exist, or was completed or aborted")
}

impl Bucket {
    pub(crate) fn create_upload(&self, key: &str, attributes: Attributes) -> String {
        let upload_id = format!("{:032x}", rand::random::<u128>());
        let upload = Upload { attributes, parts: BTreeMap::new() };
        self.uploads.lock().insert((key.to_owned(), upload_id.clone()), upload);
        upload_id
    }

    pub(crate) fn stage_part(&self, key: &str, bytes: Bytes, md5: [u8; 16]) -> S3Result<Part> {
        let size = bytes.len() as u64;
        let content = match &self.directory {
            None => PartContent::Memory(bytes),
            Some(directory) => {
                PartContent::Disk(directory.write_part(key, &bytes).map_err(convert_io_error)?)
            }
        };
        Ok(Part { md5, size, content })
    }

    pub(crate) fn add_part(&self, key: &str, upload_id: &str, number: i32, part: Part) -> S3Result {
        if !(1..=MAX_PART_NUMBER).contains(&number) {
            return Err(s3_error!(
                InvalidArgument,
                "partNumber must be between 1 and {MAX_PART_NUMBER}, got {number}"
            ));
        }
        let mut uploads = self.uploads.lock();
        let upload = uploads.get_mut(&(key.to_owned(), upload_id.to_owned()));
        let upload = upload.ok_or_else(|| build_missing_upload_error(upload_id))?;
        upload.parts.insert(number, Arc::new(part));
        Ok(())
    }

    pub(crate) fn remove_upload(&self, key: &str, upload_id: &str) -> S3Result {
        let upload = self.uploads.lock().remove(&(key.to_owned(), upload_id.to_owned()));
        upload.map(drop).ok_or_else(|| build_missing_upload_error(upload_id))
    }

    /// Validates `requested_parts` and stages their concatenation.
    pub(crate) fn assemble_upload(
        self: Arc<Self>,
        key: String,
        upload_id: &str,
        requested_parts: &[CompletedPart],
    ) -> S3Result<StagedObject> {
        let upload = self.uploads.lock().get(&(key.clone(), upload_id.to_owned())).cloned();
        let upload = upload.ok_or_else(|| build_missing_upload_error(upload_id))?;
        if requested_parts.is_empty() {
            return Err(s3_error!(MalformedXML, "the list of parts is empty"));
        }
        if !requested_parts.is_sorted_by(|left, right| left.part_number < right.part_number) {
            return Err(s3_error!(InvalidPartOrder, "part numbers must be ascending"));
        }
        let (mut sources, mut hasher) = (Vec::new(), Md5::new());
        for (index, requested) in requested_parts.iter().enumerate() {
            let number = requested.part_number.unwrap_or_default();
            let part = upload.parts.get(&number).filter(|part| {
                requested.e_tag.as_ref().is_some_and(|etag| etag.value() == hex::encode(part.md5))
            });
            let part = part.ok_or_else(|| {
                s3_error!(InvalidPart, "part {number} is missing or has another ETag")
            })?;
            if part.size < MIN_PART_BYTES && index + 1 < requested_parts.len() {
                return Err(s3_error!(
                    EntityTooSmall,
                    "part {number} is smaller than {MIN_PART_BYTES} bytes"
                ));
            }
            hasher.update(part.md5);
            sources.push(part.open_reader()?);
        }
        let description = Description {
            size: sources.iter().map(Reader::get_size).sum(),
            etag: format!("{}-{}", hex::encode(hasher.finalize()), sources.len()),
            attributes: upload.attributes,
        };
        self.stage_object(key, description, sources)
    }
}

impl StagedObject {
    /// Ends the upload, whether or not `conditions` hold, and returns the ETag of the new object.
    pub(crate) fn publish_upload(
        self,
        upload_id: &str,
        conditions: &Conditions,
    ) -> S3Result<String> {
        self.bucket.remove_upload(&self.key, upload_id)?;
        let etag = self.object.description.etag.clone();
        self.publish_object(conditions).map(|()| etag)
    }
}
