//! Tokens with `write_rows`: how their grants combine, and their access to jobs and uploads.

use axum::body::Body;
use axum::http::Request;
use serde_json::{Value, json};
use zograph::load::UploadId;
use zograph_commit::{JobRequest, JobStart};
use zograph_server::{AnonymousAccess, Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::support::{build_file_table, call_service};

/// Returns a service whose `main` has the table `File`, and the secret of the token `bot`.
async fn open_service() -> (Service, String) {
    let options =
        ServiceOptions { anonymous_access: AnonymousAccess::Unrestricted, ..Default::default() };
    let service = Service::open(Store::in_memory(Runtime::seeded(1)), options).await.unwrap();
    let mut notes = build_file_table();
    notes["table"] = "Notes".into();
    let request = json!({"mutations": [build_file_table(), notes]});
    call_service(&service, "/v1/commit", request, None).await.into_success();
    let grants =
        json!({"write": ["agent/*"], "write_rows": ["main", "agent/*"], "tables": ["Note*"]});
    let token =
        call_service(&service, "/v1/tokens", json!({"name": "bot", "grants": grants}), None);
    let secret = token.await.into_success()["secret"].as_str().unwrap().to_owned();
    (service, secret)
}

async fn send_deletion(service: &Service, path: &str, secret: &str) -> u16 {
    let request = Request::delete(path).header("authorization", format!("Bearer {secret}"));
    service.answer_request(request.body(Body::empty()).unwrap(), None).await.status().as_u16()
}

#[tokio::test(start_paused = true)]
async fn tables_limit_only_the_branches_without_the_write_right() {
    let (service, secret) = open_service().await;
    let post = async |path, body| call_service(&service, path, body, Some(&secret)).await;
    let insert = async |branch, table| {
        let query = format!("CREATE (:{table} {{path: '{branch}'}})");
        post("/v1/query", json!({"branch": branch, "query": query})).await
    };
    insert("main", "Notes").await.into_success();
    insert("main", "File").await.assert_error(403, "forbidden", "\"File\"");
    post("/v1/branches", json!({"branch": "agent/1"})).await.into_success();
    insert("agent/1", "Notes").await.into_success();
    post("/v1/merge", json!({"source": "agent/1"})).await.into_success();
    insert("agent/1", "File").await.into_success();
    post("/v1/merge", json!({"source": "agent/1"})).await.assert_error(
        403,
        "forbidden",
        "\"File\"",
    );
    // The load is refused before it becomes a job.
    let request = json!({"write_id": "w", "inputs": [{"table": "File", "name": "a.csv"}]});
    post("/v1/loads", request).await.assert_error(403, "forbidden", "\"File\"");
}

#[tokio::test(start_paused = true)]
async fn write_rows_and_tables_need_each_other() {
    let (service, _) = open_service().await;
    for grants in [json!({"write": ["main"], "tables": ["Note"]}), json!({"write_rows": ["main"]})]
    {
        let reply =
            call_service(&service, "/v1/tokens", json!({"name": "a", "grants": grants}), None);
        reply.await.assert_error(400, "invalid_request", "together");
    }
}

#[tokio::test(start_paused = true)]
async fn token_follows_and_cancels_only_its_own_jobs() {
    let (service, secret) = open_service().await;
    let call = async |path: &str, body| call_service(&service, path, body, Some(&secret)).await;
    let main = service.get_database().node().get_branch("main").unwrap();
    for (owner, expected_status) in [(None, 403), (Some("other"), 403), (Some("bot"), 200)] {
        for cancels_by_write_id in [false, true] {
            let write_id = Some(format!("{owner:?} {cancels_by_write_id}"));
            let request = JobRequest {
                write_id: write_id.clone(),
                owner: owner.map(str::to_owned),
                ..JobRequest::new("load")
            };
            let Ok(JobStart::Opened(job)) = main.open_job(request).await else {
                panic!("the job did not open")
            };
            let (path, is_own) = (format!("/v1/jobs/{}", job.format_id()), expected_status == 200);
            assert_eq!(call(&path, Value::Null).await.status, expected_status);
            let list = call("/v1/jobs", Value::Null).await.into_success();
            assert_eq!(list.to_string().contains(&job.format_id()), is_own);
            let status = match cancels_by_write_id {
                true => {
                    call("/v1/write-status", json!({"write_id": write_id, "cancel": true}))
                        .await
                        .status
                }
                false => send_deletion(&service, &path, &secret).await,
            };
            assert_eq!(status, expected_status);
            let job = call_service(&service, &path, Value::Null, None).await.into_success();
            assert_eq!(job["state"], if is_own { "failed" } else { "running" });
        }
    }
}

#[tokio::test(start_paused = true)]
async fn token_cannot_reach_the_uploads_of_another_client() {
    let (service, secret) = open_service().await;
    let (database, path) = (service.get_database(), "/v1/uploads?write_id=w");
    let upload = UploadId { branch: "main".to_owned(), write_id: "w".to_owned() };
    let part = database.upload_part(&upload, "path\na\n".into()).await.unwrap();
    let parts = call_service(&service, path, Value::Null, Some(&secret)).await.into_success();
    assert_eq!(parts["part_ids"], json!([]));
    assert_eq!(send_deletion(&service, path, &secret).await, 204);
    assert_eq!(database.list_uploaded_parts(&upload).await.unwrap().part_ids, [part.part_id]);
}

/// A known issue: see `journal/bug-row-rights-take-write-ids.md`.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "has blocked the write of another client")]
async fn token_cannot_block_the_write_id_of_another_client() {
    let (service, secret) = open_service().await;
    call_service(&service, "/v1/write-status", json!({"write_id": "hourly-14"}), Some(&secret))
        .await;
    let request = json!({"write_id": "hourly-14", "query": "CREATE (:File {path: 'a'})"});
    let reply = call_service(&service, "/v1/query", request, None).await;
    assert_eq!(reply.status, 200, "the token has blocked the write of another client: {reply:?}");
}
