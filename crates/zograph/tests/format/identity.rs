//! A process never mixes two databases or two histories, and a lost head is never an empty branch.

use std::collections::BTreeSet;
use std::time::Duration;

use serde_json::{Value as Json, from_value, json};
use tokio::time::{sleep, timeout};
use zograph::{Database, ErrorCode, Result};

use crate::calls::Call;
use crate::process::{SharedStore, format_head_key};
use crate::workload::Objects;

/// After this time without a request, a committer has ended its epoch.
pub(crate) const IDLE_DELAY: Duration = Duration::from_secs(5);

pub(crate) async fn send_call(database: &Database, method: &str, request: Json) -> Result<Json> {
    Call::new(method, request).send(database).await
}

pub(crate) async fn insert_row(database: &Database, branch: &str, name: &str) -> Result<Json> {
    let insertion = json!({"op": "insert", "table": "Item", "row": {"name": name}});
    send_call(database, "commit", json!({"branch": branch, "mutations": [insertion]})).await
}

/// Reads through the response cache, which holds a page from its second request on.
pub(crate) async fn scan_names(
    database: &Database,
    branch: &str,
    version: Json,
) -> Result<BTreeSet<String>> {
    let scan = json!({"branch": branch, "version": version,
        "requests": [{"op": "scan", "table": "Item", "limit": 1000}]});
    let mut response = Json::Null;
    for _ in 0..2 {
        let body = database.read_json(from_value(scan.clone()).unwrap()).await?;
        response = serde_json::from_slice(&body).unwrap();
    }
    let rows = response["results"][0]["rows"].as_array().unwrap();
    Ok(rows.iter().map(|row| row["name"].as_str().unwrap().to_owned()).collect())
}

/// Creates `main` and `fork` with the rows `PREFIX-a` and `PREFIX-b`. `main` has version 4.
pub(crate) async fn create_database(store: &SharedStore, prefix: &str) -> Database {
    let database = store.start_process();
    database.create_main().await.unwrap();
    let statement = json!({"query": "CREATE NODE TABLE Item(name STRING PRIMARY KEY)"});
    send_call(&database, "query", statement).await.unwrap();
    for suffix in ["a", "b"] {
        insert_row(&database, "main", &format!("{prefix}-{suffix}")).await.unwrap();
    }
    send_call(&database, "compact_tables", json!({})).await.unwrap();
    send_call(&database, "create_branch", json!({"branch": "fork"})).await.unwrap();
    database
}

pub(crate) fn assert_damaged<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let error = result.unwrap_err();
    assert!(error.code == ErrorCode::Damaged && error.message.contains(expected_text), "{error:?}");
}

/// Requires that every kind of call on `branch` fails, and changes no object.
async fn assert_stopped(store: &SharedStore, database: &Database, branch: &str) {
    let (objects, key) = (store.copy_objects(), format_head_key(branch));
    assert_damaged(scan_names(database, branch, Json::Null).await, &key);
    assert_damaged(scan_names(database, branch, json!(1)).await, &key);
    assert_damaged(insert_row(database, branch, "refused").await, &key);
    for method in ["list_tables", "get_log", "compact_tables", "collect_garbage", "get_changes"] {
        assert_damaged(send_call(database, method, json!({"branch": branch})).await, "heads/");
    }
    let status = json!({"branch": branch, "write_id": "unknown"});
    assert_damaged(send_call(database, "get_write_status", status).await, &key);
    assert!(store.copy_objects() == objects, "the process has changed the store");
}

