//! The rows that a write has returned expire with its version.

use serde_json::{Value as Json, json};
use zograph_commit::format::encode_row;
use zograph_commit::{JobRequest, JobStart, Write};
use zograph_table::TreeId;

use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

const WRITE_ID_TREE: TreeId = TreeId(1);

async fn send_statement(process: &Process, branch: &str, write_id: &str) -> Json {
    let query = format!("CREATE (f:File {{path: '{write_id}-secret', size: 1}}) RETURN f.path");
    let request = json!({"branch": branch, "query": query, "write_id": write_id});
    json!(process.database.query(parse(request)).await.unwrap())
}

async fn has_stored_rows(cluster: &Cluster, branch: &str, write_id: &str) -> bool {
    let (_, snapshot) = cluster.start_process().get_branch(branch).read_state().await.unwrap();
    let entry = snapshot.get(WRITE_ID_TREE, write_id.as_bytes()).await.unwrap().unwrap();
    String::from_utf8_lossy(&entry.value.unwrap()).contains("secret")
}

async fn expire_history(cluster: &Cluster) {
    cluster.start_process().collect_all().await;
    cluster.advance_time(EIGHT_DAYS).await;
    cluster.start_process().collect_all().await;
}

#[tokio::test(start_paused = true)]
async fn replay_of_an_expired_version_has_no_rows_and_compaction_erases_them() {
    let (cluster, _) = Cluster::create(1).await;
    let writer = cluster.start_process();
    let mut expected = send_statement(&writer, "main", "old").await;
    expected["replayed"] = json!(true);
    assert_eq!(send_statement(&writer, "main", "old").await, expected);
    let retained = send_statement(&writer, "main", "latest").await;
    expire_history(&cluster).await;

    expected["rows"] = json!([]);
    expected["rows_expired"] = json!(true);
    assert_eq!(send_statement(&writer, "main", "old").await, expected);
    writer.compact(json!({})).await;
    assert!(!has_stored_rows(&cluster, "main", "old").await);
    assert_eq!(send_statement(&cluster.start_process(), "main", "old").await, expected);
    assert_eq!(send_statement(&writer, "main", "latest").await["rows"], retained["rows"]);

    writer.commit("main", json!([])).await;
    expire_history(&cluster).await;
    writer.compact(json!({})).await;
    assert!(!has_stored_rows(&cluster, "main", "latest").await);
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn collection_erases_the_result_rows_of_a_deleted_branch() {
    let (cluster, _) = Cluster::create(1).await;
    let writer = cluster.start_process();
    writer
        .database
        .create_branch(parse(json!({"branch": "task", "source": "main"})))
        .await
        .unwrap();
    send_statement(&writer, "task", "old").await;
    writer.database.delete_branch(parse(json!({"branch": "task", "force": true}))).await.unwrap();
    assert!(has_stored_rows(&cluster, "task", "old").await);
    let earlier_files = cluster.list_keys(".parquet");
    writer.get_branch("task").checkpoint().await.unwrap();
    let result_files = &cluster.list_keys(".parquet") - &earlier_files;
    assert_eq!(result_files.len(), 1);
    expire_history(&cluster).await;
    assert!(!has_stored_rows(&cluster, "task", "old").await);
    assert_eq!(send_statement(&writer, "task", "old").await["rows_expired"], true);
    expire_history(&cluster).await;
    assert!(result_files.is_disjoint(&cluster.list_keys("")));
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn replay_of_an_expired_transaction_has_the_columns_of_each_statement() {
    let (cluster, _) = Cluster::create(1).await;
    let writer = cluster.start_process();
    let request = json!({"write_id": "old", "statements": [
        {"query": "CREATE (:File {path: 'secret', size: 1})"}, {"query": "RETURN 'secret' AS text"}]});
    let send_request =
        async || json!(writer.database.run_transaction(parse(request.clone())).await.unwrap());
    let mut expected = send_request().await;
    assert!(has_stored_rows(&cluster, "main", "old").await);
    writer.commit("main", json!([])).await;
    expire_history(&cluster).await;
    writer.compact(json!({})).await;

    assert!(!has_stored_rows(&cluster, "main", "old").await);
    expected["results"][1]["rows"] = json!([]);
    expected["rows_expired"] = json!(true);
    expected["replayed"] = json!(true);
    assert_eq!(send_request().await, expected);
}

#[tokio::test(start_paused = true)]
async fn compaction_of_a_fork_frees_the_file_that_a_result_shares_with_a_table() {
    let (cluster, _) = Cluster::create(1).await;
    let writer = cluster.start_process();
    writer.fork("task", "main").await;
    send_statement(&writer, "task", "old").await;
    let earlier_files = cluster.list_keys(".parquet");
    writer.get_branch("task").checkpoint().await.unwrap();
    let result_files = &cluster.list_keys(".parquet") - &earlier_files;
    assert_eq!(result_files.len(), 1);
    for _ in 0..3 {
        writer.commit("task", json!([])).await;
        expire_history(&cluster).await;
        writer.compact(json!({"branch": "task"})).await;
    }
    assert!(result_files.is_disjoint(&cluster.list_keys("")));
    cluster.assert_undamaged().await;
}

async fn assert_later_attempt_has_rows(is_compacted: bool) {
    let (cluster, _) = Cluster::create(1).await;
    let writer = cluster.start_process();
    let main = writer.get_branch("main");
    let request = JobRequest { write_id: Some("old".to_owned()), ..JobRequest::new("update") };
    let Ok(JobStart::Opened(job)) = main.open_job(request).await else { panic!("no job") };
    // The payload of a statement without parameters. All writes of one job are one request.
    let text = "CREATE (f:File {path: 'secret'}) RETURN f.path";
    let payload = encode_row(&(2_u8, 0_u8, text, "{}", None::<u64>));
    let write =
        Write { write_id: "old".to_owned(), payload, job: Some(job.id()), ..Write::default() };
    let first = main.write(write.clone()).await.unwrap();
    drop(job);
    writer.commit("main", json!([])).await;
    expire_history(&cluster).await;
    if is_compacted {
        writer.compact(json!({})).await;
    }

    let replay = main.write(Write { job: None, ..write.clone() }).await.unwrap();
    assert!(replay.replayed && replay.result != first.result);
    let second = main.write(write).await.unwrap();
    assert_eq!((second.replayed, second.result), (false, first.result), "the later attempt");
}

#[tokio::test(start_paused = true)]
async fn later_attempt_of_the_request_that_committed_has_its_rows() {
    assert_later_attempt_has_rows(false).await;
}

/// A known issue: the compaction erases the rows, although the request has not been answered.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the later attempt")]
async fn later_attempt_of_the_request_that_committed_has_its_rows_after_a_compaction() {
    assert_later_attempt_has_rows(true).await;
}

#[tokio::test(start_paused = true)]
async fn a_collection_succeeds_if_a_deleted_name_is_used_and_deleted_again_during_its_job() {
    for request_count in (1..).step_by(3) {
        let (cluster, writer) = Cluster::create(1).await;
        writer.set_retention("main", 0).await;
        writer.fork("task", "main").await;
        send_statement(&writer, "task", "old").await;
        writer.delete_branch("task").await;
        let collector = cluster.start_process();
        let mut collection = Box::pin(collector.try_collect_all());
        if !collector.pause_during(request_count, &mut collection).await {
            break;
        }
        let stored = writer.get_branch("task").read_existing_head().await.unwrap();
        if !stored.head.state.control.jobs.iter().any(|job| job.kind == "compact") {
            continue;
        }
        writer.fork("task", "main").await;
        writer.delete_branch("task").await;
        collector.resume();
        collection.await.unwrap();
        return;
    }
    panic!("no collection was paused during the job that erases results");
}

#[tokio::test(start_paused = true)]
async fn table_that_is_dropped_at_any_time_does_not_fail_the_erasure() {
    for delay_ms in (0..).step_by(20) {
        let (cluster, _) = Cluster::create(1).await;
        let writer = cluster.start_process();
        send_statement(&writer, "main", "old").await;
        writer.commit("main", json!([])).await;
        expire_history(&cluster).await;
        let start = tokio::time::Instant::now();
        let compact = async {
            writer.compact(json!({})).await;
            start.elapsed()
        };
        let delay = std::time::Duration::from_millis(delay_ms);
        let drop_tables = async {
            tokio::time::sleep(delay).await;
            let tables = ["Imports", "File"].map(|it| json!({"op": "drop_table", "table": it}));
            writer.commit("main", json!(tables)).await;
        };
        let (duration, ()) = tokio::join!(compact, drop_tables);
        assert!(!has_stored_rows(&cluster, "main", "old").await, "drop after {delay:?}");
        if delay > duration {
            assert!(delay_ms > 20, "no drop was concurrent with the compaction");
            break;
        }
    }
}
