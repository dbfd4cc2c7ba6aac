//! Random trees, compared with a `BTreeMap` after every transformation.

use std::collections::BTreeMap;

use bytes::Bytes;
use proptest::collection::vec;
use proptest::option;
use proptest::prelude::*;
use zograph_table::{
    Cell, Entry, KeyRange, Layer, Run, ScanOptions, TableOptions, TableStore, TombstonePolicy,
};

use crate::fixture::*;

type Model = BTreeMap<Bytes, Entry>;
const MAX_VERSION: u64 = 30;

#[derive(Clone, Debug)]
struct LayerInput {
    entries: Vec<Entry>,
    is_run: bool,
    version: Option<u64>,
    lower_bound: Option<Bytes>,
}

/// Short keys over the extreme bytes, some behind a prefix longer than a run's stored bounds.
pub(crate) fn generate_key() -> impl Strategy<Value = Bytes> {
    let suffix = vec(prop::sample::select(vec![0u8, 1, b'a', 255]), 0..5);
    (prop::sample::select(vec![0, 23, 40]), suffix)
        .prop_map(|(length, suffix)| [vec![b'a'; length], suffix].concat().into())
}

pub(crate) fn generate_range() -> impl Strategy<Value = KeyRange> {
    prop_oneof![
        Just(KeyRange::all()),
        generate_key().prop_map(|prefix| KeyRange::with_prefix(&prefix)),
        (generate_key(), option::of(generate_key()))
            .prop_map(|(start, end)| KeyRange { start, end }),
    ]
}

/// Writes in version order.
pub(crate) fn generate_entries() -> impl Strategy<Value = Vec<Entry>> {
    (0..=MAX_VERSION).prop_flat_map(|max_version| {
        let value = option::weighted(0.8, vec(any::<u8>(), 0..40).prop_map(Bytes::from));
        let entry = (generate_key(), value, 0..=max_version)
            .prop_map(|(key, value, version)| Entry { key, value, version });
        vec(entry, 0..250).prop_map(|mut entries| {
            entries.sort_by_key(|entry| entry.version);
            entries
        })
    })
}

fn generate_layer() -> impl Strategy<Value = LayerInput> {
    let version = option::weighted(0.3, 0..=MAX_VERSION);
    let lower_bound = option::weighted(0.3, generate_key());
    (generate_entries(), prop::bool::weighted(0.7), version, lower_bound).prop_map(
        |(entries, is_run, version, lower_bound)| LayerInput {
            entries,
            is_run,
            version,
            lower_bound,
        },
    )
}

fn generate_fixture_options() -> impl Strategy<Value = (TableOptions, u64)> {
    let cache_bytes = prop::sample::select(vec![0, 4_000, 20_000, 4 << 20]);
    let options = (1..50usize, 30..2_000usize, 1..80usize, 5..200u64, 0..3_000u64).prop_map(
        |(block_rows, block_bytes, filter_rows, fragment_rows, whole_read_bytes)| TableOptions {
            block_rows,
            block_bytes,
            filter_rows,
            fragment_rows,
            whole_read_bytes,
            ..TableOptions::default()
        },
    );
    (options, cache_bytes)
}

fn generate_scan_options() -> impl Strategy<Value = ScanOptions> {
    let hints = (option::of(0..100usize), option::of(0..1u64 << 20));
    (any::<(bool, bool)>(), option::of(0..=MAX_VERSION), hints).prop_map(
        |((include_tombstones, bypass_cache), changed_after, (limit_hint, preceding_bytes))| {
            ScanOptions {
                include_tombstones,
                changed_after,
                bypass_cache,
                limit_hint,
                preceding_bytes: preceding_bytes.unwrap_or(0),
            }
        },
    )
}

