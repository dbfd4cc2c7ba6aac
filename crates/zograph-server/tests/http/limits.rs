//! The body limit, admission and the request timeout.

use std::convert::Infallible;
use std::time::Duration;

use futures::{StreamExt, stream};
use reqwest::{Body, Method};
use serde_json::json;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::access::create_token;
use crate::support::{TestServer, create_store, send_request, wait_until};

/// Returns a body that sends `length` bytes and then neither continues nor ends.
fn create_stalled_body(length: usize) -> Body {
    let chunks = stream::iter([Ok::<_, Infallible>(vec![b' '; length])]);
    Body::wrap_stream(chunks.chain(stream::pending()))
}

#[tokio::test]
async fn oversized_body_is_refused_with_or_without_a_declared_length() {
    let server = TestServer::start().await;
    let limit = 16 << 20;
    let pad_body = |length: usize| r#"{"mutations": []}"#.to_owned() + &" ".repeat(length - 17);
    let build_commit = || server.build_request(Method::POST, "/v1/commit");
    send_request(build_commit().body(pad_body(limit))).await.into_success();
    for body in [pad_body(limit + 1).into(), create_stalled_body(limit + 1)] {
        send_request(build_commit().body(body)).await.assert_error(
            413,
            "limit_exceeded",
            "16777216",
        );
    }
}

#[tokio::test]
async fn too_many_json_values_are_refused_but_punctuation_in_strings_does_not_count() {
    let server = TestServer::start().await;
    let build_get =
        |key| json!({"requests": [{"op": "get", "table": "Absent", "key": {"a": key}}]});
    let reply = server.post_json("/v1/read", build_get(json!(vec![0; 2_000_000]))).await;
    reply.assert_error(413, "limit_exceeded", "2000007 JSON values");
    let reply = server
        .post_json("/v1/read", build_get(json!("\"".to_owned() + &"[,".repeat(2_000_000))))
        .await;
    assert!(reply.body["error"]["message"].as_str().unwrap().contains("Absent"), "{reply:?}");
}

#[tokio::test]
async fn client_at_its_share_is_throttled_while_another_is_served() {
    for (stalled_count, body_bytes, resource) in [(4, 1, "4 requests"), (1, 500, "500 body bytes")]
    {
        let server = TestServer::start_with(create_store(), |options| {
            options.service.limits.max_request_count = 8;
            options.service.limits.max_buffered_bytes = 1000;
        })
        .await;
        let token = create_token(&server, "busy", json!({"write": ["*"]})).await;
        let build_commit = || server.build_request(Method::POST, "/v1/commit").bearer_auth(&token);
        let stalled: Vec<_> = (0..stalled_count)
            .map(|_| tokio::spawn(build_commit().body(create_stalled_body(body_bytes)).send()))
            .collect();
        let wait_for_usage = async |bytes: usize| {
            let line = format!("zograph_buffered_bytes {bytes}\n");
            wait_until(async || server.get_metrics().await.contains(&line)).await;
        };
        wait_for_usage(stalled_count * body_bytes).await;

        // The body is malformed, so a 429 shows that it was not parsed.
        send_request(build_commit().body("{")).await.assert_error(429, "throttled", resource);
        server.post_json("/v1/commit", json!({"mutations": []})).await.into_success();
        stalled.iter().for_each(|task| task.abort());
        wait_for_usage(0).await;
        send_request(build_commit().json(&json!({"mutations": []}))).await.into_success();
    }
}

#[tokio::test]
async fn request_whose_body_never_ends_is_refused_at_the_timeout() {
    let server = TestServer::start_with(create_store(), |options| {
        options.service.limits.request_timeout = Duration::from_millis(200);
    })
    .await;
    let request = server.build_request(Method::POST, "/v1/commit").body(create_stalled_body(1));
    send_request(request).await.assert_error(503, "unavailable", "200ms");
}

#[tokio::test]
async fn connection_beyond_the_limit_closes_an_idle_one_but_interrupts_no_request() {
    let server =
        TestServer::start_with(create_store(), |options| options.max_connection_count = 2).await;
    let start_request = async || {
        let mut stream =
            TcpStream::connect(server.url.trim_start_matches("http://")).await.unwrap();
        let head = "POST /v1/read HTTP/1.1\r\nhost: localhost\r\nexpect: 100-continue\r\n\
                    content-length: 15\r\n\r\n";
        stream.write_all(head.as_bytes()).await.unwrap();
        let mut interim_response = [0; 25];
        stream.read_exact(&mut interim_response).await.unwrap();
        assert_eq!(&interim_response, b"HTTP/1.1 100 Continue\r\n\r\n");
        stream
    };
    let body = br#"{"requests":[]}"#;
    let (mut busy, mut idle) = (start_request().await, start_request().await);
    idle.write_all(body).await.unwrap();

    // Far below the idle timeout.
    let request = server.build_request(Method::GET, "/readyz").timeout(Duration::from_secs(20));
    send_request(request).await.into_success();
    busy.write_all(body).await.unwrap();
    for mut stream in [busy, idle] {
        let mut response = String::new();
        stream.read_to_string(&mut response).await.unwrap();
        assert!(response.starts_with("HTTP/1.1 200") && response.ends_with("[]}"), "{response}");
    }
}
