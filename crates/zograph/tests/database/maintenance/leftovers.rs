//! The collection of upload parts and of the statuses of jobs, and on a store that is nearly full.

use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;
use zograph::load::UploadId;
use zograph::{Database, Error, ErrorCode, NodeOptions};
use zograph_commit::{JobRequest, JobState};

use super::fixture::{Cluster, EIGHT_DAYS};
use crate::harness::upsert_files;

#[tokio::test(start_paused = true)]
async fn collector_paused_at_any_request_keeps_a_part_that_is_sent_again() {
    let upload = UploadId { branch: "main".into(), write_id: "load".into() };
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(1).await;
        let send_part = || writer.database.upload_part(&upload, "path\na\n".into());
        let part_id = send_part().await.unwrap().part_id;
        cluster.advance_time(EIGHT_DAYS).await;
        let collector = cluster.start_process();
        let mut collection = Box::pin(collector.database.delete_expired_parts());
        if !collector.pause_during(request_count, &mut collection).await {
            break;
        }
        send_part().await.unwrap();
        let list_parts = async || writer.database.list_uploaded_parts(&upload).await.unwrap();
        assert_eq!(list_parts().await.part_ids, [part_id]);
        collector.resume();
        collection.await.unwrap();
        assert_eq!(list_parts().await.part_ids, [part_id], "request {request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn job_stores_a_bounded_part_of_a_huge_error() {
    let (_cluster, writer) = Cluster::create(1).await;
    let (main, name) = (writer.get_branch("main"), "é".repeat(4 << 20));
    let job = main.open_maintenance_job(JobRequest::new("test")).await.unwrap();
    let error = Error::new(ErrorCode::InvalidRequest, format!("column {name} does not exist"))
        .with_details(json!({"table": "File", "column_name": name}));
    job.fail(error).await.unwrap();
    let JobState::Failed(error) = main.get_job(job.id()).await.unwrap().state else { panic!() };
    assert!(error.message.len() < 100_000, "{} bytes", error.message.len());
    assert!(error.message.starts_with("column é") && error.message.ends_with("é does not exist"));
    assert_eq!(error.get_details(), json!({"table": "File"}));
}

#[tokio::test(start_paused = true)]
async fn huge_status_of_an_earlier_release_stops_no_collection_and_is_deleted() {
    let (cluster, writer) = Cluster::create(1).await;
    let main = writer.get_branch("main");
    let job = main.open_maintenance_job(JobRequest::new("test")).await.unwrap();
    let mut error = Error::new(ErrorCode::InvalidRequest, "");
    error.message = "x".repeat(40 << 20);
    job.fail(error).await.unwrap();
    main.checkpoint().await.unwrap();
    cluster.advance_time(EIGHT_DAYS).await;
    writer.set_retention("main", 0).await;

    let store = cluster.start_process().database.store().clone();
    let options =
        NodeOptions { memory_bytes: Some(128 << 20), cache_bytes: 8 << 20, ..Default::default() };
    let small = Database::new(store, options);
    assert!(small.collect_garbage(Default::default()).await.unwrap().deleted_intent_count > 0);
    writer.collect_all().await;
    assert_eq!(main.get_job(job.id()).await.unwrap_err().code, ErrorCode::NotFound);
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn collection_frees_space_although_no_checkpoint_can_be_stored() {
    let (cluster, writer) = Cluster::create(1).await;
    for size in 0..2 {
        writer.commit_fragment("main", upsert_files("f", 20, size)).await;
        writer.compact(json!({})).await;
    }
    cluster.advance_time(EIGHT_DAYS).await;
    writer.fail_file_puts();
    writer.commit("main", upsert_files("f", 20, 2)).await;
    let report = timeout(Duration::from_secs(60), writer.collect_all()).await.unwrap();
    assert!(report.deleted_file_count > 0);
}
