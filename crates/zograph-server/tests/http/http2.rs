//! The end of HTTP/2 connections that have no request in flight.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::time::{advance, pause, resume, sleep, timeout};

use crate::support::TestServer;

const DATA_TYPE: u8 = 0;
const HEADERS_TYPE: u8 = 1;
const SETTINGS_TYPE: u8 = 4;
const PING_TYPE: u8 = 6;
const GOAWAY_TYPE: u8 = 7;
const WINDOW_UPDATE_TYPE: u8 = 8;

async fn write_frame(stream: &mut TcpStream, frame_type: u8, flags: u8, id: u32, payload: &[u8]) {
    let length = (payload.len() as u32).to_be_bytes();
    let frame = [&length[1..], &[frame_type, flags], &id.to_be_bytes(), payload].concat();
    stream.write_all(&frame).await.unwrap();
}

/// Returns the type and the payload of the next frame.
async fn read_frame(stream: &mut TcpStream) -> (u8, Vec<u8>) {
    let mut head = [0; 9];
    stream.read_exact(&mut head).await.unwrap();
    let mut payload = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
    stream.read_exact(&mut payload).await.unwrap();
    (head[3], payload)
}

/// Sends `GET /readyz` on a new connection, and reads frames up to one of `last_type`.
async fn open_connection(server: &TestServer, settings: &[u8], last_type: u8) -> TcpStream {
    let mut stream = TcpStream::connect(server.url.trim_start_matches("http://")).await.unwrap();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    write_frame(&mut stream, SETTINGS_TYPE, 0, 0, settings).await;
    write_frame(&mut stream, HEADERS_TYPE, 5, 1, b"\x82\x86\x04\x07/readyz\x01\x09localhost").await;
    while read_frame(&mut stream).await.0 != last_type {}
    stream
}

#[tokio::test]
async fn idle_connection_is_closed_although_its_client_answers_pings() {
    let server = TestServer::start().await;
    let mut stream = open_connection(&server, &[], DATA_TYPE).await;
    for elapsed_s in (10..=200).step_by(10) {
        pause();
        advance(Duration::from_secs(10)).await;
        resume();
        while timeout(Duration::from_millis(50), stream.peek(&mut [0])).await.is_ok() {
            match read_frame(&mut stream).await {
                (GOAWAY_TYPE, _) => return assert!(elapsed_s >= 100, "closed after {elapsed_s} s"),
                (PING_TYPE, payload) => write_frame(&mut stream, PING_TYPE, 1, 0, &payload).await,
                _ => {}
            }
        }
    }
    panic!("the connection is open after 200 s");
}

#[tokio::test]
async fn exit_waits_for_an_unsent_response_but_not_for_an_idle_connection() {
    let mut server = TestServer::start().await;
    let _idle = open_connection(&server, &[], DATA_TYPE).await;
    // An initial window of 1 byte holds back the rest of the body.
    let mut busy = open_connection(&server, &[0, 4, 0, 0, 0, 1], DATA_TYPE).await;
    server.stop_sender.take();
    sleep(Duration::from_secs(2)).await;
    write_frame(&mut busy, WINDOW_UPDATE_TYPE, 0, 1, &1000u32.to_be_bytes()).await;
    while read_frame(&mut busy).await.0 != DATA_TYPE {}
    // Waiting for the idle connection would take the request timeout of 24.5 s.
    timeout(Duration::from_secs(15), &mut server.task).await.unwrap().unwrap();
}

/// Requests a response that exceeds the receive buffer, and reads its headers.
async fn request_large_response(server: &TestServer) -> TcpStream {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_recv_buffer_size(16 << 10).unwrap();
    let address = server.url.trim_start_matches("http://").parse().unwrap();
    let mut stream = socket.connect(address).await.unwrap();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.unwrap();
    // Both flow-control windows exceed the response, so only TCP holds it back.
    let increment = (1u32 << 24).to_be_bytes();
    write_frame(&mut stream, SETTINGS_TYPE, 0, 0, &[&[0, 4], &increment[..]].concat()).await;
    write_frame(&mut stream, WINDOW_UPDATE_TYPE, 0, 0, &increment).await;
    let headers = b"\x82\x86\x04\x0d/openapi.json\x01\x09localhost";
    write_frame(&mut stream, HEADERS_TYPE, 5, 1, headers).await;
    while read_frame(&mut stream).await.0 != HEADERS_TYPE {}
    stream
}