/// Returns the layers, newest first, and their merged model.
async fn build_tree(
    tables: &TableStore,
    inputs: &[LayerInput],
    max_version: u64,
) -> (Vec<Layer>, Model) {
    let memtables: Vec<_> = inputs.iter().map(|input| create_memtable(&input.entries)).collect();
    let flush_inputs = memtables.iter().map(|memtable| (memtable.clone(), max_version)).collect();
    let runs = tables.flush(&NAMER, flush_inputs).await.unwrap();
    let (mut layers, mut model) = (Vec::new(), Model::new());
    for (index, input) in inputs.iter().enumerate().rev() {
        let mut entries = input.entries.clone();
        entries.retain(|entry| entry.version <= max_version);
        assert_eq!(runs[index].is_none(), entries.is_empty());
        if let Some(mut run) = runs[index].clone().filter(|_| input.is_run) {
            if index % 2 == 0 {
                // A flush writes one fragment; a merge applies the fragment limit.
                run = merge_all(tables, &[run], KeyRange::all()).await.unwrap();
            }
            if let Some(version) = input.version {
                run = run.with_version(version);
                entries.iter_mut().for_each(|entry| entry.version = version);
            }
            if let Some(lower_bound) = &input.lower_bound {
                run = run.with_lower_bound(lower_bound);
                entries.retain(|entry| entry.key >= lower_bound);
            }
            layers.insert(0, Layer::Run(run));
        } else if !input.is_run {
            layers.insert(0, Layer::Memory(memtables[index].clone()));
        }
        model.extend(entries.into_iter().map(|entry| (entry.key.clone(), entry)));
    }
    (layers, model)
}

async fn merge_all(tables: &TableStore, runs: &[Run], range: KeyRange) -> Option<Run> {
    tables.merge_runs(&NAMER, runs, range, false, 3).await.unwrap()
}

#[derive(Clone, Debug)]
struct Reads {
    keys: Vec<Bytes>,
    scans: Vec<(KeyRange, ScanOptions, usize)>,
    max_version: u64,
}

fn generate_reads() -> impl Strategy<Value = Reads> {
    let scans = vec((generate_range(), generate_scan_options(), 1..60usize), 8);
    (vec(generate_key(), 30), scans, 5..=MAX_VERSION).prop_map(|(keys, scans, max_version)| Reads {
        keys,
        scans,
        max_version,
    })
}

async fn assert_matches_model(tables: &TableStore, layers: &[Layer], model: &Model, reads: &Reads) {
    for (range, options, page_size) in &reads.scans {
        let expected = (model.values())
            .filter(|entry| range.contains(&entry.key))
            .filter(|entry| options.include_tombstones || entry.value.is_some())
            .filter(|entry| options.changed_after.is_none_or(|version| entry.version > version));
        let mut scanner = tables.scan(layers, range.clone(), reads.max_version, options.clone());
        let mut actual = Vec::new();
        while let Some(entry) = scanner.next().await.unwrap() {
            actual.push(entry);
            // A page that is cancelled at its first wait must lose nothing.
            let page = futures::FutureExt::now_or_never(scanner.next_page(2 * page_size));
            actual.extend(page.transpose().unwrap().unwrap_or_default());
            let page = scanner.next_page(*page_size).await.unwrap();
            assert!(page.len() <= *page_size);
            actual.extend(page);
        }
        assert_eq!(actual, expected.cloned().collect::<Vec<_>>(), "{range:?} {options:?}");
    }
    // The second lookup of a key is served by the row cache or the filter.
    for key in model.keys().chain(&reads.keys).flat_map(|key| [key, key]) {
        let expected =
            model.get(key).map(|it| Cell { value: it.value.clone(), version: it.version });
        assert_eq!(tables.get(layers, key, reads.max_version).await.unwrap(), expected, "{key:?}");
    }
    let keys = Vec::from_iter(model.keys().chain(&reads.keys));
    let mut visit_counts = vec![0; keys.len()];
    let tagged_keys = keys.iter().map(|key| &key[..]).enumerate();
    tables.visit_cached_values(layers, tagged_keys, reads.max_version, |index, value| {
        let expected = model.get(keys[index]).and_then(|entry| entry.value.as_deref());
        assert_eq!(value, expected, "{:?}", keys[index]);
        visit_counts[index] += 1;
    });
    let statistics = tables.get_cache_statistics();
    let min_visit_count = u32::from(layers.iter().all(|it| matches!(it, Layer::Memory(_))));
    assert!(visit_counts.iter().all(|count| (min_visit_count..=1).contains(count)));
    assert!(statistics.used_bytes <= statistics.capacity_bytes, "{statistics:?}");
}

fn convert_to_layers(runs: impl IntoIterator<Item = Run>) -> Vec<Layer> {
    runs.into_iter().map(Layer::Run).collect()
}

async fn build_runs(
    tables: &TableStore,
    mut inputs: Vec<LayerInput>,
    max_version: u64,
) -> (Vec<Run>, Model) {
    inputs.iter_mut().for_each(|input| input.is_run = true);
    let (layers, model) = build_tree(tables, &inputs, max_version).await;
    let runs = layers.into_iter().filter_map(|layer| match layer {
        Layer::Run(run) => Some(run),
        Layer::Memory(_) => None,
    });
    (runs.collect(), model)
}

