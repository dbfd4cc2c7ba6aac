//! How many requests and round trips each operation costs. The clock is paused, so elapsed time
//! counts sequential requests exactly.

use futures::FutureExt;
use futures::future::join_all;
use std::sync::atomic::Ordering::SeqCst;
use tokio::time::{Instant, sleep};
use zograph_table::{KeyRange, Layer, ScanOptions, TableOptions};

use crate::fixture::*;

/// Four runs of three fragments each, with interleaved keys; run `n` has the numbers `n` modulo 4.
async fn create_interleaved_tree() -> (Fixture, Vec<Layer>) {
    let (fixture, mut layers) = (Fixture::new(create_small_options()), Vec::new());
    for offset in 0..4 {
        let entries = create_entries((offset..24_000).step_by(4));
        layers.push(Layer::Run(fixture.write_run(&entries).await));
    }
    (fixture, layers)
}

#[tokio::test(start_paused = true)]
async fn cold_lookup_takes_three_round_trips_over_all_layers() {
    let (fixture, layers) = create_interleaved_tree().await;
    let (tables, start) = (fixture.open_tables(LARGE_CACHE_BYTES), Instant::now());
    let cell = tables.get(&layers, &create_key(10_003), 0).await.unwrap();
    assert_eq!(cell.unwrap().version, 10_004);
    assert_eq!(start.elapsed(), 3 * READ_LATENCY);
}

#[tokio::test(start_paused = true)]
async fn cold_page_takes_three_round_trips_and_a_warm_page_none() {
    let (fixture, layers) = create_interleaved_tree().await;
    let (tables, start) = (fixture.open_tables(LARGE_CACHE_BYTES), Instant::now());
    // The page crosses a block boundary in every run.
    let range = KeyRange::all().after(&create_key(10_150));
    let create_scanner = || tables.scan(&layers, range.clone(), 0, ScanOptions::default());
    let page = create_scanner().next_page(100).await.unwrap();
    assert_eq!((page.len(), start.elapsed()), (100, 3 * READ_LATENCY));
    assert_eq!(fixture.take_read_count(), 4 * 3);
    assert_eq!(create_scanner().next_page(100).now_or_never().unwrap().unwrap(), page);
    sleep(READ_LATENCY).await;
    assert_eq!(fixture.take_read_count(), 0);
}

#[tokio::test(start_paused = true)]
async fn concurrent_misses_share_their_requests() {
    let (fixture, layers) = create_interleaved_tree().await;
    let tables = fixture.open_tables(LARGE_CACHE_BYTES);
    let keys: Vec<_> = (0..50).map(|index| create_key(4 * index)).collect();
    let cells = join_all(keys.iter().map(|key| tables.get(&layers[..1], key, 0))).await;
    assert!(cells.into_iter().all(|cell| cell.unwrap().is_some()));
    assert_eq!(fixture.take_read_count(), 3);
}

#[tokio::test(start_paused = true)]
async fn lookup_that_is_polled_once_and_dropped_makes_progress() {
    let (fixture, layers) = create_interleaved_tree().await;
    let (tables, key) = (fixture.open_tables(LARGE_CACHE_BYTES), create_key(10_003));
    for _ in 0..3 {
        assert!(tables.get(&layers, &key, 0).now_or_never().is_none());
        sleep(2 * READ_LATENCY).await;
    }
    assert!(tables.get(&layers, &key, 0).now_or_never().unwrap().unwrap().is_some());
    assert_eq!(fixture.take_read_count(), 4 * 3);
}

