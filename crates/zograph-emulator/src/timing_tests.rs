//! Behaviour that depends on when requests arrive. The requests use in-memory connections on a
//! paused clock, so the speed of the machine has no effect.

use std::time::Duration;

use futures::future::join_all;
use http_body_util::BodyExt;
use hyper::service::service_fn;
use hyper::{Method, Request, client, server};
use hyper_util::rt::TokioIo;
use tokio::time::{Instant, sleep, sleep_until};

use crate::injection::start_request;
use crate::{DEFAULT_BUCKET, Emulator, EmulatorArguments, Faults, Profile};

async fn start_emulator(profile: Profile) -> Emulator {
    let arguments =
        EmulatorArguments { seed: Some(1), ..EmulatorArguments::on_ephemeral_port(profile) };
    Emulator::start(&arguments).await.unwrap()
}

/// Returns the status and the body of the response.
async fn send_request(emulator: &Emulator, method: Method, key: &str, body: &str) -> (u16, String) {
    send_with_headers(emulator, method, key, body, &[]).await
}

async fn send_with_headers(
    emulator: &Emulator,
    method: Method,
    key: &str,
    body: &str,
    headers: &[(&str, &str)],
) -> (u16, String) {
    let (client_stream, server_stream) = tokio::io::duplex(1 << 20);
    let state = emulator.state.clone();
    let service = service_fn(move |request| start_request(state.clone(), request));
    let builder = server::conn::http1::Builder::new();
    tokio::spawn(builder.serve_connection(TokioIo::new(server_stream), service));
    let (mut sender, connection) =
        client::conn::http1::handshake(TokioIo::new(client_stream)).await.unwrap();
    tokio::spawn(connection);
    let request = Request::builder().method(method).uri(format!("/{DEFAULT_BUCKET}/{key}"));
    let request =
        headers.iter().fold(request, |request, &(name, value)| request.header(name, value));
    let response = sender.send_request(request.body(body.to_owned()).unwrap()).await.unwrap();
    let status = response.status().as_u16();
    let body = response.into_body().collect().await.unwrap().to_bytes();
    (status, String::from_utf8(body.to_vec()).unwrap())
}

/// Sends one request for each `(time_ms, key, body)` at that time, and returns their statuses.
async fn send_schedule(
    emulator: &Emulator,
    method: Method,
    schedule: &[(u64, &str, &str)],
) -> Vec<u16> {
    let start_time = Instant::now();
    join_all(schedule.iter().map(async |&(time_ms, key, body)| {
        sleep_until(start_time + Duration::from_millis(time_ms)).await;
        send_request(emulator, method.clone(), key, body).await.0
    }))
    .await
}

#[tokio::test(start_paused = true)]
async fn second_write_to_a_key_within_one_second_gets_429() {
    let emulator = start_emulator(Profile::OneWritePerSecond).await;
    let schedule = [(0, "a", ""), (1, "a", ""), (2, "b", ""), (999, "a", ""), (1_000, "a", "")];
    assert_eq!(send_schedule(&emulator, Method::PUT, &schedule).await, [200, 429, 200, 429, 200]);
}

#[tokio::test(start_paused = true)]
async fn writes_above_the_prefix_limit_get_503() {
    let emulator = start_emulator(Profile::S3).await;
    let [hot, other] = ["hot", "other"].map(|prefix| {
        let objects =
            (0..1_000).map(|index| format!("<Object><Key>{prefix}/{index}</Key></Object>"));
        format!("<Delete>{}</Delete>", objects.collect::<String>())
    });
    let schedule =
        [(0, &hot), (1, &hot), (2, &hot), (3, &hot), (4, &other), (999, &hot), (1_000, &hot)]
            .map(|(time_ms, body)| (time_ms, "?delete", body.as_str()));
    let (delete_statuses, read_statuses) = tokio::join!(
        send_schedule(&emulator, Method::POST, &schedule),
        send_schedule(&emulator, Method::GET, &[(5, "hot/1", "")]),
    );
    assert_eq!(delete_statuses, [200, 200, 200, 503, 200, 503, 200]);
    assert_eq!(read_statuses, [404], "reads have their own limit");
}

#[tokio::test(start_paused = true)]
async fn late_write_is_applied_after_its_timeout_response() {
    let emulator = start_emulator(Profile::None).await;
    let faults = Faults { apply_late: 1.0, late_delay_ms: 5_000, ..Faults::default() };
    emulator.set_faults(faults).unwrap();
    assert_eq!(send_request(&emulator, Method::PUT, "key", "late").await.0, 504);
    emulator.set_faults(Faults::default()).unwrap();
    assert_eq!(send_request(&emulator, Method::GET, "key", "").await.0, 404);
    assert_eq!(send_request(&emulator, Method::PUT, "key", "early").await.0, 200);
    sleep(Duration::from_millis(5_001)).await;
    assert_eq!(send_request(&emulator, Method::GET, "key", "").await, (200, "late".to_owned()));
}

/// Returns the median time in milliseconds that `send(index)` takes for 1,000 indexes.
async fn measure_median_ms<T>(send: impl AsyncFn(String) -> T) -> u128 {
    let mut durations = join_all((0..1000).map(async |index| {
        let start_time = Instant::now();
        send(format!("key-{index}")).await;
        start_time.elapsed().as_millis()
    }))
    .await;
    *durations.select_nth_unstable(500).1
}

#[tokio::test(start_paused = true)]
async fn measured_latencies_depend_on_the_size_and_on_earlier_reads() {
    let emulator = start_emulator(Profile::S3Measured).await;
    let large_body = "x".repeat(60 << 10);
    let send = async |method: Method, body: &str, range: &str| {
        let headers = [("range", range)];
        measure_median_ms(async |key| {
            send_with_headers(&emulator, method.clone(), &key, body, &headers).await
        })
        .await
    };
    for (method, body, range, expected_ms) in [
        (Method::PUT, "small", "bytes=0-0", 49),
        (Method::GET, "", "bytes=0-1", 56),
        (Method::GET, "", "bytes=0-1", 23),
        (Method::GET, "", "bytes=2-3", 56),
        (Method::PUT, &large_body, "bytes=0-0", 56),
        (Method::GET, "", "bytes=0-1", 56),
    ] {
        let median_ms = send(method.clone(), body, range).await;
        assert!(median_ms.abs_diff(expected_ms + 1) <= 4, "{method} {range}: {median_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_put_that_overlaps_the_winner_gets_409() {
    for profile in [Profile::S3, Profile::S3Measured] {
        let emulator = start_emulator(profile).await;
        let create = async |_| {
            send_with_headers(&emulator, Method::PUT, "key", "", &[("if-none-match", "*")]).await.0
        };
        let statuses = join_all((0..200).map(create)).await;
        let count_status = |status| statuses.iter().filter(|it| **it == status).count();
        assert_eq!((count_status(200), count_status(409) + count_status(412)), (1, 199));
        let expected_counts = if profile == Profile::S3 { 0..1 } else { 70..130 };
        assert!(expected_counts.contains(&count_status(409)), "{statuses:?}");
        assert_eq!(join_all((0..20).map(create)).await, [412; 20]);
    }
}
