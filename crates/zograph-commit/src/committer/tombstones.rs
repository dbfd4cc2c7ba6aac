//! Which tombstones a merge of runs may drop.

use zograph_table::{Run, TombstonePolicy, TreeId};

use crate::format::is_system_tree;
use crate::{Result, Snapshot};

/// As in [`Rewrite::purged_version`], 0 means that every tombstone is kept.
pub(crate) fn create_tombstone_policy(purged_version: u64) -> TombstonePolicy {
    match purged_version {
        0 => TombstonePolicy::Keep,
        version => TombstonePolicy::DropUpTo(version),
    }
}

pub(crate) fn get_max_version(runs: &[Run]) -> u64 {
    runs.iter().map(Run::max_version).max().unwrap_or(0)
}

impl Snapshot {
    /// The version up to which a merge of `runs`, with nothing beneath them, drops tombstones. A
    /// diff from a readable version finds the deleted rows by the newer ones.
    pub(crate) async fn choose_purged_version(&self, tree: TreeId, runs: &[Run]) -> Result<u64> {
        let mut version = get_max_version(runs);
        if !is_system_tree(tree) {
            version = version.min(self.get_control().bounds.min_version);
            version = version.min(self.find_oldest_pinned_version().await?.unwrap_or(version));
        }
        Ok(version)
    }
}
