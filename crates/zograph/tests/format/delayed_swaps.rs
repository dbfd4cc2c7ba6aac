//! Swaps that are in flight while their database is restored or replaced.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use zograph::{Database, NodeOptions, PayloadEvaluator};

use crate::identity::{IDLE_DELAY, create_database, insert_row, scan_names, send_call};
use crate::process::SharedStore;
use crate::upgrade::read_directory;
use crate::workload::{Objects, open_database};

/// Restores a copy that has the head which the delayed swap replaces, and lacks the file of its commit.
async fn restore_beside_delayed_swap(uses_backup: bool) {
    let store = SharedStore::create(1, &Objects::new()).await;
    create_database(&store, "old").await;
    sleep(IDLE_DELAY).await;
    let mut slow_store = store.clone();
    slow_store.swap_lock = Arc::default();
    let options = NodeOptions { max_logged_commit_bytes: 512, ..NodeOptions::default() };
    let writer = open_database(&slow_store.connect(), Arc::new(PayloadEvaluator), options);
    for name in ["first", "second"] {
        insert_row(&writer, "main", name).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    let (copy, held_swaps) = (store.copy_objects(), slow_store.swap_lock.write().await);
    let restore = async {
        sleep(Duration::from_millis(400)).await;
        let is_new_file = |key: &String| key.ends_with(".parquet") && !copy.contains_key(key);
        assert!(store.copy_objects().keys().any(is_new_file));
        if uses_backup {
            store.replace_objects(&Objects::new()).await;
            let source = SharedStore::create(2, &copy).await.start_process();
            source.back_up(store.connect(), Default::default()).await.unwrap();
        } else {
            store.replace_objects(&copy).await;
        }
        drop(held_swaps);
    };
    let large_name = "x".repeat(1000);
    let _ = futures::join!(insert_row(&writer, "main", &large_name), restore);
    sleep(IDLE_DELAY).await;
    let names = scan_names(&store.start_process(), "main", json!(null)).await;
    assert!(names.is_ok(), "the restored branch is unreadable: {names:?}");
    assert!(names.unwrap().contains("second"));
}

/// The restored heads have another database ID, and so other ETags.
#[tokio::test(start_paused = true)]
async fn a_delayed_swap_changes_no_database_that_a_backup_has_restored() {
    restore_beside_delayed_swap(true).await;
}

/// A known issue: the restored head has the ETag that the swap requires.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the restored branch is unreadable")]
async fn a_delayed_swap_that_needs_a_deleted_file_leaves_the_restored_branch_readable() {
    restore_beside_delayed_swap(false).await;
}

/// A known issue: the keys of a copy whose first backup had format 2 lack its ID.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the backup has put a head into the new database")]
async fn a_delayed_swap_of_a_backup_spares_the_database_that_replaced_a_copy_of_format_2() {
    let source = SharedStore::create(1, &read_directory("format-2-branches/store")).await;
    Database::upgrade_store(source.connect()).await.unwrap();
    let copy = SharedStore::create(2, &read_directory("format-2-branches/backup")).await;
    let database = source.start_process();
    database.back_up(copy.connect(), Default::default()).await.unwrap();
    let create_fork =
        async |it: &Database| send_call(it, "create_branch", json!({"branch": "new"})).await;
    create_fork(&database).await.unwrap();
    let other = SharedStore::create(3, &Objects::new()).await;
    create_database(&other, "other").await;
    let held_swaps = copy.swap_lock.write().await;
    let replace_copy = async {
        sleep(Duration::from_secs(5)).await;
        copy.replace_objects(&other.copy_objects()).await;
        drop(held_swaps);
    };
    let _ = futures::join!(database.back_up(copy.connect(), Default::default()), replace_copy);
    let outcome = create_fork(&copy.start_process()).await;
    assert!(outcome.is_ok(), "the backup has put a head into the new database: {outcome:?}");
}