#[test]
fn load_that_dies_with_its_tokio_runtime_is_started_again() {
    let (tables, layers) = run_with_paused_clock(async {
        let (fixture, layers) = create_interleaved_tree().await;
        let tables = fixture.open_tables(LARGE_CACHE_BYTES);
        assert!(tables.get(&layers, &create_key(8), 0).now_or_never().is_none());
        (tables, layers)
    });
    assert!(run_with_paused_clock(tables.get(&layers, &create_key(8), 0)).unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn filters_keep_absent_keys_off_the_store() {
    let fixture = Fixture::new(TableOptions { block_rows: 50, ..TableOptions::default() });
    let layers = [Layer::Run(fixture.write_run(&create_entries((0..100_000).step_by(2))).await)];
    let tables = fixture.open_tables(LARGE_CACHE_BYTES);
    for number in (1..100_000).step_by(10) {
        assert_eq!(tables.get(&layers, &create_key(number), 0).await.unwrap(), None);
        sleep(2 * READ_LATENCY).await;
    }
    // The index, one block, the filter, and about 10 false positives; without it, 1,000 blocks.
    let read_count = fixture.take_read_count();
    assert!((3..30).contains(&read_count), "{read_count} reads");
}

#[tokio::test(start_paused = true)]
async fn lookup_reads_the_runs_below_a_matching_filter_only_after_a_false_positive() {
    let fixture = Fixture::new(TableOptions { block_rows: 4, ..TableOptions::default() });
    let mut layers = Vec::new();
    for step in [2, 1] {
        layers
            .push(Layer::Run(fixture.write_run(&create_entries((0..60_000).step_by(step))).await));
    }
    let tables = fixture.open_tables(LARGE_CACHE_BYTES);
    tables.get(&layers, &create_key(1), 0).await.unwrap();
    sleep(2 * READ_LATENCY).await;
    fixture.take_read_count();
    assert!(tables.get(&layers, &create_key(30_000), 0).await.unwrap().is_some());
    assert_eq!(fixture.take_read_count(), 1);
    // About 7 of these keys are false positives of the first run's filter.
    let keys = Vec::from_iter((1..60_000).step_by(8).map(create_key));
    let cells = join_all(keys.iter().map(|key| tables.get(&layers, key, 0))).await;
    assert!(cells.into_iter().all(|cell| cell.unwrap().is_some()));
}

#[tokio::test(start_paused = true)]
async fn merge_writes_the_filter_partitions_of_its_handle() {
    let fixture = Fixture::new(TableOptions::default());
    let runs = [fixture.write_run(&create_entries((0..100_000).step_by(2))).await];
    for (filter_rows, expected_read_count) in [(50_000, 0), (2048, 2)] {
        let tables = fixture.open_tables(LARGE_CACHE_BYTES).limit_filter_rows(filter_rows);
        let run = tables.merge_runs(&NAMER, &runs, KeyRange::all(), false, 1).await.unwrap();
        let (layers, tables) = ([Layer::Run(run.unwrap())], fixture.open_tables(LARGE_CACHE_BYTES));
        for number in [1, 90_001] {
            fixture.take_read_count();
            assert_eq!(tables.get(&layers, &create_key(number), 0).await.unwrap(), None);
            sleep(2 * READ_LATENCY).await;
        }
        assert_eq!(fixture.take_read_count(), expected_read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn flush_of_many_trees_is_one_put_and_each_run_is_one_read() {
    let fixture = Fixture::new(TableOptions::default());
    let tables = fixture.open_tables(LARGE_CACHE_BYTES);
    let trees: Vec<_> = (1..=120).map(|tree| create_entries(tree..20 * tree)).collect();
    let memtables = trees.iter().map(|entries| (create_memtable(entries), u64::MAX)).collect();
    let runs = tables.flush(&NAMER, memtables).await.unwrap();
    assert_eq!(fixture.backend.put_count.load(SeqCst), 1);
    for (tables, expected_read_count) in
        [(tables, 0), (fixture.open_tables(LARGE_CACHE_BYTES), 120)]
    {
        for (run, entries) in runs.iter().zip(&trees) {
            assert_eq!(&read_run(&tables, run.as_ref().unwrap()).await.unwrap(), entries);
        }
        assert_eq!(fixture.take_read_count(), expected_read_count);
    }
}

#[tokio::test(start_paused = true)]
async fn changed_after_skips_old_fragments_and_blocks() {
    let (fixture, layers) = create_interleaved_tree().await;
    let tables = fixture.open_tables(LARGE_CACHE_BYTES);
    let options =
        ScanOptions { changed_after: Some(23_990), include_tombstones: true, ..Default::default() };
    let changes = tables.scan(&layers[..1], KeyRange::all(), 0, options).next_page(10).await;
    assert_eq!(changes.unwrap(), create_entries([23_992, 23_996]));
    assert_eq!(fixture.take_read_count(), 3);
}

#[tokio::test(start_paused = true)]
async fn long_scan_reads_ahead_and_may_bypass_the_cache() {
    let fixture = Fixture::new(TableOptions { block_rows: 50, ..TableOptions::default() });
    let layers = [Layer::Run(fixture.write_run(&create_entries(0..100_000)).await)];
    for (bypass_cache, expected_entry_count) in [(false, 2_001), (true, 1)] {
        let tables = fixture.open_tables(LARGE_CACHE_BYTES);
        let options = ScanOptions { bypass_cache, include_tombstones: true, ..Default::default() };
        let entries = tables.scan(&layers, KeyRange::all(), 0, options).next_page(usize::MAX).await;
        assert_eq!(entries.unwrap().len(), 100_000);
        let read_count = fixture.take_read_count();
        assert!(read_count < 20, "{read_count} reads for 2,000 blocks");
        assert_eq!(tables.get_cache_statistics().entry_count, expected_entry_count);
    }
}

#[tokio::test(start_paused = true)]
async fn scan_in_pages_keeps_its_read_ahead() {
    const ROW_COUNT: u64 = 800_000;
    let fixture = Fixture::new(TableOptions::default());
    let layers = [Layer::Run(fixture.write_run(&create_entries(0..ROW_COUNT)).await)];
    let scan_in_pages = async |cache_bytes: u64, is_continued: bool| {
        let (tables, start) = (fixture.open_tables(cache_bytes), Instant::now());
        let (mut range, mut row_count, mut byte_count) = (KeyRange::all(), 0, 0);
        loop {
            let options = ScanOptions {
                include_tombstones: true,
                limit_hint: Some(4_096),
                preceding_bytes: if is_continued { byte_count } else { 0 },
                ..Default::default()
            };
            let page = tables.scan(&layers, range.clone(), 0, options).next_page(4_096).await;
            let page = page.unwrap();
            let Some(last) = page.last() else { break };
            range = range.after(&last.key);
            row_count += page.len() as u64;
            let sizes = page.iter().map(|it| it.key.len() + it.value.iter().flatten().count());
            byte_count += sizes.sum::<usize>() as u64;
        }
        assert_eq!(row_count, ROW_COUNT);
        let round_trip_count = start.elapsed().as_millis() / READ_LATENCY.as_millis();
        (round_trip_count, tables.get_cache_statistics().miss_count)
    };
    for (cache_bytes, min_speedup) in [(4 << 20, 1), (32 << 20, 4), (LARGE_CACHE_BYTES, 10)] {
        let (restarted_count, block_count) = scan_in_pages(cache_bytes, false).await;
        let (continued_count, loaded_count) = scan_in_pages(cache_bytes, true).await;
        assert!(continued_count * min_speedup <= restarted_count, "{continued_count} round trips");
        assert_eq!(loaded_count, block_count, "a cache of {cache_bytes} bytes evicts read-ahead");
    }
}
