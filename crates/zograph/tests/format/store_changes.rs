//! A committer goes on when the store refuses one object, or changes the ETag of its head.

use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::ErrorCode;

use crate::identity::{create_database, insert_row, send_call};
use crate::process::SharedStore;
use crate::workload::Objects;

#[tokio::test(start_paused = true)]
async fn a_commit_that_the_store_cannot_hold_does_not_block_later_ones() {
    let mut store = SharedStore::create(1, &Objects::new()).await;
    store.max_object_bytes = 8000;
    let database = create_database(&store, "old").await;
    let create_insertion = |_| {
        let name = format!("{:x}", store.draw_below(u64::MAX));
        json!({"op": "insert", "table": "Item", "row": {"name": name}})
    };
    let mutations = Vec::from_iter((0..2000).map(create_insertion));
    let commit = json!({"write_id": "large", "mutations": mutations});
    let error = send_call(&database, "commit", commit).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::OutcomeUnknown, "{error}");
    insert_row(&database, "main", "small").await.unwrap();
    let status = send_call(&database, "get_write_status", json!({"write_id": "large"})).await;
    assert_eq!(status.unwrap()["status"], "not_committed");
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_finds_no_space_is_refused_and_delays_later_ones_briefly() {
    let mut store = SharedStore::create(1, &Objects::new()).await;
    store.max_object_bytes = 8000;
    store.size_error = zograph_store::StoreError::out_of_space("no space");
    let database = create_database(&store, "old").await;
    let create_insertion = |_| {
        let name = format!("{:x}", store.draw_below(u64::MAX));
        json!({"op": "insert", "table": "Item", "row": {"name": name}})
    };
    let commit = json!({"mutations": Vec::from_iter((0..2000).map(create_insertion))});
    let start = Instant::now();
    let (large, small) = futures::join!(send_call(&database, "commit", commit), async {
        sleep(Duration::from_millis(40)).await;
        insert_row(&database, "main", "small").await
    });
    assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
    let error = large.unwrap_err();
    assert!(error.code == ErrorCode::Unavailable && error.message.contains("no space"), "{error}");
    small.unwrap();
    for reader in [database, store.start_process()] {
        let names = crate::identity::scan_names(&reader, "main", json!(null)).await.unwrap();
        assert_eq!(Vec::from_iter(names), ["old-a", "old-b", "small"]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_committer_follows_a_new_etag_of_its_unchanged_head() {
    let store = SharedStore::create(1, &Objects::new()).await;
    let database = create_database(&store, "old").await;
    for name in ["first", "second"] {
        insert_row(&database, "main", name).await.unwrap();
    }
    sleep(Duration::from_secs(1)).await;
    *store.etag_suffix.lock() = "-copied";
    let start = Instant::now();
    insert_row(&database, "main", "third").await.unwrap();
    assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
}
