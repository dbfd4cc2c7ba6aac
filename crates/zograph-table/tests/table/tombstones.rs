//! Scans that skip the tombstones which earlier scans have passed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::Xoshiro256PlusPlus;
use rand::{RngExt, SeedableRng};
use zograph_table::{
    EmptyRanges, KeyRange, Layer, Memtable, Run, ScanOptions, ScannedTree, Scanner, TableOptions,
    TableStore, TreeId,
};

use crate::fixture::{
    Fixture, LARGE_CACHE_BYTES, NAMER, create_key, create_small_options, run_with_paused_clock,
};

/// A tree whose first layer is a memtable.
#[derive(Clone)]
struct Tree {
    tables: TableStore,
    layers: Vec<Layer>,
    version: u64,
    purged_version: u64,
    empty_ranges: EmptyRanges,
    model: BTreeMap<Bytes, Bytes>,
}

impl Tree {
    fn new(tables: TableStore) -> Self {
        let (layers, (empty_ranges, model)) =
            (vec![Layer::Memory(Arc::default())], Default::default());
        Self { tables, layers, version: 0, purged_version: 0, empty_ranges, model }
    }

    fn get_memtable(&self) -> Arc<Memtable> {
        let Layer::Memory(memtable) = &self.layers[0] else { panic!("the first layer is a run") };
        memtable.clone()
    }

    fn commit_keys(&mut self, numbers: impl IntoIterator<Item = u64>, is_deletion: bool) {
        self.version += 1;
        let value = (!is_deletion).then(|| Bytes::from(self.version.to_string()));
        for key in numbers.into_iter().map(create_key) {
            self.get_memtable().insert(key.clone(), value.clone(), self.version);
            match &value {
                Some(value) => self.model.insert(key, value.clone()),
                None => self.model.remove(&key),
            };
        }
    }

    async fn flush_memtable(&mut self) {
        let runs = self.tables.flush(&NAMER, vec![(self.get_memtable(), self.version)]).await;
        let runs = runs.unwrap().into_iter().flatten().map(Layer::Run);
        self.layers.splice(..1, [Layer::Memory(Arc::default())].into_iter().chain(runs));
    }

    async fn merge_newest_runs(&mut self, run_count: usize, drops_tombstones: bool) {
        let end = self.layers.len().min(1 + run_count);
        let get_run =
            |layer: &Layer| if let Layer::Run(run) = layer { Some(run.clone()) } else { None };
        let runs: Vec<_> = self.layers[1..end].iter().filter_map(get_run).collect();
        let is_bottom = drops_tombstones && end == self.layers.len();
        let run =
            self.tables.merge_runs(&NAMER, &runs, KeyRange::all(), is_bottom, 1).await.unwrap();
        if is_bottom {
            self.purged_version =
                runs.iter().map(Run::max_version).fold(self.purged_version, u64::max);
        }
        self.layers.splice(1..end, run.map(Layer::Run));
    }

    /// Checks the first `limit` rows of `range`, and returns the number of tombstones before them.
    async fn check_scan(&self, range: KeyRange, limit: usize) -> usize {
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let scanner = self.tables.scan(&self.layers, range.clone(), self.version, options);
        self.check_rows(scanner.with_empty_ranges(self.empty_ranges.clone()), range, limit).await
    }

    /// Like `check_scan`, for a scan that may start from a listing.
    async fn check_whole_range(&self, range: KeyRange, limit: usize) -> usize {
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let Self { empty_ranges, purged_version, layers, version, .. } = self;
        let tree = ScannedTree {
            id: TreeId(1),
            empty_ranges,
            purged_version: *purged_version,
            base: None,
        };
        let scanner = self.tables.scan_whole_range(&tree, layers, range.clone(), *version, options);
        self.check_rows(scanner, range, limit).await
    }

    /// Makes `row_count` random keys the only ones of `numbers`.
    fn replace_keys(&mut self, numbers: Range<u64>, row_count: usize, random: &mut impl RngExt) {
        let old_numbers = numbers.clone().filter(|&it| self.model.contains_key(&create_key(it)));
        self.commit_keys(Vec::from_iter(old_numbers), true);
        self.commit_keys((0..row_count).map(|_| random.random_range(numbers.clone())), false);
    }

