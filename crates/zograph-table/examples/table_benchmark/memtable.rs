//! The memtable's insert and lookup costs.

use std::collections::{BTreeMap, HashMap};
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Instant;

use anyhow::ensure;
use bytes::Bytes;
use parking_lot::RwLock;
use rand::RngExt;
use zograph_table::Memtable;

use crate::dataset::{create_key, create_value, sample_zipf};
use crate::print_rate;

const INSERT_COUNT: usize = 500_000;

/// Times `insert` over `rows` while `reader_count` threads look up inserted keys without pause.
fn measure_inserts(
    name: &str,
    rows: &[(Bytes, Bytes)],
    reader_count: usize,
    insert: impl Fn(Bytes, Bytes, u64),
    contains: impl Fn(&[u8]) -> bool + Sync,
) -> anyhow::Result<()> {
    let (inserted_count, is_complete) = (AtomicUsize::new(1), AtomicBool::new(false));
    insert(rows[0].0.clone(), rows[0].1.clone(), 0);
    let owned_rows = rows.to_vec();
    std::thread::scope(|scope| {
        for _ in 0..reader_count {
            scope.spawn(|| {
                while !is_complete.load(Acquire) {
                    let index = rand::rng().random_range(0..inserted_count.load(Acquire));
                    assert!(contains(&rows[index].0), "row {index} is missing");
                }
            });
        }
        let start = Instant::now();
        for (index, (key, value)) in owned_rows.into_iter().enumerate() {
            insert(key, value, index as u64 / 17);
            if index % 1024 == 0 {
                inserted_count.store(index + 1, Release);
            }
        }
        // Before printing, which panics on a closed pipe and would leave the readers running.
        is_complete.store(true, Release);
        print_rate(&format!("{name} insert, {reader_count} readers"), start, rows.len() as u64);
    });
    let start = Instant::now();
    ensure!(rows.iter().all(|(key, _)| contains(key)), "{name} lost a key");
    print_rate(&format!("{name} get"), start, rows.len() as u64);
    Ok(())
}

pub(crate) fn measure_memtable() -> anyhow::Result<()> {
    let numbers = (0..INSERT_COUNT).map(|_| sample_zipf(&mut rand::rng(), 60_000_000));
    let rows: Vec<(Bytes, Bytes)> =
        numbers.map(|number| (create_key(number).into(), create_value(number).into())).collect();
    for reader_count in [0, 4] {
        let memtable = Memtable::new();
        let insert = |key, value, version| memtable.insert(key, Some(value), version);
        let contains = |key: &[u8]| memtable.get(key, u64::MAX).is_some();
        measure_inserts("memtable", &rows, reader_count, insert, contains)?;

        let map = RwLock::new(HashMap::<Bytes, Vec<_>, foldhash::fast::RandomState>::default());
        let insert =
            |key, value, version| map.write().entry(key).or_default().push((version, value));
        let contains = |key: &[u8]| map.read().contains_key(key);
        measure_inserts("RwLock<HashMap>", &rows, reader_count, insert, contains)?;

        let map = RwLock::new(BTreeMap::<Bytes, Vec<_>>::new());
        let insert =
            |key, value, version| map.write().entry(key).or_default().push((version, value));
        let contains = |key: &[u8]| map.read().contains_key(key);
        measure_inserts("RwLock<BTreeMap>", &rows, reader_count, insert, contains)?;
    }
    Ok(())
}