proptest! {
    #![proptest_config(create_seeded_config(150))]

    #[test]
    fn reads_match_the_model(
        (options, cache_bytes) in generate_fixture_options(),
        inputs in vec(generate_layer(), 0..6),
        reads in generate_reads(),
    ) {
        run_with_paused_clock(async {
            let fixture = Fixture::new(options);
            let tables = fixture.open_tables(cache_bytes);
            let (layers, model) = build_tree(&tables, &inputs, reads.max_version).await;
            assert_matches_model(&tables, &layers, &model, &reads).await;
            assert_matches_model(&fixture.open_tables(cache_bytes), &layers, &model, &reads).await;
        });
    }

    #[test]
    fn merge_matches_the_model(
        (options, cache_bytes) in generate_fixture_options(),
        inputs in vec(generate_layer(), 0..6),
        (range, parallelism) in (generate_range(), 0..4usize),
        purge_version in option::of(0..=MAX_VERSION),
        reads in generate_reads(),
    ) {
        run_with_paused_clock(async {
            let tables = Fixture::new(options).open_tables(cache_bytes);
            let (runs, mut model) = build_runs(&tables, inputs, reads.max_version).await;
            model.retain(|key, _| range.contains(key));
            model.retain(|_, it| it.value.is_some() || Some(it.version) > purge_version);
            let tombstones = purge_version.map_or(TombstonePolicy::Keep, TombstonePolicy::DropUpTo);
            let merged = tables.merge_runs(&NAMER, &runs, range, tombstones, parallelism);
            let merged = merged.await.unwrap();
            assert_eq!(merged.is_none(), model.is_empty());
            if let Some(run) = &merged {
                assert_eq!(run.row_count(), model.len() as u64);
                tables.verify_run(run).await.unwrap();
                assert_eq!(Some(run.max_version()), model.values().map(|it| it.version).max());
            }
            assert_matches_model(&tables, &convert_to_layers(merged), &model, &reads).await;
        });
    }

    /// Each step merges one range, appends it to the output and hides it in the inputs.
    #[test]
    fn partial_compaction_preserves_the_tree_at_every_step(
        (options, cache_bytes) in generate_fixture_options(),
        inputs in vec(generate_layer(), 1..5),
        rows_per_part in 40..200u64,
        reads in generate_reads(),
    ) {
        run_with_paused_clock(async {
            let tables = Fixture::new(options).open_tables(cache_bytes);
            let (mut runs, model) = build_runs(&tables, inputs, reads.max_version).await;
            let mut output = None;
            for range in tables.split_runs(&runs, rows_per_part).await.unwrap() {
                let part = merge_all(&tables, &runs, range.clone()).await;
                let parts = output.into_iter().chain(part).collect();
                output = tables.concatenate_runs(&NAMER, parts).await.unwrap();
                runs = match &range.end {
                    Some(end) => runs.iter().map(|run| run.with_lower_bound(end)).collect(),
                    None => Vec::new(),
                };
                let layers = convert_to_layers(runs.iter().chain(&output).cloned());
                assert_matches_model(&tables, &layers, &model, &reads).await;
            }
            assert!(runs.is_empty(), "the last range must be unbounded");
        });
    }

    #[test]
    fn concatenation_keeps_versions_and_lower_bounds(
        (options, cache_bytes) in generate_fixture_options(),
        inputs in vec(generate_layer(), 2),
        (split_key, version) in (generate_key(), option::of(0..=MAX_VERSION)),
        reads in generate_reads(),
    ) {
        run_with_paused_clock(async {
            let tables = Fixture::new(options).open_tables(cache_bytes);
            let (left, mut model) = build_runs(&tables, inputs[..1].to_vec(), MAX_VERSION).await;
            let (right, mut upper) = build_runs(&tables, inputs[1..].to_vec(), MAX_VERSION).await;
            model.split_off(&split_key);
            model.append(&mut upper.split_off(&split_key));
            let range = KeyRange { start: Bytes::new(), end: Some(split_key.clone()) };
            let left = merge_all(&tables, &left, range).await;
            let right = right.iter().map(|run| run.with_lower_bound(&split_key));
            let parts = left.into_iter().chain(right).collect();
            let mut run = tables.concatenate_runs(&NAMER, parts).await.unwrap();
            if let Some(version) = version {
                run = run.map(|run| run.with_version(version));
                model.values_mut().for_each(|entry| entry.version = version);
            }
            assert_matches_model(&tables, &convert_to_layers(run), &model, &reads).await;
        });
    }
}
