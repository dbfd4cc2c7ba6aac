//! Failures of a streamed response after its first chunk.

use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use futures::StreamExt;
use serde_json::json;
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::support::{build_file_table, call_service, send_to_service};

#[tokio::test(start_paused = true)]
async fn stream_of_revoked_token_ends_with_the_error_in_its_format() {
    let store = Store::in_memory(Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    let request = json!({"mutations": [build_file_table()]});
    call_service(&service, "/v1/commit", request, None).await.into_success();
    for format in ["jsonl", "arrow"] {
        let reply = call_service(
            &service,
            "/v1/tokens",
            json!({"name": format, "grants": {"read": ["*"]}}),
            None,
        )
        .await;
        let authorization = format!("Bearer {}", reply.into_success()["secret"].as_str().unwrap());
        let body = json!({"query": "UNWIND range(1, 300000) AS n RETURN n", "format": format});
        let request = Request::post("/v1/query-stream").header("authorization", authorization);
        let request = request.body(Body::from(body.to_string())).unwrap();
        let mut chunks = service.answer_request(request, None).await.into_body().into_data_stream();
        chunks.next().await.unwrap().unwrap();
        let revocation = Request::delete(format!("/v1/tokens?name={format}")).body(Body::empty());
        send_to_service(&service, revocation.unwrap()).await.into_success();
        tokio::time::sleep(Duration::from_secs(5)).await;
        let chunk = chunks.next().await.unwrap().expect("a chunk with the error");
        assert!(
            String::from_utf8_lossy(&chunk).contains(r#""code":"unauthenticated""#),
            "{format}"
        );
        assert!(chunks.next().await.unwrap().is_err());
    }
}
