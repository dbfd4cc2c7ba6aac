//! The stored list of tokens: its expiry, its formats and damage to it, on tokio's paused clock.

use std::time::Duration;

use futures::future::join_all;
use jiff::Timestamp;
use proptest::prelude::*;
use proptest::sample::Index;
use serde_json::{Value, json};
use zograph_emulator::{Emulator, EmulatorArguments, Profile};
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store, encode_object_in_format};

use crate::support::{call_service, create_s3_store, wait_until};

const TOKENS_KEY: &str = "access/tokens";

async fn open_service() -> (Service, Store) {
    let store = Store::in_memory(Runtime::seeded(1));
    (Service::open(store.clone(), ServiceOptions::default()).await.unwrap(), store)
}

async fn create_reader(service: &Service) -> String {
    let request = json!({"name": "reader", "grants": {"read": ["main", "a*?"]}});
    let created = call_service(service, "/v1/tokens", request, None).await.into_success();
    created["secret"].as_str().unwrap().to_owned()
}

#[tokio::test(start_paused = true)]
async fn list_that_is_deleted_and_written_again_replaces_the_cached_one() {
    let (service, store) = open_service().await;
    let get_status = async |secret: &str| {
        call_service(&service, "/v1/log", Value::Null, Some(secret)).await.status
    };
    let old_secret = create_reader(&service).await;
    assert_eq!(get_status(&old_secret).await, 200);
    // Both lists have revision 1.
    let (other_service, other_store) = open_service().await;
    let new_secret = create_reader(&other_service).await;
    store.delete(vec![TOKENS_KEY.to_owned()]).await.unwrap();
    store.put_once(TOKENS_KEY, other_store.get(TOKENS_KEY).await.unwrap().bytes).await.unwrap();
    tokio::time::sleep(Duration::from_secs(5)).await;
    assert_eq!((get_status(&old_secret).await, get_status(&new_secret).await), (401, 200));
}

#[tokio::test(start_paused = true)]
async fn server_of_a_replaced_database_neither_accepts_nor_changes_the_new_tokens() {
    let (old_service, store) = open_service().await;
    let old_secret = create_reader(&old_service).await;
    let read_cached_version = async |secret: &str| {
        let request = json!({"version": 1, "requests": []});
        call_service(&old_service, "/v1/read", request, Some(secret)).await
    };
    read_cached_version(&old_secret).await.into_success();
    tokio::time::sleep(Duration::from_secs(5)).await;
    let keys = store.list("").await.unwrap().into_iter().map(|object| object.key);
    store.delete(keys.collect()).await.unwrap();
    let new_service = Service::open(store.clone(), ServiceOptions::default()).await.unwrap();
    let new_secret = create_reader(&new_service).await;
    read_cached_version(&new_secret).await.assert_error(500, "damaged", "heads/main");
    let reply = call_service(&old_service, "/v1/tokens", json!({"name": "late"}), None).await;
    reply.assert_error(500, "damaged", "heads/main");
    let reply = call_service(&old_service, "/readyz", Value::Null, None).await;
    reply.assert_error(500, "damaged", "heads/main");
}

#[tokio::test(start_paused = true)]
async fn token_expires_on_every_server_and_then_frees_its_name() {
    let (service, store) = open_service().await;
    let other = Service::open(store, ServiceOptions::default()).await.unwrap();
    let create_token = async |expires_in_s: u64| {
        let request =
            json!({"name": "ci", "grants": {"read": ["*"]}, "expires_in_s": expires_in_s});
        call_service(&service, "/v1/tokens", request, None).await
    };
    for invalid in [0, u64::MAX] {
        create_token(invalid).await.assert_error(400, "invalid_request", "expires_in_s");
    }
    let created = create_token(60).await.into_success();
    let read_log = async |service| {
        call_service(service, "/v1/log", Value::Null, created["secret"].as_str()).await
    };
    tokio::time::sleep(Duration::from_secs(59)).await;
    assert_eq!((read_log(&service).await.status, read_log(&other).await.status), (200, 200));
    create_token(60).await.assert_error(409, "conflict", "already exists");
    tokio::time::sleep(Duration::from_secs(1)).await;
    for service in [&service, &other] {
        read_log(service).await.assert_error(401, "unauthenticated", "ci has expired");
    }
    let list = call_service(&other, "/v1/tokens", Value::Null, None).await.into_success();
    // The lifetime starts at the upper bound of a clock that is read in whole seconds.
    assert_eq!(list["tokens"][0]["expires_at"], "2027-01-15T08:01:01.000Z");
    create_token(60).await.into_success();
    assert_eq!(read_log(&other).await.status, 401);
}

/// The emulator's clock is the wall clock, which its responses truncate to a second.
#[tokio::test]
async fn no_server_accepts_a_token_after_expires_at_although_its_clock_estimate_lags() {
    let emulator =
        Emulator::start(&EmulatorArguments::on_ephemeral_port(Profile::None)).await.unwrap();
    let mut services = Vec::new();
    for _ in 0..4 {
        let store = create_s3_store(&emulator, "s3://zograph/database");
        services.push(Service::open(store, ServiceOptions::default()).await.unwrap());
    }
    let request = json!({"name": "ci", "grants": {"read": ["*"]}, "expires_in_s": 1});
    let created = call_service(&services[0], "/v1/tokens", request, None).await.into_success();
    let read_log = async |service| {
        call_service(service, "/v1/log", Value::Null, created["secret"].as_str()).await.status
    };
    // This caches the token, so no later response of the store improves an estimate.
    join_all(services.iter().map(read_log)).await;
    let list = call_service(&services[0], "/v1/tokens", Value::Null, None).await.into_success();
    let expiry: Timestamp = list["tokens"][0]["expires_at"].as_str().unwrap().parse().unwrap();
    // The margin covers the rounding to milliseconds.
    wait_until(async || Timestamp::now() > expiry + Duration::from_millis(5)).await;
    assert_eq!(join_all(services.iter().map(read_log)).await, [401; 4]);
}

