//! The object envelope.

use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use zograph_store::{StoreError, decode_object, encode_object, read_format_version};

type Record = (u64, String, Vec<u8>);

fn append_checksum(content: &[u8]) -> Vec<u8> {
    [content, &xxhash_rust::xxh3::xxh3_64(content).to_le_bytes()].concat()
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn detects_every_bit_flip_and_truncation(record: Record, index: prop::sample::Index) {
        let mut bytes = encode_object(&record).to_vec();
        prop_assert_eq!(decode_object("key", &bytes), Ok(record));
        let bit = index.index(bytes.len() * 8);
        let truncated = decode_object::<Record>("key", &bytes[..bit / 8]);
        bytes[bit / 8] ^= 1 << (bit % 8);
        for result in [truncated, decode_object("key", &bytes)] {
            prop_assert!(matches!(result, Err(StoreError::Damaged { .. })), "{result:?}");
        }
    }

    #[test]
    fn decodes_an_arbitrary_body_without_panic(body: Vec<u8>) {
        let bytes = append_checksum(&[b"ZOGR\x01\x00", body.as_slice()].concat());
        let result = decode_object::<Record>("key", &bytes);
        prop_assert!(matches!(result, Ok(_) | Err(StoreError::Damaged { .. })), "{result:?}");
    }
}

#[test]
fn keeps_the_stored_layout() {
    assert_eq!(encode_object(&(300u64, "a")), append_checksum(b"ZOGR\x02\x00\xac\x02\x01a"));
}

#[test]
fn decodes_an_object_of_format_1() {
    let bytes = append_checksum(b"ZOGR\x01\x00\xac\x02\x01a");
    assert_eq!(decode_object("key", &bytes), Ok((300u64, "a".to_owned())));
    assert_eq!(read_format_version("key", &bytes), Ok(1));
}

#[test]
fn reports_a_newer_format_version() {
    let expected = StoreError::UnsupportedFormat { key: "key".into(), format_version: 4 };
    assert_eq!(decode_object::<u8>("key", &append_checksum(b"ZOGR\x04\x00\x07")), Err(expected));
}
