//! The costs of writing and reading runs, and the cache's hit rate.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use rand::RngExt;
use zograph_store::{Runtime, Store};
use zograph_table::{
    FileNamer, KeyRange, Layer, Memtable, OwnerId, Run, ScanOptions, TableOptions, TableStore,
};

use crate::dataset::{create_key, create_value, sample_zipf};
use crate::print_rate;

const NAMER: FileNamer = FileNamer { owner: OwnerId([0; 16]), sequence: 1 };
const ROW_COUNT: u64 = 4_000_000;
const TASK_COUNT: u64 = 8;
const PAGE_ROWS: usize = 100;

/// A key and its value.
type Row = (Vec<u8>, Vec<u8>);

fn create_row(number: u64) -> Row {
    (create_key(number), create_value(number))
}

async fn write_run(
    tables: &TableStore,
    rows: impl IntoIterator<Item = Row> + Send + 'static,
) -> Result<Run> {
    let mut writer = tables.create_writer(&NAMER);
    let encode = move || {
        let mut rows = rows.into_iter();
        rows.try_for_each(|(key, value)| writer.push(&key, Some(&value), 1)).map(|()| writer)
    };
    tokio::task::spawn_blocking(encode).await??.finish().await?.context("the run is empty")
}

async fn check_lookup(tables: &TableStore, layers: &[Layer], (key, value): &Row) -> Result<()> {
    let cell = tables.get(layers, key, u64::MAX).await?;
    ensure!(cell.and_then(|cell| cell.value).as_deref() == Some(value), "wrong value");
    Ok(())
}

async fn check_page(tables: &TableStore, layers: &[Layer], (key, value): &Row) -> Result<()> {
    let range = KeyRange { start: key.clone().into(), end: None };
    let mut scanner = tables.scan(layers, range, u64::MAX, ScanOptions::default());
    let page = scanner.next_page(PAGE_ROWS).await?;
    ensure!(page.len() == PAGE_ROWS && page[0].value.as_deref() == Some(value), "wrong page");
    Ok(())
}

pub(crate) async fn measure_runs(options: TableOptions) -> Result<()> {
    let store = Store::in_memory(Runtime::system());
    let tables = TableStore::with_options(store.clone(), 2 << 30, options);
    let rows: Vec<_> = (0..ROW_COUNT).map(create_row).collect();
    let raw_bytes: usize = rows.iter().map(|(key, value)| key.len() + value.len()).sum();
    let start = Instant::now();
    let mut runs = vec![write_run(&tables, rows).await?];
    print_rate("write, per row", start, ROW_COUNT);
    for step in [11, 101, 1_001, 10_001] {
        runs.insert(0, write_run(&tables, (0..ROW_COUNT).step_by(step).map(create_row)).await?);
    }

    for parallelism in [1, 4] {
        let start = Instant::now();
        let merged = tables.merge_runs(&NAMER, &runs, KeyRange::all(), true, parallelism).await?;
        print_rate(&format!("merge 5 runs, parallelism {parallelism}, per row"), start, ROW_COUNT);
        ensure!(merged.is_some_and(|run| run.row_count() == ROW_COUNT), "wrong row count");
    }

    let bottom = [Layer::Run(runs[4].clone())];
    let uncached = TableStore::with_options(store.clone(), 8 << 20, options);
    // A new cache, without the outputs of the merges.
    let tables = TableStore::with_options(store, 2 << 30, options);
    let sample: Vec<_> = (0..200_000)
        .map(|_| create_row(rand::rng().random_range(0..ROW_COUNT - PAGE_ROWS as u64)))
        .collect();
    let start = Instant::now();
    for row in &sample[..5_000] {
        check_lookup(&uncached, &bottom, row).await?;
    }
    print_rate("get that reads and decodes a block", start, 5_000);

    for (name, bypass_cache) in [("uncached", true), ("filling the cache", false), ("warm", false)]
    {
        let scan_options = ScanOptions { bypass_cache, ..ScanOptions::default() };
        let mut scanner = tables.scan(&bottom, KeyRange::all(), 0, scan_options);
        let (start, mut row_count) = (Instant::now(), 0);
        while scanner.next().await?.is_some() {
            row_count += 1;
        }
        print_rate(&format!("scan {name}, per row"), start, ROW_COUNT);
        ensure!(row_count == ROW_COUNT, "wrong row count");
    }
    let sizes =
        [raw_bytes as u64, tables.get_cache_statistics().used_bytes, runs[4].stored_bytes()];
    println!(
        "bytes per row [raw, cached, stored]: {:.1?}",
        sizes.map(|it| it as f64 / ROW_COUNT as f64)
    );

    let memtable = Arc::new(Memtable::new());
    for (key, value) in (0..ROW_COUNT).step_by(397).map(create_row) {
        memtable.insert(key.into(), Some(value.into()), 1);
    }
    let layers: Vec<_> =
        [Layer::Memory(memtable)].into_iter().chain(runs.into_iter().map(Layer::Run)).collect();
    let (warm_up, fresh) = sample.split_at(sample.len() / 2);
    for (name, rows) in [("filters cold", warm_up), ("block cached", fresh), ("row cached", fresh)]
    {
        let start = Instant::now();
        for row in rows {
            check_lookup(&tables, &layers, row).await?;
        }
        print_rate(&format!("get over 6 layers, {name}"), start, rows.len() as u64);
    }
    let start = Instant::now();
    for row in fresh[..1_000].iter().cycle().take(fresh.len()) {
        check_lookup(&tables, &layers, row).await?;
    }
    print_rate("get over 6 layers, 1,000 hot keys", start, fresh.len() as u64);
    for (name, rows) in [("first pass", warm_up), ("warm", fresh)] {
        let start = Instant::now();
        for row in rows {
            check_page(&tables, &layers, row).await?;
        }
        print_rate(&format!("page of 100 over 6 layers, {name}"), start, rows.len() as u64);
    }
    Ok(())
}

