//! The memory that reads of large rows hold.

use bytes::Bytes;
use futures::future::join_all;
use zograph_store::StoreError;
use zograph_table::{Entry, KeyRange, Layer, MAX_BATCH_BYTES, ScanOptions, TableOptions};

use crate::fixture::{Fixture, create_key, run_with_paused_clock};

const ROW_BYTES: usize = 512 << 10;
/// Reads may hold a little under 16 rows of it.
const MEMORY_BYTES: u64 = 71 * ROW_BYTES as u64;

/// The first 64 rows are large, and the next 64 small.
async fn create_layers() -> (Fixture, [Layer; 1]) {
    let fixture =
        Fixture::new(TableOptions { memory_bytes: Some(MEMORY_BYTES), ..TableOptions::default() });
    let create_entry = |number: u64| {
        let value = Bytes::from(vec![number as u8; if number < 64 { ROW_BYTES } else { 10 }]);
        Entry { key: create_key(number), value: Some(value), version: 1 }
    };
    let run = fixture.write_run(&Vec::from_iter((0..128).map(create_entry))).await;
    (fixture, [Layer::Run(run)])
}

#[test]
fn reads_that_hold_too_much_are_refused_until_they_drop_it() {
    run_with_paused_clock(async {
        let (fixture, layers) = create_layers().await;
        let tables = fixture.open_tables(0);
        let mut scanner = tables.scan(&layers, KeyRange::all(), 1, ScanOptions::default());
        let mut rows = Vec::new();
        let error = loop {
            match scanner.next().await {
                Ok(row) => rows.push(row.unwrap()),
                Err(error) => break error,
            }
        };
        assert!(matches!(error, StoreError::Overloaded { .. }), "{error}");
        assert!((8..=16).contains(&rows.len()), "{} rows", rows.len());
        let small_row = tables.get(&layers, &create_key(100), 1).await.unwrap().unwrap();
        assert_eq!(small_row.value.unwrap().len(), 10);
        drop((rows, scanner));
        // The loads that the scan had requested end without it.
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        assert_eq!(tables.memory().list_usage().map(|(_, bytes)| bytes).sum::<usize>(), 0);
    });
}

#[test]
fn concurrent_lookups_of_more_than_the_limit_succeed_if_they_keep_nothing() {
    run_with_paused_clock(async {
        let (fixture, layers) = create_layers().await;
        let (tables, layers) = (&fixture.open_tables(0), &layers);
        let read_first_byte = |number| async move {
            tables.get(layers, &create_key(number), 1).await.unwrap().unwrap().value.unwrap()[0]
        };
        assert_eq!(join_all((0..64).map(read_first_byte)).await, Vec::from_iter(0..64));
    });
}

#[test]
fn batches_and_estimates_follow_the_size_of_rows() {
    run_with_paused_clock(async {
        let (fixture, layers) = create_layers().await;
        let tables = fixture.open_tables(0);
        let options = ScanOptions { bypass_cache: true, ..ScanOptions::default() };
        let mut scanner = tables.scan(&layers, KeyRange::all(), 1, options);
        assert_eq!(scanner.next_batch(100).await.unwrap().len(), MAX_BATCH_BYTES / ROW_BYTES);
        let keys = [0, 63, 64, 127, 500].map(create_key);
        let sizes = tables.estimate_row_bytes(&layers, &keys, 1).await.unwrap();
        assert_eq!(sizes.iter().map(|size| size / ROW_BYTES).collect::<Vec<_>>(), [1, 1, 0, 0, 0]);
    });
}
