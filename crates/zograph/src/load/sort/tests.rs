use std::os::unix::fs::FileExt;
use std::sync::Arc;

use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

type OwnedRecord = (Vec<u8>, u64, Option<Vec<u8>>);

/// Keys over three byte values, zero included, so that prefixes, ties and duplicates are common.
/// A few share about as many bytes as a sort word can count.
fn generate_key() -> impl Strategy<Value = Vec<u8>> {
    let suffix = prop::collection::vec(prop::sample::select(vec![0_u8, 1, 255]), 0..5);
    (prop_oneof![200 => 0..4_usize, 3 => 5_461..5_463_usize], suffix).prop_map(
        |(repeat_count, suffix)| {
            [b"prefix".repeat(repeat_count), suffix.clone(), vec![7; repeat_count], suffix].concat()
        },
    )
}

/// Half of the ranges of 200 origins have values that do not compress.
fn generate_value(origin: u64, length: usize) -> Vec<u8> {
    let get_seed =
        |index: usize| if origin % 400 < 200 { origin } else { origin << 16 | index as u64 };
    (0..length)
        .map(|index| xxhash_rust::xxh3::xxh3_64(&get_seed(index).to_le_bytes()) as u8)
        .collect()
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn merged_ranges_equal_a_comparison_sort(
        rows in prop::collection::vec((generate_key(), prop::option::of(0..2000_usize)), 0..1500),
        segment_length in 1..800_usize,
        range_count in 1..9_usize,
        memory_bytes in prop::sample::select(vec![0, 100_000, usize::MAX]),
    ) {
        let mut expected: Vec<OwnedRecord> = (0..).zip(rows)
            .map(|(origin, (key, length))| (key, origin, length.map(|length| generate_value(origin, length))))
            .collect();
        let file = SpillSpace::new(std::env::temp_dir(), memory_bytes).create_file();
        let segments: Vec<_> = expected.chunks(segment_length).map(|chunk| {
            let mut buffer = RecordBuffer::default();
            for (key, origin, value) in chunk.iter().rev() {
                buffer.push(Record { key, value: value.as_deref(), origin: *origin });
            }
            Arc::new(Segment::from_buffer(&mut buffer, &file).unwrap())
        }).collect();

        let mut actual: Vec<OwnedRecord> = Vec::new();
        for range in split_segments(&segments, range_count) {
            let mut merger = Merger::open(&segments, range).unwrap();
            while let Some(record) = merger.peek() {
                prop_assert_eq!(merger.is_duplicate(), actual.last().is_some_and(|last| last.0 == record.key));
                actual.push((record.key.to_vec(), record.origin, record.value.map(<[u8]>::to_vec)));
                merger.advance().unwrap();
            }
        }

        expected.sort();
        prop_assert!(actual == expected);
    }

    #[test]
    fn a_damaged_temporary_file_is_an_error(index: prop::sample::Index, mask in 1..=u8::MAX) {
        let (spill_file, mut buffer) = (SpillSpace::new(std::env::temp_dir(), 0).create_file(), RecordBuffer::default());
        (0..100_u64).for_each(|origin| buffer.push(Record { key: &origin.to_be_bytes(), value: None, origin }));
        let segments = [Arc::new(Segment::from_buffer(&mut buffer, &spill_file).unwrap())];
        let (file, mut byte) = (spill_file.open().unwrap(), [0]);
        let offset = index.index(file.metadata().unwrap().len() as usize) as u64;
        file.read_exact_at(&mut byte, offset).unwrap();
        file.write_all_at(&[byte[0] ^ mask], offset).unwrap();
        let range = split_segments(&segments, 1).remove(0);
        prop_assert!(Merger::open(&segments, range).is_err());
    }
}
