//! The ancestry of a branch, stored in one of its trees so that every version has its own.
//!
//! An *incarnation* is a branch name from one creation to the next deletion. Its history is
//! linear, so the ancestors of a state are a version vector: for each incarnation, the latest
//! version that is an ancestor.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::format::{CommitId, encode_row};
use zograph_commit::{Result, Snapshot, Transaction};
use zograph_graph::TableId;
use zograph_store::deserialize_counter;
use zograph_table::{KeyRange, ScanOptions, Scanner, TreeId};

use super::decode_stored;
use super::source_commits::write_source_commit;
use crate::Database;
use crate::history::Revision;

/// Holds the [`Lineage`], one row for each foreign incarnation of the version vector, those of
/// [`MERGED_PREFIX`], and those of `source_commits`.
pub(crate) const LINEAGE_TREE: TreeId = TreeId(17);
/// Holds, by table ID and key, the rows that an adopting merge reapplied over its origin.
pub(super) const DIVERGENCE_TREE: TreeId = TreeId(18);

const LINEAGE_KEY: &[u8] = b"lineage";
pub(super) const ANCESTOR_PREFIX: &[u8] = b"ancestor/";
/// Followed by an incarnation of which a merge has brought no new commit. The value is the merged
/// [`Ancestor`].
const MERGED_PREFIX: &[u8] = b"merged/";

/// Returns the key of the row `key` of `table` in [`DIVERGENCE_TREE`].
pub(super) fn encode_divergence_key(table: TableId, key: &[u8]) -> Bytes {
    [&table.0.to_be_bytes(), key].concat().into()
}

/// The summary of a branch's descent.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Lineage {
    /// The version that created this incarnation.
    pub(super) created_version: u64,
    /// The number of ancestor commits in other incarnations.
    #[serde(deserialize_with = "deserialize_counter")]
    pub(super) foreign_commit_count: u64,
    /// `None` for a `main` that was never restored.
    pub(super) origin: Option<Origin>,
}

/// The state whose files a fork, an adopting merge or a restore last took over.
///
/// In `tables`, a later state differs from `revision` only in the rows written after
/// `adopted_version` and those in [`DIVERGENCE_TREE`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Origin {
    pub(super) revision: Revision,
    #[serde(deserialize_with = "deserialize_counter")]
    pub(super) adopted_version: u64,
    pub(super) tables: Vec<TableId>,
}

impl Lineage {
    pub(super) const ROW_KEY: (TreeId, Bytes) = (LINEAGE_TREE, Bytes::from_static(LINEAGE_KEY));

    pub(super) fn decode(stored: Option<Bytes>) -> Result<Self> {
        stored.map_or_else(|| Ok(Self::default()), |stored| decode_stored("lineage", &stored))
    }

    pub(super) async fn read(transaction: &Transaction) -> Result<Self> {
        Self::decode(transaction.get(LINEAGE_TREE, LINEAGE_KEY).await?)
    }

    pub(super) async fn read_snapshot(snapshot: &Snapshot) -> Result<Self> {
        Self::decode(snapshot.get(LINEAGE_TREE, LINEAGE_KEY).await?.and_then(|cell| cell.value))
    }

    pub(super) fn write(&self, transaction: &mut Transaction) {
        transaction.put(LINEAGE_TREE, Bytes::from_static(LINEAGE_KEY), encode_row(self));
    }

    /// Returns `revision`, a state with this lineage, as an element of a version vector.
    pub(super) fn to_ancestor(&self, revision: &Revision) -> (Incarnation, Ancestor) {
        let created_version = self.created_version;
        let incarnation = Incarnation { branch: revision.branch.clone(), created_version };
        let commit_count = self.foreign_commit_count + incarnation.count_commits(revision.version);
        (incarnation, Ancestor { version: revision.version, commit_count })
    }
}

impl Database {
    /// Returns the version of the last fork, adopting merge or restore up to `snapshot`, or 0.
    pub(crate) async fn read_adopted_version(snapshot: &Snapshot) -> Result<u64> {
        Ok(Lineage::read_snapshot(snapshot)
            .await?
            .origin
            .map_or(0, |origin| origin.adopted_version))
    }
}

/// A branch name from one creation to the next deletion.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Incarnation {
    pub(super) branch: String,
    pub(super) created_version: u64,
}

impl Incarnation {
    /// Counts this incarnation's commits up to `version`.
    fn count_commits(&self, version: u64) -> u64 {
        (version + 1).saturating_sub(self.created_version)
    }

    /// Counts this incarnation's commits after `known`, up to `ancestor`.
    pub(super) fn count_added_commits(&self, known: Option<Ancestor>, ancestor: Ancestor) -> u64 {
        let known_count = known.map_or(0, |known| self.count_commits(known.version));
        self.count_commits(ancestor.version).saturating_sub(known_count)
    }

    pub(super) fn encode_key(&self) -> Bytes {
        [ANCESTOR_PREFIX, &encode_row(self)].concat().into()
    }

    fn encode_merged_key(&self) -> Bytes {
        [MERGED_PREFIX, &encode_row(self)].concat().into()
    }

    /// Records a merge of `ancestor`, which the version vector already contains.
    pub(super) fn write_empty_merge(&self, transaction: &mut Transaction, ancestor: Ancestor) {
        transaction.put(LINEAGE_TREE, self.encode_merged_key(), encode_row(&ancestor));
    }

