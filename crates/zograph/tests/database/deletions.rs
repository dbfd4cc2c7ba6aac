//! Deletions that are refused while the branch has unmerged commits.

use serde_json::json;
use zograph::{ErrorCode, Result, WriteResponse};

use crate::harness::*;

async fn delete_if_merged(harness: &Harness, branch: &str) -> Result<WriteResponse> {
    harness.database.delete_branch(parse(json!({"branch": branch, "force": false}))).await
}

async fn assert_unmerged(harness: &Harness, branch: &str) {
    assert_error(delete_if_merged(harness, branch).await, ErrorCode::Conflict, "unmerged commits");
}

async fn fork_and_commit(harness: &Harness, branch: &str, source: &str) -> u64 {
    harness.fork(branch, source).await;
    harness.commit(branch, json!([upsert_file(branch, 1)])).await
}

#[tokio::test(start_paused = true)]
async fn only_commits_since_the_last_merge_prevent_a_deletion() {
    let harness = Harness::create(1).await;
    fork_and_commit(&harness, "a", "main").await;
    assert_unmerged(&harness, "a").await;
    harness.merge("a", "main", "fail").await.unwrap();
    harness.commit("a", json!([upsert_file("later", 1)])).await;
    assert_unmerged(&harness, "a").await;
    harness.merge("a", "main", "fail").await.unwrap();
    harness.commit("main", json!([upsert_file("main", 1)])).await;
    harness.merge("main", "a", "fail").await.unwrap();
    delete_if_merged(&harness, "a").await.unwrap();
    // The merge of the earlier branch of this name does not count.
    fork_and_commit(&harness, "a", "main").await;
    assert_unmerged(&harness, "a").await;
    harness.delete_branch("a").await;
}

#[tokio::test(start_paused = true)]
async fn a_merge_into_any_existing_branch_counts_but_a_fork_does_not() {
    let harness = Harness::create(1).await;
    fork_and_commit(&harness, "parent", "main").await;
    harness.fork("empty", "parent").await;
    assert_unmerged(&harness, "parent").await;
    delete_if_merged(&harness, "empty").await.unwrap();
    for branch in ["a", "b"] {
        fork_and_commit(&harness, branch, "parent").await;
        harness.merge(branch, "parent", "fail").await.unwrap();
    }
    delete_if_merged(&harness, "a").await.unwrap();
    harness.delete_branch("parent").await;
    assert_unmerged(&harness, "b").await;
}

#[tokio::test(start_paused = true)]
async fn commits_of_a_deleted_branch_count_for_its_last_descendant() {
    let harness = Harness::create(1).await;
    fork_and_commit(&harness, "a", "main").await;
    harness.fork("b", "main").await;
    harness.merge("a", "b", "fail").await.unwrap();
    delete_if_merged(&harness, "a").await.unwrap();
    assert_unmerged(&harness, "b").await;
    harness.merge("b", "main", "fail").await.unwrap();
    delete_if_merged(&harness, "b").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn merge_through_a_deleted_branch_counts() {
    let harness = Harness::create(1).await;
    for [branch, source] in [["release", "main"], ["a", "release"], ["b", "a"]] {
        fork_and_commit(&harness, branch, source).await;
    }
    for [source, target] in [["b", "a"], ["a", "release"]] {
        harness.merge(source, target, "fail").await.unwrap();
    }
    for branch in ["a", "b"] {
        delete_if_merged(&harness, branch).await.unwrap();
    }
    assert_unmerged(&harness, "release").await;
}

#[tokio::test(start_paused = true)]
async fn checked_deletion_is_guarded_and_replayed_like_any_other() {
    let harness = Harness::create(1).await;
    let version = harness.fork("a", "main").await;
    let delete = |expected_version| {
        let request = json!({"branch": "a", "force": false, "write_id": "delete", "expected_version": expected_version});
        harness.database.delete_branch(parse(request))
    };
    assert_error(delete(version + 1).await, ErrorCode::Conflict, "expected_version");
    assert!(!delete(version).await.unwrap().replayed);
    assert!(delete(version).await.unwrap().replayed);
    assert_error(delete_if_merged(&harness, "a").await, ErrorCode::NotFound, "a");
    fork_and_commit(&harness, "a", "main").await;
    assert!(delete(version).await.unwrap().replayed);
}

#[tokio::test(start_paused = true)]
async fn deletion_and_concurrent_commit_never_both_succeed() {
    let mut outcomes = std::collections::BTreeSet::new();
    for yield_count in 0..60 {
        let harness = Harness::create(yield_count).await;
        harness.fork("a", "main").await;
        let commit = async {
            for _ in 0..yield_count * yield_count / 8 {
                tokio::task::yield_now().await;
            }
            harness.try_commit("a", json!([upsert_file("a", 1)])).await
        };
        let (commit, deletion) = tokio::join!(commit, delete_if_merged(&harness, "a"));
        assert_ne!(commit.is_ok(), deletion.is_ok(), "{commit:?} {deletion:?}");
        if outcomes.insert(commit.is_ok()) && commit.is_ok() {
            assert_error(deletion, ErrorCode::Conflict, "unmerged commits");
        }
    }
    assert_eq!(outcomes.len(), 2);
}
