//! Each step of a request has its own timeout, but a failing store must not make them add up.

use std::sync::Arc;
use std::time::Duration;

use axum::http::Request;
use futures::future::join_all;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zograph::query::QueryRequest;
use zograph_server::{AnonymousAccess, Service, ServiceOptions};
use zograph_store::{Backend, Runtime, Store};

use crate::backend::{DelayedBackend, PUT_LATENCY};
use crate::support::{call_service, send_to_service};

const MAX_LATENCY: Duration = Duration::from_secs(25);

/// Opens a database whose table `T` has `row_count` rows at version 3, with a fork and a tag.
async fn open_service(row_count: usize) -> (Service, Arc<DelayedBackend>) {
    let backend = DelayedBackend::create(false);
    let anonymous_access = AnonymousAccess::Unrestricted;
    let options = ServiceOptions { anonymous_access, ..ServiceOptions::default() };
    let store = Store::new(backend.clone(), Runtime::seeded(1));
    let service = Service::open(store, options).await.unwrap();
    let insert = format!("UNWIND range(1, {row_count}) AS id CREATE (:T {{id: id}})");
    for (path, body) in [
        ("/v1/query", json!({"query": "CREATE NODE TABLE T(id INT64 PRIMARY KEY, v INT64)"})),
        ("/v1/query", json!({"query": insert})),
        ("/v1/branches", json!({"branch": "fork"})),
        ("/v1/query", json!({"branch": "fork", "query": "CREATE (:T {id: 0})"})),
        ("/v1/tags", json!({"tag": "old"})),
    ] {
        call_service(&service, path, body, None).await.into_success();
    }
    (service, backend)
}

/// The store fails for 15 s, works for `window`, and then fails for good. So one step of a request
/// succeeds late, and the next one never.
async fn run_outages(backend: &DelayedBackend, window: Duration) {
    backend.set_failing_prefix(Some(""));
    sleep(Duration::from_secs(15)).await;
    backend.set_failing_prefix(None);
    sleep(window).await;
    backend.set_failing_prefix(Some(""));
}

#[tokio::test(start_paused = true)]
async fn every_kind_of_request_is_answered_in_time() {
    let input = json!({"table": "T", "name": "a.csv", "content": "aWQKOQo="});
    let requests = [
        ("POST", "/v1/commit", json!({"mutations": []})),
        ("POST", "/v1/query", json!({"query": "MATCH (n:T) SET n.v = 1"})),
        ("POST", "/v1/query", json!({"query": "MATCH (n:T) SET n.v = 2", "as_job": true})),
        ("POST", "/v1/query", json!({"query": "MATCH (n:T) RETURN n.id"})),
        ("POST", "/v1/read", json!({"version": 2, "requests": [{"op": "scan", "table": "T"}]})),
        ("POST", "/v1/write-status", json!({"write_id": "unknown"})),
        ("POST", "/v1/loads", json!({"write_id": "load", "inputs": [input]})),
        ("POST", "/v1/branches", json!({"branch": "new"})),
        ("DELETE", "/v1/branches?branch=fork&force=false", Value::Null),
        ("POST", "/v1/merge", json!({"source": "fork"})),
        ("POST", "/v1/revert", json!({"version": 3})),
        ("POST", "/v1/restore", json!({"version": 2})),
        ("POST", "/v1/tags", json!({"tag": "new"})),
        ("DELETE", "/v1/tags?tag=old", Value::Null),
        ("POST", "/v1/pins", json!({"version": 2})),
        ("POST", "/v1/retention", json!({"retention_s": 60})),
        ("POST", "/v1/compact", json!({})),
        ("POST", "/v1/gc", json!({})),
        ("POST", "/v1/tokens", json!({"name": "reader", "grants": {"read": ["*"]}})),
        ("GET", "/v1/branches", Value::Null),
        ("GET", "/v1/diff?from_version=2", Value::Null),
        ("GET", "/v1/changes?after_version=3&wait_s=20", Value::Null),
        ("GET", "/v1/log", Value::Null),
    ];
    for window_ms in [0, 50, 200, 400, 800] {
        let (service, backend) = open_service(1).await;
        let send_request = async |(method, path, body): &(&str, &str, Value)| {
            let body = if body.is_null() { String::new() } else { body.to_string() };
            let request = Request::builder().method(*method).uri(*path).body(body.into());
            let start = Instant::now();
            let reply = send_to_service(&service, request.unwrap()).await;
            let context = format!("{path} after {:?}: {reply:?}", start.elapsed());
            assert!(start.elapsed() < MAX_LATENCY, "{context}");
            assert!(matches!(reply.status, 200..300 | 404 | 409 | 503 | 504), "{context}");
            assert!(window_ms > 0 || reply.status >= 503, "{context}");
        };
        let outages = run_outages(&backend, Duration::from_millis(window_ms));
        tokio::join!(outages, join_all(requests.iter().map(send_request)));
    }
}

/// A `Database` has no timeout around its calls, as the HTTP API has.
#[tokio::test(start_paused = true)]
async fn a_statement_whose_job_opens_late_is_answered_in_time() {
    for step in 1..=4 {
        let (service, backend) = open_service(10_001).await;
        let send_statement = async {
            let (start, request) =
                (Instant::now(), QueryRequest::new("CREATE INDEX i FOR (n:T) ON (n.v)"));
            let outcome = service.get_database().query(request).await;
            assert!(start.elapsed() < MAX_LATENCY, "{outcome:?} after {:?}", start.elapsed());
            outcome.is_err_and(|error| error.message.contains("did not open in time"))
        };
        // The store works until it has published `step` changes of the head.
        let run_outages = async {
            run_outages(&backend, Duration::ZERO).await;
            backend.set_failing_prefix(None);
            let read_etag = async || backend.objects.get("heads/main").await.unwrap().etag;
            for _ in 0..step {
                let (etag, start) = (read_etag().await, Instant::now());
                while read_etag().await == etag && start.elapsed().as_secs() < 2 {
                    sleep(PUT_LATENCY / 4).await;
                }
            }
            backend.set_failing_prefix(Some(""));
        };
        if tokio::join!(run_outages, send_statement).1 {
            return;
        }
    }
    panic!("no outage began between the refusal of the statement and the opening of its job");
}
