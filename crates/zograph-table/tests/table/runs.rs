//! The stored form, the writer's checks, and runs at the limits of size.

use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::RowAccessor;
use zograph_store::{Runtime, decode_object, encode_object};
use zograph_table::{Entry, FileId, FileKind, KeyRange, Layer, Run, TableOptions};

use crate::fixture::*;

#[tokio::test(start_paused = true)]
async fn parquet_library_reads_a_packed_file() {
    let fixture = Fixture::new(TableOptions::default());
    let tables = fixture.open_tables(0);
    let mut trees = [create_entries(0..3_000), create_entries([6]), create_entries(10..139)];
    trees[2].push(Entry {
        key: Bytes::from_static(b"z"),
        value: Some(Bytes::new()),
        version: u64::MAX,
    });
    let memtables = trees.iter().map(|entries| (create_memtable(entries), u64::MAX)).collect();
    let run = tables.flush(&NAMER, memtables).await.unwrap().remove(0).unwrap();
    let key = tables.list_files(&run).await.unwrap()[0].to_key();
    let reader = SerializedFileReader::new(fixture.store.get(&key).await.unwrap().bytes).unwrap();
    let entries = reader.get_row_iter(None).unwrap().map(Result::unwrap).map(|row| Entry {
        key: Bytes::copy_from_slice(row.get_bytes(0).unwrap().data()),
        version: row.get_ulong(1).unwrap(),
        value: row.get_bytes(2).ok().map(|value| Bytes::copy_from_slice(value.data())),
    });
    assert_eq!(entries.collect::<Vec<_>>(), trees.concat());
}

#[tokio::test(start_paused = true)]
async fn long_keys_and_large_values_round_trip_in_a_small_descriptor() {
    let fixture = Fixture::new(TableOptions::default());
    let mut entries = create_entries(0..40);
    for (index, entry) in entries.iter_mut().enumerate() {
        // The shared prefix is longer than a stored prefix length can express.
        entry.key = [&[b'k'; 70_000], &entry.key[..]].concat().into();
        if index % 10 == 5 {
            entry.value = Some(vec![index as u8; 3 << 20].into());
        }
    }
    let memtables = [&entries[..1], &entries[..], &[]].map(|it| (create_memtable(it), u64::MAX));
    let runs = fixture.open_tables(0).flush(&NAMER, memtables.to_vec()).await.unwrap();
    let row_counts: Vec<_> = runs.iter().map(|run| run.as_ref().map(Run::row_count)).collect();
    assert_eq!(row_counts, [Some(1), Some(40), None]);
    let encoded = encode_object(runs[1].as_ref().unwrap());
    assert!(encoded.len() < 256, "the descriptor has {} bytes", encoded.len());
    let run: Run = decode_object("run", &encoded).unwrap();
    let tables = fixture.open_tables(1 << 20);
    tables.verify_run(&run).await.unwrap();
    assert!(read_run(&tables, &run).await.unwrap() == entries);
    for entry in &entries {
        let cell = tables.get(&[Layer::Run(run.clone())], &entry.key, 0).await.unwrap();
        assert!(cell.unwrap().value == entry.value);
    }
}

