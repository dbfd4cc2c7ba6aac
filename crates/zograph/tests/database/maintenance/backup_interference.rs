//! Backups beside collections, and over a slow link.

use std::time::Duration;

use serde_json::json;
use tokio::time::Instant;

use super::backup::*;
use super::fixture::{Cluster, Process};
use crate::harness::*;

/// Returns `byte_count` hexadecimal digits, which compress to half of that.
pub(super) fn generate_text(cluster: &Cluster, byte_count: usize) -> String {
    (0..byte_count / 16).map(|_| format!("{:016x}", cluster.draw_below(u64::MAX))).collect()
}

/// Supersedes the files of `branch`, and returns how many files a collection then deletes.
async fn replace_and_collect(writer: &Process, branch: &str, size: i64) -> u64 {
    writer.commit_fragment(branch, upsert_files("f", 20, size)).await;
    writer.compact(json!({"branch": branch})).await;
    writer.collect_all().await.deleted_file_count
}

#[tokio::test(start_paused = true)]
async fn running_backup_defers_one_collection_and_survives_the_next() {
    let mut collection_count = 0;
    for request_count in (1..).step_by(4) {
        let (source, writer) = create_source(request_count).await;
        writer.set_retention("main", 0).await;
        let destination = source.create_empty_store();
        let (process, connection) = (source.start_process(), destination.start_process());
        // One object at a time, so that most are still to be read at the pause.
        let mut backup = Box::pin(run_backup(&process, &connection, RESCAN));
        if !connection.pause_during(request_count, &mut backup).await {
            break;
        }
        // After the last request of its job, the backup closes that job despite the pause.
        tokio::time::sleep(Duration::from_secs(2)).await;
        if writer.database.list_jobs(Default::default()).await.unwrap().jobs.is_empty() {
            continue;
        }
        assert_eq!(replace_and_collect(&writer, "fork", 2).await, 0);
        assert!(replace_and_collect(&writer, "fork", 3).await > 0, "request {request_count}");
        // The bounds stay, or the backup might lose its objects again and again.
        assert_eq!(writer.collect_all().await.expired_version_count, 0);
        connection.resume();
        backup.await.unwrap();
        destination.assert_undamaged().await;
        assert!(writer.collect_all().await.expired_version_count > 0);
        assert!(source.list_keys("deferred").is_empty());
        collection_count += 1;
    }
    assert!(collection_count > 5);
}

#[tokio::test(start_paused = true)]
async fn backup_over_a_slow_link_takes_the_time_of_its_data() {
    const BYTES_PER_SECOND: f64 = 1.2e6;
    let (source, writer) = Cluster::create(1).await;
    for index in 0..40 {
        let row = json!({"path": index.to_string(), "owner": generate_text(&source, 900_000)});
        writer.commit("main", json!([upsert("File", row)])).await;
    }
    let destination = source.create_empty_store();
    let (connection, start) = (destination.start_process(), Instant::now());
    connection.limit_transfer_rate(BYTES_PER_SECOND);
    let report = run_backup(&source.start_process(), &connection, Default::default()).await;
    let transfer_time_s = report.unwrap().copied_bytes as f64 / BYTES_PER_SECOND;
    let time_limit = Duration::from_secs_f64(transfer_time_s * 1.2 + 5.0);
    assert!(start.elapsed() < time_limit, "{:?} exceeds {time_limit:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn restore_and_verification_over_a_slow_link_take_the_time_of_their_data() {
    const BYTES_PER_SECOND: f64 = 0.5e6;
    let (source, writer) = Cluster::create(1).await;
    for index in 0..20 {
        let branch = format!("branch-{index}");
        writer.fork(&branch, "main").await;
        let row = json!({"path": "a", "owner": generate_text(&source, 900_000)});
        writer.commit_fragment(&branch, json!([upsert("File", row)])).await;
    }
    let backup = source.create_empty_store();
    run_backup(&writer, &backup.start_process(), Default::default()).await.unwrap();

    let (reader, start) = (backup.start_process(), Instant::now());
    reader.limit_transfer_rate(BYTES_PER_SECOND);
    let destination = source.create_empty_store().start_process();
    let report = run_backup(&reader, &destination, Default::default()).await.unwrap();
    let time_limit = Duration::from_secs_f64(report.copied_bytes as f64 / BYTES_PER_SECOND * 1.2);
    assert!(start.elapsed() < time_limit, "{:?} exceeds {time_limit:?}", start.elapsed());

    let verifier = backup.start_process();
    verifier.limit_transfer_rate(BYTES_PER_SECOND);
    assert_eq!(verifier.verify_all().await.problems, [""; 0]);
}
