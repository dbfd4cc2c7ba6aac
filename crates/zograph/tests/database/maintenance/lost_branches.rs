//! Branches whose lost head an operator has given up by deleting their marker.

use std::time::Duration;

use serde_json::json;
use zograph::ErrorCode;

use super::backup::{run_backup, try_backup};
use super::fixture::{Cluster, EIGHT_DAYS};
use crate::harness::*;

/// `hotfix` is a fork of the given-up `release`, and reads files of `main` under the pin of `release`.
async fn give_up_release(has_own_files: bool) -> (Cluster, Rows) {
    let (cluster, writer) = Cluster::create(1).await;
    writer.commit_fragment("main", upsert_files("main", 20, 1)).await;
    writer.fork("release", "main").await;
    if has_own_files {
        writer.commit_fragment("release", upsert_files("release", 20, 1)).await;
    }
    writer.fork("hotfix", "release").await;
    writer.commit("main", upsert_files("main", 20, 2)).await;
    writer.compact(json!({})).await;
    let rows = writer.dump("hotfix", None).await;
    delete_head_and_marker_of_release(&cluster).await;
    (cluster, rows)
}

async fn assert_name_stays_unused(cluster: &Cluster, expected_rows: &Rows) {
    let process = cluster.start_process();
    let status = process.get_branch("release").resolve_write("any", false).await;
    assert_error(status, ErrorCode::Damaged, "given up");
    let creation = process.database.create_branch(parse(json!({"branch": "release"}))).await;
    assert_error(creation, ErrorCode::Damaged, "given up");
    for _ in 0..3 {
        cluster.advance_time(EIGHT_DAYS).await;
        process.collect_all().await;
    }
    assert!(cluster.list_keys("branch-heads/f/release").is_empty());
    assert_eq!(cluster.start_process().dump("hotfix", None).await, *expected_rows);
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn no_call_creates_a_head_for_a_name_that_was_given_up() {
    for has_own_files in [true, false] {
        let (cluster, rows) = give_up_release(has_own_files).await;
        assert_name_stays_unused(&cluster, &rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn name_that_was_given_up_stays_unused_in_a_restored_backup() {
    for has_own_files in [true, false] {
        let (source, rows) = give_up_release(has_own_files).await;
        let (copy, restored) = (source.create_empty_store(), source.create_empty_store());
        try_backup(&source, &copy).await.unwrap();
        try_backup(&copy, &restored).await.unwrap();
        assert_name_stays_unused(&restored, &rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn objects_of_an_interrupted_backup_leave_their_name_free_in_the_copy() {
    let (source, writer) = Cluster::create(1).await;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    writer.fork("feature", "main").await;
    let owner = writer.get_branch("feature").name().owner();
    let (process, connection) = (source.start_process(), destination.start_process());
    let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
    while destination.list_keys(&format!("intents/{owner}")).is_empty() {
        assert!(connection.pause_during(1, &mut backup).await);
    }
    process.pause();
    destination.start_process().fork("feature", "main").await;
    destination.assert_undamaged().await;
}

async fn delete_head_and_marker_of_release(cluster: &Cluster) {
    cluster.advance_time(Duration::ZERO).await;
    let keys = ["branch-heads/f/release", "branch-markers/f/release"].map(str::to_owned);
    cluster.objects.delete(&keys).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn name_that_was_given_up_stays_unused_in_a_copy_promoted_after_a_killed_backup() {
    const DECLARATION_KEY: &str = "unpublished-names/release";
    for is_already_promoted in [false, true] {
        let (source, writer) = Cluster::create(1).await;
        let copy = source.create_empty_store();
        try_backup(&source, &copy).await.unwrap();
        writer.fork("release", "main").await;
        writer.commit_fragment("release", upsert_files("release", 20, 1)).await;
        writer.fork("hotfix", "release").await;
        let (process, connection) = (source.start_process(), copy.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        while copy.list_keys("heads/").len() == 1 {
            assert!(connection.pause_during(1, &mut backup).await);
        }
        drop(backup);
        let declaration = copy.objects.get(DECLARATION_KEY).await.unwrap();
        if is_already_promoted {
            copy.commit_in_new_epoch("main", json!([upsert_file("first", 1)])).await;
            copy.objects.put(DECLARATION_KEY, declaration.bytes).await.unwrap();
        }
        copy.commit_in_new_epoch("main", json!([upsert_file("second", 1)])).await;
        delete_head_and_marker_of_release(&copy).await;
        assert_name_stays_unused(&copy, &writer.dump("hotfix", None).await).await;
    }
}

#[tokio::test(start_paused = true)]
async fn name_that_the_source_gave_up_after_a_killed_backup_stays_unused_in_the_next_backup() {
    let (source, writer) = Cluster::create(1).await;
    let (copy, restored) = (source.create_empty_store(), source.create_empty_store());
    try_backup(&source, &copy).await.unwrap();
    writer.fork("release", "main").await;
    writer.commit_fragment("release", upsert_files("release", 20, 1)).await;
    writer.fork("hotfix", "release").await;
    let (process, connection) = (source.start_process(), copy.start_process());
    let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
    while copy.list_keys("unpublished-names/release").is_empty() {
        assert!(connection.pause_during(1, &mut backup).await);
    }
    drop(backup);
    delete_head_and_marker_of_release(&source).await;
    try_backup(&source, &copy).await.unwrap();
    try_backup(&copy, &restored).await.unwrap();
    let rows = writer.dump("hotfix", None).await;
    for cluster in [restored, copy] {
        assert_name_stays_unused(&cluster, &rows).await;
    }
}

#[tokio::test(start_paused = true)]
async fn killed_backup_does_not_free_a_name_that_was_given_up_in_its_destination() {
    let (source, writer) = Cluster::create(1).await;
    writer.fork("release", "main").await;
    writer.commit_fragment("release", upsert_files("release", 20, 1)).await;
    writer.fork("hotfix", "release").await;
    let rows = writer.dump("hotfix", None).await;
    source.advance_time(Duration::ZERO).await;
    let head = source.objects.get("branch-heads/f/release").await.unwrap().bytes;
    delete_head_and_marker_of_release(&source).await;
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    source.objects.put("branch-heads/f/release", head).await.unwrap();
    let (process, connection) = (source.start_process(), copy.start_process());
    let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
    // The parts of the publication precede the swap of `backup/state`.
    while copy.list_keys("backup/").len() < 2 {
        assert!(connection.pause_during(1, &mut backup).await);
    }
    process.pause();
    assert_name_stays_unused(&copy, &rows).await;
}

/// The catalog of names is a tree of `main`, so only its witness lists the fork.
#[tokio::test(start_paused = true)]
async fn a_fork_of_a_fork_is_created_while_the_log_of_main_is_damaged() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("release", "main").await;
    cluster.advance_time(std::time::Duration::ZERO).await;
    let prefix = writer.get_branch("main").name().format_intent_prefix();
    let mut intents = cluster.objects.copy_objects();
    intents.retain(|key, _| key.starts_with(&prefix));
    cluster.objects.delete(&Vec::from_iter(intents.keys().cloned())).await.unwrap();
    let (process, request) =
        (cluster.start_process(), parse(json!({"branch": "fix", "source": "release"})));
    process.database.create_branch(request).await.expect("the fork needs `main`");
    process.commit("fix", json!([upsert_file("a", 1)])).await;
    let list_names = async |cluster: &Cluster| {
        let branches = cluster.start_process().database.node().list_branches(None, 9).await;
        Vec::from_iter(branches.unwrap().into_iter().map(|branch| branch.name))
    };
    assert_eq!(list_names(&cluster).await, ["fix", "main", "release"]);

    cluster.advance_time(Duration::ZERO).await;
    for (key, intent) in intents {
        cluster.objects.put(&key, intent.bytes).await.unwrap();
    }
    assert_eq!(list_names(&cluster).await, ["fix", "main", "release"]);
    let copy = cluster.create_empty_store();
    try_backup(&cluster, &copy).await.unwrap();
    for cluster in [cluster, copy] {
        assert_eq!(list_names(&cluster).await, ["fix", "main", "release"]);
        cluster.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "given up")]
async fn name_given_up_between_two_killed_backups_stays_free_in_the_previous_backup() {
    let (source, writer) = Cluster::create(1).await;
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    writer.fork("release", "main").await;
    for _ in 0..2 {
        let previous_keys = copy.list_keys("backup/");
        let (process, connection) = (source.start_process(), copy.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        while copy.list_keys("backup/").iter().all(|key| previous_keys.contains(key)) {
            assert!(connection.pause_during(1, &mut backup).await);
        }
        drop(backup);
        delete_head_and_marker_of_release(&source).await;
    }
    copy.start_process().fork("release", "main").await;
}

#[tokio::test(start_paused = true)]
async fn takeover_in_a_promoted_copy_does_not_wait_for_the_listing_of_declarations() {
    let (source, _) = Cluster::create(1).await;
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    copy.commit_in_new_epoch("main", json!([upsert_file("first", 1)])).await;
    let process = copy.start_process();
    process.fail_reads(Some("unpublished-names/"));
    let commit = process.commit("main", json!([upsert_file("second", 1)]));
    tokio::time::timeout(Duration::from_secs(3), commit).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn marker_of_a_lost_head_that_was_put_back_causes_no_listing_of_intents() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("release", "main").await;
    let key = format!("lost-heads/{}", writer.get_branch("release").name().owner());
    cluster.objects.put(&key, zograph_store::encode_object(&())).await.unwrap();
    let process = cluster.start_process();
    process.fail_reads(Some("intents/"));
    process.database.node().check_lost_heads().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn fork_of_a_given_up_branch_has_diffs_row_histories_and_merges() {
    let (cluster, _) = give_up_release(true).await;
    let process = cluster.start_process();
    let delete_hotfix =
        || process.database.delete_branch(parse(json!({"branch": "hotfix", "force": false})));
    assert_error(delete_hotfix().await, ErrorCode::Conflict, "unmerged");
    process.commit("hotfix", json!([upsert_file("fix", 1)])).await;
    let request = json!({"branch": "hotfix", "from_branch": "main"});
    // `main` has changed 20 rows, `release` has added 20, and `hotfix` one.
    assert_eq!(process.diff(request).await.len(), 41);
    let request = parse(json!({"branch": "hotfix", "table": "File", "key": {"path": "fix"}}));
    let history = process.database.get_row_history(request).await.unwrap();
    assert_eq!((history.changes.len(), history.is_truncated), (1, true));

    process.fork("expected", "main").await;
    process.commit("expected", upsert_files("release", 20, 1)).await;
    process.commit("expected", json!([upsert_file("fix", 1)])).await;
    process.merge("hotfix", "main", "fail").await.unwrap();
    delete_hotfix().await.unwrap();
    for _ in 0..3 {
        cluster.advance_time(EIGHT_DAYS).await;
        process.collect_all().await;
    }
    let reader = cluster.start_process();
    assert_eq!(reader.dump("main", None).await, reader.dump("expected", None).await);
    cluster.assert_undamaged().await;
}

/// A head that was lost in format 1, and that no upgrade has marked, leaves the same objects.
#[tokio::test(start_paused = true)]
async fn verification_lists_a_branch_without_a_head_and_a_marker() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("release", "main").await;
    assert_eq!(writer.verify_all().await.headless_branches, [""; 0]);
    delete_head_and_marker_of_release(&cluster).await;
    let report = cluster.start_process().verify_all().await;
    let prefix = writer.get_branch("release").name().format_intent_prefix();
    assert_eq!((report.headless_branches, report.problems), (vec![prefix], vec![]));
}
