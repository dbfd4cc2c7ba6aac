//! A store with latency, and helpers to write and read runs.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use proptest::test_runner::{Config, RngSeed};
use zograph_store::{
    Backend, ETag, ListPage, MemoryBackend, Object, Result, Runtime, Store, StoreError, SwapOutcome,
};
use zograph_table::{
    Entry, FileNamer, KeyRange, Layer, Memtable, OwnerId, Run, ScanOptions, TableOptions,
    TableStore,
};

pub(crate) const NAMER: FileNamer = FileNamer { owner: OwnerId([7; 16]), sequence: 42 };
pub(crate) const READ_LATENCY: Duration = Duration::from_millis(10);
pub(crate) const LARGE_CACHE_BYTES: u64 = 256 << 20;

/// Delays and counts ranged reads, and stalls them or fails puts on request.
pub(crate) struct TestBackend {
    objects: MemoryBackend,
    pub read_count: AtomicU64,
    pub put_count: AtomicU64,
    pub refuses_puts: AtomicBool,
    pub stalls_reads: AtomicBool,
}

#[async_trait]
impl Backend for TestBackend {
    async fn get(&self, key: &str) -> Result<Object> {
        self.objects.get(key).await
    }

    async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes> {
        self.read_count.fetch_add(1, SeqCst);
        if self.stalls_reads.load(SeqCst) {
            return std::future::pending().await;
        }
        tokio::time::sleep(READ_LATENCY).await;
        self.objects.get_range(key, range).await
    }

    async fn put(&self, key: &str, bytes: Bytes) -> Result<()> {
        if self.refuses_puts.load(SeqCst) {
            return Err(StoreError::Configuration { message: "puts are refused".to_owned() });
        }
        self.put_count.fetch_add(1, SeqCst);
        self.objects.put(key, bytes).await
    }

    async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
        self.objects.put_if(key, bytes, expected).await
    }

    async fn list_page(&self, prefix: &str, after: Option<&str>, limit: usize) -> Result<ListPage> {
        self.objects.list_page(prefix, after, limit).await
    }

    async fn delete(&self, keys: &[String]) -> Result<()> {
        self.objects.delete(keys).await
    }

    fn benefits_from_hedging(&self) -> bool {
        false
    }
}

pub(crate) struct Fixture {
    pub backend: Arc<TestBackend>,
    pub store: Store,
    pub options: TableOptions,
}

impl Fixture {
    pub(crate) fn new(options: TableOptions) -> Self {
        let backend = Arc::new(TestBackend {
            objects: MemoryBackend::new(|| 0),
            read_count: AtomicU64::new(0),
            put_count: AtomicU64::new(0),
            refuses_puts: AtomicBool::new(false),
            stalls_reads: AtomicBool::new(false),
        });
        Self { store: Store::new(backend.clone(), Runtime::seeded(1)), backend, options }
    }

    /// A table store with an empty cache, as in a new process.
    pub(crate) fn open_tables(&self, cache_bytes: u64) -> TableStore {
        TableStore::with_options(self.store.clone(), cache_bytes, self.options)
    }

    pub(crate) async fn write_run(&self, entries: &[Entry]) -> Run {
        let mut writer = self.open_tables(0).create_writer(&NAMER);
        for entry in entries {
            writer.push(&entry.key, entry.value.as_deref(), entry.version).unwrap();
        }
        writer.finish().await.unwrap().unwrap()
    }

    /// The number of ranged reads since the last call.
    pub(crate) fn take_read_count(&self) -> u64 {
        self.backend.read_count.swap(0, SeqCst)
    }
}

pub(crate) fn create_small_options() -> TableOptions {
    TableOptions {
        block_rows: 50,
        filter_rows: 500,
        fragment_rows: 2_000,
        whole_read_bytes: 0,
        ..TableOptions::default()
    }
}

pub(crate) fn create_key(number: u64) -> Bytes {
    format!("example.org/package/module/`Type`#method{number:08}().").into()
}

/// Entries with ascending versions, of which every seventh is a tombstone.
pub(crate) fn create_entries(numbers: impl IntoIterator<Item = u64>) -> Vec<Entry> {
    let create_entry = |number: u64| Entry {
        key: create_key(number),
        value: (number % 7 != 6).then(|| format!("value {number}").into()),
        version: number + 1,
    };
    numbers.into_iter().map(create_entry).collect()
}

pub(crate) fn create_memtable(entries: &[Entry]) -> Arc<Memtable> {
    let memtable = Memtable::new();
    for entry in entries.iter().cloned() {
        memtable.insert(entry.key, entry.value, entry.version);
    }
    Arc::new(memtable)
}

pub(crate) async fn read_run(tables: &TableStore, run: &Run) -> Result<Vec<Entry>> {
    let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
    let mut scanner = tables.scan(&[Layer::Run(run.clone())], KeyRange::all(), 0, options);
    scanner.next_page(usize::MAX).await
}

pub(crate) fn run_with_paused_clock<T>(future: impl Future<Output = T> + Send) -> T {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_time().start_paused(true).build().unwrap().block_on(future)
}

pub(crate) fn create_seeded_config(cases: u32) -> Config {
    Config { cases, rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..Config::default() }
}
