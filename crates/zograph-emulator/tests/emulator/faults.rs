//! The effect of each injected fault.

use std::time::{Duration, Instant};

use futures::TryStreamExt;
use object_store::ObjectStore;
use reqwest::Method;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use zograph_emulator::{EmulatorClient, Faults, Outage, Profile};

use crate::fixture::{Fixture, get_status, wait_until};

/// Starts an emulator that injects `faults` for the keys that contain `faulty`.
async fn start_with_faults(faults: Faults) -> Fixture {
    let fixture = Fixture::start(Profile::None, None).await;
    fixture.emulator.set_faults(Faults { key_contains: "faulty".into(), ..faults }).unwrap();
    fixture
}

async fn send_raw_put(fixture: &Fixture) -> TcpStream {
    let mut stream = TcpStream::connect(fixture.emulator.get_address()).await.unwrap();
    stream.write_all(b"PUT /zograph/faulty HTTP/1.1\r\ncontent-length: 1\r\n\r\nx").await.unwrap();
    stream
}

fn get_object_count(fixture: &Fixture) -> u64 {
    fixture.emulator.get_statistics().object_count
}

#[tokio::test]
async fn error_responses_apply_the_write_only_when_documented() {
    for (faults, expected_status, expected_count) in [
        (Faults { apply_then_error: 1.0, ..Faults::default() }, 500, 1),
        (Faults { conflict: 1.0, ..Faults::default() }, 409, 0),
        (Faults { slow_down_burst: 1.0, ..Faults::default() }, 503, 0),
        (Faults { outage: Some(Outage::Error), ..Faults::default() }, 503, 0),
        (Faults { denied: 1.0, ..Faults::default() }, 403, 0),
        (Faults { apply_then_denied: 1.0, ..Faults::default() }, 403, 1),
        (Faults { bad_request: 1.0, ..Faults::default() }, 400, 0),
        (Faults { outage: Some(Outage::Denied), ..Faults::default() }, 403, 0),
        (Faults { outage: Some(Outage::ExpiredToken), ..Faults::default() }, 400, 0),
    ] {
        let fixture = start_with_faults(faults).await;
        let build_put = |key| fixture.build_put(key, "x").header("if-none-match", "*");
        assert_eq!(get_status(build_put("faulty")).await, expected_status);
        assert_eq!(get_object_count(&fixture), expected_count);
        assert_eq!(get_status(build_put("healthy")).await, 200);
        assert_eq!(fixture.emulator.get_statistics().fault_counts.values().sum::<u64>(), 1);
    }
}

#[tokio::test]
async fn connections_are_closed_or_reset() {
    let reset = Err(std::io::ErrorKind::ConnectionReset);
    for (faults, expected_result, expected_count) in [
        (Faults { apply_then_close: 1.0, ..Faults::default() }, Ok(0), 1),
        (Faults { apply_then_reset: 1.0, ..Faults::default() }, reset, 1),
        (Faults { outage: Some(Outage::Reset), ..Faults::default() }, reset, 0),
    ] {
        let fixture = start_with_faults(faults).await;
        let result = send_raw_put(&fixture).await.read(&mut [0; 16]).await;
        assert_eq!(result.map_err(|error| error.kind()), expected_result);
        assert_eq!(get_object_count(&fixture), expected_count);
    }
}

#[tokio::test]
async fn hanging_outage_neither_responds_nor_applies() {
    let fixture =
        start_with_faults(Faults { outage: Some(Outage::Hang), ..Faults::default() }).await;
    let request = fixture.build_put("faulty", "x").timeout(Duration::from_millis(200));
    assert!(request.send().await.unwrap_err().is_timeout());
    assert_eq!(get_object_count(&fixture), 0);
}

#[tokio::test]
async fn stalled_write_is_applied_after_its_client_disconnects() {
    let fixture = start_with_faults(Faults { stall: 1.0, ..Faults::default() }).await;
    let start_time = Instant::now();
    drop(send_raw_put(&fixture).await);
    wait_until(async || fixture.emulator.get_statistics().total.request_count == 1).await;
    assert!(start_time.elapsed() >= Duration::from_secs(1));
    assert_eq!(get_object_count(&fixture), 1);
}

#[tokio::test]
async fn burst_refuses_all_requests_until_faults_are_replaced() {
    let faults = Faults { slow_down_burst: 0.1, burst_duration_ms: 600_000, ..Faults::default() };
    let fixture = start_with_faults(faults).await;
    wait_until(async || get_status(fixture.build_put("faulty", "")).await == 503).await;
    for _ in 0..20 {
        assert_eq!(get_status(fixture.build_request(Method::GET, "faulty")).await, 503);
    }
    fixture.emulator.set_faults(Faults::default()).unwrap();
    assert_eq!(get_status(fixture.build_put("faulty", "")).await, 200);
}

#[tokio::test]
async fn listings_and_batch_deletes_fail_partially() {
    let faults = Faults { list_failure: 1.0, partial_delete: 1.0, ..Faults::default() };
    let fixture = Fixture::start(Profile::None, None).await;
    fixture.emulator.set_faults(faults).unwrap();
    let keys = (0..4).map(|index| index.to_string());
    for key in keys.clone() {
        assert_eq!(get_status(fixture.build_put(&key, "")).await, 200);
    }
    assert!(fixture.build_store().list(None).try_collect::<Vec<_>>().await.is_err());
    let first_page = fixture.build_request(Method::GET, "?list-type=2").send().await.unwrap();
    assert_eq!(first_page.status(), 200);
    assert!(first_page.text().await.is_err());
    let later_page = fixture.build_request(Method::GET, "?list-type=2&continuation-token=MA");
    assert_eq!(get_status(later_page).await, 500);

    let response = fixture.build_batch_delete(keys).send().await.unwrap();
    assert_eq!(response.status(), 200);
    assert_eq!(response.text().await.unwrap().matches("<Error>").count(), 2);
    assert_eq!(get_object_count(&fixture), 2);
}

#[tokio::test]
async fn admin_api_sets_reproducible_faults() {
    let fixture = Fixture::start(Profile::None, None).await;
    let admin = EmulatorClient::new(&fixture.emulator.get_endpoint()).unwrap();
    let mut histories = Vec::new();
    for seed in [1, 1, 2] {
        admin
            .set_faults(Faults { seed, apply_then_error: 0.25, ..Faults::default() })
            .await
            .unwrap();
        let mut statuses = Vec::new();
        for _ in 0..200 {
            statuses.push(get_status(fixture.build_put("key", "")).await);
        }
        let error_count = statuses.iter().filter(|status| **status == 500).count() as u64;
        assert!((30..70).contains(&error_count), "{error_count} errors");
        let statistics = admin.reset_statistics().await.unwrap();
        assert_eq!(statistics.total.by_status[&500], error_count);
        assert_eq!(statistics.fault_counts["apply_then_error"], error_count);
        histories.push(statuses);
    }
    assert_eq!(histories[0], histories[1]);
    assert_ne!(histories[0], histories[2]);

    let error = admin.set_faults(Faults { stall: 1.5, ..Faults::default() }).await.unwrap_err();
    assert!(error.to_string().contains("stall must be between 0 and 1"), "{error}");
    let url = format!("{}/_emulator/faults", fixture.emulator.get_endpoint());
    assert_eq!(get_status(fixture.client.put(url).body(r#"{"stal": 1}"#)).await, 400);
}
