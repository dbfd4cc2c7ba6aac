//! One bucket: an ordered index of its objects, and atomic writes to it.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use s3s::dto::ETagCondition;
use s3s::{S3Result, s3_error};
use tempfile::TempPath;

use super::disk::BucketDirectory;
use super::multipart::Uploads;
use super::object::StoredObject;
use super::{Conditions, Description, Reader, convert_io_error};

const KEY_LOCK_COUNT: usize = 4_096;

#[derive(Default)]
struct Index {
    objects: BTreeMap<String, Arc<StoredObject>>,
    stored_bytes: u64,
}

impl Index {
    /// Callers hold a reference to the previous object, so that it is not freed under the lock.
    fn replace_object(&mut self, key: &str, object: Option<StoredObject>) {
        self.stored_bytes += object.as_ref().map_or(0, |object| object.description.size);
        let previous = match object {
            Some(object) => self.objects.insert(key.to_owned(), Arc::new(object)),
            None => self.objects.remove(key),
        };
        self.stored_bytes -= previous.map_or(0, |object| object.description.size);
    }
}

pub(crate) struct Bucket {
    /// Held only for map operations, never during hashing or I/O.
    index: RwLock<Index>,
    /// Striped by key. A writer holds one from its condition check until the index is updated, and a
    /// reader while it opens the file, so that the file and the index entry are the same version.
    key_locks: Box<[RwLock<()>]>,
    key_hasher: RandomState,
    pub(super) directory: Option<BucketDirectory>,
    pub(super) uploads: Mutex<Uploads>,
}

/// An object that is complete, and durable if the bucket is on disk, but not yet visible.
pub(crate) struct StagedObject {
    pub(super) bucket: Arc<Bucket>,
    pub(super) key: String,
    pub(super) object: StoredObject,
    path: Option<TempPath>,
}

/// An object, or a common prefix if `object` is `None`.
pub(crate) struct ListEntry {
    pub(crate) name: String,
    pub(crate) object: Option<Arc<StoredObject>>,
}

impl Bucket {
    pub(super) fn load(directory: Option<BucketDirectory>) -> io::Result<Self> {
        let mut index = Index::default();
        if let Some(directory) = &directory {
            for (key, description) in directory.load_descriptions()? {
                index.replace_object(&key, Some(StoredObject::new(description, Bytes::new())));
            }
        }
        Ok(Self {
            index: RwLock::new(index),
            key_locks: (0..KEY_LOCK_COUNT).map(|_| RwLock::new(())).collect(),
            key_hasher: RandomState::new(),
            directory,
            uploads: Mutex::default(),
        })
    }

    pub(super) fn get_usage(&self) -> (u64, u64) {
        let index = self.index.read();
        (index.objects.len() as u64, index.stored_bytes)
    }

    fn get_key_lock(&self, key: &str) -> &RwLock<()> {
        &self.key_locks[self.key_hasher.hash_one(key) as usize % KEY_LOCK_COUNT]
    }

    pub(super) fn find_object(&self, key: &str) -> Option<Arc<StoredObject>> {
        self.index.read().objects.get(key).cloned()
    }

    pub(crate) fn get_object(&self, key: &str) -> S3Result<Arc<StoredObject>> {
        self.find_object(key).ok_or_else(|| s3_error!(NoSuchKey, "key {key:?} does not exist"))
    }

    pub(crate) fn open_object(&self, key: &str) -> S3Result<(Arc<StoredObject>, Reader)> {
        let _guard = self.get_key_lock(key).read();
        let object = self.get_object(key)?;
        let reader = match &self.directory {
            None => Reader::Memory(object.bytes.clone()),
            Some(directory) => Reader::Disk {
                file: Arc::new(directory.open_file(key).map_err(convert_io_error)?),
                size: object.description.size,
            },
        };
        Ok((object, reader))
    }

    /// Stages the concatenation of `sources` without taking a lock.
    pub(crate) fn stage_object(
        self: Arc<Self>,
        key: String,
        description: Description,
        sources: Vec<Reader>,
    ) -> S3Result<StagedObject> {
        let (bytes, path) = match (&self.directory, sources.as_slice()) {
            (Some(directory), _) => {
                (Bytes::new(), Some(directory.stage_file(&key, &description, &sources)?))
            }
            (None, [Reader::Memory(bytes)]) => (bytes.clone(), None),
            (None, _) => {
                let parts = sources.iter().map(|source| source.read_range(0..source.get_size()));
                (parts.collect::<S3Result<Vec<_>>>()?.concat().into(), None)
            }
        };
        Ok(StagedObject { bucket: self, key, object: StoredObject::new(description, bytes), path })
    }

    /// Deletes `key`. The deletion is durable after [`Self::sync_keys`].
    pub(crate) fn delete_object(&self, key: &str, if_match: Option<ETagCondition>) -> S3Result {
        let _guard = self.get_key_lock(key).write();
        let current = self.find_object(key);
        Conditions { if_match, if_none_match: None }.check_write(key, current.as_deref())?;
        if let (Some(_), Some(directory)) = (&current, &self.directory) {
            directory.remove_file(key).map_err(convert_io_error)?;
        }
        self.index.write().replace_object(key, None);
        Ok(())
    }

    pub(crate) fn sync_keys(&self, keys: &[&str]) -> S3Result {
        let Some(directory) = &self.directory else { return Ok(()) };
        directory.sync_keys(keys).map_err(convert_io_error)
    }

    /// Returns the first `limit` entries under `prefix` whose name is greater than `marker`.
    /// The cost depends on `limit`, not on the number of keys below a common prefix.
    pub(crate) fn list_entries(
        &self,
        prefix: &str,
        delimiter: Option<&str>,
        marker: &str,
        limit: usize,
    ) -> Vec<ListEntry> {
        let index = self.index.read();
        let seek_key =
            |start: &str| index.objects.range::<str, _>((Bound::Included(start), Bound::Unbounded));
        let mut objects = seek_key(prefix.max(marker));
        let mut entries: Vec<ListEntry> = Vec::new();
        while entries.len() < limit
            && let Some((key, object)) = objects.next()
            && let Some(suffix) = key.strip_prefix(prefix)
        {
            let group_length = delimiter.and_then(|text| Some(suffix.find(text)? + text.len()));
            let name = group_length.map_or(key.as_str(), |length| &key[..prefix.len() + length]);
            if name > entries.last().map_or(marker, |entry| &entry.name) {
                let object = group_length.is_none().then(|| object.clone());
                entries.push(ListEntry { name: name.to_owned(), object });
            }
            if group_length.is_some() {
                // Skips the group. The comparison above drops any of its keys that sort later.
                let group_end = format!("{name}{}", char::MAX);
                if group_end > *key {
                    objects = seek_key(&group_end);
                }
            }
        }
        entries
    }
}

impl StagedObject {
    /// Checks `conditions` and makes the object visible, atomically.
    pub(crate) fn publish_object(self, conditions: &Conditions) -> S3Result {
        let Self { bucket, key, object, path } = self;
        let _guard = bucket.get_key_lock(&key).write();
        let previous = bucket.find_object(&key);
        conditions.check_write(&key, previous.as_deref())?;
        if let (Some(directory), Some(path)) = (&bucket.directory, path) {
            directory.publish_file(path, &key).map_err(convert_io_error)?;
        }
        // After the rename the index must change too, even if the fsync fails.
        let sync_result = bucket.sync_keys(&[&key]);
        bucket.index.write().replace_object(&key, Some(object));
        sync_result
    }
}
