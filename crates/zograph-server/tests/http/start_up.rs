//! The store requests of a start-up, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::{CommitRequest, ReadRequest};
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::backend::{DelayedBackend, GET_LATENCY, PUT_LATENCY};
use crate::support::build_file_table;

async fn open_service(backend: &Arc<DelayedBackend>, seed: u64) -> zograph::Result<Service> {
    let store = Store::new(backend.clone(), Runtime::seeded(seed));
    Service::open(store, ServiceOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn state_of_main_loads_during_the_check_of_the_store() {
    let backend = DelayedBackend::create(false);
    let writer = open_service(&backend, 1).await.unwrap();
    let commit: CommitRequest =
        serde_json::from_value(json!({"mutations": [build_file_table()]})).unwrap();
    writer.get_database().commit(commit).await.unwrap();
    writer.get_database().node().get_branch("main").unwrap().checkpoint().await.unwrap();
    writer.get_database().close().await;

    let start = Instant::now();
    let reader = open_service(&backend, 2).await.unwrap();
    let read = json!({"requests": [{"op": "get", "table": "File", "key": {"path": "a"}}]});
    let read: ReadRequest = serde_json::from_value(read).unwrap();
    assert_eq!(reader.get_database().read(read).await.unwrap().version, 2);
    // The five races of the check on a fast store, and the head read that every default read needs.
    assert_eq!(start.elapsed(), PUT_LATENCY * 5 + GET_LATENCY);
}

#[tokio::test(start_paused = true)]
async fn store_that_ignores_put_conditions_gets_no_database() {
    let backend = DelayedBackend::create(true);
    let error = open_service(&backend, 1).await.err().unwrap();
    assert!(error.message.contains("put condition"), "{error}");
    sleep(Duration::from_secs(1)).await;
    assert!(backend.objects.copy_objects().is_empty());
}

#[tokio::test(start_paused = true)]
async fn backup_can_be_read_but_not_written_while_the_check_of_its_store_fails() {
    let (source, copy) = (DelayedBackend::create(false), DelayedBackend::create(false));
    let writer = open_service(&source, 1).await.unwrap();
    let destination = Store::new(copy.clone(), Runtime::seeded(2));
    writer.get_database().back_up(destination, Default::default()).await.unwrap();
    for backend in [&source, &copy] {
        backend.set_failing_prefix(Some("probes/"));
    }
    assert!(open_service(&source, 3).await.is_err());

    let service = open_service(&copy, 4).await.unwrap();
    let database = service.get_database();
    assert!(database.verify(Default::default()).await.unwrap().problems.is_empty());
    database.back_up(Store::in_memory(Runtime::seeded(5)), Default::default()).await.unwrap();
    let commit: CommitRequest =
        serde_json::from_value(json!({"mutations": [build_file_table()]})).unwrap();
    assert!(database.commit(commit.clone()).await.is_err());
    copy.set_failing_prefix(None);
    assert_eq!(database.commit(commit).await.unwrap().version, 2);
}
