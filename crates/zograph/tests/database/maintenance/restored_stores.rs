//! Stores that another tool has put back to an earlier state, with or without the newer objects.

use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;
use zograph::ErrorCode;
use zograph_commit::format::{Head, PinHolder};

use super::backup::*;
use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

/// More than a head names.
const MANY_EPOCHS: i64 = 40;

async fn create_idle_database(seed: u64) -> Cluster {
    let (cluster, writer) = Cluster::create(seed).await;
    writer.database.node().shut_down().await;
    cluster
}

async fn commit_in_many_epochs(cluster: &Cluster, has_expiry: bool) {
    for size in 0..MANY_EPOCHS {
        cluster.commit_in_new_epoch("main", json!([upsert_file("b", size)])).await;
    }
    if has_expiry {
        let process = cluster.start_process();
        process.set_retention("main", 0).await;
        assert!(process.collect_all().await.expired_version_count > 0);
    }
}

async fn assert_compacts(process: &Process) {
    process.commit("main", json!([upsert_file("c", 1)])).await;
    timeout(Duration::from_secs(60), process.compact(json!({}))).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn backup_copies_no_intent_of_the_abandoned_history_instead_of_its_own() {
    for seed in 1..=8 {
        let source = create_idle_database(seed).await;
        let earlier = source.clone_store().await;
        source.commit_in_new_epoch("main", json!([upsert_file("a", 1)])).await;
        earlier.copy_objects_to(&source).await;
        source.commit_in_new_epoch("main", json!([upsert_file("a", 2)])).await;
        let destination = source.create_empty_store();
        try_backup(&source, &destination).await.unwrap();
        assert_eq!(dump_database(&destination).await, dump_database(&source).await);
    }
}

#[tokio::test(start_paused = true)]
async fn backup_follows_its_source_through_many_epochs_but_not_through_a_restore() {
    for has_expiry in [false, true] {
        let source = create_idle_database(1).await;
        let (restored, destination) = (source.clone_store().await, source.create_empty_store());
        source.commit_in_new_epoch("main", json!([upsert_file("a", 1)])).await;
        try_backup(&source, &destination).await.unwrap();
        let expected = dump_database(&destination).await;
        commit_in_many_epochs(&restored, has_expiry).await;
        let result = try_backup(&restored, &destination).await;
        assert_error(result, ErrorCode::Conflict, "not continue");
        assert_eq!(dump_database(&destination).await, expected);

        commit_in_many_epochs(&source, has_expiry).await;
        try_backup(&source, &destination).await.unwrap();
        assert_eq!(dump_database(&destination).await, dump_database(&source).await);
        destination.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn backup_refuses_a_source_that_has_lost_only_a_tag() {
    let source = create_idle_database(1).await;
    let (restored, destination) = (source.clone_store().await, source.create_empty_store());
    source.start_process().database.create_tag(parse(json!({"tag": "release"}))).await.unwrap();
    try_backup(&source, &destination).await.unwrap();
    for _ in 0..MANY_EPOCHS {
        let process = restored.start_process();
        process.set_retention("main", 3600).await;
        process.database.node().shut_down().await;
    }
    assert_error(try_backup(&restored, &destination).await, ErrorCode::Conflict, "not continue");
}

#[tokio::test(start_paused = true)]
async fn files_of_the_abandoned_history_raise_no_bound_above_the_head() {
    let cluster = create_idle_database(1).await;
    let earlier = cluster.clone_store().await;
    commit_in_many_epochs(&cluster, true).await;
    cluster.advance_time(Duration::ZERO).await;
    earlier.copy_objects_to(&cluster).await;
    cluster.advance_time(EIGHT_DAYS).await;
    let process = cluster.start_process();
    process.collect_all().await;
    let head = &process.get_branch("main").read_head().await.unwrap().unwrap().head;
    assert!(head.state.control.bounds.min_file_sequence <= head.sequence, "{head:?}");
    assert_compacts(&process).await;
}

#[tokio::test(start_paused = true)]
async fn branch_with_a_bound_above_its_head_publishes_and_collects_files() {
    let cluster = create_idle_database(1).await;
    commit_in_many_epochs(&cluster, true).await;
    cluster.advance_time(Duration::ZERO).await;
    let key = "heads/main";
    let mut head = Head::decode(key, &cluster.objects.get(key).await.unwrap().bytes).unwrap();
    (head.sequence, head.epoch.sequence) = (1, 1);
    cluster.objects.put(key, head.encode()).await.unwrap();
    let (process, old_keys) = (cluster.start_process(), cluster.list_keys("data/"));

    // Large enough that the committer stores its rows as files.
    let rows = (0..9000).map(|index| upsert_file(&format!("{index:0999}"), 1));
    let version = process.commit("main", rows.collect()).await;
    let new_keys = &cluster.list_keys("data/") - &old_keys;
    assert!(!new_keys.is_empty());
    for key in &new_keys {
        let sequence = zograph_table::FileId::parse_key(key).unwrap().sequence;
        assert!(sequence >= head.state.control.bounds.min_file_sequence, "{key}");
    }
    assert_compacts(&process).await;
    process.database.restore_version(parse(json!({"version": version}))).await.unwrap();
    process.commit("main", json!([{"op": "drop_table", "table": "Imports"}])).await;
    assert!(process.collect_all().await.deleted_file_count > 0);
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn backup_refuses_a_source_that_has_lost_a_tag_of_an_earlier_release() {
    let source = create_idle_database(1).await;
    let (restored, destination) = (source.clone_store().await, source.create_empty_store());
    // Like a tag of `88436a9`, this pin has no change record.
    let holder = PinHolder::Tag { write_id: "tag".to_owned() };
    let main = source.start_process().get_branch("main");
    main.create_pin_during("tag/release", None, None, holder, |_| async {}).await.unwrap();
    try_backup(&source, &destination).await.unwrap();
    for _ in 0..MANY_EPOCHS {
        let process = restored.start_process();
        process.set_retention("main", 3600).await;
        process.database.node().shut_down().await;
    }
    commit_in_many_epochs(&restored, true).await;
    let result = try_backup(&restored, &destination).await;
    assert!(result.is_err(), "the backup has replaced the only copy of the tag");
}

/// A known issue: commit times never decrease, because a search by time needs their order.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "is ahead of the store's clock")]
async fn commit_after_one_that_is_dated_in_the_future_has_the_time_of_the_store() {
    let future = Cluster::create(1).await.0;
    future.advance_time(EIGHT_DAYS).await;
    future.commit_in_new_epoch("main", json!([upsert_file("a", 1)])).await;
    // The clock of a new cluster starts where that of `future` did.
    let cluster = Cluster::create(2).await.0.create_empty_store();
    future.copy_objects_to(&cluster).await;
    let process = cluster.start_process();
    let version = process.commit("main", json!([upsert_file("a", 2)])).await;
    let time_ms = process.get_branch("main").read_log_entry(version).await.unwrap().time_ms;
    let clock_ms = process.database.store().read_clock_ms().await.unwrap();
    assert!(time_ms <= clock_ms + 60_000, "{time_ms} is ahead of the store's clock, {clock_ms}");
}

#[tokio::test(start_paused = true)]
async fn backup_follows_a_source_that_has_deleted_a_tag_and_expired_that_history() {
    let source = create_idle_database(1).await;
    let (process, destination) = (source.start_process(), source.create_empty_store());
    process.database.create_tag(parse(json!({"tag": "release"}))).await.unwrap();
    try_backup(&source, &destination).await.unwrap();
    process.database.delete_tag(parse(json!({"tag": "release"}))).await.unwrap();
    commit_in_many_epochs(&source, true).await;
    try_backup(&source, &destination).await.unwrap();
}
