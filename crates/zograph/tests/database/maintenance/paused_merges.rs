//! Commits that land on the target while a merge is paused.

use serde_json::{Value as Json, json};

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

/// The source deletes one row of the owner `a`, and the target deletes that owner with both of its rows.
/// The source forks after `shared_count` of the three statements that create the owner.
async fn check_merges_beside_inserted_owner(shared_count: usize, tables: Option<&[&str]>) {
    let create_table = "CREATE NODE TABLE Unit(id STRING PRIMARY KEY)";
    let (create_owner, declare_owner) =
        ("CREATE (:Unit {id: 'a'})", "ALTER TABLE Part OWNED BY Unit VIA unit");
    let setup = [create_table, create_owner, declare_owner];
    let (original, writer) = Cluster::create(1).await;
    let run_queries = async |branch: &str, queries: &[&str]| {
        for query in queries {
            let request = parse(json!({"branch": branch, "query": query}));
            writer.database.query(request).await.unwrap();
        }
    };
    let create_parts = [
        "CREATE NODE TABLE Part(id STRING PRIMARY KEY, unit STRING)",
        "CREATE (:Part {id: 'f', unit: 'a'}), (:Part {id: 'g', unit: 'a'})",
    ];
    run_queries("main", &[&create_parts, &setup[..shared_count]].concat()).await;
    writer.fork("source", "main").await;
    run_queries("source", &["MATCH (part:Part {id: 'f'}) DELETE part"]).await;
    run_queries("main", &setup[shared_count..]).await;
    run_queries("main", &["MATCH (unit:Unit) DETACH DELETE unit"]).await;
    original.advance_time(std::time::Duration::ZERO).await;
    for on_conflict in ["fail", "source"] {
        let request = json!({"source": "source", "tables": tables, "on_conflict": on_conflict});
        let mut first_outcome = None;
        for request_count in 1.. {
            let cluster = original.clone_store().await;
            let (process, writer) = (cluster.start_process(), cluster.start_process());
            let mut merge = Box::pin(process.database.merge_branch(parse(request.clone())));
            if !process.pause_during(request_count, &mut merge).await {
                break;
            }
            let mutations = json!([upsert("Unit", json!({"id": "a"}))]);
            let version = writer.commit("main", mutations).await;
            process.resume();
            let response = merge.await;
            if response.as_ref().is_ok_and(|it| it.write.version < version) {
                continue;
            }
            let count = response.map(|it| it.resolved_conflict_count).map_err(|it| it.code);
            assert_ne!(count, Ok(0), "request {request_count} of {request} has no conflict");
            // The first request precedes the plan, so the merge sees the commit as an earlier one.
            let outcome = (count, writer.dump("main", None).await);
            assert_eq!(*first_outcome.get_or_insert(outcome.clone()), outcome, "{request}");
        }
        assert!(first_outcome.is_some());
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_that_is_inserted_during_a_merge_conflicts_like_an_earlier_one() {
    check_merges_beside_inserted_owner(0, None).await;
}

#[tokio::test(start_paused = true)]
async fn an_inserted_owner_conflicts_if_both_sides_have_its_table() {
    check_merges_beside_inserted_owner(1, None).await;
}

#[tokio::test(start_paused = true)]
async fn an_inserted_owner_conflicts_if_a_partial_merge_omits_its_table() {
    check_merges_beside_inserted_owner(3, Some(&["Part"])).await;
}

/// Both sides have the size 1 of the merged bases in `a`, but the source has changed it from 0. So any other
/// size in the target conflicts. One base also has `other_row_count` files that the other lacks.
async fn create_crossed_branches(other_row_count: u64) -> Cluster {
    let (cluster, writer) = Cluster::create(1).await;
    let set_size = |branch, size| writer.commit(branch, json!([upsert_file("a", size)]));
    set_size("main", 0).await;
    for branch in ["first", "second", "source", "target"] {
        writer.fork(branch, "main").await;
    }
    for range in Vec::from_iter(0..other_row_count).chunks(30_000) {
        let (first, last) = (range[0], range[range.len() - 1]);
        let query =
            format!("UNWIND range({first}, {last}) AS i CREATE (:File {{path: toString(i)}})");
        writer.database.query(parse(json!({"branch": "second", "query": query}))).await.unwrap();
    }
    for branch in ["first", "second"] {
        set_size(branch, 1).await;
        writer.merge(branch, "source", "fail").await.unwrap();
    }
    set_size("first", 0).await;
    for (source, target) in [("first", "source"), ("first", "target"), ("second", "target")] {
        writer.merge(source, target, "fail").await.unwrap();
    }
    set_size("source", 1).await;
    cluster.advance_time(std::time::Duration::ZERO).await;
    cluster
}

/// Commits `row` to the target after `request_count` requests of the merge. Returns whether the merge has
/// landed, or `None` if it has preceded that commit.
async fn merge_beside_row(original: &Cluster, request_count: u64, row: Json) -> Option<bool> {
    let cluster = original.clone_store().await;
    let (process, writer) = (cluster.start_process(), cluster.start_process());
    let mut merge = Box::pin(process.merge("source", "target", "fail"));
    process.pause_during(request_count, &mut merge).await.then_some(())?;
    let version = writer.commit("target", json!([row])).await;
    process.resume();
    match merge.await {
        Ok(merge_version) => (merge_version > version).then_some(true),
        Err(error) => {
            assert!(error.message.contains("different changes of column"), "{error}");
            Some(false)
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_during_a_merge_conflicts_in_a_row_that_equalled_the_merged_bases() {
    let cluster = create_crossed_branches(0).await;
    for request_count in 1.. {
        let Some(has_landed) = merge_beside_row(&cluster, request_count, upsert_file("a", 2)).await
        else {
            return assert!(request_count > 10, "{request_count}");
        };
        assert!(!has_landed, "request {request_count} has missed the conflict");
    }
}

/// The plan depends on the whole table, because the bases differ in too many rows to list them.
#[tokio::test(start_paused = true)]
async fn a_commit_during_a_merge_conflicts_if_the_bases_differ_in_many_rows() {
    let cluster = create_crossed_branches(100_001).await;
    let process = cluster.clone_store().await.start_process();
    process.merge("source", "target", "fail").await.unwrap();
    let request_count = process.count_requests() / 2;
    assert_eq!(merge_beside_row(&cluster, request_count, upsert_file("a", 2)).await, Some(false));
    assert_eq!(merge_beside_row(&cluster, request_count, upsert_file("b", 2)).await, Some(true));
}
