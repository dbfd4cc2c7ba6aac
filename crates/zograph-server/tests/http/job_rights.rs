//! The rights that reading, listing and cancelling a job need.

use axum::body::Body;
use axum::http::Request;
use serde_json::{Value, json};
use zograph_commit::JobRequest;
use zograph_server::{Service, ServiceOptions};
use zograph_store::{Runtime, Store};

use crate::support::{call_service, send_to_service};

#[tokio::test(start_paused = true)]
async fn maintenance_job_needs_the_right_that_starts_it() {
    let store = Store::in_memory(Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    let mut secrets = Vec::new();
    for grants in [json!({"write": ["*"]}), json!({"admin": ["main"]}), json!({"admin": ["*"]})] {
        let request = json!({"name": secrets.len().to_string(), "grants": grants});
        let created = call_service(&service, "/v1/tokens", request, None).await.into_success();
        secrets.push(created["secret"].as_str().unwrap().to_owned());
    }
    // The tokens from `first_allowed_index` on have the right.
    let check_rights = async |job_id: &str, kind: &str, first_allowed_index: usize| {
        for (index, secret) in secrets.iter().enumerate().take(first_allowed_index + 1) {
            let (path, is_allowed) = (format!("/v1/jobs/{job_id}"), index == first_allowed_index);
            let list = call_service(&service, "/v1/jobs", Value::Null, Some(secret)).await;
            assert_eq!(list.into_success().to_string().contains(job_id), is_allowed, "{kind}");
            for request in [Request::get(&path), Request::delete(&path)] {
                let request = request.header("authorization", format!("Bearer {secret}"));
                let reply = send_to_service(&service, request.body(Body::empty()).unwrap()).await;
                match is_allowed {
                    true => assert_eq!(reply.into_success()["kind"], kind),
                    false => reply.assert_error(403, "forbidden", "admin"),
                }
            }
        }
    };
    let database = service.get_database();
    for (all_branches, first_allowed_index) in [(false, 1), (true, 2)] {
        let request = json!({"all_branches": all_branches});
        let job = database.start_collection(serde_json::from_value(request.clone()).unwrap()).await;
        check_rights(job.unwrap().job_id(), "gc", first_allowed_index).await;
        let job = database.start_verification(serde_json::from_value(request).unwrap()).await;
        check_rights(job.unwrap().job_id(), "verify", first_allowed_index).await;
    }
    let main = database.node().get_branch("main").unwrap();
    for (kind, first_allowed_index) in [("compact", 1), ("backup", 2)] {
        let job = main.open_maintenance_job(JobRequest::new(kind)).await.unwrap();
        check_rights(&job.format_id(), kind, first_allowed_index).await;
    }
}

#[tokio::test(start_paused = true)]
async fn job_of_a_write_needs_the_write_right() {
    let store = Store::in_memory(Runtime::seeded(1));
    let service = Service::open(store, ServiceOptions::default()).await.unwrap();
    let main = service.get_database().node().get_branch("main").unwrap();
    for (right, expected_status) in [("read", 403), ("write", 200)] {
        let request = json!({"name": right, "grants": {right: ["main"]}});
        let created = call_service(&service, "/v1/tokens", request, None).await.into_success();
        let secret = created["secret"].as_str();
        // Without latency, the paused clock would not tell this from the last read of the tokens.
        tokio::time::sleep(std::time::Duration::from_millis(1)).await;
        for kind in ["load", "merge", "update", "index"] {
            let job = main.open_maintenance_job(JobRequest::new(kind)).await.unwrap();
            let path = format!("/v1/jobs/{}", job.format_id());
            let reply = call_service(&service, &path, Value::Null, secret).await;
            assert_eq!(reply.status, expected_status, "{kind}");
            let list = call_service(&service, "/v1/jobs", Value::Null, secret).await.into_success();
            assert_eq!(list.to_string().contains(&job.format_id()), right == "write", "{kind}");
        }
    }
}
