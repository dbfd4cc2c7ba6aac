//! Commit times and the expiry of idle branches, while the store or a lease delays a commit.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value as Json, json};
use tokio::time::{sleep, timeout};
use zograph::{Database, ErrorCode, NodeOptions, PayloadEvaluator};
use zograph_commit::JobRequest;
use zograph_store::SwapOutcome;

use crate::identity::{IDLE_DELAY, create_database, insert_row, send_call};
use crate::process::SharedStore;
use crate::restores::connect_processes;
use crate::workload::{Objects, open_database};

const IDLE_TIMEOUT: Duration = Duration::from_secs(20);

/// Returns a process that is the quiet committer of the expiring branch `agent`.
async fn create_expiring_branch() -> (SharedStore, Database) {
    let mut store = SharedStore::create(1, &Objects::new()).await;
    store.reports_time = true;
    create_database(&store, "old").await;
    sleep(IDLE_DELAY).await;
    let options = NodeOptions { address: Some("server".into()), ..NodeOptions::default() };
    let database = open_database(&store.connect(), Arc::new(PayloadEvaluator), options);
    let request = json!({"branch": "agent", "idle_timeout_s": IDLE_TIMEOUT.as_secs(),
        "discard_unmerged": true});
    send_call(&database, "create_branch", request).await.unwrap();
    (store, database)
}

async fn collect_expired_branches(store: &SharedStore) -> Json {
    let request = json!({"all_branches": true});
    let job = send_call(&store.start_process(), "collect_garbage", request).await.unwrap();
    job.get("result").unwrap_or(&job).get("deleted_branches").cloned().unwrap_or(json!([]))
}

#[tokio::test(start_paused = true)]
async fn a_commit_on_an_idle_fork_waits_for_the_time_of_a_slow_store() {
    let (store, database) = create_expiring_branch().await;
    sleep(Duration::from_secs(30)).await;
    let start_ms = database.store().runtime().read_wall_clock_ms();
    *store.request_delay.lock() = Duration::from_millis(1200);
    insert_row(&database, "agent", "late").await.unwrap();
    let stored = database.node().get_branch("agent").unwrap().read_head().await.unwrap().unwrap();
    let lag_ms = start_ms.saturating_sub(stored.head.state.time_ms);
    assert!(lag_ms <= 1000, "the commit's time is {lag_ms} ms before its request");
}

#[tokio::test(start_paused = true)]
async fn a_commit_on_main_gets_no_time_from_before_an_outage_of_the_store() {
    let (store, database) = create_expiring_branch().await;
    insert_row(&database, "main", "early").await.unwrap();
    *store.request_delay.lock() = Duration::from_secs(3600);
    sleep(Duration::from_millis(2800)).await;
    let start_ms = database.store().runtime().read_wall_clock_ms();
    let end_outage = async {
        sleep(Duration::from_millis(100)).await;
        *store.request_delay.lock() = Duration::ZERO;
    };
    futures::join!(insert_row(&database, "main", "late"), end_outage).0.unwrap();
    let stored = database.node().get_branch("main").unwrap().read_head().await.unwrap().unwrap();
    let lag_ms = start_ms.saturating_sub(stored.head.state.time_ms);
    assert!(lag_ms <= 1000, "the commit's time is {lag_ms} ms before its request");
}

