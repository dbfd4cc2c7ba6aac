//! The rows and table definitions that both sides of a merge have changed. Its log entry records them.
//!
//! In all others, the result of a merge with one base is the sum of the changes of the two sides. Sums do not
//! depend on their order, so a value that no merge of a branch lists is the same whichever versions it has
//! merged on the way. The log never expires, so `base::verification` has this evidence after the versions are gone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zograph_commit::format::encode_row;
use zograph_graph::{Identity, TableSchema};

/// More rows of one table are recorded as that whole table.
pub(super) const MAX_TABLE_ROW_COUNT: usize = 64;
/// So is every row past this many hashes.
const MAX_HASH_COUNT: usize = 512;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Overlap {
    pub(super) changed: RowHashes,
    /// The rows that a resolution has decided.
    pub(super) resolved: RowHashes,
    /// A resolution has decided a definition, which can affect any row.
    pub(super) has_schema_conflict: bool,
    /// The merge of those bases can have combined two changes of any value, which no side then shows.
    pub(super) has_several_bases: bool,
    /// The tables in which the merge has given its version to rows that it has not changed.
    pub(super) rewritten: RowHashes,
    /// The same for all tables and the schema.
    pub(super) is_adoption: bool,
}

/// Hashes of tables, and of keys with their table. A table includes all its rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct RowHashes {
    hashes: BTreeSet<u32>,
    /// The table of the last row, and the number of its rows.
    #[serde(skip)]
    last_table: (Option<Identity>, usize),
}

fn compute_hash(table: Identity, key: Option<&[u8]>) -> u32 {
    xxh3_64(&encode_row(&(table, key))) as u32
}

impl Overlap {
    /// Omits what only concerns the versions of rows.
    pub(super) fn extend(&mut self, other: Self) {
        self.changed.hashes.extend(other.changed.hashes);
        self.resolved.hashes.extend(other.resolved.hashes);
        self.has_schema_conflict |= other.has_schema_conflict;
        self.has_several_bases |= other.has_several_bases;
    }

    /// Returns whether a resolution may have decided the row `key` of `table`.
    pub(super) fn may_have_resolved(&self, table: &TableSchema, key: &[u8]) -> bool {
        self.has_schema_conflict || self.resolved.may_contain(table, Some(key))
    }
}

impl RowHashes {
    pub(super) fn insert_table(&mut self, table: &TableSchema) {
        self.hashes.extend(table.identities.iter().map(|identity| compute_hash(*identity, None)));
    }

    /// The rows of one table must be inserted consecutively.
    pub(super) fn insert_row(&mut self, table: &TableSchema, key: &[u8]) {
        let identity = table.identities.first().copied();
        let row_count = if self.last_table.0 == identity { self.last_table.1 + 1 } else { 1 };
        self.last_table = (identity, row_count);
        let has_room = row_count <= MAX_TABLE_ROW_COUNT && self.hashes.len() < MAX_HASH_COUNT;
        let key = has_room.then_some(key);
        self.hashes.extend(table.identities.iter().map(|identity| compute_hash(*identity, key)));
    }

    /// Returns whether this lists exactly the row `key` of `table`, or without a key that whole table.
    pub(super) fn has_entry(&self, table: &TableSchema, key: Option<&[u8]>) -> bool {
        table.identities.iter().any(|identity| self.hashes.contains(&compute_hash(*identity, key)))
    }

    /// Returns whether this may include the row `key` of `table`, or without a key its definition.
    pub(super) fn may_contain(&self, table: &TableSchema, key: Option<&[u8]>) -> bool {
        self.has_entry(table, None) || self.has_entry(table, key)
    }
}
