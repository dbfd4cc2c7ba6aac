//! A cache of stored blocks on local disk. See `journal/block-cache.md`.
//!
//! The file is a ring buffer, and its index is in memory only. Nothing read from it is trusted: a
//! block that is damaged, overwritten or not yet written fails its checksum and counts as a miss.

use std::collections::{HashMap, VecDeque};
use std::fs::File;
use std::hash::BuildHasher;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use foldhash::fast::FixedState;
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zograph_store::{Runtime, boxed_future};

use crate::FileId;
use crate::format::{Extent, FileSlice};

/// Bounds the threads and the memory that a stalled disk can hold. Further reads are misses, and
/// further writes are skipped.
const MAX_OPERATION_COUNT: usize = 64;
/// After this time a read goes to the object store instead.
const READ_TIMEOUT: Duration = Duration::from_millis(50);
/// Bounds the memory of the index to 2% of the capacity.
const MIN_SLOT_BYTES: u64 = 4096;

/// Blocks in their stored form, in a file of bounded size. Clones share the file.
#[derive(Clone)]
pub struct DiskCache(Arc<State>);

struct State {
    file: File,
    capacity_bytes: u64,
    index: Mutex<Index>,
    operations: Arc<Semaphore>,
}

/// A position counts the bytes ever allocated; the file offset is its remainder by the capacity.
#[derive(Default)]
struct Index {
    positions: HashMap<u64, u64, FixedState>,
    /// The keys and positions, oldest first.
    slots: VecDeque<(u64, u64)>,
    next_position: u64,
}

impl Index {
    /// Allocates `length` contiguous bytes for `key`, evicts the oldest slots, and returns the
    /// file offset.
    fn allocate_slot(&mut self, key: u64, length: u64, capacity_bytes: u64) -> u64 {
        let mut position = self.next_position;
        if position % capacity_bytes + length > capacity_bytes {
            position = position.next_multiple_of(capacity_bytes);
        }
        self.next_position = position + length.max(MIN_SLOT_BYTES);
        let oldest_position = self.next_position.saturating_sub(capacity_bytes);
        while let Some((key, position)) = self.slots.pop_front_if(|slot| slot.1 < oldest_position) {
            if self.positions.get(&key) == Some(&position) {
                self.positions.remove(&key);
            }
        }
        self.positions.insert(key, position);
        self.slots.push_back((key, position));
        position % capacity_bytes
    }
}

fn hash_extent(file: FileId, extent: &Extent) -> u64 {
    FixedState::default().hash_one((file, extent.offset))
}

impl DiskCache {
    /// Creates an empty cache in an unnamed file in `directory`, which grows to `capacity_bytes`.
    /// The system deletes the file when the process ends, also after a crash.
    pub fn create(directory: &Path, capacity_bytes: u64) -> io::Result<Self> {
        Ok(Self::from_file(tempfile::tempfile_in(directory)?, capacity_bytes))
    }

    /// Creates an empty cache that overwrites the first `capacity_bytes` of `file`.
    pub fn from_file(file: File, capacity_bytes: u64) -> Self {
        let operations = Arc::new(Semaphore::new(MAX_OPERATION_COUNT));
        Self(Arc::new(State { file, capacity_bytes, index: Mutex::default(), operations }))
    }

    /// Returns a slice with all of the ascending `extents`, verified, or `None`.
    #[boxed_future]
    pub(crate) async fn read_extents(
        &self,
        runtime: &Runtime,
        file: FileId,
        extents: &[Extent],
    ) -> Option<FileSlice> {
        let locations: Vec<_> = {
            let index = self.0.index.lock();
            let locate = |it: &Extent| Some((*it, *index.positions.get(&hash_extent(file, it))?));
            extents.iter().map(locate).collect::<Option<_>>()?
        };
        let (state, permit) = (self.0.clone(), self.0.operations.clone().try_acquire_owned().ok()?);
        let (offset, end) = (extents.first()?.offset, extents.last()?.get_range().end);
        let read = runtime.run_blocking(move || {
            let _permit = permit;
            let mut bytes = vec![0; end.checked_sub(offset)? as usize];
            for (extent, position) in &locations {
                let target = bytes.get_mut(extent.offset.checked_sub(offset)? as usize..)?;
                let target = target.get_mut(..extent.length as usize)?;
                state.file.read_exact_at(target, position % state.capacity_bytes).ok()?;
            }
            let slice = FileSlice { file, offset, bytes: Bytes::from(bytes) };
            locations.iter().all(|(extent, _)| slice.verify_extent(extent).is_ok()).then_some(slice)
        });
        tokio::time::timeout(READ_TIMEOUT, read).await.ok()?
    }

    /// Writes the `extents` of `slice` in the background.
    pub(crate) fn write_extents(&self, runtime: &Runtime, slice: FileSlice, extents: Vec<Extent>) {
        let Ok(permit) = self.0.operations.clone().try_acquire_owned() else { return };
        let state = self.0.clone();
        let write = move || {
            let _permit = permit;
            let State { file, capacity_bytes, index, .. } = &*state;
            for extent in extents.iter().filter(|it| it.length < *capacity_bytes) {
                let Ok(content) = slice.verify_extent(extent) else { continue };
                let key = hash_extent(slice.file, extent);
                let offset = index.lock().allocate_slot(key, extent.length, *capacity_bytes);
                // A failed write, as on a full disk, leaves a slot that fails its checksum.
                let _ = file.write_all_at(content, offset);
            }
        };
        let blocking_runtime = runtime.clone();
        runtime.spawn(async move { blocking_runtime.run_blocking(write).await }).detach();
    }
}
