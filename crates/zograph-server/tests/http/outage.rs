//! Answers while the store fails, on tokio's paused clock.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::time::{Instant, sleep};
use zograph_emulator::{Emulator, EmulatorArguments, Faults, Outage, Profile};
use zograph_server::{AnonymousAccess, Server, ServerOptions, Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::backend::DelayedBackend;
use crate::support::{
    call_service, create_client_builder, create_s3_store, send_request, wait_until,
};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);

async fn open_service() -> (Service, Arc<DelayedBackend>) {
    let (backend, mut options) = (DelayedBackend::create(false), ServiceOptions::default());
    options.limits.request_timeout = REQUEST_TIMEOUT;
    let store = Store::new(backend.clone(), Runtime::seeded(1));
    (Service::open(store, options).await.unwrap(), backend)
}

#[tokio::test(start_paused = true)]
async fn interrupted_write_names_its_generated_id_and_a_read_is_refused() {
    let (service, backend) = open_service().await;
    let send = async |path, body| call_service(&service, path, body, None).await;
    backend.set_failing_prefix(Some(""));
    let start = Instant::now();
    let (write, read) = tokio::join!(
        send("/v1/commit", json!({"mutations": []})),
        send("/v1/read", json!({"requests": []})),
    );
    assert_eq!(start.elapsed(), REQUEST_TIMEOUT);
    write.assert_error(504, "outcome_unknown", "2s");
    read.assert_error(503, "unavailable", "2s");

    backend.set_failing_prefix(None);
    let write_id = write.body["error"]["details"]["write_id"].as_str().unwrap();
    let commit = json!({"write_id": write_id, "mutations": []});
    wait_until(async || send("/v1/commit", commit.clone()).await.status == 200).await;
    assert_eq!(send("/v1/tables", Value::Null).await.into_success()["version"], 2);
}

#[tokio::test(start_paused = true)]
async fn server_that_cannot_see_revocations_stops_accepting_tokens() {
    let (service, backend) = open_service().await;
    let request = json!({"name": "reader", "grants": {"read": ["*"]}});
    let created = call_service(&service, "/v1/tokens", request, None).await.into_success();
    let token = created["secret"].as_str();
    let read_log = async |token| call_service(&service, "/v1/log", Value::Null, token).await;
    read_log(token).await.into_success();
    backend.set_failing_prefix(Some("access/tokens"));
    // The documented bound on the delay of a revocation.
    sleep(Duration::from_secs(5)).await;
    assert_eq!(read_log(token).await.status, 503);
    read_log(None).await.into_success();
    backend.set_failing_prefix(None);
    wait_until(async || read_log(token).await.status == 200).await;
}

#[tokio::test(start_paused = true)]
async fn only_an_unrestricted_listener_keeps_its_metrics_during_an_outage() {
    for (anonymous_access, expected) in
        [(AnonymousAccess::Local, 503), (AnonymousAccess::Unrestricted, 200)]
    {
        let backend = DelayedBackend::create(false);
        let store = Store::new(backend.clone(), Runtime::seeded(1));
        let options = ServiceOptions { anonymous_access, ..ServiceOptions::default() };
        let service = Service::open(store, options).await.unwrap();
        let get_metrics = async || {
            let request = axum::http::Request::get("/metrics").body(Default::default()).unwrap();
            service.answer_request(request, Some([127, 0, 0, 1].into())).await.status()
        };
        assert_eq!(get_metrics().await, 200);
        backend.set_failing_prefix(Some(""));
        sleep(Duration::from_secs(100)).await;
        assert_eq!(get_metrics().await, expected);
        backend.set_failing_prefix(None);
        assert_eq!(get_metrics().await, 200);
    }
}

#[tokio::test(start_paused = true)]
async fn server_that_starts_during_an_outage_waits_for_its_end() {
    let backend = DelayedBackend::create(false);
    backend.set_failing_prefix(Some(""));
    let store = Store::new(backend.clone(), Runtime::seeded(1));
    let mut start = std::pin::pin!(Server::bind(store, ServerOptions::default()));
    assert!(tokio::time::timeout(Duration::from_secs(600), &mut start).await.is_err());
    backend.set_failing_prefix(None);
    // The commit pool's threads run on the real clock.
    tokio::time::resume();
    start.await.unwrap().serve_until(async {}).await;
}

#[tokio::test]
async fn waiting_server_answers_503_and_a_denied_one_fails() {
    let emulator =
        Emulator::start(&EmulatorArguments::on_ephemeral_port(Profile::None)).await.unwrap();
    let set_outage = |outage| emulator.set_faults(Faults { outage, ..Faults::default() }).unwrap();
    let listen = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    let bind_server = || {
        let options = ServerOptions { listen, ..ServerOptions::default() };
        Server::bind(create_s3_store(&emulator, "s3://zograph/database"), options)
    };
    set_outage(Some(Outage::Denied));
    assert!(bind_server().await.err().unwrap().to_string().contains("AccessDenied"));

    set_outage(Some(Outage::Error));
    let client = create_client_builder().build().unwrap();
    let get_readiness = || send_request(client.get(format!("http://{listen}/readyz")));
    let (server, ()) = tokio::join!(biased; bind_server(), async {
        get_readiness().await.assert_error(503, "unavailable", "has not opened its database");
        set_outage(None);
    });
    server.unwrap().serve_until(async { drop(get_readiness().await.into_success()) }).await;
}

#[tokio::test(start_paused = true)]
async fn write_query_that_waits_for_a_failing_store_does_not_exceed_its_limit() {
    check_query_during_outage("MERGE (f:File {path: '1'}) SET f.size = 1", 6).await;
}

#[tokio::test(start_paused = true)]
async fn read_query_that_waits_for_a_failing_store_does_not_exceed_its_limit() {
    check_query_during_outage("MATCH (f:File {path: '1'}) RETURN f.size", 25).await;
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "limit_exceeded")]
async fn scan_that_waits_for_a_failing_store_does_not_exceed_its_limit() {
    check_query_during_outage("MATCH (f:File) RETURN sum(f.size)", 25).await;
}

async fn check_query_during_outage(text: &str, duration_s: u64) {
    let query = json!({ "query": text });
    let requests = [("/v1/transaction", json!({"statements": [query]})), ("/v1/query", query)];
    for ((path, request), is_silent) in
        requests.into_iter().flat_map(|request| [(request.clone(), false), (request, true)])
    {
        let (writer, backend) = open_service().await;
        for query in [
            "CREATE NODE TABLE File(path STRING PRIMARY KEY, size INT64)",
            "UNWIND range(1, 20000) AS size CREATE (:File {path: toString(size), size: size})",
        ] {
            call_service(&writer, "/v1/query", json!({ "query": query }), None)
                .await
                .into_success();
        }
        writer.get_database().node().get_branch("main").unwrap().checkpoint().await.unwrap();
        writer.close().await;
        let store = Store::new(backend.clone(), Runtime::seeded(2));
        let service = Service::open(store, ServiceOptions::default()).await.unwrap();
        call_service(&service, "/v1/commit", json!({"mutations": []}), None).await.into_success();
        backend.set_failing_prefix((!is_silent).then_some("data/"));
        let held_gets = is_silent.then(|| backend.range_lock.try_write().unwrap());
        let end_outage = async {
            sleep(Duration::from_secs(duration_s)).await;
            drop(held_gets);
            backend.set_failing_prefix(None);
        };
        let (reply, ()) = tokio::join!(call_service(&service, path, request, None), end_outage);
        assert!(matches!(reply.status, 200 | 503), "{reply:?}");
    }
}
