//! Shares the work of the change feed among its subscribers, which all ask for the same commits at
//! the same time. One reads and encodes a commit, and the others copy its JSON. See `journal/feed-sharing.md`.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::OwnedMutexGuard;
use zograph_commit::format::CommitId;
use zograph_table::{MemoryClass, Reservation, TableStore};

/// Holds a few seconds of a branch with 1,000 commits a second.
const MAX_CACHED_BYTES: usize = 32 << 20;
/// An estimate of the memory of an entry, besides its JSON.
const ENTRY_BYTES: usize = 512;

/// What a page has of one commit.
#[derive(Clone, Default)]
pub(super) struct EncodedCommit {
    /// The elements of a JSON array of row changes.
    pub(super) changes: Bytes,
    /// The JSON of its `FeedCommit`; empty if further changes follow.
    pub(super) description: Bytes,
    /// Whether it ends a long poll.
    pub(super) has_match: bool,
    /// The rows and the bytes that it takes of a page's budget.
    pub(super) cost: [usize; 2],
}

/// A branch, and the table that the feed is restricted to.
pub(super) type FeedName = Arc<(String, Option<String>)>;

/// The version of a commit in a feed.
pub(super) type CommitKey = (u64, FeedName);

/// It has the commit's ID, because a restored store gives a version to another commit.
pub(super) type CachedCommit = (CommitId, EncodedCommit);

/// Tells other subscribers to wait for the commits from one key on, until it is dropped.
pub(super) type EncodingGuard = OwnedMutexGuard<()>;

pub(super) struct FeedCache(Arc<Mutex<Entries>>);

struct Entries {
    commits: BTreeMap<CommitKey, CachedCommit>,
    /// The keys and sizes of `commits`, in the order of their insertion.
    sizes: VecDeque<(CommitKey, usize)>,
    locks: BTreeMap<CommitKey, Weak<tokio::sync::Mutex<()>>>,
    reservation: Reservation,
}

impl Entries {
    fn evict_commits(&mut self, max_bytes: usize) {
        while self.reservation.get_byte_count() > max_bytes
            && let Some((key, byte_count)) = self.sizes.pop_front()
        {
            self.commits.remove(&key);
            self.reservation.force_resize(self.reservation.get_byte_count() - byte_count);
        }
    }
}

impl FeedCache {
    pub(super) fn get_shared(tables: &TableStore) -> Arc<Self> {
        tables.get_extension(|| {
            let (commits, sizes, locks) = Default::default();
            let reservation = tables.memory().create_reservation(MemoryClass::Cache);
            let entries = Arc::new(Mutex::new(Entries { commits, sizes, locks, reservation }));
            let weak_entries = Arc::downgrade(&entries);
            tables.memory().add_evictor(MemoryClass::Cache, move || {
                // The reservation of an insertion, which holds the lock, may have called this.
                if let Some(entries) = weak_entries.upgrade()
                    && let Some(mut entries) = entries.try_lock()
                {
                    entries.evict_commits(0);
                }
            });
            Self(entries)
        })
    }

    pub(super) fn find_commit(&self, key: &CommitKey) -> Option<CachedCommit> {
        self.0.lock().commits.get(key).cloned()
    }

    /// Returns the guard with which the caller encodes the commits from `key` on. If another subscriber
    /// has it, this returns `None` once that has ended.
    pub(super) async fn acquire_encoding_guard(&self, key: CommitKey) -> Option<EncodingGuard> {
        let lock = {
            let locks = &mut self.0.lock().locks;
            locks.retain(|_, lock| lock.strong_count() > 0);
            let lock = locks.get(&key).and_then(Weak::upgrade).unwrap_or_default();
            if let Ok(guard) = lock.clone().try_lock_owned() {
                locks.insert(key, Arc::downgrade(&lock));
                return Some(guard);
            }
            lock
        };
        drop(lock.lock().await);
        None
    }

    /// Inserts all `commits` of a page at once, so that every subscriber lacks the same next one.
    pub(super) fn insert_commits(&self, commits: Vec<(CommitKey, CachedCommit)>) {
        let entries = &mut *self.0.lock();
        for (key, (id, commit)) in commits {
            let name_bytes = key.1.1.as_ref().map_or(0, String::len);
            let byte_count =
                ENTRY_BYTES + name_bytes + commit.changes.len() + commit.description.len();
            // An entry of another history is counted until the first of the two is evicted.
            if entries.commits.insert(key.clone(), (id, commit)).is_none_or(|old| old.0 != id) {
                entries.sizes.push_back((key, byte_count));
                entries.reservation.force_resize(entries.reservation.get_byte_count() + byte_count);
                entries.evict_commits(MAX_CACHED_BYTES);
            }
        }
    }
}
