//! Compares the catalog with the stored heads, which are authoritative.
//!
//! A head that an operator puts back changes neither the catalog nor a witness. Only a listing of the
//! heads shows it, by its size or its modification time.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use xxhash_rust::xxh3::xxh3_64;
use zograph_store::{ETag, ObjectInfo, boxed_future, decode_object, encode_object};

use super::MAX_CONCURRENT_NAMES;
use super::repair::ALL_ACTIVE_NAMES;
use crate::format::encode_row;
use crate::identity::publication::read_optional_object;
use crate::name::HEADS;
use crate::{BranchName, Error, ErrorCode, MAIN_BRANCH, Node, Result};

/// Holds the fingerprints of deleted heads that agree with their entries. It is a hint: without it,
/// those heads are read again.
const CHECKED_HEADS_KEY: &str = "name-witnesses/checked-heads";

/// Reading fewer heads again costs about as much as storing their fingerprints.
const MIN_STORED_FINGERPRINT_COUNT: usize = 8;

/// The result of [`Node::compare_heads_with_catalog`].
#[derive(Default)]
pub struct HeadComparison {
    /// The names that have a head.
    pub stored_names: BTreeSet<String>,
    /// Those of them whose records the catalog hides.
    pub hidden_names: Vec<String>,
    /// The next contents of [`CHECKED_HEADS_KEY`], if they have changed.
    fingerprints: Option<BTreeSet<u64>>,
    /// The tag of the object that `fingerprints` replace.
    etag: Option<ETag>,
}

enum Verdict {
    Hidden(String),
    Deleted { fingerprint: u64 },
    Unknown,
}

fn compute_fingerprint(ObjectInfo { key, size, modified_ms }: &ObjectInfo) -> u64 {
    xxh3_64(&encode_row(&(key, size, modified_ms)))
}

impl Node {
    /// Lists all heads, and reads those of inactive names that have changed since the last
    /// [`repair_hidden_names`](Self::repair_hidden_names). It writes nothing.
    #[boxed_future]
    pub async fn compare_heads_with_catalog(&self) -> Result<HeadComparison> {
        self.resolve_namespace().await?;
        let (heads, checked) = futures::try_join!(
            HEADS.list_objects(self.store()),
            read_optional_object(self.store(), CHECKED_HEADS_KEY)
        )?;
        let stored_names = heads.iter().map(|(name, _)| name.to_string()).collect();
        let etag = checked.as_ref().map(|object| object.etag.clone());
        let mut comparison = HeadComparison { stored_names, etag, ..HeadComparison::default() };
        let Some(entries) = self.read_catalog(ALL_ACTIVE_NAMES).await? else {
            return Ok(comparison);
        };
        let active_names =
            BTreeSet::from_iter(entries.iter().map(|it| it.name.as_str()).chain([MAIN_BRANCH]));
        let checked: BTreeSet<u64> = checked
            .and_then(|object| decode_object(CHECKED_HEADS_KEY, &object.bytes).ok())
            .unwrap_or_default();
        let (mut fingerprints, mut changed_heads) = (BTreeSet::new(), Vec::new());
        for (name, object) in heads {
            if checked.contains(&compute_fingerprint(&object)) {
                fingerprints.insert(compute_fingerprint(&object));
            } else if !active_names.contains(name.as_str()) {
                changed_heads.push((name, object));
            }
        }
        let mut verdicts = stream::iter(changed_heads)
            .map(|(name, object)| self.check_listed_head(name, object))
            .buffer_unordered(MAX_CONCURRENT_NAMES);
        while let Some(verdict) = verdicts.try_next().await? {
            match verdict {
                Verdict::Hidden(name) => comparison.hidden_names.push(name),
                Verdict::Deleted { fingerprint } => drop(fingerprints.insert(fingerprint)),
                Verdict::Unknown => {}
            }
        }
        comparison.fingerprints = Some(fingerprints)
            .filter(|it| it.len() >= MIN_STORED_FINGERPRINT_COUNT && *it != checked);
        Ok(comparison)
    }

    async fn check_listed_head(&self, name: BranchName, object: ObjectInfo) -> Result<Verdict> {
        let branch = self.get_branch(name.as_str())?;
        match self.has_hidden_records(name.as_str()).await {
            Ok(true) => return Ok(Verdict::Hidden(name.to_string())),
            Ok(false) => {}
            // The step that needs this head reports the damage.
            Err(Error { code: ErrorCode::Damaged, .. }) => return Ok(Verdict::Unknown),
            Err(error) => return Err(error),
        }
        Ok(match branch.get_known_head()? {
            Some(it) if !it.head.state.control.is_live && it.bytes.len() as u64 == object.size => {
                Verdict::Deleted { fingerprint: compute_fingerprint(&object) }
            }
            _ => Verdict::Unknown,
        })
    }

    /// Activates the hidden names of `comparison`, and stores its fingerprints.
    #[boxed_future]
    pub async fn repair_hidden_names<'a>(&'a self, comparison: &'a HeadComparison) -> Result<()> {
        let names = &comparison.hidden_names;
        let repairs = stream::iter(0..names.len()).map(|it| self.repair_name_entry(&names[it]));
        repairs.buffer_unordered(MAX_CONCURRENT_NAMES).try_collect::<()>().await?;
        if let Some(fingerprints) = &comparison.fingerprints {
            // A collection must also run on a store that is full.
            let (bytes, etag) = (encode_object(fingerprints), comparison.etag.as_ref());
            _ = self.store().swap(CHECKED_HEADS_KEY, bytes, etag).await;
        }
        Ok(())
    }
}
