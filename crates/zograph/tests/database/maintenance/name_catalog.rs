//! Deleted branches cost nothing, and their names continue where they ended.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;

use super::backup::{dump_database, merge, run_backup, try_backup};
use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

pub(super) async fn run_agent(process: &Process, name: &str) {
    process.fork(name, "main").await;
    let commit = json!({"branch": name, "write_id": "work", "mutations": [upsert_file(name, 1)]});
    process.database.commit(parse(commit)).await.unwrap();
    merge(process, "main", name).await;
    process.delete_branch(name).await;
}

pub(super) async fn list_names(cluster: &Cluster) -> Vec<String> {
    let branches = cluster.start_process().database.node().list_branches(None, 100).await.unwrap();
    branches.into_iter().map(|branch| branch.name).collect()
}

async fn archive_deleted_names(cluster: &Cluster) {
    let process = cluster.start_process();
    process.commit("main", json!([upsert_file("later", 1)])).await;
    process.compact(json!({"include_inherited": true})).await;
    for _ in 0..3 {
        cluster.advance_time(EIGHT_DAYS).await;
        process.collect_all().await;
    }
    assert_eq!(process.collect_all().await.branch_count, list_names(cluster).await.len() as u64);
}

/// The requests of a listing, of a collection and of a repeated backup, each in a new process.
async fn count_idle_requests(cluster: &Cluster, copy: &Cluster) -> [u64; 3] {
    cluster.advance_time(Duration::ZERO).await;
    cluster.start_process().collect_all().await;
    try_backup(cluster, copy).await.unwrap();
    cluster.advance_time(Duration::ZERO).await;
    let [lister, collector, source] = [(); 3].map(|()| cluster.start_process());
    lister.database.node().list_branches(None, 100).await.unwrap();
    collector.collect_all().await;
    cluster.advance_time(Duration::ZERO).await;
    let destination = copy.start_process();
    run_backup(&source, &destination, Default::default()).await.unwrap();
    let backup_count = source.count_requests() + destination.count_requests();
    [lister.count_requests(), collector.count_requests(), backup_count]
}

