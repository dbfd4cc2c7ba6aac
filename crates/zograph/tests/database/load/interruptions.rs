//! A load that stops at any step and is retried with its write ID commits exactly once.

use std::time::Duration;

use tokio::time::sleep;
use zograph::load::{LoadMode, LoadOptions, LoadRequest};
use zograph::{Database, ErrorCode, WriteStatus, WriteStatusRequest};
use zograph_commit::NodeOptions;

use super::fixture::*;

fn create_insert() -> LoadRequest {
    let files = [("File", "path\na\nb\n"), ("Imports", "from,to\na,b\n")];
    let options = LoadOptions { mode: LoadMode::Insert, ..LoadOptions::default() };
    LoadRequest { write_id: Some("load".into()), ..create_request(&files, options) }
}

#[tokio::test(start_paused = true)]
async fn a_retry_of_a_paused_load_commits_once() {
    let mut replay_counts = [0, 0];
    for pause_ms in (0..1_000).step_by(10) {
        let cluster = Cluster::with_tables(pause_ms, true).await;
        let database = cluster.open_database().await;
        let expected_version = get_snapshot(&database, None).await.version() + 1;
        let (store, is_paused) = cluster.connect();
        let paused_database = Database::new(store, NodeOptions::default());
        let paused_load =
            cluster.runtime.spawn(async move { paused_database.load(create_insert()).await });
        sleep(Duration::from_millis(pause_ms)).await;
        is_paused.send_replace(true);

        // Until it resumes, a paused process cannot be told from a killed one.
        let retry = database.load(create_insert()).await.unwrap();
        is_paused.send_replace(false);

        assert_eq!(retry.version, expected_version);
        replay_counts[usize::from(retry.replayed)] += 1;
        if let Ok(response) = paused_load.await {
            assert_eq!(response.version, expected_version);
        }
        assert_eq!(get_snapshot(&database, None).await.version(), expected_version);
        assert_eq!(list_rows(&database, "Imports").await, ["a,b,0"]);
    }
    assert!(
        replay_counts.iter().all(|&count| count > 10),
        "the pauses must cover the commit: {replay_counts:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn a_cancelled_load_agrees_with_its_status() {
    let mut outcome_counts = [0, 0];
    for cancel_ms in (0..1_000).step_by(20) {
        let cluster = Cluster::with_tables(cancel_ms, false).await;
        let database = cluster.open_database().await;
        let cancel = async {
            sleep(Duration::from_millis(cancel_ms)).await;
            let request =
                WriteStatusRequest { write_id: "load".into(), cancel: true, ..Default::default() };
            database.get_write_status(request).await.unwrap()
        };
        let (outcome, status) = tokio::join!(biased; database.load(create_insert()), cancel);
        outcome_counts[usize::from(outcome.is_ok())] += 1;
        assert_eq!(list_rows(&database, "File").await.is_empty(), outcome.is_err());
        match outcome {
            Ok(response) => {
                assert_eq!(status, WriteStatus::Committed { version: response.version })
            }
            Err(_) => {
                assert_eq!(status, WriteStatus::NotCommitted);
                assert_eq!(
                    database.load(create_insert()).await.unwrap_err().code,
                    ErrorCode::WriteIdFenced
                );
            }
        }
    }
    assert!(outcome_counts.iter().all(|&count| count > 3), "{outcome_counts:?}");
}
