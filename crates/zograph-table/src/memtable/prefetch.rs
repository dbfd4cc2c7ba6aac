//! Overlaps the cache misses of several rows.
//!
//! An insert reads a slot, then a record, then a key, and each address depends on the previous
//! read. Reading each level for many rows in one short loop lets the CPU wait for them together.

use std::hint::black_box;

use super::{HashedRow, Memtable};
use crate::Entry;

/// About as many misses as a core keeps in flight.
pub const PREFETCH_ROW_COUNT: usize = 32;

const CACHE_LINE_BYTES: usize = 64;
/// The hardware prefetches the remainder of a longer key or value.
const MAX_PREFETCH_BYTES: usize = 4 * CACHE_LINE_BYTES;

/// Loads what inserting each of `rows` into its memtable will read. It changes nothing.
pub fn prefetch_rows<'a>(rows: impl Iterator<Item = (&'a Memtable, &'a HashedRow)>) {
    let mut slots = Vec::with_capacity(PREFETCH_ROW_COUNT);
    for (memtable, row) in rows {
        slots.push((memtable, row.hash, memtable.latest_records.get_home(row.hash)));
    }
    slots.iter().for_each(|(_, _, slot)| slot.prefetch());
    let positions = slots.into_iter().filter_map(|(memtable, hash, _)| {
        Some((memtable, memtable.latest_records.probe(hash, |_| true).position?))
    });
    let positions: Vec<_> = positions.collect();
    let records = positions.into_iter().map(|(memtable, position)| memtable.get_record(position));
    let keys: Vec<_> = records.map(|record| &record.entry.key[..]).collect();
    keys.into_iter().for_each(prefetch_bytes);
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
