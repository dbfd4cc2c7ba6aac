//! The timeouts that requests set for themselves, on tokio's paused clock.

use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zograph_server::{Service, ServiceOptions, TIMEOUT_HEADER};
use zograph_store::{Runtime, Store};

use crate::backend::DelayedBackend;
use crate::support::{Reply, build_file_table, call_service, send_to_service};

async fn post_with_timeout(service: &Service, path: &str, body: Body, timeout: &str) -> Reply {
    let request = Request::post(path).header(TIMEOUT_HEADER, timeout).body(body).unwrap();
    send_to_service(service, request).await
}

#[tokio::test(start_paused = true)]
async fn read_and_unsent_write_are_refused_at_their_timeout() {
    let backend = DelayedBackend::create(false);
    let store = Store::new(backend.clone(), Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    backend.set_failing_prefix(Some(""));
    let endless_body = Body::from_stream(futures::stream::pending::<std::io::Result<String>>());
    let query = r#"{"query": "RETURN 1"}"#;
    for (path, body) in [("/v1/query", query.into()), ("/v1/commit", endless_body)] {
        let start = Instant::now();
        let reply = post_with_timeout(&service, path, body, "300").await;
        reply.assert_error(413, "limit_exceeded", "300ms");
        assert_eq!(reply.body["error"]["details"], json!({"timeout_ms": 300}));
        assert_eq!(start.elapsed(), Duration::from_millis(300));
    }
    for invalid in ["0", "-1", "1.5", "1s", "", "99999999999999999999"] {
        let reply = post_with_timeout(&service, "/v1/query", query.into(), invalid).await;
        reply.assert_error(400, "invalid_request", TIMEOUT_HEADER);
    }
    let reply = post_with_timeout(&service, "/v1/query", query.into(), &u64::MAX.to_string()).await;
    assert_eq!((reply.status, reply.body["error"]["details"].get("timeout_ms")), (503, None));
}

#[tokio::test(start_paused = true)]
async fn write_that_times_out_at_any_step_is_undecided_and_commits_once() {
    let store = Store::new(DelayedBackend::create(false), Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    let send = async |path, body| call_service(&service, path, body, None).await.into_success();
    send("/v1/commit", json!({"mutations": [build_file_table()]})).await;
    let (mut late_commit_count, mut success_count) = (0, 0);
    for timeout_ms in 1..40 {
        let write_id = format!("w{timeout_ms}");
        let insert = json!({"op": "insert", "table": "File", "row": {"path": write_id}});
        let commit = json!({"write_id": write_id, "mutations": [insert]});
        let (body, timeout) = (commit.to_string().into(), timeout_ms.to_string());
        let reply = post_with_timeout(&service, "/v1/commit", body, &timeout).await;
        sleep(Duration::from_millis(100)).await;
        let is_replayed = send("/v1/commit", commit).await["replayed"] == true;
        if reply.status == 200 {
            success_count += 1;
            continue;
        }
        reply.assert_error(504, "outcome_unknown", &write_id);
        let expected = json!({"branch": "main", "write_id": write_id, "timeout_ms": timeout_ms});
        assert_eq!(reply.body["error"]["details"], expected);
        late_commit_count += u32::from(is_replayed);
    }
    assert!(late_commit_count > 0 && success_count > 0);
    assert_eq!(send("/v1/tables", Value::Null).await["version"], 41);
}

#[tokio::test(start_paused = true)]
async fn unknown_outcome_of_a_token_change_has_its_write_id() {
    let store = Store::new(DelayedBackend::create(false), Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    for (request, body) in [
        (Request::delete("/v1/tokens?name=agent&write_id=w"), ""),
        (Request::post("/v1/tokens"), r#"{"name": "agent", "write_id": "w"}"#),
    ] {
        let request = request.header(TIMEOUT_HEADER, "1").body(Body::from(body)).unwrap();
        let reply = send_to_service(&service, request).await;
        assert_eq!((reply.status, &reply.body["error"]["details"]["write_id"]), (504, &json!("w")));
    }
}
