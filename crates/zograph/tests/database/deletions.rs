//! Deletions that are refused while the branch has unmerged commits.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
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

#[tokio::test(start_paused = true)]
async fn concurrent_deletions_keep_a_branch_that_has_the_commits() {
    let mut deleted_counts = std::collections::BTreeSet::new();
    for seed in 0..60 {
        let harness = Harness::create(seed).await;
        let branches = &["a", "b", "c"][..2 + seed as usize % 2];
        fork_and_commit(&harness, "a", "main").await;
        for pair in branches.windows(2) {
            harness.fork(pair[1], "main").await;
            harness.merge(pair[0], pair[1], "fail").await.unwrap();
        }
        let delete = async |(index, branch): (usize, &&str)| {
            for _ in 0..(index + seed as usize / 2) % branches.len() * (seed * seed) as usize / 8 {
                tokio::task::yield_now().await;
            }
            let outcome = delete_if_merged(&harness, branch).await;
            outcome.map_err(|error| assert_eq!(error.code, ErrorCode::Conflict, "{error}"))
        };
        let outcomes = futures::future::join_all(branches.iter().enumerate().map(delete)).await;
        let deleted_count = outcomes.iter().flatten().count();
        assert!(deleted_count < branches.len(), "seed {seed}: every branch was deleted");
        deleted_counts.insert(deleted_count);
    }
    assert!(deleted_counts.contains(&2), "{deleted_counts:?}");
}

async fn create_expiring(harness: &Harness, branch: &str, discard_unmerged: bool) {
    let request =
        json!({"branch": branch, "idle_timeout_s": 100, "discard_unmerged": discard_unmerged});
    harness.database.with_author("agent").create_branch(parse(request)).await.unwrap();
}

/// Returns the expired branches that a collection deletes, and those that it keeps.
async fn collect_expired(harness: &Harness, dry_run: bool) -> serde_json::Value {
    let request = parse(json!({"all_branches": true, "dry_run": dry_run}));
    let result = harness.database.collect_garbage(request).await.unwrap();
    json!([result.deleted_branches, result.unmerged_branches])
}

#[tokio::test(start_paused = true)]
async fn collection_deletes_idle_branches_and_keeps_unmerged_commits() {
    let harness = Harness::create(1).await;
    for branch in ["active", "discarded", "merged", "mutual-a", "mutual-b", "unmerged"] {
        create_expiring(&harness, branch, ["active", "discarded"].contains(&branch)).await;
        harness.commit(branch, json!([upsert_file(branch, 1)])).await;
    }
    create_expiring(&harness, "empty", false).await;
    // Neither a fork nor a later branch of the same name inherits the expiry.
    harness.fork("fork", "empty").await;
    create_expiring(&harness, "recreated", true).await;
    harness.delete_branch("recreated").await;
    harness.fork("recreated", "main").await;
    for (source, target) in [("merged", "main"), ("mutual-a", "mutual-b"), ("mutual-b", "mutual-a")]
    {
        harness.merge(source, target, "fail").await.unwrap();
    }
    sleep(Duration::from_secs(60)).await;
    assert_eq!(collect_expired(&harness, false).await, json!([[], []]));
    harness.commit("active", json!([upsert_file("later", 1)])).await;
    sleep(Duration::from_secs(60)).await;

    let expected = json!([["discarded", "empty", "merged"], ["mutual-a", "mutual-b", "unmerged"]]);
    assert_eq!(collect_expired(&harness, true).await, expected);
    assert_eq!(collect_expired(&harness.open_peer().await, false).await, expected);
    harness.merge("mutual-a", "fork", "fail").await.unwrap();
    assert_eq!(
        collect_expired(&harness, false).await,
        json!([["mutual-a", "mutual-b"], ["unmerged"]])
    );
    let list = harness.database.list_branches(Default::default()).await.unwrap();
    let names: Vec<_> = list.branches.iter().map(|branch| &branch.name).collect();
    assert_eq!(names, ["active", "fork", "main", "recreated", "unmerged"]);
}

#[tokio::test(start_paused = true)]
async fn collection_can_delete_the_expired_branch_that_holds_its_job() {
    let harness = Harness::create(1).await;
    create_expiring(&harness, "a", false).await;
    sleep(Duration::from_secs(101)).await;
    let request = parse(json!({"branch": "a", "all_branches": true}));
    assert_eq!(harness.database.collect_garbage(request).await.unwrap().deleted_branches, ["a"]);
}

#[tokio::test(start_paused = true)]
async fn details_have_the_creation_and_an_expiry_that_follows_the_latest_commit() {
    let harness = Harness::create(1).await;
    create_expiring(&harness, "a", false).await;
    sleep(Duration::from_secs(30)).await;
    harness.database.restore_version(parse(json!({"branch": "a", "version": 1}))).await.unwrap();
    let list = harness.database.list_branches(parse(json!({"details": true}))).await.unwrap();
    let [branch, main] = [0, 1].map(|index| to_json(&list.branches[index]));
    let parse_ms = |time: &serde_json::Value| {
        time.as_str().unwrap().parse::<jiff::Timestamp>().unwrap().as_millisecond()
    };
    let [created_ms, updated_ms, expiry_ms] = [
        &branch["details"]["created_at"],
        &branch["details"]["updated_at"],
        &branch["details"]["expires_at"],
    ]
    .map(parse_ms);
    assert!((29_000..32_000).contains(&(updated_ms - created_ms)), "{branch}");
    assert_eq!(expiry_ms - updated_ms, 100_000);
    assert_eq!(
        json!([
            branch["details"]["owner"],
            main["details"]["owner"],
            main["details"]["expires_at"]
        ]),
        json!(["agent", null, null])
    );
}

