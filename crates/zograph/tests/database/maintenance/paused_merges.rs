//! Commits that land on the target while a merge is paused.

use serde_json::json;

use super::fixture::{Cluster, Process};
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

/// A known issue: a unit whose owner exists on neither side is not judged again when a commit inserts it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "has missed the conflict of the inserted owner")]
async fn an_owner_that_is_inserted_during_a_merge_conflicts_like_an_earlier_one() {
    let run_query = async |process: &Process, branch: &str, query: &str| {
        let request = parse(json!({"branch": branch, "query": query}));
        process.database.query(request).await.unwrap();
    };
    let (original, writer) = Cluster::create(1).await;
    for (branch, query) in [
        ("main", "CREATE NODE TABLE Part(id STRING PRIMARY KEY, unit STRING)"),
        ("main", "CREATE (:Part {id: 'f', unit: 'a'}), (:Part {id: 'g', unit: 'a'})"),
    ] {
        run_query(&writer, branch, query).await;
    }
    writer.fork("source", "main").await;
    for (branch, query) in [
        ("source", "MATCH (part:Part {id: 'f'}) DELETE part"),
        ("main", "CREATE NODE TABLE Unit(id STRING PRIMARY KEY)"),
        ("main", "CREATE (:Unit {id: 'a'})"),
        ("main", "ALTER TABLE Part OWNED BY Unit VIA unit"),
        ("main", "MATCH (unit:Unit) DETACH DELETE unit"),
    ] {
        run_query(&writer, branch, query).await;
    }
    original.advance_time(std::time::Duration::ZERO).await;
    for request_count in 1.. {
        let cluster = original.clone_store().await;
        let (process, writer) = (cluster.start_process(), cluster.start_process());
        let mut merge = Box::pin(process.merge("source", "main", "fail"));
        if !process.pause_during(request_count, &mut merge).await {
            break;
        }
        let version = writer.commit("main", json!([upsert("Unit", json!({"id": "a"}))])).await;
        process.resume();
        let outcome = merge.await;
        // The first requests precede the plan, so the merge sees the commit as an earlier one.
        assert!(request_count > 1 || outcome.is_err(), "an earlier commit is no conflict");
        assert!(
            !outcome.is_ok_and(|merge_version| merge_version > version),
            "request {request_count} has missed the conflict of the inserted owner"
        );
    }
}
