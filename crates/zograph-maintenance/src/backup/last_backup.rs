//! What a backup may assume about the destination, because the last one has left it so.

use std::collections::BTreeSet;
use std::ops::{Add, AddAssign, Sub};

use bytes::Bytes;
use futures::TryStreamExt;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128_with_seed;
use zograph_commit::maintenance::publication::{State, hash_content, read_optional_object};
use zograph_commit::maintenance::{HEADS, MARKERS};
use zograph_commit::{BranchName, MAIN_BRANCH, Result};
use zograph_store::{ObjectInfo, Store, boxed_future, decode_object, encode_object};

use super::{Backup, LAST_BACKUP_KEY};
use crate::collection::scan_all_pages;

const OBJECT_PREFIXES: [&str; 2] = ["data/", "intents/"];

/// The sum of a hash of the key and the size of each object, so a put or a deletion updates it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct ListingDigest(u128);

/// The contents of [`LAST_BACKUP_KEY`].
#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct LastBackup {
    pub(super) state: State,
    /// Of the files and intents.
    pub(super) objects: ListingDigest,
    pub(super) heads: ListingDigest,
}

/// The part of the source that one attempt need not look for in the destination.
pub(super) struct Baseline {
    /// The position of `main` in the last backup, which has every name that has been inactive since,
    /// except `missing_names`. It is 0 if this backup must look for all names and all objects.
    pub(super) copied_position: u64,
    /// The names of the source whose head or marker the destination may lack.
    pub(super) missing_names: BTreeSet<String>,
    /// The names that the cut must have, whatever the catalog says of them.
    pub(super) required_names: BTreeSet<String>,
    /// The files and intents of the destination, without those that this backup has put.
    pub(super) objects: ListingDigest,
    /// The hash of the object [`LAST_BACKUP_KEY`], which a concurrent backup may replace.
    pub(super) last_backup_hash: Option<u128>,
}

impl ListingDigest {
    pub(super) fn covers_key(key: &str) -> bool {
        OBJECT_PREFIXES.iter().any(|prefix| key.starts_with(prefix))
    }

    pub(super) fn hash_object(key: &str, size: u64) -> Self {
        Self(xxh3_128_with_seed(key.as_bytes(), size))
    }

    pub(super) fn hash_objects<'a>(objects: impl IntoIterator<Item = &'a ObjectInfo>) -> Self {
        let hashes = objects.into_iter().map(|it| Self::hash_object(&it.key, it.size));
        hashes.fold(Self::default(), Add::add)
    }

    async fn list_objects(store: &Store) -> Result<Self> {
        let [files, intents] = OBJECT_PREFIXES.map(|it| scan_all_pages(store, it.to_owned()));
        let add_page = |sum: Self, page: Vec<ObjectInfo>| {
            std::future::ready(Ok(sum + Self::hash_objects(&page)))
        };
        futures::stream::select(files, intents).try_fold(Self::default(), add_page).await
    }

    pub(super) async fn list_heads(store: &Store) -> Result<Self> {
        Ok(Self::hash_objects(HEADS.list_objects(store).await?.iter().map(|(_, it)| it)))
    }
}

impl Add for ListingDigest {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

impl AddAssign for ListingDigest {
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl Sub for ListingDigest {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0.wrapping_sub(other.0))
    }
}

impl LastBackup {
    pub(super) fn encode(&self) -> Bytes {
        encode_object(self)
    }

    /// Returns `None` if `bytes` are damaged. Releases up to 0.3.0 stored only the state.
    pub(super) fn decode_state(bytes: &[u8]) -> Option<State> {
        let state = decode_object::<Self>(LAST_BACKUP_KEY, bytes).map(|it| it.state);
        state.or_else(|_| decode_object(LAST_BACKUP_KEY, bytes)).ok()
    }
}

impl Backup {
    /// Lists the destination, whose backup has `state`. `source_names` have a head in the source.
    #[boxed_future]
    pub(super) async fn read_baseline(
        &self,
        state: Option<State>,
        source_names: BTreeSet<String>,
    ) -> Result<Baseline> {
        let (store, uploads) = (&self.destination, self.copier.uploader.get_digest());
        let (mut missing_names, mut copied_position) = (source_names.clone(), 0);
        let objects = ListingDigest::list_objects(store).await? - uploads;
        let Some(state) = state else {
            return Ok(Baseline {
                copied_position,
                missing_names,
                required_names: source_names,
                objects,
                last_backup_hash: None,
            });
        };
        let (last_backup, heads, mut markers) = futures::try_join!(
            read_optional_object(store, LAST_BACKUP_KEY),
            HEADS.list_objects(store),
            MARKERS.list_objects(store),
        )?;
        let marker_size = encode_object(&self.copy_id).len() as u64;
        markers.retain(|(_, marker)| marker.size == marker_size);
        let markers = BTreeSet::from_iter(markers.iter().map(|(name, _)| name.as_str()));
        for (name, _) in heads.iter().filter(|(name, _)| markers.contains(name.as_str())) {
            missing_names.remove(name.as_str());
        }
        let heads = ListingDigest::hash_objects(heads.iter().map(|(_, it)| it));
        let last_backup_hash = last_backup.as_ref().map(|object| hash_content(&object.bytes));
        let expected = LastBackup { state, objects, heads }.encode();
        let is_unchanged = last_backup.is_some_and(|stored| stored.bytes == expected);
        if is_unchanged && !self.options.rescan {
            let previous = self.read_previous_head(&BranchName::new(MAIN_BRANCH)?).await?;
            copied_position = previous.stored.map_or(0, |stored| stored.head.state.position);
        }
        // A full scan compares every head of the destination, and one without a record has no entry.
        let required_names =
            if copied_position == 0 { source_names } else { missing_names.clone() };
        Ok(Baseline { copied_position, missing_names, required_names, objects, last_backup_hash })
    }
}