async fn read_large_response(mut stream: TcpStream) {
    // A closed socket would answer this with a reset, and discard its send buffer.
    write_frame(&mut stream, WINDOW_UPDATE_TYPE, 0, 0, &(1u32 << 24).to_be_bytes()).await;
    let mut body = Vec::new();
    while serde_json::from_slice::<serde_json::Value>(&body).is_err() {
        if let (DATA_TYPE, payload) = read_frame(&mut stream).await {
            body.extend(payload);
        }
    }
}

#[tokio::test]
async fn exit_delivers_a_response_that_is_still_in_the_send_buffer() {
    let mut server = TestServer::start().await;
    let stream = request_large_response(&server).await;
    server.stop_sender.take();
    sleep(Duration::from_secs(2)).await;
    read_large_response(stream).await;
    timeout(Duration::from_secs(15), &mut server.task).await.unwrap().unwrap();
}

#[tokio::test]
#[should_panic(expected = "ConnectionReset")]
async fn exit_delivers_a_response_to_a_client_that_is_silent_for_20_s() {
    let mut server = TestServer::start().await;
    let stream = request_large_response(&server).await;
    server.stop_sender.take();
    for _ in 0..40 {
        sleep(Duration::from_millis(10)).await;
        pause();
        advance(Duration::from_millis(500)).await;
        resume();
    }
    read_large_response(stream).await;
}

#[tokio::test]
async fn response_to_head_has_no_body() {
    let server = TestServer::start().await;
    let mut stream = open_connection(&server, &[], DATA_TYPE).await;
    let headers = b"\x02\x04HEAD\x86\x04\x07/readyz\x01\x09localhost";
    write_frame(&mut stream, HEADERS_TYPE, 5, 3, headers).await;
    while read_frame(&mut stream).await.0 != HEADERS_TYPE {}
    write_frame(&mut stream, PING_TYPE, 0, 0, &[0; 8]).await;
    loop {
        match read_frame(&mut stream).await {
            (PING_TYPE, _) => return,
            (DATA_TYPE, body) => assert!(body.is_empty(), "the response to HEAD has a body"),
            _ => {}
        }
    }
}

#[tokio::test]
async fn exit_waits_for_a_client_that_still_sends_frames() {
    let mut server = TestServer::start().await;
    let mut stream = open_connection(&server, &[], HEADERS_TYPE).await;
    server.stop_sender.take();
    // A closed socket would answer a frame with a reset, and the next write would fail.
    for _ in 0..30 {
        write_frame(&mut stream, WINDOW_UPDATE_TYPE, 0, 0, &1u32.to_be_bytes()).await;
        sleep(Duration::from_millis(100)).await;
    }
    while read_frame(&mut stream).await.0 != DATA_TYPE {}
    drop(stream);
    timeout(Duration::from_secs(15), &mut server.task).await.unwrap().unwrap();
}

#[tokio::test]
async fn exit_waits_for_a_client_that_has_acknowledged_the_goaway() {
    let mut server = TestServer::start().await;
    let mut stream = open_connection(&server, &[0, 4, 0, 0, 0, 1], DATA_TYPE).await;
    server.stop_sender.take();
    loop {
        if let (PING_TYPE, payload) = read_frame(&mut stream).await {
            break write_frame(&mut stream, PING_TYPE, 1, 0, &payload).await;
        }
    }
    // The first of these frames lets the server write the rest of the response.
    for _ in 0..5 {
        write_frame(&mut stream, WINDOW_UPDATE_TYPE, 0, 1, &1000u32.to_be_bytes()).await;
        sleep(Duration::from_millis(100)).await;
    }
    while read_frame(&mut stream).await.0 != DATA_TYPE {}
    drop(stream);
    timeout(Duration::from_secs(15), &mut server.task).await.unwrap().unwrap();
}
