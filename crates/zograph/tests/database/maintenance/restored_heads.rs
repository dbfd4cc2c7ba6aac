//! One head that an operator has put back to an earlier state, beside the later ones of other names.

use std::time::Duration;

use bytes::Bytes;
use serde_json::json;
use zograph::ErrorCode;

use super::backup::{dump_database, try_backup};
use super::fixture::{Cluster, EIGHT_DAYS};
use super::name_catalog::{list_names, run_agent};
use crate::harness::*;

async fn read_head(cluster: &Cluster, name: &str) -> (String, Bytes) {
    let key = cluster.start_process().get_branch(name).name().head_key().to_owned();
    let bytes = cluster.objects.get(&key).await.unwrap().bytes;
    (key, bytes)
}

/// Returns a database in which `work` was deleted in the epoch of the head that is then put back, and a
/// backup from before the latter. The active witness of `work` remains if `keeps_witness`.
async fn undelete_branch(keeps_witness: bool) -> (Cluster, Cluster) {
    let (cluster, writer) = Cluster::create(1).await;
    for index in 0..10 {
        run_agent(&writer, &format!("agent-{index}")).await;
    }
    writer.fork("work", "main").await;
    writer.commit("work", json!([upsert_file("earlier", 1)])).await;
    let (key, head) = read_head(&cluster, "work").await;
    let witness_key = cluster.list_keys("name-witnesses/active/work").pop_first().unwrap();
    let witness = cluster.objects.get(&witness_key).await.unwrap().bytes;
    writer.delete_branch("work").await;
    cluster.advance_time(Duration::ZERO).await;
    let copy = cluster.create_empty_store();
    try_backup(&cluster, &copy).await.unwrap();
    cluster.advance_time(Duration::ZERO).await;
    cluster.objects.put(&key, head).await.unwrap();
    if keeps_witness {
        cluster.objects.put(&witness_key, witness).await.unwrap();
    }
    (cluster, copy)
}

