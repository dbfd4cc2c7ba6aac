//! Answers while the store fails, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::backend::DelayedBackend;
use crate::support::{call_service, wait_until};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

async fn open_service() -> (Service, Arc<DelayedBackend>) {
    let (backend, mut options) = (DelayedBackend::create(false), ServiceOptions::default());
    options.limits.request_timeout = REQUEST_TIMEOUT;
    let store = Store::new(backend.clone(), Runtime::seeded(1));
    (Service::open(store, options).await.unwrap(), backend)
}

#[tokio::test(start_paused = true)]
async fn interrupted_write_names_its_generated_id_and_a_read_is_refused() {
    let (service, backend) = open_service().await;
    let send = async |path, body| call_service(&service, path, body, None).await;
    backend.set_failing_prefix(Some(""));
    let start = Instant::now();
    let (write, read) = tokio::join!(
        send("/v1/commit", json!({"mutations": []})),
        send("/v1/read", json!({"requests": []})),
    );
    assert_eq!(start.elapsed(), REQUEST_TIMEOUT);
    write.assert_error(504, "outcome_unknown", "2s");
    read.assert_error(503, "unavailable", "2s");

    backend.set_failing_prefix(None);
    let write_id = write.body["error"]["details"]["write_id"].as_str().unwrap();
    let commit = json!({"write_id": write_id, "mutations": []});
    wait_until(async || send("/v1/commit", commit.clone()).await.status == 200).await;
    assert_eq!(send("/v1/tables", Value::Null).await.into_success()["version"], 2);
}

#[tokio::test(start_paused = true)]
async fn server_that_cannot_see_revocations_stops_accepting_tokens() {
    let (service, backend) = open_service().await;
    let request = json!({"name": "reader", "grants": {"read": ["*"]}});
    let created = call_service(&service, "/v1/tokens", request, None).await.into_success();
    let token = created["secret"].as_str();
    let read_log = async |token| call_service(&service, "/v1/log", Value::Null, token).await;
    read_log(token).await.into_success();
    backend.set_failing_prefix(Some("access/tokens"));
    // The documented bound on the delay of a revocation.
    sleep(Duration::from_secs(5)).await;
    assert_eq!(read_log(token).await.status, 503);
    read_log(None).await.into_success();
    backend.set_failing_prefix(None);
    wait_until(async || read_log(token).await.status == 200).await;
}
