//! Puts objects at the rate of the link to the destination, and checks that they are still there.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use xxhash_rust::xxh3::xxh3_64;
use zograph_commit::Result;
use zograph_store::{Store, StoreError, TransferWindow};

use super::MAX_CONCURRENT_HEADS;
use super::last_backup::ListingDigest;
use crate::collection::{scan_all_pages, scan_pages};

/// A larger put is slow because of its size, and a hedge would only take its bandwidth.
const MAX_HEDGED_BYTES: u64 = 64 << 10;

pub(super) struct Uploader {
    store: Store,
    window: TransferWindow,
    /// By the prefix of the files or the intents of one owner, or that of a kind of token record.
    uploads: Mutex<BTreeMap<String, Uploads>>,
    /// The files and intents of all attempts.
    digest: Mutex<ListingDigest>,
}

struct Uploads {
    /// The least last segment of a key, if the prefix has shards.
    min_name: Option<String>,
    key_hashes: Vec<u64>,
}

impl Uploader {
    pub(super) fn new(store: Store) -> Self {
        Self {
            store,
            window: TransferWindow::default(),
            uploads: Mutex::default(),
            digest: Mutex::default(),
        }
    }

    pub(super) fn get_digest(&self) -> ListingDigest {
        *self.digest.lock()
    }

    /// `key` must be that of a file, an intent or a token record.
    pub(super) async fn put_object(&self, key: &str, bytes: Bytes) -> Result<(), StoreError> {
        let byte_count = bytes.len() as u64;
        let put = async {
            let is_stored = byte_count > MAX_HEDGED_BYTES
                && self.store.put_once(key, bytes.clone()).await.is_ok();
            if is_stored { Ok(()) } else { self.store.put_immutable(key, bytes).await }
        };
        self.window.run_transfer(byte_count, put).await?;
        let (directory, name) = match Vec::from_iter(key.rsplitn(3, '/'))[..] {
            [name, _shard, owner_directory] if ListingDigest::covers_key(key) => {
                *self.digest.lock() += ListingDigest::hash_object(key, byte_count);
                (owner_directory, Some(name.to_owned()))
            }
            _ => (key.rsplit_once('/').map_or("", |(directory, _)| directory), None),
        };
        let create_uploads = || Uploads { min_name: name.clone(), key_hashes: Vec::new() };
        let mut by_prefix = self.uploads.lock();
        let uploads = by_prefix.entry(format!("{directory}/")).or_insert_with(create_uploads);
        uploads.min_name = uploads.min_name.take().min(name);
        uploads.key_hashes.push(xxh3_64(key.as_bytes()));
        Ok(())
    }

    pub(super) fn forget_uploads(&self) {
        self.uploads.lock().clear();
    }

    /// Returns whether the store lists every object that has been put, and forgets those objects.
    pub(super) async fn are_uploads_stored(&self) -> Result<bool> {
        let check_prefix = |(prefix, mut uploads): (String, Uploads)| async move {
            uploads.key_hashes.sort_unstable();
            uploads.key_hashes.dedup();
            let mut pages = match uploads.min_name {
                Some(mut min_name) => {
                    // A listing starts after a key, so this must be a proper prefix of the name.
                    min_name.pop();
                    scan_pages(&self.store, prefix, Some(min_name), |_| false)
                }
                None => scan_all_pages(&self.store, prefix),
            };
            let mut stored_count = 0;
            while let Some(page) = pages.try_next().await? {
                let hashes = page.iter().map(|object| xxh3_64(object.key.as_bytes()));
                stored_count +=
                    hashes.filter(|hash| uploads.key_hashes.binary_search(hash).is_ok()).count();
            }
            Ok(stored_count >= uploads.key_hashes.len())
        };
        let by_prefix = std::mem::take(&mut *self.uploads.lock());
        let checks = stream::iter(by_prefix).map(check_prefix);
        checks.buffer_unordered(MAX_CONCURRENT_HEADS).try_all(std::future::ready).await
    }
}
