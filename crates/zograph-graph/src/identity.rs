//! The identities of tables and columns, and the generation of their IDs.
//!
//! An ID says where data is stored on one branch. An identity says which object that is, on every
//! branch. An object has several identities once a merge has unified it with another.

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zograph_table::TreeId;

use crate::{ColumnId, ColumnType, TableId};

/// Set in a generated identity, and clear in one that stands for an ID of format 1.
const GENERATED_FLAG: u64 = 1 << 63;

/// Identifies one creation of a table or column. It is never reused.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Identity([u8; 8]);

impl Identity {
    /// Returns the identity of the object `name` that the request with the random number `seed`
    /// creates. Every evaluation of that request gets the same one, unless `is_used` holds for it.
    pub(crate) fn generate(seed: u64, name: &str, is_used: impl Fn(Self) -> bool) -> Self {
        derive_id(format!("{seed}\0{name}"), |hash| {
            Some(Self((hash | GENERATED_FLAG).to_le_bytes())).filter(|new| !is_used(*new))
        })
    }

    pub(crate) fn from_format_1_table(id: TableId) -> Self {
        Self((id.0 >> 1).to_le_bytes())
    }

    pub(crate) fn from_format_1_column(id: ColumnId, column_type: ColumnType) -> Self {
        let hash = derive_id(format!("{}\0{column_type}", id.0), Some);
        Self((hash & !GENERATED_FLAG).to_le_bytes())
    }

    /// Returns whether this stands for an ID of format 1. That is a hash of the object's first
    /// name, so unrelated objects can share it.
    pub fn is_name_hash(self) -> bool {
        self.to_u64() & GENERATED_FLAG == 0
    }

    pub(crate) fn to_u64(self) -> u64 {
        u64::from_le_bytes(self.0)
    }

    /// Derives a table ID for which `is_used` is false.
    pub(crate) fn derive_table_id(self, is_used: impl Fn(TableId) -> bool) -> TableId {
        // The high bits separate tables from indexes and system trees; the low bit is the direction.
        derive_id(self.0, |hash| Some(TableId((hash | 0b11 << 62) & !1)).filter(|id| !is_used(*id)))
    }

    /// Derives a column ID for which `is_used` is false.
    pub(crate) fn derive_column_id(self, is_used: impl Fn(ColumnId) -> bool) -> ColumnId {
        derive_id(self.0, |hash| Some(ColumnId((hash >> 36) as u32)).filter(|id| !is_used(*id)))
    }
}

/// Derives the tree of the index on `columns` of `table`, for which `is_used` is false.
pub(crate) fn derive_index_tree(
    table: TableId,
    columns: &[ColumnId],
    is_used: impl Fn(TreeId) -> bool,
) -> TreeId {
    let ids = [table.0].into_iter().chain(columns.iter().map(|id| id.0.into()));
    let description = ids.map(|id| id.to_string()).collect::<Vec<_>>().join(",");
    // The high bits 0b10 separate indexes from tables and system trees.
    derive_id(description, |hash| Some(TreeId(hash >> 2 | 1 << 63)).filter(|id| !is_used(*id)))
}

/// Hashes `description` with the seeds 0, 1, 2 and so on until `accept` returns an unused ID.
fn derive_id<T>(description: impl AsRef<[u8]>, accept: impl Fn(u64) -> Option<T>) -> T {
    let mut seed = 0;
    loop {
        if let Some(id) = accept(xxh3_64_with_seed(description.as_ref(), seed)) {
            return id;
        }
        seed += 1;
    }
}
