//! Commits that land on the target while a merge is paused.

use serde_json::json;

use super::fixture::Cluster;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn node_that_returns_during_a_merge_keeps_its_values_and_its_new_edge() {
    for on_conflict in ["source", "target"] {
        let mut earlier_commit_count = 0;
        for request_count in 1.. {
            let (cluster, writer) = Cluster::create(request_count).await;
            writer.commit("main", json!([upsert_file("a", 1), upsert_file("b", 1)])).await;
            writer.fork("pr", "main").await;
            writer.commit("pr", json!([upsert_import("a", "b")])).await;
            writer.commit("main", json!([delete_file("b")])).await;
            let merger = cluster.start_process();
            let mut merge = Box::pin(merger.merge("pr", "main", on_conflict));
            if !merger.pause_during(request_count, &mut merge).await {
                break;
            }
            let version = writer.commit("main", json!([upsert_file("b", 9)])).await;
            merger.resume();
            if version < merge.await.unwrap() {
                earlier_commit_count += 1;
                assert_eq!(writer.get_file("main", "b").await["size"], 9, "{request_count}");
                assert_eq!(writer.dump("main", None).await.len(), 3, "{request_count}");
            }
        }
        assert!(earlier_commit_count > 10, "{earlier_commit_count}");
    }
}
