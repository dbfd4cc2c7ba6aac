use proptest::prelude::*;
use proptest::test_runner::RngSeed;
use zograph_commit::{BranchName, ErrorCode};

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..ProptestConfig::default() })]

    #[test]
    fn a_name_is_one_safe_key_segment_and_parses_back(text in "[^\\p{Cc}]{1,16}") {
        let name = BranchName::new(&text).unwrap();
        let segment = name.head_key().rsplit_once('/').unwrap().1;
        prop_assert!(segment.bytes().all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'-' | b'_' | b'=')));
        prop_assert_eq!(BranchName::parse_head_key(name.head_key()), Some(name));
    }
}

#[test]
fn invalid_names_are_refused() {
    assert_eq!(BranchName::new("").unwrap_err().code, ErrorCode::InvalidRequest);
    assert_eq!(BranchName::new("a\nb").unwrap_err().code, ErrorCode::InvalidRequest);
    assert_eq!(BranchName::new(&"a".repeat(221)).unwrap_err().code, ErrorCode::LimitExceeded);
}
