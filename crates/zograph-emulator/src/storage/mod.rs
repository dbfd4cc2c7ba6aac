//! Buckets of objects, in memory or on disk. Every operation on one key is atomic.

mod bucket;
mod disk;
mod multipart;
mod object;

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result};
use parking_lot::RwLock;
use s3s::{S3Error, S3Result, s3_error};

use self::bucket::Bucket;
pub(crate) use self::bucket::ListEntry;
use self::disk::DataDirectory;
use self::object::StoredObject;
pub(crate) use self::object::{Attributes, Conditions, Description, Reader, matches_etag};

/// On disk, the methods of this module block.
pub(crate) struct Storage {
    directory: Option<DataDirectory>,
    buckets: RwLock<BTreeMap<String, Arc<Bucket>>>,
}

impl Storage {
    /// Loads the buckets under `path`, if given, and creates those of `initial_buckets` that are missing.
    pub(crate) fn open(path: Option<PathBuf>, initial_buckets: &[&str]) -> Result<Self> {
        let directory = path.map(|path| {
            DataDirectory::open(&path)
                .with_context(|| format!("cannot open the data directory {}", path.display()))
        });
        let storage = Self { directory: directory.transpose()?, buckets: RwLock::default() };
        let names = storage.directory.as_ref().map(DataDirectory::list_buckets).transpose()?;
        for name in
            names.iter().flatten().map(String::as_str).chain(initial_buckets.iter().copied())
        {
            storage.open_bucket(name).with_context(|| format!("cannot load bucket {name:?}"))?;
        }
        Ok(storage)
    }

    pub(crate) fn is_on_disk(&self) -> bool {
        self.directory.is_some()
    }

    /// Succeeds for an existing bucket too, as S3 does in us-east-1.
    pub(crate) fn create_bucket(&self, name: &str) -> S3Result {
        self.open_bucket(name).map_err(convert_io_error)
    }

    fn open_bucket(&self, name: &str) -> io::Result<()> {
        let mut buckets = self.buckets.write();
        if !buckets.contains_key(name) {
            let directory = self.directory.as_ref().map(|directory| directory.open_bucket(name));
            buckets.insert(name.to_owned(), Arc::new(Bucket::load(directory.transpose()?)?));
        }
        Ok(())
    }

    pub(crate) fn get_bucket(&self, name: &str) -> S3Result<Arc<Bucket>> {
        let bucket = self.buckets.read().get(name).cloned();
        bucket.ok_or_else(|| s3_error!(NoSuchBucket, "bucket {name:?} does not exist"))
    }

    /// Returns the current version of the object at `bucket/key`.
    pub(crate) fn find_object(&self, path: &str) -> Option<Arc<StoredObject>> {
        let (bucket, key) = path.split_once('/')?;
        self.buckets.read().get(bucket)?.find_object(key)
    }

    pub(crate) fn list_buckets(&self) -> Vec<String> {
        self.buckets.read().keys().cloned().collect()
    }

    /// Returns the object count and the stored bytes of all buckets.
    pub(crate) fn get_usage(&self) -> (u64, u64) {
        let buckets = self.buckets.read();
        let usages = buckets.values().map(|bucket| bucket.get_usage());
        usages.fold((0, 0), |total, usage| (total.0 + usage.0, total.1 + usage.1))
    }
}

fn convert_io_error(error: io::Error) -> S3Error {
    s3_error!(InternalError, "I/O error in the data directory: {error}")
}
