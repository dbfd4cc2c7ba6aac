//! A process answers from the history in its own store, after a peer's endpoint has moved to a copy.

use std::time::Duration;

use serde_json::{Value as Json, from_value};
use tokio::time::sleep;
use zograph::{Database, ErrorCode, RoutedRead, TablesRequest};

use crate::identity::{IDLE_DELAY, create_database, insert_row, scan_names};
use crate::process::{SharedStore, format_head_key};
use crate::restores::connect_processes;
use crate::workload::Objects;

/// Returns the store of a sender, a committer on a copy that equals it after `pause`, and the sender.
async fn move_committer_to_copy(pause: Duration) -> (SharedStore, Database, Database) {
    let copy = SharedStore::create(1, &Objects::new()).await;
    let original = SharedStore::create(2, &Objects::new()).await;
    create_database(&copy, "old").await;
    sleep(IDLE_DELAY).await;
    let [committer, sender] = connect_processes(&copy, &original);
    committer.node().join_cluster(None).await;
    // The sender has seen the committer's first commit in its own store.
    for name in ["first", "second"] {
        insert_row(&committer, "main", name).await.unwrap();
        original.replace_objects(&copy.copy_objects()).await;
        assert!(scan_names(&sender, "main", Json::Null).await.unwrap().contains(name));
    }
    sleep(pause).await;
    original.replace_objects(&copy.copy_objects()).await;
    (original, committer, sender)
}

async fn check_commit_in_copy(pause: Duration, request_delay: Duration) {
    let (original, _committer, sender) = move_committer_to_copy(pause).await;
    *original.request_delay.lock() = request_delay;
    let outcome = insert_row(&sender, "main", "sent").await.map_err(|error| error.code);
    assert!(outcome.is_err(), "a commit in the copy is acknowledged");
    assert_eq!(outcome, Err(ErrorCode::OutcomeUnknown));
}

#[tokio::test(start_paused = true)]
async fn a_commit_in_a_copy_is_not_acknowledged_whatever_the_latency_of_the_store() {
    for delay_ms in [0, 1500, 60_000] {
        check_commit_in_copy(Duration::from_secs(1), Duration::from_millis(delay_ms)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_commit_in_a_copy_that_follows_a_busy_head_is_not_acknowledged() {
    check_commit_in_copy(Duration::ZERO, Duration::ZERO).await;
}

/// The original has applied another swap of the committer's round, without the commit.
#[tokio::test(start_paused = true)]
async fn a_commit_in_a_copy_is_not_acknowledged_if_the_original_has_a_head_with_its_sequence() {
    let (original, committer, sender) = move_committer_to_copy(Duration::ZERO).await;
    let stored = committer.node().get_branch("main").unwrap().read_head().await.unwrap().unwrap();
    let (mut head, mut objects) = (stored.head.clone(), original.copy_objects());
    head.sequence += 1;
    objects.insert(format_head_key("main"), head.encode());
    original.replace_objects(&objects).await;
    let error = insert_row(&sender, "main", "sent").await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    assert!(error.message.contains("lacks position"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn a_read_has_a_commit_that_the_store_of_its_replica_or_committer_lacks() {
    for is_forwarded in [true, false] {
        let (original, _committer, sender) = move_committer_to_copy(Duration::ZERO).await;
        let receipt = insert_row(&original.start_process(), "main", "later").await.unwrap();
        let request = TablesRequest::default();
        let response = match is_forwarded {
            true => request.route_read(&sender).await,
            false => sender.list_tables(request).await,
        };
        let expected_version: u64 = from_value(receipt["version"].clone()).unwrap();
        let version = response.map(|response| response.version).map_err(|error| error.code);
        let is_valid = [Ok(expected_version), Err(ErrorCode::Damaged)].contains(&version);
        assert!(
            is_valid,
            "{version:?} after version {expected_version}; forwarded: {is_forwarded}"
        );
    }
}

/// A known issue: a sender checks only the answers of a replica whose head has stopped.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the read lacks an acknowledged commit")]
async fn a_replica_on_a_copy_that_follows_a_busy_head_gives_no_stale_read() {
    let (original, replica, sender) = move_committer_to_copy(Duration::ZERO).await;
    insert_row(&original.start_process(), "main", "original-1").await.unwrap();
    let receipt = insert_row(&original.start_process(), "main", "original-2").await.unwrap();
    // The copy advances, and stays one version behind.
    insert_row(&replica, "main", "copy-1").await.unwrap();
    let response = TablesRequest::default().route_read(&sender).await;
    let is_stale = response.is_ok_and(|it| Some(it.version) < receipt["version"].as_u64());
    assert!(!is_stale, "the read lacks an acknowledged commit");
}