#[tokio::test(start_paused = true)]
async fn writer_refuses_unsorted_keys_inside_and_between_fragments() {
    let tables =
        Fixture::new(TableOptions { fragment_rows: 2, ..Default::default() }).open_tables(0);
    for keys in [&["b", "a"][..], &["a", "a"], &["a", "c", "b"], &["a", "c", "c"]] {
        let mut writer = tables.create_writer(&NAMER);
        let (last_key, first_keys) = keys.split_last().unwrap();
        first_keys.iter().for_each(|key| writer.push(key.as_bytes(), None, 1).unwrap());
        let error = writer.push(last_key.as_bytes(), None, 1).unwrap_err();
        assert!(error.to_string().contains("not strictly ascending"), "{error}");
        assert!(writer.finish().await.is_err(), "a run without the refused row was written");
    }
    assert_eq!(tables.create_writer(&NAMER).finish().await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn failed_upload_fails_the_writer_even_if_later_uploads_succeed() {
    let fixture = Fixture::new(TableOptions { fragment_rows: 1, ..Default::default() });
    let mut writer = fixture.open_tables(0).create_writer(&NAMER);
    fixture.backend.refuses_puts.store(true, SeqCst);
    (0..5).for_each(|number| writer.push(&create_key(number), None, 1).unwrap());
    assert!(writer.has_upload_backlog());
    assert!(writer.wait_for_uploads().await.is_err());
    fixture.backend.refuses_puts.store(false, SeqCst);
    assert!(writer.finish().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn concatenation_refuses_overlap_and_drops_hidden_fragments() {
    let fixture = Fixture::new(create_small_options());
    let tables = fixture.open_tables(1 << 20);
    let left = fixture.write_run(&create_entries(0..4_501)).await;
    let right = fixture.write_run(&create_entries(4_500..5_000)).await;
    assert!(tables.concatenate_runs(&NAMER, vec![left.clone(), right.clone()]).await.is_err());
    let trimmed =
        [left.with_lower_bound(create_key(2_000)), right.with_lower_bound(create_key(4_501))];
    assert_ne!(trimmed[0].id(), left.id());
    let joined = tables.concatenate_runs(&NAMER, trimmed.to_vec()).await.unwrap().unwrap();
    assert_eq!((left.fragment_count(), joined.fragment_count()), (3, 3));
    assert_eq!(read_run(&tables, &joined).await.unwrap(), create_entries(2_000..5_000));
}

#[tokio::test(start_paused = true)]
async fn split_is_balanced_and_small_merges_yield_one_fragment() {
    let fixture = Fixture::new(create_small_options());
    let tables = fixture.open_tables(1 << 20);
    let mut runs = Vec::new();
    for offset in 0..14 {
        runs.push(fixture.write_run(&create_entries((offset..1_960).step_by(14))).await);
    }
    let merged =
        tables.merge_runs(&NAMER, &runs, KeyRange::all(), false, 8).await.unwrap().unwrap();
    assert_eq!((merged.row_count(), merged.fragment_count()), (1_960, 1));

    let entries = create_entries(0..20_000);
    let ranges = tables.split_runs(&[fixture.write_run(&entries).await], 3_000).await.unwrap();
    assert_eq!(ranges.len(), 7);
    for range in &ranges[..6] {
        let row_count = entries.iter().filter(|entry| range.contains(&entry.key)).count();
        assert!((3_000..3_200).contains(&row_count), "{row_count} rows in {range:?}");
    }
}

#[test]
fn file_keys_parse_only_in_their_canonical_form() {
    let runtime = Runtime::seeded(1);
    for kind in [FileKind::Fragment, FileKind::RunManifest, FileKind::Checkpoint, FileKind::Upload]
    {
        let file = NAMER.generate(&runtime, kind);
        let key = file.to_key();
        assert_eq!(FileId::parse_key(&key), Some(file));
        for other in [format!("{key}x"), key.replace("/000", "/+00"), key.replacen("07", "7", 1)] {
            assert_eq!(FileId::parse_key(&other), None, "{other}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn long_keys_that_compress_well_end_a_fragment_at_the_size_of_its_index() {
    let fixture = Fixture::new(TableOptions::default());
    let mut entries = create_entries(0..800);
    for entry in &mut entries {
        entry.key = [&entry.key[..], &[b'k'; 32 << 10]].concat().into();
    }
    let run = fixture.write_run(&entries).await;
    assert!(run.stored_bytes() < 1 << 20);
    assert_eq!(run.fragment_count(), 2);
    assert!(read_run(&fixture.open_tables(0), &run).await.unwrap() == entries);
}
