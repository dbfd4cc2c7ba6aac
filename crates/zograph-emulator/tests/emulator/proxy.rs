//! The proxy's rotation, timeout and faults.

use std::net::{Ipv4Addr, SocketAddr};
use std::time::{Duration, Instant};

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use zograph_emulator::{Faults, Outage, Profile, Proxy, ProxyFaults, ProxyOptions};

use crate::fixture::{Fixture, build_client, get_status, wait_until};

async fn start_proxy(upstreams: Vec<SocketAddr>, timeout_ms: u64) -> Proxy {
    let request_timeout = Duration::from_millis(timeout_ms);
    Proxy::start(ProxyOptions { upstreams, request_timeout, ..ProxyOptions::default() })
        .await
        .unwrap()
}

fn build_put(proxy: &Proxy) -> reqwest::RequestBuilder {
    build_client().put(format!("{}/zograph/key", proxy.get_endpoint())).body("content")
}

fn get_request_count(upstream: &Fixture) -> u64 {
    upstream.emulator.get_statistics().total.request_count
}

#[tokio::test]
async fn requests_rotate_and_skip_upstreams_that_refuse_connections() {
    let first = Fixture::start(Profile::None, None).await;
    let second = Fixture::start(Profile::None, None).await;
    // A bound socket that does not listen refuses connections and keeps its port reserved.
    let refusing_socket = TcpSocket::new_v4().unwrap();
    refusing_socket.bind((Ipv4Addr::LOCALHOST, 0).into()).unwrap();
    let refusing_address = refusing_socket.local_addr().unwrap();
    let addresses =
        vec![refusing_address, first.emulator.get_address(), second.emulator.get_address()];
    let proxy = start_proxy(addresses, 30_000).await;
    for _ in 0..6 {
        assert_eq!(get_status(build_put(&proxy)).await, 200);
    }
    assert_eq!((get_request_count(&first), get_request_count(&second)), (4, 2));
    assert_eq!(proxy.get_statistics().skipped_upstream_count, 2);
    assert_eq!(first.get_text("key").await.unwrap(), "content");
    for addresses in [vec![refusing_address], vec![]] {
        proxy.set_upstreams(addresses);
        assert_eq!(get_status(build_put(&proxy)).await, 503);
    }
}

#[tokio::test]
async fn delivered_request_is_never_resent() {
    let upstream = Fixture::start(Profile::None, None).await;
    let proxy = start_proxy(vec![upstream.emulator.get_address(); 2], 30_000).await;
    for _ in 0..2 {
        assert_eq!(get_status(build_put(&proxy)).await, 200);
    }
    upstream.emulator.set_faults(Faults { apply_then_close: 1.0, ..Faults::default() }).unwrap();
    // Two requests use pooled connections and the third a new one.
    for expected_count in [3, 4, 5] {
        let response = build_put(&proxy).send().await.unwrap();
        assert_eq!(response.status(), 504);
        assert!(response.text().await.unwrap().contains("outcome_unknown"));
        assert_eq!(get_request_count(&upstream), expected_count);
    }
}

/// Moves the clock of the test's runtime, on which the proxy runs too.
async fn advance_clock(duration: Duration) {
    tokio::time::pause();
    tokio::time::advance(duration).await;
    tokio::time::resume();
}

#[tokio::test]
async fn timeout_applies_to_response_headers_and_bodies() {
    const TIMEOUT: Duration = Duration::from_secs(3_600);
    let upstream = Fixture::start(Profile::None, None).await;
    upstream
        .emulator
        .set_faults(Faults { outage: Some(Outage::Hang), ..Faults::default() })
        .unwrap();
    let proxy =
        start_proxy(vec![upstream.emulator.get_address()], TIMEOUT.as_millis() as u64).await;
    let expire_request = async {
        wait_until(async || get_request_count(&upstream) == 1).await;
        advance_clock(TIMEOUT).await;
    };
    assert_eq!(tokio::join!(get_status(build_put(&proxy)), expire_request).0, 504);
    assert_eq!(proxy.get_statistics().timeout_count, 1);

    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await.unwrap();
    proxy.set_upstreams(vec![listener.local_addr().unwrap()]);
    let send_partial_response = async {
        let (mut stream, _) = listener.accept().await.unwrap();
        stream.read_u8().await.unwrap();
        let response = b"HTTP/1.1 200 OK\r\ntransfer-encoding: chunked\r\n\r\n1\r\nx\r\n";
        stream.write_all(response).await.unwrap();
        stream
    };
    let (_stream, response) = tokio::join!(send_partial_response, build_put(&proxy).send());
    let response = response.unwrap();
    assert_eq!(response.status(), 200);
    advance_clock(TIMEOUT).await;
    assert!(response.text().await.is_err());
}

#[tokio::test]
async fn dropped_and_delayed_requests_reach_the_upstream() {
    let upstream = Fixture::start(Profile::None, None).await;
    let proxy = start_proxy(vec![upstream.emulator.get_address()], 30_000).await;
    proxy.set_faults(ProxyFaults { drop_reply: 1.0, ..ProxyFaults::default() }).unwrap();
    assert!(build_put(&proxy).send().await.is_err());
    assert_eq!(get_request_count(&upstream), 1);

    let faults = ProxyFaults { seed: 1, delay_request: 1.0, max_delay_ms: 3_000, drop_reply: 0.0 };
    proxy.set_faults(faults).unwrap();
    let start_time = Instant::now();
    let mut client = TcpStream::connect(proxy.get_address()).await.unwrap();
    client.write_all(b"PUT /zograph/key HTTP/1.1\r\ncontent-length: 1\r\n\r\nx").await.unwrap();
    wait_until(async || proxy.get_statistics().delayed_request_count == 1).await;
    drop(client);
    wait_until(async || get_request_count(&upstream) == 2).await;
    // A lower bound holds on a machine of any speed.
    assert!(start_time.elapsed() >= Duration::from_millis(500));
    assert!(proxy.set_faults(ProxyFaults { drop_reply: 2.0, ..ProxyFaults::default() }).is_err());
}
