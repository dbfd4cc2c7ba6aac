//! The head of the branch `work` alone is restored, and gives the lost versions to other commits.

use bytes::Bytes;
use serde_json::json;
use tokio::time::sleep;
use zograph::{Database, ErrorCode, Result};

use crate::identity::{IDLE_DELAY, create_database, insert_row, send_call};
use crate::process::{SharedStore, format_head_key};
use crate::workload::Objects;

async fn create_branch(database: &Database, branch: &str, source: &str) {
    send_call(database, "create_branch", json!({"branch": branch, "source": source}))
        .await
        .unwrap();
}

async fn merge_branch(database: &Database, source: &str, branch: &str) -> Result<()> {
    send_call(database, "merge_branch", json!({"source": source, "branch": branch})).await.map(drop)
}

async fn create_work_branch() -> (SharedStore, Database) {
    let store = SharedStore::create(1, &Objects::new()).await;
    let database = create_database(&store, "old").await;
    create_branch(&database, "work", "main").await;
    (store, database)
}

async fn copy_head(store: &SharedStore) -> Bytes {
    sleep(IDLE_DELAY).await;
    store.copy_objects()[&format_head_key("work")].clone()
}

async fn restore_head(store: &SharedStore, head: Bytes) -> Database {
    sleep(IDLE_DELAY).await;
    let mut objects = store.copy_objects();
    objects.insert(format_head_key("work"), head);
    store.replace_objects(&objects).await;
    store.start_process()
}

async fn assert_review_is_unmerged(database: &Database) {
    let request = json!({"branch": "review", "force": false});
    let outcome = send_call(database, "delete_branch", request).await;
    assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::Conflict));
}

#[tokio::test(start_paused = true)]
async fn a_commit_of_an_earlier_incarnation_does_not_stand_for_the_lost_origin_of_a_fork() {
    let (store, old) = create_work_branch().await;
    insert_row(&old, "work", "merged").await.unwrap();
    merge_branch(&old, "work", "main").await.unwrap();
    let head = copy_head(&store).await;
    send_call(&old, "delete_branch", json!({"branch": "work"})).await.unwrap();
    create_branch(&old, "work", "main").await;
    insert_row(&old, "work", "lost").await.unwrap();
    create_branch(&old, "review", "work").await;
    insert_row(&old, "review", "own").await.unwrap();
    let new = restore_head(&store, head).await;
    for name in ["third", "fourth", "fifth"] {
        insert_row(&new, "work", name).await.unwrap();
    }
    let outcome = merge_branch(&new, "review", "main").await;
    assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::Damaged));
}

#[tokio::test(start_paused = true)]
async fn a_branch_with_a_lost_commit_is_unmerged_if_a_merge_has_taken_its_version() {
    for is_fork in [true, false] {
        let (store, old) = create_work_branch().await;
        let head = copy_head(&store).await;
        insert_row(&old, "work", "lost").await.unwrap();
        create_branch(&old, "review", if is_fork { "work" } else { "main" }).await;
        if !is_fork {
            merge_branch(&old, "work", "review").await.unwrap();
        }
        let new = restore_head(&store, head).await;
        insert_row(&new, "main", "later").await.unwrap();
        merge_branch(&new, "main", "work").await.unwrap();
        assert_review_is_unmerged(&new).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_branch_is_unmerged_if_a_commit_with_fewer_ancestors_has_replaced_a_base() {
    let (store, old) = create_work_branch().await;
    create_branch(&old, "review", "main").await;
    let head = copy_head(&store).await;
    merge_branch(&old, "work", "main").await.unwrap();
    insert_row(&old, "work", "lost").await.unwrap();
    for [source, branch] in [["review", "work"], ["main", "review"], ["work", "main"]] {
        merge_branch(&old, source, branch).await.unwrap();
    }
    insert_row(&old, "review", "own").await.unwrap();
    merge_branch(&old, "work", "review").await.unwrap();
    let new = restore_head(&store, head).await;
    for name in ["second", "third"] {
        insert_row(&new, "work", name).await.unwrap();
    }
    assert_review_is_unmerged(&new).await;
}

#[tokio::test(start_paused = true)]
async fn a_lost_object_of_a_merge_base_does_not_count_as_a_restore() {
    let (store, old) = create_work_branch().await;
    for branch in ["review", "first", "second"] {
        create_branch(&old, branch, "main").await;
    }
    for (branch, name) in [("first", "a"), ("second", "b"), ("second", "c"), ("work", "d")] {
        insert_row(&old, branch, name).await.unwrap();
    }
    for branch in ["main", "work"] {
        for source in ["first", "second"] {
            merge_branch(&old, source, branch).await.unwrap();
        }
    }
    merge_branch(&old, "work", "review").await.unwrap();
    let prefix = zograph_commit::BranchName::new("first").unwrap().format_intent_prefix();
    let earlier_objects = store.copy_objects();
    // The latest state of `first` then needs no intent of the base.
    insert_row(&old, "first", "later").await.unwrap();
    send_call(&old, "compact_tables", json!({"branch": "first"})).await.unwrap();
    sleep(IDLE_DELAY).await;
    let mut objects = store.copy_objects();
    objects.retain(|key, _| !key.starts_with(&prefix) || !earlier_objects.contains_key(key));
    store.replace_objects(&objects).await;
    let request = json!({"branch": "work", "force": false});
    let error = send_call(&store.start_process(), "delete_branch", request).await.unwrap_err();
    assert!(error.code == ErrorCode::Damaged && error.message.contains(&prefix), "{error}");
}