/// Runs `read_count` Zipf reads and returns the store requests per read.
async fn count_requests(
    tables: &TableStore,
    run: &Run,
    read_count: u64,
    is_page: bool,
) -> Result<f64> {
    let requests_before = tables.store().get_statistics().get.request_count;
    let tasks = (0..TASK_COUNT).map(|_| {
        let (tables, layers) = (tables.clone(), [Layer::Run(run.clone())]);
        let key_count = run.row_count() - PAGE_ROWS as u64;
        tokio::spawn(async move {
            for _ in 0..read_count / TASK_COUNT {
                let row = create_row(sample_zipf(&mut rand::rng(), key_count));
                if is_page {
                    check_page(&tables, &layers, &row).await?;
                } else {
                    check_lookup(&tables, &layers, &row).await?;
                }
            }
            anyhow::Ok(())
        })
    });
    try_join_all(tasks).await?.into_iter().collect::<Result<()>>()?;
    let request_count = tables.store().get_statistics().get.request_count - requests_before;
    Ok(request_count as f64 / read_count as f64)
}

pub(crate) async fn measure_cache(row_count: u64) -> Result<()> {
    println!("block rows, stored bytes per row, cache MiB, row cache %, read, requests per read");
    // Other representations are approximated by scaling the budget: expanded keys make a row about
    // twice as large (112 MiB), and compressed blocks about a quarter as large (1,024 MiB).
    let cases: [(usize, &[(u64, u8)]); 3] = [
        (256, &[(256, 0), (256, 25)]),
        (1024, &[(112, 0), (256, 0), (1024, 0), (256, 25), (256, 50)]),
        (8192, &[(256, 0), (1024, 0)]),
    ];
    for (block_rows, caches) in cases {
        let store = Store::in_memory(Runtime::system());
        let options = TableOptions { block_rows, block_bytes: 1 << 20, ..TableOptions::default() };
        let writer = TableStore::with_options(store.clone(), 0, options);
        let part_rows = row_count / TASK_COUNT;
        let parts = (0..TASK_COUNT).map(|part| {
            write_run(&writer, (part * part_rows..(part + 1) * part_rows).map(create_row))
        });
        let run = writer.concatenate_runs(&NAMER, try_join_all(parts).await?).await?;
        let run = run.context("the run is empty")?;
        let row_bytes = run.stored_bytes() as f64 / run.row_count() as f64;
        for &(cache_mib, row_cache_percent) in caches {
            // A row cache takes a million reads to fill; a block cache a few thousand.
            let point_reads = if row_cache_percent > 0 { 1_000_000 } else { 50_000 };
            for (name, read_count) in [("point", point_reads), ("page", 50_000)] {
                let options = TableOptions { row_cache_percent, ..options };
                let tables = TableStore::with_options(store.clone(), cache_mib << 20, options);
                count_requests(&tables, &run, read_count, name == "page").await?;
                let rate = count_requests(&tables, &run, 50_000, name == "page").await?;
                println!(
                    "{block_rows}, {row_bytes:.1}, {cache_mib}, {row_cache_percent}, {name}, {rate:.3}"
                );
            }
        }
    }
    Ok(())
}
