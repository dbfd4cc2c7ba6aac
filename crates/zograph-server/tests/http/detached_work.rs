//! Merges whose requests end before they do.

use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use serde_json::json;
use tokio::time::sleep;
use zograph_server::{Limits, Service, ServiceOptions, TIMEOUT_HEADER};
use zograph_store::{Runtime, Store};

use crate::backend::DelayedBackend;
use crate::support::{build_file_table, call_service, send_to_service};

#[tokio::test(start_paused = true)]
async fn a_merge_keeps_its_request_slot_after_its_timeout_and_a_dry_run_stops() {
    let backend = DelayedBackend::create(false);
    let limits = Limits { max_request_count: 1, ..Limits::default() };
    let options = ServiceOptions { limits, ..ServiceOptions::default() };
    let store = Store::new(backend.clone(), Runtime::seeded(1));
    let service = Service::open(store, options).await.unwrap();
    let send = async |path, body| call_service(&service, path, body, None).await;
    send("/v1/commit", json!({"mutations": [build_file_table()]})).await.into_success();
    send("/v1/branches", json!({"branch": "feature"})).await.into_success();
    for (dry_run, expected_statuses) in [(true, [413, 400]), (false, [504, 429])] {
        backend.set_failing_prefix(Some(""));
        let body = Body::from(json!({"source": "feature", "dry_run": dry_run}).to_string());
        let request = Request::post("/v1/merge").header(TIMEOUT_HEADER, "10").body(body).unwrap();
        let merge_status = send_to_service(&service, request).await.status;
        sleep(Duration::from_millis(1)).await;
        let query_status = send("/v1/query", json!({"query": "not a query"})).await.status;
        assert_eq!([merge_status, query_status], expected_statuses);
        backend.set_failing_prefix(None);
        sleep(Duration::from_secs(30)).await;
        send("/v1/query", json!({"query": "RETURN 1"})).await.into_success();
    }
}
