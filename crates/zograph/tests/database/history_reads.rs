//! The store requests and sequential round trips of the change feed, row histories, diffs
//! and the maintenance of many branches.

use std::{collections::BTreeMap, time::Duration};

use serde_json::{Value as Json, json};
use tokio::time::{Instant, sleep};

use crate::{delayed_store::create_delayed_store, harness::*};

const READ_LATENCY_MS: u128 = 20;
const COMMIT_COUNT: u64 = 200;

/// Runs `read` in a process with empty caches. Returns its result, round trips and gets.
async fn measure_read<T>(
    harness: &Harness,
    read: impl AsyncFnOnce(&Harness) -> T,
) -> (T, u128, u64) {
    harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
    sleep(Duration::from_secs(60)).await;
    let peer = harness.open_peer().await;
    let count_gets = || peer.database.store().get_statistics().get.request_count;
    let (start, initial_get_count) = (Instant::now(), count_gets());
    let result = read(&peer).await;
    (result, start.elapsed().as_millis() / READ_LATENCY_MS, count_gets() - initial_get_count)
}

fn get_sizes(change: &Json) -> [Option<i64>; 2] {
    ["before", "after"].map(|side| change[side]["size"].as_i64())
}

#[tokio::test(start_paused = true)]
async fn a_row_history_reads_the_log_ahead() {
    let harness = Harness::create_in(create_delayed_store(1)).await;
    for size in 0..COMMIT_COUNT as i64 {
        harness.commit("main", json!([upsert_file("a", size)])).await;
    }
    let request = parse(json!({"table": "File", "key": {"path": "a"}, "limit": 1000}));
    let (page, round_trip_count, get_count) =
        measure_read(&harness, async |peer| peer.database.get_row_history(request).await).await;
    let sizes = page.unwrap().changes.into_iter().map(|change| get_sizes(&to_json(change)));
    let expected = (0..COMMIT_COUNT as i64).rev().map(|it| [(it > 0).then_some(it - 1), Some(it)]);
    assert!(sizes.eq(expected));
    assert!(round_trip_count < 50, "{round_trip_count} round trips");
    assert!(get_count < 2 * COMMIT_COUNT, "{get_count} gets");
}

#[tokio::test(start_paused = true)]
async fn a_feed_page_spans_checkpoints_and_fetches_each_intent_once() {
    let harness = Harness::create_in(create_delayed_store(2)).await;
    let version = harness.commit("main", upsert_files("f", 20_000, -1)).await;
    for size in 0..COMMIT_COUNT as i64 {
        harness.commit("main", json!([upsert_file(&format!("f{:06}", size * 100), size)])).await;
    }
    let read_two_pages = async |peer: &Harness| {
        let get_page = async |request| peer.database.get_changes(parse(request)).await.unwrap();
        let first = get_page(json!({"after_version": version})).await;
        let second = get_page(json!({"cursor": first.next_cursor})).await;
        first.changes.into_iter().chain(second.changes)
    };
    let (changes, round_trip_count, get_count) = measure_read(&harness, read_two_pages).await;
    let sizes = changes.map(|change| get_sizes(&to_json(change)));
    assert!(sizes.eq((0..COMMIT_COUNT as i64).map(|size| [Some(-1), Some(size)])));
    assert!(round_trip_count < 60, "{round_trip_count} round trips");
    assert!(get_count < 2 * COMMIT_COUNT, "{get_count} gets");
}

/// Changes dense and sparse ranges of keys, so that a diff both scans and looks up rows.
#[tokio::test(start_paused = true)]
async fn a_large_diff_reads_its_rows_ahead() {
    const ROW_COUNT: usize = 90_000;
    let harness = Harness::create_in(create_delayed_store(3)).await;
    let commit_all = async |mutations: Vec<Json>| {
        let mut version = 0;
        for mutations in mutations.chunks(10_000) {
            version = harness.commit("main", mutations.into()).await;
        }
        harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
        version
    };
    let format_path = |index: usize| format!("f{index:06}");
    let is_stored = |index: &usize| !index.is_multiple_of(7);
    let stored = (0..ROW_COUNT).filter(is_stored);
    let version = commit_all(stored.map(|it| upsert_file(&format_path(it), 0)).collect()).await;
    let (mut mutations, mut expected) = (Vec::new(), BTreeMap::new());
    for index in (0..ROW_COUNT).filter(|it| !(2_000..50_000).contains(it) || it % 81 == 0) {
        let (path, before) = (format_path(index), is_stored(&index).then_some(0));
        let after = (before.is_none() || index % 5 != 0).then_some(index as i64 + 1);
        mutations.push(after.map_or_else(|| delete_file(&path), |size| upsert_file(&path, size)));
        expected.insert(path, [before, after]);
    }
    commit_all(mutations).await;
    let request = json!({"from_version": version, "limit": 100_000});
    let (changes, round_trip_count, _) =
        measure_read(&harness, async |peer| peer.diff(request).await).await;
    let changes = changes.iter().map(|it| (it["key"]["path"].as_str().unwrap(), get_sizes(it)));
    assert!(changes.eq(expected.iter().map(|(path, sizes)| (path.as_str(), *sizes))));
    assert!(round_trip_count < 25, "{round_trip_count} round trips");
}

#[tokio::test(start_paused = true)]
async fn many_branches_are_verified_and_collected_concurrently() {
    const BRANCH_COUNT: u64 = 60;
    let harness = Harness::create_in(create_delayed_store(4)).await;
    harness.commit("main", upsert_files("f", 100, 0)).await;
    for index in 0..BRANCH_COUNT {
        harness.fork(&format!("b{index}"), "main").await;
        harness.commit(&format!("b{index}"), json!([upsert_file("new", 1)])).await;
    }
    let request = || json!({"all_branches": true});
    let verify = async |peer: &Harness| peer.database.verify(parse(request())).await.unwrap();
    let (response, round_trip_count, _) = measure_read(&harness, verify).await;
    assert_eq!((response.row_count, response.problems), (100 + BRANCH_COUNT * 101, Vec::new()));
    assert!(round_trip_count < 60, "{round_trip_count} round trips");
    let collect = async |peer: &Harness| peer.database.collect_garbage(parse(request())).await;
    collect(&harness).await.unwrap();
    let (response, round_trip_count, get_count) = measure_read(&harness, collect).await;
    assert_eq!(response.unwrap().branch_count, BRANCH_COUNT + 1);
    assert!(round_trip_count < 100, "{round_trip_count} round trips");
    assert!(get_count < 20 * BRANCH_COUNT, "{get_count} gets");
}