#[tokio::test(start_paused = true)]
async fn an_undeleted_branch_is_listed_when_its_first_commit_is_acknowledged() {
    for keeps_witness in [false, true] {
        let (cluster, _) = undelete_branch(keeps_witness).await;
        let writer = cluster.start_process();
        writer.commit("work", json!([upsert_file("later", 1)])).await;
        writer.pause();
        assert_eq!(list_names(&cluster).await, ["main", "work"], "{keeps_witness}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_that_is_created_over_a_restored_deletion_is_listed() {
    let (cluster, writer) = Cluster::create(1).await;
    run_agent(&writer, "work").await;
    cluster.advance_time(Duration::ZERO).await;
    let (key, head) = read_head(&cluster, "work").await;
    writer.fork("work", "main").await;
    writer.delete_branch("work").await;
    cluster.advance_time(Duration::ZERO).await;
    cluster.objects.put(&key, head).await.unwrap();
    let writer = cluster.start_process();
    writer.fork("work", "main").await;
    writer.pause();
    assert_eq!(list_names(&cluster).await, ["main", "work"]);
}

#[tokio::test(start_paused = true)]
async fn backups_and_collections_enter_an_undeleted_branch_without_a_write() {
    let (cluster, earlier_copy) = undelete_branch(false).await;
    let (collected, copied) = (cluster.clone_store().await, cluster.clone_store().await);
    assert_error(try_backup(&cluster, &earlier_copy).await, ErrorCode::Conflict, "not continue");
    collected.start_process().collect_all().await;
    let copy = copied.create_empty_store();
    try_backup(&copied, &copy).await.unwrap();
    for store in [cluster, collected, copied, copy] {
        assert_eq!(list_names(&store).await, ["main", "work"]);
        store.assert_undamaged().await;
    }
}

/// A known issue: only a listing of all heads reveals it, which costs a request for each 1,000 names.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the undeleted branch is not listed")]
async fn an_undeleted_branch_is_listed_before_any_write_collection_or_backup() {
    let (cluster, _) = undelete_branch(false).await;
    assert_eq!(list_names(&cluster).await, ["main", "work"], "the undeleted branch is not listed");
}

#[tokio::test(start_paused = true)]
async fn a_repeated_backup_has_a_deleted_branch_that_was_given_up_and_put_back() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("work", "main").await;
    writer.database.create_tag(parse(json!({"branch": "work", "tag": "v1"}))).await.unwrap();
    writer.delete_branch("work").await;
    cluster.advance_time(Duration::ZERO).await;
    let name = writer.get_branch("work").name().clone();
    let keys = [name.head_key().to_owned(), name.format_marker_key()];
    let objects = cluster.objects.copy_objects();
    cluster.objects.delete(&keys).await.unwrap();
    let copy = cluster.create_empty_store();
    try_backup(&cluster, &copy).await.unwrap();
    for key in keys {
        cluster.objects.put(&key, objects[&key].bytes.clone()).await.unwrap();
    }
    try_backup(&cluster, &copy).await.unwrap();
    copy.start_process()
        .read(json!({"branch": "work", "tag": "v1", "requests": []}))
        .await
        .unwrap();
    copy.assert_undamaged().await;
}

/// Forks `work` from a fragment of `source`, and restores `source` to before the pin of that fork.
async fn lose_pin_of_fork(source: &str, loses_commit: bool) -> Cluster {
    let (cluster, writer) = Cluster::create(1).await;
    if source != "main" {
        writer.fork(source, "main").await;
    }
    cluster.advance_time(Duration::ZERO).await;
    let before_commit = read_head(&cluster, source).await;
    writer.commit_fragment(source, upsert_files("f", 20, 1)).await;
    cluster.advance_time(Duration::ZERO).await;
    let (key, head) = if loses_commit { before_commit } else { read_head(&cluster, source).await };
    writer.fork("work", source).await;
    writer.commit("work", json!([upsert_file("own", 1)])).await;
    cluster.advance_time(Duration::ZERO).await;
    cluster.objects.put(&key, head).await.unwrap();
    cluster
}

async fn replace_and_collect_files(cluster: &Cluster, source: &str, request: serde_json::Value) {
    let process = cluster.start_process();
    for size in 2..20 {
        process.commit_fragment(source, upsert_files("f", 20, size)).await;
    }
    process.compact(json!({"branch": source})).await;
    if source != "main" {
        process.delete_branch(source).await;
    }
    for _ in 0..3 {
        cluster.advance_time(EIGHT_DAYS).await;
        process.database.collect_garbage(parse(request.clone())).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn collections_and_backups_keep_the_files_of_a_fork_whose_pin_a_restore_has_lost() {
    for (source, loses_commit, all_branches) in
        [("main", true, true), ("main", false, true), ("main", true, false), ("parent", true, true)]
    {
        let cluster = lose_pin_of_fork(source, loses_commit).await;
        let expected = cluster.start_process().dump("work", None).await;
        replace_and_collect_files(&cluster, source, json!({"all_branches": all_branches})).await;
        let copy = cluster.create_empty_store();
        try_backup(&cluster, &copy).await.unwrap();
        for store in [&cluster, &copy] {
            assert_eq!(store.start_process().dump("work", None).await, expected);
            store.assert_undamaged().await;
        }
        assert_eq!(dump_database(&copy).await, dump_database(&cluster).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_pin_a_restore_of_main_has_lost_keeps_its_merge_base() {
    for (all_branches, starts_with_backup) in [(true, false), (false, false), (true, true)] {
        let cluster = lose_pin_of_fork("main", false).await;
        if starts_with_backup {
            try_backup(&cluster, &cluster.create_empty_store()).await.unwrap();
        }
        replace_and_collect_files(&cluster, "main", json!({"all_branches": all_branches})).await;
        let process = cluster.start_process();
        process.merge("work", "main", "fail").await.unwrap();
        assert_eq!(process.get_file("main", "own").await["size"], 1);
        process.delete_branch("work").await;
        replace_and_collect_files(&cluster, "main", json!({"all_branches": true})).await;
        let (_, main) = process.get_branch("main").read_state().await.unwrap();
        assert_eq!(main.list_all_pins().await.unwrap(), []);
        cluster.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_whose_pin_a_restore_of_another_branch_has_lost_keeps_its_merge_base() {
    let cluster = lose_pin_of_fork("parent", false).await;
    let process = cluster.start_process();
    process.commit_fragment("parent", upsert_files("f", 20, 2)).await;
    for _ in 0..3 {
        cluster.advance_time(EIGHT_DAYS).await;
        process.collect_all().await;
    }
    cluster.start_process().merge("work", "parent", "fail").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_merge_whose_pin_a_restore_has_lost_keeps_its_merge_base() {
    for all_branches in [true, false] {
        let (cluster, writer) = Cluster::create(1).await;
        writer.fork("work", "main").await;
        writer.commit("work", json!([upsert_file("own", 1)])).await;
        writer.commit_fragment("main", upsert_files("f", 20, 1)).await;
        cluster.advance_time(Duration::ZERO).await;
        let (key, head) = read_head(&cluster, "main").await;
        writer.merge("main", "work", "fail").await.unwrap();
        cluster.advance_time(Duration::ZERO).await;
        cluster.objects.put(&key, head).await.unwrap();
        replace_and_collect_files(&cluster, "main", json!({"all_branches": all_branches})).await;
        let process = cluster.start_process();
        process.merge("work", "main", "fail").await.unwrap();
        process.delete_branch("work").await;
        replace_and_collect_files(&cluster, "main", json!({"all_branches": true})).await;
        let (_, main) = process.get_branch("main").read_state().await.unwrap();
        assert_eq!(main.list_all_pins().await.unwrap(), []);
        cluster.assert_undamaged().await;
    }
}

/// A known issue: lost pins are restored only between existing branches.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "cannot read the merge base")]
async fn a_fork_whose_pin_a_restore_has_lost_keeps_its_merge_base_in_a_deleted_branch() {
    let cluster = lose_pin_of_fork("parent", false).await;
    let process = cluster.start_process();
    process.commit_fragment("parent", upsert_files("f", 20, 2)).await;
    process.fork("sibling", "parent").await;
    replace_and_collect_files(&cluster, "parent", json!({"all_branches": true})).await;
    cluster.start_process().merge("work", "sibling", "fail").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_deleted_fork_whose_pin_a_restore_has_lost_stays_readable_within_its_retention() {
    let cluster = lose_pin_of_fork("main", true).await;
    let process = cluster.start_process();
    process.collect_all().await;
    process.set_retention("work", 365 * 86_400).await;
    let version = process.delete_branch("work").await - 1;
    // With these names, the second and the third collection read the stored index of deleted branches.
    for name in (0..10).map(|index| format!("other-{index}")) {
        process.fork(&name, "main").await;
        process.set_retention(&name, 365 * 86_400).await;
        process.delete_branch(&name).await;
    }
    replace_and_collect_files(&cluster, "main", json!({"all_branches": true})).await;
    let scan = json!({"op": "scan", "table": "File"});
    let request = json!({"branch": "work", "version": version, "requests": [scan]});
    let copy = cluster.create_empty_store();
    try_backup(&cluster, &copy).await.unwrap();
    replace_and_collect_files(&cluster, "main", json!({"all_branches": false})).await;
    try_backup(&cluster, &copy).await.unwrap();
    for store in [cluster, copy] {
        store.start_process().read(request.clone()).await.expect("the deleted fork is unreadable");
    }
}

#[tokio::test(start_paused = true)]
async fn a_restore_has_a_branch_that_the_catalog_of_its_backup_hides() {
    let (cluster, writer) = Cluster::create(1).await;
    let [copy, restored] = [(); 2].map(|()| cluster.create_empty_store());
    writer.fork("work", "main").await;
    writer.commit("work", json!([upsert_file("a", 1)])).await;
    try_backup(&cluster, &copy).await.unwrap();
    let (key, head) = read_head(&copy, "work").await;
    let expected = writer.dump("work", None).await;
    writer.delete_branch("work").await;
    cluster.advance_time(Duration::ZERO).await;
    try_backup(&cluster, &copy).await.unwrap();
    copy.objects.put(&key, head).await.unwrap();
    try_backup(&copy, &restored).await.unwrap();
    assert_eq!(restored.start_process().dump("work", None).await, expected);
}
