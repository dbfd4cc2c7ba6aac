//! Fuzzing of fragments, manifests and runs, with their whole chain of checksums recomputed.
//!
//! The types here restate `docs/format.md`, because those of `zograph-table` are private.

use bytes::Bytes;
use prost::Message;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zograph::{Runtime, Store};
use zograph_commit::format::{decode_row, encode_row};
use zograph_store::{StoreError, Tagged, decode_object, encode_object};
use zograph_table::messages::FileIdMessage;
use zograph_table::{
    FileId, FileKind, FileNamer, KeyRange, Layer, OwnerId, Run, ScanOptions, TableOptions,
    TableStore, TombstonePolicy,
};

use crate::fuzzer::{Fuzzer, append_checksum, run_cases};

const NAMER: FileNamer = FileNamer { owner: OwnerId([1; 16]), sequence: 1 };
const ROW_COUNT: u64 = 40;

/// Offset, length and checksum.
type Extent = (u64, u64, u64);

#[derive(Serialize, Deserialize)]
struct BlockHandle {
    extent: Extent,
    summary: (u64, u32, u32),
    header_lengths: [u8; 3],
    page_lengths: [u32; 3],
}

#[derive(Serialize, Deserialize)]
struct Index {
    first_key: Bytes,
    block_keys: Bytes,
    blocks: Vec<BlockHandle>,
    filter_keys: Bytes,
    filters: Vec<Extent>,
}

#[derive(Message)]
struct ExtentMessage {
    #[prost(uint64, tag = "1")]
    offset: u64,
    #[prost(uint64, tag = "2")]
    length: u64,
    #[prost(fixed64, tag = "3")]
    checksum: u64,
}

#[derive(Message)]
struct EntryMessage {
    #[prost(bytes = "bytes", tag = "1")]
    first_key: Bytes,
    #[prost(bytes = "bytes", tag = "2")]
    last_key: Bytes,
    #[prost(message, required, tag = "4")]
    file: FileIdMessage,
    #[prost(message, required, tag = "5")]
    file_extent: ExtentMessage,
    #[prost(uint64, tag = "6")]
    offset: u64,
    #[prost(message, required, tag = "7")]
    index_extent: ExtentMessage,
    #[prost(uint64, tag = "8")]
    row_count: u64,
    #[prost(uint64, tag = "9")]
    max_version: u64,
}

#[derive(Message)]
struct ManifestMessage {
    #[prost(message, repeated, tag = "2")]
    entries: Vec<EntryMessage>,
}

impl From<Extent> for ExtentMessage {
    fn from((offset, length, checksum): Extent) -> Self {
        Self { offset, length, checksum }
    }
}

#[derive(Serialize, Deserialize)]
enum Manifest {
    Inline,
    Stored(FileId, Extent),
}

type RunFields = (([u8; 16], FileNamer, [u64; 4], Bytes, Bytes), Manifest, Option<u64>, Bytes);

fn append_extent(file: &mut Vec<u8>, content: &[u8]) -> Extent {
    file.extend_from_slice(content);
    ((file.len() - content.len()) as u64, content.len() as u64, xxh3_64(content))
}

/// Mutates a Zstandard frame or its content.
fn mutate_frame(fuzzer: &Fuzzer, frame: &[u8]) -> Vec<u8> {
    match fuzzer.draw_below(8) {
        0 => fuzzer.mutate(frame),
        // A header that declares 1 GiB.
        1 => [&frame[..4], &[0xa0, 0, 0, 0, 0x40], &frame[6..]].concat(),
        _ => zstd::bulk::compress(&fuzzer.mutate(&zstd::decode_all(frame).unwrap()), 1).unwrap(),
    }
}