/// The old process follows `main`. The database is then re-created or restored, and another process
/// takes it to an earlier, the same or a later sequence, in few or many epochs.
#[tokio::test(start_paused = true)]
async fn a_process_serves_the_stores_history_or_nothing() {
    for seed in 0..60 {
        let store = SharedStore::create(seed, &Objects::new()).await;
        let old = create_database(&store, "old").await;
        let insert_rows = async |database: &Database, prefix: &str, row_count, idle_period| {
            for index in 0..row_count {
                insert_row(database, "main", &format!("{prefix}-{index}")).await.unwrap();
                if store.draw_below(idle_period) == 0 {
                    sleep(IDLE_DELAY).await;
                }
            }
        };
        insert_rows(&old, "kept", store.draw_below(4), 2).await;
        let (copy, lost_count) = (store.copy_objects(), 1 + store.draw_below(6));
        insert_rows(&old, "lost", lost_count, 2).await;
        let lost_version =
            send_call(&old, "list_tables", json!({})).await.unwrap()["version"].clone();
        scan_names(&old, "main", lost_version.clone()).await.unwrap();
        sleep(IDLE_DELAY).await;

        let is_recreated = seed % 3 == 0;
        store.replace_objects(&if is_recreated { Objects::new() } else { copy }).await;
        let new = match is_recreated {
            true => create_database(&store, "new").await,
            false => store.start_process(),
        };
        let has_many_epochs = seed % 4 == 0;
        match has_many_epochs {
            true => insert_rows(&new, "next", 50, 1).await,
            false => insert_rows(&new, "next", store.draw_below(lost_count * 3), 2).await,
        }
        sleep(IDLE_DELAY).await;

        let expected = scan_names(&new, "main", Json::Null).await.unwrap();
        assert_stopped(&store, &old, "main").await;
        assert_damaged(scan_names(&old, "main", lost_version).await, "restart the process");
        let cold = store.start_process();
        assert_eq!(scan_names(&cold, "main", Json::Null).await.unwrap(), expected, "seed {seed}");
        let report = send_call(&cold, "verify", json!({"all_branches": true})).await.unwrap();
        assert_eq!(report["problems"], json!([]), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_committer_stops_at_its_first_swap_after_a_restore_or_a_deletion() {
    for is_restored in [true, false] {
        let store = SharedStore::create(1, &Objects::new()).await;
        let old = create_database(&store, "old").await;
        let copy = if is_restored { store.copy_objects() } else { Objects::new() };
        insert_row(&old, "main", "lost").await.unwrap();
        // A copy of that swap that is still in flight would apply to the restored head.
        sleep(Duration::from_millis(100)).await;
        store.replace_objects(&copy).await;
        let start = tokio::time::Instant::now();
        let error = insert_row(&old, "main", "undecided").await.unwrap_err();
        assert!(error.code == ErrorCode::OutcomeUnknown && error.message.contains("heads/main"));
        assert!(start.elapsed() < Duration::from_secs(1));
        assert_eq!(store.copy_objects().get("heads/main"), copy.get("heads/main"));
        sleep(IDLE_DELAY).await;
        assert_stopped(&store, &old, "main").await;
        if !is_restored {
            // The intent that the committer has left does not prevent a new database.
            create_database(&store, "new").await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_creates_no_branch_in_another_database_or_an_emptied_store() {
    for is_recreated in [true, false] {
        let store = SharedStore::create(1, &Objects::new()).await;
        let old = create_database(&store, "old").await;
        sleep(IDLE_DELAY).await;
        store.replace_objects(&Objects::new()).await;
        if is_recreated {
            create_database(&store, "new").await.close().await;
        }
        let objects = store.copy_objects();
        let status = json!({"branch": "unused", "write_id": "a"});
        assert_damaged(send_call(&old, "get_write_status", status).await, "heads/main");
        assert_damaged(send_call(&old, "create_branch", json!({"branch": "b"})).await, "heads/");
        assert_damaged(send_call(&old, "list_branches", json!({})).await, "heads/");
        assert_damaged(old.create_main().await, "heads/main");
        assert_damaged(scan_names(&old, "fork", Json::Null).await, "heads/");
        assert!(store.copy_objects() == objects);
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_that_reads_only_cached_versions_notices_a_new_database() {
    let store = SharedStore::create(1, &Objects::new()).await;
    let old = create_database(&store, "old").await;
    sleep(IDLE_DELAY).await;
    scan_names(&old, "main", json!(4)).await.unwrap();
    store.replace_objects(&Objects::new()).await;
    create_database(&store, "new").await;
    for _ in 0..11 {
        let _ = scan_names(&old, "main", json!(4)).await;
        sleep(Duration::from_secs(1)).await;
    }
    assert_damaged(scan_names(&old, "main", json!(4)).await, "belongs to database");
}

#[tokio::test(start_paused = true)]
async fn a_fork_does_not_replace_a_lost_head() {
    let store = SharedStore::create(1, &Objects::new()).await;
    create_database(&store, "old").await;
    sleep(IDLE_DELAY).await;
    let mut objects = store.copy_objects();
    objects.remove("branch-heads/6/fork");
    store.replace_objects(&objects).await;
    let cold = store.start_process();
    assert!(cold.has_main().await.unwrap());
    assert_damaged(
        send_call(&cold, "create_branch", json!({"branch": "fork"})).await,
        "branch-heads/6/fork",
    );
    assert!(!store.copy_objects().contains_key("branch-heads/6/fork"));
}

#[tokio::test(start_paused = true)]
async fn a_lost_head_is_damage_for_every_process_until_it_is_put_back() {
    for (lost, other) in [("main", "fork"), ("fork", "main")] {
        let store = SharedStore::create(1, &Objects::new()).await;
        let warm = create_database(&store, "old").await;
        send_call(&warm, "compact_tables", json!({"branch": "fork"})).await.unwrap();
        warm.set_retention(from_value(json!({"retention_s": 0})).unwrap()).await.unwrap();
        sleep(IDLE_DELAY).await;
        let (objects, key) = (store.copy_objects(), format_head_key(lost));
        let mut damaged = objects.clone();
        damaged.remove(&key);
        store.replace_objects(&damaged).await;

        let cold = store.start_process();
        send_call(&cold, "list_tables", json!({"branch": other})).await.unwrap();
        for database in [&warm, &cold] {
            assert_stopped(&store, database, lost).await;
            for all_branches in [true, false] {
                let request = json!({"branch": other, "all_branches": all_branches});
                assert_damaged(send_call(database, "collect_garbage", request).await, &key);
            }
            assert_damaged(send_call(database, "list_branches", json!({})).await, &key);
            assert_eq!(scan_names(database, other, Json::Null).await.unwrap().len(), 2);
        }
        assert!(store.copy_objects() == damaged);
        let fork = json!({"branch": lost, "source": other});
        assert_damaged(send_call(&cold, "create_branch", fork).await, &key);
        assert!(!store.copy_objects().contains_key(&key));

        damaged = store.copy_objects();
        damaged.insert(key.clone(), objects[&key].clone());
        store.replace_objects(&damaged).await;
        assert_eq!(scan_names(&cold, lost, Json::Null).await.unwrap().len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn a_fork_that_is_killed_at_any_write_is_no_loss_and_has_a_marker_once_it_exists() {
    for seed in 0..40 {
        let store = SharedStore::create(seed, &Objects::new()).await;
        create_database(&store, "old").await.close().await;
        let killed = Database::new(store.connect_until_write(seed as i64 % 10), Default::default());
        let fork = json!({"branch": "late", "write_id": "fork"});
        let _ = timeout(IDLE_DELAY, send_call(&killed, "create_branch", fork.clone())).await;
        let database = store.start_process();
        if send_call(&database, "list_tables", json!({"branch": "late"})).await.is_err() {
            send_call(&database, "create_branch", fork).await.unwrap();
        }
        assert!(store.copy_objects().contains_key("branch-markers/9/late"), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_running_collector_deletes_nothing_of_a_new_database() {
    let new_store = SharedStore::create(1, &Objects::new()).await;
    create_database(&new_store, "new").await.close().await;
    let (store, expected) =
        (SharedStore::create(2, &Objects::new()).await, new_store.copy_objects());
    let old = create_database(&store, "old").await;
    old.set_retention(from_value(json!({"retention_s": 0})).unwrap()).await.unwrap();
    // The bounds pass the sequence of every file of the new database.
    for index in 0..40 {
        insert_row(&old, "main", &index.to_string()).await.unwrap();
    }
    sleep(IDLE_DELAY).await;
    *store.pending_replacement.lock() = Some(expected.clone());
    send_call(&old, "collect_garbage", json!({})).await.unwrap_err();
    let actual = store.copy_objects();
    assert!(expected.iter().all(|(key, content)| actual.get(key) == Some(content)));
}

#[tokio::test(start_paused = true)]
async fn a_head_of_another_database_stops_only_its_branch() {
    let (store, other_store) = (
        SharedStore::create(1, &Objects::new()).await,
        SharedStore::create(2, &Objects::new()).await,
    );
    create_database(&store, "old").await.close().await;
    create_database(&other_store, "new").await.close().await;
    let mut objects = store.copy_objects();
    objects.insert(
        "branch-heads/6/fork".to_owned(),
        other_store.copy_objects()["branch-heads/6/fork"].clone(),
    );
    store.replace_objects(&objects).await;
    let database = store.start_process();
    database.create_main().await.unwrap();
    assert_stopped(&store, &database, "fork").await;
    insert_row(&database, "main", "accepted").await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cursor_of_another_database_is_refused() {
    let mut databases = Vec::new();
    for seed in 0..2 {
        databases
            .push(create_database(&SharedStore::create(seed, &Objects::new()).await, "a").await);
    }
    let scan = json!({"requests": [{"op": "scan", "table": "Item", "limit": 1}]});
    for (method, mut request, pointer) in [
        ("read", scan, "/requests/0"),
        ("get_log", json!({"limit": 1}), ""),
        ("get_diff", json!({"from_version": 2, "limit": 1}), ""),
        ("get_changes", json!({"limit": 1}), ""),
        ("list_branches", json!({"limit": 1}), ""),
    ] {
        let response = send_call(&databases[0], method, request.clone()).await.unwrap();
        let page = response.pointer(&pointer.replace("requests", "results")).unwrap();
        request.pointer_mut(pointer).unwrap()["cursor"] = page["next_cursor"].clone();
        send_call(&databases[0], method, request.clone()).await.unwrap();
        let error = send_call(&databases[1], method, request).await.unwrap_err();
        assert!(error.message.contains("another database"), "{method}: {error}");
    }
}
