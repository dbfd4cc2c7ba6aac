//! Paged listings and batch deletes.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::list::{PaginatedListOptions, PaginatedListStore};
use object_store::{ObjectStore, path::Path};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use zograph_emulator::{Operation, Profile};

use crate::fixture::{Fixture, get_status};

#[tokio::test]
async fn listings_page_at_1000_keys_and_batch_deletes_remove_them() {
    let fixture = Fixture::start(Profile::None, None).await;
    let keys: Vec<_> = (0..1_001).map(|index| format!("data/{index:04}")).collect();
    for key in &keys {
        assert_eq!(get_status(fixture.build_put(key, "")).await, 200);
    }
    let store = fixture.build_store();
    let paths: Vec<Path> =
        store.list(None).map_ok(|item| item.location).try_collect().await.unwrap();
    assert_eq!(paths.iter().map(Path::to_string).collect::<Vec<_>>(), keys);
    assert_eq!(fixture.emulator.get_statistics().get_request_count(Operation::List), 2);
    assert_eq!(get_status(fixture.build_batch_delete(keys.into_iter())).await, 400);
    let deletions = store.delete_stream(stream::iter(paths).map(Ok).boxed());
    assert_eq!(deletions.try_collect::<Vec<_>>().await.unwrap().len(), 1_001);
    assert_eq!(fixture.emulator.get_statistics().object_count, 0);
}

fn generate_key(random: &mut StdRng) -> String {
    let segments = ["a", "a-", "a0", "b", "é", "\u{10ffff}", "\u{10ffff}z"];
    let segment_count = random.random_range(1..=3);
    let segments = (0..segment_count).map(|_| *segments.choose(random).unwrap());
    segments.collect::<Vec<_>>().join("/")
}

#[tokio::test]
async fn paged_listings_match_a_model() {
    let fixture = Fixture::start(Profile::None, None).await;
    let store = fixture.build_store();
    let mut random = StdRng::seed_from_u64(7);
    let keys: BTreeSet<_> = (0..150).map(|_| generate_key(&mut random)).collect();
    for key in &keys {
        assert_eq!(get_status(fixture.build_put(key, "")).await, 200);
    }
    for _ in 0..200 {
        let prefix_length = random.random_range(0..4);
        let prefix: String = generate_key(&mut random).chars().take(prefix_length).collect();
        let has_delimiter = random.random_bool(0.5);
        let offset = random.random_bool(0.3).then(|| generate_key(&mut random));
        let names = keys.iter().filter_map(|key| {
            let slash_index = key.strip_prefix(&prefix)?.find('/').filter(|_| has_delimiter);
            Some(slash_index.map_or(key.as_str(), |index| &key[..=prefix.len() + index]))
        });
        let expected: BTreeSet<_> = names.filter(|name| Some(*name) > offset.as_deref()).collect();

        let mut options = PaginatedListOptions {
            offset,
            delimiter: has_delimiter.then_some("/".into()),
            max_keys: Some(random.random_range(1..20)),
            ..PaginatedListOptions::default()
        };
        let mut actual = Vec::new();
        loop {
            let page = store.list_paginated(Some(&prefix), options.clone()).await.unwrap();
            let objects = page.result.objects.iter().map(|object| object.location.to_string());
            let prefixes = page.result.common_prefixes.iter().map(|path| format!("{path}/"));
            let mut page_names: Vec<_> = objects.chain(prefixes).collect();
            page_names.sort();
            actual.extend(page_names);
            options.page_token = page.page_token;
            if options.page_token.is_none() {
                break;
            }
        }
        assert_eq!(actual, Vec::from_iter(expected), "prefix {prefix:?}, {options:?}");
    }
}