#[tokio::test(start_paused = true)]
async fn the_idle_timeout_of_a_branch_starts_at_the_publication_of_its_last_commit() {
    for has_later_swap in [false, true] {
        let (store, database) = create_expiring_branch().await;
        let held_swaps = store.swap_lock.write().await;
        let release_swaps = async {
            sleep(Duration::from_secs(16)).await;
            drop(held_swaps);
        };
        futures::join!(insert_row(&database, "agent", "late"), release_swaps).0.unwrap();
        sleep(Duration::from_secs(7)).await;
        if has_later_swap {
            send_call(&database, "create_pin", json!({"branch": "agent"})).await.unwrap();
        }
        assert_eq!(collect_expired_branches(&store).await, json!([]));
        // Without a recorded time, the takeover by the collection bounds that of the publication.
        sleep(Duration::from_secs(if has_later_swap { 14 } else { 21 })).await;
        assert_eq!(collect_expired_branches(&store).await, json!(["agent"]));
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_job_frees_its_write_id_after_a_backward_step_of_the_clock() {
    let store = SharedStore::create(1, &Objects::new()).await;
    // The clock of a store starts at its creation, so that of the second is an hour behind.
    let database = create_database(&store, "old").await;
    sleep(Duration::from_secs(3600)).await;
    let request = JobRequest { write_id: Some("w".into()), ..JobRequest::new("update") };
    drop(database.node().get_branch("main").unwrap().open_job(request).await.unwrap());
    sleep(Duration::from_secs(4)).await;
    let corrected_store = SharedStore::create(2, &store.copy_objects()).await;
    sleep(Duration::from_secs(15)).await;
    let request = json!({"write_id": "w"});
    let status = send_call(&corrected_store.start_process(), "get_write_status", request).await;
    let is_held = status.as_ref().is_err_and(|error| error.code == ErrorCode::WriteInProgress);
    assert!(!is_held, "the dead job holds its write ID");
    assert_eq!(status.unwrap()["status"], "not_committed");
}

#[tokio::test(start_paused = true)]
async fn a_commit_gets_no_time_from_a_late_response() {
    let (store, database) = create_expiring_branch().await;
    let branch = database.node().get_branch("agent").unwrap();
    sleep(Duration::from_secs(10)).await;
    *store.response_delay.lock() = Duration::from_secs(7);
    database.store().get(branch.name().head_key()).await.unwrap();
    *store.response_delay.lock() = Duration::ZERO;
    let start_ms = database.store().runtime().read_wall_clock_ms();
    insert_row(&database, "agent", "late").await.unwrap();
    let time_ms = branch.read_head().await.unwrap().unwrap().head.state.time_ms;
    let lag_ms = start_ms.saturating_sub(time_ms);
    assert!(lag_ms <= 1000, "the commit's time is {lag_ms} ms before its request");
}

#[tokio::test(start_paused = true)]
async fn a_commit_time_lags_by_at_most_a_second_and_a_round_trip_after_any_pause() {
    /// The resolution of `Date`, and the longest request of `SharedStore`.
    const MAX_LAG_MS: u64 = 1000 + 21;
    let (_store, database) = create_expiring_branch().await;
    let branch = database.node().get_branch("agent").unwrap();
    for pause_ms in (0..3000).step_by(70) {
        sleep(Duration::from_millis(pause_ms)).await;
        let start_ms = database.store().runtime().read_wall_clock_ms();
        insert_row(&database, "agent", &pause_ms.to_string()).await.unwrap();
        let time_ms = branch.read_head().await.unwrap().unwrap().head.state.time_ms;
        let lag_ms = start_ms.saturating_sub(time_ms);
        assert!(lag_ms <= MAX_LAG_MS, "the lag is {lag_ms} ms after a pause of {pause_ms} ms");
    }
}

/// Holds the swap of a commit for `delay_ms`. After 2 s, the process at `reader_index` finds the version at
/// a time after that commit's: the committer, one that can call it, or one that cannot.
async fn find_version_beside_delayed_commit(
    reader_index: usize,
    delay_ms: u64,
) -> Option<ErrorCode> {
    let (store, _) = create_expiring_branch().await;
    sleep(IDLE_DELAY).await;
    let [committer, peer] = connect_processes(&store, &store);
    for name in ["first", "second"] {
        insert_row(&committer, "main", name).await.unwrap();
    }
    let reader = [committer.clone(), peer, store.start_process()][reader_index].clone();
    let branch = reader.node().get_branch("main").unwrap();
    let time_ms = committer.store().runtime().read_wall_clock_ms() + 500;
    branch.read_head().await.unwrap();
    let held_swaps = store.swap_lock.write().await;
    let release_swaps = async {
        sleep(Duration::from_millis(delay_ms)).await;
        drop(held_swaps);
    };
    let read = async {
        sleep(Duration::from_secs(2)).await;
        branch.find_version_at(time_ms).await
    };
    let (receipt, version, ()) =
        futures::join!(insert_row(&committer, "main", "late"), read, release_swaps);
    let later_version = branch.find_version_at(time_ms).await.unwrap();
    assert_eq!(receipt.unwrap()["version"], later_version);
    let check_version = |version| assert_eq!(version, later_version, "the version has changed");
    version.map(check_version).err().map(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn the_version_at_a_past_time_does_not_change_when_a_delayed_commit_is_published() {
    for reader_index in [0, 1] {
        assert_eq!(find_version_beside_delayed_commit(reader_index, 2500).await, None);
        let error_code = find_version_beside_delayed_commit(reader_index, 6000).await;
        assert_eq!(error_code, Some(ErrorCode::Unavailable));
    }
}

#[tokio::test(start_paused = true)]
async fn the_version_at_a_past_time_does_not_change_without_a_route_to_the_committer() {
    assert_eq!(find_version_beside_delayed_commit(2, 2500).await, None);
    assert_eq!(find_version_beside_delayed_commit(2, 9000).await, Some(ErrorCode::Unavailable));
}

#[tokio::test(start_paused = true)]
async fn the_version_at_a_past_time_does_not_change_after_its_committer_has_stopped() {
    // A takeover publishes the intent after the first delay, and only a late swap after the second.
    for (delay_s, added_version_count) in [(3, 1), (600, 0)] {
        let (store, _) = create_expiring_branch().await;
        sleep(IDLE_DELAY).await;
        // It claims the role and stores the intent, and its swap is never applied.
        let connection = store.connect_until_write(2);
        let stopped = open_database(&connection, Arc::new(PayloadEvaluator), <_>::default());
        timeout(Duration::from_secs(1), insert_row(&stopped, "main", "late")).await.unwrap_err();
        let time_ms = connection.runtime().read_wall_clock_ms();
        sleep(Duration::from_secs(delay_s)).await;
        let reader = store.start_process();
        let branch = reader.node().get_branch("main").unwrap();
        let old = branch.read_head().await.unwrap().unwrap();
        let version = branch.find_version_at(time_ms).await.unwrap();
        assert_eq!(version, old.head.state.version + added_version_count);
        let late_swap =
            store.connect().swap("heads/main", old.bytes.clone(), Some(&old.etag)).await;
        assert!(matches!(late_swap, SwapOutcome::Rejected), "the late swap can still be applied");
        insert_row(&reader, "main", "next").await.unwrap();
        assert_eq!(branch.find_version_at(time_ms).await, Ok(version), "the version has changed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_recent_time_writes_only_if_it_cannot_ask_the_committer() {
    let (store, _) = create_expiring_branch().await;
    sleep(IDLE_DELAY).await;
    let [committer, peer] = connect_processes(&store, &store);
    let version = insert_row(&committer, "main", "first").await.unwrap()["version"].as_u64();
    let time_ms = committer.store().runtime().read_wall_clock_ms() + 500;
    let find_version = async |reader: &Database| {
        let objects = store.copy_objects();
        let result = reader.node().get_branch("main").unwrap().find_version_at(time_ms).await;
        assert_eq!(result.ok(), version);
        let is_unchanged = |key: &str| store.copy_objects()[key] == objects[key];
        is_unchanged("heads/main")
    };
    sleep(Duration::from_secs(2)).await;
    assert!(find_version(&peer).await, "a peer of the committer has written");
    find_version(&store.start_process()).await;
    sleep(IDLE_DELAY).await;
    assert!(find_version(&store.start_process()).await, "a branch without a committer was written");
}

#[tokio::test(start_paused = true)]
async fn a_read_at_a_recent_time_needs_no_swap() {
    let (store, database) = create_expiring_branch().await;
    let time_ms = database.store().runtime().read_wall_clock_ms() + 2000;
    let _held_swaps = store.swap_lock.write().await;
    sleep(Duration::from_secs(4)).await;
    let (branch, objects) = (database.node().get_branch("agent").unwrap(), store.copy_objects());
    assert_eq!(branch.find_version_at(time_ms).await, Ok(1));
    assert_eq!(store.copy_objects(), objects);
}
