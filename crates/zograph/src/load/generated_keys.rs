//! The keys that a load generates for rows without an `_id`.
//!
//! Chunks are parsed on threads that cannot wait for the store, so each gets its keys beforehand.
//! A row with a generated key is always new: if a user has supplied the same key, the load fails.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, KeyGenerator, Result, Snapshot};
use zograph_graph::{Row, TableSchema, Value};
use zograph_table::KeyRange;

use super::view::TreeView;

/// Limits the keys that the row count in a damaged Parquet footer can waste.
const MAX_KEYS_PER_CHUNK: u64 = 1 << 28;

/// Completes the error of a row whose generated key another row has.
pub(super) const COLLISION_REASON: &str =
    "has an `_id` that was both generated and given explicitly; run the load again";

/// Returns the definition by which inputs of `table` are read: its generated column is nullable.
pub(super) fn create_input_schema(mut table: Arc<TableSchema>) -> Arc<TableSchema> {
    if let Some(position) = table.find_generated_column() {
        Arc::make_mut(&mut table).columns[position].nullable = true;
    }
    table
}

/// The keys that a load has generated for one table: disjoint ranges, as their ends by their starts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct GeneratedKeys(BTreeMap<i64, i64>);

impl GeneratedKeys {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn add_keys(&mut self, other: &Self) {
        for (&start, &end) in &other.0 {
            let end = self.0.remove(&end).unwrap_or(end);
            let adjacent = self.0.range(..start).next_back().filter(|range| *range.1 == start);
            self.0.insert(adjacent.map_or(start, |range| *range.0), end);
        }
    }

    /// Returns whether the primary `key` of a loaded row of `table` has one of these keys.
    pub(super) fn contains_key(&self, table: &TableSchema, key: &[u8]) -> Result<bool> {
        if !self.is_empty()
            && let Some(position) = table.find_generated_column()
            && let Value::Int(value) = table.decode_column(position, key, &[])?
        {
            return Ok(self.0.range(..=value).next_back().is_some_and(|(_, &end)| value < end));
        }
        Ok(false)
    }
}

/// The keys for the rows of one chunk.
#[derive(Default)]
pub(super) struct ChunkKeys {
    /// The position of the generated column, if the table has one.
    position: Option<usize>,
    reserved: GeneratedKeys,
    unused: Vec<Range<i64>>,
    /// The last row that got a key.
    completed_row: Row,
}

impl ChunkKeys {
    /// Reserves keys for `row_count` rows of `table`, none of which a node has in `base`. Edges are
    /// not sorted by their generated column, so only the lookup of each loaded edge checks them.
    pub(super) async fn reserve_keys(
        generator: &KeyGenerator,
        base: &Snapshot,
        table: &TableSchema,
        row_count: u64,
    ) -> Result<Self> {
        let mut keys = Self { position: table.find_generated_column(), ..Self::default() };
        let (mut missing_count, mut skipped_count) = (row_count.min(MAX_KEYS_PER_CHUNK), 0);
        while keys.position.is_some() && missing_count > 0 {
            // The ranges double in length within a series of existing keys.
            let range = generator.generate_keys(missing_count.max(skipped_count)).await?;
            let key_count = range.end.abs_diff(range.start);
            if !table.is_edge() && contains_node(base, table, &range).await? {
                skipped_count += key_count;
            } else {
                missing_count = missing_count.saturating_sub(key_count);
                keys.reserved.0.insert(range.start, range.end);
                keys.unused.push(range);
            }
        }
        Ok(keys)
    }

    /// Returns `row`, with a key in its generated column if that is null.
    pub(super) fn complete_row<'a>(&'a mut self, row: &'a [Value]) -> Result<&'a [Value]> {
        let Some(position) = self.position.filter(|&it| row[it].is_null()) else { return Ok(row) };
        let key = self.unused.iter_mut().find_map(Iterator::next).ok_or_else(|| {
            let message = format!(
                "cannot generate `_id`: the row group has more rows than it declares, or more \
                 than {MAX_KEYS_PER_CHUNK}"
            );
            Error::new(ErrorCode::LimitExceeded, message)
        })?;
        row.clone_into(&mut self.completed_row);
        self.completed_row[position] = Value::Int(key);
        Ok(&self.completed_row)
    }

    /// Returns the reserved keys, unless no row has used any.
    pub(super) fn into_generated_keys(self) -> GeneratedKeys {
        if self.completed_row.is_empty() { GeneratedKeys::default() } else { self.reserved }
    }
}

async fn contains_node(base: &Snapshot, table: &TableSchema, keys: &Range<i64>) -> Result<bool> {
    let encode_key = |key| table.encode_key(&[Value::Int(key)]);
    let range = KeyRange { start: encode_key(keys.start)?, end: Some(encode_key(keys.end)?) };
    let nodes = TreeView::from_snapshot(base, table.get_primary_tree());
    Ok(nodes.find_first_key(range).await?.is_some())
}
