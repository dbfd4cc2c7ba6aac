//! Cancellations of a job that has missed its heartbeats, which its client starts again.

use axum::body::Body;
use axum::http::Request;
use serde_json::{Value, json};
use zograph_commit::format::{JOB_TREE, JobId};
use zograph_commit::{Job, JobRequest, JobStart};
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::support::{Reply, build_file_table, call_service, send_to_service};

const WRITE_ID: &str = "w";

async fn open_job(service: &Service) -> Job {
    let main = service.get_database().node().get_branch("main").unwrap();
    let request = JobRequest { write_id: Some(WRITE_ID.to_owned()), ..JobRequest::new("update") };
    match main.open_job(request).await.unwrap() {
        JobStart::Opened(job) => job,
        JobStart::AlreadyCommitted { .. } => panic!("the job's write ID is committed"),
    }
}

/// Returns a service and the ID of its overdue job.
async fn create_overdue_job() -> (Service, String) {
    let store = Store::in_memory(Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    // Dropping the handle stops the heartbeats.
    let job_id = open_job(&service).await.format_id();
    tokio::time::sleep(JobRequest::new("update").timeout * 2).await;
    (service, job_id)
}

async fn cancel_job(service: &Service, job_id: &str) -> Value {
    let request = Request::delete(format!("/v1/jobs/{job_id}")).body(Body::empty()).unwrap();
    send_to_service(service, request).await.into_success()
}

async fn send_commit(service: &Service) -> Reply {
    let request = json!({"write_id": WRITE_ID, "mutations": [build_file_table()]});
    call_service(service, "/v1/commit", request, None).await
}

#[tokio::test(start_paused = true)]
async fn cancelling_an_overdue_job_fences_its_write_id() {
    let (service, job_id) = create_overdue_job().await;
    assert_eq!(cancel_job(&service, &job_id).await["state"], "failed");
    send_commit(&service).await.assert_error(409, "write_id_fenced", "cancelled");
}

#[tokio::test(start_paused = true)]
async fn cancelling_an_overdue_job_aborts_the_job_that_restarted_its_write() {
    let (service, job_id) = create_overdue_job().await;
    let restarted_job = open_job(&service).await;
    cancel_job(&service, &job_id).await;
    let job = service.get_database().get_job(&restarted_job.format_id()).await.unwrap();
    assert!(job.error.is_some_and(|error| error.message.contains("cancelled")));
    send_commit(&service).await.assert_error(409, "write_id_fenced", "cancelled");
}

#[tokio::test(start_paused = true)]
async fn cancelling_an_overdue_job_keeps_a_later_commit_of_its_write_id() {
    let (service, job_id) = create_overdue_job().await;
    let receipt = send_commit(&service).await.into_success();
    let job = cancel_job(&service, &job_id).await;
    assert_eq!((&job["version"], &job["write_id"]), (&receipt["version"], &json!(WRITE_ID)));
    let replay = send_commit(&service).await.into_success();
    assert_eq!((&replay["version"], &replay["replayed"]), (&receipt["version"], &json!(true)));
}

#[tokio::test(start_paused = true)]
async fn the_result_of_an_update_job_is_an_object() {
    let store = Store::in_memory(Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    let table = json!({"query": "CREATE NODE TABLE Item(id INT64 PRIMARY KEY, size INT64)"});
    call_service(&service, "/v1/query", table, None).await.into_success();
    let update =
        json!({"query": "MATCH (n:Item) SET n.size = 1 RETURN count(n) AS c", "as_job": true});
    call_service(&service, "/v1/query", update, None).await.into_success();
    let main = service.get_database().node().get_branch("main").unwrap();
    let (_, snapshot) = main.read_state().await.unwrap();
    let mut rows = snapshot.scan(JOB_TREE, Default::default(), Default::default());
    let key = rows.next().await.unwrap().unwrap().key;
    let job_id = JobId(u128::from_be_bytes(key[..].try_into().unwrap())).to_text(main.name());
    let result = service.get_database().get_job(&job_id).await.unwrap().result.unwrap();
    assert_eq!((&result["columns"], &result["rows"]), (&json!(["c"]), &json!([[0]])));
}
