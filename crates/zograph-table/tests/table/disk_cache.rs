//! The disk cache saves requests, and no fault of its file changes an answer.

use std::fs::File;
use std::os::unix::fs::FileExt;

use proptest::collection::vec;
use proptest::prelude::*;
use tokio::time::sleep;
use zograph_table::{DiskCache, Entry, Layer, Run, TableStore};

use crate::fixture::*;

const ROW_COUNT: u64 = 1_000;
const BLOCK_COUNT: u64 = 20;

struct CachedRun {
    fixture: Fixture,
    disk_cache: DiskCache,
    run: Run,
    entries: Vec<Entry>,
}

impl CachedRun {
    async fn create(file: &File, capacity_bytes: u64) -> Self {
        let (fixture, entries) =
            (Fixture::new(create_small_options()), create_entries(0..ROW_COUNT));
        let disk_cache = DiskCache::from_file(file.try_clone().unwrap(), capacity_bytes);
        Self { run: fixture.write_run(&entries).await, fixture, disk_cache, entries }
    }

    /// Reads the rows at `indexes` with an empty memory cache, and returns the number of store
    /// requests for blocks.
    async fn check_rows(&self, indexes: impl IntoIterator<Item = u64>) -> u64 {
        let tables = self.open_tables();
        for index in indexes {
            let Entry { key, value, version } = &self.entries[index as usize];
            let cell = tables.get(&[Layer::Run(self.run.clone())], key, 0).await.unwrap().unwrap();
            assert_eq!((&cell.value, &cell.version), (value, version));
        }
        sleep(READ_LATENCY).await;
        // One request reads the index.
        self.fixture.take_read_count() - 1
    }

    fn open_tables(&self) -> TableStore {
        let (store, disk_cache) = (self.fixture.store.clone(), Some(self.disk_cache.clone()));
        TableStore::with_disk_cache(store, LARGE_CACHE_BYTES, self.fixture.options, disk_cache)
    }
}

#[tokio::test(start_paused = true)]
async fn blocks_are_read_from_disk_and_damaged_ones_are_replaced() {
    let file = tempfile::tempfile().unwrap();
    let cached = CachedRun::create(&file, 1 << 20).await;
    assert_eq!(cached.check_rows(0..ROW_COUNT).await, BLOCK_COUNT);
    assert_eq!(cached.check_rows(0..ROW_COUNT).await, 0);
    file.write_all_at(b"damage", 10).unwrap();
    assert_eq!(cached.check_rows(0..ROW_COUNT).await, 1);
    assert_eq!(cached.check_rows(0..ROW_COUNT).await, 0);
    file.set_len(0).unwrap();
    assert_eq!(cached.check_rows(0..ROW_COUNT).await, BLOCK_COUNT);
    assert_eq!(read_run(&cached.open_tables(), &cached.run).await.unwrap(), cached.entries);
    assert_eq!(cached.fixture.take_read_count(), 1);
}

#[tokio::test(start_paused = true)]
async fn full_cache_keeps_the_newest_blocks() {
    let file = tempfile::tempfile().unwrap();
    // These blocks take the smallest slot, 4 KiB, so half of them fit.
    let cached = CachedRun::create(&file, BLOCK_COUNT / 2 * 4096).await;
    cached.check_rows(0..ROW_COUNT).await;
    assert_eq!(cached.check_rows(ROW_COUNT / 2..ROW_COUNT).await, 0);
    assert_eq!(cached.check_rows(0..ROW_COUNT / 2).await, BLOCK_COUNT / 2);
}

#[tokio::test(start_paused = true)]
async fn file_that_refuses_writes_only_causes_misses() {
    let path = tempfile::NamedTempFile::new().unwrap().into_temp_path();
    let cached = CachedRun::create(&File::open(&path).unwrap(), 1 << 20).await;
    for _ in 0..2 {
        assert_eq!(cached.check_rows(0..ROW_COUNT).await, BLOCK_COUNT);
    }
}

proptest! {
    #![proptest_config(create_seeded_config(50))]

    #[test]
    fn any_capacity_and_damage_give_the_stored_rows(
        capacity_bytes in prop_oneof![0..1_000u64, 0..100_000u64],
        steps in vec((vec(0..ROW_COUNT, 1..20), any::<(u64, u8)>()), 1..8),
    ) {
        let file = tempfile::tempfile().unwrap();
        run_with_paused_clock(async {
            let cached = CachedRun::create(&file, capacity_bytes).await;
            for (indexes, (offset, byte)) in steps {
                cached.check_rows(indexes).await;
                let file_bytes = file.metadata().unwrap().len();
                assert!(file_bytes <= capacity_bytes);
                let offset = offset % (file_bytes + 1);
                file.write_all_at(&vec![byte; (file_bytes - offset).min(4096) as usize], offset).unwrap();
            }
            assert_eq!(read_run(&cached.open_tables(), &cached.run).await.unwrap(), cached.entries);
        });
    }
}