#[tokio::test(start_paused = true)]
async fn expiry_is_validated_and_part_of_the_payload() {
    let harness = Harness::create(1).await;
    let create = async |field: &str, value: serde_json::Value| {
        let request = json!({"branch": "a", "write_id": "w", field: value});
        harness.database.create_branch(parse(request)).await
    };
    for (field, value) in [
        ("idle_timeout_s", json!(0)),
        ("idle_timeout_s", json!(u64::MAX)),
        ("discard_unmerged", json!(true)),
    ] {
        assert_error(create(field, value).await, ErrorCode::InvalidRequest, field);
    }
    create("metadata", json!({"zograph:idle_timeout_s": "1"})).await.unwrap();
    assert_error(create("idle_timeout_s", json!(5)).await, ErrorCode::WriteIdReused, "");
    sleep(Duration::from_secs(10)).await;
    assert_eq!(collect_expired(&harness, false).await, json!([[], []]));
}

#[tokio::test(start_paused = true)]
async fn a_merge_through_a_fork_or_a_reused_name_counts() {
    let harness = Harness::create(1).await;
    for branch in ["staging", "release"] {
        harness.fork(branch, "main").await;
    }
    fork_and_commit(&harness, "forked", "main").await;
    harness.fork("follow-up", "forked").await;
    harness.merge("follow-up", "staging", "fail").await.unwrap();
    delete_if_merged(&harness, "forked").await.unwrap();
    fork_and_commit(&harness, "feature", "main").await;
    harness.merge("feature", "staging", "fail").await.unwrap();
    harness.merge("staging", "release", "fail").await.unwrap();
    harness.delete_branch("staging").await;
    harness.fork("staging", "main").await;
    delete_if_merged(&harness, "feature").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_forks_of_a_branch_are_examined_concurrently() {
    let harness = Harness::create_in(crate::delayed_store::create_delayed_store(1)).await;
    fork_and_commit(&harness, "parent", "main").await;
    for index in 0..100 {
        harness.fork(&format!("fork/{index}"), "parent").await;
    }
    let (peer, start) = (harness.open_peer().await, tokio::time::Instant::now());
    assert_unmerged(&peer, "parent").await;
    assert!(start.elapsed() < 100 * crate::delayed_store::READ_LATENCY, "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn collection_deletes_an_expired_fork_without_commits_of_its_own() {
    let harness = Harness::create(1).await;
    create_expiring(&harness, "parent", false).await;
    harness.commit("parent", json!([upsert_file("a", 1)])).await;
    let request = json!({"branch": "scratch", "source": "parent", "idle_timeout_s": 10});
    harness.database.create_branch(parse(request)).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    assert_eq!(collect_expired(&harness, false).await, json!([["scratch"], []]));
}

#[tokio::test(start_paused = true)]
async fn a_merge_into_an_own_fork_counts() {
    let harness = Harness::create(1).await;
    fork_and_commit(&harness, "feature", "main").await;
    harness.fork("follow-up", "feature").await;
    harness.merge("feature", "follow-up", "fail").await.unwrap();
    delete_if_merged(&harness, "feature").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_later_expiring_branch_of_the_same_name_does_not_count_as_the_origin_of_a_commit() {
    let harness = Harness::create(1).await;
    fork_and_commit(&harness, "agent", "main").await;
    create_expiring(&harness, "review", false).await;
    harness.merge("agent", "review", "fail").await.unwrap();
    harness.delete_branch("agent").await;
    sleep(Duration::from_secs(200)).await;
    let request = json!({"branch": "agent", "source": "review", "idle_timeout_s": 1000,
        "discard_unmerged": true});
    harness.database.create_branch(parse(request)).await.unwrap();
    assert_eq!(collect_expired(&harness, false).await, json!([[], ["review"]]));
    harness.delete_branch("agent").await;
    harness.fork("agent", "review").await;
    assert_eq!(collect_expired(&harness, false).await, json!([["review"], []]));
}

#[tokio::test(start_paused = true)]
async fn a_deletion_with_another_value_of_force_is_no_replay() {
    let harness = Harness::create(1).await;
    let delete = |branch, force| {
        let request = json!({"branch": branch, "force": force, "write_id": "deletion"});
        harness.database.delete_branch(parse(request))
    };
    fork_and_commit(&harness, "unmerged", "main").await;
    delete("unmerged", true).await.unwrap();
    assert!(delete("unmerged", true).await.unwrap().replayed);
    assert_error(delete("unmerged", false).await, ErrorCode::WriteIdReused, "`force`");
    harness.fork("merged", "main").await;
    delete("merged", false).await.unwrap();
    assert!(delete("merged", false).await.unwrap().replayed);
    assert_error(delete("merged", true).await, ErrorCode::WriteIdReused, "`force`");
}