    async fn check_rows(&self, mut scanner: Scanner, range: KeyRange, limit: usize) -> usize {
        let (mut rows, mut tombstone_count) = (Vec::new(), 0);
        while rows.len() < limit
            && let Some(entry) = scanner.next().await.unwrap()
        {
            tombstone_count += usize::from(entry.value.is_none());
            rows.extend(entry.value.map(|value| (entry.key, value)));
        }
        let expected = self.model.iter().filter(|(key, _)| range.contains(key)).take(limit);
        let expected: Vec<_> = expected.map(|(key, value)| (key.clone(), value.clone())).collect();
        assert_eq!(rows, expected, "version {}, {range:?}", self.version);
        tombstone_count
    }
}

#[test]
fn scans_of_any_version_match_a_map_while_rows_reappear_and_layers_change() {
    const KEY_COUNT: u64 = 3_000;
    for seed in 0..12 {
        run_with_paused_clock(async {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
            let mut tree =
                Tree::new(Fixture::new(create_small_options()).open_tables(LARGE_CACHE_BYTES));
            tree.commit_keys(0..KEY_COUNT, false);
            let mut states = Vec::new();
            for _ in 0..120 {
                let start = random.random_range(0..KEY_COUNT);
                match random.random_range(0..10) {
                    0..3 => tree.commit_keys(start.saturating_sub(700)..start + 100, true),
                    3..6 => tree.commit_keys(start..start + random.random_range(1..4), false),
                    6..9 => tree.flush_memtable().await,
                    _ => tree.merge_newest_runs(random.random_range(2..6), false).await,
                }
                states.push(tree.clone());
                for state in [&tree, &states[random.random_range(0..states.len())]] {
                    let [start, end] =
                        [(); 2].map(|()| create_key(random.random_range(0..KEY_COUNT)));
                    let start = if random.random_bool(0.5) { start } else { Bytes::new() };
                    let range = KeyRange { start, end: random.random_bool(0.5).then_some(end) };
                    state.check_scan(range, 1 << random.random_range(0..12)).await;
                }
            }
        });
    }
}

fn create_range(numbers: &Range<u64>) -> KeyRange {
    KeyRange { start: create_key(numbers.start), end: Some(create_key(numbers.end)) }
}

#[test]
fn whole_ranges_of_any_version_and_history_match_a_map_while_layers_change() {
    const RANGES: [Range<u64>; 4] = [0..400, 0..900, 400..900, 900..1_000];
    for seed in 0..12 {
        run_with_paused_clock(async {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
            let tables = Fixture::new(create_small_options()).open_tables(LARGE_CACHE_BYTES);
            let mut trees = [Tree::new(tables.clone()), Tree::new(tables)];
            let mut states = Vec::new();
            for _ in 0..250 {
                let tree = &mut trees[usize::from(random.random_bool(0.1))];
                let numbers = RANGES[random.random_range(0..RANGES.len())].clone();
                match random.random_range(0..10) {
                    0..3 => tree.replace_keys(numbers, random.random_range(0..150), &mut random),
                    3..6 => tree.commit_keys([random.random_range(numbers)], random.random()),
                    6..8 => tree.flush_memtable().await,
                    _ => tree.merge_newest_runs(random.random_range(2..9), random.random()).await,
                }
                states.push(tree.clone());
                for state in [&*tree, &states[random.random_range(0..states.len())]] {
                    let range = create_range(&RANGES[random.random_range(0..RANGES.len())]);
                    state.check_whole_range(range, 1 << random.random_range(5..12)).await;
                }
            }
        });
    }
}

