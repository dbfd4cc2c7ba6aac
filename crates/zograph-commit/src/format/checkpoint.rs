//! Checkpoints: the runs of every tree at one position of the log.

use serde::{Deserialize, Serialize};
use zograph_store::{StoreError, decode_tagged_or_legacy};
use zograph_table::{Entry, FileId, Run, TreeId};

use super::LogState;
use super::legacy::LegacyCheckpoint;

/// Names a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointRef {
    pub file: FileId,
    pub position: u64,
    pub version: u64,
}

/// A run and its rank in the merge order of its tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OrderedRun {
    /// Twice the position of the record that created the layer, plus 1 for a memtable, because a
    /// record's row changes override its bulk edits.
    pub order: u64,
    pub run: Run,
}

/// One tree of a checkpoint.
#[derive(Clone, Debug)]
pub struct CheckpointTree {
    pub id: TreeId,
    /// Newest first.
    pub runs: Vec<OrderedRun>,
    /// The version of the tree's last change.
    pub version: u64,
    /// Tombstones up to this version may have been dropped.
    pub purged_version: u64,
}

/// The contents of a checkpoint object.
#[derive(Clone, Debug, Default)]
pub struct Checkpoint {
    pub state: LogState,
    pub trees: Vec<CheckpointTree>,
    /// The last version that dropped a tree.
    pub dropped_version: u64,
    /// In a final checkpoint, which has no `trees`: the rows of the system trees, in the order of their stamps.
    pub rows: Vec<(TreeId, Entry)>,
}

impl Checkpoint {
    /// Decodes the object at `key`, which may have any format.
    pub(crate) fn decode(key: &str, bytes: &[u8]) -> Result<Self, StoreError> {
        decode_tagged_or_legacy::<_, LegacyCheckpoint>(key, bytes)
    }
}