#[tokio::test(start_paused = true)]
async fn tokens_of_format_1_never_expire_and_survive_an_edit() {
    let (service, store) = open_service().await;
    let (hash, created_at) = (*blake3::hash(b"zg_old").as_bytes(), "2026-01-01T00:00:00Z");
    let grants = (vec!["main"], Vec::<&str>::new(), Vec::<&str>::new());
    let stored = (1u64, vec![("old", (hash, ("old", grants, created_at)))]);
    store.put_once(TOKENS_KEY, encode_object_in_format(1, &stored)).await.unwrap();
    call_service(&service, "/v1/log", Value::Null, Some("zg_old")).await.into_success();
    create_reader(&service).await;
    tokio::time::sleep(Duration::from_secs(5)).await;
    call_service(&service, "/v1/log", Value::Null, Some("zg_old")).await.into_success();
    let list = call_service(&service, "/v1/tokens", Value::Null, None).await.into_success();
    let token = &list["tokens"][0];
    assert_eq!(json!([token["created_at"], token["expires_at"]]), json!([created_at, null]));
}

#[tokio::test(start_paused = true)]
async fn tokens_and_write_ids_of_format_2_keep_their_meaning() {
    let (service, store) = open_service().await;
    let (hash, expires_at) = (*blake3::hash(b"zg_old").as_bytes(), "2999-01-01T00:00:00.000Z");
    let grants = (vec!["main"], vec!["agent/*"], vec!["own"]);
    let token = (hash, ("old", grants, "2026-01-01T00:00:00Z", Some(expires_at)));
    let stored = encode_object_in_format(2, &(1u64, vec![("old", &token)]));
    store.put_once(TOKENS_KEY, stored).await.unwrap();
    let digest = *blake3::hash(&encode_object_in_format(2, &("revoke", "old"))).as_bytes();
    let claim = encode_object_in_format(2, &(digest, Some(&token)));
    store.put_once(&format!("access/writes/{}", blake3::hash(b"w")), claim).await.unwrap();
    call_service(&service, "/v1/log", Value::Null, Some("zg_old")).await.into_success();
    create_reader(&service).await;
    let list = call_service(&service, "/v1/tokens", Value::Null, None).await.into_success();
    let listed = &list["tokens"][0];
    let expected = json!({"read": ["main"], "write": ["agent/*"], "admin": ["own"]});
    assert_eq!((&listed["grants"], &listed["expires_at"]), (&expected, &json!(expires_at)));
    let request = axum::http::Request::delete("/v1/tokens?name=old&write_id=w");
    let reply =
        crate::support::send_to_service(&service, request.body(Default::default()).unwrap());
    assert_eq!(reply.await.into_success(), *listed);
}

/// Replaces the byte at `index` by `replacement`, and sends requests that decode the list.
async fn check_damage(index: Index, replacement: Vec<u8>, recomputes_checksum: bool) {
    let (service, store) = open_service().await;
    let secret = create_reader(&service).await;
    let original = store.get(TOKENS_KEY).await.unwrap().bytes;
    let mut bytes = original[..original.len() - if recomputes_checksum { 8 } else { 0 }].to_vec();
    let index = index.index(bytes.len());
    bytes.splice(index..=index, replacement);
    if recomputes_checksum {
        bytes.extend(xxhash_rust::xxh3::xxh3_64(&bytes).to_le_bytes());
    }
    let is_detectable = !recomputes_checksum && bytes != original;
    store.put_once(TOKENS_KEY, bytes.into()).await.unwrap();

    let unknown_reply = call_service(&service, "/v1/log", Value::Null, Some("unknown")).await;
    assert_ne!(unknown_reply.status, 200);
    for reply in [
        unknown_reply,
        call_service(&service, "/v1/log", Value::Null, Some(&secret)).await,
        call_service(&service, "/v1/tokens", Value::Null, None).await,
        call_service(&service, "/v1/tokens", json!({"name": "other"}), None).await,
    ] {
        assert!(!reply.body.to_string().contains("panicked"), "{reply:?}");
        assert!(!is_detectable || reply.body["error"]["code"] == "damaged", "{reply:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig {
        rng_seed: proptest::test_runner::RngSeed::Fixed(1),
        failure_persistence: None,
        ..ProptestConfig::default()
    })]

    #[test]
    fn damaged_list_is_an_error_and_a_malformed_one_admits_no_unknown_secret(
        index: Index,
        // The second is the varint of `u64::MAX`.
        replacement in prop_oneof![
            prop::collection::vec(any::<u8>(), 0..3),
            Just([&[0xff; 9][..], &[1]].concat()),
        ],
        recomputes_checksum: bool,
    ) {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.enable_time().start_paused(true).build().unwrap();
        runtime.block_on(check_damage(index, replacement, recomputes_checksum));
    }
}
