//! The settings of the allocator, which decide how much freed memory the process keeps.
//!
//! The allocator keeps freed blocks of its arenas for seconds, and never returns an arena.

use std::ffi::c_long;
use std::sync::Mutex;
use std::time::Duration;

use mimalloc::sys::{mi_option_arena_purge_immediate_size, mi_option_arena_reserve};
use mimalloc::{Arena, ReserveOptions};
use tokio::time::Instant;

/// The allocator maps this much before `main` starts.
const FIRST_ARENA_BYTES: u64 = 1 << 30;

/// Returns the size of a server's arenas: its block cache and three sevenths of the other memory.
pub(crate) fn compute_arena_bytes(memory_bytes: u64, cache_bytes: u64) -> u64 {
    FIRST_ARENA_BYTES.max(cache_bytes + (memory_bytes - cache_bytes) / 7 * 3)
}

/// Gives the allocator its arenas. A block that does not fit them goes back to the system as soon
/// as it is freed. See `journal/memory-budget.md`.
pub(crate) fn limit_retained_memory(memory_bytes: u64, cache_bytes: u64) {
    if memory_bytes < 2 * FIRST_ARENA_BYTES {
        release_large_blocks_immediately();
    }
    let added_bytes = (compute_arena_bytes(memory_bytes, cache_bytes) - FIRST_ARENA_BYTES) as usize;
    let options = ReserveOptions { commit: true, ..ReserveOptions::default() };
    if added_bytes < Arena::min_size() || Arena::reserve_from_os(added_bytes, options).is_some() {
        mimalloc::option_set(mi_option_arena_reserve, 0);
    }
}

/// Returns the freed blocks of the arenas to the system, unless that has just been done. Returns
/// whether it has.
pub(crate) fn release_freed_memory() -> bool {
    const MIN_INTERVAL: Duration = Duration::from_millis(100);
    static LAST_RELEASE: Mutex<Option<Instant>> = Mutex::new(None);
    let Ok(mut last_release) = LAST_RELEASE.try_lock() else { return false };
    let is_due = last_release.is_none_or(|time| time.elapsed() >= MIN_INTERVAL);
    if is_due {
        mimalloc::collect(true);
        *last_release = Some(Instant::now());
    }
    is_due
}

/// Makes the allocator return large freed blocks to the system at once. Keeping them doubles the
/// peak memory of a load; see `journal/load-sort.md`.
pub(crate) fn release_large_blocks_immediately() {
    const MIN_BLOCK_KIB: c_long = 512;
    mimalloc::option_set(mi_option_arena_purge_immediate_size, MIN_BLOCK_KIB);
}
