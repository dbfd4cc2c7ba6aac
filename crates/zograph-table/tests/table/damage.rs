//! Damaged, truncated and missing files give errors that name them, never wrong rows.

use bytes::Bytes;
use zograph_store::{Result, StoreError};
use zograph_table::{Entry, KeyRange, Layer, Run, TableOptions};

use crate::fixture::*;

async fn create_fixture(whole_read_bytes: u64) -> (Fixture, Run, Vec<Entry>) {
    let options = TableOptions { block_rows: 8, fragment_rows: 20, ..TableOptions::default() };
    let fixture = Fixture::new(TableOptions { whole_read_bytes, ..options });
    let entries = create_entries((0..60).step_by(2));
    let run = fixture.write_run(&entries).await;
    (fixture, run, entries)
}

/// Returns whether `result` is an error, which must report damage to `object_key`.
fn check_damage<T>(result: &Result<T>, object_key: &str) -> bool {
    match result {
        Ok(_) => false,
        Err(StoreError::Damaged { key, .. }) if key == object_key => true,
        Err(error) => panic!("expected damage to {object_key}, got {error:?}"),
    }
}

/// Reads `run` in every way, and returns whether a scan failed.
async fn check_reads(fixture: &Fixture, run: &Run, entries: &[Entry], object_key: &str) -> bool {
    let tables = fixture.open_tables(1 << 20);
    assert!(check_damage(&tables.verify_run(run).await, object_key), "verify_run saw no damage");
    for number in 0..60 {
        let key = create_key(number);
        let cell = tables.get(&[Layer::Run(run.clone())], &key, 0).await;
        if !check_damage(&cell, object_key) {
            let entry = cell.unwrap().map(|it| Entry { key, value: it.value, version: it.version });
            assert_eq!(
                entry.as_ref(),
                entries.get(number as usize / 2).filter(|_| number % 2 == 0)
            );
        }
    }
    let scanned = read_run(&tables, run).await;
    let has_failed = check_damage(&scanned, object_key);
    assert!(has_failed || scanned.unwrap() == entries);
    let runs = [run.clone()];
    let merged = tables.merge_runs(&NAMER, &runs, KeyRange::all(), false, 2).await;
    assert_eq!(check_damage(&merged, object_key), has_failed);
    has_failed
}

#[tokio::test(start_paused = true)]
async fn every_flipped_byte_and_every_truncation_is_detected() {
    for whole_read_bytes in [0, 1 << 20] {
        let (fixture, run, entries) = create_fixture(whole_read_bytes).await;
        let files = fixture.open_tables(0).list_files(&run).await.unwrap();
        assert_eq!(files.len(), 3, "two fragments and a manifest");
        for key in files.iter().map(|file| file.to_key()) {
            let original = fixture.store.get(&key).await.unwrap().bytes;
            let mut failed_scan_count = 0;
            for offset in 0..original.len() {
                let mut flipped = original.to_vec();
                flipped[offset] ^= 1 << (offset % 8);
                fixture.store.put_once(&key, Bytes::from(flipped)).await.unwrap();
                failed_scan_count += usize::from(check_reads(&fixture, &run, &entries, &key).await);
                if offset % 16 == 0 {
                    fixture.store.put_once(&key, original.slice(..offset)).await.unwrap();
                    check_reads(&fixture, &run, &entries, &key).await;
                }
            }
            // A scan reads everything but the filters and the Parquet footer.
            assert!(failed_scan_count > original.len() / 2);
            fixture.store.put_once(&key, original).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn missing_file_is_not_found_and_the_error_is_not_cached() {
    let (fixture, run, entries) = create_fixture(0).await;
    for file in fixture.open_tables(0).list_files(&run).await.unwrap() {
        let (tables, object_key) = (fixture.open_tables(1 << 20), file.to_key());
        let original = fixture.store.get(&object_key).await.unwrap().bytes;
        fixture.store.delete(vec![object_key.clone()]).await.unwrap();
        let mut scanner =
            tables.scan(&[Layer::Run(run.clone())], KeyRange::all(), 0, Default::default());
        for _ in 0..2 {
            let error = scanner.next_page(100).await.unwrap_err();
            assert!(matches!(error, StoreError::NotFound { key } if key == object_key));
        }
        fixture.store.put_once(&object_key, original).await.unwrap();
        assert_eq!(read_run(&tables, &run).await.unwrap(), entries);
    }
}
