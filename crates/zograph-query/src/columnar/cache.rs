//! The arrays of one database that are kept between queries.
//!
//! An array is keyed by a hash of the immutable layers that it was built from, so none is ever stale.

use std::any::Any;
use std::collections::{BTreeMap, HashMap};
use std::ops::Deref;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::time::Instant;
use zograph_graph::{ColumnId, Direction};
use zograph_table::{MemoryBudget, MemoryClass, Memtable, Reservation, TableStore, TreeId};

use super::Workers;
use crate::execute::ReadQueue;

/// The versions of one array that are kept, so that two branches do not evict each other's.
const KEPT_VERSION_COUNT: usize = 2;
/// The bytes of an entry besides its array.
const ENTRY_BYTES: usize = 256;
/// The records of past queries are forgotten at this number.
const MAX_RECORD_COUNT: usize = 4_096;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ArrayKind {
    Summary,
    KeyIndex,
    Column(ColumnId),
    Adjacency { is_incoming: bool },
}

impl From<Direction> for ArrayKind {
    fn from(direction: Direction) -> Self {
        Self::Adjacency { is_incoming: direction == Direction::Incoming }
    }
}

/// The primary tree of the table, the kind of array, and the hash of what it depends on.
pub(super) type ArrayKey = (TreeId, ArrayKind, u128);

/// A value whose memory is reserved until it is dropped.
pub(super) struct Reserved<T> {
    value: T,
    _reservation: Option<Reservation>,
}

impl<T> Reserved<T> {
    pub(super) fn new(value: T, reservation: Option<Reservation>) -> Arc<Self> {
        Arc::new(Self { value, _reservation: reservation })
    }
}

impl<T> Deref for Reserved<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.value
    }
}

struct Entry {
    array: Arc<dyn Any + Send + Sync>,
    last_use: u64,
    /// The key has their addresses, which must not be reused.
    _memtables: Vec<Weak<Memtable>>,
}

impl Entry {
    fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.array) > 1
    }
}

#[derive(Default)]
struct Entries {
    by_key: BTreeMap<ArrayKey, Entry>,
    use_count: u64,
}

/// What past queries have shown about arrays that are not cached. It affects only speed.
#[derive(Default)]
pub(super) struct Records {
    /// The work of the queries that ran without arrays, by the hash of a tree's layers.
    pub(super) work_units: HashMap<u128, usize>,
    /// The hashes of the requirements that were found not to fit, with the time.
    pub(super) oversized: HashMap<u128, Instant>,
}

pub(super) struct ColumnCache {
    entries: Arc<Mutex<Entries>>,
    records: Mutex<Records>,
    build_locks: Mutex<HashMap<TreeId, Weak<tokio::sync::Mutex<()>>>>,
    pub(super) budget: MemoryBudget,
    pub(super) workers: Workers,
    /// Of all hashes of keys, so that a user cannot choose keys that collide.
    pub(super) seed: u64,
}

/// Returns the queue of the reads that share the threads with the workers of `tables`.
pub(crate) fn get_read_queue(tables: &TableStore) -> Arc<ReadQueue> {
    ColumnCache::get_shared(tables).workers.read_queue.clone()
}

impl ColumnCache {
    /// Returns the cache of `tables`.
    pub(super) fn get_shared(tables: &TableStore) -> Arc<Self> {
        tables.get_extension(|| {
            let (runtime, budget) = (tables.store().runtime(), tables.memory().clone());
            let entries = Arc::<Mutex<Entries>>::default();
            let weak_entries = Arc::downgrade(&entries);
            budget.add_evictor(MemoryClass::Columns, move || {
                if let Some(entries) = weak_entries.upgrade() {
                    entries.lock().by_key.retain(|_, entry| entry.is_in_use());
                }
            });
            let (records, build_locks) = Default::default();
            let (workers, seed) = (Workers::new(runtime.clone()), runtime.generate_u64());
            Self { entries, records, build_locks, budget, workers, seed }
        })
    }

    pub(super) fn find_array<T: Any + Send + Sync>(
        &self,
        key: ArrayKey,
    ) -> Option<Arc<Reserved<T>>> {
        let Entries { by_key, use_count } = &mut *self.entries.lock();
        let entry = by_key.get_mut(&key)?;
        *use_count += 1;
        entry.last_use = *use_count;
        Arc::clone(&entry.array).downcast().ok()
    }

    /// Returns whether any array of `tree` is cached, of any version.
    pub(super) fn has_arrays(&self, tree: TreeId) -> bool {
        let by_key = &self.entries.lock().by_key;
        by_key.range((tree, ArrayKind::Summary, 0)..).next().is_some_and(|(key, _)| key.0 == tree)
    }

    /// Caches `value`, which `reservation` covers, and evicts its oldest versions.
    pub(super) fn insert_array<T: Any + Send + Sync>(
        &self,
        key: ArrayKey,
        value: T,
        mut reservation: Reservation,
        memtables: &[Weak<Memtable>],
    ) -> Arc<Reserved<T>> {
        reservation.force_resize(reservation.get_byte_count() + ENTRY_BYTES);
        let array = Reserved::new(value, Some(reservation));
        let Entries { by_key, use_count } = &mut *self.entries.lock();
        let versions = by_key.range((key.0, key.1, 0)..=(key.0, key.1, u128::MAX));
        let mut versions: Vec<_> = versions.map(|(key, entry)| (entry.last_use, *key)).collect();
        versions.sort_unstable();
        for (_, old_key) in versions.iter().rev().skip(KEPT_VERSION_COUNT - 1) {
            by_key.remove(old_key);
        }
        *use_count += 1;
        let (last_use, _memtables) = (*use_count, memtables.to_vec());
        by_key.insert(key, Entry { array: array.clone(), last_use, _memtables });
        array
    }

    pub(super) fn create_reservation(&self) -> Reservation {
        self.budget.create_reservation(MemoryClass::Columns)
    }

    /// Evicts the least recently used arrays until `reservation` can have `byte_count`. Returns
    /// false if it cannot.
    pub(super) fn resize(&self, reservation: &mut Reservation, byte_count: usize) -> bool {
        while reservation.try_resize(byte_count).is_err() {
            let by_key = &mut self.entries.lock().by_key;
            let unused = by_key.iter().filter(|(_, entry)| !entry.is_in_use());
            let Some((&key, _)) = unused.min_by_key(|(_, entry)| entry.last_use) else {
                return false;
            };
            by_key.remove(&key);
        }
        true
    }

    /// Returns the lock that makes concurrent queries build the arrays of `tree` once.
    pub(super) fn get_build_lock(&self, tree: TreeId) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.build_locks.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(&tree).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(tree, Arc::downgrade(&lock));
        lock
    }

    pub(super) fn update_records<T>(&self, update: impl FnOnce(&mut Records) -> T) -> T {
        let mut records = self.records.lock();
        if records.work_units.len() + records.oversized.len() > MAX_RECORD_COUNT {
            *records = Records::default();
        }
        update(&mut records)
    }
}
