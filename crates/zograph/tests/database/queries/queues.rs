//! A table whose first rows are deleted.

use std::time::Duration;

use serde_json::json;

use super::get_rows;
use crate::harness::{Harness, upsert_files};

#[tokio::test(start_paused = true)]
async fn a_new_process_skips_the_deleted_front_of_a_queue_and_a_diff_lists_it() {
    const DELETED_COUNT: usize = 80_000;
    let harness = Harness::create(1).await;
    let branch = harness.database.node().get_branch("main").unwrap();
    let full_version = harness.commit("main", upsert_files("job", 90_000, 0)).await;
    branch.checkpoint().await.unwrap();
    let deletion = "MATCH (f:File) WHERE f.path < 'job080000' DELETE f";
    get_rows(&harness.database, deletion).await;
    branch.checkpoint().await.unwrap();
    tokio::time::sleep(Duration::from_secs(10)).await;

    let peer = harness.open_peer().await;
    let first =
        get_rows(&peer.database, "MATCH (f:File) RETURN f.path ORDER BY f.path LIMIT 1").await;
    assert_eq!(first, json!([["job080000"]]));
    let branch = peer.database.node().get_branch("main").unwrap();
    let statistics = branch.get_snapshot(None).await.unwrap().tables().get_cache_statistics();
    // The tombstones fill 78 blocks, and so did their rows.
    assert!(statistics.miss_count < 20, "{} blocks and indexes read", statistics.miss_count);
    let changes = peer.diff(json!({"from_version": full_version, "limit": 10_000})).await;
    assert_eq!(changes.len(), DELETED_COUNT);
}
