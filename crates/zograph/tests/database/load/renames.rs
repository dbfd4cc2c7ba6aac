//! Loads beside schema changes that give no name to another table or column.

use std::time::Duration;

use serde_json::json;
use zograph::load::LoadOptions;
use zograph::query::QueryRequest;
use zograph::{Database, ErrorCode, NodeOptions};

use super::concurrency::start_load;
use super::fixture::{Cluster, create_request};
use crate::harness::{Harness, parse};

#[tokio::test(start_paused = true)]
async fn a_load_continues_if_a_rename_is_undone() {
    for renames in [
        ["ALTER TABLE Item RENAME score TO rank", "ALTER TABLE Item RENAME rank TO score"],
        ["ALTER TABLE Item RENAME TO Old", "ALTER TABLE Old RENAME TO Item"],
    ] {
        let harness = Harness { database: Cluster::new(1).open_database().await };
        let run_query = async |text| harness.database.query(QueryRequest::new(text)).await.unwrap();
        run_query("CREATE NODE TABLE Item(id INT64 PRIMARY KEY, score INT64)").await;
        let request = create_request(&[("Item", "id,score\n1,7\n")], LoadOptions::default());
        let load = start_load(&harness.database, request).await;
        for rename in renames {
            run_query(rename).await;
        }
        load.await.unwrap();
        assert_eq!(json!(run_query("MATCH (i:Item) RETURN i.score").await.rows), json!([[7]]));
    }
}

#[tokio::test(start_paused = true)]
async fn load_continues_if_a_restore_removes_a_column() {
    let mut results = Vec::new();
    for is_restore in [false, true] {
        let harness = Harness { database: Cluster::new(1).open_database().await };
        let database = &harness.database;
        let run_query = async |text| database.query(QueryRequest::new(text)).await.unwrap();
        run_query("CREATE NODE TABLE Item(id INT64 PRIMARY KEY, score INT64, size INT64)").await;
        let version = run_query("CREATE (:Item {id: 1, score: 1, size: 1})").await.version;
        run_query("ALTER TABLE Item ADD rank INT64").await;
        run_query("MATCH (i:Item) SET i.size = 2, i.rank = 2").await;
        let inputs = [("Item", "id,score,rank\n1,7,8\n2,7,8\n")];
        let load = start_load(database, create_request(&inputs, LoadOptions::default())).await;
        let removal_version = if is_restore {
            database.restore_version(parse(json!({"version": version}))).await.unwrap().version
        } else {
            let update =
                json!({"op": "update", "table": "Item", "key": {"id": 1}, "set": {"size": 1}});
            let drop = json!({"op": "drop_column", "table": "Item", "column": "rank"});
            harness.commit("main", json!([update, drop])).await
        };
        load.await.unwrap();
        let loaded = run_query("MATCH (i:Item) RETURN i.score, i.size ORDER BY i.id").await;
        assert_eq!(loaded.version, removal_version + 1);
        assert_eq!(json!(loaded.rows), json!([[7, 1], [7, null]]));
        // The loaded rows store values of the removed column.
        database.revert_commit(parse(json!({"version": removal_version}))).await.unwrap();
        results.push(json!(run_query("MATCH (i:Item) RETURN i.rank ORDER BY i.id").await.rows));
    }
    assert_eq!(results, [json!([[2], [null]]), json!([[2], [null]])]);
}

#[tokio::test(start_paused = true)]
async fn load_loses_no_value_of_a_column_that_restores_remove_and_bring_back() {
    let mut conflict_count = 0;
    for delay_ms in (0..600).step_by(20) {
        let cluster = Cluster::new(1);
        let database = &cluster.open_database().await;
        let run_query = async |text| database.query(QueryRequest::new(text)).await.unwrap();
        let restore_version = async |version: u64| {
            database.restore_version(parse(json!({"version": version}))).await.unwrap().version
        };
        run_query("CREATE NODE TABLE Item(id INT64 PRIMARY KEY, size INT64)").await;
        let old_version = run_query("CREATE (:Item {id: 1, size: 1})").await.version;
        run_query("ALTER TABLE Item ADD rank INT64").await;
        let new_version = run_query("MATCH (i:Item) SET i.size = 2").await.version;
        let (store, pause_switch) = cluster.connect();
        let loader = Database::from_store(store, NodeOptions::default()).await.unwrap();
        let request = create_request(&[("Item", "id,rank\n1,8\n")], LoadOptions::default());
        let load = start_load(&loader, request).await;
        restore_version(old_version).await;
        let restore_column = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            pause_switch.send_replace(true);
            let version = restore_version(new_version).await;
            pause_switch.send_replace(false);
            version
        };
        let (outcome, restored_version) = tokio::join!(biased; load, restore_column);
        let latest = run_query("MATCH (i:Item) RETURN i.size, i.rank").await;
        if let Err(error) = outcome {
            assert_eq!((error.code, latest.version), (ErrorCode::Conflict, restored_version));
            conflict_count += 1;
        } else if latest.version > restored_version {
            assert_eq!(json!(latest.rows), json!([[2, 8]]), "after {delay_ms} ms");
        }
    }
    assert!(conflict_count > 0, "no load caught up between the restores");
}

#[tokio::test(start_paused = true)]
async fn load_loses_no_value_of_a_dropped_column_that_two_restores_bring_back() {
    let mut conflict_count = 0;
    for delay_ms in (0..600).step_by(20) {
        let cluster = Cluster::new(1);
        let database = &cluster.open_database().await;
        let run_query = async |text| database.query(QueryRequest::new(text)).await.unwrap();
        let restore_version = async |version: u64| {
            database.restore_version(parse(json!({"version": version}))).await.unwrap().version
        };
        run_query("CREATE NODE TABLE Item(id INT64 PRIMARY KEY, size INT64)").await;
        let first_version = run_query("CREATE (:Item {id: 1, size: 1})").await.version;
        run_query("ALTER TABLE Item ADD rank INT64").await;
        let (store, pause_switch) = cluster.connect();
        let loader = Database::from_store(store, NodeOptions::default()).await.unwrap();
        let request = create_request(&[("Item", "id,rank\n1,8\n")], LoadOptions::default());
        let load = start_load(&loader, request).await;
        pause_switch.send_replace(true);
        let removal = json!({"version": restore_version(first_version).await});
        let version_without_column = run_query("MATCH (i:Item) SET i.size = 2").await.version;
        database.revert_commit(parse(removal)).await.unwrap();
        let version_with_column = run_query("ALTER TABLE Item DROP rank").await.version - 1;
        pause_switch.send_replace(false);
        let restore_column = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            pause_switch.send_replace(true);
            // The first restore erases the record of the drop.
            restore_version(version_without_column).await;
            let version = restore_version(version_with_column).await;
            pause_switch.send_replace(false);
            version
        };
        let (outcome, restored_version) = tokio::join!(biased; load, restore_column);
        let latest = run_query("MATCH (i:Item) RETURN i.size, i.rank").await;
        if let Err(error) = outcome {
            assert_eq!((error.code, latest.version), (ErrorCode::Conflict, restored_version));
            conflict_count += 1;
        } else if latest.version > restored_version {
            assert_eq!(json!(latest.rows), json!([[2, 8]]), "after {delay_ms} ms");
        }
    }
    assert!(conflict_count > 0, "no load caught up before the restores");
}
