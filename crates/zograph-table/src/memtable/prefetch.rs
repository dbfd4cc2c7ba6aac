//! Overlaps the cache misses of several rows.
//!
//! An insert reads a slot, then a record, then a key, and each address depends on the previous
//! read. Reading each level for many rows in one short loop lets the CPU wait for them together.

use std::hint::black_box;

use super::{HashedRow, Memtable, hash_key};
use crate::Entry;

/// About as many misses as a core keeps in flight.
pub const PREFETCH_ROW_COUNT: usize = 32;

const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetches the remainder of a longer key or value.
const MAX_PREFETCH_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// Loads what inserting each of the first [`PREFETCH_ROW_COUNT`] `rows` into its memtable will
/// read. It changes nothing.
pub fn prefetch_rows<'a>(rows: impl Iterator<Item = (&'a Memtable, &'a HashedRow)>) {
    prefetch_hashes(rows.map(|(memtable, row)| (memtable, row.hash)));
}

impl Memtable {
    /// Loads what looking up each of the first [`PREFETCH_ROW_COUNT`] `keys` will read.
    pub(crate) fn prefetch_keys<'a>(&self, keys: impl Iterator<Item = &'a [u8]>) {
        prefetch_hashes(keys.map(|key| (self, hash_key(key))));
    }
}

fn prefetch_hashes<'a>(mut hashes: impl Iterator<Item = (&'a Memtable, u32)>) {
    let hashes = [(); PREFETCH_ROW_COUNT].map(|()| hashes.next());
    for (memtable, hash) in hashes.iter().flatten() {
        memtable.latest_records.get_home(*hash).prefetch();
    }
    let records = hashes.map(|hash| {
        let (memtable, hash) = hash?;
        Some((memtable, memtable.latest_records.probe(hash, |_| true).position?))
    });
    let keys =
        records.map(|it| it.map(|(table, position)| &table.get_record(position).entry.key[..]));
    keys.into_iter().flatten().for_each(prefetch_bytes);
}

/// Iterates over `entries`, and loads their keys and values ahead.
pub(crate) fn prefetch_entries<'a>(entries: &[&'a Entry]) -> impl Iterator<Item = &'a Entry> {
    entries.chunks(PREFETCH_ROW_COUNT).flat_map(|chunk| {
        chunk.iter().for_each(|entry| _ = black_box((entry.key.len(), entry.version)));
        for entry in chunk {
            prefetch_bytes(&entry.key);
            prefetch_bytes(entry.value.as_deref().unwrap_or_default());
        }
        chunk.iter().copied()
    })
}

fn prefetch_bytes(bytes: &[u8]) {
    let bytes = &bytes[..bytes.len().min(MAX_PREFETCH_BYTES)];
    for &byte in bytes.iter().step_by(CACHE_LINE_BYTES).chain(bytes.last()) {
        black_box(byte);
    }
}
