//! The response cache: admission, errors and the memory budget.

use bytes::Bytes;
use futures::FutureExt;
use zograph_table::{TableOptions, TableStore};

use crate::fixture::Fixture;

const CACHE_BYTES: u64 = 8 << 20;

fn create_tables() -> TableStore {
    Fixture::new(TableOptions::default()).open_tables(CACHE_BYTES)
}

/// Requests the response of `key`, checks it, and returns whether it came from the cache.
fn request_response(tables: &TableStore, key: u32, body_bytes: usize) -> bool {
    let expected = Bytes::from(key.to_le_bytes().repeat(body_bytes / 4));
    let mut is_hit = true;
    let build_response = || {
        is_hit = false;
        std::future::ready(Ok::<_, ()>(expected.clone()))
    };
    let response = tables.get_or_build_response(&key.to_le_bytes(), build_response).now_or_never();
    assert_eq!(response, Some(Ok(expected)));
    is_hit
}

#[test]
fn only_small_repeated_responses_are_cached() {
    let tables = create_tables();
    assert!((0..1000).all(|key| !request_response(&tables, key, 1000)));
    assert_eq!(tables.get_cache_statistics().used_bytes, 0);
    assert_eq!([0; 3].map(|_| request_response(&tables, 1000, 1000)), [false, false, true]);
    assert_eq!([0; 3].map(|_| request_response(&tables, 1001, 100_000)), [false; 3]);
    assert_eq!(tables.get_cache_statistics().response_hit_count, 1);
}

#[test]
fn errors_are_not_cached() {
    let tables = create_tables();
    for attempt in 0..3 {
        let response = tables.get_or_build_response(b"key", || async { Err(attempt) });
        assert_eq!(response.now_or_never(), Some(Err(attempt)));
    }
}

#[test]
fn responses_take_their_capacity_from_the_same_budget() {
    let tables = create_tables();
    let initial_capacity = tables.get_cache_statistics().capacity_bytes;
    for key in 0..5000 {
        request_response(&tables, key, 4000);
        request_response(&tables, key, 4000);
    }
    let statistics = tables.get_cache_statistics();
    assert_eq!(statistics.capacity_bytes, initial_capacity);
    assert!(
        (CACHE_BYTES / 20..CACHE_BYTES / 10).contains(&statistics.used_bytes),
        "{statistics:?}"
    );
}