#[test]
fn a_replaced_range_costs_the_same_after_any_number_of_replacements() {
    run_with_paused_clock(async {
        let mut random = Xoshiro256PlusPlus::seed_from_u64(1);
        let mut tree =
            Tree::new(Fixture::new(create_small_options()).open_tables(LARGE_CACHE_BYTES));
        let range = create_range(&(0..3_000));
        for index in 0..60 {
            tree.replace_keys(0..3_000, 100, &mut random);
            let tombstone_count = tree.check_whole_range(range.clone(), usize::MAX).await;
            assert!(tombstone_count <= 300, "{tombstone_count} after {index} replacements");
            if index % 4 == 0 {
                tree.flush_memtable().await;
                tree.merge_newest_runs(2, false).await;
            }
        }
        assert!(tree.check_scan(range, usize::MAX).await > 2_000);
    });
}

#[test]
fn a_new_process_skips_the_blocks_of_tombstones_that_hide_nothing() {
    run_with_paused_clock(async {
        let fixture =
            Fixture::new(TableOptions { fragment_rows: 25_000, ..create_small_options() });
        let mut tree = Tree::new(fixture.open_tables(0));
        // Each run has the tombstones of its own rows, and a row at the back of the queue.
        for start in [0, 30_000, 60_000] {
            tree.commit_keys((start..start + 30_000).chain([100_000 + start]), false);
            tree.flush_memtable().await;
            tree.commit_keys(start..start + 30_000, true);
            tree.flush_memtable().await;
            tree.merge_newest_runs(2, false).await;
        }
        fixture.take_read_count();
        let tombstone_count = tree.check_scan(KeyRange::all(), 1).await;
        let read_count = fixture.take_read_count();
        assert!(tombstone_count < 1_000 && read_count < 80, "{tombstone_count}, {read_count}");
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let mut scanner = tree.tables.scan(&tree.layers, KeyRange::all(), tree.version, options);
        assert_eq!(scanner.next_page(usize::MAX).await.unwrap().len(), 90_003);
    });
}

#[test]
fn scans_that_skip_blocks_of_tombstones_match_a_map() {
    const KEY_COUNT: u64 = 1_500;
    for seed in 0..12 {
        run_with_paused_clock(async {
            let mut random = Xoshiro256PlusPlus::seed_from_u64(seed);
            let options =
                TableOptions { block_rows: 3, fragment_rows: 700, ..create_small_options() };
            let mut tree = Tree::new(Fixture::new(options).open_tables(LARGE_CACHE_BYTES));
            for _ in 0..60 {
                let start = random.random_range(0..KEY_COUNT);
                match random.random_range(0..10) {
                    0..3 => tree.commit_keys(start.saturating_sub(700)..start + 100, true),
                    3..6 => tree.commit_keys(start..start + random.random_range(1..9), false),
                    6..9 => tree.flush_memtable().await,
                    _ => tree.merge_newest_runs(random.random_range(2..6), false).await,
                }
                tree.empty_ranges = EmptyRanges::default();
                let numbers = random.random_range(0..=start)..random.random_range(start..KEY_COUNT);
                tree.check_scan(create_range(&numbers), usize::MAX).await;
                tree.check_whole_range(KeyRange::all(), usize::MAX).await;
            }
        });
    }
}

#[test]
fn the_front_of_a_queue_costs_the_same_after_any_number_of_deletes() {
    run_with_paused_clock(async {
        let fixture = Fixture::new(create_small_options());
        // Without a cache, each block that a scan examines is a request.
        let mut tree = Tree::new(fixture.open_tables(0));
        tree.commit_keys(0..30_000, false);
        tree.flush_memtable().await;
        tree.commit_keys(0..20_000, true);
        tree.flush_memtable().await;
        assert_eq!(tree.check_scan(KeyRange::all(), 1).await, 20_000);
        let mut lagging = tree.clone();
        for number in 20_000..20_300 {
            tree.commit_keys([number], true);
            if number % 40 == 0 {
                tree.flush_memtable().await;
                tree.merge_newest_runs(if number % 120 == 0 { 9 } else { 2 }, false).await;
            }
            fixture.take_read_count();
            assert!(tree.check_scan(KeyRange::all(), 1).await < 64);
            let read_count = fixture.take_read_count();
            assert!(read_count < 60, "{read_count} requests after {number} deletes");
            if number % 50 == 0 {
                assert!(lagging.check_scan(KeyRange::all(), 1).await < 200);
                lagging = tree.clone();
            }
        }
    });
}