/// Copies the fragment of `entry`, mutating the part that `target` selects.
fn rewrite_fragment(fuzzer: &Fuzzer, target: usize, old: &[u8], entry: &mut EntryMessage) -> Bytes {
    let read_extent = |(offset, length, _): Extent| &old[offset as usize..][..length as usize];
    let mut index: Index = decode_object(
        "index",
        read_extent((entry.index_extent.offset, entry.index_extent.length, 0)),
    )
    .unwrap();
    let mut file = old[..entry.offset as usize].to_vec();
    let target_page = (fuzzer.draw_below(index.blocks.len()), fuzzer.draw_below(3));
    for (block_index, block) in index.blocks.iter_mut().enumerate() {
        let (mut input, mut output) = (read_extent(block.extent), Vec::new());
        for column in 0..3 {
            output.extend(input.split_off(..block.header_lengths[column].into()).unwrap());
            let mut page = input.split_off(..block.page_lengths[column] as usize).unwrap().to_vec();
            if target < 2 && (block_index, column) == target_page {
                page = mutate_frame(fuzzer, &page);
            }
            block.page_lengths[column] = page.len() as u32;
            output.extend(page);
        }
        block.extent = append_extent(&mut file, &output);
    }
    for extent in &mut index.filters {
        let filter = read_extent(*extent);
        let filter = if target == 2 { fuzzer.mutate(filter) } else { filter.to_vec() };
        *extent = append_extent(&mut file, &filter);
    }
    if target == 3 {
        index.block_keys = mutate_frame(fuzzer, &index.block_keys).into();
    }
    let index = encode_object(&index);
    let index = if matches!(target, 4 | 5) { fuzzer.mutate_envelope(&index) } else { index };
    entry.index_extent = append_extent(&mut file, &index).into();
    entry.file_extent = (0, file.len() as u64, xxh3_64(&file)).into();
    file.into()
}

/// Returns a run of several fragments, one of whose parts is mutated.
async fn write_mutated_run(fuzzer: &Fuzzer, tables: &TableStore) -> Result<Run, StoreError> {
    let (store, mut writer) = (tables.store(), tables.create_writer(&NAMER));
    for number in 0..ROW_COUNT {
        let key = format!("key{number:03}");
        writer.push(key.as_bytes(), (number % 5 > 0).then_some(b"value"), number).unwrap();
    }
    let run = writer.finish().await.unwrap().unwrap();
    let mut fields: RunFields = decode_row("run", &encode_row(&run)).unwrap();
    let Manifest::Stored(manifest_file, _) = fields.1 else { panic!("the run has one fragment") };
    let manifest = store.get(&manifest_file.to_key()).await.unwrap().bytes;
    let (header, body) = manifest[..manifest.len() - 8].split_at(6);
    let mut entries = ManifestMessage::decode(body).unwrap().entries;

    let target = fuzzer.draw_below(9);
    let old_file = FileId::from_message(std::mem::take(&mut entries[1].file)).unwrap();
    let old = store.get(&old_file.to_key()).await.unwrap().bytes;
    let fragment = rewrite_fragment(fuzzer, target, &old, &mut entries[1]);
    let file = NAMER.generate(store.runtime(), FileKind::Fragment);
    entries[1].file = file.to_message();
    store.put_once(&file.to_key(), fragment).await.unwrap();
    let manifest = append_checksum([header, &ManifestMessage { entries }.encode_to_vec()].concat());
    let manifest =
        if matches!(target, 6 | 7) { fuzzer.mutate_envelope(&manifest) } else { manifest };
    fields.1 = Manifest::Stored(manifest_file, (0, manifest.len() as u64, xxh3_64(&manifest)));
    store.put_once(&manifest_file.to_key(), manifest).await.unwrap();
    let encoded = encode_row(&fields);
    decode_row("run", &if target == 8 { fuzzer.mutate(&encoded) } else { encoded.to_vec() })
}

#[test]
fn a_malformed_fragment_manifest_or_run_causes_no_panic() {
    run_cases(2_000, async |fuzzer| {
        let store = Store::in_memory(Runtime::seeded(1));
        let whole_read_bytes = *fuzzer.choose(&[0, 1 << 20]);
        let sizes = TableOptions { block_rows: 4, fragment_rows: 16, ..TableOptions::default() };
        let options = TableOptions { whole_read_bytes, filter_rows: 8, ..sizes };
        let open_tables = || TableStore::with_options(store.clone(), 1 << 20, options);
        let Ok(run) = write_mutated_run(&fuzzer, &open_tables()).await else { return true };
        let (layers, runs) = ([Layer::Run(run.clone())], [run.clone(), run.clone()]);
        let tables = open_tables();
        for number in 0..2 * ROW_COUNT {
            let key = format!("key{:03}{}", number / 2, "!".repeat(number as usize % 2));
            tables.get(&layers, key.as_bytes(), 0).await.ok();
        }
        for range in [KeyRange::all(), KeyRange::with_prefix(b"key02")] {
            let mut scanner = open_tables().scan(&layers, range, 0, ScanOptions::default());
            scanner.next_page(1_000).await.ok();
        }
        tables.split_runs(&runs, 8).await.ok();
        tables.merge_runs(&NAMER, &runs, KeyRange::all(), TombstonePolicy::Keep, 2).await.ok();
        tables.verify_run(&run).await.is_err()
    });
}
