//! Large commits over a slow link to the store.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::sleep;

use super::backup_interference::generate_text;
use super::fixture::Cluster;
use crate::harness::*;

/// Starts eight commits at intervals of `interval`. The link needs under 4 s for one copy of them all.
async fn check_large_commits(interval: Duration) {
    let (cluster, writer) = Cluster::create(1).await;
    writer.limit_transfer_rate(1e6);
    let commit_row = async |index: u32| {
        let row = json!({"path": index.to_string(), "owner": generate_text(&cluster, 900_000)});
        sleep(interval * index).await;
        writer.try_commit("main", json!([upsert("File", row)])).await
    };
    for result in join_all((0..8).map(commit_row)).await {
        assert!(result.is_ok(), "a large commit failed: {:?}", result.unwrap_err().code);
    }
}

#[tokio::test(start_paused = true)]
async fn consecutive_large_commits_succeed_over_a_slow_link() {
    check_large_commits(Duration::from_secs(5)).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_large_commits_succeed_over_a_slow_link() {
    check_large_commits(Duration::from_millis(100)).await;
}
