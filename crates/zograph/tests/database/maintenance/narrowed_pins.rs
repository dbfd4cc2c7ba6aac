//! A fork that keeps merging its source retains the files that it has, and not each merged version.

use serde_json::json;

use super::backup::try_backup;
use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

/// Enough changed rows for a merge to adopt the files of its source.
const ADOPTED_ROW_COUNT: usize = 1100;

/// Creates a database whose `main` has a lineage, which forks inherit, and a large table.
async fn create_database() -> (Cluster, Process) {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("agent", "main").await;
    writer.commit("agent", upsert_files("a", 1, 1)).await;
    writer.merge("agent", "main", "fail").await.unwrap();
    writer.delete_branch("agent").await;
    let draw_row = |_| upsert_file(&format!("{:x}", cluster.draw_below(u64::MAX)), 1);
    for _ in 0..8 {
        writer.commit_fragment("main", (0..5000).map(draw_row).collect()).await;
    }
    writer.compact(json!({})).await;
    (cluster, writer)
}

fn count_table_copies(cluster: &Cluster) -> usize {
    let objects = cluster.objects.copy_objects().into_iter();
    objects
        .filter(|(key, object)| key.ends_with(".parquet") && object.bytes.len() > 200_000)
        .count()
}

/// Changes `row_count` rows of `main` and rewrites its table. Returns the version.
async fn rewrite_main(writer: &Process, row_count: usize, size: i64) -> u64 {
    let version = writer.commit("main", upsert_files("f", row_count, size)).await;
    writer.compact(json!({})).await;
    version
}

/// Creates `child` and `grandchild`, which then have only the lineage of their fork points.
async fn create_updated_chain(writer: &Process) {
    writer.fork("child", "main").await;
    writer.fork("grandchild", "child").await;
    writer.fork("agent", "main").await;
    writer.commit("agent", upsert_files("a", 1, 2)).await;
    writer.merge("agent", "main", "fail").await.unwrap();
    writer.delete_branch("agent").await;
    rewrite_main(writer, ADOPTED_ROW_COUNT, 2).await;
    writer.merge("main", "child", "fail").await.unwrap();
    writer.get_branch("child").checkpoint().await.unwrap();
    writer.merge("child", "grandchild", "fail").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_merges_after_each_compaction_retains_at_most_two_copies() {
    // A merge that copies rows leaves the fork on the table of its fork point.
    for (row_count, expected_count) in [(ADOPTED_ROW_COUNT, 1), (3, 2)] {
        let (cluster, writer) = create_database().await;
        writer.fork("fork", "main").await;
        writer.commit("fork", upsert_files("own", 1, 1)).await;
        let mut versions = Vec::new();
        for size in 0..4 {
            versions.push(rewrite_main(&writer, row_count, size).await);
            writer.merge("main", "fork", "fail").await.unwrap();
        }
        let expected = writer.dump("fork", None).await;
        cluster.advance_time(EIGHT_DAYS).await;
        writer.collect_all().await;
        assert_eq!(count_table_copies(&cluster), expected_count, "{row_count} rows");
        assert_eq!(writer.count_pins("main").await, 2, "{row_count} rows");
        cluster.assert_expired("main", versions[2]).await;
        cluster.assert_stored_equals_reachable().await;
        let reader = cluster.start_process();
        assert!(reader.dump("fork", None).await == expected);
        reader.merge("fork", "main", "fail").await.unwrap();
        assert!(reader.dump("main", None).await == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn narrowed_pins_protect_a_file_through_a_chain_and_in_a_backup() {
    let (cluster, writer) = create_database().await;
    create_updated_chain(&writer).await;
    // From here on only `grandchild` has the first lineage of `main`.
    writer.compact(json!({"branch": "child", "include_inherited": true})).await;
    writer.commit("child", upsert_files("c", ADOPTED_ROW_COUNT, 1)).await;
    writer.merge("child", "grandchild", "fail").await.unwrap();
    let copy = cluster.create_empty_store();
    for _ in 0..2 {
        try_backup(&cluster, &copy).await.unwrap();
        cluster.advance_time(EIGHT_DAYS).await;
        writer.collect_all().await;
    }
    for name in ["main", "child"] {
        let pins = writer.get_branch(name).read_state().await.unwrap().1.list_all_pins().await;
        assert!(pins.unwrap().iter().any(|pin| pin.is_narrowed()), "{name}");
    }
    cluster.assert_stored_equals_reachable().await;
    for copy in [copy, cluster.create_empty_store()] {
        try_backup(&cluster, &copy).await.unwrap();
        let rows = copy.start_process().dump("grandchild", None).await;
        assert!(rows == writer.dump("grandchild", None).await);
        copy.start_process().collect_all().await;
        copy.assert_undamaged().await;
    }

    writer.delete_branch("child").await;
    writer.delete_branch("grandchild").await;
    cluster.advance_time(EIGHT_DAYS).await;
    writer.collect_all().await;
    assert_eq!(writer.count_pins("main").await + writer.count_pins("child").await, 0);
    cluster.assert_stored_equals_reachable().await;
}

#[tokio::test(start_paused = true)]
async fn restored_runs_keep_the_pin_of_the_commit_that_first_took_them() {
    let (cluster, writer) = create_database().await;
    writer.fork("fork", "main").await;
    let expected = writer.dump("fork", None).await;
    rewrite_main(&writer, ADOPTED_ROW_COUNT, 2).await;
    writer.merge("main", "fork", "fail").await.unwrap();
    writer.database.restore_version(parse(json!({"branch": "fork", "version": 1}))).await.unwrap();
    cluster.advance_time(EIGHT_DAYS).await;
    writer.collect_all().await;
    cluster.assert_expired("fork", 1).await;
    assert!(cluster.start_process().dump("fork", None).await == expected);
    cluster.assert_stored_equals_reachable().await;
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_narrows_no_pin() {
    let (cluster, writer) = create_database().await;
    create_updated_chain(&writer).await;
    for name in ["agent", "grandchild"] {
        writer.get_branch(name).checkpoint().await.unwrap();
    }
    cluster.advance_time(EIGHT_DAYS).await;
    let request = parse(json!({"all_branches": true, "dry_run": true}));
    let planned = writer.database.collect_garbage(request).await.unwrap();
    let pins = writer.get_branch("main").read_state().await.unwrap().1.list_all_pins().await;
    assert!(!pins.unwrap().iter().any(|pin| pin.is_narrowed()));
    let deleted_bytes = writer.collect_all().await.deleted_bytes;
    assert!(
        (deleted_bytes * 9 / 10..=deleted_bytes).contains(&planned.deleted_bytes),
        "{planned:?} for {deleted_bytes} bytes"
    );
}
