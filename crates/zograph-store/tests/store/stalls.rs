//! Bulk transfers that stop, against an HTTP server on loopback. The tests advance the clock.

use std::sync::Arc;
use std::time::Duration;

use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use zograph_store::{Runtime, S3Backend, Store, StoreOptions, Task};

use crate::s3::create_variables;

/// Its timeout is 77 s, and it exceeds the buffers of a connection.
const OBJECT_BYTES: usize = 64 << 20;
const MAX_RECOVERY_S: u64 = 10;

async fn start_server() -> (TcpListener, Store) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let variables = create_variables(&format!("http://{}", listener.local_addr().unwrap()));
    let backend = S3Backend::new("s3://bucket/db/", variables, &StoreOptions::default()).unwrap();
    (listener, Store::new(Arc::new(backend), Runtime::system()))
}

fn start_put(store: &Store) -> Task<zograph_store::Result<()>> {
    let store = store.clone();
    let put = async move { store.put_immutable("key", vec![1; OBJECT_BYTES].into()).await };
    Runtime::system().spawn(put)
}

/// Accepts a connection, and reads the headers of its request and `body_bytes` of the body.
async fn accept_request(listener: &TcpListener, body_bytes: usize) -> BufReader<TcpStream> {
    let (mut stream, mut head) =
        (BufReader::new(listener.accept().await.unwrap().0), String::new());
    while !head.ends_with("\r\n\r\n") && stream.read_line(&mut head).await.unwrap() > 0 {}
    assert!(head.starts_with("GET") || head.contains(&format!("content-length: {OBJECT_BYTES}")));
    stream.read_exact(&mut vec![0; body_bytes]).await.unwrap();
    stream
}

async fn send_headers(stream: &mut BufReader<TcpStream>, status: &str, headers: &str) {
    let head = format!("HTTP/1.1 {status}\r\netag: \"1\"\r\n{headers}\r\n\r\n");
    stream.write_all(head.as_bytes()).await.unwrap();
}

/// Advances the clock in steps, after each of which timers and sockets are served.
async fn advance_clock(duration: Duration) {
    tokio::time::pause();
    tokio::time::sleep(duration).await;
    tokio::time::resume();
}

/// Advances the clock until the store has started `request_count` requests.
async fn wait_for_request_count(store: &Store, request_count: u64) {
    for _ in 0..=MAX_RECOVERY_S * 10 {
        let statistics = store.get_statistics();
        if statistics.put.request_count + statistics.get.request_count == request_count {
            return;
        }
        advance_clock(Duration::from_millis(100)).await;
    }
    panic!("request {request_count} has not started after {MAX_RECOVERY_S} s");
}

#[tokio::test]
async fn unanswered_put_is_repeated_after_each_stall() {
    let (listener, store) = start_server().await;
    let (put, mut unanswered) = (start_put(&store), Vec::new());
    for request_count in 2..=4 {
        unanswered.push(accept_request(&listener, OBJECT_BYTES).await);
        wait_for_request_count(&store, request_count).await;
    }
    let mut stream = accept_request(&listener, OBJECT_BYTES).await;
    send_headers(&mut stream, "200 OK", "content-length: 0").await;
    put.await.unwrap();
}

#[tokio::test]
async fn put_that_a_proxy_has_buffered_can_be_answered_late() {
    let (listener, store) = start_server().await;
    let put = start_put(&store);
    let mut stream = accept_request(&listener, OBJECT_BYTES).await;
    advance_clock(Duration::from_secs(30)).await;
    send_headers(&mut stream, "200 OK", "content-length: 0").await;
    put.await.unwrap();
}

#[tokio::test]
async fn slow_put_that_makes_progress_is_not_repeated() {
    let (listener, store) = start_server().await;
    let put = start_put(&store);
    let mut stream = accept_request(&listener, 0).await;
    for _ in 0..16 {
        advance_clock(Duration::from_secs(1)).await;
        stream.read_exact(&mut vec![0; OBJECT_BYTES / 16]).await.unwrap();
    }
    send_headers(&mut stream, "200 OK", "content-length: 0").await;
    put.await.unwrap();
    assert_eq!(store.get_statistics().put.request_count, 1);
}

#[tokio::test]
async fn unanswered_get_is_repeated_after_a_stall() {
    let (listener, store) = start_server().await;
    let reader = store.clone();
    let get = async move { reader.get_range("key", 0..OBJECT_BYTES as u64).await };
    let get = Runtime::system().spawn(get);
    let _unanswered = accept_request(&listener, 0).await;
    wait_for_request_count(&store, 2).await;
    let mut stream = accept_request(&listener, 0).await;
    let headers = format!(
        "content-length: {OBJECT_BYTES}\r\ncontent-range: bytes 0-{}/{OBJECT_BYTES}",
        OBJECT_BYTES - 1
    );
    send_headers(&mut stream, "206 Partial Content", &headers).await;
    stream.write_all(&vec![1; OBJECT_BYTES]).await.unwrap();
    assert_eq!(get.await.unwrap().len(), OBJECT_BYTES);
}