    /// Returns the latest such ancestor in `snapshot`, with the version of its merge.
    pub(super) async fn find_empty_merge(
        &self,
        snapshot: &Snapshot,
    ) -> Result<Option<(Ancestor, u64)>> {
        find_ancestor_row(snapshot, &self.encode_merged_key()).await
    }

    /// Returns this foreign element of the version vector of `snapshot`, with the version of the
    /// fork or merge that gave it its value.
    pub(super) async fn find_ancestor(
        &self,
        snapshot: &Snapshot,
    ) -> Result<Option<(Ancestor, u64)>> {
        find_ancestor_row(snapshot, &self.encode_key()).await
    }
}

async fn find_ancestor_row(snapshot: &Snapshot, key: &[u8]) -> Result<Option<(Ancestor, u64)>> {
    let cell = snapshot.get(LINEAGE_TREE, key).await?;
    let row = cell.and_then(|cell| Some((cell.value?, cell.version)));
    row.map(|(value, version)| Ok((decode_stored("ancestor", &value)?, version))).transpose()
}

/// One version of an incarnation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct Ancestor {
    #[serde(deserialize_with = "deserialize_counter")]
    pub(super) version: u64,
    /// The number of that version's ancestors, itself included.
    #[serde(deserialize_with = "deserialize_counter")]
    pub(super) commit_count: u64,
}

/// One element of a version vector that a fork or a merge raises.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct AncestorUpdate {
    pub(super) incarnation: Incarnation,
    /// The element that the merge base was computed from.
    pub(super) expected: Option<Ancestor>,
    pub(super) ancestor: Ancestor,
    /// The ID of that commit; see `source_commits`.
    pub(super) commit_id: Option<CommitId>,
}

impl AncestorUpdate {
    /// Returns whether another merge has raised the element since the merge base was computed.
    pub(super) async fn is_stale(&self, transaction: &Transaction) -> Result<bool> {
        let stored = transaction.get(LINEAGE_TREE, &self.incarnation.encode_key()).await?;
        Ok(stored.map(|stored| decode_stored("ancestor", &stored)).transpose()? != self.expected)
    }

    /// Applies the update without checking `expected`.
    pub(super) fn write(&self, transaction: &mut Transaction, lineage: &mut Lineage) {
        lineage.foreign_commit_count +=
            self.incarnation.count_added_commits(self.expected, self.ancestor);
        transaction.put(LINEAGE_TREE, self.incarnation.encode_key(), encode_row(&self.ancestor));
        self.write_commit_id(transaction);
    }

    pub(super) fn write_commit_id(&self, transaction: &mut Transaction) {
        if let Some(id) = self.commit_id {
            write_source_commit(transaction, &self.incarnation, (self.ancestor.version, id));
        }
    }
}

/// Reads the foreign elements of a state's version vector.
pub(super) struct AncestorScanner(Scanner);

impl AncestorScanner {
    pub(super) fn new(snapshot: &Snapshot) -> Self {
        let range = KeyRange::with_prefix(ANCESTOR_PREFIX);
        Self(snapshot.scan(LINEAGE_TREE, range, ScanOptions::default()))
    }

    /// Reads only the elements of the name `branch`.
    pub(super) fn for_branch(snapshot: &Snapshot, branch: &str) -> Self {
        let range = KeyRange::with_prefix(&[ANCESTOR_PREFIX, &encode_row(branch)].concat());
        Self(snapshot.scan(LINEAGE_TREE, range, ScanOptions::default()))
    }

    /// Returns a scanner for each layer, newest first, of the values written after `changed_after`.
    /// An older layer can have an earlier value of the same element.
    pub(super) fn for_each_layer(snapshot: &Snapshot, changed_after: Option<u64>) -> Vec<Self> {
        let scan_layer = |layer| {
            let range = KeyRange::with_prefix(ANCESTOR_PREFIX);
            let options = ScanOptions { changed_after, ..ScanOptions::default() };
            Self(snapshot.tables().scan(layer, range, snapshot.version(), options))
        };
        snapshot.get_layers(LINEAGE_TREE).chunks(1).map(scan_layer).collect()
    }

    /// Returns the next `limit` elements or fewer, or `None` at the end.
    pub(super) async fn read_page(
        &mut self,
        limit: usize,
    ) -> Result<Option<Vec<(Incarnation, Ancestor)>>> {
        let mut elements = Vec::new();
        while elements.len() < limit
            && let Some((incarnation, ancestor, _)) = self.next().await?
        {
            elements.push((incarnation, ancestor));
        }
        Ok((!elements.is_empty()).then_some(elements))
    }

    /// Returns the next element, with the version of the fork or merge that gave it this value.
    pub(super) async fn next(&mut self) -> Result<Option<(Incarnation, Ancestor, u64)>> {
        let Some(entry) = self.0.next().await? else { return Ok(None) };
        let incarnation = decode_stored("ancestor", &entry.key[ANCESTOR_PREFIX.len()..])?;
        let ancestor = decode_stored("ancestor", &entry.value.unwrap_or_default())?;
        Ok(Some((incarnation, ancestor, entry.version)))
    }
}
