//! An index of the foreign files of the deleted branches that retain all their versions.
//!
//! Such a branch does not change while its entry in the catalog stays the same, so the index lets a
//! collection read it once instead of before every sweep.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zograph_commit::Result;
use zograph_commit::format::{NameEntry, encode_row};
use zograph_commit::maintenance::publication::read_optional_object;
use zograph_store::{ETag, Store, decode_object, encode_object};

/// A hint: without it, the branches are read again.
const INDEX_KEY: &str = "name-witnesses/deleted-files";

/// If one entry of a group changes, the other branches of that group are read again.
const MAX_GROUP_LENGTH: usize = 512;

/// Reading fewer branches again costs about as much as storing the index.
const MIN_STORED_NAME_COUNT: usize = 8;

#[derive(Default, Serialize, Deserialize)]
struct Group {
    entry_hashes: Vec<u64>,
    /// The union over the branches of `entry_hashes`.
    file_nonces: BTreeSet<u64>,
}

#[derive(Default)]
pub(super) struct DeletedFileIndex {
    groups: Vec<Group>,
    has_changed: bool,
    /// The tag of the stored index.
    etag: Option<ETag>,
}

fn hash_entry(entry: &NameEntry) -> u64 {
    xxh3_64(&encode_row(entry))
}

impl DeletedFileIndex {
    /// Reads the groups that have only entries of `entries`, and removes those from `entries`.
    pub(super) async fn read(store: &Store, entries: &mut Vec<NameEntry>) -> Result<Self> {
        if entries.len() < MIN_STORED_NAME_COUNT {
            return Ok(Self::default());
        }
        let object = read_optional_object(store, INDEX_KEY).await?;
        let etag = object.as_ref().map(|object| object.etag.clone());
        let mut groups: Vec<Group> =
            object.and_then(|it| decode_object(INDEX_KEY, &it.bytes).ok()).unwrap_or_default();
        let (hashes, stored_count) =
            (BTreeSet::from_iter(entries.iter().map(hash_entry)), groups.len());
        groups.retain(|group| group.entry_hashes.iter().all(|hash| hashes.contains(hash)));
        let indexed = BTreeSet::from_iter(groups.iter().flat_map(|it| &it.entry_hashes).copied());
        entries.retain(|entry| !indexed.contains(&hash_entry(entry)));
        Ok(Self { has_changed: groups.len() < stored_count, groups, etag })
    }

    pub(super) fn add_entry(&mut self, entry: &NameEntry, file_nonces: BTreeSet<u64>) {
        let mut group =
            self.groups.pop_if(|it| it.entry_hashes.len() < MAX_GROUP_LENGTH).unwrap_or_default();
        group.entry_hashes.push(hash_entry(entry));
        group.file_nonces.extend(file_nonces);
        self.groups.push(group);
        self.has_changed = true;
    }

    pub(super) async fn store_changes(&self, store: &Store) {
        let name_count: usize = self.groups.iter().map(|group| group.entry_hashes.len()).sum();
        if self.has_changed && name_count >= MIN_STORED_NAME_COUNT {
            // A collection must also run on a store that is full.
            _ = store.swap(INDEX_KEY, encode_object(&self.groups), self.etag.as_ref()).await;
        }
    }

    pub(super) fn into_file_nonces(self) -> impl Iterator<Item = u64> {
        self.groups.into_iter().flat_map(|group| group.file_nonces)
    }
}
