//! The memtable against a list of its inserts, and under concurrent readers.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::executor::block_on;
use proptest::prelude::*;
use zograph_table::{Cell, Entry, KeyRange, Layer, Memtable, ScanOptions};

use crate::fixture::*;
use crate::model::{generate_entries, generate_key};

proptest! {
    #![proptest_config(create_seeded_config(200))]

    #[test]
    fn queries_match_the_inserts(
        entries in generate_entries(),
        (after_version, max_version) in (0..30u64, 0..32u64),
    ) {
        let memtable = create_memtable(&entries);
        let visible = || entries.iter().filter(|entry| entry.version <= max_version);
        let newest: BTreeMap<_, _> = visible().map(|entry| (&entry.key, entry)).collect();
        for Entry { key, .. } in &entries {
            let expected = newest.get(key).map(|it| Cell { value: it.value.clone(), version: it.version });
            prop_assert_eq!(memtable.get(key, max_version), expected);
        }
        let changes = newest.into_values().filter(|entry| entry.version > after_version).cloned();
        let options = ScanOptions { changed_after: Some(after_version), include_tombstones: true, ..Default::default() };
        let tables = Fixture::new(create_small_options()).open_tables(0);
        let mut scanner = tables.scan(&[Layer::Memory(memtable.clone())], KeyRange::all(), max_version, options);
        prop_assert_eq!(block_on(scanner.next_page(usize::MAX)).unwrap(), changes.collect::<Vec<_>>());
        let mut sorted_entries = entries.clone();
        sorted_entries.sort_by(|left, right| (left.version, &left.key).cmp(&(right.version, &right.key)));
        sorted_entries.dedup_by(|left, right| (left.version, &left.key) == (right.version, &right.key));
        for (entries, is_sorted) in [(&entries, false), (&sorted_entries, true)] {
            let (memtable, mut listed) = (create_memtable(entries), Vec::<&Entry>::new());
            for series in memtable.list_changes_after(after_version) {
                let series = Vec::from_iter((0..series.count_entries()).map(|it| series.get_entry(it)));
                prop_assert!(series.is_sorted_by(|left, right| left.key < right.key));
                prop_assert!(!is_sorted || listed.first().is_none_or(|it| it.version > series[0].version));
                listed.splice(..0, series);
            }
            prop_assert_eq!(listed, Vec::from_iter(entries.iter().filter(|it| it.version > after_version)));
        }
        prop_assert_eq!(memtable.get_last_version_at(max_version), visible().map(|it| it.version).max());
        prop_assert_eq!(memtable.get_last_version(), entries.last().map_or(0, |it| it.version));
    }

    #[test]
    fn key_ranges_match_their_definitions(prefix in generate_key(), after in generate_key(), key in generate_key()) {
        let range = KeyRange::with_prefix(&prefix);
        prop_assert_eq!(range.contains(&key), key.starts_with(&prefix));
        prop_assert_eq!(range.after(&after).contains(&key), key.starts_with(&prefix) && key > after);
    }
}

#[test]
fn every_version_of_a_hot_key_is_readable() {
    let (memtable, key) = (Memtable::new(), create_key(0));
    (1..=1_000).for_each(|index| memtable.insert(key.clone(), None, 2 * index));
    for version in 0..=2_001 {
        let expected = (version >= 2).then_some(version - version % 2);
        assert_eq!(memtable.get(&key, version).map(|cell| cell.version), expected);
    }
}

#[test]
fn readers_see_exact_snapshots_while_the_writer_inserts() {
    const KEY_COUNT: u64 = 5_003;
    const LAST_VERSION: u64 = 50_000;
    // Each version writes one key; the keys repeat every `KEY_COUNT` versions, in scattered order.
    let get_key = |version: u64| create_key(version * 1_237 % KEY_COUNT);
    let tables = Fixture::new(create_small_options()).open_tables(0);
    let memtable = Arc::new(Memtable::new());
    let check_snapshot = || {
        let version = memtable.get_last_version();
        let layers = [Layer::Memory(memtable.clone())];
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let mut scanner = tables.scan(&layers, KeyRange::all(), version, options);
        let versions = version.saturating_sub(KEY_COUNT) + 1..=version;
        let expected: BTreeMap<_, _> = versions.map(|it| (get_key(it), it)).collect();
        let actual = block_on(scanner.next_page(usize::MAX)).unwrap();
        assert!(actual.iter().map(|entry| (&entry.key, &entry.version)).eq(&expected));
        for (key, &expected_version) in &expected {
            assert_eq!(memtable.get(key, version).unwrap().version, expected_version);
        }
        version
    };
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| while check_snapshot() < LAST_VERSION {});
        }
        (1..=LAST_VERSION).for_each(|version| memtable.insert(get_key(version), None, version));
    });
}