#[tokio::test(start_paused = true)]
async fn deleted_names_cost_no_request_each_before_or_after_their_retention() {
    const NAME_COUNT: u64 = 100;
    let count_requests = async |name_count| {
        let (cluster, writer) = Cluster::create(1).await;
        let copy = cluster.create_empty_store();
        for index in 0..name_count {
            run_agent(&writer, &format!("agent-{index}")).await;
        }
        writer.fork("live", "main").await;
        let retained_counts = count_idle_requests(&cluster, &copy).await;
        writer.delete_branch("live").await;
        archive_deleted_names(&cluster).await;
        [retained_counts, count_idle_requests(&cluster, &copy).await].concat()
    };
    let (few, many) = (count_requests(2).await, count_requests(NAME_COUNT).await);
    assert!(
        few.iter().zip(&many).all(|(few, many)| *many < few + NAME_COUNT / 3),
        "{few:?} {many:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn collections_that_delete_files_read_each_deleted_name_once() {
    let (cluster, writer) = Cluster::create(1).await;
    for name in (0..20).map(|index| format!("agent-{index}")) {
        writer.fork(&name, "main").await;
        writer.set_retention(&name, 365 * 86_400).await;
        writer.delete_branch(&name).await;
    }
    for size in 0..3 {
        writer.commit_fragment("main", upsert_files("f", 5, size)).await;
        writer.compact(json!({})).await;
        cluster.advance_time(EIGHT_DAYS).await;
        let collector = cluster.start_process();
        collector.fail_reads((size > 0).then_some("/agent-7"));
        assert!(collector.collect_all().await.deleted_file_count > 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_collection_deactivates_a_deleted_name_whose_committer_was_killed() {
    let (cluster, writer) = Cluster::create(1).await;
    run_agent(&writer, "agent").await;
    archive_deleted_names(&cluster).await;
    let killed = cluster.start_process();
    assert_eq!(killed.get_branch("agent").resolve_write("late", false).await, Ok(None));
    killed.pause();
    cluster.advance_time(Duration::ZERO).await;
    let collector = cluster.start_process();
    collector.collect_all().await;
    cluster.advance_time(Duration::ZERO).await;
    let (_, main) = collector.get_branch("main").read_state().await.unwrap();
    assert!(!main.is_name_listed("agent").await.unwrap());
}

#[tokio::test(start_paused = true)]
async fn failing_listings_of_witnesses_delay_the_first_commit_of_a_fork_by_little() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("idle", "main").await;
    cluster.advance_time(Duration::ZERO).await;
    let (process, start) = (cluster.start_process(), tokio::time::Instant::now());
    process.fail_reads(Some("name-witnesses/"));
    process.commit("idle", json!([upsert_file("a", 1)])).await;
    assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn an_archived_name_keeps_its_versions_and_write_ids_also_in_backups() {
    let (cluster, writer) = Cluster::create(1).await;
    let [incremental, full] = [(); 2].map(|()| cluster.create_empty_store());
    try_backup(&cluster, &incremental).await.unwrap();
    run_agent(&writer, "agent").await;
    archive_deleted_names(&cluster).await;
    cluster.assert_stored_equals_reachable().await;
    for (copy, expected_count) in [(&incremental, 2), (&incremental, 1), (&full, 2)] {
        assert_eq!(try_backup(&cluster, copy).await.unwrap().branch_count, expected_count);
    }
    for store in [cluster, incremental, full] {
        let process = store.start_process();
        assert_eq!(process.get_branch("agent").resolve_write("work", false).await, Ok(Some(2)));
        assert_eq!(process.fork("agent", "main").await, 4);
        store.advance_time(Duration::ZERO).await;
        assert_eq!(list_names(&store).await, ["agent", "main"]);
        store.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_fence_on_an_archived_name_reaches_the_next_backup() {
    let (cluster, writer) = Cluster::create(1).await;
    let copy = cluster.create_empty_store();
    run_agent(&writer, "agent").await;
    archive_deleted_names(&cluster).await;
    try_backup(&cluster, &copy).await.unwrap();
    assert_eq!(writer.get_branch("agent").resolve_write("late", false).await, Ok(None));
    cluster.advance_time(Duration::ZERO).await;
    try_backup(&cluster, &copy).await.unwrap();
    assert!(copy.start_process().get_branch("agent").find_write("late").await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn a_name_that_is_created_again_beside_a_paused_collector_stays_listed() {
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.fork("agent", "main").await;
        writer.delete_branch("agent").await;
        cluster.advance_time(EIGHT_DAYS).await;
        let collector = cluster.start_process();
        let mut collection = Box::pin(collector.try_collect_all());
        if !collector.pause_during(request_count * 3, &mut collection).await {
            assert_eq!(writer.collect_all().await.branch_count, 1);
            break;
        }
        writer.fork("agent", "main").await;
        collector.resume();
        collection.await.ok();
        cluster.advance_time(Duration::ZERO).await;
        assert_eq!(list_names(&cluster).await, ["agent", "main"], "{request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_agrees_with_its_catalog_if_names_change_while_it_reads_heads() {
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        let copy = cluster.create_empty_store();
        run_agent(&writer, "old").await;
        writer.fork("doomed", "main").await;
        cluster.advance_time(Duration::ZERO).await;
        try_backup(&cluster, &copy).await.unwrap();
        let (source, destination) = (cluster.start_process(), copy.start_process());
        let mut backup = Box::pin(run_backup(&source, &destination, Default::default()));
        if !source.pause_during(request_count, &mut backup).await {
            break;
        }
        writer.delete_branch("doomed").await;
        writer.fork("old", "main").await;
        writer.fork("new", "old").await;
        sleep(Duration::from_secs(5)).await;
        source.resume();
        backup.await.unwrap();
        copy.assert_undamaged().await;
        let (names, reader) = (list_names(&copy).await, copy.start_process());
        for name in ["doomed", "old", "new"] {
            let exists = reader.get_branch(name).get_snapshot(None).await.is_ok();
            assert_eq!(names.iter().any(|it| it == name), exists, "{name} at {request_count}");
        }
        try_backup(&cluster, &copy).await.unwrap();
        assert_eq!(dump_database(&copy).await, dump_database(&cluster).await);
    }
}

#[tokio::test(start_paused = true)]
async fn a_name_that_a_restored_main_lacks_is_reported_and_entered_by_its_collection() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("source", "main").await;
    cluster.advance_time(Duration::ZERO).await;
    let head = cluster.objects.get("heads/main").await.unwrap().bytes;
    writer.fork("agent", "source").await;
    cluster.advance_time(Duration::ZERO).await;
    cluster.objects.put("heads/main", head).await.unwrap();
    let process = cluster.start_process();
    assert!(process.verify_all().await.problems[0].contains("catalog of names"));
    process.database.collect_garbage(parse(json!({"branch": "agent"}))).await.unwrap();
    assert_eq!(list_names(&cluster).await, ["agent", "main", "source"]);
    cluster.assert_undamaged().await;
}

/// Returns a database whose `main` lacks `name`, and a backup of the restored state. The catalog has
/// `old` as deleted. If `is_deleted`, only `source` has the row that `name` has committed.
async fn restore_main_before_fork(name: &str, is_deleted: bool) -> (Cluster, Cluster) {
    let (cluster, writer) = Cluster::create(1).await;
    run_agent(&writer, "old").await;
    writer.fork("source", "main").await;
    let copy = cluster.create_empty_store();
    cluster.advance_time(Duration::ZERO).await;
    try_backup(&cluster, &copy).await.unwrap();
    cluster.advance_time(Duration::ZERO).await;
    let head = cluster.objects.get("heads/main").await.unwrap().bytes;
    writer.fork(name, "source").await;
    writer.commit_fragment(name, json!([upsert_file("hidden", 1)])).await;
    if is_deleted {
        merge(&writer, "source", name).await;
        writer.delete_branch(name).await;
        cluster.advance_time(Duration::ZERO).await;
        // The compaction below leaves only the witness of this name.
        writer.fork("last", "source").await;
        writer.delete_branch("last").await;
    }
    cluster.advance_time(Duration::ZERO).await;
    writer.database.node().compact_witnesses().await.unwrap();
    cluster.objects.put("heads/main", head).await.unwrap();
    // Later updates of the catalog must not hide the loss.
    run_agent(&cluster.start_process(), "later").await;
    cluster.advance_time(Duration::ZERO).await;
    (cluster, copy)
}

#[tokio::test(start_paused = true)]
async fn listings_have_the_branches_that_a_restored_main_lacks() {
    for name in ["old", "new"] {
        let (cluster, _) = restore_main_before_fork(name, false).await;
        assert_eq!(list_names(&cluster).await, ["main", name, "source"]);
    }
}

/// The listing reads the catalog before the name is entered, and checks its witness afterwards.
#[tokio::test(start_paused = true)]
async fn a_listing_beside_the_repair_of_the_catalog_has_the_branch_that_it_enters() {
    let (original, _) = restore_main_before_fork("new", false).await;
    for request_count in 1.. {
        let cluster = original.clone_store().await;
        let process = cluster.start_process();
        let mut listing = Box::pin(process.database.node().list_branches(None, 100));
        if !process.pause_during(request_count, &mut listing).await {
            return assert!(request_count > 3);
        }
        cluster.start_process().database.node().rebuild_catalog().await.unwrap();
        process.resume();
        let names = Vec::from_iter(listing.await.unwrap().into_iter().map(|it| it.name));
        assert_eq!(names, ["main", "new", "source"], "request {request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn backups_and_collections_enter_the_names_that_a_restored_main_lacks() {
    for (name, is_deleted) in [("old", false), ("new", false), ("old", true), ("new", true)] {
        let (cluster, copy) = restore_main_before_fork(name, is_deleted).await;
        let collected = cluster.clone_store().await;
        collected.start_process().collect_all().await;
        try_backup(&cluster, &copy).await.unwrap();
        let mut versions = Vec::new();
        for store in [&cluster, &copy, &collected] {
            store.assert_undamaged().await;
            let stored = store.start_process().get_branch(name).read_head().await.unwrap();
            versions.push(stored.unwrap().head.state.version);
        }
        assert_eq!(versions, [versions[0]; 3]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_whose_main_is_restored_lists_its_later_branches_and_is_not_copied() {
    let (cluster, writer) = Cluster::create(1).await;
    let copy = cluster.create_empty_store();
    try_backup(&cluster, &copy).await.unwrap();
    let head = copy.objects.get("heads/main").await.unwrap().bytes;
    writer.fork("agent", "main").await;
    try_backup(&cluster, &copy).await.unwrap();
    copy.objects.put("heads/main", head).await.unwrap();
    assert_eq!(list_names(&copy).await, ["agent", "main"]);
    let result = try_backup(&copy, &cluster.create_empty_store()).await;
    assert_error(result, zograph::ErrorCode::Damaged, "older than its other branches");
}

#[tokio::test(start_paused = true)]
async fn a_collection_leaves_a_witness_for_each_branch_and_one_for_all_deleted_names() {
    let (cluster, writer) = Cluster::create(1).await;
    for name in ["first", "second", "third"] {
        run_agent(&writer, name).await;
    }
    writer.fork("live", "main").await;
    cluster.advance_time(Duration::ZERO).await;
    assert_eq!(cluster.list_keys("name-witnesses/active/").len(), 1);
    writer.collect_all().await;
    let keys = Vec::from_iter(cluster.list_keys("name-witnesses/"));
    assert_eq!(keys.len(), 2);
    cluster.objects.delete(&keys).await.unwrap();
    writer.collect_all().await;
    assert_eq!(cluster.list_keys("name-witnesses/").len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_head_that_is_put_back_to_before_its_deletion_is_entered_by_a_commit_or_a_collection() {
    for has_commit in [true, false] {
        let (cluster, writer) = Cluster::create(1).await;
        writer.fork("work", "main").await;
        writer.database.node().shut_down().await;
        let key = writer.get_branch("work").name().head_key().to_owned();
        let head = cluster.objects.get(&key).await.unwrap().bytes;
        let deleter = cluster.start_process();
        deleter.delete_branch("work").await;
        cluster.advance_time(Duration::ZERO).await;
        cluster.objects.put(&key, head).await.unwrap();
        let process = cluster.start_process();
        assert!(process.verify_all().await.problems[0].contains("catalog of names"));
        if has_commit {
            process.commit("work", json!([upsert_file("later", 1)])).await;
        } else {
            process.database.collect_garbage(parse(json!({"branch": "work"}))).await.unwrap();
        }
        cluster.advance_time(Duration::ZERO).await;
        let copy = cluster.create_empty_store();
        try_backup(&cluster, &copy).await.unwrap();
        for store in [cluster, copy] {
            assert_eq!(list_names(&store).await, ["main", "work"]);
            store.assert_undamaged().await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn reusing_the_last_deleted_name_does_not_hide_a_restore_of_main() {
    let (cluster, copy) = restore_main_before_fork("new", true).await;
    cluster.start_process().fork("last", "main").await;
    try_backup(&cluster, &copy).await.unwrap();
    assert!(copy.start_process().get_branch("new").read_head().await.unwrap().is_some());
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn a_process_that_exits_after_a_deletion_deactivates_the_name() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("agent", "main").await;
    writer.database.node().shut_down().await;
    let deleter = cluster.start_process();
    deleter.delete_branch("agent").await;
    deleter.database.node().shut_down().await;
    deleter.pause();
    assert_eq!(cluster.list_keys("name-witnesses/active/").len(), 0);
}

#[tokio::test(start_paused = true)]
async fn branches_are_listed_while_the_log_of_main_is_damaged() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("work", "main").await;
    writer.get_branch("main").checkpoint().await.unwrap();
    cluster.advance_time(Duration::ZERO).await;
    cluster.objects.delete(&Vec::from_iter(cluster.list_keys(".checkpoint"))).await.unwrap();
    assert_eq!(list_names(&cluster).await, ["main", "work"]);
}
