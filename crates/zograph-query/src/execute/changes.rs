//! The current rows of entities, in a statement that writes.
//!
//! An entity caches the row that was first read for it. The transaction is the authority on what has
//! happened to that row since. [`Changes`] either lists the result, or marks the key as *unlisted*:
//! after a cascade, and after a job has released its memory. An unlisted row is read again, and
//! never stored in [`Entity::row`], so a job's reads of its base snapshot can share the entity.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use bytes::Bytes;
use zograph_graph::Direction;

use super::Execution;
use crate::error::{Reason, Result};
use crate::value::{Entity, EntityRow, RereadRow};

/// The keys whose rows may have changed although [`TableChanges::rows`] lacks them.
#[derive(Default)]
enum UnlistedKeys {
    #[default]
    None,
    /// The lowest and the highest key.
    Range([Bytes; 2]),
    All,
}

#[derive(Default)]
struct TableChanges {
    /// `None` is a deletion.
    rows: HashMap<Bytes, Option<Arc<EntityRow>>>,
    unlisted_keys: UnlistedKeys,
    /// Increases whenever a change becomes unlisted, which invalidates every [`RereadRow`].
    generation: u64,
    has_deletions: bool,
}

/// What a statement has written, by the position of the table.
#[derive(Default)]
pub(super) struct Changes(BTreeMap<usize, TableChanges>);

impl Changes {
    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn has_deletions(&self, table: usize) -> bool {
        self.0.get(&table).is_some_and(|changes| changes.has_deletions)
    }

    /// Returns whether a write of `entity` is recorded, and has not become unlisted since.
    pub(super) fn is_listed(&self, entity: &Entity) -> bool {
        self.0.get(&entity.table.position).is_some_and(|it| it.rows.contains_key(&entity.key))
    }

    /// Records the new `row` of `entity`; `None` is a deletion.
    pub(super) fn record_row(&mut self, entity: &Entity, row: Option<Arc<EntityRow>>) {
        let changes = self.0.entry(entity.table.position).or_default();
        changes.has_deletions |= row.is_none();
        changes.rows.insert(entity.key.clone(), row);
    }

    /// Records that any row of `table` may have been deleted.
    pub(super) fn record_cascade(&mut self, table: usize) {
        let changes = self.0.entry(table).or_default();
        *changes = TableChanges {
            rows: HashMap::new(),
            unlisted_keys: UnlistedKeys::All,
            generation: changes.generation + 1,
            has_deletions: true,
        };
    }

    /// Frees the listed rows, whose keys become unlisted.
    pub(super) fn release_rows(&mut self) {
        for changes in self.0.values_mut() {
            changes.generation += u64::from(!changes.rows.is_empty());
            for (key, _) in changes.rows.drain() {
                match &mut changes.unlisted_keys {
                    keys @ UnlistedKeys::None => *keys = UnlistedKeys::Range([key.clone(), key]),
                    UnlistedKeys::Range([min, _]) if key < *min => *min = key,
                    UnlistedKeys::Range([_, max]) if key > *max => *max = key,
                    _ => {}
                }
            }
        }
    }

    /// Returns the generation of the table of `entity`, if its key is among the unlisted ones.
    pub(super) fn find_generation(&self, entity: &Entity) -> Option<u64> {
        let changes = self.0.get(&entity.table.position)?;
        let is_unlisted = match &changes.unlisted_keys {
            UnlistedKeys::None => false,
            UnlistedKeys::Range([min, max]) => (min..=max).contains(&&entity.key),
            UnlistedKeys::All => true,
        };
        is_unlisted.then_some(changes.generation)
    }

    /// Returns the current row of `entity` if that needs no read; `Some(None)` if it is deleted.
    pub(super) fn find_cached_row<'e>(
        &'e self,
        entity: &'e Entity,
    ) -> Option<Option<Cow<'e, Arc<EntityRow>>>> {
        let changes = self.0.get(&entity.table.position);
        if let Some(row) = changes.and_then(|changes| changes.rows.get(&entity.key)) {
            return Some(row.as_ref().map(Cow::Borrowed));
        }
        let Some(generation) = self.find_generation(entity) else {
            return entity.row.get().map(|row| Some(Cow::Borrowed(row)));
        };
        let reread = entity.reread_row.lock();
        let reread = reread.as_ref().filter(|reread| reread.generation == generation)?;
        Some(reread.row.clone().map(Cow::Owned))
    }

    /// Stores in `entity` the `row` that the transaction has now.
    pub(super) fn cache_row(&self, entity: &Entity, row: Option<Arc<EntityRow>>) {
        match (self.find_generation(entity), row) {
            (Some(generation), row) => {
                *entity.reread_row.lock() = Some(Box::new(RereadRow { generation, row }));
            }
            (None, Some(row)) => _ = entity.row.set(row),
            (None, None) => {}
        }
    }
}

impl Execution<'_> {
    pub(super) fn decode_row(self, entity: &Entity, value: &[u8]) -> Result<Arc<EntityRow>> {
        if self.is_prefetch && self.state.memory.is_half_used() {
            return Reason::LimitExceeded.fail("a prefetch uses at most half of the memory limit");
        }
        self.state.scheduler.add_bytes(value.len());
        EntityRow::from_stored(
            entity.table.decode_row(Direction::Outgoing, &entity.key, value)?,
            &self.state.memory,
        )
    }

    /// Returns the current row of `entity`, or `None` if this query has deleted it.
    pub(super) async fn find_row(self, entity: &Entity) -> Result<Option<Arc<EntityRow>>> {
        if let Some(row) = self.changes.find_cached_row(entity) {
            return Ok(row.map(Cow::into_owned));
        }
        if let Some(row) = entity.read_arrays(&self.state.memory)? {
            return Ok(Some(Arc::clone(entity.row.get_or_init(|| row))));
        }
        let value = match &entity.encoded_row {
            Some(row) => Some(row.value.clone()),
            None => {
                self.state.scheduler.add_work(8);
                Box::pin(self.transaction.get(entity.table.get_primary_tree(), &entity.key)).await?
            }
        };
        let row = value.map(|value| self.decode_row(entity, &value)).transpose()?;
        self.changes.cache_row(entity, row.clone());
        Ok(row)
    }

    pub(super) async fn load_row(self, entity: &Entity) -> Result<Arc<EntityRow>> {
        self.find_row(entity).await?.map_or_else(|| reject_deleted(entity), Ok)
    }

    /// Returns whether this query has deleted `entity`, directly or by a cascade.
    pub(super) async fn is_deleted(self, entity: &Entity) -> Result<bool> {
        if !self.changes.has_deletions(entity.table.position) {
            return Ok(false);
        }
        if let Some(row) = self.changes.find_cached_row(entity) {
            return Ok(row.is_none());
        }
        let tree = entity.table.get_primary_tree();
        Ok(self.changes.find_generation(entity).is_some()
            && !Box::pin(self.transaction.contains(tree, &entity.key)).await?)
    }
}

pub(super) fn reject_deleted<T>(entity: &Entity) -> Result<T> {
    let key = entity.table.describe_key(&entity.key)?;
    Reason::DeletedEntityAccess
        .fail(format!("this query has deleted row {key} of table {:?}", entity.table.name))
}
