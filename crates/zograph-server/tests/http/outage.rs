//! Answers while the store does not respond.

use std::time::Duration;

use reqwest::Method;
use serde_json::json;
use zograph_emulator::{Emulator, EmulatorArguments, Faults, Outage, Profile};

use crate::access::create_token;
use crate::support::{TestServer, create_s3_store, send_request, wait_until};

async fn start_server_on_emulator() -> (TestServer, Emulator) {
    let emulator =
        Emulator::start(&EmulatorArguments::on_ephemeral_port(Profile::None)).await.unwrap();
    let store = create_s3_store(&emulator, "s3://zograph/test");
    let request_timeout = Duration::from_secs(2);
    let server = TestServer::start_with(store, |options| {
        options.service.limits.request_timeout = request_timeout
    });
    (server.await, emulator)
}

#[tokio::test]
async fn interrupted_write_names_its_generated_id_and_a_read_is_refused() {
    let (server, emulator) = start_server_on_emulator().await;
    emulator.set_faults(Faults { outage: Some(Outage::Error), ..Faults::default() }).unwrap();
    let (write, read) = tokio::join!(
        server.post_json("/v1/commit", json!({"mutations": []})),
        server.post_json("/v1/read", json!({"requests": []})),
    );
    write.assert_error(504, "outcome_unknown", "2s");
    read.assert_error(503, "unavailable", "2s");

    emulator.set_faults(Faults::default()).unwrap();
    let commit = json!({"write_id": write.body["error"]["details"]["write_id"].as_str().unwrap(), "mutations": []});
    wait_until(async || server.post_json("/v1/commit", commit.clone()).await.status == 200).await;
    assert_eq!(server.get_json("/v1/tables").await.into_success()["version"], 2);
}

#[tokio::test]
async fn server_that_cannot_see_revocations_stops_accepting_tokens() {
    let (server, emulator) = start_server_on_emulator().await;
    let token = create_token(&server, "reader", json!({"read": ["*"]})).await;
    let read_log = async || {
        send_request(server.build_request(Method::GET, "/v1/log").bearer_auth(&token)).await
    };
    read_log().await.into_success();
    let faults = r#"{"outage": "error", "key_contains": "access/tokens"}"#;
    emulator.set_faults(serde_json::from_str(faults).unwrap()).unwrap();
    wait_until(async || read_log().await.status == 503).await;
    server.get_json("/v1/log").await.into_success();
    emulator.set_faults(Faults::default()).unwrap();
    wait_until(async || read_log().await.status == 200).await;
}
