//! The rows and table definitions that both sides of a merge have changed. Its log entry records them.
//!
//! In all others, the result is the sum of the changes of the two sides. Sums do not depend on their
//! order, so a value that no merge of a branch lists is the same whichever versions it has merged on the way.
//! The log never expires, so `base::verification` has this evidence after the versions are gone.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zograph_commit::format::encode_row;
use zograph_graph::{Identity, TableSchema};

/// Past this many hashes, a row is recorded as its whole table.
pub(super) const MAX_HASH_COUNT: usize = 64;

/// Hashes of tables, and of keys with their table. A table includes all its rows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Overlap(BTreeSet<u32>);

fn compute_hash(table: Identity, key: Option<&[u8]>) -> u32 {
    xxh3_64(&encode_row(&(table, key))) as u32
}

impl Overlap {
    pub(super) fn insert_table(&mut self, table: &TableSchema) {
        self.0.extend(table.identities.iter().map(|identity| compute_hash(*identity, None)));
    }

    pub(super) fn insert_row(&mut self, table: &TableSchema, key: &[u8]) {
        let key = (self.0.len() < MAX_HASH_COUNT).then_some(key);
        self.0.extend(table.identities.iter().map(|identity| compute_hash(*identity, key)));
    }

    pub(super) fn extend(&mut self, other: Self) {
        self.0.extend(other.0);
    }

    /// Returns whether this may include the row `key` of `table`, or without a key its definition.
    pub(super) fn may_contain(&self, table: &TableSchema, key: Option<&[u8]>) -> bool {
        let is_listed = |identity: &Identity| {
            [None, key].into_iter().any(|key| self.0.contains(&compute_hash(*identity, key)))
        };
        table.identities.iter().any(is_listed)
    }
}
